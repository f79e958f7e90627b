//! Planned changes of leader: for an order, or before a stop.
//!
//! A node that stops asks the other copies for their room, and makes its `choice`. For any move, the lanes then name
//! what the shard's busy spaces use, and the successor loads that (`warming`) while this node goes on leading. Last, the
//! attempts at programs' requests end, whose answers no successor would get. Each step has
//! a deadline, after which the move goes ahead without it. See `journal/warm-moves.md`.

mod choice;
pub(super) mod link;
#[cfg(test)]
mod tests;
mod warming;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_control::Appetite;
use tidewell_model::succession::{LeadCapacity, SuccessionMessage, WorkingSet};
use tidewell_model::{Leadership, Millis, Name, NodeId, ShardId, mark};

use self::choice::{Candidate, choose};
use self::link::Link;
use self::warming::Warming;
pub use self::warming::Warmup;
use super::delegation::Session;
use super::health::Health;

const ASK_EVERY: Millis = 300;
/// What a copy has said of its room counts for this long.
const ROOM_LASTS: Millis = 1_000;
/// A copy that has not said it by then is passed over.
const WAIT_FOR_ROOMS: Millis = 3 * ASK_EVERY;
/// How long a successor gets to warm up.
const WARMING_FOR_AN_ORDER: Millis = 8_000;
const WARMING_BEFORE_A_STOP: Millis = 5_000;
/// For so much of that, a copy that lags or is slow keeps its share. In a rolling restart one has only just started.
const WAIT_FOR_PROSPECTS: Millis = 3_500;
/// How long attempts at requests get to end, within those times.
pub(super) const WINDING_DOWN: Millis = 3_000;
/// A move that has not come about this long after that is given up.
const MOVE_LAPSES: Millis = 2_000;
/// A shard that this node has agreed to take comes within this long, and then finds out as soon which copies keep up.
const ARRIVAL: Millis = 500;
/// Until then a new leader has not measured a shard's load, and goes by its predecessor's word.
const MEASURED_AFTER: Millis = 2_500;

/// The copies of a shard that could take it over now.
pub(super) type Successors<'a> = &'a dyn Fn(ShardId) -> Vec<NodeId>;

struct Led {
    leadership: Leadership,
    load: u64,
    moving: Option<Move>,
    winding_down: Option<WindingDown>,
}

struct WindingDown {
    lanes_to_hear: usize,
    ends_at: Millis,
    is_move_due: bool,
}

impl Led {
    /// When its move may go ahead.
    fn moves_at(&self) -> Millis {
        let wound_down_at = self.winding_down.as_ref().map_or(Millis::MAX, |it| it.ends_at);
        self.moving.as_ref().map_or(Millis::MAX, |it| it.ready_at.max(wound_down_at).min(it.deadline))
    }
}

struct Move {
    /// This node itself before a split, which also ends the session.
    to: NodeId,
    /// Otherwise the foreman takes the last step.
    is_own: bool,
    /// When the successor counts as warm.
    ready_at: Millis,
    deadline: Millis,
    lanes_to_hear: usize,
    spaces: Vec<WorkingSet>,
}

pub(super) struct Succession {
    lanes: usize,
    pub health: Health,
    pub link: Link,
    led: BTreeMap<ShardId, Led>,
    /// The loads of the shards that are coming here, and until when those count.
    coming: BTreeMap<ShardId, (u64, Millis)>,
    rooms: BTreeMap<NodeId, LeadCapacity>,
    heard_at: BTreeMap<NodeId, Millis>,
    asks_at: Millis,
    stopping_since: Option<Millis>,
    arrives_until: Millis,
    pub warming: Warming,
    /// The lanes are to name the working sets of these.
    pub surveys: Vec<Session>,
    /// The lanes are to let the attempts of these end.
    pub wind_downs: Vec<Session>,
    /// The lanes are to end those pauses soon, in case the moves fail.
    pub due_moves: Vec<Session>,
    /// The lanes are to learn these rates.
    pub usual: Vec<Arc<[(Name, u32)]>>,
    pub outgoing: Vec<(NodeId, SuccessionMessage)>,
}

