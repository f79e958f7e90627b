//! All the groups of one process, as its driver sees them.

mod serving;
mod steering;
mod succession;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::{HashRange, ReadError};
use tidewell_model::{Millis, NodeId, ShardId, SpaceHash, mark};

use self::succession::Rivalry;
use crate::context::{Context, Offspring};
use crate::group::Group;
use crate::group_log::LogState;
use crate::jobs::{ChunkRead, Job, Read, SnapshotJob};
use crate::layout::{Contents, Layout, Record, Standing, decode_stored};
use crate::marker::{STAMP, Verdict, is_bookkeeping};
use crate::peers::PeerChange;
use crate::refetch::RECORDS;
use crate::sources::{Sources, State};
use crate::starts::STARTS;
use crate::tickets::TICKETS;
use crate::wire::{self, Answer, LaterCopies, Message};
use crate::{Config, Engine, Intent, Log, Ousted, Output, WriteError};

/// The driver feeds it messages, ticks and finished writes, lets the cores above use [`Leader`](crate::Leader)s, and
/// calls [`Replicas::flush`] whenever it has nothing else to do. `T` is what those cores hold.
pub struct Replicas<E: Engine, T> {
    context: Context<T>,
    engine: E,
    disk: Arc<dyn Log>,
    groups: BTreeMap<ShardId, Box<Group<T>>>,
    /// The shards that claim a range here. No two overlap.
    by_first_hash: BTreeMap<SpaceHash, ShardId>,
    /// The groups in this node's own map, and whether it names this node as a member.
    mapped: BTreeMap<ShardId, bool>,
    sources: Sources,
    rivalry: Rivalry,
    ousted: Option<Ousted>,
    is_an_only_voter: bool,
    last_tick: Millis,
    next_beat: Millis,
}

impl<E: Engine, T> Replicas<E, T> {
    pub fn open(config: Config, log: Arc<dyn Log>, engine: E, now: Millis) -> Result<Self, ReadError> {
        let mut context = Context::new(config);
        let mut found = BTreeMap::new();
        for (id, record) in engine.records()? {
            found.insert(id, (decode_stored(id, &record)?, None));
        }
        let (has_lost_records, logged) = (found.is_empty(), log.groups()?);
        let stamp = context.log.stamper.note_stored(&logged)?;
        for stored in logged {
            match stored.group {
                STAMP => {}
                TICKETS => {
                    context.tickets = decode_stored(TICKETS, &stored.state)?;
                    context.rumours = context.tickets.halts().clone();
                }
                STARTS => context.starts = decode_stored(STARTS, &stored.state)?,
                RECORDS => context.records = decode_stored(RECORDS, &stored.state)?,
                id => found.entry(id).or_insert((Record::BLANK, None)).1 = Some(stored),
            }
        }
        let verdict = context.log.stamper.judge(stamp);
        tracing::info!(?verdict, "compared the log with the marker in the machine's memory");
        let is_suspect = verdict == Verdict::Unknown && context.config.is_copied;
        context.tickets.apply(if is_suspect { Verdict::Outdated } else { verdict }, found.keys().copied());
        context.starts.begin(verdict, context.config.first_start_number);
        context.peers.renumber(context.start());
        context.peers.own_condition().has_bad_file = engine.has_bad_file();
        let mut groups = BTreeMap::new();
        for (id, (mut record, stored)) in found {
            if let Some(stored) = stored.as_ref().filter(|_| has_lost_records)
                && let LogState { base, .. } = decode_stored(id, &stored.state)?
                && let Some(logged) = context.records.stand_in(&context.tickets, id, base)
            {
                mark!("a record is taken from the log");
                record = logged;
                context.engine.record(id, &record);
            }
            groups.insert(id, Box::new(Group::open(&mut context, id, log.clone(), record, stored)?));
        }
        for child in Vec::from_iter(groups.values().flat_map(|group| group.known_children())) {
            groups.entry(child).and_modify(|child| child.note_known_birth(&mut context));
        }
        let (by_first_hash, mapped, sources) = (BTreeMap::new(), BTreeMap::new(), Sources::default());
        let mut replicas = Self {
            context,
            engine,
            disk: log,
            groups,
            by_first_hash,
            mapped,
            sources,
            rivalry: Rivalry::default(),
            ousted: None,
            is_an_only_voter: false,
            last_tick: now,
            next_beat: 0,
        };
        replicas.reindex();
        Ok(replicas)
    }

