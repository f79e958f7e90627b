//! Choosing each row's form, on the thread that wrote it.

use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::quality::RandomState;
use lz4_flex::block::{CompressTable, compress_into_with_table, get_maximum_output_size};
use tidewell_model::delta::{self, put_bytes, put_number};
use tidewell_model::storage::Table;
use tidewell_model::{HashMap, Millis, SpaceHash, mark};

use super::{DELETED, DELTA, LZ4, PACKED, PLAIN};
use crate::command::{Row, Rows, table_number};

/// A shorter value has next to nothing that repeats.
const LEAST_COMPRESSED_BYTES: usize = 192;
/// A row counts as recent for one or two such spans, which end sooner with this many keys.
const RECENT_MS: Millis = 30_000;
const RECENT_KEYS: usize = 28_000;
/// A base that has left the write buffers costs each copy a read of its files, which only a large delta earns back.
/// So a row is a base only for this many later writes for each of its bytes.
const WRITES_PER_BYTE: usize = 6;

/// One for each thread that writes rows. It holds at most 600 KB.
pub struct Packer {
    least_delta_bytes: usize,
    /// The keys of the rows that all copies are likely to have in memory, so that a delta makes none read its disk. Newest first.
    /// Each is a hash, with the number of its last write.
    recent: [HashMap<u32, u32>; 2],
    writes: u32,
    recent_since: Millis,
    hasher: RandomState,
    table: CompressTable,
}

impl Packer {
    /// See [`delta::LEAST_BYTES`].
    pub fn new(least_delta_bytes: usize) -> Self {
        let (recent, writes, recent_since, hasher) = Default::default();
        Self { least_delta_bytes, recent, writes, recent_since, hasher, table: CompressTable::large() }
    }

    pub fn set_time(&mut self, now: Millis) {
        let spans = now.saturating_sub(self.recent_since) / RECENT_MS;
        for _ in 0..spans.min(2) {
            self.begin_span();
            self.recent_since = now;
        }
    }

    fn begin_span(&mut self) {
        self.recent.reverse();
        self.recent[0].clear();
    }

    /// `base_of` reads a row of [`Table::Data`] as it was before these.
    pub(crate) fn pack(&mut self, rows: &[u8], base_of: impl Fn(&[u8]) -> Option<Bytes>) -> Bytes {
        let (mut part, mut spaces) = (Vec::with_capacity(rows.len() / 2), HashMap::default());
        for Row { table, key, value } in Rows::of(rows).expect("they come from a writer") {
            let shrunk = value.and_then(|value| {
                let delta = (table == Table::Data).then(|| self.delta(key, value, &base_of)).flatten();
                delta.map(|delta| (DELTA, delta)).or_else(|| Some((LZ4, self.compressed(value)?)))
            });
            let form = shrunk.as_ref().map_or(value.map_or(DELETED, |_| PLAIN), |&(form, _)| form);
            part.push(form | table_number(table));
            part.extend(table.period().iter().flat_map(|period| period.0));
            let ((space, own_key), next) = (split_off_space(key), spaces.len());
            put_number(&mut part, *spaces.entry(space).or_insert(next));
            if spaces.len() > next {
                put_bytes(&mut part, space);
            }
            put_bytes(&mut part, own_key);
            match (value, shrunk) {
                (Some(value), Some((_, bytes))) => {
                    put_number(&mut part, value.len());
                    put_bytes(&mut part, &bytes);
                }
                (Some(value), None) => put_bytes(&mut part, value),
                (None, _) => {}
            }
        }
        let mut entry = vec![PACKED];
        put_number(&mut entry, rows.len());
        put_bytes(&mut entry, &part);
        entry.into()
    }

    fn delta(
        &mut self,
        key: &[u8],
        value: &[u8],
        base_of: impl Fn(&[u8]) -> Option<Bytes>,
    ) -> Option<Vec<u8>> {
        if value.len() < self.least_delta_bytes {
            return None;
        }
        if self.recent[0].len() >= RECENT_KEYS {
            self.begin_span();
        }
        let hash = self.hasher.hash_one(key) as u32;
        self.writes = self.writes.wrapping_add(1);
        let last = self.recent[0].insert(hash, self.writes).or_else(|| self.recent[1].get(&hash).copied())?;
        if self.writes.wrapping_sub(last) as usize > WRITES_PER_BYTE * value.len() {
            return None;
        }
        delta::between(&base_of(key)?, value).inspect(|_| mark!("a row is logged as a delta"))
    }

    /// `None` unless that saves an eighth.
    fn compressed(&mut self, value: &[u8]) -> Option<Vec<u8>> {
        if value.len() < LEAST_COMPRESSED_BYTES {
            return None;
        }
        let mut bytes = vec![0; get_maximum_output_size(value.len())];
        let len = compress_into_with_table(value, &mut bytes, &mut self.table).expect("it has room");
        bytes.truncate(len);
        (len <= value.len() - value.len() / 8).then_some(bytes)
    }
}

/// A shard's keys start with a hash, and a name that ends with a zero byte.
pub(crate) fn split_off_space(key: &[u8]) -> (&[u8], &[u8]) {
    let name_len = key.iter().skip(size_of::<SpaceHash>()).position(|&byte| byte == 0);
    key.split_at(name_len.map_or(0, |len| size_of::<SpaceHash>() + len + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_many_other_writes_only_a_large_row_is_still_a_base() {
        let mut packer = Packer::new(delta::LEAST_BYTES);
        let mut is_delta = |key: &[u8], len| {
            let value = Bytes::from(vec![7; len]);
            packer.delta(key, &value, |_| Some(value.clone())).is_some()
        };
        for (others, expected) in [(0, [false, false]), (100, [true, true]), (5_000, [false, true])] {
            (0..others).for_each(|_| _ = is_delta(b"other", 300));
            assert_eq!([is_delta(b"small", 300), is_delta(b"large", 10_000)], expected);
        }
    }
}
