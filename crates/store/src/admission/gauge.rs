//! Tells a queue that stands from one that passes, as CoDel does: by how long its delay has stayed long.

use tidewell_model::Millis;

use super::settings::SETTINGS;

/// A shifted geometric mean, which neither a few backlogs nor a few lucky events decide.
#[derive(Debug, Default)]
pub struct Mean {
    log_sum: f32,
    pub samples: u32,
}

impl Mean {
    pub fn add(&mut self, delay: Millis) {
        self.log_sum += ((delay + SETTINGS.target) as f32).ln();
        self.samples += 1;
    }

    pub fn take(&mut self) -> Millis {
        let Self { log_sum, samples } = std::mem::take(self);
        ((log_sum / samples.max(1) as f32).exp().round() as Millis).saturating_sub(SETTINGS.target)
    }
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
    closed_at: Millis,
    /// The part of this interval that was without work.
    idle: Millis,
    pub delays: Mean,
    spell: Option<Spell>,
    stands_until: Millis,
}

impl Gauge {
    pub fn new(now: Millis) -> Self {
        Self { closed_at: now, ..Self::default() }
    }

    /// The interval's delay, once it is over.
    pub fn delay_if_due(&mut self, now: Millis) -> Option<Millis> {
        (now >= self.closed_at + SETTINGS.interval).then(|| self.delays.take())
    }

    /// Ends an interval. A queue goes on standing while its limit is needed in most of them.
    pub fn close(&mut self, now: Millis, delay: Millis, long_delay: Millis, backlog: u64, needs_limit: bool) {
        let passed = now - std::mem::replace(&mut self.closed_at, now);
        let length = passed.saturating_sub(std::mem::take(&mut self.idle));
        let latest_release = now + SETTINGS.release.max(delay);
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
            if now >= spell.began_at + SETTINGS.standing {
                if backlog >= SETTINGS.least_backlog && 5 * backlog >= 4 * spell.peak_backlog {
                    self.stands_until = latest_release;
                }
                *spell = Spell { ends_at: spell.ends_at, ..fresh() };
            }
        }
    }

    /// A queue that runs empty gets bursts, however long each of them waits.
    pub fn on_empty(&mut self, now: Millis) {
        self.spell.iter_mut().for_each(|spell| (spell.began_at, spell.peak_backlog) = (now, 0));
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
