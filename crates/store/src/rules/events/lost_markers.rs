//! Due timers whose marker cannot be read.
//!
//! They wait under the seq in their marker's id. A marker that was deferred has a later place in the queue, so its place
//! does not tell which timers are its own. They are those that no other marker stands for.

use std::collections::BTreeSet;

use tidewell_model::Seq;
use tidewell_model::event::{Event, EventId, Source};

use super::queue::decode_event;
use crate::format::rows::{DEFERRED_TURNS, DUE_TIMERS, DeferredTurn};
use crate::format::{Span, pair_in};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

fn group_of(event: &Event) -> Option<Seq> {
    if let (Source::Timers, EventId::Local { seq, .. }) = (&event.source, &event.id) {
        Some(*seq)
    } else {
        None
    }
}

impl Edit<'_, part::Timers> {
    /// For a row that may have been a marker, at this seq or before.
    pub(in crate::rules) fn fire_timers_without_marker(&mut self, through: Seq) -> Result<()> {
        let mut firsts = Vec::new();
        self.stored.scan(&DUE_TIMERS, &Span::all(), |key, _| {
            let row = pair_in(key);
            firsts.extend(row.filter(|row| row.0 <= through));
            firsts.dedup_by_key(|(group, _)| *group);
            Ok(row.is_none_or(|(group, _)| group <= through))
        })?;
        if firsts.is_empty() {
            return Ok(());
        }
        let in_memory = self.unwritten.0.iter().chain(&self.gathered.queue.accepted.0);
        let mut marked = BTreeSet::from_iter(in_memory.filter_map(|event| group_of(event)));
        self.stored.walk_queue(self.before, 0, |seq, row| {
            marked.extend(row.and_then(|row| group_of(&decode_event(self.stored.space, seq, row))));
            true
        })?;
        self.stored.scan(&DEFERRED_TURNS, &Span::all(), |_, row| {
            if let Ok(DeferredTurn::Marker(_, group)) = DEFERRED_TURNS.decode(row) {
                marked.insert(group);
            }
            Ok(true)
        })?;
        for first in firsts.into_iter().filter(|(group, _)| !marked.contains(group)) {
            // This edit may have fired them already.
            if !matches!(self.get(&DUE_TIMERS, &first), Ok(None)) {
                self.fire_due_timers(first.0)?;
            }
        }
        Ok(())
    }
}
