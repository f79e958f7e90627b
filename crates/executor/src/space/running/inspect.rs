//! What parked programs and backed-off targets wait for, in words for an operator.

use tidewell_model::backlog::Waits;

use super::job::{Job, Task, Wait};
use crate::loader::Want;
use crate::space::Space;

const ENTRIES: usize = 100;

impl Space {
    pub fn waits(&self) -> Waits {
        let programs = self.jobs.values().filter_map(|job| match &job.task {
            Task::Handle(event) => Some((event.program.clone(), self.describe_wait(job)?)),
            _ => None,
        });
        let targets = self.outbox.backed_off().map(|(target, failures)| {
            (target.clone(), format!("another try, after {failures} in which it took nothing"))
        });
        let load = |want| format!("the load of {}", self.describe_load(want));
        let unfetched = self.loader.failing().filter_map(|want| match want {
            Want::Events { program, .. } => Some((program.clone(), load(want))),
            _ => None,
        });
        let holds_up_all =
            |want: &&Want| matches!(want, Want::Programs { .. } | Want::Graph { .. } | Want::Backlog { .. });
        let held = self.queue.held().map(|program| (program.clone(), "spare capacity".into()));
        Waits {
            others: self.loader.failing().find(holds_up_all).map(load),
            programs: programs.chain(unfetched).chain(held).take(ENTRIES).collect(),
            targets: targets.take(ENTRIES).collect(),
        }
    }

    fn describe_wait(&self, job: &Job) -> Option<String> {
        match &job.wait {
            Wait::Nothing | Wait::Wave | Wait::Rest(_) => None,
            Wait::Loads { wants, left } => {
                let want = wants.iter().find(|want| self.loader.is_pending(want))?;
                let more = if *left > 1 { format!(" and {} more", left - 1) } else { String::new() };
                Some(format!("the load of {}{more}", self.describe_load(want)))
            }
            Wait::Job(other) => Some(match self.jobs.get(other)?.task {
                Task::Derive(cell) | Task::Private { cell, .. } => {
                    let kind = if self.cache[cell].is_index() { "index" } else { "derived value" };
                    format!("the {kind} {:?}", self.cache[cell].id)
                }
                Task::Handle(_) | Task::Answer(_) => "a run that its writes kept from finishing".to_owned(),
            }),
        }
    }

    pub(in crate::space) fn describe_load(&self, want: &Want) -> String {
        match want {
            Want::Doc(ix) if self.cache[*ix].id.is_index_row() => "a row of an index".to_owned(),
            Want::Range { range, .. } if range.prefix.starts_with('@') => "the rows of an index".to_owned(),
            Want::Doc(ix) => format!("the document {:?}", self.cache[*ix].id),
            Want::Range { range, .. } => format!("the documents under {:?}", range.prefix),
            Want::LikelyReads => "the first event's likely documents".to_owned(),
            Want::Code(_) => "the program's code".to_owned(),
            Want::Programs { .. } => "the space's programs".to_owned(),
            Want::Graph { .. } => "the inputs of the space's derived values".to_owned(),
            Want::Changes { .. } => "the space's latest changes".to_owned(),
            Want::Backlog { .. } | Want::OutboxCount => "the space's queued events".to_owned(),
            Want::Events { program, .. } => format!("the queued events of {program:?}"),
            Want::OutboxSpans { .. } => "the space's outbox".to_owned(),
            Want::OutboxRows { target, .. } => format!("the effects for {target:?}"),
        }
    }
}
