//! Loads the seeds of a program's next retries together with the one that is needed now.

use tidewell_model::event::{Event, EventId};
use tidewell_model::run::Seeding;
use tidewell_model::{HashMap, mark};

use super::job::{Job, Task};
use super::queue::Queue;
use crate::cache::JobId;
use crate::loader::Want;
use crate::rare::{Rare, has_a_blank};
use crate::view::View;

/// Failures are often retried by the thousand, and a program's events would wait for one load after the other.
const READ_AHEAD: usize = 63;
const MOST_KEPT: usize = 1_024;

/// The seeds of retries that have yet to start. An event's never changes.
#[derive(Default)]
pub(super) struct SeedsAhead(HashMap<EventId, Seeding>);

has_a_blank!(SeedsAhead);

impl SeedsAhead {
    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<(EventId, Seeding)>()
    }

    pub fn keep(&mut self, id: EventId, seeding: Seeding) {
        // Some events never start, such as a removed program's.
        if self.0.len() >= MOST_KEPT {
            self.0.clear();
        }
        self.0.insert(id, seeding);
    }
}

/// Comes before a run, and gives the load that it needs.
pub(super) fn find_seed(
    ahead: &mut Rare<SeedsAhead>,
    queue: &Queue,
    view: &mut View,
    id: JobId,
    job: &mut Job,
) -> Option<Want> {
    let (Task::Handle(event), None) = (&job.task, job.seeding) else { return None };
    if event.attempt < 2 {
        job.seeding = Some(Seeding::New);
        return None;
    }
    job.seeding = ahead.used_mut().and_then(|it| it.0.remove(&event.id));
    ahead.clear_if(|it| it.0.is_empty());
    if job.seeding.is_some() {
        mark!("a retry finds its seed read ahead");
        return None;
    }
    let want = |event: &Event| Want::Seed(Box::new(event.id.clone()));
    for later in queue.next_events(&event.program).take(READ_AHEAD) {
        if later.attempt > 1 && !ahead.0.contains_key(&later.id) {
            view.load(want(later), job.priority(id), job.party, None);
        }
    }
    Some(want(event))
}
