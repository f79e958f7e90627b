//! The bounds of the errands that users wait for.

use std::time::Duration;

use tidewell_model::EventErrorCode;
use tidewell_model::run::{Host, RunOutput, RunSpec, Runner, Step};

use crate::size::MIB;

/// For one run. All are well within a run's limits, so that those need no second count here.
pub const MOST_ROWS: usize = 1_024;
pub(super) const MOST_BYTES: usize = MIB;
const LONGEST_RUN: Duration = Duration::from_millis(50);
/// After this, or [`MOST_BYTES`] of results, an errand begins no other run.
pub(super) const LONG_ENOUGH: Duration = Duration::from_millis(10);

/// `None` if the run is left to the space's own thread.
pub(super) fn output_of(
    runner: &mut impl Runner,
    spec: RunSpec<'_>,
    host: &mut dyn Host,
) -> Option<RunOutput> {
    let mut step = runner.start(spec, host);
    loop {
        step = match step {
            Step::Preempted(run) if runner.last_run_cpu() < LONGEST_RUN => runner.resume(run, host),
            Step::Preempted(_) | Step::Blocked(_) => return None,
            // Here its reads may count as its own time, so it may pass on the space's thread.
            Step::Finished(output) => {
                let is_limited =
                    matches!(&output.outcome, Err(it) if it.code == EventErrorCode::LimitExceeded);
                return (!is_limited).then_some(output);
            }
        }
    }
}
