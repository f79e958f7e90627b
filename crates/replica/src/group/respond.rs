//! Helping another copy to recover. A copy does this in any phase, from whatever it has.

use tidewell_model::{NodeId, mark};

use super::Group;
use super::birth::is_founding;
use super::readiness::AFTER_HEARTBEAT;
use crate::context::{Context, Fetch};
use crate::group_log::{Run, StoredEntries};
use crate::layout::Layout;
use crate::wire::{Answer, Append, Fetched, Message, Probe};

impl<T> Group<T> {
    pub(super) fn send_probe(&self, context: &mut Context<T>, to: NodeId, nonce: Option<u64>) {
        if to != context.me() {
            context.peers.send(to, self.id, &Message::Probe(self.probe(nonce)));
        }
    }

    pub(super) fn probe(&self, nonce: Option<u64>) -> Probe {
        let is_founding = nonce.is_some() && is_founding(self.record.layout.generation, self.raft.term);
        Probe {
            nonce,
            applied: self.record.applied,
            is_founding,
            ticket: self.ticket,
            halt: self.called_halt(),
        }
    }

    pub(super) fn on_probe(&mut self, context: &mut Context<T>, from: NodeId, probe: Probe) {
        if probe.halt.is_some_and(|generation| !self.halt(context, from, generation)) {
            return;
        }
        if self.leadership.is_some() || self.leader() == Some(from) {
            self.wake(context);
        }
        if probe.nonce.is_some() && probe.nonce != AFTER_HEARTBEAT {
            self.forget_progress(from);
        }
        if probe.is_founding && self.record.layout.generation == 0 {
            self.ask_too(context, from);
        }
        self.learn_commit(context, probe.applied);
        self.send_answer(context, from, probe.nonce);
    }

    pub fn proposed_layouts(&self) -> impl Iterator<Item = Layout> {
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
            may_be_old: self.may_be_old(),
            vouch: context.peers.own_vouch().filter(|_| context.readable_copies.contains(&self.id)),
            leading: self.leadership.is_some(),
            rumour: context.rumour(self.id),
            ticket: Some(self.ticket),
            askers_ticket: None,
            contender_since: (self.is_active() && self.record.layout.is_contender(context.me()))
                .then_some(self.contender_index),
            starts: Vec::new(),
        }
    }

    pub(super) fn answer_for(&self, context: &Context<T>, to: NodeId, nonce: Option<u64>) -> Answer {
        let (askers_ticket, starts) = (context.tickets.of(self.id, to), self.latest_starts(context));
        Answer { askers_ticket, starts, ..self.own_answer(context, nonce) }
    }

    pub(super) fn send_answer(&self, context: &mut Context<T>, to: NodeId, nonce: Option<u64>) {
        let answer = self.answer_for(context, to, nonce);
        self.send_with_tickets(context, to, Message::Answer(Box::new(answer)));
    }

    /// The disk is read in whole batches, which hold all groups' entries, so that is left to another thread.
    pub(super) fn on_fetch(&mut self, context: &mut Context<T>, fetch: Fetch) {
        self.on_copying(context, fetch.from, Some(fetch.after), fetch.window);
        let stored = self.log().stored_after(fetch.after, fetch.window.bytes(&context.config));
        match stored.filter(|_| !self.is_reading_entries) {
            Some(stored) => {
                self.is_reading_entries = true;
                context.fetches.push((fetch, stored));
            }
            None => self.answer_fetch(context, fetch, None),
        }
    }

    pub fn on_entries_read(
        &mut self,
        context: &mut Context<T>,
        fetch: Fetch,
        stored: &StoredEntries,
        read: Option<Run>,
    ) {
        self.is_reading_entries = false;
        let read = read.filter(|_| self.log().still_holds(stored));
        if read.is_some() {
            mark!("a fetch is read on another thread");
        }
        self.answer_fetch(context, fetch, read);
    }

    fn answer_fetch(&self, context: &mut Context<T>, fetch: Fetch, read: Option<Run>) {
        let (log, commit) = (self.log(), self.raft.raft_log.committed);
        let run = read.or_else(|| log.run_after(fetch.after, fetch.window.bytes(&context.config)));
        let reply = run.map(|Run { prev, mut entries }| {
            // Entries whose time is not agreed may have to wait, and must not hold up the others.
            if prev.index < self.agreed_index() {
                entries.retain(|entry| entry.index <= self.agreed_index());
            }
            let mut append = Append { prev, commit, entries, check: None, is_spare: false };
            append.check = self.check_of(context, &append, true);
            Fetched { term: self.raft.term, last: log.last(), append }
        });
        self.send(context, fetch.from, Message::Fetched { nonce: fetch.nonce, reply });
    }
}
