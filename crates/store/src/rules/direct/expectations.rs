//! What a commit expects of documents, and reading their versions a step at a time.

use tidewell_model::request::{Commit, Expect};
use tidewell_model::{DocId, HashMap, Json, Seq};

use super::guarded::miss;
use crate::format::encoded_size;
use crate::format::rows::DOCS;
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::{Edit, STEP_BYTES};

/// Version 0 is absence.
pub type KnownVersions = HashMap<DocId, Seq>;

pub struct FoundVersions {
    /// Of a commit's first expectations.
    pub versions: Vec<Seq>,
    /// It can be judged by them.
    pub suffice: bool,
}

impl Edit<'_, part::Commits> {
    pub fn look_up_versions(&mut self, commit: &Commit, known: &KnownVersions) -> Result<FoundVersions> {
        let (mut versions, mut bytes) = (Vec::new(), 0);
        let is_repeat = self.keys().has_used_key(&commit.user, commit.key.as_ref())?;
        for (id, expected) in commit.expect.iter().filter(|_| !is_repeat) {
            let version = match known.get(id) {
                Some(&version) => version,
                None if bytes >= STEP_BYTES => return Ok(FoundVersions { versions, suffice: false }),
                None => {
                    let doc = self.stored.get(&DOCS, id)?;
                    bytes += encoded_size(&doc);
                    doc.map_or(0, |doc| doc.version)
                }
            };
            versions.push(version);
            if miss(*expected, version).is_some() {
                break;
            }
        }
        Ok(FoundVersions { versions, suffice: true })
    }

    /// `versions` are those of the first expectations.
    pub(super) fn first_mismatch(&mut self, commit: &Commit, versions: &[Seq]) -> Result<Option<String>> {
        let mut is_known_not_to_fire = false;
        for (at, (id, expected)) in commit.expect.iter().enumerate() {
            if *expected == Expect::NoTrigger
                && !std::mem::replace(&mut is_known_not_to_fire, true)
                && let Some(id) = self.first_to_fire(&commit.writes)?
            {
                return Ok(Some(format!("writing {id:?} can fire an onChange handler")));
            }
            let version = match versions.get(at) {
                Some(&version) => version,
                None => self.stored.get(&DOCS, id)?.map_or(0, |doc| doc.version),
            };
            if let Some(miss) = miss(*expected, version) {
                return Ok(Some(format!("the document {id:?} {miss}")));
            }
        }
        Ok(None)
    }

    /// A document that is written as it is fires nothing.
    fn first_to_fire(&mut self, writes: &[(DocId, Option<Json>)]) -> Result<Option<DocId>> {
        for (id, value) in writes {
            if !self.triggers().with_triggers(vec![id.clone()])?.is_empty()
                && absent_if_malformed(self.stored.get(&DOCS, id))?.and_then(|doc| doc.value.ok()) != *value
            {
                return Ok(Some(id.clone()));
            }
        }
        Ok(None)
    }
}
