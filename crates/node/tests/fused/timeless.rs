//! The real sandbox, with all hidden that depends on how busy the machine is.

use std::sync::Arc;

use tidewell_model::CodeHash;
use tidewell_model::program::Code;
use tidewell_model::run::{Host, RunSpec, Runner, Seed, Step};
use tidewell_sandbox::{Sandbox, SandboxRunner};

type Paused = <SandboxRunner as Runner>::Paused;

/// No run is preempted, and each is cheap.
pub struct Timeless(SandboxRunner);

impl Timeless {
    pub fn of(sandbox: &Sandbox) -> Self {
        Self(sandbox.runner().without_cpu_limit())
    }

    fn go_on(&mut self, mut step: Step<Paused>, host: &mut dyn Host) -> Step<Paused> {
        while let Step::Preempted(run) = step {
            step = self.0.resume(run, host);
        }
        step
    }
}

impl Runner for Timeless {
    type Paused = Paused;

    fn has_room(&self) -> bool {
        self.0.has_room()
    }

    fn seed_of_cluster(&self) -> Seed {
        self.0.seed_of_cluster()
    }

    fn is_cheap_to_repeat(&self, _: &Paused) -> bool {
        true
    }

    fn known_code(&self, hash: &CodeHash) -> Option<Arc<Code>> {
        self.0.known_code(hash)
    }

    fn prepare(&mut self, code: &Arc<Code>) {
        self.0.prepare(code);
    }

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<Paused> {
        let step = self.0.start(spec, host);
        self.go_on(step, host)
    }

    fn resume(&mut self, run: Paused, host: &mut dyn Host) -> Step<Paused> {
        self.go_on(Step::Preempted(run), host)
    }
}
