//! Takes each message to the thread or node that it is for.

use std::sync::{Arc, OnceLock};

use tidewell_control::Activity;
use tidewell_gateway::{FIRST_LANE, Gateway};
use tidewell_model::budget::{Budget, Grant, Kind, class_of};
use tidewell_model::cluster::{MapChange, Role};
use tidewell_model::message::CallId;
use tidewell_model::request::Response;
use tidewell_model::version::SIXTH;
use tidewell_model::wire::{self, Label, Sealed};
use tidewell_model::{ApiError, ErrorCode, Message, NodeId, Text};
use tidewell_net::{Admission, Batch, Flow, Handler, Offer, PART_BYTES, PeerId, Timing, Transport};

use crate::clients::Clients;
use crate::cores::routing::{is_for_duty, route};
use crate::lanes::inbox::Lanes;
use crate::membership::inbox::Membership;
use crate::secrets::Mismatch;
use crate::sent::Sent;
use crate::store::inbox::StoreInbox;
use crate::timekeeping::Timekeeper;
use crate::traces::Traces;
use crate::traffic::Surveyor;

/// Votes and acknowledgements are no longer than this.
const RAFTS_OWN_BYTES: usize = 1 << 10;

/// The threads that do this node's own job.
pub(crate) struct Duty {
    pub role: Role,
    pub store: Option<Arc<StoreInbox>>,
    pub lanes: Arc<Lanes>,
    /// The ids of the cluster's secrets that this node has.
    pub secrets: Vec<Text>,
}

impl Duty {
    pub fn activity(&self) -> Activity {
        let leases = self.lanes.stats().iter().map(|stats| stats.spaces).sum();
        let store = self.store.as_ref().map(|store| store.activity());
        Activity {
            secrets: self.secrets.clone(),
            ..Activity::of_node(store, leases, self.lanes.is_stopping())
        }
    }

    /// Begins to hand leaderships and leases over to other nodes. A store tells the lanes once it has let go.
    pub fn begin_stopping(&self) {
        match &self.store {
            Some(store) => store.begin_stopping(),
            None => self.lanes.begin_stopping(),
        }
    }
}

/// A message on its way to a thread. One from another node is decoded by the thread that uses it.
pub(crate) enum Mail {
    Sealed(Sealed),
    Open(Message),
}

impl Mail {
    fn label(&self) -> Label {
        match self {
            Self::Sealed(sealed) => sealed.label,
            Self::Open(message) => Label::of(message),
        }
    }

    pub fn is_sign_of_life(&self) -> bool {
        matches!(self, Self::Sealed(Sealed { label: Label::Replica, body }) if tidewell_replica::is_sign_of_life(body))
    }

    pub fn open(self, from: NodeId) -> Option<Message> {
        match self {
            Self::Sealed(sealed) => wire::understood(from, sealed.open()),
            Self::Open(message) => Some(message),
        }
    }
}

/// The parts of a node send through the switchboard, so they are plugged in after it exists.
pub(crate) struct Parts {
    pub transport: Transport,
    pub gateway: Arc<Gateway>,
    pub membership: Arc<Membership>,
    pub duty: Duty,
    pub timekeeper: Timekeeper,
    pub surveyor: Arc<Surveyor>,
    pub traces: Arc<Traces>,
    pub clients: Clients,
}

impl Parts {
    /// What the node reports to the control group.
    pub fn activity(&self) -> Activity {
        let mut activity = self.duty.activity();
        activity.remarks.cut_links = self.transport.cut_links().into_iter().map(NodeId).collect();
        activity
    }
}

pub(crate) struct Switchboard {
    me: NodeId,
    parts: OnceLock<Parts>,
    pub mismatch: Mismatch,
    pub sent: Sent,
    pub budget: Budget,
}

/// That of a message whose number and size clients decide.
fn flow_of(message: &Message) -> Option<Flow> {
    match message {
        Message::Call { id, .. } | Message::Query { id, .. } | Message::Reply { id, .. } => {
            Some(if id.lane >= FIRST_LANE { Flow::Clients } else { Flow::Work })
        }
        Message::Push(_) | Message::Results(_) | Message::Continuation(_) => Some(Flow::Clients),
        Message::Replica(body) if body.len() <= RAFTS_OWN_BYTES => None,
        Message::Feed(_) | Message::Replica(_) => Some(Flow::Work),
        _ => None,
    }
}

fn fits(message: &Message, room: Option<usize>) -> bool {
    room.is_none_or(|room| wire::size_of(message) <= room)
}

