//! The load gate: what a run's reads return, and when they must block instead.
//!
//! A read returns a value only from the run's own writes, a known cell or a clean derived value. A leader on this lane
//! may make a cell known on the spot. Any other read blocks the run and notes what it lacks.
//! There is nothing else to return, so no placeholder can reach a program, directly or through a derived value.

mod indexes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::index::IndexQuery;
use tidewell_model::near::{NearLeader, Standpoint};
use tidewell_model::prefetch::prefetch;
use tidewell_model::run::{Blocked, Host, ListQuery, Seeding};
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, Epoch, EventError, Json, limits, mark};

use super::Scheduler;
use super::attempt::{Attempt, HeldSpans, KEPT_ITEM_BYTES, over_limit};
use super::job::Task;
use crate::cache::downstream::downstream;
use crate::cache::listing::{range_of, range_read};
use crate::cache::span::{Span, just_above, just_below};
use crate::cache::{Cache, CellIx, Edge, JobId, Reader, Status, Value};
use crate::loader::Want;
use crate::rare::Rare;
use crate::size::Size;
use crate::view::View;

/// A range is loaded a little beyond what was asked for, since runs may have deleted some of it.
const LEAST_PAGE: usize = 32;
const READS_AHEAD: usize = 32;
/// What a read takes beside its texts, in the attempt and in the cache.
const EDGE_BYTES: usize = 256;
/// Its ends are kept for the attempt, for those who may disturb it, and against eviction.
const COPIES_OF_A_RANGE: usize = 4;
/// Up to so many, a debug build checks what it remembers of a run's writes against all of them.
const WRITES_CHECKED: usize = 64;

type Listing = Vec<(DocId, DerivedValue)>;

/// Why a run blocked.
#[derive(Default)]
pub struct Lacks {
    pub loads: Vec<Want>,
    /// Derived values to bring up to date, in the order of the reads.
    pub needs: Vec<Edge>,
    pub exceeded: Option<Box<EventError>>,
    /// Only time: the read has done a slice's worth of work, and goes on when it is made again.
    pub time: bool,
}

pub struct RunHost<'a> {
    pub cache: &'a mut Cache,
    /// The derived values and indexes that exist, and the version of their graph.
    members: &'a BTreeMap<DocId, CellIx>,
    graph_version: u64,
    reader: Reader,
    pub attempt: &'a mut Attempt,
    held_spans: &'a mut Rare<HeldSpans>,
    stores_inputs: bool,
    seeding: &'a Option<Seeding>,
    epoch: Epoch,
    near: Option<(&'a dyn NearLeader, Standpoint<'a>)>,
    quick_loads: &'a mut u16,
    quick_misses: &'a mut u16,
    loads: &'a mut u64,
    pub lacks: Lacks,
}

/// Where a derived value is to be had.
enum Source {
    Shared,
    Private(DerivedValue),
    NotReady,
}

