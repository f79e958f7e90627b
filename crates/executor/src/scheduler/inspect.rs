//! What parked programs wait for, in words for an operator.

use tidewell_model::backlog::Waits;

use super::Scheduler;
use super::job::{Job, Task, Wait};
use crate::loader::Want;
use crate::view::View;

const ENTRIES: usize = 100;
const MEMORY: &str = "its node's memory";

impl Scheduler {
    fn describe_wait(&self, view: &View, job: &Job) -> Option<String> {
        match &job.wait {
            wait if wait.is_for_a_grant() => Some(MEMORY.into()),
            Wait::Nothing | Wait::Wave | Wait::Rest(_) => None,
            Wait::Loads { wants, left } => {
                let want = wants.iter().find(|want| view.loader().is_pending(want))?;
                let more = if *left > 1 { format!(" and {} more", left - 1) } else { String::new() };
                Some(format!("the load of {}{more}", view.describe_load(want)))
            }
            Wait::Job(other) => Some(match self.get(*other)?.task {
                Task::Derive(cell) | Task::Private { cell, .. } => {
                    let kind = if view.cache()[cell].is_index() { "index" } else { "derived value" };
                    format!("the {kind} {:?}", view.cache()[cell].id)
                }
                Task::Handle(_) | Task::Answer(_) => "a run that its writes kept from finishing".to_owned(),
            }),
        }
    }

    pub fn waits(&self, view: &View) -> Waits {
        let programs =
            self.jobs_where(|_| true).into_iter().map(|id| &self[id]).filter_map(|job| match &job.task {
                Task::Handle(event) if matches!(job.wait, Wait::Rest(_)) && job.lacks_disk => {
                    Some((event.program.clone(), "room on a store's disk".into()))
                }
                Task::Handle(event) => Some((event.program.clone(), self.describe_wait(view, job)?)),
                _ => None,
            });
        let load = |want| format!("the load of {}", view.describe_load(want));
        let unfetched = view.loader().failing().filter_map(|want| match want {
            Want::Events { program, .. } => Some((program.clone(), load(want))),
            _ => None,
        });
        let holds_up_all =
            |want: &&Want| matches!(want, Want::Programs { .. } | Want::Graph { .. } | Want::Backlog { .. });
        let held = self.queue.held().map(|program| (program.clone(), "spare capacity".into()));
        let ungranted = self.queue.awaiting_grants().map(|program| (program.clone(), MEMORY.into()));
        Waits {
            others: view.loader().failing().find(holds_up_all).map(load),
            programs: programs.chain(unfetched).chain(held).chain(ungranted).take(ENTRIES).collect(),
            targets: Vec::new(),
        }
    }
}
