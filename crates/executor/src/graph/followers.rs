//! The derived values that triggers follow, which must get into a wave though no one reads them.

use tidewell_model::wave::{IdRange, Write};
use tidewell_model::{DocId, Millis};

use super::{Deriver, Graph};
use crate::cache::downstream::downstream;
use crate::cache::span::Span;
use crate::cache::{CellIx, Status, StoredNode};
use crate::loader::{Waiter, Want};
use crate::scheduler::job::{Task, Wait};
use crate::view::View;
use crate::view::triggers::WantedBy;

/// As long as an outage is waited for.
const PATIENCE: Millis = 12_000;
/// For values that only confined programs follow.
const PATIENCE_FOR_CONFINED: Millis = 100;
const VERY_SLOW_LOAD: Millis = 500;
/// A timer that is this late shows that the node itself has stood still, which makes any load seem slow.
const STANDSTILL: Millis = 1_000;

#[derive(Default)]
pub struct Followers {
    /// A value that writes have kept out of earlier waves is current, so handlers wait for the cut.
    pub has_a_value_to_catch: bool,
    /// The store may hold clients' commits back until a wave has the values that pace them current.
    pub are_awaited: bool,
    /// While the store may hold all writes for the followed values: when to go on without those whose loads are slow.
    pub patience_ends_at: Option<Millis>,
    /// When to go on without those that only confined programs follow, whatever they wait for.
    pub confined_give_way_at: Option<Millis>,
    /// The last wave has said that they are current.
    pub(super) are_said_current: bool,
}

impl Followers {
    pub(super) fn may_hold_commits_for(&self, view: &View, id: &DocId) -> bool {
        self.are_awaited && !id.is_index() && view.triggers().audience(id).triggers > 0
    }
}

impl Graph {
    /// Whether the wave that is being cut leaves nothing to tell triggers, but of values that cannot be computed.
    pub(super) fn followed_are_current(&self, view: &View) -> bool {
        let is_told = |ix: CellIx| {
            let cell = &view.cache()[ix];
            let is_sent = !cell.ledger.value_changed;
            cell.is_index()
                || cell.node.as_ref().map_or(is_sent, |node| match node.stuck {
                    true => cell.ledger.stored == StoredNode::Stuck,
                    false => {
                        let is_marked_so = match self.refused.contains(&ix) {
                            true => cell.ledger.stored == StoredNode::Stuck,
                            false => cell.ledger.stored < StoredNode::Stale,
                        };
                        node.status == Status::Clean && is_sent && is_marked_so
                    }
                })
        };
        view.triggers().prefixes().all(|prefix| {
            let span = Span::of(&IdRange::under(prefix.clone()));
            let members = self.members.range::<str, _>(span.bounds()).map(|(_, ix)| *ix);
            let removed = self.removed.range::<str, _>(span.bounds()).filter_map(|id| view.cache().find(id));
            members.chain(removed).all(is_told)
        })
    }

    /// For a client's commit that fires triggers, before it marks anything.
    pub fn begin_pacing(&mut self, view: &View) {
        let is_paced = view.triggers().pacing_prefixes().next().is_some();
        self.followers.are_awaited = is_paced;
    }

    pub fn end_pacing(&mut self) {
        self.followers.are_awaited = false;
    }

    /// Whether commits may be held back for values that have all been computed.
    pub fn commits_await_only_a_wave(&self, view: &View) -> bool {
        let is_at_rest = |ix: &CellIx| {
            view.cache()[*ix].node.as_ref().is_none_or(|it| it.stuck || it.status == Status::Clean)
        };
        self.followers.are_awaited
            && (self.dirty_count == 0
                || view.triggers().pacing_prefixes().all(|prefix| {
                    let span = Span::of(&IdRange::under(prefix.clone()));
                    self.members
                        .range::<str, _>(span.bounds())
                        .all(|(id, ix)| id.is_index() || is_at_rest(ix))
                }))
    }

    /// The store may now hold writes until the followed values are current.
    pub fn begin_patience(&mut self, view: &View, now: Millis) {
        self.set_patience((!view.triggers().is_empty()).then_some(now + PATIENCE));
    }

    /// After a cut. Until a wave has the followed values current, the store holds up writes of the other kind.
    pub fn time_confined_followers(&mut self, view: &View, now: Millis) {
        let are_in_the_way =
            !self.followers.are_said_current && self.behind_for_confined(view).next().is_some();
        let at = &mut self.followers.confined_give_way_at;
        *at = are_in_the_way.then(|| at.unwrap_or(now + PATIENCE_FOR_CONFINED));
    }

