//! How a copy comes to be: blank, from the disk, or with a group's first state.

use std::sync::Arc;

use raft::Raft;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use tidewell_model::storage::ReadError;
use tidewell_model::{NodeId, ShardId, mark};

use super::recover::Step;
use super::{Election, Group, MAX_APPENDS_IN_FLIGHT, Phase};
use crate::context::{Birth, Context};
use crate::group_log::{GroupLog, LogState};
use crate::layout::{Contents, Layout, Position, Record, Standing, decode_stored, raft_id};
use crate::refetch::note_lost_rows;
use crate::tickets::{Recall, Ticket};
use crate::{Config, Log, LogWrite, StoredGroup};

impl<T> Group<T> {
    pub fn blank(context: &mut Context<T>, id: ShardId, disk: Arc<dyn Log>) -> Self {
        Self {
            id,
            raft: new_raft(&context.config, GroupLog::empty(id, disk, Position::default())),
            record: Record::BLANK,
            phase: Phase::Dormant,
            leadership: None,
            election: Election::new(context),
            quiet_until: None,
            lost: true,
            ticket: context.new_ticket,
            recovered_index: 0,
            contender_index: 0,

            readiness: Default::default(),
            agreement: Default::default(),
            written: Default::default(),
            retention: Default::default(),
            repair_at: 0,
            is_spared: false,
            drop_at: 0,
            room_wait: None,
            alarm_at: 0,
            proved_source: None,
            has_import_failed: false,
            is_reading_entries: false,
            dirty: false,
        }
    }

    /// The log and the engine may each be ahead of the other, or missing.
    pub fn open(
        context: &mut Context<T>,
        id: ShardId,
        disk: Arc<dyn Log>,
        record: Record,
        stored: Option<StoredGroup>,
    ) -> Result<Self, ReadError> {
        let mut group = Self { record, ..Self::blank(context, id, disk.clone()) };
        let (state, last_index) = match &stored {
            Some(stored) => (decode_stored(id, &stored.state)?, stored.last_index.unwrap_or(0)),
            None if group.claim().is_none() => return Ok(group),
            None => (LogState { lost: true, ..LogState::default() }, 0),
        };
        note_lost_rows(&mut context.tickets, id, &group.record, &state);
        if let Some(Recall::Whole(boot) | Recall::WholeSince(boot, _) | Recall::Lagging(boot, _)) =
            context.tickets.own(id)
        {
            group.ticket = Ticket { boot, is_claim: true };
        }
        if group.record.applied.index < state.base.index {
            mark!("the state is older than the log's start");
            group.record.applied = state.base;
            if group.record.has_state() {
                tracing::error!(group = id, "the state is older than the log allows, and will be replaced");
                group.record.contents = Contents::Partial;
                group.note_forgetfulness(context);
            }
        }
        (group.raft.term, group.raft.vote, group.lost) = (state.term, state.vote, state.lost);
        group.written.note_vote(&group.raft, 0);
        match GroupLog::load(id, disk, state.base, group.record.applied, last_index) {
            Ok(Some(log)) => {
                let committed = state.commit.min(log.last().index);
                group.rebuild_raft(context, log);
                group.raft.raft_log.commit_to(committed);
                group.retention.add_checkpoint(group.record.applied);
            }
            Ok(None) => {
                mark!("the log does not reach the state");
                group.restart_log(context);
            }
            Err(error) => {
                tracing::error!(group = id, %error, "the log is damaged, and will be fetched again");
                mark!("the log cannot be read at a start");
                group.lost = true;
                group.note_forgetfulness(context);
                group.restart_log(context);
            }
        }
        group.contender_index = match context.tickets.own(id) {
            // The engine may have been flushed past a demotion that the log has no note of.
            Some(Recall::WholeSince(_, since)) if since.generation < group.record.layout.generation => {
                since.contender.max(group.record.applied.index)
            }
            Some(Recall::WholeSince(_, since)) => since.contender,
            _ => group.record.applied.index,
        };
        group.start_recovery(context);
        Ok(group)
    }

    /// Takes the rows that the engine holds in the layout's range as the group's first state.
    pub fn be_born(&mut self, context: &mut Context<T>, birth: Birth) {
        if self.claim().is_some() {
            return;
        }
        let base = self.log().base();
        let is_first = birth.is_first && base == Position::default() && self.record.layout.generation == 0;
        let contents = if base > Position::BIRTH { Contents::Partial } else { birth.contents };
        self.record =
            Record { layout: birth.layout, applied: base.max(Position::BIRTH), splits: vec![], contents };
        self.lost &= birth.lost;
        self.retention.followers = birth.followers;
        context.engine.record(self.id, &self.record);
        self.follow_record(context);
        if is_first {
            self.activate(context);
            if birth.campaigns {
                self.election.hurry(context.now);
            }
        } else {
            self.start_recovery(context);
        }
    }

    /// The groups that split off from this one, unless its disk may have been emptied.
    pub fn known_children(&self) -> impl Iterator<Item = ShardId> {
        self.record.splits.iter().filter(|_| !self.lost).map(|split| split.child)
    }

