//! What a store's Raft thread decides: its groups, its tick, and the controller if it leads the control group.
//!
//! A driver sets the time, feeds in a batch of inputs, and takes the [`Work`] that follows. The shards that it leads are
//! delegated to the lanes. What those hold is passed to the Raft group with their writes, and leaves only when the
//! group releases it: this is the output gate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewell_control::{Activity, Appetite, Policy, Remarks, ShardReport};
use tidewell_model::change_feed::Ask;
use tidewell_model::cluster::{CONTROL_GROUP, ClusterMessage, MapChange};
use tidewell_model::era::Era;
use tidewell_model::following::{BackupNotice, ShardLog};
use tidewell_model::message::{CallId, ReadJob, Room};
use tidewell_model::request::{Refusal, Request};
use tidewell_model::routing::Route;
use tidewell_model::storage::ReadError;
use tidewell_model::succession::SuccessionMessage;
use tidewell_model::time::TICK;
use tidewell_model::version::{FIRST, SEVENTH, Version};
use tidewell_model::wire::LaneId;
use tidewell_model::{BootId, Leadership, Message, Millis, NodeId, ShardId, SpaceHash, mark};
use tidewell_replica::{AppliedLog, Engine, Event, GroupStatus, Log, Reluctance, Replicas, Role, WriteError};
use tidewell_store::{Action, AgeClock, Counters, HttpAnswer, HttpNews, HttpOrder, HttpResult, Stats};

use super::backups::{WithLog, concerns_log, notice_of};
use super::change_logs::ChangeLogs;
use super::commits::Commits;
use super::delegation::{Held, Item, LaneReadings, Layer, News, Proposal, Report, Session};
use super::elections::Elections;
use super::gathering::Gathering;
use super::lineage::{Lineage, Reign};
use super::lobby::LONGEST_WAIT;
use super::steering::Steering;
use super::store_work::{StoreReadings, Work};
use super::succession::{Succession, link};
use super::tick::Tick;
use super::vitals::{Service, Vitals};

/// How long a handover or split waits for the lanes' last proposals.
const LAST_PROPOSALS: Millis = 300;

#[derive(Clone, Debug)]
pub struct Config {
    pub replica: tidewell_replica::Config,
    pub placement: Policy,
    pub lanes: usize,
    pub keyring: tidewell_store::Keyring,
}

impl Config {
    /// How many warmups run at once.
    pub fn warmers(&self) -> usize {
        self.lanes.div_ceil(2)
    }
}

/// A shard that the lanes serve, and what they were last told of it.
struct Delegated {
    session: Session,
    age_clock: AgeClock,
    /// The one in which it began.
    term: u64,
    route: Route,
    is_congested: bool,
    outruns: bool,
    /// Those that have yet to hand in their last proposal.
    open_lanes: usize,
    ends_at: Option<Millis>,
}

pub struct StoreHost<E: Engine> {
    replicas: Replicas<E, Held>,
    steering: Steering,
    succession: Succession,
    warmers: usize,
    delegated: BTreeMap<ShardId, Delegated>,
    node: NodeId,
    boot: BootId,
    sessions: u64,
    lineage: Lineage,
    change_logs: ChangeLogs,
    elections: Elections,
    /// The shards that are between two sessions, and until when the lanes keep their calls for the next leader.
    vacated: BTreeMap<ShardId, Millis>,
    rollbacks_noticed: u64,
    /// They wait for the tick.
    proposals: Vec<Proposal>,
    tick: Tick,
    commits: Commits,
    gathering: Gathering,
    /// For each lane.
    news: Vec<Vec<Item>>,
    readings: Vec<LaneReadings>,
    /// The count of the engine's writes that the lanes have seen.
    shown_writes: u64,
    /// Since the start of the process.
    now: Duration,
    timers_at: Millis,
    has_let_go: bool,
    /// It has caught up since its start, and its engine has taken all that in.
    has_digested_start: bool,
    /// See [`Activity::room`].
    room: Option<u64>,
    disk_bytes: u64,
    /// By the map.
    smallest_disk: Option<u64>,
    version: Version,
    reads: Vec<ReadJob>,
    /// When the latest backup was cut, which may be before the start of the process.
    backed_up_at: Option<i64>,
    work: Work<E::Snapshot>,
}

