//! Where the executor meets the sandbox.
//!
//! A run that cannot go on is handed back as a value. The executor may resume it later or drop it,
//! and program code can observe neither.

use std::sync::Arc;
use std::time::Duration;

use crate::bounds::Bounds;
use crate::event::{Event, EventId, LogLine, Outcome};
use crate::index::IndexQuery;
use crate::outbox::Effect;
use crate::program::Code;
use crate::request::QueryCall;
use crate::wave::DerivedValue;
use crate::{CodeHash, DocId, Epoch, Json, Name, Text};

/// What to run, and where.
#[derive(Clone, Copy, Debug)]
pub struct RunSpec<'a> {
    pub space: &'a Name,
    pub program: &'a Name,
    pub config: &'a Json,
    /// The runner holds the run to its `can` and its CPU time.
    pub bounds: &'a Bounds,
    pub code: &'a Arc<Code>,
    pub entry: Entry<'a>,
}

#[derive(Clone, Copy, Debug)]
pub enum Entry<'a> {
    /// The handler of the event's stream, or of its `onChange` prefix.
    Handler(&'a Event),
    Derived(&'a Name),
    Query(&'a QueryCall),
    /// An index's functions. The result has an [`IndexEntry`](crate::index::IndexEntry) for each of the documents.
    Index(&'a Name, &'a [DocId]),
}

pub type Seed = [u8; 32];

/// What a handler's random numbers come from, besides its event's id.
#[derive(Clone, Copy, Debug)]
pub enum Seeding {
    /// As before version 5.
    Cluster,
    /// A seed of the event's own, which can be stored without giving the cluster's away.
    New,
    Kept(Seed),
}

impl Seeding {
    pub fn seed(self, of_cluster: Seed, event: &EventId) -> Seed {
        match self {
            Self::Cluster => of_cluster,
            Self::New => blake3::keyed_hash(&of_cluster, event.to_string().as_bytes()).into(),
            Self::Kept(seed) => seed,
        }
    }
}

/// The host cannot answer now. The run pauses, and makes the same call again if it is resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocked;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListQuery {
    pub prefix: Text,
    /// Exclusive, in the direction of the listing.
    pub after: Option<Text>,
    pub limit: Option<u32>,
    pub reverse: bool,
}

/// A run's view of its space. The runner has checked ids, values, rights and the limits of a run.
pub trait Host {
    /// `None` is absence. A derived value's error is raised in the program.
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked>;
    /// Starts all missing loads before it blocks.
    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked>;
    fn list(&mut self, query: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked>;
    /// The index is in the manifest of the run's code. An error is raised in the program.
    fn index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked>;
    /// `None` deletes. Called by handlers only.
    fn write(&mut self, id: DocId, value: Option<Json>);
    /// A query has read who calls it, so however it ends, that is for this user alone.
    fn note_user_read(&mut self);
    fn seeding(&self) -> Seeding {
        Seeding::Cluster
    }
    /// The lease under which the run takes place. Without one, the code that it makes from text is not kept.
    fn lease(&self) -> Option<Epoch> {
        None
    }
    /// Rises by the time that a read has spent on a load, in place of blocking. The run is not charged for it.
    fn time_loading(&self) -> Duration {
        Duration::ZERO
    }
}

/// How a run ended. If it failed, the executor drops its writes, and `effects` is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunOutput {
    pub outcome: Outcome,
    pub effects: Vec<Effect>,
    pub logs: Vec<LogLine>,
}

#[derive(Debug)]
pub enum Step<Paused> {
    Finished(RunOutput),
    /// The host returned [`Blocked`].
    Blocked(Paused),
    /// It used up its time slice, and can go on at once.
    Preempted(Paused),
}

/// Runs programs, each from a clean state, on the calling thread.
pub trait Runner {
    /// Dropping it ends the run, and no `catch` or `finally` runs.
    type Paused;

    /// Whether another run can be kept paused beside those that are. It is true while none is.
    fn has_room(&self) -> bool;
    /// It derives from the node's present secret.
    fn seed_of_cluster(&self) -> Seed {
        Seed::default()
    }
    /// How long all its runs have taken so far, if it can tell. It decides only whose turn is next.
    fn time_spent(&self) -> Duration {
        Duration::ZERO
    }
    /// The CPU time of the run that took the last step, from its start and without compiling, if it can tell.
    fn last_run_cpu(&self) -> Duration {
        Duration::ZERO
    }
    /// Whether a blocked run has done so little that starting it again costs less than keeping it.
    fn is_cheap_to_repeat(&self, _run: &Self::Paused) -> bool {
        false
    }

    /// Code that this or another of the process's runners has lately run. It is only for running, and may lack its source.
    fn known_code(&self, _hash: &CodeHash) -> Option<Arc<Code>> {
        None
    }

    /// Makes the code ready to run on any of the process's runners. It takes as long as a first run may.
    fn prepare(&mut self, _code: &Arc<Code>) {}

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<Self::Paused>;
    fn resume(&mut self, paused: Self::Paused, host: &mut dyn Host) -> Step<Self::Paused>;
}
