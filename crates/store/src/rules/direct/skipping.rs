//! Keeping the changes that skip triggers apart from those that fire them.
//!
//! Derived values change in later waves, which cannot say what part each write had in a change. So where triggers
//! follow derived values, those are brought up to date between a change of one kind and one of the other.
//! Only a value that cannot be computed is not waited for. `muting` tells whether any other write has had a part in it.

use tidewell_model::wave::Wave;
use tidewell_model::{ErrorCode, mark};

use crate::format::Followed;
use crate::format::rows::BEFORE_UPGRADE;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

pub fn values_are_behind(skips_triggers: bool) -> Problem {
    let message = if skips_triggers {
        tidewell_model::backup::VALUES_ARE_CATCHING_UP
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
                self.unmute_written_values()?;
                self.header.muted_since = self.header.seq + 1;
            } else if !skips_triggers {
                self.remember_skipping();
            }
        }
        self.header.followed = if skips_triggers || is_restore { Followed::Muted } else { Followed::Behind };
        Ok(())
    }

    /// Comes before the muting ends. That of a restore has no seq, but values that nobody follows may still be behind it.
    fn remember_skipping(&mut self) {
        if self.header.followed_values().is_muted() {
            self.header.muted_since = self.header.muted_since.max(1);
        }
    }

    pub(in crate::rules) fn must_wait_for_followed_values(&mut self, wave: &Wave) -> Result<bool> {
        let is_in_the_way = match self.header.followed_values() {
            Followed::Muted | Followed::Correcting | Followed::Joining => true,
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

    pub(super) fn is_muted_wave(&self, wave: &Wave) -> bool {
        self.header.followed_values().is_muted() && wave.writes.is_empty()
    }

    /// Takes the wave's changes off the record, and notes how it leaves the derived values.
    pub(in crate::rules) fn advance_derived_values(&mut self, wave: &Wave) -> Result<()> {
        let stays_muted = self.is_muted_wave(wave);
        let is_correcting = self.header.followed_values() == Followed::Correcting;
        if is_correcting {
            self.header.muted_since = BEFORE_UPGRADE;
        }
        if !stays_muted {
            self.remember_skipping();
        }
        let is_joining = self.header.followed_values() == Followed::Joining;
        let are_current = wave.followed_are_current && self.header.derived_change <= wave.seen;
        if are_current {
            self.end_joining(wave)?;
        }
        self.consume_changes(wave.seen)?;
        self.header.stale_count = wave.stale_count;
        self.header.followed = match (are_current, stays_muted) {
            (true, true) => Followed::CaughtUp,
            (true, false) => Followed::Current,
            (false, true) if is_correcting => Followed::Correcting,
            (false, true) => Followed::Muted,
            (false, false) if is_joining => Followed::Joining,
            (false, false) => Followed::Behind,
        };
        Ok(())
    }
}
