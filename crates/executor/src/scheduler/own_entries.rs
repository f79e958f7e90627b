//! How far each index shows a handler's own writes.
//!
//! A write goes through three stages. A private job makes its entry, the run that reads the index turns that into rows,
//! and then the index shows it. The entries outlast a run that starts again, so that it gets further each time.

use std::collections::BTreeMap;

use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, HashMap, Json};

use super::attempt::{KEPT_ITEM_BYTES, Writes};
use crate::cache::CellIx;
use crate::cache::span::Span;
use crate::size::Size;

/// Stands for a document's value, which may be large, and of which a handler may write thousands.
type Digest = blake3::Hash;

#[derive(Default)]
pub struct OwnEntries {
    made: HashMap<(CellIx, DocId, Digest), Option<Json>>,
    made_bytes: usize,
    /// For each index that the run has read.
    unseen: BTreeMap<CellIx, Unseen>,
}

struct Unseen {
    range: IdRange,
    /// The writes whose entries have not been found, each with its digest once that is known.
    unmade: BTreeMap<DocId, Option<Digest>>,
    /// The entries that have no rows yet.
    ready: BTreeMap<DocId, Option<Json>>,
}

impl OwnEntries {
    pub fn on_write(&mut self, id: &DocId) {
        for unseen in self.unseen.values_mut().filter(|it| it.range.contains(id)) {
            unseen.ready.remove(id);
            unseen.unmade.insert(id.clone(), None);
        }
    }

    pub fn forget_writes(&mut self) {
        self.unseen.clear();
    }

    /// Whether a private job must make some of the index's entries.
    pub fn lacks_any(&mut self, index: CellIx, range: &IdRange, writes: &Writes) -> bool {
        let unseen = self.unseen.entry(index).or_insert_with(|| {
            let ids = writes.range::<str, _>(Span::of(range).bounds()).map(|(id, _)| (id.clone(), None));
            Unseen { range: range.clone(), unmade: ids.collect(), ready: BTreeMap::new() }
        });
        while let Some(mut first) = unseen.unmade.first_entry() {
            let entry = match &writes[first.key()] {
                Some(value) => {
                    let digest = *first.get_mut().get_or_insert_with(|| blake3::hash(value.as_bytes()));
                    let Some(entry) = self.made.get(&(index, first.key().clone(), digest)) else {
                        return true;
                    };
                    entry.clone()
                }
                None => None,
            };
            unseen.ready.insert(first.remove_entry().0, entry);
        }
        false
    }

    /// The documents to make entries of next, once [`Self::lacks_any`] has said that there are some.
    pub fn lacking(&self, index: CellIx, writes: &Writes, most: usize) -> Vec<(DocId, Json)> {
        let ids = self.unseen.get(&index).into_iter().flat_map(|it| it.unmade.keys());
        ids.filter_map(|id| Some((id.clone(), writes[id].clone()?))).take(most).collect()
    }

    pub fn add(&mut self, index: CellIx, (id, value): (DocId, Json), entry: Option<Json>) {
        let bytes = KEPT_ITEM_BYTES + id.size() + entry.size();
        if self.made.insert((index, id, blake3::hash(value.as_bytes())), entry).is_none() {
            self.made_bytes += bytes;
        }
    }

    /// The first of the entries that have no rows yet.
    pub fn ready(&self, index: CellIx, most: usize) -> Vec<(DocId, Option<Json>)> {
        let ready = self.unseen.get(&index).into_iter().flat_map(|it| &it.ready);
        ready.take(most).map(|(id, entry)| (id.clone(), entry.clone())).collect()
    }

    /// So many of those have got their rows. Returns whether any are left.
    pub fn show(&mut self, index: CellIx, count: usize) -> bool {
        let Some(Unseen { ready, .. }) = self.unseen.get_mut(&index) else { return false };
        (0..count).for_each(|_| drop(ready.pop_first()));
        !ready.is_empty()
    }

    pub fn bytes(&self) -> usize {
        let unseen = self.unseen.values().map(|it| it.unmade.len() + it.ready.len()).sum::<usize>();
        self.made_bytes + unseen * KEPT_ITEM_BYTES
    }
}
