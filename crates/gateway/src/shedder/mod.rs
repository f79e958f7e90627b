//! Refuses posts and writes at the door while the cluster as a whole cannot keep up.
//!
//! The sign is that most of those that finish have waited long, for seconds, in a crowd that does not
//! shrink. That covers every stage, this node's own threads too. Requests that are stuck give no sign.
//!
//! The node then has only so many seats. Their number falls until half of the requests are quick, and rises
//! when they are. It is a limit on what is under way and not on a rate, so it lets in as much as finishes,
//! and the cluster never runs dry.
//!
//! A space may hold a multiple of the seats that are free, so one that floods always leaves some to the
//! others. Equal shares would refuse nearly all of the popular spaces' events when every space sends too much.

use std::cell::Cell;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_model::seniority::{Seniority, Ticket};
use tidewell_model::{ApiError, ErrorCode, HashMap, Millis, SpaceHash};

const LONG_WAIT: Millis = 250;
const CROWD: u32 = 256;
const STANDING: Millis = 3_000;
/// Long waits that are further apart belong to different spells.
const MAX_GAP: Millis = 500;
/// The wait that the limit aims at. A shorter one makes smaller batches, which costs throughput.
const HELD_WAIT: Millis = 200;
const WINDOW: Millis = 100;
/// Where waits are long without any queue, as on a slow disk, a limit only costs throughput. It is lifted after
/// this many windows that show it, and not tried again for a while unless it had helped before.
const FUTILE_WINDOWS: u32 = 20;
const LIFTED_FOR: Millis = 60_000;
/// The limit's factors after a slow window and after a quick one.
const FALL: f32 = 0.95;
const RISE: f32 = 1.03;
const LEAST_SEATS: f32 = 32.0;
/// A space may hold this many seats for each one that is free.
const OWN_PER_FREE: f32 = 16.0;
/// A request that is stuck gives up its seat after one or two of these, but still counts against its space.
const GENERATION: Millis = 1_000;
/// Spaces are counted in this many shares.
const SHARES: usize = 4096;
const REST_AFTER_REFUSALS: Duration = Duration::from_millis(4);

thread_local!(static HAS_REFUSED: Cell<bool> = const { Cell::new(false) });

/// For a thread that serves connections to call when it runs out of work.
///
/// Woken for each request of a flood, it would take a core from the admitted work each time, which costs more
/// than the refusal. So after refusing it lets requests gather.
pub fn rest_after_refusals() {
    if HAS_REFUSED.take() {
        std::thread::sleep(REST_AFTER_REFUSALS);
    }
}

pub struct Shedder(Mutex<State>);

/// A request that is under way.
pub struct Seat<'a> {
    shedder: &'a Shedder,
    share: usize,
    ticket: Ticket,
    taken_at: Millis,
    kind: Kind,
}

#[derive(Clone, Copy)]
enum Kind {
    Regular {
        generation: u64,
    },
    /// Beyond the limit, by seniority. So the repeats of a flood take no neighbour's seat.
    Extra,
}

#[derive(Default)]
struct State {
    by_share: Vec<u32>,
    under_way: u32,
    generation: u64,
    /// The regular seats of this generation and of the one before it.
    seated: [u32; 2],
    extra: u32,
    window: Window,
    spell: Option<Spell>,
    limit: Option<Limit>,
    lifted_until: Millis,
    seniority: Seniority,
}

#[derive(Clone, Copy, Default)]
struct Window {
    began_at: Millis,
    /// Of those that have finished: all, those within the held wait, and those after a long one.
    finished: u32,
    quick: u32,
    long: u32,
    /// Those that were not quick, although the limit had let them in.
    slow_under_limit: u32,
}

/// A time in which most waits have been long.
struct Spell {
    began_at: Millis,
    last_seen_at: Millis,
    most_under_way: u32,
    finished: u64,
}

struct Limit {
    seats: f32,
    began_at: Millis,
    /// Half of what finished in a millisecond without a limit.
    least_pace: f32,
    /// Slow windows that finished less than that, since the last quick window.
    futile_windows: u32,
    /// It has kept waits short at that pace. If it no longer does, the cluster has slowed, and the pace is out of date.
    has_helped: bool,
    refused_at: Millis,
    /// How many were under way in each share when a store refused another in this window.
    full_shares: HashMap<usize, u32>,
}

impl Default for Shedder {
    fn default() -> Self {
        Self(Mutex::new(State { by_share: vec![0; SHARES], ..State::default() }))
    }
}

impl Shedder {
    pub fn admit(&self, space: SpaceHash, ticket: Ticket, now: Millis) -> Result<Seat<'_>, ApiError> {
        let (state, share) = (&mut *self.0.lock(), space as usize % SHARES);
        if now >= state.window.began_at + WINDOW {
            state.end_window(now);
        }
        let Some(kind) = state.find_seat(share, ticket, now) else {
            HAS_REFUSED.set(true);
            state.seniority.on_refusal(ticket, now);
            let message = "the cluster gets more requests than it can handle";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        };
        state.by_share[share] += 1;
        state.under_way += 1;
        state.count_of(kind).into_iter().for_each(|count| *count += 1);
        Ok(Seat { shedder: self, share, ticket, taken_at: now, kind })
    }
}

