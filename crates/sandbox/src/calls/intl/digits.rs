//! Which digits of a number are shown: ECMA-402's SetNumberFormatDigitOptions and FormatNumericToString.

use fixed_decimal::{Decimal, RoundingIncrement, SignedRoundingMode, UnsignedRoundingMode};
use tidewell_model::ids::excerpt;

use super::{Options, Refusal, range_error, unsupported};

const MODES: [&str; 9] =
    ["halfExpand", "ceil", "floor", "expand", "trunc", "halfCeil", "halfFloor", "halfTrunc", "halfEven"];

/// The fewest digits and the most.
type Span = (i16, i16);

pub struct Digits {
    integer: i16,
    fraction: Option<Span>,
    significant: Option<Span>,
    prefers_precision: bool,
    /// As a factor and a power of ten.
    increment: (RoundingIncrement, i16),
    mode: SignedRoundingMode,
    strips_integers: bool,
}

impl Digits {
    pub fn new(options: &mut Options, mut usual: Span, is_compact: bool) -> Result<Self, Refusal> {
        let integer = options.number("minimumIntegerDigits", 1..=21)?.unwrap_or(1);
        let step = options.number("roundingIncrement", 1..=5000)?.unwrap_or(1);
        let mut priority = options
            .choice("roundingPriority", &["auto", "morePrecision", "lessPrecision"])?
            .unwrap_or("auto");
        if step != 1 {
            usual.1 = usual.0;
        }
        let mut significant = span(options, "Significant", 1..=21, (1, 21))?;
        let mut fraction = span(options, "Fraction", 0..=100, usual)?;
        if priority != "auto" {
            (significant, fraction) = (significant.or(Some((1, 21))), fraction.or(Some(usual)));
        } else if significant.is_some() {
            fraction = None;
        } else if is_compact && fraction.is_none() {
            (significant, fraction, priority) = (Some((1, 2)), Some((0, 0)), "morePrecision");
        } else {
            fraction = fraction.or(Some(usual));
        }
        if step != 1 && (significant.is_some() || fraction.is_some_and(|(least, most)| least != most)) {
            return Err(range_error("roundingIncrement needs a fixed number of fraction digits"));
        }

        options.resolve("minimumIntegerDigits", integer);
        for (kind, span) in [("Fraction", fraction), ("Significant", significant)] {
            if let Some((least, most)) = span {
                options.resolve(&format!("minimum{kind}Digits"), least);
                options.resolve(&format!("maximum{kind}Digits"), most);
            }
        }
        options.resolve("roundingIncrement", step);
        options.resolve("roundingPriority", priority);
        Ok(Self {
            integer,
            fraction,
            significant,
            prefers_precision: priority == "morePrecision",
            increment: increment(step)?,
            mode: mode(options.settle("roundingMode", &MODES)?),
            strips_integers: options.settle("trailingZeroDisplay", &["auto", "stripIfInteger"])? != "auto",
        })
    }

    pub fn round(&self, mut number: Decimal) -> Decimal {
        let last_significant = |number: &Decimal, count| number.nonzero_magnitude_start() + 1 - count;
        let significant = self.significant.filter(|&(_, most)| {
            let is_finer = |(_, fraction): Span| last_significant(&number, most) <= -fraction;
            self.fraction.is_none_or(|fraction| is_finer(fraction) == self.prefers_precision)
        });
        let last_shown = if let Some((least, most)) = significant {
            number.round_with_mode(last_significant(&number, most), self.mode);
            last_significant(&number, least)
        } else {
            let ((least, most), (factor, power)) = (self.fraction.unwrap_or_default(), self.increment);
            number.round_with_mode_and_increment(power - most, self.mode, factor);
            -least
        };
        number.trim_end();
        number.pad_end(last_shown);
        if self.strips_integers {
            number.trim_end_if_integer();
        }
        number.trim_start();
        number.pad_start(self.integer);
        number
    }
}

/// Parses a finite number. The bound leaves rounding and scaling room within a `Decimal`'s `i16`.
pub fn parse(text: &str) -> Result<Decimal, Refusal> {
    let fits = |number: &Decimal| number.nonzero_magnitude_start().unsigned_abs() < 10_000;
    text.replace("e+", "e")
        .parse()
        .ok()
        .filter(fits)
        .ok_or_else(|| unsupported(format_args!("the number {}", excerpt(text))))
}

/// `None` if neither end is given.
fn span(
    options: &Options,
    kind: &str,
    range: std::ops::RangeInclusive<i16>,
    usual: Span,
) -> Result<Option<Span>, Refusal> {
    let (min_name, max_name) = (format!("minimum{kind}Digits"), format!("maximum{kind}Digits"));
    Ok(match (options.number(&min_name, range.clone())?, options.number(&max_name, range)?) {
        (None, None) => None,
        (Some(least), None) => Some((least, least.max(usual.1))),
        (None, Some(most)) => Some((most.min(usual.0), most)),
        (Some(least), Some(most)) if least <= most => Some((least, most)),
        _ => return Err(range_error(format!("{min_name} is greater than {max_name}"))),
    })
}

fn increment(step: i16) -> Result<(RoundingIncrement, i16), Refusal> {
    match step {
        1 => Ok((RoundingIncrement::MultiplesOf1, 0)),
        2 => Ok((RoundingIncrement::MultiplesOf2, 0)),
        5 => Ok((RoundingIncrement::MultiplesOf5, 0)),
        25 => Ok((RoundingIncrement::MultiplesOf25, 0)),
        _ if step % 10 == 0 => increment(step / 10).map(|(factor, power)| (factor, power + 1)),
        _ => Err(range_error("roundingIncrement must be 1, 2, 5 or 25 times a power of ten")),
    }
}

fn mode(name: &str) -> SignedRoundingMode {
    use SignedRoundingMode::*;
    use UnsignedRoundingMode::*;
    match name {
        "ceil" => Ceil,
        "floor" => Floor,
        "halfCeil" => HalfCeil,
        "halfFloor" => HalfFloor,
        "expand" => Unsigned(Expand),
        "trunc" => Unsigned(Trunc),
        "halfTrunc" => Unsigned(HalfTrunc),
        "halfEven" => Unsigned(HalfEven),
        _ => Unsigned(HalfExpand),
    }
}
