//! What other parts may read of a job, and the steps by which they change it. `job` describes the fields.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::program::Code;
use tidewell_model::{DocId, Json, Millis};

use super::attempt::{Attempt, HeldSpans};
use super::job::{Holding, Job, LOSSES_ALLOWED, Losses, OnStale, Patron, Task, Wait};
use crate::cache::{Edge, JobId};
use crate::engine::RunKey;
use crate::errands::scouts::ScoutedRun;
use crate::loader::Waiter;
use crate::party::Party;
use crate::view::triggers::WantedBy;

macro_rules! readable {
    (copied { $($copied:ident: $small:ty,)* } lent { $($lent:ident: $large:ty,)* }) => {
        impl Job {
            $(pub fn $copied(&self) -> $small { self.$copied })*
            $(pub fn $lent(&self) -> &$large { &self.$lent })*
        }
    };
}

readable! {
    copied {
        demanded: bool,
        patron: Patron,
        wanted_by: WantedBy,
        spoiled: bool,
        losses: Losses,
        shield_limit: Millis,
        progress: Option<(JobId, u32)>,
        slowest_load: Millis,
        paused: Option<RunKey>,
        slices: u64,
        run_cpu: Duration,
        is_long: bool,
        has_waited: bool,
        verifying: bool,
        on_stale: OnStale,
        is_scanning: bool,
    }
    lent {
        task: Task,
        wait: Wait,
        waiters: [Waiter],
        attempt: Attempt,
        needs: VecDeque<Edge>,
        holding: Holding,
        held_spans: HeldSpans,
        kept_through: Option<DocId>,
    }
}

/// Its waits.
impl Job {
    /// What wakes it from its present wait, and from no later one.
    pub fn waiter(&self, id: JobId) -> Waiter {
        Waiter { job: id, ticket: self.ticket }
    }

    pub fn wait_for_wave(&mut self) {
        self.wait = Wait::Wave;
    }

    pub fn set_needs(&mut self, needs: VecDeque<Edge>) {
        self.needs = needs;
    }

    pub fn take_needs(&mut self) -> VecDeque<Edge> {
        mem::take(&mut self.needs)
    }

    pub fn evaluate_stale_values_for_good(&mut self) {
        self.on_stale = OnStale::EvaluateForGood;
    }

    /// For one that has ended.
    pub fn into_remains(self: Box<Self>) -> (Task, Vec<Waiter>) {
        (self.task, self.waiters)
    }

    pub fn take_waiters(&mut self) -> Vec<Waiter> {
        mem::take(&mut self.waiters)
    }
}

/// Its attempt and its run.
impl Job {
    pub fn attempt_mut(&mut self) -> &mut Attempt {
        &mut self.attempt
    }

    pub fn begin_attempt(&mut self) {
        self.spoiled = false;
    }

    /// Takes over what another has found.
    pub fn adopt_attempt(&mut self, attempt: Attempt) {
        (self.attempt, self.spoiled) = (attempt, false);
    }

    /// A suspect node's job comes with its inputs.
    pub fn verify(&mut self, inputs: Option<VecDeque<Edge>>) {
        self.verifying = inputs.is_some();
        if let Some(inputs) = inputs {
            self.needs = inputs;
        }
    }

    pub fn on_code_loaded(&mut self, code: Option<Arc<Code>>) {
        self.code = code;
    }

    /// The program's real one, once the job has been prepared for it.
    pub fn large_config(&self) -> Option<Json> {
        self.config.as_ref().map(|config| config.value.clone())
    }

    pub fn take_scouted_run(&mut self) -> Option<Box<ScoutedRun>> {
        self.scouted_run.take()
    }

    pub fn keep_paused(&mut self, run: Option<RunKey>) {
        self.paused = run;
    }

    pub fn take_paused(&mut self) -> Option<RunKey> {
        self.paused.take()
    }

    pub fn count_slice(&mut self) {
        self.slices += 1;
    }

    pub fn on_run_stopped(&mut self, cpu: Duration) {
        self.unfinished_cpu = Some(cpu);
    }

    pub fn on_run_ended(&mut self, cpu: Duration) {
        (self.run_cpu, self.unfinished_cpu) = (cpu, None);
    }

    /// Ends its run at its last pause. False if it is at none.
    pub fn break_off_run(&mut self) -> bool {
        self.unfinished_cpu.map(|cpu| self.on_run_ended(cpu)).is_some()
    }
}

/// Its losses, and the shield that it gets for them.
impl Job {
    /// It has lost at least so often.
    pub fn raise_losses(&mut self, to: Losses) {
        self.losses.count = self.losses.count.max(to.count);
        self.losses.to_clients |= to.to_clients;
    }

    pub fn count_as_starved_by_clients(&mut self) {
        self.raise_losses(Losses { count: LOSSES_ALLOWED, to_clients: true });
    }

    pub fn forget_losses(&mut self) {
        self.losses = Losses::default();
    }

    pub fn on_shielded(&mut self, now: Millis, limit: Millis) {
        (self.shielded_since, self.shield_limit) = (Some(now), limit);
    }

    /// When it got the shield that it has for its losses.
    pub fn shielded_since(&self) -> Option<Millis> {
        self.shield.and(self.shielded_since)
    }
}

/// What the graph notes of a derived value's or an index's job.
impl Job {
    pub fn work_for(&mut self, party: Party, wanted_by: WantedBy) {
        (self.party, self.wanted_by) = (party, wanted_by);
    }

    pub fn allow_quick_loads(&mut self, more: u16) {
        self.quick_loads += more;
    }

    pub fn note_scanning(&mut self, is_scanning: bool) {
        self.is_scanning = is_scanning;
    }

    pub fn keep_through(&mut self, last: Option<DocId>) {
        self.kept_through = last;
    }

    pub fn begin_indexing(&mut self, docs: Vec<(DocId, Json)>) {
        self.to_index = docs;
    }

    pub fn end_indexing(&mut self) -> Vec<(DocId, Json)> {
        mem::take(&mut self.to_index)
    }
}

/// What the checks for room note of a handler's job.
impl Job {
    pub fn note_lack_of_disk(&mut self, lacks_disk: bool) {
        self.lacks_disk = lacks_disk;
    }

    /// True only the first time.
    pub fn may_count_outbox(&mut self) -> bool {
        !mem::replace(&mut self.counted_outbox, true)
    }
}
