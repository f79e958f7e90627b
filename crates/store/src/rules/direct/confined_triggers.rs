//! Keeps a confined program's triggers from getting others' small commits refused.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Name, Text, limits, mark};

use super::triggers::Firings;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::rules::room::Standing;

/// Twice what the write of one document can change.
const MOST_DEFERRED_BYTES: usize = 4 * limits::DOC_BYTES;

impl Firings {
    /// Its log entry has no room for more. Such a commit can be sent in parts.
    pub(super) fn are_too_large_to_defer(&self) -> bool {
        !self.left_out.is_empty() && self.changed_bytes > MOST_DEFERRED_BYTES
    }
}

impl Edit<'_, part::Triggers> {
    /// Leaves out all the events of confined programs other than the `writer`, the heaviest first. True if the rest fit.
    pub(super) fn shed(&mut self, firings: &mut Firings, writer: Option<&Name>) -> Result<bool> {
        let mut weights = BTreeMap::new();
        for (program, weight) in firings.events(self.space()) {
            if Some(program) != writer && self.is_confined(program)? {
                *weights.entry(program.clone()).or_insert(0) += weight;
            }
        }
        let mut theirs: usize = weights.values().sum();
        let Some(room) = self.setting.trigger_bytes.checked_sub(firings.weight - theirs) else {
            return Ok(false);
        };
        mark!("a confined program's events are deferred");
        let mut confined = Vec::from_iter(weights);
        confined.sort_by_key(|(_, weight)| Reverse(*weight));
        for (program, weight) in confined {
            // With no slack, each further write could have all events weighed again.
            if theirs <= room - room / 4 {
                break;
            }
            (theirs, firings.weight) = (theirs - weight, firings.weight - weight);
            firings.left_out.entry(program).or_default();
        }
        firings.drop_left_out();
        Ok(true)
    }

    /// A deferred change is stored only once. True if the space is short of room, and other programs' events still copy one.
    pub(in crate::rules) fn defer_copies_without_room(&mut self, firings: &mut Firings) -> Result<bool> {
        if !self.setting.lacks_disk && !self.quota().is_over_size()? {
            return Ok(false);
        }
        let mut cut_off = BTreeSet::new();
        for program in BTreeSet::from_iter(firings.programs()) {
            cut_off.extend((self.quota().standing(program)? == Standing::CutOff).then(|| program.clone()));
        }
        firings.pass_over(cut_off);
        for program in firings.sharing_a_change() {
            if self.is_confined(&program)? {
                firings.left_out.entry(program).or_default();
            }
        }
        firings.drop_left_out();
        Ok(!firings.sharing_a_change().is_empty())
    }

    /// For a client's commit. A confined program's backlog holds it back only once effects would wait for it too.
    pub(in crate::rules) fn check_backlogs_of(
        &mut self,
        firings: &mut Firings,
        only_deletes: bool,
        (user, key): (&Text, Option<&Text>),
    ) -> Result<()> {
        let (mut free, owed, limit) = (Vec::new(), self.owed_events()?, limits::PENDING_EVENTS_FOR_EFFECTS);
        for program in BTreeSet::from_iter(firings.programs()) {
            let message = if !self.is_confined(program)? {
                free.push(program.clone());
                continue;
            } else if !only_deletes && self.quota().standing(program)? == Standing::Full {
                format!("the confined program {program:?} has no room for more events until it has run some")
            } else if self.queue().is_behind(program, limit.saturating_sub(*owed.get(program).unwrap_or(&0)))
            {
                format!("the program {program:?} has reached the limit of {limit} pending events")
            } else {
                continue;
            };
            return Err(Problem::overloaded(message));
        }
        if free.is_empty() { Ok(()) } else { self.queue().check_backlog(&free, user, key) }
    }
}
