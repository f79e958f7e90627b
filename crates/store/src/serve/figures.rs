//! One space's line in a list of spaces.

use tidewell_model::request::Response;
use tidewell_model::roster::Figures;
use tidewell_model::storage::{Scan, Table};

use super::Snapshot;
use crate::format::rows::{OWED_EVENTS, SIZE};
use crate::format::{Header, Reader, successor, tables_of};
use crate::problem::{Result, absent_if_malformed};

/// A space of up to this many rows and bytes is measured on the spot.
const ROWS_READ: u64 = 2_000;
const BYTES_READ: u64 = 2 << 20;

impl Reader<'_> {
    pub(crate) fn figures(&self, header: &Header, bytes: u64) -> Result<Response> {
        let owed = absent_if_malformed(self.get(&OWED_EVENTS, &()))?.unwrap_or_default();
        Ok(Response::Figures(Figures {
            bytes,
            failures: header.failures(),
            failed_queries: header.cold.usage.failed_queries(),
            pending_events: header.pending_events + owed.values().sum::<u64>(),
            is_being_deleted: header.is_being_deleted(),
        }))
    }
}

impl Snapshot<'_> {
    pub(super) fn figures(&self) -> Result<Response> {
        self.rows.figures(self.header, self.bytes()?)
    }

    fn bytes(&self) -> Result<u64> {
        let start = self.rows.prefix.bytes();
        let (end, mut rows, mut bytes) = (successor(start.to_vec()), 0, 0);
        let periods = self.rows.periods()?.into_iter().flat_map(tables_of).map(Table::Period);
        for table in [Table::Data, Table::Queues, Table::History].into_iter().chain(periods) {
            let mut is_small = true;
            self.rows.view.scan(
                Scan { table, start, end: Some(&end), reverse: false },
                &mut |key, row| {
                    (rows, bytes) = (rows + 1, bytes + (key.len() + row.len()) as u64);
                    is_small = rows < ROWS_READ && bytes < BYTES_READ;
                    is_small
                },
            )?;
            if !is_small {
                let size = absent_if_malformed(self.rows.get(&SIZE, &()))?.unwrap_or_default();
                return Ok(bytes.max(size.counted));
            }
        }
        Ok(bytes)
    }
}
