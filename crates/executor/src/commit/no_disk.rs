//! Events that wait while a store's disk is nearly full.
//!
//! They wait outside any wave, so that reads and runs that free room go on.

use tidewell_model::run::RunOutput;
use tidewell_model::wave::{Lack, needs_room};
use tidewell_model::{Millis, mark};

use super::quota::Quota;
use crate::cache::JobId;
use crate::context::Context;
use crate::scheduler::Scheduler;
use crate::view::View;

const TRY_AGAIN_AFTER: Millis = 2_000;

impl Quota {
    pub fn wait_for_disk(&mut self, cx: &Context) {
        self.lacks_disk_until = cx.now + TRY_AGAIN_AFTER;
    }

    /// True if the handler is to run again later. `lack` is what has failed it, if any.
    pub fn rests_for_disk(
        &self,
        view: &mut View,
        scheduler: &mut Scheduler,
        now: Millis,
        id: JobId,
        output: &RunOutput,
        lack: Option<Lack>,
    ) -> bool {
        let sets = || output.outcome.is_ok() && scheduler[id].attempt().writes.values().any(Option::is_some);
        let must_wait = lack == Some(Lack::Disk)
            || now < self.lacks_disk_until
                && (lack.is_some() || sets() || needs_room(&output.outcome, &output.effects));
        scheduler[id].note_lack_of_disk(must_wait);
        if must_wait {
            mark!("a handler waits for room on a disk");
            scheduler.spoil(view, id);
            scheduler.set_aside(view, id);
            // It has lost to no writer, so none need give way to it.
            scheduler[id].forget_losses();
            scheduler.rest(id, now + TRY_AGAIN_AFTER);
        }
        must_wait
    }
}
