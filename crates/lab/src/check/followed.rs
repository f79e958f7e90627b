//! Whether `onChange` on a derived value told of committed states only, in their order, and of no import.
//!
//! The system may pass over a state if it says `merged`, so the changes that it tells must form a chain from the value at the deploy to
//! the one at the read-out. Only imports may lie between two links, and none within one. The exception is a link that was
//! listed as a gap.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::event::EventId;
use tidewell_model::{Seq, Text};

use super::history::{Entry, Failure, Gap, Record};
use super::script::{Cell, PROGRAMS_PER_ROOM, Receipt, followed_value, program_name, room_of};
use super::state::State;
use super::verdict::{Verdict, Violation};

#[derive(Debug)]
struct Told {
    before: Cell,
    after: Cell,
    merged: bool,
    /// The one that its event had at first.
    seq: Seq,
    /// The one at which it ran, if it did.
    ran_at: Option<Seq>,
    gap: Option<Gap>,
}

fn first_seq(id: &str) -> Option<Seq> {
    if let Ok(EventId::Local { seq, .. }) = id.parse() { Some(seq) } else { None }
}

#[derive(Debug, Default)]
struct Room {
    deployed: Seq,
    /// Each value, from the seq at which it came about.
    values: Vec<(Seq, Cell)>,
    last_read: Option<Cell>,
}

impl Room {
    fn judge(&self, told: &[Told], imports: &BTreeSet<Seq>) -> Result<(), String> {
        let states = &self.values[self.values.partition_point(|(seq, _)| *seq <= self.deployed) - 1..];
        // The states that the stored value may be of, given those that the last change may have led to.
        let silently = |reached: Vec<bool>| {
            let (mut values, mut is_reached) = (BTreeSet::new(), false);
            Vec::from_iter(states.iter().zip(reached).map(|((seq, value), is_told)| {
                is_reached = is_told || values.contains(value) || is_reached && imports.contains(seq);
                values.extend(is_reached.then_some(*value));
                is_reached
            }))
        };
        let mut stored = silently((0..states.len()).map(|at| at == 0).collect());
        for (number, change) in told.iter().enumerate() {
            let is_first_value = change.before.is_none() && number == 0;
            let (mut began, mut reached) = (is_first_value.then_some(0), Vec::new());
            for (&(seq, value), &is_stored) in states.iter().zip(&stored) {
                began =
                    began.filter(|_| seq < change.seq && (change.gap.is_some() || !imports.contains(&seq)));
                let has_its_cause =
                    |since| change.gap.is_none() || imports.range(since..change.seq).next().is_some();
                let is_undone = is_stored && change.gap.as_ref().is_some_and(|gap| gap.is_in_doubt);
                reached.push(value == change.after && began.is_some_and(has_its_cause) || is_undone);
                began = began.or((is_stored && value == change.before).then_some(seq));
            }
            if !reached.contains(&true) {
                return Err(format!("{change:?} is of no committed states, out of order, or of an import"));
            }
            let is_its_step =
                |(pair, is_reached): (&[(Seq, Cell)], &bool)| *is_reached && pair[0].1 == change.before;
            if !(change.merged || is_first_value || states.windows(2).zip(&reached[1..]).any(is_its_step)) {
                return Err(format!("{change:?} passes over a state, and does not say so"));
            }
            let overtakes = |later: &&Told| later.ran_at.is_some() && later.ran_at < change.ran_at;
            if let Some(later) = change.gap.as_ref().and_then(|_| told[number..].iter().find(overtakes)) {
                return Err(format!("{change:?} was delivered after {later:?}"));
            }
            stored = silently(reached);
        }
        let is_stored =
            |last: &Cell| states.iter().zip(&stored).any(|((_, value), may)| *may && value == last);
        self.last_read
            .filter(|last| !is_stored(last))
            .map_or(Ok(()), |last| Err(format!("its changes do not lead to {last:?}")))
    }
}

#[derive(Debug, Default)]
pub struct Followed {
    rooms: BTreeMap<Text, Room>,
    /// By program.
    told: BTreeMap<Text, Vec<Told>>,
    /// By event, until that runs.
    gaps: BTreeMap<Text, Gap>,
    imports: BTreeSet<Seq>,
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
            if let Entry::Failure(Failure { id, gap: Some(gap), .. })
            | Entry::FailureLeft(Failure { id, gap: Some(gap), .. }) = &record.entry
            {
                followed.gaps.entry(id.clone()).or_insert_with(|| gap.clone()).is_in_doubt &= gap.is_in_doubt;
            }
        }
        followed.end_commit(0, &State::default());
        followed
    }

    pub fn skip_commit(&mut self, seq: Seq) {
        self.imports.insert(seq);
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

    pub fn fired(&mut self, receipt: &Receipt, (before, after): (Cell, Cell), merged: bool) {
        let (seq, gap) = (first_seq(&receipt.id).unwrap_or(receipt.seq), self.gaps.remove(&receipt.id));
        let told = Told {
            before,
            after,
            merged,
            seq,
            ran_at: Some(receipt.seq),
            gap: gap.map(|gap| Gap { is_in_doubt: false, ..gap }),
        };
        self.told.entry(receipt.program.clone()).or_default().push(told);
    }

    pub fn finish(mut self, space: &str, verdict: &mut Verdict) {
        self.told.values().flatten().for_each(|_| verdict.count("triggers of derived values"));
        for (id, gap) in self.gaps {
            let (before, after, seq) = (gap.before, gap.after, first_seq(&id).unwrap_or(0));
            self.told.entry(gap.program.clone()).or_default().push(Told {
                before,
                after,
                merged: true,
                seq,
                ran_at: None,
                gap: Some(gap),
            });
        }
        self.told.values_mut().for_each(|told| told.sort_by_key(|change| change.seq));
        for (name, room) in &self.rooms {
            for program in (0..PROGRAMS_PER_ROOM).map(|index| program_name(name, index)) {
                let told = self.told.get(&program).map_or(&[][..], Vec::as_slice);
                if let Err(problem) = room.judge(told, &self.imports) {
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
