//! Applying committed entries to the engine.

use raft::{ProgressState, StateRole};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::HashRange;
use tidewell_model::{ShardId, mark};

use super::Group;
use super::birth::set_members;
use crate::command::Reshape;
use crate::context::{Birth, Context, Offspring};
use crate::layout::{Layout, Position, Split};

/// What one group applies in one flush, so that a backlog does not hold up the others.
const APPLY_BYTES: usize = 4 << 20;
const LITTLE_IN_PENDING: usize = 32;
pub(super) const SPLITS_KEPT: usize = 16;

impl<T> Group<T> {
    /// Applies what is committed. True if more is left.
    pub(super) fn apply(&mut self, context: &mut Context<T>) -> bool {
        let applied_before = self.record.applied;
        let mut bytes = 0;
        // An engine that slows its writes makes leaders wait for all that a follower has put in at once.
        let is_strained = self.leadership.is_none()
            && context.strain.was_full_within(context.config.election_ms, context.now);
        let most_bytes = if is_strained { APPLY_BYTES / 32 } else { APPLY_BYTES };
        // All groups' rows of one round go into one file.
        let most_bytes = context.strain.fitting_bytes.map_or(most_bytes, |all| most_bytes.min(all / 32));
        while bytes < most_bytes && self.can_apply(context) {
            let next = self.log().cached_after(self.record.applied.index).next();
            let entry = next.expect("unapplied entries are in memory").clone();
            bytes += entry.unpacked_bytes();
            self.record.applied = entry.position();
            let reshape = Reshape::decode(&entry.data);
            // No peer's gets this far, so a later build has left it in this log. To pass over it would lose its rows.
            assert!(
                reshape.is_some() || crate::command::has_only_rows(&entry.data),
                "the log has an entry that only a later release can apply"
            );
            match self.leadership.as_mut().and_then(|it| it.take_parts_of(entry.index)) {
                Some(parts) => parts.into_iter().for_each(|part| context.engine.rows(part.rows)),
                None => context.engine.rows(entry.data),
            }
            if let Some(reshape) = reshape {
                self.apply_reshape(context, reshape);
            }
        }
        if self.record.applied != applied_before {
            self.retention.applied_bytes += bytes as u64;
            context.engine.record(self.id, &self.record);
        }
        self.evict(context);
        self.can_apply(context)
    }

    /// The engine's room is known only between batches. So once a batch is large, only groups with little to apply join it.
    pub(super) fn is_put_off(&self, context: &mut Context<T>) -> bool {
        let (most, committed) = (context.config.pending_bytes, self.raft.raft_log.committed);
        let has_much = || {
            let due =
                self.log().cached_after(self.record.applied.index).take_while(|it| it.index <= committed);
            let mut bytes = 0;
            due.map(|entry| entry.unpacked_bytes()).any(|more| {
                bytes += more;
                bytes > most / LITTLE_IN_PENDING
            })
        };
        let is_put_off = context.engine.staged_bytes >= most && self.can_apply(context) && has_much();
        if is_put_off {
            let batch = context.engine.writes();
            context.engine.put_off.entry(self.id).or_insert(batch);
        } else {
            context.engine.put_off.remove(&self.id);
        }
        is_put_off
    }

    /// Events wait for a leader, so it gets the engine's last room. It has long since stopped taking new work.
    pub(super) fn has_room_to_apply(&self, context: &Context<T>) -> bool {
        match self.leadership {
            _ if self.id == CONTROL_GROUP => true,
            // A handover waits for its last entries, and no more follow those.
            Some(ref leadership) => !context.strain.is_brimming || leadership.handover.is_some(),
            None => !context.strain.is_full,
        }
    }

    /// Whether it has entries to apply, and the engine's room is kept for leaders.
    pub fn waits_behind_leaders(&self, context: &Context<T>) -> bool {
        self.leadership.is_none() && !self.has_room_to_apply(context) && self.can_apply(context)
    }

