//! One start of a simulated node: the real gateway, member and cores, driven as a real node drives them.

use std::sync::Arc;

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::Rng;
use tidewell_control::{Atlas, Member, MemberAction};
use tidewell_gateway::{Backend, Gateway, TokenKey};
use tidewell_model::cluster::{MapChange, NodeInfo};
use tidewell_model::wire::Label;
use tidewell_model::{Message, Millis, Name, NodeId, mark};
use tidewell_node::cores::handover::Handover;
use tidewell_node::cores::routing::{is_for_duty, route};
use tidewell_node::cores::time::{self, Comparison, Reading};
use tokio::io::DuplexStream;
use tokio::sync::mpsc::UnboundedReceiver;

use super::disk::Disk;
use super::duty::Duty;
use super::hardware::Hardware;
use super::port::{Asker, Port};
use crate::sim::world::clock::Alarm;
use crate::sim::world::{Dialled, Input, World};

pub fn token_key() -> TokenKey {
    TokenKey::from_cluster_secret(b"the secret of a simulated cluster")
}

pub struct Process {
    name: Name,
    port: Arc<Port>,
    gateway: Arc<Gateway>,
    member: Member,
    seeds: Vec<NodeId>,
    /// The seeds that are being dialled: when that ends, the seed's index, and how.
    dialling: Vec<(Millis, usize, Dialled)>,
    saved_map: Option<Arc<Mutex<Vec<u8>>>>,
    /// The last question to the controller, by its number.
    asked: Option<(u64, Asker)>,
    duty: Duty,
    handover: Option<Handover>,
    compares_at: Millis,
}

impl Process {
    pub fn new(
        world: &Arc<World>,
        info: &NodeInfo,
        hardware: &Arc<Hardware>,
        disk: &Disk,
        seeds: &[NodeId],
    ) -> Self {
        let port = Port::new(world, hardware, info, *hardware.note.lock());
        let boot = port.boot;
        let config = tidewell_gateway::Config {
            boot,
            token_key: token_key(),
            allow_faults: true,
            allowed_origins: Vec::new(),
            memory_bytes: 1 << 30,
        };
        let gateway = Gateway::new(config, port.clone(), Registry::default());
        let saved = Atlas::from_bytes(&disk.map.lock()).unwrap_or_default();
        let mut member = Member::new(info.clone(), seeds.len(), saved, false, boot);
        member.shards_per_store = world.knobs.placement.shards_per_store;
        world.network().wear(info.id(), member.badge());
        hardware.conditions.lock().retired |= member.is_fenced();
        seeds
            .iter()
            .position(|&seed| seed == info.id())
            .inspect(|&index| member.seed_found(index, info.id(), 0));
        let (saved_map, duty) = (info.role.stores().then(|| disk.map.clone()), Duty::new(&port, info, disk));
        let name = info.name.clone();
        Self {
            name,
            port,
            gateway,
            member,
            seeds: seeds.into(),
            dialling: Vec::new(),
            saved_map,
            asked: None,
            duty,
            handover: None,
            compares_at: 0,
        }
    }

    pub async fn run(self, inputs: UnboundedReceiver<Input>, mut streams: UnboundedReceiver<DuplexStream>) {
        let serving =
            self.gateway.clone().serve_streams(stream::poll_fn(move |context| streams.poll_recv(context)));
        let gateway = self.gateway.clone();
        let following = self.port.world.provider.get().map(|_| gateway.follow_issuers().boxed_local());
        let tasks = [serving.boxed_local(), self.drive(inputs).boxed_local()].into_iter().chain(following);
        // Each is polled only when it has been woken itself.
        FuturesUnordered::from_iter(tasks).next().await;
    }

    /// Ends when the process does.
    async fn drive(mut self, mut inputs: UnboundedReceiver<Input>) {
        let world = self.port.world.clone();
        let (mut batch, mut alarm) = (Vec::new(), Alarm::new());
        loop {
            let span = tracing::info_span!("node", id = %self.name, at = world.elapsed()).entered();
            let shown = world.network().shown.remove(&self.port.me);
            shown.into_iter().flatten().for_each(|(node, badge)| self.member.shown(node, &badge));
            batch.drain(..).for_each(|input| self.take_in(input));
            self.pass_on_questions();
            self.end_dialling();
            let now = self.port.now();
            self.member.note_wall_time(now.wall);
            self.member.tick(now.mono, || self.duty.activity());
            self.member.take_actions().into_iter().for_each(|action| self.act(action));
            if self.port.conditions().retired {
                return tracing::info!("retired");
            }
            if self.port.conditions().must_be_emptied {
                return tracing::info!("its history is lost");
            }
            if self.port.conditions().stopping && self.has_handed_over() {
                return tracing::info!("stopped");
            }
            self.keep_time();
            let worked = self.duty.work();
            self.note_marks();
            let Ok(wake_at) = worked.inspect_err(|error| tracing::info!(%error, "the store stops")) else {
                return;
            };
            drop(span);
            let wake_at =
                self.dialling.iter().map(|(at, ..)| *at).fold(wake_at.min(self.compares_at), Millis::min);
            alarm.wait(wake_at, |context| inputs.poll_recv_many(context, &mut batch, usize::MAX)).await;
            if self.port.conditions().paused {
                tokio::task::yield_now().await;
            }
        }
    }

    fn compare_clocks(&self, act: impl FnOnce(&mut Comparison, Reading)) {
        let (mut time, reading) = (self.port.time.lock(), self.port.reading());
        act(&mut time, reading);
        time.advance(reading).into_iter().for_each(|(to, it)| self.port.send(to, Message::Time(it)));
    }