    /// Creates an empty group. Every founder makes the same call, and the first member stands for
    /// election first. Does nothing if this node knows of the group, or of another in its range.
    pub fn found(&mut self, group: ShardId, range: HashRange, members: &[NodeId]) {
        let members = members.iter().map(|&node| (node, Standing::Voter)).collect();
        let layout = Layout { generation: 1, range, members };
        assert!(layout.is_valid(), "group {group} cannot be founded as {layout:?}");
        if layout.has(self.context.me()) && !self.is_taken(group, range) {
            let (group, context) = self.group_or_blank(group);
            group.found(context, layout);
            self.reindex();
        }
    }

    /// Takes a `Message::Replica`. Malformed input is dropped.
    pub fn receive(&mut self, from: NodeId, envelope: Bytes) {
        let Some((header, messages)) = wire::decode(from, &envelope).filter(|_| from != self.context.me())
        else {
            return;
        };
        if !self.admit(from, header) {
            // Two nodes may each have to tell the other that it must take a higher number.
            return messages.for_each(|(_, message)| self.take_refusal(&message));
        }
        if let Some(change) = self.context.peers.hear(from, header, envelope.len(), self.context.now) {
            self.on_peer_change(from, change);
        }
        self.context.excused.remove(&from);
        let is_for_another_start = ![0, self.boot()].contains(&header.heard.boot);
        for (group, message) in messages {
            self.take_refusal(&message);
            self.note_starts(message.starts());
            if matches!(message, Message::Answer(_)) {
                self.context.peers.echo(from, header);
            }
            // A heartbeat's commit index is true only of the log that its leader has heard of.
            let is_misdelivered = is_for_another_start
                && matches!(message, Message::Raft { .. })
                && self.groups.get(&group).is_some_and(|group| group.is_active());
            if !is_misdelivered && !is_bookkeeping(group) {
                self.deliver(from, group, message);
            }
        }
    }

    fn deliver(&mut self, from: NodeId, id: ShardId, message: Message) {
        if let Message::SeekLaterCopies { nonce, range } = message {
            return self.tell_of_later_copies(from, id, nonce, range);
        }
        let is_taken =
            matches!(&message, Message::Chunk(chunk) if self.is_taken(id, chunk.record.layout.range));
        if let Message::PullEnded { nonce } = message {
            self.sources.end(from, nonce);
        }
        if let Message::KeepLog(_) = message {
            self.sources.keep(from, id, self.context.now);
        }
        let context = &mut self.context;
        // Also without a copy, since this node may have yet to apply the split that gives it one.
        if let Message::Probe(probe) = &message {
            context.tickets.note(id, from, probe.ticket);
        }
        match (self.groups.get_mut(&id), message) {
            (_, Message::AskClock { term, index }) => {
                let echo = wire::Echo { term, index, clock: context.clocks.time(), waits: false };
                context.peers.send(from, id, &Message::Echo(echo));
            }
            (Some(group), Message::Chunk(chunk)) => {
                group.on_chunk(context, *chunk, is_taken);
                // A child whose birth it skips must know before its own first chunk, or it would count as lost.
                self.raise_offspring();
            }
            (Some(group), Message::Pull(pull)) => {
                group.on_copying(context, from, None, pull.window);
                self.sources.on_pull(from, id, pull, group.needs_copy(from), context.now);
            }
            (Some(group), message) => group.receive(context, from, message),
            (None, Message::Probe(probe)) if !probe.is_founding => {
                let answer = Answer::blank(probe.nonce, context.rumour(id));
                context.send_after(context.tickets_token(), from, id, Message::Answer(Box::new(answer)));
            }
            (None, message @ (Message::Raft { .. } | Message::Probe(_))) => {
                let (group, context) = self.group_or_blank(id);
                group.receive(context, from, message);
            }
            (None, _) => {}
        }
    }

