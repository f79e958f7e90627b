//! Whether `onChange` ran once for each commit that changed a watched cell, in each of the room's programs.

use std::collections::BTreeMap;

use tidewell_model::Text;

use super::script::{Cell, PROGRAMS_PER_ROOM, program_name, room_of};
use super::state::State;
use super::verdict::{Verdict, Violation};

/// A cell's value before and after one commit.
type Change = (Cell, Cell);

#[derive(Debug, Default)]
pub struct Triggers {
    /// The watched cells that the present commit has written, as they were before it.
    written: BTreeMap<Text, Cell>,
    /// By program and cell: the changes that were made, and those that the program was told of.
    changes: BTreeMap<(Text, Text), (Vec<Change>, Vec<Change>)>,
}

impl Triggers {
    pub fn before_write(&mut self, id: &Text, state: &State) {
        if id.contains("/cell/watched/") {
            self.written.entry(id.clone()).or_insert_with(|| state.get(id));
        }
    }

    pub fn end_commit(&mut self, state: &State) {
        for (id, before) in std::mem::take(&mut self.written) {
            let after = state.get(&id);
            for program in (0..PROGRAMS_PER_ROOM).filter(|_| before != after) {
                let key = (program_name(room_of(&id), program), id.clone());
                self.changes.entry(key).or_default().0.push((before, after));
            }
        }
    }

    pub fn fired(&mut self, program: &Text, id: &Text, before: Cell, after: Cell) {
        self.changes.entry((program.clone(), id.clone())).or_default().1.push((before, after));
    }

    pub fn finish(mut self, space: &str, state: &State, verdict: &mut Verdict) {
        self.end_commit(state);
        for ((program, id), (made, told)) in self.changes {
            made.iter().for_each(|_| verdict.count("triggers"));
            if let Some(at) = (0..made.len().max(told.len())).find(|&at| made.get(at) != told.get(at)) {
                let (made, told) = (made.get(at), told.get(at));
                let detail =
                    format_args!("change {at} of {id} was {made:?}, but {program} was told {told:?}");
                verdict.flag(Violation::WrongTrigger, space, detail);
            }
        }
    }
}
