//! When an event was accepted, in the light of what has become known since.
//!
//! A timer can wait for proof, but a cancel has to be judged. So a stamp stands unless some clock has contradicted it,
//! and then whatever doubt is left counts for the cancel.

use tidewell_model::event::Event;
use tidewell_model::time::Moment;
use tidewell_model::{Doubt, Millis, Now, Proven, UnixMs};

use super::held_timers::unless_moved;
use crate::format::TimeCheck;
use crate::format::rows::Stamp;
use crate::rules::Edit;

/// A clock that keeps jumping holds up no cancel for longer.
const PATIENCE: Millis = 10_000;

impl Edit<'_> {
    /// For an edit that stores a stamp. No later check could tell a next leader a missed suspend from an outage.
    pub(in crate::rules) fn call_referees(&mut self) {
        self.needs_referees |=
            (self.header.uses_timers || self.header.timers > 0) && self.setting.now.unchecked_from.is_some();
    }

    fn last_time_check(&self) -> Option<TimeCheck> {
        let now = self.setting.now;
        let moment = Moment { ms: now.checked_until()?, ..now.moment };
        Some(TimeCheck { moment, latest: (now.latest() + moment.ms).saturating_sub(now.moment.ms) })
    }

    /// Without it, a next leader could count the delays of the pending events only from their runs.
    pub(in crate::rules) fn record_time_check(&mut self) {
        let [newer, older] = self.header.checks;
        if self.header.pending_events == 0 || !self.header.uses_timers {
            self.header.checks = [None; 2];
        } else if let Some(check) = self.setting.now.unchecked_from.and(self.last_time_check()) {
            self.header.checks =
                [Some(check), newer.filter(|it| it.moment.line != check.moment.line).or(older)];
        }
    }

    /// `None` until enough clocks have been read after it.
    pub(super) fn latest_time_of(&self, stamp @ Stamp { at, doubt, moment }: Stamp) -> Option<UnixMs> {
        if moment.is_none() && !doubt.is_wide() {
            return Some(doubt.latest(at));
        }
        let by = |check: Option<TimeCheck>, moment: Option<Moment>| {
            Some(unless_moved(at, check?.latest.saturating_sub(check?.moment.since(moment?)?)))
        };
        let now = self.setting.now;
        let own_moment = Moment { ms: now.moment.ms - stamp.age(now).unwrap_or(0), ..now.moment };
        let recorded = self.header.checks.into_iter().find_map(|check| by(check, moment));
        recorded.or_else(|| by(self.last_time_check(), Some(own_moment)))
    }
}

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

    /// Whether it is worth waiting for the clocks that are being asked.
    pub(super) fn may_soon_prove_late(self, deadline: (Self, Millis), now: Now) -> bool {
        let at_the_latest = Self { at: self.bounds(now).1, doubt: Doubt::NONE, ..self };
        now.awaits_clocks
            && self.age(now).is_some_and(|age| age < PATIENCE)
            && !at_the_latest.is_within(deadline, now)
    }

    /// Whether it came no later than `delay` after `start`.
    pub(super) fn is_within(self, (start, delay): (Self, Millis), now: Now) -> bool {
        let by_stamps = self.bounds(now).0.saturating_sub(start.bounds(now).1);
        // One monotonic clock may have seen both, and is not misled by wall clocks.
        let counted = self.moment.zip(start.moment).and_then(|(end, start)| end.since(start));
        counted.filter(|it| it.abs_diff(by_stamps) > Doubt::TOLERANCE).unwrap_or(by_stamps) <= delay
    }
}
