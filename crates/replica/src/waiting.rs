//! Deltas that wait beside a base which their copy could not read. Only a leader of 0.4.0 logs deltas.
//!
//! A failed read may pass, so the base stays as it is, and each delta becomes a row of its own. A read of the row applies them,
//! so it is whole from the moment that its base can be read. Its next whole write, or its deletion, removes them.
//! Every engine passes its reads through here.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::{ShardId, delta};

use crate::command::{Row, RowWriter, Territory};
use crate::key::{directed, head_of, is_ahead};
use crate::layout::{decode_stored, encode_stored};
use crate::packed::MOST_PART_BYTES;
use crate::spoilt;

/// The engine's record under this id lists the rows that wait. It is no group's.
pub(crate) const WAITING: ShardId = crate::marker::STAMP;
/// Follows the hash in a delta's key, and starts its value. No space's name and no real value starts so.
const MARK: &[u8] = b"\xffdelta";

/// For keys of [`Table::Data`], the deltas that are to wait, oldest first.
pub(crate) type NewDeltas = BTreeMap<Vec<u8>, Vec<Vec<u8>>>;

/// The rows of [`Table::Data`] that have deltas waiting, and how many. It is in memory, so other rows cost no second read.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Waiting(Option<Arc<BTreeMap<Vec<u8>, u64>>>);

/// It starts with the row's hash, so it goes with the row in a split, and when the copy is dropped.
fn key_of_delta(key: &[u8], number: u64) -> Vec<u8> {
    [&head_of(key).to_be_bytes(), MARK, key, &number.to_be_bytes()].concat()
}

pub(crate) fn is_delta(table: Table, key: &[u8]) -> bool {
    table == Table::Data && key.get(size_of::<u64>()..).is_some_and(|rest| rest.starts_with(MARK))
}

impl Waiting {
    pub(crate) fn decode(record: &[u8]) -> Result<Self, ReadError> {
        let counts: BTreeMap<_, _> = decode_stored(WAITING, record)?;
        Ok(Self((!counts.is_empty()).then(|| counts.into())))
    }

    pub(crate) fn encode(&self) -> Bytes {
        encode_stored(self.0.as_deref().unwrap_or(&BTreeMap::new()))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(|counts| counts.is_empty())
    }

    pub(crate) fn count(&self, table: Table, key: &[u8]) -> Option<u64> {
        self.0.as_ref().filter(|_| table == Table::Data)?.get(key).copied()
    }

    fn counts_mut(&mut self) -> &mut BTreeMap<Vec<u8>, u64> {
        Arc::make_mut(self.0.get_or_insert_default())
    }

    pub(crate) fn add(&mut self, key: &[u8], delta: &[u8], writer: &mut RowWriter) {
        let (count, value) = (self.counts_mut().entry(key.to_vec()).or_default(), [MARK, delta].concat());
        writer.push(Row { table: Table::Data, key: &key_of_delta(key, *count), value: Some(&value) });
        *count += 1;
    }

    /// Drops the deltas that this write outdates.
    pub(crate) fn overwrite(&mut self, Row { table, key, .. }: Row<'_>, writer: &mut RowWriter) {
        let Some(count) = self.count(table, key) else { return };
        (0..count)
            .for_each(|number| writer.push(Row { table, key: &key_of_delta(key, number), value: None }));
        self.counts_mut().remove(key);
    }

    pub(crate) fn forget(&mut self, cleared: &Territory) {
        self.counts_mut().retain(|key, _| !cleared.contains(Table::Data, key));
    }

    /// In the scan's order.
    pub(crate) fn keys_in(&self, scan: Scan<'_>) -> Vec<&[u8]> {
        let Some(counts) = self.0.as_ref().filter(|_| scan.table == Table::Data) else { return Vec::new() };
        let end = scan.end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(scan.start)));
        let keys = counts.range::<[u8], _>((Bound::Included(scan.start), end)).map(|(key, _)| &key[..]);
        directed(keys, scan.reverse).collect()
    }

    pub(crate) fn get(
        &self,
        stored: &impl View,
        table: Table,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        let mut value = spoilt::get(stored, table, key)?;
        for number in 0..self.count(table, key).unwrap_or(0) {
            let row = stored.get(table, &key_of_delta(key, number))?;
            let apply =
                |(base, row): (Bytes, Bytes)| delta::apply(&base, row.strip_prefix(MARK)?, MOST_PART_BYTES);
            value = Some(value.zip(row).and_then(apply).ok_or_else(spoilt::error)?.into());
        }
        Ok(value)
    }

    pub(crate) fn scan(
        &self,
        stored: &impl View,
        scan: Scan<'_>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), ReadError> {
        if self.is_empty() {
            return spoilt::scan(stored, scan, visit);
        }
        let (mut keys, mut wants_more) = (self.keys_in(scan).into_iter().peekable(), Ok(true));
        spoilt::scan(stored, scan, &mut |key, value| {
            // A row that the scan has passed has no base, so reading it fails.
            wants_more = match keys.next_if(|next| !is_ahead(key, next, scan.reverse)) {
                Some(next) => {
                    self.get(stored, scan.table, next).map(|it| it.is_none_or(|it| visit(next, &it)))
                }
                None => Ok(is_delta(scan.table, key) || visit(key, value)),
            };
            wants_more == Ok(true)
        })?;
        if wants_more? && keys.next().is_some() { Err(spoilt::error()) } else { Ok(()) }
    }
}
