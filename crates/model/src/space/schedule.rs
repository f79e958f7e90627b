//! When a program's schedule ticks. croner finds the local times, and jiff's bundled zones say when those are.

use croner::parser::{CronParser, Seconds, Year};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, TimeZone, TimeZoneDatabase};
use serde::{Deserialize, Serialize};

use crate::ids::excerpt;
use crate::limits::CRON_BYTES;
use crate::{Name, Text, UnixMs};

/// An entry of a program's `schedule`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Schedule {
    pub stream: Name,
    pub cron: Text,
    pub time_zone: Text,
}

impl Schedule {
    /// Its first tick that is later than `time`, or why it has none.
    pub fn next_after(&self, time: UnixMs) -> Result<UnixMs, String> {
        let (pattern, zone) = (self.pattern()?, self.zone()?);
        let find = || {
            let start = Timestamp::from_second((time / 1_000).cast_signed()).ok()?;
            let mut local = zone.to_datetime(start);
            loop {
                local = pattern.find_next_occurrence(&local, false).ok()?;
                let tick = first_reached(&zone, local)?;
                if tick > start {
                    return Some(tick.as_millisecond().cast_unsigned());
                }
            }
        };
        find().ok_or_else(|| format!("the cron {:?} names a day that never comes", self.cron))
    }

    fn pattern(&self) -> Result<croner::Cron, String> {
        if self.cron.len() > CRON_BYTES {
            return Err(format!("a cron has at most {CRON_BYTES} bytes"));
        }
        let parser = CronParser::builder().seconds(Seconds::Optional).year(Year::Disallowed);
        parser.sloppy_ranges(true).build().parse(&self.cron).map_err(|error| {
            format!("the cron {:?} is not \"[second] minute hour day month weekday\". {error}", self.cron)
        })
    }

    fn zone(&self) -> Result<TimeZone, String> {
        let zone = TimeZoneDatabase::bundled().get(&self.time_zone).ok().filter(|zone| !zone.is_unknown());
        zone.ok_or_else(|| {
            format!("{:?} is not a time zone; use a name such as \"Europe/Berlin\"", excerpt(&self.time_zone))
        })
    }
}

/// When the zone's clocks first show this time, or jump over it.
fn first_reached(zone: &TimeZone, local: DateTime) -> Option<Timestamp> {
    let candidates = zone.to_ambiguous_timestamp(local);
    let earlier = candidates.earlier().ok()?;
    match candidates.offset() {
        AmbiguousOffset::Gap { .. } => zone.following(earlier).next().map(|jump| jump.timestamp()),
        _ => Some(earlier),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(cron: &str, zone: &str) -> Schedule {
        Schedule { stream: "_tick".parse().unwrap(), cron: cron.into(), time_zone: zone.into() }
    }

    /// The first of the times, which are in 2027 and in UTC, is the start.
    #[track_caller]
    fn ticks(cron: &str, zone: &str, times: &[&str]) {
        let time = |text| format!("2027-{text}Z").parse::<Timestamp>().unwrap();
        for pair in times.windows(2) {
            let next = schedule(cron, zone).next_after(time(pair[0]).as_millisecond() as u64).unwrap();
            assert_eq!(Timestamp::from_millisecond(next as i64).unwrap(), time(pair[1]));
        }
    }

    #[test]
    fn fields_mean_what_they_do_in_cron() {
        ticks("0 9 * * 1-5", "Europe/Berlin", &["01-08T07:59:59.999", "01-08T08:00", "01-11T08:00"]);
        ticks("*/20 * * * * *", "UTC", &["01-01T00:00:00.001", "01-01T00:00:20", "01-01T00:00:40"]);
        ticks(" 0/30\t9  * * sun\n", "asia/kolkata", &["01-01T00:00", "01-03T03:30", "01-03T04:00"]);
        ticks("0 0 L * *", "UTC", &["02-01T00:00", "02-28T00:00", "03-31T00:00"]);
        ticks("0 0 5 * 7", "UTC", &["01-01T00:00", "01-03T00:00", "01-05T00:00", "01-10T00:00"]);
        ticks("0 0 * * FRI#2", "UTC", &["01-01T00:00", "01-08T00:00", "02-12T00:00"]);
        ticks("@daily", "UTC", &["01-01T00:00", "01-02T00:00"]);
    }

    #[test]
    fn a_local_time_that_comes_twice_ticks_once() {
        ticks("30 2 * * *", "Europe/Berlin", &["10-30T00:30", "10-31T00:30", "11-01T01:30"]);
        ticks("30 2 * * *", "Europe/Berlin", &["10-31T01:10", "11-01T01:30"]);
        ticks("*/30 2,3 * * *", "Europe/Berlin", &["10-31T00:00", "10-31T00:30", "10-31T02:00"]);
    }

    #[test]
    fn local_times_that_are_skipped_tick_once_just_after() {
        ticks("30 2 * * *", "Europe/Berlin", &["03-27T01:30", "03-28T01:00", "03-29T00:30"]);
        ticks("*/20 * * * *", "Europe/Berlin", &["03-28T00:40", "03-28T01:00", "03-28T01:20"]);
        // This jump ends on the next day.
        ticks("30 23 * * SAT", "America/Nuuk", &["03-27T00:00", "03-28T01:00", "04-04T00:30"]);
    }

    #[test]
    fn what_cannot_tick_says_why() {
        let why = |cron, zone| schedule(cron, zone).next_after(0).unwrap_err();
        for cron in ["", "* * * *", "0 0 0 1 1 * 2030", "60 * * * *", "*/0 * * * *", "@reboot", "é * * * *"]
        {
            assert!(why(cron, "UTC").contains("minute hour day"), "{cron}");
        }
        assert!(why("0 0 30 2 *", "UTC").contains("never comes"));
        for zone in ["", "Berlin", "+01:00", "Etc/Unknown"] {
            assert!(why("* * * * *", zone).contains("not a time zone"), "{zone}");
        }
    }
}
