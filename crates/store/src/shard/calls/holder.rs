//! The calls that only a space's present holder may make: loads, waves, turns, releases and reports.

use std::sync::Arc;

use tidewell_model::load::Versioned;
use tidewell_model::near::{Snapshot, Standpoint};
use tidewell_model::request::{HeldUp, Response};
use tidewell_model::storage::View;
use tidewell_model::wave::{Verdict, Wave};
use tidewell_model::{DocId, Epoch, ErrorCode, Seq, Text, mark};

use super::{Answer, Call};
use crate::Shard;
use crate::format::{Reader, SpacePrefix};
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::serve::NearSnapshot;

impl Shard {
    /// For a run on this lane, from `view`, which has the pending writes. Injected faults, damage and former holders
    /// are all left to [`crate::serve`].
    pub fn load_at_once(&self, view: &dyn View, at: Standpoint<'_>, id: &DocId) -> Option<Option<Versioned>> {
        Reader { view, space: at.space, prefix: self.readable_at(at)? }.value_or_row(id).ok()
    }

    /// The same for runs on other threads.
    pub fn snapshot(
        &self,
        view: impl View + Send + Sync + 'static,
        at: Standpoint<'_>,
    ) -> Option<Arc<dyn Snapshot>> {
        Some(Arc::new(NearSnapshot { view, space: at.space.clone(), prefix: self.readable_at(at)?.clone() }))
    }

    fn readable_at(&self, at: Standpoint<'_>) -> Option<&SpacePrefix> {
        let (header, prefix) = self.spaces.get(at.space)?;
        let is_current = header.is_leased_at(at.epoch) && header.seq == at.seq;
        (is_current && !header.cold.setup.has_faults && !header.is_off_limits()).then_some(prefix)
    }

    /// The answer is held, so a leader that has been replaced cannot end a lease of its successor.
    pub(super) fn turn_away_former_holder(&mut self, call: &mut Call<'_, '_>, seen: Seq) -> Answer {
        mark!("a holder's lease is from another leadership");
        let inherited = self.spaces.intake().inherited.get(call.space).copied().unwrap_or(0);
        if seen > inherited || self.header(call.context, call.space).is_ok_and(|it| it.has_leapt_over(seen)) {
            let evidence = format!("an executor has seen seq {seen}, which it never had");
            self.edit(call.context, call.space, |edit| {
                edit.life().notice_rollback(seen, evidence);
                Ok(())
            })?;
        }
        Ok(Some(Response::Superseded))
    }

    pub(super) fn under_lease(
        &mut self,
        call: &mut Call<'_, '_>,
        epoch: Epoch,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<Response>,
    ) -> Answer {
        self.run(
            call,
            |edit| if edit.header.is_leased_at(epoch) { rule(edit) } else { Ok(Response::Superseded) },
        )
    }

    pub(super) fn on_unreadable(
        &mut self,
        call: &mut Call<'_, '_>,
        epoch: Epoch,
        records: Text,
        held_up: &HeldUp,
    ) -> Answer {
        if !self.header(call.context, call.space)?.is_leased_at(epoch) {
            return Ok(Some(Response::Superseded));
        }
        let cause = format!("no copy can read {records}");
        // If the events cannot be read either, their waiters are still released.
        let has_lasted = self.unreadable.has_lasted(call.space);
        let fail = |edit: &mut Edit<'_>| {
            edit.quota().waive();
            Ok(*held_up == HeldUp::All && edit.queue().fail_unrunnable_events(&cause)?
                || has_lasted && edit.queue().set_unreadable_events_aside()?)
        };
        let have_failed = self.edit(call.context, call.space, fail).unwrap_or(false);
        if !have_failed {
            self.waiters.turn_away(call.space, held_up, &cause, &mut call.context.out.held);
        }
        self.unreadable.report(call.space, records, call.context.now.mono);
        Ok(Some(Response::Done))
    }

    /// The holder loaded them while they could be read. Only the next one asks the other copies.
    fn check_events_of(&mut self, call: &mut Call<'_, '_>, wave: &Wave) {
        let lacks_one =
            |edit: &mut Edit<'_>| Ok(wave.handled.iter().any(|it| edit.stored_event(it.seq).is_err()));
        if self.edit(call.context, call.space, lacks_one).unwrap_or(false) {
            self.chore(call.context, call.space, |edit| edit.lease().revoke());
        }
    }

    pub(super) fn wave(&mut self, call: &mut Call<'_, '_>, wave: &Wave) -> Answer {
        let judged = self.edit_and_stay_open(call.context, call.space, |edit| {
            edit.header.is_leased_at(wave.epoch).then(|| edit.waves().wave(wave)).transpose()
        });
        let judged = match judged {
            Err(Problem::Refused(error)) if error.code == ErrorCode::LimitExceeded => {
                let refuse = |edit: &mut Edit<'_>| Ok(edit.waves().refuse_large_wave(wave));
                Some(Some(self.edit(call.context, call.space, refuse)?))
            }
            Err(problem @ Problem::Disk(_)) => {
                self.check_events_of(call, wave);
                return Err(problem);
            }
            judged => judged?,
        };
        let Some(verdict) = judged else {
            mark!("a wave comes from a former holder");
            return Ok(Some(Response::Superseded));
        };
        self.end_waits_for(call.context, (call.space, call.asker.id), wave, verdict);
        match verdict {
            Some(Verdict::Committed | Verdict::Conflict) if wave.takes_turn => {
                self.take_turn(call, wave.epoch)
            }
            // A late copy must not begin a turn that no wave would end.
            None if wave.takes_turn => {
                Ok(Some(self.waiting.turns.seq_of(call.space).map_or(Response::Done, Response::Turn)))
            }
            _ => Ok(Some(Response::Done)),
        }
    }

    pub(super) fn take_turn(&mut self, call: &mut Call<'_, '_>, epoch: Epoch) -> Answer {
        let header = self.header(call.context, call.space)?;
        if !header.is_leased_at(epoch) {
            return Ok(Some(Response::Superseded));
        }
        self.counters.turns_taken += u64::from(!self.waiting.turns.is_taken(call.space));
        Ok(Some(Response::Turn(self.waiting.turns.take(
            call.space,
            header.seq,
            call.asker.id,
            call.context.now.mono,
        ))))
    }

    pub(super) fn release(&mut self, call: &mut Call<'_, '_>, epoch: Epoch, seen: Seq) -> Answer {
        if !self.header(call.context, call.space)?.is_leased_at(epoch) {
            return Ok(Some(Response::Superseded));
        }
        if !self.edit(call.context, call.space, |edit| edit.lease().release(seen))? {
            mark!("work arrives as a lease is given back");
            return Ok(Some(Response::Done));
        }
        self.end_turn(call.context, call.space);
        mark!("an idle lease is given back");
        Ok(Some(Response::Released))
    }
}
