//! Keeping the figures that a list of spaces shows.

use tidewell_model::DocId;
use tidewell_model::load::Versioned;
use tidewell_model::request::BrokenIndex;

use super::Edit;
use crate::format::index_errors::is_index_error;
use crate::format::rows::{DERIVED, FAILURES, INDEXES};
use crate::format::{Span, decode, encoded_size};
use crate::part;
use crate::problem::{Result, absent_if_malformed};

impl Edit<'_, part::Values> {
    /// Comes before a derived value is written or removed. Returns the bytes that it has read, which are none in a
    /// space without errors.
    pub(super) fn count_derived_error(&mut self, id: &DocId, is_error: bool) -> Result<usize> {
        let may_be_error = self.header.cold.trouble.derived_errors > 0;
        let old = if may_be_error { absent_if_malformed(self.get(&DERIVED, id))? } else { None };
        let was_error = old.as_ref().is_some_and(|old| old.value.is_err());
        if is_error != was_error {
            let errors = self.header.derived_errors_mut();
            *errors = *errors + u64::from(is_error) - u64::from(was_error);
        }
        Ok(old.as_ref().map_or(0, encoded_size))
    }

    /// The same for a row of an index.
    pub(super) fn count_index_error(&mut self, row: &DocId, exists: bool) -> Result<()> {
        if is_index_error(row) {
            let count = self.header.cold.trouble.index_errors;
            let existed = count > 0 && absent_if_malformed(self.get(&INDEXES, row))?.is_some();
            *self.header.index_errors_mut() = count + u64::from(exists) - u64::from(existed);
        }
        Ok(())
    }

    pub fn broken_indexes(&self) -> Result<Vec<BrokenIndex>> {
        let trouble = &self.header.cold.trouble;
        if trouble.index_errors > 0 || trouble.failures_uncounted {
            self.stored.broken_indexes()
        } else {
            Ok(Vec::new())
        }
    }

    pub fn refresh_figures(&mut self) -> Result<()> {
        if !std::mem::take(self.header.failures_uncounted_mut()) {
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
        (*self.header.listed_failures_mut(), *self.header.derived_errors_mut()) = (listed, errors);
        *self.header.index_errors_mut() = self.stored.count_index_errors()?;
        Ok(())
    }
}
