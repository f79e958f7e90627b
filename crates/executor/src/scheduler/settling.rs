//! Ends a load for the jobs that wait for it, and holds them to their shares of the memory.

use std::rc::Rc;

use super::Scheduler;
use crate::context::Context;
use crate::loader::Want;
use crate::view::View;
use crate::view::configs::LargeConfig;

impl Scheduler {
    /// Ends the load of a config, whose waiters ask again if it has not come.
    pub fn settle_config(
        &mut self,
        view: &mut View,
        cx: &mut Context,
        want: &Want,
        config: Option<Rc<LargeConfig>>,
    ) {
        for waiter in view.loader().waiters(want).to_vec() {
            self.claim(waiter).into_iter().for_each(|job| job.config = config.clone());
        }
        self.settle(view, cx, want, config.map_or(0, |it| it.value.byte_len()));
    }

    pub fn settle(&mut self, view: &mut View, cx: &mut Context, want: &Want, bytes: usize) {
        // A range's page may hold more than the run goes on to read.
        let read = if matches!(want, Want::Doc(_)) { bytes } else { 0 };
        for waiter in view.end_load(want) {
            if let Some((job, in_all)) = self.charge_for_load(view, cx, waiter, bytes) {
                self.seek_grant_for_loads(view, cx, job, in_all);
            }
            self.on_load_settled(cx.now, waiter, read);
        }
    }
}
