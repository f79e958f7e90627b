//! An event's stamp is the time of its acceptance. Other machines witness it before it is stored, and it is final.
//! While the time is unknown, no event is accepted.

use tidewell_model::event::Event;
use tidewell_model::{Doubt, Millis, Now};

use crate::format::rows::Stamp;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

impl Stamp {
    pub(in crate::rules) fn at(now: Now) -> Self {
        Self { at: now.wall, doubt: Doubt::NONE, moment: now.unchecked_moment(), is_suspect: false }
    }

    pub(super) fn later_by(self, span: Millis) -> Self {
        Self { at: self.at.saturating_add(span), ..self }
    }
}

impl<P> Edit<'_, P> {
    pub(in crate::rules) fn check_time_is_known(&self) -> Result<()> {
        self.setting.now.stamp().map(drop).ok_or_else(Problem::time_in_doubt)
    }

    pub(in crate::rules) fn check_events_can_be_timed(&self) -> Result<()> {
        if self.setting.now.lacks_referees && self.header.cold.schedule.refereed_from.is_some() {
            return Err(Problem::time_in_doubt());
        }
        self.check_time_is_known()
    }
}

impl Edit<'_, part::Timers> {
    /// For an edit that stores a stamp. No later check could tell a next leader a missed suspend from an outage.
    pub(in crate::rules) fn witness_stamp(&mut self) -> Result<()> {
        self.check_events_can_be_timed()?;
        *self.gathered.needs_referees_mut() |=
            self.setting.now.unchecked_from.is_some() && self.header.cold.schedule.refereed_from.is_some();
        Ok(())
    }

    fn lacked_referees(&self, event: &Event) -> bool {
        self.setting.now.unchecked_from.is_some()
            && self.header.cold.schedule.refereed_from.is_none_or(|seq| event.seq <= seq)
    }

    /// For a run that sets or cancels a timer with a key. All later events of its space get referees.
    pub(super) fn call_referees_for(&mut self, cause: &Event) -> Result<()> {
        if self.header.cold.schedule.refereed_from.is_none() {
            *self.header.refereed_from_mut() = Some(self.header.seq);
        }
        if self.lacked_referees(cause) { self.witness_stamp() } else { Ok(()) }
    }

    /// What cancels go by. If only two clocks have witnessed an event, and two have since been found to have fallen behind,
    /// that is the first time that more have vouched for.
    pub(super) fn stamp_of(&self, event: &Event) -> Stamp {
        let (now, mut at) = (self.setting.now, event.accepted_at);
        if self.lacked_referees(event) && now.fell_behind_at > at {
            at = self.latest_time_of(event).unwrap_or(now.wall);
        }
        Stamp { at, doubt: event.doubt, moment: event.moment, is_suspect: false }
    }
}