impl<E: Engine> StoreHost<E> {
    pub fn open(config: Config, log: Arc<dyn Log>, engine: E, now: Duration) -> Result<Self, ReadError> {
        Ok(Self {
            node: config.replica.node,
            boot: config.replica.boot,
            steering: Steering::new(config.replica.node, config.placement, config.keyring),
            succession: Succession::new(config.lanes),
            warmers: config.warmers(),
            replicas: {
                let mut replicas = Replicas::open(config.replica, log, engine, now.as_millis() as Millis)?;
                replicas.note_other_stores(None);
                replicas
            },
            delegated: BTreeMap::new(),
            sessions: 0,
            lineage: Lineage::default(),
            change_logs: ChangeLogs::default(),
            elections: Elections::default(),
            vacated: BTreeMap::new(),
            rollbacks_noticed: 0,
            proposals: Vec::new(),
            tick: Tick::default(),
            commits: Commits::default(),
            gathering: Gathering::default(),
            news: std::iter::repeat_with(Vec::new).take(config.lanes).collect(),
            readings: vec![LaneReadings::default(); config.lanes],
            shown_writes: 0,
            now,
            timers_at: 0,
            has_let_go: false,
            has_digested_start: false,
            room: None,
            disk_bytes: 0,
            smallest_disk: None,
            version: FIRST,
            reads: Vec::new(),
            backed_up_at: None,
            work: Work::default(),
        })
    }

    /// The Raft groups, for reporting finished disk work and for an operator's commands.
    pub fn replicas(&mut self) -> &mut Replicas<E, Held> {
        &mut self.replicas
    }

    /// Starts a batch, with the time since the start of the process and the period of the node's tick.
    pub fn set_time(&mut self, now: Duration, period: Duration) {
        (self.now, self.tick.period) = (now, period.max(self.tick.least_period));
        self.replicas.set_wants_echoes(self.commits.minds_a_sync(self.tick.period));
    }

    /// The log's batch `token`, and all before it, are on the disk.
    pub fn on_synced(&mut self, token: u64, took: Duration) {
        self.commits.on_sync(took);
        self.replicas.log_synced(token);
    }

    fn millis(&self) -> Millis {
        self.now.as_millis() as Millis
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.smallest_disk = change.smallest_disk.or(self.smallest_disk);
        self.version = change.cluster_version.unwrap_or(self.version);
        self.change_logs.on_map(change);
        self.steering.on_map(&mut self.replicas, change);
    }

    /// Before a shutdown: passes the leadership of every group to another copy.
    pub fn begin_stopping(&mut self) {
        self.succession.begin_stopping(self.millis());
        self.timers_at = 0;
    }

    /// It stops, and no longer waits for warm successors.
    pub fn has_let_go(&self) -> bool {
        self.has_let_go
    }

    /// Several times a second. `own_delay` is as a lane's, and `stolen` is the share of the cores' time that their host withholds.
    pub fn note_vitals(&mut self, own_delay: Millis, lanes: &[Vitals], stolen: f32) {
        self.replicas.set_delay(lanes.iter().map(|it| it.delay + it.queue_wait).fold(own_delay, Millis::max));
        // In a rolling restart the next store stops now, and this one must not seem unfit for its shards.
        if !self.has_digested_start && self.steering.has_caught_up && self.replicas.forget_strain() {
            self.has_digested_start = true;
            self.succession.health.forget_waits();
        }
        let copies = self.replicas.held().filter(|&(group, _)| group != CONTROL_GROUP).count();
        self.succession.health.observe_host(self.millis(), stolen, self.delegated.len(), copies);
        self.succession.health.observe(self.millis(), own_delay, lanes);
        let reading = link::Reading {
            late: &self.replicas.late_peers(link::LATE),
            delay: own_delay.max(lanes.iter().map(|it| it.delay).min().unwrap_or(0)),
            serves: lanes.iter().any(|it| it.service > Service::None),
            leads: !self.delegated.is_empty(),
        };
        if self.succession.watch_link(self.millis(), &reading) {
            self.replicas.abdicate();
        }
    }

    /// Returns the size of the cluster's smallest disk, or this one's until the map has any.
    pub fn note_disk_bytes(&mut self, bytes: u64) -> u64 {
        self.disk_bytes = bytes;
        self.smallest_disk.unwrap_or(bytes)
    }

    /// What one space may store from now on.
    pub fn set_space_bytes(&mut self, bytes: u64) {
        tell_all(&mut self.news, || Item::SpaceBytes(bytes));
    }

    pub fn on_warmed(&mut self, shard: ShardId) {
        self.succession.warming.on_done(shard);
    }