    fn tell_of_later_copies(&mut self, to: NodeId, id: ShardId, nonce: u64, range: HashRange) {
        let states = self.groups.values().filter(|group| group.record().has_state() && !group.is_rewriting());
        let held =
            states.filter_map(|group| group.claim()).filter(|it| range.is_divided_at(it.first)).collect();
        let copies = LaterCopies { nonce, held, mapped: self.context.members_of_later_shards(range) };
        self.context.peers.send(to, id, &Message::LaterCopies(Box::new(copies)));
    }

    /// To be called every few milliseconds under load, and at least twice a heartbeat when idle.
    pub fn tick(&mut self, now: Millis) {
        if now > self.last_tick + self.context.config.demote_ms / 2 || self.is_disk_stuck() {
            self.groups.values_mut().for_each(|group| group.on_own_silence(&mut self.context));
        }
        let context = &mut self.context;
        let elapsed = now.saturating_sub(self.last_tick).min(2 * context.config.heartbeat_ms);
        self.last_tick = now;
        context.now += elapsed;
        context.log.tick(elapsed);
        self.sources.tick(context, elapsed);
        context.pace.tick(&context.config, elapsed);
        for node in context.peers.newly_silent(context.now - context.config.election_ms) {
            self.on_peer_change(node, PeerChange::FellSilent);
        }
        self.watch_engine();
        let context = &mut self.context;
        let is_beat = context.now >= self.next_beat;
        if is_beat {
            self.next_beat = context.now + context.config.heartbeat_ms;
            let is_whole = |it: &Group<T>| it.is_active() && it.record().contents == Contents::Whole;
            context.peers.own_condition().is_whole =
                self.groups.values().all(|it| it.is_dormant() || is_whole(it));
            context.peers.own_condition().has_bad_file = self.engine.has_bad_file();
            let vouched = std::mem::replace(&mut context.readable_copies, self.engine.readable_copies());
            if !vouched.is_subset(&context.readable_copies) {
                context.peers.retract_vouches();
            }
            context.peers.beat();
            context.fetches_scarce_rows = self.groups.values().any(|it| it.is_fetching_scarce_rows(context));
        }
        self.groups.values_mut().for_each(|group| group.tick(context, is_beat));
    }

    fn watch_engine(&mut self) {
        let context = &mut self.context;
        if context.strain.observe(&self.engine, context.now) {
            mark!("the engine becomes full, or has room again");
            self.groups.values_mut().for_each(|group| group.mark_dirty(context));
        }
        if context.engine.imports.observe(&self.engine) {
            self.groups.values_mut().filter(|it| !it.is_active()).for_each(|it| it.mark_dirty(context));
        }
    }

    /// How long work has lately waited in this node's queues. New copies give way while that harms events.
    pub fn set_delay(&mut self, delay: Millis) {
        self.context.pace.delay = delay;
    }

    /// A follower's echo lets a leader sync an entry while the follower does. Without it the leader syncs after the
    /// follower's answer, which takes longer but spares a third of a commit's messages.
    pub fn set_wants_echoes(&mut self, wants_echoes: bool) {
        self.context.wants_echoes = wants_echoes;
    }

    /// A commit is taking longer than usual, so each group that awaits one turns to its spare followers too.
    pub fn call_in_spares(&mut self) {
        self.groups.values_mut().for_each(|group| group.call_in_spares_if_late(&mut self.context, true));
    }

    /// Tells the other stores.
    pub fn announce(&mut self, intent: Intent) {
        self.context.peers.own_condition().intent = intent;
        if intent == Intent::AskForTurn {
            // So that a copy which has lately split off or joined has a record to keep.
            self.want_engine_flush();
        }
    }

