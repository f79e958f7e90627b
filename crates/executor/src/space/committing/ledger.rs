//! What a wave says about derived values: only what differs from the store.
//!
//! After each wave, a stored value is right for the wave's state unless it, or one that it reads, is
//! marked stale. That and the change rows are all that the next holder of the lease needs.

use tidewell_model::event::LogLine;
use tidewell_model::hops::Hops;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Input};
use tidewell_model::{DocId, Seq};

use crate::cache::{CellIx, Edge, Ledger, Status, StoredNode};
use crate::size::Size;
use crate::space::Space;
use crate::space::deriving::graph::nearest;
use crate::space::deriving::query::ANSWER_BYTES;

#[derive(Default)]
pub struct DerivedPart {
    pub updates: Vec<DerivedUpdate>,
    /// For each update, its cell and what the ledger said before.
    pub undo: Vec<(CellIx, Ledger)>,
    pub logs: Vec<(DocId, Vec<LogLine>)>,
    pub stale_count: u64,
    bytes: usize,
    values: usize,
}

impl Space {
    pub(super) fn cut_derived(&mut self, max_bytes: usize) -> DerivedPart {
        let mut part = DerivedPart { stale_count: self.graph.dirty_count, ..DerivedPart::default() };
        let max_values = self.values_for_a_wave();
        let awaited = self.awaited_values();
        self.graph.unsent_bytes = 0;
        self.on_rows_sent();
        for ix in std::mem::take(&mut self.graph.unsent) {
            self.drop_unchanged_value(ix);
            let before = self.cache[ix].ledger;
            let max_bytes = max_bytes + if awaited.contains(&ix) { ANSWER_BYTES } else { 0 };
            let must_wait = before.value_changed && part.values >= max_values;
            let update = match &self.cache[ix].node {
                None if self.cache[ix].id.is_index_row() => self.row_update(ix),
                None if must_wait && before.stored != StoredNode::Missing => self.postponement(ix, &mut part),
                None => self.removal(ix),
                Some(node) => {
                    let has_content = before.value_changed || before.inputs_changed || !node.logs.is_empty();
                    if must_wait || (has_content && part.bytes >= max_bytes) {
                        self.postponement(ix, &mut part)
                    } else {
                        self.update(ix, &mut part)
                    }
                }
            };
            if let Some(update) = update {
                part.values += usize::from(update.written().is_some());
                part.updates.push(update);
                part.undo.push((ix, before));
            }
        }
        part
    }

    /// It may have changed and changed back.
    fn drop_unchanged_value(&mut self, ix: CellIx) {
        let cell = &mut self.cache[ix];
        if (matches!(cell.pending(), Some(Some(_))) || cell.id.is_index_row())
            && cell.pending() == cell.stored()
        {
            cell.ledger.value_changed = false;
            self.cache.set_pending(ix, None);
        }
    }

    fn row_update(&mut self, ix: CellIx) -> Option<DerivedUpdate> {
        let cell = &mut self.cache[ix];
        cell.ledger = Ledger::default();
        Some(DerivedUpdate::Row { id: cell.id.clone(), value: cell.pending()?.clone().and_then(Result::ok) })
    }

    fn removal(&mut self, ix: CellIx) -> Option<DerivedUpdate> {
        if std::mem::take(&mut self.cache[ix].ledger).stored == StoredNode::Missing {
            self.cache.set_pending(ix, None);
            return None;
        }
        Some(DerivedUpdate::Remove { id: self.cache[ix].id.clone() })
    }

