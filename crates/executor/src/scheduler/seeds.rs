//! A retry draws the random numbers of its first run, although the cluster's secret may have changed since.
//! So a failed run leaves its event's seed with the store, and a retry loads that.

use tidewell_model::event::{Event, EventId};
use tidewell_model::outbox::Effect;
use tidewell_model::run::{Seed, Seeding};
use tidewell_model::{HashMap, mark};

use super::Scheduler;
use super::job::Task;
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Want;
use crate::rare::has_a_blank;
use crate::view::View;

/// Failures are often retried by the thousand, and a program's events would wait for one load after the other.
const READ_AHEAD: usize = 63;
const MOST_KEPT: usize = 1_024;

/// The seeds of retries that have yet to start. An event's never changes.
#[derive(Default)]
pub(super) struct SeedsAhead(HashMap<EventId, Seeding>);

has_a_blank!(SeedsAhead);

impl SeedsAhead {
    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<(EventId, Seeding)>()
    }
}

pub fn seed_to_keep(cx: &Context, event: &Event) -> Effect {
    Effect::KeepSeed(Seeding::New.seed(cx.seed_of_cluster, &event.id))
}

impl Scheduler {
    /// Comes before a run, and gives the load that it needs.
    pub(super) fn find_seed(&mut self, view: &mut View, id: JobId) -> Option<Want> {
        let job = self.jobs.get_mut(id.0).expect("the job has not ended");
        let (Task::Handle(event), None) = (&job.task, job.seeding) else { return None };
        if event.attempt < 2 {
            job.seeding = Some(Seeding::New);
            return None;
        }
        job.seeding = self.seeds_ahead.used_mut().and_then(|it| it.0.remove(&event.id));
        self.seeds_ahead.clear_if(|it| it.0.is_empty());
        if job.seeding.is_some() {
            mark!("a retry finds its seed read ahead");
            return None;
        }
        let want = |event: &Event| Want::Seed(Box::new(event.id.clone()));
        for later in self.queue.next_events(&event.program).take(READ_AHEAD) {
            if later.attempt > 1 && !self.seeds_ahead.0.contains_key(&later.id) {
                view.load(want(later), job.priority(id), job.party, None);
            }
        }
        Some(want(event))
    }

    pub fn on_seed(&mut self, view: &mut View, cx: &Context, want: &Want, seed: Option<Seed>) {
        let (seeding, mut is_awaited) = (seed.map_or(Seeding::Cluster, Seeding::Kept), false);
        for waiter in view.end_load(want) {
            is_awaited = true;
            self.get_mut(waiter.job).into_iter().for_each(|job| job.seeding = Some(seeding));
            self.on_load_settled(cx.now, waiter, 0);
        }
        if let (Want::Seed(id), false) = (want, is_awaited) {
            // Some events never start, such as a removed program's.
            self.seeds_ahead.clear_if(|it| it.0.len() >= MOST_KEPT);
            self.seeds_ahead.0.insert(EventId::clone(id), seeding);
        }
    }
}
