//! The separators of a number's digits, as a provider of data for ICU4X's `DecimalFormatter`.

use icu_decimal::provider::{Baked, DecimalDigitsV1, DecimalSymbolsV1};
use icu_experimental::dimension::currency::CurrencyType;
use icu_experimental::dimension::provider::currency::symbols::CurrencyDecimalSymbolsV1;
use icu_provider::prelude::*;

pub struct Separators {
    /// Some locales separate the digits of money otherwise than those of plain numbers.
    pub currency: Option<CurrencyType>,
    /// ICU4X takes "always" for "auto", which leaves four digits together in some locales.
    pub always_groups: bool,
}

impl DataProvider<DecimalSymbolsV1> for Separators {
    fn load(&self, request: DataRequest<'_>) -> Result<DataResponse<DecimalSymbolsV1>, DataError> {
        let for_money = self.currency.and_then(|currency| {
            let system = DecimalSymbolsV1::parse_attributes(request.id.marker_attributes);
            let buffer = &mut Default::default();
            let attributes = CurrencyDecimalSymbolsV1::make_attributes(system, currency, buffer);
            let id = DataIdentifierBorrowed::for_marker_attributes_and_locale(attributes, request.id.locale);
            let request = DataRequest { id, ..request };
            DataProvider::<CurrencyDecimalSymbolsV1>::load(&icu_experimental::provider::Baked, request).ok()
        });
        let mut found: DataResponse<DecimalSymbolsV1> =
            for_money.map_or_else(|| Baked.load(request), |found| Ok(found.cast()))?;
        if self.always_groups {
            found.payload.with_mut(|symbols| symbols.grouping_sizes.min_grouping = 1);
        }
        Ok(found)
    }
}

impl DataProvider<DecimalDigitsV1> for Separators {
    fn load(&self, request: DataRequest<'_>) -> Result<DataResponse<DecimalDigitsV1>, DataError> {
        Baked.load(request)
    }
}
