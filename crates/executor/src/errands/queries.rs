//! Runs of watched queries that any thread can do, since they read a snapshot and not the cache.
//!
//! It does only what is usual and small. A run that reads a derived value, meets a fault or a limit, reads much or
//! takes long is *declined*, and left to the space's own thread.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::index::IndexQuery;
use tidewell_model::near::Snapshot;
use tidewell_model::program::{Code, Program};
use tidewell_model::request::QueryCall;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunSpec, Runner};
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, Epoch, Json, Name, Seq};

use super::listings::Listings;
use super::short_runs::{LONG_ENOUGH, MOST_BYTES, MOST_ROWS, output_of};
use crate::cache::listing::{range_of, range_read};
use crate::cache::span::Span;
use crate::ids::TopicId;
use crate::index::rows::{RowSource, Rows, Section, answer_from};
use crate::size::Size;

pub struct QueryErrand {
    pub departure: Departure,
    pub epoch: Epoch,
    pub snapshot: Arc<dyn Snapshot>,
    pub program: Program,
    pub code: Arc<Code>,
    /// All of one program.
    pub calls: Vec<(TopicId, QueryCall, Listings)>,
}

pub struct DoneQueryErrand {
    pub departure: Departure,
    pub fates: Vec<(TopicId, QueryCall, Fate)>,
}

pub enum Fate {
    Ran(DerivedValue, SnapshotReads, Listings),
    Declined,
    NotBegun,
}

#[derive(Default)]
pub struct SnapshotReads {
    /// Of documents, indexes and their rows.
    pub ids: BTreeSet<DocId>,
    pub ranges: BTreeSet<Arc<IdRange>>,
    pub has_read_user: bool,
}

#[derive(Clone, Copy)]
pub struct Departure {
    pub seq: Seq,
    pub moment: ChangeCount,
}

/// Counts the changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeCount(pub u64);

impl QueryErrand {
    pub(super) fn run(self, runner: &mut impl Runner, space: &Name, cpu: &mut Duration) -> DoneQueryErrand {
        let (Program { config, bounds, .. }, code) = (&self.program, &self.code);
        let (mut sound, mut bytes) = (BTreeSet::new(), 0);
        let fates = self.calls.into_iter().map(|(topic, call, earlier)| {
            if *cpu > LONG_ENOUGH || bytes > MOST_BYTES {
                return (topic, call, Fate::NotBegun);
            }
            let (snapshot, sound, reads) = (&*self.snapshot, &mut sound, SnapshotReads::default());
            let mut host = SnapshotHost {
                epoch: self.epoch,
                snapshot,
                sound,
                reads,
                earlier,
                listings: Listings::default(),
                rows: 0,
                bytes: 0,
            };
            let spec =
                RunSpec { space, program: &call.program, config, bounds, code, entry: Entry::Query(&call) };
            let outcome = output_of(runner, spec, &mut host).map(|output| output.outcome);
            *cpu += runner.last_run_cpu();
            bytes += outcome.size();
            (
                topic,
                call,
                outcome.map_or(Fate::Declined, |outcome| Fate::Ran(outcome, host.reads, host.listings)),
            )
        });
        DoneQueryErrand { departure: self.departure, fates: fates.collect() }
    }
}

/// It blocks to decline.
struct SnapshotHost<'a> {
    epoch: Epoch,
    snapshot: &'a dyn Snapshot,
    /// The indexes that are known to have failed on no document.
    sound: &'a mut BTreeSet<DocId>,
    reads: SnapshotReads,
    earlier: Listings,
    listings: Listings,
    rows: usize,
    bytes: usize,
}

impl SnapshotHost<'_> {
    fn note_listing(&mut self, range: IdRange, limit: usize, reverse: bool, items: Vec<(DocId, Json)>) {
        if self.reads.ranges.insert(range_read(
            range.clone(),
            items.get(limit - 1).map(|(id, _)| id),
            reverse,
        )) {
            self.listings.add(range, limit, reverse, items);
        }
    }

    pub fn count(&mut self, rows: usize, bytes: usize) -> Result<(), Blocked> {
        (self.rows, self.bytes) = (self.rows + rows, self.bytes + bytes);
        if self.rows <= MOST_ROWS && self.bytes <= MOST_BYTES { Ok(()) } else { Err(Blocked) }
    }
}

impl RowSource for SnapshotHost<'_> {
    fn row(&mut self, id: &DocId) -> Result<Option<Json>, Blocked> {
        let value = self.snapshot.get(id).ok_or(Blocked)?;
        self.count(1, id.size() + value.size())?;
        self.reads.ids.insert(id.clone());
        Ok(value)
    }

    fn rows(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Vec<(DocId, Json)>, Blocked> {
        if limit == 0 || Span::of(&range).is_empty() {
            return Ok(Vec::new());
        }
        let items = self.earlier.again(self.snapshot, &range, limit, reverse).or_else(|| {
            let page = self.snapshot.list(&range, reverse, limit.min(MOST_ROWS) as u32, MOST_BYTES)?;
            (page.items.len() == limit || !page.more).then_some(page.items)
        });
        let items = items.ok_or(Blocked)?;
        self.count(items.len().max(1), range.size() + items.size())?;
        self.note_listing(range, limit, reverse, items.clone());
        Ok(items)
    }
}

impl Host for SnapshotHost<'_> {
    fn lease(&self) -> Option<Epoch> {
        Some(self.epoch)
    }

    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        if id.is_derived() { Err(Blocked) } else { Ok(self.row(id)?.map(Ok)) }
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, query: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        if query.prefix.starts_with('@') {
            return Err(Blocked);
        }
        let (range, limit) = range_of(query);
        Ok(self.rows(range, limit, query.reverse)?.into_iter().map(|(id, value)| (id, Ok(value))).collect())
    }

    fn index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        let rows = Rows::of(&query.index);
        let errors = rows.range(Section::Errors, "");
        if !self.sound.contains(&query.index) && !self.rows(errors.clone(), 1, false)?.is_empty() {
            return Err(Blocked);
        }
        self.sound.insert(query.index.clone());
        self.reads.ids.insert(query.index.clone());
        self.note_listing(errors, 1, false, Vec::new());
        answer_from(self, &rows, query)?.map(Ok).ok_or(Blocked)
    }

    fn write(&mut self, _: DocId, _: Option<Json>) {}

    fn note_user_read(&mut self) {
        self.reads.has_read_user = true;
    }
}