    pub fn receive(&mut self, from: NodeId, message: Message) {
        let now = self.millis();
        match message {
            // Until the map has come, this node may be the double of a running one.
            Message::Replica(_) if !self.steering.has_map() => {}
            Message::Replica(bytes) => self.replicas.receive(from, bytes),
            Message::NearlyFull => {
                tell_all(&mut self.news, || Item::NearlyFull(from));
                if self.version < SEVENTH && from != self.node {
                    tell_all(&mut self.news, || Item::Room(from, Room::GUESSED));
                }
            }
            Message::Room(room) => tell_all(&mut self.news, || Item::Room(from, room)),
            Message::ShortOfRoom => self.change_logs.on_short_of_room(from, now),
            Message::ChangeLogRoom(bytes) => self.change_logs.on_room(from, bytes, now),
            Message::Changes { id, ask } => self.ask_for_changes(from, id, *ask),
            Message::ChangesIf { id, ask, conditions } => {
                self.ask_for_changes(from, id, Ask { conditions: Some(*conditions), ..*ask })
            }
            Message::Succession(message) => self.succession.receive(now, from, *message),
            Message::Backup(notice) => self.on_backup(*notice),
            Message::Reread(job) => self.reads.push(*job),
            Message::Pinned { id, space, read } => self.reads.push(ReadJob::pinned(from, id, space, *read)),
            Message::Cluster(ClusterMessage::ToController(bytes)) => {
                self.steering.pass_to_controller(&mut self.replicas, now, from, &bytes);
            }
            Message::Cluster(ClusterMessage::ToForeman(bytes)) => {
                self.steering.pass_to_foreman(&mut self.replicas, now, from, &bytes)
            }
            _ => {}
        }
    }

    fn ask_for_changes(&mut self, from: NodeId, id: CallId, ask: Ask) {
        if let Err(error) = self.change_logs.admit(&ask) {
            return self.work.messages.push((from, Message::Reply { id, result: Err(error.into()) }));
        }
        let (hash, is_hasty) = (ask.track.hash(), ask.is_hasty);
        let job = ReadJob::on_this_copy(from, id, None, Request::Changes(ask.into(), None));
        match self.replicas.leader_of(hash) {
            Some(_) if is_hasty => self.reads.push(job),
            Some(mut leader) => leader.hold(Action::Read(job).into()),
            None => self.redirect(from, id, hash),
        }
    }

    /// A follower must store all that its leader takes, so it is the leaders that refuse new data.
    pub fn set_room(&mut self, room: Option<u64>) {
        self.room = room;
        self.replicas.set_nearly_full(room == Some(0));
        let is_short = room.is_some_and(|room| self.change_logs.is_short_of_room(room, self.disk_bytes));
        if room != Some(0) && !is_short {
            return;
        }
        let routes = self.routes_of_copies();
        if room == Some(0) {
            // Any of them may lead next.
            let copies = routes.iter().flat_map(|route| route.replicas.iter().copied());
            let stores = BTreeSet::from_iter(copies.chain([self.node]));
            self.work.messages.extend(stores.into_iter().map(|store| (store, Message::NearlyFull)));
        }
        if is_short {
            let leaders = BTreeSet::from_iter(routes.iter().filter_map(|route| route.leader));
            self.work.messages.extend(leaders.into_iter().map(|leader| (leader, Message::ShortOfRoom)));
        }
    }

    /// Shares what a disk with little free can take among the stores that may lead its shards.
    pub fn offer_room(&mut self, room: Room) {
        let routes = self.routes_of_copies();
        let leaders = BTreeSet::from_iter(routes.iter().filter_map(|route| route.leader));
        let room = Room { leaders: leaders.len() as u32, ..room };
        tell_all(&mut self.news, || Item::Room(self.node, room));
        if self.version >= SEVENTH {
            let others = routes.iter().flat_map(|route| &route.replicas).filter(|&&it| it != self.node);
            self.work
                .messages
                .extend(BTreeSet::from_iter(others).into_iter().map(|&to| (to, Message::Room(room))));
        }
    }

    fn routes_of_copies(&self) -> Vec<Route> {
        let shards = self.replicas.status().into_iter().filter(|group| group.group != CONTROL_GROUP);
        shards.filter_map(|group| group.route).collect()
    }

