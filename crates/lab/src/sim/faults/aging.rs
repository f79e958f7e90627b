//! Skipping hours of the stores' monotonic clocks, so that keys and outcomes fall into several periods and expire.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::Rng;
use tidewell_model::Millis;
use tidewell_model::storage::Table;
use tidewell_store::is_log_line;

use super::Injector;
use crate::chaos::until;
use crate::sim::machine::RETENTION;

/// Several ticks, and readings of the disks.
const TIME_TO_EXPIRE: Millis = 2_000;

impl Injector {
    fn skip(&self, span: Millis) {
        self.stores().for_each(|store| store.conditions().aged += span);
    }

    /// Before any key is written, so that the first come at any point of a period.
    pub fn age_while_empty(&mut self) {
        let span = self.rng.random_range(0..RETENTION / 4);
        self.skip(span);
        self.age_left = RETENTION;
    }

    /// Never so far that a client's key may expire.
    pub(super) fn age(&mut self) {
        let span =
            self.rng.random_range(0..self.age_left / 3).min(self.age_left.saturating_sub(RETENTION / 4));
        self.skip(span);
        self.age_left -= span;
    }

    fn rows_that_expire(&self) -> BTreeSet<(Table, Bytes)> {
        let expires = |row: &&(Table, Bytes)| {
            matches!(row.0, Table::History | Table::Period(_)) && !is_log_line(row.0, &row.1)
        };
        let stores = self.copies();
        stores.iter().flat_map(|store| store.rows.tables().0.keys().filter(expires)).cloned().collect()
    }

    /// Just before the retention has passed, every key and outcome must be there. After it, none may be left.
    pub async fn demand_expiry(&mut self) -> Result<()> {
        let mut rows = self.rows_that_expire();
        rows.retain(|(table, _)| table.period().is_none_or(|it| !it.is_of_a_change_log()));
        // The run has taken time too, and on clocks that may be fast.
        self.skip(self.age_left.saturating_sub(2 * (self.world.elapsed() + TIME_TO_EXPIRE)));
        self.pass(TIME_TO_EXPIRE).await;
        let kept = self.rows_that_expire();
        let lost = rows.difference(&kept).next();
        ensure!(lost.is_none(), "a key or outcome has expired early: {lost:?}");

        let expired = until("keys and outcomes to expire", async || {
            // Again and again, because a new leader goes on from the last age that was written down.
            self.skip(2 * RETENTION);
            Ok(self.rows_that_expire().is_empty())
        });
        expired.await
    }
}