fn refusal(id: CallId) -> Message {
    let error = ApiError::new(ErrorCode::Overloaded, "too much is waiting to pass between two nodes");
    Message::Reply { id, result: Err(error.into()) }
}

/// Answers can come faster than connections get their turns. A large one adds its grant, or becomes a refusal.
fn within(budget: &Budget, from: NodeId, answer: Mail, grants: &mut Vec<Grant>) -> Option<Mail> {
    let bytes = match &answer {
        Mail::Sealed(sealed) => sealed.body.len(),
        Mail::Open(docs @ Message::Reply { result: Ok(Response::Docs(_)), .. }) => wire::size_of(docs),
        Mail::Open(_) => 0,
    };
    if bytes <= budget.petty_bytes() {
        return Some(answer);
    }
    if let Some(grant) = budget.account(from.0).take_ahead(Kind::Replies, class_of(bytes), bytes) {
        grants.push(grant);
        return Some(answer);
    }
    let Message::Reply { id, .. } = answer.open(from)? else { return None };
    Some(Mail::Open(refusal(id)))
}

/// An answer for a client that has no room becomes a refusal. Anything else is left out, and is made up for like any loss.
fn offer(sent: &Sent, message: &Message) -> impl Offer {
    move |frame: &mut Vec<u8>, room: Option<usize>| match message {
        _ if fits(message, room) => sent.encode(message, frame),
        Message::Reply { id, .. } if id.lane >= FIRST_LANE && room != Some(0) => {
            sent.encode(&refusal(*id), frame)
        }
        _ => {}
    }
}

impl Switchboard {
    pub fn new(me: NodeId, budget: Budget) -> Arc<Self> {
        Arc::new(Self {
            me,
            parts: OnceLock::new(),
            mismatch: Mismatch::default(),
            sent: Sent::default(),
            budget,
        })
    }

    pub fn plug_in(&self, parts: Parts) {
        self.parts.get_or_init(|| parts);
    }

    pub fn parts(&self) -> &Parts {
        self.parts.wait()
    }

    /// To another node it goes with the next tick.
    pub fn send(&self, to: NodeId, message: Message) {
        if to != self.me {
            return self.send_away(to, &message, None);
        }
        let lanes = &self.parts().duty.lanes;
        _ = match Label::of(&message).lane(lanes.count()) {
            Some(lane) => lanes.deliver(lane, to, [Mail::Open(message)], 0),
            None => self.deliver(to, [Mail::Open(message)].into_iter(), 0),
        };
    }

    /// A client's call that has no room is refused here.
    fn send_away(&self, to: NodeId, message: &Message, receipt: Option<Box<dyn Send>>) {
        if let Some(id) = self.long_answer(message) {
            return self.send_in_parts(to, id, message, receipt);
        }
        let (transport, mut has_room) = (&self.parts().transport, true);
        let Some(flow) = flow_of(message) else {
            return transport.send(to.0, |frame| self.sent.encode(message, frame));
        };
        let write = |frame: &mut Vec<u8>, room: Option<usize>| {
            has_room = fits(message, room);
            offer(&self.sent, message)(frame, room);
        };
        transport.offer(to.0, flow, write, receipt);
        if let (false, Flow::Clients, Message::Call { id, .. } | Message::Query { id, .. }) =
            (has_room, flow, message)
        {
            self.send(self.me, refusal(*id));
        }
    }

    /// The call that `message` answers, if it has so many documents for a client that others should not wait behind it.
    fn long_answer(&self, message: &Message) -> Option<CallId> {
        let Message::Reply { id, result: Ok(Response::Docs(_) | Response::PinnedDocs(..)) } = message else {
            return None;
        };
        let is_long = id.lane >= FIRST_LANE && wire::size_of(message) > 2 * PART_BYTES;
        (is_long && self.parts().membership.version() >= SIXTH).then_some(*id)
    }

    fn send_in_parts(&self, to: NodeId, id: CallId, answer: &Message, receipt: Option<Box<dyn Send>>) {
        let mut bytes = Vec::new();
        self.sent.encode(answer, &mut bytes);
        if !self.parts().transport.offer_long(to.0, bytes, receipt) {
            self.send_away(to, &refusal(id), None);
        }
    }

    /// Sends what a reader has made of a client's read, and drops `receipt` once that has left or has been rendered.
    /// A link has bounds of its own, and a slow one must not keep the grant from other nodes' reads.
    pub fn send_read(
        &self,
        to: NodeId,
        message: Message,
        grant: Option<Grant>,
        receipt: impl Send + 'static,
    ) {
        let Parts { gateway, clients, .. } = self.parts();
        if flow_of(&message) != Some(Flow::Clients) {
            self.send(to, message);
        } else if to != self.me {
            self.send_away(to, &message, Some(Box::new(receipt)));
        } else {
            let gateway = gateway.clone();
            clients.answer(async move {
                route(&gateway, to, message);
                // The connection that was woken goes first.
                tokio::task::yield_now().await;
                drop((grant, receipt));
            });
        }
    }

