//! `Intl.DateTimeFormat`, in the Gregorian calendar, whose days are also ISO's.
//! jiff knows a zone's offsets, and ICU4X its names.

use icu_calendar::{AnyCalendarKind, Date, Gregorian};
use icu_datetime::fieldsets::enums::CompositeFieldSet;
use icu_datetime::pattern::{DateTimePattern, FixedCalendarDateTimeNames};
use icu_locale::extensions::unicode::key;
use icu_time::zone::models::AtTime;
use icu_time::zone::{UtcOffset, ZoneNameTimestamp};
use icu_time::{Time, TimeZoneInfo, ZonedDateTime};
use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone, TimeZoneDatabase};
use writeable::TryWriteable;

use super::{
    Answer, Arguments, Options, Parts, Refusal, Service, date_pattern, no_data, range_error, unsupported,
};

pub type Moment = ZonedDateTime<Gregorian, TimeZoneInfo<AtTime>>;

pub struct DateTimeFormat {
    zone: Zone,
    pattern: DateTimePattern,
    names: FixedCalendarDateTimeNames<Gregorian, CompositeFieldSet>,
}

impl DateTimeFormat {
    pub fn new(options: &mut Options) -> Result<Self, Refusal> {
        let calendar = options.named_keyword(key!("ca"), "calendar")?;
        let is_iso = calendar.as_ref().is_some_and(|name| name == "iso8601");
        let is_gregorian = match calendar {
            Some(name) => is_iso || name == "gregory",
            None => {
                AnyCalendarKind::try_new((&options.locale).into()).map_err(no_data)?
                    == AnyCalendarKind::Gregorian
            }
        };
        if !is_gregorian {
            return Err(unsupported(format_args!("{} without calendar: \"gregory\"", options.locale)));
        }
        options.resolve("calendar", if is_iso { "iso8601" } else { "gregory" });
        options.numbering_system()?;
        let (zone, name) = Zone::find(options.text("timeZone").unwrap_or("UTC"))?;
        options.resolve("timeZone", name);
        // ICU4X shortens only years near ours, so one fixed moment makes the pattern the same for all.
        let pattern = date_pattern::choose(options, &zone.at(1_700_000_000_000)?, is_iso)?;
        let mut names = FixedCalendarDateTimeNames::try_new((&options.locale).into()).map_err(no_data)?;
        names.include_for_pattern(&pattern).map_err(no_data)?;
        Ok(Self { zone, pattern, names })
    }
}

impl Service for DateTimeFormat {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal> {
        let millis = args.string("a time")?.parse().map_err(|_| range_error("Invalid time value"))?;
        let mut parts = Parts::default();
        let formatted = self.names.with_pattern_unchecked(&self.pattern).format(&self.zone.at(millis)?);
        formatted.try_write_to_parts(&mut parts).map_err(no_data)?.map_err(no_data)?;
        // Browsers and Node write a plain space before "PM" too, for code that parses it again.
        for (_, text) in &mut parts.list {
            *text = text.replace('\u{202f}', " ");
        }
        Ok(Answer::Parts(parts))
    }
}

struct Zone {
    rules: TimeZone,
    id: icu_time::TimeZone,
}

impl Zone {
    /// With the name that `resolvedOptions` gives.
    fn find(name: &str) -> Result<(Self, String), Refusal> {
        let unknown = || range_error(format!("Invalid time zone specified: {name}"));
        if name.starts_with(['+', '-']) {
            let seconds = UtcOffset::try_from_str(name).map_err(|_| unknown())?.to_seconds();
            let rules = Offset::from_seconds(seconds).map_err(|_| unknown())?.to_time_zone();
            let (sign, minutes) = (if seconds < 0 { '-' } else { '+' }, seconds.abs() / 60);
            let name = format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60);
            return Ok((Self { rules, id: icu_time::TimeZone::UNKNOWN }, name));
        }
        let rules = TimeZoneDatabase::bundled().get(name).map_err(|_| unknown())?;
        let name = rules.iana_name().ok_or_else(unknown)?;
        let is_utc = matches!(icu_time::TimeZone::from_iana_id(name).as_str(), "utc" | "gmt");
        let name = if is_utc { "UTC" } else { name }.to_owned();
        Ok((Self { rules, id: icu_time::TimeZone::from_iana_id(&name) }, name))
    }

    fn at(&self, millis: i64) -> Result<Moment, Refusal> {
        // jiff's instants end a day before the year 9999 does, and the calendar repeats every 400 years.
        const CYCLE_MS: i64 = 146_097 * 86_400_000;
        let cycles = if Timestamp::from_millisecond(millis).is_ok() { 0 } else { millis.signum() };
        let too_far = || unsupported("years beyond 9999");
        let instant = Timestamp::from_millisecond(millis - cycles * CYCLE_MS).map_err(|_| too_far())?;
        let offset = self.rules.to_offset(instant);
        let local = offset.to_datetime(instant);
        let [month, day, hour, minute, second] =
            [local.month(), local.day(), local.hour(), local.minute(), local.second()].map(i8::cast_unsigned);
        let zone = self.id.with_offset(UtcOffset::try_from_seconds(offset.seconds()).ok());
        Ok(ZonedDateTime {
            date: Date::try_new_gregorian(i32::from(local.year()) + 400 * cycles as i32, month, day)
                .map_err(|_| too_far())?,
            time: Time::try_new(hour, minute, second, local.subsec_nanosecond().cast_unsigned())
                .map_err(no_data)?,
            zone: zone.with_zone_name_timestamp(ZoneNameTimestamp::from_epoch_seconds(instant.as_second())),
        })
    }
}
