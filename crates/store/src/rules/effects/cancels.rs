//! A cancel counts if its event precedes the timer's marker, and its stamp is not after the timer's date.
//!
//! If any clock has suggested that the timer's stamp was too early, the timer waits for that much longer, and can be cancelled
//! meanwhile. So a timely cancel wins beside a slow clock, and a late one loses while all clocks agree.
//!
//! A stamp may stand for a span: if only two clocks have witnessed it where two may be wrong, if most clocks had gone back
//! and may have returned, or if a release up to 0.5.0 made it while clocks disagreed. A cancel that this leaves open is
//! never guessed. Its timer is listed as a failure when it falls due.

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
    /// By how much a delay that began at that stamp may seem longer than it was.
    fn gain_since(&self, start: Stamp) -> Millis {
        let lag = if start.doubt.is_wide() { 0 } else { start.doubt.later };
        lag + self.setting.now.shortfalls.of(start.at, start.at > self.setting.led_since)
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
        let end = due.saturating_add(self.gain_since(start));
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
        let delay = deadline.delay.saturating_add(self.gain_since(deadline.start));
        let is_in_time = cancel.is_within(delay, deadline.start.seen_from(cancel.at, self.setting.now));
        if deadline.event == cause.seq || is_in_time == Some(true) {
            return self.delete_timer(timer_key);
        }
        let deadline = Some(Deadline { cancel: is_in_time.is_none().then_some(cancel), ..deadline });
        self.put(&TIMER_KEYS, &(name.0, timer_name(None, timer_key.1)), &NamedTimer { timer_key, deadline });
        Ok(())
    }
}
