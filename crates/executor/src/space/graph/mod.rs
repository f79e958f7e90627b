//! Which derived values are out of date: push-pull colouring, with no recursion.
//!
//! A change marks its readers dirty and all that lie behind them suspect, and stops at a node that is
//! marked already, because a clean node reads only clean nodes. A suspect node goes through its inputs
//! in the order in which it read them, and runs only if one of them turns out to have changed.
//!
//! An `index` is a derived value that is brought up to date in parts. `followers` and `newborn` know what triggers need,
//! the latter through a `witness`, and `ledger` what the next wave must tell the store. `no_room` stops what the space has no room for,
//! and `backlog` what its waves cannot take yet.

mod backlog;
mod followers;
pub mod index;
mod ledger;
mod newborn;
mod no_room;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use tidewell_model::event::LogLine;
use tidewell_model::hops::Hops;
use tidewell_model::trail::Needed;
use tidewell_model::wave::{DerivedValue, GraphNode, Input};
use tidewell_model::{DocId, EventError, EventErrorCode, HashSet, Millis, backoff, limits};

use crate::cache::{Cache, CellIx, Edge, JobId, Node, Reader, Status, StoredNode};
use crate::context::Context;
use crate::party::Party;
use crate::size::Size;
use crate::space::scheduler::job::{Losses, Task};
use crate::space::{Space, SpaceView};
use index::build::Builds;
use index::lagging::Lagging;
use index::upkeep::{FIRST_BATCH, MOST_BATCH, UnsentRows};

const FIRST_STUCK_RETRY: Millis = 1_000;
const MAX_STUCK_RETRY: Millis = 20_000;
/// An index that waited for a load would miss the wave of the runs that have changed it, and the next runs would spoil its batch.
const QUICK_LOADS_PER_RUN: u16 = 6;
/// With its place among the members.
const NODE_BYTES: usize = size_of::<Node>() + 64;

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
    members: BTreeMap<DocId, CellIx>,
    /// The derived values that are gone from the view, but whose removal has not committed.
    removed: BTreeSet<DocId>,
    /// Rises whenever an edge comes or goes.
    version: u64,
    dirty_count: u64,
    dirty_indexes: usize,
    /// Nodes to bring up to date before the next wave.
    outdated: VecDeque<CellIx>,
    /// Those that a wave has gone without.
    deferred: VecDeque<CellIx>,
    /// The jobs that were started from those lines.
    unasked: BTreeSet<JobId>,
    /// Cells that the next wave must look at, and the size of what they have to tell.
    unsent: Vec<CellIx>,
    unsent_bytes: usize,
    rows: UnsentRows,
    builds: Builds,
    lagging: Lagging,
    stuck: BTreeSet<CellIx>,
    stuck_retries: u32,
    retry_at: Option<Millis>,
    stop: Option<no_room::Stop>,
    followers: followers::Followers,
    newborn: witness::Witness,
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
    let mut ids = Vec::from_iter(ids.cloned());
    ids.sort_unstable();
    let mut readers = Vec::from_iter(cache.readers_of_all(&ids));
    while let Some(reader) = readers.pop() {
        match reader {
            Reader::Node(ix) if nodes.insert(ix) => readers.extend(cache[ix].readers()),
            Reader::Node(_) | Reader::TopicsOf(_) => {}
            Reader::Job(job) => on_job(job),
        }
    }
    nodes
}

fn new_node(id: &DocId) -> Node {
    Node { batch: if id.is_index() { FIRST_BATCH } else { 0 }, ..Node::default() }
}

impl Graph {
    pub fn members(&self) -> &BTreeMap<DocId, CellIx> {
        &self.members
    }

    pub fn removed(&self) -> &BTreeSet<DocId> {
        &self.removed
    }

    pub fn followers(&self) -> &followers::Followers {
        &self.followers
    }

