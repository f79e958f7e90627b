//! What the replicas of two nodes say to each other.
//!
//! An envelope is a version, a [`Header`], and any number of messages, each for one group. An
//! empty one is the heartbeat between a pair of nodes. None is compressed: it mixes spaces, and its size would tell one
//! tenant of another's data.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut, Bytes};
use postcard::Error::DeserializeBadEncoding;
use serde::{Deserialize, Serialize};
use tidewell_model::storage::HashRange;
use tidewell_model::wire::{append, understood};
use tidewell_model::{BootId, NodeId, ShardId, UnixMs};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::layout::{Layout, MAX_COUNT, MAX_MEMBERS, Position, Record, Rumour};
use crate::marker::BatchId;
use crate::starts::{Latest, Start};
use crate::tickets::Ticket;
use crate::turns::{Condition, MAX_RETRACTIONS};
use crate::window::Window;
use crate::{Entry, Reluctance, command};

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 5 * size_of::<u64>() + 1;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub start: Start,
    /// The last batch that this start has synced.
    pub synced: u64,
    /// The most that the sender has heard the receiver say of itself in that way.
    pub heard: BatchId,
    pub condition: Condition,
}

/// A store's word that a copy is readable. It holds while the store's envelopes show the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vouch {
    boot: BootId,
    retractions: u8,
}

impl Header {
    pub fn vouch(&self) -> Option<Vouch> {
        let retractions = self.condition.retractions;
        (retractions < MAX_RETRACTIONS).then_some(Vouch { boot: self.start.boot, retractions })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Raft {
        term: u64,
        message: RaftMessage,
    },
    /// A leader asks any store for an echo, which repeats both numbers.
    AskClock {
        term: u64,
        index: u64,
    },
    Echo(Echo),
    /// The leader of this term lets a follower store the entries up to this one.
    Agreed {
        term: u64,
        index: u64,
    },
    Probe(Probe),
    Answer(Box<Answer>),
    /// Asks for the entries after a committed one, or after one that came from the same source.
    Fetch {
        nonce: u64,
        after: u64,
        window: Window,
    },
    /// `None` if the source does not have them.
    Fetched {
        nonce: u64,
        reply: Option<Fetched>,
    },
    Pull(Pull),
    Chunk(Box<Chunk>),
    /// Ends a snapshot's transfer, from either side.
    PullEnded {
        nonce: u64,
    },
    /// The sender pulls from another copy or waits for its own disk, and may then need the entries or the rows of this one.
    KeepLog(Window),
    /// The sender will not be able to keep its log for a copy that goes on at this pace.
    Hurry,
    /// For no group.
    Refusal(Refusal),
    /// The leader of this term can spare the damaged voter while it replaces its rows.
    Repair {
        term: u64,
    },
    /// Answers a heartbeat, from a copy that is recovering and has forgotten nothing.
    CatchingUp,
    /// From a copy of this range that has missed a split. The receiver need not know the group.
    SeekLaterCopies {
        nonce: u64,
        range: HashRange,
    },
    LaterCopies(Box<LaterCopies>),
    /// The leader needs a spare follower's answers after all.
    CallIn,
    /// From version 7. The leader of this term has stepped down, and the others are to elect one of themselves.
    Abdication {
        term: u64,
    },
}

/// What a store knows of the shards that have split off from a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LaterCopies {
    pub nonce: u64,
    /// Those of which it has a state.
    pub held: Vec<HashRange>,
    /// The members of all that are in its map.
    pub mapped: BTreeSet<NodeId>,
}

