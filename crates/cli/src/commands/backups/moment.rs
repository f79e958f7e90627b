//! The time that `--at` takes.

use anyhow::{Context, Result, bail};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, ZonedDateTime};

const EXAMPLES: &str = "give a date and a time, such as \"2027-03-01 14:30\" in this machine's zone, \
                        2027-03-01T14:30:00Z or 2027-03-01T14:30+01:00, or else \"10m ago\"";

pub fn parse(text: &str) -> Result<Timestamp> {
    let zone = || {
        TimeZone::try_system().ok().context("this machine's zone is unknown; end the time in Z or an offset")
    };
    parse_in(text, Timestamp::now(), zone)
}

fn parse_in(text: &str, now: Timestamp, zone: impl FnOnce() -> Result<TimeZone>) -> Result<Timestamp> {
    let text = text.trim();
    if text.ends_with("ago") {
        return Ok(now
            .to_zoned_datetime(TimeZone::UTC)
            .checked_add(text.parse::<Span>().ok().context(EXAMPLES)?)?
            .timestamp());
    }
    let text = text
        .replace(" +", "+")
        .replace(" -", "-")
        .replace(" Z", "Z")
        .replace(" UTC", "Z")
        .replace(" utc", "Z");
    if let Ok(time) = text.parse().or_else(|_| text.parse().map(|zoned: ZonedDateTime| zoned.timestamp())) {
        return Ok(time);
    }
    // A date alone may mean its start or its end.
    let local: DateTime =
        text.parse().ok().filter(|_| text.contains(':') && !text.contains('[')).context(EXAMPLES)?;
    match zone()?.to_ambiguous_timestamp(local).unambiguous() {
        Ok(time) => Ok(time),
        Err(_) => {
            bail!("clocks were changed then, so that time came twice or never; add an offset, such as +01:00")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_berlin(text: &str) -> Result<String, String> {
        let parsed =
            parse_in(text, "2027-03-01T13:40:00Z".parse().unwrap(), || Ok(TimeZone::get("Europe/Berlin")?));
        parsed.map(|time| time.to_string()).map_err(|error| error.to_string())
    }

    #[test]
    fn one_moment_can_be_typed_in_many_ways() {
        for text in [
            "2027-03-01T13:30:00Z",
            "2027-03-01T13:30:00.000z",
            "2027-03-01 13:30 UTC",
            "2027-03-01T14:30+01:00",
            "2027-03-01 08:30:00 -0500",
            " 2027-03-01 14:30\r\n",
            "2027-03-01T14:30:00",
            "2027-03-01T22:30[Asia/Tokyo]",
            "10m ago",
            "10 minutes ago",
        ] {
            assert_eq!(in_berlin(text).as_deref(), Ok("2027-03-01T13:30:00Z"), "{text}");
        }
    }

    #[test]
    fn a_time_that_names_no_one_moment_is_refused() {
        for text in
            ["", "14:30", "2027-03-01", "03/01/2027 14:30", "10m", "long ago", "2027-03-01T22:30[Mars]"]
        {
            assert!(in_berlin(text).unwrap_err().contains("such as"), "{text}");
        }
        for text in ["2027-03-28 02:30", "2027-10-31 02:30"] {
            assert!(in_berlin(text).unwrap_err().contains("twice or never"), "{text}");
        }
    }
}
