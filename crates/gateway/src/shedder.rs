//! Refuses posts and writes when the node's own threads cannot keep up with its clients.
//!
//! The sign is that timers fire late, for seconds, while many calls are pending. Every space then gets
//! the same quota, which falls until timers are on time again. So only spaces that send more than the
//! others are refused, and before their requests cost the cluster anything.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_model::{Millis, SpaceHash};

const LATE: Millis = 50;
/// Pending calls in one lane.
const CROWD: usize = 256;
const STANDING: Millis = 3_000;
/// Late timers that are further apart belong to different spells.
const MAX_GAP: Millis = 500;
const WINDOW: Millis = 100;
const FALL: f32 = 0.9;
const RISE: f32 = 1.05;
/// Spaces are spread over this many quotas.
const SHARES: usize = 1024;

#[derive(Default)]
pub struct Shedder {
    is_on: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    late_since: Option<Millis>,
    last_late_at: Millis,
    window_ends: Millis,
    refused_at: Millis,
    /// Calls in a window. `None` in the first, which only counts them.
    quota: Option<f32>,
    /// What each share has used, less the quotas of past windows.
    used: Vec<f32>,
}

impl Shedder {
    pub fn on_timer(&self, now: Millis, lateness: Millis, pending_calls: usize) {
        let is_late = lateness >= LATE && pending_calls >= CROWD;
        if !is_late && !self.is_on.load(Relaxed) {
            return;
        }
        let state = &mut *self.state.lock();
        if is_late {
            state.late_since = state.late_since.filter(|_| now < state.last_late_at + MAX_GAP).or(Some(now));
            state.last_late_at = now;
        }
        if !self.is_on.load(Relaxed) {
            if state.late_since.is_some_and(|since| now >= since + STANDING) {
                (state.quota, state.used) = (None, vec![0.0; SHARES]);
                (state.window_ends, state.refused_at) = (now + WINDOW, now);
                self.is_on.store(true, Relaxed);
            }
        } else if now >= state.window_ends {
            state.end_window(now);
        }
    }

    pub fn admits(&self, space: SpaceHash, now: impl FnOnce() -> Millis) -> bool {
        if !self.is_on.load(Relaxed) {
            return true;
        }
        let (state, now) = (&mut *self.state.lock(), now());
        if now >= state.refused_at.max(state.last_late_at) + STANDING {
            self.is_on.store(false, Relaxed);
            return true;
        }
        // Timers stand still while no call is pending.
        if now >= state.window_ends + WINDOW {
            state.end_window(now);
        }
        let used = &mut state.used[space as usize % SHARES];
        let has_room = state.quota.is_none_or(|quota| *used < quota);
        if has_room {
            *used += 1.0;
        } else {
            state.refused_at = now;
        }
        has_room
    }
}

impl State {
    fn end_window(&mut self, now: Millis) {
        let busiest = self.used.iter().copied().fold(1.0, f32::max);
        let spent = self.quota.unwrap_or(busiest);
        let was_late = self.last_late_at + WINDOW > self.window_ends;
        self.quota = Some(if was_late { (FALL * spent.min(busiest)).max(0.01) } else { RISE * spent });
        self.used.iter_mut().for_each(|used| *used = (*used - spent).max(0.0));
        self.window_ends = now + WINDOW;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that handles 100 calls in 10 ms. Gives the calls that it admitted of a quiet space and of
    /// a flooding one, in each second.
    fn play(flood: impl Fn(Millis) -> u64) -> Vec<[u64; 2]> {
        let (shedder, mut backlog, mut seconds) = (Shedder::default(), 0, vec![[0; 2]; 40]);
        for now in (0..40_000).step_by(10) {
            for space in std::iter::repeat_n(1, flood(now) as usize).chain([0]) {
                let admitted = u64::from(shedder.admits(space, || now));
                seconds[now as usize / 1_000][space as usize] += admitted;
                backlog += admitted;
            }
            // Clients have only so many connections.
            backlog = backlog.saturating_sub(100).min(2_000);
            shedder.on_timer(now, backlog / 10, backlog as usize);
        }
        seconds
    }

    #[test]
    fn a_lasting_flood_is_cut_to_what_the_node_can_take_and_its_neighbour_is_spared() {
        let seconds = play(|now| if now < 30_000 { 200 } else { 50 });
        assert!(seconds.iter().all(|[quiet, _]| *quiet == 100));
        let mean = seconds[10..30].iter().map(|[_, flood]| flood).sum::<u64>() / 20;
        assert!((9_000..10_500).contains(&mean), "{seconds:?}");
        assert_eq!((seconds[2][1], seconds[39][1]), (20_000, 5_000));
    }

    #[test]
    fn bursts_are_not_refused() {
        let seconds = play(|now| if now % 10_000 < 2_000 { 300 } else { 0 });
        assert_eq!(seconds.iter().map(|[_, flood]| flood).sum::<u64>(), 4 * 200 * 300);
    }
}
