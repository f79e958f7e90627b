//! A fair queue of calls: round robin by space, so one that floods waits behind itself.

use std::collections::VecDeque;

use tidewell_model::message::CallId;
use tidewell_model::request::Request;
use tidewell_model::{HashMap, Millis, Name, NodeId, SpaceHash};

use super::settings::SETTINGS;

#[derive(Debug)]
pub struct Arrival {
    pub from: NodeId,
    pub id: CallId,
    pub space: Name,
    pub request: Request,
    pub issued: Option<tidewell_model::message::Issued>,
}

#[derive(Debug)]
pub struct Waiting {
    pub call: Arrival,
    pub weight: usize,
    pub since: Millis,
    pub deadline: Millis,
}

#[derive(Debug, Default)]
struct SpaceQueue {
    calls: VecDeque<Waiting>,
    weight: usize,
}

#[derive(Debug, Default)]
pub struct Queue {
    lines: HashMap<Name, SpaceQueue>,
    /// Each space that has a line is in one of these two. Those that are parked wait for their shard.
    turns: VecDeque<Name>,
    parked: Vec<Name>,
    pub weight: usize,
    taken_this_turn: usize,
    taken_this_round: usize,
    pub refused: Vec<Waiting>,
}

impl Queue {
    /// Whether a call may go on at once.
    pub fn pass(&mut self, space: &Name, weight: usize) -> bool {
        let may_pass = self.turns.is_empty()
            && !self.lines.contains_key(space)
            && self.taken_this_round < SETTINGS.round_weight;
        self.taken_this_round += if may_pass { weight } else { 0 };
        may_pass
    }

    pub fn push(&mut self, waiting: Waiting) {
        let space = &waiting.call.space;
        // A space may hold no more than is still free, so there is always room for another.
        if self.weight + self.lines.get(space).map_or(0, |line| line.weight) >= SETTINGS.queue_weight {
            return self.refused.push(waiting);
        }
        let line = self.lines.entry(space.clone()).or_insert_with(|| {
            self.turns.push_back(space.clone());
            SpaceQueue::default()
        });
        line.weight += waiting.weight;
        self.weight += waiting.weight;
        line.calls.push_back(waiting);
    }

    /// The next in turn, if this round has room for it.
    pub fn pop(&mut self, now: Millis, is_congested: impl Fn(SpaceHash) -> bool) -> Option<Waiting> {
        while self.taken_this_round < SETTINGS.round_weight {
            if is_congested(self.turns.front()?.space_hash()) {
                self.parked.extend(self.turns.pop_front());
                continue;
            }
            let line = self.lines.get_mut(&self.turns[0]).expect("a space with a turn has a line");
            let first = line.calls.pop_front().expect("an empty line is removed");
            let taken = if now < first.deadline { first.weight } else { 0 };
            (line.weight, self.weight) = (line.weight - first.weight, self.weight - first.weight);
            self.taken_this_turn += taken;
            self.taken_this_round += taken;
            if line.calls.is_empty() {
                self.lines.remove(&first.call.space);
                (_, self.taken_this_turn) = (self.turns.pop_front(), 0);
            } else if self.taken_this_turn >= SETTINGS.turn_weight {
                self.turns.rotate_left(1);
                self.taken_this_turn = 0;
            }
            if taken > 0 {
                return Some(first);
            }
            self.refused.push(first);
        }
        None
    }

    pub fn unpark(&mut self) {
        self.turns.extend(self.parked.drain(..));
    }

    pub fn refuse_overdue(&mut self, now: Millis) {
        self.unpark();
        self.turns.retain(|space| {
            let line = self.lines.get_mut(space).expect("a space with a turn has a line");
            while let Some(first) = line.calls.pop_front_if(|first| now >= first.deadline) {
                (line.weight, self.weight) = (line.weight - first.weight, self.weight - first.weight);
                self.refused.push(first);
            }
            !line.calls.is_empty() || self.lines.remove(space).is_none()
        });
    }

    /// True if some were left for the next round only for lack of room in this one.
    pub fn end_round(&mut self) -> bool {
        std::mem::take(&mut self.taken_this_round) >= SETTINGS.round_weight && !self.turns.is_empty()
    }
}
