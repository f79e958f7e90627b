//! Reading ahead for a run that misses one document after another.
//!
//! Such a run is in a loop, mostly over documents that lie together, so the next ones in its direction
//! come along with each. They cost less than the round trip that they share, so a wrong guess costs little.
//! No one waits for them: if they are slow or unreadable, the run goes on as it would have.

use std::sync::Arc;

use tidewell_model::Millis;
use tidewell_model::wave::IdRange;

use super::Scheduler;
use crate::cache::{CellIx, JobId};
use crate::context::Context;
use crate::loader::Want;
use crate::size::KIB;
use crate::view::View;

const MISSES_OF_A_LOOP: u32 = 8;
/// The most documents that come along with one miss, and their size if they are like those read so far.
const NEIGHBOURS: usize = 64;
const NEIGHBOUR_BYTES: usize = 32 * KIB;
/// Neighbours that turn out to be this large stop the space's guessing for a while.
const TOO_MANY_BYTES: usize = 8 * NEIGHBOUR_BYTES;
const REST: Millis = 1_000;

impl Scheduler {
    /// The job has just begun to wait for this one document.
    pub fn load_neighbours(&mut self, view: &mut View, cx: &Context, id: JobId, missed: CellIx) {
        let may_guess = cx.now >= self.no_neighbours_until && !cx.is_short_of_memory();
        let missed = view.cache()[missed].id.clone();
        let job = &mut self[id];
        let reverse = job.last_miss.replace(missed.clone()).is_some_and(|last| last > missed);
        job.lone_misses += 1;
        if job.lone_misses < MISSES_OF_A_LOOP || !may_guess {
            return;
        }
        let (priority, party, owner) = (job.priority(id), job.party, job.owner(id));
        let attempt = &self[owner].attempt;
        let limit = NEIGHBOURS.min(NEIGHBOUR_BYTES * attempt.reads.len() / attempt.value_bytes.max(1));
        if limit > 0 && !missed.is_derived() {
            let bound = Some(missed.as_str().into());
            let (above, below) = if reverse { (None, bound) } else { (bound, None) };
            let range = Arc::new(IdRange { above, below, ..IdRange::under("") });
            view.load(Want::Range { range, reverse, limit: limit as u32 }, priority, party, None);
        }
    }

    pub fn on_neighbours(&mut self, bytes: usize, now: Millis) {
        if bytes > TOO_MANY_BYTES {
            self.no_neighbours_until = now + REST;
        }
    }
}