    pub fn newborn(&self) -> &witness::Witness {
        &self.newborn
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn retry_at(&self) -> Option<Millis> {
        self.retry_at
    }

    pub fn bytes(&self) -> usize {
        self.members.len() * NODE_BYTES + self.newborn.bytes + self.builds.bytes()
    }

    /// Whether the waves so far leave every index right for the view.
    pub fn has_sent_current_indexes(&self) -> bool {
        self.dirty_indexes == 0 && self.rows.bytes == 0
    }

    pub fn leave_trail(&self) {
        Needed::BySpace.note_parts(&self.outdated, 16);
        Needed::BySpace.note_parts(&self.unasked, 104);
        Needed::BySpace.note_parts(&self.unsent, 16);
    }

    pub fn has_outdated(&self) -> bool {
        !(self.outdated.is_empty() && self.deferred.is_empty())
    }

    /// Whether commits may be held back for the next of them.
    pub fn next_outdated_is_awaited(&self, view: &mut SpaceView) -> bool {
        self.outdated.front().is_some_and(|ix| {
            view.cache.node(*ix).is_some() && self.followers.may_hold_commits_for(&view.cache[*ix].id)
        })
    }

    /// The next wave goes without them.
    pub fn defer_outdated(&mut self) {
        self.deferred.append(&mut self.outdated);
    }

    pub fn stop_counting(&mut self, id: JobId) {
        self.unasked.remove(&id);
    }

    /// Gives the status that the node had.
    fn mark(&mut self, view: &mut SpaceView, ix: CellIx, status: Status, hops: Option<Hops>) -> Status {
        let node = view.node(ix);
        let was = node.status;
        node.status = was.max(status);
        if status == Status::Dirty {
            node.hops = nearest(node.hops, hops);
        }
        if was == Status::Clean || node.stuck {
            self.enqueue_outdated(view, ix);
        }
        if status == Status::Dirty && was != Status::Dirty {
            self.dirty_count += 1;
            self.dirty_indexes += usize::from(view.cache[ix].is_index());
            self.list_unsent(view, ix);
        }
        was
    }

    fn enqueue_outdated(&mut self, view: &mut SpaceView, ix: CellIx) {
        view.node(ix).stuck = false;
        self.enqueue(view, ix);
    }

    fn enqueue(&mut self, view: &mut SpaceView, ix: CellIx) {
        let node = view.node(ix);
        node.awaits_retry = false;
        if !std::mem::replace(&mut node.queued, true) {
            match self.followers.may_hold_commits_for(&view.cache[ix].id) {
                true => self.outdated.push_front(ix),
                false => self.outdated.push_back(ix),
            }
        }
    }

    fn list_unsent(&mut self, view: &mut SpaceView, ix: CellIx) {
        if !std::mem::replace(&mut view.cache[ix].ledger.listed, true) {
            self.unsent.push(ix);
        }
    }

    fn set_inputs(&mut self, view: &mut SpaceView, ix: CellIx, inputs: Vec<Edge>) {
        if view.node(ix).inputs == inputs {
            return;
        }
        let old = std::mem::take(&mut view.node(ix).inputs);
        old.iter().for_each(|edge| view.cache.unlink(edge, Reader::Node(ix)));
        for edge in &inputs {
            view.cache.link(edge, Reader::Node(ix));
        }
        self.unsent_bytes += inputs.len() * size_of::<Input>();
        self.version += 1;
        view.node(ix).inputs = inputs;
        view.cache[ix].ledger.inputs_changed = true;
    }

    /// They count as stuck meanwhile. Otherwise those that take longer than the pause between tries would never all be at rest.
    pub fn probe_stuck_nodes(&mut self, view: &mut SpaceView) {
        self.retry_at = None;
        self.stuck.retain(|ix| view.cache.node(*ix).is_some_and(|node| node.stuck));
        self.stuck_retries += u32::from(!self.stuck.is_empty());
        self.stuck.clone().into_iter().for_each(|ix| self.enqueue(view, ix));
    }

    /// None counts as stuck until it has failed again.
    pub fn retry_stuck_nodes(&mut self, view: &mut SpaceView) {
        self.probe_stuck_nodes(view);
        std::mem::take(&mut self.stuck).into_iter().for_each(|ix| self.enqueue_outdated(view, ix));
    }

    pub fn restore_node(&mut self, view: &mut SpaceView, id: &DocId, stored: GraphNode) {
        let ix = view.cache.intern(id);
        view.cache[ix].ledger.stored_bytes = stored.inputs.size() as u32;
        let edge_of = |input| match input {
            Input::Doc(id) => Edge::Cell(view.cache.intern(&id)),
            Input::Range(range) => Edge::Range(Arc::from(range)),
        };
        let inputs: Vec<_> = stored.inputs.into_iter().map(edge_of).collect();
        for edge in &inputs {
            view.cache.link(edge, Reader::Node(ix));
        }
        self.members.insert(id.clone(), ix);
        // The graph does not tell how long the stored value is.
        let longest = if id.is_index() { 0 } else { limits::DOC_BYTES as u32 };
        let cell = &mut view.cache[ix];
        cell.node = Some(Box::new(Node { inputs, longest, ..new_node(id) }));
        cell.ledger.stored = if stored.stale { StoredNode::Stale } else { StoredNode::Fresh };
        if id.is_index() {
            // It has no value to load.
            view.cache.set_pending(ix, Some(None));
        }
    }

    fn forget_value(&mut self, view: &mut SpaceView, ix: CellIx) {
        view.cache.set_pending(ix, Some(None));
        let ledger = &mut view.cache[ix].ledger;
        (ledger.value_changed, ledger.inputs_changed) = (true, true);
        self.list_unsent(view, ix);
    }

    pub fn may_derive_now(&self, cx: &Context) -> bool {
        self.unsent_bytes < cx.config.derived_bytes && self.may_derive_more(cx)
    }

    pub fn may_derive_more(&self, cx: &Context) -> bool {
        cx.may_add_a_job(self.unasked.len())
    }
}

impl Space {
    /// Tells all who read a document that the view of it has changed, or all who read a derived value
    /// that it has come or gone.
    pub(super) fn disturb(&mut self, id: &DocId, cause: Cause) {
        self.disturb_sorted(std::slice::from_ref(id), cause);
    }

