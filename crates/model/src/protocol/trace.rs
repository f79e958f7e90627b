//! What nodes note of each event's way, for `tidewell trace` and for export. Notes are kept in memory alone.
//!
//! A leader's notes wait at its output gate, like its answers. So each tells of something that has committed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::event::{EventId, LogLine, Source};
use crate::{Cause, EventErrorCode, Millis, Name, NodeId, ShortCause, Tenant, Text, UnixMs};

/// The most steps that a node, or a party of them, gives for one question.
pub const MOST_STEPS: usize = 4_000;
/// A few steps have it too.
pub const TAG_OF_LINES: u32 = 0;
const HEAD_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    #[default]
    None,
    Steps,
    /// Also log lines and quick posts.
    ForExport,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Step(Step),
    Line(Line),
    /// An attempt whose answer had a good head, and a body that broke off or was of no use.
    Spoilt(Step),
}

/// Something that has happened to an event or a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub id: EventId,
    cause: ShortCause,
    /// That of the space in which it happened.
    pub tenant: Tenant,
    pub program: Name,
    /// For a request, its method and host.
    pub stream: Text,
    /// When it began.
    pub at: UnixMs,
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A node has taken a client's post, and has heard of its acceptance.
    Posted,
    /// It is in the outbox of its source.
    Sent(Kind),
    /// Only for what has neither been posted nor sent.
    Queued {
        kind: Kind,
        attempt: u32,
    },
    /// It began with the event's acceptance.
    Ran(Run),
    /// The run with this id has set a timer, for the step's program and stream.
    SetTimer {
        target: Name,
        delay: Millis,
    },
    Requested,
    Attempted(Attempt),
    /// The request gets no further attempt. It has an error if it is given up or cancelled.
    Settled(Option<EventErrorCode>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub kind: Kind,
    pub attempt: u32,
    /// From its acceptance until its leader took its outcome.
    pub judged_after: Millis,
    pub spent: Option<Spent>,
    /// Only release 0.6.0 gives it a message, which nothing shows.
    pub error: Option<(EventErrorCode, Text)>,
}

/// What the run that has committed took. Only an executor in the leader's own process tells it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    pub cpu_micros: u32,
    pub loading: u32,
}

/// The parts of the time from an event's acceptance to its commit, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Waits {
    /// All that is left of the time: behind other events, for an executor, and in runs that were thrown away.
    pub queue_ms: Millis,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load_ms: Option<Millis>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_ms: Option<f64>,
    pub commit_ms: Millis,
}

impl Run {
    pub fn waits(&self, accepted_at: UnixMs, committed_at: UnixMs) -> Waits {
        let Spent { cpu_micros, loading } = self.spent.unwrap_or_default();
        Waits {
            queue_ms: self
                .judged_after
                .saturating_sub(Millis::from(cpu_micros / 1_000) + Millis::from(loading)),
            load_ms: self.spent.map(|_| loading.into()),
            cpu_ms: self.spent.map(|_| f64::from(cpu_micros) / 1e3),
            commit_ms: committed_at.saturating_sub(accepted_at + self.judged_after),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// From 1.
    pub number: u32,
    pub due_at: UnixMs,
    /// `None` if no answer came.
    pub status: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Post,
    Send,
    Reply,
    Change,
    Schedule,
    Hook,
    Request,
}

impl Kind {
    pub fn of(source: &Source) -> Self {
        match source {
            Source::User { .. } => Self::Post,
            Source::Effect { .. } | Source::EffectOfTenant(_) | Source::Timers => Self::Send,
            Source::Reply => Self::Reply,
            Source::Change | Source::Gap(_) => Self::Change,
            Source::Schedule => Self::Schedule,
            Source::Hook => Self::Hook,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub space: Name,
    pub tenant: Tenant,
    pub program: Name,
    pub author: Author,
    pub line: LogLine,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    Handler {
        event: EventId,
        cause: Cause,
        attempt: u32,
    },
    /// A derived value or a query.
    Other(Text),
}

impl std::fmt::Display for Author {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Handler { event, .. } => event.fmt(f),
            Self::Other(name) => name.fmt(f),
        }
    }
}

impl Step {
    pub fn new(
        (id, cause): (EventId, &Cause),
        tenant: Tenant,
        (program, stream): (Name, Text),
        at: UnixMs,
        fact: Fact,
    ) -> Self {
        let cause = ShortCause::new(cause, id.origin());
        Self { id, cause, tenant, program, stream, at, fact }
    }

    pub fn cause(&self) -> Cause {
        self.cause.clone().whole(self.id.origin())
    }

    /// When its leader had made it, before the commit.
    pub fn judged_at(&self) -> UnixMs {
        self.at + if let Fact::Ran(run) = &self.fact { run.judged_after } else { 0 }
    }
}

/// The [`tag_of`] the first event of a step's chain.
fn tag_of_chain(id: &EventId, cause: &ShortCause) -> u32 {
    match (cause, id.origin()) {
        (ShortCause::Sender(seq), Some((_, leadership))) => tag(*seq, leadership),
        (ShortCause::Whole(cause), _) => tag_of(cause.root(id)),
        _ => tag_of(id),
    }
}

/// Lets a search pass over nearly all steps of other chains without decoding them.
pub fn tag_of(root: &EventId) -> u32 {
    match root {
        EventId::Local { seq, leadership, .. } => tag(*seq, *leadership),
        EventId::Effect { place, .. } => tag(place.number, place.leadership),
    }
}

fn tag(number: u64, leadership: crate::Leadership) -> u32 {
    (number ^ leadership.bits()) as u32
}

/// Encoded notes, each behind its tag and length.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    pub bytes: Vec<u8>,
    pub count: u64,
    /// The event that has taken longest, if any was slow.
    pub slowest: Option<Box<(Millis, EventId)>>,
}

impl Notes {
    const SLOW: Millis = 250;

