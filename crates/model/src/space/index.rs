//! Indexes: what a program declares, and what a run can ask of one.

use std::collections::BTreeMap;
use std::fmt::Write;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{DocId, Json, Name, Text, limits};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexSpec {
    pub name: Name,
    /// Of the ids of the documents that it covers.
    pub prefix: Text,
    /// While this and the prefix stay the same, new code keeps the rows.
    pub version: Option<Text>,
}

/// A key, or the start of one. Its parts are encoded as text that sorts as they do, when put together:
/// null, false, true, numbers, and then strings in byte order. No part starts with a character below `1`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub Vec<String>);

impl Key {
    /// From a JSON array. The error says what is wrong with it.
    pub fn parse(json: &[u8]) -> Result<Self, String> {
        Self::parse_counting(json, |part| part.replace("\x01\x01", "_").replace("\x01\x02", "_").len())
    }

    fn parse_counting(json: &[u8], bytes_of: fn(&str) -> usize) -> Result<Self, String> {
        let wrong = || "a key must be an array of strings, numbers, booleans and nulls".to_owned();
        let parts: Vec<&RawValue> = serde_json::from_slice(json).map_err(|_| wrong())?;
        let parts: Vec<_> =
            parts.iter().map(|part| encode(part.get())).collect::<Option<_>>().ok_or_else(wrong)?;
        let (most, bytes) = (limits::KEY_PARTS, limits::INDEX_KEY_BYTES);
        if parts.len() > most || parts.iter().map(|part| bytes_of(part)).sum::<usize>() > bytes {
            return Err(too_large());
        }
        Ok(Self(parts))
    }
}

/// The most that is stored of a key's JSON. Only a number's digits can take one that fits beyond this.
const KEY_JSON_BYTES: usize = 8 * limits::INDEX_KEY_BYTES;

fn too_large() -> String {
    format!("a key has at most {} parts and {} bytes", limits::KEY_PARTS, limits::INDEX_KEY_BYTES)
}

/// An entry whose overlong keys have their numbers in the shortest spelling, if it has such keys.
fn respelt(entry: &Json) -> Option<Json> {
    let items: Vec<&RawValue> = serde_json::from_slice(entry.as_bytes()).ok()?;
    let is_long = |item: &RawValue| item.get().len() > KEY_JSON_BYTES;
    let part = |part: &&RawValue| match part.get().parse::<f64>() {
        Ok(number) => format!("{number:e}").replace("inf", "1e999"),
        Err(_) => part.get().to_owned(),
    };
    let item = |item: &&RawValue| match serde_json::from_str::<Vec<&RawValue>>(item.get()) {
        Ok(parts) if is_long(item) => format!("[{}]", Vec::from_iter(parts.iter().map(part)).join(",")),
        _ => item.get().to_owned(),
    };
    let whole = || format!("[{}]", Vec::from_iter(items.iter().map(item)).join(","));
    items.iter().any(|it| is_long(it)).then(|| Json::from_compact(whole()))
}

/// What the encodings of all strings that start so begin with.
pub fn start_of_string(text: &str) -> String {
    ["5", &text.replace('\x01', "\x01\x02").replace('\0', "\x01\x01")].concat()
}

fn encode(part: &str) -> Option<String> {
    Some(match part {
        "null" => "1".to_owned(),
        "false" => "2".to_owned(),
        "true" => "3".to_owned(),
        _ if part.starts_with('"') => start_of_string(&serde_json::from_str::<String>(part).ok()?) + "\0",
        _ => {
            // Adding zero makes -0 the same as 0.
            let bits = (part.parse::<f64>().ok()? + 0.0).to_bits();
            let mut text = "4".to_owned();
            write!(text, "{:016x}", if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }).ok()?;
            text
        }
    })
}

/// What an index's functions made of one document. As JSON it is an array of its keys and then its term of the
/// sum, or the message of an error. `null` leaves the document out.
#[derive(Clone, Debug, PartialEq)]
pub enum IndexEntry {
    Keyed {
        /// Each with its JSON.
        keys: BTreeMap<Key, Json>,
        amount: f64,
    },
    Failed(String),
}

