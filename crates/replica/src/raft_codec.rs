//! Between our messages and raft-rs's, which are protobuf types but never parsed as protobuf here.

use raft::eraftpb::{self, MessageType};

use crate::layout::Position;
use crate::wire::{Append, Ballot, RaftMessage};
use crate::{Entry, packed};

impl Entry {
    pub(crate) fn position(&self) -> Position {
        Position { term: self.term, index: self.index }
    }

    pub(crate) fn unpacked_bytes(&self) -> usize {
        packed::unpacked_bytes(&self.data)
    }

    pub(crate) fn from_raft(entry: &eraftpb::Entry) -> Self {
        Self { index: entry.index, term: entry.term, data: entry.data.clone() }
    }

    pub(crate) fn into_raft(self) -> eraftpb::Entry {
        eraftpb::Entry { index: self.index, term: self.term, data: self.data, ..Default::default() }
    }
}

pub(crate) fn local(msg_type: MessageType, from: u64) -> eraftpb::Message {
    eraftpb::Message { msg_type, from, ..Default::default() }
}

pub(crate) fn to_raft(from: u64, term: u64, message: RaftMessage) -> eraftpb::Message {
    let new = |msg_type| eraftpb::Message { term, ..local(msg_type, from) };
    let at =
        |msg_type, at: Position| eraftpb::Message { index: at.index, log_term: at.term, ..new(msg_type) };
    match message {
        RaftMessage::Append(Append { prev, commit, entries, .. }) => {
            let entries = entries.into_iter().map(Entry::into_raft).collect();
            eraftpb::Message { commit, entries, ..at(MessageType::MsgAppend, prev) }
        }
        RaftMessage::Oldest(oldest) => at(MessageType::MsgAppend, oldest),
        RaftMessage::Appended { index } => eraftpb::Message { index, ..new(MessageType::MsgAppendResponse) },
        RaftMessage::Rejected { index, hint } => eraftpb::Message {
            reject: true,
            reject_hint: hint.index,
            ..at(MessageType::MsgAppendResponse, Position { term: hint.term, index })
        },
        RaftMessage::Heartbeat { commit, .. } => {
            eraftpb::Message { commit, ..new(MessageType::MsgHeartbeat) }
        }
        RaftMessage::HeartbeatReply { .. } => new(MessageType::MsgHeartbeatResponse),
        RaftMessage::AskVote { ballot: Ballot::Trial, last } => at(MessageType::MsgRequestPreVote, last),
        RaftMessage::AskVote { ballot: Ballot::Election, last } => at(MessageType::MsgRequestVote, last),
        RaftMessage::AskVote { ballot: Ballot::Handover, last } => eraftpb::Message {
            context: raft::CAMPAIGN_TRANSFER.into(),
            ..at(MessageType::MsgRequestVote, last)
        },
        RaftMessage::Vote { trial, granted } => {
            let msg_type = if trial {
                MessageType::MsgRequestPreVoteResponse
            } else {
                MessageType::MsgRequestVoteResponse
            };
            eraftpb::Message { reject: !granted, ..new(msg_type) }
        }
        RaftMessage::TakeOver => new(MessageType::MsgTimeoutNow),
    }
}

/// `None` for replies to heartbeats, which the group sends by itself.
pub(crate) fn from_raft(message: &eraftpb::Message) -> Option<RaftMessage> {
    let (index, granted) = (message.index, !message.reject);
    let at = Position { term: message.log_term, index };
    Some(match message.msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.iter().map(Entry::from_raft).collect();
            RaftMessage::Append(Append {
                prev: at,
                commit: message.commit,
                entries,
                check: None,
                is_spare: false,
            })
        }
        MessageType::MsgAppendResponse if granted => RaftMessage::Appended { index },
        MessageType::MsgAppendResponse => RaftMessage::Rejected {
            index,
            hint: Position { term: message.log_term, index: message.reject_hint },
        },
        MessageType::MsgRequestPreVote => RaftMessage::AskVote { ballot: Ballot::Trial, last: at },
        MessageType::MsgRequestVote => {
            let ballot = if message.context.is_empty() { Ballot::Election } else { Ballot::Handover };
            RaftMessage::AskVote { ballot, last: at }
        }
        MessageType::MsgRequestPreVoteResponse => RaftMessage::Vote { trial: true, granted },
        MessageType::MsgRequestVoteResponse => RaftMessage::Vote { trial: false, granted },
        MessageType::MsgTimeoutNow => RaftMessage::TakeOver,
        _ => return None,
    })
}
