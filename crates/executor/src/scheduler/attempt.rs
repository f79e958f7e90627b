//! What a job has read and written since it last started from nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_model::bounds::CpuMs;
use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, EventError, EventErrorCode, HashMap, HashSet, Json, limits};

use super::own_entries::OwnEntries;
use crate::cache::Edges;
use crate::cache::span::{Span, SpanSet};
use crate::cache::{Cache, CellIx, JobId};
use crate::footprint::Footprint;
use crate::footprint::Programs;
use crate::index::rows::{Changes, Delta};
use crate::rare::Rare;
use crate::rare::has_a_blank;
use crate::size::{MIB, Size};

/// What an item takes in a table, beside its texts.
pub const KEPT_ITEM_BYTES: usize = 128;
/// What changing a row of an index counts for. The core cannot tell the time.
const CPU_PER_ROW: Duration = Duration::from_micros(1);

pub type Writes = BTreeMap<DocId, Option<Json>>;

/// What a job has read and written since it last started from nothing. All of it is still true of the
/// view, so a run that was dropped for lack of room does the same again, and the attempt goes on.
#[derive(Default)]
pub struct Attempt {
    pub reads: Edges,
    pub programs: Programs,
    pub value_bytes: usize,
    pub id_bytes: usize,
    /// What it takes to remember the reads, without their values.
    pub edge_bytes: usize,
    /// The cells that are in `value_bytes`, from the first listing on. Until then they are those of `reads`.
    pub counted: Option<HashSet<CellIx>>,
    pub writes: Writes,
    pub write_count: u32,
    /// Of `writes`.
    pub write_bytes: usize,
    /// Where listings over those writes have found no document, so that the next need not pass the same deletions.
    pub found_empty: Rare<SpanSet>,
    pub overlay: Option<Box<Overlay>>,
    /// For all the runs of its overlay together.
    pub cpu_ms: CpuMs,
    /// It has evaluated a value privately that it might have shared, had that been current.
    pub evaluated_stale: bool,
    pub indexing: Option<Box<Indexing>>,
    /// What a program's query has given.
    pub outcome: Option<DerivedValue>,
    pub has_read_user: bool,
}

impl Attempt {
    pub fn indexing(&mut self) -> &mut Indexing {
        self.indexing.get_or_insert_default()
    }

    /// What it has written of documents, or for such an id or prefix, of indexes' rows.
    pub(super) fn own(&mut self, id_or_prefix: &str) -> &BTreeMap<DocId, Option<Json>> {
        if id_or_prefix.starts_with(INDEX_ROWS) { &self.indexing().rows } else { &self.writes }
    }

    pub(super) fn found_empty_under(&mut self, prefix: &str) -> &mut SpanSet {
        if prefix.starts_with(INDEX_ROWS) { &mut self.indexing().found_empty } else { &mut self.found_empty }
    }

    /// For a run that starts again.
    pub fn forget_writes(&mut self) {
        if self.write_count > 0 {
            (self.writes, self.write_count, self.write_bytes, self.found_empty) = Default::default();
        }
        self.overlay.iter_mut().for_each(|overlay| overlay.affected_at = None);
        self.indexing.iter_mut().for_each(|indexing| indexing.forget_writes());
    }

    pub fn remember(&mut self, cell: CellIx, value: DerivedValue) {
        self.value_bytes += value.size();
        let overlay = self.overlay.get_or_insert_default();
        overlay.bytes += KEPT_ITEM_BYTES + value.size();
        overlay.values.insert((self.write_count, cell), value);
    }

    /// What it holds that is not in the cache.
    pub fn own_bytes(&self) -> usize {
        self.write_bytes
            + self.overlay.as_ref().map_or(0, |overlay| overlay.bytes)
            + self.indexing.as_deref().map_or(0, Indexing::bytes)
    }

    /// The limit that it has gone over, if any.
    #[inline]
    pub fn exceeded(&self, stores_inputs: bool) -> Option<EventError> {
        let has_read_little = self.value_bytes.max(self.edge_bytes) <= limits::RUN_READ_BYTES
            && self.id_bytes <= limits::DERIVED_INPUT_BYTES;
        if has_read_little && self.overlay.is_none() && self.indexing.is_none() {
            return None;
        }
        self.find_exceeded(stores_inputs)
    }

