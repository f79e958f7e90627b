//! Programs and their code.

use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::hook::Hook;
use crate::index::IndexSpec;
use crate::limits::{SOURCE_BYTES, SOURCE_MAP_BYTES};
use crate::schedule::Schedule;
use crate::wave::is_under;
use crate::{ApiError, CodeHash, DocId, ErrorCode, Json, Name, Tenant, Text};

/// Starts the last line of a source that has an inline source map.
pub const MAP_COMMENT: &str = "//# sourceMappingURL=data:application/json;";

/// Says which limit a source passes, if any.
pub fn check_size(source: &str) -> Result<(), String> {
    let last_line = source.trim_end().rfind('\n').map_or(0, |at| at + 1);
    let map_bytes = if source[last_line..].starts_with(MAP_COMMENT) { source.len() - last_line } else { 0 };
    let parts =
        [("source", source.len() - map_bytes, SOURCE_BYTES), ("source map", map_bytes, SOURCE_MAP_BYTES)];
    match parts.into_iter().find(|(_, bytes, limit)| bytes > limit) {
        Some((part, bytes, limit)) => Err(format!("the {part} has {bytes} bytes; the limit is {limit}")),
        None => Ok(()),
    }
}

/// What a module exports, found once, at deploy time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The keys of `on`.
    pub streams: Vec<Name>,
    /// The keys of `derive`.
    pub derived: Vec<Name>,
    /// The keys of `onChange`: prefixes of ids.
    pub triggers: Vec<Text>,
    pub indexes: Vec<IndexSpec>,
    /// The keys of `query`.
    pub queries: Vec<Name>,
    pub schedules: Vec<Schedule>,
    pub hooks: Vec<Hook>,
}

impl Manifest {
    /// Whether an executor must hear of direct writes, though no event is pending.
    pub fn derives(&self) -> bool {
        !self.derived.is_empty() || !self.indexes.is_empty()
    }

    /// The derived values of the program that its own triggers follow.
    pub fn own_followed_values<'a>(&'a self, program: &'a Name) -> impl Iterator<Item = DocId> + 'a {
        let names = self.derived.iter().filter(|_| !self.triggers.is_empty());
        let ids = names.map(|name| DocId::derived(program, name));
        ids.filter(|id| self.triggers.iter().any(|prefix| is_under(id, prefix)))
    }
}

/// A compiled source, stored once for each space that uses it, or once for all if it is a release's.
/// It holds no engine bytecode, so
/// that stored data outlives an upgrade of the engine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code {
    pub hash: CodeHash,
    pub source: String,
    /// The source without its types.
    pub javascript: String,
    /// Takes positions in `javascript` back to `source`. Only the sandbox reads it.
    pub source_map: String,
    pub manifest: Manifest,
}

impl Code {
    /// Whether it names the options of a timer with a key.
    pub fn may_set_keyed_timers(&self) -> bool {
        let words = self.javascript.split(|it: char| !it.is_alphanumeric() && it != '_' && it != '$');
        ["delayMs", "key"].into_iter().all(|option| words.clone().any(|word| word == option))
    }
}

/// A named instance of some code in a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub code: CodeHash,
    /// A copy of the code's, so that a program can be scheduled without loading its code.
    pub manifest: Manifest,
    pub config: Json,
    /// `*`, `space` or `space/program`.
    pub accept_from: Vec<Text>,
    pub bounds: Bounds,
}

impl Program {
    /// About how much memory it takes beyond its own fields.
    pub fn heap_bytes(&self) -> usize {
        fn of<T: Serialize>(list: &[T]) -> usize {
            size_of_val(list) + postcard::experimental::serialized_size(list).expect("declarations encode")
        }
        let Manifest { streams, derived, triggers, indexes, queries, schedules, hooks } = &self.manifest;
        let declared =
            of(streams) + of(derived) + of(triggers) + of(indexes) + of(queries) + of(schedules) + of(hooks);
        declared + of(&self.accept_from) + self.config.byte_len() + self.bounds.bytes()
    }

