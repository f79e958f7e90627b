//! What a deploy does to an index with a `version`, whose `s` row names neither its code nor its program's limits.
//!
//! A version vouches only for an unbroken line of deploys. A removal or a restore ends that line.

use std::collections::BTreeSet;

use tidewell_model::index::IndexSpec;
use tidewell_model::program::Program;
use tidewell_model::run::Blocked;
use tidewell_model::{DocId, Json, Name};

use super::rows::{Rows, Section};
use crate::cache::{CellIx, JobId};
use crate::context::Context;
use crate::space::Space;

/// The indexes that a program has had through some deploys.
#[derive(Default)]
pub struct Lasting(BTreeSet<IndexSpec>);

impl Lasting {
    pub fn of(program: Option<&Program>) -> Self {
        let specs = program.into_iter().flat_map(|program| &program.manifest.indexes);
        Self(specs.filter(|spec| spec.version.is_some()).cloned().collect())
    }

    pub fn narrow_to(&mut self, other: &Self) {
        self.0.retain(|spec| other.0.contains(spec));
    }
}

/// Its `t` row asks for failed documents to be tried again. No index covers a derived value, so it is no document's.
fn retry_note(program: &Name, index: &Name) -> DocId {
    DocId::derived(program, index)
}

impl Space {
    /// Comes after deploys, once the program has its nodes.
    pub(in crate::space) fn renew_indexes(&mut self, program: &Name, lasting: &Lasting) {
        for spec in Lasting::of(self.view.programs().get(program)).0 {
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
        cx: &mut Context,
        id: JobId,
        index: CellIx,
        batch: &[(DocId, Option<Json>)],
    ) -> Result<bool, Blocked> {
        if !batch.iter().any(|(doc, _)| doc.is_derived()) {
            return Ok(false);
        }
        let errors = Rows::of(&self.view.cache[index].id).range(Section::Errors, "");
        Ok(!self.read_for(cx, id, |host| host.list_rows(errors, 1, false))?.is_empty())
    }

    pub(super) fn retry_index(&mut self, id: JobId, index: CellIx) {
        let (program, name) = self.view.names_of(index);
        let note = Rows::of(&self.view.cache[index].id).row(Section::Todo, &retry_note(&program, &name));
        self.start_afresh(id, false);
        self.scan_again(index);
        self.graph.set_row(&mut self.view, &note, None);
        self.scheduler.line_up_first(id);
    }
}
