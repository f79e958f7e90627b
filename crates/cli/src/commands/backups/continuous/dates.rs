//! When a cut was made, and how old points are at least, although clocks may be wrong.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use tidewell_model::{Doubt, UnixMs};

use super::points::{self, Point};
use crate::commands::backups::archive::{Archive, Damaged};
use crate::commands::backups::cut::{is_time_known, latest_time};

/// Carries the cluster's time through a doubt.
#[derive(Default)]
pub struct Clock {
    last_sure: Option<(Instant, UnixMs)>,
}

impl Clock {
    /// `None` if clocks disagree, and have done so since the command began.
    pub fn time_of_cut(&mut self, cut_at: Instant, ended_at: UnixMs, doubt: Doubt) -> Option<UnixMs> {
        let latest = latest_time(ended_at, doubt);
        if !doubt.is_wide() {
            self.last_sure = Some((cut_at, latest));
            return Some(latest);
        }
        let carried = self.last_sure.map(|(at, time)| {
            (time + (cut_at - at).as_millis() as u64).clamp(doubt.floor(ended_at), doubt.ceiling(ended_at))
        });
        carried.or(is_time_known(doubt).then_some(latest))
    }
}

/// Dates the undated points that the place ends with, and returns the last one's date.
///
/// `known` has the dates of this command's own, by their ids. Of an earlier command's it only shows that they came before.
pub fn date_last_points(
    archive: &Archive,
    last: u64,
    now: Timestamp,
    known: &BTreeMap<u64, Timestamp>,
) -> Result<Timestamp> {
    let (mut undated, mut date) = (Vec::new(), Timestamp::MIN);
    for number in points::numbers(archive)?.into_iter().rev().filter(|&number| number <= last) {
        match Point::read(archive, number) {
            Err(error) if error.is::<Damaged>() => {}
            Ok(Point { taken_at, earliest: None, .. }) => {
                date = taken_at;
                break;
            }
            point => undated.push(point?),
        }
    }
    let began = known.values().copied().fold(now, Timestamp::min);
    // In order, so that the times rise at each step.
    for point in undated.into_iter().rev() {
        let (taken_at, earliest) = match known.get(&point.id) {
            Some(&known) => (known, None),
            None => (point.taken_at.min(began - Duration::from_millis(last - point.number)), point.earliest),
        };
        date = taken_at.max(date + Duration::from_millis(1));
        Point { taken_at: date, earliest, based_at: point.based_at.min(date), ..point }.replace(archive)?;
    }
    Ok(date)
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
/// It may be `now` that is behind. So they stay, unless the place's clock says that they had been written by then, or
/// they are so few that they can all have been taken since the point before them.
pub fn take_back_leap(archive: &Archive, last: u64, now: Timestamp, every: Duration) -> Result<bool> {
    let mut numbers = points::numbers(archive)?;
    numbers.retain(|&number| number <= last);
    let Some((&oldest, &newest)) = numbers.first().zip(numbers.last()) else { return Ok(false) };
    let before = points::last_sound(archive, &numbers, now)?;
    let first = before.as_ref().map_or(0, |it| it.number) + 1;
    let written_at = |number| archive.written_at(&points::name_of(number));
    let is_behind = match before {
        Some(Point { number, taken_at, .. }) => {
            // A command that starts takes a point at once, so some steps are shorter.
            let (step, steps) = ((every / 2).max(Duration::from_millis(1)), u32::try_from(last + 2 - first)?);
            // The point before them shows whether the place's clock is slow.
            let slow_by = taken_at.duration_since(written_at(number)?).max(SignedDuration::ZERO);
            now.duration_since(taken_at).unsigned_abs() < step.saturating_mul(steps)
                && written_at(newest)? + slow_by > now
        }
        None => written_at(oldest)?.max(written_at(newest)?) > now,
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
    fn in_a_doubt_the_time_goes_on_from_the_last_that_was_sure_or_else_is_unknown() {
        let (start, time) = (Instant::now(), 12 * MONTH);
        let [ahead, behind] =
            [Doubt { earlier: MONTH, ..Doubt::NONE }, Doubt { later: MONTH, ..Doubt::NONE }];
        for (reading, doubt) in [(time + MONTH, ahead), (time - MONTH, behind), (time, ahead), (time, behind)]
        {
            let mut clock = Clock::default();
            assert_eq!(clock.time_of_cut(start, reading, doubt), None);
            clock.time_of_cut(start, time - 20_000, Doubt::NONE);
            assert_eq!(clock.time_of_cut(start + Duration::from_secs(20), reading, doubt), Some(time));
        }
    }

    /// Points by their dates and the times at which the place has stored them. Returns their dates after `now`.
    fn dates_at(now: i64, points: &[(i64, i64)]) -> Vec<i64> {
        let (folder, time) =
            (tempfile::tempdir().unwrap(), |at| Timestamp::from_second(1_000_000 + at).unwrap());
        let archive = Archive::create(folder.path().to_str().unwrap()).unwrap();
        for (number, &(dated, stored)) in (1..).zip(points) {
            let (taken_at, (layers, merging, shards, given_up)) = (time(dated), Default::default());
            let point = Point {
                number,
                id: 0,
                taken_at,
                earliest: None,
                layers,
                based_at: taken_at,
                merging,
                shards,
                given_up,
            };
            point.write(&archive).unwrap();
            let file = std::fs::File::open(folder.path().join(points::name_of(number))).unwrap();
            file.set_modified(std::time::UNIX_EPOCH + time(stored).as_duration().unsigned_abs()).unwrap();
        }
        let last = points.len() as u64;
        take_back_leap(&archive, last, time(now), Duration::from_secs(20)).unwrap();
        let date = |number| Point::read(&archive, number).unwrap().taken_at.duration_since(time(0));
        (1..=last).map(|number| date(number).as_secs_f64().round() as i64).collect()
    }

    #[test]
    fn points_that_were_dated_ahead_are_set_right_however_often_the_command_has_started() {
        assert_eq!(dates_at(12, &[(0, 0), (43, 3), (44, 6), (45, 9)]), [0, 12, 12, 12]);
        assert_eq!(dates_at(12, &[(43, 3), (44, 6), (45, 9)]), [12, 12, 12]);
        assert_eq!(
            dates_at(60, &[(0, 0), (920, 920), (940, 940)]),
            [0, 60, 60],
            "the place's clock has leapt too"
        );
    }

    #[test]
    fn points_keep_their_dates_if_the_cluster_has_gone_back() {
        for place_ahead in [0, -3_600, 3_600] {
            let points = [0, 20, 40, 60].map(|at| (at, at + place_ahead));
            assert_eq!(dates_at(12, &points), [0, 20, 40, 60], "{place_ahead}");
        }
        assert_eq!(dates_at(12, &[(0, 70), (20, 70), (40, 70)]), [0, 20, 40], "they have been copied");
    }

    #[test]
    fn a_restore_to_a_moment_guesses_nothing_about_undated_points_and_only_their_own_command_dates_them() {
        let (folder, time) =
            (tempfile::tempdir().unwrap(), |at| Timestamp::from_second(1_000_000 + at).unwrap());
        let archive = Archive::create(folder.path().to_str().unwrap()).unwrap();
        for (number, (latest, earliest)) in (1..).zip([(0, None), (3_620, Some(20)), (3_660, Some(60))]) {
            let (taken_at, earliest) = (time(latest), earliest.map(time));
            let (id, based_at, (layers, merging, shards, given_up)) = (number, time(0), Default::default());
            let point = Point { number, id, taken_at, earliest, layers, based_at, merging, shards, given_up };
            point.write(&archive).unwrap();
        }
        let found = |at: Option<i64>| points::point_at(&archive, at.map(time)).ok().map(|it| it.number);
        assert_eq!(found(None), Some(3));
        let at_each = |times: [i64; 5]| times.map(|at| found(Some(at)));
        assert_eq!(at_each([0, 19, 30, 3_620, 3_630]), [Some(1), Some(1), None, Some(2), None]);

        assert_eq!(date_last_points(&archive, 3, time(80), &[(3, time(60))].into()).unwrap(), time(60));
        assert_eq!(at_each([19, 30, 60, 70, 3_620]), [Some(1), None, Some(3), Some(3), Some(3)]);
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
