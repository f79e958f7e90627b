//! Which derived values are out of date: push-pull colouring, with no recursion.
//!
//! A change marks its readers dirty and all that lie behind them suspect, and stops at a node that is
//! marked already, because a clean node reads only clean nodes. A suspect node goes through its inputs
//! in the order in which it read them, and runs only if one of them turns out to have changed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use tidewell_model::event::LogLine;
use tidewell_model::hops::Hops;
use tidewell_model::wave::{DerivedValue, GraphNode, Input};
use tidewell_model::{DocId, EventError, EventErrorCode, HashSet, Millis, limits};

use super::index::lagging::Lagging;
use super::index::upkeep::{FIRST_BATCH, UnsentRows};
use crate::backoff::backoff;
use crate::cache::{Cache, CellIx, Edge, JobId, Node, Reader, Status, StoredNode};
use crate::loader::{Priority, Want};
use crate::size::Size;
use crate::space::Space;
use crate::space::running::job::{Losses, Task};

const FIRST_STUCK_RETRY: Millis = 1_000;
const MAX_STUCK_RETRY: Millis = 20_000;

pub static CYCLE: LazyLock<DerivedValue> = LazyLock::new(|| {
    Err(Box::new(EventError::new(EventErrorCode::HandlerThrew, "the derived value depends on itself")))
});

/// Who changed the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Client,
    Run { hops: Hops },
}

#[derive(Default)]
pub struct Graph {
    pub members: BTreeMap<DocId, CellIx>,
    /// The derived values that are gone from the view, but whose removal has not committed.
    pub removed: BTreeSet<DocId>,
    /// Rises whenever an edge comes or goes.
    pub version: u64,
    pub dirty_count: u64,
    /// Nodes to bring up to date before the next wave.
    pub outdated: VecDeque<CellIx>,
    /// Those that a wave has gone without.
    pub deferred: VecDeque<CellIx>,
    /// The jobs that were started from those lines.
    pub unasked: BTreeSet<JobId>,
    /// Cells that the next wave must look at, and the size of what they have to tell.
    pub unsent: Vec<CellIx>,
    pub unsent_bytes: usize,
    pub rows: UnsentRows,
    pub lagging: Lagging,
    stuck: BTreeSet<CellIx>,
    stuck_retries: u32,
    pub retry_at: Option<Millis>,
}

/// What several writers have changed counts its hops from the one that is nearest to a client.
pub fn nearest(one: Option<Hops>, other: Option<Hops>) -> Option<Hops> {
    one.into_iter().chain(other).min()
}

/// The nodes that depend on any of the ids. Jobs that do are passed to `on_job`.
pub fn downstream<'a>(
    cache: &Cache,
    ids: impl Iterator<Item = &'a DocId>,
    mut on_job: impl FnMut(JobId),
) -> HashSet<CellIx> {
    let mut nodes = HashSet::default();
    let mut readers: Vec<_> = ids.flat_map(|id| cache.readers_of(id)).collect();
    while let Some(reader) = readers.pop() {
        match reader {
            Reader::Node(ix) if nodes.insert(ix) => readers.extend(cache[ix].readers()),
            Reader::Node(_) => {}
            Reader::Job(job) => on_job(job),
        }
    }
    nodes
}

fn new_node(id: &DocId) -> Node {
    Node { batch: if id.is_index() { FIRST_BATCH } else { 0 }, ..Node::default() }
}

impl Space {
    pub(super) fn node(&mut self, ix: CellIx) -> &mut Node {
        self.cache.node(ix).expect("only a node reads or is evaluated")
    }

    pub(in crate::space) fn status_of(&self, ix: CellIx) -> Status {
        self.cache[ix].node.as_ref().map_or(Status::Clean, |node| node.status)
    }

    /// Tells all who read a document that the view of it has changed, or all who read a derived value
    /// that it has come or gone.
    pub(in crate::space) fn disturb(&mut self, id: &DocId, cause: Cause) {
        let readers: VecDeque<_> = self.cache.readers_of(id).map(|reader| (reader, Status::Dirty)).collect();
        for &(reader, _) in &readers {
            if let Reader::Node(ix) = reader
                && self.cache[ix].is_index()
            {
                self.note_for_index(ix, id);
            }
        }
        self.spread(readers, cause);
    }

    pub(in crate::space) fn make_dirty(&mut self, ix: CellIx) {
        self.spread([(Reader::Node(ix), Status::Dirty)].into(), Cause::Client);
    }

    fn spread(&mut self, mut readers: VecDeque<(Reader, Status)>, cause: Cause) {
        let hops = Some(if let Cause::Run { hops } = cause { hops } else { Hops::NONE });
        while let Some((reader, status)) = readers.pop_front() {
            match reader {
                Reader::Job(job) if status == Status::Suspect => self.doubt(job, cause),
                Reader::Job(job) => self.lose(job, cause),
                Reader::Node(ix) if self.mark(ix, status, hops) == Status::Clean => {
                    readers.extend(self.cache[ix].readers().map(|reader| (reader, Status::Suspect)));
                    self.fetch_old_value(ix);
                }
                Reader::Node(_) => {}
            }
        }
    }

