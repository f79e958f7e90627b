//! A withdrawn run leaves the values that read its writes to be computed again, though they may be right in the store.
//!
//! If one of them cannot be, its stale mark must not pass for that of a committed write. So the next wave names them,
//! while the stored graph still shows whether they are right.

use std::collections::BTreeSet;

use tidewell_model::DocId;
use tidewell_model::wave::DerivedUpdate;

use crate::cache::{Status, StoredNode};
use crate::space::Space;
use crate::space::deriving::graph::downstream;

impl Space {
    /// Comes before a cut. Gives the followed values that read these documents, and none that the wave writes.
    pub(super) fn mark_disturbed_values(&mut self, withdrawn: &BTreeSet<DocId>) -> BTreeSet<DocId> {
        let mut disturbed = BTreeSet::new();
        let mut readers = Vec::from_iter(downstream(&self.cache, withdrawn.iter(), |_| {}));
        if readers.is_empty() {
            return disturbed;
        }
        readers.sort_unstable();
        let writes = self.journal.open.iter().flat_map(|run| &run.writes);
        let written = downstream(&self.cache, writes.map(|(ix, _)| &self.cache[*ix].id), |_| {});
        for ix in readers {
            let (status, cell) = (self.status_of(ix), &mut self.cache[ix]);
            if cell.is_index() {
                continue;
            }
            cell.ledger.inputs_are_doubtful |= cell.ledger.inputs_changed && status != Status::Clean;
            if cell.ledger.stored == StoredNode::Fresh
                && !written.contains(&ix)
                && self.followers.follow(&cell.id)
            {
                disturbed.insert(cell.id.clone());
                self.give_own_mark(ix);
            }
        }
        disturbed
    }
}

/// Those of the values that the updates mark stale.
pub(super) fn marked_among(values: &BTreeSet<DocId>, updates: &[DerivedUpdate]) -> Vec<DocId> {
    let marked = updates.iter().filter_map(|update| match update {
        DerivedUpdate::Mark { id, stale: true } => values.get(id).cloned(),
        _ => None,
    });
    marked.collect()
}
