//! The random choices of a run.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Kind, Op, Spaces};

pub(super) const ZIPF: f64 = 0.99;

/// How operations spread over the places, of which each space has `per_space`.
#[derive(Clone, Copy, Debug)]
pub struct Skew {
    pub per_space: u32,
    /// Zipf's exponent; 0 is uniform.
    pub exponent: f64,
    /// Whether other spaces become the popular ones each minute.
    pub rotates: bool,
}

impl Skew {
    pub(super) fn uniform(per_space: u32) -> Self {
        Self { per_space, exponent: 0.0, rotates: false }
    }
}

pub struct Draw {
    pub rng: ChaCha8Rng,
    /// When the next operation is due, counted over all stages of the run.
    pub clock: Duration,
    seed: u64,
    drawn: u32,
    spaces: Spaces,
    skew: Skew,
    ranks: WeightedIndex<f64>,
}

impl Draw {
    pub fn new(seed: u64, spaces: &Spaces, skew: Skew) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            clock: Duration::ZERO,
            seed,
            drawn: 0,
            spaces: spaces.clone(),
            skew,
            ranks: own_ranks(spaces, skew, 1.0).0,
        }
    }

    /// Keeps each space under its cap at this total rate, or as near as even shares come. Returns
    /// the part of the rate that falls to this share's spaces.
    pub fn set_rate(&mut self, events_per_second: f64) -> f64 {
        let largest_share = self.spaces.rate_cap.map_or(1.0, |cap| cap / events_per_second);
        let (ranks, part) = own_ranks(&self.spaces, self.skew, largest_share);
        self.ranks = ranks;
        part * events_per_second
    }

    /// An operation at a place drawn by popularity, with no subject or effects yet.
    pub(super) fn op(&mut self, kind: Kind) -> Op {
        let count = self.spaces.count;
        let minute = if self.skew.rotates { self.clock.as_secs() / 60 } else { 0 };
        let shift = xxh3_64_with_seed(&minute.to_le_bytes(), self.seed) as u32 % count;
        let rank = self.rng.sample(&self.ranks) as u32;
        self.drawn += 1;
        Op {
            kind,
            number: self.drawn,
            due_ms: 0,
            space: (rank + shift) % count,
            program: rank / count,
            token: self.rng.random(),
            subject: 0,
            targets: [None; 2],
            probed: false,
        }
    }

    /// Another space, among this one's partners.
    pub(super) fn partner(&mut self, space: u32) -> u32 {
        (space + self.rng.random_range(1..=self.spaces.partners)) % self.spaces.count
    }
}

/// Every share has one in `shares` of all ranks. Also returns the part of the whole that these weigh.
fn own_ranks(spaces: &Spaces, skew: Skew, largest_share: f64) -> (WeightedIndex<f64>, f64) {
    let all = weights(spaces.count * spaces.shares, skew, largest_share);
    let own = all.iter().skip(spaces.share as usize).step_by(spaces.shares as usize);
    let part = own.clone().sum::<f64>() / all.iter().sum::<f64>();
    (WeightedIndex::new(own).expect("there is a place, and all weights are positive"), part)
}

/// The weight of each rank, with no space above `largest_share`. Ranks are dealt to spaces in turn.
fn weights(spaces: u32, skew: Skew, largest_share: f64) -> Vec<f64> {
    let spaces = spaces as usize;
    let zipf = |rank: usize| ((rank + 1) as f64).powf(-skew.exponent);
    let all = 0..spaces * skew.per_space as usize;
    let totals: Vec<f64> =
        (0..spaces).map(|space| all.clone().skip(space).step_by(spaces).map(zipf).sum()).collect();

    // The totals fall, so the spaces above the ceiling are the first ones.
    let mut uncapped: f64 = totals.iter().sum();
    let mut ceiling = totals[spaces - 1];
    for (capped, total) in totals.iter().enumerate() {
        let level = largest_share.min(1.0) * uncapped / (1.0 - capped as f64 * largest_share.min(1.0));
        if *total <= level {
            ceiling = level;
            break;
        }
        uncapped -= total;
    }
    all.map(|rank| zipf(rank) * (ceiling / totals[rank % spaces]).min(1.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::workload::Shape;

    const DRAWS: u32 = 100_000;

    fn draw(space_rate: Option<f64>) -> Draw {
        let spaces = Spaces::new("test", 1_000, &Shape { space_rate, ..Shape::scaled(1.0) }, ());
        Draw::new(7, &spaces, Skew { per_space: 1, exponent: ZIPF, rotates: true })
    }

    /// The most popular space and its share.
    fn busiest(draw: &mut Draw) -> (usize, f64) {
        let mut counts = [0u32; 1_000];
        (0..DRAWS).for_each(|_| counts[draw.op(Kind::Event).space as usize] += 1);
        let (space, count) = counts.into_iter().enumerate().max_by_key(|(_, count)| *count).unwrap();
        (space, f64::from(count) / f64::from(DRAWS))
    }

    #[test]
    fn popularity_follows_zipf_and_moves_each_minute() {
        let mut draw = draw(None);
        let (first, share) = busiest(&mut draw);
        assert!((0.12..0.14).contains(&share), "{share}");
        draw.clock = Duration::from_secs(59);
        assert_eq!(busiest(&mut draw).0, first);
        draw.clock = Duration::from_secs(60);
        assert_ne!(busiest(&mut draw).0, first);
    }

    #[test]
    fn shares_deal_out_one_ranking() {
        let shares = (0..10).map(|share| {
            let spaces = Spaces::new("test", 100, &Shape { share, shares: 10, ..Shape::scaled(1.0) }, ());
            let mut draw = Draw::new(7, &spaces, Skew { per_space: 1, exponent: ZIPF, rotates: false });
            (draw.set_rate(1_000.0), busiest(&mut draw).1)
        });
        let shares: Vec<_> = shares.collect();
        assert!((shares.iter().map(|(rate, _)| rate).sum::<f64>() - 1_000.0).abs() < 1e-6);
        let (rate, busiest) = shares[0];
        assert!((120.0..140.0).contains(&(rate * busiest)), "as popular as the first of 1,000");
    }

    #[test]
    fn a_cap_bounds_the_busiest_space() {
        let mut draw = draw(Some(100.0));
        draw.set_rate(5_000.0);
        assert!((0.019..0.022).contains(&busiest(&mut draw).1));
        draw.set_rate(1e9);
        assert!(busiest(&mut draw).1 < 0.002, "an impossible cap gives even shares");
    }
}
