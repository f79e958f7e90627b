//! One lane's part of every shard that its node leads.
//!
//! Spaces share no row, so the lanes of a shard need no order among them. Each reads the applied state under its own
//! pending writes, and hands these to the Raft thread at each tick.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::budget::Budget;
use tidewell_model::cluster::MapChange;
use tidewell_model::load::Versioned;
use tidewell_model::message::{CallId, ReadJob};
use tidewell_model::near::{IfQuick, Snapshot, Standpoint};
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::settings::Settings;
use tidewell_model::storage::{HashRange, View};
use tidewell_model::time::TICK;
use tidewell_model::version::{Version, Versions};
use tidewell_model::wave::Wave;
use tidewell_model::{BootId, DocId, Message, Millis, Name, NodeId, Now, SpaceHash, Text};
use tidewell_replica::Frozen;
use tidewell_store::{
    Action, Admission, AgeClock, Arrival, CannotLead, Counters, Courier, Executors, Heirloom, HttpNews,
    Outlook, Shard, Stats,
};

use super::delegation::{Item, LaneReadings, Layer, News, Proposal, Report, Session};
use super::led_shard::{LedShard, Surroundings};
use super::led_shards::LedShards;
use super::lobby::Lobby;
use super::succession::WINDING_DOWN;
use super::tick::Cadence;

const READINGS_INTERVAL: Millis = 200;
/// After this, what an ended session remembered is freed, a few spaces at each tick.
const KEEPS_HEIRLOOMS_FOR: Millis = 2_000;
const SPACES_FORGOTTEN_PER_TICK: usize = 64;
const REOPEN_AFTER: Millis = 3_000;
/// A shard that is still here this long after its move was due makes requests again.
const PAUSE_FOR_A_MOVE: Millis = 1_000;
/// Of a shard that moves.
const WARMED_SPACES: usize = 2_048;
/// During a surge. The other copies expect the shard for twice as long.
const TELLS_USUAL_EVERY: Millis = 5_000;
/// Those of one space then share a wave.
const WAITING_CALLS_AT_ONCE: usize = 32;

#[derive(Clone, Debug)]
pub struct Config {
    pub boot: BootId,
    pub machine: Text,
    /// Its `cache_bytes` are for all of this lane's shards together.
    pub shard: tidewell_store::Config,
    pub pending_bytes: usize,
    /// The node's.
    pub budget: Budget,
}

/// A load, with its space as the leader saw it, pending writes included.
pub type Load<S> = (Frozen<Arc<S>>, ReadJob);

type Answer = Result<Response, Refusal>;

/// A session whose rows this lane could not read as it began. The error may pass, and no other copy may be able to lead.
struct Unopened {
    session: Session,
    route: Route,
    age_clock: AgeClock,
    again_at: Millis,
}

pub struct Leaders<S> {
    config: tidewell_store::Config,
    around: Surroundings<S>,
    led: LedShards,
    unopened: Vec<Unopened>,
    /// When each store last warned of its disk.
    nearly_full_at: BTreeMap<NodeId, Millis>,
    lobby: Lobby,
    /// Oldest first, each with when its session ended.
    heirlooms: VecDeque<(Millis, Heirloom)>,
    courier: Courier,
    pub(super) cadence: Cadence,
    readings_at: Millis,
    tells_usual_at: Millis,
    past_counters: Counters,
    is_behind: bool,
    cluster_version: Version,
    settings: Arc<Settings>,
    pub(super) outgoing: Vec<(NodeId, Message)>,
    pub(super) addressees: Vec<NodeId>,
    pub(super) loads: Vec<Load<S>>,
    pub(super) reports: Vec<Report>,
}

impl<S: View> Leaders<S> {
    pub fn new(Config { boot, machine, shard, pending_bytes, budget }: Config) -> Self {
        let (lane, executors) = (shard.lane.index, Executors::new(shard.node, machine));
        let (packer, applied, admission, now, proposals) = Default::default();
        Self {
            config: shard,
            around: Surroundings {
                lane,
                applied,
                executors,
                admission,
                now,
                pending_bytes,
                budget,
                packer,
                proposals,
            },
            led: LedShards::default(),
            unopened: Vec::new(),
            nearly_full_at: BTreeMap::new(),
            lobby: Lobby::default(),
            heirlooms: VecDeque::new(),
            courier: Courier::new(boot, &shard),
            cadence: Cadence::default(),
            readings_at: 0,
            past_counters: Counters::default(),
            is_behind: false,
            cluster_version: Versions::OF_THIS_RELEASE.oldest,
            settings: Arc::default(),
            tells_usual_at: 0,
            outgoing: Vec::new(),
            addressees: Vec::new(),
            loads: Vec::new(),
            reports: Vec::new(),
        }
    }

