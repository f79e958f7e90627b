//! The results of watched queries between one call and the next, so that a watcher who only asks again costs no run.
//!
//! Each goes on hearing of changes under the id of the job that has ended, and is dropped at the first. Only a call with the
//! same arguments, by the same user, takes it over.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::request::Selection;
use tidewell_model::{EventErrorCode, HashMap, Json, Millis, Name, Text, mark};

use super::watched::is_to_an_index;
use crate::cache::{JobId, Reader};
use crate::context::Context;
use crate::size::{MIB, Size};
use crate::space::scheduler::job::{Attempt, Job, Task};
use crate::space::{Queries, Space, SpaceView};

/// A watcher pauses for a second at most.
const KEPT_FOR: Millis = 2_000;
/// With what they have read, which cannot be evicted.
const KEPT_BYTES: usize = 32 * MIB;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Call {
    program: Name,
    name: Name,
    args: Json,
    user: Text,
}

impl Call {
    fn of(job: &Job) -> Option<Self> {
        let Task::Answer(query) = &job.task else { return None };
        let (Selection::Query(call), Some(_)) = (&query.selection, &query.watch) else { return None };
        let call = (**call).clone();
        Some(Self { program: call.program, name: call.name, args: call.args, user: call.user })
    }
}

struct Entry {
    call: Call,
    attempt: Attempt,
    until: Millis,
}

impl Entry {
    fn bytes(call: &Call, attempt: &Attempt) -> usize {
        size_of::<Self>() + call.args.size() + attempt.outcome.size() + attempt.id_bytes + attempt.value_bytes
    }
}

#[derive(Default)]
pub struct Kept {
    entries: BTreeMap<JobId, Box<Entry>>,
    by_call: HashMap<Call, BTreeSet<JobId>>,
    ends: BTreeSet<(Millis, JobId)>,
    bytes: usize,
}

impl Kept {
    fn remove(&mut self, id: JobId) -> Option<Attempt> {
        let Entry { call, attempt, until } = *self.entries.remove(&id)?;
        self.bytes -= Entry::bytes(&call, &attempt);
        self.ends.remove(&(until, id));
        if self.entries.is_empty() {
            *self = Self::default();
        } else if self.by_call.get_mut(&call).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.by_call.remove(&call);
        }
        Some(attempt)
    }
}

impl Queries {
    pub fn next_result_ends_at(&self) -> Option<Millis> {
        self.kept.ends.first().map(|(until, _)| *until)
    }

    pub fn drop_result(&mut self, view: &mut SpaceView, id: JobId) {
        if let Some(attempt) = self.kept.remove(id) {
            view.release_reads(id, &attempt.reads);
        }
    }

    pub fn drop_results_of(&mut self, view: &mut SpaceView, programs: &BTreeSet<&Name>) {
        let entries = self.kept.entries.iter().filter(|(_, it)| programs.contains(&it.call.program));
        Vec::from_iter(entries.map(|(id, _)| *id)).into_iter().for_each(|id| self.drop_result(view, id));
    }

    pub fn drop_unclaimed_results(&mut self, view: &mut SpaceView, now: Millis) {
        while let Some(&(_, id)) = self.kept.ends.first().filter(|(until, _)| *until <= now) {
            self.drop_result(view, id);
        }
    }
}

impl Space {
    /// For a job that is about to end with an answer. A run that has met a limit may not meet it again.
    pub(super) fn keep_result(&mut self, cx: &Context, id: JobId) {
        let (job, kept) = (&mut self.scheduler[id], &mut self.queries.kept);
        let Some(call) = Call::of(job) else { return };
        let bytes = kept.bytes + Entry::bytes(&call, &job.attempt);
        let met_a_limit =
            matches!(&job.attempt.outcome, Some(Err(error)) if error.code == EventErrorCode::LimitExceeded);
        if met_a_limit || bytes > KEPT_BYTES || cx.is_out_of_memory() {
            return;
        }
        let (attempt, until) = (std::mem::take(&mut job.attempt), cx.now + KEPT_FOR);
        kept.bytes = bytes;
        kept.ends.insert((until, id));
        kept.by_call.entry(call.clone()).or_default().insert(id);
        kept.entries.insert(id, Box::new(Entry { call, attempt, until }));
    }

    /// For a new job. A result may be in doubt, which a favoured call that starts again would not notice.
    pub(super) fn take_over_result(&mut self, id: JobId) {
        let job = &self.scheduler[id];
        let Some(call) = job.rerun_due().and_then(|_| Call::of(job)) else { return };
        let Some(&former) = self.queries.kept.by_call.get(&call).and_then(BTreeSet::first) else { return };
        let attempt = self.queries.kept.remove(former).expect("it is listed by its call");
        mark!("a watcher's call takes over the result of its last");
        for edge in &attempt.reads {
            if !is_to_an_index(edge, &self.view.cache) {
                self.view.cache.link(edge, Reader::Job(id));
            }
            self.view.cache.unlink(edge, Reader::Job(former));
        }
        let job = &mut self.scheduler[id];
        (job.attempt, job.spoiled) = (Attempt { programs: vec![call.program], ..attempt }, false);
    }
}
