//! A space's waits for the node's budget, and the grants of its unfinished jobs. `granting` has the steps.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::budget::{Claim, Grant, Kind, class_of};
use tidewell_model::{Millis, Name};

use super::job::Wait;
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Waiter;
use crate::rare::has_a_blank;
use crate::view::View;

/// The end of the rest of a job that waits for a grant.
pub(super) const UNTIL_GRANTED: Millis = Millis::MAX;

/// The job has been put off.
pub struct NoGrant;

pub(super) enum Claimant {
    Job(Waiter),
    /// For its next event.
    Program(Name),
}

#[derive(Default)]
pub struct Grants {
    pub(super) of_jobs: BTreeMap<(JobId, Kind), Grant>,
    /// By kind and class. Each has one claim at a time, so spaces take turns.
    pub(super) lines: BTreeMap<(Kind, u32), (Claim, VecDeque<Claimant>)>,
    pub(super) next_look: Millis,
}

has_a_blank!(Grants);

impl Wait {
    pub fn is_for_a_grant(&self) -> bool {
        *self == Self::Rest(UNTIL_GRANTED)
    }
}

impl Grants {
    pub fn drop_all_of(&mut self, id: JobId) {
        self.of_jobs
            .extract_if((id, Kind::Events)..(JobId(id.0 + 1), Kind::Events), |_, _| true)
            .for_each(drop);
    }

    pub fn next_look(&self) -> Option<Millis> {
        (!self.of_jobs.is_empty()).then_some(self.next_look)
    }

    pub(super) fn line_up(
        &mut self,
        view: &View,
        cx: &Context,
        kind: Kind,
        bytes: usize,
        claimant: Claimant,
    ) {
        let class = class_of(bytes);
        let new = || (view.lease().claim(cx, kind, class), VecDeque::new());
        self.lines.entry((kind, class)).or_insert_with(new).1.push_back(claimant);
    }
}