    pub(super) fn set_time(&mut self, now: Now) {
        self.around.now = now;
        self.around.admission.update(now.mono);
    }

    pub(super) fn on_map(&mut self, change: &MapChange) {
        self.around.executors.on_map(change);
        self.courier.on_map(change);
        if let Some(version) = change.cluster_version {
            self.cluster_version = version.max(Versions::OF_THIS_RELEASE.oldest);
            self.led.iter_mut().for_each(|led| led.raise_version(&mut self.around, version));
        }
        if let Some(settings) = &change.settings {
            self.settings = settings.clone();
            self.led.iter_mut().for_each(|led| led.take_settings(&mut self.around, settings));
        }
    }

    pub(super) fn on_unreachable(&mut self, node: NodeId) {
        self.courier.on_unreachable(self.around.now.mono, node);
    }

    pub(super) fn on_clogged(&mut self, node: NodeId) {
        self.around.executors.on_clogged(self.around.now.mono, node);
    }

    pub(super) fn on_absent(&mut self, node: NodeId) {
        self.around.executors.on_absent(node);
        self.around.admission.rations.forget(node);
    }

    pub(super) fn on_news(&mut self, News { applied, items }: News<S>) {
        self.around.applied = Some(applied);
        self.around.admission.unpark();
        for item in items {
            match item {
                Item::Elected(range) => self.lobby.await_leader(range, self.around.now.mono),
                Item::Begin(session, route, age_clock) => {
                    let range = route.range;
                    self.begin(session, route, age_clock);
                    self.end_wait_for(range);
                }
                Item::End(session) => self.end(session),
                Item::Succeeded(range) => self.end_wait_for(range),
                Item::Survey(session) => {
                    let (now, most) = (self.around.now.mono, WARMED_SPACES / self.config.lane.count);
                    let sets = self.of(session).map(|led| led.rules.working_sets(now, most));
                    let mut sets = sets.unwrap_or_default();
                    sets.iter_mut().for_each(|set| set.usual = self.around.admission.usual_of(&set.space));
                    self.reports.push(Report::WorkingSets(session, sets));
                }
                Item::WindDown(session) => {
                    let until = self.around.now.mono + WINDING_DOWN + PAUSE_FOR_A_MOVE;
                    if let Some(led) = self.of(session) {
                        led.is_winding_down = true;
                        led.rules.pause_attempts_until(until);
                    } else {
                        self.reports.push(Report::WoundDown(session));
                    }
                }
                Item::MoveIsDue(session) => {
                    let until = self.around.now.mono + PAUSE_FOR_A_MOVE;
                    self.of(session).into_iter().for_each(|led| led.rules.pause_attempts_until(until));
                }
                Item::Usual(spaces) => {
                    for (space, usual) in spaces.iter().filter(|it| self.config.lane.has(it.0.space_hash())) {
                        self.around.admission.inherit(space, *usual);
                    }
                }
                Item::Split(session, at) => {
                    for led in self.led.iter_mut().filter(|led| led.session == session) {
                        led.run(&mut self.around, |rules, context| rules.save_age(context, at));
                        led.rules.expect_split();
                    }
                }
                Item::Route(route) => {
                    let led = self.led.serving(route.range.first).filter(|it| it.route.range == route.range);
                    led.into_iter().for_each(|led| led.route = route.clone());
                    let unopened = self.unopened.iter_mut().filter(|it| it.route.range == route.range);
                    unopened.for_each(|it| it.route = route.clone());
                }
                Item::Congested(session, is_congested) => {
                    self.of(session).into_iter().for_each(|led| led.is_group_congested = is_congested);
                }
                Item::Outruns(session, outruns) => {
                    self.of(session).into_iter().for_each(|led| led.outruns_a_copy = outruns);
                }
                Item::SpaceBytes(bytes) => {
                    self.config.space_bytes = bytes;
                    self.led.iter_mut().for_each(|led| led.rules.set_space_bytes(bytes));
                }
                Item::NearlyFull(store) => {
                    let now = self.around.now.mono;
                    self.nearly_full_at.insert(store, now);
                    let concerned = self.led.iter_mut().filter(|led| led.route.replicas.contains(&store));
                    concerned.for_each(|led| led.rules.on_nearly_full_disk(now));
                }
                Item::Room(store, room) => {
                    let (me, now) = ((self.config.node, self.config.lane), self.around.now.mono);
                    self.around.admission.rations.renew(store, room, me, now);
                }
                Item::Applied { session, layer, .. } => {
                    let now = self.around.now.mono;
                    self.of(session).into_iter().for_each(|led| led.on_applied(layer, now));
                }
                Item::Tick { next_at, period, delay } => {
                    self.cadence.on_tick(next_at, period);
                    self.around.admission.on_log_delay(delay.saturating_sub(period.as_millis() as Millis));
                }
                Item::Http(done) => self.on_http(*done),
            }
        }
        for led in self.led.iter_mut().filter(|it| it.is_winding_down && !it.rules.has_attempts_under_way()) {
            led.is_winding_down = false;
            self.reports.push(Report::WoundDown(led.session));
        }
    }

