//! How often the interpreter has called each function of a module, or gone round a loop in it. One count stands for
//! about 100 ns, and so does compiling one byte of a text.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewell_model::HashMap;

use super::Order;
use crate::abi::HEAT_ENTRIES;

/// A small module that is compiled needs a machine of its own, which a shorter run would not pay for.
const LEAST_FOR_A_SMALL_MODULE: u64 = 1_000;
const LEAST_FOR_A_RESIDENT: u64 = 20;
/// So much within a `WINDOW` is hot.
const ENOUGH: u64 = 200_000;
/// Some code cannot be compiled, and stays hot. Each attempt in vain doubles what the next one takes.
const MOST_DOUBLINGS: u32 = 4;
/// After a failure, which may have taken the worker all its time.
const DOUBLINGS_AFTER_FAILURE: u32 = 11;
const WINDOW: Duration = Duration::from_secs(60);
/// What has run less often is left as it is.
pub const LEAST_TIMES: u64 = 8;
const MOST_TEXTS: usize = 64;
const MOST_FUNCTIONS: usize = 4 * HEAT_ENTRIES;

pub fn is_worth_noting(counts: impl Iterator<Item = [u32; 2]>, texts: &[Bytes], is_resident: bool) -> bool {
    let least = if is_resident { LEAST_FOR_A_RESIDENT } else { LEAST_FOR_A_SMALL_MODULE };
    counts.map(|[_, count]| u64::from(count)).chain(texts.iter().map(|it| it.len() as u64)).sum::<u64>()
        >= least
}

pub struct Heat {
    by_address: HashMap<u32, u64>,
    /// How many runs have made code from each.
    by_text: HashMap<Bytes, u64>,
    total: u64,
    since: Instant,
    doublings: u32,
}

impl Default for Heat {
    fn default() -> Self {
        Self {
            by_address: HashMap::default(),
            by_text: HashMap::default(),
            total: 0,
            since: Instant::now(),
            doublings: 0,
        }
    }
}

impl Heat {
    pub fn add(&mut self, counts: impl Iterator<Item = [u32; 2]>, texts: &[Bytes]) -> &mut Self {
        if self.since.elapsed() > WINDOW {
            *self = Self { doublings: self.doublings, ..Self::default() };
        }
        for [address, count] in counts {
            if self.by_address.len() < MOST_FUNCTIONS || self.by_address.contains_key(&address) {
                *self.by_address.entry(address).or_default() += u64::from(count);
                self.total += u64::from(count);
            }
        }
        for text in texts {
            if self.by_text.len() < MOST_TEXTS || self.by_text.contains_key(text) {
                *self.by_text.entry(text.clone()).or_default() += 1;
                self.total += text.len() as u64;
            }
        }
        self
    }

    pub fn is_enough(&self) -> bool {
        self.total >= ENOUGH << self.doublings
    }

    pub fn take(&mut self, least: u64) -> Order {
        let (addresses, texts) = (hottest(&mut self.by_address, least), hottest(&mut self.by_text, least));
        Order { addresses, texts, ..Order::default() }
    }

    /// `has_compiled` is `None` after a failure.
    pub fn start_again(&mut self, has_compiled: Option<bool>) {
        let doublings = match has_compiled {
            Some(true) => 0,
            Some(false) => MOST_DOUBLINGS.min(self.doublings + 1),
            None => DOUBLINGS_AFTER_FAILURE,
        };
        *self = Self { doublings, ..Self::default() };
    }
}

fn hottest<T: Ord>(counts: &mut HashMap<T, u64>, least: u64) -> Vec<T> {
    let mut hot =
        Vec::from_iter(counts.drain().filter(|it| it.1 >= least).map(|(it, count)| (Reverse(count), it)));
    hot.sort();
    hot.into_iter().map(|it| it.1).collect()
}
