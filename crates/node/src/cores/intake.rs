//! Clients' posts and writes that wait because the store's thread or its log is behind.
//!
//! A round takes in only so much new work, so that Raft, waves and deliveries are never kept waiting
//! by it. What is left is served a space at a time, so one that floods the shard waits behind itself.
//! A burst may wait for seconds. Once many have been waiting for long, they are refused early instead.

use std::collections::VecDeque;

use tidewell_model::request::Request;
use tidewell_model::time::TICK;
use tidewell_model::{HashMap, Message, Millis, Name, NodeId};

use super::bulk::weight_of;

const WEIGHT_PER_ROUND: usize = 128;
const MAX_WEIGHT: usize = 32_768;
const BURST_WAIT: Millis = 2_000;
const STANDING_WAIT: Millis = 100;
const STANDING_AFTER: Millis = 3_000;
const CROWD: usize = 128;

pub(super) struct Arrival {
    pub from: NodeId,
    pub message: Message,
    space: Name,
    weight: usize,
    at: Millis,
}

impl Arrival {
    /// Gives the message back unless it is new work. All else finishes work that was already accepted.
    #[expect(clippy::result_large_err, reason = "both sides hold the message")]
    pub fn of(from: NodeId, message: Message, at: Millis) -> Result<Self, Message> {
        match &message {
            Message::Call {
                space, request: request @ (Request::Post { .. } | Request::Commit(_)), ..
            } => Ok(Self { from, space: space.clone(), weight: weight_of(request), message, at }),
            _ => Err(message),
        }
    }
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Arrival>,
    weight: usize,
}

#[derive(Default)]
pub(super) struct Intake {
    lines: HashMap<Name, Line>,
    /// Each space that has a line, once.
    turns: VecDeque<Name>,
    count: usize,
    weight: usize,
    taken_this_round: usize,
    last_empty_at: Millis,
    sweep_at: Millis,
    /// For the owner to answer.
    pub refused: Vec<Arrival>,
}

impl Intake {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// True if some were left for the next round only for lack of room in this one.
    pub fn end_round(&mut self) -> bool {
        std::mem::take(&mut self.taken_this_round) >= WEIGHT_PER_ROUND && self.count > 0
    }

    /// Gives the arrival back if it may go on at once.
    pub fn offer(&mut self, arrival: Arrival, is_congested: bool) -> Option<Arrival> {
        if self.count == 0 {
            self.last_empty_at = arrival.at;
            if !is_congested && self.taken_this_round < WEIGHT_PER_ROUND {
                self.taken_this_round += arrival.weight;
                return Some(arrival);
            }
        }
        // A space may hold no more than is still free, so there is always room for another.
        if self.weight + self.lines.get(&arrival.space).map_or(0, |line| line.weight) >= MAX_WEIGHT {
            self.refused.push(arrival);
            return None;
        }
        let line = self.lines.entry(arrival.space.clone()).or_default();
        if line.waiting.is_empty() {
            self.turns.push_back(arrival.space.clone());
        }
        line.weight += arrival.weight;
        (self.count, self.weight) = (self.count + 1, self.weight + arrival.weight);
        line.waiting.push_back(arrival);
        None
    }

    /// The next to go on, if this round has room for it.
    pub fn next(&mut self) -> Option<Arrival> {
        let arrival = (self.taken_this_round < WEIGHT_PER_ROUND).then(|| self.pop())??;
        self.taken_this_round += arrival.weight;
        Some(arrival)
    }

    /// The first of the space whose turn it is.
    pub fn pop(&mut self) -> Option<Arrival> {
        let space = self.turns.pop_front()?;
        let arrival = self.take_first(&space, Millis::MAX);
        self.turns.extend(self.lines.contains_key(&space).then_some(space));
        arrival
    }

    pub fn refuse_overdue(&mut self, now: Millis) {
        if self.count == 0 || now < self.sweep_at {
            return;
        }
        self.sweep_at = now + TICK.as_millis() as Millis;
        let is_standing = self.count >= CROWD && now >= self.last_empty_at + STANDING_AFTER;
        let oldest_kept = now.saturating_sub(if is_standing { STANDING_WAIT } else { BURST_WAIT });
        for space in std::mem::take(&mut self.turns) {
            while let Some(overdue) = self.take_first(&space, oldest_kept) {
                self.refused.push(overdue);
            }
            self.turns.extend(self.lines.contains_key(&space).then_some(space));
        }
    }

    fn take_first(&mut self, space: &Name, before: Millis) -> Option<Arrival> {
        let line = self.lines.get_mut(space)?;
        let arrival = line.waiting.pop_front_if(|first| first.at < before)?;
        line.weight -= arrival.weight;
        (self.count, self.weight) = (self.count - 1, self.weight - arrival.weight);
        if line.waiting.is_empty() {
            self.lines.remove(space);
        }
        Some(arrival)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn arrival(space: &str, weight: usize, at: Millis) -> Arrival {
        Arrival { from: NodeId(1), message: Message::Probe, space: Name::new(space).unwrap(), weight, at }
    }

    /// Rounds of 10 ms, each with one call of a quiet space and `flood(now)` of another. Gives the
    /// longest waits of each one's admitted calls in the last second, and when the first was refused.
    fn play(flood: impl Fn(Millis) -> usize) -> ([Millis; 2], Option<Millis>) {
        let (mut intake, mut waits, mut first_refusal) = (Intake::default(), [0; 2], None);
        for now in (0..10_000).step_by(10) {
            intake.end_round();
            let spaces = std::iter::repeat_n("flood", flood(now)).chain(["quiet"]);
            let mut taken: Vec<_> =
                spaces.filter_map(|space| intake.offer(arrival(space, 1, now), false)).collect();
            intake.refuse_overdue(now);
            taken.extend(std::iter::from_fn(|| intake.next()));
            assert!(taken.len() <= WEIGHT_PER_ROUND);
            for arrival in taken.iter().filter(|_| now >= 9_000) {
                let longest = &mut waits[usize::from(arrival.space.as_str() == "flood")];
                *longest = (now - arrival.at).max(*longest);
            }
            for refused in intake.refused.drain(..) {
                assert_eq!(refused.space.as_str(), "flood");
                first_refusal.get_or_insert(now);
            }
        }
        (waits, first_refusal)
    }

    #[test]
    fn a_lasting_flood_is_refused_and_its_neighbour_does_not_wait() {
        assert_eq!(play(|_| WEIGHT_PER_ROUND * 5 / 4), ([0, STANDING_WAIT], Some(STANDING_AFTER)));
    }

    #[test]
    fn a_burst_is_not_refused() {
        assert_eq!(play(|now| if now == 5_000 { 8_000 } else { 10 }), ([0, 0], None));
    }

    #[test]
    fn what_waits_for_a_stalled_log_is_bounded_in_size_and_time() {
        let mut intake = Intake::default();
        for space in ["large"; 100].into_iter().chain(["small"]) {
            assert!(intake.offer(arrival(space, 1_024, 0), true).is_none());
        }
        assert_eq!((intake.count, intake.lines.len(), intake.refused.len()), (17, 2, 84));
        intake.refuse_overdue(BURST_WAIT + 1);
        assert_eq!((intake.weight, intake.turns.len(), intake.refused.len()), (0, 0, 101));
    }
}
