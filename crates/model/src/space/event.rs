//! Events, from acceptance to outcome.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::error::{ApiError, ErrorCode};
use crate::hops::Hops;
use crate::ids::excerpt;
use crate::outbox::RowPlace;
use crate::{Cause, DocId, Doubt, EventError, Json, Leadership, Name, Seq, Tenant, Text, UnixMs, User};

/// Names an event for good, through retries and rollbacks. It also seeds the event's random numbers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EventId {
    /// A post, a trigger or an HTTP reply, by the seq and the leadership of its first acceptance.
    Local { space: Name, seq: Seq, leadership: Leadership },
    /// An effect or its reply, by its place in the outbox of `source` for `target`.
    Effect { source: Name, target: Name, place: RowPlace },
}

// No name holds a '~', and it needs no escaping in a URL.
impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let leadership = match self {
            Self::Local { space, seq, leadership } => write!(f, "{space}~{seq}").map(|()| *leadership),
            Self::Effect { source, target, place } => {
                write!(f, "{source}~{target}~{}", place.number).map(|()| place.leadership)
            }
        }?;
        if leadership == Leadership::NONE { Ok(()) } else { write!(f, "-{leadership}") }
    }
}

impl FromStr for EventId {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse = || {
            let (names, end) = text.rsplit_once('~')?;
            let (number, leadership) = end.split_once('-').unwrap_or((end, "0"));
            let (number, leadership) = (number.parse().ok()?, leadership.parse().ok()?);
            Some(match names.split_once('~') {
                None => Self::Local { space: names.parse().ok()?, seq: number, leadership },
                Some((source, target)) => Self::Effect {
                    source: source.parse().ok()?,
                    target: target.parse().ok()?,
                    place: RowPlace { number, leadership },
                },
            })
        };
        parse().filter(|id| id.to_string() == text).ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("no event has the id {:?}", excerpt(text)))
        })
    }
}

/// Who caused an event. Set by the system alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    User {
        user: User,
    },
    Effect {
        space: Name,
        program: Name,
    },
    Reply,
    /// The event's `stream` is then the `onChange` prefix that matched.
    Change,
    /// Holds the place in its program's order at which some of its timers fell due. No handler runs for it.
    Timers,
    /// A change of this derived value over a gap. Its handler takes it for any other.
    Gap(DocId),
    /// A tick of one of its program's schedules.
    Schedule,
    /// A delivery to one of its program's hooks.
    Hook,
    /// An effect from another space whose tenant is not 0. From version 5.
    EffectOfTenant(Box<(Name, Tenant, Name)>),
}

impl Source {
    pub fn effect(space: Name, tenant: Tenant, program: Name) -> Self {
        match tenant {
            0 => Self::Effect { space, program },
            _ => Self::EffectOfTenant(Box::new((space, tenant, program))),
        }
    }

    /// An effect's space, tenant and program.
    pub fn sender(&self) -> Option<(&Name, Tenant, &Name)> {
        match self {
            Self::Effect { space, program } => Some((space, 0, program)),
            Self::EffectOfTenant(sender) => Some((&sender.0, sender.1, &sender.2)),
            _ => None,
        }
    }

    pub fn bytes_of_claims(&self) -> usize {
        if let Self::User { user } = self { user.bytes_of_claims() } else { 0 }
    }

    pub fn is_change(&self) -> bool {
        matches!(self, Self::Change | Self::Gap(_))
    }
}

/// The sender's stream that gets an effect's outcome, and the value to hand back with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyTo {
    pub stream: Name,
    pub context: Option<Json>,
}

/// An accepted event that awaits its handler.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub id: EventId,
    /// Its place in the space's queue. A retry gets a new one.
    pub seq: Seq,
    pub program: Name,
    pub stream: Text,
    pub payload: Json,
    pub source: Source,
    /// The poster's idempotency key.
    pub key: Option<Text>,
    pub accepted_at: UnixMs,
    /// That of `accepted_at`. Only an earlier release's events have any.
    pub doubt: Doubt,
    /// When that was read, in a cluster so large that its timers wait for a later check.
    pub moment: Option<crate::time::Moment>,
    /// 1 at first, and one more for each retry of a failure.
    pub attempt: u32,
    pub hops: Hops,
    pub reply_to: Option<ReplyTo>,
    pub cause: Cause,
}

impl Event {
    /// A rejection is an answer like any other, if there is someone to hear it.
    pub fn is_failed_by(&self, error: &EventError) -> bool {
        let is_heard = self.reply_to.is_some() || matches!(self.source, Source::User { .. });
        error.code != crate::EventErrorCode::Rejected || !is_heard
    }
}

/// What a handler returned, or why the event failed. `undefined` is returned as `null`.
pub type Outcome = Result<Json, Box<EventError>>;

/// What a client may learn about an event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventStatus {
    pub id: EventId,
    pub seq: Seq,
    /// The outcome and the seq that committed it; `None` while the event is pending.
    pub finished: Option<(Outcome, Seq)>,
    /// Only a look-up by its id gives it.
    pub cause: Cause,
}

/// A failed event or an undeliverable effect, kept until it is retried or dismissed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub id: EventId,
    /// The space it was addressed to, for an undeliverable effect.
    pub target: Option<Name>,
    pub program: Name,
    pub stream: Text,
    pub payload: Json,
    pub attempt: u32,
    pub failed_at: UnixMs,
    pub error: EventError,
}

/// An entry in a space's list of failures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFailure {
    pub number: u64,
    pub failure: Failure,
    /// Its sender's one reply was this error, so it cannot be retried.
    pub replied: bool,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Debug,
    Info,
    Warn,
    Error,
}

/// One call of `console.log` or its kin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    pub level: LogLevel,
    pub text: String,
}
