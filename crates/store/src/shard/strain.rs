//! Which spaces take in more events than they finish.
//!
//! The sign is how long the events that commit have waited, so it covers every stage after acceptance.
//! Executors serve spaces in turn, so it is those that cause the load that wait. Events that are parked
//! on a load, or have no executor, do not commit and give no sign.
//!
//! A burst is never refused: the wait must fail to shrink for seconds. From then on it is held short.
//! A few slow events cost the cluster nothing by waiting, so they get more patience than a crowd does.
//!
//! The wait is held by the number of pending events. A limit on the oldest one's wait would let in every
//! client that asks before that event has aged, and then nobody until all of theirs are done.

use tidewell_model::seniority::Seniority;
use tidewell_model::{HashMap, Millis, Name};

use crate::rules::Finished;

/// How many pending events in a shard make a crowd.
const CROWD: u64 = 256;
const CROWDED: Patience = Patience { long_wait: 250, held_wait: 200 };
const UNCROWDED: Patience = Patience { long_wait: 2_000, held_wait: 1_000 };
/// How long the wait must stay long without shrinking by a fifth.
const STANDING: Millis = 3_000;
/// How long a space stays strained after its last slow event.
const HOLD: Millis = 3_000;
/// A space that has run out of work within this time gets bursts, and no flood.
const LULL: Millis = 1_000;
/// A space has room for this many of its waves, so that a slow disk or network never starves it.
const WAVES_OF_ROOM: u64 = 3;
/// The time at work over which a space's pace is measured.
const PACE_SPAN: Millis = 2_000;

#[derive(Clone, Copy)]
struct Patience {
    long_wait: Millis,
    /// A strained space has room for the events that it finishes in this time.
    held_wait: Millis,
}

impl Patience {
    fn with(pending_in_shard: u64) -> Self {
        if pending_in_shard >= CROWD { CROWDED } else { UNCROWDED }
    }
}

/// What a space has lately finished, and in how much time with events pending.
#[derive(Debug, Default)]
struct Pace {
    events: f32,
    waves: f32,
    busy: Millis,
    last_wave_at: Millis,
    last_idle_at: Option<Millis>,
}

impl Pace {
    fn record(&mut self, wave: Finished, now: Millis) {
        if self.busy >= PACE_SPAN {
            (self.events, self.waves, self.busy) = (self.events / 2.0, self.waves / 2.0, self.busy / 2);
        }
        let gap = now - std::mem::replace(&mut self.last_wave_at, now);
        if self.waves > 0.0 && gap > wave.longest_wait {
            self.last_idle_at = Some(now - wave.longest_wait);
        }
        self.busy += gap.min(wave.longest_wait);
        (self.events, self.waves) = (self.events + wave.events as f32, self.waves + 1.0);
    }

    fn room(&self, held_wait: Millis) -> f32 {
        let by_time = held_wait as f32 / self.busy.max(1) as f32;
        self.events * by_time.max(WAVES_OF_ROOM as f32 / self.waves)
    }
}

#[derive(Debug, Default)]
struct Spell {
    began_at: Millis,
    first_wait: Millis,
    last_commit_at: Millis,
    strained_until: Millis,
    pace: Pace,
}

/// A space is forgotten when its lease ends.
#[derive(Debug, Default)]
pub struct Strain {
    spells: HashMap<Name, Spell>,
    pub seniority: Seniority,
    ticked_at: Millis,
}

impl Strain {
    pub fn on_commit(&mut self, space: &Name, wave: Finished, pending_in_shard: u64, now: Millis) {
        let wait = wave.longest_wait;
        let spell = match self.spells.get_mut(space) {
            Some(spell) => spell,
            None if wait < CROWDED.held_wait => return,
            None => self.spells.entry(space.clone()).or_default(),
        };
        spell.pace.record(wave, now);
        let is_long = wait >= Patience::with(pending_in_shard).long_wait;
        let is_unbroken = now <= spell.last_commit_at + wait && spell.first_wait > 0;
        let has_stood = is_long && is_unbroken && now >= spell.began_at + STANDING;
        let is_flooded =
            wait >= CROWDED.held_wait && spell.pace.last_idle_at.is_none_or(|at| now >= at + LULL);
        if now < spell.strained_until && is_flooded || has_stood && wait >= spell.first_wait / 5 * 4 {
            spell.strained_until = now + HOLD.max(wait);
        }
        if is_long {
            spell.last_commit_at = now;
            if has_stood || !is_unbroken {
                (spell.began_at, spell.first_wait) = (now, wait);
            }
        }
    }

    /// How many events may be pending if a new one is to be accepted, where there is such a limit.
    pub fn room(&self, space: &Name, pending_in_shard: u64) -> Option<f32> {
        let spell = self.spells.get(space).filter(|spell| self.ticked_at < spell.strained_until)?;
        Some(spell.pace.room(Patience::with(pending_in_shard).held_wait))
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
        self.seniority.tick(now);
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
                let wave = Finished { events: 1, longest_wait: wait_at(now) };
                strain.on_commit(&space, wave, pending_in_shard, now);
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

    /// The room after eight seconds of waves of 10 events, `gap` apart, which had all waited for 400 ms.
    fn room(gap: usize) -> f32 {
        let (space, mut strain) = (Name::new("a").unwrap(), Strain::default());
        for now in (1_000..9_000).step_by(gap) {
            strain.on_commit(&space, Finished { events: 10, longest_wait: 400 }, CROWD, now);
        }
        strain.room(&space, CROWD).unwrap()
    }

    #[test]
    fn the_room_is_what_a_space_finishes_in_the_held_wait_or_else_a_few_waves() {
        assert!((195.0..=200.0).contains(&room(10)), "{}", room(10));
        assert_eq!(room(400).round(), 30.0);
    }

    #[test]
    fn bursts_do_not_keep_a_space_strained() {
        let flood_then_bursts = |now: Millis| if now < 10_000 { 400 } else { (now % 1_000).min(300) };
        assert_eq!(strained(CROWD, flood_then_bursts), Some((3_000, 12_980)));
    }
}
