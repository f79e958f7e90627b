//! Work that a space hands to another thread.

pub mod build;
pub mod listings;
pub mod queries;
pub mod scouts;
pub mod short_runs;

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::Name;
use tidewell_model::near::IfQuick;
use tidewell_model::program::Code;
use tidewell_model::run::Runner;

use crate::ids::SpaceId;
use build::{BuildErrand, DoneBuildErrand};
use queries::{DoneQueryErrand, QueryErrand};
use scouts::{DoneScoutErrand, ScoutErrand};

/// It takes no longer than one run may, and must come back to its executor, sooner or later.
pub struct Errand {
    sender: SpaceId,
    space: Name,
    program: Name,
    work: Work,
}

pub enum Work {
    Build(BuildErrand),
    Queries(QueryErrand),
    /// Of no space.
    Prepare(Arc<Code>),
    Scouts(ScoutErrand),
}

pub struct DoneErrand {
    pub(crate) sender: SpaceId,
    pub(crate) program: Name,
    pub(crate) cpu: Duration,
    pub(crate) work: DoneWork,
}

pub enum DoneWork {
    Build(DoneBuildErrand),
    Queries(DoneQueryErrand),
    Prepare,
    Scouts(DoneScoutErrand),
}

impl Errand {
    pub(crate) fn new(sender: SpaceId, space: Name, program: Name, work: Work) -> Self {
        Self { sender, space, program, work }
    }

    pub fn space(&self) -> &Name {
        &self.space
    }

    /// It takes milliseconds, and users wait for it.
    pub fn is_short(&self) -> bool {
        matches!(self.work, Work::Queries(_) | Work::Scouts(_))
    }

    /// It is part of a backlog, which must not slow other spaces.
    pub fn is_of_scouts(&self) -> bool {
        matches!(self.work, Work::Scouts(_))
    }

    pub fn run(self, runner: &mut impl Runner, if_quick: &IfQuick) -> DoneErrand {
        let (Self { sender, space, program, work }, mut cpu) = (self, Duration::ZERO);
        let work = match work {
            Work::Build(it) => DoneWork::Build(it.run(runner, (&space, &program), &mut cpu)),
            Work::Queries(it) => DoneWork::Queries(it.run(runner, &space, &mut cpu)),
            Work::Prepare(code) => {
                runner.prepare(&code);
                DoneWork::Prepare
            }
            // A handler's time counts only once it commits.
            Work::Scouts(it) => DoneWork::Scouts(it.run(runner, &space, if_quick)),
        };
        DoneErrand { sender, program, cpu, work }
    }
}
