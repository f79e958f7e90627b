//! A test binary of its own, because it measures the whole process.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "programs/support.rs"]
mod support;

use std::sync::Arc;

use support::{Space, program};
use tidewell_model::program::Code;
use tidewell_model::run::{Runner, Step};

/// The paused runs' share for one of the tests' two runners.
const BUDGET_MIB: usize = 128;

fn resident_mib() -> usize {
    memory_stats::memory_stats().unwrap().physical_mem >> 20
}

/// Returns the growth with as many runs paused as there is room for, and after they have ended.
fn growth_mib(code: &Arc<Code>) -> [usize; 2] {
    let (mut space, mut runs, before) = (Space::new(), Vec::new(), resident_mib());
    space.docs.loading.insert("a");
    while space.runner.has_room() {
        let mut step = space.start(code, None);
        while let Step::Preempted(run) = step {
            step = space.runner.resume(run, &mut space.docs);
        }
        match step {
            Step::Blocked(run) => runs.push(run),
            Step::Finished(output) => panic!("{:?}", output.outcome),
            Step::Preempted(_) => unreachable!(),
        }
    }
    let paused = resident_mib().saturating_sub(before);
    space.docs.loading.clear();
    for run in runs {
        let step = space.runner.resume(run, &mut space.docs);
        space.finish(step).outcome.unwrap();
    }
    [paused, resident_mib().saturating_sub(before)]
}

#[test]
fn runs_that_have_been_deep_keep_to_the_budget_while_paused_and_afterwards() {
    // Parsing needs little of the guest's own stack, so a reset has little to restore.
    for dive in
        ["const f = n => n && 1 + f(n - 1); f(1500)", "JSON.parse('['.repeat(1400) + ']'.repeat(1400))"]
    {
        for body in [format!("{dive}; ctx.get('a')"), format!("ctx.get('a'); {dive}")] {
            let growth = growth_mib(&program(&body));
            assert!(growth.iter().all(|&mib| mib <= BUDGET_MIB), "{growth:?} MiB from {body}");
        }
    }
}
