//! A leader's changes to its group: members, splits, and who leads.
//!
//! One change is in flight at a time, and each adds, takes away or swaps at most one voter, so the quorums of
//! neighbouring layouts overlap. A layout takes effect when it is applied.

use bytes::Bytes;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::era::Era;
use tidewell_model::storage::HashRange;
use tidewell_model::version::FIRST;
use tidewell_model::{Millis, NodeId, ShardId, SpaceHash, mark};

use super::Group;
use super::apply::SPLITS_KEPT;
use super::lead::{Follower, Handover};
use crate::command::Reshape;
use crate::context::Context;
use crate::layout::{Contents, Layout, Standing, Swap};
use crate::wire::Message;
use crate::{CopyStatus, Refused, Reluctance};

/// With one voter, no other copy could tell it that its disk is old.
const MIN_VOTERS: usize = 2;

impl<T> Group<T> {
    pub fn add_copy(&mut self, context: &mut Context<T>, node: NodeId) -> Result<(), Refused> {
        self.check_ready()?;
        if self.record.layout.has(node) {
            return Ok(());
        }
        let layout = self.record.layout.with(node, Some(Standing::Learner));
        if !layout.is_valid() {
            return Err(Refused::Invalid("the group can take no more members"));
        }
        self.propose_layout(context, layout, None);
        Ok(())
    }

    /// A leader that is told to remove itself hands over, and its successor must be told again.
    pub fn remove_copy(&mut self, context: &mut Context<T>, node: NodeId) -> Result<(), Refused> {
        self.check_ready()?;
        match self.record.layout.standing(node) {
            None => {}
            Some(_) if !self.are_children_in_map(context, SPLITS_KEPT) => return Err(Refused::Busy),
            Some(Standing::Voter) if !self.can_spare(context, node) => return Err(Refused::TooFewVoters),
            Some(Standing::Voter) if node == context.me() => {
                self.hand_over(context);
                return Err(Refused::Busy);
            }
            Some(Standing::Voter) => self.set_standing(context, node, Some(Standing::Leaving)),
            Some(_) => self.set_standing(context, node, None),
        }
        Ok(())
    }

    /// A leader that is to give up its own vote must hand over first.
    pub fn swap(&mut self, context: &mut Context<T>, swap: Swap) -> Result<(), Refused> {
        self.check_ready()?;
        let layout = &self.record.layout;
        if swap.old == context.me()
            || !layout.is_voter(swap.old)
            || layout.standing(swap.new) != Some(Standing::Learner)
        {
            return Err(Refused::Invalid("a swap needs a follower and a learner"));
        }
        if !self.are_children_in_map(context, SPLITS_KEPT) {
            return Err(Refused::Busy);
        }
        let joint = layout.with_both(swap, Standing::Outgoing, Standing::Incoming);
        let is_fit = self.follower(swap.new).is_some_and(|it| self.is_fit_to_vote(context, it));
        let is_alive = |node| node == swap.old || !context.peers.is_silent(node);
        if !is_fit || layout.voters().count() <= MIN_VOTERS || !joint.voters().all(is_alive) {
            // Only heartbeats can show that the learner is fit.
            self.wake(context);
            return Err(Refused::TooFewVoters);
        }
        tracing::info!(group = self.id, ?swap, "swapping a voter");
        mark!("a learner is to take a voter's place");
        self.propose_layout(context, joint, None);
        Ok(())
    }

    pub fn reach_era(&mut self, context: &mut Context<T>, era: Era) -> Result<(), Refused> {
        self.check_ready()?;
        let layout = &self.record.layout;
        let present = Era::of(layout.generation);
        if present < era {
            // The count of changes goes on, so that a copy which misses the leap can tell how many it has missed.
            let generation =
                era.max(Era::after(layout.generation)).start() + (layout.generation - present.start());
            self.propose_layout(context, Layout { generation, ..layout.clone() }, None);
        }
        Ok(())
    }

    /// Stops serving until the split is applied. This copy then serves the lower half, and stands for the upper.
    pub fn split(&mut self, context: &mut Context<T>, at: SpaceHash, child: ShardId) -> Result<(), Refused> {
        self.check_ready()?;
        let whole = &self.record.layout;
        if self.record.splits.iter().any(|split| split.child == child) {
            return Ok(());
        }
        if self.id == CONTROL_GROUP || child == CONTROL_GROUP || child == self.id {
            return Err(Refused::Invalid("a split needs a shard and a new id"));
        }
        if at == whole.range.first || !whole.range.contains(at) {
            return Err(Refused::Invalid("a split must leave hashes on both sides"));
        }
        if self.record.splits.len() >= SPLITS_KEPT && !self.are_children_in_map(context, 1) {
            return Err(Refused::Busy);
        }
        let range = HashRange { first: whole.range.first, last: at - 1 };
        let layout = Layout { generation: whole.generation + 1, range, members: whole.members.clone() };
        if let Some(leadership) = self.serving() {
            leadership.split = Some(Reshape { layout, child: Some(child) });
        }
        self.stop_serving(context);
        self.mark_dirty(context);
        Ok(())
    }

