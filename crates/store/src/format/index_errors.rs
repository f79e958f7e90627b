//! Finds the rows that say that an index has failed on a document.

use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::request::BrokenIndex;
use tidewell_model::{DocId, Json, Text};

use super::rows::INDEXES;
use super::{Reader, Span};
use crate::problem::Result;

const ERRORS: &str = "e";
/// Sorts above all sections of an index.
const PAST_SECTIONS: &str = "~";

/// The program, the index and the rest of a row's id.
fn parts(row: &str) -> Option<(&str, &str, &str)> {
    let mut parts = row.strip_prefix(INDEX_ROWS)?.splitn(3, '/');
    Some((parts.next()?, parts.next()?, parts.next()?))
}

pub fn is_index_error(row: &DocId) -> bool {
    row.as_bytes()
        .splitn(3, |byte| *byte == b'/')
        .nth(2)
        .is_some_and(|rest| rest.starts_with(ERRORS.as_bytes()))
}

impl Reader<'_> {
    pub fn count_index_errors(&self) -> Result<u64> {
        let mut count = 0;
        self.visit_index_errors(|_, _| {
            count += 1;
            true
        })?;
        Ok(count)
    }

    pub fn broken_indexes(&self) -> Result<Vec<BrokenIndex>> {
        Ok(self.index_errors()?.into_iter().map(|(index, _)| index).collect())
    }

    /// Each with what it has thrown.
    pub fn index_errors(&self) -> Result<Vec<(BrokenIndex, Json)>> {
        let mut broken = Vec::new();
        self.visit_index_errors(|key, row| {
            let why = INDEXES.decode(row).ok().and_then(|it| it.value.ok());
            broken.extend(str::from_utf8(key).ok().and_then(parts).map(|(program, index, rest)| {
                let index = BrokenIndex {
                    program: program.into(),
                    index: index.trim_start_matches('#').into(),
                    document: rest[ERRORS.len()..].into(),
                };
                (index, why.unwrap_or(Json::NULL))
            }));
            false
        })?;
        Ok(broken)
    }

    /// It seeks twice for each index. If `visit` gives false, it goes on with the next.
    fn visit_index_errors(&self, mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        let mut from = Text::default();
        loop {
            let mut start = None;
            self.scan(&INDEXES, &Span::all().from(&from), |key, _| {
                let parts = str::from_utf8(key).ok().and_then(parts);
                start = parts.map(|(program, index, _)| format!("{INDEX_ROWS}{program}/{index}/"));
                Ok(start.is_none())
            })?;
            let Some(start) = start else { return Ok(()) };
            let section = |name| Text::from([start.as_str(), name].concat());
            self.scan(&INDEXES, &Span::under(&section(ERRORS)), |key, row| Ok(visit(key, row)))?;
            from = section(PAST_SECTIONS);
        }
    }
}
