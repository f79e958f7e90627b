//! Signs that earlier stamps were too early, by so little that their witnesses let them pass: the node's own time steps
//! forward, or another machine's clock falls back. Either follows a short suspend that a clock has missed.
//! Each casts doubt only on the stamps since the last readings that ruled it out, and only as far as a witness lets pass.
//! As far as a step only makes up a lag that this node's stamps have recorded, it casts doubt only on other nodes' stamps.

use tidewell_model::cluster::Sighting;
use tidewell_model::time::{Bounds, Moment, Origin, Shortfall, Shortfalls};
use tidewell_model::{Doubt, Millis, UnixMs};

use super::SILENCE;

const JITTER: Origin = Doubt::JITTER as Origin;
/// Later than any origin.
const NONE_YET: Origin = Origin::MAX / 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Steps {
    pub shortfalls: Shortfalls,
    /// The earliest origin that a stamp has had since the last step, with the lag that it recorded.
    lowest: Origin,
    /// The same without the lag, which the node of the slow clock may not have known.
    lowest_of_others: Origin,
    /// Until then, a slow clock may have made stamps without a lag, and this node has not seen it fall back.
    has_seen_agreement: bool,
    /// What stamps go by, and when that last moved.
    origin: Origin,
    moved_at: Millis,
    /// The origin that other clocks have last borne out.
    checked: Origin,
    /// No stamp since those readings is earlier.
    unchecked_from: UnixMs,
}

/// The last reading of another machine's clock that left no fall open.
#[derive(Clone, Copy, Debug)]
pub(super) struct Baseline {
    pub clock: Bounds,
    pub after: Millis,
    /// By its own monotonic clock.
    pub given: Moment,
    /// How far the time that its node went by was surely behind this one's then.
    pub trail: Millis,
}

/// A larger error does not pass a witness.
fn small(error: i64) -> Option<Millis> {
    Millis::try_from(error).ok().filter(|it| (Doubt::JITTER + 1..=Doubt::TOLERANCE).contains(it))
}

impl Steps {
    pub fn new(origin: Origin) -> Self {
        Self {
            shortfalls: Shortfalls::default(),
            lowest: NONE_YET,
            lowest_of_others: NONE_YET,
            has_seen_agreement: false,
            origin,
            moved_at: 0,
            checked: Origin::MIN,
            unchecked_from: 0,
        }
    }

    /// Once stamps go by that origin, and have that lag.
    pub fn at(mut self, origin: Origin, lag: Millis, is_sure: bool, mono: Millis) -> Self {
        self.has_seen_agreement |= is_sure && lag == 0;
        let recorded = if self.has_seen_agreement { lag.min(Doubt::SLACK) } else { 0 };
        let (step, until) = (origin - self.lowest, mono.saturating_add_signed(origin));
        self.lowest = if step > JITTER { origin } else { self.lowest.min(origin + recorded as Origin) };
        let whole_step = origin - self.lowest_of_others;
        self.lowest_of_others = if whole_step > JITTER { origin } else { self.lowest_of_others.min(origin) };
        self.moved_at = if origin.abs_diff(self.origin) > Doubt::JITTER { mono } else { self.moved_at };
        (self.origin, self.unchecked_from) = (origin, self.unchecked_from.min(until));
        let own = small(step).unwrap_or(0);
        let whole = small(whole_step).unwrap_or(0).max(own);
        // The last reading may have been asked for during the suspend, so the first stamps after that precede it.
        let from = self.unchecked_from.saturating_sub(whole);
        for (by, is_foreign) in [(own, false), (whole - own, true)] {
            if by > 0 {
                self.shortfalls = self.shortfalls.and(Shortfall { from, until, by, is_foreign });
            }
        }
        self
    }

    /// If over `wrong` clocks were not ahead of the node's time, a right one was not, and no stamp was early until then.
    pub fn check(&mut self, clocks: &[Sighting], wrong: usize) {
        let origin = self.origin;
        // Most clocks may have gone back a little, and may return.
        if origin + JITTER < self.checked
            || clocks.iter().any(|it| small(it.clock.earliest - origin).is_some())
        {
            return;
        }
        let bears_out = |it: &&Sighting| it.after >= self.moved_at && it.clock.latest <= origin + JITTER;
        let mut moments = Vec::from_iter(clocks.iter().filter(bears_out).map(|it| it.after));
        moments.sort_unstable();
        if let Some(after) = moments.iter().rev().nth(wrong) {
            self.checked = origin;
            self.unchecked_from = self.unchecked_from.max(after.saturating_add_signed(origin - JITTER));
        }
    }