impl Seat<'_> {
    /// A store's refusal costs more than this node's, so the next ones for the space are anticipated.
    pub fn on_error(&self, error: &ApiError) {
        let state = &mut *self.shedder.0.lock();
        if let Some(limit) = state.limit.as_mut().filter(|_| error.code == ErrorCode::Overloaded) {
            limit.full_shares.insert(self.share, state.by_share[self.share] - 1);
        }
    }

    /// The request has got what it asked for.
    pub fn finish(self, now: Millis) {
        let (state, wait) = (&mut *self.shedder.0.lock(), now.saturating_sub(self.taken_at));
        let was_limited = state.limit.as_ref().is_some_and(|limit| self.taken_at >= limit.began_at);
        state.window.finished += 1;
        state.window.quick += u32::from(wait < HELD_WAIT);
        state.window.long += u32::from(wait >= LONG_WAIT);
        state.window.slow_under_limit += u32::from(wait >= HELD_WAIT && was_limited);
        state.seniority.on_success(self.ticket);
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let state = &mut *self.shedder.0.lock();
        state.by_share[self.share] -= 1;
        state.under_way -= 1;
        state.count_of(self.kind).into_iter().for_each(|count| *count -= 1);
    }
}

impl Limit {
    /// `pace` is what has been finishing in a millisecond.
    fn new(pace: f32, now: Millis) -> Self {
        let seats = LEAST_SEATS.max(pace * HELD_WAIT as f32);
        Self {
            seats,
            began_at: now,
            least_pace: pace / 2.0,
            futile_windows: 0,
            has_helped: false,
            refused_at: now,
            full_shares: HashMap::default(),
        }
    }

    /// Waits from before the limit say nothing about it, so it stays as it is while those drain.
    fn adjust(&mut self, window: Window, now: Millis) {
        self.full_shares.clear();
        let keeps_pace = window.finished as f32 >= self.least_pace * (now - window.began_at) as f32;
        if 2 * window.quick >= window.finished {
            self.futile_windows *= u32::from(window.finished == 0);
            self.has_helped |= keeps_pace;
            if self.refused_at >= window.began_at {
                self.seats = self.seats * RISE + 1.0;
            }
        } else if !keeps_pace {
            self.futile_windows += u32::from(window.quick == 0 || self.has_helped);
        } else if 2 * window.slow_under_limit > window.finished {
            self.seats = LEAST_SEATS.max(self.seats * FALL);
        }
    }
}

impl State {
    fn find_seat(&mut self, share: usize, ticket: Ticket, now: Millis) -> Option<Kind> {
        let regular = Kind::Regular { generation: self.generation };
        let Some(limit) = &mut self.limit else { return Some(regular) };
        let (own, free) = (self.by_share[share], limit.seats - (self.seated[0] + self.seated[1]) as f32);
        if own as f32 >= OWN_PER_FREE * free {
            limit.refused_at = now;
        } else if limit.full_shares.get(&share).is_none_or(|&full| own < full) {
            return Some(regular);
        }
        let extra_seats = limit.seats * (self.seniority.advantage(ticket, now) - 1.0);
        ((self.extra as f32) < extra_seats).then_some(Kind::Extra)
    }

    fn count_of(&mut self, kind: Kind) -> Option<&mut u32> {
        match kind {
            Kind::Regular { generation } => self.seated.get_mut((self.generation - generation) as usize),
            Kind::Extra => Some(&mut self.extra),
        }
    }

    fn end_window(&mut self, now: Millis) {
        let window = std::mem::replace(&mut self.window, Window { began_at: now, ..Window::default() });
        if now / GENERATION != window.began_at / GENERATION {
            (self.generation, self.seated) = (self.generation + 1, [0, self.seated[0]]);
        }
        self.seniority.tick(now);
        self.limit.take_if(|limit| now >= limit.refused_at + STANDING);
        let Some(limit) = &mut self.limit else { return self.watch_for_overload(window, now) };
        limit.adjust(window, now);
        if limit.futile_windows > FUTILE_WINDOWS {
            self.lifted_until = if limit.has_helped { now } else { now + LIFTED_FOR };
            self.limit = None;
        }
    }

    fn watch_for_overload(&mut self, window: Window, now: Millis) {
        self.spell.take_if(|spell| now > spell.last_seen_at + MAX_GAP);
        self.spell.iter_mut().for_each(|spell| spell.finished += u64::from(window.finished));
        if now < self.lifted_until || self.under_way < CROWD || 2 * window.long <= window.finished {
            return;
        }
        let spell = self.spell.get_or_insert(Spell {
            began_at: now,
            last_seen_at: now,
            most_under_way: 0,
            finished: 0,
        });
        (spell.last_seen_at, spell.most_under_way) = (now, spell.most_under_way.max(self.under_way));
        let length = now - spell.began_at;
        if length < STANDING {
            return;
        }
        if self.under_way >= spell.most_under_way / 5 * 4 {
            self.limit = Some(Limit::new(spell.finished as f32 / length as f32, now));
        }
        self.spell = None;
    }
}

#[cfg(test)]
mod tests;
