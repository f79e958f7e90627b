//! Effects: as a handler asks for them, and as numbered rows of an outbox.

use serde::{Deserialize, Serialize};

pub use super::http_request::{HttpRequest, Limit, MaybeSecret, Policy, Rate, Retry};
pub use super::letter::Letter;
use crate::event::{Outcome, ReplyTo};
use crate::hops::Hops;
use crate::version::{SIXTH, Version};
use crate::{Json, Leadership, Millis, Name, ShortCause, Tenant, Text, UnixMs};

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
    /// Drops the program's delayed send and its request with this key.
    Cancel {
        key: Text,
    },
    Request(Box<HttpRequest>),
    /// A failed run's only one: it keeps its event's seed for a retry. From version 5.
    KeepSeed(crate::run::Seed),
}

impl Effect {
    /// For one that a program of `space` has asked for. A plain address of another space names the tenant 0.
    pub fn settle_tenant(&mut self, space: &Name, version: Version) {
        if let Self::Send { target, letter, .. } = self {
            letter.tenant = letter.tenant.or((target != space).then_some(0)).filter(|_| version >= SIXTH);
        }
    }

    /// Why a cluster of this version cannot store it, if it cannot.
    pub fn too_new_for(&self, version: Version) -> Option<&'static str> {
        (version < SIXTH && matches!(self, Self::Request(request) if request.policy.is_some())).then_some(
            "a request can have `key`, `retry`, `limit` or `streamTo` only once the cluster's upgrade is complete: \
             run `tidewell cluster finalize`",
        )
    }
}

/// Names a row of the outbox of one space for one target. The default is the place before the first row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowPlace {
    /// From 1, in the order of commit. A rollback of the source gives numbers out again.
    pub number: u64,
    pub leadership: Leadership,
}

impl RowPlace {
    pub fn is_filler(self) -> bool {
        self.leadership == Leadership::FILLER
    }
}

/// How far a target has taken one source's rows: the last place of each recent leadership, the newest first.
///
/// Its head alone decides what is taken next. The rest tells a source that was rolled back which of its old rows
/// have arrived.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(Vec<RowPlace>);

impl Mark {
    const LEADERSHIPS: usize = 4;

    /// In place of one that could not be read. No row has its place.
    pub fn lost(leadership: Leadership) -> Self {
        Self(vec![RowPlace { number: 0, leadership }])
    }

    pub fn is_lost(&self) -> bool {
        self.head().number == 0 && self.head().leadership != Leadership::NONE
    }

    /// It has taken only fillers since it was lost.
    pub fn was_lost(&self) -> bool {
        self.0.iter().find(|place| !place.is_filler()).is_some_and(|place| place.number == 0)
    }

    /// The last row that was taken.
    pub fn head(&self) -> RowPlace {
        self.0.first().copied().unwrap_or_default()
    }

    pub fn places(&self) -> &[RowPlace] {
        &self.0
    }

    /// Whether it shows that the row was taken, and with it all earlier ones.
    pub fn covers(&self, row: RowPlace) -> bool {
        self.0.iter().any(|last| last.leadership == row.leadership && last.number >= row.number)
    }

    /// Gives the place that it has no more room for.
    pub fn advance_to(&mut self, row: RowPlace) -> Option<RowPlace> {
        self.0.retain(|last| last.leadership != row.leadership);
        self.0.insert(0, row);
        if self.0.len() > Self::LEADERSHIPS { self.0.pop() } else { None }
    }

    /// For an answer that must show such places too.
    pub fn with(mut self, earlier: Vec<RowPlace>) -> Self {
        self.0.extend(earlier);
        self
    }
}

/// A committed row of the outbox of one space for one target. Each names the one before, as an entry of a Raft
/// log does, and the target takes only the row that follows its mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxRow {
    pub place: RowPlace,
    /// The leadership that made the row before.
    pub previous: Leadership,
    /// Those of the event that this row becomes.
    pub hops: Hops,
    pub parcel: Parcel,
    pub cause: ShortCause,
}

impl OutboxRow {
    pub const LEAST_WEIGHT: usize = 512;

    /// Goes in place of a row that is to be set aside. It is never stored.
    pub fn filler(number: u64) -> Self {
        let (leadership, cause) = (Leadership::FILLER, ShortCause::None);
        Self {
            place: RowPlace { number, leadership },
            previous: leadership,
            hops: Hops::NONE,
            parcel: Parcel::Inquiry,
            cause,
        }
    }

