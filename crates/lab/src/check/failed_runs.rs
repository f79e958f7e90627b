//! The reads of runs that threw or rejected.
//!
//! Such a run commits no receipt, so its seq is unknown. But its error says after which run of its room it came. All that it
//! read must fit one of the states from there to the room's next run, and that must be as new as its event.

use std::collections::BTreeMap;

use tidewell_model::Seq;

use super::index::Index;
use super::releases::Releases;
use super::script::{Cause, Receipt, Script, Step, room_of, run_digest};
use super::state::State;
use super::verdict::{Verdict, Violation};

/// Those that no state has explained yet, by their room and number.
pub struct FailedRuns<'a>(BTreeMap<&'a str, BTreeMap<u32, Vec<Failed<'a>>>>);

type Failed<'a> = (&'a Receipt, &'a Script);

impl<'a> FailedRuns<'a> {
    pub fn new(index: &Index<'a>, space: &str, verdict: &mut Verdict) -> Self {
        let mut runs = Self(BTreeMap::new());
        for receipt in index.failed_runs(space) {
            let plan =
                if let Cause::Script { tag, .. } = receipt.cause { index.plans.get(&tag) } else { None };
            let Some(plan) = plan else {
                verdict.flag(Violation::PhantomRun, space, format_args!("no client wrote {receipt:?}"));
                continue;
            };
            verdict.count("runs that threw or rejected");
            let room = runs.0.entry(room_of(&receipt.program)).or_default();
            room.entry(receipt.number).or_default().push((receipt, plan.script));
        }
        runs
    }

    /// The space had this state at some point of each of these seqs, and `handled` has each program's last event by then.
    pub fn try_on(
        &mut self,
        state: &mut State,
        [from, to]: [Seq; 2],
        handled: &BTreeMap<&str, Seq>,
        releases: &Releases,
    ) {
        for (room, runs) in &mut self.0 {
            let number = state.get(&format!("{room}/count")).unwrap_or(0) + 1;
            let Some(runs) = runs.get_mut(&number) else { continue };
            runs.retain(|&(run, script)| {
                let is_its_turn = run.seq < to && handled.get(run.program.as_str()) < Some(&run.seq);
                !(is_its_turn
                    && releases.allows_within(&run.program, run.release, [from.max(run.seq), to])
                    && has_read(run, script, state))
            });
        }
    }

    pub fn finish(&self, space: &str, verdict: &mut Verdict) {
        for (run, script) in self.0.values().flat_map(BTreeMap::values).flatten() {
            verdict.flag(
                Violation::WrongFailedRead,
                space,
                format_args!("no state fits {run:?} of {script:?}"),
            );
        }
    }
}

/// Leaves the state as it was.
fn has_read(run: &Receipt, script: &Script, state: &mut State) -> bool {
    let (mut saw, mut undo) = (Vec::new(), Vec::new());
    for step in &script.steps {
        saw.extend(state.answer(step));
        if let Step::Set(id) | Step::Delete(id) = step {
            undo.push((id, state.version(id), state.get(id)));
            state.write(id, 0, matches!(step, Step::Set(_)).then(|| run_digest(script.tag, &saw)));
        }
    }
    undo.into_iter().rev().for_each(|(id, version, cell)| state.write(id, version, cell));
    saw == run.saw
}
