//! A group whose voters may all have come back from snapshots. A loss of power looks the same.
//!
//! They may be former members, whose successors have later snapshots. So they first wait until they know of every
//! layout that any store has. The control group hears all stores itself, and confirms no store's map before it has.
//! Voters that are then behind wait to be shown the later layout, or for the operator. The others go on in a new era.
//!
//! They wait for no learner, so they may go on without entries that one has applied. The era keeps Raft's rule that a
//! term and an index name one entry. That copy can then tell that its history is lost, and starts afresh.

use std::iter::once;

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::era::Era;
use tidewell_model::storage::HashRange;
use tidewell_model::{NodeId, mark};

use super::birth::is_founding;
use super::recover::{Recovery, Survey};
use super::{Group, Phase};
use crate::Entry;
use crate::context::Context;
use crate::layout::{Layout, Position, Record};
use crate::wire::Append;

impl<T> Group<T> {
    /// Neither known to be current, nor recovered yet.
    pub(super) fn may_be_old(&self) -> bool {
        match &self.phase {
            Phase::Recovering(recovery) => !self.ticket.is_claim && recovery.lagged_in.is_none(),
            Phase::Dormant => true,
            Phase::Active => false,
        }
    }

    fn may_be_restored(&self, context: &Context<T>, recovery: &Recovery, survey: &Survey) -> bool {
        let may_be_old = |voter: &NodeId| match recovery.answers.get(voter) {
            Some(answer) => answer.may_be_old,
            None if *voter == context.me() => self.may_be_old(),
            None => context.excused.contains(voter),
        };
        let layout = &survey.newest.layout;
        layout.is_quorum(may_be_old)
            && !is_founding(layout.generation, survey.term)
            && !recovery.answers.values().any(|answer| answer.leading)
    }

    /// The first copy to recover from a restore sees only old ones, so none acknowledges anything before this check.
    pub(super) fn awaits_all_layouts(
        &self,
        context: &Context<T>,
        recovery: &Recovery,
        survey: &Survey,
    ) -> bool {
        let has_all = if self.id == CONTROL_GROUP { context.is_roll_called } else { context.is_map_current };
        !has_all && self.may_be_restored(context, recovery, survey)
    }

    /// Whether this copy of the control group waits for its store to hear all others.
    pub fn awaits_roll_call(&self, context: &Context<T>) -> bool {
        matches!(&self.phase, Phase::Recovering(it) if self.awaits_all_layouts(context, it, &self.survey(context)))
    }

    /// Whether a log that ends at `last` is the first of its era that this recovery hears of. Those who have said that
    /// they may be old may have begun that era since, and this copy would then leap once more.
    pub(super) fn is_new_era(&self, last: Position) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        let mut known = recovery.answers.values().map(|answer| answer.last).chain([self.log().last()]);
        recovery.takeover.is_none()
            && self.may_be_old()
            && known.all(|it| Era::of(it.term) < Era::of(last.term))
    }

    /// The leap starts from the best log, so all copies make the same one.
    pub(super) fn term_to_resume_in(
        &self,
        context: &Context<T>,
        recovery: &Recovery,
        survey: &Survey,
    ) -> u64 {
        let last = recovery.answers.values().map(|answer| answer.last).fold(self.log().last(), Position::max);
        let era = Era::after(last.term.max(survey.last_generation));
        // A takeover makes a leap of its own.
        let leaps = recovery.takeover.is_none() && self.may_be_restored(context, recovery, survey);
        survey.term.max(if leaps { era.start() } else { Position::BIRTH.term })
    }

    /// What a leader must commit before it serves, if its term has begun an era.
    pub(super) fn first_layout_of_era(&self) -> Option<Layout> {
        let (generation, layout) = (Era::of(self.raft.term).start(), &self.record.layout);
        (generation > layout.generation).then(|| Layout { generation, ..layout.clone() })
    }

    /// Whether this copy's rows outside of a newer layout's range may be the last of a shard that has split off.
    pub(super) fn may_hold_orphans(&self, context: &Context<T>, newer: &Layout) -> bool {
        let own = self.record.layout.range;
        let is_orphan = |(&shard, range): (_, &HashRange)| shard != self.id && range.overlaps(own);
        let is_in_doubt =
            self.may_be_old() && (!context.is_map_current || context.orphans.iter().any(is_orphan));
        self.record.has_state()
            && newer.range != own
            && (is_in_doubt
                || context.tickets.is_salvaged(self.id)
                || !self.has_later_copies(context, newer.range))
    }

    /// Proof of a removal is not enough, since the members that it names may have come back from before it.
    pub(super) fn may_be_last_copy(&self, context: &Context<T>, recovery: &Recovery, newer: &Layout) -> bool {
        let own = &self.record;
        let succeeds = |theirs: &Record| {
            theirs.has_state()
                && (theirs.layout.generation > own.layout.generation || theirs.layout == *newer)
        };
        self.may_hold_orphans(context, newer)
            || own.has_state() && !recovery.answers.values().any(|answer| succeeds(&answer.record))
    }

    /// Terms never fall along the committed entries. One that has not committed proves nothing: see Figure 8 of the Raft paper.
    fn is_forked_by(&self, committed_elsewhere: impl Iterator<Item = Position>) -> bool {
        let committed = self.raft.raft_log.committed;
        let theirs = committed_elsewhere.take_while(|entry| entry.index <= committed).last();
        theirs.is_some_and(|theirs| self.log().position(committed).is_some_and(|own| theirs.term > own.term))
    }

    /// The sender must lead, or have a later log than this copy.
    pub(super) fn is_forked_by_append(&self, append: &Append) -> bool {
        let entries = once(append.prev).chain(append.entries.iter().map(Entry::position));
        self.is_forked_by(entries.take_while(|entry| entry.index <= append.commit))
            || append.prev.index <= append.commit && self.contradicts_commit(append)
    }

    /// Nor can a state of a later term lack a layout that this copy has applied.
    pub(super) fn is_forked_by_state(&self, theirs: &Record) -> bool {
        let own = &self.record;
        let lacks_layout = own.has_state()
            && theirs.applied.term > own.applied.term
            && theirs.layout.generation <= own.layout.generation
            && theirs.layout != own.layout;
        theirs.has_state() && (lacks_layout || self.is_forked_by(once(theirs.applied)))
    }

    /// If it is a member, its leader wakes it again. A salvaged copy waits for the operator, since its range may be wider.
    pub(super) fn give_up_lost_history(&mut self, context: &mut Context<T>) {
        if !self.is_rewriting() && !context.tickets.is_salvaged(self.id) {
            tracing::error!(
                group = self.id,
                "the group has been rolled back to before this copy, which is dropped"
            );
            mark!("a copy gives up a history that its group has lost");
            self.start_recovery(context);
            self.remove(context, Record::BLANK);
        }
    }
}
