//! Makes the events that commits have deferred.

use super::RETRY_AFTER;
use crate::Context;
use crate::shard::Shard;

const DEFERRED_BYTES_PER_TICK: usize = 256 << 10;

impl Shard {
    pub(super) fn make_deferred_events(&mut self, context: &mut Context<'_>) {
        // Nothing else would hold them to the log's pace.
        if context.layers.committed < self.chores.deferred_in_layer {
            return;
        }
        let (now, mut budget) = (context.now.mono, DEFERRED_BYTES_PER_TICK);
        while let Some(space) = self.chores.deferrals.first_due(now).filter(|_| budget > 0) {
            let written = self.written_bytes;
            let wait =
                match self.chore(context, &space, |edit| edit.triggers().make_deferred_events(&mut budget)) {
                    Some(false) => None,
                    Some(true) if self.written_bytes > written => Some(1),
                    _ => Some(RETRY_AFTER),
                };
            self.chores.deferrals.set(&space, wait.map(|wait| now + wait));
            if self.written_bytes > written {
                self.chores.deferred_in_layer = context.layers.open;
            }
        }
    }
}
