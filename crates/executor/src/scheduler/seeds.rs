//! A retry draws the random numbers of its first run, although the cluster's secret may have changed since.
//! So a failed run leaves its event's seed with the store, and a retry loads that.

use tidewell_model::event::Event;
use tidewell_model::outbox::Effect;
use tidewell_model::run::{Seed, Seeding};

use super::Scheduler;
use super::job::{Job, Task};
use crate::context::Context;
use crate::loader::Want;
use crate::view::View;

impl Job {
    /// Comes before a run, and gives the load that it needs.
    pub(super) fn find_seed(&mut self) -> Option<Want> {
        let (Task::Handle(event), None) = (&self.task, self.seeding) else { return None };
        self.seeding = Some(match event.attempt {
            2.. => return Some(Want::Seed(Box::new(event.id.clone()))),
            _ => Seeding::New,
        });
        None
    }
}

pub fn seed_to_keep(cx: &Context, event: &Event) -> Effect {
    Effect::KeepSeed(Seeding::New.seed(cx.seed_of_cluster, &event.id))
}

impl Scheduler {
    pub fn on_seed(&mut self, view: &mut View, cx: &Context, want: &Want, seed: Option<Seed>) {
        for waiter in view.end_load(want) {
            let seeding = Some(seed.map_or(Seeding::Cluster, Seeding::Kept));
            self.get_mut(waiter.job).into_iter().for_each(|job| job.seeding = seeding);
            self.on_load_settled(cx.now, waiter, 0);
        }
    }
}
