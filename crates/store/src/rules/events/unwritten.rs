//! The newest events of a space's queue, which have no rows yet. Most finish before they need one.
//!
//! Rules read the space through [`WithUnwritten`], so none of them can tell the difference.

use std::sync::Arc;

use bytes::Bytes;

use tidewell_model::Seq;
use tidewell_model::event::Event;
use tidewell_model::storage::{ReadError, Scan, Table, View};

use super::queue::Events;
use crate::format::rows::EVENTS;
use crate::format::{SpacePrefix, encode, number_in};

/// In seq order, and behind all that have rows.
#[derive(Debug, Default)]
pub struct Unwritten(pub Events);

impl Unwritten {
    pub fn get(&self, seq: Seq) -> Option<&Arc<Event>> {
        self.0.binary_search_by_key(&seq, |event| event.seq).ok().map(|at| &self.0[at])
    }

    pub fn over<'a>(&'a self, below: &'a dyn View, prefix: &'a SpacePrefix) -> WithUnwritten<'a> {
        WithUnwritten { events: self, below, prefix }
    }
}

pub struct WithUnwritten<'a> {
    events: &'a Unwritten,
    below: &'a dyn View,
    prefix: &'a SpacePrefix,
}

impl View for WithUnwritten<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let own = key.strip_prefix(self.prefix.bytes()).and_then(|key| EVENTS.own_key(table, key));
        match own.and_then(number_in).and_then(|seq| self.events.get(seq)) {
            Some(event) => Ok(Some(encode(event))),
            None => self.below.get(table, key),
        }
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        let events = self.events.0.iter().filter(|_| scan.table == EVENTS.table);
        let mut rows = Vec::from_iter(events.map(|event| (self.prefix.key(EVENTS.tag, &event.seq), event)));
        rows.retain(|(key, _)| scan.start <= &key[..] && scan.end.is_none_or(|end| &key[..] < end));
        if !scan.reverse {
            rows.reverse();
        }
        let mut going = true;
        self.below.scan(scan, &mut |key, row| {
            while going && let Some((own, event)) = rows.pop_if(|(own, _)| (&own[..] < key) != scan.reverse) {
                going = visit(&own, &encode(event));
            }
            going = going && visit(key, row);
            going
        })?;
        rows.iter().rev().all(|(key, event)| going && visit(key, &encode(event)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::Name;
    use tidewell_model::storage::{MemoryTables, Txn};

    use super::*;
    use crate::rules::events::queue::stand_in;

    #[test]
    fn every_read_gives_what_it_would_if_the_events_had_rows() {
        let space = Name::new("a").unwrap();
        let prefix = SpacePrefix::of(&space);
        let key = |at: u64| prefix.key(EVENTS.tag + u8::from(at > 5), &at);
        let (mut some, mut all, mut unwritten) = <(MemoryTables, MemoryTables, Unwritten)>::default();
        for event in [1, 2, 3, 5, 7].map(|seq| stand_in(&space, seq)) {
            all.put(EVENTS.table, &key(event.seq), &encode(&event));
            match event.seq {
                3 | 5 => unwritten.0.push(event.into()),
                seq => some.put(EVENTS.table, &key(seq), &encode(&event)),
            }
        }
        let reads = |view: &dyn View| {
            let mut seen = Vec::new();
            for case in 0..9 * 9 * 6 * 4 {
                let (start, end, mut left) = (key(case % 9), key(case / 9 % 9), 1 + case / 81 % 6);
                let table = [EVENTS.table, Table::Data][case as usize / 972];
                let scan = Scan {
                    table,
                    start: &start,
                    end: Some(&end[..]).filter(|_| start < end),
                    reverse: case / 486 == 1,
                };
                seen.push((start.clone(), view.get(table, &start).unwrap()));
                let mut visit = |key: &[u8], row: &[u8]| {
                    seen.push((key.to_vec(), Some(Bytes::copy_from_slice(row))));
                    left -= 1;
                    left > 0
                };
                view.scan(scan, &mut visit).unwrap();
            }
            seen
        };
        assert!(reads(&unwritten.over(&some, &prefix)) == reads(&all));
    }
}