    pub fn on_report(&mut self, report: Report) {
        match report {
            Report::Proposal(proposal) => self.proposals.push(proposal),
            Report::Stray(asker, id, hash) => self.redirect(asker, id, hash),
            Report::ReadError(hash, error) => {
                if let Some(group) = self.replicas.group_of(hash) {
                    tracing::error!(shard = group, "{error}");
                    self.replicas.report_corrupt(group);
                }
            }
            Report::Readings(lane, readings) => {
                self.readings[lane] = readings;
                let parts = || self.readings.iter().flat_map(|lane| &lane.shards);
                self.succession
                    .set_loads(|shard| parts().filter(|it| it.0 == shard).map(|it| it.1.load).sum());
            }
            Report::Usual(session, spaces) => {
                let copies = self.replicas.successors(session.group).into_iter();
                self.succession
                    .outgoing
                    .extend(copies.map(|to| (to, SuccessionMessage::Usual(spaces.clone()))));
            }
            Report::WorkingSets(session, sets) => {
                self.succession.on_working_sets(self.millis(), session, sets)
            }
            Report::WoundDown(session) => self.succession.on_wound_down(self.millis(), session),
        }
    }

    pub fn on_http(&mut self, news: Box<HttpNews>) {
        let lane = LaneId::of(news.space().space_hash(), self.news.len());
        self.news[lane.index].push(Item::Http(news));
    }

    /// Ends a batch. After an error the process must stop.
    pub fn flush(&mut self) -> Result<Work<E::Snapshot>, WriteError> {
        // Timeouts are judged after the inputs, which may hold what they were waiting for.
        if self.millis() >= self.timers_at {
            self.run_timers();
        }
        if self.tick_due_at().is_some_and(|due| due <= self.now) {
            self.fire_tick();
        }
        loop {
            let output = self.replicas.flush()?;
            let messages = output.messages.into_iter().map(|(to, bytes)| (to, Message::Replica(bytes)));
            // Until the map has come, this node may be the double of a running one, and would oust it.
            self.work.messages.extend(messages.filter(|_| self.steering.has_map()));
            self.work.log.extend(output.log);
            self.work.flush_engine |= output.flush_engine;
            self.work.snapshot_jobs.extend(output.snapshot_jobs);
            let had_events = !output.events.is_empty();
            output.events.into_iter().for_each(|event| self.on_event(event));
            if !had_events && self.commits.take_late(self.now) {
                self.replicas.call_in_spares();
            }
            if !had_events && !self.replicas.needs_flush() {
                break;
            }
        }
        self.name_successors();
        self.start_reads();
        self.pass_on_succession();
        self.gather_news();
        self.work.messages.append(&mut self.steering.outgoing);
        self.gathering.sort_out(self.node, self.now, self.tick.period, &mut self.work.messages);
        Ok(std::mem::take(&mut self.work))
    }

    /// Follows a flush: how long the next batch may wait for an input.
    pub fn patience(&self, now: Duration) -> Duration {
        let is_watchful = self.succession.is_under_way()
            || self.delegated.values().any(|shard| shard.is_congested || shard.ends_at.is_some());
        let rest =
            if is_watchful { TICK } else { Duration::from_millis(self.replicas.quiet_for()).max(TICK) };
        let dues =
            [self.tick_due_at(), self.gathering.due_at(), self.commits.late_at()].into_iter().flatten();
        dues.fold(rest, |rest, due| rest.min(due.saturating_sub(now)))
    }

    /// Follows a flush: for how long further proposals would only wait for the tick, and need not begin a batch.
    pub fn rest(&self, now: Duration) -> Option<Duration> {
        (!self.proposals.is_empty() && now < self.tick.next_at)
            .then(|| self.patience(now).min(self.tick.next_at - now))
    }

