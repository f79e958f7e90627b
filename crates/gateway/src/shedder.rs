//! Refuses posts and writes at the door while the cluster as a whole cannot keep up.
//!
//! The sign is that most of those that finish have waited long, for seconds, in a crowd that does not
//! shrink. That covers every stage, this node's own threads too. Requests that are stuck give no sign.
//!
//! Every space may then have the same number under way, so those that send the most are refused first.
//! The number falls until most requests are quick again, and rises when they are. It is a limit on what is
//! under way and not on a rate, so it lets in as much as finishes, and the cluster never runs dry.

use parking_lot::Mutex;
use tidewell_model::{ApiError, ErrorCode, Millis, SpaceHash};

const LONG_WAIT: Millis = 250;
const CROWD: u32 = 256;
const STANDING: Millis = 3_000;
/// Long waits that are further apart belong to different spells.
const MAX_GAP: Millis = 500;
/// The wait that the limit aims at. A shorter one makes smaller batches, which costs throughput.
const HELD_WAIT: Millis = 200;
const WINDOW: Millis = 100;
/// Where waits are long without any queue, as on a slow disk, a limit only costs throughput. It is lifted after
/// this many windows that show it, and not tried again for a while.
const FUTILE_WINDOWS: u32 = 20;
const REST: Millis = 60_000;
/// The limit's factors after a window in which no request was quick, and one in which most were.
const FALL: f32 = 0.8;
const RISE: f32 = 1.08;
/// Spaces are counted in this many shares.
const SHARES: usize = 1024;
const LEAST_LIMIT: f32 = 32.0 / SHARES as f32;

pub struct Shedder(Mutex<State>);

/// A request that is under way.
pub struct Seat<'a> {
    shedder: &'a Shedder,
    share: usize,
    taken_at: Millis,
}

#[derive(Default)]
struct State {
    by_share: Vec<u32>,
    under_way: u32,
    shares_in_use: u32,
    window: Window,
    spell: Option<Spell>,
    limit: Option<Limit>,
    rests_until: Millis,
}

#[derive(Clone, Copy, Default)]
struct Window {
    began_at: Millis,
    admitted: u32,
    /// Of those that have finished: all, those within the held wait, and those after a long one.
    finished: u32,
    quick: u32,
    long: u32,
}

/// A time in which most waits have been long.
struct Spell {
    began_at: Millis,
    last_seen_at: Millis,
    most_under_way: u32,
    finished: u64,
}

struct Limit {
    /// Below 1, only that part of the shares may have a request under way.
    per_share: f32,
    /// Half of what a window finished without a limit.
    least_finished: u64,
    /// Windows that finished fewer than that and none quickly, since the last quick window.
    futile_windows: u32,
    refused_at: Millis,
}

impl Default for Shedder {
    fn default() -> Self {
        Self(Mutex::new(State { by_share: vec![0; SHARES], ..State::default() }))
    }
}

impl Shedder {
    pub fn admit(&self, space: SpaceHash, now: Millis) -> Result<Seat<'_>, ApiError> {
        let (state, share) = (&mut *self.0.lock(), space as usize % SHARES);
        if now >= state.window.began_at + WINDOW {
            state.end_window(now);
        }
        let own = state.by_share[share];
        let demand = if own > 0 { own as f32 } else { state.shares_in_use as f32 / SHARES as f32 };
        if let Some(limit) = state.limit.as_mut().filter(|limit| demand >= limit.per_share) {
            limit.refused_at = now;
            let message = "the cluster gets more requests than it can handle";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        state.by_share[share] += 1;
        state.under_way += 1;
        state.shares_in_use += u32::from(own == 0);
        state.window.admitted += 1;
        Ok(Seat { shedder: self, share, taken_at: now })
    }
}

impl Seat<'_> {
    /// The request has got what it asked for.
    pub fn finish(self, now: Millis) {
        let (window, wait) = (&mut self.shedder.0.lock().window, now.saturating_sub(self.taken_at));
        window.finished += 1;
        window.quick += u32::from(wait < HELD_WAIT);
        window.long += u32::from(wait >= LONG_WAIT);
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let state = &mut *self.shedder.0.lock();
        state.by_share[self.share] -= 1;
        state.under_way -= 1;
        state.shares_in_use -= u32::from(state.by_share[self.share] == 0);
    }
}

