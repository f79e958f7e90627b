//! This node's copy of one group.
//!
//! raft-rs decides elections, appends and commits. Timers, heartbeats, changes of members, snapshots
//! and the order of writing and sending are decided here, around its `Raft` state machine.

mod abdication;
mod agreement;
mod apply;
mod birth;
mod clogging;
mod fetch;
mod follow;
mod headway;
mod install;
mod lead;
mod missed;
mod older_rows;
mod own_wait;
mod persist;
mod readiness;
mod recover;
mod rejoin;
mod reshape;
mod respond;
mod retention;
mod rollback;
mod runner_up;
mod sharing;
mod slow_disk;
mod spare;
mod split_off;
mod succession;
mod takeover;
mod witness;

use raft::{Raft, StateRole};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, NodeId, ShardId, mark};

pub use self::agreement::{Claim, Clocks, Referees};
use self::follow::Election;
use self::headway::Headway;
pub(crate) use self::lead::Leadership;
use self::recover::Recovery;
use crate::Role;
use crate::context::{Context, Fetch};
use crate::group_log::GroupLog;
use crate::layout::{Contents, Position, Record, node_id};
use crate::peers::PeerChange;
use crate::tickets::Ticket;
use crate::wire::{Message, RaftMessage};

/// Appends that a leader may have on their way to one follower.
const MAX_APPENDS_IN_FLIGHT: usize = 32;

enum Phase {
    /// Not a member, as far as it knows. It only answers probes, with what it last knew.
    Dormant,
    /// Takes no part in Raft.
    Recovering(Box<Recovery>),
    Active,
}

pub(crate) struct Group<T> {
    id: ShardId,
    raft: Raft<GroupLog>,
    record: Record,
    phase: Phase,
    leadership: Option<Leadership<T>>,
    election: Election,
    /// While set, only the heartbeats between nodes say that the other copies are alive.
    quiet_until: Option<Millis>,
    /// See `LogState::lost`.
    lost: bool,
    ticket: Ticket,
    /// Where the log ended at the last recovery without proof. No start that this disk has forgotten applied beyond it.
    recovered_index: u64,
    /// Since this index it has forgotten nothing, and has been a contender in each layout that it has left behind.
    contender_index: u64,

    readiness: readiness::Readiness,
    agreement: agreement::Agreement,
    written: persist::Written,
    retention: retention::Retention,
    /// A damaged copy does not try to replace itself again before then.
    repair_at: Millis,
    /// Its leader could do without it when its present recovery began.
    is_spared: bool,
    /// A copy that lacks the room for a snapshot does not drop its rows again before then.
    drop_at: Millis,
    room_wait: Option<missed::Wait>,
    /// A copy that has no sound source does not say so again before then.
    alarm_at: Millis,
    /// Since it has lacked rows, this node's have proved readable throughout.
    proved_source: Option<NodeId>,
    /// Its next snapshot is written like any other rows.
    has_import_failed: bool,
    /// Another thread reads entries for one copy at a time.
    is_reading_entries: bool,
    dirty: bool,
}

impl<T> Group<T> {
    pub fn record(&self) -> &Record {
        &self.record
    }

    fn log(&self) -> &GroupLog {
        self.raft.store()
    }

