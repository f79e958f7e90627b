//! The space's copy of the store's state, at one seq.
//!
//! `opening` finds that seq, and `lag` keeps what has arrived ahead of it. `loads` asks for what runs lack.
//! `triggers` knows which derived values the programs follow, and `configs` keeps their large configs.

pub mod configs;
mod lag;
mod loads;
pub mod opening;
pub mod triggers;
mod working_set;

use std::rc::Rc;

use tidewell_model::hops::Hops;
use tidewell_model::program::Program;
use tidewell_model::{HashMap, Json, Name, Seq};

use crate::cache::{Cache, CellIx, Edge, JobId, Node, Reader, Status};
use crate::lease::Lease;
use crate::loader::Loader;
use crate::rare::Rare;
use crate::size::Size;
use lag::Lag;
use opening::Opening;
use triggers::Triggers;

pub struct View {
    lease: Lease,
    cache: Cache,
    loader: Rare<Loader>,
    seq: Seq,
    committed: Seq,
    opening: Option<Box<Opening>>,
    lag: Lag,
    programs: HashMap<Name, Rc<Program>>,
    program_bytes: usize,
    pub configs: Rare<configs::Configs>,
    triggers: Triggers,
}

impl View {
    pub fn new(lease: Lease) -> Self {
        let (cache, loader, opening, lag, programs, triggers) = Default::default();
        Self {
            lease,
            cache,
            loader,
            seq: 0,
            committed: 0,
            opening,
            lag,
            programs,
            program_bytes: 0,
            configs: Rare::default(),
            triggers,
        }
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    /// It guards its own state. Every part links, pins or writes cells.
    pub fn cache_mut(&mut self) -> &mut Cache {
        &mut self.cache
    }

    pub fn into_cache(self) -> Cache {
        self.cache
    }

    /// What a run reads through.
    pub fn for_a_run(&mut self) -> (&Lease, &mut Cache) {
        (&self.lease, &mut self.cache)
    }

    pub fn loader(&self) -> &Rare<Loader> {
        &self.loader
    }

    /// For the steps that send loads and take their answers.
    pub fn loader_mut(&mut self) -> &mut Rare<Loader> {
        &mut self.loader
    }

    /// The space has committed at least this far.
    pub fn committed(&self) -> Seq {
        self.committed
    }

    pub fn note_committed(&mut self, seq: Seq) {
        self.committed = self.committed.max(seq);
    }

    pub fn triggers(&self) -> &Triggers {
        &self.triggers
    }

    pub fn reserve_programs(&mut self, count: usize) {
        self.programs.reserve(count);
    }

    /// The feed's position: the cache is the store's state at this seq.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    pub fn is_open(&self) -> bool {
        self.opening.is_none()
    }

    pub fn programs(&self) -> &HashMap<Name, Rc<Program>> {
        &self.programs
    }

    pub fn program(&self, name: &Name) -> Option<&Program> {
        self.programs.get(name).map(Rc::as_ref)
    }

    /// With its real config, if that is at hand.
    pub fn whole_program(&self, name: &Name) -> Option<Program> {
        let mut program = self.program(name)?.clone();
        if configs::has_large_config(&program) {
            program.config = self.configs.get(&program)?.value.clone();
        }
        Some(program)
    }

    pub fn is_confined(&self, program: &Name) -> bool {
        self.programs.get(program).is_some_and(|it| it.bounds.can.is_some())
    }

    pub fn bytes(&self) -> usize {
        self.cache.bytes()
            + self.program_bytes
            + self.configs.used().map_or(0, configs::Configs::bytes)
            + self.lag.feed_bytes
            + self.lag.reply_bytes
            + self.loader.used().map_or(0, Loader::table_bytes)
    }

    pub fn shrink(&mut self) {
        self.loader.if_used(Loader::shrink);
    }

    pub fn node(&mut self, ix: CellIx) -> &mut Node {
        self.cache.node(ix).expect("only a node reads or is evaluated")
    }

    pub fn status_of(&self, ix: CellIx) -> Status {
        self.cache[ix].node.as_ref().map_or(Status::Clean, |node| node.status)
    }

    pub fn release_reads(&mut self, id: JobId, reads: &[Edge]) {
        for edge in reads {
            self.cache.unlink(edge, Reader::Job(id));
            if let Edge::Cell(ix) = edge {
                self.cache.unpin(*ix);
            }
        }
    }

    pub fn names_of(&self, cell: CellIx) -> (Name, Name) {
        self.cache[cell].names()
    }

    pub fn install(&mut self, name: Name, program: Option<Rc<Program>>) -> Option<Rc<Program>> {
        self.program_bytes += program.as_deref().map_or(0, Size::size);
        self.triggers.replace(&name, self.programs.get(&name).map(Rc::as_ref), program.as_deref());
        let old = match program {
            Some(program) => self.programs.insert(name, program),
            None => self.programs.remove(&name),
        };
        self.program_bytes -= old.as_deref().map_or(0, Size::size);
        old
    }

    /// Lays a write over a document, or with `None` uncovers the stored value. True if readers must be told.
    pub fn show(&mut self, ix: CellIx, write: Option<Option<Json>>) -> bool {
        let pending = write.map(|value| value.map(Ok));
        let cell = &self.cache[ix];
        let stays = cell.visible() == pending.as_ref().or(cell.stored());

        self.cache.set_pending(ix, pending);
        !stays
    }

    /// `None` for an index that is gone.
    pub fn program_of_index(&self, index: CellIx) -> Option<&Program> {
        self.cache[index].indexed_range()?;
        self.program(&self.names_of(index).0)
    }

    pub fn hops_of(&self, index: CellIx) -> Hops {
        self.cache[index].node.as_ref().and_then(|node| node.hops).unwrap_or_default()
    }
}
