//! How busy a shard is, and where its load lies.

use tidewell_model::{Millis, SpaceHash};

const WINDOW: Millis = 2_000;
const SAMPLES: usize = 512;
/// One request in this many is sampled, so that the samples span more than one batch.
const SAMPLE_EVERY: u64 = 7;

#[derive(Debug)]
pub struct Meter {
    requests: u64,
    window_start: (Millis, u64),
    rate: u64,
    /// A ring of recent requests' hashes.
    samples: Vec<SpaceHash>,
}

impl Meter {
    pub fn new(now: Millis) -> Self {
        Self { requests: 0, window_start: (now, 0), rate: 0, samples: Vec::new() }
    }

    pub fn count(&mut self, hash: SpaceHash) {
        if self.requests.is_multiple_of(SAMPLE_EVERY) {
            match self.samples.get_mut((self.requests / SAMPLE_EVERY) as usize % SAMPLES) {
                Some(sample) => *sample = hash,
                None => self.samples.push(hash),
            }
        }
        self.requests += 1;
    }

    pub fn tick(&mut self, now: Millis) {
        let (since, requests_then) = self.window_start;
        if now >= since + WINDOW {
            self.rate = (self.requests - requests_then) * 1_000 / (now - since);
            self.window_start = (now, self.requests);
        }
    }

    pub fn rate(&self) -> u64 {
        self.rate
    }

    /// The hash that divides the samples most evenly, with some on each side.
    pub fn median_split(&self) -> Option<SpaceHash> {
        let mut sorted = self.samples.clone();
        sorted.sort_unstable();
        let boundaries = (1..sorted.len()).filter(|&at| sorted[at - 1] < sorted[at]);
        boundaries.min_by_key(|at| at.abs_diff(sorted.len() / 2)).map(|at| sorted[at])
    }
}
