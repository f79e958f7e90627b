//! Everything that one store process decides: its Raft groups, the rules of the shards that it leads,
//! and the controller if it leads the control group.
//!
//! A driver sets the time, feeds in a batch of inputs, and takes the [`Work`] that follows. What the
//! rules hold is passed to the Raft group, and leaves only when the group releases it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_control::{Activity, Policy, ShardReport};
use tidewell_model::cluster::{CONTROL_GROUP, ClusterMessage, MapChange};
use tidewell_model::message::{CallId, ReadJob};
use tidewell_model::request::Refusal;
use tidewell_model::routing::Route;
use tidewell_model::storage::ReadError;
use tidewell_model::time::TICK;
use tidewell_model::{BootId, Leadership, Message, Millis, Name, NodeId, Now, ShardId, SpaceHash, Text};
use tidewell_replica::{Engine, Event, GroupStatus, Log, Replicas, Role, WriteError};
use tidewell_store::{Action, Counters, Executors, HttpResult, HttpTicket, Shard, Stats};

use super::bulk::Bulk;
use super::led_shard::{LedShard, Surroundings};
use super::steering::Steering;
use super::store_work::{StoreReadings, Work};

#[derive(Clone, Debug)]
pub struct Config {
    pub machine: Text,
    pub replica: tidewell_replica::Config,
    /// Its `cache_bytes` are for all led shards together.
    pub shard: tidewell_store::Config,
    pub placement: Policy,
}

pub struct StoreHost<E: Engine> {
    boot: BootId,
    shard_config: tidewell_store::Config,
    around: Surroundings<E>,
    led: BTreeMap<ShardId, LedShard>,
    bulk: Bulk,
    steering: Steering,
    stopping: bool,
    tick_at: Millis,
    past_counters: Counters,
    reads: Vec<ReadJob>,
    work: Work<E::Snapshot>,
}

impl<E: Engine> StoreHost<E> {
    pub fn open(config: Config, log: Arc<dyn Log>, engine: E, now: Now) -> Result<Self, ReadError> {
        let executors = Executors::new(config.replica.node, config.machine);
        let boot = config.replica.boot;
        let replicas = Replicas::open(config.replica, log, engine, now.mono)?;
        Ok(Self {
            boot,
            shard_config: config.shard,
            around: Surroundings { replicas, executors, now },
            led: BTreeMap::new(),
            bulk: Bulk::default(),
            steering: Steering::new(config.shard.node, config.placement),
            stopping: false,
            tick_at: 0,
            past_counters: Counters::default(),
            reads: Vec::new(),
            work: Work::default(),
        })
    }

    /// The Raft groups, for reporting finished disk work and for an operator's commands.
    pub fn replicas(&mut self) -> &mut Replicas<E, Action> {
        &mut self.around.replicas
    }

    /// Starts a batch.
    pub fn set_time(&mut self, now: Now) {
        self.around.now = now;
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.steering.on_map(&mut self.around.replicas, change);
        self.around.executors.on_map(change);
    }

    /// Before a shutdown: passes the leadership of every group to another copy.
    pub fn begin_stopping(&mut self) {
        self.stopping = true;
        self.around.replicas.hand_over_all();
    }

    pub fn receive(&mut self, from: NodeId, message: Message) {
        match message {
            // Until the map has come, this node may be the double of a running one.
            Message::Replica(_) if !self.steering.has_map() => {}
            Message::Replica(bytes) => {
                self.around.executors.on_store_heard(self.around.now.mono, from);
                self.around.replicas.receive(from, bytes);
            }
            Message::Call { id, ref space, .. } => {
                let hash = space.space_hash();
                if let Some(message) = self.bulk.offer(hash, from, message) {
                    self.pass_to_shard(hash, Some(id), from, message);
                }
            }
            Message::ClearFaults { id, hash } => self.pass_to_shard(hash, Some(id), from, message),
            Message::Alive { ref space, .. } => self.pass_to_shard(space.space_hash(), None, from, message),
            Message::Reread(job) => self.reads.push(*job),
            Message::Beat(beat) => self.around.executors.on_beat(self.around.now.mono, from, beat),
            Message::Cluster(ClusterMessage::ToController(bytes)) => {
                self.steering.pass_to_controller(
                    &mut self.around.replicas,
                    self.around.now.mono,
                    from,
                    &bytes,
                );
            }
            Message::Cluster(ClusterMessage::ToForeman(bytes)) => {
                self.steering.pass_to_foreman(&mut self.around.replicas, self.around.now.mono, from, &bytes)
            }
            _ => {}
        }
    }

