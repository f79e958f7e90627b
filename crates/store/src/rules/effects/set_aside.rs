//! Going past effects whose rows, or whose target's mark, cannot be read.
//!
//! The target first takes empty *fillers* in their places, so that no late delivery can bring them after all. Once its mark
//! shows that, each is listed as a failure. Its row stays, below the *floor* of that outbox, and a retry sends it anew.

use std::ops::Range;

use tidewell_model::bounds::Access;
use tidewell_model::event::{EventId, Failure};
use tidewell_model::outbox::{Mark, OutboxRow, Parcel};
use tidewell_model::version::FIFTH;
use tidewell_model::{ErrorCode, Name, mark};

use crate::format::rows::{MARKS, OUTBOX, OUTBOX_ENDS, OUTBOX_FLOORS};
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::rules::events::queue::is_for_a_row;

const ROWS_AT_ONCE: u64 = 1_024;

impl Edit<'_> {
    /// For the rows that cannot follow `mark`. None before version 5, or in a deleted space, whose farewells must arrive.
    pub fn fillers(&mut self, target: &Name, above: u64, mark: &Mark) -> Result<Vec<OutboxRow>> {
        let may_give_up = self.setting.version >= FIFTH && self.header.cold.life.is_in_use;
        let Some(first) = self.stored.first_outbox_row(target, above)?.filter(|_| may_give_up) else {
            return Ok(Vec::new());
        };
        let last = self.outbox_ends(target)?.unwrap_or_default().last.number;
        if mark.is_lost() {
            return Ok(vec![OutboxRow::filler(last)]);
        }
        let is_unreadable = |number: &u64| {
            self.stored.get(&OUTBOX, &(target.clone(), *number)).is_err_and(|it| it.is_damage())
        };
        Ok((first..=last)
            .take(ROWS_AT_ONCE as usize)
            .take_while(is_unreadable)
            .map(OutboxRow::filler)
            .collect())
    }

    /// For the first rows of the outbox, which the target has passed over. False if some are left.
    pub(super) fn set_effects_aside(&mut self, target: &Name, all: Range<u64>) -> bool {
        let numbers = all.start..all.end.min(all.start + ROWS_AT_ONCE);
        if numbers.is_empty() {
            return true;
        }
        mark!("effects that their target has passed over are set aside");
        if self.header.cold.life.is_in_use {
            self.header.outbox_rows = self.header.outbox_rows.saturating_sub(numbers.end - numbers.start);
            self.put(&OUTBOX_FLOORS, target, &(numbers.end - 1));
            numbers.clone().for_each(|number| self.list_set_aside(target, number));
        } else {
            self.trim([(target.clone(), numbers.clone())]);
        }
        numbers == all
    }

    /// Nothing else tells which of the source's rows have arrived, so it is to set all of them aside.
    pub fn give_up_mark(&mut self, source: &Name) {
        if self.setting.version >= FIFTH && self.mark_of(source).is_err_and(|it| it.is_damage()) {
            let lost = Mark::lost(self.setting.leadership);
            self.put(&MARKS, source, &lost);
            self.cache.marks.set(source, lost);
        }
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
                self.check_may_send_again(sender, Access::Send(target, letter))?;
                if letter.reply_to.is_some() && self.is_for_predecessor(sender, target, place.number)? {
                    return Err(refused("the program that awaited the reply was removed"));
                }
                Parcel::Retry { first: *place, sender: sender.clone(), attempt: 2, letter: letter.clone() }
            }
            None => row.parcel,
        };
        let cause = row.cause.whole(Some((self.space(), row.place.leadership)));
        self.send(target, row.hops, cause, parcel)?.ok_or_else(|| OUTBOX_ENDS.malformed())?;
        self.delete(&OUTBOX, &key);
        Ok(true)
    }
}
