//! A space's documents and derived values, and who has read them.
//!
//! Every `stored` value is the store's at the feed's seq. A change replaces it whole, and a load only
//! fills a cell that is still unknown, so a load from an older snapshot is right: had the value changed
//! since, the cell would be known. That needs the cell to survive from the request to the reply. A
//! document's load pins it; while a range is loading, every change gets a cell that eviction spares.

mod cell;
mod cells;
pub mod downstream;
mod folders;
pub mod listing;
mod range_readers;
mod readers;
pub mod span;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::load::{Page, Versioned};
use tidewell_model::prefetch::prefetch;
use tidewell_model::trail::Needed;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Json, Seq};

pub use cell::{Cell, CellIx, Edge, Edges, JobId, Ledger, Node, Reader, Status, StoredNode, Undo, Value};
use cells::Cells;
pub use cells::Chunk;
use folders::LoadedFolders;
pub use range_readers::RangeReaders;
use span::{Span, SpanSet, just_above};

use crate::rare::Rare;
use crate::rare::has_a_blank;
use crate::size::Size;

const CELL_BYTES: usize = size_of::<Cell>() + 56;
const EDGE_BYTES: usize = 96;
const SPAN_BYTES: usize = 128;
/// Empty spans hold no cell whose eviction would remove them, so their number has its own bound.
const SPANS_KEPT: usize = 1024;
const VISITS_AHEAD: usize = 8;

/// What can be listed. Documents have one, and indexes' rows others, since their ids lie among those of documents.
#[derive(Default)]
struct Order {
    /// The documents that a run would see, in order. Built for the first listing.
    listed: Option<BTreeMap<DocId, CellIx>>,
    /// Where every stored document has a known cell, so that any other id is absent.
    complete: SpanSet,
}

has_a_blank!([Order; 4]);

/// Every index lists its `t` rows, and its readers its `k` and `e` rows. Neither needs the many others in order.
fn order_of(id_or_prefix: &str) -> usize {
    let Some(rest) = id_or_prefix.strip_prefix(INDEX_ROWS) else { return 0 };
    match rest.as_bytes().splitn(3, |byte| *byte == b'/').nth(2) {
        Some([b't' | b'e', ..]) => 1,
        Some([b'k', ..]) => 2,
        _ => 3,
    }
}

#[derive(Default)]
pub struct Cache {
    cells: Cells,
    orders: Rare<[Order; 4]>,
    /// How many ranges in flight were asked for at each seq.
    range_loads: BTreeMap<Seq, usize>,
    range_readers: Rare<RangeReaders>,
    loaded: LoadedFolders,
    hand: usize,
    bytes: usize,
}

impl Index<CellIx> for Cache {
    type Output = Cell;

    fn index(&self, ix: CellIx) -> &Cell {
        self.cells.get(ix).expect("a cell in use is not evicted")
    }
}

impl IndexMut<CellIx> for Cache {
    fn index_mut(&mut self, ix: CellIx) -> &mut Cell {
        self.cells.get_mut(ix).expect("a cell in use is not evicted")
    }
}

impl Cache {
    pub fn bytes(&self) -> usize {
        self.bytes
            + self.cells.spare_bytes()
            + self
                .orders
                .used()
                .into_iter()
                .flatten()
                .map(|order| order.complete.len() * SPAN_BYTES)
                .sum::<usize>()
    }

    pub fn cells(&self) -> impl Iterator<Item = &Cell> {
        self.cells.iter().map(|(_, cell)| cell)
    }

    pub fn find(&self, id: &str) -> Option<CellIx> {
        self.cells.find(id)
    }

    /// For cells that are about to be used in turn.
    pub fn prefetch_ids(&self, ids: &[DocId]) {
        ids.iter().for_each(|id| self.cells.prefetch(id));
    }

    /// See [`Self::prefetch_ids`].
    pub fn prefetch(&self, ix: CellIx) {
        self.cells.get(ix).into_iter().for_each(prefetch);
    }