    fn postponement(&mut self, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        part.stale_count += u64::from(self.status_of(ix) != Status::Dirty);
        self.graph.unsent.push(ix);
        let cell = &mut self.cache[ix];
        self.graph.unsent_bytes += 1 + cell.pending().map_or(0, Size::size);
        let id = cell.id.clone();
        match std::mem::replace(&mut cell.ledger.stored, StoredNode::Stale) {
            StoredNode::Stale => None,
            StoredNode::Fresh => Some(DerivedUpdate::Mark { id, stale: true }),
            StoredNode::Missing => {
                let node = Some(GraphNode { inputs: Vec::new(), stale: true });
                Some(DerivedUpdate::Set { id, value: None, node, hops: Hops::NONE })
            }
        }
    }

    fn update(&mut self, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        let stale = self.status_of(ix) == Status::Dirty;
        let stored = if stale { StoredNode::Stale } else { StoredNode::Fresh };
        let cell = &mut self.cache[ix];
        let before = std::mem::replace(&mut cell.ledger, Ledger { stored, ..Ledger::default() });
        let id = cell.id.clone();
        let value = cell.pending().filter(|_| before.value_changed).cloned().flatten();
        let logs = std::mem::take(&mut cell.node.as_mut()?.logs);
        if !logs.is_empty() {
            part.bytes += logs.size();
            part.logs.push((id.clone(), logs));
        }
        let mark_changed = before.stored != stored;
        if value.is_none() && !before.inputs_changed {
            return mark_changed.then_some(DerivedUpdate::Mark { id, stale });
        }
        let node = (before.inputs_changed || mark_changed)
            .then(|| GraphNode { inputs: self.inputs_of(ix, part), stale });
        part.bytes += id.size() + value.size();
        Some(DerivedUpdate::Set { id, value, node, hops: before.hops.unwrap_or_default() })
    }

    fn inputs_of(&self, ix: CellIx, part: &mut DerivedPart) -> Vec<Input> {
        let edges = self.cache[ix].node.iter().flat_map(|node| &node.inputs);
        let input_of = |edge: &Edge| match edge {
            Edge::Cell(ix) => {
                part.bytes += self.cache[*ix].id.size();
                Input::Doc(self.cache[*ix].id.clone())
            }
            Edge::Range(range) => {
                part.bytes += range.size();
                Input::Range(Box::new((**range).clone()))
            }
        };
        edges.map(input_of).collect()
    }

    pub(super) fn commit_derived(&mut self, updates: &[DerivedUpdate], undo: &[(CellIx, Ledger)], seq: Seq) {
        for (update, &(ix, _)) in updates.iter().zip(undo) {
            let value = match update {
                DerivedUpdate::Set { value: Some(value), .. } => Some(value.clone()),
                DerivedUpdate::Remove { .. } => None,
                DerivedUpdate::Row { value, .. } => value.clone().map(Ok),
                DerivedUpdate::Set { .. } | DerivedUpdate::Mark { .. } => continue,
            };
            self.cache.set_stored(ix, value, seq);
            if !self.cache[ix].ledger.value_changed {
                self.cache.set_pending(ix, None);
            }
        }
    }

    /// Leaves all that a refused wave said for the next to say.
    pub(super) fn unsend_derived(&mut self, undo: Vec<(CellIx, Ledger)>, logs: &[(DocId, Vec<LogLine>)]) {
        for (ix, before) in undo {
            let ledger = &mut self.cache[ix].ledger;
            ledger.stored = before.stored;
            ledger.value_changed |= before.value_changed;
            ledger.inputs_changed |= before.inputs_changed;
            ledger.hops = nearest(ledger.hops, before.hops);
            self.list_unsent(ix);
            let cell = &self.cache[ix];
            if cell.id.is_index_row() {
                let bytes = cell.id.size() + cell.pending().map_or(0, Size::size);
                self.graph.rows.bytes += bytes;
                self.graph.unsent_bytes += bytes;
            }
        }
        for (id, lines) in logs {
            let Some(&ix) = self.graph.members.get(id) else { continue };
            if let Some(node) = self.cache.node(ix).filter(|node| node.logs.is_empty()) {
                node.logs = lines.clone();
                self.list_unsent(ix);
            }
        }
    }
}
