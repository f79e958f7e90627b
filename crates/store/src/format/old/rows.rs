//! How each kind of row is read from formats 1 to 3, with the layouts that only format 1 had.

use std::sync::Arc;

use serde::Deserialize;
use tidewell_model::bounds::Bounds;
use tidewell_model::event::{Event, EventId, Failure, Outcome, ReplyTo, Source};
use tidewell_model::feed::Change;
use tidewell_model::hops::Hops;
use tidewell_model::load::Versioned;
use tidewell_model::outbox::{Letter, Mark, OutboxRow, Parcel, RowPlace};
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::request::{LogEntry, Secret};
use tidewell_model::wave::GraphNode;
use tidewell_model::{
    Cause, CodeHash, DocId, Doubt, Epoch, EventError, Json, Leadership, Millis, Name, Seq, ShortCause, Text,
    UnixMs,
};

use super::format_2;
use super::format_3::OldTimer;
use super::header::HeaderStart;
use super::programs::{self, OldChange};
use super::requests::{self, OldAgain, OldRequest};
use crate::format::rows::*;
use crate::format::{Barrier, ColdParts, Header, Row, Secrets, whole};

/// One count for both kinds of hop, under a top bit that was set after a delay.
fn hops_of(byte: u8) -> Hops {
    Hops { changes: 0, sends: (byte & 0x7f).into(), after_a_delay: byte & 0x80 != 0 }
}

fn place_of(number: u64) -> RowPlace {
    RowPlace { number, leadership: Leadership::NONE }
}

#[derive(Deserialize)]
enum OldEventId {
    Local(Name, Seq),
    Effect(Name, Name, u64),
}

impl From<OldEventId> for EventId {
    fn from(id: OldEventId) -> Self {
        match id {
            OldEventId::Local(space, seq) => Self::Local { space, seq, leadership: Leadership::NONE },
            OldEventId::Effect(source, target, number) => {
                Self::Effect { source, target, place: place_of(number) }
            }
        }
    }
}

#[derive(Deserialize)]
enum OldParcel {
    Letter(Name, u32, Letter),
    Reply(Name, ReplyTo, Outcome),
    Bounce(u64, Name, u32, Letter, String),
}

impl From<OldParcel> for Parcel {
    fn from(parcel: OldParcel) -> Self {
        match parcel {
            OldParcel::Letter(sender, attempt, letter) => Self::Letter { sender, attempt, letter },
            OldParcel::Reply(program, reply_to, outcome) => {
                Self::Reply { answers: 0, program, reply_to, outcome }
            }
            OldParcel::Bounce(number, sender, attempt, letter, reason) => {
                Self::Bounce { place: place_of(number), sender, attempt, letter, reason }
            }
        }
    }
}

#[derive(Deserialize)]
struct OldManifest(Vec<Name>, Vec<Name>, Vec<Text>);

impl From<OldManifest> for Manifest {
    fn from(OldManifest(streams, derived, triggers): OldManifest) -> Self {
        Self { streams, derived, triggers, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct OldProgram(CodeHash, OldManifest, Json, Vec<Text>);

impl From<OldProgram> for Program {
    fn from(OldProgram(code, manifest, config, accept_from): OldProgram) -> Self {
        Self { code, manifest: manifest.into(), config, accept_from, bounds: Bounds::default() }
    }
}

impl Row for Header {
    fn from_format_2(bytes: &[u8]) -> Option<Self> {
        format_2::header(bytes)
    }

    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        super::format_3::header(bytes)
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let ((seq, number, lessee, last_wave), counts, oldest_stamp, has_faults) = whole(bytes)?;
        let lease = (seq, Epoch { number, leadership: Leadership::NONE }, lessee, last_wave);
        let mut header = Self::from(HeaderStart { lease, counts, periods: None, oldest_stamp, has_faults });
        header.barrier = Barrier { is_closed: true, ..Barrier::default() };
        let ColdParts { life, setup, trouble, .. } = &mut *header.cold;
        (life.inquired, life.is_in_use) = (Some(Default::default()), seq > 0);
        setup.secrets = Secrets::Unknown;
        trouble.failures_uncounted = trouble.last_failure > 0 || setup.deriving_programs > 0;
        Some(header)
    }
}

impl Row for Versioned {}

impl Row for GraphRow {
    fn from_format_2(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(|node: GraphNode| Self { node, stuck_at: None })
    }

    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        super::format_3::graph_row(bytes)
    }
}

impl Row for Installed {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        programs::installed(bytes)
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (since, program) = whole::<(Seq, OldProgram)>(bytes)?;
        Some(Self { since, program: program.into(), version: since, annotation: Default::default() })
    }
}

impl Row for Arc<Code> {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        programs::code(bytes).map(Self::new)
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (hash, source, javascript, source_map, manifest) = whole::<(_, _, _, _, OldManifest)>(bytes)?;
        Some(Self::new(Code { hash, source, javascript, source_map, manifest: manifest.into() }))
    }
}

impl Row for CodeUse {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        programs::code_use(bytes)
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (programs, manifest) = whole::<(u64, OldManifest)>(bytes)?;
        Some(Self { programs, manifest: manifest.into() })
    }
}

impl Row for u64 {}

impl Row for Mark {
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let mut mark = Self::default();
        mark.advance_to(place_of(whole(bytes)?));
        Some(mark)
    }
}

impl Row for OutboxEnds {
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(|(_delivered, last): (u64, _)| Self { last: place_of(last), disowned: 0 })
    }

    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(|(_delivered, last, disowned): (u64, _, _)| Self { last, disowned })
    }
}

