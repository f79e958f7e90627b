//! The holder's output gate.
//!
//! A space runs ahead of the commit, so its state may yet be lost with its leader. Waves go to that same leader, and
//! share its fate. All else that tells of the state waits here until the leader has said that it has committed.

use std::collections::VecDeque;

use tidewell_model::message::CallId;
use tidewell_model::request::{Docs, Refusal, Request, Response};
use tidewell_model::subscription::QueryResult;
use tidewell_model::usage::Item;
use tidewell_model::{ApiError, NodeId, Seq, mark};

use crate::context::{Context, Purpose};
use crate::space::queries::TopicId;
use crate::space::{Committer, Space};

pub enum Output {
    Answer { asker: NodeId, call: CallId, docs: Result<Docs, ApiError>, usage: Option<Item> },
    Result { topic: TopicId, result: QueryResult, is_personal: bool, usage: Option<Item> },
}

#[derive(Default)]
pub struct Gate {
    committed: Seq,
    /// The leader has been asked about this much.
    asked: Seq,
    /// Each with the seq that it rests on, in rising order.
    waiting: VecDeque<(Seq, Output)>,
}

impl Gate {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Committer {
    pub fn committed(&self) -> Seq {
        self.gate.committed
    }

    /// Sends those who wait back to the store.
    pub fn close_gate(&mut self, cx: &mut Context) {
        for (_, output) in self.gate.waiting.drain(..) {
            mark!("a lease ends with output at its gate");
            let Output::Answer { asker, call, .. } = output else { continue };
            cx.reply(asker, call, Err(Refusal::Elsewhere(None)));
        }
    }
}

impl Space {
    pub fn check_invariants(&self) {
        let Gate { committed, asked, waiting } = &self.committer.gate;
        assert!(waiting.iter().is_sorted_by_key(|(seq, _)| seq), "output leaves {} in order", self.name);
        let is_awaited = |seq| committed < seq && seq <= asked;
        assert!(waiting.iter().all(|(seq, _)| is_awaited(seq)), "the gate of {} will open", self.name);
        assert!(
            self.committer.journal.sent.is_empty() || self.committer.waves.in_flight(),
            "sent runs are in a wave"
        );
    }

    /// Lets out something that rests on the state at `seq`, once that has committed.
    pub(in crate::space) fn pass_gate(&mut self, cx: &mut Context, seq: Seq, output: Output) {
        if seq <= self.committer.gate.committed {
            return self.let_out(cx, output);
        }
        let waiting = &mut self.committer.gate.waiting;
        waiting.insert(waiting.partition_point(|(other, _)| *other <= seq), (seq, output));
        if self.committer.gate.asked < seq {
            self.ask_if_committed(cx, seq);
        }
    }

    /// Asks whether the lease still stands, which also lets a new leader see whether commits were lost.
    pub fn check_lease(&mut self, cx: &mut Context) {
        self.ask_if_committed(cx, self.view.seq());
    }

    fn ask_if_committed(&mut self, cx: &mut Context, seq: Seq) {
        self.committer.gate.asked = self.committer.gate.asked.max(seq);
        let request = Request::CheckLease { epoch: self.epoch, committed: self.committer.gate.committed };
        self.call(cx, request, Purpose::Commit { seq });
    }

    pub(in crate::space) fn on_lease_checked(&mut self, cx: &mut Context, seq: Seq, stands: bool) {
        if stands { self.open_gate(cx, seq) } else { self.ask_if_committed(cx, seq) }
    }

    pub(in crate::space) fn open_gate(&mut self, cx: &mut Context, committed: Seq) {
        self.committer.gate.committed = self.committer.gate.committed.max(committed);
        self.scheduler.renew_portion(cx, committed);
        while let Some((_, output)) =
            self.committer.gate.waiting.pop_front_if(|(seq, _)| *seq <= self.committer.gate.committed)
        {
            self.let_out(cx, output);
        }
    }

    fn let_out(&mut self, cx: &mut Context, mut output: Output) {
        let (Output::Answer { usage, .. } | Output::Result { usage, .. }) = &mut output;
        usage.take().into_iter().for_each(|item| self.count_item(cx, item));
        match output {
            Output::Answer { asker, call, docs, .. } => {
                self.queries.on_answered();
                cx.reply(asker, call, docs.map(Response::Docs).map_err(Refusal::from));
            }
            Output::Result { topic, result, is_personal, .. } => {
                self.queries.publish(cx.now, topic, result, is_personal)
            }
        }
    }
}
