//! The space's copy of the store's state, at one seq.
//!
//! `opening` finds that seq, `feed` moves it on, and `deploy` takes in new programs. `loads` brings what runs lack, and
//! `neighbours` what they may lack next. `unreadable` reports what no copy can give.

mod deploy;
mod feed;
mod loads;
mod neighbours;
mod opening;
mod unreadable;
mod working_set;

use tidewell_model::program::Program;
use tidewell_model::{HashMap, Millis, Name, Seq};

use crate::cache::{Cache, CellIx, Edge, JobId, Node, Reader, Status};
use crate::loader::Loader;

#[derive(Default)]
pub struct SpaceView {
    /// It guards its own state, and every part links, pins or writes its cells.
    pub cache: Cache,
    seq: Seq,
    opening: Option<Box<opening::Opening>>,
    lag: feed::Lag,
    programs: HashMap<Name, Program>,
    program_bytes: usize,
    loader: Loader,
    no_neighbours_until: Millis,
}

impl SpaceView {
    /// The feed's position: the cache is the store's state at this seq.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    pub fn is_open(&self) -> bool {
        self.opening.is_none()
    }

    pub fn programs(&self) -> &HashMap<Name, Program> {
        &self.programs
    }

    pub fn is_confined(&self, program: &Name) -> bool {
        self.programs.get(program).is_some_and(|it| it.bounds.can.is_some())
    }

    pub fn loader(&self) -> &Loader {
        &self.loader
    }

    pub fn bytes(&self) -> usize {
        self.cache.bytes() + self.program_bytes + self.lag.reply_bytes + self.loader.table_bytes()
    }

    pub fn shrink(&mut self) {
        self.loader.shrink();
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
        let parts = self.cache[cell].id.derived_parts();
        let names = parts.and_then(|(program, name)| {
            Some((program.parse().ok()?, name.trim_start_matches('#').parse().ok()?))
        });
        names.expect("a node's id is made of two names")
    }
}
