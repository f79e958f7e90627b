//! Recent writes, in memory, in one part for each lane.
//!
//! The engine's writer only puts each row into its part's inbox, and the lane indexes it. Whoever reads a part
//! first indexes what is waiting, so nothing but time depends on the lanes.

mod arena;
mod directory;
mod listing;
mod parcel;
mod part;
mod pool;
mod shortcuts;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tidewell_model::ShardId;
use tidewell_model::prefetch::prefetch;
use tidewell_model::storage::{Period, Scan, Table};
use tidewell_model::wire::LaneId;

use self::listing::Listed;
use self::parcel::{Dealer, Parcel};
use self::part::{Part, ROWS_FETCHED_TOGETHER};
pub use self::pool::Pool;
pub use self::shortcuts::{Shortcut, just_above};
use crate::command::{Row, table_number};
use crate::key::{Key, head_of, is_ahead};
use crate::{EngineWrite, Piece};

/// Every read checks every cleared range. Charging this much for one keeps them few.
const RANGE_BYTES: usize = 256 << 10;
/// The writer does the work of a lane that has left this much waiting.
const MOST_WAITING_BYTES: usize = 1 << 20;
const KEYS_PER_LOCK: usize = 64;

/// The end of a batch. It rises by at least the count of writes.
pub type Moment = u32;

/// A key and its value, or `None` if it was deleted.
pub type OwnedRow = (Key, Option<Bytes>);

/// Hides the rows in older layers.
#[derive(Clone)]
pub struct ClearedRange {
    written: Moment,
    is_expiry: bool,
    table: Table,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl ClearedRange {
    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end.as_ref().is_none_or(|end| key < &end[..])
    }

    pub fn as_write(&self) -> EngineWrite<'_> {
        match (self.table, &self.start, self.end.as_deref()) {
            (Table::Period(period), start, end) if self.is_expiry => {
                EngineWrite::Expire { period, start, end }
            }
            (table, start, end) => EngineWrite::DeleteRange { table, start, end },
        }
    }
}

/// When a batch is written, and the oldest moment that anyone may still read.
#[derive(Clone, Copy, Default)]
pub struct Times {
    pub now: Moment,
    pub oldest_read: Moment,
}

/// Aligned, so that lanes share no line of the processor's cache.
#[repr(align(128))]
struct SharedPart {
    inbox: Mutex<Vec<Parcel>>,
    /// Held from taking parcels until they are indexed, which keeps them in order.
    taken: Mutex<Vec<Parcel>>,
    /// Of both.
    waiting_bytes: AtomicUsize,
    indexed_bytes: AtomicUsize,
    indexed: RwLock<Part>,
}

impl SharedPart {
    fn new(pool: &Pool) -> Self {
        let (inbox, taken, waiting_bytes, indexed_bytes) = Default::default();
        Self { inbox, taken, waiting_bytes, indexed_bytes, indexed: Part::new(pool).into() }
    }

    fn post(&self, parcel: Parcel) {
        if self.waiting_bytes.load(Relaxed) > MOST_WAITING_BYTES {
            self.catch_up();
        }
        self.waiting_bytes.fetch_add(parcel.bytes, Release);
        self.inbox.lock().push(parcel);
    }

    /// It locks the part only for a parcel. Write-back reads it for seconds, once there are none.
    fn catch_up(&self) {
        if self.waiting_bytes.load(Acquire) == 0 {
            return;
        }
        let mut taken = self.taken.lock();
        std::mem::swap(&mut *taken, &mut self.inbox.lock());
        for parcel in taken.drain(..) {
            self.change(|part| parcel.write_to(part));
            self.waiting_bytes.fetch_sub(parcel.bytes, Release);
        }
    }

    fn change(&self, change: impl FnOnce(&mut Part)) {
        let mut part = self.indexed.write();
        change(&mut part);
        self.indexed_bytes.store(part.bytes(), Relaxed);
    }

    fn read(&self) -> RwLockReadGuard<'_, Part> {
        self.catch_up();
        self.indexed.read()
    }

    /// Locks it for a few at a time.
    fn rows(&self, scan: Scan<'_>, as_of: Moment) -> impl Iterator<Item = OwnedRow> {
        self.catch_up();
        let mut next: Option<Option<Key>> = Some(None);
        let pieces = std::iter::from_fn(move || {
            let after = next.take()?;
            let (rows, last) = self.indexed.read().rows(scan, after.as_deref(), as_of, KEYS_PER_LOCK);
            next = last.map(Some);
            Some(rows)
        });
        pieces.flatten()
    }
}

