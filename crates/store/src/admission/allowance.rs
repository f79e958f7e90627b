//! The time that one kind of background work may take.
//!
//! Its costs are only estimated. So it is given what it has lately been charged, and whatever of the lane is unused besides.
//! The lane's real time thus has the last word, however wrong the estimates are.

use tidewell_model::Millis;

use super::Micros;

const LEAST_SHARE: f32 = 0.08;
/// Estimates may be too high, and executors elsewhere.
const MOST_SHARE: f32 = 4.0;
/// Shares are means over about this time.
pub const SPAN: f32 = 60.0;
/// Time that is not used is kept this long.
pub const KEPT_FOR: Millis = 15;
/// What a space may overdraw, so that its timers go in batches.
const LEAST_PORTION: Micros = 1_500;

#[derive(Debug, Default)]
pub struct Allowance {
    /// Of the lane's time.
    charged: f32,
    /// In microseconds.
    balance: f32,
    /// For the work that clients' events have asked for, which keeps up with them.
    earned: Micros,
}

impl Allowance {
    /// It gets at least the share `least`, and no more if there is no `unused` one.
    pub fn renew(&mut self, passed: Millis, unused: Option<f32>, least: f32) {
        self.charged *= SPAN / (SPAN + passed as f32);
        let share = unused.map_or(0.0, |unused| self.charged + unused);
        let per_ms = 1e3 * share.max(least).clamp(LEAST_SHARE, MOST_SHARE);
        self.balance =
            (self.balance + per_ms * passed as f32).min(per_ms * KEPT_FOR.max(passed.min(50)) as f32);
    }

    pub fn earn(&mut self, cost: Micros) {
        self.earned = (self.earned + cost).min(1_000 * KEPT_FOR);
    }

    pub fn left(&self) -> Micros {
        self.earned + if self.balance > 0.0 { LEAST_PORTION.max(self.balance as Micros) } else { 0 }
    }

    pub fn spend(&mut self, cost: Micros) {
        let unearned = cost.saturating_sub(self.earned) as f32;
        self.earned = self.earned.saturating_sub(cost);
        // One slow handler must not hold up all timers. Its runs take turns with others anyway.
        // What is forgiven must not count as charged, or it would be granted next.
        let charged = unearned.min(self.balance + 1e3 * KEPT_FOR as f32);
        self.balance -= charged;
        self.charged += charged / (1e3 * SPAN);
    }
}
