//! One start of a simulated node: the real gateway, member and cores, driven as a real node drives them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_util::future::{BoxFuture, join};
use futures_util::stream;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::Rng;
use tidewell_control::{Activity, Atlas, Member, MemberAction};
use tidewell_gateway::{Backend, CompileError, FIRST_LANE, Gateway, TokenKey};
use tidewell_model::cluster::{ClusterMap, ClusterMessage, ClusterStatus, NodeInfo, Role};
use tidewell_model::program::Code;
use tidewell_model::time::TICK;
use tidewell_model::{ApiError, BootId, ErrorCode, Message, Millis, NodeId, Now};
use tokio::io::DuplexStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::timeout_at;

use super::executor::SimExecutor;
use super::machine::Hardware;
use super::runner;
use super::store::{Disk, SimStore};
use super::world::{Input, World};

/// The wall clock's reading when a run begins.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

pub fn token_key() -> TokenKey {
    TokenKey::from_cluster_secret(b"the secret of a simulated cluster")
}

/// The part of a process that does its role's job.
pub trait Duty {
    fn set_map(&mut self, map: &Arc<ClusterMap>);
    fn take_in(&mut self, input: Input);
    /// Works on what has been taken in, and says when it next wants to, at the latest.
    fn work(&mut self) -> Millis;
    fn activity(&self) -> Activity;
}

/// A process's way to the world.
pub struct Port {
    pub world: Arc<World>,
    pub hardware: Arc<Hardware>,
    pub me: NodeId,
    pub boot: BootId,
    started: Millis,
    map: Mutex<Arc<ClusterMap>>,
}

impl Backend for Port {
    fn send(&self, to: NodeId, message: Message) {
        self.world.send(self.me, to, message);
    }

    fn now(&self) -> Now {
        let (elapsed, error) = (self.world.elapsed(), self.hardware.clock_error_ms.load(Ordering::Relaxed));
        Now { mono: elapsed - self.started, wall: (EPOCH_MS + elapsed).saturating_add_signed(error) }
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.map.lock().clone()
    }

    fn cluster_status(&self) -> BoxFuture<'_, Result<ClusterStatus, ApiError>> {
        Box::pin(async {
            Err(ApiError::new(ErrorCode::Unavailable, "the simulator looks at the nodes directly"))
        })
    }

    fn readiness(&self) -> Result<(), String> {
        self.hardware.readings.lock().as_ref().map_or(Ok(()), |readings| readings.readiness())
    }

    fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn compile(&self, source: &str) -> Result<Code, CompileError> {
        Ok(runner::compile(source))
    }
}

pub struct Process {
    port: Arc<Port>,
    gateway: Arc<Gateway>,
    member: Member,
    saved_map: Option<Arc<Mutex<Atlas>>>,
    duty: Box<dyn Duty>,
}

impl Process {
    pub fn new(
        world: &Arc<World>,
        info: &NodeInfo,
        hardware: &Arc<Hardware>,
        disk: &Disk,
        seeds: &[NodeId],
    ) -> Self {
        let (me, boot, started) = (info.id(), world.rng().random(), world.elapsed());
        let (world, hardware) = (world.clone(), hardware.clone());
        let port = Arc::new(Port { world, hardware, me, boot, started, map: Mutex::default() });
        let config = tidewell_gateway::Config { boot, token_key: token_key(), allow_faults: true };
        let gateway = Gateway::new(config, port.clone(), Registry::default());
        let mut member = Member::new(info.clone(), seeds.len(), disk.map.lock().clone());
        seeds.iter().enumerate().for_each(|(index, &seed)| member.seed_found(index, seed));
        let (saved_map, duty): (_, Box<dyn Duty>) = match info.role {
            Role::Store => (Some(disk.map.clone()), Box::new(SimStore::open(&port, info, disk))),
            Role::Executor => (None, Box::new(SimExecutor::new(&port))),
        };
        Self { port, gateway, member, saved_map, duty }
    }

    pub async fn run(self, inputs: UnboundedReceiver<Input>, mut streams: UnboundedReceiver<DuplexStream>) {
        let serving =
            self.gateway.clone().serve_streams(stream::poll_fn(move |context| streams.poll_recv(context)));
        join(serving, self.drive(inputs)).await;
    }

    async fn drive(mut self, mut inputs: UnboundedReceiver<Input>) {
        let world = self.port.world.clone();
        let mut batch = Vec::new();
        loop {
            let _span = tracing::info_span!("node", id = ?self.port.me, at = world.elapsed()).entered();
            batch.drain(..).for_each(|input| self.take_in(input));
            self.member.tick(self.port.now().mono, || self.duty.activity());
            self.member.take_actions().into_iter().for_each(|action| self.act(action));
            let wake_at = self.duty.work().min(world.elapsed() + TICK.as_millis() as Millis);
            drop(_span);
            let _ = timeout_at(world.instant(wake_at), inputs.recv_many(&mut batch, usize::MAX)).await;
        }
    }

    fn take_in(&mut self, input: Input) {
        match input {
            Input::Message(_, Message::Reply { id, result }) if id.lane >= FIRST_LANE => {
                self.gateway.on_reply(id, result);
            }
            Input::Message(from, Message::Cluster(ClusterMessage::ToMember(bytes))) => {
                self.member.receive(self.port.now().mono, from, &bytes);
            }
            Input::LinkDown(node) => {
                self.gateway.on_unreachable(node);
                self.duty.take_in(input);
            }
            Input::Message(..) => self.duty.take_in(input),
        }
    }

    fn act(&mut self, action: MemberAction) {
        match action {
            MemberAction::Send(to, message) => self.port.send(to, message),
            MemberAction::Map => {
                if let Some(saved) = &self.saved_map {
                    *saved.lock() = self.member.atlas().clone();
                }
                let map = self.member.map();
                map.shards.values().for_each(|route| self.gateway.learn(route));
                self.duty.set_map(map);
                *self.port.map.lock() = map.clone();
            }
            MemberAction::Status { .. } => {}
            MemberAction::Stop(reason) => panic!("a node was told to stop: {reason}"),
        }
    }
}
