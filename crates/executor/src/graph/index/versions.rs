//! What a deploy does to an index with a `version`, whose `s` row names neither its code nor its program's limits.
//!
//! A version vouches only for an unbroken line of deploys. A removal or a restore ends that line.

use tidewell_model::{DocId, Json, Name};

use super::upkeep::Halt;
use crate::cache::{CellIx, JobId};
use crate::graph::Deriver;
use crate::index::Lasting;
use crate::index::rows::{Rows, Section};

/// Its `t` row asks for failed documents to be tried again. No index covers a derived value, so it is no document's.
fn retry_note(program: &Name, index: &Name) -> DocId {
    DocId::derived(program, index)
}

impl Deriver<'_> {
    /// Comes after deploys, once the program has its nodes.
    pub fn renew_indexes(&mut self, program: &Name, lasting: &Lasting) {
        for spec in Lasting::of(self.view.program(program)).0 {
            let index = self.graph.members[&DocId::index(program, &spec.name)];
            if lasting.0.contains(&spec) {
                self.note_for_index(index, [&retry_note(program, &spec.name)]);
            } else {
                self.scan_again(index);
            }
        }
    }

    /// Whether a deploy may have mended the index. It answers nothing while it has a failure, so a build costs its readers nothing.
    pub(super) fn deserves_retry(
        &mut self,

        id: JobId,
        index: CellIx,
        batch: &[(DocId, Option<Json>)],
    ) -> Result<bool, Halt> {
        if !batch.iter().any(|(doc, _)| doc.is_derived()) {
            return Ok(false);
        }
        let errors = Rows::of(&self.view.cache()[index].id).range(Section::Errors, "");
        Ok(!self.read_for(id, |host| host.list_rows(errors, 1, false))?.is_empty())
    }

    pub(super) fn retry_index(&mut self, id: JobId, index: CellIx) {
        let (program, name) = self.view.names_of(index);
        let note = Rows::of(&self.view.cache()[index].id).row(Section::Todo, &retry_note(&program, &name));
        self.scheduler.start_afresh(self.view, id, false);
        self.scan_again(index);
        self.graph.set_row(self.view, &note, None);
        self.scheduler.line_up_first(id);
    }
}
