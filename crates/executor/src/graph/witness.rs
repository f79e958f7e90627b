//! Vouches that nothing which a derived value reads has changed since some seq.
//!
//! Its record is exact, and bounded. Once that is full the store notes all further writes on disk, and has the last word.

use std::collections::BTreeMap;

use tidewell_model::wave::DerivedUpdate;
use tidewell_model::{DocId, Name, Seq};

use crate::cache::span::Span;
use crate::cache::{Cache, Cell, CellIx};
use crate::footprint::Footprint;
use crate::rare::has_a_blank;
use crate::size::{MIB, Size};

const RECORD_BYTES: usize = 4 * MIB;

#[derive(Default)]
pub struct Witness {
    /// The values that it watches, each since a seq.
    pub(super) values: BTreeMap<DocId, Seq>,
    /// The changes, while it watches any value.
    written: BTreeMap<DocId, Witnessed>,
    deployed: BTreeMap<Name, Seq>,
    pub bytes: usize,
    /// What it held when the store began to take notes.
    unnoted_bytes: Option<usize>,
}

has_a_blank!(Witness);

#[derive(Default)]
struct Witnessed {
    seq: Seq,
    /// A deletion leaves no version.
    deleted_at: Seq,
    /// The store knows of it too. It is kept for a while so that a busy input does not overtake wave after wave.
    is_noted: bool,
}

impl Witness {
    pub fn on_write(&mut self, id: &DocId, deletes: bool, seq: Seq) {
        if self.values.is_empty() {
            return;
        }
        let last = self.written.entry(id.clone()).or_insert_with(|| {
            self.bytes += id.size() + size_of::<Witnessed>();
            Witnessed { is_noted: self.unnoted_bytes.is_some(), ..Witnessed::default() }
        });
        last.seq = last.seq.max(seq);
        last.deleted_at = last.deleted_at.max(if deletes { seq } else { 0 });
        if let Some(unnoted_bytes) = self.unnoted_bytes.filter(|bytes| self.bytes > bytes + RECORD_BYTES) {
            self.written.retain(|_, it| !it.is_noted);
            self.bytes = unnoted_bytes;
        }
    }

    pub fn needs_notes(&self) -> bool {
        self.bytes > RECORD_BYTES
    }

    pub(super) fn rely_on_notes(&mut self) {
        self.unnoted_bytes.get_or_insert(self.bytes);
    }

    pub(super) fn relies_on_notes(&self) -> bool {
        self.unnoted_bytes.is_some()
    }

    /// The values for which it has vouched as far as it knows, each with its seq.
    pub fn for_the_store(&self, updates: &[DerivedUpdate]) -> Vec<(DocId, Seq)> {
        let vouched = updates.iter().filter_map(|update| match update {
            DerivedUpdate::Set { id, is_initial: true, .. } => Some((id.clone(), *self.values.get(id)?)),
            _ => None,
        });
        if self.relies_on_notes() { vouched.collect() } else { Vec::new() }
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
    pub(super) fn vouches_for(&self, ix: CellIx, cache: &Cache) -> bool {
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