    /// Sends what a lane has gathered in a round, with the next tick.
    pub fn send_all(&self, messages: Vec<(NodeId, Message)>) {
        self.send_batch(self.parts().transport.batch(Timing::NextTick), messages);
    }

    /// Sends what the Raft thread has gathered, and takes along whatever waits for those nodes.
    pub fn send_now(&self, messages: Vec<(NodeId, Message)>) {
        self.send_batch(self.parts().transport.batch(Timing::Now), messages);
    }

    fn send_batch(&self, mut batch: Batch<'_>, mut messages: Vec<(NodeId, Message)>) {
        messages.retain(|(to, message)| {
            if *to != self.me
                && let Some(id) = self.long_answer(message)
            {
                self.send_in_parts(*to, id, message, None);
            } else if *to != self.me
                && let Some(flow) = flow_of(message)
            {
                batch.offer(to.0, flow, offer(&self.sent, message));
            } else if *to != self.me {
                batch.send(to.0, |frame| self.sent.encode(message, frame));
            }
            *to == self.me
        });
        drop(batch);
        if !messages.is_empty() {
            self.deliver(self.me, messages.into_iter().map(|(_, message)| Mail::Open(message)), 0);
        }
    }

    pub fn publish(&self, change: &Arc<MapChange>) {
        let parts = self.parts();
        change.nodes.iter().for_each(|info| parts.transport.set_address(info.id().0, &info.address));
        change.mates_of(self.me).for_each(|mate| parts.transport.set_mate(mate.0));
        parts.gateway.on_map(change);
        parts.timekeeper.on_map(self, change);
        parts.duty.lanes.on_map(change);
        parts.duty.store.iter().for_each(|store| store.on_map(change));
    }

    /// Each thread is woken once, for all of its mail. `bytes` are what the mail holds together.
    /// False if one of them had no room.
    fn deliver(&self, from: NodeId, mail: impl Iterator<Item = Mail>, bytes: usize) -> bool {
        let Some(Parts { gateway, membership, duty, timekeeper, surveyor, clients, .. }) = self.parts.get()
        else {
            return true;
        };
        let (mut for_lanes, mut for_store, mut replies, mut count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut grants = Vec::new();
        for mail in mail {
            count += 1;
            let label = mail.label();
            if is_for_duty(label) {
                membership.contacted_by(from);
            }
            match (label.lane(duty.lanes.count()), label) {
                (Some(lane), _) => {
                    for_lanes.resize_with(duty.lanes.count(), Vec::new);
                    for_lanes[lane].push(mail);
                }
                (_, Label::Replica | Label::Store) => for_store.push(mail),
                (_, Label::Reply(FIRST_LANE..)) => {
                    replies.extend(within(&self.budget, from, mail, &mut grants))
                }
                (_, Label::Probe) if duty.role.executes() => {
                    self.send(from, Message::Beat(duty.lanes.beat()))
                }
                _ => match mail.open(from) {
                    Some(Message::Time(message)) => timekeeper.receive(self, from, message),
                    Some(Message::Traffic(it)) => {
                        drop(clients.runtime.spawn(surveyor.clone().receive(from, *it)))
                    }
                    Some(Message::Beat(beat)) => duty.lanes.on_beat(from, beat),
                    Some(message) => {
                        route(gateway, from, message).into_iter().for_each(|it| membership.receive(from, it))
                    }
                    None => {}
                },
            }
        }
        if !replies.is_empty() {
            // A connection that was woken for the first would write before the rest had come.
            let gateway = gateway.clone();
            clients.answer(async move {
                replies
                    .into_iter()
                    .filter_map(|it| it.open(from))
                    .for_each(|it| _ = route(&gateway, from, it));
                if !grants.is_empty() {
                    tokio::task::yield_now().await;
                }
            });
        }
        let mut has_room = true;
        if let Some(store) = duty.store.as_ref().filter(|_| !for_store.is_empty()) {
            timekeeper.on_contact(self, from);
            let share = bytes * for_store.len() / count;
            has_room = store.deliver(from, for_store, share);
        }
        for (lane, mail) in for_lanes.into_iter().enumerate().filter(|(_, mail)| !mail.is_empty()) {
            let share = bytes * mail.len() / count;
            has_room &= duty.lanes.deliver(lane, from, mail, share);
        }
        has_room
    }
}

impl Handler for Switchboard {
    fn admit(&self, peer: PeerId, badge: &[u8]) -> Admission {
        match self.parts.get() {
            Some(parts) => parts.membership.admit(self.me, NodeId(peer), badge),
            None => Admission::Refused("this node is starting".into()),
        }
    }

