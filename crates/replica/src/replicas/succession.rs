//! Two processes under one name: refusing the earlier, and giving way to the later. See `starts.rs`.

use rand::Rng;
use tidewell_model::{Millis, NodeId, mark};

use super::Replicas;
use crate::marker::BatchId;
use crate::starts::{Latest, STARTS, Start};
use crate::wire::{Header, Message, Refusal};
use crate::{Engine, Ousted};

/// A start that was heard within this many heartbeats counts as running.
const BEATS_OF_A_RUNNING_START: Millis = 3;

/// Since when, and until when, other nodes have said that another start of this store is running.
#[derive(Default)]
pub(super) struct Rivalry {
    since: Millis,
    until: Millis,
}

impl<E: Engine, T> Replicas<E, T> {
    /// Why this process must stop, if it must. It then takes no more envelopes, and sends none.
    pub fn ousted(&self) -> Option<Ousted> {
        self.ousted
    }

    /// Of two processes of one store, the other nodes listen to the one with the higher number.
    pub fn start_number(&self) -> u64 {
        self.context.starts.own_number()
    }

    /// Whether the envelope's messages count.
    pub(super) fn admit(&mut self, from: NodeId, header: Header) -> bool {
        if self.context.log.is_beyond_this_start(header.heard) {
            self.give_way(Ousted::RolledBack);
            return false;
        }
        let since = self.context.now - self.lately();
        if let Some(latest) = self.context.starts.rival_of(from, header.start) {
            mark!("an envelope is not from its sender's latest start");
            let is_running = self.context.peers.has_heard_since(from, latest.start.boot, since);
            let refusal = Refusal { refused: header.start, latest, is_running };
            self.context.peers.send(from, STARTS, &Message::Refusal(refusal));
            return false;
        }
        let next = BatchId { boot: self.boot(), token: self.context.log.token() };
        if self.context.starts.hear_directly(from, header, next) {
            self.on_later_start(from);
        }
        self.ousted.is_none()
    }

    fn lately(&self) -> Millis {
        BEATS_OF_A_RUNNING_START * self.context.config.heartbeat_ms
    }

    pub(super) fn note_starts(&mut self, starts: &[(NodeId, Latest)]) {
        for &(node, latest) in starts {
            if node != self.context.me() && self.context.starts.note(node, latest, self.context.log.token()) {
                self.on_later_start(node);
            }
        }
    }

    fn on_later_start(&mut self, node: NodeId) {
        self.groups.values_mut().for_each(|group| group.on_later_start(&mut self.context, node));
    }

    pub(super) fn take_refusal(&mut self, message: &Message) {
        let &Message::Refusal(Refusal { refused, latest, is_running }) = message else { return };
        let (own, now) = (self.context.start(), self.context.now);
        // A late envelope under an earlier number of this start is refused too.
        if refused != own || latest.start.boot == own.boot {
            return;
        }
        if latest.replaced == Some(own.boot) {
            self.give_way(Ousted::Replaced);
        } else if is_running {
            let since = if now > self.rivalry.until { now } else { self.rivalry.since };
            self.rivalry = Rivalry { since, until: now + self.lately() };
            if now - since > self.context.config.stall_ms() {
                self.give_way(Ousted::AlreadyRunning);
            }
        } else if now > self.rivalry.until {
            self.succeed(latest.start);
        }
    }

    /// That start may have promised anything since this disk was written.
    fn succeed(&mut self, earlier: Start) {
        mark!("a start takes a number above one that its disk did not know");
        tracing::warn!("another start of this store has run since its disk was written");
        self.context.starts.set_own_number(earlier.number.saturating_add(1));
        // The others would take the one that it has had for superseded.
        self.context.new_ticket.boot = self.context.rng.random();
        self.context.peers.renumber(self.context.start());
        self.groups.values_mut().for_each(|group| group.on_renumbered(&mut self.context));
    }

    fn give_way(&mut self, reason: Ousted) {
        tracing::debug!(%reason, "giving way");
        self.context.log.stamper.revoke_proof();
        self.ousted.get_or_insert(reason);
    }
}