    pub fn readings(&mut self) -> StoreReadings {
        let (groups, now) = (self.replicas.status(), self.millis());
        self.elections.observe(now, &groups);
        let stored_bytes = groups.iter().map(|group| group.size_bytes).sum();
        self.replicas.set_stored_bytes(stored_bytes);
        let is_leaderless = |copy: &GroupStatus| self.elections.is_leaderless(now, copy.group);
        let count = |test: fn(&GroupStatus) -> bool| groups.iter().filter(|group| test(group)).count() as u64;
        let of_shard = |&group: &ShardId| {
            let parts = self.readings.iter().flat_map(|lane| &lane.shards).filter(|part| part.0 == group);
            (group, Stats::of_parts(parts.map(|part| part.1)))
        };
        let stats: BTreeMap<_, _> = self.delegated.keys().map(of_shard).collect();
        let shards: Vec<_> = stats.values().copied().collect();
        let report = |group: &GroupStatus| {
            let members = self.steering.report(group.route.clone()?, &group.copies)?;
            let load = self.succession.load_of(group.group);
            let Stats { spaces, split_at, .. } = stats.get(&group.group).copied().unwrap_or_default();
            // No split would make its change log smaller.
            let bytes = group.size_bytes.saturating_sub(self.change_logs.bytes(group.group));
            Some(ShardReport { bytes, spaces, load, split_at, ..members })
        };
        let to_reencrypt = |(&group, stats): (&ShardId, &Stats)| {
            let is_open = self.readings.iter().all(|lane| lane.shards.iter().any(|part| part.0 == group));
            is_open.then_some((group, stats.spaces_to_reencrypt))
        };
        // No leader carries out an order to hand a reluctant store a shard, and it may stay so for good.
        let is_reluctant = self.replicas.reluctance() != Reluctance::Willing;
        let appetite = self.succession.health.appetite().max(if is_reluctant {
            Appetite::Sated
        } else {
            Appetite::Willing
        });
        let own = Counters { rollbacks_noticed: self.rollbacks_noticed, ..Counters::default() };
        StoreReadings {
            activity: Activity {
                copies: count(|group| group.group != CONTROL_GROUP),
                spaces: shards.iter().map(|stats| stats.spaces).sum(),
                led: groups.iter().filter(|group| group.role == Role::Leader).filter_map(report).collect(),
                awaited: groups.iter().flat_map(|group| group.awaited.iter().copied()).collect(),
                stopping: self.succession.is_stopping(),
                room: self.room,
                spaces_to_reencrypt: stats.iter().filter_map(to_reencrypt).collect(),
                start_number: self.replicas.start_number(),
                remarks: Remarks {
                    stalls: self.replicas.stalls(),
                    slack: self.succession.health.slack(),
                    strain: self.succession.health.strain(),
                    stolen: self.succession.health.stolen(),
                    disk_bytes: self.disk_bytes,
                    ..Remarks::default()
                },
                ..Activity::default()
            }
            .with_appetite(appetite),
            orders: self.steering.orders.clone(),
            counters: self.readings.iter().fold(own, |sum, lane| sum + lane.counters),
            shards,
            delay: self.succession.health.delay(),
            is_wary: appetite != Appetite::Willing,
            is_disk_stuck: self.replicas.is_disk_stuck(),
            round_trip: self.commits.round_trip(self.tick.period),
            sync_wait: self.replicas.sync_wait(),
            copy_lags: self.replicas.copy_lags(),
            has_rejoined: self.steering.has_rejoined,
            has_caught_up: self.steering.has_caught_up && !self.replicas.may_have_lost_a_vote(),
            arriving: groups.iter().filter(|group| self.steering.is_arriving(group)).count() as u64,
            arriving_leaderless: groups
                .iter()
                .filter(|it| self.steering.is_arriving(it) && is_leaderless(it))
                .count() as u64,
            recovering: count(|group| group.role == Role::Recovering),
            leaderless: groups.iter().filter(|it| is_leaderless(it)).count() as u64,
            damaged: count(|group| group.damaged),
            backup_age: self.backed_up_at.map(|at| self.millis().saturating_sub_signed(at)),
            change_log_bytes: self.delegated.keys().map(|&shard| self.change_logs.bytes(shard)).sum(),
            stored_bytes,
        }
    }

    /// Follows a flush.
    pub fn check_invariants(&mut self) {
        for (&group, shard) in self.delegated.iter().filter(|(_, shard)| shard.ends_at.is_none()) {
            let served = self.replicas.leader(group).map(|leader| leader.range());
            assert_eq!(served, Some(shard.route.range), "the lanes serve only what shard {group} serves");
        }
        let mut last = BTreeMap::new();
        for Proposal { layer, .. } in &self.proposals {
            let earlier =
                last.insert((layer.session.group, layer.session.leadership, layer.lane), layer.number);
            assert!(earlier.is_none_or(|it| it + 1 == layer.number), "a lane's layers come in order");
        }
    }

    fn run_timers(&mut self) {
        let now = self.millis();
        self.timers_at = now + TICK.as_millis() as Millis;
        self.replicas.tick(now);
        self.tick.follow_lag(Duration::from_millis(self.replicas.least_lag()));
        self.tick_succession();
        self.tend_change_logs();
        self.steering.tick(&mut self.replicas, &mut self.succession, now);
        for (group, at) in self.steering.splits.drain(..) {
            mark!("a leader stops serving for a split");
            let shard = self.delegated.get(&group).filter(|shard| shard.route.range.contains(at));
            shard.into_iter().for_each(|shard| tell_all(&mut self.news, || Item::Split(shard.session, at)));
        }
        for (group, _) in self.delegated.extract_if(.., |_, shard| shard.ends_at.is_some_and(|at| at <= now))
        {
            mark!("a lane is too late with its last proposal");
            self.change_logs.end(group);
            self.replicas.end_delegation(group);
        }
        for (&group, shard) in self.delegated.iter_mut().filter(|(_, shard)| shard.ends_at.is_none()) {
            let is_congested = self.replicas.is_congested(group);
            if std::mem::replace(&mut shard.is_congested, is_congested) != is_congested {
                tell_all(&mut self.news, || Item::Congested(shard.session, is_congested));
            }
            let outruns = self.replicas.outruns_a_copy(group);
            if std::mem::replace(&mut shard.outruns, outruns) != outruns {
                tell_all(&mut self.news, || Item::Outruns(shard.session, outruns));
            }
            if let Some(route) = self.replicas.route(group).filter(|route| *route != shard.route) {
                tell_all(&mut self.news, || Item::Route(route.clone()));
                shard.route = route;
            }
        }
    }

