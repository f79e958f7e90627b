//! Recovery that does without a silent voter, for a copy that is known to have forgotten nothing.
//!
//! Either the marker proves that (`marker.rs`) and a quorum confirms the copy's ticket (`tickets.rs`). It then carries
//! on as in plain Raft. Or, after a loss of power, the operator attests it and has the silent voter fenced.

use std::collections::BTreeSet;

use tidewell_model::era::Era;
use tidewell_model::{NodeId, mark};

use super::recover::{Recovery, Step, Survey};
use super::{Group, Phase};
use crate::Role;
use crate::context::Context;
use crate::layout::{Layout, Record};
use crate::tickets::{Recall, Since, Ticket};
use crate::wire::{Answer, Message};

/// After this many probes, a voter that has not answered is named to the operator.
const PROBES_BEFORE_NAMING: u32 = 10;

impl<T> Group<T> {
    /// Gives up the claim to an earlier start's ticket, if there is one.
    pub(super) fn forfeit_ticket(&mut self, context: &mut Context<T>) {
        if self.ticket.is_claim {
            self.ticket = context.new_ticket;
            context.tickets.set_own(self.id, self.is_disputed(context).then_some(Recall::Faulty));
        }
    }

    fn is_disputed(&self, context: &Context<T>) -> bool {
        context.tickets.is_disputed(self.id, context.me())
    }

    /// A claim does not replace the earlier ticket that an old disk knows, so the others must hear that it has held.
    fn uphold_claim(&mut self, context: &mut Context<T>, unconvinced: Vec<NodeId>) {
        context.tickets.end_dispute(self.id, context.me());
        let ticket = Some(Ticket { is_claim: false, ..self.ticket });
        for node in unconvinced {
            let answer = Answer { ticket, ..self.answer_for(context, node, None) };
            self.send_with_tickets(context, node, Message::Answer(Box::new(answer)));
        }
    }

    pub(super) fn note_whole(&self, context: &mut Context<T>, recovered: Option<u64>) {
        let since =
            Since { recovered, contender: self.contender_index, generation: self.record.layout.generation };
        context.tickets.set_own(self.id, Some(Recall::WholeSince(self.ticket.boot, since)));
        context.tickets.end_dispute(self.id, context.me());
        context.tickets.end_salvage(self.id);
        context.tickets.end_halt(self.id, since.generation);
    }

    /// So that its next start knows for how long it has been a contender.
    pub(super) fn note_generation(&self, context: &mut Context<T>) {
        if let Some(Recall::WholeSince(_, since)) = context.tickets.own(self.id).filter(|_| self.is_active())
        {
            self.note_whole(context, since.recovered);
        }
    }

    pub(super) fn note_forgetfulness(&mut self, context: &mut Context<T>) {
        self.forfeit_ticket(context);
        context.tickets.set_own(self.id, Some(Recall::Faulty));
    }

    /// Whether nothing speaks against this copy's disk. It may be old all the same.
    pub fn seems_sound(&self, context: &Context<T>) -> bool {
        !self.lost && context.tickets.own(self.id) != Some(Recall::Faulty) && !self.is_disputed(context)
    }

    pub(super) fn may_do_without(&self, context: &Context<T>, node: NodeId) -> bool {
        context.excused.contains(&node) && self.seems_sound(context)
    }

