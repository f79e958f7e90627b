//! Tells whether a derived value's first value is the one that its program's deploy gave it.
//!
//! That one does not fire the program's own triggers. But writes do not wait for it, so it may already hold a change,
//! which must. So a witness watches the values that their own programs follow, from their deploys until they are stored.

use tidewell_model::program::Program;
use tidewell_model::{DocId, HashSet, Millis, Name, Seq};

use super::graph::downstream;
use super::witness::Witness;
use crate::cache::{CellIx, Status, StoredNode};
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

    /// A wave that asked for them has committed.
    pub(in crate::space) fn on_notes_taken(&mut self, now: Millis) {
        if self.newborn.needs_notes() {
            self.newborn.rely_on_notes();
        } else {
            // Only another wave ends them.
            self.waves.send_no_later_than(now);
        }
    }

    /// The first values that the store must check, but cannot yet: it lacks their inputs, or those of one that they rest on.
    pub(in crate::space) fn first_values_ahead_of_their_inputs(&self) -> HashSet<CellIx> {
        if !self.newborn.relies_on_notes() {
            return HashSet::default();
        }
        let unsent = self.graph.unsent.iter().filter(|ix| self.cache[**ix].ledger.inputs_changed);
        let mut values = downstream(&self.cache, unsent.clone().map(|ix| &self.cache[*ix].id), |_| {});
        values.extend(unsent);
        values.retain(|ix| {
            self.status_of(*ix) == Status::Clean
                && self.cache[*ix].ledger.value_changed
                && self.newborn.vouches_for(*ix, &self.cache)
        });
        values
    }

    /// A space that is opening has taken all values that the change rows name for new.
    pub(in crate::space) fn forget_stored_newborn(&mut self) {
        let is_new = |ix: &CellIx| self.cache[*ix].ledger.stored == StoredNode::Missing;
        let old = self.newborn.values.keys().filter(|id| !self.graph.members.get(*id).is_some_and(is_new));
        Vec::from_iter(old.cloned()).iter().for_each(|id| self.newborn.forget(id));
    }
}
