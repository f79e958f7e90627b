//! How much of the log is kept for other copies and for backups, and cutting the rest.

use std::collections::VecDeque;

use tidewell_model::following::LogClaim;
use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, NodeId, mark};

use super::Group;
use crate::context::Context;
use crate::followed::Followers;
use crate::layout::Position;
use crate::pace::HURRY_AT_PERCENT;
use crate::window::Window;
use crate::wire::Message;
use crate::{AppliedLog, LogWrite};

/// How many flushes' worth of log is kept for a member that lags...
const FLUSHES_KEPT_FOR_LAG: usize = 8;
/// ...and for one that is catching up, or has lately been heard from.
const FLUSHES_KEPT_FOR_TRANSFER: usize = 32;
/// It gets more, up to this many times the group's size: during another snapshot it would only fall as far behind.
const SIZES_KEPT_FOR_TRANSFER: u64 = 4;
/// Lately is within this many of [`Config::quiet_ms`](crate::Config::quiet_ms): time for a machine to reboot.
const ABSENCE_IN_QUIETS: u64 = 4;
/// A backup gets as much as a member that lags, or this many times the group's size: beyond that the rows are less to read.
const SIZES_KEPT_FOR_BACKUP: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Checkpoint {
    applied: Position,
    applied_bytes: u64,
}

#[derive(Default)]
pub(super) struct Retention {
    /// What was applied when each of the last few flushes of the engine began, oldest first.
    checkpoints: VecDeque<Checkpoint>,
    /// Since the process started.
    pub applied_bytes: u64,
    /// Another copy is catching up from this one until then.
    needed_until: Millis,
    pub copy: Option<NodeId>,
    /// When it last took anything.
    advanced_at: Millis,
    /// The entry after which that copy last asked for more, or about where its snapshot was taken.
    needed_after: u64,
    /// How much it needs, in percent of the log that may be kept for it.
    pub needed_percent: u64,
    held_at_last_flush: u64,
    /// All members have the entries up to here, as far as its leader has said.
    pub held_by_members: u64,
    pub followers: Followers,
}

impl Retention {
    /// An idle group adds no more than it takes to have its whole log cut.
    pub fn add_checkpoint(&mut self, applied: Position) {
        let checkpoint = Checkpoint { applied, applied_bytes: self.applied_bytes };
        if self.checkpoints.iter().nth_back(FLUSHES_KEPT_FOR_TRANSFER) != Some(&checkpoint) {
            self.checkpoints.push_back(checkpoint);
        }
    }

    pub fn forget_checkpoints(&mut self) {
        self.checkpoints.clear();
    }

    /// Where the log may be cut after a flush. `held` is the last entry that all members have, and raft-rs may
    /// still read those after `told`, as a backup may those after `followed`. `size` measures the group, if it has rows.
    /// `is_awaited` says that those who lack entries are likely to come for them. `kept_for_lag` is in flushes.
    fn after_flush<T>(
        &mut self,
        context: &Context<T>,
        held: u64,
        told: u64,
        followed: Option<u64>,
        (is_awaited, kept_for_lag): (bool, usize),
        size: impl FnOnce() -> Option<u64>,
    ) -> Position {
        let is_in_use = self.is_in_use(context.now);
        if is_in_use && self.is_follower_catching_up(held) {
            self.keep_log(context);
        }
        self.held_at_last_flush = held;
        let most_kept = if is_in_use { FLUSHES_KEPT_FOR_TRANSFER } else { kept_for_lag };
        let unneeded = if is_in_use { 0 } else { held };
        let size = (is_in_use || is_awaited || followed.is_some()).then(size).flatten();
        let bytes_kept = size.filter(|_| is_in_use).map(|size| SIZES_KEPT_FOR_TRANSFER * size);
        let mut base = Position::default();
        while self.checkpoints.len() > 1 {
            let oldest = self.checkpoints[0];
            let bytes = self.applied_bytes - oldest.applied_bytes;
            let is_followed = followed.is_some_and(|after| oldest.applied.index > after)
                && (self.checkpoints.len() <= FLUSHES_KEPT_FOR_LAG
                    || size.is_some_and(|size| bytes <= SIZES_KEPT_FOR_BACKUP * size));
            let is_small = bytes_kept.is_some_and(|most| bytes <= most);
            let spares_a_snapshot = is_awaited
                && self.checkpoints.len() <= FLUSHES_KEPT_FOR_TRANSFER
                && size.is_some_and(|size| bytes <= SIZES_KEPT_FOR_TRANSFER * size);
            let is_needed = oldest.applied.index > unneeded
                && (self.checkpoints.len() <= most_kept || is_small || spares_a_snapshot);
            if is_needed || is_followed || oldest.applied.index > told {
                break;
            }
            base = base.max(oldest.applied);
            self.checkpoints.pop_front();
        }
        self.needed_percent = bytes_kept.map_or(0, |most| self.percent_needed(most));
        base
    }