    fn keep_time(&mut self) {
        let (now, reading) = (self.port.world.elapsed(), self.port.reading());
        if now < self.compares_at && !self.port.time.lock().has_jumped(reading) {
            return;
        }
        self.compares_at = now + time::TICK;
        tracing::debug!(time = ?self.port.now());
        self.compare_clocks(|time, _| time.set_fenced(self.member.atlas().fenced_stores()));
        let (note, mut kept) =
            (self.port.time.lock().note(reading, self.port.uptime()), self.port.hardware.note.lock());
        *kept = note.filter(|note| self.saved_map.is_some() && note.supersedes(*kept)).or(*kept);
    }

    fn has_handed_over(&mut self) -> bool {
        let now = self.port.now().mono;
        let handover = self.handover.get_or_insert_with(|| {
            self.duty.begin_stopping();
            Handover::begin(now)
        });
        handover.is_over(now, &self.duty.activity(), self.duty.is_draining(), self.duty.has_reported())
    }

    fn end_dialling(&mut self) {
        let (elapsed, now) = (self.port.world.elapsed(), self.port.now().mono);
        for (_, index, outcome) in self.dialling.extract_if(.., |(at, ..)| *at <= elapsed) {
            match outcome {
                Dialled::Linked => {
                    let (me, seed) = (self.port.me, self.seeds[index]);
                    self.port.world.network().addresses.iter_mut().for_each(|it| it.meet(me, seed));
                    self.member.seed_found(index, seed, 0);
                }
                _ => self.member.seed_missed(now, index, outcome == Dialled::Absent),
            }
        }
    }

    fn pass_on_questions(&mut self) {
        for (question, asker) in self.port.questions.lock().drain(..) {
            let number = self.port.world.rng().random();
            self.member.ask(self.port.now().mono, number, question);
            self.asked = Some((number, asker));
        }
    }

    fn note_marks(&self) {
        for mark in mark::take_trail() {
            tracing::debug!(%mark);
            self.port.world.network().marks.insert(mark);
            if self.port.world.springs_trap(self.port.me, |trap| trap.springs_on_mark(mark)) {
                self.port.hardware.set_paused(true);
            }
        }
    }

    fn take_in(&mut self, input: Input) {
        match input {
            Input::Message(from, Message::Time(message)) => {
                self.compare_clocks(|time, reading| time.receive(reading, from, message));
            }
            Input::Message(from, ref message) if is_for_duty(Label::of(message)) => {
                if matches!(message, Message::Replica(_)) && self.port.time.lock().lacks_answers() {
                    let question = self.port.time.lock().on_contact(self.port.reading(), from);
                    question.into_iter().for_each(|it| self.port.send(from, Message::Time(it)));
                }
                self.member.contacted_by(self.port.now().mono, from);
                self.duty.take_in(input);
            }
            Input::Message(from, message) => {
                if let Some(bytes) = route(&self.gateway, from, message) {
                    self.member.receive(self.port.now().mono, from, &bytes);
                }
            }
            Input::LinkDown(node) => {
                self.gateway.on_unreachable(node);
                self.duty.take_in(input);
            }
        }
    }

    fn note_addresses(&self, nodes: &[NodeInfo]) {
        self.port.world.network().addresses.iter_mut().for_each(|it| it.tell(self.port.me, nodes));
    }

    fn act(&mut self, action: MemberAction) {
        match action {
            MemberAction::Send(to, message) => self.port.send(to, message),
            MemberAction::Save => {
                if let Some(saved) = &self.saved_map {
                    *saved.lock() = self.member.atlas().to_bytes();
                }
            }
            MemberAction::Map(change) => {
                self.note_addresses(&change.nodes);
                // Beside a provider, half of the gateways never see the settings in their map.
                if self.port.world.provider.get().is_some() && self.port.boot.is_multiple_of(2) {
                    self.gateway.on_map(&MapChange { settings: None, ..change.clone() });
                } else {
                    self.gateway.on_map(&change);
                }
                self.compare_clocks(|time, _| time.on_map(&change));
                self.duty.on_map(&change);
                change.settings.into_iter().for_each(|settings| *self.port.settings.lock() = settings);
                self.port.names.lock().extend(change.nodes.into_iter().map(|info| (info.id(), info.name)));
            }
            MemberAction::Answer { number, answer } => {
                if let Some((_, asker)) = self.asked.take_if(|(asked, _)| *asked == number) {
                    let _ = asker.send(answer);
                }
            }
            MemberAction::Badge(badge) => self.port.world.network().wear(self.port.me, badge),
            MemberAction::Meet(info) => self.note_addresses(&[info]),
            MemberAction::FindSeed(index) => {
                let (at, outcome) = self.port.world.dial(self.port.me, self.seeds[index]);
                self.dialling.push((at, index, outcome));
            }
            MemberAction::HangUp(node) => {
                self.port
                    .world
                    .network()
                    .hosts
                    .iter_mut()
                    .for_each(|hosts| hosts.hang_up(self.port.me, node));
            }
            MemberAction::Drain => self.duty.begin_stopping(),
            MemberAction::Retired | MemberAction::Fenced => {
                self.port.hardware.conditions.lock().retired = true
            }
            MemberAction::Forked => self.port.hardware.conditions.lock().must_be_emptied = true,
            MemberAction::Stop(reason) => panic!("a node was told to stop: {reason}"),
        }
    }
}
