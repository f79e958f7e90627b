//! The rows that one edit has written, in one piece of memory.

use serde::Serialize;
use tidewell_model::HashMap;
use tidewell_model::storage::{Table, Txn};
use tidewell_model::version::Version;

use crate::format::encode_at;

const KEPT_BYTES: usize = 32 << 10;
/// The most rows that a search goes through one by one.
const MAX_UNINDEXED: usize = 32;

/// Places in [`Writes::text`]. A deletion has no bytes after its key, where any row has its version.
#[derive(Clone, Copy, Debug)]
struct Write {
    table: Table,
    start: usize,
    key_end: usize,
    end: usize,
    is_new: bool,
}

#[derive(Debug, Default)]
pub struct Writes {
    text: Vec<u8>,
    rows: Vec<Write>,
    /// The last write of each key, among the first `indexed`.
    index: HashMap<(Table, Vec<u8>), Write>,
    indexed: usize,
}

impl Writes {
    /// Keeps as much memory as most edits need.
    pub fn clear(&mut self) {
        if self.text.capacity() > KEPT_BYTES || self.indexed > 0 {
            *self = Self::default();
        }
        self.text.clear();
        self.rows.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn has_deletions(&self) -> bool {
        self.rows.iter().any(|&write| self.row(write).is_none())
    }

    /// Of all keys and rows.
    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    /// The same without the deletions.
    pub fn put_bytes(&self) -> usize {
        self.rows.iter().filter(|&&it| self.row(it).is_some()).map(|it| it.end - it.start).sum()
    }

    /// `None` deletes.
    pub fn push(
        &mut self,
        table: Table,
        write_key: impl FnOnce(&mut Vec<u8>),
        row: Option<(Version, &impl Serialize)>,
    ) {
        let start = self.text.len();
        write_key(&mut self.text);
        let key_end = self.text.len();
        row.inspect(|(version, row)| encode_at(*version, &mut self.text, row));
        self.rows.push(Write { table, start, key_end, end: self.text.len(), is_new: false });
    }

    /// Puts a row that is encoded already. An empty one deletes.
    pub fn push_encoded(&mut self, table: Table, key: [&[u8]; 2], row: &[u8]) {
        self.push(table, |text| key.iter().for_each(|part| text.extend_from_slice(part)), None::<(_, &())>);
        self.text.extend_from_slice(row);
        self.rows.last_mut().expect("it was just added").end = self.text.len();
    }

    /// See [`Txn::insert`].
    pub fn mark_last_as_new(&mut self) {
        self.rows.last_mut().expect("a row has been written").is_new = true;
    }

    /// `None` if the key has not been written; `Some(None)` if its row was deleted.
    pub fn last(&mut self, table: Table, key: Vec<u8>) -> Option<Option<&[u8]>> {
        if self.rows.len() > self.indexed + MAX_UNINDEXED {
            for &write in &self.rows[self.indexed..] {
                self.index.insert((write.table, self.key(write).to_vec()), write);
            }
            self.indexed = self.rows.len();
        }
        let recent = self.rows[self.indexed..].iter().rfind(|&&it| it.table == table && self.key(it) == key);
        recent.or_else(|| self.index.get(&(table, key))).map(|&write| self.row(write))
    }

    /// The keys of all but the deletions.
    pub fn puts(&self) -> impl Iterator<Item = (Table, &[u8])> + Clone {
        self.rows.iter().filter(|&&it| self.row(it).is_some()).map(|&it| (it.table, self.key(it)))
    }

    pub fn apply(&self, txn: &mut dyn Txn) {
        for &write in &self.rows {
            match self.row(write) {
                Some(row) if write.is_new => txn.insert(write.table, self.key(write), row),
                Some(row) => txn.put(write.table, self.key(write), row),
                None => txn.delete(write.table, self.key(write)),
            }
        }
    }

    fn key(&self, write: Write) -> &[u8] {
        &self.text[write.start..write.key_end]
    }

    fn row(&self, write: Write) -> Option<&[u8]> {
        Some(&self.text[write.key_end..write.end]).filter(|row| !row.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::storage::{MemoryTables, View};

    use super::*;
    use crate::format::encode;

    #[test]
    fn the_last_write_of_a_key_is_found_and_applied_however_many_follow_it() {
        let (mut writes, mut expected) = (Writes::default(), HashMap::default());
        for step in 0..10 * MAX_UNINDEXED {
            let (table, key) = ([Table::Data, Table::Queues][step % 2], vec![(step * 7 % 45) as u8]);
            let row = (step % 7 > 0).then_some(step);
            assert_eq!(
                writes.last(table, key.clone()),
                expected.get(&(table, key.clone())).map(Option::as_deref)
            );
            writes.push(table, |text| text.extend(&key), row.as_ref().map(|row| (4, row)));
            expected.insert((table, key), row.as_ref().map(encode));
        }
        let mut tables = MemoryTables::default();
        writes.apply(&mut tables);
        expected.into_iter().for_each(|((table, key), row)| assert_eq!(tables.get(table, &key), Ok(row)));
    }
}
