//! How long refused requests have been trying, so that the oldest get in first.
//!
//! Places that go to whoever asks next go to the clients that ask most often. A line would be fair, but a
//! refused client is not there when its turn comes, and may never return. So a request's limit grows with the
//! time since its first refusal. Nothing is kept free for it, and once it is the oldest its next try succeeds.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Millis, SpaceHash};

/// The wait that doubles a request's limit.
const DOUBLING: Millis = 10_000;
/// A request that stays away for this long starts anew.
const ABSENCE: Millis = 30_000;
/// A request can have any place in one row. Together they take 3 MiB.
const ROWS: usize = 1 << 15;
const PLACES_IN_A_ROW: usize = 8;

/// Names a request across its tries. Those of a user's that have no key count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestTag(u64);

impl RequestTag {
    /// A bit that is in neither its row nor its tag.
    const HAS_KEY: u64 = 1 << 31;

    pub fn new(space: SpaceHash, user: &str, key: Option<&str>) -> Self {
        let of_user = xxh3_64_with_seed(user.as_bytes(), space);
        let of_key = |key: &str| xxh3_64_with_seed(key.as_bytes(), of_user) | Self::HAS_KEY;
        Self(key.map_or(of_user & !Self::HAS_KEY, of_key))
    }

    fn row(self) -> usize {
        self.0 as usize % ROWS
    }

    /// A free place has 0.
    fn tag(self) -> u32 {
        (self.0 >> 32) as u32 | 1
    }
}

/// A ticket's tag, and the low bits of the times of its first and last refusal. Plain zeros take no memory until they are used.
type Place = [u32; 3];

fn since(time: u32, now: Millis) -> Millis {
    // The threads of a gateway may bring their times a little out of order.
    ((now as u32).wrapping_sub(time) as i32).max(0) as Millis
}

#[derive(Debug, Default)]
pub struct Seniority {
    /// There are none while nothing is refused.
    rows: Vec<[Place; PLACES_IN_A_ROW]>,
    refused_at: Millis,
}

impl Seniority {
    fn waited(&self, ticket: RequestTag, now: Millis) -> Option<Millis> {
        let own = self.rows.get(ticket.row()).into_iter().flatten().find(|[tag, ..]| *tag == ticket.tag());
        own.filter(|[.., last]| since(*last, now) < ABSENCE).map(|[_, first, _]| since(*first, now))
    }

    pub fn has_any(&self) -> bool {
        !self.rows.is_empty()
    }

    /// How long it has been trying, if this very request has been refused before.
    pub fn age_of_repeat(&self, ticket: RequestTag, now: Millis) -> Option<Millis> {
        self.waited(ticket, now).filter(|_| ticket.0 & RequestTag::HAS_KEY != 0)
    }

    /// What to multiply the request's limit by.
    pub fn advantage(&self, ticket: RequestTag, now: Millis) -> f32 {
        1.0 + self.waited(ticket, now).unwrap_or(0) as f32 / DOUBLING as f32
    }

    pub fn on_refusal(&mut self, ticket: RequestTag, now: Millis) {
        self.note(ticket, now, 0);
    }

    /// For one that is at least of this `age`. A newcomer always gets a place: that of the request which has been away longest,
    /// less the time that it has been trying.
    pub fn note(&mut self, ticket: RequestTag, now: Millis, age: Millis) {
        self.tick(now);
        if self.rows.is_empty() {
            self.rows = vec![[[0; 3]; PLACES_IN_A_ROW]; ROWS];
        }
        self.refused_at = now;
        let first = now.wrapping_sub(self.waited(ticket, now).unwrap_or(0).max(age));
        let claim = |&&mut [tag, first, last]: &&mut Place| match since(last, now) {
            _ if tag == ticket.tag() => 0,
            away if tag == 0 || away >= ABSENCE => 1,
            away => 2 + ABSENCE - away + Millis::from(last.wrapping_sub(first)).min(ABSENCE),
        };
        let place = self.rows[ticket.row()].iter_mut().min_by_key(claim).expect("a row has places");
        *place = [ticket.tag(), first as u32, now as u32];
    }

    pub fn on_success(&mut self, ticket: RequestTag) {
        let places = self.rows.get_mut(ticket.row()).into_iter().flatten();
        places.filter(|[tag, ..]| *tag == ticket.tag()).for_each(|place| *place = [0; 3]);
    }

    pub fn tick(&mut self, now: Millis) {
        if now >= self.refused_at + ABSENCE {
            self.rows = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_gains_standing_amid_a_flood_that_never_returns_and_loses_it_by_success_or_absence() {
        let mut seniority = Seniority::default();
        let [patient, absent] = ["patient", "absent"].map(|key| RequestTag::new(0, "user", Some(key)));
        for now in 0..=60_000 {
            (0..20).for_each(|n| seniority.on_refusal(RequestTag::new(20 * now + n, "flood", None), now));
            if now >= 20_500 && now % 5_000 == 500 {
                [patient, absent].into_iter().for_each(|ticket| seniority.on_refusal(ticket, now));
            }
        }
        assert_eq!([patient, absent].map(|it| seniority.advantage(it, 60_500)), [5.0; 2]);
        seniority.on_success(patient);
        assert_eq!(seniority.advantage(patient, 60_500), 1.0);
        assert_eq!(seniority.advantage(absent, 55_500 + ABSENCE), 1.0);
        seniority.tick(60_000 + ABSENCE);
        assert!(seniority.rows.is_empty());
    }
}
