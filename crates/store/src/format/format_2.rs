//! The layouts of format 2 that have changed since.

use serde::Deserialize;
use tidewell_model::backup::Restoring;
use tidewell_model::storage::Period;
use tidewell_model::wave::{ALL_STALE, WaveFate};
use tidewell_model::{Epoch, Leadership, Millis, Seq, UnixMs};

use super::format_3::OldDeletion;
use super::rows::Size;
use super::{Barrier, Deletion, Header, Secrets, Side, whole};
use crate::executors::Lessee;

#[derive(Deserialize)]
#[cfg_attr(test, derive(Default, serde::Serialize))]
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
    skips_triggers: bool,
    rollback: Option<(UnixMs, Leadership)>,
    secrets: Secrets,
    restoring: Option<u64>,
    is_in_use: bool,
    listed_failures: u64,
    derived_errors: u64,
    failures_uncounted: bool,
    deletion: Option<OldDeletion>,
}

/// Earlier releases computed some programs wrongly, so a space's next executor computes all its values and indexes anew.
pub fn stale_count(deriving_programs: u64, marked: u64) -> u64 {
    if deriving_programs > 0 { ALL_STALE } else { marked }
}

pub fn header(bytes: &[u8]) -> Option<Header> {
    let old: OldHeader = whole(bytes)?;
    // The flag outlasted the changes that it was for.
    let was_importing = old.skips_triggers && (old.derived_change > 0 || old.stale_count > 0);
    let header = Header {
        seq: old.seq,
        epoch: old.epoch,
        lease: old.lease,
        last_wave: old.last_wave,
        pending_events: old.pending_events,
        first_event: old.first_event,
        change_weight: old.change_weight,
        change_floor: old.change_floor,
        derived_change: old.derived_change,
        stale_count: stale_count(old.deriving_programs, old.stale_count),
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
        barrier: match was_importing {
            true => Barrier::default().after(Side::Unknown, old.seq),
            false => Barrier { is_closed: true, ..Barrier::default() },
        },
        rollback: old.rollback,
        era: Default::default(),
        inquired: Some(Default::default()),
        secrets: old.secrets,
        restoring: old.restoring.map(Restoring::Begun),
        is_in_use: old.is_in_use,
        vacant_until: 0,
        listed_failures: old.listed_failures,
        derived_errors: old.derived_errors,
        failures_uncounted: old.failures_uncounted,
        deletion: old.deletion.map(Deletion::from),
        ..Header::default()
    };
    // So its leader looks, and keeps their key before the cluster's secret can be lost.
    Some(if header.may_have_fingerprints() { Header { secrets: Secrets::Unknown, ..header } } else { header })
}

pub fn size(bytes: &[u8]) -> Option<Size> {
    whole(bytes).map(|(counted, written)| Size { counted, written, outbox: 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrected_values_fire_triggers_unless_an_import_was_still_being_derived() {
        let followed = |skips_triggers, derived_change, stale_count| {
            let old = OldHeader { skips_triggers, derived_change, stale_count, ..OldHeader::default() };
            let old = OldHeader { deriving_programs: 1, triggering_programs: 1, ..old };
            header(&postcard::to_stdvec(&old).unwrap()).unwrap().barrier().side
        };
        assert_eq!([followed(true, 0, 0), followed(false, 0, 0), followed(false, 9, 0)], [Side::Firing; 3]);
        assert_eq!([followed(true, 9, 0), followed(true, 0, 1)], [Side::Unknown; 2]);
        assert_eq!(followed(true, 0, ALL_STALE), Side::Unknown);
    }
}
