//! Writes that wait after their admission. `write_barrier` holds them, and each other module is one reason.

mod alternation;
mod cuts;
mod index_credit;
mod lookups;
mod pacing;
mod turns;
mod write_barrier;

use tidewell_model::message::CallId;
use tidewell_model::wave::Verdict;
use tidewell_model::wave::Wave;
use tidewell_model::{Name, mark};

use self::alternation::Alternation;
use self::cuts::CutHold;
use self::lookups::Lookups;
use self::pacing::Pacing;
use self::turns::Turns;
pub(super) use self::write_barrier::Reason;
use self::write_barrier::WriteBarrier;
use super::Shard;
use crate::context::Asker;
use crate::{Context, HttpNews};

#[derive(Debug, Default)]
pub(super) struct WaitingWrites {
    barrier: WriteBarrier,
    /// Holders ask for these.
    pub turns: Turns,
    alternation: Alternation,
    pacing: Pacing,
    pub lookups: Lookups,
    /// The writes that come now have waited in a line, and must not join it again.
    is_serving_a_line: bool,
    holds: CutHold,
}

impl WaitingWrites {
    pub fn any_may_lapse(&self) -> bool {
        self.alternation.any_waits()
            || self.pacing.any_may_lapse()
            || self.turns.any_may_lapse()
            || !self.lookups.is_empty()
    }

    pub fn skipping_is_next(&self, space: &Name) -> bool {
        self.alternation.skipping_is_next(space)
    }

    /// During a backup's cut, it keeps the answer until that ends.
    pub fn unless_cut(&mut self, answer: HttpNews) -> Option<HttpNews> {
        if !self.holds.is_on() {
            return Some(answer);
        }
        self.holds.answers.push(answer);
        None
    }

    pub fn into_askers(self) -> impl Iterator<Item = Asker> {
        self.barrier.into_askers()
    }
}

impl Shard {
    /// Lets through the writes that have waited for this wave. It has no verdict if it was judged before.
    pub(super) fn end_waits_for(
        &mut self,
        context: &mut Context<'_>,
        (space, call): (&Name, CallId),
        wave: &Wave,
        verdict: Option<Verdict>,
    ) {
        let (now, has_committed) = (context.now.mono, verdict == Some(Verdict::Committed));
        if verdict.is_some() {
            self.waiting.turns.set_credit(space, wave.index_lag.as_ref(), now);
        }
        if has_committed && !wave.keeps_turn {
            self.waiting.turns.use_up(space, wave.seen, call, now);
        }
        self.let_allowed_through(context, space);
        self.move_line_after(context, space, wave, verdict);
        if has_committed {
            self.keep_pace_with(context, space, wave);
        }
    }

    pub(super) fn end_lapsed_waits(&mut self, context: &mut Context<'_>) {
        for space in self.waiting.turns.lapse(context.now.mono) {
            mark!("a turn lapses");
            self.end_turn(context, &space);
        }
        self.end_lapsed_pacing(context);
        self.move_lapsed_lines(context);
        self.end_lapsed_hold(context);
        self.go_on_looking_up(context);
    }
}
