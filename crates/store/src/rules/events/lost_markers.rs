//! Due timers whose marker cannot be read.
//!
//! They wait under the seq in their marker's id. Once the marker is queued, that is its place in the queue, unless an earlier
//! release deferred it. While it is deferred, its timers are those that no other marker stands for, in the order of the markers.

use std::collections::BTreeSet;

use tidewell_model::Seq;
use tidewell_model::event::{Event, EventId, Source};

use super::queue::{decode_event, is_stand_in};
use crate::format::rows::{DEFERRED_TURNS, DUE_TIMERS, DeferredTurn};
use crate::format::{Span, number_in, pair_in};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

fn group_of(event: &Event) -> Option<Seq> {
    if let (Source::Timers, EventId::Local { seq, .. }) = (&event.source, &event.id) {
        Some(*seq)
    } else {
        None
    }
}

impl Edit<'_, part::Timers> {
    /// For a queued row that may have been a marker, at this seq or before.
    pub(in crate::rules) fn fire_timers_without_marker(&mut self, through: Seq) -> Result<()> {
        let next_turn = self.header.cold.setup.deferral.map_or(u64::MAX, |at| at.commit);
        for (group, _) in self.groups_without_marker(through, through, next_turn)? {
            self.fire_due_timers(group)?;
        }
        Ok(())
    }

    /// For a deferred turn that may have been a marker.
    pub(in crate::rules) fn queue_lost_markers(&mut self, turn: u64) -> Result<()> {
        for first in self.groups_without_marker(self.header.seq, 0, turn + 1)? {
            match absent_if_malformed(self.get(&DUE_TIMERS, &first))? {
                Some(due) => _ = self.queue_marker(&due.timer.sender, Some(first.0))?,
                None => self.fire_due_timers(first.0)?,
            }
        }
        Ok(())
    }

    /// The first key of each group up to `through` that no marker stands for. Unreadable rows whose time has not come may
    /// be markers: those in the queue after the seq `passed`, and the turns from `next_turn` on.
    fn groups_without_marker(
        &mut self,
        through: Seq,
        passed: Seq,
        next_turn: u64,
    ) -> Result<Vec<(Seq, u64)>> {
        let mut firsts = Vec::new();
        self.stored.scan(&DUE_TIMERS, &Span::all(), |key, _| {
            let row = pair_in(key);
            firsts.extend(row.filter(|row| row.0 <= through));
            firsts.dedup_by_key(|(group, _)| *group);
            Ok(row.is_none_or(|(group, _)| group <= through))
        })?;
        if firsts.is_empty() {
            return Ok(firsts);
        }
        let in_memory = self.unwritten.0.iter().chain(&self.gathered.queue.accepted.0);
        let mut marked = BTreeSet::from_iter(in_memory.filter_map(|event| group_of(event)));
        let (mut unreadable, mut lost_turns) = (BTreeSet::new(), 0);
        self.stored.walk_queue(self.before, 0, |seq, row| {
            match row.map(|row| decode_event(self.stored.space, seq, row)).filter(|it| !is_stand_in(it)) {
                Some(event) => marked.extend(group_of(&event)),
                None if seq > passed => _ = marked.insert(seq),
                None => _ = unreadable.insert(seq),
            }
            true
        })?;
        self.stored.scan(&DEFERRED_TURNS, &Span::all(), |key, row| {
            match DEFERRED_TURNS.decode(row) {
                Ok(DeferredTurn::Marker(_, group)) => _ = marked.insert(group),
                Ok(DeferredTurn::Changes(..)) => {}
                Err(_) => lost_turns += usize::from(number_in(key) >= Some(next_turn)),
            }
            Ok(true)
        })?;
        // This edit may have fired or moved them already.
        firsts
            .retain(|first| !marked.contains(&first.0) && !matches!(self.get(&DUE_TIMERS, first), Ok(None)));
        let (queued, mut deferred): (Vec<_>, Vec<_>) =
            firsts.into_iter().partition(|(group, _)| unreadable.contains(group));
        deferred.truncate(deferred.len().saturating_sub(lost_turns));
        deferred.extend(queued);
        deferred.sort_unstable();
        Ok(deferred)
    }
}
