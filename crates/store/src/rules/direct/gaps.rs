//! A followed value has a gap if a change has crossed the barrier while the value was stuck on an unreadable input.
//!
//! Its next change may then be of writes that skip triggers, of others, or of both. Nothing can tell which, so it is listed
//! as a failure of each trigger. A retry delivers it, but never after a later change.

use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::wave::GraphNode;
use tidewell_model::{DocId, ErrorCode, EventError, Name, Seq, mark};

use crate::format::rows::{GAPS, GRAPH, GapKey, GraphRow};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

fn key_of(program: &Name, prefix: &str, id: &DocId) -> GapKey {
    (program.clone(), (prefix.len() as u16, id.clone()))
}

impl Edit<'_, part::Followed> {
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
        self.outdate_followed_inputs(id);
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
        self.note_stale_mark(id, stale);
        Ok(())
    }

    pub(super) fn was_stuck_before(&mut self, id: &DocId, seq: Seq) -> Result<bool> {
        Ok(seq > 0 && self.graph_row(id)?.and_then(|row| row.stuck_at).is_some_and(|stuck_at| stuck_at < seq))
    }

    /// Fails a trigger's new event in place of queueing it.
    pub(in crate::rules) fn list_gap(&mut self, event: Event, id: &DocId, error: EventError) -> Result<()> {
        mark!("a followed value's change over a gap is listed");
        let key = key_of(&event.program, &event.stream, id);
        let mut gaps = self.gaps(&key)?;
        gaps.push(event.id.clone());
        self.put_gaps(&key, &gaps);
        *self.header.has_had_gaps_mut() = true;
        self.outcomes().fail_unqueued(Event { source: Source::Gap(id.clone()), ..event }, error)
    }

    /// The trigger is told of a change, so it can no longer be told of earlier ones.
    pub(in crate::rules) fn outdate_gaps(&mut self, program: &Name, prefix: &str, id: &DocId) -> Result<()> {
        if self.header.cold.setup.has_had_gaps && id.is_derived() {
            let key = key_of(program, prefix, id);
            if !self.gaps(&key)?.is_empty() {
                self.delete(&GAPS, &key);
            }
        }
        Ok(())
    }

    /// Outdates the gaps before it. It keeps its own place until it has been handled, since the retry may fail too.
    pub(in crate::rules) fn retry_gap(
        &mut self,
        program: &Name,
        prefix: &str,
        id: &DocId,
        gap: &EventId,
    ) -> Result<()> {
        let key = key_of(program, prefix, id);
        let gaps = Vec::from_iter(self.gaps(&key)?.into_iter().skip_while(|other| other != gap));
        if gaps.is_empty() {
            let message = format!(
                "the program {program:?} has since been told of a later change of {id:?}: dismiss this one"
            );
            return Err(Problem::refused(ErrorCode::Outdated, message));
        }
        self.put_gaps(&key, &gaps);
        Ok(())
    }

    /// It has been handled or dismissed.
    pub(in crate::rules) fn end_gap(
        &mut self,
        program: &Name,
        prefix: &str,
        id: &DocId,
        gap: &EventId,
    ) -> Result<()> {
        let key = key_of(program, prefix, id);
        let mut gaps = self.gaps(&key)?;
        gaps.retain(|other| other != gap);
        self.put_gaps(&key, &gaps);
        Ok(())
    }

    fn gaps(&mut self, key: &GapKey) -> Result<Vec<EventId>> {
        Ok(absent_if_malformed(self.get(&GAPS, key))?.unwrap_or_default())
    }

    fn put_gaps(&mut self, key: &GapKey, gaps: &Vec<EventId>) {
        if gaps.is_empty() { self.delete(&GAPS, key) } else { self.put(&GAPS, key, gaps) }
    }

    pub(in crate::rules) fn remove_node(&mut self, id: &DocId) -> Result<()> {
        self.delete(&GRAPH, id);
        self.outdate_followed_inputs(id);
        Ok(())
    }
}
