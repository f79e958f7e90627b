//! The rows with a manifest, as formats 2 and 3 had them. Their indexes have no version.

use serde::Deserialize;
use tidewell_model::bounds::Bounds;
use tidewell_model::feed::Change;
use tidewell_model::index::IndexSpec;
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::{CodeHash, DocId, Json, Name, Seq, Text};

use crate::format::rows::{CodeUse, Installed};
use crate::format::whole;

#[derive(Deserialize)]
struct OldManifest(Vec<Name>, Vec<Name>, Vec<Text>, Vec<(Name, Text)>, Vec<Name>);

impl From<OldManifest> for Manifest {
    fn from(OldManifest(streams, derived, triggers, indexes, queries): OldManifest) -> Self {
        let indexes = indexes.into_iter().map(|(name, prefix)| IndexSpec { name, prefix, version: None });
        Self { streams, derived, triggers, indexes: indexes.collect(), queries, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct OldProgram(CodeHash, OldManifest, Json, Vec<Text>);

impl From<OldProgram> for Program {
    fn from(OldProgram(code, manifest, config, accept_from): OldProgram) -> Self {
        Self { code, manifest: manifest.into(), config, accept_from, bounds: Bounds::default() }
    }
}

/// All of a change of format 2, and the start of one of format 3.
#[derive(Deserialize)]
pub struct OldChange(Seq, Vec<(DocId, Option<Json>)>, Vec<(Name, Option<OldProgram>)>);

impl From<OldChange> for Change {
    fn from(OldChange(seq, docs, programs): OldChange) -> Self {
        let programs = programs.into_iter().map(|(name, program)| (name, program.map(Into::into))).collect();
        Self { seq, docs, programs, skips_triggers: false, is_upgrade: false }
    }
}

pub fn installed(bytes: &[u8]) -> Option<Installed> {
    let (since, program, version, annotation) = whole::<(_, OldProgram, _, _)>(bytes)?;
    Some(Installed { since, program: program.into(), version, annotation })
}

pub fn code(bytes: &[u8]) -> Option<Code> {
    let (hash, source, javascript, source_map, manifest) = whole::<(_, _, _, _, OldManifest)>(bytes)?;
    Some(Code { hash, source, javascript, source_map, manifest: manifest.into() })
}

pub fn code_use(bytes: &[u8]) -> Option<CodeUse> {
    let (programs, manifest) = whole::<(_, OldManifest)>(bytes)?;
    Some(CodeUse { programs, manifest: manifest.into() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::decode;

    #[test]
    fn a_pending_deploy_keeps_its_indexes() {
        let manifest = (vec!["add"], vec!["sum"], vec!["d/"], vec![("by", "d/")], vec!["odd"]);
        let program = (CodeHash::of(""), manifest, Json::NULL, vec!["*"]);
        let start = (7u64, Vec::<()>::new(), vec![("p", Some(program))]);
        let rows = [postcard::to_stdvec(&(2u8, &start)), postcard::to_stdvec(&(3u8, &start, false, true))];
        for (row, is_upgrade) in rows.into_iter().zip([false, true]) {
            let change: Change = decode(&row.unwrap()).unwrap();
            let manifest = &change.programs[0].1.as_ref().unwrap().manifest;
            let index = IndexSpec { name: "by".parse().unwrap(), prefix: "d/".into(), version: None };
            assert_eq!((&manifest.indexes[..], &*manifest.queries[0]), (&[index][..], "odd"));
            assert_eq!((change.seq, change.is_upgrade), (7, is_upgrade));
        }
    }
}