impl Succession {
    pub fn new(lanes: usize) -> Self {
        let (health, led, coming, rooms, heard_at, warming, surveys, outgoing) = Default::default();
        let (asks_at, stopping_since) = (0, None);
        Self {
            lanes,
            health,
            link: Link::default(),
            led,
            coming,
            rooms,
            heard_at,
            asks_at,
            stopping_since,
            arrives_until: 0,
            warming,
            surveys,
            wind_downs: Vec::new(),
            due_moves: Vec::new(),
            usual: Vec::new(),
            outgoing,
        }
    }

    pub fn on_begin(&mut self, now: Millis, Session { group, leadership }: Session) {
        self.led.insert(group, Led { leadership, load: 0, moving: None, winding_down: None });
        self.coming.entry(group).and_modify(|(_, until)| *until = now + MEASURED_AFTER);
        self.health.on_takeover();
        self.warming.call_off(group);
        self.arrives_until = now + ARRIVAL;
    }

    pub fn on_end(&mut self, shard: ShardId) {
        self.led.remove(&shard);
        self.health.on_handover();
        self.coming.remove(&shard);
        self.warming.call_off(shard);
    }

    pub fn set_loads(&mut self, load_of: impl Fn(ShardId) -> u64) {
        self.led.iter_mut().for_each(|(&shard, led)| led.load = load_of(shard));
    }

    pub fn load_of(&self, shard: ShardId) -> u64 {
        self.coming.get(&shard).map(|it| it.0).or(self.led.get(&shard).map(|led| led.load)).unwrap_or(0)
    }

    fn room(&self) -> LeadCapacity {
        let measured = || self.led.iter().filter(|(shard, _)| !self.coming.contains_key(shard));
        let leads = (measured().count() + self.coming.len()) as u64;
        LeadCapacity {
            busy: self.health.busy(),
            load: measured().map(|(_, led)| led.load).sum(),
            coming_load: self.coming.values().map(|(load, _)| load).sum(),
            leads,
            delay: self.health.delay(),
            is_calm: self.health.appetite() == Appetite::Willing,
            is_wary: self.health.appetite() == Appetite::Overloaded
                || self.link.is_suspect()
                || self.link.is_spared(),
        }
    }

    /// Says whether this store's link is choked.
    pub fn watch_link(&mut self, now: Millis, reading: &link::Reading) -> bool {
        let is_choked = self.link.observe(now, reading, &self.rooms);
        if self.link.is_suspect() {
            self.ask_for_rooms(now, reading.late);
        }
        is_choked
    }

    fn ask_for_rooms(&mut self, now: Millis, nodes: &[NodeId]) {
        if now >= self.asks_at {
            self.asks_at = now + ASK_EVERY;
            self.outgoing.extend(nodes.iter().map(|&node| (node, SuccessionMessage::AskForRoom)));
        }
    }

    pub fn receive(&mut self, now: Millis, from: NodeId, message: SuccessionMessage) {
        match message {
            SuccessionMessage::AskForRoom | SuccessionMessage::Prepare { .. } if self.is_stopping() => {}
            SuccessionMessage::AskForRoom => self.outgoing.push((from, SuccessionMessage::Room(self.room()))),
            SuccessionMessage::Room(room) => {
                self.rooms.insert(from, room);
                self.heard_at.insert(from, now);
            }
            SuccessionMessage::Prepare { shard, leadership, load, spaces, .. } => {
                self.coming.insert(shard, (load, now + WARMING_FOR_AN_ORDER));
                self.usual.push(spaces.iter().map(|set| (set.space.clone(), set.usual)).collect());
                self.warming.add(from, shard, leadership, spaces);
            }
            SuccessionMessage::Usual(spaces) => self.usual.push(spaces.into()),
            SuccessionMessage::Prepared { shard, leadership } => {
                let led = self.led.get_mut(&shard).filter(|led| led.leadership == leadership);
                if let Some(moving) = led.and_then(|led| led.moving.as_mut()).filter(|it| it.to == from) {
                    mark!("a successor is warm");
                    moving.ready_at = moving.ready_at.min(now);
                }
            }
        }
    }