    fn tend_change_logs(&mut self) {
        let now = self.millis();
        let Some(due) = self.change_logs.due(now) else { return };
        let (copies, snapshot) =
            (self.replicas.routes().filter(|it| it.shard != CONTROL_GROUP), || self.replicas.snapshot());
        self.work.messages.extend(self.change_logs.weigh(copies, snapshot, self.disk_bytes));
        let disk_bytes =
            self.smallest_disk.unwrap_or(self.disk_bytes) / self.replicas.held().count().max(1) as u64;
        for group in due {
            let rows = self.change_logs.tend(&self.delegated[&group].route, disk_bytes, now);
            if !rows.is_empty() {
                // If it is refused, so is all that follows in this session.
                self.replicas.hand_in(group, rows, None, Held { actions: Vec::new(), layer: None }).ok();
            }
        }
    }

    fn tick_succession(&mut self) {
        let now = self.millis();
        let (successors, prospects) = (|it| self.replicas.successors(it), |it| self.replicas.prospects(it));
        for (shard, to) in self.succession.tick(now, &successors, &prospects) {
            self.replicas.transfer(shard, to).ok();
        }
        let is_starved =
            self.delegated.is_empty() && self.succession.health.appetite() == Appetite::Overloaded;
        self.replicas.set_reluctance(if self.succession.is_stopping() {
            Reluctance::Unable
        } else if is_starved || self.succession.link.is_spared() {
            Reluctance::Slow
        } else {
            Reluctance::Willing
        });
        if !self.has_let_go && self.succession.must_let_go(now, &|shard| self.replicas.successors(shard)) {
            self.has_let_go = true;
            self.replicas.hand_over_all();
        }
    }

    fn pass_on_succession(&mut self) {
        let now = self.millis();
        for session in self.succession.surveys.drain(..) {
            tell_all(&mut self.news, || Item::Survey(session));
        }
        for session in self.succession.wind_downs.drain(..) {
            tell_all(&mut self.news, || Item::WindDown(session));
        }
        for session in self.succession.due_moves.drain(..) {
            tell_all(&mut self.news, || Item::MoveIsDue(session));
        }
        for spaces in self.succession.usual.drain(..) {
            tell_all(&mut self.news, || Item::Usual(spaces.clone()));
        }
        while let Some(warmup) = self.succession.warming.next(now, self.warmers) {
            self.work.warmups.push((self.replicas.snapshot(), warmup));
        }
        let messages =
            self.succession.take_outgoing(now).map(|(to, it)| (to, Message::Succession(it.into())));
        self.work.messages.extend(messages);
    }

    fn tick_due_at(&self) -> Option<Duration> {
        let has_proposed = |lane| self.proposals.iter().any(|proposal| proposal.layer.lane == lane);
        let since = Duration::from_millis(self.proposals.iter().map(|it| it.sealed_at).min()?);
        Some(self.tick.due_at((0..self.news.len()).all(has_proposed), since))
    }

    fn fire_tick(&mut self) {
        self.tick.fire(self.now);
        let delay =
            self.proposals.iter().map(|it| self.millis().saturating_sub(it.sealed_at)).max().unwrap_or(0);
        tell_all(&mut self.news, || Item::Tick {
            next_at: self.tick.next_at,
            period: self.tick.period,
            delay,
        });
        for Proposal { rows, terms, claim, held, layer, is_last, .. } in std::mem::take(&mut self.proposals) {
            let (group, held) = (layer.session.group, Held { actions: held, layer: Some((layer, self.now)) });
            self.commits.on_proposal(self.now);
            // Once one of a session's proposals is refused, so are all later ones, which may rest on it.
            let Some(shard) = self.delegated.get_mut(&group).filter(|shard| shard.session == layer.session)
            else {
                mark!("a proposal comes after its session");
                self.abandon(held);
                continue;
            };
            shard.open_lanes -= usize::from(is_last);
            let has_ended = shard.open_lanes == 0;
            let rows = self.change_logs.enter(group, terms, rows, self.millis());
            self.replicas.hand_in(group, rows, claim, held).unwrap_or_else(|held| self.abandon(held));
            if has_ended {
                self.complete_session(group);
            }
        }
    }

