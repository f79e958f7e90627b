//! Spaces whose events wait behind their own.
//!
//! They delay nobody else, so they get seconds to catch up. After that, a space has room for what it finishes in a short time
//! (Little's law).

use tidewell_model::{HashMap, Millis, Name};

use super::aftermath::Aftermath;
use super::gauge::{Gauge, LONG_DELAY, RELEASE, long_delay};
use super::{Finished, Micros};

const INTERVAL: Millis = 50;
const LONG_IN_A_SURGE: Millis = 300;
/// A queue with long waits that has grown by a quarter, to this much work and this many events, is not given time to stand.
const MOST_WORK: Micros = 15_000_000;
const FEWEST: u64 = 64;
/// Nor is one with this much work that has grown in each step of so long a time, which no burst takes.
const MOST_WORK_OF_A_FLOOD: Micros = 3_000_000;
const LONGEST_BURST: Millis = 1_500;
const STEP: Millis = 250;
const TIME_OF_BACKLOG: f32 = 100.0;
/// It also has room for this many of its waves, so that a slow network never starves it.
const WAVES_OF_BACKLOG: f32 = 3.0;
/// And for this many events, if it finishes them in the span over which its pace is taken.
const LEAST_BOUND: f32 = 16.0;
const PACE_SPAN: f32 = 1_000.0;
/// In the aftermath of an overload, as a multiple of its room.
const ROOM_OF_NEW_ONES: f32 = 2.5;

#[derive(Debug, Default)]
struct Growth {
    /// The last look, and what was pending then.
    last: (Millis, u64),
    since: Millis,
}

impl Growth {
    /// Whether the queue has just been found to be growing still, and for longer than a burst.
    fn lasts(&mut self, now: Millis, pending: u64) -> bool {
        if now < self.last.0 + STEP {
            return false;
        }
        let (looked_at, before) = std::mem::replace(&mut self.last, (now, pending));
        // A pause between waves lets any queue grow.
        if pending <= before || now > looked_at + 2 * STEP {
            self.since = now;
        }
        now >= self.since + LONGEST_BURST
    }
}

#[derive(Debug, Default)]
struct Backlog {
    gauge: Gauge,
    /// Finished lately: they fade over the span of its pace.
    events: f32,
    waves: f32,
    aftermath: Aftermath,
    last_wave_at: Millis,
    /// When it last ran out of events.
    emptied_at: Option<Millis>,
    was_refused: bool,
    /// It is limited because it waited long for its thread in a surge.
    has_surged: bool,
    least_pending: u64,
    growth: Growth,
    /// Since its waits became long: the events that have finished, and what they took. A cold space's first are no guide.
    finished: u64,
    spent: Micros,
}

impl Backlog {
    fn room(&self, now: Millis) -> Option<f32> {
        let (by_time, by_waves) =
            (self.events * TIME_OF_BACKLOG / PACE_SPAN, WAVES_OF_BACKLOG * self.events / self.waves);
        self.gauge.stands(now).then(|| by_time.max(by_waves).max(self.events.min(LEAST_BOUND)))
    }
}

#[derive(Debug, Default)]
pub struct Backlogs(HashMap<Name, Backlog>);

