//! The end of the operator's remedy: one copy becomes the only voter, with all of the survivors' best log.
//!
//! 1. The heir asks the others, and calls the takeover off if they can go on. That leaves no trace.
//! 2. It asks again, and each syncs its halt before it answers. A store that joins them later then finds no majority,
//!    so the best of these logs has all that they will ever acknowledge, however slow the heir is.
//! 3. It copies that log, waits until its store has saved the fences, and writes the new members.
//!
//! A repeated command may choose a second heir. The one with the later halt goes on, and the other is a survivor.
//!
//! After a restore the copy may be from before splits that the map remembers. It then divides its rows in the same
//! write, so that it never serves a range which another group has.

use tidewell_model::era::FORCED_LEAP;
use tidewell_model::storage::HashRange;
use tidewell_model::{NodeId, ShardId, mark};

use super::install::Then;
use super::recover::{Recovery, Step, Survey};
use super::{Group, Phase};
use crate::command::Territory;
use crate::context::{Context, Offspring};
use crate::layout::{Contents, Layout, MAX_MEMBERS, Position, Record, Rumour, Standing};
use crate::wire::Answer;

/// The operator's order, and how far it has got.
pub(super) struct Takeover {
    /// The only copies that are left.
    pub survivors: Vec<NodeId>,
    /// For a copy from before some splits: the shards that are to go on from its rows.
    parts: Vec<(ShardId, HashRange)>,
    /// The stores that run, and so may have got a copy since the survivors were listed.
    running: Vec<NodeId>,
    /// The stores that were named as lost, until their fences are saved.
    unfenced: Vec<NodeId>,
    /// Only another heir can now call it off.
    pub is_decided: bool,
    /// The generation that halted copies wait for, just below the heir's first. A copy from before a split halts
    /// nobody, since its group may be going on with the lower part.
    halt: Option<u64>,
}

impl Takeover {
    /// Whose answers it waits for. A copy from before a split takes only the survivors'.
    pub fn needs<'a, T>(
        &'a self,
        context: &'a Context<T>,
        survey: &'a Survey,
        rumoured: &'a [NodeId],
    ) -> impl Iterator<Item = &'a NodeId> {
        let runs = |node: NodeId| {
            self.running.contains(&node)
                || context.now < context.peers.last_heard(node) + context.config.election_ms
        };
        // An earlier heir is among the rumoured, and may have no vote.
        let others = survey.contenders.iter().chain(rumoured);
        self.survivors.iter().chain(others.filter(move |&&it| self.parts.is_empty() && runs(it)))
    }

    /// Whether another heir has begun a history that this one's halt does not stop.
    pub fn is_overtaken(&self, survey: &Survey) -> bool {
        self.halt.is_some_and(|halt| survey.last_generation >= halt)
    }

    /// The others may have the copy's first part alone.
    pub fn ignores(&self, node: NodeId) -> bool {
        !self.parts.is_empty() && !self.survivors.contains(&node)
    }
}

impl<T> Group<T> {
    pub fn force(
        &mut self,
        context: &mut Context<T>,
        survivors: &[NodeId],
        parts: &[(ShardId, HashRange)],
        running: &[NodeId],
        lost: &[NodeId],
    ) {
        tracing::warn!(group = self.id, ?survivors, "forcing new members: acknowledged writes may be lost");
        self.forfeit_ticket(context);
        self.start_recovery(context);
        if let Some(recovery) = self.recovery() {
            // Copies that an earlier order has halted wait for this one.
            let halt = recovery.takeover.as_ref().and_then(|it| it.halt).filter(|_| parts.is_empty());
            recovery.takeover = Some(Takeover {
                survivors: survivors.to_vec(),
                parts: parts.to_vec(),
                running: running.to_vec(),
                unfenced: lost.to_vec(),
                is_decided: halt.is_some(),
                halt,
            });
        }
    }