pub struct Buffer {
    parts: Box<[SharedPart]>,
    ranges: AtomicUsize,
    pub records: Mutex<BTreeMap<ShardId, Bytes>>,
}

impl Buffer {
    pub fn new(lanes: usize, pool: &Pool) -> Self {
        let parts = (0..lanes).map(|_| SharedPart::new(pool)).collect();
        Self { parts, ranges: 0.into(), records: Mutex::default() }
    }

    /// The one that follows it, once it takes no more writes.
    pub fn next(&self, pool: &Pool) -> Self {
        let mut next = Self::new(self.lanes(), pool);
        for (old, new) in self.parts.iter().zip(&mut next.parts) {
            if !old.indexed.read().shortcuts.lock().is_empty() {
                new.indexed.get_mut().shortcuts = old.read().shortcuts.lock().for_next_buffer().into();
            }
        }
        next
    }

    pub fn lanes(&self) -> usize {
        self.parts.len()
    }

    /// About how much memory it holds, and the most that its file takes.
    pub fn row_bytes(&self) -> usize {
        self.parts.iter().map(|it| it.waiting_bytes.load(Acquire) + it.indexed_bytes.load(Relaxed)).sum()
    }

    /// What counts toward its end.
    pub fn bytes(&self) -> usize {
        self.row_bytes() + self.ranges.load(Relaxed) * RANGE_BYTES
    }

