//! Going past effects whose rows, or whose target's mark, cannot be read.
//!
//! The target first takes empty *fillers* in their places, so that no late delivery can bring them after all. Once its mark
//! shows that, each is listed as a failure. Its row stays, below the *floor* of that outbox, and a retry sends it anew.

use std::ops::Range;

use tidewell_model::bounds::Access;
use tidewell_model::event::{EventId, Failure};
use tidewell_model::outbox::{Mark, OutboxRow, Parcel};
use tidewell_model::{ErrorCode, Name, mark};

use crate::format::rows::{IN_DOUBT, OUTBOX, OUTBOX_ENDS, OUTBOX_FLOORS};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::rules::events::queue::is_for_a_row;
use crate::rules::events::set_aside::{dismissed_unread, read_for_dismissal};

const ROWS_AT_ONCE: u64 = 1_024;

impl Edit<'_, part::Outbox> {
    /// For the rows that cannot follow `mark`.
    pub fn fillers(&mut self, target: &Name, above: u64, mark: &Mark) -> Result<Vec<OutboxRow>> {
        let Some(first) = self.stored.first_outbox_row(target, above)? else {
            return Ok(Vec::new());
        };
        let last = self.outbox_ends(target)?.unwrap_or_default().last.number;
        let is_unreadable = |number: &u64| {
            self.stored.get(&OUTBOX, &(target.clone(), *number)).is_err_and(|it| it.is_damage())
        };
        let mut fillers = match mark.is_lost() {
            true => vec![OutboxRow::filler(last)],
            false => (first..=last)
                .take(ROWS_AT_ONCE as usize)
                .take_while(is_unreadable)
                .map(OutboxRow::filler)
                .collect(),
        };
        // A deleted space has no failures, so the target lists one.
        if let Some(filler) = fillers.last_mut().filter(|_| !self.header.cold.life.is_in_use) {
            filler.parcel = Parcel::GivenUp { first, last: filler.place.number };
        }
        Ok(fillers)
    }

    /// For the first rows of the outbox, which the target has passed over. False if some are left.
    pub(super) fn set_effects_aside(&mut self, target: &Name, all: Range<u64>, mark: &Mark) -> Result<bool> {
        let numbers = all.start..all.end.min(all.start + ROWS_AT_ONCE);
        if numbers.is_empty() {
            return Ok(true);
        }
        mark!("effects that their target has passed over are set aside");
        if self.header.cold.life.is_in_use {
            *self.header.outbox_rows_mut() =
                self.header.outbox_rows.saturating_sub(numbers.end - numbers.start);
            self.put(&OUTBOX_FLOORS, target, &(numbers.end - 1));
            numbers.clone().for_each(|number| self.failures().list_set_aside(target, number));
            if mark.was_lost() {
                numbers.clone().for_each(|number| self.put(&IN_DOUBT, &(target.clone(), number), &()));
            }
        } else {
            self.trim([(target.clone(), numbers.clone())]);
            // One of them may have been the farewell.
            if self.header.is_being_deleted() {
                self.bid_farewell(target)?;
            }
        }
        Ok(numbers == all)
    }

    /// Deletes a row that was set aside. Whoever awaits a reply gets it, unless the row may have arrived.
    pub(in crate::rules) fn give_up_effect(
        &mut self,
        target: &Name,
        number: u64,
        is_forced: bool,
    ) -> Result<()> {
        let (key, is_deleted) = ((target.clone(), number), self.header.is_being_deleted());
        let row = match self.stored.get(&IN_DOUBT, &key) {
            Ok(None) => read_for_dismissal(self.stored.get(&OUTBOX, &key), is_forced)?,
            doubt => read_for_dismissal(doubt, is_forced).map(|_| None)?,
        };
        self.delete(&OUTBOX, &key);
        self.delete(&IN_DOUBT, &key);
        let Some(OutboxRow { place, hops, parcel, cause, .. }) = row else { return Ok(()) };
        let cause = cause.whole(Some((self.space(), place.leadership)));
        if let Parcel::Reply { .. } | Parcel::Bounce { .. } = parcel {
            // None is sent after another row of the same edit.
            if is_deleted {
                self.bid_farewell(target)?;
            }
            self.send(target, hops, cause, parcel)?;
        } else if let Some((sender, letter)) = parcel.letter().filter(|_| !is_deleted)
            && let Some(reply_to) = letter.reply_to.clone()
        {
            self.inbox().reply_in_place_of(
                (target, number),
                (hops, cause),
                sender.clone(),
                reply_to,
                dismissed_unread(),
            )?;
        }
        Ok(())
    }

    /// Sends the effect that a failure stands for, if it was set aside. Fails while it cannot be read.
    pub(in crate::rules) fn take_back_effect(&mut self, failure: &Failure) -> Result<bool> {
        let (EventId::Effect { target, place, .. }, true) = (&failure.id, is_for_a_row(failure)) else {
            return Ok(false);
        };
        let key = (target.clone(), place.number);
        let refused = |why: &str| Problem::refused(ErrorCode::BadRequest, format!("{why}: dismiss it"));
        let row = self.stored.get(&OUTBOX, &key)?.ok_or_else(|| refused("nothing is left of this effect"))?;
        if let Some(error) = self.outlived(target, |it| place.number <= it.last_row)? {
            return Err(refused(&error.message));
        }
        let parcel = match row.parcel.letter() {
            Some((sender, letter)) => {
                self.failures().check_may_send_again(sender, Access::Send(target, letter))?;
                if letter.reply_to.is_some()
                    && self.programs().is_for_predecessor(sender, target, place.number)?
                {
                    return Err(refused("the program that awaited the reply was removed"));
                }
                Parcel::Retry { first: *place, sender: sender.clone(), attempt: 2, letter: letter.clone() }
            }
            None => row.parcel,
        };
        let cause = row.cause.whole(Some((self.space(), row.place.leadership)));
        self.send(target, row.hops, cause, parcel)?.ok_or_else(|| OUTBOX_ENDS.malformed())?;
        self.delete(&OUTBOX, &key);
        self.delete(&IN_DOUBT, &key);
        Ok(true)
    }
}
