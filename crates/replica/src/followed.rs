//! A group's log as a continuous backup sees it: what it may read, what is kept for it, and what the entries mean.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::following::{FollowerId, LogClaim, RowWrite, ShardLog};
use tidewell_model::storage::Table;
use tidewell_model::{Millis, NodeId, ShardId};

use crate::command::{Row, Rows, is_valid};
use crate::layout::Position;
use crate::packed::{Parts, split_off_space, writes_in_part};
use crate::{Entry, Log};

/// A follower that has been silent for so long is gone.
const CLAIM_LASTS: Millis = 6 * 3_600_000;

pub struct AppliedLog {
    pub(crate) group: ShardId,
    pub(crate) copies: Vec<NodeId>,
    pub(crate) disk: Arc<dyn Log>,
    /// The disk has the entries after the first of these, through the second.
    pub(crate) stored: (u64, u64),
    /// Those that follow. A leader may apply them before it has synced them.
    pub(crate) newest: Vec<Bytes>,
}

impl ShardLog for AppliedLog {
    fn applied(&self) -> u64 {
        self.stored.1 + self.newest.len() as u64
    }

    fn copies(&self) -> Vec<NodeId> {
        self.copies.clone()
    }

    fn entries(&self, first: u64, last: u64, max_bytes: usize) -> Vec<Bytes> {
        let (before, through) = self.stored;
        if first <= before || first > last {
            return Vec::new();
        }
        if first > through {
            return Vec::from_iter(self.newest.get((first - through - 1) as usize).cloned());
        }
        // They may have been cut since. Damage is for the scrub to report.
        let read = self.disk.entries(self.group, first, last.min(through) + 1, max_bytes).unwrap_or_default();
        let in_order = |(entry, index): (Entry, u64)| (entry.index == index).then_some(entry.data);
        read.into_iter().zip(first..).map_while(in_order).collect()
    }
}

#[derive(Clone, Copy)]
struct Wish {
    after: u64,
    latest_cut: u64,
    lapses_at: Millis,
}

/// What followers want of one copy's log. A restart forgets it, until their next cut.
#[derive(Clone, Default)]
pub(crate) struct Followers(BTreeMap<FollowerId, Wish>);

impl Followers {
    pub fn note(&mut self, LogClaim { follower, after, latest_cut }: LogClaim, now: Millis) {
        let after = after.or(self.0.get(&follower).map(|wish| wish.after)).unwrap_or(0);
        self.0.insert(follower, Wish { after, latest_cut, lapses_at: now + CLAIM_LASTS });
    }

    /// They want all the log of a group that splits off.
    pub fn of_child(&self) -> Self {
        let anew =
            |(&id, wish): (_, &Wish)| (id, Wish { after: 0, latest_cut: Position::BIRTH.index, ..*wish });
        Self(self.0.iter().map(anew).collect())
    }

    /// The index after which entries are wanted, of a log that has been cut through `base`.
    pub fn want_after(&mut self, base: u64, now: Millis) -> Option<u64> {
        self.0.retain(|_, wish| base <= wish.latest_cut && now < wish.lapses_at);
        self.0.values().map(|wish| wish.after).min()
    }
}

/// Visits the writes of an entry in order, each with its table, the start of its key through the space's name, and the
/// rest. `None` if it is no entry that this version knows.
pub fn writes_in(entry: &[u8], visit: &mut impl FnMut(Table, &[u8], &[u8], RowWrite<&[u8]>)) -> Option<()> {
    if !is_valid(entry) {
        return None;
    }
    for Row { table, key, value } in Rows::of(entry).unwrap_or_default() {
        let (space, own_key) = split_off_space(key);
        visit(table, space, own_key, value.map_or(RowWrite::Delete, RowWrite::Put));
    }
    Parts::of(entry).into_iter().flatten().try_for_each(|(_, part)| writes_in_part(part, visit))
}
