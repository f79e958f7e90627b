//! Eras keep a shard that may have lost commits from giving out their seqs again.
//!
//! An era begins whenever a group goes on with no majority that is known to be current: after a loss of power, a
//! restore from snapshots, or a takeover. Its term and then its generation leap into that era, so it outranks whatever
//! was lost. Clients may still know seqs and versions that no copy has, so each space's seq leaps too.
//! The restore of a backup begins one as well, for the sake of the spaces that the backup lacks.

use serde::{Deserialize, Serialize};

use crate::{Leadership, Seq};

/// A takeover adds this to a group's generation, term and index, to pass whatever a lost copy reached.
pub const FORCED_LEAP: u64 = 1 << 32;
/// The terms, or the generations, of one era.
const SPAN: u64 = 1 << 16;
/// More elections than a group holds between the first and the last of a set of snapshots.
const LOST_TERMS: u64 = 1 << 10;

/// Nobody need have seen the last of the lost seqs, so they go on far beyond.
pub const SEQ_LEAP: Seq = 1 << 32;
/// Enough for a space that makes 100,000 commits a second for five years.
const SEQS_PER_TAKEOVER: Seq = 1 << 44;
/// Seqs have to stay exact in JavaScript.
const LAST_LEAP: Seq = (1 << f64::MANTISSA_DIGITS) - SEQS_PER_TAKEOVER;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era(u64);

impl Era {
    /// That of a term or a generation.
    pub fn of(count: u64) -> Self {
        Self(count / SPAN)
    }

    /// The one that follows a history which is known up to this term or generation.
    pub fn after(count: u64) -> Self {
        Self((count + LOST_TERMS) / SPAN + 1)
    }

    /// Its first term and generation.
    pub fn start(self) -> u64 {
        self.0 * SPAN
    }

    fn takeovers(self) -> u64 {
        self.start() / FORCED_LEAP
    }

    /// Where a space goes on in this era that had reached `seq` in `last`. The leap has a random part, or two
    /// restores of one snapshot would make the same.
    pub fn leap(self, seq: Seq, last: Era, leadership: Leadership) -> Seq {
        let least = if self.takeovers() == last.takeovers() {
            seq.saturating_add(SEQ_LEAP)
        } else {
            (seq / SEQS_PER_TAKEOVER + 1).max(self.takeovers()).saturating_mul(SEQS_PER_TAKEOVER)
        };
        least.saturating_add(leadership.bits()).min(LAST_LEAP).max(seq)
    }
}
