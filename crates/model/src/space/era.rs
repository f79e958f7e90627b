//! Eras keep a shard that may have lost commits from giving out their seqs again.
//!
//! An era begins whenever a group goes on with no majority that is known to be current: after a loss of power, a
//! restore from snapshots, or a takeover. Its term and then its generation leap into that era, so it outranks whatever
//! was lost. Clients may still know seqs and versions that no copy has, so each space's seq leaps too.
//! The restore of a backup begins one as well, for the sake of the spaces that the backup lacks.
//!
//! A shard that is given up forgets its names' tenants. Its generation's highest bits say which tenant they all go on
//! with, so each later era, and each shard that splits off, knows that too.

use serde::{Deserialize, Serialize};

use crate::{Leadership, Seq, Tenant};

/// A takeover adds this to a group's generation, term and index, to pass whatever a lost copy reached.
pub const FORCED_LEAP: u64 = 1 << 32;
/// The terms, or the generations, of one era.
const SPAN: u64 = 1 << 16;
/// More elections than a group holds between the first and the last of a set of snapshots.
const LOST_TERMS: u64 = 1 << 10;

/// Nobody need have seen the last of the lost seqs, so they go on far beyond.
pub const SEQ_LEAP: Seq = 1 << 32;
/// Far less, since a whole restore must pass all of these that its backup lacks.
pub const SPACE_LEAP: Seq = 1 << 26;
/// Enough for a space that makes 100,000 commits a second for five years.
const SEQS_PER_TAKEOVER: Seq = 1 << 44;
/// Seqs have to stay exact in JavaScript.
const LAST_LEAP: Seq = (1 << f64::MANTISSA_DIGITS) - SEQS_PER_TAKEOVER;

/// A generation has this once for each takeover that its shard had counted when it was last given up.
const GIVEN_UP: u64 = 1 << 48;
/// Giving up counts as so many takeovers, since nobody can tell how far the lost seqs had got.
const TAKEOVERS_IN_GIVING_UP: u64 = 4;
const LEAST_FIRST_TENANT: Tenant = 16 * SEQS_PER_TAKEOVER;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(u64);

impl Era {
    pub const SECOND: Self = Self(1);

    /// That of a term or a generation.
    pub fn of(count: u64) -> Self {
        Self(count / SPAN)
    }

    /// The one that follows a history which is known up to this term or generation.
    pub fn after(count: u64) -> Self {
        Self((count + LOST_TERMS) / SPAN + 1)
    }

    pub fn is_valid(self) -> bool {
        self < Self::of(LAST_LEAP / SEQS_PER_TAKEOVER * GIVEN_UP)
    }

    /// Its first term and generation.
    pub fn start(self) -> u64 {
        self.0 * SPAN
    }

    fn takeovers(self) -> u64 {
        self.start() % GIVEN_UP / FORCED_LEAP
    }

    /// The one in which a shard that is given up begins again. `None` once the seqs are used up.
    pub fn after_giving_up(self) -> Option<Self> {
        let count = (self.takeovers() + TAKEOVERS_IN_GIVING_UP).max(LEAST_FIRST_TENANT / SEQS_PER_TAKEOVER);
        (count * SEQS_PER_TAKEOVER < LAST_LEAP).then(|| Self::of(count * (GIVEN_UP + FORCED_LEAP)))
    }

    /// The tenant of a name that has never been written. The effects for a new target are numbered on from it too.
    pub fn first_tenant(self) -> Tenant {
        self.start() / GIVEN_UP * SEQS_PER_TAKEOVER
    }

    /// The [`Self::first_tenant`] from which an effect with this number was counted.
    pub fn origin_of_effect(number: u64) -> u64 {
        if number < LEAST_FIRST_TENANT { 0 } else { number - number % SEQS_PER_TAKEOVER }
    }

    /// Where a space goes on whose seq is lost, and was at least `known`. Giving up its shard still passes that.
    pub fn beyond_lost_seq(self, known: Seq, leadership: Leadership) -> Seq {
        let takeovers = self.takeovers().max(known / SEQS_PER_TAKEOVER) + TAKEOVERS_IN_GIVING_UP / 2;
        let seq = takeovers.saturating_mul(SEQS_PER_TAKEOVER).saturating_add(leadership.bits());
        seq.min(LAST_LEAP).max(known.saturating_add(1))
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

/// Where a space goes on after `restore --space`. No seq is lost, but so each kind of restore shows in any commit's.
pub fn after_a_restore(seq: Seq) -> Seq {
    seq.saturating_add(SPACE_LEAP).min(LAST_LEAP).max(seq)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_restore_passes_sixty_restores_of_a_space_that_its_backup_lacks() {
        assert!((0..60).fold(1, |seq, _| after_a_restore(seq)) < SEQ_LEAP);
    }

    #[test]
    fn each_giving_up_brings_a_tenant_beyond_all_seqs_which_later_eras_keep() {
        let (mut era, mut seq, mut times, leadership) = (Era::default(), 1, 0, Leadership::draw(&[1]));
        while let Some(next) = era.after_giving_up() {
            assert!(next > era && next.first_tenant() > seq);
            era = Era::after(next.start() + FORCED_LEAP + 7);
            assert_eq!(era.first_tenant(), next.first_tenant());
            seq = next.leap(0, Era::default(), leadership);
            assert!(seq > next.first_tenant());
            (seq, times) = (era.leap(seq, next, leadership), times + 1);
        }
        assert!(times > 90 && seq < 1 << f64::MANTISSA_DIGITS);
    }
}