    fn on_frame(&self, from: PeerId, frame: Vec<u8>) -> bool {
        if self.parts.get().is_none_or(|parts| parts.membership.is_fenced()) {
            return true;
        }
        let (from, bytes) = (NodeId(from), frame.len());
        let sealed = wire::split(frame.into()).filter_map(|sealed| wire::understood(from, sealed));
        self.deliver(from, sealed.map(Mail::Sealed), bytes)
    }

    fn knows_detours(&self) -> bool {
        self.parts.get().is_some_and(|parts| parts.membership.version() >= SIXTH)
    }

    fn on_link_down(&self, peer: PeerId) {
        let Some(parts) = self.parts.get() else { return };
        // Whoever last connected under the peer's name has set its address, and may have been a double.
        if let Some(address) = parts.membership.address_of(NodeId(peer)) {
            parts.transport.set_address(peer, &address);
        }
        parts.gateway.on_unreachable(NodeId(peer));
        parts.duty.lanes.on_unreachable(NodeId(peer));
    }

    fn on_other_secret(&self, address: &str) {
        self.mismatch.note(address);
    }

    fn on_clogged(&self, peer: PeerId) {
        let Some(Parts { duty, .. }) = self.parts.get() else { return };
        duty.store.iter().for_each(|store| store.on_clogged(NodeId(peer)));
        duty.lanes.on_clogged(NodeId(peer));
        // The peer's probes may be among what waits.
        if duty.role.executes() && !self.parts().membership.is_fenced() {
            self.send(NodeId(peer), Message::Beat(duty.lanes.beat()));
        }
    }

    fn on_absent(&self, peer: PeerId) {
        if let Some(Parts { duty: Duty { store: Some(store), lanes, .. }, .. }) = self.parts.get() {
            store.on_absent(NodeId(peer));
            lanes.on_absent(NodeId(peer));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::request::{Request, Response};

    use super::*;

    #[test]
    fn large_answers_of_many_nodes_are_refused_beyond_the_budget_while_smaller_ones_pass() {
        let (budget, mut grants) = (Budget::new(20 << 20), Vec::new());
        let id = CallId { boot: 1, lane: FIRST_LANE, number: 1 };
        let mut passes = |from: u64, bytes: usize| {
            let reply =
                Message::Reply { id, result: Ok(Response::Challenge("x".repeat(bytes).as_str().into())) };
            let (from, mut frame) = (NodeId(from << 60), Vec::new());
            Sent::default().encode(&reply, &mut frame);
            let mail = Mail::Sealed(wire::split(frame.into()).next().unwrap().unwrap());
            let got = within(&budget, from, mail, &mut grants).and_then(|it| it.open(from)).unwrap();
            assert!(got == reply || got == refusal(id));
            got == reply
        };
        assert_eq!((0..100).filter(|from| passes(from % 16, 1_000_000)).count(), 8);
        assert!(passes(0, 100_000) && passes(0, 100));
        grants.clear();
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn only_what_keeps_leaders_and_leases_alive_can_overflow_a_link() {
        for (lane, flow) in [(0, Flow::Work), (wire::FIRST_COURIER, Flow::Work), (FIRST_LANE, Flow::Clients)]
        {
            let id = CallId { boot: 1, lane, number: 1 };
            let call =
                Message::Call { id, space: "a".parse().unwrap(), request: Request::Status, issued: None };
            let reply =
                Message::Reply { id, result: Ok(Response::Challenge("x".repeat(1_000).as_str().into())) };
            assert_eq!([flow_of(&call), flow_of(&reply)], [Some(flow); 2]);
            let mut frame = Vec::new();
            offer(&Sent::default(), &reply)(&mut frame, Some(256));
            let instead = (flow == Flow::Clients).then(|| Ok(refusal(id)));
            assert_eq!(wire::decode(frame.into()).next(), instead);
        }
        let of_raft = |bytes: usize| flow_of(&Message::Replica(vec![0; bytes].into()));
        assert_eq!(
            [of_raft(100), of_raft(1 << 20), flow_of(&Message::Probe)],
            [None, Some(Flow::Work), None]
        );
    }
}
