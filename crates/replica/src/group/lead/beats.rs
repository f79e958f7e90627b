//! A leader's heartbeats: watching its followers and its disk, and going quiet.

use tidewell_model::{Millis, NodeId, mark};

use super::Follower;
use crate::context::Context;
use crate::group::Group;
use crate::group::headway::Headway;
use crate::group::slow_disk::Indexes;
use crate::layout::raft_id;
use crate::pace::BRAKE_AT_PERCENT;
use crate::wire::{Beat, RaftMessage};
use crate::{Config, Reluctance};

impl<T> Group<T> {
    pub(in crate::group) fn beat(&mut self, context: &mut Context<T>) {
        if self.is_behind_map(context) {
            tracing::warn!(
                group = self.id,
                "stepping down: this copy is older than the map; \
                 if no other takes over, the group waits for `tidewell cluster recover`"
            );
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            return self.collect(context);
        }
        if let Some(why) = self.seek_witnesses(context) {
            tracing::warn!(group = self.id, why, "stepping down");
            mark!("a leader steps down because its time is refuted");
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            return self.collect(context);
        }
        let Some(leadership) = &mut self.leadership else { return };
        let heard = leadership.reached_by_quorum(&self.record.layout, |follower| follower.heard);
        let (synced, committed) = (self.raft.raft_log.persisted, self.raft.raft_log.committed);
        leadership
            .disk
            .on_beat(context, Indexes { last: self.raft.raft_log.last_index(), synced, committed });
        if leadership.disk.is_slow() || leadership.disk.is_nearly_stuck(context) {
            context.slow_until = context.now + context.config.quiet_ms;
        }
        let is_alone = context.now.saturating_sub(heard) > 2 * context.config.election_ms;
        if is_alone || leadership.disk.is_stuck(context) {
            let why = if is_alone { "no quorum answers" } else { "the disk is stuck" };
            tracing::warn!(group = self.id, why, "stepping down");
            mark!("a leader steps down for want of a quorum");
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            return self.collect(context);
        }
        let dues = leadership.commits_at_beats;
        leadership.commits_at_beats = [committed, dues[0]];
        leadership.end_at_last_beat = self.raft.raft_log.last_index();
        leadership.beats.retain(|(at, ..)| context.now - at < 2 * context.config.election_ms);
        for follower in &mut leadership.followers {
            let matched = self.raft.prs().get(raft_id(follower.node)).map_or(0, |progress| progress.matched);
            let answers = follower.round > 0 && context.now - follower.heard < context.config.election_ms;
            follower.keeps_up = answers && matched >= dues[usize::from(follower.was_spared.get())];
            let is_owed = |&&(_, commit, round): &&_| commit > matched || round > follower.round;
            follower.lag = leadership.beats.iter().find(is_owed).map_or(0, |(at, ..)| context.now - at);
            let is_near = leadership.beats.front().is_some_and(|&(_, commit, _)| matched >= commit);
            let before = std::mem::replace(&mut follower.matched, matched);
            let advances = before < matched;
            if advances || follower.keeps_up {
                follower.headway = Headway::new(context.now);
            }
            if advances && !follower.keeps_up && follower.reluctance == Reluctance::Full {
                self.retention.keep_for_slow_disk(context, follower.node, matched);
            }
            if advances
                && !follower.keeps_up
                && self.retention.copy == Some(follower.node)
                && let Some(bytes) = self.retention.on_entries_taken(context, before, matched)
            {
                leadership.brake.on_entries_taken(&context.config, bytes, context.now);
            }
            if follower.keeps_up || answers && is_near && advances {
                follower.kept_up_at = context.now;
            }
        }
        leadership.beats.push_back((context.now, committed, leadership.round));
        leadership.brake.is_on = (leadership.brake.is_on
            || self.retention.needed_percent >= BRAKE_AT_PERCENT)
            && leadership.brake.is_copy_asking(context.now)
            && leadership.followers.iter().any(|follower| !follower.keeps_up);
        self.steer(context);
        self.beat_or_go_quiet(context);
    }

