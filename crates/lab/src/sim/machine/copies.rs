//! Compares the stores' disks with each other, byte for byte.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::{HashRange, Table, View};
use tidewell_model::{NodeId, ShardId, SpaceHash};
use tidewell_replica::memory::MemorySnapshot;
use tidewell_replica::{GroupStatus, Role};

type Row<'a> = (&'a (Table, Bytes), &'a Bytes);

/// One store's copies at one moment.
#[derive(Clone)]
pub struct Copies {
    pub node: NodeId,
    pub groups: Vec<GroupStatus>,
    pub rows: MemorySnapshot,
}

impl Copies {
    /// A copy that is recovering may hold part of a snapshot.
    fn recovered(&self) -> impl Iterator<Item = (&GroupStatus, HashRange)> {
        let recovered = self.groups.iter().filter(|copy| copy.role != Role::Recovering);
        recovered.filter_map(|copy| Some((copy, copy.route.as_ref()?.range)))
    }

    fn rows_of(&self, group: ShardId, range: HashRange) -> impl Iterator<Item = Row<'_>> {
        let (tables, start) = match group {
            CONTROL_GROUP => (&[Table::Control][..], Bytes::new()),
            _ => (&Table::OF_SHARDS[..], Bytes::copy_from_slice(&range.first.to_be_bytes())),
        };
        let periods = self.rows.tables().periods().into_iter().filter(move |_| group != CONTROL_GROUP);
        tables.iter().copied().chain(periods.map(Table::Period)).flat_map(move |table| {
            let rows = self.rows.tables().0.range((table, start.clone())..);
            rows.take_while(move |(row, _)| {
                row.0 == table && (group == CONTROL_GROUP || range.contains(hash_in(&row.1)))
            })
        })
    }

    /// The copy that has this space, and the bytes of the space's keys and rows.
    pub fn weigh(&self, space: SpaceHash) -> Option<(&GroupStatus, u64)> {
        let (copy, _) =
            self.recovered().find(|(copy, range)| copy.group != CONTROL_GROUP && range.contains(space))?;
        let rows = self.rows_of(copy.group, HashRange { first: space, last: space });
        Some((copy, rows.map(|((_, key), row)| (key.len() + row.len()) as u64).sum()))
    }

    /// Only for a store with no copy that is recovering.
    pub fn check_for_strays(&self) -> Result<()> {
        let owned: usize =
            self.recovered().map(|(copy, range)| self.rows_of(copy.group, range).count()).sum();
        let (all, node) = (self.rows.tables().0.len(), self.node);
        ensure!(owned == all, "{node:?} has {all} rows, but its copies have {owned}: {:#?}", self.groups);
        Ok(())
    }
}

fn hash_in(key: &[u8]) -> SpaceHash {
    SpaceHash::from_be_bytes(*key.first_chunk().expect("a shard's keys start with a hash"))
}

/// Copies that have applied the same entries must hold the same rows, but for those whose deltas wait in a damaged copy. Returns whether all have.
pub fn compare(stores: &[Copies]) -> Result<bool> {
    let mut firsts = BTreeMap::new();
    for store in stores {
        ensure!(!store.rows.has_met_wrong_base, "a delta has met the wrong base on {:?}", store.node);
        for (&GroupStatus { group, applied_index, damaged, .. }, range) in store.recovered() {
            let (first, first_range, is_first_damaged) =
                *firsts.entry((group, applied_index)).or_insert((store, range, damaged));
            if !damaged {
                let waits = store
                    .rows_of(group, range)
                    .any(|(row, _)| store.rows.is_waiting(row) || store.rows.is_delta(row));
                ensure!(!waits, "group {group} on {:?} hides a waiting row", store.node);
                // A waiting row would match whatever the next copy has.
                firsts.insert((group, applied_index), (store, range, damaged));
            }
            let mut ours = store.rows_of(group, range).filter(|(row, _)| !store.rows.is_delta(row));
            let mut theirs = first.rows_of(group, first_range).filter(|(row, _)| !first.rows.is_delta(row));
            let is_matched = |(row, value): Row<'_>| {
                let waits = || {
                    damaged && store.rows.is_waiting(row) || is_first_damaged && first.rows.is_waiting(row)
                };
                let read = |copies: &Copies| copies.rows.get(row.0, &row.1).ok();
                let reads_alike = || read(store).zip(read(first)).is_none_or(|(ours, theirs)| ours == theirs);
                theirs
                    .next()
                    .is_some_and(|theirs| theirs.0 == row && (theirs.1 == value || waits() && reads_alike()))
            };
            ensure!(
                first.node == store.node || ours.all(is_matched) && theirs.next().is_none(),
                "the copies of group {group} on {:?} and {:?} differ at index {applied_index}",
                first.node,
                store.node
            );
        }
    }
    let groups: Vec<_> = firsts.into_keys().map(|(group, _)| group).collect();
    let have_recovered = stores.iter().all(|store| store.recovered().count() == store.groups.len());
    Ok(have_recovered && groups.is_sorted_by(|a, b| a < b))
}
