//! Signs that earlier stamps were too early, by so little that their witnesses let them pass: the node's own time steps
//! forward, or another machine's clock falls back. Either follows a short suspend that a clock has missed.
//! Each casts doubt only on the stamps since the last readings that ruled it out.
//! As far as a step only makes up a lag that this node's stamps have recorded, it casts doubt only on other nodes' stamps.

use tidewell_model::cluster::Sighting;
use tidewell_model::time::{Origin, Shortfall, Shortfalls};
use tidewell_model::{Doubt, Millis, UnixMs};

const JITTER: Origin = Doubt::JITTER as Origin;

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

/// A larger error does not pass a witness.
fn small(error: i64) -> Option<Millis> {
    Millis::try_from(error).ok().filter(|it| (Doubt::JITTER + 1..=Doubt::TOLERANCE).contains(it))
}

impl Steps {
    pub fn new(origin: Origin) -> Self {
        Self {
            shortfalls: Shortfalls::default(),
            lowest: origin,
            lowest_of_others: origin,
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

    /// Two in a row of another machine's clock. At the first, its node's time was behind by `trail` already.
    pub fn on_readings(
        &mut self,
        (last, new): (Sighting, Sighting),
        trail: Millis,
        time: Origin,
        mono: Millis,
    ) {
        // One that was ahead has only been set right.
        let Some(fall) = small(last.clock.earliest.min(time) - new.clock.latest) else { return };
        let slowest = new.clock.earliest.min(self.origin).max(time - Doubt::TOLERANCE as Origin);
        self.shortfalls = self.shortfalls.and(Shortfall {
            from: last.after.saturating_add_signed(slowest),
            until: mono.saturating_add_signed(self.lowest),
            by: fall + small(trail as i64).unwrap_or(0),
            is_foreign: true,
        });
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

    #[test]
    #[should_panic(expected = "known issue: the fall is not seen")]
    fn known_issue_a_reading_that_waits_through_a_suspend_hides_the_fall() {
        let reading = |after, earliest, latest| Sighting {
            store: tidewell_model::NodeId(1),
            after,
            clock: tidewell_model::time::Bounds { earliest, latest },
        };
        let readings =
            [reading(0, 10_000, 10_000), reading(600, 9_200, 10_000), reading(1_400, 9_200, 9_200)];
        let mut steps = Steps::new(10_000);
        readings.windows(2).for_each(|pair| steps.on_readings((pair[0], pair[1]), 0, 10_000, 1_400));
        assert_eq!(steps.shortfalls.of(10_550, false), 800, "known issue: the fall is not seen");
    }
}