    /// The log is cut only once it exceeds both limits.
    fn percent_needed(&self, bytes_kept: u64) -> u64 {
        let mut needed = self.checkpoints.iter().filter(|it| it.applied.index > self.needed_after);
        let by_flushes = 100 * needed.clone().count() / FLUSHES_KEPT_FOR_TRANSFER;
        let bytes = needed.next().map_or(0, |oldest| self.applied_bytes - oldest.applied_bytes);
        (100 * bytes / bytes_kept.max(1)).min(by_flushes as u64)
    }

    /// Whether the slowest follower has advanced since the last flush, but needs more than is kept for mere lag.
    fn is_follower_catching_up(&self, held: u64) -> bool {
        let oldest_for_lag = self.checkpoints.iter().nth_back(FLUSHES_KEPT_FOR_LAG - 1);
        self.held_at_last_flush < held && oldest_for_lag.is_some_and(|it| held < it.applied.index)
    }

    /// A follower that is behind has taken these entries. Gives about their bytes, if the log is being kept for a new copy.
    pub fn on_entries_taken<T>(&mut self, context: &Context<T>, after: u64, through: u64) -> Option<u64> {
        let end = self.checkpoints.iter().position(|it| it.applied.index >= through);
        let end = end.filter(|_| context.now < self.needed_until)?.max(1);
        let (first, last) = (self.checkpoints[end - 1], *self.checkpoints.get(end)?);
        self.keep_log(context);
        self.needed_after = through;
        let taken = through.saturating_sub(after.max(self.checkpoints[0].applied.index));
        Some(
            taken * (last.applied_bytes - first.applied_bytes)
                / (last.applied.index - first.applied.index).max(1),
        )
    }

    /// A follower that its own disk holds back counts as a copy that catches up, unless another does.
    pub fn keep_for_slow_disk<T>(&mut self, context: &Context<T>, follower: NodeId, matched: u64) {
        if !self.is_in_use(context.now) || self.copy.is_none() {
            self.keep_log(context);
            (self.copy, self.needed_after) = (Some(follower), matched);
        }
    }

    pub fn is_in_use(&self, now: Millis) -> bool {
        now < self.needed_until
    }

    fn keep_log<T>(&mut self, context: &Context<T>) {
        (self.advanced_at, self.needed_until) = (context.now, context.now + context.config.stall_ms());
    }
}

impl<T> Group<T> {
    pub fn on_flush_begun(&mut self) {
        if self.record.has_state() {
            self.retention.add_checkpoint(self.record.applied);
        }
    }

    /// Cuts the log, but keeps what was applied since the flush before, for a copy that is a little behind.
    pub fn on_flushed(&mut self, context: &mut Context<T>, size_of: impl FnOnce(HashRange) -> u64) {
        if !self.is_active() {
            self.mark_dirty(context);
        }
        let (held, claim) = (self.index_held_by_all(context.me()), self.claim());
        // raft-rs is told of an applied entry only once it is synced, and may read it until then.
        let told = self.raft.raft_log.applied;
        let cut = self.log().base().index;
        let followed =
            self.retention.followers.want_after(cut, context.now).filter(|_| !context.is_nearly_full);
        let for_members = (self.awaits_all_members(context), self.flushes_kept_for_lag(context));
        let base =
            self.retention.after_flush(context, held, told, followed, for_members, || claim.map(size_of));
        self.cut_log(context, base);
    }

    /// Cuts all that the engine is known to hold, whoever lacks it. With `is_flushing`, the last checkpoint is not yet so.
    pub fn cut_all_flushed(&mut self, context: &mut Context<T>, is_flushing: bool) {
        let flushed = self.retention.checkpoints.iter().nth_back(is_flushing.into()).map(|it| it.applied);
        if let Some(base) =
            flushed.filter(|it| self.record.has_state() && it.index <= self.raft.raft_log.applied)
        {
            self.cut_log(context, base);
        }
    }