impl Backlogs {
    /// `pending` events are left in the space. Those that are parked on a load, or have no executor, give no sign.
    /// So many of them are `of_clients`.
    pub fn on_wave(
        &mut self,
        now: Millis,
        space: &Name,
        wave: Finished,
        pending: u64,
        of_clients: u64,
        surges: bool,
    ) {
        let is_hopeless = surges && wave.effort.waited >= LONG_IN_A_SURGE;
        let backlog = match self.0.get_mut(space) {
            Some(backlog) => backlog,
            None if !is_hopeless && wave.longest_wait < Some(long_delay(pending)) => return,
            None => self
                .0
                .entry(space.clone())
                .or_insert(Backlog { least_pending: pending, ..Backlog::default() }),
        };
        backlog.least_pending = backlog.least_pending.min(pending);
        backlog.finished += wave.events;
        backlog.spent += Micros::from(wave.effort.micros);
        let work = of_clients * backlog.spent / backlog.finished;
        let has_grown = pending >= FEWEST.max(backlog.least_pending * 5 / 4);
        backlog.has_surged = is_hopeless || backlog.has_surged && backlog.gauge.stands(now);
        let most_work = if backlog.growth.lasts(now, of_clients) { MOST_WORK_OF_A_FLOOD } else { MOST_WORK };
        if is_hopeless || has_grown && work >= most_work && wave.longest_wait.is_some() {
            backlog.gauge.trip(now);
        }
        let is_full = backlog.room(now).is_some_and(|room| pending as f32 >= room);
        let gap = now - std::mem::replace(&mut backlog.last_wave_at, now);
        let kept = (-(gap as f32) / PACE_SPAN).exp();
        (backlog.events, backlog.waves) =
            (kept * backlog.events + wave.events as f32, kept * backlog.waves + 1.0);
        let Some(wait) = wave.longest_wait else { return };
        if backlog.emptied_at == Some(now - gap) {
            backlog.gauge.leave_out(gap.saturating_sub(wait));
        }
        if pending == 0 {
            backlog.emptied_at = Some(now);
            backlog.gauge.on_empty(now);
        }
        if now >= backlog.gauge.closed_at + INTERVAL {
            // A space that keeps running empty is held back by its limit, and not by its pace.
            let has_had_work_for = |time| backlog.emptied_at.is_none_or(|at| now > at + time);
            let needs_limit =
                backlog.was_refused && has_had_work_for(RELEASE / 2) || is_full && has_had_work_for(RELEASE);
            backlog.was_refused = false;
            // Events that are mostly on their way would fill any limit, and so keep it for good.
            let is_far = backlog.has_surged && wait >= wave.effort.waited + LONG_DELAY;
            backlog.gauge.close(now, wait, pending, needs_limit && !is_far);
        }
        if pending == 0 || wait < INTERVAL && !is_full {
            // Only the next wave can renew the limit, and slow events make that late.
            backlog.gauge.release_by(now + RELEASE + 2 * gap);
        }
    }

    pub fn backlog_bound_of(&self, now: Millis, space: &Name) -> Option<f32> {
        self.0.get(space)?.room(now)
    }

    /// What to multiply its bound by, for a request that has this advantage `by_age`.
    pub fn advantage(&self, space: &Name, is_repeat: bool, by_age: f32) -> f32 {
        self.0.get(space).map_or(by_age, |it| it.aftermath.advantage(is_repeat, by_age, ROOM_OF_NEW_ONES))
    }

    pub fn on_verdict(&mut self, now: Millis, space: &Name, is_repeat: bool, is_admitted: bool) {
        let Some(backlog) = self.0.get_mut(space) else { return };
        if !is_repeat {
            backlog.aftermath.on_new_request();
        }
        if is_admitted {
            backlog.aftermath.on_admitted(now);
        }
        backlog.was_refused |= !is_admitted;
    }

    /// The backlog that a move leaves is no sign, but a move cures no overload either.
    pub fn on_lease_change(&mut self, now: Millis, space: &Name) {
        if self.backlog_bound_of(now, space).is_none() {
            self.0.remove(space);
        }
    }

    pub fn forget_calm(&mut self, now: Millis) {
        self.0.retain(|_, backlog| !backlog.gauge.is_calm(now));
    }

    /// In any order.
    pub fn limited(&self, now: Millis) -> impl Iterator<Item = &Name> {
        self.0.iter().filter(move |(_, backlog)| backlog.gauge.stands(now)).map(|(space, _)| space)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_ends_soon_after_its_backlog_however_long_the_events_had_waited() {
        let (mut backlogs, space) = (Backlogs::default(), Name::new("a").unwrap());
        let wave = Finished { events: 100, longest_wait: Some(3_600_000), ..Finished::default() };
        (1..50).for_each(|step| backlogs.on_wave(100 * step, &space, wave, 1_000, 0, false));
        assert!(backlogs.backlog_bound_of(5_000, &space).is_some());
        backlogs.on_wave(5_000, &space, wave, 0, 0, false);
        assert_eq!(backlogs.backlog_bound_of(7_000, &space), None);
    }
}
