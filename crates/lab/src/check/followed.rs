//! Whether `onChange` on a derived value told of committed states only, in their order, and left no gap.
//!
//! The system may pass over a state, so the changes that it tells must form a chain from the value at the deploy to
//! the one at the read-out.

use std::collections::BTreeMap;

use tidewell_model::{Seq, Text};

use super::history::{Entry, Record};
use super::script::{Cell, PROGRAMS_PER_ROOM, Receipt, followed_value, program_name, room_of};
use super::state::State;
use super::verdict::{Verdict, Violation};

#[derive(Debug)]
struct Told {
    before: Cell,
    after: Cell,
    /// Its event's.
    seq: Seq,
    /// It failed at first, and so lost its place in the order.
    is_retry: bool,
}

#[derive(Debug, Default)]
struct Room {
    deployed: Seq,
    /// Each value, from the seq at which it came about.
    values: Vec<(Seq, Cell)>,
    last_read: Option<Cell>,
}

impl Room {
    fn judge(&self, told: &[Told]) -> Result<(), String> {
        let since_deploy = &self.values[self.values.partition_point(|(seq, _)| *seq <= self.deployed) - 1..];
        let mut rest = since_deploy;
        for change in told {
            let states = if change.is_retry { since_deploy } else { rest };
            let at = states.iter().position(|&(seq, value)| value == change.after && seq < change.seq);
            let at = at.ok_or_else(|| format!("{change:?} is of no committed state, or out of order"))?;
            rest = if change.is_retry { rest } else { &rest[at + 1..] };
        }
        let is_in_order = !told.iter().any(|change| change.is_retry);
        if let Some(pair) = told.windows(2).find(|pair| is_in_order && pair[0].after != pair[1].before) {
            return Err(format!("{:?} does not follow from {:?}", pair[1], pair[0]));
        }
        // In any order, a chain leaves each value as often as it comes to it, but for its two ends.
        let Some(last) = self.last_read else { return Ok(()) };
        let first = if told.iter().any(|change| change.before.is_none()) { None } else { since_deploy[0].1 };
        let mut befores = Vec::from_iter(told.iter().map(|change| change.before).chain([last]));
        let mut afters = Vec::from_iter(told.iter().map(|change| change.after).chain([first]));
        befores.sort_unstable();
        afters.sort_unstable();
        if befores == afters {
            Ok(())
        } else {
            Err(format!("its changes do not lead from {first:?} to {last:?}"))
        }
    }
}

#[derive(Debug, Default)]
pub struct Followed {
    rooms: BTreeMap<Text, Room>,
    /// By program.
    told: BTreeMap<Text, Vec<Told>>,
}

impl Followed {
    pub fn new(records: &[&Record]) -> Self {
        let mut followed = Self::default();
        for record in records {
            if let Entry::Deploy { program, seq: Some(seq), .. } = &record.entry {
                let room = Room { deployed: *seq, ..Room::default() };
                let room = followed.rooms.entry(room_of(program).into()).or_insert(room);
                room.deployed = room.deployed.min(*seq);
            }
        }
        followed.end_commit(0, &State::default());
        followed
    }

    pub fn end_commit(&mut self, seq: Seq, state: &State) {
        for (name, room) in &mut self.rooms {
            let value = state.get(&followed_value(name));
            if room.values.last().is_none_or(|(_, last)| *last != value) {
                room.values.push((seq, value));
            }
        }
    }

    pub fn was_read(&mut self, id: &str, value: Cell) {
        let room = self.rooms.iter_mut().find(|(name, _)| followed_value(name) == id);
        room.into_iter().for_each(|(_, room)| room.last_read = Some(value));
    }

    pub fn fired(&mut self, receipt: &Receipt, before: Cell, after: Cell) {
        let told = Told { before, after, seq: receipt.seq, is_retry: receipt.attempt > 1 };
        self.told.entry(receipt.program.clone()).or_default().push(told);
    }

    pub fn finish(self, space: &str, verdict: &mut Verdict) {
        self.told.values().flatten().for_each(|_| verdict.count("triggers of derived values"));
        for (name, room) in &self.rooms {
            for program in (0..PROGRAMS_PER_ROOM).map(|index| program_name(name, index)) {
                let told = self.told.get(&program).map_or(&[][..], Vec::as_slice);
                if let Err(problem) = room.judge(told) {
                    let id = followed_value(name);
                    verdict.flag(
                        Violation::WrongTrigger,
                        space,
                        format_args!("{program} on {id}: {problem}"),
                    );
                }
            }
        }
    }
}