    /// Every lane has handed in its last proposal.
    fn complete_session(&mut self, group: ShardId) {
        let Some(Delegated { session, age_clock, term, route, .. }) = self.delegated.remove(&group) else {
            return;
        };
        mark!("every lane has handed in its last proposal");
        let heir_of_log = self.change_logs.end(group);
        self.replicas.end_delegation(group);
        if let Some(present) = self.replicas.route(group) {
            let reign = Reign { leadership: session.leadership, age_clock, heir_of_log };
            self.lineage.on_last_proposal(reign, Route { term, range: route.range, ..present });
        }
    }

    fn name_successors(&mut self) {
        let now = self.millis();
        self.vacated.retain(|&group, until| {
            let route =
                self.replicas.route(group).filter(|it| it.leader.is_some_and(|leader| leader != self.node));
            route.iter().for_each(|route| tell_all(&mut self.news, || Item::Succeeded(route.range)));
            route.is_none() && now < *until
        });
    }

    fn redirect(&mut self, asker: NodeId, id: CallId, hash: SpaceHash) {
        let own = self.replicas.group_of(hash).and_then(|group| self.replicas.route(group));
        let route = own.or_else(|| self.steering.route_of(hash));
        self.work.messages.push((asker, Message::Reply { id, result: Err(Refusal::Elsewhere(route)) }));
    }

    fn on_event(&mut self, event: Event<Held>) {
        match event {
            Event::Released { item, .. } => self.release(item),
            Event::Dropped { item, .. } => self.abandon(item),
            Event::Leading { group: CONTROL_GROUP, .. } | Event::SteppedDown { group: CONTROL_GROUP } => {
                self.steering.close_controller();
            }
            Event::Elected { group: CONTROL_GROUP, .. } => {}
            Event::Elected { group, range } => {
                // It may hand the shard on before it serves.
                self.vacated.insert(group, self.millis() + LONGEST_WAIT);
                tell_all(&mut self.news, || Item::Elected(range));
            }
            Event::Leading { group, term, is_first, .. } => self.begin_session(group, term, is_first),
            Event::SteppedDown { group } => self.end_session(group),
        }
    }

    fn release(&mut self, Held { actions, layer }: Held) {
        if let Some((Layer { session, lane, number, is_awaited }, ticked_at)) = layer {
            self.commits.on_commit(self.now, ticked_at);
            self.news[lane].push(Item::Applied { session, layer: number, is_awaited });
        }
        self.work.messages.reserve(actions.len());
        for action in actions {
            match action {
                Action::Send(to, message) => self.work.messages.push((to, message)),
                Action::Read(job) => self.reads.push(job),
                Action::Http(order) => {
                    self.let_out(*order, layer.is_some_and(|(it, _)| self.is_on(it.session)))
                }
                Action::Keep(notes) => self.work.notes.push(notes),
                Action::Propose(settings) => self.steering.propose(*settings),
                Action::ReachEra(group, era) => _ = self.replicas.reach_era(group, era),
                Action::ReportRollback(space, evidence) => {
                    tracing::error!(%space, "the space has been rolled back, and has lost acknowledged work: {evidence}");
                    self.rollbacks_noticed += 1;
                    self.work.has_alarm = true;
                }
            }
        }
    }

    fn let_out(&mut self, order: HttpOrder, is_session_on: bool) {
        match order {
            // Nothing would break it off. It has been counted, and the next leader takes it for lost.
            HttpOrder::Start(_) if !is_session_on => mark!("an attempt's start commits after its session"),
            HttpOrder::Start(job) if job.is_late(self.millis()) => {
                self.on_http(Box::new(HttpAnswer::new(job.ticket, HttpResult::Unsent).into()))
            }
            order => self.work.requests.push(order),
        }
    }

    fn is_on(&self, session: Session) -> bool {
        self.delegated.get(&session.group).is_some_and(|it| it.session == session && it.ends_at.is_none())
    }

    fn abandon(&mut self, held: Held) {
        held.layer.inspect(|&(_, ticked_at)| self.commits.forget(ticked_at));
        self.work.messages.extend(held.actions.into_iter().filter_map(Action::abandon));
    }

