//! Takes each message to the thread or node that it is for.

use std::sync::{Arc, OnceLock};

use tidewell_control::Activity;
use tidewell_gateway::Gateway;
use tidewell_model::cluster::MapChange;
use tidewell_model::wire::{self, Label, Sealed};
use tidewell_model::{Message, NodeId};
use tidewell_net::{Admission, Handler, PeerId, Transport};

use crate::cores::routing::{is_for_duty, route};
use crate::executor::inbox::ExecutorThreads;
use crate::membership::inbox::Membership;
use crate::store::inbox::StoreInbox;

/// The threads that do this node's own job.
pub(crate) enum Duty {
    Store(Arc<StoreInbox>),
    Executor(Arc<ExecutorThreads>),
}

impl Duty {
    pub fn activity(&self) -> Activity {
        match self {
            Self::Store(inbox) => inbox.activity(),
            Self::Executor(threads) => threads.activity(),
        }
    }

    /// Begins to hand leaderships or leases over to other nodes.
    pub fn begin_stopping(&self) {
        match self {
            Self::Store(inbox) => inbox.begin_stopping(),
            Self::Executor(threads) => threads.begin_stopping(),
        }
    }
}

/// The parts of a node send through the switchboard, so they are plugged in after it exists.
pub(crate) struct Parts {
    pub transport: Transport,
    pub gateway: Arc<Gateway>,
    pub membership: Arc<Membership>,
    pub duty: Duty,
}

pub(crate) struct Switchboard {
    me: NodeId,
    parts: OnceLock<Parts>,
}

impl Switchboard {
    pub fn new(me: NodeId) -> Arc<Self> {
        Arc::new(Self { me, parts: OnceLock::new() })
    }

    pub fn plug_in(&self, parts: Parts) {
        self.parts.get_or_init(|| parts);
    }

    pub fn parts(&self) -> &Parts {
        self.parts.wait()
    }

    pub fn send(&self, to: NodeId, message: Message) {
        if to == self.me {
            self.deliver_own([message]);
        } else {
            self.parts().transport.send(to.0, |frame| wire::encode(&message, frame));
        }
    }

    /// Sends what a thread has gathered in a round, without waiting for more.
    pub fn send_all(&self, messages: impl IntoIterator<Item = (NodeId, Message)>) {
        let (mut batch, mut own) = (self.parts().transport.batch(), Vec::new());
        for (to, message) in messages {
            if to == self.me {
                own.push(message);
            } else {
                batch.send(to.0, |frame| wire::encode(&message, frame));
            }
        }
        drop(batch);
        self.deliver_own(own);
    }

    pub fn publish(&self, change: &Arc<MapChange>) {
        let parts = self.parts();
        change.nodes.iter().for_each(|info| parts.transport.set_address(info.id().0, &info.address));
        change.routes.iter().for_each(|route| parts.gateway.learn(route));
        match &parts.duty {
            Duty::Store(inbox) => inbox.on_map(change),
            Duty::Executor(threads) => threads.on_map(change),
        }
    }

    /// A thread's inbox takes messages in one form, wherever they come from.
    fn deliver_own(&self, messages: impl IntoIterator<Item = Message>) {
        let mut frame = Vec::new();
        for message in messages {
            if is_for_duty(Label::of(&message)) {
                wire::encode(&message, &mut frame);
            } else {
                self.pass_on(self.me, message);
            }
        }
        self.on_frame(self.me.0, frame);
    }

    fn pass_on(&self, from: NodeId, message: Message) {
        let Some(parts) = self.parts.get() else { return };
        if let Some(bytes) = route(&parts.gateway, from, message) {
            parts.membership.receive(from, bytes);
        }
    }
}

/// A malformed message is dropped, as the network might have dropped it.
pub(crate) fn open(from: NodeId, sealed: Sealed) -> Option<Message> {
    sealed.open().inspect_err(|error| tracing::warn!(?from, %error, "dropped a message")).ok()
}

impl Handler for Switchboard {
    fn admit(&self, peer: PeerId, badge: &[u8]) -> Admission {
        match self.parts.get() {
            Some(parts) => parts.membership.admit(self.me, NodeId(peer), badge),
            None => Admission::Refused("this node is starting".into()),
        }
    }

    fn on_frame(&self, from: PeerId, frame: Vec<u8>) {
        let Some(parts) = self.parts.get().filter(|parts| !parts.membership.is_fenced()) else { return };
        let (from, bytes, mut for_duty) = (NodeId(from), frame.len(), Vec::new());
        for sealed in wire::split(frame.into()) {
            match sealed {
                Ok(sealed) if is_for_duty(sealed.label) => for_duty.push(sealed),
                Ok(sealed) => open(from, sealed).into_iter().for_each(|message| self.pass_on(from, message)),
                Err(error) => tracing::warn!(?from, %error, "dropped the rest of a frame"),
            }
        }
        if for_duty.is_empty() {
            return;
        }
        parts.membership.contacted_by(from);
        match &parts.duty {
            Duty::Store(inbox) => inbox.deliver(from, for_duty, bytes),
            Duty::Executor(threads) => threads.deliver(from, for_duty, bytes, |reply| self.send(from, reply)),
        }
    }

    fn on_link_down(&self, peer: PeerId) {
        let Some(parts) = self.parts.get() else { return };
        // Whoever last connected under the peer's name has set its address, and may have been a double.
        if let Some(address) = parts.membership.address_of(NodeId(peer)) {
            parts.transport.set_address(peer, &address);
        }
        parts.gateway.on_unreachable(NodeId(peer));
        if let Duty::Executor(threads) = &parts.duty {
            threads.on_unreachable(NodeId(peer));
        }
    }

    fn on_absent(&self, peer: PeerId) {
        if let Some(Parts { duty: Duty::Store(inbox), .. }) = self.parts.get() {
            inbox.on_absent(NodeId(peer));
        }
    }
}
