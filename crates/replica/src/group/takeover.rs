//! The end of the operator's remedy: one copy becomes the only voter, with all of the survivors' best log.
//!
//! After a restore the copy may be from before splits that the map remembers. It then divides its rows in the same
//! write, so that it never serves a range which another group has.

use tidewell_model::era::FORCED_LEAP;
use tidewell_model::storage::HashRange;
use tidewell_model::{NodeId, ShardId, mark};

use super::Group;
use super::install::Then;
use super::recover::{Recovery, Survey};
use crate::command::Territory;
use crate::context::{Context, Offspring};
use crate::layout::{Contents, Layout, Position, Record, Standing};

impl Recovery {
    /// Whose answers a takeover waits for. A copy from before a split takes only the survivors'.
    pub(super) fn needed_for_takeover<'a>(&'a self, survey: &'a Survey) -> impl Iterator<Item = &'a NodeId> {
        let may_vote = |node: &&NodeId| self.parts.is_empty() && self.running.contains(node);
        self.survivors.iter().flatten().chain(survey.contenders.iter().filter(may_vote))
    }
}

impl<T> Group<T> {
    pub fn force(
        &mut self,
        context: &mut Context<T>,
        survivors: &[NodeId],
        parts: &[(ShardId, HashRange)],
        running: &[NodeId],
    ) {
        tracing::warn!(group = self.id, ?survivors, "forcing new members: acknowledged writes may be lost");
        self.forfeit_ticket(context);
        self.start_recovery(context);
        if let Some(recovery) = self.recovery() {
            recovery.survivors = Some(survivors.to_vec());
            (recovery.parts, recovery.running) = (parts.to_vec(), running.to_vec());
        }
    }

    /// A takeover stops only the heir. If the others are a majority that serves, or is about to, it would drop
    /// what they acknowledge after their answers.
    pub(super) fn can_others_go_on(
        &self,
        context: &Context<T>,
        recovery: &Recovery,
        survey: &Survey,
    ) -> bool {
        let layout = &survey.newest.layout;
        let voters = || layout.voters().filter_map(|node| recovery.answers.get(&node));
        let best = recovery.answers.values().max_by_key(|answer| answer.last);
        let is_out_of_reach = best.is_some_and(|it| {
            it.last > self.log().last() && it.oldest.index > self.reach_of_states(recovery)
        });
        voters().filter(|answer| answer.contender_since.is_some()).count() >= layout.quorum()
            || voters().count() >= layout.quorum()
                && !is_out_of_reach
                && self.has_all_answers(context, recovery, survey)
    }

    pub(super) fn call_off_takeover(&mut self, context: &mut Context<T>) {
        tracing::warn!(group = self.id, "no members are forced after all: the group has a majority");
        if let Some(recovery) = self.recovery() {
            (recovery.survivors, recovery.parts) = (None, Vec::new());
        }
        self.start_recovery(context);
    }

    pub(super) fn take_over(&mut self, context: &mut Context<T>) {
        self.learn_commit(context, self.log().last());
        while self.apply(context) {}
        let Some(recovery) = self.recovery() else { return };
        let survivors = recovery.survivors.take().unwrap_or_default();
        let mut parts = std::mem::take(&mut recovery.parts);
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
            let record = self.record_after_takeover(context, id, range, &survivors);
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
    ) -> Record {
        let learners = survivors.iter().filter(|&&node| node != context.me());
        let members =
            learners.map(|&node| (node, Standing::Learner)).chain([(context.me(), Standing::Voter)]);
        let generation = self.record.layout.generation.max(context.rumour(id).generation) + FORCED_LEAP;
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
