//! The encoding of messages between nodes.
//!
//! Each message is its length, a label and a body. The label says which thread it is for, so that thread can
//! decode the body itself: what a message allocates is then made, used and freed on one core.

use bytes::{Buf, Bytes};
use postcard::Error::{DeserializeBadEncoding, DeserializeBadEnum, DeserializeUnexpectedEnd};
use serde::{Deserialize, Serialize};

use crate::cluster::ClusterMessage;
use crate::feed::Feed;
use crate::prefetch::prefetch;
use crate::{Message, NodeId, SpaceHash};

/// Keeps out the releases before 0.4.0, and rises no more: later ones show their [versions](crate::version).
pub const VERSION: u16 = 7;

/// Callers on lanes from this one are the couriers of a store's lanes, up to twice as far.
pub const FIRST_COURIER: u16 = 0x4000;

const LENGTH_BYTES: usize = 4;
const LABEL_BYTES: usize = 3;

/// One of a node's threads for spaces, each of which leads or runs those that hash to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneId {
    pub index: usize,
    pub count: usize,
}

impl LaneId {
    pub const ONLY: Self = Self { index: 0, count: 1 };

    /// Shards go by the high bits, so the low ones spread each shard's spaces over all lanes.
    pub fn of(hash: SpaceHash, count: usize) -> Self {
        Self { index: usize::from(hash as u16) % count, count }
    }

    pub fn has(self, hash: SpaceHash) -> bool {
        Self::of(hash, self.count) == self
    }
}

/// All that it takes to pass a message on within a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Label {
    /// For the leader of a space whose hash ends in these bits.
    Leader(u16),
    Replica,
    /// For the leaders on all lanes.
    Beat,
    /// Anything else for a store's Raft thread.
    Store,
    /// For the holder of a space whose hash ends in these bits.
    Holder(u16),
    /// For the caller on this lane.
    Reply(u16),
    Probe,
    Push,
    Member,
}

impl Label {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Call { space, .. } | Message::Alive { space, .. } => {
                Self::Leader(space.space_hash() as u16)
            }
            Message::ClearFaults { hash, .. }
            | Message::Cut { hash, .. }
            | Message::Survey { hash, .. }
            | Message::Settle { hash, .. }
            | Message::Tally { hash, .. } => Self::Leader(*hash as u16),
            Message::Replica(_) => Self::Replica,
            Message::Beat(_) => Self::Beat,
            Message::Feed(Feed { space, .. })
            | Message::Query { space, .. }
            | Message::Inspect { space, .. } => Self::Holder(space.space_hash() as u16),
            Message::Order { order, .. } => Self::Holder(order.space.space_hash() as u16),
            Message::Reply { id, .. } if id.lane / FIRST_COURIER == 1 => {
                Self::Leader(id.lane - FIRST_COURIER)
            }
            Message::Reply { id, .. } => Self::Reply(id.lane),
            Message::Probe => Self::Probe,
            Message::Push(_) | Message::Results(_) | Message::Continuation(_) => Self::Push,
            Message::Cluster(ClusterMessage::ToMember(_)) | Message::Time(_) | Message::Traffic(_) => {
                Self::Member
            }
            Message::NearlyFull
            | Message::ShortOfRoom
            | Message::Room(_)
            | Message::Changes { .. }
            | Message::ChangesIf { .. }
            | Message::ChangeLogRoom(_)
            | Message::Succession(_)
            | Message::Reread(_)
            | Message::Backup(_)
            | Message::Pinned { .. }
            | Message::Cluster(_) => Self::Store,
        }
    }

    /// Which of so many lanes it is for, if it is for one.
    pub fn lane(self, count: usize) -> Option<usize> {
        match self {
            Self::Leader(bits) | Self::Holder(bits) => Some(LaneId::of(bits.into(), count).index),
            Self::Reply(lane) => Some(lane.into()).filter(|&lane| lane < count),
            _ => None,
        }
    }

    fn to_bytes(self) -> [u8; LABEL_BYTES] {
        let (kind, number) = match self {
            Self::Leader(bits) => (0, bits),
            Self::Replica => (1, 0),
            Self::Beat => (2, 0),
            Self::Store => (3, 0),
            Self::Holder(bits) => (4, bits),
            Self::Reply(lane) => (5, lane),
            Self::Probe => (6, 0),
            Self::Push => (7, 0),
            Self::Member => (8, 0),
        };
        let [low, high] = number.to_le_bytes();
        [kind, low, high]
    }

    fn from_bytes([kind, low, high]: [u8; LABEL_BYTES]) -> postcard::Result<Self> {
        let number = u16::from_le_bytes([low, high]);
        Ok(match kind {
            0 => Self::Leader(number),
            1 => Self::Replica,
            2 => Self::Beat,
            3 => Self::Store,
            4 => Self::Holder(number),
            5 => Self::Reply(number),
            6 => Self::Probe,
            7 => Self::Push,
            8 => Self::Member,
            _ => return Err(DeserializeBadEnum),
        })
    }
}

