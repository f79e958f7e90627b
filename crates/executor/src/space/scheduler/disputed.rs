//! Events that were accepted while clocks disagreed. A handler that asks for the time of one waits until the time is known.

use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::time::Moment;
use tidewell_model::{Doubt, Millis, Now, UnixMs, mark};

use super::job::Task;
use crate::cache::JobId;
use crate::space::Scheduler;

const LOOK_AFTER: Millis = 100;
/// Nodes learn of a dispute, and of its end, within this of each other.
const HEARD_WITHIN: Millis = 10_000;
const DISPUTES_KEPT: usize = 16;

/// The times of the clocks that were furthest behind and ahead.
fn rivals(time: UnixMs, Doubt { earlier, later, .. }: Doubt) -> (UnixMs, UnixMs) {
    let [earlier, later] = [earlier, later].map(|by| if by == 0 { 0 } else { by + Doubt::SLACK });
    (time.saturating_sub(earlier), time + later)
}

/// A while in which this node has seen two clocks stay equally far apart.
#[derive(Clone, Copy)]
struct Dispute {
    from: Moment,
    lasted: Millis,
    /// What they showed at its start.
    rivals: (UnixMs, UnixMs),
}

impl Dispute {
    /// How long after its start they showed these times. It holds whichever of them was right.
    fn time_until(self, (behind, ahead): (UnixMs, UnixMs)) -> Option<i64> {
        let (one, other) = (behind as i64 - self.rivals.0 as i64, ahead as i64 - self.rivals.1 as i64);
        let is_within = (-(HEARD_WITHIN as i64)..=(self.lasted + HEARD_WITHIN) as i64).contains(&one);
        (is_within && one.abs_diff(other) <= Doubt::SLACK).then_some(one.max(other))
    }
}

/// The last few. They tell the age of an event that another process has accepted in one.
#[derive(Default)]
pub struct Disputes(Vec<Dispute>);

impl Disputes {
    pub fn observe(&mut self, now: Now) {
        if !now.doubt.is_disputed() {
            return;
        }
        let rivals = rivals(now.wall, now.doubt);
        for dispute in &mut self.0 {
            if let Some((counted, shown)) = now.moment.since(dispute.from).zip(dispute.time_until(rivals))
                && shown.abs_diff(counted as i64) <= Doubt::SLACK
            {
                return dispute.lasted = counted;
            }
        }
        self.0.insert(0, Dispute { from: now.moment, lasted: 0, rivals });
        self.0.truncate(DISPUTES_KEPT);
    }

    fn age_of(&self, rivals: (UnixMs, UnixMs), now: Now) -> Option<Millis> {
        self.0
            .iter()
            .find_map(|it| Some(now.moment.since(it.from)?.saturating_add_signed(-it.time_until(rivals)?)))
    }
}

/// If this process has neither stamped it nor seen its dispute, the latest time that it can have had. That lies between its
/// acceptance and its run.
fn time_of(
    accepted_at: UnixMs,
    doubt: Doubt,
    moment: Option<Moment>,
    now: Now,
    disputes: &Disputes,
) -> UnixMs {
    let age = moment.and_then(|moment| now.moment.since(moment));
    let age = age.or_else(|| disputes.age_of(rivals(accepted_at, doubt), now));
    // A clock whose time has still not come was the wrong one.
    let has_come = |time: &UnixMs| *time <= now.wall + Doubt::SLACK;
    if age.is_none()
        && !has_come(&doubt.latest(accepted_at))
        && let Some(time) = [accepted_at, doubt.earliest(accepted_at)].into_iter().find(has_come)
    {
        return time;
    }
    // Its entry commits only if another machine's clock was no further ahead, even where too few were heard for a proof.
    let ceiling = if age.is_some() { doubt.ceiling(accepted_at) } else { doubt.latest(accepted_at) };
    let latest = now.wall.saturating_sub(age.unwrap_or(0)).clamp(doubt.floor(accepted_at), ceiling);
    if latest.abs_diff(accepted_at) <= Doubt::SLACK { accepted_at } else { latest }
}

impl Scheduler {
    /// Comes before a run starts. True if the job is not to begin yet.
    pub(super) fn awaits_time(&mut self, id: JobId, now: Now, disputes: &Disputes) -> bool {
        let job = &mut self[id];
        let Task::Handle(event) = &mut job.task else { return false };
        if event.doubt.is_disputed() && !now.doubt.is_wide() {
            *event = Arc::new(Event {
                accepted_at: time_of(event.accepted_at, event.doubt, event.moment, now, disputes),
                doubt: Doubt::NONE,
                ..(**event).clone()
            });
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

#[cfg(test)]
mod tests {
    use tidewell_model::Proven;

    use super::*;

    /// That of an event which a right clock stamped at 100 s, for a process that has started since.
    fn time_after_a_restart(doubt: Doubt) -> UnixMs {
        time_of(100_000, doubt, None, Now { wall: 110_000, ..Now::default() }, &Disputes::default())
    }

    #[test]
    fn a_clock_that_was_behind_does_not_make_an_event_later() {
        assert_eq!(
            time_after_a_restart(Doubt { earlier: 5_000, proven: Proven::Earliest, ..Doubt::NONE }),
            100_000
        );
    }

    /// One clock is 2.5 s behind when the event comes, and a second later 2.7 s ahead.
    #[test]
    #[should_panic(expected = "known issue: it is earlier")]
    fn known_issue_a_dispute_as_wide_as_an_events_own_makes_it_earlier() {
        let at = |wall, doubt| Now { wall, doubt, moment: Moment { line: 0, ms: wall }, ..Now::default() };
        let mut disputes = Disputes::default();
        disputes.observe(at(101_000, Doubt { later: 2_200, ..Doubt::NONE }));
        let doubt = Doubt { earlier: 2_000, ..Doubt::NONE };
        let time = time_of(100_000, doubt, None, at(103_000, Doubt::NONE), &disputes);
        assert_eq!(time, 100_000, "known issue: it is earlier");
    }

    #[test]
    #[should_panic(expected = "known issue: it is later")]
    fn known_issue_a_process_that_missed_a_dispute_takes_the_later_time() {
        let time = time_after_a_restart(Doubt { later: 5_000, ..Doubt::NONE });
        assert_eq!(time, 100_000, "known issue: it is later");
    }
}
