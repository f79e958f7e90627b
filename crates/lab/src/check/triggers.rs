//! Whether `onChange` ran once for each commit that changed a watched cell, in each of the room's programs.

use std::collections::BTreeMap;

use tidewell_model::Text;

use super::script::{Cell, PROGRAMS_PER_ROOM, Receipt, program_name, room_of};
use super::state::State;
use super::verdict::{Verdict, Violation};

/// A cell's value before and after one commit.
type Change = (Cell, Cell);

/// Of one cell, for one program.
#[derive(Debug, Default)]
struct Changes {
    made: Vec<Change>,
    told: Vec<Change>,
    /// Those that failed at first, and so lost their place in the order.
    retried: Vec<Change>,
}

impl Changes {
    fn were_all_told(mut self) -> Result<(), String> {
        let mut told = self.told.iter().peekable();
        for (at, made) in self.made.iter().enumerate() {
            if told.next_if_eq(&made).is_none() {
                let retry = self.retried.iter().position(|retried| retried == made);
                let missing = || format!("change {at} was {made:?}, but it was told {:?}", told.peek());
                self.retried.swap_remove(retry.ok_or_else(missing)?);
            }
        }
        told.chain(&self.retried).next().map_or(Ok(()), |extra| Err(format!("it was also told {extra:?}")))
    }
}

#[derive(Debug, Default)]
pub struct Triggers {
    /// The watched cells that the present commit has written, as they were before it.
    written: BTreeMap<Text, Cell>,
    /// By program and cell.
    changes: BTreeMap<(Text, Text), Changes>,
}

impl Triggers {
    pub fn before_write(&mut self, id: &Text, state: &State) {
        if id.contains("/cell/watched/") {
            self.written.entry(id.clone()).or_insert_with(|| state.get(id));
        }
    }

    pub fn skip_commit(&mut self) {
        self.written.clear();
    }

    pub fn end_commit(&mut self, state: &State) {
        for (id, before) in std::mem::take(&mut self.written) {
            let after = state.get(&id);
            for program in (0..PROGRAMS_PER_ROOM).filter(|_| before != after) {
                let key = (program_name(room_of(&id), program), id.clone());
                self.changes.entry(key).or_default().made.push((before, after));
            }
        }
    }

    pub fn fired(&mut self, receipt: &Receipt, id: &Text, change: Change) {
        let changes = self.changes.entry((receipt.program.clone(), id.clone())).or_default();
        if receipt.attempt > 1 { &mut changes.retried } else { &mut changes.told }.push(change);
    }

    pub fn finish(mut self, space: &str, state: &State, verdict: &mut Verdict) {
        self.end_commit(state);
        for ((program, id), changes) in self.changes {
            changes.made.iter().for_each(|_| verdict.count("triggers"));
            if let Err(problem) = changes.were_all_told() {
                verdict.flag(Violation::WrongTrigger, space, format_args!("{program} on {id}: {problem}"));
            }
        }
    }
}