    pub fn on_working_sets(
        &mut self,
        now: Millis,
        Session { group: shard, leadership }: Session,
        sets: Vec<WorkingSet>,
    ) {
        let led = self.led.get_mut(&shard).filter(|led| led.leadership == leadership);
        let Some(moving) = led.and_then(|led| led.moving.as_mut()).filter(|it| it.lanes_to_hear > 0) else {
            return;
        };
        moving.spaces.extend(sets);
        moving.lanes_to_hear -= 1;
        if moving.lanes_to_hear == 0 && moving.spaces.is_empty() {
            moving.ready_at = moving.ready_at.min(now);
        } else if moving.lanes_to_hear == 0 {
            let (to, mut spaces) = (moving.to, std::mem::take(&mut moving.spaces));
            spaces.sort_by_key(|set| Reverse(set.activity));
            let (load, is_suspect) = (self.load_of(shard), false);
            self.outgoing
                .push((to, SuccessionMessage::Prepare { shard, leadership, load, is_suspect, spaces }));
        }
    }

    fn begin_move(&mut self, shard: ShardId, to: NodeId, is_own: bool, ready_at: Millis, deadline: Millis) {
        let led = self.led.get_mut(&shard).expect("only a led shard moves");
        led.winding_down = None;
        led.moving =
            Some(Move { to, is_own, ready_at, deadline, lanes_to_hear: self.lanes, spaces: Vec::new() });
        self.surveys.push(Session { group: shard, leadership: led.leadership });
    }

    pub fn on_wound_down(&mut self, now: Millis, Session { group, leadership }: Session) {
        let led = self.led.get_mut(&group).filter(|led| led.leadership == leadership);
        let Some(winding) = led.and_then(|led| led.winding_down.as_mut()) else { return };
        winding.lanes_to_hear = winding.lanes_to_hear.saturating_sub(1);
        if winding.lanes_to_hear == 0 {
            winding.ends_at = winding.ends_at.min(now);
        }
    }

    /// Whether the foreman may now have `to` lead the group afresh. The first call sets that node warming.
    pub fn is_ready(&mut self, now: Millis, group: ShardId, to: NodeId) -> bool {
        let Some(led) = self.led.get(&group) else { return true };
        match &led.moving {
            Some(moving) if moving.is_own => false,
            Some(moving) if moving.to == to => now >= led.moves_at(),
            _ => {
                self.begin_move(group, to, false, now + WARMING_FOR_AN_ORDER, now + WARMING_FOR_AN_ORDER);
                false
            }
        }
    }

    /// The halves stay warm, so a split waits only for the attempts at requests.
    pub fn is_ready_to_split(&mut self, now: Millis, group: ShardId, me: NodeId) -> bool {
        if let Some(led) = self.led.get_mut(&group) {
            let (deadline, spaces) = (now + WINDING_DOWN, Vec::new());
            led.moving.get_or_insert(Move {
                to: me,
                is_own: false,
                ready_at: now,
                deadline,
                lanes_to_hear: 0,
                spaces,
            });
        }
        self.is_ready(now, group, me)
    }

    pub fn begin_stopping(&mut self, now: Millis) {
        self.stopping_since.get_or_insert(now);
        self.coming.keys().for_each(|&shard| self.warming.call_off(shard));
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping_since.is_some()
    }

    /// Whether a node that stops has nothing more to gain by waiting.
    pub fn must_let_go(&self, now: Millis, successors: Successors<'_>) -> bool {
        let has_wound_down = |led: &Led| led.winding_down.as_ref().is_some_and(|it| now >= it.ends_at);
        self.stopping_since.is_some_and(|since| now >= since + WARMING_BEFORE_A_STOP)
            || self.stops_without_successors(now, successors) && self.led.values().all(has_wound_down)
    }

    fn stops_without_successors(&self, now: Millis, successors: Successors<'_>) -> bool {
        let Some(since) = self.stopping_since else { return false };
        // One that stops too does not answer.
        let may_take = |node: &NodeId| self.rooms.contains_key(node) || now < since + 2 * ASK_EVERY;
        let may_move = |(&shard, led): (_, &Led)| {
            led.moving.as_ref().is_some_and(|it| it.is_own) || successors(shard).iter().any(may_take)
        };
        now >= self.arrives_until && !self.led.iter().any(may_move)
    }

