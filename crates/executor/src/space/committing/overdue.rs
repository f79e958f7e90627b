//! A followed value that could not be computed for a while takes a wave's room only after all that it rests on.
//!
//! The store follows its inputs to tell whether it fires, and takes one that is still marked stale for written.

use tidewell_model::HashSet;

use crate::cache::{CellIx, Edge, Status};
use crate::space::Space;

impl Space {
    pub(super) fn goes_after_its_inputs(&self, ix: CellIx) -> bool {
        let cell = &self.cache[ix];
        cell.ledger.value_changed
            && cell.node.as_ref().is_some_and(|node| node.is_overdue && node.status == Status::Clean)
            && self.followers.follow(&cell.id)
    }

    /// Moves what such values rest on in front of them.
    pub(super) fn with_inputs_first(&self, unsent: Vec<CellIx>) -> Vec<CellIx> {
        if !unsent.iter().any(|ix| self.goes_after_its_inputs(*ix)) {
            return unsent;
        }
        let mut unplaced = HashSet::from_iter(unsent.iter().copied());
        let (mut order, mut seen) = (Vec::new(), HashSet::default());
        for ix in unsent {
            let mut next = vec![(ix, self.goes_after_its_inputs(ix))];
            while let Some((ix, awaits_inputs)) = next.pop() {
                if !awaits_inputs {
                    order.extend(unplaced.take(&ix));
                } else if seen.insert(ix) {
                    next.push((ix, false));
                    let edges = self.cache[ix].node.iter().flat_map(|node| &node.inputs);
                    next.extend(edges.filter_map(|edge| match edge {
                        Edge::Cell(ix) if self.cache[*ix].id.is_derived() => Some((*ix, true)),
                        _ => None,
                    }));
                }
            }
        }
        order
    }
}