    /// For a cell that the program's next event will probably use too.
    pub fn leave_trail(&self, ix: CellIx) {
        let cell = &self[ix];
        if let Some(Some(Ok(value))) = cell.visible() {
            value.leave_trail(if cell.pending.is_some() { Needed::OnceByProgram } else { Needed::ByProgram });
        }
        if !Needed::ByProgram.is_noted() {
            return;
        }
        self.cells.leave_trail(ix);
        if let Some(node) = &cell.node {
            Needed::ByProgram.note(&**node);
            if node.inputs.spilled() {
                Needed::ByProgram.note(&*node.inputs);
            }
        }
    }

    /// For any event of the space.
    pub fn leave_trail_of_space(&self) {
        if Needed::BySpace.is_noted() {
            self.cells.leave_trail_of_space();
        }
    }

    pub fn intern(&mut self, id: &DocId) -> CellIx {
        self.find(id).unwrap_or_else(|| {
            self.bytes += CELL_BYTES + id.len();
            self.cells.add(id)
        })
    }

    pub fn into_litter(self) -> Vec<Chunk> {
        self.cells.into_litter()
    }

    /// The cell that a committed change to `id` must be written to, if any.
    pub fn cell_for_change(&mut self, id: &DocId) -> Option<CellIx> {
        if self.is_in_a_range(id) { Some(self.intern(id)) } else { self.find(id) }
    }

    fn is_in_a_range(&self, id: &str) -> bool {
        !self.range_loads.is_empty() || self.is_complete_at(id)
    }

    fn is_complete_at(&self, id: &str) -> bool {
        self.orders.used().is_some_and(|orders| orders[order_of(id)].complete.contains(id))
    }

    /// The node at a place that may since have been freed.
    pub fn node(&mut self, ix: CellIx) -> Option<&mut Node> {
        self.cells.get_mut(ix)?.node.as_deref_mut()
    }

    pub fn pin(&mut self, ix: CellIx) {
        self[ix].pins += 1;
    }

    pub fn unpin(&mut self, ix: CellIx) {
        self[ix].pins -= 1;
    }

    /// False if the reader had the edge already.
    pub fn link(&mut self, edge: &Edge, reader: Reader) -> bool {
        let is_new = match edge {
            Edge::Cell(ix) => self[*ix].readers.insert(reader),
            Edge::Range(range) => self.range_readers.insert(range, reader),
        };
        self.bytes += if is_new { bytes_of(edge) } else { 0 };
        is_new
    }

    pub fn unlink(&mut self, edge: &Edge, reader: Reader) {
        let existed = match edge {
            Edge::Cell(ix) => self[*ix].readers.remove(reader),
            Edge::Range(range) => self.range_readers.remove(range, reader),
        };
        self.bytes -= if existed { bytes_of(edge) } else { 0 };
    }

    /// All who read the id, by itself or in a range.
    /// For sorted ids.
    pub fn readers_of_all<'a>(&'a self, ids: &'a [DocId]) -> impl Iterator<Item = Reader> + 'a {
        let cells = ids.iter().filter_map(|id| self.find(id));
        cells.flat_map(|ix| self[ix].readers()).chain(self.range_readers.of_all(ids))
    }

    pub fn has_range_readers(&self) -> bool {
        self.range_readers.is_used()
    }

    /// For sorted ids.
    pub fn range_readers_of_all<'a>(&'a self, ids: &'a [DocId]) -> impl Iterator<Item = Reader> + 'a {
        self.range_readers.of_all(ids)
    }

    pub fn range_readers_of<'a>(&'a self, id: &'a str) -> impl Iterator<Item = Reader> + 'a {
        self.range_readers.of(id)
    }

    pub fn set_stored(&mut self, ix: CellIx, value: Value, version: Seq) {
        self.edit(ix, |cell| (cell.stored, cell.version) = (Some(value), version));
    }