    /// If the shard has another leader by now, that one makes the request again.
    fn on_http(&mut self, news: HttpNews) {
        if let Some(led) = self.led.serving(news.space().space_hash()) {
            led.run(&mut self.around, |rules, context| rules.on_http(context, news));
        }
    }

    fn of(&mut self, session: Session) -> Option<&mut LedShard> {
        self.led.iter_mut().find(|led| led.session == session)
    }

    fn begin(&mut self, session: Session, route: Route, age_clock: AgeClock) {
        let applied = self.around.applied.as_deref().expect("it came with this news");
        match Shard::open(self.config, session.leadership, &age_clock, route.range, applied, self.around.now)
        {
            Ok(mut rules) => {
                rules.set_budget(self.around.budget.clone());
                let warned_at = route.replicas.iter().filter_map(|it| self.nearly_full_at.get(it)).max();
                warned_at.into_iter().for_each(|&at| rules.on_nearly_full_disk(at));
                let held = self.heirlooms.iter_mut().flat_map(|(_, it)| rules.inherit(it)).collect();
                self.around.admission.on_new_shard(route.range);
                let mut led = LedShard::new(session, rules, route, &self.around.budget);
                led.out.held = held;
                led.raise_version(&mut self.around, self.cluster_version);
                led.take_settings(&mut self.around, &self.settings);
                led.run(&mut self.around, Shard::end_inherited_leases);
                self.led.add(led);
            }
            Err(CannotLead::Disk(error)) => {
                self.reports.push(Report::ReadError(route.range.first, error));
                let again_at = self.around.now.mono + REOPEN_AFTER;
                self.unopened.push(Unopened { session, route, age_clock, again_at });
            }
            Err(CannotLead::Version(version)) => {
                self.outgoing.push((self.config.node, tidewell_control::stop_for(version)));
                self.end_unopened(session);
            }
        }
    }

    fn end_wait_for(&mut self, range: HashRange) {
        self.lobby.on_leader(range).into_iter().for_each(|(from, call)| self.receive(from, call));
    }

    fn end_unopened(&mut self, session: Session) {
        self.around.proposals.push(Proposal {
            rows: Vec::new(),
            terms: Default::default(),
            claim: None,
            held: Vec::new(),
            layer: Layer { session, lane: self.around.lane, number: 0, is_awaited: false },
            is_last: true,
            sealed_at: self.around.now.mono,
        });
    }

    fn end(&mut self, session: Session) {
        if self.unopened.extract_if(.., |it| it.session == session).count() > 0 {
            return self.end_unopened(session);
        }
        self.pass_on_outputs();
        self.attend_to_courier();
        let Some(mut led) = self.led.remove(session) else { return };
        self.courier.abandon(led.route.range);
        led.close_edits(&mut self.around);
        led.rules.answer_waiters(&mut led.out);
        led.propose(&mut self.around, true);
        self.past_counters = self.past_counters + led.rules.stats().counters;
        let (messages, heirloom) = led.rules.close();
        self.outgoing.extend(messages);
        self.heirlooms.push_back((self.around.now.mono, heirloom));
        self.lobby.await_leader(led.route.range, self.around.now.mono);
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        self.cadence.on_mail();
        match message {
            Message::Call { ref space, .. } if self.must_wait(space.space_hash()) => {
                self.lobby.hold(from, message)
            }
            Message::Call { id, space, request, issued } => {
                let mut seems_forged = false;
                if let Request::Hook(delivery) = &request
                    && let Some(led) = self.led.serving(space.space_hash())
                {
                    led.run(&mut self.around, |rules, context| {
                        seems_forged = rules.seems_forged(context, &space, delivery)
                    });
                }
                let call = Arrival { from, id, space, request, issued, seems_forged };
                let must_wait = self.led.holds_back(&call, self.around.pending_bytes, self.around.now.mono);
                if let Some(call) = self.around.admission.offer(call, must_wait) {
                    self.take_in(call);
                }
            }
            Message::ClearFaults { hash, .. }
            | Message::Cut { hash, .. }
            | Message::Survey { hash, .. }
            | Message::Settle { hash, .. }
            | Message::Tally { hash, .. } => self.pass_to_shard(hash, from, message),
            Message::Alive { ref space, .. } => self.pass_to_shard(space.space_hash(), from, message),
            Message::Reply { id, result } => self.courier.on_reply(self.around.now.mono, id, result),
            Message::Beat(beat) => self.around.executors.on_beat(self.around.now.mono, from, beat),
            _ => {}
        }
    }

