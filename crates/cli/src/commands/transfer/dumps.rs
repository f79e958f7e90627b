//! A database's tab-separated dump. It quotes nothing and escapes with backslashes, where CSV does the opposite.

use std::borrow::Cow;

use anyhow::{Result, bail};

use super::rows::Row;

const NULL: &str = r"\N";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Dialect {
    /// Quotes enclose a cell, and backslashes are text, as from a spreadsheet
    Csv,
    /// Backslashes escape, and quotes are text, as from PostgreSQL or MySQL
    Dump,
}

impl Dialect {
    /// Of a file with tabs. Stops at the first cell that the two mean differently, unless the file shows which it is.
    pub(super) fn of(text: &str, header: &Row<'_>) -> Result<Self> {
        let numbered = || (1..).zip(text.lines().flat_map(|line| line.split('\r')));
        let lines = || numbered().skip(header.line - 1).filter(|(_, line)| !line.is_empty());
        let find = |is_it: fn(&str) -> bool| -> Option<usize> {
            let has_it = |line: &str| line.split('\t').any(|cell| is_it(cell.trim_start_matches(' ')));
            lines().find(|(_, line)| has_it(line)).map(|(number, _)| number)
        };
        let mut quote = find(|cell| cell.starts_with('"'));
        let mut escape = find(|cell| cell != NULL && cell.contains('\\'));
        let has_null = find(|cell| cell == NULL).is_some();
        if !has_null {
            let is_no_dump = find(|cell| matches!(unescaped(cell), Err(BadEscape::Unknown(_)))).is_some();
            let quotes_enclose = match find(|it| it.starts_with('"') && it.matches('"').count() % 2 == 1) {
                // Unless they would join lines that are each a whole row.
                Some(_) => lines().any(|(_, line)| line.split('\t').count() != header.cells.len()),
                None => is_no_dump || quote == Some(header.line) || find(has_doubled_quotes).is_some(),
            };
            (quote, escape) = (quote.filter(|_| !quotes_enclose), escape.filter(|_| !is_no_dump));
        }
        match quote.into_iter().chain(escape).min() {
            None => Ok(if has_null { Self::Dump } else { Self::Csv }),
            Some(line) => bail!(
                "line {line}: this may be a database's dump, whose quotes and backslashes mean something else than \
                in CSV. Add `--dialect dump` if it is, or `--dialect csv` if it is from a spreadsheet"
            ),
        }
    }

    /// The text of a cell, or `None` for a dump's null.
    pub(super) fn text(self, cell: &str) -> Result<Option<Cow<'_, str>>> {
        match self {
            Self::Dump if cell == NULL => Ok(None),
            Self::Dump if cell.contains('\\') => Ok(Some(unescaped(cell)?.into())),
            _ => Ok(Some(cell.into())),
        }
    }
}

fn has_doubled_quotes(cell: &str) -> bool {
    cell.strip_prefix('"').and_then(|it| it.strip_suffix('"')).is_some_and(|it| it.contains("\"\""))
}

#[derive(Debug, thiserror::Error)]
enum BadEscape {
    /// MySQL ends a line or a cell so, to go on with it.
    #[error("a cell ends with a lone backslash; export the table as CSV")]
    Lone,
    #[error("\\{0} is one character to PostgreSQL, and several to MySQL; export the table as CSV")]
    Octal(String),
    #[error("\\{0} is no escape of a dump")]
    Unknown(char),
}

fn unescaped(mut cell: &str) -> Result<String, BadEscape> {
    let mut text = String::new();
    while let Some((before, after)) = cell.split_once('\\') {
        let mut rest = after.chars();
        let letter = rest.next().ok_or(BadEscape::Lone)?;
        cell = rest.as_str();
        if letter == '0' && cell.starts_with(|next: char| next.is_digit(8)) {
            return Err(BadEscape::Octal(after.chars().take_while(|it| it.is_digit(8)).take(3).collect()));
        }
        text.push_str(before);
        text.push(match letter {
            '0' => '\0',
            'b' => '\x08',
            't' => '\t',
            'n' => '\n',
            'v' => '\x0b',
            'f' => '\x0c',
            'r' => '\r',
            '\\' | '\'' | '"' => letter,
            _ => return Err(BadEscape::Unknown(letter)),
        });
    }
    Ok(text + cell)
}
