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
    let (mut next, mut rows) = (Some(String::new()), Vec::new());
    while let Some(after) = next {
        let request = Request::new(Method::GET, format!("{path}after={}", encode(&after)));
        let page: BTreeMap<String, Box<RawValue>> = client.call(&request)?.parse()?;
        let part =
            |name| page.get(name).map(|it| it.get()).with_context(|| format!("the answer has no `{name}`"));
        for item in serde_json::from_str::<Vec<&RawValue>>(part(field)?)? {
            match as_json {
                true => output::line(item)?,
                false => rows.push(row(&serde_json::from_str(item.get())?)),
            }
        }
        next = serde_json::from_str(part("next")?)?;
    }
    if rows.is_empty() {
        eprint!("{}", if as_json { String::new() } else { format!("no {field}\n") });
        return Ok(());
    }
    output::table([headings.map(String::from)].into_iter().chain(rows))
}

/// A value as a table shows it.
pub fn cell(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Null => "-".into(),
        other => other.to_string(),
    }
}