    /// As an upgrade's change names it.
    pub fn without_settings(code: CodeHash, manifest: Manifest) -> Self {
        Self {
            code,
            manifest,
            config: Json::from_compact("{}"),
            accept_from: Vec::new(),
            bounds: Bounds::default(),
        }
    }

    pub fn with_settings_of(self, old: &Self) -> Self {
        let (config, accept_from, bounds) = (old.config.clone(), old.accept_from.clone(), old.bounds.clone());
        Self { code: self.code, manifest: self.manifest, config, accept_from, bounds }
    }

    /// Whether its derived values are those that `other` would have.
    pub fn computes_as(&self, other: &Self) -> bool {
        (self.code, &self.config, &self.bounds.can, self.bounds.cpu_ms)
            == (other.code, &other.config, &other.bounds.can, other.bounds.cpu_ms)
    }

    /// `space` is as [`sender_name`] gives it.
    pub fn accepts_effects_from(&self, space: &str, program: &Name) -> bool {
        self.accept_from.iter().any(|entry| match entry.split_once('/') {
            Some(pair) => pair == (space, program.as_str()),
            None => entry == "*" || entry == space,
        })
    }
}

/// Why a deploy has to wait for a moment. The gateway repeats it on this answer.
pub const PREDECESSOR_LINGERS: &str =
    "a removed program of that name has left events or derived values that have yet to be cleared";

/// The entries for those senders whom both lists of `acceptFrom` admit. It is `own` itself if `other` admits them all.
pub fn common_senders(own: &[Text], other: &[Text]) -> Vec<Text> {
    fn covered_by(list: &[Text]) -> impl Fn(&&Text) -> bool {
        let all = std::collections::BTreeSet::from_iter(list.iter().map(|entry| &**entry));
        move |entry| {
            let space = entry.split_once('/').map_or(&***entry, |(space, _)| space);
            ["*", space, entry].iter().any(|wider| all.contains(wider))
        }
    }
    let kept = Vec::from_iter(own.iter().filter(covered_by(other)).cloned());
    let is_kept = covered_by(&kept);
    let narrower = other.iter().filter(covered_by(own)).filter(|entry| !is_kept(entry));
    kept.iter().chain(narrower).cloned().collect()
}

/// How `acceptFrom` names one tenant of a space.
pub fn sender_name(space: &Name, tenant: Tenant) -> Text {
    if tenant == 0 { space.as_str().into() } else { format!("{space}@{tenant}").into() }
}

/// Reads `acme@7`, or plain `acme`.
pub fn space_and_tenant(text: &str) -> Result<(Name, Option<Tenant>), ApiError> {
    let Some((space, tenant)) = text.split_once('@') else { return Ok((Name::new(text)?, None)) };
    let tenant = tenant.parse().map_err(|_| {
        let message =
            format!("in {:?}, what follows the '@' must be a tenant's number", crate::ids::excerpt(text));
        ApiError::new(ErrorCode::InvalidName, message)
    })?;
    Ok((Name::new(space)?, Some(tenant)))
}

/// Whether that entry of `acceptFrom` can admit anyone.
pub fn is_sender(entry: &str) -> bool {
    let (spelt, program) =
        entry.split_once('/').map_or((entry, None), |(space, program)| (space, Some(program)));
    entry == "*"
        || space_and_tenant(spelt)
            .is_ok_and(|(space, tenant)| sender_name(&space, tenant.unwrap_or(0)) == spelt)
            && program.is_none_or(|program| Name::new(program).is_ok())
}

pub fn check_open_to_clients(stream: &Name) -> Result<(), ApiError> {
    if stream.starts_with('_') {
        let message = format!("{stream:?} starts with '_', so it takes only effects and replies");
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    Ok(())
}
