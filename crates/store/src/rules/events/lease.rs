//! Granting and ending a space's lease.
//!
//! Each grant raises the epoch, and a wave commits only under the current one. That alone keeps two
//! executors from both handling an event; whom the lease goes to, and when, is a matter of speed.

use tidewell_model::{Epoch, Seq, mark};

use crate::executors::Lessee;
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

impl<P> Edit<'_, P> {
    /// Watchers keep a space warm, but do not bring one into being.
    pub(in crate::rules) fn needs_holder(&self) -> bool {
        self.header.has_work()
            || (self.setting.is_watched && self.header.seq > 0 && !self.header.is_off_limits())
    }
}

impl Edit<'_, part::Lease> {
    /// Grants the lease if nobody holds it and an executor can take it.
    pub fn ensure_holder(&mut self) {
        if self.header.lease.is_none()
            && let Some(lessee) = self.setting.executors.choose(self.setting.now.mono, None)
        {
            self.grant(lessee, "the space needs a holder");
        }
    }

    /// Ends the lease, and grants the next one elsewhere if there is something to do.
    pub fn revoke(&mut self) -> Result<()> {
        let Some(old) = self.header.lease else { return Ok(()) };
        self.counters.leases_revoked += 1;
        let is_busy = self.header.is_busy() || self.needs_holder();
        match is_busy.then(|| self.setting.executors.choose(self.setting.now.mono, Some(old.node))).flatten()
        {
            Some(lessee) => self.grant(lessee, "the last was revoked"),
            None => self.end_lease("it was revoked")?,
        }
        Ok(())
    }

    /// Comes before every rule. A lease ends with its leadership, since its holder has run ahead of writes that may
    /// never have committed. One that has work starts afresh.
    pub(in crate::rules) fn enter_leadership(&mut self) -> Result<()> {
        if self.header.seq > 0 {
            self.life().enter_era();
        }
        match self.header.lease.filter(|_| self.header.epoch.leadership != self.setting.leadership) {
            Some(lessee) if self.header.is_busy() => {
                mark!("a new leader grants a lease anew");
                let lessee = self.setting.executors.choose(self.setting.now.mono, None).unwrap_or(lessee);
                self.grant(lessee, "the last ended with its leadership");
                Ok(())
            }
            Some(_) => self.end_lease("its leadership has ended"),
            None => Ok(()),
        }
    }

    /// Lets the holder go, unless there is work or a watcher, or something that it has not seen.
    pub fn release(&mut self, seen: Seq) -> Result<bool> {
        if self.needs_holder() || seen < self.header.seq {
            *self.gathered.repeat_feed_mut() = true;
            return Ok(false);
        }
        self.end_lease("its holder gave it back")?;
        Ok(true)
    }

    /// Shows the holder the current seq, and asks it for a sign of life.
    pub fn nudge(&mut self) {
        (*self.gathered.repeat_feed_mut(), *self.gathered.nudge_mut()) = (true, true);
    }

    fn grant(&mut self, lessee: Lessee, reason: &str) {
        tracing::debug!(space = %self.space(), holder = ?lessee.node, reason, "granting a lease");
        self.usage().close_account();
        *self.header.epoch_mut() =
            Epoch { number: self.header.epoch.number + 1, leadership: self.setting.leadership };
        *self.header.lease_mut() = Some(lessee);
        *self.header.last_wave_mut() = None;
        self.counters.leases_granted += 1;
    }

    pub(in crate::rules) fn end_lease(&mut self, reason: &str) -> Result<()> {
        tracing::debug!(space = %self.space(), reason, "ending a lease");
        self.usage().close_account();
        *self.header.lease_mut() = None;
        *self.header.last_wave_mut() = None;
        if self.header.derived_change > 0 {
            return Ok(());
        }
        // They were kept only to check this holder's waves.
        let seen = self.header.seq;
        self.changes().consume_changes(seen)
    }
}
