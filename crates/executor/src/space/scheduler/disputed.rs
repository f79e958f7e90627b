//! Events that were accepted while clocks disagreed. A handler that asks for the time of one waits until the time is known.

use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::{Doubt, Millis, Now, UnixMs, mark};

use super::job::Task;
use crate::cache::JobId;
use crate::space::Scheduler;

const LOOK_AFTER: Millis = 100;

/// Without the monotonic clock that stamped it, the latest time that it can have had. That lies between its acceptance
/// and its run.
fn time_of(&Event { accepted_at, doubt, moment, .. }: &Event, now: Now) -> UnixMs {
    let age = moment.and_then(|moment| now.moment.since(moment));
    // A clock whose time has still not come was the wrong one.
    let has_come = |time: &UnixMs| *time <= now.wall + Doubt::SLACK;
    if age.is_none()
        && !has_come(&doubt.latest(accepted_at))
        && let Some(time) = [accepted_at, doubt.earliest(accepted_at)].into_iter().find(has_come)
    {
        return time;
    }
    let latest =
        now.wall.saturating_sub(age.unwrap_or(0)).clamp(doubt.floor(accepted_at), doubt.ceiling(accepted_at));
    if latest.abs_diff(accepted_at) <= Doubt::SLACK { accepted_at } else { latest }
}

impl Scheduler {
    /// Comes before a run starts. True if the job is not to begin yet.
    pub(super) fn awaits_time(&mut self, id: JobId, now: Now) -> bool {
        let job = &mut self[id];
        let Task::Handle(event) = &mut job.task else { return false };
        if event.doubt.is_disputed() && !now.doubt.is_wide() {
            *event =
                Arc::new(Event { accepted_at: time_of(event, now), doubt: Doubt::NONE, ..(**event).clone() });
        }
        job.attempt.awaits_time &= event.doubt.is_disputed();
        if job.attempt.awaits_time {
            self.rest_for_time(id, now.mono);
        }
        self[id].attempt.awaits_time
    }

    pub(super) fn rest_for_time(&mut self, id: JobId, now: Millis) {
        mark!("a handler waits for the time to be known");
        self.rest(id, now + LOOK_AFTER);
    }
}
