//! A leader's share in the cut of a backup: while the snapshots are taken, it takes nothing from outside a space.
//!
//! A hold lapses by the clock, but nothing rests on that: a cut counts only if each of its holds was still the same
//! one when it was released.

use tidewell_model::backup::{CutStep, LONGEST_HOLD, Part, Pin, PinnedRead};
use tidewell_model::era::Era;
use tidewell_model::message::ReadJob;
use tidewell_model::release::ReleaseRequest;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::{HashSet, Millis, wire::LaneId};

use super::write_barrier::Reason;
use crate::context::Asker;
use crate::serve::key_of_cut;
use crate::shard::Shard;
use crate::{Action, Context, HttpNews};

#[derive(Debug, Default)]
pub(in crate::shard) struct CutHold {
    count: u64,
    pub lapses_at: Option<Millis>,
    /// Their rows are not kept, and are sent again: all at once they could outgrow a log entry.
    pub deliveries: Vec<Asker>,
    /// To programs' requests.
    pub answers: Vec<HttpNews>,
}

impl CutHold {
    pub fn is_on(&self) -> bool {
        self.lapses_at.is_some()
    }

    /// A client may write because of what it has seen in another space, so its writes wait as deliveries do.
    pub fn holds_back(&self, request: &Request) -> bool {
        use Request::*;
        // No space may have a release in a backup whose library lacks it.
        let adds_a_release = || matches!(request, Releases(it) if matches!(**it, ReleaseRequest::Add { .. }));
        self.is_on()
            && (matches!(
                request,
                Deliver(_)
                    | Post { .. }
                    | PostAll(_)
                    | Hook(_)
                    | Commit(_)
                    | Guarded(..)
                    | Delete { .. }
                    | Restore(..)
            ) || adds_a_release())
    }
}

impl Shard {
    pub(in crate::shard) fn cut(&mut self, context: &mut Context<'_>, asker: Asker, step: CutStep) {
        // A late copy must not pin a later state.
        if let CutStep::Pin(id) | CutStep::PinAndMark(id, _) = step
            && self.waiting.holds.is_on()
        {
            let pin = Pin { node: self.config.node, id };
            let read = match step {
                CutStep::PinAndMark(_, follower) => {
                    context.txn.delete(Table::History, &key_of_cut(self.range.first, id));
                    PinnedRead::KeepMarked(pin, self.range, follower)
                }
                _ => PinnedRead::KeepShard(pin, self.range),
            };
            return context.out.held.push(Action::Read(ReadJob::pinned(asker.node, asker.id, None, read)));
        }
        let era = Era::of(context.route.generation);
        if let CutStep::ReachEra(wanted) = step
            && era < wanted
        {
            // The caller asks again, until this lane has been told of the new generation.
            let ask = Action::ReachEra(context.route.shard, wanted);
            return context.out.held.extend([ask, asker.reply(Err(Refusal::Unsure))]);
        }
        if matches!(step, CutStep::ReachEra(_))
            && let Err(problem) = self.note_restore(context)
        {
            return context.out.held.push(asker.reply(Err(problem.into_error().into())));
        }
        if step == CutStep::Hold && !self.waiting.holds.is_on() {
            self.waiting.holds.count += 1;
            self.waiting.holds.lapses_at = Some(context.now.mono + LONGEST_HOLD);
        }
        context.out.held.push(asker.reply(Ok(Response::Part(self.part(era)))));
        if step == CutStep::Release {
            self.end_hold(context);
        }
    }

    fn part(&self, era: Era) -> Part {
        let (count, mut met) = (self.config.lane.count, HashSet::default());
        let hashes = (self.range.first..=self.range.last).take(2 * count);
        Part {
            range: self.range,
            leadership: self.leadership,
            era,
            lanes: hashes.filter(|&hash| met.insert(LaneId::of(hash, count).index)).collect(),
            spaces: self.overview.spaces(),
            restoring: self.life.restores().furthest(),
            hold: self.waiting.holds.is_on().then_some(self.waiting.holds.count),
        }
    }

    pub(in crate::shard) fn end_lapsed_hold(&mut self, context: &mut Context<'_>) {
        if self.waiting.holds.lapses_at.is_some_and(|at| at <= context.now.mono) {
            self.end_hold(context);
        }
    }

    fn end_hold(&mut self, context: &mut Context<'_>) {
        self.waiting.holds.lapses_at = None;
        let askers = self.waiting.holds.deliveries.drain(..);
        context.out.immediate.extend(askers.map(|asker| asker.reply(Err(Refusal::Unsure))));
        let writes = self.waiting.barrier.take_all(Reason::Cut);
        self.let_through(context, writes);
        for answer in std::mem::take(&mut self.waiting.holds.answers) {
            self.on_http(context, answer);
        }
    }
}
