//! A space's scouts, and which of its jobs may become one. `scouting` sends them and takes them back.

use super::job::{Job, Task};
use crate::context::Context;
use crate::errands::Work;
use crate::errands::scouts::ScoutErrand;
use crate::rare::has_a_blank;
use crate::view::View;

/// With so many away, the space starts no further event. With twice as many, those that it has started stay at home.
const MOST_ERRANDS: usize = 16;

#[derive(Default)]
pub(super) struct Scouts {
    /// It leaves once it is full, or at the next flush.
    pub boarding: Option<ScoutErrand>,
    pub errands_away: usize,
    /// The space's latest runs have missed much, so the next goes away at its first miss.
    pub is_cold: bool,
}

has_a_blank!(Scouts);

impl Scouts {
    pub fn may_take(&self, job: &Job, others_wait: bool, cx: &Context) -> bool {
        matches!(job.task, Task::Handle(_))
            && !job.was_scouted
            && job.losses.count == 0
            && job.slices == 0
            && (others_wait || self.errands_away > 0 || self.boarding.is_some())
            && self.errands_away < 2 * MOST_ERRANDS
            && !cx.is_short_of_memory()
    }

    pub fn are_full(&self) -> bool {
        self.errands_away >= MOST_ERRANDS
    }

    pub fn leave(&mut self, view: &View, cx: &mut Context) {
        if let Some(errand) = self.boarding.take() {
            self.errands_away += 1;
            view.lease().send_errand(cx, errand.scouts[0].event.program.clone(), Work::Scouts(errand));
        }
    }
}
