//! Finds the real cause of a run that an `onChange` has led to.
//!
//! A trigger that mends what is stale fires itself again, and that echo may be the first to see what a client
//! has changed since. Counted from the echo, its hops would grow for as long as clients write. So a run counts
//! as the event of the nearest change that it read, among those no older than the commit that queued it.
//!
//! A change stands in like that once for each handler, and always for a hop more than its writer had. The handler's
//! other runs that answer it add no hop, nor do the steps since its last run that wrote the same document. So chains and cycles
//! that share an input go on while each of their rounds has a cause,
//! and one that also writes without a cause is cut. Forgetting a change only costs a chain one hop.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::feed::Change;
use tidewell_model::hops::Hops;
use tidewell_model::{DocId, Name, Seq, Text, mark};

use crate::cache::Cache;
use crate::cache::span::Span;
use crate::footprint::Footprint;
use crate::rare::has_a_blank;

/// No change can be nearer to its cause than an event with fewer.
const LEAST_CHANGES: u8 = 2;
const KEPT: usize = 16_384;
const UNCOMMITTED: Seq = Seq::MAX;

/// A document's last write.
struct Written {
    seq: Seq,
    hops: Hops,
    /// For each handler, the event that it has stood in for, which may run again.
    taken_by: Vec<(Name, Text, Seq)>,
}

impl Written {
    fn is_free_for(&mut self, event: &Event) -> bool {
        let is_its = |(program, stream, _): &&_| (program, stream) == (&event.program, &event.stream);
        if let Some(&(.., seq)) = self.taken_by.iter().find(is_its) {
            return seq == event.seq;
        }
        self.taken_by.push((event.program.clone(), event.stream.clone(), event.seq));
        true
    }
}

/// Only a space whose triggers fire triggers has them.
#[derive(Default)]
pub struct Causes {
    written: BTreeMap<DocId, Written>,
    commits: Vec<Seq>,
    /// The hops of each handler's last run, by the first document that it wrote.
    rounds: BTreeMap<(Name, Text, DocId), Hops>,
}

has_a_blank!(Causes);

impl Causes {
    pub fn bytes(&self) -> usize {
        self.written.len() * size_of::<(DocId, Written)>()
            + self.commits.len() * size_of::<Seq>()
            + self.rounds.len() * size_of::<(Name, Text, DocId, Hops)>()
    }

    pub fn may_be_nearer(event: &Event) -> bool {
        event.hops.changes >= LEAST_CHANGES
    }

    /// The hops of such an event's run that has output, if they are fewer than its event's.
    pub fn nearer(
        &mut self,
        event: &Event,
        footprint: &Footprint,
        first_write: Option<&DocId>,
        cache: &Cache,
    ) -> Option<Hops> {
        let earlier = &self.commits[..self.commits.partition_point(|seq| *seq < event.seq)];
        let queued_by = earlier.last().copied().unwrap_or(0);
        let mut nearest = event.hops;
        let without_this_hop = Hops { changes: event.hops.changes - 1, ..event.hops };
        let round = first_write.map(|id| (event.program.clone(), event.stream.clone(), id.clone()));
        let last_round =
            round.as_ref().and_then(|round| self.rounds.get(round)).copied().unwrap_or(event.hops);
        let mut consider = |written: &mut Written| {
            let hops = written.hops.through_change();
            if written.seq >= queued_by && hops.changes < event.hops.changes {
                nearest = nearest.min(if written.is_free_for(event) {
                    hops
                } else {
                    without_this_hop.min(last_round.max(hops))
                });
            }
        };
        for id in footprint.docs(cache) {
            self.written.get_mut(id).into_iter().for_each(&mut consider);
        }
        for span in footprint.ranges().iter().map(Arc::as_ref).map(Span::of) {
            self.written.range_mut::<str, _>(span.bounds()).for_each(|(_, written)| consider(written));
        }
        self.forget_if_full();
        self.rounds.extend(round.map(|round| (round, nearest)));
        (nearest < event.hops).then(|| {
            mark!("a run counts its hops from a change that it read");
            nearest
        })
    }

    pub(super) fn on_run_write(&mut self, id: &DocId, hops: Hops) {
        self.note(id, UNCOMMITTED, hops);
    }

    fn on_client_write(&mut self, id: &DocId, seq: Seq) {
        self.note(id, seq, Hops::NONE);
    }

    pub(super) fn on_write_committed(&mut self, id: &DocId, seq: Seq) {
        self.written.get_mut(id).into_iter().for_each(|written| written.seq = seq);
    }

    pub(super) fn on_write_withdrawn(&mut self, id: &DocId) {
        if self.written.get(id).is_some_and(|written| written.seq == UNCOMMITTED) {
            self.written.remove(id);
        }
    }

    /// A wave's or a client's.
    pub fn on_commit(&mut self, seq: Seq) {
        self.forget_if_full();
        self.commits.push(seq);
    }

    pub fn note(&mut self, id: &DocId, seq: Seq, hops: Hops) {
        self.forget_if_full();
        self.written.insert(id.clone(), Written { seq, hops, taken_by: Vec::new() });
    }

    pub fn forget_if_full(&mut self) {
        if self.written.len() + self.commits.len() + self.rounds.len() >= KEPT {
            *self = Self::default();
        }
    }

    /// Later runs may count their hops from a client's change.
    pub fn on_change(&mut self, change: &Change) {
        self.on_commit(change.seq);
        change.docs.iter().for_each(|(id, _)| self.on_client_write(id, change.seq));
    }
}
