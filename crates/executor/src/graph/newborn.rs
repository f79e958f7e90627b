//! Tells whether a derived value's first value is the one that its program's deploy gave it.
//!
//! That one does not fire the program's own triggers. But writes do not wait for it, so it may already hold a change,
//! which must. So a witness watches the values that their own programs follow, from their deploys until they are stored.

use tidewell_model::program::Program;
use tidewell_model::{DocId, HashSet, Name, Seq};

use super::Graph;
use crate::cache::downstream::downstream;
use crate::cache::{CellIx, Status, StoredNode};
use crate::view::View;

impl Graph {
    /// A space that is opening cannot yet tell which values were there before.
    pub fn watch_newborn(&mut self, name: &Name, new: Option<&Program>, seq: Seq, is_opening: bool) {
        self.newborn.if_used(|it| it.on_deploy(name, seq));
        for id in new.iter().flat_map(|new| new.manifest.own_followed_values(name)) {
            if is_opening || !self.members.contains_key(&id) {
                self.newborn.values.entry(id).or_insert(seq);
            }
        }
    }

    pub fn witness_write(&mut self, id: &DocId, deletes: bool, seq: Seq) {
        self.newborn.if_used(|it| it.on_write(id, deletes, seq));
    }

    /// The first values that the store must check, but cannot yet: it lacks their inputs, or those of one that they rest on.
    pub(super) fn first_values_ahead_of_their_inputs(&self, view: &View) -> HashSet<CellIx> {
        if !self.newborn.relies_on_notes() {
            return HashSet::default();
        }
        let unsent = self.unsent.iter().filter(|ix| view.cache()[**ix].ledger.inputs_changed);
        let mut values = downstream(view.cache(), unsent.clone().map(|ix| &view.cache()[*ix].id), |_| {});
        values.extend(unsent);
        values.retain(|ix| {
            view.status_of(*ix) == Status::Clean
                && view.cache()[*ix].ledger.value_changed
                && self.newborn.vouches_for(*ix, view.cache())
        });
        values
    }

    /// A space that is opening has taken all values that the change rows name for new.
    pub fn forget_stored_newborn(&mut self, view: &View) {
        let is_new = |ix: &CellIx| view.cache()[*ix].ledger.stored == StoredNode::Missing;
        let old = self.newborn.values.keys().filter(|id| !self.members.get(*id).is_some_and(is_new));
        Vec::from_iter(old.cloned()).iter().for_each(|id| self.newborn.forget(id));
    }

    /// A wave that asked for them has committed. False if they are no longer needed, which only another wave can say.
    pub fn on_notes_taken(&mut self) -> bool {
        let are_needed = self.newborn.needs_notes();
        if are_needed {
            self.newborn.rely_on_notes();
        }
        are_needed
    }
}
