//! The sums and lists over all spaces, which follow from their headers.

mod meter;
mod roster;

use std::collections::BTreeSet;
use std::ops::Bound;

use tidewell_model::{Millis, Name};

use self::meter::Meter;
use self::roster::Roster;
use crate::format::Header;
use crate::{Config, Stats};

#[derive(Debug)]
pub(super) struct Overview {
    roster: Roster,
    with_faults: BTreeSet<Name>,
    pub meter: Meter,
    totals: Stats,
}

impl Overview {
    pub fn new(now: Millis) -> Self {
        let (roster, with_faults, totals) = Default::default();
        Self { roster, with_faults, meter: Meter::new(now), totals }
    }

    pub fn track(&mut self, space: &Name, old: &Header, new: &Header, config: &Config) {
        let adjust = |total: &mut u64, part: &dyn Fn(&Header) -> u64| *total = *total + part(new) - part(old);
        let is_counted = |header: &Header| !header.is_blank() && !header.is_stand_in();
        if is_counted(old) != is_counted(new) && !space.is_library() {
            adjust(&mut self.totals.spaces, &|header| u64::from(is_counted(header)));
        }
        adjust(&mut self.totals.leases, &|header| u64::from(header.lease.is_some()));
        adjust(&mut self.totals.pending_events, &|header| header.pending_events);
        adjust(&mut self.totals.pending_effects, &Header::pending_effects);
        if new.shares_cold_with(old) {
            return;
        }
        let key = config.keyring.current();
        adjust(&mut self.totals.spaces_to_reencrypt, &|it| {
            u64::from(it.cold.setup.secrets.need_reencryption(key))
        });
        self.roster.track(space, old, new);
        match (old.cold.setup.has_faults, new.cold.setup.has_faults) {
            (false, true) => drop(self.with_faults.insert(space.clone())),
            (true, false) => drop(self.with_faults.remove(space)),
            _ => {}
        }
    }

    pub fn spaces(&self) -> u64 {
        self.totals.spaces
    }

    /// Those in use whose names have the prefix.
    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a Name> {
        let from = self.roster.all.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(move |name| name.starts_with(prefix))
    }

    pub fn with_faults(&self) -> &BTreeSet<Name> {
        &self.with_faults
    }

    pub fn failing(&self) -> &BTreeSet<Name> {
        &self.roster.failing
    }

    pub fn stats(&self) -> Stats {
        Stats { load: self.meter.rate(), split_at: self.meter.median_split(), ..self.totals }
    }
}