    pub fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Active)
    }

    pub fn is_dormant(&self) -> bool {
        matches!(self.phase, Phase::Dormant)
    }

    /// The range whose rows in the engine are this group's.
    pub fn claim(&self) -> Option<HashRange> {
        (self.record.contents != Contents::Absent).then_some(self.record.layout.range)
    }

    /// Whether the disk has nothing of the group's history, neither rows nor a log.
    pub fn is_empty(&self) -> bool {
        self.claim().is_none() && self.log().last() == Position::default()
    }

    fn leader(&self) -> Option<NodeId> {
        (self.is_active() && self.raft.leader_id != raft::INVALID_ID).then(|| node_id(self.raft.leader_id))
    }

    pub fn role(&self, me: NodeId) -> Role {
        match self.raft.state {
            _ if !self.is_active() => Role::Recovering,
            StateRole::Leader => Role::Leader,
            _ if self.record.layout.is_voter(me) => Role::Follower,
            _ => Role::Learner,
        }
    }

    pub fn route(&self) -> Option<Route> {
        let layout = &self.record.layout;
        let others = layout.members.iter().filter(|(_, standing)| !standing.votes());
        (layout.generation > 0).then(|| Route {
            shard: self.id,
            range: layout.range,
            generation: layout.generation,
            replicas: layout.voters().chain(others.map(|&(node, _)| node)).collect(),
            term: self.raft.term,
            leader: self.leader(),
        })
    }

    /// Whether it can do without a tick until the next heartbeat. A shard's leader can once all that it wrote
    /// has committed and been sent. Nothing that the control group does is in a hurry.
    pub fn can_rest_until(&self, beat: Millis, has_mail: bool) -> bool {
        match self.phase {
            _ if self.quiet_until.is_some() => true,
            Phase::Dormant => true,
            Phase::Recovering(_) => false,
            Phase::Active => match &self.leadership {
                Some(leadership) => self.id == CONTROL_GROUP || leadership.is_done() && !has_mail,
                None => self.election.campaign_at >= beat,
            },
        }
    }

    pub fn mark_dirty(&mut self, context: &mut Context<T>) {
        if !std::mem::replace(&mut self.dirty, true) {
            context.dirty.push(self.id);
        }
    }

    /// Takes any message but those of a snapshot's transfer.
    pub fn receive(&mut self, context: &mut Context<T>, from: NodeId, message: Message) {
        self.mark_dirty(context);
        if let Message::Raft { message: RaftMessage::Heartbeat { .. }, .. } = message {
            self.recovery().into_iter().for_each(|recovery| recovery.leader = Some(from));
        }
        match message {
            Message::Raft { term, message } if self.is_active() => {
                if let Some(message) = self.screen(context, from, term, message) {
                    self.on_raft(context, from, term, message);
                }
            }
            Message::Echo(echo) => self.on_echo(context, from, echo),
            Message::Agreed { term, index } => self.on_agreed(context, from, term, index),
            Message::Raft { message: RaftMessage::Heartbeat { .. }, .. } if self.is_catching_up() => {
                self.ask_too(context, from);
                self.send(context, from, Message::CatchingUp);
            }
            Message::Raft { .. } => self.ask_too(context, from),
            Message::CatchingUp => self.excuse_follower(context, from),
            Message::Probe(probe) => self.on_probe(context, from, probe),
            Message::Answer(answer) => self.on_answer(context, from, *answer),
            Message::Fetch { nonce, after, window } => {
                self.on_fetch(context, Fetch { from, group: self.id, nonce, after, window })
            }
            Message::Fetched { nonce, reply } => self.on_fetched(context, nonce, reply),
            Message::PullEnded { nonce } => self.on_pull_ended(context, nonce),
            Message::KeepLog(window) => self.on_copying(context, from, None, window),
            Message::Repair { term } if term == self.raft.term && self.leader() == Some(from) => {
                self.begin_repair(context, from)
            }
            Message::Abdication { term } => self.on_abdication(context, from, term),
            Message::CallIn => context.peers.send_what_waits(from),
            Message::Hurry => context.pace.hurry(&context.config),
            Message::LaterCopies(copies) => self.on_later_copies(context, from, *copies),
            Message::Pull(_)
            | Message::AskClock { .. }
            | Message::Chunk(_)
            | Message::Refusal(_)
            | Message::Repair { .. }
            | Message::SeekLaterCopies { .. } => {}
        }
    }

    pub fn tick(&mut self, context: &mut Context<T>, is_beat: bool) {
        match self.quiet_until {
            Some(until) if context.now < until && !(self.leadership.is_some() && context.strain.is_full) => {
                return;
            }
            _ => self.wake(context),
        }
        self.call_in_spares_if_late(context, false);
        match &self.phase {
            Phase::Dormant => {}
            Phase::Recovering(_) => self.tick_recovery(context),
            Phase::Active if self.leadership.is_none() => self.tick_election(context),
            Phase::Active if is_beat => self.beat(context),
            Phase::Active => {}
        }
    }

    /// Does all that has become possible since the last flush.
    pub fn advance(&mut self, context: &mut Context<T>) {
        // A split's child joins the round unmarked, and must not queue itself for the next at every turn.
        self.dirty = true;
        self.propose_writes(context, false);
        let has_more = self.has_room_to_apply(context) && (self.is_put_off(context) || self.apply(context));
        self.advance_leadership(context);
        self.advance_recovery(context);
        self.advance_readiness(context.me());
        context.records.note(self.id, &self.record);
        self.write_state(context);
        self.dirty = false;
        if has_more {
            self.mark_dirty(context);
        }
    }

    /// Ends the quiet. Up to now, hearing from a node counted as hearing from its copy.
    fn wake(&mut self, context: &mut Context<T>) {
        if self.quiet_until.take().is_none() {
            return;
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.wake(&context.peers);
            // Its disk had nothing to do meanwhile.
            leadership.disk.moved_at = context.now;
        } else if let Some(leader) = self.leader() {
            self.election.hear_leader(context.peers.last_heard(leader));
        }
    }

    pub fn on_peer_change(&mut self, context: &mut Context<T>, node: NodeId, change: PeerChange) {
        let is_leader = self.leader() == Some(node);
        if is_leader || (self.leadership.is_some() && self.record.layout.has(node)) {
            let is_news = self.leadership.is_some() || change != PeerChange::Returned;
            if is_news {
                self.wake(context);
                self.leadership.iter_mut().for_each(|leadership| leadership.forget_quiet_round());
            }
            // A copy that has been away was lost, and not stuck.
            let follower = self.leadership.as_mut().and_then(|it| it.follower_mut(node));
            if let Some(it) =
                follower.filter(|it| context.now > it.heard.max(it.excused_at) + context.config.demote_ms)
            {
                it.headway = Headway::new(context.now);
            }
            if is_leader && change == PeerChange::Ended {
                self.election.lose_leader(context);
            }
        }
    }

    pub fn report_corrupt(&mut self, context: &mut Context<T>) {
        if self.change_contents(context, Contents::Whole, Contents::Damaged) {
            tracing::error!(group = self.id, "this copy is damaged and will be replaced");
            mark!("a copy is found damaged");
        }
    }

    pub fn report_readable(&mut self, context: &mut Context<T>) {
        if self.change_contents(context, Contents::Damaged, Contents::Whole) {
            tracing::info!(group = self.id, "all of this copy can be read again");
        }
    }

    /// Says whether they were as `from`.
    fn change_contents(&mut self, context: &mut Context<T>, from: Contents, to: Contents) -> bool {
        let group = self.id;
        let Some(record) = self.record_of_kept_rows().filter(|it| it.contents == from) else { return false };
        record.contents = to;
        context.engine.record(group, record);
        self.wake(context);
        self.mark_dirty(context);
        if let Some(leader) = self.leader() {
            self.send_probe(context, leader, None);
        }
        true
    }
}