    /// The node's process is believed to have ended. If that is wrong, it costs an election at most.
    pub fn on_absent(&mut self, node: NodeId) {
        if let Some(change) = self.context.peers.note_absent(node) {
            mark!("a peer is found absent before it is found silent");
            self.on_peer_change(node, change);
        }
    }

    /// The link to the node is busy with long messages, so its silence says nothing.
    pub fn on_clogged(&mut self, node: NodeId) {
        self.context.peers.excuse_silence(node, self.context.now);
        self.groups.values_mut().for_each(|group| group.on_clogged(&self.context, node));
    }

    /// How long the next tick can wait: until the next heartbeat if no group needs one sooner, or else not at all.
    pub fn quiet_for(&self) -> Millis {
        let has_mail = self.context.peers.has_envelopes(self.next_beat);
        let can_rest = self.groups.values().all(|group| group.can_rest_until(self.next_beat, has_mail));
        if can_rest { self.next_beat.saturating_sub(self.context.now) } else { 0 }
    }

    fn on_peer_change(&mut self, node: NodeId, change: PeerChange) {
        self.groups.values_mut().for_each(|group| group.on_peer_change(&mut self.context, node, change));
    }

    /// Reports that the log batch `token`, and all before it, are on the disk.
    pub fn log_synced(&mut self, token: u64) {
        self.context.log.set_synced(token);
        while let Some((id, end)) = self.context.log.pop_synced_end() {
            if let Some(group) = self.groups.get_mut(&id) {
                group.on_synced(&mut self.context, end);
            }
        }
        self.context.peers.send_deferred(token);
    }

    /// Takes the result of one of [`Output::snapshot_jobs`].
    pub fn chunk_read(&mut self, read: ChunkRead) {
        match read.0 {
            Read::Rows(read) => {
                if let Err(unreadable) = self.sources.on_read(&mut self.context, read) {
                    mark!("a snapshot's source cannot read a row");
                    self.report_corrupt(unreadable);
                }
            }
            Read::Entries(fetch, stored, run) => {
                let (group, context) = self.group_or_blank(fetch.group);
                group.on_entries_read(context, fetch, &stored, run);
            }
        }
    }

    /// For flushing it. Writing to it breaks the copies.
    pub fn engine_mut(&mut self) -> &mut E {
        &mut self.engine
    }

    /// Has the engine flushed, and so the logs cut, sooner than they would be.
    pub fn want_engine_flush(&mut self) {
        self.context.engine.want_flush();
    }

    /// Reports the end of the flush that [`Output::flush_engine`] asked for.
    pub fn engine_flushed(&mut self) {
        self.context.engine.end_flush();
        for group in self.groups.values_mut() {
            group.on_flushed(&mut self.context, |range| self.engine.size(range));
        }
    }

    pub fn needs_flush(&self) -> bool {
        let Context { dirty, events, fetches, peers, now, .. } = &self.context;
        !dirty.is_empty()
            || !events.is_empty()
            || !fetches.is_empty()
            || self.context.have_tickets_changed()
            || peers.has_envelopes(*now)
            || self.sources.has_work(&self.context.pace)
            || self.is_engine_flush_due()
    }

    fn is_engine_flush_due(&self) -> bool {
        let Context { engine, config, now, .. } = &self.context;
        engine.is_flush_due(config, *now) && self.engine.has_room_to_flush()
    }