    /// No process listens at the node's address, so its leaderships and leases need not wait for a timeout.
    pub fn on_absent(&mut self, node: NodeId) {
        self.around.replicas.on_absent(node);
        self.around.executors.on_absent(node);
    }

    /// A reader could not read this copy of a space.
    pub fn on_read_error(&mut self, hash: SpaceHash, error: &ReadError) {
        if let Some(group) = self.around.replicas.group_of(hash) {
            self.report_corrupt(group, error);
        }
    }

    /// If the shard has another leader by now, that one makes the request again.
    pub fn on_http(&mut self, ticket: HttpTicket, result: HttpResult) {
        if let Some(led) = self.serving(ticket.space.space_hash()).and_then(|group| self.led.get_mut(&group))
        {
            led.run(&mut self.around, |rules, context| rules.on_http(context, ticket, result));
        }
    }

    /// Ends a batch. After an error the process must stop.
    pub fn flush(&mut self) -> Result<Work<E::Snapshot>, WriteError> {
        // Timeouts are judged after the inputs, which may hold what they were waiting for.
        if self.around.now.mono >= self.tick_at {
            self.tick();
        }
        loop {
            self.take_bulk();
            self.pass_on_outputs();
            let output = self.around.replicas.flush()?;
            let messages = output.messages.into_iter().map(|(to, bytes)| (to, Message::Replica(bytes)));
            self.work.messages.extend(messages);
            self.work.log.extend(output.log);
            self.work.flush_engine |= output.flush_engine;
            self.work.snapshot_jobs.extend(output.snapshot_jobs);
            let had_events = !output.events.is_empty();
            self.work.messages.reserve(output.events.len());
            output.events.into_iter().for_each(|event| self.on_event(event));
            if !had_events && !self.around.replicas.needs_flush() {
                break;
            }
        }
        self.start_reads();
        self.work.messages.append(&mut self.steering.outgoing);
        Ok(std::mem::take(&mut self.work))
    }

    /// Follows a flush. A round takes only so much new work, however many batches it has. Returns how long
    /// the next may wait for an input.
    pub fn end_round(&mut self) -> Duration {
        let is_behind = self.led.values_mut().fold(self.bulk.end_round(), |any, led| led.end_round() | any);
        if is_behind { Duration::ZERO } else { self.rest().max(TICK) }
    }

    pub fn readings(&self) -> StoreReadings {
        let groups = self.around.replicas.status();
        let count = |test: fn(&GroupStatus) -> bool| groups.iter().filter(|group| test(group)).count() as u64;
        let stats: BTreeMap<_, _> = self.led.iter().map(|(&group, led)| (group, led.rules.stats())).collect();
        let shards: Vec<_> = stats.values().copied().collect();
        let report = |group: &GroupStatus| {
            let members = self.steering.report(group.route.clone()?, &group.copies)?;
            let Stats { spaces, load, split_at, .. } = stats.get(&group.group).copied().unwrap_or_default();
            Some(ShardReport { bytes: group.size_bytes, spaces, load, split_at, ..members })
        };
        StoreReadings {
            activity: Activity {
                copies: count(|group| group.group != CONTROL_GROUP),
                spaces: shards.iter().map(|stats| stats.spaces).sum(),
                led: groups.iter().filter(|group| group.role == Role::Leader).filter_map(report).collect(),
                stopping: self.stopping,
                ..Activity::default()
            },
            counters: shards.iter().fold(self.past_counters, |sum, stats| sum + stats.counters),
            shards,
            has_rejoined: self.steering.has_rejoined,
            recovering: count(|group| group.role == Role::Recovering),
            leaderless: count(|group| {
                group.group != CONTROL_GROUP
                    && group.route.as_ref().is_none_or(|route| route.leader.is_none())
            }),
            damaged: count(|group| group.damaged),
            stored_bytes: groups.iter().map(|group| group.size_bytes).sum(),
        }
    }

