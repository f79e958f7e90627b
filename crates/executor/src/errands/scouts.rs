//! First runs of cold handlers, which any thread can do, since they read a snapshot and not the cache.
//!
//! A scout decides nothing. It brings back the documents that its run has loaded, and the run itself if that has ended.
//! It gives up at a listing, an index or a derived value, at a row that is not in memory, and at a run that is large or long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::bounds::Bounds;
use tidewell_model::event::Event;
use tidewell_model::index::IndexQuery;
use tidewell_model::load::Versioned;
use tidewell_model::near::{IfQuick, Snapshot};
use tidewell_model::program::Code;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunOutput, RunSpec, Runner, Seeding};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, HashMap, Json, Name, Seq};

use super::short_runs::{LONG_ENOUGH, MOST_BYTES, MOST_ROWS, output_of};
use crate::loader::Waiter;
use crate::size::Size;

pub struct ScoutErrand {
    pub seq: Seq,
    pub snapshot: Arc<dyn Snapshot>,
    pub scouts: Vec<Scout>,
}

pub struct Scout {
    pub waiter: Waiter,
    pub event: Arc<Event>,
    pub seeding: Seeding,
    pub edition: Edition,
    /// What the run has read at home, which may be newer than the snapshot.
    pub known: HashMap<DocId, Option<Json>>,
}

/// All of a program that its run depends on.
pub struct Edition {
    pub code: Arc<Code>,
    pub config: Json,
    pub bounds: Bounds,
}

pub struct DoneScoutErrand {
    pub seq: Seq,
    pub findings: Vec<Findings>,
}

pub struct Findings {
    pub waiter: Waiter,
    pub loaded: Vec<(DocId, Option<Versioned>)>,
    pub run: Option<Box<ScoutedRun>>,
}

pub struct ScoutedRun {
    edition: Edition,
    /// In order, and without those of its own writes.
    reads: Vec<(DocId, Option<Json>)>,
    writes: BTreeMap<DocId, Option<Json>>,
    output: RunOutput,
    cpu: Duration,
    pub bytes: usize,
}

impl ScoutErrand {
    pub(super) fn run(self, runner: &mut impl Runner, space: &Name, if_quick: &IfQuick) -> DoneScoutErrand {
        let (mut cpu, mut bytes) = (Duration::ZERO, 0);
        let findings = self.scouts.into_iter().map(|Scout { waiter, event, seeding, edition, known }| {
            if cpu > LONG_ENOUGH || bytes > MOST_BYTES {
                return Findings { waiter, loaded: Vec::new(), run: None };
            }
            let (loaded, reads, writes, time_loading, size) = Default::default();
            let snapshot = &*self.snapshot;
            let mut host =
                ScoutHost { snapshot, if_quick, seeding, known, loaded, reads, writes, time_loading, size };
            let Edition { code, config, bounds } = &edition;
            let entry = Entry::Handler(&event);
            let spec = RunSpec { space, program: &event.program, config, bounds, code, entry };
            let output = output_of(runner, spec, &mut host);
            let ScoutHost { loaded, reads, writes, size, .. } = host;
            let size = size + output.as_ref().map_or(0, |it| it.size());
            (cpu, bytes) = (cpu + runner.last_run_cpu(), bytes + size);
            let run = output.filter(|_| size <= MOST_BYTES).map(|output| {
                ScoutedRun { edition, reads, writes, output, cpu: runner.last_run_cpu(), bytes: size }.into()
            });
            Findings { waiter, loaded, run }
        });
        DoneScoutErrand { seq: self.seq, findings: findings.collect() }
    }
}

impl ScoutedRun {
    /// Makes the run's calls again. If each gets the same answer, a run that started now would do just the same, so this
    /// gives its output and CPU time. Otherwise it has made only reads which that run will begin with.
    pub fn replay(self, spec: RunSpec<'_>, host: &mut impl Host) -> Option<(RunOutput, Duration)> {
        let Edition { code, config, bounds } = &self.edition;
        let is_current = |(id, seen): &(DocId, Option<Json>)| match (host.get(id), seen) {
            (Ok(Some(Ok(value))), Some(seen)) => {
                std::ptr::eq(value.as_bytes(), seen.as_bytes()) || value == *seen
            }
            (found, seen) => found == Ok(None) && seen.is_none(),
        };
        if (code.hash, config, bounds) != (spec.code.hash, spec.config, spec.bounds)
            || !self.reads.iter().all(is_current)
        {
            return None;
        }
        self.writes.into_iter().for_each(|(id, value)| host.write(id, value));
        Some((self.output, self.cpu))
    }
}

/// It blocks to give up.
struct ScoutHost<'a> {
    snapshot: &'a dyn Snapshot,
    if_quick: &'a IfQuick,
    seeding: Seeding,
    known: HashMap<DocId, Option<Json>>,
    loaded: Vec<(DocId, Option<Versioned>)>,
    reads: Vec<(DocId, Option<Json>)>,
    writes: BTreeMap<DocId, Option<Json>>,
    time_loading: Duration,
    size: usize,
}

impl ScoutHost<'_> {
    fn load(&mut self, id: &DocId) -> Result<Option<Json>, Blocked> {
        let mut found = None;
        self.time_loading += (self.if_quick)(&mut || found = self.snapshot.load(id));
        let found = found.ok_or(Blocked)?;
        let value = found.as_ref().map(|it| it.value.clone()).transpose().map_err(|_| Blocked)?;
        self.loaded.push((id.clone(), found));
        self.known.insert(id.clone(), value.clone());
        Ok(value)
    }
}

impl Host for ScoutHost<'_> {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        if let Some(written) = self.writes.get(id) {
            return Ok(written.clone().map(Ok));
        } else if id.is_derived() || self.reads.len() >= MOST_ROWS || self.size > MOST_BYTES {
            return Err(Blocked);
        }
        let value = self.known.get(id).cloned().map_or_else(|| self.load(id), Ok)?;
        self.size += id.size() + value.size();
        self.reads.push((id.clone(), value.clone()));
        Ok(value.map(Ok))
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, _: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        Err(Blocked)
    }

    fn index(&mut self, _: &IndexQuery) -> Result<DerivedValue, Blocked> {
        Err(Blocked)
    }

    fn write(&mut self, id: DocId, value: Option<Json>) {
        self.size += id.size() + value.size();
        self.writes.insert(id, value);
    }

    fn note_user_read(&mut self) {}

    fn seeding(&self) -> Seeding {
        self.seeding
    }

    fn time_loading(&self) -> Duration {
        self.time_loading
    }
}
