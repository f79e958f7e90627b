//! Keeping the changes that skip triggers apart from those that fire them.
//!
//! Derived values change in later waves, which cannot say what part each write had in a change. So where triggers
//! follow derived values, those are brought up to date between a change of one kind and one of the other.
//! Only a value that cannot be computed is not waited for. It fires if any other write may have had a part in it.

use tidewell_model::wave::{DerivedUpdate, Wave};
use tidewell_model::{DocId, ErrorCode, mark};

use crate::format::Followed;
use crate::format::rows::GRAPH;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

pub fn values_are_behind(skips_triggers: bool) -> Problem {
    let message = if skips_triggers {
        "triggers cannot be skipped while derived values catch up with other writes"
    } else {
        "derived values are catching up with writes that skipped triggers"
    };
    Problem::refused(ErrorCode::Unavailable, message)
}

impl Edit<'_> {
    /// Refuses a change while followed values catch up with changes of the other kind.
    pub(in crate::rules) fn check_followed_values(&mut self, skips_triggers: bool) -> Result<()> {
        if !self.header.followed_values().keeps_off(skips_triggers) || !self.follows_derived_values()? {
            return Ok(());
        }
        Err(values_are_behind(skips_triggers))
    }

    /// Comes before a commit, a deploy or a removal. Those of a restore skip triggers, and have no holder to wait for.
    pub(super) fn begin_change(&mut self, skips_triggers: bool) -> Result<()> {
        let is_restore = self.header.restoring.is_some();
        if is_restore {
            self.header.muted_since = 0;
        } else {
            self.check_followed_values(skips_triggers)?;
            if skips_triggers && !self.header.followed_values().is_muted() {
                self.header.muted_since = self.header.seq + 1;
            }
        }
        self.header.followed = if skips_triggers || is_restore { Followed::Muted } else { Followed::Behind };
        Ok(())
    }

    pub(in crate::rules) fn must_wait_for_followed_values(&mut self, wave: &Wave) -> Result<bool> {
        let is_in_the_way = match self.header.followed_values() {
            Followed::Muted => true,
            Followed::Behind => {
                self.setting.skipping_is_next && (wave.asks_to_write || !wave.spares_followed)
            }
            Followed::Current | Followed::CaughtUp => false,
        };
        let must_wait = is_in_the_way
            && (wave.asks_to_write || !wave.writes.is_empty())
            && self.follows_derived_values()?;
        if must_wait {
            mark!("a wave's writes wait for values that skip triggers");
        }
        Ok(must_wait)
    }

    /// Whether an update of a value that triggers follow is owed to skipping commits alone.
    pub(super) fn is_muted(&self, wave: &Wave, id: &DocId, update: &DerivedUpdate) -> Result<bool> {
        if matches!(update, DerivedUpdate::Set { is_muted: true, .. }) {
            return Ok(true);
        }
        if !self.header.followed_values().is_muted() || !wave.writes.is_empty() {
            return Ok(false);
        }
        let stale_since = absent_if_malformed(self.stored.get(&GRAPH, id))?.and_then(|row| row.stale_since);
        Ok(stale_since.is_none_or(|seq| seq >= self.header.muted_since))
    }

    /// Takes the wave's changes off the record, and notes how it leaves the derived values.
    pub(in crate::rules) fn advance_derived_values(&mut self, wave: &Wave) -> Result<()> {
        let stays_muted = self.header.followed_values().is_muted() && wave.writes.is_empty();
        self.consume_changes(wave.seen)?;
        self.header.stale_count = wave.stale_count;
        self.header.followed =
            match (wave.followed_are_current && self.header.derived_change == 0, stays_muted) {
                (true, true) => Followed::CaughtUp,
                (true, false) => Followed::Current,
                (false, true) => Followed::Muted,
                (false, false) => Followed::Behind,
            };
        Ok(())
    }
}
