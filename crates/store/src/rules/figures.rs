//! Keeping the figures that a list of spaces shows.

use tidewell_model::DocId;
use tidewell_model::load::Versioned;

use super::Edit;
use crate::format::rows::{DERIVED, FAILURES};
use crate::format::{Span, decode};
use crate::problem::{Result, absent_if_malformed};

impl Edit<'_> {
    /// Comes before a derived value is written or removed. It reads nothing in a space without errors.
    pub(super) fn count_derived_error(&mut self, id: &DocId, is_error: bool) -> Result<()> {
        let was_error = self.header.cold.trouble.derived_errors > 0
            && absent_if_malformed(self.get(&DERIVED, id))?.is_some_and(|old| old.value.is_err());
        if is_error != was_error {
            let errors = &mut self.header.cold.trouble.derived_errors;
            *errors = *errors + u64::from(is_error) - u64::from(was_error);
        }
        Ok(())
    }

    pub fn refresh_figures(&mut self) -> Result<()> {
        self.recount_if_outdated()?;
        if !std::mem::take(&mut self.header.cold.trouble.failures_uncounted) {
            return Ok(());
        }
        let (mut listed, mut errors) = (0, 0);
        self.stored.scan(&FAILURES, &Span::all(), |_, _| {
            listed += 1;
            Ok(true)
        })?;
        self.stored.scan(&DERIVED, &Span::all(), |_, row| {
            errors += u64::from(decode::<Versioned>(row).is_some_and(|it| it.value.is_err()));
            Ok(true)
        })?;
        (self.header.cold.trouble.listed_failures, self.header.cold.trouble.derived_errors) =
            (listed, errors);
        Ok(())
    }
}