    /// Stops serving, lets what is in flight finish, and then has `to` elected.
    pub fn transfer(&mut self, context: &mut Context<T>, to: NodeId) -> Result<(), Refused> {
        self.check_ready()?;
        if to == context.me() {
            return Ok(());
        }
        if !self.successors(context, 0).any(|voter| voter == to) {
            // Only heartbeats can show that it has become willing.
            self.wake(context);
            return Err(Refused::TooFewVoters);
        }
        self.begin_handover(context, to);
        Ok(())
    }

    /// For a leader that is to leave: the first of the least reluctant. A node may stay slow for good, and writers may keep
    /// its engine full, so neither is a bar.
    pub fn heir(&self, context: &Context<T>, among: &[NodeId], grace: Millis) -> Option<NodeId> {
        let is_fit =
            |&&node: &&NodeId| self.record.layout.is_voter(node) && self.is_sound(context, node, grace);
        let fit = among.iter().filter(is_fit).filter_map(|&node| self.follower(node));
        fit.filter(|it| it.reluctance < Reluctance::Unable).min_by_key(|it| it.reluctance).map(|it| it.node)
    }

    /// A transfer to such an heir.
    pub fn resign(&mut self, context: &mut Context<T>, to: NodeId) -> Result<(), Refused> {
        self.check_ready()?;
        self.heir(context, &[to], 0).ok_or(Refused::TooFewVoters)?;
        self.begin_handover(context, to);
        Ok(())
    }

    fn begin_handover(&mut self, context: &mut Context<T>, to: NodeId) {
        self.wake(context);
        self.propose_writes(context, true);
        self.stop_serving(context);
        if let Some(leadership) = &mut self.leadership {
            leadership.handover = Some(Handover { to, until: None });
        }
        self.mark_dirty(context);
    }

    /// Transfers to any fit successor. Groups choose differently, so that the load spreads.
    pub fn hand_over(&mut self, context: &mut Context<T>) {
        let others: Vec<_> = self.successors(context, 0).collect();
        if !others.is_empty() {
            let to = others[(self.id.wrapping_add(self.raft.term) % others.len() as u64) as usize];
            // A group that is busy tries again at its next beat.
            self.transfer(context, to).ok();
        }
    }

    fn check_ready(&self) -> Result<(), Refused> {
        let leadership = self.leadership.as_ref().ok_or(Refused::NotLeader)?;
        let is_ready = leadership.serving.is_some()
            && leadership.reshape_index <= self.record.applied.index
            && self.record.layout.sequel().is_none();
        if is_ready { Ok(()) } else { Err(Refused::Busy) }
    }

    /// Takes the next step of a change of voters.
    pub(super) fn settle_members(&mut self, context: &mut Context<T>) {
        let applied = self.record.applied.index;
        if let Some(layout) = self.record.layout.sequel()
            && self.serving().is_some_and(|leadership| leadership.reshape_index <= applied)
        {
            self.propose_layout(context, layout, None);
        }
    }

    /// The changes that a leader makes by itself.
    pub(super) fn steer(&mut self, context: &mut Context<T>) {
        if let Some(leadership) = &mut self.leadership
            && leadership.handover.take_if(|it| it.until.is_some_and(|until| context.now >= until)).is_some()
        {
            mark!("a handover times out");
            self.raft.abort_leader_transfer();
            self.mark_dirty(context);
        }
        let is_damaged = self.record.contents == Contents::Damaged;
        let is_slow = self.leadership.as_ref().is_some_and(|leadership| leadership.disk.is_slow());
        if is_slow {
            mark!("a leader's disk is much slower than its followers'");
        }
        let why = self.plight(context).map(|it| it.1).or(is_slow.then_some("its log syncs slowly"));
        if let Some(why) = why.filter(|_| self.check_ready().is_ok() && self.can_hand_over(context)) {
            tracing::info!(group = self.id, why, "handing over without an order");
        }
        if why.is_some() {
            self.hand_over(context);
        }
        if self.check_ready().is_err() {
            return;
        }
        self.call_roll(context);
        if !is_damaged {
            self.order_repair(context);
        }
        let Some(leadership) = &self.leadership else { return };
        let change = leadership.followers.iter().find_map(|follower| {
            let standing = if self.record.layout.is_voter(follower.node) {
                let is_silent =
                    context.now - follower.heard.max(follower.excused_at) >= context.config.demote_ms;
                let must_go = is_silent && self.can_spare(context, follower.node);
                must_go.then_some(Standing::Demoted)
            } else {
                let is_fit = self.is_fit_to_vote(context, follower);
                (is_fit && !self.awaits_swap(context) && !self.awaits_learners(context))
                    .then_some(Standing::Voter)
            };
            Some((follower.node, standing?))
        });
        if let Some((node, standing)) = change {
            self.set_standing(context, node, Some(standing));
        }
    }

