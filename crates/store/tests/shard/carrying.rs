//! Effects go only where and when a test carries them.

use std::sync::Arc;

use tidewell_model::Message;
use tidewell_model::cluster::MapChange;
use tidewell_model::outbox::{Acknowledgement, Delivery, OutboxRow};
use tidewell_model::request::{Request, Response};
use tidewell_store::{Config, Courier};

use crate::shorthand::name;
use crate::world::{CLIENT, Mode, RETENTION, STORE, World};

pub fn delivery(source: &str, target: &str, rows: &[OutboxRow]) -> Request {
    let after = rows.first().map(OutboxRow::follows).unwrap_or_default();
    Request::Deliver(
        vec![Delivery { source: name(source), target: name(target), after, rows: rows.to_vec() }].into(),
    )
}

pub fn only_acknowledgement(response: Response) -> Acknowledgement {
    let Response::Delivered { mut acknowledgements, .. } = response else { panic!("{response:?}") };
    acknowledgements.remove(0)
}

impl World {
    pub fn courier(&self) -> Courier {
        let mut courier = Courier::new(7, &Config::new(STORE, RETENTION, 1 << 30, self.keyring));
        courier.on_map(&MapChange { routes: vec![self.route.clone()], ..MapChange::default() });
        courier
    }

    /// The calls that the leader makes now.
    pub fn dispatch(&mut self, courier: &mut Courier) -> Vec<Message> {
        self.drive(|shard, context| {
            shard.dispatch(context, courier);
            shard.send_backlog(context, courier);
        });
        courier.take_calls().map(|(.., call)| call).collect()
    }

    pub fn next_delivery(&mut self, source: &str, target: &str) -> Option<Delivery> {
        for call in self.dispatch(&mut self.courier()) {
            let Message::Call { request: Request::Deliver(all), .. } = call else { unreachable!() };
            self.under_way.extend(Arc::unwrap_or_clone(all));
        }
        let at =
            self.under_way.iter().position(|it| (it.source.as_str(), it.target.as_str()) == (source, target));
        at.map(|at| self.under_way.remove(at))
    }

    /// The rows that a new leader would send.
    pub fn outbox(&mut self, source: &str, target: &str) -> Vec<OutboxRow> {
        let (mut copy, mut rows) = (World::new(Mode::Warm), Vec::new());
        (copy.disk, copy.now) = (self.disk.clone(), self.now);
        copy.reopen();
        while let Some(delivery) = copy.next_delivery(source, target) {
            rows.extend(delivery.rows.clone());
            copy.shard.on_acknowledged(copy.now.mono, delivery, Acknowledgement::Taken);
        }
        rows
    }

    /// The source does not hear of it.
    pub fn deliver(&mut self, source: &str, target: &str, rows: &[OutboxRow]) -> Acknowledgement {
        only_acknowledgement(self.ok(target, delivery(source, target, rows)))
    }

    /// Carries what the leader sends for the pair, until that is nothing for now.
    pub fn drain(&mut self, source: &str, target: &str) {
        while let Some(delivery) = self.next_delivery(source, target) {
            let (id, request) = (self.call_id(), Request::Deliver(vec![delivery.clone()].into()));
            let call = Message::Call { id, space: name(target), request, issued: None };
            self.drive(|shard, context| shard.handle(context, CLIENT, call));
            let acknowledgement = only_acknowledgement(self.replies.remove(&id.number).unwrap().unwrap());
            self.shard.on_acknowledged(self.now.mono, delivery, acknowledgement);
        }
        // This trims, and a new leader must not come first.
        let call =
            Message::Call { id: self.call_id(), space: name(source), request: Request::Status, issued: None };
        self.drive(|shard, context| shard.handle(context, CLIENT, call));
    }
}
