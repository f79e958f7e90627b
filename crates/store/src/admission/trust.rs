//! By what factor a space may exceed its usual rate, and still count as usual.
//!
//! It falls where usual work alone is too much: all tenants grow at once, or the machine has slowed down.

const MOST: f32 = 1.5;
/// It falls below this only once so many reviews have found usual work too much. A lane that is slow for less catches up.
const LEAST_AT_FIRST: f32 = 1.1;
const PATIENCE: u32 = 40;
const LONG_DELAY: f32 = 50.0;
/// Excess work that gets more than this part of the lane shows that usual work fits.
const LEAST_SLACK: f32 = 0.12;
/// At each review: for each long delay beyond the first, for none at all, and for a whole lane of slack.
const FALL: f32 = 0.02;
const RISE: f32 = 0.005;
const RISE_BY_SLACK: f32 = 0.05;
/// In reviews. What a lane has learned in the midst of a cold start does not count yet.
const ESTABLISHED: i32 = 50;

#[derive(Debug, Default)]
pub struct Trust {
    lost: f32,
    falls: u32,
    backlog: u64,
    /// The CPU time that has lately been admitted.
    excess: f32,
    all: f32,
    /// It rises with each review that finds usual work, and falls faster with the others.
    standing: i32,
}

impl Trust {
    pub fn factor(&self) -> f32 {
        MOST - self.lost
    }

    pub fn has_usual_work(&self) -> bool {
        self.standing >= ESTABLISHED
    }

    pub fn on_admitted(&mut self, cost: super::Micros, is_usual: bool) {
        self.all += cost as f32;
        self.excess += if is_usual { 0.0 } else { cost as f32 };
    }

    /// Accepted work waits for `delay`. A backlog that shrinks was left by a pause, and needs no limit.
    pub fn review(&mut self, delay: f32, backlog: u64) {
        let shrinks = backlog < std::mem::replace(&mut self.backlog, backlog);
        let (slack, lateness) = (self.excess / self.all.max(1.0) - LEAST_SLACK, delay / LONG_DELAY - 1.0);
        let has_some = self.all - self.excess > LEAST_SLACK * self.all.max(1.0);
        self.standing = (self.standing + if has_some { 1 } else { -3 }).clamp(0, 2 * ESTABLISHED);
        (self.excess, self.all) = (0.75 * self.excess, 0.75 * self.all);
        let step = match lateness > 0.0 {
            true if shrinks || slack > 0.0 => 0.0,
            true => FALL * lateness.min(3.0),
            false => RISE * lateness - RISE_BY_SLACK * slack.max(0.0),
        };
        let has_recovered = lateness <= 0.0 && self.factor() > LEAST_AT_FIRST;
        self.falls = if has_recovered { 0 } else { PATIENCE.min(self.falls + u32::from(step > 0.0)) };
        let least = if self.falls < PATIENCE { LEAST_AT_FIRST } else { 0.0 };
        self.lost = (self.lost + step).clamp(0.0, MOST - least);
    }
}
