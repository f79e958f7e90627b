//! `Intl.PluralRules`, `Intl.ListFormat` and `Intl.RelativeTimeFormat`.

use fixed_decimal::Sign;
use icu_experimental::relativetime::options::Numeric;
use icu_experimental::relativetime::{RelativeTimeFormatter, RelativeTimeFormatterOptions};
use icu_list::ListFormatter;
use icu_list::options::{ListFormatterOptions, ListLength};
use icu_locale::Locale;
use icu_plurals::PluralCategory;
use tidewell_model::ids::excerpt;

use super::digits::{self, Digits};
use super::parts::LITERAL;
use super::{Answer, Arguments, Options, Parts, Refusal, Service, no_data, range_error};

const STYLES: [&str; 3] = ["long", "short", "narrow"];

pub struct PluralRules {
    rules: icu_plurals::PluralRules,
    digits: Digits,
}

impl PluralRules {
    pub fn new(options: &mut Options) -> Result<Self, Refusal> {
        let rules = match options.settle("type", &["cardinal", "ordinal"])? {
            "ordinal" => icu_plurals::PluralRules::try_new_ordinal((&options.locale).into()),
            _ => icu_plurals::PluralRules::try_new_cardinal((&options.locale).into()),
        };
        let (rules, digits) = (rules.map_err(no_data)?, Digits::new(options, (0, 3), false)?);
        options.resolve("pluralCategories", Vec::from_iter(rules.categories().map(category_name)));
        Ok(Self { rules, digits })
    }
}

impl Service for PluralRules {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal> {
        let category = match &*args.string("a number")? {
            "NaN" | "Infinity" | "-Infinity" => PluralCategory::Other,
            text => self.rules.category_for(&self.digits.round(digits::parse(text)?)),
        };
        Ok(Answer::Parts(Parts::one(LITERAL, category_name(category))))
    }
}

fn category_name(category: PluralCategory) -> &'static str {
    match category {
        PluralCategory::Zero => "zero",
        PluralCategory::One => "one",
        PluralCategory::Two => "two",
        PluralCategory::Few => "few",
        PluralCategory::Many => "many",
        PluralCategory::Other => "other",
    }
}

pub struct ListFormat(ListFormatter);

impl ListFormat {
    pub fn new(options: &mut Options) -> Result<Self, Refusal> {
        let make = match options.settle("type", &["conjunction", "disjunction", "unit"])? {
            "conjunction" => ListFormatter::try_new_and,
            "disjunction" => ListFormatter::try_new_or,
            _ => ListFormatter::try_new_unit,
        };
        let length = match options.settle("style", &STYLES)? {
            "long" => ListLength::Wide,
            "short" => ListLength::Short,
            _ => ListLength::Narrow,
        };
        let settings = ListFormatterOptions::default().with_length(length);
        make((&options.locale).into(), settings).map(Self).map_err(no_data)
    }
}

impl Service for ListFormat {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal> {
        let items = args.array("the list", |args| args.string("an item of the list"))?;
        Ok(Answer::Parts(Parts::of(self.0.format(items.iter().map(|item| &**item)))))
    }
}

pub struct RelativeTimeFormat {
    locale: Locale,
    style: usize,
    settings: RelativeTimeFormatterOptions,
}

impl RelativeTimeFormat {
    pub fn new(options: &mut Options) -> Result<Self, Refusal> {
        let style = options.settle("style", &STYLES)?;
        let numeric = match options.settle("numeric", &["always", "auto"])? {
            "auto" => Numeric::Auto,
            _ => Numeric::Always,
        };
        options.numbering_system()?;
        Ok(Self {
            locale: options.locale.clone(),
            style: STYLES.iter().take_while(|&&it| it != style).count(),
            settings: RelativeTimeFormatterOptions::default().with_numeric(numeric),
        })
    }
}

impl Service for RelativeTimeFormat {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal> {
        use RelativeTimeFormatter as F;
        let mut amount = digits::parse(&args.string("a number")?)?.rounded(-3);
        amount.trim_end();
        // ICU4X has "today" only for a zero without a sign.
        if amount.is_zero() && self.settings.numeric == Some(Numeric::Auto) {
            amount.set_sign(Sign::None);
        }
        let by_style = match &*args.string("a unit")? {
            "second" => [F::try_new_long_second, F::try_new_short_second, F::try_new_narrow_second],
            "minute" => [F::try_new_long_minute, F::try_new_short_minute, F::try_new_narrow_minute],
            "hour" => [F::try_new_long_hour, F::try_new_short_hour, F::try_new_narrow_hour],
            "day" => [F::try_new_long_day, F::try_new_short_day, F::try_new_narrow_day],
            "week" => [F::try_new_long_week, F::try_new_short_week, F::try_new_narrow_week],
            "month" => [F::try_new_long_month, F::try_new_short_month, F::try_new_narrow_month],
            "quarter" => [F::try_new_long_quarter, F::try_new_short_quarter, F::try_new_narrow_quarter],
            "year" => [F::try_new_long_year, F::try_new_short_year, F::try_new_narrow_year],
            other => return Err(range_error(format!("{:?} is not a unit of time", excerpt(other)))),
        };
        let formatter = by_style[self.style]((&self.locale).into(), self.settings).map_err(no_data)?;
        Ok(Answer::Parts(Parts::of(formatter.format(amount))))
    }
}