    pub fn is_under_way(&self) -> bool {
        self.led.values().any(|led| led.moving.is_some() || self.is_stopping()) || !self.warming.is_idle()
    }

    /// Gives the transfers that are due. One that is refused comes again. `prospects` also has the copies that lag or are slow.
    pub fn tick(
        &mut self,
        now: Millis,
        successors: Successors<'_>,
        prospects: Successors<'_>,
    ) -> Vec<(ShardId, NodeId)> {
        let can_wait = self.stopping_since.is_some_and(|since| now < since + WAIT_FOR_PROSPECTS);
        let successors = &|shard| match successors(shard) {
            fit if can_wait && !fit.is_empty() => prospects(shard),
            fit => fit,
        };
        self.coming.retain(|_, (_, until)| now < *until);
        self.warming.is_behind = self.health.is_behind();
        for (node, _) in self.heard_at.extract_if(.., |_, at| now >= *at + ROOM_LASTS) {
            self.rooms.remove(&node);
        }
        let is_ending = self.stops_without_successors(now + ASK_EVERY, successors);
        for (&shard, led) in &mut self.led {
            let is_hopeless = |it: &Move| it.is_own && !successors(shard).contains(&it.to);
            let has_lapsed = now >= led.moves_at().saturating_add(MOVE_LAPSES);
            if led.moving.take_if(|it| has_lapsed || is_hopeless(it)).is_some() {
                led.winding_down = None;
            }
            let session = Session { group: shard, leadership: led.leadership };
            let is_near = |it: &Move| now >= it.ready_at || now + WINDING_DOWN >= it.deadline;
            if led.winding_down.is_none() && (is_ending || led.moving.as_ref().is_some_and(is_near)) {
                led.winding_down = Some(WindingDown {
                    lanes_to_hear: self.lanes,
                    ends_at: now + WINDING_DOWN,
                    is_move_due: false,
                });
                self.wind_downs.push(session);
            }
            if now >= led.moves_at()
                && let Some(winding) = led.winding_down.as_mut().filter(|it| !it.is_move_due)
            {
                winding.is_move_due = true;
                self.due_moves.push(session);
            }
        }
        if let Some(since) = self.stopping_since {
            self.find_successors(now, since, successors);
        }
        let due = self.led.iter().filter(|(_, led)| now >= led.moves_at());
        due.filter_map(|(&shard, led)| Some((shard, led.moving.as_ref().filter(|it| it.is_own)?.to)))
            .collect()
    }

    fn find_successors(&mut self, now: Millis, since: Millis, successors: Successors<'_>) {
        let staying = self.led.iter().filter(|(_, led)| led.moving.as_ref().is_none_or(|it| !it.is_own));
        let candidate =
            |(&shard, _)| Candidate { shard, load: self.load_of(shard), successors: successors(shard) };
        let shards = Vec::from_iter(staying.map(candidate));
        let mut others = Vec::from_iter(shards.iter().flat_map(|it| it.successors.iter().copied()));
        others.sort_unstable();
        others.dedup();
        self.ask_for_rooms(now, &others);
        let has_heard_all = others.iter().all(|node| self.rooms.contains_key(node));
        if has_heard_all || now >= since + WAIT_FOR_ROOMS {
            let moves = choose(self.room(), shards, &mut self.rooms);
            for (index, &(shard, to)) in moves.iter().enumerate() {
                // A successor that is not ready in time gets its shards evenly spaced, and not all at the deadline.
                let count =
                    |moves: &[(ShardId, NodeId)]| moves.iter().filter(|it| it.1 == to).count() as Millis;
                let left = (since + WARMING_BEFORE_A_STOP).saturating_sub(now);
                let ready_at = now + left * count(&moves[..=index]) / count(&moves);
                self.begin_move(shard, to, true, ready_at, since + WARMING_BEFORE_A_STOP);
            }
        }
    }

    pub fn take_outgoing(&mut self, now: Millis) -> impl Iterator<Item = (NodeId, SuccessionMessage)> {
        if let Some((leader, shard, leadership)) = self.warming.take_finished(now, self.lanes) {
            self.arrives_until = now + ARRIVAL;
            self.outgoing.push((leader, SuccessionMessage::Prepared { shard, leadership }));
        }
        self.outgoing.drain(..)
    }
}