    pub fn set_pending(&mut self, ix: CellIx, value: Option<Value>) {
        self.edit(ix, |cell| cell.pending = value);
    }

    /// Takes a run's write as stored. If no run is likely to read it, it goes at once, unless it has `kept_bytes` or more.
    pub fn commit_write(&mut self, ix: CellIx, value: Value, version: Seq, kept_bytes: usize) {
        self[ix].writers -= 1;
        let cell = &self[ix];
        let is_last = cell.writers == 0;
        if is_last
            && cell.stored.is_none()
            && cell.pins == 0
            && cell.is_unlinked()
            && value.size() < kept_bytes
            && !self.loaded.may_hold(&cell.id)
            && !self.is_in_a_range(&cell.id)
            && self.range_readers.used().is_none_or(|readers| readers.of(&cell.id).next().is_none())
        {
            self.set_pending(ix, None);
            return self.remove(ix);
        }
        self[ix].recent = true;
        self.commit_value(ix, value, version, is_last);
    }

    /// It takes the place of the pending one, if it `is_last`.
    pub fn commit_value(&mut self, ix: CellIx, value: Value, version: Seq, is_last: bool) {
        self.edit(ix, |cell| {
            (cell.stored, cell.version) = (Some(value), version);
            cell.pending.take_if(|_| is_last);
        });
    }

    /// Takes a loaded value, unless the feed has brought a newer one.
    pub fn fill_with(&mut self, ix: CellIx, found: Option<Versioned>) {
        let (version, value) = found.map_or((0, None), |found| (found.version, Some(found.value)));
        self.loaded.add(&self.cells.get(ix).expect("a cell in use is not evicted").id);
        self.fill(ix, value, version);
    }

    fn fill(&mut self, ix: CellIx, value: Value, version: Seq) {
        if self[ix].stored.is_none() {
            self.set_stored(ix, value, version);
        }
    }

    /// What a run sees of a document, if that is known.
    pub fn document(&mut self, ix: CellIx) -> Option<&Value> {
        if self[ix].visible().is_none() && self.is_complete_at(&self[ix].id) {
            self.fill(ix, None, 0);
        }
        let value = self[ix].visible();
        if let Some(Some(Ok(text))) = value {
            // Or it would be fetched only after the count of its copies.
            text.as_bytes().first().into_iter().for_each(prefetch);
        }
        value
    }

    pub fn begin_range_load(&mut self, seq: Seq) {
        *self.range_loads.entry(seq).or_default() += 1;
    }

    pub fn end_range_load(&mut self, seq: Seq) {
        let count = self.range_loads.get_mut(&seq).expect("it began at this seq");
        *count -= 1;
        if *count == 0 {
            self.range_loads.remove(&seq);
        }
    }

    pub fn fill_range(&mut self, range: &IdRange, reverse: bool, page: Page<(DocId, Seq, Json)>) {
        let mut span = Span::of(range);
        self.loaded.add(&range.prefix);
        match page.items.last().filter(|_| page.more) {
            Some((last, ..)) if reverse => span.from = last.as_str().into(),
            Some((last, ..)) => span.to = just_above(last),
            None => {}
        }
        for (id, version, value) in page.items {
            let ix = self.intern(&id);
            self.fill(ix, Some(Ok(value)), version);
        }
        self.orders[order_of(&range.prefix)].complete.insert(span);
    }

    /// The part of `span`, from its start or its end, that can be listed without a load.
    pub fn listable_part(&mut self, prefix: &str, span: &Span, reverse: bool) -> Span {
        let order = order_of(prefix);
        self.orders[order].listed.get_or_insert_with(|| {
            let listed =
                self.cells.iter().filter(|(_, cell)| cell.is_listed() && order_of(&cell.id) == order);
            listed.map(|(ix, cell)| (cell.id.clone(), ix)).collect()
        });
        self.orders[order].complete.covered_part(span, reverse)
    }

