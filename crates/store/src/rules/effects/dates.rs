//! Keeping from a name's next tenant the letters of version 5, which name no tenant.
//!
//! A name that is vacated at version 6 refuses them all. Before that, only clocks can order those that no farewell
//! stops: the letters of a space that the former tenant never heard from, and those for a shard that was given up.

use tidewell_model::outbox::Parcel;
use tidewell_model::version::SIXTH;
use tidewell_model::{Doubt, Millis, Name, UnixMs};

use crate::format::rows::{VACATED, Vacated};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// What any right clocks put this far apart, no others put within their tolerance.
pub const CLEAR_GAP: Millis = 2 * Doubt::TOLERANCE;

/// In place of a time, for what happens at version 6. It follows each letter that names no tenant, whatever its date.
pub const AFTER_ALL_DATES: UnixMs = UnixMs::MAX;

impl<P> Edit<'_, P> {
    pub(super) fn dated(&self, target: &Name, parcel: Parcel, date: UnixMs) -> Parcel {
        if self.tells_tenants_to(target) { parcel.sent_by(self.tenant(), date) } else { parcel }
    }
}

impl Edit<'_, part::Inbox> {
    fn vacated_at(&mut self) -> Result<UnixMs> {
        if self.cache.vacated_at.is_none() && self.header.cold.life.deletion.is_some() {
            *self.cache.vacated_at_mut() =
                Some(absent_if_malformed(self.get(&VACATED, &()))?.map_or(0, |it| it.0));
        }
        Ok(self.cache.vacated_at.unwrap_or(0))
    }

    pub(in crate::rules) fn set_vacated_at(&mut self, time: UnixMs) {
        self.put(&VACATED, &(), &Vacated(time));
        *self.cache.vacated_at_mut() = Some(time);
    }

    /// Makes the deletion last until all that was sent before it is clearly older than its end.
    pub(in crate::rules) fn outlast_strangers_letters(&mut self) {
        self.set_vacated_at(self.setting.now.latest() + CLEAR_GAP);
    }

    /// Notes the end of a deletion. False if that has to wait.
    pub(in crate::rules) fn vacate(&mut self) -> Result<bool> {
        if self.setting.version >= SIXTH {
            self.set_vacated_at(AFTER_ALL_DATES);
            return Ok(true);
        }
        let now = self.setting.now;
        if self.was_vacated_by_a_fast_clock()? {
            self.outlast_strangers_letters();
            *self.cache.drained_at_mut() = None;
        }
        // The wall clock may stand still, as in users' tests.
        let longest_wait = CLEAR_GAP + (now.latest() - now.earliest());
        let has_waited = now.mono >= *self.cache.drained_at_mut().get_or_insert(now.mono) + longest_wait;
        let must_wait = now.earliest() < self.vacated_at()? && !has_waited;
        if !must_wait {
            self.set_vacated_at(now.earliest());
        }
        Ok(!must_wait)
    }

    fn was_vacated_by_a_fast_clock(&mut self) -> Result<bool> {
        Ok(self.vacated_at()? > self.setting.now.latest() + CLEAR_GAP + Doubt::TOLERANCE)
    }

    pub(super) fn predates_tenant(&mut self, date: Option<UnixMs>) -> Result<bool> {
        let is_for_good = self.vacated_at()? == AFTER_ALL_DATES;
        let Some(date) = date.filter(|_| !is_for_good) else { return Ok(is_for_good) };
        // The clocks were ahead then, so all that is sent now would look older.
        if self.was_vacated_by_a_fast_clock()? {
            self.set_vacated_at(0);
        }
        Ok(date.saturating_add(Doubt::TOLERANCE) <= self.vacated_at()?)
    }
}
