//! Vouches that nothing which a derived value reads has changed since some seq.
//!
//! Its record is exact, and bounded. Once that is full it leaves its values to the store, which notes the same writes on disk.

use std::collections::BTreeMap;

use tidewell_model::{DocId, Name, Seq, mark};

use crate::cache::span::Span;
use crate::cache::{Cache, Cell, CellIx};
use crate::space::committing::footprint::Footprint;

const IDS_KEPT: usize = 16_384;

#[derive(Default)]
pub struct Witness {
    /// The values that it watches, each since a seq.
    pub(super) values: BTreeMap<DocId, Seq>,
    /// The same for those that it has given up.
    pub left_to_store: BTreeMap<DocId, Seq>,
    /// The changes, while it watches any value.
    written: BTreeMap<DocId, Written>,
    deployed: BTreeMap<Name, Seq>,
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
        let last = self.written.entry(id.clone()).or_default();
        last.seq = last.seq.max(seq);
        last.deleted_at = last.deleted_at.max(if deletes { seq } else { 0 });
        if self.written.len() > IDS_KEPT {
            mark!("first values are left to the store's notes");
            self.left_to_store.append(&mut self.values);
            self.drop_record();
        }
    }

    pub(super) fn on_deploy(&mut self, name: &Name, seq: Seq) {
        if !self.values.is_empty() {
            self.deployed.insert(name.clone(), seq);
        }
    }

    /// Its values of both kinds.
    pub fn ids(&self) -> impl Iterator<Item = &DocId> {
        self.values.keys().chain(self.left_to_store.keys())
    }

    pub fn forget(&mut self, id: &DocId) {
        self.left_to_store.remove(id);
        if self.values.remove(id).is_some() && self.values.is_empty() {
            self.drop_record();
        }
    }

    fn drop_record(&mut self) {
        (self.written, self.deployed) = Default::default();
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
