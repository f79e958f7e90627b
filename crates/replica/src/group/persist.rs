//! From raft-rs to the log and the network, in a safe order; and cutting the log.
//!
//! A message that vouches for this copy's log or vote waits until the group's last write is synced.
//! Every other waits only for the term, so a leader's appends travel while it syncs them itself.

use raft::{Raft, eraftpb};
use tidewell_model::storage::HashRange;
use tidewell_model::{NodeId, mark};

use super::Group;
use crate::context::Context;
use crate::group_log::{GroupLog, LogState};
use crate::layout::{Position, encode_stored, node_id};
use crate::pace::HURRY_AT_PERCENT;
use crate::wire::{Message, RaftMessage};
use crate::{Entry, LogWrite, raft_codec};

/// How many flushes' worth of log is kept for a member that lags...
const FLUSHES_KEPT_FOR_LAG: usize = 8;
/// ...and for one that is catching up.
const FLUSHES_KEPT_FOR_TRANSFER: usize = 32;
/// It gets more, up to this many times the group's size: during another snapshot it would only fall as far behind.
const SIZES_KEPT_FOR_TRANSFER: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Checkpoint {
    applied: Position,
    applied_bytes: u64,
}

/// What has been handed to the log, by the tokens of its batches.
#[derive(Default)]
pub(super) struct Written {
    last_token: u64,
    term_and_vote: (u64, u64),
    vote_token: u64,
    state_is_due: bool,
}

impl Written {
    pub fn note_vote(&mut self, raft: &Raft<GroupLog>, token: u64) {
        (self.term_and_vote, self.vote_token) = ((raft.term, raft.vote), token);
    }
}

impl<T> Group<T> {
    pub(super) fn step(&mut self, context: &mut Context<T>, message: eraftpb::Message) {
        self.raft.step(message).expect("only proposals are refused");
        self.collect(context);
    }

    /// Takes over what raft-rs has produced. Follows every call that changes its state.
    pub(super) fn collect(&mut self, context: &mut Context<T>) {
        self.mark_dirty(context);
        let entries: Vec<_> = self.raft.raft_log.unstable_entries().iter().map(Entry::from_raft).collect();
        if let Some(last) = entries.last() {
            self.raft.mut_store().append(&entries);
            self.raft.raft_log.stable_entries(last.index, last.term);
            context.log.push(self.id, LogWrite::Append(entries));
            self.touch_log(context);
        }
        if self.written.term_and_vote != (self.raft.term, self.raft.vote) {
            self.written.note_vote(&self.raft, context.log.token());
            self.touch_log(context);
        }
        self.track_role(context);
        for sent in std::mem::take(&mut self.raft.msgs) {
            let Some(message) = raft_codec::from_raft(&sent) else { continue };
            let (to, term) = (node_id(sent.to), sent.term);
            match message {
                RaftMessage::Append(_) => self.send_to_follower(context, to, term, message),
                RaftMessage::TakeOver => self.send(context, to, Message::Raft { term, message }),
                _ => {
                    context.send_after(self.written.last_token, to, self.id, Message::Raft { term, message })
                }
            }
        }
    }

    /// Sends a message that does not vouch for the log.
    pub(super) fn send(&self, context: &mut Context<T>, to: NodeId, message: Message) {
        context.send_after(self.written.vote_token, to, self.id, message);
    }

    pub(super) fn send_raft(&self, context: &mut Context<T>, to: NodeId, message: RaftMessage) {
        self.send(context, to, Message::Raft { term: self.raft.term, message });
    }

    /// Has the group's state written with the batch that is being gathered.
    pub(super) fn touch_log(&mut self, context: &mut Context<T>) {
        self.written.last_token = context.log.token();
        self.written.state_is_due = true;
        self.mark_dirty(context);
    }

    pub(super) fn is_synced(&self, context: &Context<T>) -> bool {
        context.log.is_synced(self.written.last_token)
    }

    pub(super) fn is_vote_synced(&self, context: &Context<T>) -> bool {
        context.log.is_synced(self.written.vote_token)
    }

    pub(super) fn write_state(&mut self, context: &mut Context<T>) {
        if !std::mem::take(&mut self.written.state_is_due) {
            return;
        }
        let (term, vote, commit) = (self.raft.term, self.raft.vote, self.raft.raft_log.committed);
        let write = if self.is_dormant() && self.lost && self.log().last().index == 0 {
            LogWrite::Clear
        } else {
            LogWrite::State(encode_stored(&LogState {
                term,
                vote,
                commit,
                base: self.log().base(),
                lost: self.lost,
            }))
        };
        context.log.push(self.id, write);
        context.log.note_end(self.id, self.log().last());
    }

