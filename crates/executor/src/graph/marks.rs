//! Spreads a change to all that has read the old value, and takes the results of evaluations.

use smallvec::{SmallVec, smallvec};
use tidewell_model::event::LogLine;
use tidewell_model::hops::Hops;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, Millis, backoff};

use super::{CYCLE, Deriver, nearest};
use crate::cache::{Cell, CellIx, Edge, JobId, Reader, Status, StoredNode};
use crate::index::MOST_BATCH;
use crate::party::Party;
use crate::scheduler::job::{Job, Losses, Task};
use crate::scheduler::shields::Cause;
use crate::size::Size;

const FIRST_STUCK_RETRY: Millis = 1_000;
const MAX_STUCK_RETRY: Millis = 20_000;
/// An index that waited for a load would miss the wave of the runs that have changed it, and the next runs would spoil its batch.
const QUICK_LOADS_PER_RUN: u16 = 6;

/// Those whom a change reaches, in that order.
type Disturbed = SmallVec<[(Reader, Status); 4]>;

fn add_readers(all: &mut Disturbed, cell: &Cell, status: Status) {
    if cell.has_readers() {
        cell.readers().for_each(|reader| all.push((reader, status)));
    }
}

impl Deriver<'_> {
    /// Tells all who read a document that the view of it has changed, or all who read a derived value
    /// that it has come or gone.
    pub(super) fn disturb(&mut self, id: &DocId, cause: Cause) {
        self.disturb_sorted(std::slice::from_ref(id), cause);
    }

    /// One at a time would cost their number times that of their ranges' readers.
    pub fn disturb_all(&mut self, mut ids: Vec<DocId>, cause: Cause) {
        ids.sort_unstable();
        self.disturb_sorted(&ids, cause);
    }

    /// For cells in the order of their ids.
    pub fn disturb_cells(&mut self, cells: &[CellIx], cause: Cause) {
        // Only these go by ids.
        let cache = self.view.cache();
        if self.watches.is_used() || cache.has_range_readers() {
            self.tell_all(&Vec::from_iter(cells.iter().map(|ix| cache[*ix].id.clone())), cells, cause);
        } else {
            self.tell_all(&[], cells, cause);
        }
    }

    fn disturb_sorted(&mut self, ids: &[DocId], cause: Cause) {
        let cells: SmallVec<[_; 4]> = ids.iter().filter_map(|id| self.view.cache().find(id)).collect();
        self.tell_all(ids, &cells, cause);
    }

    fn tell_all(&mut self, ids: &[DocId], cells: &[CellIx], cause: Cause) {
        self.watches.if_used(|watches| ids.iter().for_each(|id| watches.on_change(self.view, id)));
        let mut readers = Disturbed::new();
        for &ix in cells {
            add_readers(&mut readers, &self.view.cache()[ix], Status::Dirty);
        }
        if self.view.cache().has_range_readers() {
            readers.extend(self.view.cache().range_readers_of_all(ids).map(|reader| (reader, Status::Dirty)));
        }
        for &(reader, _) in &readers {
            if let Reader::Node(ix) = reader
                && self.view.cache()[ix].is_index()
            {
                self.note_writes(ix, ids);
            }
        }
        self.spread(&mut readers, cause);
    }

    pub(super) fn make_dirty(&mut self, ix: CellIx) {
        self.spread(&mut smallvec![(Reader::Node(ix), Status::Dirty)], Cause::Client);
    }

    fn spread(&mut self, readers: &mut Disturbed, cause: Cause) {
        let hops = Some(if let Cause::Run { hops } = cause { hops } else { Hops::NONE });
        let mut told = 0;
        while let Some(&(reader, status)) = readers.get(told) {
            told += 1;
            #[cfg(feature = "testing")]
            crate::testing::note_visit();
            match reader {
                Reader::Node(ix) if self.graph.mark(self.view, ix, status, hops) == Status::Clean => {
                    if self.view.cache()[ix].has_readers() {
                        add_readers(readers, &self.view.cache()[ix], Status::Suspect);
                        self.view.fetch_old_value(ix);
                    }
                }
                Reader::Node(_) => {}
                _ => self.tell_reader(reader, status, cause),
            }
        }
    }

    /// Tells a reader that is no node that what it read has changed, or as `Suspect`, that it is out of date.
    fn tell_reader(&mut self, reader: Reader, status: Status, cause: Cause) {
        match (reader, status) {
            (Reader::Job(id), Status::Suspect)
                if self.scheduler.get(id).and_then(Job::rerun_due).is_some() => {}
            (Reader::Job(id), _) => self.scheduler.lose(self.view, id, cause),
            // It catches up unasked.
            (Reader::TopicsOf(node), Status::Suspect) if self.view.cache()[node].is_index() => {}
            (Reader::TopicsOf(node), Status::Suspect) => self.watches.ask_about(node, 1),
            (Reader::TopicsOf(node), _) => self.watches.drop_readers_of(self.view, node),
            (Reader::Node(_), _) => unreachable!("the graph marks its own"),
        }
    }

    /// Starts on the next node in one of the two lines. False if there is none.
    pub fn derive_next(&mut self, deferred: bool, open_runs: usize) -> bool {
        while let Some(ix) =
            if deferred { &mut self.graph.deferred } else { &mut self.graph.outdated }.pop_front()
        {
            let Some(node) = self.view.cache_mut().node(ix) else { continue };
            node.queued = false;
            if node.status != Status::Clean && node.job.is_none() && !node.awaits_retry {
                let job = self.start_deriving(ix, open_runs);
                self.scheduler.count_as_unasked(job);
                return true;
            }
        }
        false
    }

    /// `open_runs` have finished since the last wave.
    pub fn start_deriving(&mut self, ix: CellIx, open_runs: usize) -> JobId {
        let count = self.view.node(ix).missed_waves.into();
        let job = self.scheduler.spawn(Task::Derive(ix), Losses { count, to_clients: count > 0 }, true);
        self.view.node(ix).job = Some(job);
        let party = Party::of(&self.view.node(ix).program);
        self.scheduler[job].work_for(party, self.view.who_wants(ix));
        if self.view.cache()[ix].is_index() {
            let runs = open_runs.min(MOST_BATCH.into()) as u16;
            self.scheduler[job].allow_quick_loads(QUICK_LOADS_PER_RUN * runs);
        }
        job
    }

    /// Takes the result of an evaluation. Its readers are not clean, so marks need go no further.
    pub fn set_derived(&mut self, ix: CellIx, value: DerivedValue, inputs: &[Edge], logs: Vec<LogLine>) {
        let value = Some(value);
        self.graph.refused.remove(&ix);
        self.graph.followers.has_a_value_to_catch |= self.view.node(ix).missed_waves > 0;
        self.graph.set_inputs(self.view, ix, inputs);
        self.graph.unsent_bytes += logs.size();
        self.view.node(ix).logs = logs;
        self.graph.list_unsent(self.view, ix);
        let hops = self.view.node(ix).hops;
        let changed = self.view.cache()[ix].visible() != Some(&value);
        // A reader in the same cycle got that error without reading it, so an equal value says nothing.
        if self.view.cache()[ix].has_readers() && (changed || value.as_ref() == Some(&*CYCLE)) {
            for reader in self.view.cache()[ix].readers().collect::<SmallVec<[_; 2]>>() {
                match reader {
                    Reader::Node(reader) => _ = self.graph.mark(self.view, reader, Status::Dirty, hops),
                    _ => {
                        self.tell_reader(reader, Status::Dirty, Cause::Run { hops: hops.unwrap_or_default() })
                    }
                }
            }
        }
        if changed {
            self.graph.unsent_bytes += value.size();
            self.view.cache_mut().set_pending(ix, Some(value));
            let ledger = &mut self.view.cache_mut()[ix].ledger;
            (ledger.value_changed, ledger.hops) = (true, nearest(ledger.hops, hops));
        }
    }

    pub fn mark_clean(&mut self, ix: CellIx) {
        let node = self.view.node(ix);
        (node.hops, node.stuck) = (None, false);
        let (was, was_waiting) = (std::mem::take(&mut node.status), std::mem::take(&mut node.awaits_retry));
        if was == Status::Dirty {
            self.graph.dirty_count -= 1;
            self.graph.dirty_indexes -= usize::from(self.view.cache()[ix].is_index());
        }
        self.graph.on_node_at_rest(self.view, ix);
        if !self.graph.refused.is_empty() && self.view.cache()[ix].is_index() {
            self.retry_refused_readers_of(ix);
        }
        if was_waiting {
            self.graph.stuck_retries = 0;
            self.graph.probe_stuck_nodes(self.view);
        }
    }

    pub fn end_deriving(&mut self, id: JobId, cell: CellIx) {
        let mut job = self.scheduler.remove_job(self.view, id);
        self.mark_clean(cell);
        self.scheduler.hand_over(&mut job);
    }

    pub fn mark_stuck(&mut self, ix: CellIx, now: Millis) {
        // A suspect node has no stale mark of its own.
        if self.view.status_of(ix) == Status::Suspect && !self.view.cache()[ix].is_index() {
            self.graph.mark(self.view, ix, Status::Dirty, None);
        }
        if self.view.cache()[ix].ledger.stored != StoredNode::Stuck && self.view.is_followed(ix) {
            self.graph.list_unsent(self.view, ix);
        }
        let node = self.view.node(ix);
        (node.stuck, node.awaits_retry) = (true, true);
        self.graph.stuck.insert(ix);
        self.graph.on_node_at_rest(self.view, ix);
        let wait = backoff(FIRST_STUCK_RETRY, MAX_STUCK_RETRY, self.graph.stuck_retries);
        self.graph.retry_at.get_or_insert(now + wait);
    }

    /// A node that is not marked stale should have a stored value, but can be made to have one.
    pub fn recompute_if_missing(&mut self, ix: CellIx) {
        if self.view.cache()[ix].node.is_some() && self.view.cache()[ix].visible() == Some(&None) {
            self.make_dirty(ix);
        }
    }

    /// A stale node's readers may have seen a value that no wave had room for, so its stored value
    /// cannot be compared with.
    pub fn spread_stored_marks(&mut self) {
        let members = self.graph.members.values().copied();
        let stale: Vec<_> =
            members.filter(|ix| self.view.cache()[*ix].ledger.stored == StoredNode::Stale).collect();
        stale.iter().for_each(|ix| self.view.cache_mut().set_pending(*ix, Some(None)));
        stale.into_iter().for_each(|ix| self.make_dirty(ix));
    }

    /// For a space that cannot tell what has changed.
    pub fn recompute_all(&mut self) {
        self.graph.newborn = Default::default();
        for ix in Vec::from_iter(self.graph.members.values().copied()) {
            if self.view.cache()[ix].is_index() { self.scan_again(ix) } else { self.make_dirty(ix) }
        }
    }
}