    fn can_apply(&self, context: &Context<T>) -> bool {
        let (log, applied) = (&self.raft.raft_log, self.record.applied.index);
        self.record.has_state()
            && applied < log.committed
            && (applied < log.persisted || self.may_outrun_log(context))
            && !self.is_rewriting()
    }

    /// What the followers have committed by themselves need not wait for the leader's sync. A crash can then find
    /// the engine ahead of the log, which is started afresh from there. A new layout always waits.
    fn may_outrun_log(&self, context: &Context<T>) -> bool {
        let mut unapplied = self.log().cached_after(self.record.applied.index);
        // A handover waits for its last entries, and no more follow those.
        self.leadership.as_ref().is_some_and(|it| it.handover.is_some() || !self.is_swamped(context))
            && unapplied.next().is_some_and(|entry| Reshape::decode(&entry.data).is_none())
    }

    /// Forgets entries that are applied and synced. A leader keeps a few while it has yet to send them.
    fn evict(&mut self, context: &Context<T>) {
        let done = self.record.applied.index.min(self.raft.raft_log.persisted);
        if done <= self.raft.raft_log.applied {
            return;
        }
        self.raft.commit_apply(done);
        let streaming =
            self.raft.prs().iter().filter(|(_, progress)| progress.state == ProgressState::Replicate);
        let sent = streaming.map(|(_, progress)| progress.next_idx - 1).min().unwrap_or(u64::MAX);
        self.raft.mut_store().evict(done, sent, 4 * context.config.chunk_bytes);
    }

    fn apply_reshape(&mut self, context: &mut Context<T>, Reshape { layout, child }: Reshape) {
        mark!("a new layout is applied");
        let old = std::mem::replace(&mut self.record.layout, layout);
        if !old.is_contender(context.me()) {
            self.contender_index = self.contender_index.max(self.record.applied.index);
        }
        self.note_generation(context);
        if let Some(child) = child {
            self.split_off(context, child, old.range);
        }
        if self.raft.state != StateRole::Follower && !self.record.layout.is_voter(context.me()) {
            mark!("a leader or candidate stops being a voter");
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        set_members(&mut self.raft, &old, &self.record.layout);
        // With the commit index on disk, a restart comes back to these members by itself.
        self.touch_log(context);
        self.collect(context);
        context.reshaped = true;
        self.lead_new_layout(context, &old);
        if self.is_active() && !self.record.layout.has(context.me()) {
            self.start_recovery(context);
        }
    }

    fn split_off(&mut self, context: &mut Context<T>, child: ShardId, whole: HashRange) {
        let kept = self.record.layout.range;
        if kept.last >= whole.last || [self.id, CONTROL_GROUP].contains(&child) {
            return;
        }
        mark!("a split is applied");
        let at = self.record.applied;
        if self.record.splits.len() >= SPLITS_KEPT {
            self.record.splits.remove(0);
        }
        self.record.splits.push(Split { at, child });
        let birth = Birth {
            layout: Layout {
                range: HashRange { first: kept.last + 1, last: whole.last },
                ..self.record.layout.clone()
            },
            is_first: self.is_active() && at.index > self.recovered_index,
            lost: self.lost,
            contents: self.record.contents,
            campaigns: self.leadership.is_some(),
            followers: self.retention.followers.of_child(),
        };
        context.tickets.note_split(self.id, child);
        context.offspring.push((child, Offspring::Born(birth)));
    }

    /// Takes another copy's word that an entry is committed, if this log holds it.
    pub(super) fn learn_commit(&mut self, context: &mut Context<T>, committed: Position) {
        let is_news = committed.index > self.raft.raft_log.committed && self.log().holds(committed);
        if is_news && self.leadership.is_none() {
            // A candidate's members must not change under it.
            if self.raft.state != StateRole::Follower {
                self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            }
            mark!("a copy takes another's word for a commit");
            self.raft.raft_log.commit_to(committed.index);
            self.collect(context);
        }
    }
}
