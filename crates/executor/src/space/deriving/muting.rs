//! Keeps a followed value muted that a skipping commit has left stale, for as long as no other write bears on it.
//!
//! The store keeps the two kinds of write apart, but does not wait for a value that cannot be computed.

use tidewell_model::feed::Change;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Wave};

use super::witness::Witness;
use crate::cache::{CellIx, Ledger, StoredNode};
use crate::space::Space;

#[derive(Default)]
pub struct Muting {
    /// It hears only of changes that fire triggers.
    pub witness: Witness,
    /// The last commit that changed a document or a program skipped triggers.
    is_on: bool,
}

impl Muting {
    pub fn on_committed(&mut self, wave: &Wave) {
        self.is_on &= wave.writes.is_empty();
        for update in &wave.derived {
            if let DerivedUpdate::Set { id, node: Some(GraphNode { stale: false, .. }), .. }
            | DerivedUpdate::Mark { id, stale: false }
            | DerivedUpdate::Remove { id } = update
            {
                self.witness.forget(id);
            }
        }
    }

    pub fn on_change(&mut self, change: &Change) {
        self.is_on = change.skips_triggers;
        if !self.is_on {
            change.docs.iter().for_each(|(id, _)| self.witness.on_write(id, change.seq));
            change.programs.iter().for_each(|(name, _)| self.witness.on_deploy(name, change.seq));
        }
    }
}

impl Space {
    /// For a wave that is being cut. `undo` has what the store held before each of its updates.
    pub(in crate::space) fn watch_muted_values(&mut self, wave: &Wave, undo: &[(CellIx, Ledger)]) {
        for (ix, before) in undo.iter().filter(|_| self.muting.is_on && wave.writes.is_empty()) {
            let cell = &self.cache[*ix];
            if before.stored != StoredNode::Stale
                && cell.ledger.stored == StoredNode::Stale
                && self.followers.follow(&cell.id)
            {
                self.muting.witness.values.insert(cell.id.clone(), self.seq);
            }
        }
    }
}
