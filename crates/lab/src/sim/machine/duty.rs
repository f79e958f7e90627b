//! The part of a simulated process that does its role's job: its lanes, and a store's other threads.

use std::sync::Arc;
use std::time::Duration;

use tidewell_control::Activity;
use tidewell_gateway::Backend;
use tidewell_model::cluster::{MapChange, NodeInfo, Role};
use tidewell_model::wire::Label;
use tidewell_model::{Message, Millis};
use tidewell_node::cores::delegation::Item;
use tidewell_node::cores::lane::LaneInput;
use tidewell_replica::WriteError;

use super::disk::Disk;
use super::lanes::SimLanes;
use super::port::Port;
use super::store::SimStore;
use crate::sim::world::Input;

pub struct Duty {
    port: Arc<Port>,
    role: Role,
    store: Option<SimStore>,
    lanes: SimLanes,
}

impl Duty {
    pub fn new(port: &Arc<Port>, info: &NodeInfo, disk: &Disk) -> Self {
        let store = info.role.stores().then(|| SimStore::open(port, disk));
        Self { port: port.clone(), role: info.role, store, lanes: SimLanes::new(port, info) }
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.store.iter_mut().for_each(|store| store.on_map(change));
        let change = Arc::new(change.clone());
        self.lanes.tell_all(|| LaneInput::Map(change.clone()));
    }

    pub fn take_in(&mut self, input: Input) {
        match input {
            Input::Message(from, Message::Probe) if self.role.executes() => {
                self.port.send(from, Message::Beat(self.lanes.beat()));
            }
            Input::Message(from, beat @ Message::Beat(_)) => {
                self.lanes.tell_all(|| LaneInput::Message(from, beat.clone()));
            }
            Input::Message(from, message) => {
                match (Label::of(&message).lane(self.lanes.count()), &mut self.store) {
                    (Some(lane), _) => self.lanes.tell(lane, LaneInput::Message(from, message)),
                    (None, Some(store)) => store.receive(from, message),
                    (None, None) => {}
                }
            }
            Input::LinkDown(node) => {
                self.lanes.tell_all(|| LaneInput::Unreachable(node));
                if let Some(store) = self.store.as_mut().filter(|_| self.port.world.knobs.refuses_connections)
                {
                    store.on_absent(node);
                    self.lanes.tell_all(|| LaneInput::Absent(node));
                }
            }
        }
    }

    /// Works on what has been taken in, and says when it next wants to, at the latest.
    pub fn work(&mut self) -> Result<Millis, WriteError> {
        let patience = self.lanes.work(self.store.as_mut());
        let after = |patience: Duration| self.port.world.elapsed() + (patience.as_millis() as Millis).max(1);
        let Some(store) = &mut self.store else { return Ok(after(patience)) };
        let (store_wakes_at, news) = store.work(self.lanes.is_stuck())?;
        store.note_vitals(&self.lanes.vitals());
        self.lanes.draining = store.has_let_go();
        news.iter().for_each(|(_, news)| self.port.world.network().audit.read_news(&news.items));
        if news.iter().flat_map(|(_, news)| &news.items).any(|item| matches!(item, Item::Split(..))) {
            let conditions = &mut *self.port.hardware.conditions.lock();
            conditions.thread_stalled |= conditions.stalls_at_a_split;
        }
        let is_urgent = news.iter().any(|(_, news)| news.is_urgent());
        news.into_iter().for_each(|(lane, news)| self.lanes.tell(lane, LaneInput::News(news)));
        Ok(store_wakes_at.min(after(if is_urgent { Duration::ZERO } else { patience })))
    }

    pub fn activity(&self) -> Activity {
        let of_store = self.store.as_ref().map(SimStore::activity);
        let busy = self.port.crowding().unwrap_or(0.0);
        Activity::of_node(of_store, self.lanes.leases(), self.lanes.draining).with_cores(
            1,
            (busy + self.port.conditions().neighbours_share).min(1.0),
            busy,
        )
    }

    /// Begins to hand leaderships and leases over to other nodes.
    pub fn begin_stopping(&mut self) {
        match &mut self.store {
            Some(store) => store.begin_stopping(),
            None => self.lanes.draining = true,
        }
    }

    pub fn has_reported(&self) -> bool {
        self.lanes.have_reported()
    }

    pub fn is_draining(&self) -> bool {
        self.lanes.draining
    }
}
