//! Which derived values are out of date: push-pull colouring, with no recursion.
//!
//! A change marks its readers dirty and all that lie behind them suspect, and stops at a node that is
//! marked already, because a clean node reads only clean nodes. A suspect node goes through its inputs
//! in the order in which it read them, and runs only if one of them turns out to have changed.
//!
//! `marks` does that, and `deploy` adds and removes nodes. An `index` is a derived value that is brought up to date in parts.
//! `followers` and `newborn` know what triggers need, the latter through a `witness`, and `ledger` what the next wave must tell the store.
//! `no_room` stops what the space has no room for, `large_values` what no commit could hold, and `backlog` what waves cannot take yet.

mod backlog;
mod deploy;
mod followers;
pub mod index;
pub mod large_values;
pub mod ledger;
mod marks;
mod newborn;
pub mod no_room;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use smallvec::SmallVec;
use tidewell_model::budget::Kind;
use tidewell_model::hops::Hops;
use tidewell_model::wave::{DerivedValue, GraphNode, Input};
use tidewell_model::{DocId, EventError, EventErrorCode, Millis, limits};

use crate::buffers::Trade;
use crate::cache::{CellIx, Edge, JobId, Node, Reader, Status, StoredNode};
use crate::context::Context;
use crate::index::FIRST_BATCH;
use crate::rare::Rare;
use crate::scheduler::Scheduler;
use crate::size::Size;
use crate::view::View;
use crate::watches::Watches;
use index::build::Builds;
use index::lagging::Lagging;
use index::upkeep::UnsentRows;

/// With its place among the members.
const NODE_BYTES: usize = size_of::<Node>() + 64;

pub static CYCLE: LazyLock<DerivedValue> = LazyLock::new(|| {
    Err(Box::new(EventError::new(EventErrorCode::HandlerThrew, "the derived value depends on itself")))
});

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

    /// Cells that the next wave must look at, and the size of what they have to tell.
    unsent: SmallVec<[CellIx; 4]>,
    unsent_bytes: usize,
    backlog: Rare<backlog::Backlog>,
    /// The last wave has said that any value may be stale.
    is_said_all_stale: bool,
    rows: UnsentRows,
    builds: Rare<Builds>,
    lagging: Rare<Lagging>,
    stuck: BTreeSet<CellIx>,
    stuck_retries: u32,
    retry_at: Option<Millis>,
    stop: Option<no_room::Stop>,
    /// The values that hold an error for lack of room.
    refused: BTreeSet<CellIx>,
    followers: followers::Followers,
    newborn: Rare<witness::Witness>,
}

/// The graph, with all that a change to it may reach: the cells, and the jobs and watches that have read them.
pub struct Deriver<'a> {
    pub graph: &'a mut Graph,
    pub view: &'a mut View,
    pub scheduler: &'a mut Scheduler,
    pub watches: &'a mut Rare<Watches>,
}

/// What several writers have changed counts its hops from the one that is nearest to a client.
fn nearest(one: Option<Hops>, other: Option<Hops>) -> Option<Hops> {
    one.into_iter().chain(other).min()
}

