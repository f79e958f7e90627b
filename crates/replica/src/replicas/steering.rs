//! What the control plane sees of the groups, and how it changes them.
//!
//! A change is only begun, and may be lost with its leader: repeat the call until the group's route shows it.

use std::collections::BTreeSet;

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::era::Era;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::version::Version;
use tidewell_model::{BootId, Millis, NodeId, ShardId, SpaceHash};

use super::Replicas;
use crate::context::Context;
use crate::group::Group;
use crate::layout::{Contents, MAX_MEMBERS, Rumour, Swap};
use crate::{CopyStatus, Engine, GroupStatus, Refused, Reluctance};

impl<E: Engine, T> Replicas<E, T> {
    /// What this node last knew of a group, even if its copy has been removed.
    pub fn route(&self, group: ShardId) -> Option<Route> {
        self.groups.get(&group)?.route()
    }

    /// The routes of the groups that this node has a copy of.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        self.groups.values().filter(|group| !group.is_dormant()).filter_map(|group| group.route())
    }

    /// A copy that has lost its rows counts too, since its log still votes.
    pub fn holds_copies(&self) -> bool {
        !self.groups.values().all(|group| group.is_empty())
    }

    /// Those copies' groups and ranges. Of a log alone the range is not known, so it may be any.
    pub fn held(&self) -> impl Iterator<Item = (ShardId, HashRange)> {
        self.groups.iter().filter(|(_, group)| !group.is_empty()).map(|(&id, group)| {
            let layout = &group.record().layout;
            (id, if layout.generation == 0 { HashRange::ALL } else { layout.range })
        })
    }

    /// A group's members, if this node leads it.
    pub fn copies(&self, group: ShardId) -> Vec<CopyStatus> {
        self.groups.get(&group).map(|group| group.copies(&self.context)).unwrap_or_default()
    }

    pub fn status(&self) -> Vec<GroupStatus> {
        let status = |id, group: &Group<T>| GroupStatus {
            group: id,
            role: group.role(self.context.me()),
            route: group.route(),
            applied_index: group.record().applied.index,
            has_state: group.record().has_state(),
            damaged: group.record().contents == Contents::Damaged,
            seems_sound: group.seems_sound(&self.context),
            sound_sources: group.sound_sources(&self.context),
            voters: group.record().layout.voters().collect(),
            others: self.context.peers.others(self.context.me(), group.record().layout.voters()),
            awaited: group.awaited(&self.context),
            size_bytes: group
                .claim()
                .filter(|_| id != CONTROL_GROUP)
                .map_or(0, |range| self.engine.size(range)),
            copies: group.copies(&self.context),
        };
        self.groups
            .iter()
            .filter(|(_, group)| !group.is_dormant())
            .map(|(&id, group)| status(id, group))
            .collect()
    }

    /// To be given every shard in the cluster's map: the saved map before the first message, and each later change.
    /// See `group/witness.rs`. Nothing is deleted on its word.
    pub fn note_route(&mut self, route: &Route) {
        self.context.first_hashes.insert(route.shard, route.range.first);
        self.note_mapped(route.shard, route.generation, &route.replicas);
    }

    /// Likewise for the control group, which has no route.
    pub fn note_mapped(&mut self, id: ShardId, generation: u64, members: &[NodeId]) {
        // The first map is laid out before the groups are founded, with their first members.
        let generation = generation.max(1);
        self.mapped.insert(id, members.contains(&self.context.me()));
        if self.context.note_rumour(id, generation, members)
            && let Some(group) = self.groups.get_mut(&id)
        {
            group.on_rumour(&mut self.context, generation);
        }
    }

    /// [`Replicas::note_mapped`] has been given all that the control group knew at some moment after this start.
    pub fn note_map_is_current(&mut self) {
        self.context.is_map_current = true;
    }

    /// The cluster has been finalized at this version.
    pub fn note_version(&mut self, version: Version) {
        self.context.version = version;
        self.groups.values_mut().for_each(|group| group.mark_dirty(&mut self.context));
    }

    /// Whether the map has other stores, so that a group with one voter may have grown. `None` makes such a voter wait.
    pub fn note_other_stores(&mut self, are_any: Option<bool>) {
        self.context.has_other_stores = are_any;
    }

    /// The map has a shard without a leader, or no longer. Older copies of its rows are kept meanwhile.
    pub fn note_orphan(&mut self, shard: ShardId, range: Option<HashRange>) {
        match range {
            Some(range) => self.context.orphans.insert(shard, range),
            None => self.context.orphans.remove(&shard),
        };
    }

    /// Each hash in the range of this node's copy has a leader. If the copy was salvaged, it may now be removed.
    pub fn end_salvage(&mut self, group: ShardId) {
        self.context.tickets.end_salvage(group);
    }

    /// Whether this node's copy of the control group waits for [`Replicas::note_roll_call`].
    pub fn awaits_roll_call(&self) -> bool {
        self.groups.get(&CONTROL_GROUP).is_some_and(|group| group.awaits_roll_call(&self.context))
    }

    /// Gives the latest generation of the control group that any store knows, and its members. `None` says that
    /// this may no longer be the latest.
    pub fn note_roll_call(&mut self, latest: Option<(u64, &[NodeId])>) {
        self.context.is_roll_called = latest.is_some();
        latest.inspect(|&(generation, members)| {
            _ = self.context.note_rumour(CONTROL_GROUP, generation, members)
        });
    }

    /// The latest generation of a group, and its members, that this start has heard of from any store's map.
    pub fn rumour(&self, group: ShardId) -> (u64, Vec<NodeId>) {
        let Rumour { generation, members } = self.context.rumour(group);
        (generation, members)
    }

    /// Whether this node has recovered every copy that its map gives it, and the map knows all their splits.
    /// If that map is current and saved, whatever the disk had forgotten at the start can do no more harm.
    pub fn agrees_with_map(&self) -> bool {
        let is_mapped = |id| self.mapped.contains_key(&id);
        let mut own = self.mapped.iter().filter(|(_, is_member)| **is_member);
        self.groups.values().all(|group| group.is_dormant() || group.is_settled(is_mapped))
            && own.all(|(id, _)| self.groups.get(id).is_some_and(|group| group.is_active()))
    }

    /// Whether each copy has a vote, and all that its leader had when it first heard from the copy.
    pub fn has_caught_up(&self) -> bool {
        self.groups
            .values()
            .all(|group| group.is_dormant() || group.has_caught_up_and_votes(self.context.me()))
    }

    /// Whether a copy that has voted may have been demoted since, which leaves its group no voter to spare.
    pub fn may_have_lost_a_vote(&self) -> bool {
        self.groups.values().any(|group| group.may_have_lost_its_vote(self.context.me()))
    }

    fn led(&mut self, group: ShardId) -> Result<(&mut Group<T>, &mut Context<T>), Refused> {
        Ok((self.groups.get_mut(&group).ok_or(Refused::NotLeader)?, &mut self.context))
    }

    /// The node gets a snapshot, and becomes a voter when it has caught up. In a group that lacks no voter, it waits for [`Replicas::swap`].
    pub fn add_copy(&mut self, group: ShardId, node: NodeId) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.add_copy(context, node))
    }

    pub fn remove_copy(&mut self, group: ShardId, node: NodeId) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.remove_copy(context, node))
    }

    /// Gives the vote of `old` to the learner `new`, and removes `old`.
    pub fn swap(&mut self, group: ShardId, old: NodeId, new: NodeId) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.swap(context, Swap { old, new }))
    }

    /// The copies that could take over a group that this node leads, now or in a moment.
    pub fn successors(&self, group: ShardId) -> Vec<NodeId> {
        let grace = self.context.config.election_ms;
        self.groups.get(&group).into_iter().flat_map(|group| group.successors(&self.context, grace)).collect()
    }

    /// Those too that may soon be successors, but lag or are slow.
    pub fn prospects(&self, group: ShardId) -> Vec<NodeId> {
        let Some((led, route)) = self.groups.get(&group).zip(self.route(group)) else { return Vec::new() };
        route.replicas.iter().filter_map(|&node| led.heir(&self.context, &[node], Millis::MAX)).collect()
    }

    /// A reluctant node keeps the groups that it leads, and commits do not rely on its copies.
    pub fn set_reluctance(&mut self, reluctance: Reluctance) {
        self.context.host_reluctance = reluctance;
    }

    /// As other leaders hear it.
    pub fn reluctance(&self) -> Reluctance {
        self.context.reluctance()
    }

    pub fn transfer(&mut self, group: ShardId, to: NodeId) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.transfer(context, to))
    }

    /// Which of these is to lead a group that this node leaves: a reluctant one, if none is willing.
    pub fn heir(&self, group: ShardId, among: &[NodeId]) -> Option<NodeId> {
        self.groups.get(&group)?.heir(&self.context, among, self.context.config.election_ms)
    }

    pub fn resign(&mut self, group: ShardId, heir: NodeId) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.resign(context, heir))
    }

    /// The other members of its groups whose answers take so much longer than they can.
    pub fn late_peers(&self, delay: Millis) -> Vec<NodeId> {
        self.context.peers.late_by(delay, self.context.now).collect()
    }

    /// Ends each leadership that the other copies can take up, without waiting for them. What is in flight may not commit.
    pub fn abdicate(&mut self) {
        self.groups.values_mut().for_each(|group| group.abdicate(&mut self.context));
    }

    /// Gives the hashes from `at` up to a new group with the same members. Its id must be unused.
    pub fn split(&mut self, group: ShardId, at: SpaceHash, new_group: ShardId) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.split(context, at, new_group))
    }

    /// Raises the generation into this era, unless the group has got so far. The term and the leader stay.
    pub fn reach_era(&mut self, group: ShardId, era: Era) -> Result<(), Refused> {
        self.led(group).and_then(|(group, context)| group.reach_era(context, era))
    }

    /// Before a shutdown: from now on, every group that can find another leader does.
    /// True once this node leads none but those that cannot.
    pub fn hand_over_all(&mut self) -> bool {
        self.context.draining = true;
        self.groups.values_mut().for_each(|group| group.hand_over(&mut self.context));
        !self.groups.values().any(|group| group.can_hand_over(&self.context))
    }

    pub fn boot(&self) -> BootId {
        self.context.config.boot
    }

    /// The silent voters that keep this node's copy out of a group without a leader.
    pub fn awaited(&self, group: ShardId) -> Vec<NodeId> {
        self.groups.get(&group).map(|group| group.awaited(&self.context)).unwrap_or_default()
    }

    /// The generation and the voters of each layout that this node's copy has logged, and not applied.
    pub fn proposed_voters(&self, group: ShardId) -> Vec<(u64, Vec<NodeId>)> {
        let layouts = self.groups.get(&group).into_iter().flat_map(|group| group.proposed_layouts());
        layouts.map(|layout| (layout.generation, layout.voters().collect())).collect()
    }

    /// The operator attests that the disk of the start `boot` was not restored, so its copies recover without
    /// `nodes`, unless they started empty or are known to have forgotten something. Those nodes must be fenced.
    pub fn do_without(&mut self, boot: BootId, nodes: &[NodeId]) {
        if boot == self.boot() {
            tracing::warn!(?nodes, "going on without stores that stay away, on the operator's word");
            self.context.excused.extend(nodes);
        }
    }

    /// The operator's remedy for a lost majority, to be used once, on one surviving copy. It takes the best log
    /// among `survivors` and becomes the only voter, with them as learners. Writes that only the lost
    /// copies had are gone. Those copies must not be running; if one starts later, it is removed.
    /// Nothing is taken over if the other survivors turn out to be a majority.
    pub fn force(&mut self, group: ShardId, survivors: &[NodeId]) -> Result<(), Refused> {
        self.force_parts(group, survivors, &[], &[], &[])
    }

    /// The same for a copy from before some splits. Unless `parts` is empty, those shards go on, and its other rows
    /// are deleted. It also asks those of the `running` stores that may vote, in case they have got a copy since.
    /// Its last step waits for fences around the `lost` stores.
    pub fn force_parts(
        &mut self,
        group: ShardId,
        survivors: &[NodeId],
        parts: &[(ShardId, HashRange)],
        running: &[NodeId],
        lost: &[NodeId],
    ) -> Result<(), Refused> {
        let nodes: BTreeSet<_> = survivors.iter().copied().chain([self.context.me()]).collect();
        match self.groups.get_mut(&group).filter(|group| group.record().has_state()) {
            None => Err(Refused::Invalid("this node has no copy of the group")),
            Some(_) if nodes.len() > MAX_MEMBERS => Err(Refused::Invalid("too many survivors")),
            Some(group) if group.is_rewriting() => Err(Refused::Busy),
            Some(group) => {
                group.force(&mut self.context, &Vec::from_iter(nodes), parts, running, lost);
                Ok(())
            }
        }
    }

    /// Makes an empty copy, and the only voter, of a shard that the map has given up. An order that is repeated or
    /// outdated does nothing, and no order drops a whole copy.
    pub fn begin_again(&mut self, route: &Route) {
        if self.context.rumour(route.shard).generation <= route.generation
            && !self.is_taken(route.shard, route.range)
        {
            let (group, context) = self.group_or_blank(route.shard);
            group.begin_again(context, route.range, route.generation);
            self.reindex();
        }
    }

    /// The stores, and their shards, whose fences are all that some takeover still waits for.
    pub fn wanted_fences(&self) -> Vec<(NodeId, ShardId, HashRange)> {
        self.groups.values().flat_map(|group| group.wanted_fences(&self.context)).collect()
    }

    /// These of the [`Replicas::wanted_fences`] are on the disk.
    pub fn note_fences(&mut self, saved: &[(NodeId, ShardId, HashRange)]) {
        self.groups.values_mut().for_each(|group| group.note_fences(&mut self.context, saved));
    }
}
