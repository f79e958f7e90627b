//! The fields with which the headers of formats 2 and 3 begin. Format 1 had nearly the same.

use serde::Deserialize;
use tidewell_model::storage::Period;
use tidewell_model::wave::WaveFate;
use tidewell_model::{Epoch, Millis, Seq, UnixMs};

use super::format_2;
use crate::executors::Lessee;
use crate::format::header::{ExpiryPart, HttpPart, SchedulePart, SetupPart, TroublePart};
use crate::format::{ColdParts, Header, HotPart};

/// The numbers that all three formats had in one run. [`Header::from`] names them.
pub type OldCounts = ([u64; 10], Option<UnixMs>, [u64; 6]);

#[derive(Clone, Copy, Deserialize)]
#[cfg_attr(test, derive(Default, serde::Serialize))]
pub struct HeaderStart {
    pub lease: (Seq, Epoch, Option<Lessee>, Option<WaveFate>),
    pub counts: OldCounts,
    pub periods: Option<(Period, Period)>,
    pub oldest_stamp: Option<Millis>,
    pub has_faults: bool,
}

impl HeaderStart {
    /// As its own release saw it.
    pub fn derived_values_were_current(&self) -> bool {
        let [_, _, _, _, derived_change, stale_count, ..] = self.counts.0;
        derived_change == 0 && stale_count == 0
    }
}

impl From<HeaderStart> for Header {
    fn from(HeaderStart { lease, counts, periods, oldest_stamp, has_faults }: HeaderStart) -> Self {
        let ((seq, epoch, lease, last_wave), (counts, next_timer, more)) = (lease, counts);
        let [pending_events, first_event, change_weight, change_floor, derived_change, counts @ ..] = counts;
        let [stale_count, deriving_programs, triggering_programs, outbox_rows, timers] = counts;
        let [requests, request_floor, last_timer, last_failure, last_log, age] = more;
        let stale_count = format_2::stale_count(deriving_programs, stale_count);
        let hot = HotPart {
            seq,
            epoch,
            lease,
            last_wave,
            pending_events,
            first_event,
            change_weight,
            change_floor,
            derived_change,
            stale_count,
            outbox_rows,
            last_log,
            age,
            ..Default::default()
        };
        let cold = ColdParts {
            usage: Default::default(),
            life: Default::default(),
            setup: SetupPart { deriving_programs, triggering_programs, has_faults, ..Default::default() },
            expiry: ExpiryPart { periods, oldest_stamp, ..Default::default() },
            schedule: SchedulePart { timers, next_timer, last_timer, ..Default::default() },
            http: HttpPart { requests, request_floor },
            trouble: TroublePart { last_failure, ..Default::default() },
        };
        Self::new(hot, cold)
    }
}
