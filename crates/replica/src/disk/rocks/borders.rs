//! Where shards begin and end in the large tables. A copy that has files of its own is dropped by unlinking them.

use tidewell_model::storage::{HashRange, Table};

use super::Rocks;
use super::keys::{StoredKey, end_key, row_key};
use crate::command::Territory;
use crate::layout::{Contents, Record, decode_stored};

/// A table is cut once its shards have this part of a file each, on average.
const LEAST_SHARE_OF_A_FILE: u64 = 16;

pub(super) fn borders_of(table: Table, range: HashRange) -> [StoredKey; 2] {
    let territory = Territory::of_shard(range);
    [row_key(table, territory.start()), end_key(table, territory.end())]
}

impl Rocks {
    /// They only save work, so a record that cannot be read is left out.
    pub(super) fn borders(&self) -> Vec<Vec<u8>> {
        let records = self.records().unwrap_or_default().into_iter();
        let records = records.flat_map(|(group, record)| decode_stored::<Record>(group, &record));
        let ranges =
            Vec::from_iter(records.filter(|it| it.contents != Contents::Absent).map(|it| it.layout.range));
        let least_bytes = ranges.len() as u64 * self.limits().file_bytes / LEAST_SHARE_OF_A_FILE;
        let is_large = |&table: &Table| {
            let [start, end] = borders_of(table, HashRange::ALL);
            self.bytes_between(&start, &end) >= least_bytes
        };
        let tables = Territory::of_shard(HashRange::ALL).tables(self.periods()).into_iter().filter(is_large);
        let borders = tables.flat_map(|table| ranges.iter().flat_map(move |&range| borders_of(table, range)));
        borders.map(|key| key.to_vec()).collect()
    }
}
