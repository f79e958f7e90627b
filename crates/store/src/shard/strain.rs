//! Which spaces take in more events than they finish.
//!
//! The sign is how long the events that commit have waited, so it covers every stage after acceptance.
//! Executors serve spaces in turn, so it is those that cause the load that wait. Events that are parked
//! on a load, or have no executor, do not commit and give no sign.
//!
//! A burst is never refused: the wait must fail to shrink for seconds. From then on it is held short.
//! A few slow events cost the cluster nothing by waiting, so they get more patience than a crowd does.

use tidewell_model::{HashMap, Millis, Name};

/// How many pending events in a shard make a crowd.
const CROWD: u64 = 256;
const CROWDED: Patience = Patience { long_wait: 250, held_wait: 200 };
const UNCROWDED: Patience = Patience { long_wait: 2_000, held_wait: 1_000 };
/// How long the wait must stay long without shrinking by a fifth.
const STANDING: Millis = 3_000;
/// How long a space stays strained after its last slow event.
const HOLD: Millis = 3_000;

#[derive(Clone, Copy)]
struct Patience {
    long_wait: Millis,
    /// A strained space takes no posts while its oldest event has waited this long.
    held_wait: Millis,
}

impl Patience {
    fn with(pending_in_shard: u64) -> Self {
        if pending_in_shard >= CROWD { CROWDED } else { UNCROWDED }
    }
}

#[derive(Debug, Default)]
struct Spell {
    began_at: Millis,
    first_wait: Millis,
    last_commit_at: Millis,
    strained_until: Millis,
}

/// A space is forgotten when its lease ends.
#[derive(Debug, Default)]
pub struct Strain {
    spells: HashMap<Name, Spell>,
    ticked_at: Millis,
}

impl Strain {
    /// A wave has committed, whose oldest event had waited for `wait`.
    pub fn on_commit(&mut self, space: &Name, wait: Millis, pending_in_shard: u64, now: Millis) {
        if wait < CROWDED.held_wait {
            return;
        }
        let is_long = wait >= Patience::with(pending_in_shard).long_wait;
        let spell = self.spells.entry(space.clone()).or_default();
        let is_unbroken = now <= spell.last_commit_at + wait && spell.first_wait > 0;
        let has_stood = is_long && is_unbroken && now >= spell.began_at + STANDING;
        if now < spell.strained_until || has_stood && wait >= spell.first_wait / 5 * 4 {
            spell.strained_until = now + HOLD.max(wait);
        }
        if is_long {
            spell.last_commit_at = now;
            if has_stood || !is_unbroken {
                (spell.began_at, spell.first_wait) = (now, wait);
            }
        }
    }

    /// How long the space's oldest event may have waited if a new one is to be accepted.
    pub fn wait_limit(&self, space: &Name, pending_in_shard: u64) -> Option<Millis> {
        self.is_strained(space).then(|| Patience::with(pending_in_shard).held_wait)
    }

    pub fn is_strained(&self, space: &Name) -> bool {
        self.spells.get(space).is_some_and(|spell| self.ticked_at < spell.strained_until)
    }

    /// The backlog that a move leaves is no sign, but a move cures no overload either.
    pub fn on_lease_change(&mut self, space: &Name, has_holder: bool) {
        if !has_holder || !self.is_strained(space) {
            self.spells.remove(space);
        }
    }

    pub fn tick(&mut self, now: Millis) {
        self.ticked_at = now;
    }

    pub fn count(&self) -> usize {
        self.spells.values().filter(|spell| self.ticked_at < spell.strained_until).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a space with a commit every 10 ms is strained, within a minute.
    fn strained(pending_in_shard: u64, wait_at: impl Fn(Millis) -> Millis) -> Option<(Millis, Millis)> {
        let (space, mut strain) = (Name::new("a").unwrap(), Strain::default());
        let times: Vec<_> = (0..60_000)
            .step_by(10)
            .filter(|&now| {
                strain.on_commit(&space, wait_at(now), pending_in_shard, now);
                strain.tick(now);
                strain.is_strained(&space)
            })
            .collect();
        Some((*times.first()?, *times.last()?))
    }

    #[test]
    fn a_wait_that_grows_or_stands_strains_a_space_until_it_is_short_again() {
        let overload = |now| if now < 20_000 { now / 2 } else { 5 };
        assert_eq!(strained(CROWD, overload), Some((3_500, 29_980)));
        assert_eq!(strained(CROWD, |_| 400), Some((3_000, 59_990)));
        assert_eq!(strained(10, overload), Some((7_000, 29_980)));
    }

    #[test]
    fn bursts_backlogs_that_shrink_and_a_few_slow_events_do_not() {
        assert_eq!(strained(8_000, |now| if now % 10_000 < 3_000 { now % 10_000 } else { 5 }), None);
        assert_eq!(strained(50_000, |now| 3_000u64.saturating_sub(now / 4)), None);
        assert_eq!(strained(10, |_| 1_500), None);
    }
}
