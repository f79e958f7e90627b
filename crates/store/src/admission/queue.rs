//! A fair queue of calls, which keeps each space's in order.
//!
//! Spaces with usual calls go first, in turn. Of the others, the one goes next that has had the least CPU time for its
//! excess, as in self-clocked fair queueing.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::message::CallId;
use tidewell_model::request::Request;
use tidewell_model::{HashMap, Millis, Name, NodeId, SpaceHash};

use super::Micros;

/// After this an excess call is refused in a surge, and after that it counts as usual in a burst.
const SURGE_WAIT: f32 = 50.0;
pub const BURST_WAIT: Millis = 1_500;
/// Only a log that is behind, or the start of a flood, keeps a call this long.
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
}

impl Arrival {
    pub(super) fn proof(&self) -> Proof {
        match self.request {
            Request::Hook(_) if self.seems_forged => Proof::None,
            Request::Hook(_) => Proof::Signature,
            _ => Proof::Token,
        }
    }

    fn line(&self) -> LineId {
        LineId { space: self.space.clone(), proof: self.proof() }
    }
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

/// The CPU time that a space will have had with its next call, unless that is usual, and a rising number.
type Turn = (Option<i64>, u64);

#[derive(Debug, Default)]
struct SpaceQueue {
    calls: VecDeque<Waiting>,
    /// This many of the first count as usual.
    usual: usize,
    weight: usize,
    used: Micros,
    turn: Turn,
}

impl SpaceQueue {
    fn is_first_overdue(&self, now: Millis, is_surging: bool) -> bool {
        self.calls.front().is_some_and(|first| match is_surging && self.usual == 0 {
            true => (now - first.since) as f32 >= SURGE_WAIT * first.advantage,
            false => now - first.since >= LONGEST_WAIT,
        })
    }
}

#[derive(Debug, Default)]
pub struct Queue {
    lines: HashMap<LineId, SpaceQueue>,
    /// Each space that has a line is in one of these two. Those that are parked wait for their shard.
    turns: BTreeMap<Turn, LineId>,
    parked: BTreeMap<Turn, LineId>,
    last_turn: u64,
    /// The most that a space has had.
    clock: Micros,
    pub mean_cost: Micros,
    pub weight: usize,
    /// The calls that are not usual.
    pub excess: usize,
    pub is_surging: bool,
    taken_this_round: usize,
    pub refused: Vec<Arrival>,
}

impl Queue {
    /// Whether a call may go on at once.
    pub fn pass(&mut self, call: &Arrival, weight: usize, is_usual: bool) -> bool {
        let may_pass = self.turns.first_key_value().is_none_or(|((used, _), _)| is_usual && used.is_some())
            && (self.lines.is_empty() || !self.lines.contains_key(&call.line()))
            && self.taken_this_round < ROUND_WEIGHT;
        self.taken_this_round += if may_pass { weight } else { 0 };
        may_pass
    }

    /// A usual call leaves that right to the first of its space that lacks it. `used` is what `pop` last gave for the space.
    pub fn push(&mut self, waiting: Waiting, is_usual: bool, used: Micros, by_age: f32) {
        let id = waiting.call.line();
        // A space may hold no more than is still free, so there is always room for another.
        let held = self.lines.get(&id).map_or(0, |line| line.weight);
        let most = match id.proof {
            Proof::Token => MOST_WEIGHT,
            Proof::Signature => MOST_WEIGHT - MOST_WEIGHT / 4,
            // While they wait, they take up their gateway's memory for real deliveries.
            Proof::None => MOST_WEIGHT / 16,
        };
        let is_full = self.weight + held >= most + if is_usual && held == 0 { MOST_WEIGHT / 8 } else { 0 };
        // Up to as much again is for repeats. The younger ones cannot take the part that the oldest needs.
        let most_of_a_repeat = (most as f32 * (2.0 - 1.0 / by_age)) as usize;
        if is_full && self.weight + held + 2 * waiting.weight > most_of_a_repeat {
            return self.refused.push(waiting.call);
        }
        self.mean_cost = (15 * self.mean_cost + waiting.cost) / 16;
        let used = used.max(self.clock.saturating_sub(HEAD_START * self.mean_cost));
        let line = self.lines.entry(id.clone()).or_insert_with(|| SpaceQueue { used, ..Default::default() });
        (line.weight, self.weight) = (line.weight + waiting.weight, self.weight + waiting.weight);
        let is_senior = line.calls.len() == 1 && waiting.advantage > line.calls[0].advantage;
        line.calls.push_back(waiting);
        *if is_usual { &mut line.usual } else { &mut self.excess } += 1;
        if line.calls.len() == 1 || is_senior || is_usual && line.usual == 1 {
            self.renew_turn(id);
        }
    }

