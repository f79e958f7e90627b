//! What a lane pays for the spaces that it opens. Its rounds otherwise take no time.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_model::Millis;
use tidewell_node::cores::vitals::INTERVAL;

#[derive(Default)]
pub struct ColdSpaces {
    opened: u64,
    /// When each of the recent rounds that opened some ends, and how long it takes.
    rounds: VecDeque<(Duration, Duration)>,
}

impl ColdSpaces {
    /// After a round, with the count of all that the lane has opened. Gives the cost of the new ones.
    pub fn charge(&mut self, at: Duration, opened: u64, each: Duration) -> Duration {
        let cost = each * (opened - std::mem::replace(&mut self.opened, opened)) as u32;
        self.rounds.retain(|&(end, _)| at < end + INTERVAL);
        self.rounds.extend((!cost.is_zero()).then_some((at + cost, cost)));
        cost
    }

    /// The lane has no further round before this.
    pub fn done_at(&self) -> Duration {
        self.rounds.back().map_or(Duration::ZERO, |&(end, _)| end)
    }

    pub fn busy_share(&self) -> f32 {
        self.rounds.iter().map(|&(_, cost)| cost).sum::<Duration>().div_duration_f32(INTERVAL)
    }

    /// The longest that a round has lately taken.
    pub fn delay(&self) -> Millis {
        self.rounds.iter().map(|(_, cost)| cost.as_millis() as Millis).max().unwrap_or(0)
    }
}
