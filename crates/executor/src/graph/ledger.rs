//! What a wave says about derived values: only what differs from the store, and only so much at a time.
//!
//! A value goes only while its node is clean, so it is its function's result for the very state that the wave commits.
//!
//! After each wave, a stored value is right for the wave's state unless it, or one that it reads, is
//! marked stale. That and the change rows are all that the next holder of the lease needs. A wave that cannot
//! even hold its marks says that everything is stale, until later ones have brought the rest.

use tidewell_model::event::LogLine;
use tidewell_model::hops::Hops;
use tidewell_model::wave::{ALL_STALE, DerivedUpdate, GraphNode, Input, Wave};
use tidewell_model::{DocId, HashSet, Seq, mark};

use super::{Graph, nearest};
use crate::cache::{CellIx, Edge, Ledger, Status, StoredNode, Undo};
use crate::scheduler::Scheduler;
use crate::size::Size;
use crate::view::View;

/// How much a wave may say about derived values.
pub struct CutLimits {
    pub bytes: usize,
    pub values: usize,
    /// All its updates and logs.
    pub items: usize,
    /// A read waits for these values, which may take so many bytes more.
    pub awaited: HashSet<CellIx>,
    pub awaited_bytes: usize,
}

#[derive(Default)]
pub struct DerivedPart {
    pub updates: Vec<DerivedUpdate>,
    /// The rows of builds come last among the updates, and have no part in it.
    pub undo: Undo,
    pub logs: Vec<(DocId, Vec<LogLine>)>,
    pub stale_count: u64,
    pub followed_are_current: bool,
    /// The store must hear those two, even if the wave has nothing else.
    pub has_news: bool,
    lacks_marks: bool,
    /// What values, inputs, logs and removals have taken.
    bytes: usize,
    // What is left of the limits.
    mark_bytes: usize,
    values: usize,
    items: usize,
}

/// The cells whose values a wave carries.
pub fn cells_with_values<'a>(
    updates: &'a [DerivedUpdate],
    undo: &'a Undo,
) -> impl Iterator<Item = CellIx> + 'a {
    let has_value = |update: &DerivedUpdate| matches!(update, DerivedUpdate::Set { value: Some(_), .. });
    updates.iter().zip(undo).filter(move |(update, _)| has_value(update)).map(|(_, (ix, _))| *ix)
}

impl DerivedPart {
    /// Counts a mark against the limits, if it fits.
    fn fits_mark(&mut self, bytes: usize) -> bool {
        let fits = self.mark_bytes > 0 && self.items > 0;
        self.mark_bytes = self.mark_bytes.saturating_sub(bytes);
        fits
    }
}

impl Graph {
    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether it has nothing to compute, and nothing for a wave.
    pub fn is_at_rest(&self) -> bool {
        !(self.has_outdated() || self.has_unsent() || self.followers.has_a_value_to_catch)
    }

    /// Stale marks alone can wait.
    pub fn needs_wave(&self) -> bool {
        self.has_unsent() && (self.unsent_bytes > 0 || self.dirty_count == 0)
    }

    /// It may have changed and changed back.
    fn drop_unchanged_value(&mut self, view: &mut View, ix: CellIx) {
        let cell = &mut view.cache_mut()[ix];
        if (matches!(cell.pending(), Some(Some(_))) || cell.id.is_index_row())
            && cell.pending() == cell.stored()
        {
            cell.ledger.value_changed = false;
            self.newborn.if_used(|it| it.forget(&cell.id));
            view.cache_mut().set_pending(ix, None);
        }
    }

    /// An index's entries commit together. Its notes of what is left to do are like marks.
    fn row_update(&mut self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        let cell = &mut view.cache_mut()[ix];
        if cell.pending().is_some() && cell.id.is_note_of_index() && !part.fits_mark(cell.id.size()) {
            part.lacks_marks = true;
            self.keep_listed(ix, 0);
            return None;
        }
        cell.ledger = Ledger::default();
        Some(DerivedUpdate::Row { id: cell.id.clone(), value: cell.pending()?.clone().and_then(Result::ok) })
    }

    fn removal(&mut self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        let id = view.cache()[ix].id.clone();
        if std::mem::take(&mut view.cache_mut()[ix].ledger).stored == StoredNode::Missing {
            view.cache_mut().set_pending(ix, None);
            self.removed.remove(&id);
            return None;
        }
        part.bytes += id.size();
        Some(DerivedUpdate::Remove { id })
    }

