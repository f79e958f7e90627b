//! The layouts of format 3 that have changed since.

use serde::Deserialize;
use tidewell_model::backup::Restoring;
use tidewell_model::era::Era;
use tidewell_model::outbox::Letter;
use tidewell_model::time::Moment;
use tidewell_model::{Cause, Leadership, Millis, Name, Seq, Text, UnixMs};

use super::header::HeaderStart;
use crate::format::header::LifePart;
use crate::format::rows::{GraphRow, Timer};
use crate::format::{
    Barrier, Batch, ColdParts, Deletion, Header, Notes, Secrets, Side, Stage, Stopwatch, whole,
};

type OldStopwatch = (Leadership, Millis, UnixMs, Millis, Millis);

/// No clock gets to its moment, so the next leader goes on from its reading.
fn stopwatch((_, _, wall, reading, next): OldStopwatch) -> Stopwatch {
    let (read_at, batch) = (Moment { line: u32::MAX, ms: Millis::MAX }, Batch { last_timer: 0, held_by: 0 });
    Stopwatch { read_at, wall, reading, next, batch }
}

#[derive(Deserialize)]
pub struct OldTimer(Seq, Name, Option<Text>, Name, Letter);

impl From<OldTimer> for Timer {
    fn from(OldTimer(set_at, sender, key, target, letter): OldTimer) -> Self {
        Self { set_at, sender, key, target, letter, cause: Cause::NONE }
    }
}

#[derive(Deserialize)]
struct OldHeader {
    start: HeaderStart,
    followed: Followed,
    rollback: Option<(UnixMs, Leadership)>,
    era: Era,
    inquired: Option<Era>,
    secrets: Secrets,
    restoring: Option<Restoring>,
    is_in_use: bool,
    vacant_until: Seq,
    listed_failures: u64,
    derived_errors: u64,
    failures_uncounted: bool,
    deletion: Option<OldDeletion>,
    leapt: Option<(Seq, Seq)>,
    unsaved_growth: u64,
    keys_forgotten: Option<(Millis, Millis)>,
    muted_since: Seq,
    muted_marks: u64,
    _first_values_since: Seq,
    vouched_at: Seq,
    has_inherited: bool,
    has_noted_writes: bool,
    stopwatch: Option<OldStopwatch>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Followed {
    Behind,
    Muted,
    Current,
    CaughtUp,
    Correcting,
    Joining,
}

impl OldHeader {
    /// It is closed, so that the next holder evaluates each followed value before a change crosses it.
    fn barrier(&self, seq: Seq) -> Barrier {
        // What the upgrade itself changes must fire, though the last commit may have skipped triggers.
        if self.start.derived_values_were_current() && self.restoring.is_none() {
            return Barrier { is_closed: true, ..Barrier::default() };
        }
        let side = match self.followed {
            Followed::CaughtUp if self.muted_marks == 0 && self.restoring.is_none() => Side::Firing,
            Followed::Behind | Followed::Current => Side::Firing,
            Followed::Joining => Side::Joining { derives: false },
            Followed::Muted | Followed::CaughtUp if self.muted_since != 0 || self.restoring.is_some() => {
                Side::Skipping
            }
            // The end of a restore looks like an upgrade from format 2 that met an import.
            Followed::Muted | Followed::CaughtUp | Followed::Correcting => Side::Unknown,
        };
        // A restore left no seq, but 0 until the next write and then 1.
        let any_mark_may_have_crossed = match side {
            Side::Skipping | Side::Unknown => self.muted_since == 0,
            Side::Firing | Side::Joining { .. } => self.muted_since == 1 || self.muted_marks > 0,
        };
        let crossed_at = if any_mark_may_have_crossed { seq + 1 } else { self.muted_since };
        Barrier { side, is_closed: true, crossed_at, skips_seen_at: None }
    }
}

/// Only the mark of a stuck value outlasts a crossing while it is followed, so any mark can stand for one.
pub fn graph_row(bytes: &[u8]) -> Option<GraphRow> {
    whole(bytes).map(|(node, stale_since, _is_muted): (_, _, bool)| GraphRow { node, stuck_at: stale_since })
}

/// As in format 2.
#[derive(Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
pub struct OldDeletion {
    stage: Stage,
    seq: Seq,
    key: Option<u64>,
    tokens_from: UnixMs,
}

impl From<OldDeletion> for Deletion {
    fn from(OldDeletion { stage, seq, key, tokens_from }: OldDeletion) -> Self {
        Self { stage, seq, key, tenant: 0, tokens_from }
    }
}

pub fn header(bytes: &[u8]) -> Option<Header> {
    let old: OldHeader = whole(bytes)?;
    let mut header = Header::from(old.start);
    (header.barrier, header.unsaved_growth) = (old.barrier(header.seq), old.unsaved_growth);
    let ColdParts { life, setup, expiry, schedule, trouble, .. } = &mut *header.cold;
    let OldHeader { is_in_use, vacant_until, restoring, era, leapt, rollback, inquired, .. } = old;
    let (deletion, leapt) = (old.deletion.map(Deletion::from), [leapt, None, None]);
    *life = LifePart { is_in_use, vacant_until, deletion, restoring, era, leapt, rollback, inquired };
    setup.secrets = old.secrets;
    expiry.keys_forgotten = old.keys_forgotten;
    if old.has_noted_writes || old.has_inherited || old.vouched_at != 0 || old.followed == Followed::Joining {
        expiry.notes = Notes::Spent;
    }
    schedule.stopwatch = old.stopwatch.map(stopwatch);
    schedule.refereed_from = (schedule.last_timer > 0).then_some(0);
    (trouble.listed_failures, trouble.derived_errors) = (old.listed_failures, old.derived_errors);
    trouble.failures_uncounted = old.failures_uncounted || setup.deriving_programs > 0;
    Some(header)
}
