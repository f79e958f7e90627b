//! Vouches that nothing which a derived value reads has changed since some seq. In doubt it does not.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::{DocId, Name, Seq};

use crate::cache::span::Span;
use crate::cache::{Cache, CellIx};
use crate::space::committing::footprint::Footprint;

const CHANGES_KEPT: usize = 16_384;

#[derive(Default)]
pub struct Witness {
    /// The values that it watches, each since a seq.
    pub(super) values: BTreeMap<DocId, Seq>,
    /// The last changes, while there are any such values.
    written: BTreeMap<DocId, Seq>,
    deployed: BTreeMap<Name, Seq>,
}

impl Witness {
    pub fn on_write(&mut self, id: &DocId, seq: Seq) {
        if self.has_room() {
            self.written.insert(id.clone(), seq);
        }
    }

    pub(super) fn on_deploy(&mut self, name: &Name, seq: Seq) {
        if self.has_room() {
            self.deployed.insert(name.clone(), seq);
        }
    }

    pub fn forget(&mut self, id: &DocId) {
        if self.values.remove(id).is_some() && self.values.is_empty() {
            *self = Self::default();
        }
    }

    fn has_room(&mut self) -> bool {
        if self.written.len() + self.deployed.len() >= CHANGES_KEPT {
            *self = Self::default();
        }
        !self.values.is_empty()
    }

    /// For a clean node.
    pub fn vouches_for(&self, ix: CellIx, cache: &Cache) -> bool {
        let Self { values, written, deployed } = self;
        let Some(since) = values.get(&cache[ix].id) else { return false };
        let footprint = Footprint::of_values([ix].into_iter(), cache);
        let spans = Vec::from_iter(footprint.ranges().iter().map(Arc::as_ref).map(Span::of));
        let in_ranges =
            spans.iter().flat_map(|span| written.range::<str, _>(span.bounds())).map(|(_, seq)| seq);
        let of_docs = footprint.docs(cache).filter_map(|id| written.get(id));
        of_docs.chain(in_ranges).all(|seq| seq <= since)
            && !deployed.iter().any(|(program, seq)| seq > since && footprint.rests_on(program))
    }
}
