//! Recovery: how a copy that may have forgotten things comes to take part in Raft again.
//!
//! A disk may come back old or empty, and an old one looks valid. So after every start, and whenever
//! the leader's log cannot help it, a copy stays out of Raft and does this:
//!
//! 1. It asks every other contender of the newest committed layout that anyone shows it, and of every
//!    later layout in anyone's log. A forgotten layout was committed by a quorum of the one before, so
//!    the answers lead to it. Former members may since have lost all trace of the group, so it also
//!    waits to be shown the generation that any of their maps names (`witness.rs`).
//! 2. It takes the highest term, and counts its vote in that term as spent. Whoever got a forgotten
//!    vote or acknowledgement is among those asked, and is in that term or a later one.
//! 3. It copies the most up-to-date log, from whoever has it, leader or not. That log holds every
//!    committed entry, and all that the newest leader believes this copy to have.
//!
//! Once that is synced, everything it ever promised is true again. The argument needs the others to
//! remember: one old, empty or damaged copy at a time, in a group with at least two voters.
//!
//! A running copy that only lags has forgotten nothing, so it need not wait for a silent voter. Any log will
//! do that ends in the last term in which it took part, or later: copying that is what the appends of that
//! term's leader would have done. Nor need a copy wait that is known to be current: see `rejoin.rs`.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidewell_model::{Millis, NodeId, mark};

use super::birth::is_founding;
use super::fetch::Goal;
use super::install::{Install, Rewrite};
use super::split_off::Search;
use super::takeover::Takeover;
use super::{Election, Group, Phase};
use crate::context::{Context, Offspring};
use crate::layout::{Contents, Layout, MAX_MEMBERS, Position, Record, Standing};
use crate::tickets::Recall;
use crate::window::Window;
use crate::wire::{Answer, Message};

/// A copy that only lags asks this often before it does without an answer. More answers give it more sources.
const PROBES_WHEN_LAGGING: u32 = 4;
/// A source that is no further behind costs a new copy little more of the log.
const ENTRIES_OF_A_MOMENT: u64 = 100;
const PROBES_BETWEEN_ALARMS: u32 = 100;

pub(super) struct Recovery {
    /// Names this attempt. An answer that carries it was given after the copy stopped taking part.
    pub nonce: u64,
    /// The number of the start when it began.
    start_number: u64,
    pub step: Step,
    /// The newest from each node.
    pub answers: BTreeMap<NodeId, Answer>,
    /// Nodes that are asked although no known layout has them.
    contacts: BTreeSet<NodeId>,
    pub search: Search,
    pub takeover: Option<Takeover>,
    /// Set if the copy has forgotten nothing: the term of the leader that it could not follow.
    pub lagged_in: Option<u64>,
    /// It has taken part in this start, and forgotten nothing since.
    has_only_lagged: bool,
    /// Another voter has until then to begin its snapshot: see `runner_up.rs`.
    pub yields_until: Option<Millis>,
    pub probes_sent: u32,
    pub resend_at: Millis,
    pub window: Window,
    pub asked_at: Millis,
    /// When it last told the others that it waits for its own disk.
    pub kept_at: Millis,
    /// Whose heartbeat it has last got.
    pub leader: Option<NodeId>,
    /// Without progress until then, the attempt is given up for a new one.
    pub stalls_at: Millis,
}

impl Recovery {
    pub fn on_reply<T>(&mut self, context: &Context<T>) -> Window {
        self.window.adapt(&context.config, context.now - self.asked_at);
        self.window
    }

    /// `own` is the end of the copy's own log, if that is of use.
    fn can_do_without_the_rest(&self, own: Option<Position>) -> bool {
        let has_source =
            |term| self.answers.values().map(|it| it.last).chain(own).any(|last| last.term >= term);
        self.probes_sent >= PROBES_WHEN_LAGGING && self.lagged_in.is_some_and(has_source)
    }
}

