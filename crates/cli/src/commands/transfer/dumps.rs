//! Tells a database's tab-separated dump from CSV. It quotes nothing and escapes with backslashes, so it would be misread.

use anyhow::{Result, bail};

use super::rows::Row;

const ESCAPES: [&str; 4] = [r"\\", r"\n", r"\r", r"\t"];

/// Stops at the first cell that a dump means otherwise, if the file has a sign of being one: a dump's null, or
/// quotes that would join lines which are each a whole row.
pub(super) fn check(text: &str, header: &Row<'_>) -> Result<()> {
    let lines = || (1..).zip(text.lines()).skip(header.line).filter(|(_, line)| !line.is_empty());
    let find = |is_it: fn(&str) -> bool| lines().find(|(_, line)| line.split('\t').any(is_it));
    let doubtful: Option<(usize, &str)> = if find(|cell| cell == r"\N").is_some() {
        find(|cell| cell.starts_with('"') || ESCAPES.iter().any(|it| cell.contains(it)))
    } else if lines().all(|(_, line)| line.split('\t').count() == header.cells.len()) {
        find(|cell| cell.starts_with('"') && cell.matches('"').count() % 2 == 1)
    } else {
        None
    };
    let Some((line, _)) = doubtful else { return Ok(()) };
    bail!(
        "line {line}: this may be a database's dump, whose quotes and backslashes mean something else than in CSV; \
        export it as CSV with commas"
    )
}
