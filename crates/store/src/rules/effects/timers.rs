//! Delayed sends. A timer is deleted by the write that puts its letter into the outbox, so it fires
//! once; and the header says when the next is due, so a new leader finds those that are overdue.

use tidewell_model::hops::Hops;
use tidewell_model::outbox::Parcel;
use tidewell_model::{Name, Text, UnixMs, mark};

use crate::format::rows::{TIMER_KEYS, TIMERS, Timer, TimerKey, timer_name};
use crate::format::{Span, decode, number_in, pair_in};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// How many timers a program's removal deletes. Any others are dropped when they fall due.
const CANCELLED_AT_ONCE: usize = 50_000;
/// A timer takes one from a tick's budget, and another for each of this many bytes.
const BYTES_PER_STEP: usize = 4_096;

impl Edit<'_> {
    pub(in crate::rules) fn set_timer(&mut self, due: UnixMs, timer: &Timer) {
        self.header.last_timer += 1;
        self.header.timers += 1;
        self.header.next_timer = Some(self.header.next_timer.map_or(due, |next| next.min(due)));
        let number = self.header.last_timer;
        self.put(&TIMERS, &(due, number), timer);
        self.put(
            &TIMER_KEYS,
            &(timer.sender.clone(), timer_name(timer.key.as_ref(), number)),
            &(due, number),
        );
    }

    pub(in crate::rules) fn cancel_timer(&mut self, program: &Name, key: &Text) -> Result<()> {
        if self.header.timers == 0 {
            return Ok(());
        }
        let name = (program.clone(), timer_name(Some(key), 0));
        if let Some(timer_key) = absent_if_malformed(self.get(&TIMER_KEYS, &name))? {
            self.delete(&TIMER_KEYS, &name);
            self.delete_timer(timer_key)?;
        }
        Ok(())
    }

    pub(in crate::rules) fn cancel_timers_of(&mut self, program: &Name) -> Result<()> {
        let mut found = Vec::new();
        self.stored.scan(&TIMER_KEYS, &Span::under(program), |key, row| {
            found.push((key.to_vec(), decode::<TimerKey>(row)));
            Ok(found.len() < CANCELLED_AT_ONCE)
        })?;
        for (name, timer_key) in found {
            self.delete_scanned(&TIMER_KEYS, &name);
            timer_key.map_or(Ok(()), |timer_key| self.delete_timer(timer_key))?;
        }
        Ok(())
    }

    fn delete_timer(&mut self, timer_key: TimerKey) -> Result<()> {
        // A malformed timer leaves its key behind when it goes.
        let exists = absent_if_malformed(self.get(&TIMERS, &timer_key).map(|row| Some(row.is_some())))?;
        if exists != Some(false) {
            self.delete(&TIMERS, &timer_key);
            self.count_deleted_timer();
        }
        Ok(())
    }

    fn count_deleted_timer(&mut self) {
        self.header.timers = self.header.timers.saturating_sub(1);
        if self.header.timers == 0 {
            self.header.next_timer = None;
        }
    }

    /// Sends the letters that are due, as far as `budget` goes.
    pub fn fire_timers(&mut self, budget: &mut usize) -> Result<()> {
        let Some(floor) = self.header.next_timer else { return Ok(()) };
        let (mut due, mut next) = (Vec::new(), None);
        self.stored.scan(&TIMERS, &Span::all().from(&floor), |key, row| {
            next = number_in(key).filter(|&at| at > self.setting.now.wall || *budget == 0);
            if next.is_none() {
                *budget = budget.saturating_sub(1 + row.len() / BYTES_PER_STEP);
                due.push((key.to_vec(), TIMERS.decode(row)));
            }
            Ok(next.is_none())
        })?;
        self.header.next_timer = next;
        for (key, timer) in due {
            self.delete_scanned(&TIMERS, &key);
            self.count_deleted_timer();
            match timer.ok().zip(pair_in(&key)) {
                Some((timer, (_, number))) => self.fire_timer(number, timer)?,
                None => self.report_loss(TIMERS.kind)?,
            }
        }
        Ok(())
    }

    fn fire_timer(&mut self, number: u64, timer: Timer) -> Result<()> {
        let Timer { set_at, sender, key, target, letter } = timer;
        self.delete(&TIMER_KEYS, &(sender.clone(), timer_name(key.as_ref(), number)));
        let program_lives = match self.program(&sender) {
            Err(Problem::Malformed(_)) => true,
            row => row?.is_some_and(|row| row.since < set_at),
        };
        if program_lives {
            mark!("a timer fires");
            self.send(&target, Hops::AFTER_A_DELAY, Parcel::Letter { sender, attempt: 1, letter })?;
        }
        Ok(())
    }
}