    fn begin_session(&mut self, group: ShardId, term: u64, is_first: bool) {
        let (now, Some(route)) = (self.millis(), self.replicas.route(group)) else { return };
        let Some(mut leader) = self.replicas.leader(group) else { return };
        leader.delegate();
        self.sessions += 1;
        let route = Route { range: leader.range(), ..route };
        let Reign { leadership, age_clock, heir_of_log } =
            self.lineage.inherit(&route, is_first).unwrap_or_else(|| Reign {
                leadership: Leadership::draw(&[self.boot, self.sessions]),
                age_clock: AgeClock::default(),
                heir_of_log: Leadership::NONE,
            });
        if let Some(error) = self.change_logs.begin(&leader, &route, (leadership, heir_of_log), now) {
            self.on_report(Report::ReadError(route.range.first, error));
        }
        tracing::info!(shard = group, term, %leadership, "leading");
        let (session, open_lanes) = (Session { group, leadership }, self.news.len());
        self.succession.on_begin(self.millis(), session);
        tell_all(&mut self.news, || Item::Begin(session, route.clone(), age_clock.clone()));
        let shard = Delegated {
            session,
            age_clock,
            term,
            route,
            is_congested: false,
            outruns: false,
            open_lanes,
            ends_at: None,
        };
        self.delegated.insert(group, shard);
    }

    fn end_session(&mut self, group: ShardId) {
        let now = self.millis();
        let Some(shard) = self.delegated.get_mut(&group).filter(|shard| shard.ends_at.is_none()) else {
            return;
        };
        tracing::info!(shard = group, "no longer leading");
        shard.ends_at = Some(now + LAST_PROPOSALS);
        self.vacated.insert(group, now + LONGEST_WAIT);
        self.succession.on_end(group);
        self.work.requests.push(HttpOrder::StopAll(shard.route.range));
        tell_all(&mut self.news, || Item::End(shard.session));
    }

    /// A snapshot may answer only for ranges that this node holds at the moment it is taken.
    fn start_reads(&mut self) {
        let (mut held, others): (Vec<_>, Vec<_>) = self
            .reads
            .drain(..)
            .partition(|job| job.is_of_kept_snapshot() || self.replicas.holds(job.hash()));
        others.into_iter().for_each(|job| self.redirect(job.asker, job.id, job.hash()));
        for job in &mut held {
            if let Request::Changes(ask, shard) = &mut job.request {
                let route =
                    self.replicas.group_of(ask.track.hash()).and_then(|group| self.replicas.route(group));
                *shard = route.map(|route| (route.range, Era::of(route.generation)));
            }
        }
        for job in Vec::from_iter(held.extract_if(.., |job| concerns_log(job))) {
            match self.replicas.applied_log(job.hash()) {
                Some(log) => self.start_log_read(job, log),
                None => held.push(job),
            }
        }
        if !held.is_empty() {
            self.work.reads.push((self.replicas.snapshot(), held));
        }
    }

    fn start_log_read(&mut self, job: ReadJob, log: AppliedLog) {
        if let Some(notice) = notice_of(&job, &log) {
            self.on_backup(notice);
            let others = log.copies().into_iter().filter(|&node| node != self.node);
            self.work.messages.extend(others.map(|node| (node, Message::Backup(Box::new(notice)))));
        }
        self.work.log_reads.push((WithLog { snapshot: self.replicas.snapshot(), log }, job));
    }

    fn on_backup(&mut self, BackupNotice { shard, claim, saved }: BackupNotice) {
        claim.into_iter().for_each(|claim| self.replicas.keep_log(shard, claim));
        let cut_at = saved.map(|age| self.millis().cast_signed().saturating_sub_unsigned(age));
        self.backed_up_at = self.backed_up_at.max(cut_at);
    }

    /// A lane's old snapshot would keep a write buffer in memory, so each gets the new one, whatever has changed.
    fn gather_news(&mut self) {
        let writes = self.replicas.engine_writes();
        let has_changed = std::mem::replace(&mut self.shown_writes, writes) != writes;
        let mut applied = None;
        for (lane, items) in self.news.iter_mut().enumerate().filter(|(_, it)| has_changed || !it.is_empty())
        {
            let applied = applied.get_or_insert_with(|| Arc::new(self.replicas.snapshot())).clone();
            self.work.news.push((lane, News { applied, items: std::mem::take(items) }));
        }
    }
}

fn tell_all(news: &mut [Vec<Item>], item: impl Fn() -> Item) {
    news.iter_mut().for_each(|items| items.push(item()));
}
