//! When a shard's cluster was restored from a backup.
//!
//! A name that is vacant in the backup may have had tenants since, under the very number that its next one gets.
//! Only the time of signing tells their tokens apart.

use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::version::FIFTH;
use tidewell_model::{SpaceHash, UnixMs};

use super::{Shard, age};
use crate::Context;
use crate::format::{decode, encode};
use crate::problem::Problem;

/// Each lane has a row of its own, behind those of the age clock.
fn key(first: SpaceHash, lane: u16) -> Vec<u8> {
    [&age::key(first, u16::MAX)[..], &lane.to_be_bytes()].concat()
}

/// The latest of the lanes' times, or 0.
pub(super) fn saved(view: &dyn View, first: SpaceHash) -> Result<UnixMs, ReadError> {
    let (start, end, mut latest) = (&key(first, 0), &key(first, u16::MAX), Some(0));
    view.scan(Scan { table: Table::Data, start, end: Some(end), reverse: false }, &mut |_, row| {
        latest = latest.zip(decode::<UnixMs>(row)).map(|(latest, time)| time.max(latest));
        true
    })?;
    latest.ok_or_else(|| ReadError("the row with the time of a shard's restore is malformed".into()))
}

impl Shard {
    /// A time that is ahead would lock new tenants out, and one that is behind would let former ones in.
    pub(super) fn note_restore(&mut self, context: &mut Context<'_>) -> Result<(), Problem> {
        if self.version < FIFTH {
            return Ok(());
        }
        if context.now.doubt.is_wide() {
            return Err(Problem::time_in_doubt());
        }
        self.restored_at = context.now.wall;
        for &first in self.split_points.iter().chain([&self.range.first]) {
            self.save_restored_at(context, first);
        }
        Ok(())
    }

    /// For the shard that begins at `first`, or will once it has split off.
    pub(super) fn save_restored_at(&self, context: &mut Context<'_>, first: SpaceHash) {
        if self.restored_at > 0 {
            let key = key(first, self.config.lane.index as u16);
            context.txn.put(Table::Data, &key, &encode(&self.restored_at));
        }
    }
}