    /// Gives the status that the node had.
    pub(super) fn mark(&mut self, ix: CellIx, status: Status, hops: Option<Hops>) -> Status {
        let node = self.node(ix);
        let was = node.status;
        node.status = was.max(status);
        if status == Status::Dirty {
            node.hops = nearest(node.hops, hops);
        }
        if was == Status::Clean || node.stuck {
            self.enqueue_outdated(ix);
        }
        if status == Status::Dirty && was != Status::Dirty {
            self.graph.dirty_count += 1;
            self.list_unsent(ix);
        }
        was
    }

    fn enqueue_outdated(&mut self, ix: CellIx) {
        self.node(ix).stuck = false;
        self.enqueue(ix);
    }

    fn enqueue(&mut self, ix: CellIx) {
        let node = self.node(ix);
        node.awaits_retry = false;
        if !std::mem::replace(&mut node.queued, true) {
            self.graph.outdated.push_back(ix);
        }
    }

    /// Asks early, so that a cold chain does not wait for its old values one by one.
    fn fetch_old_value(&mut self, ix: CellIx) {
        if self.cache[ix].visible().is_none() && self.cache[ix].is_read_by_a_node() {
            self.load(Want::Doc(ix), Priority::LAST, None);
        }
    }

    pub(in crate::space) fn list_unsent(&mut self, ix: CellIx) {
        if !std::mem::replace(&mut self.cache[ix].ledger.listed, true) {
            self.graph.unsent.push(ix);
        }
    }

    /// Starts on the next node in one of the two lines. False if there is none.
    pub(in crate::space) fn derive_next(&mut self, deferred: bool) -> bool {
        while let Some(ix) =
            if deferred { &mut self.graph.deferred } else { &mut self.graph.outdated }.pop_front()
        {
            let Some(node) = self.cache.node(ix) else { continue };
            node.queued = false;
            if node.status != Status::Clean && node.job.is_none() && !node.awaits_retry {
                let job = self.start_deriving(ix);
                self.graph.unasked.insert(job);
                return true;
            }
        }
        false
    }

    pub(in crate::space) fn start_deriving(&mut self, ix: CellIx) -> JobId {
        let count = self.node(ix).missed_waves.into();
        let job = self.spawn(Task::Derive(ix), Losses { count, to_clients: count > 0 }, true);
        self.node(ix).job = Some(job);
        self.job(job).is_wanted = self.cache[ix].is_index() || self.is_followed(ix);
        job
    }

    /// Takes the result of an evaluation. Its readers are not clean, so marks need go no further.
    pub(in crate::space) fn set_derived(
        &mut self,
        ix: CellIx,
        value: DerivedValue,
        inputs: Vec<Edge>,
        logs: Vec<LogLine>,
    ) {
        let value = Some(value);
        self.followers.has_a_value_to_catch |= self.node(ix).missed_waves > 0;
        self.set_inputs(ix, inputs);
        self.graph.unsent_bytes += logs.size();
        self.node(ix).logs = logs;
        self.list_unsent(ix);
        let hops = self.node(ix).hops;
        let changed = self.cache[ix].visible() != Some(&value);
        // A reader in the same cycle got that error without reading it, so an equal value says nothing.
        if changed || value.as_ref() == Some(&*CYCLE) {
            for reader in self.cache[ix].readers().collect::<Vec<_>>() {
                match reader {
                    Reader::Node(reader) => _ = self.mark(reader, Status::Dirty, hops),
                    Reader::Job(watcher) => self.lose(watcher, Cause::Run { hops: hops.unwrap_or_default() }),
                }
            }
        }
        if changed {
            self.graph.unsent_bytes += value.size();
            self.cache.set_pending(ix, Some(value));
            let ledger = &mut self.cache[ix].ledger;
            (ledger.value_changed, ledger.hops) = (true, nearest(ledger.hops, hops));
        }
    }

    pub(super) fn set_inputs(&mut self, ix: CellIx, inputs: Vec<Edge>) {
        if self.node(ix).inputs == inputs {
            return;
        }
        let old = std::mem::take(&mut self.node(ix).inputs);
        old.iter().for_each(|edge| self.cache.unlink(edge, Reader::Node(ix)));
        for edge in &inputs {
            self.cache.link(edge, Reader::Node(ix));
        }
        self.graph.unsent_bytes += inputs.len() * size_of::<Input>();
        self.graph.version += 1;
        self.node(ix).inputs = inputs;
        self.cache[ix].ledger.inputs_changed = true;
    }

    pub(in crate::space) fn mark_clean(&mut self, ix: CellIx) {
        let node = self.node(ix);
        (node.hops, node.stuck) = (None, false);
        let (was, was_waiting) = (std::mem::take(&mut node.status), std::mem::take(&mut node.awaits_retry));
        if was == Status::Dirty {
            self.graph.dirty_count -= 1;
        }
        self.on_node_at_rest(ix);
        if was_waiting {
            self.graph.stuck_retries = 0;
            self.probe_stuck_nodes();
        }
    }

