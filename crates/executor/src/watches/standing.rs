//! The topics' last results, for as long as nothing that they read changes.
//!
//! A result's reads move here from its job in one step, so no write can come between. They are ids, present or not, and ranges,
//! empty or not, so they keep nothing in the cache. All results that have read a derived value or an index are one reader of
//! that, so it costs nothing for each of them when it goes out of date. They fall only if the value, or the rows that they
//! read, turn out to have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, Name};

use crate::cache::{Cache, CellIx, Edge, RangeReaders, Reader};
use crate::errands::listings::Listings;
use crate::errands::queries::SnapshotReads;
use crate::ids::TopicId;
use crate::scheduler::attempt::Attempt;
use crate::size::Size;

/// With its place among the readers, beside its text.
const ID_BYTES: usize = 64;
const RANGE_BYTES: usize = 256;

enum Read {
    Id(DocId),
    Range(Arc<IdRange>),
    Node(CellIx),
}

pub struct LastResult {
    program: Name,
    reads: Box<[Read]>,
    id_bytes: usize,
    /// Without it, a new watch needs a run.
    pub outcome: Option<DerivedValue>,
    has_read_user: bool,
}

impl LastResult {
    pub fn of(attempt: &Attempt, cache: &Cache) -> Self {
        let Attempt { programs, reads, id_bytes, outcome, has_read_user, .. } = attempt;
        let reads = reads.iter().map(|edge| match edge {
            Edge::Cell(ix) if cache[*ix].id.is_derived() && !cache[*ix].id.is_index_row() => Read::Node(*ix),
            Edge::Cell(ix) => Read::Id(cache[*ix].id.clone()),
            Edge::Range(range) => Read::Range(range.clone()),
        });
        let (program, reads, outcome) = (programs[0].clone(), reads.collect(), outcome.clone());
        Self { program, reads, id_bytes: *id_bytes, outcome, has_read_user: *has_read_user }
    }

    pub(super) fn of_errand(
        program: Name,
        outcome: DerivedValue,
        reads: SnapshotReads,
        cache: &mut Cache,
    ) -> Self {
        let SnapshotReads { ids, ranges, has_read_user } = reads;
        let id_bytes = ids.iter().map(Size::size).chain(ranges.iter().map(|range| range.size())).sum();
        let ids = ids
            .into_iter()
            .map(|id| if id.is_index() { Read::Node(cache.intern(&id)) } else { Read::Id(id) });
        let reads = ids.chain(ranges.into_iter().map(Read::Range)).collect();
        Self { program, reads, id_bytes, outcome: Some(outcome), has_read_user }
    }

    /// The attempt of a job that has read just the same.
    pub fn lend(&self, cache: &mut Cache, reader: Reader) -> Attempt {
        let reads = self.reads.iter().map(|read| {
            let edge = match read {
                Read::Id(id) => Edge::Cell(cache.intern(id)),
                Read::Range(range) => Edge::Range(range.clone()),
                Read::Node(ix) => Edge::Cell(*ix),
            };
            cache.link(&edge, reader);
            edge.cell().inspect(|ix| cache.pin(*ix));
            edge
        });
        let &Self { id_bytes, has_read_user, .. } = self;
        let (programs, reads, outcome) =
            ([self.program.clone()].into(), reads.collect(), self.outcome.clone());
        Attempt { programs, reads, id_bytes, outcome, has_read_user, ..Attempt::default() }
    }

    pub fn bytes(&self) -> usize {
        let reads =
            self.reads.iter().map(|it| if matches!(it, Read::Range(_)) { RANGE_BYTES } else { ID_BYTES });
        size_of::<Self>() + reads.sum::<usize>() + self.id_bytes + self.outcome.size()
    }
}

#[derive(Default)]
pub struct StandingResults {
    results: BTreeMap<TopicId, Box<LastResult>>,
    /// Of some of those. Such a result keeps its reads when it falls, so that these hear of all changes.
    listings: BTreeMap<TopicId, Listings>,
    pub listing_bytes: usize,
    by_id: BTreeSet<(DocId, TopicId)>,
    by_range: RangeReaders<TopicId>,
    by_node: BTreeMap<CellIx, BTreeSet<TopicId>>,
    pub bytes: usize,
}

