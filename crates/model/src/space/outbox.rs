//! Effects: as a handler asks for them, and as numbered rows of an outbox.

use serde::{Deserialize, Serialize};

use crate::event::{Outcome, ReplyTo};
use crate::hops::Hops;
use crate::{Json, Millis, Name, Text};

/// Something that a handler asked for, to happen once its run commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// A delay counts from the acceptance of the sender's event.
    Send {
        target: Name,
        letter: Letter,
        delay_ms: Millis,
        key: Option<Text>,
    },
    /// Drops the program's delayed send with this key.
    Cancel {
        key: Text,
    },
    Request(Box<HttpRequest>),
}

/// An event on its way to a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub program: Name,
    pub stream: Name,
    pub payload: Json,
    pub reply_to: Option<ReplyTo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpRequest {
    pub url: MaybeSecret,
    pub method: Text,
    pub headers: Vec<(Text, MaybeSecret)>,
    pub body: Option<String>,
    pub reply_to: Option<ReplyTo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaybeSecret {
    Plain(String),
    /// Filled in at delivery.
    Secret(Name),
}

/// A committed row of the outbox of one space for one target. The store numbers rows from 1,
/// without gaps within an [era](crate::era), and the target takes only the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxRow {
    pub number: u64,
    /// Those of the event that this row becomes.
    pub hops: Hops,
    pub parcel: Parcel,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parcel {
    Letter {
        sender: Name,
        attempt: u32,
        letter: Letter,
    },
    /// The outcome of a letter with `reply_to`, for the program that sent it. Never refused.
    Reply {
        program: Name,
        reply_to: ReplyTo,
        outcome: Outcome,
    },
    /// A refused letter, going back to the space that sent it as row `number`. Never refused.
    Bounce {
        number: u64,
        sender: Name,
        attempt: u32,
        letter: Letter,
        reason: String,
    },
}

/// The rows that the source still holds for a target: `delivered + 1 ..= last`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxSpan {
    pub target: Name,
    pub delivered: u64,
    pub last: u64,
    /// Fewer than the difference if an era ends between the two.
    pub rows: u64,
}
