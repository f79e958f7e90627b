//! How often the interpreter has called each function of a module, or gone round a loop in it. One count stands for
//! about 100 ns.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use tidewell_model::HashMap;

use crate::abi::HEAT_ENTRIES;

/// A small module that is compiled needs a machine of its own, which a shorter run would not pay for.
const LEAST_FOR_A_SMALL_MODULE: u64 = 1_000;
const LEAST_FOR_A_RESIDENT: u64 = 20;
/// So much within a `WINDOW` is hot.
const ENOUGH: u64 = 200_000;
/// Some code cannot be compiled, and stays hot. Each attempt in vain doubles what the next one takes.
const MOST_DOUBLINGS: u32 = 4;
const WINDOW: Duration = Duration::from_secs(60);
/// What has run less often is left as it is.
pub const LEAST_TIMES: u64 = 8;
const MOST_FUNCTIONS: usize = 4 * HEAT_ENTRIES;

pub fn is_worth_noting(counts: impl Iterator<Item = [u32; 2]>, is_resident: bool) -> bool {
    let least = if is_resident { LEAST_FOR_A_RESIDENT } else { LEAST_FOR_A_SMALL_MODULE };
    counts.map(|[_, count]| u64::from(count)).sum::<u64>() >= least
}

pub struct Heat {
    by_address: HashMap<u32, u64>,
    total: u64,
    since: Instant,
    doublings: u32,
}

impl Default for Heat {
    fn default() -> Self {
        Self { by_address: HashMap::default(), total: 0, since: Instant::now(), doublings: 0 }
    }
}

impl Heat {
    pub fn add(&mut self, counts: impl Iterator<Item = [u32; 2]>) -> &mut Self {
        if self.since.elapsed() > WINDOW {
            *self = Self { doublings: self.doublings, ..Self::default() };
        }
        for [address, count] in counts {
            if self.by_address.len() < MOST_FUNCTIONS || self.by_address.contains_key(&address) {
                *self.by_address.entry(address).or_default() += u64::from(count);
                self.total += u64::from(count);
            }
        }
        self
    }

    pub fn is_enough(&self) -> bool {
        self.total >= ENOUGH << self.doublings
    }

    /// The addresses with at least that count, hottest first.
    pub fn take(&mut self, least: u64) -> Vec<u32> {
        let mut hot = Vec::from_iter(self.by_address.drain().filter(|it| it.1 >= least));
        hot.sort_by_key(|&(address, count)| (Reverse(count), address));
        hot.into_iter().map(|it| it.0).collect()
    }

    pub fn start_again(&mut self, has_compiled: bool) {
        let doublings = if has_compiled { 0 } else { MOST_DOUBLINGS.min(self.doublings + 1) };
        *self = Self { doublings, ..Self::default() };
    }
}
