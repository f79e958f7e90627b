//! Records in JSON: objects, one after another or in an array.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::Text;

use super::records::{Lines, Records, Shape};

/// As `tidewell export` prints it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wrapped<'a> {
    id: String,
    #[serde(borrow)]
    value: &'a RawValue,
    /// `tidewell list --json` prints it. The store gives out its own.
    version: Option<u64>,
}

type Fields<'a> = BTreeMap<Text, &'a RawValue>;

pub(super) fn read(text: &str, shape: &Shape, records: &mut Records<'_>) -> Result<()> {
    let (parts, mut lines) = (split(text)?, Lines::of(text));
    // One such record is enough, so that a slip in an export is not taken for a plain record.
    let has_value =
        |raw: &&RawValue| object(raw).is_ok_and(|fields: Fields<'_>| fields.contains_key("value"));
    let are_wrapped =
        shape.id.is_none() && parts.iter().any(|raw| raw.get().contains("\"value\"") && has_value(raw));
    if are_wrapped && object(parts[0]).is_ok_and(|first: Wrapped<'_>| first.version.is_some()) {
        eprintln!(
            "This is read as a listing, so only each \"value\" is stored. If each record is a whole document, add `--id id`"
        );
    }
    let mut id_field = None;
    for raw in parts {
        let line = lines.at(raw.get().as_ptr().addr() - text.as_ptr().addr());
        let record =
            if are_wrapped { unwrapped(raw) } else { id_in(raw, shape, &mut id_field).map(|id| (id, raw)) };
        record
            .and_then(|(id, value)| records.add(line, &id, value.get().as_bytes()))
            .map_err(|cause| anyhow!("line {line}: {cause}"))?;
    }
    Ok(())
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
        let line = || Lines::of(text).at(values.byte_offset());
        parts.push(part.map_err(|error| invalid(line(), error))?);
    }
    Ok(parts)
}

fn object<'a, T: Deserialize<'a>>(raw: &'a RawValue) -> Result<T> {
    ensure!(raw.get().starts_with('{'), "this is not an object");
    serde_json::from_str(raw.get()).map_err(|error| {
        // Its position counts from the record's start, and would mislead.
        let position = format!(" at line {} column {}", error.line(), error.column());
        anyhow!("{}", error.to_string().trim_end_matches(&position))
    })
}

fn unwrapped(raw: &RawValue) -> Result<(String, &RawValue)> {
    const SHAPE: &str = r#"a record of an export looks like {"id": "tasks/1", "value": {…}}"#;
    match object(raw) {
        Ok(Wrapped { id, value, .. }) => Ok((id, value)),
        Err(error) => bail!("{error}; {SHAPE}. If each record is a whole document, add `--id FIELD`"),
    }
}

/// The first record decides which field all have their ids in.
fn id_in(raw: &RawValue, shape: &Shape, id_field: &mut Option<Text>) -> Result<String> {
    let fields: Fields<'_> = object(raw)?;
    let name = match id_field {
        Some(name) => name,
        None => {
            let names = Vec::from_iter(fields.keys().map(Text::as_str));
            id_field.insert(names[shape.find_id(&names).ok_or_else(|| shape.no_id_among(&names))?].into())
        }
    };
    let mut id = *fields.get(name).with_context(|| format!("the record has no field {name:?}"))?;
    // As MongoDB exports its ids.
    if id.get().starts_with('{')
        && let Some(&inner) = object::<Fields<'_>>(id)?.get("$oid")
    {
        id = inner;
    }
    match id.get().as_bytes()[0] {
        b'"' => Ok(serde_json::from_str(id.get())?),
        b'-' | b'0'..=b'9' => Ok(id.get().into()),
        _ => bail!("the id in {name:?} must be a string or a number"),
    }
}
