//! Makes the timers from before version 5 known to their targets, as each later one does when it is set.

use tidewell_model::Name;

use super::Shard;
use crate::Context;
use crate::format::rows::TimerKey;

/// Each step may wake a space and its targets, so they are few.
const STEPS_PER_TICK: usize = 8;

/// The spaces that are left, each with the last timer that has been looked at.
pub(super) type Greetings = Vec<(Name, Option<TimerKey>)>;

impl Shard {
    pub(super) fn greet(&mut self, context: &mut Context<'_>) {
        for _ in 0..STEPS_PER_TICK {
            let Some((space, after)) = self.greetings.as_mut().and_then(Vec::pop) else { return };
            let last = self.chore(context, &space, |edit| edit.needing_no_room().make_timers_known(after));
            self.greetings.get_or_insert_default().extend(last.flatten().map(|last| (space, Some(last))));
        }
    }
}
