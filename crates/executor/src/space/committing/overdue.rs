//! A followed value that could not be computed for a while takes a wave's room only after all that it rests on.
//!
//! The store follows its inputs to tell whether it fires, so it must know what each of those reads. The same goes for a
//! first value that the witness has left to the store. No order puts each value of a cycle after the others, so there the
//! lists of inputs go first.

use std::collections::BTreeMap;

use tidewell_model::{DocId, HashSet, Seq};

use crate::cache::{CellIx, Edge, Status};
use crate::space::Space;
use crate::space::deriving::graph::downstream;

impl Space {
    pub(super) fn goes_after_its_inputs(&self, ix: CellIx) -> bool {
        let cell = &self.cache[ix];
        cell.ledger.value_changed
            && cell.node.as_ref().is_some_and(|node| node.status == Status::Clean)
            && (cell.ledger.is_overdue || self.newborn.left_to_store.contains_key(&cell.id))
            && self.followers.follow(&cell.id)
    }

    /// Comes after a cut that has come across such values. Returns those that the store can follow.
    pub(super) fn sort_out_overdue(&mut self, overdue: Vec<CellIx>) -> BTreeMap<DocId, Option<Seq>> {
        let cache = &self.cache;
        let is_unsent = |ix: &CellIx| cache[*ix].ledger.value_changed;
        let (unsent, sent): (Vec<_>, Vec<_>) = overdue.into_iter().partition(is_unsent);
        self.followers.held_back.retain(|id| cache.find(id).as_ref().is_some_and(is_unsent));
        self.followers.held_back.extend(unsent.iter().map(|ix| cache[*ix].id.clone()));
        if sent.is_empty() {
            return BTreeMap::new();
        }
        let early = self.above_unsent_inputs();
        let ids = sent.iter().filter(|ix| !early.contains(ix)).map(|ix| &cache[*ix].id);
        ids.map(|id| (id.clone(), self.newborn.left_to_store.get(id).copied())).collect()
    }

    /// Comes after a cut. Gives the nodes that the store cannot follow, as they rest on one whose inputs it lacks.
    pub(super) fn above_unsent_inputs(&self) -> HashSet<CellIx> {
        let unsent = self.graph.unsent.iter().map(|ix| &self.cache[*ix]);
        downstream(&self.cache, unsent.filter(|cell| cell.ledger.inputs_changed).map(|cell| &cell.id), |_| {})
    }

    /// These have committed. A value that has read one will fire anyway, so it need not risk starving behind its inputs.
    pub(in crate::space) fn on_firing_writes<'a>(&mut self, ids: impl Iterator<Item = &'a DocId>) {
        if self.followers.held_back.is_empty() {
            return;
        }
        for ix in downstream(&self.cache, ids, |_| {}) {
            let cell = &mut self.cache[ix];
            if self.followers.held_back.remove(&cell.id) {
                cell.ledger.is_overdue = false;
                self.newborn.left_to_store.remove(&cell.id);
            }
        }
    }

    /// Moves what such values rest on in front of them. Also gives those that still precede new inputs of their cycle.
    pub(super) fn with_inputs_first(&self, unsent: Vec<CellIx>) -> (Vec<CellIx>, HashSet<CellIx>) {
        let mut early = HashSet::default();
        if !unsent.iter().any(|ix| self.goes_after_its_inputs(*ix)) {
            return (unsent, early);
        }
        let mut unplaced = HashSet::from_iter(unsent.iter().copied());
        let (mut order, mut seen, mut path) = (Vec::new(), HashSet::default(), HashSet::default());
        for ix in unsent {
            let (start, mut has_cycle) = (order.len(), false);
            let mut next = vec![(ix, self.goes_after_its_inputs(ix))];
            while let Some((ix, awaits_inputs)) = next.pop() {
                if !awaits_inputs {
                    path.remove(&ix);
                    order.extend(unplaced.take(&ix));
                } else if seen.insert(ix) {
                    path.insert(ix);
                    next.push((ix, false));
                    let edges = self.cache[ix].node.iter().flat_map(|node| &node.inputs);
                    next.extend(edges.filter_map(|edge| match edge {
                        Edge::Cell(ix) if self.cache[*ix].id.is_derived() => Some((*ix, true)),
                        _ => None,
                    }));
                } else {
                    has_cycle |= path.contains(&ix);
                }
            }
            let placed = &order[start..];
            if has_cycle
                && let Some(last) = placed.iter().rposition(|ix| self.cache[*ix].ledger.inputs_changed)
            {
                early.extend(placed[..last].iter().filter(|ix| self.goes_after_its_inputs(**ix)));
            }
        }
        (order, early)
    }
}
