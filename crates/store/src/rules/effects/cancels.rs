//! Whether a cancel came in time. It is never guessed.
//!
//! One that the stamps leave open frees its key and lets its run commit. Only its timer waits, as a held one that never
//! falls due, until the time is known from clocks that were read since. If even that settles nothing, nothing ever will,
//! so the send is listed as a failure.

use tidewell_model::event::Event;
use tidewell_model::{Doubt, Millis, Now, Proven, Text, mark};

use crate::format::rows::{Deadline, HELD, NamedTimer, OPEN, Stamp, TIMER_KEYS, TIMERS, Timer, timer_name};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timeliness {
    InTime,
    Late,
    Open,
}

impl Deadline {
    fn judge(self, cancel: Stamp, now: Now) -> Timeliness {
        let (least, most) = self.start.time_until(cancel, now);
        if least > self.delay {
            Timeliness::Late
        } else if most <= self.delay && !cancel.awaits_check(now) {
            Timeliness::InTime
        } else {
            Timeliness::Open
        }
    }
}

impl Stamp {
    /// The least and the most that can have passed between the two.
    fn time_until(self, end: Self, now: Now) -> (Millis, Millis) {
        let (from, to) = (self.bounds(now), end.bounds(now));
        let (least, most) = (to.0.saturating_sub(from.1), to.1.saturating_sub(from.0));
        // One monotonic clock may have seen both. It never runs fast, but it may have missed a suspend.
        let counted = end.moment.zip(self.moment).and_then(|(end, start)| end.since(start));
        let Some(counted) = counted else { return (least, most) };
        let fits = |from: Millis, to: Millis| from.saturating_add(counted).abs_diff(to) <= Doubt::TOLERANCE;
        // The early end of a doubt that is not proven may be from before such a suspend.
        let is_comparable = !self.is_suspect
            && self.reread(now).is_none()
            && (end.doubt.proven == Proven::Both || !end.doubt.is_disputed());
        if least == most && fits(0, most) {
            (least, most)
        } else if is_comparable && fits(from.0, to.0) && fits(from.1, to.1) {
            // Whichever end of the doubt is right, it has moved by as much. Moments may have stood still for a slower clock.
            let shown =
                [(from.0, to.0), (self.at, end.at), (from.1, to.1)].map(|(from, to)| to.saturating_sub(from));
            let passed = counted.max(shown.into_iter().fold(Millis::MAX, Millis::min));
            (passed, passed)
        } else {
            (if self.awaits_check(now) { counted } else { least.max(counted) }, most.max(counted))
        }
    }
}

impl Edit<'_> {
    /// Frees the key. Unless `cause` was surely in time, the timer goes on under its number.
    pub(in crate::rules) fn cancel_timer(&mut self, cause: &Event, key: &Text) -> Result<()> {
        if self.header.cold.schedule.timers == 0 {
            return Ok(());
        }
        let (name, cancel) = ((cause.program.clone(), timer_name(Some(key), 0)), self.stamp_of(cause));
        let Some(NamedTimer { timer_key, deadline }) = absent_if_malformed(self.get(&TIMER_KEYS, &name))?
        else {
            return Ok(());
        };
        self.delete(&TIMER_KEYS, &name);
        self.call_referees_for(cause);
        let at_its_date = Deadline { event: 0, start: Stamp::exactly(timer_key.0), delay: 0, cancel: None };
        let deadline = deadline.map_or(at_its_date, |it| self.reviewed(it));
        let timeliness = deadline.judge(cancel, self.setting.now);
        if deadline.event == cause.seq || cancel.precedes_all_dates() || timeliness == Timeliness::InTime {
            return self.delete_timer(timer_key);
        }
        let deadline = Deadline { cancel: (timeliness == Timeliness::Open).then_some(cancel), ..deadline };
        // One that is due has no row, and is set aside when its marker is finished.
        if deadline.cancel.is_some()
            && let Some(timer) = absent_if_malformed(self.get(&TIMERS, &timer_key))?
        {
            self.delete(&TIMERS, &timer_key);
            self.set_aside(&timer, deadline);
        } else {
            self.put(
                &TIMER_KEYS,
                &(name.0, timer_name(None, timer_key.1)),
                &NamedTimer { timer_key, deadline: Some(deadline) },
            );
        }
        Ok(())
    }

    pub(super) fn reviewed(&self, deadline @ Deadline { start, cancel, .. }: Deadline) -> Deadline {
        Deadline { start: self.inherited(start), cancel: cancel.map(|it| self.inherited(it)), ..deadline }
    }

    /// Its new number puts it among the timers that no clock has yet been read after.
    pub(super) fn set_aside(&mut self, timer: &Timer, deadline: Deadline) {
        mark!("a cancel waits for the time to be known");
        self.header.cold.schedule.last_timer += 1;
        let date = deadline.start.at.saturating_add(deadline.delay).min(HELD - 1);
        let timer_key @ (_, number) =
            (self.hold_until(OPEN - HELD + date), self.header.cold.schedule.last_timer);
        let named = NamedTimer { timer_key, deadline: Some(deadline) };
        self.put(&TIMERS, &timer_key, timer);
        self.put(&TIMER_KEYS, &(timer.sender.clone(), timer_name(None, number)), &named);
    }

    /// For a timer that was set aside, once the time is known.
    pub(super) fn settle_cancel(&mut self, timer: Timer, deadline: Option<Deadline>) -> Result<()> {
        let now = self.setting.now;
        self.count_deleted_timer();
        let deadline = deadline.map(|it| self.reviewed(it));
        match deadline.and_then(|it| Some(it.judge(it.cancel?.no_later_than(now.latest(), now), now))) {
            Some(Timeliness::InTime) => {}
            Some(Timeliness::Late) => self.fire_timer(timer, deadline)?,
            Some(Timeliness::Open) | None => self.list_undecided(timer)?,
        }
        Ok(())
    }
}
