//! Keeping what was sent to one tenant from the next, until the cluster has version 6.
//!
//! No letter names its target's tenant. So a deletion tells each space that may hold something for it, and ends
//! only once they have taken that in. Each takes it only after its earlier letters have been refused, and notes how
//! far it had got, so that its earlier timers and retries fail.

use tidewell_model::hops::Hops;
use tidewell_model::outbox::Parcel;
use tidewell_model::version::SIXTH;
use tidewell_model::{Cause, EventError, EventErrorCode, Name, Tenant, mark};

use crate::format::rows::{FAREWELLS, Farewell, OUTBOX};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl<P> Edit<'_, P> {
    pub(in crate::rules) fn tells_tenants_to(&self, partner: &Name) -> bool {
        partner != self.space()
    }

    /// Only version 5 has them.
    pub(in crate::rules) fn has_farewells(&self) -> bool {
        self.setting.version == SIXTH - 1
    }

    pub(in crate::rules) fn exchanges_farewells_with(&self, partner: &Name) -> bool {
        self.has_farewells() && self.tells_tenants_to(partner)
    }
}

impl Edit<'_, part::Outbox> {
    /// For the target of a delayed send, whose deletion must know of this space before any letter has come.
    pub(in crate::rules) fn make_known_to(&mut self, target: &Name) -> Result<()> {
        if self.exchanges_farewells_with(target) && self.last_row_for(target)?.is_none() {
            self.send(target, Hops::NONE, Cause::NONE, Parcel::Inquiry)?;
        }
        Ok(())
    }

    pub(in crate::rules) fn bid_farewell(&mut self, partner: &Name) -> Result<()> {
        if !self.gathered.outbox.outgoing.contains_key(partner) {
            self.send(partner, Hops::NONE, Cause::NONE, Parcel::Farewell(self.tenant()))?;
            self.disown_rows_for(partner);
        }
        Ok(())
    }

    /// False while earlier letters have yet to reach the space that is being deleted.
    pub(in crate::rules) fn take_farewell(&mut self, source: &Name, next_tenant: Tenant) -> Result<bool> {
        let Some(last_row) =
            self.last_row_for(source)?.or((self.header.cold.schedule.timers > 0).then_some(0))
        else {
            return Ok(true);
        };
        let known =
            absent_if_malformed(self.get(&FAREWELLS, source))?.filter(|it| it.next_tenant == next_tenant);
        let farewell = known.unwrap_or(Farewell { next_tenant, seq: self.header.seq, last_row });
        if known.is_none() && self.header.cold.life.is_in_use {
            self.put(&FAREWELLS, source, &farewell);
        }
        let first = self.stored.first_outbox_row(source, 0)?;
        let Some(first) = first.filter(|number| *number <= farewell.last_row) else { return Ok(true) };
        mark!("a deletion waits for what was sent to its space");
        // No letter follows a farewell, and two deletions must not wait for each other.
        let row = absent_if_malformed(self.stored.get(&OUTBOX, &(source.clone(), first)))?;
        Ok(row.is_none_or(|row| matches!(row.parcel, Parcel::Farewell(_))))
    }

    /// Why a send must not go, if it `is_earlier` than its target's last deletion.
    pub(in crate::rules) fn outlived(
        &mut self,
        target: &Name,
        is_earlier: impl FnOnce(&Farewell) -> bool,
    ) -> Result<Option<EventError>> {
        if !self.tells_tenants_to(target) {
            return Ok(None);
        }
        Ok(absent_if_malformed(self.get(&FAREWELLS, target))?.filter(is_earlier).map(|_| {
            let message = format!("the space {target:?} has been deleted since this was sent to it");
            EventError::new(EventErrorCode::Undeliverable, message)
        }))
    }
}