    /// For what is right, but does not fit this wave.
    fn postponement(&mut self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        part.stale_count += u64::from(view.status_of(ix) != Status::Dirty);
        self.keep_listed(ix, view.cache()[ix].pending().map_or(0, Size::size));
        self.stale_mark(view, ix, part)
    }

    /// For the results of an evaluation whose inputs have changed since. They may be of a state that never commits, as when a run
    /// was withdrawn. The node is listed again once it has been evaluated.
    fn withholding(&mut self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        mark!("a wave leaves out a value that is out of date");
        self.on_value_withheld(view, ix);
        let update = self.stale_mark(view, ix, part);
        if view.cache()[ix].ledger.stored >= self.mark_for(view, ix) {
            view.cache_mut()[ix].ledger.listed = false;
        } else {
            self.keep_listed(ix, 0);
        }
        update
    }

    fn keep_listed(&mut self, ix: CellIx, bytes: usize) {
        self.unsent.push(ix);
        self.unsent_bytes += 1 + bytes;
    }

    fn mark_for(&self, view: &View, ix: CellIx) -> StoredNode {
        let is_stuck = view.cache()[ix].node.as_ref().is_some_and(|node| node.stuck);
        let waits = is_stuck || self.refused.contains(&ix);
        if waits && view.is_followed(ix) { StoredNode::Stuck } else { StoredNode::Stale }
    }

    /// Whether the next holder must compute it again.
    fn is_stale(&self, view: &View, ix: CellIx) -> bool {
        view.status_of(ix) == Status::Dirty || self.refused.contains(&ix)
    }

    fn stale_mark(&self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        let (wanted, cell) = (self.mark_for(view, ix), &mut view.cache_mut()[ix]);
        if cell.ledger.stored >= wanted {
            return None;
        }
        if !part.fits_mark(cell.id.size() + cell.ledger.stored_bytes as usize) {
            mark!("a wave has no room for all its stale marks");
            part.lacks_marks |= cell.ledger.stored < StoredNode::Stale;
            return None;
        }
        let id = cell.id.clone();
        Some(match (std::mem::replace(&mut cell.ledger.stored, wanted), wanted) {
            (_, StoredNode::Stuck) => DerivedUpdate::Stuck { id },
            (StoredNode::Missing, _) => {
                let node = Some(GraphNode { inputs: Vec::new(), stale: true });
                DerivedUpdate::Set { id, value: None, node, hops: Hops::NONE, is_initial: false }
            }
            _ => DerivedUpdate::Mark { id, stale: true },
        })
    }

    pub fn commit_derived(
        &mut self,
        view: &mut View,
        updates: &[DerivedUpdate],
        undo: &[(CellIx, Ledger)],
        seq: Seq,
    ) {
        self.builds.if_used(|it| it.commit(view.cache_mut(), &updates[undo.len()..], seq));
        for (update, &(ix, _)) in updates.iter().zip(undo) {
            let value = match update {
                DerivedUpdate::Set { id, value: Some(value), .. } => {
                    self.newborn.if_used(|it| it.forget(id));
                    Some(value.clone())
                }
                DerivedUpdate::Remove { id } => {
                    self.removed.remove(id);
                    None
                }
                DerivedUpdate::Row { value, .. } => value.clone().map(Ok),
                DerivedUpdate::Set { .. } | DerivedUpdate::Mark { .. } | DerivedUpdate::Stuck { .. } => {
                    continue;
                }
            };
            let is_last = !view.cache()[ix].ledger.value_changed;
            view.cache_mut().commit_value(ix, value, seq, is_last);
        }
    }

