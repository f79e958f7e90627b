//! A derived value is judged as it is computed, by its own size and its triggers, so no one sees one that is too large for a commit.
//! So its triggers are like an input: a deploy that may change the judgement makes it dirty.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, EventError, EventErrorCode, Text, limits};

use super::Deriver;
use crate::cache::Edges;
use crate::cache::span::Span;
use crate::cache::{CellIx, Edge};
use crate::context::Context;
use crate::scheduler::shields::Cause;
use crate::view::View;

/// A prefix that no derived value has, and that each deploy disturbs. As an input it is stored with a value that is too
/// large, so that a later holder tries the value again too.
const TRIGGERS: &str = "@/triggers";

pub fn too_many_triggers(what: &str) -> Box<EventError> {
    let limit = limits::TRIGGER_BYTES >> 20;
    let message = format!("the onChange events of this {what} would exceed the limit of {limit} MiB");
    Box::new(EventError::new(EventErrorCode::LimitExceeded, message))
}

impl View {
    /// The value, or the error that stands for it, which also depends on the space's triggers.
    pub fn judge(
        &mut self,
        cx: &Context,
        ix: CellIx,
        value: DerivedValue,
        inputs: &mut Edges,
    ) -> DerivedValue {
        let (id, length) = (&self.cache()[ix].id, value.as_ref().map_err(Box::clone)?.byte_len());
        if self.is_too_large(cx, id, length) {
            inputs.push(Edge::Range(Arc::new(IdRange::under(TRIGGERS))));
            return Err(too_many_triggers("value"));
        }
        if let Some(node) = self.cache_mut().node(ix) {
            node.longest = node.longest.max(length as u32);
        }
        value
    }

    fn is_too_large(&self, cx: &Context, id: &DocId, length: usize) -> bool {
        self.triggers().audience(id).weight_of_value(&self.lease().name, id, length) > cx.config.trigger_bytes
    }
}

impl Deriver<'_> {
    /// Triggers may have gone.
    pub fn retry_large_values(&mut self) {
        self.disturb(&DocId::new(TRIGGERS).expect("it is an id"), Cause::Client);
    }

    /// Makes dirty the values that may be too large for new triggers on these prefixes. True if there are any.
    pub fn doubt_values_under(&mut self, cx: &Context, prefixes: BTreeSet<Text>) -> bool {
        let mut has_doubts = false;
        for prefix in prefixes {
            let members = self.graph.members().range::<str, _>(Span::of(&IdRange::under(prefix)).bounds());
            for ix in Vec::from_iter(members.map(|(_, ix)| *ix)) {
                let cell = &self.view.cache()[ix];
                let longest = cell.node.as_ref().map_or(0, |node| node.longest as usize);
                if longest > 0 && self.view.is_too_large(cx, &cell.id, longest) {
                    self.view.cache_mut().node(ix).into_iter().for_each(|node| node.longest = 0);
                    self.make_dirty(ix);
                    has_doubts = true;
                }
            }
        }
        has_doubts
    }
}