    pub(in crate::space) fn mark_stuck(&mut self, ix: CellIx, now: Millis) {
        // A suspect node has no stale mark of its own.
        if self.status_of(ix) == Status::Suspect && !self.cache[ix].is_index() {
            self.mark(ix, Status::Dirty, None);
        }
        if self.cache[ix].ledger.stored != StoredNode::Stuck && self.is_followed(ix) {
            self.list_unsent(ix);
        }
        let node = self.node(ix);
        (node.stuck, node.awaits_retry) = (true, true);
        self.graph.stuck.insert(ix);
        self.on_node_at_rest(ix);
        let wait = backoff(FIRST_STUCK_RETRY, MAX_STUCK_RETRY, self.graph.stuck_retries);
        self.graph.retry_at.get_or_insert(now + wait);
    }

    /// They count as stuck meanwhile. Otherwise those that take longer than the pause between tries would never all be at rest.
    pub(in crate::space) fn probe_stuck_nodes(&mut self) {
        self.graph.retry_at = None;
        self.graph.stuck.retain(|ix| self.cache.node(*ix).is_some_and(|node| node.stuck));
        self.graph.stuck_retries += u32::from(!self.graph.stuck.is_empty());
        self.graph.stuck.clone().into_iter().for_each(|ix| self.enqueue(ix));
    }

    /// None counts as stuck until it has failed again.
    pub(in crate::space) fn retry_stuck_nodes(&mut self) {
        self.probe_stuck_nodes();
        std::mem::take(&mut self.graph.stuck).into_iter().for_each(|ix| self.enqueue_outdated(ix));
    }

    /// A node that is not marked stale should have a stored value, but can be made to have one.
    pub(in crate::space) fn recompute_if_missing(&mut self, ix: CellIx) {
        if self.cache[ix].node.is_some() && self.cache[ix].visible() == Some(&None) {
            self.make_dirty(ix);
        }
    }

    pub(in crate::space) fn restore_node(&mut self, id: &DocId, stored: GraphNode) {
        let ix = self.cache.intern(id);
        self.cache[ix].ledger.stored_bytes = stored.inputs.size() as u32;
        let edge_of = |input| match input {
            Input::Doc(id) => Edge::Cell(self.cache.intern(&id)),
            Input::Range(range) => Edge::Range(Arc::from(range)),
        };
        let inputs: Vec<_> = stored.inputs.into_iter().map(edge_of).collect();
        for edge in &inputs {
            self.cache.link(edge, Reader::Node(ix));
        }
        self.graph.members.insert(id.clone(), ix);
        // The graph does not tell how long the stored value is.
        let longest = if id.is_index() { 0 } else { limits::DOC_BYTES as u32 };
        let cell = &mut self.cache[ix];
        cell.node = Some(Box::new(Node { inputs, longest, ..new_node(id) }));
        cell.ledger.stored = if stored.stale { StoredNode::Stale } else { StoredNode::Fresh };
        if id.is_index() {
            // It has no value to load.
            self.cache.set_pending(ix, Some(None));
        }
    }

    /// A stale node's readers may have seen a value that no wave had room for, so its stored value
    /// cannot be compared with.
    pub(in crate::space) fn spread_stored_marks(&mut self) {
        let members = self.graph.members.values().copied();
        let stale: Vec<_> = members.filter(|ix| self.cache[*ix].ledger.stored == StoredNode::Stale).collect();
        stale.iter().for_each(|ix| self.cache.set_pending(*ix, Some(None)));
        stale.into_iter().for_each(|ix| self.make_dirty(ix));
    }

    pub(super) fn add_node(&mut self, id: &DocId) -> CellIx {
        let ix = self.cache.intern(id);
        self.graph.members.insert(id.clone(), ix);
        self.graph.removed.remove(id);
        self.cache[ix].node = Some(Box::new(new_node(id)));
        self.forget_value(ix);
        self.disturb(id, Cause::Client);
        self.make_dirty(ix);
        ix
    }

    pub(super) fn remove_node(&mut self, id: &DocId) {
        let ix = self.graph.members.remove(id).expect("only a member is removed");
        if let Some(job) = self.node(ix).job {
            let job = self.remove_job(job);
            self.wake_all(job.waiters);
        }
        self.set_inputs(ix, Vec::new());
        self.mark_clean(ix);
        self.cache[ix].node = None;
        self.graph.removed.extend((!id.is_index()).then(|| id.clone()));
        self.newborn.forget(id);
        self.forget_value(ix);
        self.disturb(id, Cause::Client);
    }

    /// For a space that cannot tell what has changed.
    pub(in crate::space) fn recompute_all(&mut self) {
        for ix in Vec::from_iter(self.graph.members.values().copied()) {
            if self.cache[ix].is_index() { self.scan_again(ix) } else { self.make_dirty(ix) }
        }
    }

    fn forget_value(&mut self, ix: CellIx) {
        self.cache.set_pending(ix, Some(None));
        let ledger = &mut self.cache[ix].ledger;
        (ledger.value_changed, ledger.inputs_changed) = (true, true);
        self.list_unsent(ix);
    }
}
