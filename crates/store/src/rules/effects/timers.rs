//! Delayed sends. A timer is deleted by the write that puts its letter into the outbox, so it fires
//! once; and the header says when the next is due, so a new leader finds those that are overdue.
//!
//! Falling due takes a place in the sending program's order. If events are pending, a marker joins the
//! queue behind them as an event of that program, and the wave that finishes the marker fires the timer.
//! So an event ahead of the marker can still cancel it, however late it runs, and none behind it can. Markers may be
//! late, so the event must also have been accepted by the time that the timer was due.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewell_model::bounds::Access;
use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::Parcel;
use tidewell_model::{EventError, EventErrorCode, Json, Millis, Name, Seq, Text, UnixMs, mark};

use crate::format::rows::{
    DUE_TIMERS, Deadline, DueTimer, HELD, NamedTimer, ORPHANS, Orphans, TIMER_KEYS, TIMERS, Timer, TimerKey,
    timer_name,
};
use crate::format::{Span, decode, encoded_size, name_in, number_in, pair_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// How many timers a program's removal deletes, if they are small. Any others follow, and none of them fires meanwhile.
const CANCELLED_AT_ONCE: usize = 50_000;
/// A timer takes one from a tick's budget, and another for each of this many bytes.
pub const BYTES_PER_STEP: usize = 4_096;
/// What operators see as a marker's stream. No real stream can have this name.
const MARKER_STREAM: &str = "(timers)";

/// Each row's key, and its timer unless that is malformed.
type Found = Vec<(Vec<u8>, Option<Timer>)>;
type Taken = Vec<(TimerKey, Timer)>;
type TakenName = ((Name, (u8, Text)), Option<Deadline>);

impl Edit<'_, part::Timers> {
    /// It falls due once `delay` has surely passed since `cause` was accepted.
    pub(in crate::rules) fn set_timer(&mut self, cause: &Event, delay: Millis, timer: &Timer) -> Result<()> {
        if timer.key.is_some() {
            self.call_referees_for(cause)?;
        }
        *self.header.last_timer_mut() += 1;
        *self.header.timers_mut() += 1;
        let due = match self.latest_time_of(cause).filter(|_| self.setting.now.set_back == 0) {
            Some(began) => self.date(began.saturating_add(delay)),
            None => self.hold(cause, delay)?,
        };
        let start = self.stamp_of(cause).or_before_setback(self.setting.now);
        let timer_key @ (_, number) = (due, self.header.cold.schedule.last_timer);
        let deadline = Deadline { event: cause.seq, start, delay, cancel: None };
        let is_needed = timer.key.is_some() || self.tells_tenants_to(&timer.target);
        let named = NamedTimer { timer_key, deadline: is_needed.then_some(deadline) };
        self.put(&TIMERS, &timer_key, timer);
        self.put(&TIMER_KEYS, &(timer.sender.clone(), timer_name(timer.key.as_ref(), number)), &named);
        self.outbox().make_known_to(&timer.target)
    }

    /// Deletes the name that stands for this timer, and returns it with its deadline. `None` if none does, since it has
    /// been cancelled.
    pub(super) fn take_name(&mut self, timer_key: TimerKey, timer: &Timer) -> Result<Option<TakenName>> {
        for key in timer.key.iter().map(Some).chain([None]) {
            let name = (timer.sender.clone(), timer_name(key, timer_key.1));
            let own = match self.get(&TIMER_KEYS, &name) {
                Err(Problem::Malformed(_)) => Some(NamedTimer { timer_key, deadline: None }),
                named => named?.filter(|named| named.timer_key == timer_key),
            };
            if let Some(NamedTimer { deadline, .. }) = own {
                self.delete(&TIMER_KEYS, &name);
                return Ok(Some((name, deadline)));
            }
        }
        Ok(None)
    }

    pub(in crate::rules) fn cancel_timers_of(&mut self, program: &Name) -> Result<()> {
        let orphans = Orphans { last_timer: self.header.cold.schedule.last_timer, cursor: None };
        self.delete_orphans(program, orphans, &mut { CANCELLED_AT_ONCE })
    }

    /// What `budget` does not reach is left for [`Edit::fire_timers`].
    fn delete_orphans(&mut self, program: &Name, mut orphans: Orphans, budget: &mut usize) -> Result<()> {
        let (mut found, after) = (Vec::new(), orphans.cursor.take());
        self.stored.scan(
            &TIMER_KEYS,
            &Span::under(program).after(after.as_deref().as_ref()),
            |key, row| {
                found.push((key.to_vec(), decode::<NamedTimer>(row).map(|named| named.timer_key)));
                *budget = budget.saturating_sub(1);
                orphans.cursor = (*budget == 0).then(|| key.to_vec());
                Ok(*budget > 0)
            },
        )?;
        let read_before = self.gathered.read_bytes;
        for (name, timer_key) in found {
            if timer_key.is_none_or(|(_, number)| number <= orphans.last_timer) {
                self.delete_scanned(&TIMER_KEYS, &name);
                timer_key.map_or(Ok(()), |timer_key| self.delete_timer(timer_key))?;
            }
            if self.gathered.has_read_a_step() {
                orphans.cursor = Some(name);
                break;
            }
        }
        *budget = budget.saturating_sub((self.gathered.read_bytes - read_before) / BYTES_PER_STEP);
        if orphans.cursor.is_some() {
            self.put(&ORPHANS, program, &orphans);
            *self.cache.has_no_orphans_mut() = false;
            self.look_at_timers_by(self.setting.now.floor());
        } else {
            self.delete(&ORPHANS, program);
        }
        Ok(())
    }

    pub(super) fn date(&mut self, due: UnixMs) -> UnixMs {
        let due = due.min(HELD - 1);
        self.look_at_timers_by(due);
        due
    }

    pub(super) fn look_at_timers_by(&mut self, time: UnixMs) {
        *self.header.next_timer_mut() =
            Some(self.header.cold.schedule.next_timer.map_or(time, |next| next.min(time)));
    }

    /// For an operator, who knows a held timer by the date that it is listed with.
    pub(in crate::rules) fn cancel_timer_at(&mut self, listed @ (date, number): TimerKey) -> Result<Seq> {
        let held =
            self.header.cold.schedule.stopwatch.map(|it| (HELD.saturating_add(it.reading_at(date)), number));
        let timer_key =
            if self.stored.get(&TIMERS, &listed)?.is_some() { listed } else { held.unwrap_or(listed) };
        let gone =
            || Problem::not_found("the space has no such timer: it may have fallen due, or got a new date");
        let timer = self.stored.get(&TIMERS, &timer_key)?.ok_or_else(gone)?;
        if self.is_discarded(timer_key)? {
            return Err(gone());
        }
        self.take_name(timer_key, &timer)?;
        self.delete_timer(timer_key)?;
        if !self.is_orphaned(&timer)? {
            let error =
                EventError::new(EventErrorCode::Undeliverable, "an operator cancelled the delayed send");
            self.reply_for_timer(timer, error)?;
        }
        Ok(self.next_seq())
    }

    pub(super) fn delete_timer(&mut self, timer_key: TimerKey) -> Result<()> {
        // A malformed timer leaves its key behind when it goes, and one that is due goes with its marker.
        let row = absent_if_malformed(self.get(&TIMERS, &timer_key).map(Some))?;
        *self.gathered.read_bytes_mut() += encoded_size(&row);
        if !matches!(row, Some(None)) {
            self.delete(&TIMERS, &timer_key);
            self.count_deleted_timer();
        }
        Ok(())
    }

    pub(super) fn count_deleted_timer(&mut self) {
        *self.header.timers_mut() = self.header.cold.schedule.timers.saturating_sub(1);
        if self.header.cold.schedule.timers == 0 {
            (*self.header.next_timer_mut(), *self.header.stopwatch_mut()) = (None, None);
        }
    }

    /// Fires the timers that are due, and deletes those that are cancelled or of removed programs, as far as `budget` goes. Returns until when
    /// the next must wait, if its date has come but it can still be cancelled.
    pub fn fire_timers(&mut self, now: UnixMs, budget: &mut usize) -> Result<Option<UnixMs>> {
        let mut waits_until = None;
        if let Some(floor) = self.header.cold.schedule.next_timer {
            let (mut due, mut next) = self.find_timers(floor..=now, |_| true, budget)?;
            for (place, (key, timer)) in due.iter().enumerate() {
                let Some((timer_key, timer)) = pair_in(key).zip(timer.as_ref()) else { continue };
                waits_until = self.awaits_cancel(timer_key, timer, now)?;
                if waits_until.is_some() {
                    mark!("a timer waits for a cancel that may be in time");
                    next = Some(timer_key.0);
                    due.truncate(place);
                    break;
                }
            }
            let due = self.take_timers(due)?;
            *self.header.next_timer_mut() = next.filter(|&at| at < HELD);
            self.take_up(due, self.setting.now.wall)?;
        }
        self.delete_discarded_timers(budget)?;
        self.delete_all_orphans(budget).map(|()| waits_until)
    }

    fn delete_all_orphans(&mut self, budget: &mut usize) -> Result<()> {
        if self.cache.has_no_orphans {
            return Ok(());
        }
        let mut removed = Vec::new();
        self.stored.scan(&ORPHANS, &Span::all(), |key, row| {
            removed.extend(name_in(key).zip(decode(row)));
            Ok(true)
        })?;
        *self.cache.has_no_orphans_mut() = removed.is_empty();
        removed.into_iter().try_for_each(|(program, orphans)| self.delete_orphans(&program, orphans, budget))
    }

    /// The wanted timers that are due in that span, and when the next is due.
    pub(super) fn find_timers(
        &self,
        span: RangeInclusive<u64>,
        is_wanted: impl Fn(TimerKey) -> bool,
        budget: &mut usize,
    ) -> Result<(Found, Option<u64>)> {
        let (mut rows, mut next) = (Vec::new(), None);
        self.stored.scan(&TIMERS, &Span::all().from(span.start()), |key, row| {
            let is_past = number_in(key).is_some_and(|at| at > *span.end() || *budget == 0);
            if is_past || pair_in(key).is_some_and(|key| !is_wanted(key)) {
                next = next.or(number_in(key));
            } else {
                *budget = budget.saturating_sub(1 + row.len() / BYTES_PER_STEP);
                rows.push((key.to_vec(), TIMERS.decode(row).ok()));
            }
            Ok(!is_past)
        })?;
        Ok((rows, next))
    }

    /// Deletes their rows.
    pub(super) fn take_timers(&mut self, rows: Found) -> Result<Taken> {
        let mut taken = Vec::new();
        for (key, timer) in rows {
            self.delete_scanned(&TIMERS, &key);
            let Some(timer) = pair_in(&key).zip(timer) else {
                self.count_deleted_timer();
                self.outcomes().report_loss(TIMERS.kind)?;
                continue;
            };
            if self.is_discarded(timer.0)? {
                self.count_deleted_timer();
            } else {
                taken.push(timer);
            }
        }
        Ok(taken)
    }

    /// Fires them, or puts them behind a marker. `now` is by the clock that their keys go by.
    pub(super) fn take_up(&mut self, due: Taken, now: u64) -> Result<()> {
        let mut markers = BTreeMap::new();
        for (place, (timer_key, timer)) in (0..).zip(due) {
            self.counters.count_timer(now.saturating_sub(timer_key.0));
            if self.header.pending_events == 0 && self.header.cold.setup.deferral.is_none() {
                self.count_deleted_timer();
                let deadline = self.take_name(timer_key, &timer)?.and_then(|(_, deadline)| deadline);
                self.fire_timer(timer, deadline)?;
                continue;
            }
            if !markers.contains_key(&timer.sender) {
                let marker = match self.triggers().defer_marker(&timer.sender)? {
                    Some(seq) => seq,
                    None => self.queue_marker(&timer.sender, None)?,
                };
                markers.insert(timer.sender.clone(), marker);
            }
            self.put(&DUE_TIMERS, &(markers[&timer.sender], place), &DueTimer { timer_key, timer });
        }
        Ok(())
    }

    /// Returns the seq in its id, which its timers wait under. Those of a deferred marker, which was `given` one before, move
    /// to its place in the queue, since that is all that an unreadable row tells.
    pub(in crate::rules) fn queue_marker(&mut self, program: &Name, given: Option<Seq>) -> Result<Seq> {
        let marker = self.new_event(program.clone(), MARKER_STREAM.into(), Json::NULL, Source::Timers);
        let seq = match given {
            Some(given) if !self.move_due_timers(given, marker.seq)? => given,
            _ => marker.seq,
        };
        let id = EventId::Local { space: self.space().clone(), seq, leadership: self.setting.leadership };
        self.queue().accept(Event { id, ..marker }).map(|()| seq)
    }

    /// False if they stay, since none is stored or one is malformed.
    fn move_due_timers(&mut self, from: Seq, to: Seq) -> Result<bool> {
        let mut rows = Vec::new();
        self.stored.scan(&DUE_TIMERS, &Span::under(&from), |key, row| {
            rows.push(pair_in(key).zip(DUE_TIMERS.decode(row).ok()));
            Ok(true)
        })?;
        let rows: Vec<_> = Option::from_iter(rows).unwrap_or_default();
        for (key @ (_, place), due) in &rows {
            self.delete(&DUE_TIMERS, key);
            self.put(&DUE_TIMERS, &(to, *place), due);
        }
        Ok(!rows.is_empty())
    }

    /// Fires the timers behind this marker whose keys still name them.
    pub(in crate::rules) fn fire_due_timers(&mut self, marker: Seq) -> Result<()> {
        let mut due = Vec::new();
        self.stored.scan(&DUE_TIMERS, &Span::under(&marker), |key, row| {
            due.push((key.to_vec(), DUE_TIMERS.decode(row)));
            Ok(true)
        })?;
        for (key, row) in due {
            self.delete_scanned(&DUE_TIMERS, &key);
            let Ok(DueTimer { timer_key, timer }) = row else {
                self.count_deleted_timer();
                self.outcomes().report_loss(DUE_TIMERS.kind)?;
                continue;
            };
            match self.take_name(timer_key, &timer)? {
                Some((_, deadline)) => self.fire_timer(timer, deadline)?,
                None => mark!("a timer that is due is cancelled by an earlier event"),
            }
            self.count_deleted_timer();
        }
        Ok(())
    }

    /// Whether its program has been removed, even if another has taken the name since.
    pub(in crate::rules) fn is_orphaned(&mut self, timer: &Timer) -> Result<bool> {
        match self.program(&timer.sender) {
            Err(Problem::Malformed(_)) => Ok(false),
            row => Ok(row?.is_none_or(|row| row.since >= timer.set_at)),
        }
    }

    /// Tells its `replyTo` that it will not be sent.
    pub(in crate::rules) fn reply_for_timer(&mut self, timer: Timer, error: EventError) -> Result<()> {
        let Some(to) = timer.letter.reply_to else { return Ok(()) };
        self.inbox().accept_reply(Hops::AFTER_A_DELAY, timer.cause, timer.sender, to, &Err(Box::new(error)))
    }

    pub(super) fn fire_timer(&mut self, timer: Timer, deadline: Option<Deadline>) -> Result<()> {
        if self.is_orphaned(&timer)? {
            return Ok(());
        }
        if let Some(Deadline { start, delay, cancel: Some(cancel), .. }) = deadline {
            match cancel.is_within(delay, start) {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => return self.failures().list_undecided(timer),
            }
        }
        let row = absent_if_malformed(self.program(&timer.sender))?;
        if let Some(can) = row.and_then(|row| row.program.bounds.can.clone())
            && let Err(lack) =
                can.check(self.space(), &timer.sender, Access::Send(&timer.target, &timer.letter))
        {
            return self.failures().fail_timer(timer, lack.into());
        }
        if timer.letter.tenant.is_none()
            && let Some(error) = self.outbox().outlived(&timer.target, |it| timer.set_at <= it.seq)?
        {
            return self.failures().fail_timer(timer, error);
        }
        let Timer { sender, target, letter, cause, .. } = timer;
        mark!("a timer fires");
        // Without a deadline it is from before version 5, and so older than any deletion that has a date.
        let date = deadline.map_or(0, |it| it.start.doubt.latest(it.start.at));
        let parcel = self.dated(&target, Parcel::Letter { sender, attempt: 1, letter }, date);
        self.outbox().send(&target, Hops::AFTER_A_DELAY, cause, parcel)?;
        Ok(())
    }
}