fn new_node(id: &DocId) -> Box<Node> {
    Node::new(id, if id.is_index() { FIRST_BATCH } else { 0 })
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
        self.members.len() * NODE_BYTES
            + self.newborn.used().map_or(0, |it| it.bytes)
            + self.builds.used().map_or(0, Builds::bytes)
    }

    /// Whether the waves so far leave every index right for the view.
    pub fn has_sent_current_indexes(&self) -> bool {
        self.dirty_indexes == 0 && self.rows.bytes == 0
    }

    pub fn trade(&mut self, spare: &mut Self, trade: Trade) {
        trade.make(&mut self.outdated, &mut spare.outdated);
    }

    pub fn has_outdated(&self) -> bool {
        !(self.outdated.is_empty() && self.deferred.is_empty())
    }

    /// Whether commits may be held back for the next of them.
    pub fn next_outdated_is_awaited(&self, view: &mut View) -> bool {
        self.outdated.front().is_some_and(|ix| {
            view.cache_mut().node(*ix).is_some()
                && self.followers.may_hold_commits_for(view, &view.cache()[*ix].id)
        })
    }

    /// The next wave goes without them.
    pub fn defer_outdated(&mut self) {
        if !self.outdated.is_empty() {
            self.deferred.append(&mut self.outdated);
        }
    }

    /// Gives the status that the node had.
    fn mark(&mut self, view: &mut View, ix: CellIx, status: Status, hops: Option<Hops>) -> Status {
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
            self.dirty_indexes += usize::from(view.cache()[ix].is_index());
            self.list_unsent(view, ix);
        }
        was
    }

    fn enqueue_outdated(&mut self, view: &mut View, ix: CellIx) {
        view.node(ix).stuck = false;
        self.enqueue(view, ix);
    }

    fn enqueue(&mut self, view: &mut View, ix: CellIx) {
        let node = view.node(ix);
        node.awaits_retry = false;
        if !std::mem::replace(&mut node.queued, true) {
            match self.followers.may_hold_commits_for(view, &view.cache()[ix].id) {
                true => self.outdated.push_front(ix),
                false => self.outdated.push_back(ix),
            }
        }
    }

    fn list_unsent(&mut self, view: &mut View, ix: CellIx) {
        if !std::mem::replace(&mut view.cache_mut()[ix].ledger.listed, true) {
            self.unsent.push(ix);
        }
    }

    fn set_inputs(&mut self, view: &mut View, ix: CellIx, inputs: &[Edge]) {
        if *view.node(ix).inputs == *inputs {
            return;
        }
        let old = std::mem::take(&mut view.node(ix).inputs);
        old.iter().for_each(|edge| view.cache_mut().unlink(edge, Reader::Node(ix)));
        for edge in inputs {
            view.cache_mut().link(edge, Reader::Node(ix));
        }
        self.unsent_bytes += inputs.len() * size_of::<Input>();
        self.version += 1;
        view.node(ix).inputs = inputs.into();
        view.cache_mut()[ix].ledger.inputs_changed = true;
    }

    /// They count as stuck meanwhile. Otherwise those that take longer than the pause between tries would never all be at rest.
    pub fn probe_stuck_nodes(&mut self, view: &mut View) {
        self.retry_at = None;
        self.stuck.retain(|ix| view.cache_mut().node(*ix).is_some_and(|node| node.stuck));
        self.stuck_retries += u32::from(!self.stuck.is_empty());
        self.stuck.clone().into_iter().for_each(|ix| self.enqueue(view, ix));
    }

    /// None counts as stuck until it has failed again.
    pub fn retry_stuck_nodes(&mut self, view: &mut View) {
        self.probe_stuck_nodes(view);
        std::mem::take(&mut self.stuck).into_iter().for_each(|ix| self.enqueue_outdated(view, ix));
    }

    pub fn restore_node(&mut self, view: &mut View, id: &DocId, stored: GraphNode) {
        let ix = view.cache_mut().intern(id);
        view.cache_mut()[ix].ledger.stored_bytes = stored.inputs.size() as u32;
        let edge_of = |input| match input {
            Input::Doc(id) => Edge::Cell(view.cache_mut().intern(&id)),
            Input::Range(range) => Edge::Range(Arc::from(range)),
        };
        let inputs: SmallVec<_> = stored.inputs.into_iter().map(edge_of).collect();
        for edge in &inputs {
            view.cache_mut().link(edge, Reader::Node(ix));
        }
        self.members.insert(id.clone(), ix);
        // The graph does not tell how long the stored value is.
        let longest = if id.is_index() { 0 } else { limits::DOC_BYTES as u32 };
        let cell = &mut view.cache_mut()[ix];
        let node = cell.node.insert(new_node(id));
        (node.inputs, node.longest) = (inputs, longest);
        cell.ledger.stored = if stored.stale { StoredNode::Stale } else { StoredNode::Fresh };
        if id.is_index() {
            // It has no value to load.
            view.cache_mut().set_pending(ix, Some(None));
        }
    }

    fn forget_value(&mut self, view: &mut View, ix: CellIx) {
        view.cache_mut().set_pending(ix, Some(None));
        let ledger = &mut view.cache_mut()[ix].ledger;
        (ledger.value_changed, ledger.inputs_changed) = (true, true);
        self.list_unsent(view, ix);
    }

    pub fn may_derive_now(&self, scheduler: &Scheduler, cx: &Context) -> bool {
        self.unsent_bytes < cx.config.derived_bytes && scheduler.may_add_unasked(cx)
    }

    pub fn has_grants(&self) -> bool {
        self.backlog.is_used()
    }

    /// While no wave is in flight.
    pub fn give_back_grants(&mut self) {
        let bytes = if self.unsent.is_empty() { 0 } else { self.unsent_bytes };
        self.backlog.clear_if(|_| bytes == 0);
        self.backlog.if_used(|backlog| backlog.shrink_to(bytes));
    }
}

impl Deriver<'_> {
    /// For a job that has made so much for the next wave. If the node has no memory for that yet, it is dropped, and this is true.
    pub fn puts_off(&mut self, cx: &Context, id: JobId, bytes: usize) -> bool {
        let is_petty = bytes == 0 || self.graph.unsent_bytes + bytes <= cx.config.budget.petty_bytes();
        let grant = self.scheduler.grant_for_output(self.view, cx, id, (Kind::Values, bytes), is_petty);
        grant.map(|grant| grant.into_iter().for_each(|grant| self.graph.backlog.add(grant))).is_err()
    }
}
