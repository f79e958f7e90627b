//! What a run is to do.

use std::sync::Arc;

use tidewell_model::bounds::{Access, Bounds};
use tidewell_model::event::Event;
use tidewell_model::program::Code;
use tidewell_model::request::QueryCall;
use tidewell_model::run::{Entry, RunSpec};
use tidewell_model::{DocId, EventError, Json, Name};

use super::refusal::Refusal;
use crate::hot::Order;
use crate::mailbox::Answer;

/// A `RunSpec` that a paused run can keep.
pub struct Job {
    pub code: Arc<Code>,
    pub space: Name,
    pub program: Name,
    pub config: Json,
    pub bounds: Bounds,
    pub task: Task,
}

#[expect(clippy::large_enum_variant, reason = "most runs are handlers'")]
pub enum Task {
    Handle(Event),
    Derive(Name),
    Index(Name, DocId),
    /// Never given to the guest: each document becomes an `Index` of its own.
    IndexAll(Name, Vec<DocId>),
    Query(QueryCall),
    /// The result is the keys of the module's sections, its indexes' prefixes and versions, its schedules and hooks.
    Describe,
    /// Only evaluates the module, for the cache.
    Prepare,
    DescribeHot(Arc<Order>),
}

impl Job {
    pub fn of(RunSpec { space, program, config, bounds, code, entry }: RunSpec<'_>) -> Self {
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
            bounds: bounds.clone(),
            task,
        }
    }

    pub fn with(&self, task: Task) -> Self {
        let Self { code, space, program, config, bounds, .. } = self;
        Self {
            code: code.clone(),
            space: space.clone(),
            program: program.clone(),
            config: config.clone(),
            bounds: bounds.clone(),
            task,
        }
    }

    /// A run reaches beyond its own memory by a question, a write or an effect, and each of the three begins here.
    pub(super) fn permit<'a>(&self, accesses: impl IntoIterator<Item = Access<'a>>) -> Result<(), Refusal> {
        let Some(can) = &self.bounds.can else { return Ok(()) };
        let checked =
            accesses.into_iter().try_for_each(|access| can.check(&self.space, &self.program, access));
        checked.map_err(|lack| Refusal::Fail(Box::new(lack.into())))
    }

    /// What another program has thrown may quote whatever that one read.
    pub(super) fn hide_errors_of_others(&self, answer: &mut Answer) {
        if self.bounds.can.is_none() {
            return;
        }
        for (id, value) in answer {
            if let Some(Err(error)) = value
                && id.derived_parts().is_some_and(|(owner, _)| owner != self.program.as_str())
            {
                **error = EventError::new(error.code, format!("the derived value {id:?} holds an error"));
            }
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