impl State {
    fn end_window(&mut self, now: Millis) {
        let window = std::mem::replace(&mut self.window, Window { began_at: now, ..Window::default() });
        self.limit.take_if(|limit| now >= limit.refused_at + STANDING);
        let Some(limit) = &mut self.limit else { return self.watch_for_overload(window, now) };
        // What was let in earlier may take long to drain, so the quick are compared with the newly admitted.
        let is_slow = 2 * window.quick < window.admitted && window.quick < window.finished;
        let finished = u64::from(window.finished) * WINDOW / (now - window.began_at);
        if !is_slow {
            limit.per_share *= RISE;
            limit.futile_windows *= u32::from(2 * window.quick <= window.finished);
        } else if finished >= limit.least_finished {
            let busiest = self.by_share.iter().copied().max().unwrap_or(0);
            let fall = FALL + (1.0 - FALL) * (2 * window.quick) as f32 / window.admitted as f32;
            limit.per_share = LEAST_LIMIT.max(fall * limit.per_share.min(busiest as f32));
        } else if limit.futile_windows < FUTILE_WINDOWS {
            limit.futile_windows += u32::from(window.quick == 0);
        } else {
            (self.limit, self.rests_until) = (None, now + REST);
        }
    }

    fn watch_for_overload(&mut self, window: Window, now: Millis) {
        self.spell.take_if(|spell| now > spell.last_seen_at + MAX_GAP);
        self.spell.iter_mut().for_each(|spell| spell.finished += u64::from(window.finished));
        if now < self.rests_until || self.under_way < CROWD || 2 * window.long <= window.finished {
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
            let least_finished = spell.finished * WINDOW / length / 2;
            let per_share = self.under_way as f32;
            self.limit = Some(Limit { per_share, least_finished, futile_windows: 0, refused_at: now });
        }
        self.spell = None;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const QUIET: SpaceHash = 0;

    #[derive(Clone, Copy, Debug, Default)]
    struct Second {
        finished: u64,
        refused: u64,
        quiet_refused: u64,
        mean_wait: Millis,
    }

    /// Forty seconds of a cluster that finishes 100 requests in 10 ms, each no sooner than `least_wait`.
    /// Every 10 ms it is offered one of a quiet space, and `flood(now)` of `spaces` others.
    fn play(spaces: u64, least_wait: Millis, flood: impl Fn(Millis) -> u64) -> Vec<Second> {
        let shedder = Shedder::default();
        let (mut seats, mut seconds) = (VecDeque::<Seat>::new(), vec![Second::default(); 40]);
        let mut others = (0..).map(|number| 1 + number % spaces);
        for now in (0..40_000).step_by(10) {
            let second = &mut seconds[now as usize / 1_000];
            // Clients have only so many connections.
            let offered = (flood(now) as usize).min(30_000usize.saturating_sub(seats.len()));
            for space in others.by_ref().take(offered).chain([QUIET]) {
                match shedder.admit(space, now) {
                    Ok(seat) => seats.push_back(seat),
                    Err(_) if space == QUIET => second.quiet_refused += 1,
                    Err(_) => second.refused += 1,
                }
            }
            let is_due = |seat: &mut Seat| now >= seat.taken_at + least_wait;
            for seat in std::iter::from_fn(|| seats.pop_front_if(is_due)).take(100) {
                second.finished += 1;
                second.mean_wait += now - seat.taken_at;
                seat.finish(now);
            }
        }
        seconds.iter_mut().for_each(|second| second.mean_wait /= second.finished.max(1));
        seconds
    }

    #[test]
    fn a_lasting_flood_is_cut_to_what_the_cluster_finishes_and_waits_are_held_short() {
        for spaces in [1, 30, 9_000] {
            let seconds = play(spaces, 20, |now| if now < 30_000 { 200 } else { 50 });
            let is_held = |second: &Second| second.finished >= 9_500 && second.mean_wait < 2 * HELD_WAIT;
            assert!(seconds[15..30].iter().all(is_held), "{spaces}: {seconds:?}");
            assert_eq!((seconds[2].refused, seconds[32].refused), (0, 0));
        }
    }

    #[test]
    fn the_neighbour_of_a_flood_is_spared() {
        let seconds = play(1, 20, |_| 200);
        assert!(seconds[15..].iter().all(|second| second.quiet_refused == 0), "{seconds:?}");
    }

    #[test]
    fn bursts_and_backlogs_that_shrink_are_not_refused() {
        let seconds = play(9_000, 20, |now| if now % 10_000 < 1_000 { 300 } else { 60 });
        assert!(seconds.iter().all(|second| second.refused == 0), "{seconds:?}");
    }

    #[test]
    fn waits_that_no_limit_can_shorten_do_not_choke_the_cluster() {
        let seconds = play(9_000, 400, |_| 80);
        assert!(seconds[12..].iter().all(|second| second.refused == 0), "{seconds:?}");
    }
}
