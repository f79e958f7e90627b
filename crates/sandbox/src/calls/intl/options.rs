//! Reads a service's options, and notes what `resolvedOptions` is to say of them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use icu_decimal::provider::{Baked, DecimalDigitsV1, DecimalSymbolsV1};
use icu_locale::extensions::unicode::{Key, key};
use icu_locale::{Locale, locale};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::{Refusal, locale, range_error, unsupported};

/// An option's value. A `Value` would not do, since a program's text could nest that without bound.
#[derive(Deserialize)]
#[serde(untagged)]
pub enum Given {
    Text(String),
    Flag(bool),
    /// `None` if it is not finite.
    Number(Option<f64>),
}

pub struct Options {
    /// With the keywords that the service has read, whether the tag or an option gave them.
    pub locale: Locale,
    requested: Locale,
    /// With only those of them that the tag gave.
    shown: Locale,
    given: BTreeMap<String, Given>,
    resolved: Map<String, Value>,
}

impl Options {
    pub fn new(tags: &[String], given: BTreeMap<String, Given>) -> Result<Self, Refusal> {
        let locales: Vec<_> = tags.iter().map(|tag| locale::parse(tag)).collect::<Result<_, _>>()?;
        let requested = locales.into_iter().find(locale::is_available).unwrap_or(locale!("en-US"));
        let locale = Locale::from(requested.id.clone());
        let options = Self { shown: locale.clone(), locale, requested, given, resolved: Map::new() };
        options.choice("localeMatcher", &["lookup", "best fit"])?;
        Ok(options)
    }

    pub fn text(&self, name: &str) -> Option<&str> {
        let Given::Text(text) = self.given.get(name)? else { return None };
        Some(text)
    }

    pub fn flag(&self, name: &str) -> Option<bool> {
        let Given::Flag(flag) = self.given.get(name)? else { return None };
        Some(*flag)
    }

    pub fn choice(&self, name: &str, values: &[&'static str]) -> Result<Option<&'static str>, Refusal> {
        let Some(given) = self.text(name) else { return Ok(None) };
        let found = values.iter().find(|&&value| value == given).copied();
        found.map(Some).ok_or_else(|| range_error(format!("{name} must be one of {values:?}, not {given:?}")))
    }

    /// A choice whose default is the first value, and which is resolved as it was made.
    pub fn settle(&mut self, name: &str, values: &[&'static str]) -> Result<&'static str, Refusal> {
        let value = self.choice(name, values)?.unwrap_or(values[0]);
        self.resolve(name, value);
        Ok(value)
    }

    pub fn number(&self, name: &str, range: RangeInclusive<i16>) -> Result<Option<i16>, Refusal> {
        let Some(given) = self.given.get(name) else { return Ok(None) };
        let (least, most) = range.into_inner();
        let number = if let Given::Number(number) = given { *number } else { None };
        let number = number.filter(|number| (least.into()..=most.into()).contains(number));
        let number = number.ok_or_else(|| range_error(format!("{name} must be from {least} to {most}")))?;
        Ok(Some(number as i16))
    }

    /// A keyword of the tag, such as `hc` in `en-u-hc-h23`, unless an option overrides it.
    pub fn keyword(&mut self, key: Key, option: Option<&str>) -> Result<Option<String>, Refusal> {
        let parse =
            |text: &str| text.parse().map_err(|_| range_error(format!("{text:?} is no valid option")));
        let in_tag = self.requested.extensions.unicode.keywords.get(&key);
        let Some(value) = option.map(parse).transpose()?.or(in_tag.cloned()) else { return Ok(None) };
        if in_tag == Some(&value) {
            self.shown.extensions.unicode.keywords.set(key, value.clone());
        }
        let text = value.to_string();
        self.locale.extensions.unicode.keywords.set(key, value);
        Ok(Some(text))
    }

    /// A keyword that the option of this name overrides.
    pub fn named_keyword(&mut self, key: Key, name: &str) -> Result<Option<String>, Refusal> {
        self.keyword(key, self.text(name).map(str::to_owned).as_deref())
    }

    pub fn numbering_system(&mut self) -> Result<String, Refusal> {
        let system = self.named_keyword(key!("nu"), "numberingSystem")?.or_else(|| {
            Some(locale::load::<DecimalSymbolsV1>(&Baked, &self.locale, "")?.payload.get().numsys().into())
        });
        let system = system.unwrap_or_default();
        if locale::load::<DecimalDigitsV1>(&Baked, &Locale::UNKNOWN, &system).is_none() {
            return Err(unsupported(format_args!("the numbering system {system:?}")));
        }
        self.resolve("numberingSystem", &*system);
        Ok(system)
    }

    pub fn resolve(&mut self, name: &str, value: impl Into<Value>) {
        self.resolved.insert(name.into(), value.into());
    }
}

impl From<&Options> for Value {
    fn from(options: &Options) -> Self {
        let locale = ("locale".to_owned(), options.shown.to_string().into());
        [locale].into_iter().chain(options.resolved.clone()).collect()
    }
}
