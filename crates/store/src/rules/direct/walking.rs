//! Following a value's inputs through the stored graph, to tell whether it rests on a write that fires triggers.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Input, Wave};
use tidewell_model::{DocId, Seq};

use super::changes::holds_any;
use super::muting::{MALFORMED, key_of_program};
use crate::format::rows::GRAPH;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// What a wave is about to change.
#[derive(Default)]
pub(super) struct Pending<'a> {
    nodes: BTreeMap<&'a DocId, &'a DerivedUpdate>,
    writes: BTreeSet<&'a str>,
    /// The programs of deploys that count though they may have no notes.
    deploys: BTreeSet<&'a str>,
    /// The values that are known to rest on a write since a seq.
    owed: BTreeSet<(Seq, DocId)>,
    /// An unknown node counts against every value that is asked about, and so is remembered as a write is.
    asks_alike: bool,
    /// The values that are known to rest on no write since a seq.
    spared: BTreeSet<(Seq, DocId)>,
    seen: Seq,
    /// A write after `seen` has counted against a value.
    pub is_overtaken: bool,
}

impl<'a> Pending<'a> {
    pub fn of(wave: &'a Wave) -> Self {
        let nodes = wave.derived.iter().filter_map(|update| match update {
            DerivedUpdate::Set { id, node: Some(_), .. }
            | DerivedUpdate::Mark { id, .. }
            | DerivedUpdate::Remove { id } => Some((id, update)),
            DerivedUpdate::Set { .. } | DerivedUpdate::Row { .. } => None,
        });
        let writes = wave.writes.iter().map(|write| write.id.as_str()).collect();
        Self { nodes: nodes.collect(), writes, seen: wave.seen, ..Self::default() }
    }

    /// For the graph as it was before a wave, with changes that count though they may have no notes.
    pub fn of_changes(writes: BTreeSet<&'a str>, deploys: BTreeSet<&'a str>) -> Self {
        Self { writes, deploys, asks_alike: true, ..Self::default() }
    }

    /// Whether a noted write is after `since`.
    fn counts(&mut self, write: Option<Seq>, since: Seq) -> bool {
        self.is_overtaken |= write.is_some_and(|seq| seq > self.seen && seq != MALFORMED);
        write > Some(since)
    }
}

impl Edit<'_> {
    /// Whether nothing that a value rests on has had a write that fires triggers after `since`. In doubt it has.
    pub(super) fn is_spared(
        &self,
        id: &DocId,
        since: Seq,
        is_unknown: impl Fn(&GraphNode) -> bool,
        pending: &mut Pending<'_>,
    ) -> Result<bool> {
        // Each goes with the value through which it was reached.
        let (mut next, mut seen) = (vec![(id.clone(), None)], BTreeMap::new());
        let mut met_again = BTreeSet::new();
        while let Some((id, reader)) = next.pop() {
            let key = (since, id.clone());
            if pending.spared.contains(&key) {
                continue;
            } else if seen.contains_key(&id) {
                met_again.insert(id);
                continue;
            }
            seen.insert(id.clone(), reader);
            let mut holds_for_all = true;
            let is_owed = pending.owed.contains(&key) || {
                let node = self.node_after(&id, pending)?;
                let values = node.inputs.iter().filter_map(|input| match input {
                    Input::Doc(input) if input.is_derived() && !input.is_index_row() => Some(input),
                    _ => None,
                });
                next.extend(values.map(|input| (input.clone(), Some(id.clone()))));
                holds_for_all = pending.asks_alike || !is_unknown(&node);
                is_unknown(&node) || self.reads_a_write(&id, &node, since, pending)?
            };
            if is_owed {
                let path = Vec::from_iter(std::iter::successors(Some(id), |id| seen.remove(id).flatten()));
                // The walk has finished all the others, unless a cycle leads from them back to the path.
                if !path.iter().any(|id| met_again.contains(id)) {
                    pending.spared.extend(seen.into_keys().map(|id| (since, id)));
                }
                pending.owed.extend(path.into_iter().filter(|_| holds_for_all).map(|id| (since, id)));
                return Ok(false);
            }
        }
        pending.spared.extend(seen.into_keys().map(|id| (since, id)));
        Ok(true)
    }

    /// The same for one node's own program, documents and listings.
    fn reads_a_write(
        &self,
        id: &DocId,
        node: &GraphNode,
        since: Seq,
        pending: &mut Pending<'_>,
    ) -> Result<bool> {
        let program = id.derived_parts().map_or("", |(program, _)| program);
        if pending.deploys.contains(program)
            || pending.counts(self.last_write(key_of_program(program))?, since)
        {
            return Ok(true);
        }
        for input in &node.inputs {
            let is_written = match input {
                // An index's node stands for its rows.
                Input::Doc(id) if id.is_index_row() || id.is_derived() => false,
                Input::Range(range) if range.prefix.starts_with(INDEX_ROWS) => false,
                Input::Doc(id) => {
                    pending.writes.contains(id.as_str())
                        || pending.counts(self.last_write(id.as_str().into())?, since)
                }
                Input::Range(range) if range.prefix.starts_with('@') => {
                    pending.deploys.iter().any(|program| range.may_hold_values_of(program))
                        || pending.counts(self.deploy_in(range, since)?, since)
                }
                Input::Range(range) => {
                    holds_any(range, &pending.writes) || pending.counts(self.write_in(range, since)?, since)
                }
            };
            if is_written {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A value's node as the wave leaves it. One that does not exist reads nothing.
    fn node_after(&self, id: &DocId, pending: &Pending<'_>) -> Result<GraphNode> {
        let stored = || {
            let row = absent_if_malformed(self.stored.get(&GRAPH, id).map(Some))?;
            let unknown = GraphNode { inputs: Vec::new(), stale: true };
            Ok(row.map_or(unknown, |row| row.unwrap_or_default().node))
        };
        match pending.nodes.get(id) {
            Some(DerivedUpdate::Set { node: Some(node), .. }) => Ok(node.clone()),
            Some(DerivedUpdate::Mark { stale, .. }) => {
                stored().map(|node| GraphNode { stale: *stale, ..node })
            }
            Some(_) => Ok(GraphNode::default()),
            None => stored(),
        }
    }
}
