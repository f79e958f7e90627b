//! Reads the documents to import, and checks them against the limits.

use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use tidewell_model::ids::excerpt;
use tidewell_model::{DocId, HashMap, Json, limits};

use super::cells::Decimal;
use super::dumps::Dialect;
use super::{json, table};

#[derive(Debug)]
pub struct Record {
    pub id: DocId,
    pub value: Json,
    /// Where it starts in the file, from 1.
    pub line: usize,
}

/// How a file's records become documents.
#[derive(Default, clap::Args)]
pub struct Shape {
    /// Each record is a whole document, with its id in this field or column [default: id or _id]
    #[arg(long, value_name = "FIELD")]
    pub id: Option<String>,
    /// Put this before each id, as in tasks/
    #[arg(long, default_value = "", hide_default_value = true)]
    pub prefix: String,
    /// Keep this column of a CSV file as text, or all with '*'; repeat it
    #[arg(long, value_name = "COLUMN")]
    pub text: Vec<String>,
    /// The decimal mark of a CSV file's numbers. Needed only if it is in doubt
    #[arg(long)]
    pub decimal: Option<Decimal>,
    /// What quotes and backslashes mean in a file with tabs. Needed only if it is in doubt
    #[arg(long)]
    pub dialect: Option<Dialect>,
}

impl Shape {
    pub(super) fn is_text(&self, column: &str) -> bool {
        self.text.iter().any(|it| it == column || it == "*")
    }

    pub(super) fn find_id(&self, names: &[&str]) -> Option<usize> {
        let find = |wanted: &str| {
            let in_any_case = || names.iter().position(|name| name.eq_ignore_ascii_case(wanted));
            names.iter().position(|name| *name == wanted).or_else(in_any_case)
        };
        self.id.as_deref().map_or_else(|| find("id").or_else(|| find("_id")), find)
    }

    pub(super) fn no_id_among(&self, names: &[&str]) -> anyhow::Error {
        let (wanted, names) = (self.id.as_deref().unwrap_or("id"), listed(names));
        anyhow!("there is no field {wanted:?} among {names}; name the one that has the ids with `--id FIELD`")
    }
}

pub(super) fn listed(names: &[&str]) -> String {
    format!("{:?}", Vec::from_iter(names.iter().take(50).map(|name| excerpt(name))))
}

/// Every record of a file, or the first fault with its line.
pub fn parse(path: &Path, text: &str, shape: &Shape) -> Result<Vec<Record>> {
    let mut records = Records { prefix: &shape.prefix, all: Vec::new(), first_lines: HashMap::default() };
    let is_json = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("json" | "jsonl" | "ndjson") => true,
        Some("csv" | "tsv") => false,
        _ => matches!(text.trim_start().chars().next(), Some('{' | '[') | None),
    };
    if is_json {
        ensure!(
            shape.text.is_empty() && shape.decimal.is_none() && shape.dialect.is_none(),
            "--text, --decimal and --dialect are for CSV, and this is JSON"
        );
        json::read(text, shape, &mut records)?;
    } else {
        table::read(text, shape, &mut records)?;
    }
    Ok(records.all)
}

pub(super) struct Records<'a> {
    prefix: &'a str,
    all: Vec<Record>,
    first_lines: HashMap<DocId, usize>,
}

impl Records<'_> {
    pub fn add(&mut self, line: usize, id: &str, value: &[u8]) -> Result<()> {
        ensure!(!id.is_empty(), "the id is empty");
        let id = DocId::writable(&[self.prefix, id].concat())?;
        if let Some(first) = self.first_lines.insert(id.clone(), line) {
            bail!("the id {id:?} is also on line {first}; keep one of the two");
        }
        self.all.push(Record { id, value: Json::parse(value, "the value", limits::DOC_BYTES)?, line });
        Ok(())
    }
}

/// Turns rising offsets into line numbers.
pub(super) struct Lines<'a> {
    text: &'a str,
    offset: usize,
    line: usize,
}

impl<'a> Lines<'a> {
    pub fn of(text: &'a str) -> Self {
        Self { text, offset: 0, line: 1 }
    }

    pub fn at(&mut self, offset: usize) -> usize {
        let passed = &self.text[self.offset..offset];
        self.line += passed.matches(['\n', '\r']).count() - passed.matches("\r\n").count();
        self.offset = offset;
        self.line
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: &str = r#"{"id": "a", "value": 18446744073709551617}"#;
    const B: &str = r#"{"value": null, "id": "b", "version": 7}"#;

    fn parse(text: &str) -> Result<Vec<Record>> {
        super::parse(Path::new("-"), text, &Shape::default())
    }

    #[test]
    fn reads_lines_and_arrays_alike() {
        for text in [format!("{A}\n{B}\n"), format!("\r\n{A}\r\n\r\n  {B}"), format!("[\n{A},\n{B}\n]\n")] {
            let records = parse(&text).unwrap();
            let shown: Vec<_> =
                records.iter().map(|record| format!("{}={}", record.id, record.value)).collect();
            assert_eq!(shown, ["a=18446744073709551617", "b=null"], "{text}");
        }
    }

    #[test]
    fn names_the_line_that_a_bad_record_starts_on() {
        let bad_records = [
            r#"{"id": "c", "value": 1"#,
            r#"{"id": "c"}"#,
            r#"{"id": 3, "value": 1}"#,
            r#"{"id": "@c", "value": 1}"#,
            r#"{"id": "c", "value": 1, "other": 2}"#,
            r#"["c", 1, 2]"#,
            "words",
            A,
        ];
        for bad in bad_records {
            let message = parse(&format!("{A}\r\n\r\n{bad}\r\n{B}")).unwrap_err().to_string();
            assert!(message.starts_with("line 3:"), "{bad}: {message}");
        }
    }
}
