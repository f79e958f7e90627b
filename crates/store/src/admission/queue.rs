//! A fair queue of calls, which keeps each space's new ones in order.
//!
//! It has two classes, as mClock has. Usual calls go first, the oldest first, where a space that has much of its usual rate
//! to spare counts as older. Of the excess, the space goes next that has had the least CPU time for it, as in self-clocked
//! fair queueing.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::message::CallId;
use tidewell_model::request::Request;
use tidewell_model::{Millis, Name, NodeId};

use super::Micros;
use crate::by_space::BySpace;

/// After this a call is refused if its class surges, by class.
const SURGE_WAIT: [f32; 2] = [80.0, 40.0];
/// After this any other is accepted, room or not, since its caller will soon take it for lost.
pub const BURST_WAIT: Millis = 1_500;
/// For a shard whose log is behind.
pub const LONGEST_WAIT: Millis = 2_000;
const MOST_WEIGHT: usize = 32_768;
const ROUND_WEIGHT: usize = 256;
/// How far a space that has had little is ahead of those that keep asking, in calls of the mean cost.
const HEAD_START: u64 = 8;

#[derive(Debug)]
pub struct Arrival {
    pub from: NodeId,
    pub id: CallId,
    pub space: Name,
    pub request: Request,
    pub issued: Option<tidewell_model::message::Issued>,
    /// See [`crate::Shard::seems_forged`].
    pub seems_forged: bool,
}

/// Anyone can forge a delivery, or repeat a real one. So each of these has its own line and account in a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Proof {
    Token,
    Signature,
    None,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct LineId {
    space: Name,
    proof: Proof,
    is_repeat: bool,
}

impl Arrival {
    pub(super) fn proof(&self) -> Proof {
        match self.request {
            Request::Hook(_) if self.seems_forged => Proof::None,
            Request::Hook(_) => Proof::Signature,
            _ => Proof::Token,
        }
    }

    fn line(&self, claim: Entitlement) -> LineId {
        LineId { space: self.space.clone(), proof: self.proof(), is_repeat: claim.is_repeat }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Class {
    Usual,
    #[default]
    Excess,
}

/// What a space's account says of its newest call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Entitlement {
    pub class: Class,
    /// How much older its usual calls count.
    pub lead: Millis,
    /// What `pop` last gave for the space.
    pub used: Micros,
    /// A space's repeats have a line of their own, so that they take no new call's right.
    pub is_repeat: bool,
}

#[derive(Debug)]
pub struct Waiting {
    pub call: Arrival,
    pub weight: usize,
    pub cost: Micros,
    pub since: Millis,
    /// From 1. It multiplies the wait in a surge, and brings the turn forward.
    pub advantage: f32,
}

/// A place in its class's order, and a rising number.
type QueuePlace = (i64, u64);

#[derive(Debug, Default)]
struct SpaceQueue {
    calls: VecDeque<Waiting>,
    /// This many of the first count as usual.
    usual: usize,
    weight: usize,
    lead: Millis,
    used: Micros,
    turn: (Class, QueuePlace),
    /// When it last had to wait for its shard's log.
    parked_at: Option<Millis>,
}

impl SpaceQueue {
    fn has_waited_for_log(&self, call: &Waiting) -> bool {
        self.parked_at >= Some(call.since)
    }

    fn must_refuse_first(&self, now: Millis, surges: [bool; 2]) -> bool {
        let Some(first) = self.calls.front() else { return false };
        let class = if self.usual < self.calls.len() { Class::Excess } else { Class::Usual };
        let (waited, was_for_log) = (now - first.since, self.has_waited_for_log(first));
        let is_surplus = surges[class as usize] && !(was_for_log && class == Class::Usual);
        is_surplus && waited as f32 >= SURGE_WAIT[class as usize] * first.advantage
            || was_for_log && waited >= LONGEST_WAIT
    }
}

#[derive(Debug, Default)]
pub struct Queue {
    lines: BySpace<SpaceQueue, LineId>,
    /// Each line is in its class's, unless it is parked until its shard's log has caught up.
    turns: [BTreeMap<QueuePlace, LineId>; 2],
    parked: Vec<LineId>,
    /// The lines whose first calls had waited for all of `BURST_WAIT` at the last sweep.
    overdue: VecDeque<LineId>,
    last_turn: u64,
    /// The most that a space has had for its excess.
    clock: Micros,
    mean_cost: Micros,
    pub weight: usize,
    /// By class: how many calls wait, and whether those that wait long are refused.
    pub waiting: [usize; 2],
    pub surges: [bool; 2],
    taken_this_round: usize,
    /// No further call passes it in this round.
    pub is_closed: bool,
    pub refused: Vec<Arrival>,
    /// By class, since it was last reset.
    pub has_refused: [bool; 2],
}

impl Queue {
    /// Whether a call may go on at once.
    pub fn pass(&mut self, call: &Arrival, weight: usize, claim: Entitlement) -> bool {
        let may_pass = self.turns[..=claim.class as usize].iter().all(BTreeMap::is_empty)
            && (self.lines.is_empty() || self.lines.get(&call.line(claim)).is_none())
            && self.taken_this_round < ROUND_WEIGHT
            && !self.is_closed;
        self.taken_this_round += if may_pass { weight } else { 0 };
        may_pass
    }