    /// Whether the others are a majority that serves, or is about to.
    pub(super) fn can_others_go_on(
        &self,
        context: &Context<T>,
        recovery: &Recovery,
        survey: &Survey,
    ) -> bool {
        // A copy that is older than the map may recover, on a former member's word, but stands for no election.
        let may_lead = |answer: &Answer| {
            let applied = answer.record.has_state().then_some(&answer.record.layout);
            let mapped = context.rumour(self.id).generation;
            answer.leading || answer.proposed.iter().chain(applied).any(|layout| layout.generation >= mapped)
        };
        if !recovery.answers.values().chain([&self.own_answer(context, None)]).any(may_lead) {
            return false;
        }
        let layout = &survey.newest.layout;
        let best = recovery.answers.values().max_by_key(|answer| answer.last);
        let is_out_of_reach = best.is_some_and(|it| {
            it.last > self.log().last() && it.oldest.index > self.reach_of_states(recovery)
        });
        layout.is_quorum(|voter| recovery.answers.get(voter).is_some_and(|it| it.contender_since.is_some()))
            || layout.is_quorum(|voter| recovery.answers.contains_key(voter))
                && !is_out_of_reach
                && self.has_all_answers(context, recovery, survey)
    }

    pub(super) fn call_off_takeover(&mut self, context: &mut Context<T>) {
        tracing::warn!(group = self.id, "no members are forced after all: the others go on");
        if let Some(recovery) = self.recovery() {
            recovery.takeover = None;
        }
        self.start_recovery(context);
    }

    pub(super) fn decide_takeover(&mut self, context: &mut Context<T>, survey: &Survey) {
        let (id, newest) = (self.id, &survey.newest.layout);
        let Some(takeover) = self.recovery().and_then(|it| it.takeover.as_mut()) else { return };
        takeover.is_decided = true;
        if takeover.parts.is_empty() {
            let generation = survey.last_generation.max(context.rumour(id).generation) + FORCED_LEAP - 1;
            takeover.halt = Some(generation);
            note_halt(context, id, generation, context.me(), newest);
        }
        self.start_recovery(context);
    }

    pub(super) fn called_halt(&self) -> Option<u64> {
        let Phase::Recovering(recovery) = &self.phase else { return None };
        recovery.takeover.as_ref()?.halt
    }

    /// Says whether this copy now stays out of the history that `heir` is ending. No recovery ends below a rumoured
    /// generation, and every answer passes the rumour on.
    pub(super) fn halt(&mut self, context: &mut Context<T>, heir: NodeId, generation: u64) -> bool {
        if self.record.layout.generation >= generation || self.is_dormant() {
            return true;
        }
        let own = self.called_halt().map(|own| (own, context.me()));
        if self.is_rewriting() || own > Some((generation, heir)) {
            return false;
        } else if own.is_some() {
            self.call_off_takeover(context);
        }
        note_halt(context, self.id, generation, heir, &self.record.layout);
        if !self.may_be_old() || self.recovery().is_some_and(|it| !matches!(it.step, Step::Probing)) {
            self.forfeit_ticket(context);
            self.start_recovery(context);
            if self.recovery().and_then(|recovery| recovery.lagged_in.take()).is_some() {
                context.tickets.set_own(self.id, None);
            }
        }
        true
    }

    /// A named store that has answered with a copy has halted, and is a survivor like the others.
    pub fn wanted_fences(&self, context: &Context<T>) -> Vec<(NodeId, ShardId, HashRange)> {
        let Phase::Recovering(recovery) = &self.phase else { return Vec::new() };
        let is_last_step = matches!(recovery.step, Step::Finishing) && self.is_synced(context);
        let Some(takeover) = recovery.takeover.as_ref().filter(|_| is_last_step) else { return Vec::new() };
        let whole = [(self.id, self.record.layout.range)];
        let parts = if takeover.parts.is_empty() { &whole[..] } else { &takeover.parts };
        let is_gone = |node: &&NodeId| {
            recovery.answers.get(node).is_none_or(|it| it.record.contents == Contents::Absent)
        };
        let gone = takeover.unfenced.iter().filter(is_gone);
        gone.flat_map(|&node| parts.iter().map(move |&(id, range)| (node, id, range))).collect()
    }

    pub fn note_fences(&mut self, context: &mut Context<T>, saved: &[(NodeId, ShardId, HashRange)]) {
        let wanted = self.wanted_fences(context);
        if !wanted.is_empty()
            && wanted.iter().all(|fence| saved.contains(fence))
            && let Some(takeover) = self.recovery().and_then(|it| it.takeover.as_mut())
        {
            takeover.unfenced.clear();
            self.mark_dirty(context);
        }
    }

