//! The layouts of format 3 that have changed since.

use serde::Deserialize;
use tidewell_model::backup::Restoring;
use tidewell_model::era::Era;
use tidewell_model::event::Event;
use tidewell_model::storage::Period;
use tidewell_model::time::{Doubt, Moment, Proven};
use tidewell_model::wave::WaveFate;
use tidewell_model::{Epoch, Leadership, Millis, Seq, UnixMs};

use super::rows::GraphRow;
use super::{Barrier, Batch, Deletion, Header, Notes, Secrets, Side, Stage, Stopwatch, format_2, whole};
use crate::executors::Lessee;

type OldStopwatch = (Leadership, Millis, UnixMs, Millis, Millis);

/// No clock gets to its moment, so the next leader goes on from its reading.
fn stopwatch((_, _, wall, reading, next): OldStopwatch) -> Stopwatch {
    let (read_at, batch) = (Moment { line: u32::MAX, ms: Millis::MAX }, Batch { last_timer: 0, held_by: 0 });
    Stopwatch { read_at, wall, reading, next, batch }
}

pub fn event(bytes: &[u8]) -> Option<Event> {
    let (id, seq, program, stream, payload, source, key, accepted_at, doubt, attempt, hops, reply_to) =
        whole(bytes)?;
    let (earlier, later, proven): (_, _, Proven) = doubt;
    let (doubt, moment) = (Doubt { earlier, later, proven, is_unanimous: false }, None);
    Some(Event {
        id,
        seq,
        program,
        stream,
        payload,
        source,
        key,
        accepted_at,
        doubt,
        moment,
        attempt,
        hops,
        reply_to,
    })
}

#[derive(Deserialize)]
struct OldHeader {
    seq: Seq,
    epoch: Epoch,
    lease: Option<Lessee>,
    last_wave: Option<WaveFate>,
    pending_events: u64,
    first_event: Seq,
    change_weight: u64,
    change_floor: Seq,
    derived_change: Seq,
    stale_count: u64,
    deriving_programs: u64,
    triggering_programs: u64,
    outbox_rows: u64,
    timers: u64,
    next_timer: Option<UnixMs>,
    requests: u64,
    request_floor: UnixMs,
    last_timer: u64,
    last_failure: u64,
    last_log: u64,
    age: Millis,
    periods: Option<(Period, Period)>,
    oldest_stamp: Option<Millis>,
    has_faults: bool,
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
    fn barrier(&self) -> Barrier {
        // What the upgrade itself changes must fire, though the last commit may have skipped triggers.
        if self.stale_count == 0 && self.derived_change == 0 && self.restoring.is_none() {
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
        let crossed_at = if any_mark_may_have_crossed { self.seq + 1 } else { self.muted_since };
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
    Some(Header {
        seq: old.seq,
        epoch: old.epoch,
        lease: old.lease,
        last_wave: old.last_wave,
        pending_events: old.pending_events,
        first_event: old.first_event,
        change_weight: old.change_weight,
        change_floor: old.change_floor,
        derived_change: old.derived_change,
        stale_count: format_2::stale_count(old.deriving_programs, old.stale_count),
        deriving_programs: old.deriving_programs,
        triggering_programs: old.triggering_programs,
        outbox_rows: old.outbox_rows,
        timers: old.timers,
        next_timer: old.next_timer,
        requests: old.requests,
        request_floor: old.request_floor,
        last_timer: old.last_timer,
        last_failure: old.last_failure,
        last_log: old.last_log,
        age: old.age,
        periods: old.periods,
        oldest_stamp: old.oldest_stamp,
        has_faults: old.has_faults,
        barrier: old.barrier(),
        rollback: old.rollback,
        era: old.era,
        inquired: old.inquired,
        secrets: old.secrets,
        restoring: old.restoring,
        is_in_use: old.is_in_use,
        vacant_until: old.vacant_until,
        listed_failures: old.listed_failures,
        has_had_gaps: false,
        derived_errors: old.derived_errors,
        failures_uncounted: old.failures_uncounted,
        deletion: old.deletion.map(Deletion::from),
        leapt: old.leapt,
        unsaved_growth: old.unsaved_growth,
        keys_forgotten: old.keys_forgotten,
        notes: if old.has_noted_writes
            || old.has_inherited
            || old.vouched_at != 0
            || old.followed == Followed::Joining
        {
            Notes::Spent
        } else {
            Notes::None
        },
        stopwatch: old.stopwatch.map(stopwatch),
        uses_timers: old.last_timer > 0,
        checks: [None; 2],
    })
}
