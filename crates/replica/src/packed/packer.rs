//! Choosing each row's form, on the thread that wrote it.
//!
//! Each value is whole, so an entry needs nothing of the state. Only 0.4.0 logged deltas, which are lost with their base.

use bytes::Bytes;
use tidewell_model::compressor::Compressor;
use tidewell_model::delta::{put_bytes, put_number};
use tidewell_model::{HashMap, SpaceHash};

use super::{DELETED, LZ4, PACKED, PLAIN};
use crate::command::{Row, Rows, table_number};

/// About what a space writes for one event.
const BYTES_PER_SPACE: usize = 1_024;
/// The most that an entry's kind and two lengths take.
const HEAD_BYTES: usize = 21;
const KEPT_BYTES: usize = 128 << 10;

/// One for each thread that writes rows.
#[derive(Default)]
pub struct Packer {
    compressor: Compressor,
    /// It keeps its memory.
    part: Vec<u8>,
}

impl Packer {
    pub(crate) fn pack(&mut self, rows: &[u8]) -> Bytes {
        let mut part = std::mem::take(&mut self.part);
        let (mut spaces, mut last) =
            (HashMap::with_capacity_and_hasher(rows.len() / BYTES_PER_SPACE, Default::default()), None);
        for Row { table, key, value } in Rows::of(rows).expect("they come from a writer") {
            // Such a row has many spaces' values, each of which is compressed already.
            let is_mixed = table.period().is_some_and(|it| it.is_of_a_change_log());
            let shrunk = value.filter(|_| !is_mixed).and_then(|value| self.compressor.compress(value));
            let form = shrunk.map_or(value.map_or(DELETED, |_| PLAIN), |_| LZ4);
            part.push(form | table_number(table));
            part.extend(table.period().iter().flat_map(|period| period.0));
            let ((space, own_key), next) = (split_off_space(key), spaces.len());
            // A space's rows mostly come together.
            let number = match last {
                Some((same, number)) if same == space => number,
                _ => *spaces.entry(space).or_insert(next),
            };
            last = Some((space, number));
            put_number(&mut part, number);
            if number == next {
                put_bytes(&mut part, space);
            }
            put_bytes(&mut part, own_key);
            match (value, shrunk) {
                (Some(value), Some(bytes)) => {
                    put_number(&mut part, value.len());
                    put_bytes(&mut part, bytes);
                }
                (Some(value), None) => put_bytes(&mut part, value),
                (None, _) => {}
            }
        }
        let mut entry = Vec::with_capacity(HEAD_BYTES + part.len());
        entry.push(PACKED);
        put_number(&mut entry, rows.len());
        put_bytes(&mut entry, &part);
        part.clear();
        part.shrink_to(KEPT_BYTES);
        self.part = part;
        self.compressor.shrink_to(KEPT_BYTES);
        entry.into()
    }
}

/// A shard's keys start with a hash, and a name that ends with a zero byte.
pub(crate) fn split_off_space(key: &[u8]) -> (&[u8], &[u8]) {
    let name_len = key.iter().skip(size_of::<SpaceHash>()).position(|&byte| byte == 0);
    key.split_at(name_len.map_or(0, |len| size_of::<SpaceHash>() + len + 1))
}
