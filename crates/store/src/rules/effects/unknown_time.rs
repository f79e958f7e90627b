//! A leader that has heard too few clocks cannot tell whether an event comes before a timer's date, and nobody can tell
//! afterwards. So it accepts none for which that could matter, and each that it does accept is in time for all timers.

use tidewell_model::Proven;
use tidewell_model::event::{Event, Source};

use crate::format::rows::{EVENTS, HELD, TIMERS};
use crate::format::{Span, decode, number_in};
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// A search that has not ended after this many rows counts as a find.
const ROWS_SEARCHED: usize = 256;

impl Edit<'_> {
    pub(in crate::rules) fn check_events_can_be_timed(&self) -> Result<()> {
        let is_unknown = self.setting.now.doubt.proven == Proven::Neither;
        if is_unknown && (self.has_dated_key()? || self.has_dated_event()?) {
            return Err(Problem::time_in_doubt());
        }
        Ok(())
    }

    /// Whether a timer that can be cancelled has a date. Any date may have passed, since the clocks that were heard may be behind.
    fn has_dated_key(&self) -> Result<bool> {
        let Some(first) = self.header.cold.schedule.next_timer else { return Ok(false) };
        // A scan does not see this edit's own timers.
        if self.header.cold.schedule.last_timer != self.before.cold.schedule.last_timer {
            return Ok(true);
        }
        let (mut found, mut rows) = (false, 0);
        self.stored.scan(&TIMERS, &Span::all().from(&first), |key, row| {
            if number_in(key).is_some_and(|due| due >= HELD) {
                return Ok(false);
            }
            rows += 1;
            found = rows > ROWS_SEARCHED || TIMERS.decode(row).is_ok_and(|timer| timer.key.is_some());
            Ok(!found)
        })?;
        Ok(found)
    }

    /// Whether a pending event may yet set such a timer. Only markers get behind one while the time is unknown.
    fn has_dated_event(&self) -> Result<bool> {
        if self.header.pending_events == 0 {
            return Ok(false);
        }
        let mut found = false;
        self.stored.scan(&EVENTS, &Span::all().from(&self.header.first_event).reversed(true), |_, row| {
            let event = decode::<Event>(row).filter(|event| event.source != Source::Timers);
            found = event.as_ref().is_some_and(|event| event.doubt.proven != Proven::Neither);
            Ok(event.is_none())
        })?;
        Ok(found)
    }
}
