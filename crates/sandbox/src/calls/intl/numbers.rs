//! `Intl.NumberFormat`.

use fixed_decimal::{Decimal, Sign, SignDisplay};
use icu_decimal::options::GroupingStrategy;
use icu_decimal::{CompactDecimalFormatter, DecimalFormatter};
use icu_experimental::dimension::provider::percent::DecimalPercentV1;
use icu_experimental::dimension::provider::units::categorized_display_names::*;
use icu_experimental::provider::Baked;
use icu_pattern::{DoublePlaceholderKey, PatternItem, SinglePlaceholderPattern};
use icu_plurals::{PluralOperands, PluralRules};
use icu_provider::DataPayload;

use super::digits::{self, Digits};
use super::money::{self, Money};
use super::separators::Separators;
use super::{Answer, Arguments, Options, Parts, Refusal, Service, locale, no_data, unsupported};

pub struct NumberFormat {
    style: Style,
    digits: Digits,
    decimal: DecimalFormatter,
    compact: Option<CompactDecimalFormatter>,
    sign_display: SignDisplay,
    plurals: PluralRules,
}

enum Style {
    Decimal,
    Percent(DataPayload<DecimalPercentV1>),
    Currency(Money),
    Unit(DataPayload<UnitsNamesDurationCoreV1>),
}

impl NumberFormat {
    pub fn new(options: &mut Options) -> Result<Self, Refusal> {
        let system = options.numbering_system()?;
        let style = match options.settle("style", &["decimal", "percent", "currency", "unit"])? {
            "percent" => Style::Percent(money::patterns(&options.locale, &system)?),
            "currency" => Style::Currency(Money::new(options, &system)?),
            "unit" => Style::Unit(unit(options)?),
            _ => Style::Decimal,
        };
        let is_compact =
            match options.settle("notation", &["standard", "compact", "scientific", "engineering"])? {
                "standard" => false,
                "compact" => true,
                other => return Err(unsupported(format_args!("the notation {other:?}"))),
            };
        let usual = match &style {
            Style::Currency(money) => (money.fraction_digits, money.fraction_digits),
            Style::Percent(_) => (0, 0),
            _ => (0, 3),
        };
        let grouping = grouping(options, is_compact)?;
        let locale = options.locale.clone();
        let separators = Separators {
            currency: if let Style::Currency(money) = &style { Some(money.currency) } else { None },
            always_groups: grouping == GroupingStrategy::Always,
        };
        let decimal = DecimalFormatter::try_new_unstable(&separators, (&locale).into(), grouping.into());
        let compact = match is_compact
            .then(|| options.settle("compactDisplay", &["short", "long"]))
            .transpose()?
        {
            Some("long") => Some(CompactDecimalFormatter::try_new_long((&locale).into(), grouping.into())),
            Some(_) => Some(CompactDecimalFormatter::try_new_short((&locale).into(), grouping.into())),
            None => None,
        };
        Ok(Self {
            style,
            digits: Digits::new(options, usual, is_compact)?,
            decimal: decimal.map_err(no_data)?,
            compact: compact.transpose().map_err(no_data)?,
            sign_display: match options
                .settle("signDisplay", &["auto", "never", "always", "exceptZero", "negative"])?
            {
                "never" => SignDisplay::Never,
                "always" => SignDisplay::Always,
                "exceptZero" => SignDisplay::ExceptZero,
                "negative" => SignDisplay::Negative,
                _ => SignDisplay::Auto,
            },
            plurals: PluralRules::try_new_cardinal((&locale).into()).map_err(no_data)?,
        })
    }

    /// The number without its sign, and the value that this shows.
    fn finite(&self, mut number: Decimal) -> Result<(Parts, Decimal), Refusal> {
        if matches!(self.style, Style::Percent(_)) {
            number.multiply_pow10(2);
        }
        let exponent_at =
            |magnitude| self.compact.as_ref().map_or(0, |it| it.compact_exponent_for_magnitude(magnitude));
        let scaled = |exponent: u8| {
            let scaled = number.absolute.clone().multiplied_pow10(-i16::from(exponent));
            self.digits.round(Decimal::new(number.sign, scaled))
        };
        // Rounding may carry into the next name, as from 999.9K to 1M.
        let first = exponent_at(number.nonzero_magnitude_start());
        let exponent = exponent_at(scaled(first).nonzero_magnitude_start() + i16::from(first));
        let mut shown = scaled(exponent);
        let unsigned = shown.clone().with_sign(Sign::None);
        let plain = Parts::of(self.decimal.format(&unsigned));
        let Some(compact) = self.compact.as_ref().filter(|_| exponent > 0) else { return Ok((plain, shown)) };

        let named = Parts::of(compact.format_with_exponent(&unsigned, exponent).map_err(no_data)?);
        let mut parts = Parts::default();
        for (kind, text) in &named.list {
            if *kind == super::parts::LITERAL {
                parts.push_trimmed("compact", text)
            } else {
                parts.push(kind, text)
            }
        }
        shown.multiply_pow10(exponent.into());
        Ok((parts, shown))
    }
}