    fn take_in(&mut self, call: Arrival) {
        let hash = call.space.space_hash();
        if let Some(led) = self.led.taking(&call, self.around.now.mono) {
            return led.run(&mut self.around, |rules, context| rules.take_call(context, call));
        }
        let Arrival { from, id, space, request, issued, .. } = call;
        self.pass_to_shard(hash, from, Message::Call { id, space, request, issued });
    }

    fn must_wait(&mut self, hash: SpaceHash) -> bool {
        self.lobby.has_place_for(hash) && self.led.serving(hash).is_none()
    }

    fn pass_to_shard(&mut self, hash: SpaceHash, from: NodeId, message: Message) {
        match (self.led.serving(hash), message) {
            (Some(led), message) => {
                led.run(&mut self.around, |rules, context| rules.handle(context, from, message))
            }
            (None, call @ Message::Call { .. }) if self.lobby.has_place_for(hash) => {
                self.lobby.hold(from, call)
            }
            (
                None,
                Message::Call { id, .. }
                | Message::ClearFaults { id, .. }
                | Message::Cut { id, .. }
                | Message::Settle { id, .. }
                | Message::Tally { id, .. }
                | Message::Survey { id, .. },
            ) => {
                self.reports.push(Report::Stray(from, id, hash));
            }
            (None, _) => {}
        }
    }

    /// Whether the leader can handle the call without waiting for its disk, as far as it can tell.
    pub(super) fn has_rows_for(&mut self, if_quick: &IfQuick, space: &Name, request: &Request) -> bool {
        let led = self.led.serving(space.space_hash()).zip(self.around.applied.as_deref());
        led.is_none_or(|(led, applied)| led.has_rows_for(applied, if_quick, space, request))
    }

    pub(super) fn count_disk_waits(&mut self, count: u64) {
        self.past_counters.disk_waits += count;
    }

    pub(super) fn now(&self) -> Millis {
        self.around.now.mono
    }

    pub(super) fn load_at_once(&mut self, at: Standpoint<'_>, id: &DocId) -> Option<Option<Versioned>> {
        self.led.serving(at.space.space_hash())?.load_at_once(self.around.applied.as_deref()?, at, id)
    }