    /// How long an idle store can do without a tick.
    fn rest(&self) -> Duration {
        let rest = self.around.replicas.quiet_for();
        let is_free = |led: &LedShard| !led.rules.has_deadline_within(self.around.now, rest);
        Duration::from_millis(if self.led.values().all(is_free) { rest } else { 0 })
    }

    fn tick(&mut self) {
        let now = self.around.now.mono;
        self.tick_at = now + TICK.as_millis() as Millis;
        self.around.replicas.tick(now);
        self.steering.tick(&mut self.around.replicas, now);
        self.work.messages.extend(self.around.executors.tick(now).into_iter().map(|to| (to, Message::Probe)));
        let cache_bytes = self.shard_config.cache_bytes / self.led.len().max(1);
        for (&group, led) in &mut self.led {
            led.rules.set_cache_bytes(cache_bytes);
            if let Some(route) = self.around.replicas.route(group) {
                // The range follows the leader's own, which shrinks as soon as a split is proposed.
                led.route = Route { range: led.route.range, ..route };
            }
            led.run(&mut self.around, Shard::tick);
        }
    }

    fn take_bulk(&mut self) {
        while let Some(piece) = self
            .bulk
            .next(|hash| self.around.replicas.leader_of(hash).is_some_and(|leader| leader.is_congested()))
        {
            let call = if let Message::Call { id, .. } = piece.message { Some(id) } else { None };
            self.pass_to_shard(piece.hash, call, piece.from, piece.message);
        }
    }

    fn serving(&mut self, hash: SpaceHash) -> Option<ShardId> {
        let group = self.around.replicas.leader_of(hash)?.group();
        self.led.contains_key(&group).then_some(group)
    }

    fn pass_to_shard(&mut self, hash: SpaceHash, call: Option<CallId>, from: NodeId, message: Message) {
        if let Some(led) = self.serving(hash).and_then(|group| self.led.get_mut(&group)) {
            led.handle(&mut self.around, from, message);
        } else if let Some(id) = call {
            self.redirect(from, id, hash);
        }
    }

    fn redirect(&mut self, asker: NodeId, id: CallId, hash: SpaceHash) {
        let replicas = &self.around.replicas;
        let route = replicas
            .group_of(hash)
            .and_then(|group| replicas.route(group))
            .or_else(|| self.steering.route_of(hash));
        self.work.messages.push((asker, Message::Reply { id, result: Err(Refusal::Elsewhere(route)) }));
    }

    /// Passes what the shards' rules have put out to their groups and to the driver.
    fn pass_on_outputs(&mut self) {
        let mut read_errors = Vec::new();
        let mut strays = Vec::new();
        for (&group, led) in &mut self.led {
            while let Some((from, message)) = led.next_deferred(&mut self.around) {
                let range = self.around.replicas.leader(group).map(|leader| leader.range());
                let is_led = |space: &Name| range.is_some_and(|range| range.contains(space.space_hash()));
                if matches!(&message, Message::Call { space, .. } if is_led(space)) {
                    led.run(&mut self.around, |rules, context| rules.handle(context, from, message));
                } else {
                    strays.push((from, message));
                }
            }
            if !led.out.held.is_empty() {
                match self.around.replicas.leader(group) {
                    Some(mut leader) => led.out.held.drain(..).for_each(|action| leader.hold(action)),
                    None => self.work.messages.extend(led.out.held.drain(..).filter_map(Action::abandon)),
                }
            }
            led.out.immediate.drain(..).for_each(|action| {
                carry_out(action, &mut self.work, &mut self.reads, &mut self.past_counters)
            });
            read_errors.extend(led.out.read_errors.drain(..).map(|error| (group, error)));
        }
        read_errors.into_iter().for_each(|(group, error)| self.report_corrupt(group, &error));
        let broken = self.led.iter().filter(|(_, led)| led.is_broken).map(|(&group, _)| group);
        Vec::from_iter(broken).into_iter().for_each(|group| self.stop_leading(group));
        strays.into_iter().for_each(|(from, message)| self.receive(from, message));
    }

