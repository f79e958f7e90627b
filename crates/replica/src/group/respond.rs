//! Helping another copy to recover. A copy does this in any phase, from whatever it has.

use tidewell_model::NodeId;

use super::Group;
use super::birth::is_founding;
use crate::context::Context;
use crate::layout::Layout;
use crate::wire::{Answer, Append, Fetched, Message, Probe};

impl<T> Group<T> {
    pub(super) fn send_probe(&self, context: &mut Context<T>, to: NodeId, nonce: Option<u64>) {
        if to != context.me() {
            let is_founding = nonce.is_some() && is_founding(self.record.layout.generation, self.raft.term);
            let probe = Probe { nonce, applied: self.record.applied, is_founding };
            context.peers.send(to, self.id, &Message::Probe(probe));
        }
    }

    pub(super) fn on_probe(&mut self, context: &mut Context<T>, from: NodeId, probe: Probe) {
        if self.leadership.is_some() || self.leader() == Some(from) {
            self.wake(context);
        }
        if probe.nonce.is_some() {
            self.forget_progress(from);
        }
        if probe.is_founding && self.record.layout.generation == 0 {
            self.ask_too(context, from);
        }
        self.learn_commit(context, probe.applied);
        self.send_answer(context, from, probe.nonce);
    }

    pub(super) fn proposed_layouts(&self) -> impl Iterator<Item = Layout> {
        self.log().layouts_after(self.record.applied.index).map(|(_, layout)| layout)
    }

    pub(super) fn own_answer(&self, context: &Context<T>, nonce: Option<u64>) -> Answer {
        Answer {
            nonce,
            term: self.raft.term,
            oldest: self.log().oldest(),
            last: self.log().last(),
            record: self.record.clone(),
            proposed: self.proposed_layouts().collect(),
            lost: self.lost,
            leading: self.leadership.is_some(),
            rumour: context.rumour(self.id),
        }
    }

    pub(super) fn send_answer(&self, context: &mut Context<T>, to: NodeId, nonce: Option<u64>) {
        self.send(context, to, Message::Answer(Box::new(self.own_answer(context, nonce))));
    }

    pub(super) fn on_fetch(&mut self, context: &mut Context<T>, from: NodeId, nonce: u64, after: u64) {
        self.on_copying(context, from, after);
        let (log, commit) = (self.log(), self.raft.raft_log.committed);
        let reply = log.position(after).and_then(|prev| {
            let entries = log.entries(after + 1, log.last().index + 1, context.config.chunk_bytes)?;
            Some(Fetched { term: self.raft.term, last: log.last(), append: Append { prev, commit, entries } })
        });
        self.send(context, from, Message::Fetched { nonce, reply });
    }
}
