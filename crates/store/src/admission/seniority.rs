//! How long refused requests have been trying, so that the oldest get in first.
//!
//! Places that go to whoever asks next go to the clients that ask most often. A line would be fair, but a
//! refused client is not there when its turn comes, and may never return. So a request's limit grows with the
//! time since its first refusal. Nothing is kept free for it, and once it is the oldest its next try succeeds.

use tidewell_model::{HashMap, Millis, SpaceHash, Text};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The wait that doubles a request's limit.
const DOUBLING: Millis = 10_000;
/// A request that stays away for this long starts anew.
const ABSENCE: Millis = 30_000;
/// Further requests get a place when they find one free.
const PLACES: usize = 14_000;
const SWEEP_EVERY: Millis = 1_000;

/// Names a request across its tries. Those of a user's that have no key count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(u64);

impl Ticket {
    pub fn new(space: SpaceHash, user: &Text, key: Option<&Text>) -> Self {
        let of_user = xxh3_64_with_seed(user.as_bytes(), space);
        Self(key.map_or(of_user, |key| xxh3_64_with_seed(key.as_bytes(), of_user)))
    }
}

#[derive(Debug)]
struct Refusals {
    first_at: Millis,
    last_at: Millis,
}

#[derive(Debug, Default)]
pub struct Seniority {
    refused: HashMap<Ticket, Refusals>,
    sweep_at: Millis,
}

impl Seniority {
    /// What to multiply the request's limit by.
    pub fn advantage(&self, ticket: Ticket, now: Millis) -> f32 {
        let waited = self.refused.get(&ticket).map_or(0, |refusals| now.saturating_sub(refusals.first_at));
        1.0 + waited as f32 / DOUBLING as f32
    }

    pub fn on_refusal(&mut self, ticket: Ticket, now: Millis) {
        if let Some(refusals) = self.refused.get_mut(&ticket) {
            refusals.last_at = now;
        } else if self.refused.len() < PLACES {
            self.refused.insert(ticket, Refusals { first_at: now, last_at: now });
        }
    }

    pub fn on_success(&mut self, ticket: Ticket) {
        self.refused.remove(&ticket);
    }

    pub fn tick(&mut self, now: Millis) {
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_EVERY;
            self.refused.retain(|_, refusals| now < refusals.last_at + ABSENCE);
            self.refused.shrink_to(2 * self.refused.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_that_never_returns_is_bounded_and_forgotten_and_displaces_nobody() {
        let (mut seniority, patient) = (Seniority::default(), Ticket(u64::MAX));
        seniority.on_refusal(patient, 0);
        (0..10 * PLACES as u64).for_each(|number| seniority.on_refusal(Ticket(number), 1));
        assert_eq!(seniority.refused.len(), PLACES);
        seniority.on_refusal(patient, ABSENCE - 1);
        seniority.tick(4 * DOUBLING);
        assert_eq!((seniority.refused.len(), seniority.advantage(patient, 4 * DOUBLING)), (1, 5.0));
        seniority.on_success(patient);
        assert_eq!(seniority.advantage(patient, 4 * DOUBLING), 1.0);
    }
}