    /// The documents in a span that [`Self::listable_part`] gave.
    pub fn list<'a>(
        &'a self,
        prefix: &str,
        span: &'a Span,
    ) -> impl DoubleEndedIterator<Item = CellIx> + use<'a> {
        self.orders[order_of(prefix)]
            .listed
            .iter()
            .flat_map(|listed| listed.range::<str, _>(span.bounds()))
            .map(|(_, ix)| *ix)
    }

    /// Moves the clock hand until `wanted` bytes are freed or `visits` run out, sparing the spans that
    /// jobs are listing. True if the hand came to the end.
    pub fn evict(&mut self, wanted: usize, visits: &mut usize, held: &SpanSet) -> bool {
        let before = self.bytes;
        while self.hand < self.cells.places() {
            if *visits == 0 || before - self.bytes >= wanted {
                return false;
            }
            *visits -= 1;
            self.hand += 1;
            self.prefetch(CellIx((self.hand + VISITS_AHEAD) as u32));
            self.visit(CellIx(self.hand as u32 - 1), held);
        }
        self.hand = 0;
        self.cells.shrink();
        for order in
            self.orders.used_mut().into_iter().flatten().filter(|order| order.complete.len() > SPANS_KEPT)
        {
            order.complete.keep_only(held);
        }
        true
    }

    fn visit(&mut self, ix: CellIx, held: &SpanSet) {
        if self.evict_value(ix, held) && self[ix].is_unlinked() {
            self.remove(ix);
        }
    }

    /// Frees the values that only these pins keep, and leaves the cells.
    pub fn evict_values(&mut self, pinned: &[CellIx], held: &SpanSet) {
        pinned.iter().for_each(|ix| self.unpin(*ix));
        pinned.iter().for_each(|ix| _ = self.evict_value(*ix, held));
        pinned.iter().for_each(|ix| self.pin(*ix));
    }

    /// False if it is in use, or gets a second chance.
    #[inline]
    fn evict_value(&mut self, ix: CellIx, held: &SpanSet) -> bool {
        let oldest_range_load = self.range_loads.first_key_value().map_or(Seq::MAX, |(seq, _)| *seq);
        let Some(cell) = self.cells.get_mut(ix) else { return false };
        let in_use = cell.pins > 0 || cell.pending.is_some() || cell.version > oldest_range_load;
        if in_use || std::mem::take(&mut cell.recent) {
            return false;
        }
        if let Some(Order { complete, .. }) =
            self.orders.used_mut().map(|orders| &mut orders[order_of(&cell.id)])
            && cell.is_listed()
            && complete.contains(&cell.id)
        {
            if held.contains(&cell.id) {
                return false;
            }
            complete.remove_around(&cell.id, held);
        }
        self.edit(ix, |cell| cell.stored = None);
        true
    }

    /// For a cell without values.
    fn remove(&mut self, ix: CellIx) {
        self.bytes -= CELL_BYTES + self[ix].id.len();
        self.cells.remove(ix);
    }

    fn edit(&mut self, ix: CellIx, edit: impl FnOnce(&mut Cell)) {
        let cell = self.cells.get_mut(ix).expect("a cell in use is not evicted");
        let listed = self.orders.used_mut().and_then(|orders| orders[order_of(&cell.id)].listed.as_mut());
        let was_listed = listed.is_some() && cell.is_listed();
        self.bytes -= cell.value_bytes();
        edit(cell);
        self.bytes += cell.value_bytes();
        match listed {
            Some(listed) if was_listed && !cell.is_listed() => drop(listed.remove(&cell.id)),
            Some(listed) if !was_listed && cell.is_listed() => drop(listed.insert(cell.id.clone(), ix)),
            _ => {}
        }
    }
}

fn bytes_of(edge: &Edge) -> usize {
    EDGE_BYTES + if let Edge::Range(range) = edge { range.size() } else { 0 }
}