    /// A usual call leaves that right to the first of its space that lacks it.
    pub fn push(&mut self, waiting: Waiting, claim: Entitlement, by_age: f32) {
        let (id, is_usual) = (waiting.call.line(claim), claim.class == Class::Usual);
        // A space may hold no more than is still free, so there is always room for another.
        let held = self.lines.get(&id).map_or(0, |line| line.weight);
        let most = match id.proof {
            Proof::Token => MOST_WEIGHT,
            Proof::Signature => MOST_WEIGHT - MOST_WEIGHT / 4,
            // While they wait, they take up their gateway's memory for real deliveries.
            Proof::None => MOST_WEIGHT / 16,
        };
        let is_full = self.weight + held >= most + if is_usual { MOST_WEIGHT / 2 } else { 0 };
        // Up to as much again is for repeats. The younger ones cannot take the part that the oldest needs.
        let most_of_a_repeat = (most as f32 * (2.0 - 1.0 / by_age)) as usize;
        if is_full && self.weight + held + 2 * waiting.weight > most_of_a_repeat {
            self.has_refused[claim.class as usize] = true;
            return self.refused.push(waiting.call);
        }
        self.mean_cost = (15 * self.mean_cost + waiting.cost) / 16;
        let used = claim.used.max(self.clock.saturating_sub(HEAD_START * self.mean_cost));
        let line = self.lines.get_or_add(&id, || SpaceQueue { used, ..SpaceQueue::default() });
        (line.weight, self.weight) = (line.weight + waiting.weight, self.weight + waiting.weight);
        let is_senior = line.calls.len() == 1 && waiting.advantage > line.calls[0].advantage;
        line.calls.push_back(waiting);
        (line.usual, line.lead) = (line.usual + usize::from(is_usual), claim.lead);
        self.waiting[claim.class as usize] += 1;
        if line.calls.len() == 1 || is_senior || is_usual && line.usual == 1 {
            self.renew_turn(id);
        }
    }

    /// After a change to the front of its line.
    fn renew_turn(&mut self, id: LineId) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        self.turns[line.turn.0 as usize].remove(&line.turn.1);
        let Some(first) = line.calls.front() else { return drop(self.lines.remove(&id)) };
        let advantage = line.calls.iter().take(2).map(|it| it.advantage).fold(1.0, f32::max);
        let forward = (HEAD_START as f32 * (advantage - 1.0) * self.mean_cost as f32) as i64;
        let (class, place) = match line.usual {
            0 => (Class::Excess, (line.used + first.cost) as i64 - forward),
            _ => (Class::Usual, first.since as i64 - line.lead as i64),
        };
        self.last_turn += 1;
        line.turn = (class, (place, self.last_turn));
        self.turns[class as usize].insert(line.turn.1, id);
    }

    /// A refused call leaves its usual right to the next.
    fn take_first(&mut self, id: &LineId, is_refused: bool) -> Waiting {
        let line = self.lines.get_mut(id).expect("a space with a turn has a line");
        let is_usual = if is_refused { line.usual == line.calls.len() } else { line.usual > 0 };
        let first = line.calls.pop_front().expect("an empty line is removed");
        (line.weight, self.weight) = (line.weight - first.weight, self.weight - first.weight);
        line.usual -= usize::from(is_usual);
        let class = if is_usual { Class::Usual } else { Class::Excess };
        self.waiting[class as usize] -= 1;
        self.has_refused[class as usize] |= is_refused;
        first
    }

    /// With an excess call comes what its space has then had.
    fn admit_first(&mut self, id: LineId) -> (Waiting, Option<Micros>) {
        let line = self.lines.get_mut(&id).expect("a space with a turn has a line");
        let used = (line.usual == 0).then(|| line.used + line.calls[0].cost);
        line.used = used.unwrap_or(line.used);
        let first = self.take_first(&id, false);
        self.taken_this_round += first.weight;
        self.renew_turn(id);
        (first, used)
    }

