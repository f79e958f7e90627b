//! Writing documents, derived values and the rows of indexes.

use tidewell_model::load::Versioned;
use tidewell_model::prefetch::prefetch;
use tidewell_model::wave::DerivedUpdate;
use tidewell_model::{DocId, ErrorCode, EventError, Json, Seq, Text, mark};

use crate::format::rows::{INDEXES, values_of};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::{Edit, STEP_BYTES};

/// Other threads have made a build's rows, so they are fetched early.
const ROWS_AHEAD: usize = 16;
/// A wave that would read more comes again in parts.
const MOST_READ_TO_REMOVE: usize = 4 * STEP_BYTES;

/// A write of a document, as a change feed tells of it.
#[derive(Debug)]
pub struct LoggedWrite {
    pub seq: Seq,
    pub id: DocId,
    pub value: Option<Json>,
    pub user: Option<Text>,
}

impl Edit<'_, part::Values> {
    /// `None` deletes. `user` is asked only for a change feed.
    pub(super) fn write_document(
        &mut self,
        id: &DocId,
        value: &Option<Json>,
        seq: Seq,
        user: impl FnOnce() -> Option<Text>,
    ) {
        self.write_value(id, value.as_ref().map(Ok), seq);
        if self.setting.is_logged {
            self.gathered.logged_mut().push(LoggedWrite {
                seq,
                id: id.clone(),
                value: value.clone(),
                user: user(),
            });
        }
    }

    /// Writes or deletes a document or a derived value.
    fn write_value(
        &mut self,
        id: &DocId,
        value: Option<std::result::Result<&Json, &EventError>>,
        version: Seq,
    ) {
        self.followed().note_write(id, version);
        // As a `Versioned`, without a clone.
        self.write(values_of(id), id, value.map(|value| (version, value)).as_ref());
        if self.setting.is_watched {
            let value = value.map(|value| value.cloned().map_err(|error| Box::new(error.clone())));
            self.gathered.values_mut().push((id.clone(), value.map(|value| Versioned { version, value })));
        }
    }

    pub(super) fn update_all_derived(&mut self, updates: &[DerivedUpdate], seq: Seq) -> Result<()> {
        let mut removed_bytes = 0;
        for (at, update) in updates.iter().enumerate() {
            if let Some(DerivedUpdate::Row { id, value }) = updates.get(at + ROWS_AHEAD) {
                prefetch(id.as_bytes());
                value.iter().for_each(|value| prefetch(value.as_bytes()));
            }
            self.update_derived(update, seq, &mut removed_bytes)?;
            if removed_bytes > MOST_READ_TO_REMOVE {
                return Err(Problem::refused(
                    ErrorCode::LimitExceeded,
                    "the wave removes too many large values",
                ));
            }
        }
        Ok(())
    }

    fn update_derived(&mut self, update: &DerivedUpdate, seq: Seq, removed_bytes: &mut usize) -> Result<()> {
        match update {
            DerivedUpdate::Set { id, value, node, .. } => {
                if let Some(node) = node {
                    self.followed().put_node(id, node.clone())?;
                }
                if let Some(outcome) = value {
                    self.count_derived_error(id, outcome.is_err())?;
                    self.write_value(id, Some(outcome.as_ref().map_err(|error| &**error)), seq);
                }
                Ok(())
            }
            DerivedUpdate::Mark { id, stale } => {
                mark!("a wave only sets a stale mark");
                self.followed().put_mark(id, *stale, None)
            }
            DerivedUpdate::Stuck { id } => self.followed().put_mark(id, true, Some(seq)),
            DerivedUpdate::Remove { id } => {
                self.followed().remove_node(id)?;
                if !id.is_index() {
                    *removed_bytes += self.count_derived_error(id, false)?;
                    self.write_value(id, None, seq);
                }
                Ok(())
            }
            DerivedUpdate::Row { id, value } => {
                self.count_index_error(id, value.is_some())?;
                // As a `Versioned`, without a clone for each of a build's millions.
                self.write(&INDEXES, id, value.as_ref().map(|value| (seq, Ok::<_, ()>(value))).as_ref());
                Ok(())
            }
        }
    }
}