impl StandingResults {
    pub(super) fn nodes(&self) -> impl Iterator<Item = CellIx> {
        self.by_node.keys().copied()
    }

    pub(super) fn readers_of_node(&self, node: CellIx) -> impl Iterator<Item = TopicId> {
        self.by_node.get(&node).into_iter().flatten().copied()
    }

    pub(super) fn readers_of(&self, id: &DocId) -> Vec<TopicId> {
        if self.results.is_empty() {
            return Vec::new();
        }
        let by_id = self.by_id.range((id.clone(), TopicId::default())..).take_while(|(other, _)| other == id);
        by_id.map(|(_, topic)| *topic).chain(self.by_range.of(id)).collect()
    }

    /// The topic's outcome, and whether it has read the user, if it rests only on documents and indexes.
    pub fn stored(&self, cache: &Cache, topic: TopicId) -> Option<(DerivedValue, bool)> {
        let is_value = |read: &Read| matches!(read, Read::Node(ix) if !cache[*ix].is_index());
        let result = self.results.get(&topic).filter(|it| !it.reads.iter().any(is_value))?;
        Some((result.outcome.clone()?, result.has_read_user))
    }

    pub(super) fn of_programs(&self, names: &BTreeSet<&Name>) -> Vec<TopicId> {
        self.results.iter().filter(|(_, it)| names.contains(&it.program)).map(|(id, _)| *id).collect()
    }

    /// For a topic that has none.
    pub fn insert(&mut self, cache: &mut Cache, topic: TopicId, result: LastResult) {
        for read in &result.reads {
            match read {
                Read::Id(id) => self.by_id.insert((id.clone(), topic)),
                Read::Range(range) => self.by_range.insert(range, topic),
                &Read::Node(ix) => {
                    cache.link(&Edge::Cell(ix), Reader::TopicsOf(ix));
                    self.by_node.entry(ix).or_default().insert(topic)
                }
            };
        }
        self.bytes += result.bytes();
        assert!(
            self.results.insert(topic, Box::new(result)).is_none(),
            "a topic's job takes its last result"
        );
    }

    /// For a topic whose result has just been inserted.
    pub(super) fn keep_listings(&mut self, topic: TopicId, listings: Listings) {
        self.listing_bytes += listings.bytes;
        self.listings.insert(topic, listings);
    }

    pub(super) fn take_listings(&mut self, topic: TopicId) -> Listings {
        self.listings.remove(&topic).inspect(|it| self.listing_bytes -= it.bytes).unwrap_or_default()
    }

    pub(super) fn forget_listings(&mut self) {
        (self.listings, self.listing_bytes) = Default::default();
    }

    /// The topic has read the id. False if its result was gone already.
    pub fn on_change(&mut self, cache: &mut Cache, topic: TopicId, id: &DocId) -> bool {
        if let Some((listings, result)) = self.listings.get_mut(&topic).zip(self.results.get_mut(&topic)) {
            self.bytes -= result.bytes();
            self.listing_bytes -= listings.bytes;
            result.outcome = None;
            let are_kept = listings.note_change(id);
            self.bytes += result.bytes();
            self.listing_bytes += listings.bytes;
            if are_kept {
                return true;
            }
        }
        self.take(cache, topic).is_some()
    }

    pub fn take(&mut self, cache: &mut Cache, topic: TopicId) -> Option<Box<LastResult>> {
        let result = self.results.remove(&topic)?;
        self.take_listings(topic);
        self.bytes -= result.bytes();
        for read in &result.reads {
            match read {
                Read::Id(id) => _ = self.by_id.remove(&(id.clone(), topic)),
                Read::Range(range) => _ = self.by_range.remove(range, topic),
                &Read::Node(ix) => {
                    if self.by_node.get_mut(&ix).is_some_and(|all| all.remove(&topic) && all.is_empty()) {
                        self.by_node.remove(&ix);
                        cache.unlink(&Edge::Cell(ix), Reader::TopicsOf(ix));
                    }
                }
            }
        }
        if self.results.is_empty() {
            *self = Self::default();
        }
        Some(result)
    }
}
