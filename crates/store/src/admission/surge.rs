//! Tells a surge, which is refused, from a burst, which only waits. As in CoDel, that goes by how long a queue has lasted.
//!
//! Usual and excess calls are judged alike, each by their own waits, and differ only in how long they may last.

use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, Name, mark};

use super::gauge::{CROWD, LONG_DELAY, RELEASE};
use super::queue::{BURST_WAIT, Class, Queue};

/// A queue that has lasted this long is no longer a round's own.
const CALM: Millis = 100;
const CALM_AGAIN: Millis = 250;
/// No fewer calls are a surge.
const FEWEST: u64 = 16;
/// A backlog piles up unless it has shrunk by this part of what has gone on. Clients have only so many requests under way,
/// so a flood's queue need not grow.
const LEAST_SHRINKING: f32 = 0.05;
/// What it has shrunk by earlier counts only up to this factor.
const MOST_LEAD: f32 = 1.25;
/// How long calls may pile up, by class.
const PATIENCE: [Millis; 2] = [2_000, 3_000];
/// The same for excess that overflows, or would harm usual work once it is overdue.
const LONGEST_BURST: Millis = 1_100;
/// For that, usual calls are this part of all that go on, and excess ones of the backlog. Less is chance on a slow lane.
const LEAST_PART: u64 = 4;
/// A queue that piles up again so soon after refusals gets no such time, or the waits would swing between short and seconds.
const RELAPSE_WITHIN: Millis = 2_000;
/// A new leader has cold caches, gets what has waited for it, and does not know what is usual, unless it was told
/// within the second of these.
const SETTLING: Millis = 5_000;
const LONGEST_MOVE: Millis = 10_000;

/// The time since none of a class's calls last waited.
#[derive(Clone, Copy, Debug, Default)]
struct Spell {
    began_at: Option<Millis>,
    /// The calls that have gone on, by class.
    admitted: [u64; 2],
}

/// A backlog below this has been shrinking. It falls with each call that goes on.
#[derive(Clone, Copy, Debug, Default)]
struct Trend(f32);

impl Trend {
    fn piles_up(&mut self, backlog: u64, must: bool) -> bool {
        let (backlog, piles_up) = (backlog as f32, must || backlog as f32 >= self.0);
        self.0 = self.0.clamp(backlog, backlog * if piles_up { 1.0 } else { MOST_LEAD });
        piles_up
    }
}

#[derive(Debug, Default)]
pub struct Surge {
    /// By class.
    spells: [Spell; 2],
    refuses_until: [Millis; 2],
    looked_at: Millis,
    /// What was unfinished then, and what has gone on since.
    accepted: u64,
    /// Of all unfinished calls, and of the excess that waits. Usual calls that catch up hide no flood.
    trends: [Trend; 2],
    piles_until: Millis,
    settled_at: Millis,
    settling: Vec<HashRange>,
    expects_shard_until: Millis,
}

impl Surge {
    /// So many calls are still `waiting`.
    pub fn on_admitted(&mut self, class: Class, waiting: [usize; 2]) {
        self.accepted += 1;
        self.trends[..=class as usize].iter_mut().for_each(|it| it.0 -= LEAST_SHRINKING);
        for (spell, waiting) in self.spells.iter_mut().zip(waiting) {
            spell.admitted[class as usize] += 1;
            if waiting == 0 {
                *spell = Spell::default();
            }
        }
        if waiting == [0; 2] {
            self.piles_until = 0;
        }
    }

    pub fn expect_shard(&mut self, now: Millis) {
        self.expects_shard_until = now + LONGEST_MOVE;
    }

    pub fn on_new_shard(&mut self, now: Millis, range: HashRange) {
        if now >= self.expects_shard_until {
            self.settling.retain(|_| now < self.settled_at);
            self.settling.push(range);
            self.settled_at = now + SETTLING;
        }
    }

    /// Whether the space's shard has just come, with a backlog and with no word of its rates. Its calls are then taken for usual.
    pub fn trusts(&self, now: Millis, space: &Name) -> bool {
        now < self.settled_at
            && !self.is_on(now)
            && self.settling.iter().any(|it| it.contains(space.space_hash()))
    }

    /// By class: `waits` are the longest, and `refused` tells whether any call has been since the last look.
    pub fn look(
        &mut self,
        now: Millis,
        queue: &Queue,
        waits: [Millis; 2],
        unfinished: u64,
        refused: [bool; 2],
    ) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        let (was_on, backlog) = (self.is_on(now), queue.waiting.iter().sum::<usize>() as u64 + unfinished);
        let overflows = refused.contains(&true) && !was_on;
        let is_new = self.spells.iter().all(|spell| spell.began_at.is_none());
        let [of_all, of_excess] = &mut self.trends;
        let all_pile_up = of_all.piles_up(backlog, overflows || is_new);
        let excess = queue.waiting[Class::Excess as usize] as u64;
        let finished = std::mem::replace(&mut self.accepted, unfinished).saturating_sub(unfinished);
        let is_a_flood = of_excess.piles_up(excess, is_new) && excess * passed > BURST_WAIT * finished;
        for class in [Class::Usual, Class::Excess] {
            let index = class as usize;
            let (spell, until) = (&mut self.spells[index], &mut self.refuses_until[index]);
            let (waiting, wait) = (queue.waiting[index] as u64, waits[index]);
            if refused[index] && now < *until {
                // So it ends unless it is needed for most of the time.
                *until = (now + RELEASE).min(*until + 2 * passed);
            }
            if waiting == 0 {
                *spell = Spell::default();
                continue;
            }
            // The lane may have been paused.
            let lasted = now - *spell.began_at.get_or_insert(now - wait.min(CALM / 2));
            if !(all_pile_up || class == Class::Excess && is_a_flood) || lasted < CALM {
                continue;
            }
            self.piles_until = now + CALM_AGAIN;
            let [usual, excess] = spell.admitted;
            let harms = LEAST_PART * usual > usual + excess && LEAST_PART * waiting > backlog;
            let is_too_much = wait >= BURST_WAIT && waiting * lasted > PATIENCE[index] * (usual + excess);
            let is_urgent =
                class == Class::Excess && now >= self.settled_at && (harms || overflows || is_too_much);
            let (patience, long_wait) = match () {
                _ if *until > 0 && now < *until + RELAPSE_WITHIN => (LONG_DELAY, LONG_DELAY / 2),
                _ if is_urgent => (LONGEST_BURST, LONG_DELAY),
                _ if now < self.settled_at => (PATIENCE[Class::Excess as usize], LONG_DELAY),
                _ => (PATIENCE[index], LONG_DELAY),
            };
            // A few calls may pile up by chance.
            let is_many = backlog >= CROWD || (overflows || is_too_much || was_on) && waiting >= FEWEST;
            if lasted >= patience && wait >= long_wait && is_many {
                *until = now + RELEASE;
            }
        }
        if !was_on && self.is_on(now) {
            mark!("a lane begins to refuse a surge");
            tracing::info!(waiting = ?queue.waiting, "a lane is overloaded, and refuses what has waited long");
        }
    }

    /// By class. Excess is refused whenever usual calls are.
    pub fn refuses(&self, now: Millis) -> [bool; 2] {
        [now < self.refuses_until[Class::Usual as usize], self.is_on(now)]
    }

    pub fn is_on(&self, now: Millis) -> bool {
        self.refuses_until.iter().any(|&until| now < until)
    }

    pub fn is_calm(&self, now: Millis) -> bool {
        !self.is_on(now) && now >= self.piles_until
    }
}