/// The sender has dropped an envelope, since it listens to another start of that store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub refused: Start,
    pub latest: Latest,
    /// It has just heard from that one.
    pub is_running: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append(Append),
    /// The leader offers no entries up to this one. A follower that lacks it needs a snapshot, and one that has it keeps the later ones.
    Oldest(Position),
    Appended {
        index: u64,
    },
    Rejected {
        index: u64,
        hint: Position,
    },
    Heartbeat {
        commit: u64,
        round: u64,
        beat: Beat,
        /// The members' latest starts, for a copy that is no voter.
        starts: Vec<(NodeId, Latest)>,
    },
    HeartbeatReply {
        round: u64,
        beat: Beat,
        damaged: bool,
        reluctance: Reluctance,
    },
    AskVote {
        ballot: Ballot,
        last: Position,
    },
    Vote {
        trial: bool,
        granted: bool,
    },
    TakeOver,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    pub prev: Position,
    pub commit: u64,
    pub entries: Vec<Entry>,
    /// `None` once the time in them is agreed.
    pub check: Option<Check>,
    /// No commit needs the answer, so it may wait for company.
    pub is_spare: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Check {
    /// What the receiver's clock should roughly show, by the clock that stamped the entries.
    pub time: UnixMs,
    /// They may be stored only on the leader's word.
    pub awaits_word: bool,
    pub wants_echo: bool,
}

/// What a store's clock showed after it had heard of an entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub term: u64,
    pub index: u64,
    pub clock: UnixMs,
    /// It stores the entry only on the leader's word.
    pub waits: bool,
}

