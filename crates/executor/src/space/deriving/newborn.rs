//! Tells whether a derived value's first value is the one that its program's deploy gave it.
//!
//! That one does not fire the program's own triggers. But writes do not wait for it, so it may already hold a change,
//! which must. In doubt a value counts as changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::program::Program;
use tidewell_model::wave::is_under;
use tidewell_model::{DocId, Name, Seq};

use crate::cache::span::Span;
use crate::cache::{CellIx, StoredNode};
use crate::space::Space;
use crate::space::committing::footprint::Footprint;

const CHANGES_KEPT: usize = 16_384;

#[derive(Default)]
pub struct Newborn {
    /// The values that their own programs follow and that have never been stored, with the seqs of their deploys.
    values: BTreeMap<DocId, Seq>,
    /// The last changes, while there are any such values.
    written: BTreeMap<DocId, Seq>,
    deployed: BTreeMap<Name, Seq>,
}

impl Newborn {
    pub fn on_write(&mut self, id: &DocId, seq: Seq) {
        if self.has_room() {
            self.written.insert(id.clone(), seq);
        }
    }

    /// `exists` says whether a derived value was there before.
    pub fn on_deploy(
        &mut self,
        name: &Name,
        new: Option<&Program>,
        seq: Seq,
        exists: impl Fn(&DocId) -> bool,
    ) {
        if self.has_room() {
            self.deployed.insert(name.clone(), seq);
        }
        let Some(manifest) = new.map(|new| &new.manifest).filter(|it| !it.triggers.is_empty()) else {
            return;
        };
        for id in manifest.derived.iter().map(|derived| DocId::derived(name, derived)) {
            if manifest.triggers.iter().any(|prefix| is_under(&id, prefix)) && !exists(&id) {
                self.values.entry(id).or_insert(seq);
            }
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
}

impl Space {
    pub(in crate::space) fn note_deploys(&mut self, programs: &[(Name, Option<Program>)], seq: Seq) {
        for (name, new) in programs {
            self.newborn.on_deploy(name, new.as_ref(), seq, |id| self.graph.members.contains_key(id));
        }
        if !programs.is_empty() {
            // They commit after the deploy.
            let writes = self.journal.sent.iter().chain(&self.journal.open).flat_map(|run| &run.writes);
            writes.for_each(|(ix, _)| self.newborn.on_write(&self.cache[*ix].id, seq + 1));
        }
    }

    /// A space that is opening has taken all values that the change rows name for new.
    pub(in crate::space) fn forget_stored_newborn(&mut self) {
        let is_new = |ix: &CellIx| self.cache[*ix].ledger.stored == StoredNode::Missing;
        let old = self.newborn.values.keys().filter(|id| !self.graph.members.get(*id).is_some_and(is_new));
        Vec::from_iter(old.cloned()).iter().for_each(|id| self.newborn.forget(id));
    }

    /// For a clean node.
    pub(in crate::space) fn is_initial_value(&self, ix: CellIx) -> bool {
        let Newborn { values, written, deployed } = &self.newborn;
        let Some(born) = values.get(&self.cache[ix].id) else { return false };
        let footprint = Footprint::of_values([ix].into_iter(), &self.cache);
        let spans = Vec::from_iter(footprint.ranges().iter().map(Arc::as_ref).map(Span::of));
        let in_ranges =
            spans.iter().flat_map(|span| written.range::<str, _>(span.bounds())).map(|(_, seq)| seq);
        let of_docs = footprint.docs(&self.cache).filter_map(|id| written.get(id));
        of_docs.chain(in_ranges).all(|seq| seq <= born)
            && !deployed.iter().any(|(program, seq)| seq > born && footprint.rests_on(program))
    }
}
