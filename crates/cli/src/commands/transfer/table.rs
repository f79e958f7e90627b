//! Records in CSV: a header that names the fields, and a row for each document.

use std::borrow::Cow;
use std::cmp::Reverse;

use anyhow::{Result, anyhow, bail, ensure};
use tidewell_model::ids::excerpt;
use tidewell_model::{HashSet, Json};

use super::cells::{Guess, Notation, Type};
use super::dumps::Dialect;
use super::records::{Records, Shape, listed};
use super::rows::{Row, rows};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title, or Excel's `sep=`, may come before the header.
const ROWS_TO_THE_HEADER: usize = 10;
/// How spreadsheets label a row of sums.
const SUMS: [&str; 5] = ["total", "totals", "grand total", "subtotal", "sum"];

/// Reads the rows twice, since a column's type follows from all its cells.
pub(super) fn read(text: &str, shape: &Shape, records: &mut Records<'_>) -> Result<()> {
    let (delimiter, header, id) = find_header(text, shape)?;
    let dialect = match shape.dialect {
        None if delimiter == b'\t' => Dialect::of(text, &header)?,
        given => given.unwrap_or(Dialect::Csv),
    };
    let in_header = |cause| anyhow!("line {}: {cause}", header.line);
    let written = header.names();
    let names = written.iter().map(|&name| Ok(dialect.text(name)?.unwrap_or(name.into())));
    let names = names.collect::<Result<Vec<_>>>().map_err(in_header)?;
    let names = Vec::from_iter(names.iter().map(|name| &**name));
    check_names(&names, shape).map_err(in_header)?;
    let body = || {
        rows(text, delimiter, dialect).skip_while(|row| row.as_ref().is_ok_and(|row| row.line <= header.line))
    };

    let (mut guesses, mut last) = (vec![Guess::default(); names.len()], None);
    for row in body() {
        let Row { line, cells } = row?;
        // As after `cat a.csv b.csv`. It would become a document, and make text of every column.
        let is_header = cells.iter().map(|cell| cell.trim()).eq(written.iter().copied());
        ensure!(!is_header, "line {line}: the header comes again; remove it");
        check_width(&cells, &names).map_err(|cause| anyhow!("line {line}: {cause}"))?;
        guesses.iter_mut().zip(&cells).for_each(|(guess, cell)| guess.see(cell, line));
        last = Some(Row { line, cells });
    }
    if let Some(Row { line, cells }) = last.filter(|_| !shape.is_text(names[id])) {
        let label = cells[id].trim();
        ensure!(
            !SUMS.iter().any(|sum| label.trim_end_matches(':').eq_ignore_ascii_case(sum)),
            "line {line}: {label:?} may be a sum of the rows above; remove it, or add `--text {:?}` if it is a record",
            names[id]
        );
    }
    let columns = columns(&names, &guesses, id, delimiter, shape)?;

    // Where the header has spaces around its names, they are layout in the rows too.
    let is_padded = header.cells.iter().skip(1).all(|name| name.starts_with(' ')) && names.len() > 1;
    let mut value = Vec::new();
    for row in body() {
        let Row { line, cells } = row?;
        let at_line = |cause| anyhow!("line {line}: {cause}");
        value.clear();
        for (index, key, kind) in &columns {
            value.push(if value.is_empty() { b'{' } else { b',' });
            value.extend(key.as_bytes());
            value.push(b':');
            let cell = cells.get(*index).map_or("", |cell| cell);
            match dialect.text(if is_padded { cell.trim() } else { cell }).map_err(at_line)? {
                Some(text) => kind.write(&text, &mut value),
                None => value.extend(b"null"),
            }
        }
        value.push(b'}');
        let id = dialect.text(cells[id].trim()).map_err(at_line)?.unwrap_or_default();
        records.add(line, &id, &value).map_err(at_line)?;
    }
    Ok(())
}

