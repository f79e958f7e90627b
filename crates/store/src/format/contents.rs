//! What the rows of a backup mean, for the commands that read one.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewell_model::backup::StoredRow;
use tidewell_model::outbox::{Letter, Parcel};
use tidewell_model::storage::Table;
use tidewell_model::{ApiError, DocId, HashMap, Json, Name, Text};

use super::rows::{CODE, DOCS, DUE_TIMERS, EVENTS, OUTBOX, PROGRAMS, REQUESTS, SECRETS, TIMERS};
use super::{Family, Header, Row, decode, name_in};
use crate::problem::{Problem, Result};

#[derive(PartialEq)]
pub enum Kind {
    /// The header of a space that is in use.
    Space,
    /// That of one which was deleted, or has only been sent to.
    Tombstone,
    Document,
    Other,
}

impl Kind {
    pub fn of(row: &StoredRow) -> Self {
        match row.table {
            Table::Spaces if decode::<Header>(&row.value).is_some_and(|it| it.is_in_use) => Self::Space,
            Table::Spaces => Self::Tombstone,
            table if DOCS.own_key(table, &row.key).is_some() => Self::Document,
            _ => Self::Other,
        }
    }
}

/// As a deploy takes it.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct SavedProgram {
    source: String,
    config: Json,
    accept_from: Vec<Text>,
    annotation: Text,
}

/// One space in a backup.
#[derive(Default)]
pub struct Contents {
    pub documents: BTreeMap<DocId, Json>,
    pub programs: BTreeMap<Name, SavedProgram>,
    /// Still encrypted.
    pub secrets: Vec<StoredRow>,
    /// Its events, effects, delayed sends and requests, in words.
    pub pending: Vec<String>,
}

/// The row's own key and its value, if it is of this family.
fn read<'a, K, R: Row>(family: &Family<K, R>, row: &'a StoredRow) -> Result<Option<(&'a [u8], R)>> {
    family.own_key(row.table, &row.key).map(|key| Ok((key, family.decode(&row.value)?))).transpose()
}

impl Contents {
    pub fn of(rows: Vec<StoredRow>) -> std::result::Result<Self, ApiError> {
        Self::gather(rows).map_err(Problem::into_error)
    }

    fn gather(rows: Vec<StoredRow>) -> Result<Self> {
        let (mut contents, mut sources, mut programs) = (Self::default(), HashMap::default(), Vec::new());
        for row in rows {
            if let Some((key, doc)) = read(&DOCS, &row)? {
                let id = str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok());
                contents.documents.extend([id.zip(doc.value.ok()).ok_or(DOCS.malformed())?]);
            } else if let Some((key, installed)) = read(&PROGRAMS, &row)? {
                programs.push((name_in(key).ok_or(PROGRAMS.malformed())?, installed));
            } else if let Some((_, code)) = read(&CODE, &row)? {
                sources.insert(code.hash, code);
            } else if SECRETS.own_key(row.table, &row.key).is_some() {
                contents.secrets.push(row);
            } else {
                contents.pending.extend(describe_work(&row).unwrap_or(Some("work that is malformed".into())));
            }
        }
        for (name, installed) in programs {
            let (program, annotation) = (installed.program, installed.annotation);
            let source = sources.get(&program.code).ok_or(CODE.malformed())?.source.clone();
            let saved =
                SavedProgram { source, config: program.config, accept_from: program.accept_from, annotation };
            contents.programs.insert(name, saved);
        }
        Ok(contents)
    }
}

fn describe_work(row: &StoredRow) -> Result<Option<String>> {
    let to = |space: &str, letter: &Letter| {
        format!("to {space}/{}/{}: {}", letter.program, letter.stream, letter.payload)
    };
    let timer = read(&TIMERS, row)?.map(|it| it.1).or(read(&DUE_TIMERS, row)?.map(|it| it.1.timer));
    Ok(Some(if let Some(timer) = timer {
        format!("a delayed send {}", to(&timer.target, &timer.letter))
    } else if let Some((_, event)) = read(&EVENTS, row)? {
        format!("the event {} to {}/{}: {}", event.id, event.program, event.stream, event.payload)
    } else if let Some((key, effect)) = read(&OUTBOX, row)? {
        let target = String::from_utf8_lossy(key.split(|&byte| byte == 0).next().unwrap_or_default());
        match effect.parcel {
            Parcel::Letter { letter, .. } | Parcel::Retry { letter, .. } => {
                format!("an effect {}", to(&target, &letter))
            }
            Parcel::Reply { .. } | Parcel::Bounce { .. } => format!("a reply to {target}"),
        }
    } else if let Some((_, pending)) = read(&REQUESTS, row)? {
        format!("a {} request of {}", pending.request.method, pending.program)
    } else {
        return Ok(None);
    }))
}
