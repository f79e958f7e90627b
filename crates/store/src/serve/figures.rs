//! One space's line in a list of spaces.

use tidewell_model::request::Response;
use tidewell_model::roster::Figures;
use tidewell_model::storage::{Scan, Table};

use super::Snapshot;
use crate::format::rows::{OWED_EVENTS, SIZE, Size};
use crate::format::{successor, tables_of};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::SAMPLE_BYTES;

/// The first rows of a table.
struct Sample {
    bytes: u64,
    /// The key of the row after them.
    next: Option<Vec<u8>>,
}

impl Snapshot<'_> {
    pub(super) fn figures(&self) -> Result<Response> {
        let owed = absent_if_malformed(self.rows.get(&OWED_EVENTS, &()))?.unwrap_or_default();
        Ok(Response::Figures(Figures {
            bytes: self.bytes()?,
            failures: self.header.failures(),
            failed_queries: self.header.cold.usage.failed_queries(),
            pending_events: self.header.pending_events + owed.values().sum::<u64>(),
            is_being_deleted: self.header.is_being_deleted(),
        }))
    }

    fn bytes(&self) -> Result<u64> {
        let Size { counted, written, .. } =
            absent_if_malformed(self.rows.get(&SIZE, &()))?.unwrap_or_default();
        let (written, start) = (written + self.header.unsaved_growth, self.rows.prefix.bytes());
        let (end, mut read, mut estimated) = (successor(start.to_vec()), 0, 0);
        let periods = self.rows.periods()?.into_iter().flat_map(tables_of).map(Table::Period);
        for table in [Table::Data, Table::Queues, Table::History].into_iter().chain(periods) {
            let all = Scan { table, start, end: Some(&end), reverse: false };
            let Sample { bytes, next } = self.sample(all)?;
            read += bytes;
            match next {
                None => {}
                Some(_) if counted >= written.max(1) => return Ok(read.max(counted)),
                Some(next) => estimated += self.estimate_from(&next, all, bytes),
            }
        }
        Ok((read + estimated).min(counted + written).max(read))
    }

    fn sample(&self, all: Scan<'_>) -> Result<Sample> {
        let (mut bytes, mut next) = (0, None);
        self.rows.view.scan(all, &mut |key, row| {
            match bytes < SAMPLE_BYTES {
                true => bytes += (key.len() + row.len()) as u64,
                false => next = Some(key.to_vec()),
            }
            next.is_none()
        })?;
        Ok(Sample { bytes, next })
    }

    /// The files' share is scaled as that of the rows before `key`, which have `bytes`. That allows for compression, and
    /// for versions that have been replaced.
    fn estimate_from(&self, key: &[u8], all: Scan<'_>, bytes: u64) -> u64 {
        let [sample, rest] = [Scan { end: Some(key), ..all }, Scan { start: key, ..all }]
            .map(|it| self.rows.view.footprint(it));
        let scale = match (bytes.saturating_sub(sample.in_memory), sample.in_files) {
            (live, stored @ 1..) if live > bytes / 2 => live as f64 / stored as f64,
            _ => 1.0,
        };
        rest.in_memory + (rest.in_files as f64 * scale) as u64
    }
}
