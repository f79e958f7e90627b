//! The holder's output gate.
//!
//! A space runs ahead of the commit, so its state may yet be lost with its leader. Waves go to that same leader, and
//! share its fate. All else that tells of the state waits here until the leader has said that it has committed.

use std::collections::VecDeque;

use tidewell_model::budget::Grant;
use tidewell_model::message::CallId;
use tidewell_model::request::{Docs, Refusal, Request};
use tidewell_model::subscription::QueryResult;
use tidewell_model::{ApiError, NodeId, Seq, mark};

use crate::context::{Context, Purpose};
use crate::ids::TopicId;
use crate::usage::QueryUsage;
use crate::view::View;

/// So many small answers may wait without a grant.
const PETTY_ANSWERS: usize = 8;

pub enum Output {
    Answer { asker: NodeId, call: CallId, docs: Result<Docs, ApiError>, usage: Option<QueryUsage> },
    Result { topic: TopicId, result: QueryResult, is_personal: bool, usage: Option<QueryUsage> },
}

#[derive(Default)]
pub struct Gate {
    /// The leader has been asked about this much.
    asked: Seq,
    /// Each with the seq that it rests on, in rising order.
    waiting: VecDeque<(Seq, Output, Option<Grant>)>,
}

impl Gate {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_petty(&self, cx: &Context, bytes: usize) -> bool {
        self.waiting.len() < PETTY_ANSWERS && bytes <= cx.config.budget.petty_bytes() / PETTY_ANSWERS
    }

    /// Gives back what rests on a state that has committed. Anything else waits here.
    pub fn pass(
        &mut self,
        view: &View,
        cx: &mut Context,
        seq: Seq,
        output: Output,
        grant: Option<Grant>,
    ) -> Option<Output> {
        if seq <= view.committed() {
            return Some(output);
        }
        self.waiting.insert(self.waiting.partition_point(|(other, ..)| *other <= seq), (seq, output, grant));
        if self.asked < seq {
            self.ask_if_committed(view, cx, seq);
        }
        None
    }

    /// The next of those whose state has committed since.
    pub fn take_due(&mut self, view: &View) -> Option<Output> {
        self.waiting.pop_front_if(|(seq, ..)| *seq <= view.committed()).map(|(_, output, _)| output)
    }

    /// That also asks whether the lease still stands, and lets a new leader see whether commits were lost.
    pub fn ask_if_committed(&mut self, view: &View, cx: &mut Context, seq: Seq) {
        self.asked = self.asked.max(seq);
        let request = Request::CheckLease { epoch: view.lease().epoch, committed: view.committed() };
        view.lease().call(cx, request, Purpose::Commit { seq });
    }

    /// Sends those who wait back to the store.
    pub fn close(&mut self, cx: &mut Context) {
        for (_, output, _) in self.waiting.drain(..) {
            mark!("a lease ends with output at its gate");
            let Output::Answer { asker, call, .. } = output else { continue };
            cx.reply(asker, call, Err(Refusal::Elsewhere(None)));
        }
    }

    pub fn check_invariants(&self, view: &View) {
        let (Self { asked, waiting }, name) = (self, &view.lease().name);
        assert!(waiting.iter().is_sorted_by_key(|(seq, ..)| seq), "output leaves {name} in order");
        let is_awaited = |seq| view.committed() < seq && seq <= *asked;
        assert!(waiting.iter().all(|(seq, ..)| is_awaited(*seq)), "the gate of {name} will open");
    }
}
