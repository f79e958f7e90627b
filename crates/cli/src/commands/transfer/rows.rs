//! Splits CSV into rows and cells.

use std::borrow::Cow;

use anyhow::{Result, anyhow};
use csv_core::{ReadFieldResult, ReaderBuilder};

use super::dumps::Dialect;
use super::records::Lines;

const STRAY_QUOTE: &str =
    "a cell that starts with a quote must end with one, and have those within it doubled";

pub(super) struct Row<'a> {
    pub line: usize,
    pub cells: Vec<Cow<'a, str>>,
}

impl Row<'_> {
    pub fn names(&self) -> Vec<&str> {
        self.cells.iter().map(|cell| cell.trim()).collect()
    }

    /// Its filled cells. The first always counts, as a header may leave that column without a name.
    pub fn width(&self) -> usize {
        1 + filled(&self.cells[1..])
    }
}

fn filled(cells: &[Cow<'_, str>]) -> usize {
    cells.iter().filter(|cell| !cell.trim_start().is_empty()).count()
}

/// Those that are not blank.
pub(super) fn rows(text: &str, delimiter: u8, dialect: Dialect) -> impl Iterator<Item = Result<Row<'_>>> {
    let has_quotes = dialect == Dialect::Csv;
    let mut reader = ReaderBuilder::new().delimiter(delimiter).quoting(has_quotes).build();
    // The system gives it memory only as far as it is written.
    let mut buffer = vec![0; text.len() + 1];
    let (mut lines, mut rest) = (Lines::of(text), text);
    let all = std::iter::from_fn(move || {
        rest = rest.trim_start_matches(['\r', '\n', '\u{feff}']);
        let (line, mut cells) = (lines.at(text.len() - rest.len()), Vec::new());
        loop {
            // As in `1, "Ann"`.
            rest = Some(rest.trim_start_matches(' '))
                .filter(|it| has_quotes && it.starts_with('"'))
                .unwrap_or(rest);
            let (mut result, read, length) = reader.read_field(rest.as_bytes(), &mut buffer);
            if result == ReadFieldResult::InputEmpty {
                (result, ..) = reader.read_field(&[], &mut buffer[length..]);
            }
            let ReadFieldResult::Field { record_end } = result else { return None };
            let Some(cell) = checked(&rest[..read], &buffer[..length], has_quotes) else {
                return Some(Err(anyhow!("line {line}: {STRAY_QUOTE}")));
            };
            cells.push(cell);
            rest = &rest[read..];
            if record_end {
                return Some(Ok(Row { line, cells }));
            }
        }
    });
    all.filter(|row| !row.as_ref().is_ok_and(|row| filled(&row.cells) == 0))
}

/// The library takes any quotes, so a stray one would swallow the rows after it unnoticed.
fn checked<'a>(written: &'a str, cell: &[u8], has_quotes: bool) -> Option<Cow<'a, str>> {
    if !(has_quotes && written.starts_with('"')) && written.as_bytes().starts_with(cell) {
        return Some(written[..cell.len()].into());
    }
    let cell = str::from_utf8(cell).ok()?;
    let mut pieces = cell.split('"');
    pieces.try_fold(written, |rest, piece| rest.strip_prefix('"')?.strip_prefix(piece)?.strip_prefix('"'))?;
    Some(cell.to_owned().into())
}
