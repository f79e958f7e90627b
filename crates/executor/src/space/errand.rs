//! Work that a space hands to another thread.

use std::time::Duration;

use tidewell_model::Name;
use tidewell_model::run::Runner;

use super::Space;
use super::graph::index::errand::{BuildErrand, DoneBuildErrand};
use super::queries::errand::{DoneQueryErrand, QueryErrand};
use crate::context::{Context, SpaceId};

/// It takes no longer than one run may, and must come back to its executor, sooner or later.
pub struct Errand {
    sender: SpaceId,
    space: Name,
    program: Name,
    work: Work,
}

pub(super) enum Work {
    Build(BuildErrand),
    Queries(QueryErrand),
}

pub struct DoneErrand {
    pub(crate) sender: SpaceId,
    program: Name,
    cpu: Duration,
    work: DoneWork,
}

enum DoneWork {
    Build(DoneBuildErrand),
    Queries(DoneQueryErrand),
}

impl Errand {
    pub fn space(&self) -> &Name {
        &self.space
    }

    /// It takes milliseconds, and users wait for it.
    pub fn is_short(&self) -> bool {
        matches!(self.work, Work::Queries(_))
    }

    pub fn run(self, runner: &mut impl Runner) -> DoneErrand {
        let (Self { sender, space, program, work }, mut cpu) = (self, Duration::ZERO);
        let work = match work {
            Work::Build(it) => DoneWork::Build(it.run(runner, (&space, &program), &mut cpu)),
            Work::Queries(it) => DoneWork::Queries(it.run(runner, &space, &mut cpu)),
        };
        DoneErrand { sender, program, cpu, work }
    }
}

impl Space {
    pub(super) fn send_errand(&self, cx: &mut Context, program: Name, work: Work) {
        cx.errands.push(Errand { sender: self.id, space: self.name.clone(), program, work });
        cx.errands_away += 1;
    }

    pub fn on_errand(&mut self, cx: &mut Context, done: DoneErrand) {
        self.count_cpu(cx, done.program, done.cpu);
        match done.work {
            DoneWork::Build(it) => self.on_build_errand(cx, it),
            DoneWork::Queries(it) => self.on_query_errand(cx, it),
        }
    }
}
