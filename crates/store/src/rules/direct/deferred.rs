//! Changes whose events did not fit their commit. Each is stored once, and its events are made later, in the order of the commits.
//!
//! A program that is *owed* events gets all those of later changes in the same way, so none overtakes another.
//! So does the marker of its timers, which those events may yet cancel.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Name, Seq, Text, mark};

use super::triggers::Triggers;
use crate::format::Deferral;
use crate::format::rows::{
    DEFERRED_CHANGES, DEFERRED_TRIGGERS, DEFERRED_TURNS, DeferredTurn, OWED_EVENTS, Stamp, ValueChange,
};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::room::Standing;
use crate::rules::{Edit, Growth};

/// What one commit owes to one program.
#[derive(Default)]
pub(super) struct Debt {
    pub prefixes: BTreeSet<Text>,
    pub events: u64,
}

impl Debt {
    pub fn add(&mut self, prefix: &Text, events: u64) {
        self.events += events;
        if events > 0 && !self.prefixes.contains(prefix) {
            self.prefixes.insert(prefix.clone());
        }
    }
}

fn pay(owed: &mut BTreeMap<Name, u64>, program: &Name) {
    match owed.get_mut(program) {
        Some(events @ 2..) => *events -= 1,
        _ => drop(owed.remove(program)),
    }
}

impl Edit<'_, part::Triggers> {
    pub fn owed_events(&mut self) -> Result<BTreeMap<Name, u64>> {
        if self.header.cold.setup.deferral.is_none() {
            return Ok(BTreeMap::new());
        }
        Ok(absent_if_malformed(self.get(&OWED_EVENTS, &()))?.unwrap_or_default())
    }

    pub(super) fn defer(&mut self, changes: &[ValueChange], debts: BTreeMap<Name, Debt>) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let (mut owed, mut triggers) = (self.owed_events()?, Vec::new());
        for (program, debt) in debts.into_iter().filter(|(_, debt)| debt.events > 0) {
            *owed.entry(program.clone()).or_default() += debt.events;
            triggers.push((program, Vec::from_iter(debt.prefixes)));
        }
        self.timers().witness_stamp()?;
        let turn = DeferredTurn::Changes(Stamp::at(self.setting.now), self.header.seq);
        let commit = self.join_deferred(&turn, &owed);
        self.put(&DEFERRED_TRIGGERS, &commit, &triggers);
        (0..).zip(changes).for_each(|(at, change)| self.put(&DEFERRED_CHANGES, &(commit, at), change));
        Ok(())
    }

    /// The seq that a program's due timers wait under, if their marker has to follow deferred events.
    pub(in crate::rules) fn defer_marker(&mut self, program: &Name) -> Result<Option<Seq>> {
        let mut owed = self.owed_events()?;
        let Some(events) = owed.get_mut(program) else {
            return Ok(None);
        };
        *events += 1;
        let seq = self.next_seq();
        self.join_deferred(&DeferredTurn::Marker(program.clone(), seq), &owed);
        Ok(Some(seq))
    }

    fn join_deferred(&mut self, turn: &DeferredTurn, owed: &BTreeMap<Name, u64>) -> u64 {
        let deferral = self.header.deferral_mut().get_or_insert_default();
        let number = deferral.commits;
        deferral.commits += 1;
        self.put(&OWED_EVENTS, &(), owed);
        self.put(&DEFERRED_TURNS, &number, turn);
        number
    }

    /// Makes the next events, for about `budget` bytes, and takes those off it. True if more are owed.
    pub fn make_deferred_events(&mut self, budget: &mut usize) -> Result<bool> {
        let Some(mut at) = self.header.cold.setup.deferral else { return Ok(false) };
        if !self.quota().has_room_for(Growth::Arrival)? || self.quota().deferred_events_must_wait()? {
            return Ok(true);
        }
        let (mut owed, limit) = (self.owed_events()?, self.setting.trigger_bytes.min(*budget));
        while at.commit < at.commits && self.go_on_in_commit(&mut at, &mut owed, limit)? {
            self.delete(&DEFERRED_TRIGGERS, &at.commit);
            self.delete(&DEFERRED_TURNS, &at.commit);
            at = Deferral { commit: at.commit + 1, change: 0, ..at };
        }
        let has_more = at.commit < at.commits;
        *self.header.deferral_mut() = has_more.then_some(at);
        self.write(&OWED_EVENTS, &(), has_more.then_some(&owed));
        *budget = budget.saturating_sub(self.written_bytes());
        Ok(has_more)
    }

    fn has_spent(&self, limit: usize) -> bool {
        self.has_raised_seq() && self.written_bytes() >= limit
    }

    /// True if it has come to the end.
    fn go_on_in_commit(
        &mut self,
        at: &mut Deferral,
        owed: &mut BTreeMap<Name, u64>,
        limit: usize,
    ) -> Result<bool> {
        let commit = match self.stored.get(&DEFERRED_TURNS, &at.commit) {
            Ok(Some(DeferredTurn::Changes(stamp, seq))) => Some((stamp, seq)),
            Ok(Some(DeferredTurn::Marker(..))) if self.has_spent(limit) => return Ok(false),
            Ok(Some(DeferredTurn::Marker(program, seq))) => {
                pay(owed, &program);
                return self.timers().queue_marker(&program, Some(seq)).map(|_| true);
            }
            Ok(None) => None,
            Err(Problem::Malformed(kind)) => {
                self.timers().queue_lost_markers(at.commit)?;
                self.outcomes().report_loss(kind).map(|()| None)?
            }
            Err(problem) => return Err(problem),
        };
        let mut triggers = Triggers::default();
        match self.stored.get(&DEFERRED_TRIGGERS, &at.commit) {
            Err(Problem::Malformed(kind)) => self.outcomes().report_loss(kind)?,
            row => row?.iter().flatten().for_each(|(program, prefixes)| triggers.add(program, prefixes)),
        }
        loop {
            match self.stored.get(&DEFERRED_CHANGES, &(at.commit, at.change)) {
                Err(Problem::Malformed(kind)) => self.outcomes().report_loss(kind)?,
                row => {
                    let Some(change) = row? else { return Ok(true) };
                    let told = triggers.matching(&change.id).filter(|(_, program)| !change.spares(program));
                    for (prefix, program) in BTreeSet::from_iter(told).into_iter().skip(at.trigger as usize) {
                        if self.has_spent(limit) {
                            mark!("a deferred change's events are made in several steps");
                            return Ok(false);
                        }
                        match self.quota().standing(program)? {
                            Standing::CutOff => self
                                .quota()
                                .note_miss(program, commit.map_or(0, |(_, seq)| seq.saturating_sub(1)))?,
                            _ => self.tell(&change, prefix.clone(), program.clone(), commit)?,
                        }
                        at.trigger += 1;
                        pay(owed, program);
                    }
                }
            }
            self.delete(&DEFERRED_CHANGES, &(at.commit, at.change));
            (at.change, at.trigger) = (at.change + 1, 0);
        }
    }
}