/// Each column's place, key and type. Prints the types.
fn columns(
    names: &[&str],
    guesses: &[Guess],
    id: usize,
    delimiter: u8,
    shape: &Shape,
) -> Result<Vec<(usize, Json, Type)>> {
    let is_text = |index: usize| shape.is_text(names[index]);
    let typed = (0..names.len()).filter(|&index| index != id && !is_text(index));
    let notation = Notation::of(typed.map(|index| &guesses[index]), shape.decimal, delimiter);
    let (mut columns, mut doubts) = (Vec::new(), Vec::new());
    for (index, (name, guess)) in names.iter().zip(guesses).enumerate() {
        let kind = match guess.conclude(notation) {
            _ if name.is_empty() && guess.is_blank() => continue,
            kind if is_text(index) || index == id && (kind.is_err() || guess.has_word_for_null()) => {
                Type::Text
            }
            Ok(kind) => kind,
            Err((line, cell)) => {
                doubts.push(format!("line {line}: {:?} in the column {name:?}", excerpt(cell)));
                continue;
            }
        };
        if let Some(((line, cell), why)) = guess.odd_one_out().filter(|_| !is_text(index) && index != id) {
            eprintln!("The column {name:?} is kept as text, since {:?} on line {line} {why}", excerpt(cell));
        }
        columns.push((index, Json::of(name), kind));
    }
    ensure!(
        doubts.is_empty(),
        "{}\n{}",
        match shape.decimal {
            None =>
                "these can be read in more than one way. Add `--decimal point` or `--decimal comma` for the \
                file, and `--text COLUMN` for each that holds no such numbers:",
            Some(_) =>
                "these columns have cells that do not fit that decimal mark. Mend them, or add \
                `--text COLUMN` for each:",
        },
        doubts.join("\n")
    );
    let types =
        columns.iter().map(|(index, _, kind)| format!("{:?} ({})", excerpt(names[*index]), kind.name()));
    eprintln!("Columns: {}", Vec::from_iter(types).join(", "));
    Ok(columns)
}

/// The header is the first row that names the id's column, with whichever delimiter shows that. A lone cell is a title
/// if a wider row does so too. Gives that column as well.
fn find_header<'a>(text: &'a str, shape: &Shape) -> Result<(u8, Row<'a>, usize)> {
    // A numbered row is wider than a header that leaves the numbers without a name, and `ID` may be among its values.
    let is_numbered = |row: &Row<'_>| row.line > 1 && row.cells[0].parse::<u64>().is_ok();
    let start = |delimiter| {
        rows(text, delimiter, Dialect::Csv)
            .take(ROWS_TO_THE_HEADER)
            .map_while(Result::ok)
            .filter(|row| !is_numbered(row))
    };
    let candidates = |delimiter| {
        // Only narrower rows are passed over, so no record is.
        let mut widest = 0;
        start(delimiter).filter_map(move |row| {
            let is_wider = row.width() > widest;
            widest = widest.max(row.width());
            shape.find_id(&row.names()).filter(|_| is_wider).map(|id| (delimiter, row, id))
        })
    };
    let rank = |(_, row, _): &(u8, Row<'_>, usize)| (row.width() == 1, row.line, Reverse(row.width()));
    let (delimiter, header, id) =
        DELIMITERS.into_iter().flat_map(candidates).min_by_key(rank).ok_or_else(|| {
            match DELIMITERS.into_iter().flat_map(start).min_by_key(|row| Reverse(row.width())) {
                Some(row) => anyhow!("line {}: {}", row.line, shape.no_id_among(&row.names())),
                None => anyhow!("it has no header that names the columns"),
            }
        })?;
    let mut above =
        rows(text, delimiter, Dialect::Csv).map_while(Result::ok).take_while(|row| row.line < header.line);
    if let Some(title) = above.find(|row| shape.find_id(&row.names()).is_some())
        && above.next().is_some()
    {
        bail!(
            "line {} or line {} may be the header; remove the titles, or quote the cells",
            title.line,
            header.line
        );
    }
    Ok((delimiter, header, id))
}

fn check_names(names: &[&str], shape: &Shape) -> Result<()> {
    let mut seen = HashSet::default();
    if let Some(name) = names.iter().find(|name| !name.is_empty() && !seen.insert(**name)) {
        bail!("two columns are named {name:?}; rename one");
    }
    match shape.text.iter().find(|name| *name != "*" && !names.contains(&name.as_str())) {
        Some(name) => bail!("--text names {name:?}, which is not among the columns {}", listed(names)),
        None => Ok(()),
    }
}

/// Only the first column may have values but no name, as pandas and R write their row numbers.
fn check_width(cells: &[Cow<'_, str>], names: &[&str]) -> Result<()> {
    let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
    ensure!(cells.len() >= named, "the row has {} cells, and the header {named}", cells.len());
    let has_no_name = |index: usize| index > 0 && names.get(index).is_none_or(|name| name.is_empty());
    match (0..cells.len()).find(|&index| has_no_name(index) && !cells[index].trim().is_empty()) {
        Some(index) => bail!(
            "cell {} has no name in the header; name it, or put quotes around a cell that holds the delimiter",
            index + 1
        ),
        None => Ok(()),
    }
}