    fn on_event(&mut self, event: Event<Action>) {
        match event {
            Event::Released { item, .. } => {
                carry_out(item, &mut self.work, &mut self.reads, &mut self.past_counters)
            }
            Event::Dropped { item, .. } => self.work.messages.extend(item.abandon()),
            Event::Leading { group: CONTROL_GROUP, .. } | Event::SteppedDown { group: CONTROL_GROUP } => {
                self.steering.close_controller();
            }
            Event::Leading { group, term, .. } => self.start_leading(group, term),
            Event::SteppedDown { group } => self.stop_leading(group),
            Event::RangeChanged { group, .. } => {
                self.led.get_mut(&group).into_iter().for_each(|led| led.run(&mut self.around, |_, _| {}));
            }
        }
    }

    fn start_leading(&mut self, group: ShardId, term: u64) {
        let Some(route) = self.around.replicas.route(group) else { return };
        let Some(leader) = self.around.replicas.leader(group) else { return };
        let range = leader.range();
        let now = self.around.now;
        let leadership = Leadership::draw(&[self.boot, group, term, now.mono, now.wall]);
        match Shard::open(self.shard_config, leadership, range, &leader, now) {
            Ok(rules) => {
                tracing::info!(shard = group, term, %leadership, "leading");
                let mut led = LedShard::new(rules, Route { range, ..route });
                led.run(&mut self.around, Shard::end_inherited_leases);
                self.led.insert(group, led);
            }
            Err(error) => self.report_corrupt(group, &error),
        }
    }

    fn stop_leading(&mut self, group: ShardId) {
        let Some(mut led) = self.led.remove(&group) else { return };
        tracing::info!(shard = group, "no longer leading");
        self.past_counters = self.past_counters + led.rules.stats().counters;
        std::iter::from_fn(|| led.take_deferred()).for_each(|(from, message)| self.receive(from, message));
        self.work.messages.extend(led.out.held.into_iter().filter_map(Action::abandon));
        self.work.messages.extend(led.rules.close());
    }

    /// A snapshot may answer only for ranges that this node holds at the moment it is taken.
    fn start_reads(&mut self) {
        let (held, others): (Vec<_>, Vec<_>) =
            self.reads.drain(..).partition(|job| self.around.replicas.holds(job.space.space_hash()));
        others.into_iter().for_each(|job| self.redirect(job.asker, job.id, job.space.space_hash()));
        if !held.is_empty() {
            self.work.reads.push((self.around.replicas.snapshot(), held));
        }
    }

    fn report_corrupt(&mut self, group: ShardId, error: &ReadError) {
        tracing::error!(shard = group, "{error}");
        self.around.replicas.report_corrupt(group);
    }
}

fn carry_out<Snapshot>(
    action: Action,
    work: &mut Work<Snapshot>,
    reads: &mut Vec<ReadJob>,
    counters: &mut Counters,
) {
    match action {
        Action::Send(to, message) => work.messages.push((to, message)),
        Action::Read(job) => reads.push(job),
        Action::Http(job) => work.requests.push(*job),
        Action::ReportRollback(space, evidence) => {
            tracing::error!(%space, "the space has been rolled back, and has lost acknowledged work: {evidence}");
            counters.rollbacks_noticed += 1;
        }
    }
}