    /// After a change to the front of its line.
    fn renew_turn(&mut self, id: LineId) {
        let line = self.lines.get_mut(&id).expect("it has just changed");
        self.turns.remove(&line.turn).or_else(|| self.parked.remove(&line.turn));
        let Some(first) = line.calls.front() else { return drop(self.lines.remove(&id)) };
        self.last_turn += 1;
        let advantage = line.calls.iter().take(2).map(|it| it.advantage).fold(1.0, f32::max);
        let forward = (HEAD_START as f32 * (advantage - 1.0) * self.mean_cost as f32) as i64;
        line.turn = ((line.usual == 0).then_some((line.used + first.cost) as i64 - forward), self.last_turn);
        self.turns.insert(line.turn, id);
    }

    fn take_first(&mut self, id: &LineId) -> Waiting {
        let line = self.lines.get_mut(id).expect("a space with a turn has a line");
        let first = line.calls.pop_front().expect("an empty line is removed");
        (line.weight, self.weight) = (line.weight - first.weight, self.weight - first.weight);
        *if line.usual > 0 { &mut line.usual } else { &mut self.excess } -= 1;
        first
    }

    /// The next in turn, if there is room for it. With an excess call comes what its space has then had.
    pub fn pop(
        &mut self,
        now: Millis,
        is_congested: impl Fn(SpaceHash) -> bool,
        mut has_room: impl FnMut(&Waiting) -> bool,
    ) -> Option<(Waiting, Option<Micros>)> {
        while self.taken_this_round < ROUND_WEIGHT {
            let (&(used, _), id) = self.turns.first_key_value()?;
            let (line, id) = (self.lines.get_mut(id).expect("it has a turn"), id.clone());
            if is_congested(id.space.space_hash()) {
                self.parked.extend(self.turns.pop_first());
            } else if line.is_first_overdue(now, self.is_surging) {
                self.refuse_overdue(now, id);
            } else if used.is_none() || has_room(&line.calls[0]) {
                let used = used.map(|_| line.used + line.calls[0].cost);
                line.used = used.unwrap_or(line.used);
                self.clock = self.clock.max(line.used);
                let first = self.take_first(&id);
                self.taken_this_round += first.weight;
                self.renew_turn(id);
                return Some((first, used));
            } else {
                break;
            }
        }
        None
    }

    pub fn unpark(&mut self) {
        self.turns.extend(std::mem::take(&mut self.parked));
    }

    fn refuse_overdue(&mut self, now: Millis, id: LineId) {
        while self.lines[&id].is_first_overdue(now, self.is_surging) {
            let first = self.take_first(&id);
            self.refused.push(first.call);
        }
        self.renew_turn(id);
    }

    pub fn end_long_waits(&mut self, now: Millis, is_burst: bool) {
        self.unpark();
        for id in Vec::from_iter(self.turns.values().cloned()) {
            let line = self.lines.get_mut(&id).expect("a space with a turn has a line");
            let of_a_burst = |it: &&Waiting| is_burst && now - it.since >= BURST_WAIT;
            let excused = line.calls.range(line.usual..).take_while(of_a_burst).count();
            (line.usual, self.excess) = (line.usual + excused, self.excess - excused);
            if excused > 0 || line.is_first_overdue(now, self.is_surging) {
                self.refuse_overdue(now, id);
            }
        }
    }

    /// Of the excess calls.
    pub fn longest_wait(&self, now: Millis) -> Millis {
        self.lines
            .values()
            .filter_map(|line| Some(now - line.calls.get(line.usual)?.since))
            .max()
            .unwrap_or(0)
    }

    /// In any order.
    pub fn surging_spaces(&self) -> impl Iterator<Item = &Name> {
        self.lines
            .iter()
            .filter(|(_, line)| self.is_surging && line.usual < line.calls.len())
            .map(|it| &it.0.space)
    }

    /// True if some may have been left for the next round only for lack of room in this one.
    pub fn end_round(&mut self) -> bool {
        std::mem::take(&mut self.taken_this_round) >= ROUND_WEIGHT && !self.turns.is_empty()
    }
}