pub(super) enum Step {
    Probing,
    Installing(Goal, Install),
    /// Waits for the engine to take in the snapshot, which this record describes.
    Importing(Goal, Record),
    /// `after` is the last entry known to agree with the source's.
    Fetching {
        goal: Goal,
        after: u64,
    },
    /// Waits for the engine's flush.
    Rewriting(Rewrite),
    /// Waits for the log's sync.
    Finishing,
}

impl<T> Group<T> {
    pub(super) fn recovery(&mut self) -> Option<&mut Recovery> {
        match &mut self.phase {
            Phase::Recovering(recovery) => Some(recovery),
            _ => None,
        }
    }

    pub(super) fn start_recovery(&mut self, context: &mut Context<T>) {
        self.end_install(context);
        context.engine.imports.forget(self.id);
        // What recovery does to a log is safe only once it is complete.
        if self.is_active() {
            context.tickets.set_own(self.id, None);
        }
        let earlier =
            self.recovery().map(|it| (std::mem::take(&mut it.contacts), it.takeover.take(), it.lagged_in));
        let (contacts, takeover, lagged_in) = earlier.unwrap_or_default();
        let has_only_lagged = self.recovery().is_some_and(|it| it.has_only_lagged);
        self.phase = Phase::Recovering(Box::new(Recovery {
            nonce: context.rng.random(),
            start_number: context.starts.own_number(),
            step: Step::Probing,
            answers: BTreeMap::new(),
            contacts,
            search: Search::default(),
            takeover,
            lagged_in,
            has_only_lagged,
            yields_until: None,
            probes_sent: 0,
            resend_at: context.now,
            window: Window::default(),
            asked_at: context.now,
            kept_at: 0,
            leader: None,
            stalls_at: context.now + context.config.stall_ms(),
        }));
        self.quiet_until = None;
        context.reshaped = true;
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.collect(context);
    }

    /// An active copy needs what the appends of `leader` cannot bring.
    pub(super) fn start_catching_up(&mut self, context: &mut Context<T>, leader: NodeId, term: u64) {
        self.start_recovery(context);
        context.tickets.set_own(self.id, Some(Recall::Lagging(self.ticket.boot, term)));
        self.ask_too(context, leader);
        if let Some(recovery) = self.recovery() {
            (recovery.lagged_in, recovery.has_only_lagged) = (Some(term), true);
        }
    }

    /// It has forgotten nothing, so any one voter can bring it back.
    pub(super) fn is_catching_up(&self) -> bool {
        matches!(&self.phase, Phase::Recovering(recovery) if recovery.lagged_in.is_some())
    }

    /// Gives the attempt up, and begins the next after a pause.
    pub(super) fn retry_recovery(&mut self, context: &mut Context<T>) {
        mark!("a recovery starts over");
        self.start_recovery(context);
        let pause = context.jittered(2 * context.config.heartbeat_ms);
        if let Some(recovery) = self.recovery() {
            recovery.resend_at = context.now + pause;
        }
    }

    /// `node` takes this copy for a member, so it can say who the others are.
    pub(super) fn ask_too(&mut self, context: &mut Context<T>, node: NodeId) {
        if self.is_dormant() {
            self.start_recovery(context);
        }
        if let Some(recovery) = self.recovery()
            && recovery.contacts.insert(node)
            && recovery.contacts.len() > MAX_MEMBERS
        {
            recovery.contacts = BTreeSet::from([node]);
        }
    }

