//! What the rows of a backup mean, for the commands that read one.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::backup::{SavedProgram, StoredRow};
use tidewell_model::event::{EventId, Source};
use tidewell_model::layers::Layers;
use tidewell_model::outbox::{Letter, Parcel};
use tidewell_model::release::Rollout;
use tidewell_model::settings::Settings;
use tidewell_model::storage::Table;
use tidewell_model::{ApiError, CodeHash, DocId, HashMap, Json, Name, Seq, SpaceHash, Tenant};

use super::layers::{LAYERS, unlayered};
use super::releases::{ADOPTED, SETTINGS};
use super::rows::{
    Again, CARRIED, CODE, DEFERRED_CHANGES, DELETION_KEYS, DOCS, DUE_TIMERS, EARLY_TOKENS, EVENTS, FAILURES,
    FailureRow, HOOK_KEYS, Installed, LOGS, OUTBOX, PROGRAMS, REQUESTS, SECRETS, StoredSecret, TIMERS,
    UPGRADES,
};
use super::{Family, Header, Row, decode, name_in};
use crate::problem::{Problem, Result};

#[derive(PartialEq)]
pub enum Kind {
    /// The header of a space that is in use.
    Space,
    /// That of one which is half restored.
    Closed,
    /// That of one which was deleted, or has only been sent to.
    Tombstone,
    Document,
    Program,
    /// A secret, those that a request has carried, or the settings with those of prefixes.
    Secret,
    Other,
}

impl Kind {
    pub fn of(StoredRow { table, key, value }: &StoredRow) -> Self {
        match *table {
            Table::Spaces => match decode::<Header>(value) {
                Some(header) if header.cold.life.restoring.is_some() => Self::Closed,
                Some(header) if header.cold.life.is_in_use => Self::Space,
                _ => Self::Tombstone,
            },
            table if DOCS.own_key(table, key).is_some() => Self::Document,
            table if PROGRAMS.own_key(table, key).is_some() => Self::Program,
            table if SECRETS.own_key(table, key).or(CARRIED.own_key(table, key)).is_some() => Self::Secret,
            table if SETTINGS.own_key(table, key).is_some() => Self::Secret,
            _ => Self::Other,
        }
    }
}

pub fn secrets_in(row: &StoredRow) -> Result<Vec<StoredSecret>> {
    if let Some((_, settings)) = read(&SETTINGS, row)? {
        let rows = settings.all::<Rollout>().flat_map(|(_, rollout)| rollout.secrets.into_values());
        return rows.map(|row| SECRETS.decode(&row)).collect();
    }
    let carried = read(&CARRIED, row)?.map(|(_, all)| all).unwrap_or_default();
    Ok(carried.into_iter().chain(read(&SECRETS, row)?.map(|(_, secret)| secret)).collect())
}

/// The cluster's settings, if this row of the library is their copy.
pub fn settings_in(row: &StoredRow) -> std::result::Result<Option<Settings>, ApiError> {
    read(&SETTINGS, row).map(|it| it.map(|(_, settings)| settings)).map_err(Problem::into_error)
}

fn within_space(key: &[u8]) -> Option<&[u8]> {
    key.get(size_of::<SpaceHash>()..)?.splitn(2, |&byte| byte == 0).nth(1)
}

/// By its whole key.
pub fn is_log_line(table: Table, key: &[u8]) -> bool {
    within_space(key).is_some_and(|key| LOGS.own_key(table, key).is_some())
}

/// Whether a row, under its whole key, is one of format 1 with the value of a secret.
pub fn holds_plain_secret(table: Table, key: &[u8], value: &[u8]) -> bool {
    value.first() == Some(&1)
        && within_space(key)
            .is_some_and(|key| SECRETS.own_key(table, key).or(CARRIED.own_key(table, key)).is_some())
}

/// One space in a backup.
#[derive(Default)]
pub struct Contents {
    pub documents: BTreeMap<DocId, Json>,
    pub programs: Vec<SavedProgram>,
    /// Those of each program.
    pub layers: BTreeMap<Name, Layers>,
    /// Still encrypted.
    pub secrets: BTreeMap<Name, StoredRow>,
    /// Its header, and the rows that keep the requests and tokens of the name's former tenants out.
    pub of_former_tenants: Vec<StoredRow>,
    pub tenant: Tenant,
    /// The row that says which release it has.
    pub release: Option<StoredRow>,
    /// They keep the webhooks that it has had from running again. Each comes with the seq of its event.
    pub hook_keys: Vec<(Seq, StoredRow)>,
    /// Those of the events that it has yet to handle, or has as failures.
    pub pending_hooks: Vec<Seq>,
    /// Its events, effects, delayed sends and requests, in words.
    pub pending: Vec<(String, StoredRow)>,
}

/// The row's own key and its value, if it is of this family.
pub(crate) fn read<'a, K, R: Row, O>(
    family: &Family<K, R, O>,
    row: &'a StoredRow,
) -> Result<Option<(&'a [u8], R)>> {
    family.own_key(row.table, &row.key).map(|key| Ok((key, family.decode(&row.value)?))).transpose()
}

impl Contents {
    /// A space's rows of these kinds must be given together. Any other means the same in whichever batch.
    pub fn is_setup(StoredRow { table, key, .. }: &StoredRow) -> bool {
        let tags = [
            DELETION_KEYS.tag,
            EARLY_TOKENS.tag,
            PROGRAMS.tag,
            UPGRADES.tag,
            CODE.tag,
            SECRETS.tag,
            ADOPTED.tag,
            LAYERS.tag,
        ];
        *table == Table::Spaces
            || (*table == Table::Data && key.first().is_some_and(|tag| tags.contains(tag)))
    }