    fn park(&mut self, now: Millis, id: LineId) {
        let line = self.lines.get_mut(&id).expect("a space with a turn has a line");
        self.turns[line.turn.0 as usize].remove(&line.turn.1);
        line.parked_at = Some(now);
        self.parked.push(id);
    }

    pub fn unpark(&mut self) {
        std::mem::take(&mut self.parked).into_iter().for_each(|id| self.renew_turn(id));
    }

    /// The next of the class, if there is room for it.
    pub fn pop(
        &mut self,
        now: Millis,
        class: Class,
        is_congested: impl Fn(&Arrival) -> bool,
        has_room: impl FnOnce(&Waiting) -> bool,
    ) -> Option<(Waiting, Option<Micros>)> {
        while self.taken_this_round < ROUND_WEIGHT {
            let id = self.turns[class as usize].first_key_value()?.1.clone();
            let line = self.lines.get_mut(&id).expect("a space with a turn has a line");
            if is_congested(&line.calls[0].call) {
                self.park(now, id);
            } else if line.must_refuse_first(now, self.surges) {
                self.refuse_surplus(now, id);
            } else {
                let (first, used) = has_room(&line.calls[0]).then(|| self.admit_first(id))?;
                self.clock = self.clock.max(used.unwrap_or(0));
                return Some((first, used));
            }
        }
        None
    }

    /// A call that may wait no longer. A round takes as much of these again.
    pub fn pop_overdue(
        &mut self,
        now: Millis,
        is_congested: impl Fn(&Arrival) -> bool,
    ) -> Option<(Waiting, Option<Micros>)> {
        while self.taken_this_round < 2 * ROUND_WEIGHT {
            let id = self.overdue.pop_front()?;
            if self.lines.get(&id).is_none_or(|line| now < line.calls[0].since + BURST_WAIT) {
                continue;
            } else if is_congested(&self.lines[&id].calls[0].call) {
                self.park(now, id);
            } else {
                self.overdue.push_back(id.clone());
                return Some(self.admit_first(id));
            }
        }
        None
    }

    fn refuse_surplus(&mut self, now: Millis, id: LineId) {
        while self.lines[&id].must_refuse_first(now, self.surges) {
            let first = self.take_first(&id, true);
            self.refused.push(first.call);
        }
        self.renew_turn(id);
    }

    /// Refuses what has waited too long, and lists what is overdue.
    pub fn sweep(&mut self, now: Millis) {
        self.unpark();
        self.overdue.clear();
        for id in Vec::from_iter(self.turns.iter().flat_map(BTreeMap::values).cloned()) {
            if self.lines[&id].must_refuse_first(now, self.surges) {
                self.refuse_surplus(now, id.clone());
            }
            if self.lines.get(&id).is_some_and(|line| now >= line.calls[0].since + BURST_WAIT) {
                self.overdue.push_back(id);
            }
        }
    }

    /// By class. Usual calls that have waited for the log do not count.
    pub fn longest_waits(&self, now: Millis) -> [Millis; 2] {
        let longest = |oldest: fn(&SpaceQueue) -> Option<&Waiting>| {
            self.lines.values().filter_map(oldest).map(|it| now - it.since).max().unwrap_or(0)
        };
        [
            longest(|line| {
                line.calls.front().filter(|it| line.usual == line.calls.len() && !line.has_waited_for_log(it))
            }),
            longest(|line| line.calls.get(line.usual)),
        ]
    }

    /// Of the calls that have not waited for the log.
    pub fn longest_wait_for_the_lane(&self, now: Millis) -> Millis {
        let firsts = self.lines.values().filter(|line| !line.has_waited_for_log(&line.calls[0]));
        firsts.map(|line| now - line.calls[0].since).max().unwrap_or(0)
    }

    /// In any order.
    pub fn surging_spaces(&self) -> impl Iterator<Item = &Name> {
        let surges = self.surges[Class::Excess as usize];
        self.lines
            .iter()
            .filter(move |(_, line)| surges && line.usual < line.calls.len())
            .map(|it| &it.0.space)
    }

    /// True if some may have been left for the next round only for lack of room in this one.
    pub fn end_round(&mut self) -> bool {
        self.is_closed = false;
        std::mem::take(&mut self.taken_this_round) >= ROUND_WEIGHT && self.has_turns()
    }

    pub fn use_up_round(&mut self) {
        self.taken_this_round = self.taken_this_round.max(2 * ROUND_WEIGHT);
    }

    pub fn has_turns(&self) -> bool {
        !self.turns.iter().all(BTreeMap::is_empty)
    }
}
