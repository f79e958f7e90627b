//! What a space has yet to do, and why.

use serde::{Deserialize, Serialize};

use crate::event::EventId;
use crate::feed::Holder;
use crate::outbox::OutboxSpan;
use crate::{Json, Millis, Name, Text, UnixMs};

/// How much goes before a new item of a line that has `own`, if all `lines`, which include that one, take turns.
pub fn ahead(own: u64, lines: impl Iterator<Item = u64>) -> u64 {
    lines.map(|length| length.min(own + 1)).sum()
}

/// The store's part. The holder knows what each entry waits for: see [`crate::Message::Inspect`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub holder: Option<Holder>,
    /// Those with the oldest events, oldest first.
    pub programs: Vec<ProgramBacklog>,
    /// Those with the most undelivered rows, most first.
    pub targets: Vec<OutboxSpan>,
    pub delayed_sends: u64,
    pub http_requests: u64,
    /// What the lists lack because no copy can read it, in words.
    pub unreadable: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramBacklog {
    pub program: Name,
    /// Its share of the oldest 10,000 events of the space, and all its deferred ones.
    pub pending: u64,
    pub oldest: EventId,
    pub stream: Text,
    pub waited_ms: Millis,
}

impl ProgramBacklog {
    /// A deferred event has no id yet, so one that no event has stands in.
    pub fn only_deferred(space: &Name, program: Name, pending: u64) -> Self {
        let oldest = EventId::Local { space: space.clone(), seq: 0, leadership: crate::Leadership::NONE };
        Self { program, pending, oldest, stream: Text::default(), waited_ms: 0 }
    }

    pub fn is_only_deferred(&self) -> bool {
        matches!(self.oldest, EventId::Local { seq: 0, .. })
    }
}

/// What programs and targets wait for, in words, such as `the load of "tasks/42"`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// For the programs that are not listed, if it is more than their turn.
    pub others: Option<String>,
    pub programs: Vec<(Name, String)>,
    pub targets: Vec<(Name, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingKind {
    Timers,
    Requests,
    Schedules,
}

/// A delayed send, a schedule's next tick, or an HTTP request that has no answer yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    pub due: UnixMs,
    /// Where it stands in the list.
    pub place: (u64, u64),
    pub program: Name,
    pub what: PendingEffect,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingEffect {
    /// `to` is `space/program/stream`.
    Timer {
        key: Option<Text>,
        to: String,
        payload: Json,
        /// It waits until it is known whether its cancel came in time.
        cancel_in_doubt: bool,
    },
    Request {
        id: EventId,
        method: Text,
        url: String,
        tries: u32,
    },
    Tick(crate::schedule::Schedule),
    /// One with a key or a limit. From version 6.
    RequestWithPolicy {
        id: EventId,
        method: Text,
        url: String,
        tries: u32,
        key: Option<Text>,
        limit: Option<crate::outbox::Limit>,
    },
}