    /// Only one thread may write.
    pub fn write<'a>(&self, batch: &[impl Into<Piece<'a>> + Copy], times: Times) {
        let mut dealer = Dealer::new(self.lanes());
        let pieces = || batch.iter().map(|&piece| piece.into());
        // A leader's own rows are in its lanes' caches.
        let mut fetched =
            pieces().filter_map(|it| if let Piece::Rows(rows) = it { Some(rows) } else { None });
        let mut fetch_next = || fetched.next().into_iter().for_each(|rows| prefetch(&rows[..]));
        fetch_next();
        for piece in pieces() {
            if let Piece::Rows(rows) = piece {
                fetch_next();
                if dealer.take_whole(rows) {
                    continue;
                }
            }
            piece.writes().for_each(|write| self.deal(&mut dealer, write, times));
        }
        self.post(&mut dealer, times);
    }

    fn deal(&self, dealer: &mut Dealer, write: EngineWrite<'_>, times: Times) {
        let (is_expiry, table, start, end) = match write {
            EngineWrite::Put { table, key, value } => {
                return dealer.copy(Row { table, key, value: Some(value) });
            }
            EngineWrite::Delete { table, key } => return dealer.copy(Row { table, key, value: None }),
            EngineWrite::Record { group, record } => {
                return drop(self.records.lock().insert(group, Bytes::copy_from_slice(record)));
            }
            EngineWrite::DeleteRange { table, start, end } => (false, table, start, end),
            EngineWrite::Expire { period, start, end } => (true, Table::Period(period), start, end),
        };
        self.post(dealer, times);
        let (start, end) = (start.to_vec(), end.map(<[u8]>::to_vec));
        self.clear(&ClearedRange { written: times.now, is_expiry, table, start, end });
    }

    fn post(&self, dealer: &mut Dealer, times: Times) {
        dealer.parcels(times).for_each(|(lane, parcel)| self.parts[lane].post(parcel));
    }

    fn clear(&self, range: &ClearedRange) {
        self.ranges.fetch_add(1, Relaxed);
        for part in &self.parts {
            part.catch_up();
            part.change(|part| part.clear(range.clone()));
        }
    }

    /// Indexes what is waiting in one lane's part.
    pub fn catch_up(&self, lane: usize) {
        self.parts.get(lane).into_iter().for_each(SharedPart::catch_up);
    }

    fn lane_of(&self, key: &[u8]) -> usize {
        LaneId::of(head_of(key), self.lanes()).index
    }

    /// At least one.
    fn parts_of(&self, scan: Scan<'_>) -> &[SharedPart] {
        let is_of_one_space = scan.end.is_some_and(|end| head_of(end) == head_of(scan.start));
        if is_of_one_space { &self.parts[self.lane_of(scan.start)..][..1] } else { &self.parts }
    }

    /// Those that it has a row or a deletion in.
    pub fn periods(&self) -> BTreeSet<Period> {
        self.parts
            .iter()
            .flat_map(|part| part.read().tables().filter_map(Table::period).collect_vec())
            .collect()
    }

    /// `None` if older layers must be asked; `Some(None)` if the row was deleted.
    pub fn get(&self, table: Table, key: &[u8], as_of: Moment) -> Option<Option<Bytes>> {
        self.parts[self.lane_of(key)].read().get(table, key, as_of)
    }

    pub fn rows(&self, scan: Scan<'_>, as_of: Moment) -> impl Iterator<Item = OwnedRow> {
        let of_parts = self.parts_of(scan).iter().map(move |part| Box::new(part.rows(scan, as_of)));
        of_parts.kmerge_by(move |a, b| is_ahead(&a.0, &b.0, scan.reverse))
    }

    /// For a scan within one space.
    pub fn first_shortcut(&self, scan: Scan<'_>, as_of: Moment) -> Option<Shortcut> {
        self.parts[self.lane_of(scan.start)].read().shortcuts.lock().first(scan, as_of)
    }

    /// The snapshot that it was found in must still live.
    pub fn add_shortcut(&self, shortcut: Shortcut) {
        self.parts[self.lane_of(&shortcut.start)].indexed.read().add_shortcut(shortcut);
    }

    /// Those of the scan's table.
    pub fn cleared(&self, scan: Scan<'_>, as_of: Moment) -> Vec<ClearedRange> {
        self.parts_of(scan)[0].indexed.read().cleared(scan.table, as_of).cloned().collect()
    }

    /// Shows one batch with the effect of all that were written, in the order of [`super::rocks`]' keys.
    pub fn with_net_writes<T>(&self, take: impl FnOnce(&mut dyn Iterator<Item = EngineWrite<'_>>) -> T) -> T {
        let (parts, records) =
            (self.parts.iter().map(SharedPart::read).collect_vec(), self.records.lock().clone());
        let tables = parts.iter().flat_map(|part| part.tables());
        let tables = tables.sorted_by_key(|&it| (table_number(it), Reverse(it.period()))).dedup();
        let (fixed, periods): (Vec<_>, Vec<_>) = tables.partition(|table| table.period().is_none());
        let [fixed, periods] =
            [fixed, periods].map(|it| it.into_iter().flat_map(|table| net_rows(&parts, table)));
        let ranges = parts[0].cleared.iter().map(ClearedRange::as_write);
        let records = records.iter().map(|(&group, record)| EngineWrite::Record { group, record });
        take(&mut ranges.chain(fixed).chain(records).chain(periods))
    }
}

/// Fetches a few values at once, where the file's writer would wait for each.
fn net_rows<'a>(
    parts: &'a [RwLockReadGuard<'_, Part>],
    table: Table,
) -> impl Iterator<Item = EngineWrite<'a>> {
    let mut listed: Vec<Listed> = Vec::new();
    parts.iter().filter_map(|part| part.listing(table)).for_each(|listing| listed.extend(listing.all()));
    listed.sort_unstable_by_key(|it| it.head);
    let spaces = listed.into_iter().peekable().batching(|left| {
        let head = left.peek()?.head;
        Some((
            &parts[LaneId::of(head, parts.len()).index],
            left.peeking_take_while(|it| it.head == head).collect_vec(),
        ))
    });
    let mut rows = spaces.flat_map(|(part, space)| {
        part.keys()
            .in_order(&space)
            .into_iter()
            .map(|entry| (part.keys().of(entry), part.newest_value(entry)))
    });
    let pieces = std::iter::from_fn(move || {
        let piece = rows.by_ref().take(ROWS_FETCHED_TOGETHER).collect_vec();
        piece.iter().filter_map(|(_, value)| *value).for_each(prefetch);
        (!piece.is_empty()).then_some(piece)
    });
    pieces.flatten().map(move |(key, value)| match value {
        Some(value) => EngineWrite::Put { table, key, value },
        None => EngineWrite::Delete { table, key },
    })
}