    pub(super) fn snapshot(&mut self, at: Standpoint<'_>) -> Option<Arc<dyn Snapshot>>
    where
        S: Send + Sync + 'static,
    {
        let led = self.led.serving(at.space.space_hash())?;
        led.rules.snapshot(led.pending.freeze(at.space.space_hash(), self.around.applied.clone()?), at)
    }

    /// Takes a wave from this lane's executor, unless it must wait its turn. Gives the answer, and what need not wait for
    /// the wave's commit.
    pub(super) fn judge_at_once(
        &mut self,
        id: CallId,
        space: &Name,
        wave: &Arc<Wave>,
    ) -> Option<(Option<Answer>, &mut Vec<Action>)> {
        let (led, request) = (self.led.serving(space.space_hash())?, Request::Wave(wave.clone()));
        let must_wait = led.is_congested(self.around.pending_bytes) || !Admission::is_light(&request);
        if must_wait || wave.epoch.leadership != led.session.leadership {
            return None;
        }
        let mut answer = None;
        led.run(&mut self.around, |rules, context| answer = rules.judge(context, id, space, request));
        Some((answer, &mut led.out.immediate))
    }

    pub(super) fn immediate_of(&mut self, space: &Name) -> Option<&mut Vec<Action>> {
        self.led.serving(space.space_hash()).map(|led| &mut led.out.immediate)
    }

    pub(super) fn close_edits(&mut self) {
        self.led.iter_mut().for_each(|led| led.close_edits(&mut self.around));
    }

    pub(super) fn tick(&mut self) {
        let now = self.around.now.mono;
        // Newcomers know only the founders, whose cores the controller needs to put them on the map.
        if self.around.executors.is_mapped || !self.led.is_empty() {
            self.outgoing.extend(self.around.executors.tick(now).into_iter().map(|to| (to, Message::Probe)));
        }
        self.courier.tick(now);
        // No news tells that another lane has given bytes back.
        self.around.admission.unpark();
        for due in Vec::from_iter(self.unopened.extract_if(.., |it| it.again_at <= now)) {
            self.begin(due.session, due.route, due.age_clock);
        }
        self.lobby.tick(now).into_iter().for_each(|(from, call)| self.receive(from, call));
        self.heirlooms.pop_front_if(|(ended_at, heirloom)| {
            now >= *ended_at + KEEPS_HEIRLOOMS_FOR && heirloom.forget(SPACES_FORGOTTEN_PER_TICK)
        });
        let cache_bytes = self.config.cache_bytes / self.led.len().max(1);
        // They share the lane's spare time.
        self.led.pass_turn();
        for led in self.led.in_turn() {
            led.rules.set_cache_bytes(cache_bytes);
            led.run(&mut self.around, Shard::tick);
        }
        if now >= self.readings_at {
            self.readings_at = now + READINGS_INTERVAL;
            let stats = |led: &LedShard| {
                let strained_spaces = self.around.admission.overloaded_spaces(led.route.range);
                let timer_wait = led.rules.timer_wait(self.around.now);
                (led.session.group, Stats { strained_spaces, timer_wait, ..led.rules.stats() })
            };
            let shards = Vec::from_iter(self.led.iter().map(stats));
            let counters = shards.iter().fold(self.past_counters, |sum, (_, stats)| sum + stats.counters);
            self.reports.push(Report::Readings(self.around.lane, LaneReadings { shards, counters }));
        }
        if now >= self.tells_usual_at {
            self.tell_usual_rates(now);
        }
    }

    fn tell_usual_rates(&mut self, now: Millis) {
        for led in self.led.iter() {
            let Some(spaces) = self.around.admission.usual_in_a_surge(led.route.range) else { return };
            self.tells_usual_at = now + TELLS_USUAL_EVERY;
            self.reports.extend((!spaces.is_empty()).then_some(Report::Usual(led.session, spaces)));
        }
    }

    /// Takes in a few of the clients' calls that have waited and now have room, and adds their spaces.
    pub(super) fn take_waiting(&mut self, spaces: &mut Vec<Name>) {
        let (pending_bytes, now) = (self.around.pending_bytes, self.around.now.mono);
        for _ in 0..WAITING_CALLS_AT_ONCE {
            if self.around.admission.is_empty() {
                return;
            }
            let next = self.around.admission.next(|call| self.led.holds_back(call, pending_bytes, now));
            let Some(call) = next else { return };
            spaces.extend((!spaces.contains(&call.space)).then(|| call.space.clone()));
            self.take_in(call);
        }
    }

    /// Takes in what may wait no longer, and gathers what need not wait for a commit.
    pub(super) fn flush(&mut self) {
        if !self.around.admission.is_empty() {
            let (pending_bytes, now) = (self.around.pending_bytes, self.around.now.mono);
            while let Some(call) =
                self.around.admission.next_due(|call| self.led.holds_back(call, pending_bytes, now))
            {
                self.take_in(call);
            }
        }
        while let Some(refusal) = self.around.admission.next_refusal() {
            self.past_counters.overload_refusals += 1;
            self.outgoing.push(refusal);
        }
        self.pass_on_outputs();
    }

    fn pass_on_outputs(&mut self) {
        for led in self.led.iter_mut() {
            if led.out.immediate.iter().any(|action| matches!(action, Action::Read(_))) {
                led.close_edits(&mut self.around);
            }
            for action in led.out.immediate.drain(..) {
                match action {
                    Action::Send(to, message) => self.outgoing.push((to, message)),
                    Action::Read(job) => {
                        let applied = self.around.applied.clone().expect("a session begins with news");
                        self.loads.push((led.pending.freeze(job.space.space_hash(), applied), job));
                    }
                    Action::Http(_)
                    | Action::ReportRollback(..)
                    | Action::ReachEra(..)
                    | Action::Keep(_)
                    | Action::Propose(_) => {
                        unreachable!("these wait for their commit")
                    }
                }
            }
            let first = led.route.range.first;
            self.reports.extend(led.out.read_errors.drain(..).map(|error| Report::ReadError(first, error)));
        }
    }

    /// Gives each shard the answers to its deliveries, and puts the calls that carry them at its output gate.
    fn attend_to_courier(&mut self) {
        let now = self.around.now.mono;
        for (delivery, acknowledgement) in self.courier.take_acknowledged(now) {
            let led = self.led.serving(delivery.source.space_hash()).expect("calls end with their session");
            led.rules.on_acknowledged(now, delivery, acknowledgement);
        }
        for (source, to, call) in self.courier.take_calls() {
            let led = self.led.serving(source).expect("calls end with their session");
            led.out.held.push(Action::Send(to, call));
            if to != self.config.node && !self.addressees.contains(&to) {
                self.addressees.push(to);
            }
        }
    }

    /// Fresh effects wait for the seal, so that all of a tick's share their calls.
    fn send_effects(&mut self, is_sealing: bool) {
        self.attend_to_courier();
        let now = self.around.now.mono;
        // They share the courier's room.
        for led in self.led.in_turn().filter(|led| is_sealing || led.rules.has_backlog_of_effects(now)) {
            led.run(&mut self.around, |rules, context| {
                rules.send_backlog(context, &mut self.courier);
                if is_sealing {
                    rules.dispatch(context, &mut self.courier);
                }
            });
        }
        self.attend_to_courier();
    }

    /// When it next hands something in, if it has something.
    pub(super) fn seals_at(&self) -> Option<Duration> {
        self.led.iter().any(|led| led.wants_tick(self.around.now.mono)).then_some(self.cadence.seals_at)
    }

    /// A round takes only so much new work, however many flushes it has.
    pub(super) fn end_round(&mut self, at: Duration, is_done: bool) {
        let has_caught_up = is_done && self.loads.is_empty() && self.around.admission.is_empty();
        self.send_effects(self.cadence.is_time_to_seal(at, has_caught_up));
        self.close_edits();
        if self.cadence.end_round(at, self.seals_at().is_some(), has_caught_up) {
            let now = self.around.now.mono;
            let ready = self.led.iter_mut().filter(|led| led.wants_tick(now));
            ready.for_each(|led| led.propose(&mut self.around, false));
        }
        self.reports.extend(self.around.proposals.drain(..).map(Report::Proposal));
        self.is_behind = self.around.admission.end_round();
    }

    pub(super) fn admission(&mut self) -> &mut Admission {
        &mut self.around.admission
    }

    pub(super) fn look_ahead(&mut self) -> Outlook {
        let mut outlook = Outlook::default();
        for led in self.led.iter_mut() {
            led.run(&mut self.around, |rules, context| rules.look_ahead(context, &mut outlook));
        }
        outlook
    }

    pub(super) fn check_invariants(&mut self) {
        let ranges = Vec::from_iter(self.led.iter().map(|led| led.route.range));
        assert!(ranges.is_sorted_by(|low, high| low.last < high.first), "no space has two leaders here");
        for led in self.led.iter_mut() {
            led.check_invariants(self.around.applied.as_deref().expect("a session begins with news"));
        }
    }

    /// How long the next round may wait for an input, up to `longest`.
    pub(super) fn patience(&self, at: Duration, longest: Duration) -> Duration {
        if self.is_behind {
            return Duration::ZERO;
        }
        let (now, longest) = (self.around.now, longest.min(self.around.executors.rest(self.around.now.mono)));
        let is_free = |led: &LedShard| {
            !led.has_unsealed() && !led.rules.has_deadline_within(now, longest.as_millis() as Millis)
        };
        let calls_can_wait =
            self.courier.next_tick().is_none_or(|at| at > now.mono + longest.as_millis() as Millis);
        let is_settled = self.lobby.is_idle() && self.heirlooms.is_empty();
        let rest = if is_settled
            && self.around.admission.is_empty()
            && calls_can_wait
            && self.led.iter().all(is_free)
        {
            longest.max(TICK)
        } else {
            TICK
        };
        self.seals_at().map_or(rest, |due| rest.min(due.saturating_sub(at)))
    }
}