    pub(super) fn weigh_claim(&mut self, context: &mut Context<T>, survey: &Survey) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let layouts = Vec::from_iter(
            self.proposed_layouts().chain([self.record.layout.clone()]).chain(survey.layouts.clone()),
        );
        let confirms = |answer: &Answer| answer.askers_ticket == Some(self.ticket.boot);
        let is_confirmed_by = |voter: &NodeId| {
            let answer = recovery.answers.get(voter).filter(|it| it.record.layout.generation > 0 && !it.lost);
            *voter == context.me() || answer.is_some_and(confirms)
        };
        // Only another copy can tell an only voter that its store has run elsewhere since.
        let least = 1 + usize::from(context.has_other_stores != Some(false));
        let is_confirmed =
            |layout: &Layout| layout.is_quorum(is_confirmed_by) && layout.voters().count() >= least;
        // A start that superseded this one asked the contenders of some layout from this one on. Across a wider gap
        // there are layouts whose contenders need not include a quorum of any that is known here. A copy that was a
        // contender in all of them was asked in any case, and if it recovered just before, it asked this one.
        let generation = survey.newest.layout.generation;
        let spans_gap = |answer: &Answer| {
            confirms(answer)
                && self.record.layout.is_contender(context.me())
                && answer.record.layout.generation == generation
                && answer.contender_since.is_some_and(|index| index <= self.record.applied.index)
        };
        let is_behind =
            changes_between(&self.record, &survey.newest) > 2 && !recovery.answers.values().any(spans_gap);
        let lagged_in = match context.tickets.own(self.id) {
            Some(Recall::Lagging(_, term)) => Some(term),
            _ => None,
        };
        let is_usable = self.record.has_state() || lagged_in.is_some() && self.claim().is_some();
        let rival = recovery.answers.values().filter(|it| !confirms(it)).find_map(|it| it.askers_ticket);
        if is_usable && !is_behind && layouts.iter().all(is_confirmed) {
            mark!("a copy is proved current");
            let unconvinced = survey.contenders.iter().copied().filter(|it| !is_confirmed_by(it)).collect();
            self.uphold_claim(context, unconvinced);
            if let Some(recovery) = self.recovery().filter(|_| lagged_in.is_some()) {
                recovery.lagged_in = lagged_in;
                self.ticket.is_claim = false;
            } else {
                // Nothing is vouched for until the marker names this start.
                self.touch_log(context);
                self.set_step(context, Step::Finishing);
            }
            return;
        }
        if let Some(rival) = rival {
            context.tickets.dispute(self.id, context.me(), rival);
        }
        let is_disputed = self.is_disputed(context);
        let has_all_answers = self.unheard(context, recovery, survey).next().is_none();
        if has_all_answers && (is_disputed || context.has_other_stores.is_some()) {
            if is_disputed {
                tracing::warn!(group = self.id, "this store has run on another disk since it wrote this one");
                mark!("a copy's ticket has been superseded");
            } else {
                mark!("a claim cannot be confirmed");
            }
            self.forfeit_ticket(context);
            self.start_recovery(context);
        }
    }

    pub(super) fn unheard(
        &self,
        context: &Context<T>,
        recovery: &Recovery,
        survey: &Survey,
    ) -> impl Iterator<Item = NodeId> {
        survey.contenders.iter().copied().filter(move |&node| {
            node != context.me()
                && !recovery.answers.contains_key(&node)
                && !self.may_do_without(context, node)
        })
    }

    /// The voters that this copy waits for, in a group which nobody is known to lead.
    pub fn awaited(&self, context: &Context<T>) -> Vec<NodeId> {
        let Phase::Recovering(recovery) = &self.phase else {
            return self.awaited_by_one_of_two(context);
        };
        let is_waiting = matches!(recovery.step, Step::Probing)
            && recovery.probes_sent >= PROBES_BEFORE_NAMING
            && recovery.takeover.is_none()
            && !recovery.answers.values().any(|answer| answer.leading);
        if is_waiting { self.unheard(context, recovery, &self.survey(context)).collect() } else { Vec::new() }
    }

    /// Of two voters, neither can demote the other. The silent one may also have gone on with a third that this copy
    /// knows only as proposed. If there is none, this copy has every commit.
    fn awaited_by_one_of_two(&self, context: &Context<T>) -> Vec<NodeId> {
        let (layout, me) = (&self.record.layout, context.me());
        let is_silent = |voter| {
            context.peers.is_silent(voter)
                && context.now - context.peers.last_heard(voter) >= context.config.stall_ms()
        };
        if self.role(me) != Role::Follower || layout.voters().count() != 2 || !layout.voters().any(is_silent)
        {
            return Vec::new();
        }
        let mut voters = BTreeSet::from_iter(layout.voters());
        self.proposed_layouts().for_each(|later| voters.extend(later.voters()));
        voters.into_iter().filter(|&voter| voter != me).collect()
    }
}

/// At most this many. The leap of `reach_era` is none, and no other leaves the term in the first era.
fn changes_between(own: &Record, newer: &Record) -> u64 {
    let gap = newer.layout.generation.saturating_sub(own.layout.generation);
    let are_of_first_era = [own.layout.generation, newer.applied.term].map(Era::of) == [Era::default(); 2];
    let beyond_leap = gap.checked_sub(Era::after(own.layout.generation).start());
    beyond_leap.filter(|_| are_of_first_era && newer.has_state()).unwrap_or(gap)
}
