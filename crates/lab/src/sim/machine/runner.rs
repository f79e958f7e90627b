//! The real sandbox, made to repeat itself: its own preemption follows the real clock, so it is hidden,
//! and the seed preempts runs instead. For the same reason, runs have no limit of CPU time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rand::Rng;
use tidewell_model::index::IndexQuery;
use tidewell_model::program::Code;
use tidewell_model::run::{Blocked, Host, ListQuery, RunSpec, Runner, Step};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{CodeHash, DocId, Json};
use tidewell_sandbox::{Config, Sandbox, SandboxRunner};

use crate::sim::world::World;

static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    Sandbox::new(Config::new(SEED, threads)).expect("the sandbox starts")
});

thread_local! {
    static RUNNER: RefCell<SandboxRunner> = RefCell::new(SANDBOX.runner().without_cpu_limit());
}

/// Every seed deploys the same few sources.
pub fn compile(source: &str) -> Code {
    static COMPILED: Mutex<BTreeMap<CodeHash, Code>> = Mutex::new(BTreeMap::new());
    let compile = || SANDBOX.compile(source).expect("the workload's programs compile");
    COMPILED.lock().entry(CodeHash::of(source)).or_insert_with(compile).clone()
}

type RealPaused = <SandboxRunner as Runner>::Paused;

pub struct SeededRunner {
    world: Arc<World>,
    /// Each paused run holds a clone.
    paused: Rc<()>,
}

impl SeededRunner {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, paused: Rc::default() }
    }

    fn drive(
        &self,
        host: &mut dyn Host,
        first: impl FnOnce(&mut SandboxRunner, &mut dyn Host) -> Step<RealPaused>,
    ) -> Step<(RealPaused, Rc<()>)> {
        let mut host = Interrupting { host, world: &self.world, may_interrupt: false, interrupted: false };
        RUNNER.with_borrow_mut(|runner| {
            let mut step = first(runner, &mut host);
            loop {
                step = match step {
                    Step::Finished(output) => return Step::Finished(output),
                    Step::Preempted(run) => runner.resume(run, &mut host),
                    Step::Blocked(run) if host.interrupted => {
                        return Step::Preempted((run, self.paused.clone()));
                    }
                    Step::Blocked(run) => return Step::Blocked((run, self.paused.clone())),
                }
            }
        })
    }
}

const SEED: tidewell_model::run::Seed = [7; 32];

impl Runner for SeededRunner {
    type Paused = (RealPaused, Rc<()>);

    fn seed_of_cluster(&self) -> tidewell_model::run::Seed {
        SEED
    }

    fn has_room(&self) -> bool {
        Rc::strong_count(&self.paused) - 1 <= self.world.knobs.paused_runs
    }

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<Self::Paused> {
        self.drive(host, |runner, host| runner.start(spec, host))
    }

    fn resume(&mut self, (run, _): Self::Paused, host: &mut dyn Host) -> Step<Self::Paused> {
        self.drive(host, |runner, host| runner.resume(run, host))
    }
}

/// Stops a run at some of its reads, before the executor has seen them.
struct Interrupting<'a> {
    host: &'a mut dyn Host,
    world: &'a World,
    /// Not at a slice's first read, so that every slice gets somewhere.
    may_interrupt: bool,
    interrupted: bool,
}

impl Interrupting<'_> {
    fn host(&mut self) -> Result<&mut dyn Host, Blocked> {
        self.interrupted = std::mem::replace(&mut self.may_interrupt, true)
            && self.world.rng().random_ratio(self.world.knobs.preempt_percent, 100);
        if self.interrupted { Err(Blocked) } else { Ok(self.host) }
    }
}

impl Host for Interrupting<'_> {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        self.host()?.get(id)
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        self.host()?.get_many(ids)
    }

    fn list(&mut self, query: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        self.host()?.list(query)
    }

    fn index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        self.host()?.index(query)
    }

    fn write(&mut self, id: DocId, value: Option<Json>) {
        self.host.write(id, value);
    }

    fn seeding(&self) -> tidewell_model::run::Seeding {
        self.host.seeding()
    }

    fn note_user_read(&mut self) {
        self.host.note_user_read();
    }
}
