//! When a cut was made, and how old points are at least, although clocks may be wrong.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use jiff::Timestamp;
use tidewell_model::{Doubt, UnixMs};

use super::points::{self, Point};
use crate::commands::backups::archive::{Archive, Damaged};
use crate::commands::backups::cut::latest_time;

/// Carries the cluster's time through a doubt.
#[derive(Default)]
pub struct Clock {
    last_sure: Option<(Instant, UnixMs)>,
}

impl Clock {
    pub fn time_of_cut(&mut self, cut_at: Instant, ended_at: UnixMs, doubt: Doubt) -> UnixMs {
        let latest = latest_time(ended_at, doubt);
        if !doubt.is_wide() {
            self.last_sure = Some((cut_at, latest));
            return latest;
        }
        self.last_sure.map_or(latest, |(at, time)| {
            (time + (cut_at - at).as_millis() as u64).clamp(doubt.floor(ended_at), doubt.ceiling(ended_at))
        })
    }
}

/// Tells which points are older than `keep` without a wall clock, which may have leapt.
pub struct Ages {
    keep: Duration,
    every: Duration,
    /// The last point at some moments, oldest first.
    seen: VecDeque<(Instant, u64)>,
}

impl Ages {
    pub fn new(keep: Duration, every: Duration) -> Self {
        Self { keep, every, seen: VecDeque::new() }
    }

    /// The last point that this command saw so long ago, or that as many have followed as fit into that time.
    pub fn last_old(&mut self, now: Instant, latest: u64) -> u64 {
        self.seen.push_back((now, latest));
        let old = self.seen.partition_point(|&(at, _)| now - at >= self.keep);
        self.seen.drain(..old.saturating_sub(1));
        let fitting = self.keep.div_duration_f64(self.every).ceil() as u64;
        latest.saturating_sub(fitting).max(if old > 0 { self.seen[0].1 } else { 0 })
    }
}

/// Gives the points that were dated by a clock that was ahead the moments up to `now`. Says whether it has.
///
/// If they cannot all have been taken since the point before them, it is `now` that is behind, and they stay.
/// If there is no such point, the place's clock must agree that the first and the last were written by `now`.
pub fn take_back_leap(archive: &Archive, last: u64, now: Timestamp, every: Duration) -> Result<bool> {
    let mut numbers = points::numbers(archive)?;
    numbers.retain(|&number| number <= last);
    let before = points::last_sound(archive, &numbers, now)?;
    let first = before.as_ref().map_or(0, |it| it.number) + 1;
    let is_behind = match before {
        Some(before) => {
            // A command that starts takes a point at once, so some steps are shorter.
            let (step, steps) = ((every / 2).max(Duration::from_millis(1)), u32::try_from(last + 2 - first)?);
            now.duration_since(before.taken_at).unsigned_abs() < step.saturating_mul(steps)
        }
        None => match numbers.first().zip(numbers.last()) {
            Some((&oldest, &newest)) => {
                let written_at = |number| archive.written_at(&points::name_of(number));
                written_at(oldest)?.max(written_at(newest)?) > now
            }
            None => true,
        },
    };
    if is_behind {
        return Ok(false);
    }
    // In order, so that the times rise at each step.
    for number in numbers.into_iter().filter(|&number| number >= first) {
        match Point::read(archive, number) {
            Err(error) if error.is::<Damaged>() => {}
            point => {
                Point { taken_at: now - Duration::from_millis(last - number), ..point? }.replace(archive)?
            }
        }
    }
    eprintln!("Some points were dated too late, and are now dated just before {now}");
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MONTH: u64 = 30 * 86_400_000;

    #[test]
    fn in_a_doubt_the_time_goes_on_from_the_last_that_was_sure_or_else_is_the_latest() {
        let (start, time) = (Instant::now(), 12 * MONTH);
        let [ahead, behind] =
            [Doubt { earlier: MONTH, ..Doubt::NONE }, Doubt { later: MONTH, ..Doubt::NONE }];
        for (reading, doubt) in [(time + MONTH, ahead), (time - MONTH, behind), (time, ahead), (time, behind)]
        {
            let mut clock = Clock::default();
            assert_eq!(clock.time_of_cut(start, reading, doubt), reading + doubt.later);
            clock.time_of_cut(start, time - 20_000, Doubt::NONE);
            assert_eq!(clock.time_of_cut(start + Duration::from_secs(20), reading, doubt), time);
        }
    }

    #[test]
    fn a_point_is_old_once_enough_have_followed_or_the_command_has_known_it_for_long_enough() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut ages = Ages::new(seconds(200), seconds(20));
        let old = [(0, 50), (100, 51), (199, 51), (200, 51), (300, 52), (301, 70)]
            .map(|(at, latest)| ages.last_old(start + seconds(at), latest));
        assert_eq!(old, [40, 41, 41, 50, 51, 60]);
    }
}
