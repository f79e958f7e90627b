//! Keeps one machine's wrong clock from firing timers early, and from refusing fresh keys and tokens.
//!
//! A node asks a few other machines for their time, and its [`Clock`] goes by the median of theirs and its own.
//! Their readings are carried forward by the monotonic clock, so a jump of its own wall clock never shows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_model::cluster::{MapChange, NodeInfo, TimeMessage};
use tidewell_model::{Message, Millis, NodeId, Text};

use crate::clock::{Clock, TOLERANCE};
use crate::switchboard::Switchboard;

const MACHINES: usize = 4;
const INTERVAL: Duration = Duration::from_secs(5);
/// A slower answer says too little of when its clock was read.
const LONGEST_ROUND_TRIP: Millis = 1_000;

pub(crate) struct Timekeeper {
    me: NodeInfo,
    clock: Clock,
    state: Mutex<State>,
    /// Some of those that are asked have not answered yet.
    lacks_answers: AtomicBool,
}

#[derive(Default)]
struct State {
    /// The stores on other machines, and their machines.
    stores: BTreeMap<NodeId, Text>,
    /// Those that are asked, with their clocks' origins.
    asked: BTreeMap<NodeId, Option<i64>>,
}

impl Timekeeper {
    pub fn new(me: NodeInfo, clock: Clock) -> Self {
        Self { me, clock, state: Mutex::default(), lacks_answers: AtomicBool::new(false) }
    }

    /// It asks the stores that follow it in the order of ids, so that all are asked about equally often.
    pub fn on_map(&self, change: &MapChange, send: impl Fn(NodeId, Message)) {
        if change.nodes.is_empty() && change.retired.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        let State { stores, asked } = &mut *state;
        for node in change.nodes.iter().filter(|node| node.role.stores() && node.machine != self.me.machine) {
            stores.insert(node.id(), node.machine.clone());
        }
        change.retired.iter().for_each(|node| drop(stores.remove(node)));
        let mut chosen = BTreeMap::new();
        for (&node, machine) in stores.range(self.me.id()..).chain(stores.range(..self.me.id())) {
            chosen.entry(machine).or_insert(node);
            if chosen.len() == MACHINES {
                break;
            }
        }
        *asked = chosen.into_values().map(|node| (node, asked.get(&node).copied().flatten())).collect();
        let unheard =
            Vec::from_iter(asked.iter().filter(|(_, origin)| origin.is_none()).map(|(&node, _)| node));
        self.lacks_answers.store(!unheard.is_empty(), Relaxed);
        drop(state);
        unheard.into_iter().for_each(|node| send(node, self.question()));
    }

    fn question(&self) -> Message {
        Message::Time(TimeMessage { asked_at: self.clock.now().mono, wall: None })
    }

    /// A question that goes ahead of all replies to this node is answered before the node's vote can be had.
    pub fn on_contact(&self, from: NodeId) -> Option<Message> {
        let is_unheard =
            self.lacks_answers.load(Relaxed) && self.state.lock().asked.get(&from) == Some(&None);
        is_unheard.then(|| self.question())
    }

    /// Returns the answer, if it is a question.
    pub fn receive(&self, from: NodeId, message: TimeMessage) -> Option<Message> {
        let (TimeMessage { asked_at, wall }, now) = (message, self.clock.now().mono);
        let Some(wall) = wall else {
            return Some(Message::Time(TimeMessage { asked_at, wall: Some(Clock::own_wall()) }));
        };
        let round_trip = now.checked_sub(asked_at).filter(|&it| it <= LONGEST_ROUND_TRIP)?;
        let asked = &mut self.state.lock().asked;
        *asked.get_mut(&from)? = Some(wall as i64 - (asked_at + round_trip / 2) as i64);
        self.lacks_answers.store(asked.values().any(Option::is_none), Relaxed);
        self.clock.set_others(asked.values().flatten().copied().collect());
        None
    }
}

pub(crate) async fn keep_time(switchboard: Arc<Switchboard>) {
    let keeper = &switchboard.parts().timekeeper;
    let mut was_wrong = false;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let asked = keeper.state.lock().asked.clone();
        asked.into_keys().for_each(|node| switchboard.send(node, keeper.question()));
        let ahead_ms = Clock::own_wall() as i64 - keeper.clock.now().wall as i64;
        let is_wrong = ahead_ms.abs() >= TOLERANCE;
        if is_wrong && !was_wrong {
            tracing::warn!(ahead_ms, "this machine's clock is wrong, so the node goes by the others'");
        }
        was_wrong = is_wrong;
    }
}
