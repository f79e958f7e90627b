//! Tells an overload from its aftermath, in which the new requests would fit, and only repeats keep a lane or a space full.
//!
//! In an overload the oldest repeat is the first of the excess, so that each gets in. Afterwards that would only turn every new request into
//! one more repeat. So new ones then go first, and the repeats get all that they leave, which ends their backlog as soon.

use tidewell_model::Millis;

/// It begins when the new requests are the first part of all that are admitted, and ends when they are the second.
const NEW_ONES_FIT: [f32; 2] = [0.9, 0.98];
/// That is judged over so much time, and at least so many admissions.
const SPAN: f32 = 250.0;
const FEWEST: f32 = 64.0;

#[derive(Debug, Default)]
pub struct Aftermath {
    new_requests: f32,
    admitted: f32,
    admitted_at: Millis,
    is_on: bool,
}

impl Aftermath {
    pub fn on_new_request(&mut self) {
        self.new_requests += 1.0;
        self.is_on &= self.new_requests < NEW_ONES_FIT[1] * self.admitted;
    }

    pub fn on_admitted(&mut self, now: Millis) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.admitted_at, now));
        let kept = (-(passed as f32) / SPAN).exp().max((FEWEST / self.admitted).min(1.0));
        (self.new_requests, self.admitted) = (kept * self.new_requests, kept * self.admitted + 1.0);
        self.is_on |= self.new_requests + 1.0 < NEW_ONES_FIT[0] * self.admitted;
    }

    /// Of a request that has one `by_age`. In the aftermath a repeat's is under 2, and a new one has `of_new_ones`.
    pub fn advantage(&self, is_repeat: bool, by_age: f32, of_new_ones: f32) -> f32 {
        match (self.is_on, is_repeat) {
            (false, _) => by_age,
            (true, true) => 2.0 - 1.0 / by_age,
            (true, false) => of_new_ones,
        }
    }
}
