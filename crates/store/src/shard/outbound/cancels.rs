//! Withdraws the requests whose cancels did not fit their runs' edits. Spaces take turns, and so do their programs.

use std::collections::VecDeque;

use tidewell_model::Name;

use crate::Context;
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;

#[derive(Debug, Default)]
pub struct Cancelling {
    /// Each with the last program that has had a turn.
    spaces: VecDeque<(Name, Option<Name>)>,
    stepped_in_layer: u64,
}

impl Cancelling {
    pub fn add(&mut self, space: &Name) {
        if self.spaces.iter().all(|(other, _)| other != space) {
            self.spaces.push_back((space.clone(), None));
        }
    }

    pub fn any(&self) -> Option<&Name> {
        self.spaces.front().map(|(space, _)| space)
    }
}

impl Shard {
    pub(super) fn finish_cancels(&mut self, context: &mut Context<'_>) {
        let cancelling = &mut self.outbound.cancelling;
        // Nothing else would hold the replies to the log's pace.
        let may_step = context.layers.committed >= cancelling.stepped_in_layer;
        let Some((space, after)) = cancelling.spaces.pop_front_if(|_| may_step) else { return };
        match self.chore(context, &space, |edit| edit.requests().finish_cancels(after.as_ref())) {
            Some(None) => {}
            Some(last) => {
                self.outbound.cancelling.spaces.push_back((space, last));
                self.outbound.cancelling.stepped_in_layer = context.layers.open;
            }
            None => self.outbound.agenda.set(&space, Some(context.now.mono + RETRY_AFTER)),
        }
    }
}
