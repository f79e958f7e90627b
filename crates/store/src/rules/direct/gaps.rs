//! A followed value has a gap if a change has crossed the barrier while the value was stuck on an unreadable input.
//!
//! Its next change may then be of writes that skip triggers, of others, or of both. Nothing can tell which, so it is listed
//! as a failure of each trigger. A retry delivers it, but never after a later change.

use tidewell_model::event::Event;
use tidewell_model::wave::GraphNode;
use tidewell_model::{DocId, ErrorCode, EventError, Name, Seq, mark};

use crate::format::rows::{Again, GAPS, GRAPH, GapKey, GraphRow};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

fn key_of(program: &Name, prefix: &str, id: &DocId) -> GapKey {
    (program.clone(), (prefix.len() as u16, id.clone()))
}

impl Edit<'_> {
    /// A malformed row may have been stuck for any time.
    fn graph_row(&mut self, id: &DocId) -> Result<Option<GraphRow>> {
        match self.get(&GRAPH, id) {
            Err(Problem::Malformed(_)) => {
                Ok(Some(GraphRow { node: GraphNode::default(), stuck_at: Some(0) }))
            }
            row => row,
        }
    }

    pub(in crate::rules) fn put_node(&mut self, id: &DocId, node: GraphNode) -> Result<()> {
        let stuck_at = if node.stale { self.graph_row(id)?.and_then(|old| old.stuck_at) } else { None };
        self.put(&GRAPH, id, &GraphRow { node, stuck_at });
        Ok(())
    }

    /// `stuck_at` is the wave's seq, if that has found the value stuck.
    pub(in crate::rules) fn put_mark(
        &mut self,
        id: &DocId,
        stale: bool,
        stuck_at: Option<Seq>,
    ) -> Result<()> {
        // Without its inputs it can only be stale.
        let (old, stale) = match absent_if_malformed(self.get(&GRAPH, id))? {
            Some(old) => (old, stale),
            None => (self.graph_row(id)?.unwrap_or_default(), true),
        };
        let stuck_at = old.stuck_at.or(stuck_at).filter(|_| stale);
        self.put(&GRAPH, id, &GraphRow { node: GraphNode { stale, ..old.node }, stuck_at });
        Ok(())
    }

    pub(super) fn was_stuck_before(&mut self, id: &DocId, seq: Seq) -> Result<bool> {
        Ok(seq > 0 && self.graph_row(id)?.and_then(|row| row.stuck_at).is_some_and(|stuck_at| stuck_at < seq))
    }

    /// Fails a trigger's new event in place of queueing it.
    pub(super) fn list_gap(&mut self, event: Event, id: &DocId, error: EventError) -> Result<()> {
        mark!("a followed value's change over a gap is listed");
        let key = key_of(&event.program, &event.stream, id);
        let mut numbers = self.gaps(&key)?;
        numbers.push(self.list_unqueued(event, error, Again::Gap(id.clone())));
        self.put(&GAPS, &key, &numbers);
        Ok(())
    }

    /// The trigger is told of a change, so it can no longer be told of earlier ones.
    pub(super) fn outdate_gaps(&mut self, program: &Name, prefix: &str, id: &DocId) -> Result<()> {
        if self.header.listed_failures > 0 && id.is_derived() {
            self.keep_gaps(&key_of(program, prefix, id), |_| false)?;
        }
        Ok(())
    }

    pub(in crate::rules) fn retry_gap(
        &mut self,
        program: &Name,
        prefix: &str,
        id: &DocId,
        number: u64,
    ) -> Result<()> {
        let key = key_of(program, prefix, id);
        if !self.gaps(&key)?.contains(&number) {
            let message = format!(
                "the program {program:?} has since been told of a later change of {id:?}: dismiss this one"
            );
            return Err(Problem::refused(ErrorCode::Outdated, message));
        }
        self.keep_gaps(&key, |other| other > number)
    }

    pub(in crate::rules) fn dismiss_gap(
        &mut self,
        program: &Name,
        prefix: &str,
        id: &DocId,
        number: u64,
    ) -> Result<()> {
        self.keep_gaps(&key_of(program, prefix, id), |other| other != number)
    }

    fn gaps(&mut self, key: &GapKey) -> Result<Vec<u64>> {
        Ok(absent_if_malformed(self.get(&GAPS, key))?.unwrap_or_default())
    }

    fn keep_gaps(&mut self, key: &GapKey, is_kept: impl Fn(u64) -> bool) -> Result<()> {
        let (kept, dropped): (Vec<u64>, Vec<u64>) =
            self.gaps(key)?.into_iter().partition(|number| is_kept(*number));
        match (dropped.is_empty(), kept.is_empty()) {
            (true, _) => {}
            (false, true) => self.delete(&GAPS, key),
            (false, false) => self.put(&GAPS, key, &kept),
        }
        Ok(())
    }
}