    pub(super) fn on_answer(&mut self, context: &mut Context<T>, from: NodeId, answer: Answer) {
        context.note_rumour(self.id, answer.rumour.generation, &answer.rumour.members);
        if !answer.record.has_state() {
            // The operator must hear of a layout that only a former member remembers.
            let layout = &answer.record.layout;
            context.note_rumour(self.id, layout.generation, &Vec::from_iter(layout.nodes()));
        }
        answer.ticket.into_iter().for_each(|ticket| context.tickets.note(self.id, from, ticket));
        // After a restore the stores' maps may differ, and the leader must hear of the one that keeps this copy out.
        let layouts = answer.proposed.iter().chain([&answer.record.layout]);
        let known = layouts.map(|layout| layout.generation).fold(answer.rumour.generation, u64::max);
        if answer.leading && known < context.rumour(self.id).generation {
            self.send_answer(context, from, None);
        }
        if self.is_forked_by_state(&answer.record) {
            return self.give_up_lost_history(context);
        }
        if self.is_active() && self.is_removed_by(context, &answer.record.layout) {
            mark!("an active copy learns that it was removed");
            self.start_recovery(context);
            return self.ask_too(context, from);
        }
        self.note_end_of_log(context, &answer);
        self.catch_up_for(context, from, &answer);
        let known_generation = self.survey(context).newest.layout.generation;
        let shows_new_era = self.is_new_era(answer.last);
        let Some(recovery) = self.recovery() else { return };
        if answer.nonce != Some(recovery.nonce) || !matches!(recovery.step, Step::Probing) {
            return;
        }
        if recovery.takeover.as_ref().is_some_and(|takeover| takeover.ignores(from)) {
            return;
        }
        if answer.record.layout.generation > known_generation {
            recovery.resend_at = context.now;
        }
        if shows_new_era {
            mark!("a recovering copy asks again, since the others have begun an era");
            recovery.answers.retain(|_, it| !it.may_be_old);
            (recovery.nonce, recovery.resend_at) = (context.rng.random(), context.now);
        }
        let splits = answer.record.splits.iter().map(|split| split.at);
        let committed: Vec<_> = splits.chain([answer.oldest, answer.record.applied]).collect();
        recovery.answers.insert(from, answer);
        for position in committed {
            self.learn_commit(context, position);
        }
    }

    /// Only a committed layout that is newer than every one with this copy in it proves removal. One that was merely
    /// proposed for the same generation has lost to it.
    fn is_removed_by(&self, context: &Context<T>, committed: &Layout) -> bool {
        let own = &self.record.layout;
        committed.generation > 0
            && !committed.has(context.me())
            && (own.generation < committed.generation || !own.has(context.me()))
            && self
                .proposed_layouts()
                .all(|it| it.generation <= committed.generation || !it.has(context.me()))
    }

    pub(super) fn survey(&self, context: &Context<T>) -> Survey {
        let own = self.own_answer(context, None);
        let others = match &self.phase {
            Phase::Recovering(recovery) => Some(recovery.answers.values()),
            _ => None,
        };
        let all: Vec<_> = others.into_iter().flatten().chain([&own]).collect();
        let newest = all.iter().map(|answer| &answer.record).max_by_key(|record| record.layout.generation);
        let newest = newest.unwrap_or(&own.record).clone();
        let proposed = all.iter().flat_map(|answer| &answer.proposed);
        let layouts =
            proposed.filter(|layout| layout.generation > newest.layout.generation).chain([&newest.layout]);
        Survey {
            contenders: layouts.clone().flat_map(Layout::contenders).collect(),
            layouts: layouts.clone().cloned().collect(),
            last_generation: layouts.map(|layout| layout.generation).max().unwrap_or(0),
            term: all.iter().map(|answer| answer.term).max().unwrap_or(0),
            newest,
        }
    }

    pub(super) fn tick_recovery(&mut self, context: &mut Context<T>) {
        if self.wait_for_own_disk(context) {
            return;
        }
        let is_blank = self.claim().is_none();
        let Some(recovery) = self.recovery() else { return };
        match recovery.step {
            Step::Importing(..) | Step::Rewriting(_) | Step::Finishing => {}
            _ if context.now < recovery.stalls_at.min(recovery.resend_at) => {}
            Step::Installing(..) | Step::Fetching { .. } if context.now >= recovery.stalls_at => {
                mark!("a recovery's source has stalled");
                self.retry_recovery(context);
            }
            // If it is a member, its leader will wake it again.
            Step::Probing if is_blank && context.now >= recovery.stalls_at => {
                mark!("a blank copy gets no answer and goes dormant");
                self.phase = Phase::Dormant
            }
            _ => self.mark_dirty(context),
        }
    }