    pub(super) fn take_over(&mut self, context: &mut Context<T>) {
        if !self.wanted_fences(context).is_empty() {
            return;
        }
        self.learn_commit(context, self.log().last());
        while self.apply(context) {}
        let takeover = self.recovery().and_then(|recovery| recovery.takeover.take());
        let Some(Takeover { survivors, mut parts, halt, .. }) = takeover else { return };
        let whole = self.record.layout.range;
        if parts.is_empty() {
            parts.push((self.id, whole));
        }
        // The log may have held some of the splits.
        parts.retain(|(_, range)| whole.contains(range.first) && whole.contains(range.last));
        if parts.is_empty() {
            return self.start_recovery(context);
        }
        parts.sort_by_key(|(_, range)| range.first);
        self.clear_between(context, &parts);
        let mut own = None;
        for (id, range) in parts {
            let record = self.record_after_takeover(context, id, range, &survivors, halt);
            if id == self.id {
                own = Some(record);
            } else {
                mark!("a takeover makes a split again");
                context.offspring.push((id, Offspring::Inherited(Record { splits: Vec::new(), ..record })));
            }
        }
        context.reshaped = true;
        if let Some(record) = own {
            self.record.layout.range = record.layout.range;
            self.rewrite(context, record, Then::Finish);
        } else {
            self.record.contents = Contents::Absent;
            self.remove(context, Record::BLANK);
        }
    }

    /// The other shards in this copy's range have newer copies.
    fn clear_between(&self, context: &mut Context<T>, parts: &[(ShardId, HashRange)]) {
        let whole = self.record.layout.range;
        let firsts = parts.iter().map(|(_, range)| range.last.checked_add(1));
        let lasts = parts.iter().map(|(_, range)| range.first.checked_sub(1)).chain([Some(whole.last)]);
        for (first, last) in [Some(whole.first)].into_iter().chain(firsts).zip(lasts) {
            if let Some((first, last)) = first.zip(last).filter(|(first, last)| first <= last) {
                context.engine.clear(Territory::of(self.id, HashRange { first, last }));
            }
        }
    }

    /// The other survivors rejoin by snapshot.
    fn record_after_takeover(
        &self,
        context: &Context<T>,
        id: ShardId,
        range: HashRange,
        survivors: &[NodeId],
        halt: Option<u64>,
    ) -> Record {
        let learners = survivors.iter().filter(|&&node| node != context.me());
        let members =
            learners.map(|&node| (node, Standing::Learner)).chain([(context.me(), Standing::Voter)]);
        let known = self.record.layout.generation.max(context.rumour(id).generation);
        let generation = known + if halt == Some(known) { 1 } else { FORCED_LEAP };
        let (term, index) = (self.raft.term + FORCED_LEAP, self.record.applied.index + FORCED_LEAP);
        Record {
            layout: Layout { generation, range, members: members.collect() },
            applied: Position { term, index },
            ..self.record.clone()
        }
    }

    pub fn inherit(&mut self, context: &mut Context<T>, record: Record) {
        self.forfeit_ticket(context);
        self.start_recovery(context);
        // A repeat of the operator's command must find this copy, or it would have another store make one.
        (self.record.layout, self.record.contents) = (record.layout.clone(), record.contents);
        self.lost = false;
        self.rewrite(context, record, Then::Finish);
    }
}

/// Should the heir fail, no other may take over until it and each of the latest members has answered or been named.
fn note_halt<T>(context: &mut Context<T>, group: ShardId, generation: u64, heir: NodeId, known: &Layout) {
    let rumour = context.rumour(group);
    let members = if rumour.generation > known.generation { rumour.members } else { known.nodes().collect() };
    let members = [heir].into_iter().chain(members.into_iter().filter(|&node| node != heir));
    let members = Vec::from_iter(members.take(MAX_MEMBERS));
    context.note_rumour(group, generation, &members);
    context.tickets.note_halt(group, Rumour { generation, members });
}