    pub fn push(&mut self, note: &Note) {
        let (Note::Step(step) | Note::Spoilt(step)) = note else {
            return self.push_encoded(TAG_OF_LINES, note);
        };
        self.note_pace(&step.id, &step.fact);
        self.push_encoded(tag_of_chain(&step.id, &step.cause), note);
    }

    /// The same for a [`Step`], which it need not build. Every event has one.
    pub fn push_step(
        &mut self,
        (id, cause): (&EventId, &Cause),
        tenant: Tenant,
        (program, stream): (&Name, &str),
        at: UnixMs,
        fact: &Fact,
    ) {
        const STEP: u8 = 0;
        let cause = &ShortCause::new(cause, id.origin());
        self.note_pace(id, fact);
        self.push_encoded(tag_of_chain(id, cause), &(STEP, id, cause, tenant, program, stream, at, fact));
    }

    fn note_pace(&mut self, id: &EventId, fact: &Fact) {
        if let Fact::Ran(Run { judged_after: took @ Self::SLOW.., .. }) = *fact {
            self.slowest = self.slowest.take().max(Some(Box::new((took, id.clone()))));
        }
    }

    fn push_encoded(&mut self, tag: u32, note: &impl Serialize) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&u64::from(tag).to_le_bytes());
        crate::wire::append(&mut self.bytes, note);
        let length = (self.bytes.len() - start - HEAD_BYTES) as u32;
        self.bytes[start + HEAD_BYTES / 2..][..HEAD_BYTES / 2].copy_from_slice(&length.to_le_bytes());
        self.count += 1;
    }

    pub fn append(&mut self, other: &Self) {
        self.bytes.extend_from_slice(&other.bytes);
        self.count += other.count;
        if other.slowest > self.slowest {
            self.slowest.clone_from(&other.slowest);
        }
    }

    /// Keeps as much memory as most edits need.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(4 << 10);
        (self.count, self.slowest) = (0, None);
    }

    /// Leaves room for twice as many.
    pub fn take(&mut self) -> Self {
        let bytes = Vec::with_capacity((2 * self.bytes.len()).clamp(1 << 10, 16 << 10));
        std::mem::replace(self, Self { bytes, ..Self::default() })
    }

    /// Those among some notes' `bytes` that have the tag, or all.
    pub fn read(mut bytes: &[u8], wanted: Option<u32>) -> impl Iterator<Item = Note> {
        std::iter::from_fn(move || {
            loop {
                let (head, rest) = bytes.split_first_chunk::<HEAD_BYTES>()?;
                let (head, body) = (u64::from_le_bytes(*head), rest);
                bytes = &rest[(head >> 32) as usize..];
                if wanted.is_none_or(|tag| tag == head as u32) {
                    return Some(postcard::from_bytes(body).expect("this process has encoded it"));
                }
            }
        })
    }
}

/// Which steps a node is asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    pub root: EventId,
    pub only: Option<EventId>,
    /// Of those that were noted from then on, the earliest.
    pub since: UnixMs,
}

/// The steps of some of a chain's events, and of those that they have led to directly. From version 7.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offspring {
    pub root: EventId,
    pub of: BTreeSet<EventId>,
}

/// A step as a node remembers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted {
    pub node: NodeId,
    /// When it had ended, and committed.
    pub at: UnixMs,
    pub step: Step,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_is_not_built_is_noted_as_one_that_is() {
        let run = Run { kind: Kind::Send, attempt: 2, judged_after: 300, spent: None, error: None };
        let (id, program): (EventId, Name) = ("a~b~7-0000000001".parse().unwrap(), "p".parse().unwrap());
        let sender = ShortCause::Sender(5).whole(id.origin());
        for cause in [Cause::NONE, sender.clone(), sender.by(Some("u".into()))] {
            let (fact, [mut built, mut borrowed]) = (Fact::Ran(run.clone()), <[Notes; 2]>::default());
            borrowed.push_step((&id, &cause), 200, (&program, "s"), 9, &fact);
            built.push(&Note::Step(Step::new(
                (id.clone(), &cause),
                200,
                (program.clone(), "s".into()),
                9,
                fact,
            )));
            assert_eq!(borrowed, built);
        }
    }
}
