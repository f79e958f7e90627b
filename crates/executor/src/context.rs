//! What the spaces of one thread share.

use std::sync::{Arc, Weak};

use tidewell_model::budget::Bell;
use tidewell_model::caller::{Call, Caller};
use tidewell_model::feed::Feed;
use tidewell_model::message::CallId;
use tidewell_model::near::Near;
use tidewell_model::program::Code;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::run::{Runner, Seed};
use tidewell_model::version::{Version, Versions};
use tidewell_model::{CodeHash, Message, Millis, Name, NodeId, Now, Seq};

use crate::Config;
use crate::cache::{CellIx, Chunk};
use crate::codes::{Codes, Library};
use crate::errands::Errand;
use crate::ids::SpaceId;
use crate::large_loads::LargeLoads;
use crate::loader::Batch;
use crate::memory_line::MemoryLine;
use crate::portions::Portions;
use crate::size::{KIB, MIB};
use crate::stats::{Stats, WaitMeter};

const SHORTAGE_BORNE: usize = 16 * MIB;
/// The nth batch of loads under way may bring an nth of this, or of a sixteenth of the budget if that is more.
const SHARED_BY_REPLIES: usize = 8 * MIB;
const LEAST_REPLY: usize = 64 * KIB;
/// Handlers and the derived values that nobody waits for each have this many, so neither can be crowded out.
const JOBS_WHEN_SHORT_OF_MEMORY: usize = 16;

/// A load that an index's build makes round the cache.
#[derive(Debug)]
pub struct BuildLoad {
    pub index: CellIx,
    pub token: Weak<()>,
    pub _under_way: Arc<()>,
}

/// Why a space called the store.
#[derive(Debug)]
pub enum Purpose {
    Load(Batch),
    Build(BuildLoad),
    Wave {
        number: u64,
        takes_turn: bool,
    },
    Turn,
    Release,
    /// Whether the state at this seq has committed.
    Commit {
        seq: Seq,
    },
    Report,
    Library(CodeHash),
}

pub struct Context {
    pub config: Config,
    pub cluster_version: Version,
    pub seed_of_cluster: Seed,
    pub now: Millis,
    /// At the start of the present step.
    pub time: Now,
    pub caller: Caller<(SpaceId, Purpose)>,
    pub near: Near,
    /// A stint ends where it would cut a wave.
    pub puts_waves_off: bool,
    /// Empty between waves, but it keeps its memory.
    pub feeds: Vec<Feed>,
    pub codes: Codes,
    pub library: Library,
    /// The cells of large spaces that have closed, to be dropped between other work.
    pub litter: Vec<Chunk>,
    /// For the driver to take, and how many have yet to come back.
    pub errands: Vec<Errand>,
    pub errands_away: usize,
    pub stats: Stats,
    /// Of all its spaces, since one may be opened twice in an epoch.
    pub usage_reports: u64,
    pub waits: WaitMeter,
    pub portions: Portions,
    pub memory_line: MemoryLine,
    /// Names the spaces whose claims on the node's budget have been met.
    pub bell: Bell,
    /// Each batch of loads that is under way has a clone.
    pub batches: Arc<()>,
    pub large_loads: LargeLoads,
    /// What eviction leaves in the cache on purpose, beyond the budget. It is no sign of a shortage.
    pub spared_bytes: usize,
    /// A run that had loaded much has ended since the last eviction.
    pub has_freed_much: bool,
}

impl Context {
    pub fn set_time(&mut self, now: Now) {
        (self.now, self.time) = (now.mono, now);
    }

    pub fn new(config: Config, seed_of_cluster: Seed) -> Self {
        Self {
            cluster_version: Versions::OF_THIS_RELEASE.oldest,
            seed_of_cluster,
            now: 0,
            time: Now::default(),
            caller: Caller::new(config.boot, config.lane),
            near: None,
            puts_waves_off: false,
            feeds: Vec::new(),
            codes: Codes::new(config.memory_budget / 4),
            library: Library::default(),
            litter: Vec::new(),
            errands: Vec::new(),
            errands_away: 0,
            stats: Stats::default(),
            usage_reports: 0,
            waits: WaitMeter::default(),
            portions: Portions::default(),
            memory_line: MemoryLine::default(),
            bell: Bell::default(),
            batches: Arc::default(),
            large_loads: LargeLoads::default(),
            spared_bytes: 0,
            has_freed_much: false,
            config,
        }
    }

    pub fn call(&mut self, to: Name, request: Request, deadline: Millis, token: (SpaceId, Purpose)) {
        self.caller.call(self.now, Call::Space(to, request), deadline, token);
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.caller.outgoing.push((to, message));
    }

    pub fn reply(&mut self, to: NodeId, id: CallId, result: Result<Response, Refusal>) {
        self.send(to, Message::Reply { id, result });
    }

    /// Code that needs no load.
    pub fn code(&mut self, runner: &impl Runner, hash: &CodeHash) -> Option<Arc<Code>> {
        runner.known_code(hash).or_else(|| self.codes.get(hash))
    }

    /// Replies cannot be called off once memory has run out, so each has its bound from the start.
    pub fn most_reply_bytes(&self) -> u32 {
        let shared = SHARED_BY_REPLIES.max(self.config.memory_budget / 16);
        (shared / Arc::strong_count(&self.batches)).max(LEAST_REPLY).try_into().unwrap_or(u32::MAX)
    }

    pub fn bytes_used(&self) -> usize {
        self.stats.cache_bytes as usize + self.codes.bytes()
    }

    /// Whether eviction cannot keep up, so that spaces should finish work before they take on more.
    /// A full cache alone is the normal state.
    pub fn is_short_of_memory(&self) -> bool {
        self.shortage() > 0
    }

    /// Whether the work that has begun must itself be held back.
    pub fn is_out_of_memory(&self) -> bool {
        self.shortage() > SHORTAGE_BORNE
    }

    fn shortage(&self) -> usize {
        let budget = self.config.memory_budget;
        self.bytes_used().saturating_sub(budget + budget / 4 + self.spared_bytes)
    }

    pub fn may_add_a_job(&self, jobs: usize) -> bool {
        jobs < JOBS_WHEN_SHORT_OF_MEMORY || !self.is_short_of_memory()
    }
}