    /// Finds the code that a space's rows of those kinds leave to the library, if there is any. Its rows there must be added.
    pub fn shared_code(setup: &[StoredRow]) -> Option<impl Fn(&StoredRow) -> bool + use<>> {
        let code_in = |row: &StoredRow| Some(CodeHash(CODE.own_key(row.table, &row.key)?.try_into().ok()?));
        let deployed = setup.iter().filter_map(|row| Some(read(&PROGRAMS, row).ok()??.1.program.code));
        let mut lacking = BTreeSet::from_iter(deployed);
        setup.iter().filter_map(code_in).for_each(|code| _ = lacking.remove(&code));
        (!lacking.is_empty())
            .then_some(move |row: &StoredRow| code_in(row).is_some_and(|it| lacking.contains(&it)))
    }

    pub fn of(rows: Vec<StoredRow>) -> std::result::Result<Self, ApiError> {
        Self::gather(rows).map_err(Problem::into_error)
    }

    fn gather(rows: Vec<StoredRow>) -> Result<Self> {
        let (mut contents, mut sources, mut programs) = (Self::default(), HashMap::default(), Vec::new());
        let (mut deleted_at, mut upgrades, mut layers) = (0, HashMap::default(), HashMap::default());
        for row in rows {
            super::check_format(&row.value)?;
            if row.table == Table::Spaces {
                let header: Header = super::header_rows::decode_part(&row.value)?;
                deleted_at = header.cold.life.deletion.map_or(0, |it| it.seq);
                contents.tenant = header.cold.life.deletion.map_or(0, |it| it.tenant);
                contents.of_former_tenants.push(row);
            } else if DELETION_KEYS.own_key(row.table, &row.key).is_some()
                || read(&EARLY_TOKENS, &row)?.is_some_and(|(_, seen_at)| seen_at < deleted_at)
            {
                contents.of_former_tenants.push(row);
            } else if ADOPTED.own_key(row.table, &row.key).is_some() {
                contents.release = Some(row);
            } else if let Some(key) = LAYERS.own_key(row.table, &row.key) {
                layers.extend(name_in(key).zip(decode::<Layers>(&row.value)));
            } else if HOOK_KEYS.own_key(row.table, &row.key).is_some() {
                contents.hook_keys.push((HOOK_KEYS.decode(&row.value).unwrap_or_default().0, row));
            } else if let Some((key, doc)) = read(&DOCS, &row)? {
                let id = str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok());
                contents.documents.extend([id.zip(doc.value.ok()).ok_or(DOCS.malformed())?]);
            } else if let Some((key, installed)) = read(&PROGRAMS, &row)? {
                programs.push((name_in(key).ok_or(PROGRAMS.malformed())?, installed));
            } else if let Some((key, upgrade)) = read(&UPGRADES, &row)? {
                upgrades.insert(name_in(key).ok_or(UPGRADES.malformed())?, upgrade);
            } else if let Some((_, code)) = read(&CODE, &row)? {
                sources.insert(code.hash, code);
            } else if let Some(name) = SECRETS.own_key(row.table, &row.key).and_then(name_in) {
                contents.secrets.insert(name, row);
            } else {
                contents.pending_hooks.extend(unhandled_hook(&row));
                let words = describe_work(&row).unwrap_or(Some("work that is malformed".into()));
                contents.pending.extend(words.map(|words| (words, row)));
            }
        }
        let adopted =
            contents.release.iter().find_map(|row| ADOPTED.decode(&row.value).ok()).unwrap_or_default();
        for (name, installed) in programs {
            let Installed { program, annotation, .. } = installed;
            let hash = upgrades.get(&name).map_or(program.code, |upgrade| upgrade.code);
            let code = sources.get(&hash).ok_or(CODE.malformed())?.clone();
            let from_marks = || unlayered::of_program(&program, &annotation, adopted.live(&name));
            contents.layers.insert(name.clone(), layers.remove(&name).unwrap_or_else(from_marks));
            let (config, accept_from, bounds) = (program.config, program.accept_from, program.bounds);
            contents.programs.push(SavedProgram { name, code, config, accept_from, bounds, annotation });
        }
        Ok(contents)
    }
}

/// The seq at which a webhook was first accepted, if the row has it as queued or failed.
fn unhandled_hook(row: &StoredRow) -> Option<Seq> {
    let queued = read(&EVENTS, row).ok()?.map(|(_, event)| (event.id, event.source));
    let failed = || match read(&FAILURES, row).ok()??.1 {
        FailureRow { failure, again: Again::Event { source, .. }, .. } => Some((failure.id, source)),
        _ => None,
    };
    let (EventId::Local { seq, .. }, Source::Hook) = queued.or_else(failed)? else { return None };
    Some(seq)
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
    } else if let Some((_, change)) = read(&DEFERRED_CHANGES, row)? {
        format!("the onChange events of confined programs for {}", change.payload)
    } else if let Some((key, effect)) = read(&OUTBOX, row)? {
        let target = String::from_utf8_lossy(key.split(|&byte| byte == 0).next().unwrap_or_default());
        match effect.parcel {
            Parcel::Letter { letter, .. }
            | Parcel::Retry { letter, .. }
            | Parcel::LetterOfTenant { letter, .. } => {
                format!("an effect {}", to(&target, &letter))
            }
            Parcel::Inquiry | Parcel::Farewell(_) | Parcel::GivenUp { .. } | Parcel::Knock(_) => {
                return Ok(None);
            }
            Parcel::Reply { .. } | Parcel::Bounce { .. } | Parcel::Missed { .. } => {
                format!("a reply to {target}")
            }
        }
    } else if let Some((_, pending)) = read(&REQUESTS, row)? {
        format!("a {} request of {}", pending.request.method, pending.program)
    } else {
        return Ok(None);
    }))
}