impl Row for FailureRow {
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        type Old = (OldEventId, Option<Name>, Name, Text, Json, u32, UnixMs, EventError, OldAgain);
        let (id, target, program, stream, payload, attempt, failed_at, error, again) = whole::<Old>(bytes)?;
        let failure = Failure { id: id.into(), target, program, stream, payload, attempt, failed_at, error };
        // It dropped a failure's `reply_to` as it sent the reply. Only effects and requests can have had one.
        let again = match again.into() {
            Again::Event { source, key } if !matches!(source, Source::Effect { .. }) => {
                Again::Event { source, key }
            }
            again => Again::IfForced(Box::new(again)),
        };
        Some(Self { failure, again, cause: Cause::NONE })
    }

    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole::<(Failure, OldAgain)>(bytes).map(|(failure, again)| Self {
            failure,
            again: again.into(),
            cause: Cause::NONE,
        })
    }
}

impl Row for Upgraded {}

impl Row for Joining {}

impl Row for Vec<EventId> {}

impl Row for Vec<(DocId, DocId)> {}

impl Row for NamedTimer {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(|timer_key| Self { timer_key, deadline: None })
    }
}

impl Row for StoredSecret {
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(Self::Plain)
    }
}

impl Row for Size {
    fn from_format_2(bytes: &[u8]) -> Option<Self> {
        format_2::size(bytes)
    }
}

impl Row for Orphans {}

impl Row for Vec<Fault> {}

/// All three formats have these two runs of an event's fields. Format 3 has its doubt between them.
fn event(
    id: EventId,
    (seq, program, stream, payload, source, key, accepted_at): (
        Seq,
        Name,
        Text,
        Json,
        Source,
        Option<Text>,
        UnixMs,
    ),
    doubt: Doubt,
    (attempt, hops, reply_to): (u32, Hops, Option<ReplyTo>),
) -> Event {
    Event {
        id,
        seq,
        program,
        stream,
        payload,
        source,
        key,
        accepted_at,
        doubt,
        moment: None,
        attempt,
        hops,
        reply_to,
        cause: Cause::NONE,
    }
}

impl Row for Event {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        let (id, start, (earlier, later, proven), end) = whole(bytes)?;
        Some(event(id, start, Doubt { earlier, later, proven, is_unanimous: false }, end))
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (id, start, attempt, hops, reply_to) = whole::<(OldEventId, _, _, _, _)>(bytes)?;
        Some(event(id.into(), start, Doubt::NONE, (attempt, hops_of(hops), reply_to)))
    }

    fn from_format_2(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(|(id, start, end)| event(id, start, Doubt::NONE, end))
    }
}

impl Row for Change {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        let (change, skips_triggers, is_upgrade) = whole::<(OldChange, _, _)>(bytes)?;
        Some(Self { skips_triggers, is_upgrade, ..change.into() })
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (seq, docs, programs) = whole::<(Seq, _, Vec<(Name, Option<OldProgram>)>)>(bytes)?;
        let programs = programs.into_iter().map(|(name, program)| (name, program.map(Into::into))).collect();
        Some(Self { seq, docs, programs, skips_triggers: false, is_upgrade: false })
    }

    /// The header alone said whether it skipped triggers.
    fn from_format_2(bytes: &[u8]) -> Option<Self> {
        whole::<OldChange>(bytes).map(Into::into)
    }
}

impl Row for OutboxRow {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole(bytes).map(|(place, previous, hops, parcel)| Self {
            place,
            previous,
            hops,
            parcel,
            cause: ShortCause::None,
        })
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (number, hops, parcel) = whole::<(u64, u8, OldParcel)>(bytes)?;
        Some(Self {
            place: place_of(number),
            previous: Leadership::NONE,
            hops: hops_of(hops),
            parcel: parcel.into(),
            cause: ShortCause::None,
        })
    }
}

impl Row for Timer {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole::<OldTimer>(bytes).map(Into::into)
    }

    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (set_at, sender, key, target, _hops, letter) =
            whole::<(Seq, Name, Option<Text>, Name, u8, Letter)>(bytes)?;
        Some(Self { set_at, sender, key, target, letter, cause: Cause::NONE })
    }
}

impl Row for DueTimer {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole::<(_, OldTimer)>(bytes).map(|(timer_key, timer)| Self { timer_key, timer: timer.into() })
    }
}

impl Row for PendingRequest {
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        let (program, request, hops, attempt, since, tries) =
            whole::<(Name, OldRequest, u8, u32, UnixMs, u32)>(bytes)?;
        // The seq in its key stands in for `queued_at`.
        Some(Self {
            leadership: Leadership::NONE,
            program,
            request: request.into(),
            hops: hops_of(hops),
            attempt,
            since,
            tries,
            wait: 0,
            queued_at: 0,
            cause: Cause::NONE,
        })
    }

    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        requests::pending(bytes)
    }
}

impl Row for Vec<StoredSecret> {
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        Some(whole::<Vec<Secret>>(bytes)?.into_iter().map(StoredSecret::Plain).collect())
    }
}

impl Row for KeyUse {}

impl Row for (Millis, KeyUse) {}

/// For a row that has only gained a cause at its end.
fn without_a_cause<T: Row>(bytes: &[u8]) -> Option<T> {
    whole(&postcard::to_extend(&Cause::NONE, bytes.to_vec()).ok()?)
}

impl Row for Conclusion {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        without_a_cause(bytes)
    }
}

impl Row for () {}

impl Row for Receipt {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        without_a_cause(bytes)
    }
}

impl Row for LogEntry {}

impl Row for NextTenant {
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole::<Seq>(bytes).map(|_| Self(0))
    }
}