/// Wraps an entry whose keys are measured without their escapes. A stored one must go on giving the rows that it gave.
const UNESCAPED: (&[u8], &[u8]) = (br#"{"unescaped":"#, b"}");

impl IndexEntry {
    /// As it is stored.
    pub fn stored(mut json: Json) -> Json {
        if json.byte_len() > KEY_JSON_BYTES {
            json = respelt(&json).unwrap_or(json);
        }
        let bytes = json.as_bytes();
        if bytes.starts_with(b"[") && bytes.contains(&b'\\') {
            Json::from_compact([UNESCAPED.0, bytes, UNESCAPED.1].concat())
        } else {
            json
        }
    }

    pub fn parse(json: &Json) -> Self {
        let inner = json.as_bytes().strip_prefix(UNESCAPED.0).and_then(|rest| rest.strip_suffix(UNESCAPED.1));
        let parse_key =
            |key: &[u8]| if inner.is_some() { Key::parse(key) } else { Key::parse_counting(key, str::len) };
        let keyed = || {
            let mut items: Vec<&RawValue> = serde_json::from_slice(inner.unwrap_or(json.as_bytes()))
                .map_err(|_| serde_json::from_slice(json.as_bytes()).unwrap_or_else(|_| json.to_string()))?;
            let amount = items.pop().and_then(|amount| amount.get().parse().ok());
            let amount = amount
                .filter(|amount: &f64| amount.abs() < limits::INDEX_AMOUNT)
                .ok_or_else(|| format!("a sum's terms must be below {:e}", limits::INDEX_AMOUNT))?;
            let mut keys = BTreeMap::new();
            for key in items.iter().map(|key| key.get()) {
                if key.len() > KEY_JSON_BYTES {
                    return Err(parse_key(key.as_bytes()).err().unwrap_or_else(too_large));
                }
                keys.insert(parse_key(key.as_bytes())?, Json::from_compact(key.to_owned()));
                if keys.len() > limits::INDEX_KEYS {
                    return Err(format!("a document has at most {} keys", limits::INDEX_KEYS));
                }
            }
            Ok(Self::Keyed { keys, amount })
        };
        keyed().unwrap_or_else(Self::Failed)
    }

    /// The entries in the result of a run for `count` documents.
    pub fn split(result: &Json, count: usize) -> Option<Vec<Option<Json>>> {
        let entries: Vec<Option<&RawValue>> = serde_json::from_slice(result.as_bytes()).ok()?;
        let json = |entry: &RawValue| Json::from_compact(entry.get().to_owned());
        (entries.len() == count).then(|| entries.into_iter().map(|entry| entry.map(json)).collect())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexQuery {
    /// See [`DocId::index`].
    pub index: DocId,
    pub prefix: Key,
    pub ask: Ask,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ask {
    /// Answered with `[count, sum]`, the sum as a string.
    Totals,
    /// Answered with `[[id, key], …]`.
    List(Page),
}

/// An entry, or without an id all those whose keys start so.
pub type Cursor = (Key, Option<DocId>);

/// Which of the entries under a prefix to list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// The part after the prefix is a string that starts so.
    pub starts_with: Option<Text>,
    pub after: Option<Cursor>,
    /// The end, which is included.
    pub through: Option<Cursor>,
    pub limit: u32,
    pub reverse: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_count_once_except_in_entries_of_version_4() {
        for escape in ["\\u0000", "\\u0001"] {
            let fits = |count, store: fn(Json) -> Json| {
                let entry = Json::from_compact(format!(r#"[["{}"],0]"#, escape.repeat(count)));
                matches!(IndexEntry::parse(&store(entry)), IndexEntry::Keyed { .. })
            };
            assert!(fits(510, IndexEntry::stored) && !fits(511, IndexEntry::stored));
            assert!(fits(255, |as_made| as_made) && !fits(256, |as_made| as_made));
        }
    }

    #[test]
    fn a_number_with_thousands_of_digits_is_a_key_except_in_entries_of_version_4() {
        let digits = "1".repeat(5_000);
        let entry = |parts: &str, store: fn(Json) -> Json| {
            IndexEntry::parse(&store(Json::from_compact(format!("[[1.50],[{parts}],2]"))))
        };
        let long = format!(r#""inf",1.{digits},-{digits},null"#);
        assert_eq!(
            entry(&long, IndexEntry::stored),
            entry(r#""inf",1.1111111111111112e0,-1e999,null"#, IndexEntry::stored)
        );
        let IndexEntry::Keyed { keys, .. } = entry(&long, IndexEntry::stored) else {
            panic!("it has failed")
        };
        assert!(keys.contains_key(&Key::parse(format!("[{long}]").as_bytes()).unwrap()));
        assert_eq!(entry(&long, |as_made| as_made), IndexEntry::Failed(too_large()));
    }

    #[test]
    fn keys_sort_by_their_parts() {
        let keys = [
            "[]",
            "[null]",
            "[false]",
            "[true]",
            "[-1e300]",
            "[-2]",
            "[-0.5]",
            "[0]",
            "[0,null]",
            "[5e-324]",
            "[2]",
            "[10]",
            r#"[""]"#,
            r#"["","z"]"#,
            r#"["\u0000"]"#,
            r#"["\u0001"]"#,
            r#"["\u0002"]"#,
            r#"["a"]"#,
            r#"["a",1]"#,
            r#"["a\u0000"]"#,
            r#"["ab"]"#,
            r#"["é"]"#,
        ];
        let text = |key: &str| Key::parse(key.as_bytes()).unwrap().0.concat();
        assert!(keys.map(text).is_sorted_by(|a, b| a < b));
        assert_eq!([text("[-0]"), text("[1.50]")], [text("[0]"), text("[1.5]")]);
        for wrong in ["1", "[[]]", "[{}]", "[1,1,1,1,1,1,1,1,1]", &format!("[\"{}\"]", "x".repeat(511))] {
            assert!(Key::parse(wrong.as_bytes()).is_err(), "{wrong}");
        }
    }
}
