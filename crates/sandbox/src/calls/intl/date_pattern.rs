//! Finds the pattern for a date's options. ICU4X offers a few sets of fields in three lengths, so this
//! takes the nearest and then adjusts each field's width, as in UTS #35's "Matching Skeletons".

use icu_calendar::Gregorian;
use icu_datetime::FixedCalendarDateTimeFormatter;
use icu_datetime::fieldbag::DateTimeFieldBag;
use icu_datetime::fieldsets::builder::{DateFields, FieldSetBuilder, ZoneStyle};
use icu_datetime::options::{Length, TimePrecision, YearStyle};
use icu_datetime::pattern::DateTimePattern;
use icu_datetime::provider::fields::{Field, FieldLength, FieldSymbol, Hour};
use icu_datetime::provider::pattern::{PatternItem, runtime};
use icu_locale::Locale;
use icu_locale::extensions::unicode::{key, value};

use super::dates::Moment;
use super::{Options, Refusal, no_data, unsupported};

/// An option, its letter in a skeleton, and its values with the width that each stands for.
struct Component(&'static str, char, &'static [(&'static str, usize)]);

const NUMBER: &[(&str, usize)] = &[("numeric", 1), ("2-digit", 2)];
const NAME: &[(&str, usize)] = &[("short", 3), ("long", 4), ("narrow", 5)];
const COMPONENTS: [Component; 9] = [
    Component("weekday", 'E', NAME),
    Component("era", 'G', NAME),
    Component("year", 'y', NUMBER),
    Component("month", 'M', &[("numeric", 1), ("2-digit", 2), ("short", 3), ("long", 4), ("narrow", 5)]),
    Component("day", 'd', NUMBER),
    Component("dayPeriod", 'B', NAME),
    Component("hour", 'j', NUMBER),
    Component("minute", 'm', NUMBER),
    Component("second", 's', NUMBER),
];
const ZONE_NAMES: [&str; 6] = ["short", "long", "shortOffset", "longOffset", "shortGeneric", "longGeneric"];
const ZONE_SKELETONS: [&str; 6] = ["z", "zzzz", "O", "OOOO", "v", "vvvv"];
const STYLES: [&str; 4] = ["full", "long", "medium", "short"];
/// Their dates in numbers have no leading zeros (CLDR's `yMd`). ICU4X has only their short style, which has.
const UNPADDED: [&str; 24] = [
    "am", "be", "cs", "cy", "da", "de", "en-IE", "en-IN", "es-CO", "es-MX", "et", "gl", "id", "ja", "ka",
    "lb", "ms", "nb", "nl", "nn", "no", "sl", "sw", "vi",
];

/// The fields that are asked for, in the letters of `COMPONENTS`, with `S` for a second's fraction.
struct Skeleton(String);

impl Skeleton {
    fn read(options: &Options) -> Result<Self, Refusal> {
        let mut letters = String::new();
        for Component(name, letter, widths) in COMPONENTS {
            let chosen = options.choice(name, &Vec::from_iter(widths.iter().map(|width| width.0)))?;
            let width = widths.iter().find(|width| Some(width.0) == chosen).map_or(0, |width| width.1);
            letters.extend(std::iter::repeat_n(letter, width));
        }
        letters += &"S".repeat(options.number("fractionalSecondDigits", 1..=3)?.unwrap_or(0) as usize);
        let zone = options.choice("timeZoneName", &ZONE_NAMES)?;
        letters.extend(ZONE_NAMES.iter().zip(ZONE_SKELETONS).find(|it| Some(*it.0) == zone).map(|it| it.1));
        Ok(Self(letters))
    }

    fn width(&self, letter: char) -> usize {
        self.0.matches(letter).count()
    }

    fn has_any(&self, letters: &str) -> bool {
        self.0.contains(|letter| letters.contains(letter))
    }
}

pub fn choose(options: &mut Options, sample: &Moment, is_iso: bool) -> Result<DateTimePattern, Refusal> {
    options.choice("formatMatcher", &["basic", "best fit"])?;
    let mut skeleton = Skeleton::read(options)?;
    let styles = (options.choice("dateStyle", &STYLES)?, options.choice("timeStyle", &STYLES)?);
    // Of `toLocaleDateString` and its kin: the kinds of field that will do, and those to add if there are none.
    let (required, defaults) = match options.text("shows") {
        Some("date") if styles.1.is_some() => return Err(Refusal::Misuse("a date has no timeStyle".into())),
        Some("time") if styles.0.is_some() => return Err(Refusal::Misuse("a time has no dateStyle".into())),
        Some("date") => ("EyMd", "yMd"),
        Some("time") => ("BjmsS", "jms"),
        Some(_) => ("EyMdBjmsS", "yMdjms"),
        None => ("EyMdBjmsS", "yMd"),
    };
    let has_style = styles != (None, None);
    if has_style && !skeleton.0.is_empty() {
        return Err(Refusal::Misuse("dateStyle and timeStyle cannot be used with single fields".into()));
    } else if !skeleton.has_any(required) {
        skeleton.0 += defaults;
    }
    choose_clock(options, !has_style && !skeleton.has_any("j"))?;
    let mut items = match has_style {
        true => by_style(options, styles, sample)?,
        false => by_fields(options, &skeleton, sample)?,
    };
    if is_iso {
        write_as_iso(&mut items);
    }
    describe(options, &items, has_style);
    for (name, style) in [("dateStyle", styles.0), ("timeStyle", styles.1)] {
        style.into_iter().for_each(|style| options.resolve(name, style));
    }
    Ok(runtime::Pattern::from(items).into())
}

/// In ISO's calendar, a whole date in numbers is the same in every language.
fn write_as_iso(items: &mut Vec<PatternItem>) {
    let is_number = |item: &PatternItem| {
        field_of(item).is_some_and(|(letter, field)| {
            "yMd".contains(letter) && matches!(field.length, FieldLength::One | FieldLength::Two)
        })
    };
    if let [first, _, last] = Vec::from_iter((0..items.len()).filter(|&at| is_number(&items[at])))[..] {
        let iso: runtime::Pattern<'_> = "y-MM-dd".parse().expect("a valid pattern");
        items.splice(first..=last, iso.items.iter());
    }
}

fn choose_clock(options: &mut Options, has_no_hour: bool) -> Result<(), Refusal> {
    let named = options.choice("hourCycle", &["h11", "h12", "h23", "h24"])?;
    let cycle = options.flag("hour12").map(|is_12| if is_12 { "h12" } else { "h23" }).or(named);
    if options.keyword(key!("hc"), cycle)?.is_some_and(|cycle| cycle == "h24") {
        return Err(unsupported("the hour cycle \"h24\""));
    }
    // The hour is then cut from the pattern, and must leave no "PM" behind.
    if has_no_hour {
        options.locale.extensions.unicode.keywords.set(key!("hc"), value!("h23"));
    }
    Ok(())
}

fn by_style(
    options: &Options,
    (date, time): (Option<&str>, Option<&str>),
    sample: &Moment,
) -> Result<Vec<PatternItem>, Refusal> {
    let mut fields = FieldSetBuilder::new();
    fields.date_fields = date.map(|style| if style == "full" { DateFields::YMDE } else { DateFields::YMD });
    fields.length = date.map(|style| match style {
        "short" => Length::Short,
        "medium" => Length::Medium,
        _ => Length::Long,
    });
    fields.time_precision =
        time.map(|style| if style == "short" { TimePrecision::Minute } else { TimePrecision::Second });
    fields.zone_style = match time {
        Some("full") => Some(ZoneStyle::SpecificLong),
        Some("long") => Some(ZoneStyle::SpecificShort),
        _ => None,
    };
    let items = nearest(options, fields.clone(), sample)?;
    // ICU4X would shorten Canada's 2027-01-06 to 27-1-6.
    if let [first, PatternItem::Literal('-'), ..] = &items[..]
        && field_of(first).is_some_and(|(letter, _)| letter == 'y')
    {
        fields.year_style = Some(YearStyle::Full);
        return nearest(options, fields, sample);
    }
    Ok(items)
}

fn by_fields(options: &Options, skeleton: &Skeleton, sample: &Moment) -> Result<Vec<PatternItem>, Refusal> {
    let mut fields = DateTimeFieldBag::from_skeleton(&skeleton.0).to_field_set_builder();
    fields.alignment = None;
    let month = skeleton.width('M');
    let lengths: &[Length] = match month {
        0 if skeleton.has_any("E") => &[Length::Medium],
        0..=2 => &[Length::Short, Length::Medium],
        4 => &[Length::Long],
        _ => &[Length::Medium, Length::Long],
    };
    // A locale's medium date may have the month as a number, or its short one as a name.
    let mut items = Vec::new();
    for &length in lengths {
        fields.length = Some(length);
        items = nearest(options, fields.clone(), sample)?;
        if fields_in(&items).all(|(letter, field)| letter != 'M' || is_name(field) == (month > 2)) {
            break;
        }
    }
    // ICU4X joins a weekday and a bare hour on a clock of twelve hours, whatever the locale's is.
    if skeleton.has_any("E") && skeleton.has_any("j") && !skeleton.has_any("GyMdms") {
        let mut time = fields.clone();
        time.date_fields = None;
        let time = nearest(options, time, sample)?;
        let clock = |items: &[PatternItem]| fields_in(items).find(|it| it.0 == 'j').map(|it| it.1.symbol);
        if clock(&items) != clock(&time) {
            items.retain(|it| field_of(it).is_some_and(|it| it.0 == 'E'));
            items.extend(", ".chars().map(PatternItem::Literal).chain(time));
        }
    }
    if !skeleton.has_any("j") {
        let place =
            |letters: &str| items.iter().position(|it| field_of(it).is_some_and(|it| letters.contains(it.0)));
        if let (Some(hour), Some(next)) = (place("j"), place(if skeleton.has_any("m") { "m" } else { "s" })) {
            items.drain(hour.min(next)..next);
        }
    }
    for item in &mut items {
        let Some((letter, field)) = field_of(item) else { continue };
        *item =
            PatternItem::Field(Field { length: width(letter, field, skeleton, &options.locale), ..field });
    }
    let is_shown = |letter| fields_in(&items).any(|field| field.0 == letter);
    match COMPONENTS.iter().find(|it| skeleton.has_any(&it.1.to_string()) != is_shown(it.1)) {
        Some(Component("dayPeriod", ..)) => Err(unsupported("dayPeriod")),
        Some(Component(name, ..)) => {
            Err(unsupported(format_args!("this set of a date's fields (see {name})")))
        }
        None => Ok(items),
    }
}

fn width(letter: char, field: Field, skeleton: &Skeleton, locale: &Locale) -> FieldLength {
    use FieldLength::*;
    let is_named = |tag: &&str| locale.id.language.as_str() == *tag || locale.id.normalizing_eq(tag);
    match (letter, skeleton.width(letter)) {
        // A month's name may be a number with a word that is in the pattern, as in Japanese.
        ('M', 3..) if !is_name(field) => field.length,
        ('m' | 's', 1) if !skeleton.has_any(if letter == 'm' { "js" } else { "m" }) => One,
        ('y', 1) if field.length == Two => One,
        ('M' | 'd', 1) if field.length == Two && UNPADDED.iter().any(is_named) => One,
        // ICU keeps a locale's own padding of the hour only while the minutes are plain.
        ('j', 1)
            if skeleton.width('m') == 2 && !locale.extensions.unicode.keywords.contains_key(&key!("hc")) =>
        {
            One
        }
        // A locale may pad a number that was not asked to be.
        (_, 0 | 1) => field.length,
        (_, 2) => Two,
        (_, 3) => Three,
        (_, 4) => Four,
        _ => Five,
    }
}

fn nearest(options: &Options, fields: FieldSetBuilder, sample: &Moment) -> Result<Vec<PatternItem>, Refusal> {
    let fields = fields.build_composite().map_err(no_data)?;
    let formatter = FixedCalendarDateTimeFormatter::<Gregorian, _>::try_new((&options.locale).into(), fields);
    let pattern = runtime::Pattern::from(formatter.map_err(no_data)?.format(sample).pattern());
    Ok(pattern.items.iter().collect())
}

/// Resolves the options as the pattern has them.
fn describe(options: &mut Options, items: &[PatternItem], has_style: bool) {
    for (_, field) in fields_in(items) {
        if let FieldSymbol::Hour(hour) = field.symbol {
            let cycle = match hour {
                Hour::H11 => "h11",
                Hour::H12 => "h12",
                Hour::H23 => "h23",
            };
            options.resolve("hourCycle", cycle);
            options.resolve("hour12", hour != Hour::H23);
        }
    }
    for Component(name, letter, widths) in COMPONENTS {
        let Some((_, field)) = fields_in(items).find(|field| field.0 == letter && !has_style) else {
            continue;
        };
        let width = match field.length {
            FieldLength::Two => 2,
            FieldLength::Three => 3,
            FieldLength::Four => 4,
            FieldLength::Five => 5,
            _ => 1,
        };
        options.resolve(name, widths.iter().find(|it| it.1 == width).unwrap_or(&widths[0]).0);
    }
    if let Ok(Some(digits)) = options.number("fractionalSecondDigits", 1..=3) {
        options.resolve("fractionalSecondDigits", digits);
    }
    if let Ok(Some(style)) = options.choice("timeZoneName", &ZONE_NAMES) {
        options.resolve("timeZoneName", style);
    }
}

fn is_name(field: Field) -> bool {
    matches!(field.length, FieldLength::Three | FieldLength::Four | FieldLength::Five)
}

fn fields_in(items: &[PatternItem]) -> impl Iterator<Item = (char, Field)> {
    items.iter().filter_map(field_of)
}

/// With its letter, if it is one of `COMPONENTS`.
fn field_of(item: &PatternItem) -> Option<(char, Field)> {
    let &PatternItem::Field(field) = item else { return None };
    let letter = match field.symbol {
        FieldSymbol::Weekday(_) => 'E',
        FieldSymbol::Era => 'G',
        FieldSymbol::Year(_) => 'y',
        FieldSymbol::Month(_) => 'M',
        FieldSymbol::Day(_) => 'd',
        FieldSymbol::Hour(_) => 'j',
        FieldSymbol::Minute => 'm',
        FieldSymbol::Second(_) | FieldSymbol::DecimalSecond(_) => 's',
        _ => return None,
    };
    Some((letter, field))
}
