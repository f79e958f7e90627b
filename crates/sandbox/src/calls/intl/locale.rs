//! Language tags, and the locale data that ICU4X has no formatter for.

use icu_datetime::provider::names::DatetimeNamesWeekdayV1;
use icu_datetime::provider::semantic_skeletons::marker_attrs::WIDE;
use icu_locale::{Locale, LocaleCanonicalizer};
use icu_provider::prelude::*;
use tidewell_model::ids::excerpt;

use super::{Refusal, range_error};

const TAG_BYTES: usize = 256;

pub fn parse(tag: &str) -> Result<Locale, Refusal> {
    let parsed = Some(tag).filter(|tag| tag.len() <= TAG_BYTES).and_then(|tag| tag.parse().ok());
    let mut locale =
        parsed.ok_or_else(|| range_error(format!("{:?} is not a language tag", excerpt(tag))))?;
    LocaleCanonicalizer::new_common().canonicalize(&mut locale);
    Ok(locale)
}

/// ICU4X lists no locales. It has one if that has names for the weekdays other than the root's.
pub fn is_available(locale: &Locale) -> bool {
    let found = load::<DatetimeNamesWeekdayV1>(&icu_datetime::provider::Baked, locale, WIDE.as_str());
    !locale.id.language.is_unknown()
        && found.is_some_and(|found| found.metadata.locale.is_none_or(|used| !used.is_unknown()))
}

pub fn load<M: DataMarker>(
    provider: &impl DataProvider<M>,
    locale: &Locale,
    attributes: &str,
) -> Option<DataResponse<M>> {
    let locale = M::make_locale(locale.into());
    let attributes = DataMarkerAttributes::try_from_str(attributes).ok()?;
    let id = DataIdentifierBorrowed::for_marker_attributes_and_locale(attributes, &locale);
    provider.load(DataRequest { id, ..Default::default() }).ok()
}
