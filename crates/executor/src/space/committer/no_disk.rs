//! Events that wait while a store's disk is nearly full.
//!
//! They wait outside any wave, so that reads and runs that free room go on.

use tidewell_model::run::RunOutput;
use tidewell_model::wave::{Lack, needs_room};
use tidewell_model::{Millis, mark};

use crate::cache::JobId;
use crate::context::Context;
use crate::space::Space;

const TRY_AGAIN_AFTER: Millis = 2_000;

impl Space {
    pub(super) fn wait_for_disk(&mut self, cx: &mut Context) {
        self.committer.waves.lacks_disk_until = cx.now + TRY_AGAIN_AFTER;
        self.keep_first_runs(cx, 0);
    }

    /// True if the handler is to run again later. `lack` is what has failed it, if any.
    pub(super) fn rests_for_disk(
        &mut self,
        now: Millis,
        id: JobId,
        output: &RunOutput,
        lack: Option<Lack>,
    ) -> bool {
        let sets =
            || output.outcome.is_ok() && self.scheduler[id].attempt.writes.values().any(Option::is_some);
        let must_wait = lack == Some(Lack::Disk)
            || now < self.committer.waves.lacks_disk_until
                && (lack.is_some() || sets() || needs_room(&output.outcome, &output.effects));
        self.scheduler[id].lacks_disk = must_wait;
        if must_wait {
            mark!("a handler waits for room on a disk");
            self.spoil(id);
            self.set_aside(id);
            // It has lost to no writer, so none need give way to it.
            self.scheduler[id].losses = Default::default();
            self.scheduler.rest(id, now + TRY_AGAIN_AFTER);
        }
        must_wait
    }
}