impl RaftMessage {
    pub fn is_from_leader(&self) -> bool {
        matches!(self, Self::Append(_) | Self::Oldest(_) | Self::Heartbeat { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Beat {
    /// Only confirms leadership.
    Confirm,
    Periodic,
    /// The last one, until something happens.
    Quiet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    /// Raft's pre-vote.
    Trial,
    Election,
    /// An election that the leader asked for.
    Handover,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// `None` from a recovered copy that only wonders whether it is still a member.
    pub nonce: Option<u64>,
    pub applied: Position,
    /// The sender is a founder, and waits for the receiver to take part too.
    pub is_founding: bool,
    pub ticket: Ticket,
    /// The sender is taking the group over: the receiver is to take no part until it is shown this generation.
    pub halt: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub nonce: Option<u64>,
    pub term: u64,
    /// The log holds the entries after `oldest`, up to `last`.
    pub oldest: Position,
    pub last: Position,
    pub record: Record,
    /// The layouts that are in the log but not applied.
    pub proposed: Vec<Layout>,
    /// The copy knows that it may have forgotten everything.
    pub lost: bool,
    pub may_be_old: bool,
    /// Its store has a bad file, but has read all of this copy since.
    pub vouch: Option<Vouch>,
    pub leading: bool,
    pub rumour: Rumour,
    /// For an asker that has lost track of it.
    pub ticket: Option<Ticket>,
    /// The newest that the sender knows the asker's copy to have had.
    pub askers_ticket: Option<BootId>,
    /// From this index on, the sender has been a contender and has forgotten nothing.
    pub contender_since: Option<u64>,
    /// The members' latest starts.
    pub starts: Vec<(NodeId, Latest)>,
}

impl Answer {
    /// From a node that has never heard of the group.
    pub fn blank(nonce: Option<u64>, rumour: Rumour) -> Self {
        let (oldest, last) = Default::default();
        Self {
            nonce,
            term: 0,
            oldest,
            last,
            record: Record::BLANK,
            proposed: vec![],
            lost: true,
            may_be_old: true,
            vouch: None,
            leading: false,
            rumour,
            ticket: None,
            askers_ticket: None,
            contender_since: None,
            starts: vec![],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fetched {
    pub term: u64,
    pub last: Position,
    pub append: Append,
}

/// A place in a snapshot: one of the group's tables, and the least key still to come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub table: u32,
    pub key: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pull {
    pub nonce: u64,
    pub from: Cursor,
    /// The source reads the rows but does not send them.
    pub rehearsal: bool,
    pub window: Window,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub pull: Pull,
    pub next: Option<Cursor>,
    pub record: Record,
    pub rows: Bytes,
    pub checksum: u64,
}

impl Chunk {
    pub fn right_checksum(&self, group: ShardId) -> u64 {
        let header = (group, &self.pull, &self.next, &self.record);
        xxh3_64_with_seed(&self.rows, xxh3_64(&postcard::to_stdvec(&header).expect("encoding into memory")))
    }
}

impl Append {
    pub fn last_index(&self) -> u64 {
        self.prev.index + self.entries.len() as u64
    }

    fn is_valid(&self, term: u64) -> bool {
        let mut prev = self.prev;
        let follows = |entry: &Entry| {
            let fits = entry.index == prev.index + 1 && (prev.term..=term).contains(&entry.term);
            prev = entry.position();
            fits && command::is_valid(&entry.data)
        };
        self.prev.is_valid() && (1..=term).contains(&self.prev.term) && self.entries.iter().all(follows)
    }
}

impl Message {
    pub fn starts(&self) -> &[(NodeId, Latest)] {
        match self {
            Self::Answer(answer) => &answer.starts,
            Self::Raft { message: RaftMessage::Heartbeat { starts, .. }, .. } => starts,
            _ => &[],
        }
    }

    fn is_valid(&self, group: ShardId) -> bool {
        match self {
            Self::Raft { term, .. } if !(1..MAX_COUNT).contains(term) => false,
            Self::Raft { term, message: RaftMessage::Append(append) } => append.is_valid(*term),
            Self::Raft { message: RaftMessage::Rejected { hint, .. }, .. } => hint.is_valid(),
            Self::Probe(probe) => probe.halt < Some(MAX_COUNT),
            Self::Answer(answer) => {
                answer.term < MAX_COUNT
                    && answer.rumour.members.len() <= MAX_MEMBERS
                    && answer.record.is_valid()
                    && answer.proposed.iter().all(Layout::is_valid)
            }
            Self::Fetched { reply: Some(reply), .. } => {
                reply.term < MAX_COUNT && reply.append.is_valid(reply.term)
            }
            Self::Chunk(chunk) => {
                chunk.checksum == chunk.right_checksum(group)
                    && chunk.record.is_valid()
                    && chunk.record.has_state()
            }
            _ => true,
        }
    }
}

pub(crate) fn start_envelope(Header { start, synced, heard, condition }: Header, envelope: &mut Vec<u8>) {
    envelope.push(VERSION);
    [start.number, start.boot, synced, heard.boot, heard.token]
        .into_iter()
        .for_each(|word| envelope.put_u64(word));
    envelope.push(condition.to_byte());
}

/// Whether an envelope says only that its sender is alive.
pub fn is_sign_of_life(envelope: &[u8]) -> bool {
    envelope.len() == size_of_val(&VERSION) + HEADER_BYTES
}

pub(crate) fn encode(group: ShardId, message: &Message, envelope: &mut Vec<u8>) {
    if let Message::Raft { message: RaftMessage::Append(append), .. } = message {
        // An envelope that fitted exactly would be copied whole for the next message.
        let bytes: usize = append.entries.iter().map(|entry| entry.data.len()).sum();
        if envelope.capacity() - envelope.len() < bytes {
            envelope.reserve(2 * bytes);
        }
    }
    append(envelope, &(group, message));
}

/// The header and the well-formed messages. Whatever follows a malformed one is dropped.
pub(crate) fn decode(
    from: NodeId,
    envelope: &[u8],
) -> Option<(Header, impl Iterator<Item = (ShardId, Message)>)> {
    let (header, mut rest) = understood(from, take_header(envelope).ok_or(DeserializeBadEncoding))?;
    let messages = std::iter::from_fn(move || {
        let (message, tail) = understood(from, (!rest.is_empty()).then(|| take_message(rest))?)?;
        rest = tail;
        Some(message)
    });
    Some((header, messages))
}

fn take_message(bytes: &[u8]) -> postcard::Result<((ShardId, Message), &[u8])> {
    let ((group, message), rest) = postcard::take_from_bytes::<(ShardId, Message)>(bytes)?;
    if message.is_valid(group) { Ok(((group, message), rest)) } else { Err(DeserializeBadEncoding) }
}

fn take_header(envelope: &[u8]) -> Option<(Header, &[u8])> {
    let mut rest = envelope.strip_prefix(&[VERSION]).filter(|rest| rest.len() >= HEADER_BYTES)?;
    let header = Header {
        start: Start { number: rest.get_u64(), boot: rest.get_u64() },
        synced: rest.get_u64(),
        heard: BatchId { boot: rest.get_u64(), token: rest.get_u64() },
        condition: Condition::from_byte(rest.get_u8())?,
    };
    Some((header, rest))
}