    /// One at a time would cost their number times that of their ranges' readers.
    pub(super) fn disturb_all(&mut self, mut ids: Vec<DocId>, cause: Cause) {
        ids.sort_unstable();
        self.disturb_sorted(&ids, cause);
    }

    fn disturb_sorted(&mut self, ids: &[DocId], cause: Cause) {
        ids.iter().for_each(|id| self.queries.on_change(&mut self.view, id));
        let readers: VecDeque<_> =
            self.view.cache.readers_of_all(ids).map(|reader| (reader, Status::Dirty)).collect();
        for &(reader, _) in &readers {
            if let Reader::Node(ix) = reader
                && self.view.cache[ix].is_index()
            {
                self.note_writes(ix, ids);
            }
        }
        self.spread(readers, cause);
    }

    pub(super) fn make_dirty(&mut self, ix: CellIx) {
        self.spread([(Reader::Node(ix), Status::Dirty)].into(), Cause::Client);
    }

    fn spread(&mut self, mut readers: VecDeque<(Reader, Status)>, cause: Cause) {
        let hops = Some(if let Cause::Run { hops } = cause { hops } else { Hops::NONE });
        while let Some((reader, status)) = readers.pop_front() {
            #[cfg(feature = "testing")]
            crate::testing::note_visit();
            match reader {
                Reader::Node(ix) if self.graph.mark(&mut self.view, ix, status, hops) == Status::Clean => {
                    readers.extend(self.view.cache[ix].readers().map(|reader| (reader, Status::Suspect)));
                    self.view.fetch_old_value(ix);
                }
                Reader::Node(_) => {}
                _ => self.tell_reader(reader, status, cause),
            }
        }
    }

    /// Starts on the next node in one of the two lines. False if there is none.
    pub(super) fn derive_next(&mut self, deferred: bool) -> bool {
        while let Some(ix) =
            if deferred { &mut self.graph.deferred } else { &mut self.graph.outdated }.pop_front()
        {
            let Some(node) = self.view.cache.node(ix) else { continue };
            node.queued = false;
            if node.status != Status::Clean && node.job.is_none() && !node.awaits_retry {
                let job = self.start_deriving(ix);
                self.graph.unasked.insert(job);
                return true;
            }
        }
        false
    }

    pub(super) fn start_deriving(&mut self, ix: CellIx) -> JobId {
        let count = self.view.node(ix).missed_waves.into();
        let job = self.scheduler.spawn(Task::Derive(ix), Losses { count, to_clients: count > 0 }, true);
        self.view.node(ix).job = Some(job);
        self.scheduler[job].party = Party::of_node(&self.view.cache[ix].id);
        self.scheduler[job].wanted_by = self.who_wants(ix);
        if self.view.cache[ix].is_index() {
            let runs = self.committer.journal().open.len().min(MOST_BATCH.into()) as u16;
            self.scheduler[job].quick_loads += QUICK_LOADS_PER_RUN * runs;
        }
        job
    }

