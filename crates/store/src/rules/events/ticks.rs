//! Programs' schedules. Each has one row, for its next tick. The write that accepts the tick's event also moves that row on,
//! so a tick is one event, and nothing that its handler does can end the schedule.

use std::ops::Range;

use tidewell_model::event::Source;
use tidewell_model::limits::UPGRADED_SCHEDULES;
use tidewell_model::schedule::Schedule;
use tidewell_model::{Doubt, ErrorCode, Json, Millis, Name, Seq, UnixMs, mark};

use crate::format::rows::{NextTick, TICK_KEYS, TICKS, TickKey};
use crate::format::{Span, name_in, number_in, pair_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::{Edit, Growth};

/// A tick that has to wait is looked at again after an eighth of its delay so far, within these bounds.
const SHORTEST_WAIT: Millis = 100;
const LONGEST_WAIT: Millis = 5_000;
/// A paused schedule has no tick. Its key has this, less the time that it has ticked up to, and the seq of its last event.
const PAUSED: UnixMs = UnixMs::MAX;

pub(in crate::rules) fn check_upgraded_schedules(
    old: &[Schedule],
    new: &[Schedule],
    programs: usize,
) -> Result<()> {
    let removed = old.iter().filter(|old| new.iter().all(|it| it.stream != old.stream));
    let changed = programs * removed.chain(new.iter().filter(|it| !old.contains(it))).count();
    if changed <= UPGRADED_SCHEDULES {
        return Ok(());
    }
    let message = format!(
        "the upgrade would change {changed} schedules, and the limit is {UPGRADED_SCHEDULES}; deploy each program instead"
    );
    Err(Problem::refused(ErrorCode::LimitExceeded, message))
}

/// The schedule's last time within the span, or else the span's start.
fn last_time_before(schedule: &Schedule, Range { start: mut last, end }: Range<UnixMs>) -> UnixMs {
    let after = |time| schedule.next_after(time).ok().filter(|&next| next < end);
    let mut none_after = end;
    while let Some(next) = after(last) {
        let middle = next.midpoint(none_after);
        (last, none_after) = after(middle).map_or((next, middle), |later| (later, none_after));
    }
    last
}

impl Edit<'_, part::Schedules> {
    /// Makes these the program's schedules. One that was running already keeps its next tick.
    pub(in crate::rules) fn arm(
        &mut self,
        program: &Name,
        schedules: &[Schedule],
        is_paused: bool,
    ) -> Result<()> {
        let mut dropped = Vec::new();
        if self.before.cold.schedule.last_schedule > 0 {
            self.stored.scan(&TICK_KEYS, &Span::under(program), |key, _| {
                let stream = name_in(&key[program.len() + 1..]);
                dropped.extend(stream.filter(|stream| schedules.iter().all(|it| it.stream != *stream)));
                Ok(true)
            })?;
        }
        for stream in dropped {
            let name = (program.clone(), stream);
            if let Some((key, _)) = self.next_tick_of(&name)? {
                self.delete(&TICKS, &key);
            }
            self.delete(&TICK_KEYS, &name);
        }
        let step = if is_paused { Self::pause_one } else { Self::arm_one };
        schedules.iter().try_for_each(|schedule| step(self, program, schedule))
    }

    fn pause_one(&mut self, program: &Name, schedule: &Schedule) -> Result<()> {
        let name = (program.clone(), schedule.stream.clone());
        if let Some((key, tick)) = self.next_tick_of(&name)? {
            self.delete(&TICKS, &key);
            let at = PAUSED - self.ticked_until(key.0, &tick);
            self.write(&TICK_KEYS, &name, tick.last_event.map(|seq| TickKey((at, seq))).as_ref());
        }
        Ok(())
    }

    /// If the clocks have gone back behind this, whatever replaces the schedule waits as that would have.
    fn ticked_until(&self, look_at: UnixMs, next: &NextTick) -> UnixMs {
        let ticked_at = self.header.cold.schedule.ticked_at;
        // That tick was another schedule's, from before the clocks went back.
        if next.last_event.is_none() && next.due <= ticked_at {
            return 0;
        }
        // Another schedule may have ticked since they went back. A tick that was found in a doubt proves nothing.
        let own = next
            .last_event
            .filter(|_| look_at >= next.due)
            .map_or(0, |_| last_time_before(&next.schedule, ticked_at..next.due));
        ticked_at.max(own).min(next.due.saturating_sub(1))
    }

    fn before_pause(&mut self, name: &(Name, Name)) -> Result<Option<(UnixMs, Seq)>> {
        let key = absent_if_malformed(self.get(&TICK_KEYS, name))?;
        Ok(key.and_then(|TickKey((at, seq))| (at > PAUSED / 2).then_some((PAUSED - at, seq))))
    }

    fn arm_one(&mut self, program: &Name, schedule: &Schedule) -> Result<()> {
        let (mut now, mut overdue, name) =
            (self.arming_time(), None, (program.clone(), schedule.stream.clone()));
        let (ticked_until, mut last_event) = self.before_pause(&name)?.unzip();
        now = now.max(ticked_until.unwrap_or(0));
        if let Some((key, old)) = self.next_tick_of(&name)? {
            if old.schedule == *schedule {
                return Ok(());
            }
            self.delete(&TICKS, &key);
            now = now.max(self.ticked_until(key.0, &old));
            // A tick that is owed stands for all times since, so it stays if the new schedule has one of those.
            overdue = schedule.next_after(old.due.saturating_sub(1)).ok().filter(|&due| due <= now);
            last_event = old.last_event;
        }
        self.check_time_is_known()?;
        let due = overdue.map_or_else(|| schedule.next_after(now), Ok);
        let due = due.map_err(|why| Problem::refused(ErrorCode::BadRequest, why))?;
        *self.header.last_schedule_mut() += 1;
        let tick = NextTick { program: program.clone(), schedule: schedule.clone(), due, last_event };
        self.put_tick(due, self.header.cold.schedule.last_schedule, &tick);
        Ok(())
    }

    /// It is not before the last tick, so none is repeated.
    fn arming_time(&self) -> UnixMs {
        self.last_tick().max(self.setting.now.wall)
    }

    /// 0 if its time cannot have come, even nearly. Wrong clocks have then fired it, and must not hold a new schedule up.
    fn last_tick(&self) -> UnixMs {
        let (now, ticked_at) = (self.setting.now, self.header.cold.schedule.ticked_at);
        if ticked_at.saturating_sub(Doubt::TOLERANCE) <= now.doubt.ceiling(now.wall) { ticked_at } else { 0 }
    }

    fn next_tick_of(&mut self, name: &(Name, Name)) -> Result<Option<((UnixMs, u64), NextTick)>> {
        let Some(TickKey(key)) = absent_if_malformed(self.get(&TICK_KEYS, name))? else { return Ok(None) };
        Ok(absent_if_malformed(self.get(&TICKS, &key))?.map(|tick| (key, tick)))
    }

    fn put_tick(&mut self, look_at: UnixMs, number: u64, tick: &NextTick) {
        let (key, next) = ((look_at, number), self.header.next_tick_mut());
        *next = Some(next.map_or(look_at, |next| next.min(look_at)));
        self.put(&TICKS, &key, tick);
        self.put(&TICK_KEYS, &tick.name(), &TickKey(key));
    }

    /// Fires timers and ticks as far as `budget` goes. Whichever kind has waited longer goes first. Returns when there is
    /// more to fire.
    pub fn fire_due(&mut self, now: UnixMs, budget: &mut usize) -> Result<Option<UnixMs>> {
        let timers_go_first = self.header.cold.schedule.next_due() == self.header.cold.schedule.next_timer;
        let waits_until = if timers_go_first { self.timers().fire_timers(now, budget)? } else { None };
        self.fire_ticks(now, budget)?;
        let schedule = &self.header.cold.schedule;
        Ok(waits_until.or(schedule.next_timer).into_iter().chain(schedule.next_tick).min())
    }

    fn fire_ticks(&mut self, now: UnixMs, budget: &mut usize) -> Result<()> {
        let Some(first) = self.header.cold.schedule.next_tick.filter(|&first| first <= now) else {
            return Ok(());
        };
        let (mut rows, mut next) = (Vec::new(), None);
        self.stored.scan(&TICKS, &Span::all().from(&first), |key, row| {
            next = number_in(key).filter(|&at| at > now || *budget == 0);
            if next.is_none() {
                *budget = budget.saturating_sub(1);
                rows.push((key.to_vec(), TICKS.decode(row)));
            }
            Ok(next.is_none())
        })?;
        *self.header.next_tick_mut() = next;
        for (key, tick) in rows {
            self.delete_scanned(&TICKS, &key);
            let Some((key, tick)) = pair_in(&key).zip(tick.ok()) else {
                self.outcomes().report_loss(TICKS.kind)?;
                continue;
            };
            // A deploy that met a malformed key has left its row behind.
            let is_current = match self.get(&TICK_KEYS, &tick.name()) {
                Err(Problem::Malformed(_)) => true,
                named => named? == Some(TickKey(key)),
            };
            if is_current {
                self.look_at_tick(now, key.1, tick)?;
            }
        }
        Ok(())
    }

    fn look_at_tick(&mut self, now: UnixMs, number: u64, mut tick: NextTick) -> Result<()> {
        let look_at = if tick.due > now {
            // An earlier release has armed it while clocks disagreed, and maybe far too late.
            let ticked_at = tick.last_event.map_or(0, |_| self.header.cold.schedule.ticked_at);
            let next = tick.schedule.next_after(self.arming_time().max(ticked_at));
            tick.due = next.map_or(tick.due, |due| due.min(tick.due));
            tick.due
        } else if self.tick_must_wait(&tick)? {
            mark!("a tick waits for the one before, or for the time to be known");
            now + ((now - tick.due) / 8).clamp(SHORTEST_WAIT, LONGEST_WAIT)
        } else {
            mark!("a schedule ticks");
            self.counters.count_timer(self.setting.now.wall.saturating_sub(tick.due));
            let payload = Json::from_compact(format!(r#"{{"dueAt":{}}}"#, tick.due));
            let stream = tick.schedule.stream.as_str().into();
            let event = self.new_event(tick.program.clone(), stream, payload, Source::Schedule);
            tick.last_event = Some(event.seq);
            self.queue().accept(event)?;
            *self.header.ticked_at_mut() = now.max(self.last_tick());
            // Its deploy has found a tick, so only damage leaves it without one.
            let Ok(due) = tick.schedule.next_after(now) else {
                return self.outcomes().report_loss(TICKS.kind);
            };
            tick.due = due;
            due
        };
        self.put_tick(look_at, number, &tick);
        Ok(())
    }

    fn tick_must_wait(&mut self, tick: &NextTick) -> Result<bool> {
        if !self.quota().has_room_for(Growth::New)? || self.quota().is_over_share(&tick.program)? {
            return Ok(true);
        }
        let may_be_pending = |&seq: &u64| self.header.pending_events > 0 && seq >= self.header.first_event;
        if let Some(seq) = tick.last_event.filter(may_be_pending)
            && self.stored_event(seq)?.is_some()
        {
            return Ok(true);
        }
        Ok(self.check_events_can_be_timed().is_err())
    }
}