    fn find_exceeded(&self, stores_inputs: bool) -> Option<EventError> {
        let own_rows = self.indexing.as_deref().filter(|_| self.write_count > 0);
        let private_cpu = self.overlay.as_ref().map_or(Duration::ZERO, |overlay| overlay.cpu)
            + own_rows.map_or(Duration::ZERO, Indexing::cpu);
        if private_cpu.as_millis() > self.cpu_ms.get().into() {
            let message = format!(
                "the run exceeded its limit of {} ms of CPU time for derived values and indexes over its own writes",
                self.cpu_ms.get()
            );
            return Some(EventError::new(EventErrorCode::LimitExceeded, message));
        }
        if own_rows.is_some_and(|it| it.bytes() > limits::RUN_MEMORY_BYTES) {
            let message = format!(
                "the run exceeded its limit of {} MiB of memory for indexes over its own writes",
                limits::RUN_MEMORY_BYTES / MIB
            );
            return Some(EventError::new(EventErrorCode::LimitExceeded, message));
        }
        let limit = if self.value_bytes > limits::RUN_READ_BYTES {
            format!("{} bytes of values", limits::RUN_READ_BYTES)
        } else if self.edge_bytes > limits::RUN_READ_BYTES {
            format!("{} bytes of ids and ranges", limits::RUN_READ_BYTES)
        } else if stores_inputs && self.id_bytes > limits::DERIVED_INPUT_BYTES {
            format!("{} bytes of ids for a derived value", limits::DERIVED_INPUT_BYTES)
        } else {
            return None;
        };
        Some(over_limit(&limit))
    }

    /// For an attempt that is over.
    pub fn take_footprint(&mut self, cache: &mut Cache) -> Footprint {
        Footprint::of(std::mem::take(&mut self.programs), &self.reads, cache)
    }
}

/// The derived values as a handler's own writes make them.
#[derive(Default)]
pub struct Overlay {
    /// By the number of writes that they follow.
    pub values: HashMap<(u32, CellIx), DerivedValue>,
    bytes: usize,
    pub jobs: BTreeMap<CellIx, JobId>,
    /// How many of those jobs' runs have ended, and their CPU time.
    pub runs: u64,
    pub cpu: Duration,
    /// The nodes downstream of the writes, apart from those that are `unwalked`, and the graph version that this is for.
    pub affected: HashSet<CellIx>,
    pub affected_at: Option<u64>,
    pub unwalked: BTreeSet<DocId>,
}

/// The part of an attempt that is about indexes.
#[derive(Default)]
pub struct Indexing {
    /// The rows that the attempt has changed, apart from totals.
    pub rows: BTreeMap<DocId, Option<Json>>,
    /// Where listings over those have found none.
    pub found_empty: SpanSet,
    /// How it has changed the totals. A shared one is loaded only when it is wanted.
    pub deltas: BTreeMap<DocId, Delta>,
    /// Of both.
    row_bytes: usize,
    changes: u32,
    /// A handler's.
    pub own: OwnEntries,
    /// An index's own job has these.
    pub batch: Option<IndexBatch>,
    pub batch_entries: HashMap<DocId, Option<Json>>,
}

impl Indexing {
    pub(super) fn apply(&mut self, changes: Changes) {
        self.changes = self.changes.saturating_add((changes.rows.len() + changes.deltas.len()) as u32);
        for (id, row) in changes.rows {
            if row.is_some() {
                self.found_empty.remove(&id);
            }
            let place_bytes = KEPT_ITEM_BYTES + id.size();
            self.row_bytes += place_bytes + row.size();
            self.row_bytes -= self.rows.insert(id, row).map_or(0, |old| place_bytes + old.size());
        }
        for (id, delta) in changes.deltas {
            let sum = self.deltas.entry(id).or_insert_with_key(|id| {
                self.row_bytes += KEPT_ITEM_BYTES + id.size();
                Delta::default()
            });
            self.row_bytes -= sum.size();
            sum.absorb(&delta);
            self.row_bytes += sum.size();
        }
    }

    fn forget_writes(&mut self) {
        (self.rows, self.found_empty, self.deltas, self.row_bytes, self.changes) = Default::default();
        self.own.forget_writes();
    }

    fn bytes(&self) -> usize {
        self.row_bytes + self.own.bytes()
    }

    fn cpu(&self) -> Duration {
        CPU_PER_ROW * self.changes
    }

    /// Of a document in the batch. `None` if it has yet to be made.
    pub fn batch_entry(&self, (id, value): &(DocId, Option<Json>)) -> Option<(DocId, Option<Json>)> {
        let entry = if value.is_some() { self.batch_entries.get(id)?.clone() } else { None };
        Some((id.clone(), entry))
    }
}

#[derive(Clone)]
pub struct IndexBatch {
    pub docs: Vec<(DocId, Option<Json>)>,
    pub is_last: bool,
    /// Any write under the prefix spoils it, so that in the end the writers give way.
    pub is_racing: bool,
}

/// Where eviction spares a job's listings, and every new document with them.
#[derive(Default)]
pub struct HeldSpans {
    /// Each as far as its limit took it.
    pub listed: BTreeSet<Span>,
    /// Those that wait for a load, so that their ends are not known yet.
    pub loading: BTreeSet<Span>,
}

has_a_blank!(HeldSpans);

impl HeldSpans {
    pub fn iter(&self) -> impl Iterator<Item = &Span> {
        self.listed.iter().chain(&self.loading)
    }
}

pub(super) fn over_limit(limit: &str) -> EventError {
    EventError::new(EventErrorCode::LimitExceeded, format!("the run read more than the limit of {limit}"))
}