    fn is_fit_to_vote(&self, context: &Context<T>, learner: &Follower) -> bool {
        let is_briefed = self.leadership.as_ref().is_some_and(|it| learner.round >= it.briefing_round);
        let follows = learner.keeps_up || learner.kept_up_at + context.config.heartbeat_ms > context.now;
        // A third voter leaves the quorum at two, and must have its vote before one of the others fails.
        let is_needed = self.record.layout.voters().count() == MIN_VOTERS
            && context.now - learner.heard.max(learner.excused_at) < context.config.election_ms;
        // A damaged leader cannot repair others, so it treats them as sound.
        let needs_repair = learner.damaged && self.record.contents != Contents::Damaged;
        (follows || is_needed) && is_briefed && !needs_repair && self.is_in_map(context, learner)
    }

    /// Of four voters two share a zone, whose loss would stop the group. Only the control group may be meant to have five.
    fn awaits_swap(&self, context: &Context<T>) -> bool {
        let layout = &self.record.layout;
        let enough = if self.id == CONTROL_GROUP && layout.members.len() >= 5 { 5 } else { 3 };
        context.version > FIRST && layout.voters().count() == enough
    }

    /// Where three sound voters are to get more, those wait for each other, and get their votes in quick succession.
    fn awaits_learners(&self, context: &Context<T>) -> bool {
        let layout = &self.record.layout;
        let is_sound = |node| self.is_sound(context, node, context.config.election_ms);
        let is_alive = |it: &Follower| {
            context.now - it.heard.max(context.peers.last_heard(it.node)) < context.config.demote_ms
        };
        layout.voters().count() == 3
            && layout.voters().all(is_sound)
            && layout.nodes().any(|node| !is_sound(node) && self.follower(node).is_some_and(is_alive))
    }

    /// A voter that is catching up keeps its vote, since promoting it again would take a quorum that may be gone by then.
    /// But not if the others would need a smaller quorum without it, as during a move.
    pub(super) fn excuse_follower(&mut self, context: &Context<T>, node: NodeId) {
        if self.record.layout.with(node, None).quorum() < self.record.layout.quorum() {
            return;
        }
        if let Some(follower) = self.leadership.as_mut().and_then(|it| it.follower_mut(node)) {
            follower.excused_at = context.now;
        }
    }

    /// One voter at a time.
    fn order_repair(&mut self, context: &mut Context<T>) {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let damaged = followers.filter(|it| it.damaged && self.record.layout.is_voter(it.node));
        let next = damaged.max_by_key(|follower| follower.is_in_repair);
        let next = next.filter(|it| self.is_roll_answered(it) && self.can_spare(context, it.node));
        if let Some(node) = next.map(|follower| follower.node)
            && let Some(follower) = self.leadership.as_mut().and_then(|it| it.follower_mut(node))
        {
            mark!("a damaged voter is told to repair itself");
            follower.is_in_repair = true;
            self.send(context, node, Message::Repair { term: self.raft.term });
        }
    }

    /// A damaged copy's vote still counts, and another voter may have just failed unnoticed, the leader's own
    /// disk included. So the others first have to sync an entry that is newer than the news of the damage.
    fn call_roll(&mut self, context: &mut Context<T>) {
        let is_news = |follower: &Follower| follower.damaged && follower.roll_call.is_none();
        if self.leadership.iter().flat_map(|leadership| &leadership.followers).any(is_news) {
            self.propose_writes(context, true);
            self.propose(context, Bytes::new());
        }
        let last = self.log().last().index;
        for follower in self.leadership.iter_mut().flat_map(|leadership| &mut leadership.followers) {
            follower.is_in_repair &= follower.damaged;
            follower.roll_call = follower.damaged.then_some(follower.roll_call.unwrap_or(last));
        }
    }

    fn is_roll_answered(&self, damaged: &Follower) -> bool {
        let rest = self.record.layout.with(damaged.node, None);
        let has_synced =
            |&voter: &NodeId| damaged.roll_call.is_some_and(|index| self.matched(voter) >= index);
        rest.voters().filter(has_synced).count() >= rest.quorum()
    }

