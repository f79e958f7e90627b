//! Tells whether a derived value's first value is the one that its program's deploy gave it.
//!
//! That one does not fire the program's own triggers. But writes do not wait for it, so it may already hold a change,
//! which must. So a witness watches the values that their own programs follow, from their deploys until they are stored.

use tidewell_model::program::Program;
use tidewell_model::{DocId, Name, Seq};

use super::witness::Witness;
use crate::cache::{CellIx, StoredNode};
use crate::space::Space;

impl Witness {
    /// `exists` says whether a derived value was there before.
    pub fn watch_newborn(
        &mut self,
        name: &Name,
        new: Option<&Program>,
        seq: Seq,
        exists: impl Fn(&DocId) -> bool,
    ) {
        self.on_deploy(name, seq);
        for id in new.iter().flat_map(|new| new.manifest.own_followed_values(name)) {
            if !exists(&id) {
                self.values.entry(id).or_insert(seq);
            }
        }
    }
}

impl Space {
    pub(in crate::space) fn note_deploys(&mut self, programs: &[(Name, Option<Program>)], seq: Seq) {
        for (name, new) in programs {
            self.newborn.watch_newborn(name, new.as_ref(), seq, |id| self.graph.members.contains_key(id));
        }
        if !programs.is_empty() {
            // They commit after the deploy.
            let writes = self.journal.sent.iter().chain(&self.journal.open).flat_map(|run| &run.writes);
            writes
                .for_each(|(ix, value)| self.newborn.on_write(&self.cache[*ix].id, value.is_none(), seq + 1));
        }
    }

    /// A space that is opening has taken all values that the change rows name for new.
    pub(in crate::space) fn forget_stored_newborn(&mut self) {
        let is_new = |ix: &CellIx| self.cache[*ix].ledger.stored == StoredNode::Missing;
        let old = self.newborn.values.keys().filter(|id| !self.graph.members.get(*id).is_some_and(is_new));
        Vec::from_iter(old.cloned()).iter().for_each(|id| self.newborn.forget(id));
    }
}