    /// Proposes what was written, applies what has committed, and hands out the driver's work. After an
    /// error the process must stop.
    pub fn flush(&mut self) -> Result<Output<T>, WriteError> {
        self.raise_offspring();
        // A split's two records must share the engine's batch, so its child joins the round.
        let mut round = std::mem::take(&mut self.context.dirty);
        let put_off = &mut self.context.engine.put_off;
        if !put_off.is_empty() {
            put_off.retain(|id, _| self.groups.contains_key(id));
            round.sort_by_key(|id| std::cmp::Reverse(put_off.get(id).copied().unwrap_or(u64::MAX)));
        }
        while let Some(id) = round.pop() {
            if let Some(group) = self.groups.get_mut(&id) {
                group.advance(&mut self.context);
            }
            round.extend(self.context.offspring.iter().map(|&(child, _)| child));
            self.raise_offspring();
        }
        self.reindex();
        // The record of a copy's damage shares the batch with the row that it could not unpack.
        for space in self.context.engine.unpack(&self.engine) {
            self.group_of(space).into_iter().for_each(|group| self.report_corrupt(group));
        }
        self.context.engine.write_to(&mut self.engine, self.context.now)?;
        self.watch_engine();
        let flush_engine = self.is_engine_flush_due();
        if flush_engine {
            self.context.engine.begin_flush();
            self.groups.values_mut().for_each(|group| group.on_flush_begun());
        }
        self.begin_chunk();
        self.context.write_tickets();
        let fetches = self.context.fetches.drain(..).map(|(fetch, stored)| Job::Entries(fetch, stored));
        let snapshot_jobs =
            fetches.chain(self.sources.jobs.drain(..).map(Job::Rows)).map(SnapshotJob).collect();
        let mut messages = self.context.peers.take_envelopes(self.context.now);
        messages.retain(|_| self.ousted.is_none() && !self.is_disk_stuck());
        let Context { log, strain, config, now, .. } = &mut self.context;
        let log = log.take_batch().inspect(|batch| strain.note_log_batch(config, batch.bytes(), *now));
        Ok(Output {
            messages,
            log,
            flush_engine,
            snapshot_jobs,
            events: std::mem::take(&mut self.context.events),
        })
    }

    fn raise_offspring(&mut self) {
        for (id, offspring) in std::mem::take(&mut self.context.offspring) {
            let (group, context) = self.group_or_blank(id);
            match offspring {
                Offspring::Born(birth) => group.be_born(context, birth),
                Offspring::Missed => group.note_missed_birth(context),
                Offspring::Proved => group.note_proved_birth(context),
                Offspring::Inherited(record) => group.inherit(context, record),
            }
        }
    }

    fn begin_chunk(&mut self) {
        let open = |id| {
            let group =
                self.groups.get(&id).filter(|group| group.record().has_state() && !group.is_rewriting())?;
            let (periods, view) = (self.engine.periods(), Box::new(self.engine.snapshot()));
            Some(State { record: group.record().clone(), periods, view })
        };
        self.sources.serve(&mut self.context, open);
    }

    fn group_or_blank(&mut self, id: ShardId) -> (&mut Group<T>, &mut Context<T>) {
        let blank = || Box::new(Group::blank(&mut self.context, id, self.disk.clone()));
        (self.groups.entry(id).or_insert_with(blank), &mut self.context)
    }

    fn claims(&self) -> impl Iterator<Item = (ShardId, HashRange)> {
        let shards = self.groups.iter().filter(|&(&id, _)| id != CONTROL_GROUP);
        shards.filter_map(|(&id, group)| Some((id, group.claim()?)))
    }

    fn is_taken(&self, group: ShardId, range: HashRange) -> bool {
        group != CONTROL_GROUP && self.claims().any(|(other, claim)| other != group && claim.overlaps(range))
    }

    fn reindex(&mut self) {
        if std::mem::take(&mut self.context.reshaped) {
            self.by_first_hash = self.claims().map(|(id, range)| (range.first, id)).collect();
            let live = self.groups.values().filter(|group| !group.is_dormant());
            self.is_an_only_voter =
                live.clone().any(|it| it.record().layout.voters().eq([self.context.me()]));
            let members = live.flat_map(|group| group.record().layout.nodes());
            let others = members.filter(|&node| node != self.context.me()).collect();
            self.context.peers.track(&others, self.context.now);
        }
    }
}
