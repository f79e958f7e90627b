//! All that a finished run rests on: what it read, and what the derived values that it read had read.
//!
//! It is taken when the run finishes, since later runs may move the graph's edges. Following a large
//! graph for each run would cost more than the run, so beyond a bound it stands for everything.

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::wave::{IdRange, ReadSet};
use tidewell_model::{DocId, HashSet, Name};

use crate::cache::span::Span;
use crate::cache::{Cache, Cell, CellIx, Edge, Edges};
use crate::size::{MIB, Size};

const EDGES_FOLLOWED: usize = 1024;
const READ_SET_BYTES: usize = MIB;

/// Mostly only its own.
pub type Programs = SmallVec<[Name; 1]>;
type Values = SmallVec<[CellIx; 4]>;

/// Its cells stay pinned until it is released.
#[derive(Default)]
pub struct Footprint {
    docs: SmallVec<[CellIx; 6]>,
    ranges: Vec<Arc<IdRange>>,
    programs: Programs,
    all_programs: bool,
    /// The listings of derived values. Conflicts go by `all_programs` alone.
    listings: Vec<Arc<IdRange>>,
}

/// Documents and programs that are no longer what some runs took them for.
#[derive(Default)]
pub struct Touched {
    pub ids: BTreeSet<DocId>,
    /// The cells of those ids that a footprint may hold.
    cells: HashSet<CellIx>,
    pub programs: HashSet<Name>,
}

impl Touched {
    pub fn add(&mut self, cache: &Cache, id: &DocId) {
        self.cells.extend(cache.find(id).filter(|ix| cache[*ix].pins() > 0));
        self.ids.insert(id.clone());
    }
}

impl Footprint {
    pub fn of(programs: Programs, reads: &[Edge], cache: &mut Cache) -> Self {
        let footprint = Self::behind(programs, reads, cache, EDGES_FOLLOWED);
        footprint.docs.iter().for_each(|ix| cache.pin(*ix));
        footprint
    }

    /// What clean derived values rest on. It pins nothing, so it is good only for the present step.
    pub fn of_values(values: impl Iterator<Item = CellIx>, cache: &Cache) -> Self {
        Self::behind(Programs::new(), &Edges::from_iter(values.map(Edge::Cell)), cache, EDGES_FOLLOWED)
    }

    /// The same with no bound, for where more than the truth would change an answer.
    pub fn exactly_of(value: CellIx, cache: &Cache) -> Self {
        Self::behind(Programs::new(), &[Edge::Cell(value)], cache, usize::MAX)
    }

    fn behind(programs: Programs, reads: &[Edge], cache: &Cache, most_edges: usize) -> Self {
        let mut footprint = Self { programs, ..Self::default() };
        let mut derived = Values::new();
        reads.iter().for_each(|edge| footprint.add(edge, cache, &mut derived));
        // The values that were read are distinct, so only those behind them can come up again.
        let (mut seen, mut followed, mut read) = (None::<HashSet<_>>, 0, derived.len());
        while let Some(ix) = derived.pop() {
            let is_new = derived.len() < read || seen.get_or_insert_default().insert(ix);
            read = read.min(derived.len());
            let Some(node) = cache[ix].node.as_ref().filter(|_| is_new) else { continue };
            followed += node.inputs.len();
            if followed > most_edges {
                return Self {
                    ranges: vec![Arc::new(IdRange::under(""))],
                    all_programs: true,
                    ..Self::default()
                };
            }
            node.inputs.iter().for_each(|edge| footprint.add(edge, cache, &mut derived));
        }
        footprint
    }

    fn add(&mut self, edge: &Edge, cache: &Cache, derived: &mut Values) {
        match edge {
            Edge::Cell(ix) if cache[*ix].id.is_derived() => {
                let Cell { id, node, .. } = &cache[*ix];
                let named = || id.derived_parts()?.0.parse().ok();
                self.programs.extend(node.as_ref().map(|node| node.program.clone()).or_else(named));
                derived.push(*ix);
            }
            Edge::Cell(ix) => self.docs.push(*ix),
            // The index's node stands for its rows.
            Edge::Range(range) if range.prefix.starts_with(INDEX_ROWS) => {}
            Edge::Range(range) if range.prefix.starts_with('@') => {
                self.all_programs = true;
                self.listings.push(range.clone());
            }
            Edge::Range(range) => self.ranges.push(range.clone()),
        }
    }

    pub fn docs<'a>(&'a self, cache: &'a Cache) -> impl Iterator<Item = &'a DocId> {
        self.docs.iter().map(|ix| &cache[*ix].id)
    }

    pub fn cells(&self) -> &[CellIx] {
        &self.docs
    }

    pub fn ranges(&self) -> &[Arc<IdRange>] {
        &self.ranges
    }

    /// Only for a footprint without a bound.
    pub fn rests_on(&self, program: &Name) -> bool {
        self.programs.contains(program) || self.listings.iter().any(|range| range.may_hold_values_of(program))
    }

    pub fn release(&self, cache: &mut Cache) {
        self.docs.iter().for_each(|ix| cache.unpin(*ix));
    }

    pub fn size(&self) -> usize {
        (self.docs.len() + self.ranges.len() + self.programs.len() + self.listings.len()) * size_of::<Name>()
    }

    pub fn is_touched(&self, touched: &Touched) -> bool {
        let in_range =
            |range: &Arc<IdRange>| touched.ids.range::<str, _>(Span::of(range).bounds()).next().is_some();
        (!touched.cells.is_empty() && self.docs.iter().any(|ix| touched.cells.contains(ix)))
            || (!touched.ids.is_empty() && self.ranges.iter().any(in_range))
            || (!touched.programs.is_empty()
                && (self.all_programs || self.programs.iter().any(|name| touched.programs.contains(name))))
    }

    /// For the store to check. It is never less than what [`Self::is_touched`] looks at, so a wave that
    /// has lost a run is sure to be refused.
    pub fn read_set<'a>(footprints: impl Iterator<Item = &'a Self>, cache: &Cache) -> ReadSet {
        let (mut docs, mut ranges, mut programs) =
            (SmallVec::<[_; 8]>::new(), Vec::new(), SmallVec::<[_; 4]>::new());
        let mut all_programs = false;
        for footprint in footprints {
            docs.extend_from_slice(&footprint.docs);
            ranges.extend(&footprint.ranges);
            footprint.programs.iter().for_each(|program| programs.push(program));
            all_programs |= footprint.all_programs;
        }
        let mut reads = ReadSet {
            docs: distinct(&mut docs, |ix| cache[ix].id.clone()),
            ranges: distinct(&mut ranges, |range| IdRange::clone(range)),
            programs: distinct(&mut programs, Name::clone),
            all_programs,
        };
        if reads.docs.size() + reads.ranges.size() > READ_SET_BYTES {
            (reads.docs, reads.ranges) = (Vec::new(), vec![IdRange::under("")]);
        }
        reads
    }
}

/// Any change conflicts with it.
pub fn everything_read() -> ReadSet {
    ReadSet { ranges: vec![IdRange::under("")], all_programs: true, ..ReadSet::default() }
}

/// Each item once, in order, as `own` makes it.
fn distinct<T: Copy + Ord, U>(items: &mut [T], own: impl Fn(T) -> U) -> Vec<U> {
    items.sort_unstable();
    let mut owned = Vec::with_capacity(items.len());
    items.chunk_by(T::eq).for_each(|equal| owned.push(own(equal[0])));
    owned
}
