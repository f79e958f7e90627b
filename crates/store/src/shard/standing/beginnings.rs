//! When a shard's cluster was restored from a backup, and when the shard was given up.
//!
//! A name that is vacant in the backup may have had tenants since, under the very number that its next one gets.
//! So it takes only tokens that were signed with this cluster's own key, or after the restore if that was at version 5.

use tidewell_model::era::Era;
use tidewell_model::message::Issued;
use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::version::SIXTH;
use tidewell_model::{SpaceHash, UnixMs};

use super::age;
use crate::Context;
use crate::format::{decode, encode};
use crate::problem::Problem;
use crate::rules::{AFTER_ALL_DATES, CLEAR_GAP};
use crate::shard::Shard;

/// Each time is 0 if that has never happened.
#[derive(Clone, Copy, Debug)]
pub(in crate::shard) struct Beginnings {
    pub restored_at: UnixMs,
    pub given_up_at: UnixMs,
    is_first_leader: bool,
}

/// Each lane has a row of its own, behind those of the age clock.
pub(super) fn key(first: SpaceHash, lane: u16) -> Vec<u8> {
    [&age::key(first, u16::MAX)[..], &lane.to_be_bytes()].concat()
}

/// The latest of the lanes' times.
pub(in crate::shard) fn saved(
    view: &dyn View,
    first: SpaceHash,
    is_first_leader: bool,
) -> Result<Beginnings, ReadError> {
    let (start, end, mut latest) = (&key(first, 0), &key(first, u16::MAX), Some((0, 0)));
    view.scan(Scan { table: Table::Data, start, end: Some(end), reverse: false }, &mut |_, row| {
        let both = latest.zip(decode::<(UnixMs, UnixMs)>(row));
        latest = both.map(|(latest, times)| (times.0.max(latest.0), times.1.max(latest.1)));
        true
    })?;
    let (restored_at, given_up_at) =
        latest.ok_or_else(|| ReadError("the row with the time of a shard's restore is malformed".into()))?;
    Ok(Beginnings { restored_at, given_up_at, is_first_leader })
}

impl Shard {
    pub(in crate::shard) fn note_restore(&mut self, context: &mut Context<'_>) -> Result<(), Problem> {
        let (restored_at, given_up_at) = match self.version {
            SIXTH.. => (Issued::WITH_OWN_KEY, AFTER_ALL_DATES),
            // A time that is ahead would lock new tenants out, and one that is behind would let former ones in.
            _ if context.now.doubt.is_wide() => return Err(Problem::time_in_doubt()),
            _ => (context.now.wall, context.now.earliest()),
        };
        self.standing.beginnings.restored_at = restored_at;
        // A backup does not say when, so any of its sends may be for a tenant that was lost.
        if Era::of(context.route.generation).first_tenant() > 0 {
            self.standing.beginnings.given_up_at = given_up_at;
        }
        self.save_all_beginnings(context);
        Ok(())
    }

    /// A shard that was given up begins at the first version, and is raised before it has a space.
    pub(in crate::shard) fn note_giving_up(&mut self, context: &mut Context<'_>) {
        let is_new = self.standing.beginnings.is_first_leader && self.overview.spaces() == 0;
        if is_new && Era::of(context.route.generation).first_tenant() > 0 {
            self.standing.beginnings.given_up_at =
                if self.version >= SIXTH { AFTER_ALL_DATES } else { context.now.earliest() + CLEAR_GAP };
            self.save_all_beginnings(context);
        }
    }

    fn save_all_beginnings(&self, context: &mut Context<'_>) {
        for &first in self.standing.split_points.iter().chain([&self.range.first]) {
            self.save_beginnings(context, first);
        }
    }

    /// For the shard that begins at `first`, or will once it has split off.
    pub(in crate::shard) fn save_beginnings(&self, context: &mut Context<'_>, first: SpaceHash) {
        let times = (self.standing.beginnings.restored_at, self.standing.beginnings.given_up_at);
        if times != (0, 0) {
            context.txn.put(Table::Data, &key(first, self.config.lane.index as u16), &encode(&times));
        }
    }
}
