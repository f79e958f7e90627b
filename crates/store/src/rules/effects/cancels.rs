//! A cancel counts if its event precedes the timer's marker, and its stamp is not after the timer's date.

use tidewell_model::event::Event;
use tidewell_model::{Doubt, Text};

use crate::format::rows::{Deadline, NamedTimer, Stamp, TIMER_KEYS, timer_name};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_, part::Timers> {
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
        let date = Stamp { at: timer_key.0, doubt: Doubt::NONE, moment: None, is_suspect: false };
        let deadline = deadline.unwrap_or(Deadline { event: 0, start: date, delay: 0, cancel: None });
        let cancel = self.stamp_of(cause);
        let is_in_time = cancel.is_within(deadline.delay, deadline.start);
        if deadline.event == cause.seq || is_in_time == Some(true) {
            return self.delete_timer(timer_key);
        }
        let deadline = Some(Deadline { cancel: is_in_time.is_none().then_some(cancel), ..deadline });
        self.put(&TIMER_KEYS, &(name.0, timer_name(None, timer_key.1)), &NamedTimer { timer_key, deadline });
        Ok(())
    }
}