    fn cut_log(&mut self, context: &mut Context<T>, base: Position) {
        if base > self.log().base() {
            mark!("the log is cut");
            self.raft.mut_store().cut(base);
            context.log.push(self.id, LogWrite::CutBefore(base.index + 1));
            self.touch_log(context);
        }
    }

    /// A nearly full store flushes several times a second, and a member that fell off its log might have no room for rows.
    fn flushes_kept_for_lag(&self, context: &Context<T>) -> usize {
        match context.is_nearly_full {
            false => FLUSHES_KEPT_FOR_LAG,
            true if self.wait_for_room().is_some() => 0,
            true if self.has_member_silent_for(context, context.config.demote_ms) => 0,
            true => FLUSHES_KEPT_FOR_TRANSFER,
        }
    }

    fn has_member_silent_for(&self, context: &Context<T>, span: Millis) -> bool {
        let mut others = self.record.layout.nodes().filter(|&node| node != context.me());
        others.any(|node| context.now > context.peers.last_heard(node) + span)
    }

    /// The longer log must not be what fills the disk.
    fn awaits_all_members(&self, context: &Context<T>) -> bool {
        !context.is_nearly_full
            && context.room_to_fetch > FLUSHES_KEPT_FOR_LAG as u64 * context.config.flush_bytes as u64
            && !self.has_member_silent_for(context, ABSENCE_IN_QUIETS * context.config.quiet_ms)
    }

    pub fn keep_log_for(&mut self, context: &Context<T>, claim: LogClaim) {
        self.retention.followers.note(claim, context.now);
    }

    pub fn applied_log(&self) -> Option<AppliedLog> {
        self.is_active().then(|| self.log().applied(self.record.applied.index, &self.record.layout))
    }

    /// Should the leader fail, a member that lags has only the voters to catch up from, and their rows may be damaged.
    fn index_held_by_all(&self, me: NodeId) -> u64 {
        let by_hearsay =
            if self.record.layout.is_voter(me) { self.retention.held_by_members } else { u64::MAX };
        let matched = self.raft.prs().iter().map(|(_, progress)| progress.matched);
        matched.min().filter(|_| self.leadership.is_some()).unwrap_or(by_hearsay)
    }

    /// Where this leader's log must begin for the members that lag, if any do.
    pub(super) fn start_of_needed_log(&self) -> Option<Position> {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let lagging = followers.filter(|it| !it.keeps_up);
        let held = lagging.map(|it| self.matched(it.node)).min()?;
        let places = self.retention.checkpoints.iter().map(|it| it.applied).filter(|it| it.index <= held);
        Some(places.fold(self.log().oldest(), Position::max))
    }

    /// The link to `node` is busy. Other groups can keep it so, and therefore that counts only for a while.
    pub(super) fn bear_with_copy(&mut self, context: &Context<T>, node: NodeId) {
        let (Retention { copy, needed_until, advanced_at, .. }, now) = (&mut self.retention, context.now);
        if *copy == Some(node) && now < (*advanced_at + context.config.quiet_ms).min(*needed_until) {
            *needed_until = now + context.config.stall_ms();
            self.leadership.iter_mut().for_each(|it| it.brake.on_clogged(&context.config, now));
        }
    }

    /// Another copy has asked for a chunk of rows or entries, here or elsewhere.
    pub fn on_copying(&mut self, context: &mut Context<T>, copy: NodeId, after: Option<u64>, window: Window) {
        // The log may reach much further back, for a member that was away.
        let is_new = !self.retention.is_in_use(context.now);
        let so_far = if is_new { self.record.applied.index } else { self.retention.needed_after };
        self.retention.keep_log(context);
        (self.retention.copy, self.retention.needed_after) = (Some(copy), after.unwrap_or(so_far));
        if self.retention.needed_percent >= HURRY_AT_PERCENT {
            mark!("a copy is told to hurry");
            self.send(context, copy, Message::Hurry);
            context.pace.hurry(&context.config);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.brake.on_request(&context.config, window, context.now);
            leadership
                .follower_mut(copy)
                .into_iter()
                .for_each(|it| it.headway.on_request(&context.config, context.now));
        }
    }
}