/// A message that has yet to be decoded. It shares the memory of the frame that brought it.
#[derive(Debug)]
pub struct Sealed {
    pub label: Label,
    pub body: Bytes,
}

impl Sealed {
    pub fn open(self) -> postcard::Result<Message> {
        match self.label {
            Label::Replica => Ok(Message::Replica(self.body)),
            _ => {
                // Another core wrote it.
                prefetch(&self.body[..]);
                whole(&self.body)
            }
        }
    }
}

pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appending(bytes)).expect("it goes into memory");
}

/// Most fields are one byte, for which postcard's own outputs call `memcpy`.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Unlike postcard's own, it fails if bytes are left over. They would be a field that this build does not know.
pub fn whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    if rest.is_empty() { Ok(value) } else { Err(DeserializeBadEncoding) }
}

/// A message that cannot be decoded is reported, and no part of it is used. To its sender it is lost.
pub fn understood<T>(from: NodeId, decoded: postcard::Result<T>) -> Option<T> {
    #[cold]
    fn report(from: NodeId, kind: &str, error: &postcard::Error) {
        tracing::error!(?from, kind, %error, "dropped a message that this node does not understand");
    }
    decoded.inspect_err(|error| report(from, std::any::type_name::<T>(), error)).ok()
}

/// Appends a message to a frame.
pub fn encode(message: &Message, frame: &mut Vec<u8>) {
    let start = frame.len();
    frame.extend_from_slice(&[0; LENGTH_BYTES]);
    frame.extend_from_slice(&Label::of(message).to_bytes());
    let body_start = frame.len();
    match message {
        Message::Replica(envelope) => {
            // A frame that fitted exactly would be copied whole for the next message.
            frame.reserve(envelope.len() + envelope.len() / 2);
            frame.extend_from_slice(envelope);
        }
        _ => append(frame, message),
    }
    // The transport drops a message long before it is too long for this.
    let length = u32::try_from(frame.len() - body_start).unwrap_or(u32::MAX);
    frame[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// About what [`encode`] appends. It copies nothing.
pub fn size_of(message: &Message) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).expect("messages encode")
}

/// The messages of a frame. It ends after the first error.
pub fn split(mut frame: Bytes) -> impl Iterator<Item = postcard::Result<Sealed>> {
    std::iter::from_fn(move || {
        (!frame.is_empty()).then(|| take_first(&mut frame).inspect_err(|_| frame.clear()))
    })
}

fn take_first(frame: &mut Bytes) -> postcard::Result<Sealed> {
    let (length, rest) = frame.split_first_chunk().ok_or(DeserializeUnexpectedEnd)?;
    let (label, rest) = rest.split_first_chunk().ok_or(DeserializeUnexpectedEnd)?;
    let (label, length) = (Label::from_bytes(*label)?, u32::from_le_bytes(*length) as usize);
    if length > rest.len() {
        return Err(DeserializeUnexpectedEnd);
    }
    frame.advance(LENGTH_BYTES + LABEL_BYTES);
    Ok(Sealed { label, body: frame.split_to(length) })
}

pub fn decode(frame: Bytes) -> impl Iterator<Item = postcard::Result<Message>> {
    split(frame).map(|sealed| sealed?.open())
}