    /// Takes the result of an evaluation. Its readers are not clean, so marks need go no further.
    pub(super) fn set_derived(
        &mut self,
        ix: CellIx,
        value: DerivedValue,
        inputs: Vec<Edge>,
        logs: Vec<LogLine>,
    ) {
        let value = Some(value);
        self.graph.followers.has_a_value_to_catch |= self.view.node(ix).missed_waves > 0;
        self.graph.set_inputs(&mut self.view, ix, inputs);
        self.graph.unsent_bytes += logs.size();
        self.view.node(ix).logs = logs;
        self.graph.list_unsent(&mut self.view, ix);
        let hops = self.view.node(ix).hops;
        let changed = self.view.cache[ix].visible() != Some(&value);
        // A reader in the same cycle got that error without reading it, so an equal value says nothing.
        if changed || value.as_ref() == Some(&*CYCLE) {
            for reader in self.view.cache[ix].readers().collect::<Vec<_>>() {
                match reader {
                    Reader::Node(reader) => _ = self.graph.mark(&mut self.view, reader, Status::Dirty, hops),
                    _ => {
                        self.tell_reader(reader, Status::Dirty, Cause::Run { hops: hops.unwrap_or_default() })
                    }
                }
            }
        }
        if changed {
            self.graph.unsent_bytes += value.size();
            self.view.cache.set_pending(ix, Some(value));
            let ledger = &mut self.view.cache[ix].ledger;
            (ledger.value_changed, ledger.hops) = (true, nearest(ledger.hops, hops));
        }
    }

    pub(super) fn mark_clean(&mut self, ix: CellIx) {
        let node = self.view.node(ix);
        (node.hops, node.stuck) = (None, false);
        let (was, was_waiting) = (std::mem::take(&mut node.status), std::mem::take(&mut node.awaits_retry));
        if was == Status::Dirty {
            self.graph.dirty_count -= 1;
            self.graph.dirty_indexes -= usize::from(self.view.cache[ix].is_index());
        }
        self.on_node_at_rest(ix);
        if was_waiting {
            self.graph.stuck_retries = 0;
            self.graph.probe_stuck_nodes(&mut self.view);
        }
    }

    pub(super) fn mark_stuck(&mut self, ix: CellIx, now: Millis) {
        // A suspect node has no stale mark of its own.
        if self.view.status_of(ix) == Status::Suspect && !self.view.cache[ix].is_index() {
            self.graph.mark(&mut self.view, ix, Status::Dirty, None);
        }
        if self.view.cache[ix].ledger.stored != StoredNode::Stuck && self.graph.is_followed(&self.view, ix) {
            self.graph.list_unsent(&mut self.view, ix);
        }
        let node = self.view.node(ix);
        (node.stuck, node.awaits_retry) = (true, true);
        self.graph.stuck.insert(ix);
        self.on_node_at_rest(ix);
        let wait = backoff(FIRST_STUCK_RETRY, MAX_STUCK_RETRY, self.graph.stuck_retries);
        self.graph.retry_at.get_or_insert(now + wait);
    }

    /// A node that is not marked stale should have a stored value, but can be made to have one.
    pub(super) fn recompute_if_missing(&mut self, ix: CellIx) {
        if self.view.cache[ix].node.is_some() && self.view.cache[ix].visible() == Some(&None) {
            self.make_dirty(ix);
        }
    }

    /// A stale node's readers may have seen a value that no wave had room for, so its stored value
    /// cannot be compared with.
    pub(super) fn spread_stored_marks(&mut self) {
        let members = self.graph.members.values().copied();
        let stale: Vec<_> =
            members.filter(|ix| self.view.cache[*ix].ledger.stored == StoredNode::Stale).collect();
        stale.iter().for_each(|ix| self.view.cache.set_pending(*ix, Some(None)));
        stale.into_iter().for_each(|ix| self.make_dirty(ix));
    }

    pub(super) fn add_node(&mut self, id: &DocId) -> CellIx {
        let ix = self.view.cache.intern(id);
        self.graph.members.insert(id.clone(), ix);
        self.graph.removed.remove(id);
        self.view.cache[ix].node = Some(Box::new(new_node(id)));
        self.graph.forget_value(&mut self.view, ix);
        self.disturb(id, Cause::Client);
        self.make_dirty(ix);
        ix
    }

    pub(super) fn remove_node(&mut self, id: &DocId) {
        let ix = self.graph.members.remove(id).expect("only a member is removed");
        if let Some(job) = self.view.node(ix).job {
            self.end_job(job);
        }
        self.graph.set_inputs(&mut self.view, ix, Vec::new());
        self.mark_clean(ix);
        self.view.cache[ix].node = None;
        self.graph.removed.extend((!id.is_index()).then(|| id.clone()));
        self.graph.newborn.forget(id);
        self.graph.forget_value(&mut self.view, ix);
        self.disturb(id, Cause::Client);
    }

    /// For a space that cannot tell what has changed.
    pub(super) fn recompute_all(&mut self) {
        self.graph.newborn = Default::default();
        for ix in Vec::from_iter(self.graph.members.values().copied()) {
            if self.view.cache[ix].is_index() { self.scan_again(ix) } else { self.make_dirty(ix) }
        }
    }
}