    /// A crash may have kept a split in the engine and not the child's first write to the log. That is no loss.
    pub fn note_known_birth(&mut self, context: &mut Context<T>) {
        if self.lost && self.record.has_state() && self.log().last() == Position::BIRTH {
            self.lost = false;
            self.touch_log(context);
        }
    }

    /// Its parent has forgotten nothing since before the split. So this copy has no ticket only because it has yet to take part.
    pub fn note_proved_birth(&mut self, context: &mut Context<T>) {
        let is_untouched = self.record.has_state() && self.log().last() == Position::BIRTH;
        let is_asking =
            self.recovery().is_some_and(|it| matches!(it.step, Step::Probing) && it.takeover.is_none());
        if is_untouched && is_asking && !self.lost && context.tickets.own(self.id).is_none() {
            mark!("the upper half of a split is proved current by the lower");
            self.activate(context);
        }
    }

    pub fn note_missed_birth(&mut self, context: &mut Context<T>) {
        if self.record == Record::BLANK {
            self.lost = false;
            self.touch_log(context);
        }
    }

    /// No founder has voted yet, so this copy has nothing to forget. It says so only once that is synced.
    pub(super) fn note_founding(&mut self, context: &mut Context<T>) {
        if std::mem::take(&mut self.lost) {
            self.written.note_vote(&self.raft, context.log.token());
            self.touch_log(context);
        }
    }

    /// Carries on from a record that no entry led to. Keeps the log if it passes through the record.
    pub(super) fn follow_record(&mut self, context: &mut Context<T>) {
        if self.log().holds(self.record.applied) {
            let (log, committed) = (self.log().clone(), self.raft.raft_log.committed);
            self.rebuild_raft(context, log);
            self.raft.raft_log.commit_to(committed);
            self.touch_log(context);
        } else {
            self.restart_log(context);
        }
    }

    pub(super) fn restart_log(&mut self, context: &mut Context<T>) {
        context.log.push(self.id, LogWrite::Clear);
        self.retention.forget_checkpoints();
        self.rebuild_raft(context, self.log().emptied(self.record.applied));
        self.touch_log(context);
    }

    /// All of `log` must be synced.
    pub(super) fn rebuild_raft(&mut self, context: &mut Context<T>, log: GroupLog) {
        let applied = self.record.applied;
        let mut raft = new_raft(&context.config, log);
        (raft.term, raft.vote) = (self.raft.term, self.raft.vote);
        if raft.term < applied.term {
            (raft.term, raft.vote) = (applied.term, raft.id);
        }
        raft.raft_log.commit_to(applied.index);
        raft.commit_apply(applied.index);
        set_members(&mut raft, &Layout::UNKNOWN, &self.record.layout);
        self.raft = raft;
        context.reshaped = true;
    }
}

/// Whether a group has its first members, and has held no election.
pub(super) fn is_founding(generation: u64, term: u64) -> bool {
    generation == 1 && term <= Position::BIRTH.term
}

fn new_raft(config: &Config, log: GroupLog) -> Raft<GroupLog> {
    // raft-rs's ticks are never used. `batch_append` is off: a flush makes one entry anyway.
    let config = raft::Config {
        id: raft_id(config.node),
        max_size_per_msg: config.chunk_bytes as u64,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..Default::default()
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("a valid configuration")
}

/// Tells raft-rs who the members are.
pub(super) fn set_members(raft: &mut Raft<GroupLog>, old: &Layout, new: &Layout) {
    match (old.swap(), new.swap()) {
        _ if old.members == new.members => {}
        (Some(swap), _) => {
            change_members(raft, &[]);
            set_members(raft, &old.with_both(swap, Standing::Learner, Standing::Voter), new);
        }
        (None, Some(swap)) => {
            change_one_by_one(raft, old, &new.with_both(swap, Standing::Voter, Standing::Learner));
            change_members(
                raft,
                &[(swap.new, ConfChangeType::AddNode), (swap.old, ConfChangeType::AddLearnerNode)],
            );
        }
        (None, None) => change_one_by_one(raft, old, new),
    }
}

/// New voters come first, so that there always is one.
fn change_one_by_one(raft: &mut Raft<GroupLog>, old: &Layout, new: &Layout) {
    let voters = new.voters().filter(|&node| !old.is_voter(node));
    let learners = new.nodes().filter(|&node| !new.is_voter(node) && (old.is_voter(node) || !old.has(node)));
    let changes = voters
        .map(|node| (node, ConfChangeType::AddNode))
        .chain(learners.map(|node| (node, ConfChangeType::AddLearnerNode)))
        .chain(old.nodes().filter(|&node| !new.has(node)).map(|node| (node, ConfChangeType::RemoveNode)));
    changes.for_each(|change| change_members(raft, &[change]));
}

/// Several changes at once begin a joint consensus, and none ends it.
fn change_members(raft: &mut Raft<GroupLog>, changes: &[(NodeId, ConfChangeType)]) {
    let single =
        |&(node, change_type)| ConfChangeSingle { node_id: raft_id(node), change_type, ..Default::default() };
    let change = ConfChangeV2 { changes: changes.iter().map(single).collect(), ..Default::default() };
    raft.apply_conf_change(&change).expect("a change that leaves a voter");
}
