//! Printing a list that the API gives in pages.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde_json::Value;
use serde_json::value::RawValue;
use ureq::http::Method;

use crate::client::{Client, Request, encode};
use crate::output;

/// Prints all pages of `field`, as JSON Lines or as a table. `path` ends where a query parameter may follow.
pub fn print<const N: usize>(
    client: &Client,
    (path, field): (&str, &str),
    as_json: bool,
    headings: [&str; N],
    row: impl Fn(&Value) -> [String; N],
) -> Result<()> {
    let mut rows = Vec::new();
    for_each(client, (path, field), |item| match as_json {
        true => output::line(item),
        false => parse(item).map(|item| rows.push(row(&item))),
    })?;
    if rows.is_empty() {
        eprint!("{}", if as_json { String::new() } else { format!("no {field}\n") });
        return Ok(());
    }
    output::table([headings.map(String::from)].into_iter().chain(rows))
}

pub fn for_each(
    client: &Client,
    (path, field): (&str, &str),
    mut visit: impl FnMut(&RawValue) -> Result<()>,
) -> Result<()> {
    let mut next = Some(String::new());
    while let Some(after) = next {
        let request = Request::new(Method::GET, format!("{path}after={}", encode(&after)));
        let page: BTreeMap<String, Box<RawValue>> = client.call(&request)?.parse()?;
        let part =
            |name| page.get(name).map(|it| it.get()).with_context(|| format!("the answer has no `{name}`"));
        serde_json::from_str::<Vec<&RawValue>>(part(field)?)?.into_iter().try_for_each(&mut visit)?;
        next = serde_json::from_str(part("next")?)?;
    }
    Ok(())
}

/// A user's payload stays text, since its numbers may be beyond a double, and its depth beyond the parser's.
fn parse(item: &RawValue) -> Result<Value> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(item.get())?;
    let field = |(name, text): (String, &RawValue)| {
        let is_kept = name == "payload" && !text.get().starts_with('"') && text.get() != "null";
        let value = serde_json::from_str(text.get()).ok().filter(|_| !is_kept);
        (name, value.unwrap_or_else(|| Value::from(text.get())))
    };
    Ok(fields.into_iter().map(field).collect())
}

/// A value as a table shows it.
pub fn cell(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Null => "-".into(),
        other => other.to_string(),
    }
}
