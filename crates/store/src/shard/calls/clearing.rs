//! One step in retrying or dismissing all failures.

use tidewell_model::bulk::{Cleared, Clearing};
use tidewell_model::request::Guard;
use tidewell_model::version::SIXTH;
use tidewell_model::{ErrorCode, mark};

use super::{Answer, Call};
use crate::problem::Problem;
use crate::rules::ClearingStep;
use crate::shard::Shard;

/// Whether trying it again would not help.
fn is_lasting(problem: &Problem) -> bool {
    match problem {
        Problem::Refused(error) => !error.code.is_retryable(),
        problem => matches!(problem, Problem::Malformed(_)),
    }
}

impl Shard {
    pub(super) fn clear_failures(
        &mut self,
        call: &mut Call<'_, '_>,
        step: &Clearing,
        guard: &Guard,
    ) -> Answer {
        if self.version < SIXTH {
            return Err(Problem::refused(ErrorCode::Unavailable, "the shard has yet to hear of `finalize`"));
        }
        let (claim, failures, mut rest) =
            match self.edit(call.context, call.space, |edit| edit.commits().begin_clearing(step, guard))? {
                ClearingStep::Answered(answer) => return answer.map(Some).map_err(Problem::Refused),
                ClearingStep::New { claim, failures, rest } => (claim, failures, rest),
            };
        // A next leader that had some of the work without the key would do that again.
        self.in_one_entry(|shard| {
            let mut cleared = Cleared::default();
            for (number, id) in failures {
                let clear = |id| {
                    shard
                        .edit(call.context, call.space, |edit| edit.commits().clear_failure(&id, step.remedy))
                };
                match id.map(clear) {
                    Some(Ok(())) => cleared.done += 1,
                    Some(Err(problem)) if !is_lasting(&problem) && cleared.done == 0 => return Err(problem),
                    Some(Err(problem)) if !is_lasting(&problem) => {
                        rest.after = number - 1;
                        break;
                    }
                    _ => cleared.skipped += 1,
                }
            }
            mark!("failures are cleared in bulk");
            cleared.rest = (rest.after < rest.through).then_some(rest);
            shard.run(call, |edit| Ok(edit.commits().end_clearing(claim, cleared)))
        })
    }
}
