//! When an event was accepted, in the light of what has become known since.
//!
//! A timer can wait for proof, but a cancel has to be judged. So a stamp stands unless some clock has contradicted it,
//! and then whatever doubt is left counts for the cancel.

use tidewell_model::event::Event;
use tidewell_model::{Doubt, Millis, Now, Proven, UnixMs};

use crate::format::rows::Stamp;

impl Stamp {
    pub(super) fn of(event: &Event) -> Self {
        Self { at: event.accepted_at, doubt: event.doubt, moment: event.moment }
    }

    pub(super) fn exactly(at: UnixMs) -> Self {
        Self { at, doubt: Doubt::NONE, moment: None }
    }

    /// The least time that has passed since, if the same monotonic clock is still at hand.
    pub(super) fn age(self, now: Now) -> Option<Millis> {
        now.moment.since(self.moment?)
    }

    /// The earliest and the latest time that there is reason to take it for.
    pub(super) fn bounds(self, now: Now) -> (UnixMs, UnixMs) {
        let Self { at, doubt, moment } = self;
        let (earliest, latest) =
            if doubt.is_unanimous { (at, at) } else { (doubt.earliest(at), doubt.latest(at)) };
        match self.age(now).filter(|_| !now.doubt.is_wide()).map(|age| now.wall.saturating_sub(age)) {
            Some(time) if time.abs_diff(at) <= Doubt::TOLERANCE => (at, at),
            Some(time) if time <= latest + Doubt::TOLERANCE => (time, time),
            // The leader has missed a suspend, either before the event or after it.
            Some(time) => (earliest, time),
            // It was accepted only because it is in time for all timers. Without a moment, it is of format 3.
            None if doubt.proven == Proven::Neither
                && (moment.is_none() || earliest > now.latest() + Doubt::TOLERANCE) =>
            {
                (0, latest)
            }
            None => (earliest, latest),
        }
    }

    /// Whether it came no later than `delay` after `start`.
    pub(super) fn is_within(self, (start, delay): (Self, Millis), now: Now) -> bool {
        let by_stamps = self.bounds(now).0.saturating_sub(start.bounds(now).1);
        // One monotonic clock may have seen both, and is not misled by wall clocks.
        let counted = self.moment.zip(start.moment).and_then(|(end, start)| end.since(start));
        counted.filter(|it| it.abs_diff(by_stamps) > Doubt::TOLERANCE).unwrap_or(by_stamps) <= delay
    }
}
