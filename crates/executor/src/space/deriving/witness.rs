//! Vouches that nothing which a derived value reads has changed since some seq.
//!
//! Its record is exact, and bounded. Once that is full it vouches for none of its values, as after a move of the lease.

use std::collections::BTreeMap;

use tidewell_model::{DocId, Name, Seq};

use crate::cache::span::Span;
use crate::cache::{Cache, Cell, CellIx};
use crate::size::{MIB, Size};
use crate::space::committing::footprint::Footprint;

const RECORD_BYTES: usize = 32 * MIB;

#[derive(Default)]
pub struct Witness {
    /// The values that it watches, each since a seq.
    pub(super) values: BTreeMap<DocId, Seq>,
    /// The changes, while it watches any value.
    written: BTreeMap<DocId, Written>,
    deployed: BTreeMap<Name, Seq>,
    pub bytes: usize,
}

#[derive(Default)]
struct Written {
    seq: Seq,
    /// A deletion leaves no version.
    deleted_at: Seq,
}

impl Witness {
    pub fn on_write(&mut self, id: &DocId, deletes: bool, seq: Seq) {
        if self.values.is_empty() {
            return;
        }
        let last = self.written.entry(id.clone()).or_insert_with(|| {
            self.bytes += id.size() + size_of::<Written>();
            Written::default()
        });
        last.seq = last.seq.max(seq);
        last.deleted_at = last.deleted_at.max(if deletes { seq } else { 0 });
        if self.bytes > RECORD_BYTES {
            *self = Self::default();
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
        if self.written.is_empty() && self.deployed.values().all(|seq| *seq <= since) {
            return true;
        }
        let footprint = Footprint::exactly_of(ix, cache);
        let has_write =
            |span: Span| self.written.range::<str, _>(span.bounds()).any(|(_, it)| it.seq > since);
        !(footprint.cells().iter().any(|ix| self.is_written(&cache[*ix], since))
            || footprint.ranges().iter().any(|range| has_write(Span::of(range)))
            || self.deployed.iter().any(|(program, seq)| *seq > since && footprint.rests_on(program)))
    }

    /// The document itself may show that the write was of a run that has been withdrawn.
    fn is_written(&self, cell: &Cell, since: Seq) -> bool {
        let Some(written) = self.written.get(&cell.id).filter(|it| it.seq > since) else { return false };
        match cell.stored().filter(|_| cell.pending().is_none()) {
            Some(Some(_)) => cell.version() > since,
            Some(None) => written.deleted_at > since,
            None => true,
        }
    }
}
