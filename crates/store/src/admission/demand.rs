//! Whether clients ask more of a lane than they did in calm times.
//!
//! If not, a queue means that the lane has slowed down, or is nearly full. There is then no surge to guard anybody from.

use tidewell_model::Millis;

use super::Micros;

/// The means are over about these times, and the second only over calm time.
const LATELY: f32 = 500.0;
const USUALLY: f32 = 5_000.0;
/// By what factor chance may raise the weight of all calls, and the cost of those that wait over that of all.
const MORE: f32 = 1.15;
const DEARER: f32 = 2.0;

#[derive(Debug, Default)]
pub struct Demand {
    /// Since the last review.
    weight: usize,
    reviewed_at: Millis,
    /// Weights for each millisecond.
    lately: f32,
    usually: f32,
    mean_cost: f32,
}

impl Demand {
    pub fn on_call(&mut self, weight: usize, cost: Micros) {
        self.weight += weight;
        self.mean_cost += (cost as f32 - self.mean_cost) / 64.0;
    }

    pub fn review(&mut self, now: Millis, is_calm: bool) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.reviewed_at, now)) as f32;
        let weight = std::mem::take(&mut self.weight) as f32;
        let mean = |old: f32, span: f32| (old * span + weight) / (span + passed);
        self.lately = mean(self.lately, LATELY);
        if is_calm {
            self.usually = mean(self.usually, USUALLY);
        }
    }

    pub fn has_risen(&self, cost_of_waiting_calls: Micros) -> bool {
        self.lately > MORE * self.usually || cost_of_waiting_calls as f32 > DEARER * self.mean_cost
    }
}
