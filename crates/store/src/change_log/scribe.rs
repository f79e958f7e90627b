//! The one writer of a shard's change log, for as long as a node serves the shard without a break.

use tidewell_model::change_feed::Terms;
use tidewell_model::storage::{HashRange, Period, ReadError, Table, Txn, View};
use tidewell_model::version::{SEVENTH, SIXTH, Version};
use tidewell_model::{Leadership, Millis, mark};

use super::{Authors, Head, Preamble, Segment, authors_key, head_key, row_key};
use crate::format::encode_at;
use crate::rules::surely;

/// A log has about so many segments, and so keeps an eighth more than it must.
const SEGMENTS: u64 = 8;
const SHORTEST_SEGMENT: Millis = 2_000;
/// An idle log's age is saved this often.
const LONGEST_UNSAVED: Millis = 600_000;
const KEPT_AUTHORS: usize = 64;

/// How much room a log has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// Beyond this, it drops its oldest rows.
    pub most_bytes: u64,
    /// But a consumer has this long to read a row.
    pub least_kept: Millis,
    /// What it would have if all logs on its store were alike.
    pub even_share: u64,
}

#[derive(Debug)]
pub struct Scribe {
    range: HashRange,
    leadership: Leadership,
    head: Head,
    authors: Authors,
    /// The cluster's.
    version: Version,
    /// Those that it has heard of. The head has the ones that it was last written with.
    terms: Terms,
    /// The monotonic time at which the head's age held.
    aged_at: Millis,
    even_share: u64,
}

impl Scribe {
    /// `view` must hold every entry of earlier terms. Writers cannot wait for a head that is unreadable, so then it begins
    /// another log, and consumers begin again.
    pub fn open(
        view: &dyn View,
        range: HashRange,
        leadership: Leadership,
        now: Millis,
    ) -> (Self, Option<ReadError>) {
        let (head, error) = match Head::read(view, range.first) {
            Ok(head) => (head.unwrap_or_default(), None),
            Err(problem) => (Head::default(), Some(ReadError(problem.into_error().message))),
        };
        let (terms, authors) = (head.terms, Authors::read(view, range.first));
        (
            Self {
                range,
                leadership,
                terms,
                head,
                authors,
                version: SIXTH,
                aged_at: now,
                even_share: u64::MAX,
            },
            error,
        )
    }

    pub fn raise_version(&mut self, version: Version) {
        self.version = self.version.max(version);
    }

    /// For the log of a shard that splits off after the last row.
    pub fn heir(&self) -> Leadership {
        self.head.end(self.range.first).heir()
    }

    /// After a split. A consumer that has followed the whole up to it then knows this log for its sequel, in any era.
    pub fn inherit(&mut self, heir: Leadership) {
        if self.head.last_row == 0 && self.version >= SEVENTH {
            self.head.author = heir;
        }
    }

    /// Before any records that were made under them.
    pub fn hear(&mut self, terms: Terms) {
        self.terms = self.terms.or_later(terms);
    }

    /// Whether the shard has a log, or is to have one.
    pub fn is_needed(&self) -> bool {
        self.terms.keep.or(self.head.terms.keep).is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.head.bytes()
    }

    fn age(&self, now: Millis) -> Millis {
        self.head.age + now.saturating_sub(self.aged_at)
    }

    /// What it writes must commit together with the changes that the records tell of.
    pub fn append(&mut self, txn: &mut dyn Txn, records: &[u8], now: Millis) {
        let Some(keep) = self.terms.keep else { return };
        if self.head.author != self.leadership && self.version >= SEVENTH {
            self.save_author(txn);
        }
        let most_bytes = self.even_share.max(self.bytes()) / SEGMENTS;
        let (age, head) = (self.age(now), &mut self.head);
        let has_room = |it: &Segment| {
            let span = age - it.ages.0;
            span < SHORTEST_SEGMENT || span < keep / SEGMENTS && it.bytes < most_bytes
        };
        head.last_row += 1;
        if !head.segments.last().is_some_and(has_room) {
            let table = Period::of_change_log(head.begun);
            head.segments.push(Segment { table, first_row: head.last_row, bytes: 0, ages: (age, age) });
            head.begun = head.begun.wrapping_add(1);
        }
        let (previous_author, author) =
            (std::mem::replace(&mut head.author, self.leadership), self.leadership);
        let mut row = Vec::with_capacity(size_of::<Preamble>() + records.len());
        encode_at(SIXTH, &mut row, &Preamble { previous_author, author, last_hash: self.range.last });
        row.extend_from_slice(records);
        let (key, segment) =
            (row_key(self.range.first, head.last_row), head.segments.last_mut().expect("it has one"));
        (segment.bytes, segment.ages.1) = (segment.bytes + (key.len() + row.len()) as u64, age);
        txn.insert(Table::Period(segment.table), &key, &row);
        self.save_head(txn, now);
    }

    /// Now and then. Drops what is too old, and the oldest rows of a log that has more than it is allowed.
    pub fn tend(&mut self, txn: &mut dyn Txn, allowance: Allowance, now: Millis) {
        let Allowance { most_bytes, least_kept, even_share } = allowance;
        self.even_share = even_share.min(most_bytes);
        let Some(keep) = self.terms.keep else { return self.erase(txn) };
        if self.head.last_row == 0 {
            // Its author then tells this history from any other, also while nothing changes.
            return self.append(txn, &[], now);
        }
        let (age, count) = (self.age(now), self.head.segments.len());
        while let Some(&oldest) = self.head.segments.first() {
            let unwritten_for = age - oldest.ages.1;
            let lacks_room = self.bytes() > most_bytes && unwritten_for >= least_kept;
            if unwritten_for < surely(keep) && !lacks_room {
                break;
            }
            mark!("a change log drops a segment");
            self.drop_rows(txn, oldest);
            self.head.segments.remove(0);
        }
        let is_unsaved = count > 0 && now >= self.aged_at + LONGEST_UNSAVED;
        if self.head.segments.len() < count || self.terms.keep != self.head.terms.keep || is_unsaved {
            self.save_head(txn, now);
        }
    }

    fn erase(&mut self, txn: &mut dyn Txn) {
        if self.head.terms.keep.is_some() {
            std::mem::take(&mut self.head).segments.into_iter().for_each(|it| self.drop_rows(txn, it));
            txn.delete(Table::Data, &head_key(self.range.first));
            txn.delete(Table::Data, &authors_key(self.range.first));
            self.authors = Authors::default();
        }
    }

    fn drop_rows(&self, txn: &mut dyn Txn, segment: Segment) {
        txn.expire(segment.table, self.range);
    }

    /// Before the next writes a row.
    fn save_author(&mut self, txn: &mut dyn Txn) {
        let (Authors(all), mut row) = (&mut self.authors, Vec::new());
        all.push((self.head.author, self.head.last_row));
        all.drain(..all.len().saturating_sub(KEPT_AUTHORS));
        encode_at(SEVENTH, &mut row, &self.authors);
        txn.put(Table::Data, &authors_key(self.range.first), &row);
    }

    fn save_head(&mut self, txn: &mut dyn Txn, now: Millis) {
        (self.head.age, self.head.terms, self.aged_at) = (self.age(now), self.terms, now);
        let mut row = Vec::new();
        encode_at(SIXTH, &mut row, &self.head);
        txn.put(Table::Data, &head_key(self.range.first), &row);
    }
}
