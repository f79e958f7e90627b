//! An event's stamp is the time of its acceptance. Other machines witness it before it is stored, and it is final.
//! If two clocks differ a little and neither is outvoted, it is the slower one's, and says by how much. While the time is unknown, no event is accepted.

use tidewell_model::event::Event;
use tidewell_model::program::Code;
use tidewell_model::{Doubt, Now};

use super::held_timers::age;
use crate::format::rows::Stamp;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

impl Stamp {
    pub(in crate::rules) fn at(now: Now) -> Self {
        Self {
            at: now.wall,
            doubt: now.doubt_of_stamp(),
            moment: now.unchecked_moment(),
            follows_setback: false,
        }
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
        event.moment.is_some() && self.header.cold.schedule.refereed_from.is_none_or(|seq| event.seq <= seq)
    }

    /// All later events of the space get referees.
    pub(in crate::rules) fn call_referees(&mut self) {
        if self.header.cold.schedule.refereed_from.is_none() {
            *self.header.refereed_from_mut() = Some(self.header.seq);
        }
    }

    /// Code that names the options of a timer with a key gets them before its first event. Any other can still take
    /// those from its data, which [`Self::stamp_of`] makes safe.
    pub(in crate::rules) fn call_referees_for_code(&mut self, code: &Code) {
        if code.may_set_keyed_timers() {
            self.call_referees();
        }
    }

    /// For a run that sets or cancels a timer with a key.
    pub(super) fn call_referees_for(&mut self, cause: &Event) -> Result<()> {
        self.call_referees();
        if self.lacked_referees(cause) { self.witness_stamp() } else { Ok(()) }
    }

    /// What cancels go by. An event without referees may be as late as the first time that more clocks vouch for.
    pub(super) fn stamp_of(&self, event: &Event) -> Stamp {
        let (&Event { accepted_at: at, mut doubt, moment, .. }, now) = (event, self.setting.now);
        if self.lacked_referees(event) {
            let latest = self.latest_time_of(event).unwrap_or(now.wall.saturating_sub(age(event, now)));
            if latest > at + Doubt::TOLERANCE {
                doubt = Doubt { later: doubt.later.max(latest - at), is_unanimous: false, ..doubt };
            }
        }
        Stamp { at, doubt, moment, follows_setback: false }
    }
}
