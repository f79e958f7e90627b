//! When an event was accepted, in the light of what has become known since.

use tidewell_model::event::Event;
use tidewell_model::time::Moment;
use tidewell_model::{Doubt, Millis, Now, Proven, UnixMs};

use super::held_timers::unless_moved;
use crate::format::TimeCheck;
use crate::format::rows::Stamp;
use crate::rules::Edit;

impl Edit<'_> {
    /// Without referees only two clocks have agreed with it.
    pub(super) fn stamp_of(&self, event: &Event) -> Stamp {
        let stamp =
            Stamp { at: event.accepted_at, doubt: event.doubt, moment: event.moment, is_suspect: false };
        if self.had_referees(event) {
            self.inherited(stamp)
        } else {
            self.doubted_if_before(stamp, self.setting.now.disputed_at)
        }
    }

    /// Referees may all have missed a suspend too, and a leader that is lost before its next comparison never learns of it.
    pub(super) fn inherited(&self, stamp: Stamp) -> Stamp {
        let is_unchecked =
            stamp.moment.is_some() && stamp.age(self.setting.now).is_none() && !stamp.is_suspect;
        if is_unchecked { self.doubted_if_before(stamp, self.setting.now.fell_behind_at) } else { stamp }
    }

    /// If it is older than a sign of wrong clocks, it may be as late as the first check after it, or else as this edit.
    fn doubted_if_before(&self, stamp: Stamp, sign_at: UnixMs) -> Stamp {
        let now = self.setting.now;
        if now.unchecked_from.is_none() || sign_at <= stamp.at {
            return stamp;
        }
        let by_this_edit = now.latest().saturating_sub(stamp.age(now).unwrap_or(0));
        let (latest, bounds) = (self.latest_time_of(stamp).unwrap_or(by_this_edit), stamp.bounds(now));
        if latest > bounds.1 + Doubt::TOLERANCE {
            Stamp { is_suspect: true, ..stamp.between((bounds.0, latest)).for_good(now) }
        } else {
            stamp
        }
    }

    fn had_referees(&self, event: &Event) -> bool {
        self.header.cold.schedule.refereed_from.is_some_and(|seq| seq < event.seq)
    }

    /// For a run that sets or cancels a timer with a key.
    pub(super) fn call_referees_for(&mut self, cause: &Event) {
        if !self.had_referees(cause) {
            self.header.cold.schedule.refereed_from =
                self.header.cold.schedule.refereed_from.or(Some(self.header.seq));
            self.call_referees();
        }
    }

    /// For an edit that stores a stamp. No later check could tell a next leader a missed suspend from an outage.
    pub(in crate::rules) fn call_referees(&mut self) {
        self.needs_referees |=
            self.header.cold.schedule.refereed_from.is_some() && self.setting.now.unchecked_from.is_some();
    }

    fn last_time_check(&self) -> Option<TimeCheck> {
        let now = self.setting.now;
        let moment = Moment { ms: now.checked_until()?, ..now.moment };
        Some(TimeCheck { moment, latest: (now.latest() + moment.ms).saturating_sub(now.moment.ms) })
    }

    /// Without it, a next leader could count the delays of the pending events only from their runs.
    pub(in crate::rules) fn record_time_check(&mut self) {
        let [newer, older] = self.header.checks;
        if self.header.pending_events == 0 {
            self.header.checks = [None; 2];
        } else if let Some(check) = self.setting.now.unchecked_from.and(self.last_time_check()) {
            self.header.checks =
                [Some(check), newer.filter(|it| it.moment.line != check.moment.line).or(older)];
        }
    }

    /// `None` until enough clocks have been read after it.
    pub(super) fn latest_time_of(&self, stamp @ Stamp { at, doubt, moment, .. }: Stamp) -> Option<UnixMs> {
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
    pub(in crate::rules) fn at(now: Now) -> Self {
        Self { at: now.wall, doubt: now.doubt, moment: now.unchecked_moment(), is_suspect: false }
    }

    pub(super) fn exactly(at: UnixMs) -> Self {
        Self { at, doubt: Doubt::NONE, moment: None, is_suspect: false }
    }

    /// The least time that has passed since, if the same monotonic clock is still at hand.
    pub(super) fn age(self, now: Now) -> Option<Millis> {
        now.moment.since(self.moment?)
    }

    /// Its time by that clock, if the time is known now. It is too late by any suspend that was missed since.
    pub(super) fn reread(self, now: Now) -> Option<UnixMs> {
        self.age(now).filter(|_| !now.doubt.is_wide()).map(|age| now.wall.saturating_sub(age))
    }

    /// All clocks that agreed with it may be wrong, and this process will learn whether they were.
    pub(super) fn awaits_check(self, now: Now) -> bool {
        now.unchecked_from.is_some()
            && self.age(now).is_some()
            && self.moment.map(|it| it.ms) > now.checked_until()
    }

    /// Format 3 kept no moment, and accepted an event at an unknown time only if it was in time for all timers.
    pub(super) fn precedes_all_dates(self) -> bool {
        self.doubt.proven == Proven::Neither && self.moment.is_none()
    }

    /// The earliest and the latest time that it can have had, if any clock that has checked it is right.
    pub(super) fn bounds(self, now: Now) -> (UnixMs, UnixMs) {
        let Self { at, doubt, .. } = self;
        let is_disputed = doubt.is_wide() && !doubt.is_unanimous;
        let (earliest, latest) = if is_disputed { (doubt.earliest(at), doubt.latest(at)) } else { (at, at) };
        let was_shown = |time: UnixMs| {
            time <= earliest + Doubt::SLACK
                || time.abs_diff(at).min(time.abs_diff(latest)) <= Doubt::TOLERANCE
        };
        match self.reread(now) {
            // After a suspend it fits a clock only by chance.
            Some(time) if is_disputed && self.moment.map(|it| it.ms) <= now.stood_still_by => {
                (earliest.min(time), time)
            }
            Some(time) if time.abs_diff(at) <= if is_disputed { Doubt::JITTER } else { Doubt::TOLERANCE } => {
                (at, at)
            }
            Some(time) if was_shown(time) => (time, time),
            // No clock showed that time, so the leader has missed a suspend, either before the event or after it.
            Some(time) => (earliest, time),
            None if doubt.proven == Proven::Neither && earliest > now.latest() + Doubt::TOLERANCE => {
                (0, latest)
            }
            None => (earliest, latest),
        }
    }

    fn between(self, (earliest, latest): (UnixMs, UnixMs)) -> Self {
        Self { at: latest, doubt: Doubt { earlier: latest.saturating_sub(earliest), ..Doubt::NONE }, ..self }
    }

    /// The clocks may have been right before they went back.
    pub(super) fn or_before_setback(self, now: Now) -> Self {
        let (earliest, latest) = self.bounds(now);
        self.between((earliest, latest.max(latest.min(now.wall) + now.set_back)))
    }

    /// It will not be read again.
    fn for_good(self, now: Now) -> Self {
        Self { moment: self.moment.filter(|_| self.age(now).is_none()), ..self }
    }

    pub(super) fn no_later_than(self, time: UnixMs, now: Now) -> Self {
        let (earliest, latest) = self.bounds(now);
        if latest <= time + Doubt::TOLERANCE { self } else { self.between((earliest, time)) }
    }

    /// As a check has left it, which no later suspend changes.
    pub(super) fn settled(self, latest: UnixMs, now: Now) -> Self {
        self.between(self.no_later_than(latest, now).bounds(now)).for_good(now)
    }
}