    /// Compares a reading of another machine's clock with an earlier one. Returns what the next is to be compared with.
    pub fn on_reading(&mut self, last: Baseline, new: Baseline, time: Origin, mono: Millis) -> Baseline {
        // One that was ahead has only been set right.
        let before = last.clock.earliest.min(time);
        let (least, mut most) = (before - new.clock.latest, before - new.clock.earliest);
        // A node sees its wall clock jump, and goes on by its monotonic one.
        if let Some(counted) = new.given.since(last.given) {
            most = most.min((mono - last.after) as Origin - counted as Origin);
        }
        if most <= JITTER || least > Doubt::TOLERANCE as Origin {
            return new;
        }
        // A question that has waited through a suspend gets an answer that fits the clock before it, and after.
        let Some(fall) = small(most).filter(|_| least > JITTER) else { return last };
        let slowest = new.clock.earliest.min(self.origin).max(time - Doubt::TOLERANCE as Origin);
        self.shortfalls = self.shortfalls.and(Shortfall {
            from: last.after.saturating_add_signed(slowest),
            // Its node goes by it until its own next question is answered.
            until: (mono + SILENCE).saturating_add_signed(time),
            by: fall + small(last.trail as i64).unwrap_or(0),
            is_foreign: true,
        });
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_that_this_node_has_recorded_is_still_allowed_for_in_other_nodes_stamps() {
        let agreed = Steps::new(10_000).at(10_000, 0, true, 0);
        let after = agreed.at(9_630, 370, true, 1_000).at(10_000, 0, true, 2_000);
        assert_eq!([true, false].map(|is_own| after.shortfalls.of(10_600, is_own)), [0, 370]);
    }

    #[test]
    fn a_step_covers_stamps_that_precede_the_last_reading_by_as_much() {
        let checked = Steps { unchecked_from: 10_800, ..Steps::new(10_000).at(10_000, 0, true, 0) };
        let after = checked.at(9_630, 370, true, 1_200).at(10_000, 0, true, 2_000);
        assert_eq!([10_429, 10_430].map(|stamp| after.shortfalls.of(stamp, false)), [0, 370]);
    }

    /// What is allowed for stamps from before and after a reading of 10,000, which these follow. Each has how far the
    /// machine's monotonic clock has stood still.
    fn allowed_after(readings: &[(Origin, Origin, Millis)]) -> [Millis; 2] {
        let reading = |(&(earliest, latest, stood), second): (&(Origin, Origin, Millis), Millis)| Baseline {
            clock: Bounds { earliest, latest },
            after: 5_000 * second,
            given: Moment { line: 1, ms: 5_000 * second - stood },
            trail: 0,
        };
        let mut steps = Steps::new(10_000);
        let readings = [(10_000, 10_000, 0)].iter().chain(readings).zip(1..).map(reading);
        readings.reduce(|last, new| steps.on_reading(last, new, 10_000, new.after));
        [13_000, 15_000].map(|stamp| steps.shortfalls.of(stamp, false))
    }

    #[test]
    fn readings_that_wait_through_a_suspend_hide_none_of_the_fall() {
        for wide in [&[][..], &[(9_200, 10_000, 800)], &[(9_200, 9_990, 800), (9_200, 9_400, 800)]] {
            assert_eq!(allowed_after(&[wide, &[(9_200, 9_200, 800); 2]].concat()), [0, 800], "{wide:?}");
        }
    }

    #[test]
    fn a_fall_that_no_witness_lets_pass_puts_no_stamp_in_doubt_however_its_readings_wait() {
        assert_eq!(allowed_after(&[9_500, 8_500, 7_700].map(|latest| (7_700, latest, 2_300))), [0, 0]);
    }

    #[test]
    fn a_wall_clock_that_falls_by_itself_puts_no_stamp_in_doubt() {
        assert_eq!(allowed_after(&[(9_200, 9_200, 0); 2]), [0, 0]);
    }
}
