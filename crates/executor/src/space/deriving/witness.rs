//! Vouches that nothing which a derived value reads has changed since some seq. In doubt it does not.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Included, Unbounded};
use std::ops::RangeBounds;

use tidewell_model::{DocId, Name, Seq};

use crate::cache::span::Span;
use crate::cache::{Cache, Cell, CellIx};
use crate::space::committing::footprint::Footprint;

const STRETCHES_KEPT: usize = 16_384;

#[derive(Default)]
pub struct Witness {
    /// The values that it watches, each since a seq.
    pub(super) values: BTreeMap<DocId, Seq>,
    /// The changes, while there are any such values.
    written: Stretches,
    /// Those of the writes that leave no version.
    deleted: Stretches,
    deployed: BTreeMap<Name, Seq>,
}

/// Stretches of ids that do not overlap, each under its first. They may hold more ids than were added.
#[derive(Default)]
struct Stretches(BTreeMap<DocId, Stretch>);

struct Stretch {
    last: DocId,
    seq: Seq,
}

impl Witness {
    pub fn on_write(&mut self, id: &DocId, deletes: bool, seq: Seq) {
        if !self.values.is_empty() {
            self.written.add(id, seq);
            if deletes {
                self.deleted.add(id, seq);
            }
        }
    }

    pub(super) fn on_deploy(&mut self, name: &Name, seq: Seq) {
        if !self.values.is_empty() {
            self.deployed.insert(name.clone(), seq);
        }
    }

    pub fn forget(&mut self, id: &DocId) {
        if self.values.remove(id).is_some() && self.values.is_empty() {
            *self = Self::default();
        }
    }

    /// For a clean node.
    pub fn vouches_for(&self, ix: CellIx, cache: &Cache) -> bool {
        let Some(&since) = self.values.get(&cache[ix].id) else { return false };
        if self.written.0.is_empty() && self.deployed.values().all(|seq| *seq <= since) {
            return true;
        }
        let footprint = Footprint::exactly_of(ix, cache);
        !(footprint.cells().iter().any(|ix| self.is_written(&cache[*ix], since))
            || footprint.ranges().iter().any(|range| self.written.has_any(Span::of(range).bounds(), since))
            || self.deployed.iter().any(|(program, seq)| *seq > since && footprint.rests_on(program)))
    }

    /// The document itself may show that only its neighbours were written.
    fn is_written(&self, cell: &Cell, since: Seq) -> bool {
        let id = (Included(cell.id.as_str()), Included(cell.id.as_str()));
        self.written.has_any(id, since)
            && match cell.stored().filter(|_| cell.pending().is_none()) {
                Some(Some(_)) => cell.version() > since,
                Some(None) => self.deleted.has_any(id, since),
                None => true,
            }
    }
}

impl Stretches {
    fn add(&mut self, id: &DocId, seq: Seq) {
        match self.0.range_mut::<DocId, _>(..=id).next_back().filter(|(_, it)| it.last >= *id) {
            Some((_, stretch)) => stretch.seq = stretch.seq.max(seq),
            None => _ = self.0.insert(id.clone(), Stretch { last: id.clone(), seq }),
        }
        if self.0.len() > STRETCHES_KEPT {
            self.join_closest_stretches();
        }
    }

    /// Halves their number. The more two ids have in common, the less likely a value reads one between them.
    fn join_closest_stretches(&mut self) {
        let shared = |a: &DocId, b: &DocId| a.bytes().zip(b.bytes()).take_while(|(a, b)| a == b).count();
        let pairs = self.0.values().zip(self.0.keys().skip(1));
        let mut gaps = Vec::from_iter(pairs.map(|(before, id)| (shared(&before.last, id), id.clone())));
        gaps.sort_unstable();
        for (_, id) in gaps.split_off(gaps.len() / 2) {
            let Stretch { last, seq } = self.0.remove(&id).expect("each gap ends at another stretch");
            let (_, before) = self.0.range_mut(..id).next_back().expect("the first one stays");
            *before = Stretch { last, seq: seq.max(before.seq) };
        }
    }

    fn has_any(&self, (start, end): (Bound<&str>, Bound<&str>), since: Seq) -> bool {
        let before_end = self.0.range::<str, _>((Unbounded, end)).rev().map(|(_, stretch)| stretch);
        before_end
            .take_while(|it| RangeBounds::<str>::contains(&(start, Unbounded), it.last.as_str()))
            .any(|it| it.seq > since)
    }
}
