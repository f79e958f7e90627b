//! What the cores above use to read and write.

use std::collections::BTreeMap;

use tidewell_model::following::LogClaim;
use tidewell_model::{Millis, NodeId, ShardId, SpaceHash};

use super::Replicas;
use crate::{AppliedLog, Claim, Clocks, Engine, Leader, Part, Referees};

impl<E: Engine, T> Replicas<E, T> {
    /// `Some` from [`Leading`](crate::Event::Leading) until just before
    /// [`SteppedDown`](crate::Event::SteppedDown) is handed out.
    pub fn leader(&mut self, id: ShardId) -> Option<Leader<'_, E, T>> {
        let group = self.groups.get_mut(&id)?;
        let range = group.serving()?.serving?;
        group.propose_if_full(&mut self.context);
        group.mark_dirty(&mut self.context);
        let max_pending_bytes = self.context.config.pending_bytes;
        Some(Leader {
            group: id,
            range,
            engine: &self.engine,
            leadership: group.serving()?,
            max_pending_bytes,
        })
    }

    /// Adds a sealed layer of a [delegated](Leader::delegate) group to its next entries, and holds the item as
    /// [`Leader::hold`] does. Gives the item back, and writes nothing, if the delegation has ended.
    pub fn hand_in(&mut self, id: ShardId, rows: Vec<Part>, claim: Option<Claim>, item: T) -> Result<(), T> {
        let Some(group) = self.groups.get_mut(&id) else { return Err(item) };
        group.hand_in(&mut self.context, rows, claim, item)
    }

    /// They must have been read after the messages that follow had come.
    pub fn set_clocks(&mut self, clocks: Clocks, referees: Referees) {
        (self.context.clocks, self.context.referees) = (clocks, referees);
    }

    /// See [`Leader::is_congested`]. Those who hand in rows bound their own.
    pub fn is_congested(&mut self, id: ShardId) -> bool {
        let leadership = self.groups.get_mut(&id).and_then(|group| group.serving());
        leadership.is_some_and(|leadership| {
            leadership.is_congested(&self.engine, self.context.config.pending_bytes)
        })
    }

    /// Whether large writes to a group that this node leads should wait, so that its voters stay current, and so do this
    /// node's other copies.
    pub fn outruns_a_copy(&self, id: ShardId) -> bool {
        let context = &self.context;
        self.groups.get(&id).is_some_and(|group| group.is_outrunning_a_voter(context))
            || context.strain.is_full && self.groups.values().any(|it| it.waits_behind_leaders(context))
    }

    pub fn end_delegation(&mut self, id: ShardId) {
        self.groups.get_mut(&id).into_iter().for_each(|group| group.end_delegation(&mut self.context));
    }

    /// While a thread that writes its groups stands still, this node hands them over and wants none.
    pub fn set_stalled(&mut self, is_stalled: bool) {
        self.context.is_stalled = is_stalled;
    }

    /// The size of all its copies. The more it holds, the less new copies give way to events.
    pub fn set_stored_bytes(&mut self, bytes: u64) {
        self.context.pace.stored_bytes = bytes;
    }

    /// While the disk is nearly full, new copies take in no rows.
    pub fn set_nearly_full(&mut self, is_nearly_full: bool) {
        self.context.is_nearly_full = is_nearly_full;
    }

    /// For a disk that has no room for the next flush, which would let the logs be cut.
    pub fn cut_all_flushed(&mut self) {
        let is_flushing = self.context.engine.is_flushing();
        self.groups.values_mut().for_each(|group| group.cut_all_flushed(&mut self.context, is_flushing));
    }

    /// Shards' copies take in so many more bytes of rows. The rest of the disk is for the log and for compactions.
    pub fn set_room_to_fetch(&mut self, bytes: u64) {
        self.context.room_to_fetch = bytes;
    }

    /// Copies that lag take in so many more bytes of entries.
    pub fn set_room_for_entries(&mut self, bytes: u64) {
        self.context.room_for_entries = bytes;
    }

    /// Then this node falls silent, since only a silent one is demoted and replaced.
    pub fn is_disk_stuck(&self) -> bool {
        self.context.log.unsynced_for > self.context.config.stall_ms()
    }

    /// Whether writes have waited for the engine in about the last minute.
    pub fn stalls(&self) -> bool {
        self.context.strain.was_full_within(2 * self.context.config.quiet_ms, self.context.now)
    }

    /// Forgets that the engine has been full, unless it still is. Says whether it did.
    pub fn forget_strain(&mut self) -> bool {
        self.context.strain.forget()
    }

    /// For how long the log has waited for a sync to end.
    pub fn sync_wait(&self) -> Millis {
        self.context.log.unsynced_for
    }

    /// For each node, the lag of its slowest copy in the groups that this one leads.
    pub fn copy_lags(&self) -> BTreeMap<NodeId, Millis> {
        let mut lags = BTreeMap::new();
        for (node, lag) in self.groups.values().flat_map(|group| group.follower_lags(self.context.now)) {
            let worst = lags.entry(node).or_default();
            *worst = lag.max(*worst);
        }
        lags
    }

    /// How far behind the quorum is of the quickest group that this node leads. It is zero below a heartbeat.
    pub fn least_lag(&self) -> Millis {
        self.groups.values().filter_map(|group| group.quorum_lag()).min().unwrap_or(0)
    }

    /// Changes whenever a [`Replicas::snapshot`] would, and after each flush.
    pub fn engine_writes(&self) -> u64 {
        self.context.engine.writes()
    }

    /// The shard that this node serves the hash in, if it does.
    pub fn leader_of(&mut self, hash: SpaceHash) -> Option<Leader<'_, E, T>> {
        self.leader(self.group_of(hash)?).filter(|leader| leader.range().contains(hash))
    }

    /// The shard that has the hash, if this node has a copy of it.
    pub fn group_of(&self, hash: SpaceHash) -> Option<ShardId> {
        let (_, &id) = self.by_first_hash.range(..=hash).next_back()?;
        self.groups[&id].claim()?.contains(hash).then_some(id)
    }

    /// Whether a [`Replicas::snapshot`] taken now has committed state for the hash, from a recovered copy.
    pub fn holds(&self, hash: SpaceHash) -> bool {
        self.group_of(hash).is_some_and(|id| self.groups[&id].is_active())
    }

    /// All that has been applied, which includes whatever a released item rests on.
    pub fn snapshot(&self) -> E::Snapshot {
        self.engine.snapshot()
    }

    /// The entries that have led to a [`Replicas::snapshot`] taken now, if this node [holds](Self::holds) that shard.
    pub fn applied_log(&self, first: SpaceHash) -> Option<AppliedLog> {
        self.groups[&self.group_from(first)?].applied_log()
    }

    /// The shard that begins there. Its parent still has the hash on a copy that lags, but another log.
    fn group_from(&self, first: SpaceHash) -> Option<ShardId> {
        self.group_of(first).filter(|_| self.by_first_hash.contains_key(&first))
    }

    /// Keeps that shard's log for a backup, within bounds and unless the disk is nearly full.
    pub fn keep_log(&mut self, first: SpaceHash, claim: LogClaim) {
        if let Some(group) = self.group_from(first).and_then(|id| self.groups.get_mut(&id)) {
            group.keep_log_for(&self.context, claim);
        }
    }

    /// Whether some group commits what this node alone has logged.
    pub fn is_an_only_voter(&self) -> bool {
        self.is_an_only_voter
    }

    /// All rows and entries of a copy that was reported as corrupt have been read since.
    pub fn report_readable(&mut self, group: ShardId) {
        self.groups.get_mut(&group).into_iter().for_each(|group| group.report_readable(&mut self.context));
    }

    /// A read of the group's rows has failed. The copy goes on serving what it can until it is replaced.
    pub fn report_corrupt(&mut self, group: ShardId) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.report_corrupt(&mut self.context);
        }
    }
}
