//! Tells a queue that stands from one that passes, as CoDel does: by how long its delay has stayed long.

use tidewell_model::Millis;

/// A delay of this length begins a spell, while a crowd waits. A few slow events cost nothing by waiting.
pub const LONG_DELAY: Millis = 200;
const LONG_DELAY_OF_FEW: Millis = 2_000;
pub const CROWD: u64 = 256;
/// How long the delay must stay long, without the backlog shrinking by a fifth or below this.
const STANDING: Millis = 3_000;
const LEAST_BACKLOG: u64 = 4;
/// How long a limit lasts once it is not needed.
pub const RELEASE: Millis = 1_000;

pub fn long_delay(backlog: u64) -> Millis {
    if backlog >= CROWD { LONG_DELAY } else { LONG_DELAY_OF_FEW }
}

/// A time in which the delay has been long.
#[derive(Debug)]
struct Spell {
    began_at: Millis,
    peak_backlog: u64,
    /// It is over unless a long delay has been seen again by then.
    ends_at: Millis,
}

#[derive(Debug, Default)]
pub struct Gauge {
    pub closed_at: Millis,
    /// The part of this interval that was without work.
    idle: Millis,
    spell: Option<Spell>,
    stands_until: Millis,
}

impl Gauge {
    /// Ends an interval. A queue goes on standing while its limit is needed in most of them.
    pub fn close(&mut self, now: Millis, delay: Millis, backlog: u64, needs_limit: bool) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.closed_at, now));
        let length = passed.saturating_sub(std::mem::take(&mut self.idle));
        let (latest_release, long_delay) = (now + RELEASE.max(delay), long_delay(backlog));
        self.spell.take_if(|spell| now > spell.ends_at);
        if self.stands(now) {
            if needs_limit {
                self.stands_until = latest_release.min(self.stands_until + 2 * length);
            }
        } else if delay >= long_delay || needs_limit {
            let fresh = || Spell { began_at: now, peak_backlog: backlog, ends_at: now };
            let spell = self.spell.get_or_insert_with(fresh);
            spell.ends_at = if needs_limit { latest_release } else { now + delay + long_delay };
            spell.peak_backlog = spell.peak_backlog.max(backlog);
            if now >= spell.began_at + STANDING {
                if backlog >= LEAST_BACKLOG && 5 * backlog >= 4 * spell.peak_backlog {
                    self.stands_until = latest_release;
                }
                *spell = Spell { ends_at: spell.ends_at, ..fresh() };
            }
        }
    }

    /// For a queue that is known to stand.
    pub fn trip(&mut self, now: Millis) {
        self.stands_until = now + RELEASE;
    }

    /// A queue that runs empty gets bursts, however long each of them waits.
    pub fn on_empty(&mut self, now: Millis) {
        self.spell.iter_mut().for_each(|spell| (spell.began_at, spell.peak_backlog) = (now, 0));
    }

    pub fn release_by(&mut self, time: Millis) {
        self.stands_until = self.stands_until.min(time);
    }

    /// A limit is not needed while there is no work.
    pub fn leave_out(&mut self, idle: Millis) {
        self.idle += idle;
    }

    pub fn stands(&self, now: Millis) -> bool {
        now < self.stands_until
    }

    pub fn is_calm(&self, now: Millis) -> bool {
        !self.stands(now) && self.spell.as_ref().is_none_or(|spell| now > spell.ends_at)
    }
}