    pub fn on_synced(&mut self, context: &mut Context<T>, end: Position) {
        self.raft.on_persist_entries(end.index, end.term);
        self.collect(context);
    }

    pub fn on_flush_begun(&mut self) {
        if self.record.has_state() {
            self.add_checkpoint();
        }
    }

    /// An idle group adds no more than it takes to have its whole log cut.
    pub(super) fn add_checkpoint(&mut self) {
        let checkpoint = Checkpoint { applied: self.record.applied, applied_bytes: self.applied_bytes };
        if self.checkpoints.iter().nth_back(FLUSHES_KEPT_FOR_TRANSFER) != Some(&checkpoint) {
            self.checkpoints.push_back(checkpoint);
        }
    }

    /// Cuts the log, but keeps what was applied since the flush before, for a copy that is a little behind.
    pub fn on_flushed(&mut self, context: &mut Context<T>, size_of: impl FnOnce(HashRange) -> u64) {
        if !self.is_active() {
            self.mark_dirty(context);
        }
        let (held, is_in_use) = (self.index_held_by_all(), context.now < self.log_needed_until);
        if is_in_use && self.is_follower_catching_up(held) {
            self.keep_log(context);
        }
        self.held_at_last_flush = held;
        let most_kept = if is_in_use { FLUSHES_KEPT_FOR_TRANSFER } else { FLUSHES_KEPT_FOR_LAG };
        let unneeded = if is_in_use { 0 } else { held };
        let bytes_kept =
            self.claim().filter(|_| is_in_use).map(|range| SIZES_KEPT_FOR_TRANSFER * size_of(range));
        let mut base = self.log().base();
        while self.checkpoints.len() > 1 {
            let oldest = self.checkpoints[0];
            let is_small = bytes_kept.is_some_and(|most| self.applied_bytes - oldest.applied_bytes <= most);
            let is_needed =
                oldest.applied.index > unneeded && (self.checkpoints.len() <= most_kept || is_small);
            // raft-rs is told of an applied entry only once it is synced, and may read it until then.
            if is_needed || oldest.applied.index > self.raft.raft_log.applied {
                break;
            }
            base = base.max(oldest.applied);
            self.checkpoints.pop_front();
        }
        self.log_needed_percent = bytes_kept.map_or(0, |most| self.percent_needed(most));
        if base > self.log().base() {
            mark!("the log is cut");
            self.raft.mut_store().cut(base);
            context.log.push(self.id, LogWrite::CutBefore(base.index + 1));
            self.touch_log(context);
        }
    }

    /// The log is cut only once it exceeds both limits.
    fn percent_needed(&self, bytes_kept: u64) -> u64 {
        let mut needed = self.checkpoints.iter().filter(|it| it.applied.index > self.log_needed_after);
        let by_flushes = 100 * needed.clone().count() / FLUSHES_KEPT_FOR_TRANSFER;
        let bytes = needed.next().map_or(0, |oldest| self.applied_bytes - oldest.applied_bytes);
        (100 * bytes / bytes_kept.max(1)).min(by_flushes as u64)
    }

    /// Whether the slowest follower has advanced since the last flush, but needs more than is kept for mere lag.
    fn is_follower_catching_up(&self, held: u64) -> bool {
        let oldest_for_lag = self.checkpoints.iter().nth_back(FLUSHES_KEPT_FOR_LAG - 1);
        self.held_at_last_flush < held && oldest_for_lag.is_some_and(|it| held < it.applied.index)
    }

    /// Only a leader knows of anyone who lags.
    fn index_held_by_all(&self) -> u64 {
        let matched = self.raft.prs().iter().map(|(_, progress)| progress.matched);
        matched.min().filter(|_| self.leadership.is_some()).unwrap_or(u64::MAX)
    }

    /// Another copy has asked for a chunk of rows or entries, here or elsewhere.
    pub fn on_copying(&mut self, context: &mut Context<T>, copy: NodeId, needs_after: u64) {
        self.keep_log(context);
        self.log_needed_after = needs_after;
        if self.log_needed_percent >= HURRY_AT_PERCENT {
            mark!("a copy is told to hurry");
            self.send(context, copy, Message::Hurry);
        }
        self.leadership.iter_mut().for_each(|it| it.brake.on_request(&context.config, context.now));
    }

    fn keep_log(&mut self, context: &Context<T>) {
        self.log_needed_until = context.now + context.config.stall_ms();
    }
}
