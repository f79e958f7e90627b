//! A retry draws the random numbers of its first run, although the cluster's secret may have changed since.
//! So a failed run leaves its event's seed with the store, and a retry loads that.

use tidewell_model::event::{Event, EventId};
use tidewell_model::outbox::Effect;
use tidewell_model::run::{Seed, Seeding};

use super::Scheduler;
use crate::context::Context;
use crate::loader::Want;
use crate::view::View;

pub fn seed_to_keep(cx: &Context, event: &Event) -> Effect {
    Effect::KeepSeed(Seeding::New.seed(cx.seed_of_cluster, &event.id))
}

impl Scheduler {
    pub fn on_seed(&mut self, view: &mut View, cx: &Context, want: &Want, seed: Option<Seed>) {
        let (seeding, mut is_awaited) = (seed.map_or(Seeding::Cluster, Seeding::Kept), false);
        for waiter in view.end_load(want) {
            is_awaited = true;
            self.get_mut(waiter.job).into_iter().for_each(|job| job.seeding = Some(seeding));
            self.on_load_settled(cx.now, waiter, 0);
        }
        if let (Want::Seed(id), false) = (want, is_awaited) {
            self.seeds_ahead.keep(EventId::clone(id), seeding);
        }
    }
}