impl RunHost<'_> {
    /// Takes an edge as read, unless it is to a derived value that must first be brought up to date.
    pub fn try_record(&mut self, edge: &Edge) -> bool {
        let source = if let Edge::Cell(ix) = edge { self.source(*ix) } else { Source::Shared };
        if matches!(source, Source::Shared) {
            self.record(edge.clone());
        }
        !matches!(source, Source::NotReady)
    }

    fn check_limits(&mut self) -> Result<(), Blocked> {
        self.lacks.exceeded = self.attempt.exceeded(self.stores_inputs).map(Box::new);
        if self.lacks.exceeded.is_some() { Err(Blocked) } else { Ok(()) }
    }

    fn record(&mut self, edge: Edge) -> bool {
        if !self.cache.link(&edge, self.reader) {
            return false;
        }
        match &edge {
            Edge::Cell(ix) => {
                self.cache.pin(*ix);
                let cell = &mut self.cache[*ix];
                cell.recent = true;
                if self.attempt.counted.as_mut().is_none_or(|counted| counted.insert(*ix)) {
                    self.attempt.value_bytes += cell.visible().map_or(0, Value::size);
                }
                self.attempt.id_bytes += cell.id.size();
                self.attempt.edge_bytes += EDGE_BYTES + cell.id.size();
            }
            Edge::Range(range) => {
                self.attempt.id_bytes += range.size();
                self.attempt.edge_bytes += EDGE_BYTES + COPIES_OF_A_RANGE * range.size();
            }
        }
        self.attempt.reads.push(edge);
        true
    }

    fn source(&mut self, ix: CellIx) -> Source {
        let Some(node) = &self.cache[ix].node else { return Source::Shared };
        let is_clean = node.status == Status::Clean;
        if self.attempt.writes.is_empty() || self.cache[ix].is_index() {
            return if is_clean && !self.lacks_own_entries(ix) { Source::Shared } else { Source::NotReady };
        }
        let overlay = self.attempt.overlay.get_or_insert_default();
        if let Some(value) = overlay.values.get(&(self.attempt.write_count, ix)) {
            return Source::Private(value.clone());
        }
        let (version, writes) = (Some(self.graph_version), &self.attempt.writes);
        if is_clean && (overlay.affected_at != version || !overlay.unwalked.is_empty()) {
            if !self.lacks.needs.is_empty() {
                mark!("a read walks from own writes for a value that waits behind another");
            }
            let of_all = || downstream(self.cache, writes.keys(), |_| {});
            match std::mem::replace(&mut overlay.affected_at, version) == version {
                true => overlay.affected.extend(downstream(self.cache, overlay.unwalked.iter(), |_| {})),
                false => overlay.affected = of_all(),
            }
            overlay.unwalked.clear();
            debug_assert!(writes.len() > WRITES_CHECKED || overlay.affected == of_all());
        }
        if is_clean && !overlay.affected.contains(&ix) { Source::Shared } else { Source::NotReady }
    }

    /// What a run sees of a document, if that is known or can be loaded at once.
    fn document(&mut self, ix: CellIx) -> Option<&Value> {
        if self.cache.document(ix).is_none() {
            self.load_at_once(ix);
        }
        self.cache[ix].visible()
    }

    fn load_at_once(&mut self, ix: CellIx) {
        let Some((leader, at)) = self.near.filter(|_| *self.quick_loads > 0) else { return };
        // A node that lacks its stored value must be computed again, which the answer to a message sees to.
        match leader.load(at, &self.cache[ix].id).filter(|it| it.is_some() || self.cache[ix].node.is_none()) {
            Some(found) => {
                mark!("a miss is loaded within its run");
                *self.quick_loads -= 1;
                *self.quick_misses = self.quick_misses.saturating_add(1);
                *self.loads += 1;
                self.cache.fill_with(ix, found);
            }
            None => *self.quick_loads = 0,
        }
    }

    fn read(&mut self, id: &DocId) -> Result<Value, Blocked> {
        if let Some(written) = self.attempt.writes.get(id) {
            return Ok(written.clone().map(Ok));
        }
        let (ix, misses) = (self.cache.intern(id), *self.quick_misses);
        let value = if id.is_derived() {
            // Even for a value that must wait its turn, since the run pays only for a walk that it makes here.
            let source = self.source(ix);
            // Edges keep the order in which derived values were waited for, which decides cycles.
            match if self.lacks.needs.is_empty() { source } else { Source::NotReady } {
                Source::Shared if self.cache[ix].node.is_none() => Some(None),
                Source::Shared => self.cache[ix].visible().cloned().or_else(|| {
                    self.load_at_once(ix);
                    self.cache[ix].visible().cloned()
                }),
                Source::Private(value) => return Ok(Some(value)),
                Source::NotReady => {
                    self.lacks.needs.push(Edge::Cell(ix));
                    return Err(Blocked);
                }
            }
        } else {
            self.document(ix).cloned()
        };
        self.record(Edge::Cell(ix));
        if *self.quick_misses > misses {
            // Many are read only once, and this one is quick to load again. So it must earn its second chance.
            self.cache[ix].recent = false;
        }
        value.ok_or_else(|| {
            self.lacks.loads.push(Want::Doc(ix));
            Blocked
        })
    }

    /// Like `get_many`, for rows of indexes.
    pub fn get_rows(&mut self, ids: &[DocId]) -> Result<Vec<Option<Json>>, Blocked> {
        let mut rows = Vec::with_capacity(ids.len());
        for id in ids {
            if let Some(own) = self.attempt.own(id).get(id) {
                rows.push(own.clone());
                continue;
            }
            let ix = self.cache.intern(id);
            match self.document(ix) {
                Some(row) => rows.push(row.clone().and_then(Result::ok)),
                None => self.lacks.loads.push(Want::Doc(ix)),
            }
            self.record(Edge::Cell(ix));
        }
        self.check_limits()?;
        if rows.len() == ids.len() { Ok(rows) } else { Err(Blocked) }
    }

    pub fn list_rows(
        &mut self,
        range: IdRange,
        limit: usize,
        reverse: bool,
    ) -> Result<Vec<(DocId, Json)>, Blocked> {
        let listing = self.list_by(Self::list_documents, range, limit, reverse)?;
        Ok(listing.into_iter().filter_map(|(id, row)| Some((id, row.ok()?))).collect())
    }

    pub fn list_range(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Listing, Blocked> {
        let list = if range.prefix.starts_with('@') { Self::list_derived } else { Self::list_documents };
        self.list_by(list, range, limit, reverse)
    }

    fn list_by(
        &mut self,
        list: fn(&mut Self, IdRange, usize, bool) -> Result<Listing, Blocked>,
        range: IdRange,
        limit: usize,
        reverse: bool,
    ) -> Result<Listing, Blocked> {
        if limit == 0 || Span::of(&range).is_empty() {
            return Ok(Vec::new());
        }
        let listing = list(self, range, limit.min(limits::RUN_READS + 1), reverse)?;
        if listing.len() > limits::RUN_READS {
            self.lacks.exceeded = Some(over_limit(&format!("{} documents", limits::RUN_READS)).into());
            return Err(Blocked);
        }
        self.check_limits().map(|()| listing)
    }

    fn list_derived(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Listing, Blocked> {
        let span = Span::of(&range);
        let members = self.members.range::<str, _>(span.bounds()).map(|(id, _)| id.clone());
        let ids: Vec<_> = in_direction(members, reverse).filter(|id| !id.is_index()).take(limit).collect();
        self.record(Edge::Range(range_read(range, ids.get(limit - 1), reverse)));
        let values = self.get_many(&ids)?;
        Ok(ids.into_iter().zip(values).filter_map(|(id, value)| Some((id, value?))).collect())
    }

    fn list_documents(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Listing, Blocked> {
        let span = Span::of(&range);
        let known = self.cache.listable_part(&range.prefix, &span, reverse);
        let is_over_writes = !self.attempt.writes.is_empty();
        let rest =
            is_over_writes.then(|| self.attempt.found_empty_under(&range.prefix).rest_of(&known, reverse));
        let (listing, cells) =
            self.merge_own_writes(&range.prefix, rest.as_ref().unwrap_or(&known), limit, reverse);
        debug_assert!(
            !(1..=WRITES_CHECKED).contains(&self.attempt.writes.len())
                || listing == self.merge_own_writes(&range.prefix, &known, limit, reverse).0
        );
        let bytes = listing.size();
        if listing.len() == limit || known == span || bytes > limits::RUN_READ_BYTES {
            let read = range_read(range, listing.get(limit - 1).map(|(id, _)| id), reverse);
            self.held_spans.loading.remove(&span);
            self.held_spans.listed.insert(Span::of(&read));
            if is_over_writes {
                self.attempt.found_empty_under(&read.prefix).insert(match listing.first() {
                    Some((first, _)) if reverse => Span { from: just_above(first), ..known },
                    Some((first, _)) => Span { to: first.as_str().into(), ..known },
                    None => known,
                });
            }
            if self.record(Edge::Range(read)) {
                self.count_once(cells);
            }
            // A listing that is cut short for its size must fail the run.
            self.attempt.value_bytes = self.attempt.value_bytes.max(bytes);
            return Ok(listing);
        }
        self.held_spans.loading.insert(span);
        let rest = match (known.is_empty(), reverse) {
            (true, _) => range,
            (false, true) => IdRange { below: Some(known.from), ..range },
            (false, false) => IdRange { above: Some(just_below(&known.to)), ..range },
        };
        let limit = (limit - listing.len()).max(LEAST_PAGE) as u32;
        self.lacks.loads.push(Want::Range { range: Arc::new(rest), reverse, limit });
        Err(Blocked)
    }

    fn count_once(&mut self, cells: Vec<CellIx>) {
        let Attempt { counted, reads, value_bytes, .. } = &mut *self.attempt;
        let read = reads.iter().filter_map(Edge::cell);
        let counted = counted.get_or_insert_with(|| read.collect());
        let new = cells.into_iter().filter(|ix| counted.insert(*ix));
        *value_bytes += new.map(|ix| self.cache[ix].visible().map_or(0, Value::size)).sum::<usize>();
    }

    /// Also gives the cells that it has read.
    fn merge_own_writes(
        &mut self,
        prefix: &str,
        span: &Span,
        limit: usize,
        reverse: bool,
    ) -> (Listing, Vec<CellIx>) {
        let writes = self.attempt.own(prefix);
        let cells = in_direction(self.cache.list(prefix, span), reverse);
        let mut cells: Vec<_> =
            cells.filter(|ix| !writes.contains_key(&self.cache[*ix].id)).take(limit).collect();
        let mut listing = Vec::with_capacity(cells.len());
        for &ix in &cells {
            let cell = &mut self.cache[ix];
            cell.recent = true;
            listing.extend(cell.visible().cloned().flatten().map(|value| (cell.id.clone(), value)));
        }
        let own = in_direction(writes.range::<str, _>(span.bounds()), reverse);
        listing.extend(own.filter_map(|(id, value)| Some((id.clone(), Ok(value.clone()?)))).take(limit));
        listing.sort_by(|(a, _), (b, _)| if reverse { b.cmp(a) } else { a.cmp(b) });
        if listing.len() > limit {
            let beyond = listing.split_off(limit);
            cells.truncate(cells.len() - beyond.iter().filter(|(id, _)| !writes.contains_key(id)).count());
        }
        (listing, cells)
    }
}

impl Host for RunHost<'_> {
    fn get(&mut self, id: &DocId) -> Result<Value, Blocked> {
        let value = self.read(id);
        if let Ok(Some(Ok(text))) = &value {
            prefetch(text.as_bytes());
        }
        self.check_limits().and(value)
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Value>, Blocked> {
        let mut values = Vec::with_capacity(ids.len());
        for ids in ids.chunks(READS_AHEAD) {
            self.cache.prefetch_ids(ids);
            for id in ids {
                values.extend(self.read(id));
                self.check_limits()?;
            }
        }
        if values.len() == ids.len() { Ok(values) } else { Err(Blocked) }
    }

    fn list(&mut self, query: &ListQuery) -> Result<Listing, Blocked> {
        let (range, limit) = range_of(query);
        self.list_range(range, limit, query.reverse)
    }

    fn index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        self.ask_index(query)
    }

    fn write(&mut self, id: DocId, value: Option<Json>) {
        self.attempt.indexing.iter_mut().for_each(|indexing| indexing.own.on_write(&id));
        self.attempt.overlay.iter_mut().for_each(|overlay| _ = overlay.unwalked.insert(id.clone()));
        if value.is_some() {
            self.attempt.found_empty.if_used(|found_empty| found_empty.remove(&id));
        }
        let place_bytes = KEPT_ITEM_BYTES + id.size();
        self.attempt.write_bytes += place_bytes + value.size();
        self.attempt.write_bytes -=
            self.attempt.writes.insert(id, value).map_or(0, |old| place_bytes + old.size());
        self.attempt.write_count += 1;
    }

    fn seeding(&self) -> Seeding {
        self.seeding.expect("a handler has its seed before it runs")
    }

    fn note_user_read(&mut self) {
        self.attempt.has_read_user = true;
    }

    fn lease(&self) -> Option<Epoch> {
        Some(self.epoch)
    }

    fn time_loading(&self) -> Duration {
        self.near.map_or(Duration::ZERO, |(leader, _)| leader.time_loading())
    }
}

fn in_direction<I: DoubleEndedIterator>(mut items: I, reverse: bool) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
}

impl Scheduler {
    /// The view of the job whose attempt it is.
    pub fn host<'a>(
        &'a mut self,
        view: &'a mut View,
        members: &'a BTreeMap<DocId, CellIx>,
        graph_version: u64,
        owner: JobId,
    ) -> RunHost<'a> {
        let job = self.jobs.get_mut(owner.0).expect("the job has not ended");
        let seq = view.seq();
        let (lease, cache) = view.for_a_run();
        let at = Standpoint { space: &lease.name, epoch: lease.epoch, seq };
        RunHost {
            near: lease.near.as_deref().map(|leader| (leader, at)),
            epoch: lease.epoch,
            quick_loads: &mut job.quick_loads,
            quick_misses: &mut job.quick_misses,
            loads: &mut self.uncounted_loads,
            cache,
            members,
            graph_version,
            reader: Reader::Job(owner),
            stores_inputs: matches!(job.task, Task::Derive(_)),
            seeding: &job.seeding,
            attempt: &mut job.attempt,
            held_spans: &mut job.held_spans,
            lacks: Lacks::default(),
        }
    }
}