    pub(super) fn advance_recovery(&mut self, context: &mut Context<T>) {
        self.advance_import(context);
        let is_synced = self.is_synced(context);
        let Some(recovery) = self.recovery() else { return };
        match &recovery.step {
            Step::Probing => self.weigh_answers(context),
            Step::Rewriting(rewrite) if is_synced && context.engine.is_flushed(rewrite.flush) => {
                self.finish_rewrite(context);
            }
            Step::Finishing if is_synced => self.finish_recovery(context),
            _ => {}
        }
        let may_take_more = !self.awaits_engine(context)
            && !self.awaits_room(context)
            && (context.pace.has_room() || !self.is_paced(context));
        let is_due = |recovery: &mut Recovery| {
            context.now >= recovery.resend_at && (may_take_more || matches!(recovery.step, Step::Probing))
        };
        // Asking for more only when the last is synced bounds what waits for the disk.
        if self.is_synced(context) && self.recovery().is_some_and(is_due) {
            self.send_requests(context);
        }
    }

    /// Of the others that have told this recovery of a state which its log could go on from: the sound ones, and how many more.
    /// A store with a bad file vouches only for the copies that it has read since, and a silent one for none.
    fn sources(&self, context: &Context<T>) -> (Vec<NodeId>, usize) {
        let Phase::Recovering(recovery) = &self.phase else { return Default::default() };
        let is_usable = |&(&node, it): &(&NodeId, &Answer)| {
            let lacks_rows =
                matches!(recovery.step, Step::Probing) && self.may_hold_orphans(context, &it.record.layout);
            it.record.has_state()
                && it.last.index >= self.log().base().index
                && !lacks_rows
                && !context.peers.is_silent(node)
        };
        let usable = recovery.answers.iter().filter(is_usable);
        let (sound, others): (Vec<_>, _) = usable.partition(|&(&node, it)| is_sound(context, node, it));
        (sound.iter().map(|it| *it.0).collect(), others.len())
    }

    /// Beside one that has been read throughout, a damaged one counts too, since no row that it lacks is then unreadable.
    pub fn sound_sources(&self, context: &Context<T>) -> usize {
        let (sound, damaged) = self.sources(context);
        sound.len() + if self.proved_source.is_some_and(|it| sound.contains(&it)) { damaged } else { 0 }
    }

    /// Whether only that proof can make room for the snapshot, by letting the store delete the state that it gave up.
    fn must_prove(&self, context: &Context<T>, source: NodeId) -> bool {
        let (sound, damaged) = self.sources(context);
        self.is_out_of_room(context)
            && !self.record.has_state()
            && sound == [source]
            && damaged > 0
            && self.proved_source != Some(source)
    }