    /// Leaves all that a refused wave said for the next to say.
    pub fn unsend_derived(
        &mut self,
        view: &mut View,
        undo: Undo,
        Wave { derived, derived_logs: logs, .. }: &Wave,
    ) {
        let bytes = self.builds.used_mut().map_or(0, |it| it.put_back(&derived[undo.len()..]));
        self.rows.bytes += bytes;
        self.unsent_bytes += bytes;
        for (ix, before) in undo {
            let ledger = &mut view.cache_mut()[ix].ledger;
            (ledger.stored, ledger.stored_bytes) = (before.stored, before.stored_bytes);
            ledger.value_changed |= before.value_changed;
            ledger.inputs_changed |= before.inputs_changed;
            ledger.hops = nearest(ledger.hops, before.hops);
            self.list_unsent(view, ix);
            let cell = &view.cache()[ix];
            if cell.id.is_index_row() {
                let bytes = cell.id.size() + cell.pending().map_or(0, Size::size);
                self.rows.bytes += bytes;
                self.unsent_bytes += bytes;
            }
        }
        for (id, lines) in logs {
            let Some(&ix) = self.members.get(id) else { continue };
            if let Some(node) = view.cache_mut().node(ix).filter(|node| node.logs.is_empty()) {
                node.logs = lines.clone();
                self.list_unsent(view, ix);
            }
        }
    }

    pub fn cut_derived(
        &mut self,
        view: &mut View,
        scheduler: &mut Scheduler,
        limits: &CutLimits,
    ) -> DerivedPart {
        let &CutLimits { bytes: max_bytes, values, items, ref awaited, awaited_bytes } = limits;
        let mut part = DerivedPart { mark_bytes: max_bytes, values, items, ..DerivedPart::default() };

        let for_awaited = awaited_bytes.saturating_sub(self.rows.bytes);
        (self.unsent_bytes, self.followers.has_a_value_to_catch) = (0, false);

        self.on_rows_sent(scheduler);
        let early = self.first_values_ahead_of_their_inputs(view);
        for ix in std::mem::take(&mut self.unsent) {
            self.drop_unchanged_value(view, ix);
            let (before, logs) = (view.cache()[ix].ledger, part.logs.len());
            let update = if view.cache()[ix].id.is_index_row() {
                self.row_update(view, ix, &mut part)
            } else {
                let max_bytes = max_bytes + if awaited.contains(&ix) { for_awaited } else { 0 };
                let update = match early.contains(&ix) {
                    true => self.inputs_alone(view, ix, &mut part, max_bytes),
                    false => self.node_update(view, ix, &mut part, max_bytes),
                };
                part.items -= usize::from(update.is_some() || part.logs.len() > logs);
                update
            };
            if let Some(update) = update {
                part.values -= usize::from(update.written().is_some());
                part.updates.push(update);
                part.undo.push((ix, before));
            }
        }
        self.builds.if_used(|it| part.updates.append(&mut it.take_rows(view.cache())));
        let stale_count = part.stale_count + self.dirty_count + self.refused.len() as u64;
        part.stale_count = if part.lacks_marks { ALL_STALE } else { stale_count };
        part.followed_are_current = part.stale_count == 0 || self.followed_are_current(view);
        let was_all_stale = std::mem::replace(&mut self.is_said_all_stale, part.stale_count == ALL_STALE);
        let were_current = std::mem::replace(&mut self.followers.are_said_current, part.followed_are_current);
        part.has_news =
            was_all_stale || !were_current && part.followed_are_current && !view.triggers().is_empty();
        cells_with_values(&part.updates, &part.undo).for_each(|ix| view.assert_is_current(ix));
        part
    }

    fn node_update(
        &mut self,
        view: &mut View,
        ix: CellIx,
        part: &mut DerivedPart,
        max_bytes: usize,
    ) -> Option<DerivedUpdate> {
        let cell = &view.cache()[ix];
        let ledger = cell.ledger;
        let is_within_limits =
            part.bytes < max_bytes && part.items > 0 && (part.values > 0 || !ledger.value_changed);
        let Some(node) = &cell.node else {
            let may_go = is_within_limits || ledger.stored == StoredNode::Missing;
            return if may_go { self.removal(view, ix, part) } else { self.postponement(view, ix, part) };
        };
        let has_value = ledger.value_changed && matches!(cell.pending(), Some(Some(_)));
        // A followed value's mark may stand for a gap, which only an evaluation ends.
        let needs_mark = (node.stuck || node.status == Status::Suspect && ledger.stored >= StoredNode::Stale)
            && view.is_followed(ix);
        if node.status != Status::Clean && (has_value || needs_mark || !node.logs.is_empty()) {
            return self.withholding(view, ix, part);
        }
        let fits = if ledger.value_changed || ledger.inputs_changed || !node.logs.is_empty() {
            is_within_limits
        } else {
            let is_marked_so = (ledger.stored >= StoredNode::Stale) == self.is_stale(view, ix);
            is_marked_so || part.fits_mark(cell.id.size() + ledger.stored_bytes as usize)
        };
        match fits {
            true if self.refused.contains(&ix) => self.refusal(view, ix, part),
            true => self.update(view, ix, part),
            false => self.postponement(view, ix, part),
        }
    }

