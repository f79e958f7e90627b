//! Eras keep a shard that has lost commits from giving out their numbers again.
//!
//! Each takeover from a lost majority begins an era. Clients, executors and other spaces may still know
//! seqs, epochs and outbox numbers that the survivor never saw, so all three go on above every earlier era's.

/// A takeover adds this to a group's generation, term and index, to pass whatever a lost copy reached.
pub const FORCED_LEAP: u64 = 1 << 32;

/// Enough for a space that makes 100,000 commits a second for five years.
const NUMBER_BITS: u32 = 44;
/// Numbers have to stay exact in JavaScript.
const LAST_ERA: u64 = (1 << (f64::MANTISSA_DIGITS - NUMBER_BITS)) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Era(u64);

impl Era {
    pub fn of_generation(generation: u64) -> Self {
        Self((generation / FORCED_LEAP).min(LAST_ERA))
    }

    pub fn of_number(number: u64) -> Self {
        Self(number >> NUMBER_BITS)
    }

    /// The era's numbers follow this one.
    pub fn floor(self) -> u64 {
        self.0 << NUMBER_BITS
    }
}
