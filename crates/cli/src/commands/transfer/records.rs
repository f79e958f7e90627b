//! Reads documents to import: `{ id, value }` objects, one after another or in an array.

use anyhow::{Result, anyhow, bail};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::{DocId, HashMap, Json, limits};

#[derive(Debug)]
pub struct Record {
    pub id: DocId,
    pub value: Json,
    /// Where it starts in the file, from 1.
    pub line: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written<'a> {
    id: String,
    #[serde(borrow)]
    value: &'a RawValue,
    /// `tidewell list --json` prints it. The store gives out its own.
    #[serde(rename = "version")]
    _version: Option<u64>,
}

/// Every record of a file, checked against the limits, or the first fault with its line.
pub fn parse(text: &str) -> Result<Vec<Record>> {
    let mut lines = Lines { text, offset: 0, line: 1 };
    let mut first_lines = HashMap::default();
    let mut records = Vec::new();
    for raw in split(text)? {
        let line = lines.at(raw.get().as_ptr().addr() - text.as_ptr().addr());
        let (id, value) = check(raw).map_err(|cause| anyhow!("line {line}: {cause}"))?;
        if let Some(first) = first_lines.insert(id.clone(), line) {
            bail!("line {line}: the id {id:?} is also on line {first}; keep one of the two");
        }
        records.push(Record { id, value, line });
    }
    Ok(records)
}

/// The records' own parts of the text.
fn split(text: &str) -> Result<Vec<&RawValue>> {
    let invalid = |line, error| anyhow!("line {line}: this is not valid JSON: {error}");
    if text.trim_start().starts_with('[') {
        return serde_json::from_str(text).map_err(|error| invalid(error.line(), error));
    }
    let mut values = serde_json::Deserializer::from_str(text).into_iter();
    let mut parts = Vec::new();
    while let Some(part) = values.next() {
        // A record that lacks its end is noticed on a later line. The offset is still at its start.
        let line = || Lines { text, offset: 0, line: 1 }.at(values.byte_offset());
        parts.push(part.map_err(|error| invalid(line(), error))?);
    }
    Ok(parts)
}

fn check(raw: &RawValue) -> Result<(DocId, Json)> {
    const SHAPE: &str = r#"a record looks like {"id": "tasks/1", "value": {…}}"#;
    if !raw.get().starts_with('{') {
        bail!("this is not an object; {SHAPE}");
    }
    let Written { id, value, .. } = serde_json::from_str(raw.get()).map_err(|error| {
        // Its position counts from the record's start, and would mislead.
        let position = format!(" at line {} column {}", error.line(), error.column());
        anyhow!("{}; {SHAPE}", error.to_string().trim_end_matches(&position))
    })?;
    Ok((DocId::writable(&id)?, Json::parse(value.get().as_bytes(), "the value", limits::DOC_BYTES)?))
}

/// Turns rising offsets into line numbers.
struct Lines<'a> {
    text: &'a str,
    offset: usize,
    line: usize,
}

impl Lines<'_> {
    fn at(&mut self, offset: usize) -> usize {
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
