//! From a user's source to `Code`.

mod clock_reads;
mod const_enums;
mod dead_zones;
mod hooks;
mod imported_values;
mod language;
mod late_names;
mod lowering;
mod nameless;
mod origin;
mod parameter_properties;
mod parts;
mod places;
mod print;
mod renewal;
mod selection;
mod shields;
mod spliced;
mod strip;
mod worker;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_model::bounds::Bounds;
use tidewell_model::event::Outcome;
use tidewell_model::ids::excerpt;
use tidewell_model::index::{IndexQuery, IndexSpec};
use tidewell_model::limits::{DOC_ID_BYTES, KEY_BYTES, PROGRAM_SCHEDULES};
use tidewell_model::program::{Code, Manifest, check_size};
use tidewell_model::run::{Blocked, Host, ListQuery, Runner, Step};
use tidewell_model::schedule::Schedule;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{CodeHash, DocId, Json, Name, Text};

pub use dead_zones::with_dead_zones;
pub use parts::{assigns_to_a_literal, for_bundler};
pub use renewal::{Renewals, STAMP};
pub use selection::Enums;
pub use worker::{Workers, give_way};

use crate::calls::{Job, Task};
use crate::{Sandbox, SandboxRunner, stack};

/// Why a source was refused. Lines and columns count from 1; a fault of the whole source is at 1:1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("line {line}, column {column}: {message}")]
pub struct CompileError {
    pub message: String,
    /// For a source that says where it came from, the file that `line` and `column` are in.
    pub file: Option<String>,
    pub line: u32,
    pub column: u32,
    /// The fault is the node's, and says nothing about the source.
    pub retryable: bool,
}

impl CompileError {
    pub(crate) fn new(message: impl Into<String>) -> Self {
        Self { message: message.into(), file: None, line: 1, column: 1, retryable: false }
    }
}

pub fn compile(sandbox: &Sandbox, source: &str) -> Result<Code, CompileError> {
    check_size(source).map_err(CompileError::new)?;
    // Held to the end, since evaluating a module can take as much memory as a run.
    let mut turn = sandbox.0.workers.turn();
    let strip::Stripped { javascript, source_map } = turn.strip(source)?;
    let (hash, source) = (CodeHash::of(source), source.to_owned());
    let code = Arc::new(Code { hash, source, javascript, source_map, manifest: Manifest::default() });
    let manifest = manifest_of(&describe(sandbox, code.clone())?)?;
    Ok(Code { manifest, ..Arc::unwrap_or_clone(code) })
}

/// For a task that needs no space.
pub(crate) fn run_alone(runner: &mut SandboxRunner, code: Arc<Code>, task: Task) -> Outcome {
    let nobody = Name::new("_").expect("a valid name");
    let job = Job {
        code,
        space: nobody.clone(),
        program: nobody,
        config: Json::NULL,
        bounds: Bounds::default(),
        task,
    };
    let mut step = runner.start_job(job, &mut NoSpace);
    loop {
        match step {
            Step::Finished(output) => break output.outcome,
            Step::Blocked(run) | Step::Preempted(run) => step = runner.resume(run, &mut NoSpace),
        }
    }
}

fn describe(sandbox: &Sandbox, code: Arc<Code>) -> Result<Json, CompileError> {
    run_alone(&mut sandbox.runner(), code, Task::Describe).map_err(|error| {
        let (file, line, column) = error.stack.as_deref().and_then(stack::position).unwrap_or((None, 1, 1));
        CompileError { file, line, column, ..CompileError::new(error.message) }
    })
}

fn manifest_of(keys: &Json) -> Result<Manifest, CompileError> {
    /// The prefix and the version of each index.
    type Scopes = Vec<(Text, Option<Text>)>;
    let ([streams, derived, triggers, indexes, queries], scopes, schedules, hooks): (
        [Vec<Text>; _],
        Scopes,
        _,
        _,
    ) = serde_json::from_slice(keys.as_bytes()).map_err(|_| {
        CompileError::new("the module has changed built-ins that are needed to read its exports")
    })?;
    if triggers.iter().any(|prefix| prefix.len() > DOC_ID_BYTES) {
        return Err(CompileError::new(format!(
            "a prefix in \"onChange\" is longer than {DOC_ID_BYTES} bytes"
        )));
    }
    let names = |keys: Vec<Text>, section: &str| {
        let names = keys.iter().map(|key| Name::new(key)).collect::<Result<_, _>>();
        names.map_err(|error| CompileError::new(format!("in {section:?}: {error}")))
    };
    if scopes.iter().any(|(prefix, _)| prefix.len() > DOC_ID_BYTES || prefix.starts_with('@')) {
        let message = format!(
            "an index covers documents, so its prefix has no leading '@' and at most {DOC_ID_BYTES} bytes"
        );
        return Err(CompileError::new(message));
    }
    if scopes.iter().flat_map(|(_, version)| version).any(|version| version.len() > KEY_BYTES) {
        return Err(CompileError::new(format!("an index's version has at most {KEY_BYTES} bytes")));
    }
    let indexes: Vec<_> = names(indexes, "indexes")?;
    let indexes = indexes
        .into_iter()
        .zip(scopes)
        .map(|(name, (prefix, version))| IndexSpec { name, prefix, version })
        .collect();
    let (streams, derived) = (names(streams, "on")?, names(derived, "derive")?);
    let schedules = schedules_of(schedules, &streams)?;
    let hooks = hooks::checked(hooks, &streams)?;
    Ok(Manifest { streams, derived, triggers, indexes, queries: names(queries, "query")?, schedules, hooks })
}

fn schedules_of(entries: Vec<[Text; 3]>, streams: &[Name]) -> Result<Vec<Schedule>, CompileError> {
    if entries.len() > PROGRAM_SCHEDULES {
        return Err(CompileError::new(format!("a program has at most {PROGRAM_SCHEDULES} schedules")));
    }
    let checked = |[name, cron, time_zone]: [Text; 3]| {
        let refusal = |why: &str| CompileError::new(format!("in the schedule {:?}: {why}", excerpt(&name)));
        let stream = streams.iter().find(|stream| stream.as_str() == name).cloned();
        let stream = stream.ok_or_else(|| refusal("\"on\" has no handler of that name"))?;
        let schedule = Schedule { stream, cron, time_zone };
        // A cron names no year, so one that ticks at all does so for ever.
        schedule.next_after(0).map_err(|why| refusal(&why))?;
        Ok(schedule)
    };
    entries.into_iter().map(checked).collect()
}

/// A module is evaluated before it is given `ctx`.
struct NoSpace;

impl Host for NoSpace {
    fn get(&mut self, _: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        Ok(None)
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        Ok(vec![None; ids.len()])
    }

    fn list(&mut self, _: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        Ok(Vec::new())
    }

    fn index(&mut self, _: &IndexQuery) -> Result<DerivedValue, Blocked> {
        Ok(Ok(Json::NULL))
    }

    fn write(&mut self, _: DocId, _: Option<Json>) {}

    fn note_user_read(&mut self) {}
}