    /// Whether enough voters keep up for the group to do without `voter`.
    fn can_spare(&self, context: &Context<T>, voter: NodeId) -> bool {
        let rest = self.record.layout.with(voter, None);
        let keeps_up =
            |node: &NodeId| *node == context.me() || self.follower(*node).is_some_and(|it| it.keeps_up);
        rest.voters().count() >= MIN_VOTERS && rest.voters().filter(keeps_up).count() >= rest.quorum()
    }

    fn follower(&self, node: NodeId) -> Option<&Follower> {
        self.leadership.as_ref()?.follower(node)
    }

    /// A follower may have lagged for less than `grace`.
    fn is_sound(&self, context: &Context<T>, node: NodeId, grace: Millis) -> bool {
        match self.follower(node) {
            Some(follower) => {
                (follower.keeps_up || context.now - follower.kept_up_at < grace)
                    && !follower.damaged
                    && !context.peers.is_silent(node)
            }
            None => node == context.me() && self.record.contents == Contents::Whole,
        }
    }

    /// How badly off this leader is, and why, if it cannot go on.
    fn plight(&self, context: &Context<T>) -> Option<(Reluctance, &'static str)> {
        let is_nearly_stuck = self.leadership.as_ref().is_some_and(|it| it.disk.is_nearly_stuck(context));
        let stands_still = context.strain.is_stuck_for(context.config.stall_ms(), context.now);
        let plights = [
            (context.draining, Reluctance::Unable, "it stops"),
            (context.is_stalled, Reluctance::Unable, "a thread stands still"),
            (is_nearly_stuck, Reluctance::Unable, "its log has ended no sync for seconds"),
            (self.record.contents == Contents::Damaged, Reluctance::Unable, "its copy is damaged"),
            (stands_still, Reluctance::Full, "its engine stands still"),
            (context.is_engine_stuck(), Reluctance::Full, "its engine takes no work"),
        ];
        plights.into_iter().find(|it| it.0).map(|(_, reluctance, why)| (reluctance, why))
    }

    /// The willing voters. Failing those, a leader that cannot go on takes the least reluctant that are better off.
    pub fn successors(&self, context: &Context<T>, grace: Millis) -> impl Iterator<Item = NodeId> {
        let sound = move |grace| {
            let voters = self.record.layout.voters().filter_map(move |voter| self.follower(voter));
            voters.filter(move |it| self.is_sound(context, it.node, grace))
        };
        // One that is only a beat behind is worth the wait.
        let least = sound(context.config.election_ms).map(|it| it.reluctance).min();
        let least = least.filter(|&it| it.is_willing() || Some(it) < self.plight(context).map(|it| it.0));
        sound(grace).filter(move |it| Some(it.reluctance) == least).map(|it| it.node)
    }

    /// Whether this copy leads, and some other could.
    pub fn can_hand_over(&self, context: &Context<T>) -> bool {
        self.successors(context, 0).next().is_some()
    }

    pub fn copies(&self, context: &Context<T>) -> Vec<CopyStatus> {
        // Whoever sees three sound copies may take a node down, so a demotion counts from its proposal.
        let is_losing_vote = |node| {
            self.record.layout.is_voter(node) && self.proposed_layouts().any(|layout| !layout.is_voter(node))
        };
        let status = |node| CopyStatus {
            node,
            voter: self.record.layout.is_voter(node),
            // Under load, some copy of a large cluster is always a beat behind.
            caught_up: self.is_sound(context, node, context.config.election_ms) && !is_losing_vote(node),
            silent_ms: if context.peers.is_silent(node) {
                context.now - context.peers.last_heard(node)
            } else {
                0
            },
            stuck_ms: self
                .follower(node)
                .filter(|it| !it.keeps_up)
                .map_or(0, |it| it.headway.stuck_for(context.now)),
        };
        self.record.layout.nodes().filter(|_| self.leadership.is_some()).map(status).collect()
    }

    fn set_standing(&mut self, context: &mut Context<T>, node: NodeId, standing: Option<Standing>) {
        tracing::info!(group = self.id, ?node, ?standing, "changing a member");
        mark!("a member's standing is to change");
        self.propose_layout(context, self.record.layout.with(node, standing), None);
    }

    pub(super) fn propose_layout(
        &mut self,
        context: &mut Context<T>,
        layout: Layout,
        child: Option<ShardId>,
    ) {
        self.propose_writes(context, true);
        self.propose(context, Reshape { layout, child }.encode());
        let index = self.log().last().index;
        if let Some(leadership) = &mut self.leadership {
            leadership.reshape_index = index;
        }
    }
}
