//! Lets the store tell a followed value that is ahead of its stale inputs from one that is behind them.
//!
//! A new holder cannot, and computes both again. So a full wave says which values it leaves right.

use tidewell_model::DocId;

use crate::cache::{CellIx, Status, StoredNode};
use crate::size::MIB;
use crate::space::Space;
use crate::space::deriving::graph::downstream;

const VOUCHED_BYTES: usize = 4 * MIB;

impl Space {
    /// Comes after a cut.
    pub(super) fn vouched_values(&self) -> Vec<(DocId, DocId)> {
        if self.graph.unsent.is_empty() || self.followers.is_empty() {
            return Vec::new();
        }
        // The store could not tell which later writes these are owed.
        let unknown = self.above_unsent_inputs();
        let is_right = |ix: CellIx| {
            let ledger = self.cache[ix].ledger;
            self.status_of(ix) == Status::Clean
                && ledger.stored == StoredNode::Fresh
                && !(ledger.value_changed || ledger.inputs_changed || unknown.contains(&ix))
        };
        let (mut stretches, mut bytes) = (Vec::new(), 0);
        let mut members = self.graph.members.iter();
        while bytes < VOUCHED_BYTES
            && let Some((first, _)) = members.find(|(id, ix)| is_right(**ix) && self.followers.follow(id))
        {
            let last =
                members.by_ref().take_while(|(_, ix)| is_right(**ix)).last().map_or(first, |(id, _)| id);
            bytes += first.len() + last.len();
            stretches.push((first.clone(), last.clone()));
        }
        stretches
    }

    /// Comes before the first wave. The followed values that rest on an earlier holder's marks get their own, which the
    /// store may mute.
    pub(super) fn mark_doubted_values(&mut self) {
        if self.followers.is_empty() {
            return;
        }
        let members = self.graph.members.iter();
        let mut doubted: Vec<_> = if self.waves.found_all_stale {
            members.map(|(_, ix)| *ix).collect()
        } else {
            let marked = members.filter(|(_, ix)| self.cache[**ix].ledger.stored == StoredNode::Stale);
            downstream(&self.cache, marked.map(|(id, _)| id), |_| {}).into_iter().collect()
        };
        doubted.sort_unstable();
        for ix in doubted {
            let cell = &self.cache[ix];
            if (cell.ledger.value_changed || self.status_of(ix) != Status::Clean)
                && !cell.is_index()
                && self.followers.follow(&cell.id)
            {
                self.mark_overdue(ix);
            }
        }
    }
}
