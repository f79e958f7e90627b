//! From raft-rs to the log and the network, in a safe order.
//!
//! A message that vouches for this copy's log or vote waits until the group's last write is synced.
//! Every other waits only for the term, so a leader's appends travel before it has synced them itself.

use raft::{Raft, eraftpb};
use tidewell_model::{Millis, NodeId};

use super::Group;
use crate::context::Context;
use crate::group_log::{GroupLog, LogState};
use crate::layout::{Position, encode_stored, node_id};
use crate::peers::{AT_ONCE, IN_COMPANY};
use crate::wire::{Message, RaftMessage};
use crate::{Entry, LogWrite, raft_codec};

/// What has been handed to the log, by the tokens of its batches.
#[derive(Default)]
pub(super) struct Written {
    last_token: u64,
    term_and_vote: (u64, u64),
    vote_token: u64,
    state_is_due: bool,
    /// While it takes in an append whose answer no commit needs.
    pub is_spare: bool,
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
        self.drop_unagreed_unless_leading();
        let mut entries: Vec<_> =
            self.raft.raft_log.unstable_entries().iter().map(Entry::from_raft).collect();
        if let Some(last) = entries.last() {
            self.raft.mut_store().append(&entries);
            self.raft.raft_log.stable_entries(last.index, last.term);
        }
        entries.retain(|entry| entry.index <= self.agreed_index());
        if !entries.is_empty() {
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
                RaftMessage::Append(ref append) => {
                    self.fit_window_to(context, append, to);
                    self.send_to_follower(context, to, term, message)
                }
                RaftMessage::TakeOver => self.send(context, to, Message::Raft { term, message }),
                RaftMessage::Appended { .. } if self.written.is_spare => {
                    let message = Message::Raft { term, message };
                    context.send_after_by(self.written.last_token, IN_COMPANY, to, self.id, message)
                }
                _ => {
                    context.send_after(self.written.last_token, to, self.id, Message::Raft { term, message })
                }
            }
        }
    }

    /// Sends a message that does not vouch for the log.
    pub(super) fn send(&self, context: &mut Context<T>, to: NodeId, message: Message) {
        self.send_by(context, AT_ONCE, to, message);
    }

    pub(super) fn send_by(&self, context: &mut Context<T>, due: Millis, to: NodeId, message: Message) {
        context.send_after_by(self.written.vote_token, due, to, self.id, message);
    }

    /// The asker relies on its ticket being synced here.
    pub(super) fn send_with_tickets(&self, context: &mut Context<T>, to: NodeId, message: Message) {
        context.send_after(self.written.vote_token.max(context.tickets_token()), to, self.id, message);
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

    pub(super) fn write_state(&mut self, context: &mut Context<T>) {
        if !std::mem::take(&mut self.written.state_is_due) {
            return;
        }
        let (term, vote, commit) = (self.raft.term, self.raft.vote, self.raft.raft_log.committed);
        if self.is_dormant() && self.lost && self.log().last().index == 0 {
            context.log.push(self.id, LogWrite::Clear);
        } else {
            let state = LogState { term, vote, commit, base: self.log().base(), lost: self.lost };
            context.log.push_state(self.id, encode_stored(&state), self.agreed_index());
        }
        context.log.note_end(self.id, self.agreed_end());
    }

    pub fn on_synced(&mut self, context: &mut Context<T>, end: Position) {
        self.raft.on_persist_entries(end.index, end.term);
        self.collect(context);
    }
}
