//! A currency in a locale. ICU4X's own formatter fixes the number of digits and gives no parts, so this
//! reads its data.

use icu_experimental::dimension::currency::CurrencyType;
use icu_experimental::dimension::provider::currency::essentials::CurrencyEssentialsV1;
use icu_experimental::dimension::provider::currency::extended::CurrencyExtendedDataV1;
use icu_experimental::dimension::provider::currency::fractions::CurrencyFractionsV1;
use icu_experimental::dimension::provider::currency::patterns::CurrencyPatternsDataV1;
use icu_experimental::dimension::provider::currency::symbols::CurrencySymbolsV1;
use icu_experimental::provider::Baked;
use icu_locale::Locale;
use icu_pattern::{DoublePlaceholderKey, DoublePlaceholderPattern, PatternItem};
use icu_plurals::{PluralOperands, PluralRules};
use icu_provider::prelude::*;

use super::locale::load;
use super::numbers::Signs;
use super::parts::{LITERAL, Parts};
use super::{Options, Refusal, no_data, range_error};

pub struct Money {
    pub currency: CurrencyType,
    pub fraction_digits: i16,
    display: Display,
}

enum Display {
    Symbol {
        symbol: String,
        /// Whether it starts with a letter, and whether it ends with one. A space then sets it off.
        letters: (bool, bool),
        patterns: DataPayload<CurrencyEssentialsV1>,
        is_accounting: bool,
    },
    Name {
        names: Option<DataPayload<CurrencyExtendedDataV1>>,
        patterns: DataPayload<CurrencyPatternsDataV1>,
    },
}

impl Money {
    pub fn new(options: &mut Options, numbering_system: &str) -> Result<Self, Refusal> {
        let code = options.text("currency").map(str::to_ascii_uppercase);
        let code = code.ok_or_else(|| Refusal::Misuse("the style \"currency\" needs a currency".into()))?;
        let currency = CurrencyType::try_from_str(&code.to_ascii_lowercase())
            .map_err(|_| range_error(format!("{code:?} is not a currency's code")))?;
        options.resolve("currency", &*code);
        let width = options.settle("currencyDisplay", &["symbol", "narrowSymbol", "code", "name"])?;
        let is_accounting = options.settle("currencySign", &["standard", "accounting"])? == "accounting";

        let locale = &options.locale;
        let symbol = |suffix| load::<CurrencySymbolsV1>(&Baked, locale, &format!("{code}{suffix}"));
        let symbol = match width {
            "symbol" => symbol(""),
            "narrowSymbol" => symbol("n").or_else(|| symbol("")),
            _ => None,
        };
        let symbol = symbol.as_ref().map(|symbol| symbol.payload.get());
        let display = match width {
            "name" => Display::Name {
                names: load(&Baked, locale, &code).map(|names| names.payload),
                patterns: patterns(locale, numbering_system)?,
            },
            _ => Display::Symbol {
                symbol: symbol.map_or(code, |symbol| symbol.as_str().into()),
                letters: symbol.map_or((true, true), |it| (it.starts_with_letter(), it.ends_with_letter())),
                patterns: patterns(locale, numbering_system)?,
                is_accounting,
            },
        };
        let fractions: DataResponse<CurrencyFractionsV1> = Baked.load(Default::default()).map_err(no_data)?;
        Ok(Self {
            currency,
            fraction_digits: fractions.payload.get().resolve(currency).digits.into(),
            display,
        })
    }

    pub fn dress(&self, number: &Parts, signs: &Signs<'_>, plural: (PluralOperands, &PluralRules)) -> Parts {
        match &self.display {
            Display::Name { names, patterns } => {
                let code = self.currency.iso_code();
                let name = names.as_ref().map_or(&*code, |names| names.get().get(plural.0, plural.1));
                fill(patterns.get().get(plural.0, plural.1), &signs.around(number), name, signs)
            }
            &Display::Symbol { ref symbol, letters: (starts, ends), ref patterns, is_accounting } => {
                let all = patterns.get();
                let (positive, negative) = match is_accounting {
                    true => {
                        (all.get_positive_accounting(starts, ends), all.get_negative_accounting(starts, ends))
                    }
                    false => (all.get_positive(starts, ends), all.get_negative(starts, ends)),
                };
                // A plus stands where the minus would, but gets no parentheses.
                let has_minus = |pattern: &&DoublePlaceholderPattern| {
                    pattern.iter().any(|item| matches!(item, PatternItem::Literal(it) if it.contains(MINUS)))
                };
                match negative.filter(|it| signs.is_negative() || signs.is_shown() && has_minus(it)) {
                    Some(pattern) => fill(pattern, number, symbol, signs),
                    None => signs.around(&fill(positive, number, symbol, signs)),
                }
            }
        }
    }
}

const MINUS: [char; 2] = ['-', '\u{2212}'];

fn fill(pattern: &DoublePlaceholderPattern, number: &Parts, currency: &str, signs: &Signs<'_>) -> Parts {
    let mut parts = Parts::default();
    for item in pattern.iter() {
        match item {
            PatternItem::Placeholder(DoublePlaceholderKey::Place0) => parts.append(number),
            PatternItem::Placeholder(DoublePlaceholderKey::Place1) => {
                parts.push_trimmed("currency", currency)
            }
            PatternItem::Literal(text) => match text.split_once(MINUS) {
                Some((before, after)) => {
                    parts.push(LITERAL, before);
                    parts.append(&signs.around(&Parts::default()));
                    parts.push(LITERAL, after);
                }
                None => parts.push(LITERAL, text),
            },
        }
    }
    parts
}

pub fn patterns<M: DataMarker>(locale: &Locale, numbering_system: &str) -> Result<DataPayload<M>, Refusal>
where
    Baked: DataProvider<M>,
{
    let found = load(&Baked, locale, numbering_system).or_else(|| load(&Baked, locale, ""));
    found.map(|found| found.payload).ok_or_else(|| no_data("no pattern"))
}
