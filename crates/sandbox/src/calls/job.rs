//! What a run is to do.

use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::program::Code;
use tidewell_model::request::QueryCall;
use tidewell_model::run::{Entry, RunSpec};
use tidewell_model::{DocId, Json, Name};

use super::refusal::Refusal;

/// A `RunSpec` that a paused run can keep.
pub struct Job {
    pub code: Arc<Code>,
    pub space: Name,
    pub program: Name,
    pub config: Json,
    pub task: Task,
}

pub enum Task {
    Handle(Event),
    Derive(Name),
    Index(Name, DocId),
    /// Never given to the guest: each document becomes an `Index` of its own.
    IndexAll(Name, Vec<DocId>),
    Query(QueryCall),
    /// The result is the keys of the module's sections, and its indexes' prefixes and versions.
    Describe,
}

impl Job {
    pub fn of(RunSpec { space, program, config, code, entry }: RunSpec<'_>) -> Self {
        let task = match entry {
            Entry::Handler(event) => Task::Handle(event.clone()),
            Entry::Derived(name) => Task::Derive(name.clone()),
            Entry::Index(name, ids) => Task::IndexAll(name.clone(), ids.to_vec()),
            Entry::Query(call) => Task::Query(call.clone()),
        };
        Self {
            code: code.clone(),
            space: space.clone(),
            program: program.clone(),
            config: config.clone(),
            task,
        }
    }

    pub fn with(&self, task: Task) -> Self {
        let Self { code, space, program, config, .. } = self;
        Self {
            code: code.clone(),
            space: space.clone(),
            program: program.clone(),
            config: config.clone(),
            task,
        }
    }

    pub(super) fn event(&self, feature: &str) -> Result<&Event, Refusal> {
        match &self.task {
            Task::Handle(event) => Ok(event),
            task => {
                let place = match task {
                    Task::Index(..) => "an index",
                    Task::Query(_) => "a query",
                    _ => "a derived value",
                };
                Err(Refusal::Misuse(format!("{feature} can be used only in a handler, not in {place}")))
            }
        }
    }
}