    /// For a client's change. A write that waits holds back all of the other kind, so none has waited yet.
    pub fn put_off_giving_way(&mut self) {
        self.followers.confined_give_way_at = None;
    }

    /// The values that only confined programs follow, and that are neither current nor stuck.
    fn behind_for_confined(&self, view: &View) -> impl Iterator<Item = CellIx> {
        let members = view.triggers().confined_prefixes().flat_map(|prefix| {
            let span = Span::of(&IdRange::under(prefix.clone()));
            self.members.range::<str, _>(span.bounds())
        });
        let is_behind = |(id, ix): &(&DocId, &CellIx)| {
            view.cache()[**ix].node.as_ref().is_some_and(|it| !it.stuck && it.status != Status::Clean)
                && !id.is_index()
                && view.triggers().who_wants(id) == WantedBy::ConfinedOnly
        };
        members.filter(is_behind).map(|(_, ix)| *ix)
    }

    pub fn set_patience(&mut self, ends_at: Option<Millis>) {
        self.followers.patience_ends_at = ends_at;
    }

    pub fn bear_on_followed(&self, view: &View, writes: &[Write]) -> bool {
        let readers = downstream(view.cache(), writes.iter().map(|write| &write.id), |_| {});
        readers.iter().any(|ix| view.triggers().follow(&view.cache()[*ix].id))
    }

    /// Its inputs changed between its evaluation and the cut. Only a dirty node counts as stale.
    pub(super) fn on_value_withheld(&mut self, view: &mut View, ix: CellIx) {
        // A mark would start a stuck node again, and no wave would ever find it at rest.
        if view.node(ix).stuck && view.status_of(ix) == Status::Dirty {
            return;
        }
        self.mark(view, ix, Status::Dirty, None);
        let is_followed = view.triggers().follow(&view.cache()[ix].id);
        let node = view.node(ix);
        node.missed_waves = node.missed_waves.saturating_add(is_followed.into());
    }

    /// The node is clean or stuck. If it was the last followed one, a wave must say so.
    pub(super) fn on_node_at_rest(&mut self, view: &mut View, ix: CellIx) {
        if !self.followers.are_said_current && view.triggers().follow(&view.cache()[ix].id) {
            self.list_unsent(view, ix);
        }
    }
}

impl Deriver<'_> {
    /// The followed values that a long outage holds up count as stuck, so that no write waits for them. Their jobs go on waiting.
    pub fn go_on_without_followed(&mut self, now: Millis, want: &Want) {
        if !self.view.triggers().is_empty() && self.view.loader().has_long_failed(want) {
            self.count_followed_as_stuck(now, self.view.loader().waiters(want).to_vec());
        }
    }

    /// The same for those that wait for very slow loads, once writes have waited as long. One that only has much to do is waited for.
    pub fn go_on_without_slow_values(&mut self, now: Millis) {
        if self.graph.followers().patience_ends_at.is_some_and(|due| now >= due + STANDSTILL) {
            return self.graph.begin_patience(self.view, now);
        }
        let is_deriving = self.scheduler.jobs().any(|job| matches!(*job.task(), Task::Derive(_)));
        self.graph.set_patience(is_deriving.then_some(now + VERY_SLOW_LOAD));
        let slow = self.scheduler.jobs_where(|job| {
            matches!((job.task(), job.wait()), (Task::Derive(_), Wait::Loads { .. }))
                && job.slowest_load().max(now - job.holding().moved_at) >= VERY_SLOW_LOAD
        });
        let waiters = slow.into_iter().map(|id| self.scheduler[id].waiter(id)).collect();
        self.count_followed_as_stuck(now, waiters);
    }

    /// They count as stuck, and are computed all the same. Their next change is a gap if a write of the other kind comes first.
    pub fn go_on_without_confined_followers(&mut self, now: Millis) {
        self.graph.followers.confined_give_way_at = None;
        for ix in Vec::from_iter(self.graph.behind_for_confined(self.view)) {
            self.mark_stuck(ix, now);
            self.graph.enqueue(self.view, ix);
        }
    }

    fn count_followed_as_stuck(&mut self, now: Millis, waiters: Vec<Waiter>) {
        for id in self.scheduler.jobs_behind(waiters) {
            if let Task::Derive(cell) = *self.scheduler[id].task()
                && self.view.is_followed(cell)
                && !self.view.node(cell).stuck
            {
                self.mark_stuck(cell, now);
            }
        }
    }
}