    pub fn follows(&self) -> RowPlace {
        RowPlace { number: self.place.number.saturating_sub(1), leadership: self.previous }
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        let context = |reply_to: &ReplyTo| reply_to.context.as_ref().map_or(0, Json::byte_len);
        let content = match &self.parcel {
            Parcel::Letter { letter, .. }
            | Parcel::Retry { letter, .. }
            | Parcel::LetterOfTenant { letter, .. }
            | Parcel::Bounce { letter, .. } => {
                letter.payload.byte_len() + letter.reply_to.as_ref().map_or(0, context)
            }
            Parcel::Reply { reply_to, outcome, .. } => {
                context(reply_to) + outcome.as_ref().map_or_else(|error| error.byte_len(), Json::byte_len)
            }
            Parcel::Missed { .. }
            | Parcel::GivenUp { .. }
            | Parcel::Inquiry
            | Parcel::Farewell(_)
            | Parcel::Knock(_) => 0,
        };
        Self::LEAST_WEIGHT + content
    }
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
        /// The letter's number in its outbox, or 0 in format 1.
        answers: u64,
        program: Name,
        reply_to: ReplyTo,
        outcome: Outcome,
    },
    /// A refused letter, going back to the space that sent it from `place`. Never refused.
    Bounce {
        place: RowPlace,
        sender: Name,
        attempt: u32,
        letter: Letter,
        reason: String,
    },
    /// A letter that has bounced and goes again. It keeps the id that it had at `first`.
    Retry {
        first: RowPlace,
        sender: Name,
        attempt: u32,
        letter: Letter,
    },
    /// Tells a source that its target has lost the rows with these numbers, which it has deleted. Never refused.
    Missed {
        first: u64,
        last: u64,
    },
    /// Only has its target check that it lacks no earlier row.
    Inquiry,
    /// Its source is being deleted, and this tenant will follow. From version 5.
    Farewell(Tenant),
    /// A letter with a date, or from a tenant other than 0. With `first` it is a retry.
    LetterOfTenant {
        tenant: Tenant,
        first: Option<RowPlace>,
        /// It is for no tenant that came after this. A retry has none, nor has a letter that names its tenant.
        date: Option<UnixMs>,
        sender: Name,
        attempt: u32,
        letter: Letter,
    },
    /// On a filler: its source is being deleted, and cannot send the rows with these numbers. From version 5.
    GivenUp {
        first: u64,
        last: u64,
    },
    /// Goes alone, in place of a large letter for this program or of a large reply, to ask whether there is room by now.
    /// It is never stored, and never taken. From version 7.
    Knock(Option<Name>),
}

impl Parcel {
    /// The one that would stand for it, if it is of a kind that waits for room.
    pub fn knock(&self) -> Option<Self> {
        match self {
            Self::Reply { .. } => Some(Self::Knock(None)),
            Self::Knock(_) => Some(self.clone()),
            _ => self.letter().map(|(_, letter)| Self::Knock(Some(letter.program.clone()))),
        }
    }

    /// The letter that it takes to its target, with the program that sent it.
    pub fn letter(&self) -> Option<(&Name, &Letter)> {
        match self {
            Self::Letter { sender, letter, .. }
            | Self::Retry { sender, letter, .. }
            | Self::LetterOfTenant { sender, letter, .. } => Some((sender, letter)),
            _ => None,
        }
    }

    /// For a letter.
    pub fn senders_tenant(&self) -> Tenant {
        if let Self::LetterOfTenant { tenant, .. } = self { *tenant } else { 0 }
    }

    pub fn sent_by(self, tenant: Tenant, date: UnixMs) -> Self {
        match self {
            Self::Letter { sender, attempt, letter } if letter.tenant.is_none() || tenant != 0 => {
                let date = letter.tenant.is_none().then_some(date);
                Self::LetterOfTenant { tenant, first: None, date, sender, attempt, letter }
            }
            Self::Retry { first, sender, attempt, letter } if tenant != 0 => {
                Self::LetterOfTenant { tenant, first: Some(first), date: None, sender, attempt, letter }
            }
            other => other,
        }
    }
}

/// Consecutive committed rows of the outbox of one space for one target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub source: Name,
    pub target: Name,
    /// The first row is next if the target's mark stands here. That is the row before it, except after a rollback.
    pub after: RowPlace,
    pub rows: Vec<OutboxRow>,
}

impl Delivery {
    /// A delivery, or a call of several, ends with the row that takes it to this. Its target's lane serves no other
    /// space while it takes them in.
    pub const FULL_WEIGHT: usize = 1024 * OutboxRow::LEAST_WEIGHT;
    /// Up to this, a delivery costs hardly more than a [knock](Parcel::Knock).
    pub const LIGHT_WEIGHT: usize = 8 * OutboxRow::LEAST_WEIGHT;

    pub fn weight(&self) -> usize {
        self.rows.iter().map(OutboxRow::weight).sum()
    }
}

/// What became of a delivery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acknowledgement {
    /// The target has its last row, and so all earlier ones.
    Taken,
    /// The target is full, or its mark stands elsewhere.
    Short(Mark),
    /// Another shard or lane has the target.
    Elsewhere,
    /// The target is closed, or did not answer.
    Failed,
    /// To a knock: its row is worth sending.
    Welcome,
}

/// The rows that the source still holds for a target: `delivered + 1 ..= last`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxSpan {
    pub target: Name,
    pub delivered: u64,
    pub last: u64,
    /// Fewer than the difference if format 1 left a gap between the two.
    pub rows: u64,
}
