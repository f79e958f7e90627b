//! Choosing each row's form, on the thread that wrote it.
//!
//! Each value is whole, so an entry needs nothing of the state. Only 0.4.0 logged deltas, which are lost with their base.

use bytes::Bytes;
use lz4_flex::block::{CompressTable, compress_into_with_table, get_maximum_output_size};
use tidewell_model::delta::{put_bytes, put_number};
use tidewell_model::{HashMap, SpaceHash};

use super::{DELETED, LZ4, PACKED, PLAIN};
use crate::command::{Row, Rows, table_number};

/// A shorter value has next to nothing that repeats.
const LEAST_COMPRESSED_BYTES: usize = 192;

/// One for each thread that writes rows.
pub struct Packer {
    table: CompressTable,
}

impl Default for Packer {
    fn default() -> Self {
        Self { table: CompressTable::large() }
    }
}

impl Packer {
    pub(crate) fn pack(&mut self, rows: &[u8]) -> Bytes {
        let (mut part, mut spaces) = (Vec::with_capacity(rows.len() / 2), HashMap::default());
        for Row { table, key, value } in Rows::of(rows).expect("they come from a writer") {
            let shrunk = value.and_then(|value| self.compressed(value));
            let form = shrunk.as_ref().map_or(value.map_or(DELETED, |_| PLAIN), |_| LZ4);
            part.push(form | table_number(table));
            part.extend(table.period().iter().flat_map(|period| period.0));
            let ((space, own_key), next) = (split_off_space(key), spaces.len());
            put_number(&mut part, *spaces.entry(space).or_insert(next));
            if spaces.len() > next {
                put_bytes(&mut part, space);
            }
            put_bytes(&mut part, own_key);
            match (value, shrunk) {
                (Some(value), Some(bytes)) => {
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
