//! A cancel is a few bytes, but it reads its request or timer, and a reply has the whole context again. So one edit carries
//! out only as many as fit a step. It notes the others, which count at once, and chores finish them. From version 7.
//!
//! While a program has such a request, its further cancels queue up, and none of its requests starts or ends. So the rows stay
//! in place, no answer beats a cancel, and the reply to a replaced request precedes its successor's.

use tidewell_model::version::SEVENTH;
use tidewell_model::{Name, Seq, mark};

use super::timers::BYTES_PER_STEP;
use crate::format::rows::{DISCARDED_TIMERS, LATE_CANCELS, LateCancel, TimerKey};
use crate::format::{Span, name_in, pair_in};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

const REQUESTS_PER_STEP: usize = 1_000;

impl<P> Edit<'_, P> {
    pub(super) fn must_leave_cancels(&self) -> bool {
        self.gathered.has_read_a_step() && self.setting.version >= SEVENTH
    }
}

impl Edit<'_, part::Requests> {
    /// Its shard hears of them too.
    pub(super) fn has_late_cancels(&mut self) -> Result<bool> {
        if self.cache.has_late_cancels.is_none() && self.setting.version >= SEVENTH {
            *self.cache.has_late_cancels_mut() = Some(self.has_any(&LATE_CANCELS)?);
        }
        *self.gathered.has_late_cancels_mut() = self.cache.has_late_cancels == Some(true);
        Ok(self.gathered.requests.has_late_cancels)
    }

    /// Before this edit.
    pub(super) fn is_cancelling(&mut self, program: &Name) -> Result<bool> {
        let mut has_any = false;
        if self.has_late_cancels()? {
            self.stored.scan(&LATE_CANCELS, &Span::under(program), |_, _| {
                has_any = true;
                Ok(false)
            })?;
        }
        Ok(has_any)
    }

    pub(super) fn cancel_later(&mut self, program: &Name, cancel: LateCancel) {
        mark!("a request's cancel is left to a chore");
        let order = self.next_seq();
        self.insert(&LATE_CANCELS, &(program.clone(), order), &cancel);
        (*self.cache.has_late_cancels_mut(), *self.gathered.has_late_cancels_mut()) = (Some(true), true);
        // An attempt under way is broken off now, unless only the row can tell whose it is.
        self.gathered
            .withdrawn_requests_mut()
            .extend((cancel.place.1 >= cancel.since).then_some(cancel.place));
    }

    /// Makes a step, with the programs that come `after` that one. Gives the last that has had its turn, if any has.
    pub fn finish_cancels(&mut self, after: Option<&Name>) -> Result<Option<Name>> {
        if self.header.is_being_deleted() {
            return Ok(None);
        }
        let (mut found, mut last) = (Vec::new(), None);
        let span = Span::all().after(after.map(|program| (program.clone(), Seq::MAX)).as_ref());
        self.stored.scan(&LATE_CANCELS, &span, |key, row| {
            found.push((key.to_vec(), LATE_CANCELS.decode(row)));
            Ok(found.len() < REQUESTS_PER_STEP)
        })?;
        if found.is_empty() && after.is_some() {
            return self.finish_cancels(None);
        }
        *self.cache.has_late_cancels_mut() = Some(!found.is_empty());
        self.quota().waive();
        for (key, cancel) in found {
            self.delete_scanned(&LATE_CANCELS, &key);
            match cancel {
                Err(Problem::Malformed(kind)) => self.outcomes().report_loss(kind)?,
                cancel => self.carry_out_cancel(cancel?)?,
            }
            last = name_in(&key[..key.len().saturating_sub(size_of::<Seq>())]).or(last);
            if self.gathered.has_read_a_step() {
                break;
            }
        }
        Ok(last)
    }
}

impl Edit<'_, part::Timers> {
    fn has_discarded_timers(&mut self) -> Result<bool> {
        if self.cache.has_discarded_timers.is_none() && self.setting.version >= SEVENTH {
            *self.cache.has_discarded_timers_mut() = Some(self.has_any(&DISCARDED_TIMERS)?);
        }
        Ok(self.cache.has_discarded_timers == Some(true))
    }

    /// For one whose name has been deleted.
    pub(super) fn discard_timer(&mut self, timer_key: TimerKey) -> Result<()> {
        if !self.must_leave_cancels() {
            return self.delete_timer(timer_key);
        }
        mark!("a cancelled timer's row is left to a chore");
        self.put(&DISCARDED_TIMERS, &timer_key, &());
        *self.cache.has_discarded_timers_mut() = Some(true);
        self.look_at_timers_by(self.setting.now.floor());
        Ok(())
    }

    pub(super) fn is_discarded(&mut self, timer_key: TimerKey) -> Result<bool> {
        Ok(self.has_discarded_timers()? && self.stored.has(&DISCARDED_TIMERS, &timer_key)?)
    }

    pub(super) fn delete_discarded_timers(&mut self, budget: &mut usize) -> Result<()> {
        if !self.has_discarded_timers()? {
            return Ok(());
        }
        let mut found = Vec::new();
        self.stored.scan(&DISCARDED_TIMERS, &Span::all(), |key, _| {
            found.push(key.to_vec());
            Ok(found.len() <= *budget)
        })?;
        for key in found {
            if *budget == 0 {
                self.look_at_timers_by(self.setting.now.floor());
                return Ok(());
            }
            self.delete_scanned(&DISCARDED_TIMERS, &key);
            let before = self.gathered.read_bytes;
            pair_in(&key).map_or(Ok(()), |timer_key| self.delete_timer(timer_key))?;
            *budget = budget.saturating_sub(1 + (self.gathered.read_bytes - before) / BYTES_PER_STEP);
        }
        *self.cache.has_discarded_timers_mut() = Some(false);
        Ok(())
    }
}
