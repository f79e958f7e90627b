//! Eras keep a shard that is known to have lost commits from giving out their seqs again.
//!
//! Each takeover from a lost majority begins an era. Clients may still know seqs and versions that the survivor
//! never saw, so they go on above every earlier era's.

use crate::Seq;

/// A takeover adds this to a group's generation, term and index, to pass whatever a lost copy reached.
pub const FORCED_LEAP: u64 = 1 << 32;

/// Enough for a space that makes 100,000 commits a second for five years.
const SEQ_BITS: u32 = 44;
/// Seqs have to stay exact in JavaScript.
const LAST_ERA: u64 = (1 << (f64::MANTISSA_DIGITS - SEQ_BITS)) - 1;

/// The seqs of a shard in this generation follow this one.
pub fn seq_floor(generation: u64) -> Seq {
    (generation / FORCED_LEAP).min(LAST_ERA) << SEQ_BITS
}
