//! A cancel counts if its event precedes the timer's marker, and its stamp is not after the timer's date.
//!
//! A stamp may stand for a span: if a clock has suggested that it was too early, if only two clocks have witnessed it where
//! two may be wrong, if most clocks had gone back and may have returned, or if a release up to 0.5.0 made it while clocks
//! disagreed. The timer waits until no cancel can be in time. One that the span leaves open is never guessed: its timer is
//! listed as a failure when it falls due.

use tidewell_model::event::Event;
use tidewell_model::{Doubt, Millis, Now, Proven, Text, UnixMs};

use crate::format::rows::{Deadline, NamedTimer, Stamp, TIMER_KEYS, Timer, TimerKey, timer_name};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl Stamp {
    /// For the start of a timer. Clocks that have gone back may return before the cancel comes.
    pub(super) fn or_before_setback(self, now: Now) -> Self {
        let ((earliest, latest), at) = (self.bounds(), self.at);
        let step = (at.min(now.wall) + now.set_back).saturating_sub(at);
        let doubt = Doubt { earlier: at - earliest, later: latest - at + step, ..Doubt::NONE };
        if step == 0 { self } else { Self { doubt, follows_setback: earliest == latest, ..self } }
    }

    /// By the clocks as they were at a later stamp, if this node can tell whether they had returned by then.
    fn seen_from(self, later: UnixMs, now: Now) -> Self {
        let step = if self.follows_setback { self.doubt.later } else { return self };
        let has_returned = |time: UnixMs| time + Doubt::TOLERANCE >= self.at + step;
        let regained = if has_returned(now.returned_at) {
            Some(if later + step / 2 >= now.returned_at { step } else { 0 })
        } else if now.set_back > 0 {
            (now.set_back + Doubt::TOLERANCE >= step).then_some(0)
        } else {
            (!has_returned(later)).then_some(0)
        };
        regained.map_or(self, |it| Self { at: self.at + it, doubt: Doubt { later: 0, ..self.doubt }, ..self })
    }

    /// How far a clock that may have been the right one was ahead of it.
    fn lag(self) -> Millis {
        if self.doubt.is_wide() { 0 } else { self.doubt.later }
    }

    /// For a cancel that is open, so that it stays so whoever judges it again.
    fn at_any_time(self) -> Self {
        Self { doubt: Doubt { earlier: Millis::MAX, later: Millis::MAX, ..Doubt::NONE }, ..self }
    }

    /// The earliest and the latest time that it can have had.
    fn bounds(self) -> (UnixMs, UnixMs) {
        let Self { at, doubt, .. } = self;
        if doubt.is_disputed() { (doubt.earliest(at), doubt.latest(at)) } else { (at, at) }
    }

    /// Whether it is no later than `delay` after `start`. `None` if their spans leave that open.
    pub(super) fn is_within(self, delay: Millis, start: Self) -> Option<bool> {
        // Format 3 kept no moment, and accepted an event at an unknown time only if it was in time for all timers.
        let precedes_all_dates = self.doubt.proven == Proven::Neither && self.moment.is_none();
        let (from, to) = (start.bounds(), self.bounds());
        if precedes_all_dates || to.1.saturating_sub(from.0) <= delay {
            Some(true)
        } else {
            (to.0.saturating_sub(from.1) > delay).then_some(false)
        }
    }
}

impl Edit<'_, part::Timers> {
    /// By how much a delay may seem longer than it was, if it began at that stamp and ends at one with that lag.
    fn gain_since(&self, start: Stamp, lag_at_the_end: Millis) -> Millis {
        let (shortfalls, is_own) = (self.setting.now.shortfalls, start.at > self.setting.led_since);
        // Then both stamps are by the same slow clock.
        let has_run_evenly =
            is_own && shortfalls.of(start.at, false) == 0 && lag_at_the_end + Doubt::JITTER >= start.lag();
        let learnt = shortfalls.of(start.at, is_own).max(self.setting.early_stamps.of(start.at));
        (learnt + if has_run_evenly { 0 } else { start.lag() }).min(Doubt::TOLERANCE)
    }

    /// For a timer whose date has come: until when a cancel may still be in time, if that is after `now`.
    pub(super) fn awaits_cancel(
        &mut self,
        timer_key: TimerKey,
        timer: &Timer,
        now: UnixMs,
    ) -> Result<Option<UnixMs>> {
        let Some(key) = &timer.key else { return Ok(None) };
        let name = (timer.sender.clone(), timer_name(Some(key), 0));
        let named = absent_if_malformed(self.get(&TIMER_KEYS, &name))?.filter(|it| it.timer_key == timer_key);
        let Some(Deadline { start, delay, .. }) = named.and_then(|it| it.deadline) else { return Ok(None) };
        let due = start.at.saturating_add(delay);
        let end = due.saturating_add(self.gain_since(start, 0));
        Ok((due..end).contains(&now).then_some(end))
    }

    /// Frees the key. Unless `cause` was in time, the timer goes on under its number.
    pub(in crate::rules) fn cancel_timer(&mut self, cause: &Event, key: &Text) -> Result<()> {
        if self.header.cold.schedule.timers == 0 {
            return Ok(());
        }
        let name = (cause.program.clone(), timer_name(Some(key), 0));
        let Some(NamedTimer { timer_key, deadline }) = absent_if_malformed(self.get(&TIMER_KEYS, &name))?
        else {
            return Ok(());
        };
        self.delete(&TIMER_KEYS, &name);
        self.call_referees_for(cause)?;
        let date = Stamp { at: timer_key.0, doubt: Doubt::NONE, moment: None, follows_setback: false };
        let deadline = deadline.unwrap_or(Deadline { event: 0, start: date, delay: 0, cancel: None });
        let cancel = self.stamp_of(cause);
        let start = deadline.start.seen_from(cancel.at, self.setting.now);
        let longest = deadline.delay.saturating_add(self.gain_since(deadline.start, cancel.lag()));
        let is_in_time = cancel
            .is_within(deadline.delay, start)
            .filter(|&it| cancel.is_within(longest, start) == Some(it));
        if deadline.event == cause.seq || is_in_time == Some(true) {
            return self.discard_timer(timer_key);
        }
        let deadline =
            Some(Deadline { cancel: is_in_time.is_none().then_some(cancel.at_any_time()), ..deadline });
        self.put(&TIMER_KEYS, &(name.0, timer_name(None, timer_key.1)), &NamedTimer { timer_key, deadline });
        Ok(())
    }
}