    fn send_requests(&mut self, context: &mut Context<T>) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let (nonce, mut wait) = (recovery.nonce, context.config.election_ms / 2);
        match &recovery.step {
            Step::Probing => {
                let mut nodes = self.survey(context).contenders;
                nodes.extend(&recovery.contacts);
                nodes.extend(recovery.takeover.iter().flat_map(|takeover| &takeover.survivors));
                nodes.extend(self.rumoured_members(context));
                let has_answered =
                    |node: &NodeId| *node == context.me() || recovery.answers.contains_key(node);
                if (recovery.probes_sent + 1).is_multiple_of(PROBES_BETWEEN_ALARMS)
                    && nodes.iter().all(has_answered)
                    && self.survey(context).last_generation < context.rumour(self.id).generation
                {
                    tracing::error!(
                        group = self.id,
                        "every copy is older than the map, so the group has been rolled back; \
                         it waits for `tidewell cluster recover`"
                    );
                }
                nodes.into_iter().for_each(|node| self.send_probe(context, node, Some(nonce)));
                self.seek_later_copies(context);
                wait = context.config.heartbeat_ms;
            }
            Step::Installing(_, install) => {
                self.send(context, install.source, Message::Pull(install.pull.clone()));
                let others = self.bystanders(recovery, install.source).filter(|(_, it)| it.may_be_old);
                let mut keepers = recovery.keepers(context.me());
                keepers.extend(others.map(|it| it.0));
                for node in keepers.into_iter().filter(|&it| it != install.source) {
                    self.send(context, node, Message::KeepLog(recovery.window));
                }
            }
            Step::Fetching { goal, after } => {
                let window = recovery.window;
                self.send(context, goal.source, Message::Fetch { nonce, after: *after, window });
                let leader = recovery.leader.filter(|&it| it != goal.source);
                leader.into_iter().for_each(|leader| self.send(context, leader, Message::KeepLog(window)));
            }
            Step::Importing(..) | Step::Rewriting(_) | Step::Finishing => {}
        }
        if let Some(recovery) = self.recovery() {
            (recovery.asked_at, recovery.resend_at) = (context.now, context.now + wait);
            recovery.probes_sent = recovery.probes_sent.saturating_add(1);
        }
    }

    pub(super) fn set_step(&mut self, context: &Context<T>, step: Step) {
        if let Some(recovery) = self.recovery() {
            recovery.step = step;
            recovery.resend_at = context.now;
            recovery.stalls_at = context.now + context.config.stall_ms();
        }
    }

    /// Whether a committed entry, which may be a split, has yet to be applied to this copy's state.
    pub(super) fn has_backlog(&self) -> bool {
        self.record.has_state() && self.record.applied.index < self.raft.raft_log.committed
    }

    fn weigh_answers(&mut self, context: &mut Context<T>) {
        let survey = self.survey(context);
        let Phase::Recovering(recovery) = &self.phase else { return };
        let has_answered = |node: &NodeId| *node == context.me() || recovery.answers.contains_key(node);
        if self.has_backlog() || (self.claim().is_none() && recovery.answers.is_empty()) {
            return;
        }
        if self.is_removed_by(context, &survey.newest.layout) {
            let rumour = context.rumour(self.id);
            let is_back =
                rumour.generation > survey.newest.layout.generation && rumour.members.contains(&context.me());
            // It would otherwise go back to sleep whenever an outdated member answered first.
            if is_back && self.is_empty() {
                return;
            }
            if !self.may_be_last_copy(context, recovery, &survey.newest.layout) {
                return self.remove(context, survey.newest);
            } else if recovery.takeover.is_none() {
                return mark!("a removed copy is kept until it has seen a successor");
            }
        }
        if self.ticket.is_claim {
            return self.weigh_claim(context, &survey);
        }
        let rumoured = self.rumoured_members(context);
        let is_complete = match &recovery.takeover {
            Some(takeover) if takeover.is_overtaken(&survey) => return self.call_off_takeover(context),
            Some(takeover) if !takeover.needs(context, &survey, &rumoured).all(has_answered) => false,
            Some(takeover) if takeover.is_decided => true,
            Some(_) if self.can_others_go_on(context, recovery, &survey) => {
                return self.call_off_takeover(context);
            }
            Some(_) => return self.decide_takeover(context, &survey),
            None if recovery
                .can_do_without_the_rest(self.state_within_log(recovery).map(|_| self.log().last())) =>
            {
                mark!("a copy that only lags does without a voter's answer");
                true
            }
            None => {
                self.has_all_answers(context, recovery, &survey)
                    && !self.awaits_all_layouts(context, recovery, &survey)
            }
        };
        let term = self.term_to_resume_in(context, recovery, &survey);
        if is_complete && recovery.takeover.is_none() && is_founding(survey.last_generation, survey.term) {
            // A founder that is left behind would look emptied, and one lost disk like two.
            let is_lost = |node| recovery.answers.get(node).is_some_and(|answer| answer.lost);
            let must_wait = survey.contenders.iter().any(is_lost);
            self.note_founding(context);
            if must_wait {
                return mark!("a founder waits for the others to know that they are founders");
            }
        }
        if is_complete && survey.last_generation > 0 {
            mark!("a recovering copy has all its answers");
            self.spend_vote(context, term);
            self.pursue_best_log(context);
        }
    }

    /// Whether it could recover without the operator, once its map is current.
    pub(super) fn has_all_answers(&self, context: &Context<T>, recovery: &Recovery, survey: &Survey) -> bool {
        self.unheard(context, recovery, survey).next().is_none()
            && survey.last_generation >= context.rumour(self.id).generation
            && !self.is_majority_lost(context, recovery, survey)
    }

    /// Then the others may lack acknowledged writes, and only the operator can accept that. Before its
    /// first election a group has none.
    fn is_majority_lost(&self, context: &Context<T>, recovery: &Recovery, survey: &Survey) -> bool {
        let is_lost = |node: &NodeId| match recovery.answers.get(node) {
            Some(answer) => answer.lost,
            None => *node == context.me() && self.lost,
        };
        let layout = &survey.newest.layout;
        survey.term > Position::BIRTH.term && layout.is_quorum(is_lost) && layout.voters().count() > 1
    }

    pub(super) fn spend_vote(&mut self, context: &mut Context<T>, term: u64) {
        self.raft.become_follower(term.max(self.raft.term), raft::INVALID_ID);
        self.raft.vote = self.raft.id;
        self.collect(context);
    }

    /// The last index that this copy could get to without another's log.
    pub(super) fn reach_of_states(&self, recovery: &Recovery) -> u64 {
        let states = recovery.answers.values().map(|it| &it.record).filter(|it| self.can_install(it));
        states.map(|it| it.applied.index).fold(self.raft.raft_log.committed, u64::max)
    }

    fn pursue_best_log(&mut self, context: &mut Context<T>) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        // A takeover does without a log that no state leads up to.
        let reach = self.reach_of_states(recovery);
        let logs =
            recovery.answers.iter().filter(|(_, it)| recovery.takeover.is_none() || it.oldest.index <= reach);
        let best = logs.max_by_key(|(_, answer)| (answer.last, answer.leading));
        let best = best.filter(|(_, answer)| answer.last > self.log().last());
        let (goal, oldest) = match best {
            Some((&source, answer)) => (Goal::new(source, answer.last), answer.oldest.index),
            None => (Goal::new(context.me(), self.log().last()), 0),
        };
        // It then goes on as if the others had cut their logs beyond its own.
        let oldest =
            if self.has_waited_in_vain(context) { oldest.max(self.log().last().index + 1) } else { oldest };
        let needs_snapshot = !self.record.has_state() || self.raft.raft_log.committed < oldest;
        let wants_repair = self.record.contents == Contents::Damaged
            && self.is_learner(context)
            && context.now >= self.repair_at;
        let usable = |answer: &Answer| {
            self.can_install(&answer.record)
                && answer.record.applied.index >= oldest
                && (needs_snapshot || (wants_repair && answer.record.contents == Contents::Whole))
        };
        let sources = recovery.answers.iter().filter(|(_, answer)| usable(answer));
        let newest = sources.clone().map(|(_, it)| it.record.applied).max().unwrap_or_default();
        let source = sources.max_by_key(|&(&node, it)| {
            // Equal copies are asked alike. Under load the leader is always ahead, and would send every new copy itself.
            let Record { applied, contents, layout, .. } = &it.record;
            let is_as_good = layout.standing(context.me()) == Some(Standing::Learner)
                && applied.term == newest.term
                && applied.index + ENTRIES_OF_A_MOMENT >= newest.index;
            let applied = if is_as_good { newest } else { *applied };
            (is_sound(context, node, it), *contents == Contents::Whole, applied, node.0 ^ recovery.nonce)
        });
        if source.is_some_and(|(_, it)| self.may_hold_orphans(context, &it.record.layout)) {
            return mark!("a copy keeps the rows of a shard that has no other");
        }
        let older = self.state_within_log(recovery).filter(|_| source.is_none() && best.is_none());
        let trouble = match source {
            Some((_, it)) if it.record.contents == Contents::Damaged => {
                Some("only a damaged copy is new enough to catch up from")
            }
            None if needs_snapshot && older.is_none() => {
                Some("no copy has a state that leads up to the newest log")
            }
            _ => None,
        };
        if let Some(trouble) = trouble.filter(|_| context.now >= self.alarm_at) {
            self.alarm_at = context.now + context.config.quiet_ms;
            tracing::error!(
                group = self.id,
                "{trouble}; if that lasts, see \"A stuck space\" in docs/operations.md"
            );
        }
        let install = source.map(|(&node, answer)| {
            let mut install = Install::new(node, recovery.nonce, &self.record, &answer.record);
            install.pull.rehearsal |= self.must_prove(context, node);
            install.keeps_rows = self.is_runner_up(context, recovery, node) && self.may_keep_rows(context);
            install
        });
        if wants_repair {
            mark!("a damaged copy looks for a sound one");
            self.repair_at = context.now + context.config.quiet_ms;
        }
        match install {
            Some(install) if needs_snapshot && self.lets_another_go_first(context, install.source) => {
                mark!("a copy keeps its rows while an older one fetches")
            }
            Some(install) => self.set_step(context, Step::Installing(goal, install)),
            None if older.is_some_and(|it| self.go_back_to(context, it)) => self.pursue_best_log(context),
            None if needs_snapshot => self.retry_recovery(context),
            None => self.fetch_up_to(context, goal, self.raft.raft_log.committed),
        }
    }

    fn finish_recovery(&mut self, context: &mut Context<T>) {
        let Some(recovery) = self.recovery() else { return };
        if recovery.start_number != context.starts.own_number() {
            return self.start_recovery(context);
        }
        let has_leader = recovery.answers.values().any(|answer| answer.leading);
        if recovery.takeover.is_some() {
            return self.take_over(context);
        }
        tracing::debug!(group = self.id, last = ?self.log().last(), members = ?self.record.layout.members, "recovered");
        mark!("a copy has recovered");
        self.activate(context);
        // The first voter stands first, which spreads a new cluster's leaders as its founders chose.
        let rank = self.record.layout.voters().position(|voter| voter == context.me());
        if let Some(rank) = rank.filter(|_| !has_leader) {
            self.election.hurry(context.now + rank as u64 * context.config.election_ms / 2);
        }
    }

    pub(super) fn activate(&mut self, context: &mut Context<T>) {
        let has_only_lagged = self.recovery().is_some_and(|it| it.has_only_lagged);
        (self.phase, self.is_spared) = (Phase::Active, false);
        let last = self.log().last().index;
        (self.recovered_index, self.contender_index) = match context.tickets.own(self.id) {
            Some(Recall::WholeSince(_, since)) if self.ticket.is_claim => {
                (since.recovered.unwrap_or(last), self.contender_index)
            }
            Some(Recall::Lagging(boot, _)) if has_only_lagged && boot == self.ticket.boot => {
                (self.recovered_index, last)
            }
            _ => (last, last),
        };
        let since = self.record.splits.iter().filter(|split| split.at.index > self.recovered_index);
        context.offspring.extend(since.map(|split| (split.child, Offspring::Proved)));
        self.ticket.is_claim = false;
        self.note_whole(context, Some(self.recovered_index));
        self.election = Election::new(context);
        self.doubt_vote();
        context.reshaped = true;
    }
}

pub(super) fn is_sound<T>(context: &Context<T>, node: NodeId, answer: &Answer) -> bool {
    answer.record.contents == Contents::Whole && context.peers.is_readable(node, answer.vouch)
}

/// What this copy and the answers so far show together.
pub(super) struct Survey {
    /// The one with the newest committed layout.
    pub newest: Record,
    /// That layout, and all later ones that are proposed.
    pub layouts: Vec<Layout>,
    pub contenders: BTreeSet<NodeId>,
    /// Committed or not.
    pub last_generation: u64,
    pub term: u64,
}
