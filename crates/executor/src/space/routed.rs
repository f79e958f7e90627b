//! Direct writes that come through the executor, so that no run loses to them.
//!
//! They wait for a moment at which every finished run has been sent, go back to the store behind that
//! wave, and lie over the view from then on. No wave is cut until the feed has confirmed them. If it
//! brings anything else first, they are taken out of the view, with all runs that came after them.

use std::collections::VecDeque;

use tidewell_model::feed::Change;
use tidewell_model::message::Routed;
use tidewell_model::{DocId, Json, Message, Millis, NodeId};

use super::Space;
use super::graph::Cause;
use crate::context::Context;

/// A write that the store refuses, or has had before, never shows in the feed.
const PATIENCE: Millis = 100;

#[derive(Default)]
pub struct Routing {
    waiting: Vec<(NodeId, Box<Routed>)>,
    foreseen: VecDeque<Vec<(DocId, Option<Json>)>>,
    pub give_up_at: Option<Millis>,
}

impl Routing {
    pub fn allows_wave(&self) -> bool {
        self.foreseen.is_empty()
    }
}

impl Space {
    pub fn on_routed(&mut self, store: NodeId, routed: Box<Routed>) {
        self.routing.waiting.push((store, routed));
    }

    pub(super) fn release_routed(&mut self, cx: &mut Context) {
        if self.routing.waiting.is_empty() || !self.journal.open.is_empty() {
            return;
        }
        for (store, routed) in std::mem::take(&mut self.routing.waiting) {
            for (id, value) in &routed.commit.writes {
                let ix = self.cache.intern(id);
                self.cache[ix].writers += 1;
                self.show(ix, Some(value.clone()), Cause::Client);
            }
            self.routing.foreseen.push_back(routed.commit.writes.clone());
            self.routing.give_up_at = Some(cx.now + PATIENCE);
            cx.send(store, Message::Routed(routed));
        }
    }

    /// True if the change is the next that was foreseen, and the view holds it already.
    pub(super) fn confirm_routed(&mut self, cx: &mut Context, change: &Change) -> bool {
        let is_next = !self.waves.in_flight() && change.programs.is_empty();
        if self.routing.foreseen.pop_front_if(|writes| is_next && *writes == change.docs).is_none() {
            self.retract_routed(cx);
            return false;
        }
        for (id, value) in &change.docs {
            let ix = self.cache.intern(id);
            self.cache.set_stored(ix, value.clone().map(Ok), change.seq);
            self.cache[ix].writers -= 1;
            if self.cache[ix].writers == 0 {
                self.cache.set_pending(ix, None);
            }
        }
        self.routing.give_up_at.take_if(|_| self.routing.foreseen.is_empty());
        true
    }

    pub(super) fn retract_routed(&mut self, cx: &mut Context) {
        if self.routing.give_up_at.take().is_none() {
            return;
        }
        let later = std::mem::take(&mut self.journal.open);
        self.undo_writes(&later);
        for (id, _) in std::mem::take(&mut self.routing.foreseen).into_iter().flatten() {
            let ix = self.cache.intern(&id);
            self.cache[ix].writers -= 1;
            let mut sent = self.journal.sent.iter().flat_map(|run| &run.writes);
            let uncovered = sent.rfind(|(written, _)| *written == ix).map(|(_, value)| value.clone());
            self.show(ix, uncovered, Cause::Client);
        }
        self.rerun(cx, later);
    }
}