impl Service for NumberFormat {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal> {
        // The stand-ins have the right sign and plural.
        let (number, shown) = match &*args.string("a number")? {
            "NaN" => (Parts::one("nan", "NaN"), 0.into()),
            "Infinity" => (Parts::one("infinity", "∞"), 100.into()),
            "-Infinity" => (Parts::one("infinity", "∞"), (-100).into()),
            text => self.finite(digits::parse(text)?)?,
        };
        let operands = PluralOperands::from(&shown);
        let signs = Signs { sign: shown.with_sign_display(self.sign_display).sign, decimal: &self.decimal };
        Ok(Answer::Parts(match &self.style {
            Style::Decimal => signs.around(&number),
            Style::Currency(money) => money.dress(&number, &signs, (operands, &self.plurals)),
            Style::Unit(names) => {
                fill(names.get().get(operands, &self.plurals), &signs.around(&number), "unit")
            }
            Style::Percent(patterns) if !signs.is_shown() => {
                fill(&patterns.get().unsigned_pattern, &number, "percentSign")
            }
            Style::Percent(patterns) => {
                let mut parts = Parts::default();
                for item in patterns.get().signed_pattern.iter() {
                    match item {
                        PatternItem::Literal(text) => parts.push_trimmed("percentSign", text),
                        PatternItem::Placeholder(DoublePlaceholderKey::Place0) => parts.append(&number),
                        PatternItem::Placeholder(_) => parts.append(&signs.around(&Parts::default())),
                    }
                }
                parts
            }
        }))
    }
}

/// The sign that a number is to show, as its locale writes that.
pub struct Signs<'a> {
    sign: Sign,
    decimal: &'a DecimalFormatter,
}

impl Signs<'_> {
    pub fn is_shown(&self) -> bool {
        self.sign != Sign::None
    }

    pub fn is_negative(&self) -> bool {
        self.sign == Sign::Negative
    }

    pub fn around(&self, inner: &Parts) -> Parts {
        let mut parts = Parts::default();
        for (kind, text) in &Parts::of(self.decimal.format(&Decimal::from(1).with_sign(self.sign))).list {
            if *kind == "integer" { parts.append(inner) } else { parts.push(kind, text) }
        }
        parts
    }
}

/// The pattern's own words are parts of this kind.
fn fill(pattern: &SinglePlaceholderPattern, number: &Parts, kind: &'static str) -> Parts {
    let mut parts = Parts::default();
    for item in pattern.iter() {
        match item {
            PatternItem::Literal(text) => parts.push_trimmed(kind, text),
            PatternItem::Placeholder(_) => parts.append(number),
        }
    }
    parts
}

fn grouping(options: &mut Options, is_compact: bool) -> Result<GroupingStrategy, Refusal> {
    let name = match options.flag("useGrouping") {
        Some(false) => {
            options.resolve("useGrouping", false);
            return Ok(GroupingStrategy::Never);
        }
        Some(true) => Some("always"),
        None => options.choice("useGrouping", &["auto", "always", "min2", "true", "false"])?,
    };
    let (name, strategy) = match name {
        Some("always") => ("always", GroupingStrategy::Always),
        Some("min2") => ("min2", GroupingStrategy::Min2),
        _ if is_compact && name != Some("auto") => ("min2", GroupingStrategy::Min2),
        _ => ("auto", GroupingStrategy::Auto),
    };
    options.resolve("useGrouping", name);
    Ok(strategy)
}

fn unit(options: &mut Options) -> Result<DataPayload<UnitsNamesDurationCoreV1>, Refusal> {
    let unit = options.text("unit").map(str::to_owned);
    let unit = unit.ok_or_else(|| Refusal::Misuse("the style \"unit\" needs a unit".into()))?;
    options.resolve("unit", &*unit);
    let name = format!("{}-{unit}", options.settle("unitDisplay", &["short", "narrow", "long"])?);
    // A unit is in one of three tables, by how common it is in the locale. The others may have the root's name for it.
    let mut found = Vec::new();
    macro_rules! search {
        ($($table:ty),*) => {$(
            found.extend(locale::load::<$table>(&Baked, &options.locale, &name).map(|it| it.cast()));
        )*};
    }
    search!(UnitsNamesDurationCoreV1, UnitsNamesDurationExtendedV1, UnitsNamesDurationOutlierV1);
    search!(UnitsNamesLengthCoreV1, UnitsNamesLengthExtendedV1, UnitsNamesLengthOutlierV1);
    search!(UnitsNamesMassCoreV1, UnitsNamesMassExtendedV1, UnitsNamesMassOutlierV1);
    let nearest = found.into_iter().max_by_key(|it: &icu_provider::DataResponse<_>| {
        it.metadata.locale.map_or((true, true), |used| (!used.is_unknown(), used.region.is_some()))
    });
    nearest.map(|it| it.payload).ok_or_else(|| unsupported(format_args!("the unit {unit:?}")))
}