    /// A followed value that is refused is marked as stuck once its error is stored, since it can change without any write.
    fn refusal(&mut self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        let update = self.update(view, ix, part).or_else(|| self.stale_mark(view, ix, part));
        if view.cache()[ix].ledger.stored < self.mark_for(view, ix) {
            view.cache_mut()[ix].ledger.listed = true;
            self.keep_listed(ix, 0);
        }
        update
    }

    /// For a clean node whose value must follow in a later wave.
    fn inputs_alone(
        &mut self,
        view: &mut View,
        ix: CellIx,
        part: &mut DerivedPart,
        max_bytes: usize,
    ) -> Option<DerivedUpdate> {
        if !(view.cache()[ix].ledger.inputs_changed && part.bytes < max_bytes && part.items > 0) {
            return self.postponement(view, ix, part);
        }
        let node = Some(view.sent_node(ix, true, part));
        let (id, ledger) = (view.cache()[ix].id.clone(), &mut view.cache_mut()[ix].ledger);
        (ledger.stored, ledger.inputs_changed) = (ledger.stored.max(StoredNode::Stale), false);
        part.bytes += id.size();
        // The node carries the mark.
        self.postponement(view, ix, part);
        Some(DerivedUpdate::Set { id, value: None, node, hops: Hops::NONE, is_initial: false })
    }

    fn update(&self, view: &mut View, ix: CellIx, part: &mut DerivedPart) -> Option<DerivedUpdate> {
        let stale = self.is_stale(view, ix);
        let stored =
            if stale { view.cache()[ix].ledger.stored.max(StoredNode::Stale) } else { StoredNode::Fresh };
        let cell = &mut view.cache_mut()[ix];
        let before = cell.ledger;
        cell.ledger = Ledger { stored, stored_bytes: before.stored_bytes, ..Ledger::default() };
        let id = cell.id.clone();
        let value = cell.pending().filter(|_| before.value_changed).cloned().flatten();
        let node = cell.node.as_mut()?;
        if node.status == Status::Clean {
            node.missed_waves = 0;
        }
        let logs = std::mem::take(&mut node.logs);
        if !logs.is_empty() {
            part.bytes += logs.size();
            part.logs.push((id.clone(), logs));
        }
        let mark_changed = before.stored != stored;
        if value.is_none() && !before.inputs_changed {
            return mark_changed.then_some(DerivedUpdate::Mark { id, stale });
        }
        let node = (before.inputs_changed || mark_changed).then(|| view.sent_node(ix, stale, part));
        part.bytes += id.size() + value.size();
        let is_initial =
            value.is_some() && self.newborn.used().is_some_and(|it| it.vouches_for(ix, view.cache()));
        Some(DerivedUpdate::Set { id, value, node, hops: before.hops.unwrap_or_default(), is_initial })
    }
}

impl View {
    /// A clean node's value is its function's over the view, which is what the wave commits.
    fn assert_is_current(&self, ix: CellIx) {
        let is_clean = |edge: &Edge| !matches!(edge, Edge::Cell(ix) if self.status_of(*ix) != Status::Clean);
        let node = self.cache()[ix].node.as_ref().filter(|node| node.status == Status::Clean);
        let id = &self.cache()[ix].id;
        assert!(node.is_some(), "the value of {id} in a wave of {} is current", self.lease().name);
        debug_assert!(
            node.is_some_and(|node| node.inputs.iter().all(is_clean)),
            "so are those that {id} read"
        );
    }

    fn sent_node(&mut self, ix: CellIx, stale: bool, part: &mut DerivedPart) -> GraphNode {
        let edges = self.cache()[ix].node.iter().flat_map(|node| &node.inputs);
        let input_of = |edge: &Edge| match edge {
            Edge::Cell(ix) => Input::Doc(self.cache()[*ix].id.clone()),
            Edge::Range(range) => Input::Range(Box::new((**range).clone())),
        };
        let inputs: Vec<_> = edges.map(input_of).collect();
        self.cache_mut()[ix].ledger.stored_bytes = inputs.size() as u32;
        part.bytes += inputs.size();
        GraphNode { inputs, stale }
    }
}