    /// How far the quorum is behind, if this copy leads and is awake.
    pub fn quorum_lag(&self) -> Option<Millis> {
        let leadership = self.leadership.as_ref().filter(|_| self.quiet_until.is_none())?;
        Some(Millis::MAX - leadership.reached_by_quorum(&self.record.layout, |it| Millis::MAX - it.lag))
    }

    /// For how long each follower has not kept up, if this copy leads.
    pub fn follower_lags(&self, now: Millis) -> impl Iterator<Item = (NodeId, Millis)> {
        self.leadership.iter().flat_map(|leadership| &leadership.followers).map(move |it| {
            (it.node, if it.keeps_up { 0 } else { it.lag.max(now - it.kept_up_at.max(it.since)) })
        })
    }

    /// Whether this copy leads, and a bulk load is leaving another voter behind. The quorum does not wait for that one.
    pub fn is_outrunning_a_voter(&self, context: &Context<T>) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let Config { election_ms, quiet_ms, .. } = context.config;
        leadership.followers.iter().any(|it| {
            // One that has not caught up in all that time has another trouble.
            !it.keeps_up
                && context.now - it.kept_up_at.max(it.since) < 2 * quiet_ms
                && context.now - it.heard < election_ms
                && (it.reluctance == Reluctance::Full || context.is_in_bulk() && it.lag >= election_ms / 2)
                && self.record.layout.is_voter(it.node)
        })
    }

    /// The leader goes quiet after its followers, so none of them is left waiting for a heartbeat.
    fn beat_or_go_quiet(&mut self, context: &mut Context<T>) {
        let is_idle = self.is_idle(context);
        let Some(leadership) = &mut self.leadership else { return };
        if !is_idle {
            leadership.quiet_round = None;
            return self.send_heartbeats(context, Beat::Periodic);
        }
        let quiet_round = *leadership.quiet_round.get_or_insert(leadership.round + 1);
        let mut reachable =
            leadership.followers.iter().filter(|follower| !context.peers.is_silent(follower.node));
        if reachable.all(|follower| follower.round >= quiet_round) {
            mark!("a group goes quiet");
            self.quiet_until = Some(context.now + context.jittered(context.config.quiet_ms));
        } else {
            self.send_heartbeats(context, Beat::Quiet);
        }
    }

    /// A silent learner does not keep a group awake. A silent voter does, until it is demoted, and so does
    /// a learner that waits for the map.
    fn is_idle(&self, context: &Context<T>) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let last = self.log().last().index;
        let is_done = |follower: &Follower| match context.peers.is_silent(follower.node) {
            true => !self.record.layout.is_voter(follower.node),
            false => {
                follower.keeps_up && self.matched(follower.node) == last && self.is_in_map(context, follower)
            }
        };
        leadership.is_done()
            && self.record.applied.index.min(self.raft.raft_log.persisted) == last
            && leadership.followers.iter().all(is_done)
    }

    pub(in crate::group) fn send_heartbeats(&mut self, context: &mut Context<T>, beat: Beat) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.round += 1;
        if beat != Beat::Quiet {
            leadership.quiet_round = None;
        }
        let (round, oldest) = (leadership.round, self.log().oldest());
        let needed = self.start_of_needed_log();
        self.retention.held_by_members = needed.map_or(u64::MAX, |it| it.index);
        for node in self.record.layout.nodes() {
            let is_wanted =
                node != context.me() && (beat != Beat::Confirm || self.record.layout.is_voter(node));
            let Some(progress) = self.raft.prs().get(raft_id(node)).filter(|_| is_wanted) else { continue };
            let commit = progress.matched.min(self.raft.raft_log.committed);
            let starts = if self.record.layout.is_voter(node) { vec![] } else { self.latest_starts(context) };
            self.send_to_follower(
                context,
                node,
                self.raft.term,
                RaftMessage::Heartbeat { commit, round, beat, starts },
            );
            if beat == Beat::Periodic && progress.next_idx <= oldest.index {
                self.send_raft(context, node, RaftMessage::Oldest(oldest));
            } else if let Some(needed) = needed.filter(|it| beat == Beat::Periodic && it.index < commit) {
                self.send_raft(context, node, RaftMessage::Oldest(needed));
            }
        }
    }
}
