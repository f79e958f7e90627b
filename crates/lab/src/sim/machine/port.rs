//! What a simulated process has in place of sockets and clocks.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use tidewell_gateway::{Backend, CompileError, Fetched};
use tidewell_model::cluster::{Answer, ClusterId, NodeInfo, Question};
use tidewell_model::program::Code;
use tidewell_model::{ApiError, BootId, ErrorCode, HashMap, Message, Millis, Name, NodeId, Now};
use tidewell_node::cores::time::{Comparison, Note, Reading};
use tokio::sync::oneshot;

use super::hardware::{Conditions, Hardware};
use super::runner;
use crate::sim::world::World;

/// The wall clock's reading when a run begins.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

const BUSY_WINDOW: Millis = 2_000;

pub type Asker = oneshot::Sender<Result<Answer, ApiError>>;

/// A process's way to the world.
pub struct Port {
    pub world: Arc<World>,
    pub hardware: Arc<Hardware>,
    pub me: NodeId,
    pub boot: BootId,
    started: Millis,
    /// The speed of the clock that timeouts go by.
    pace_percent: u64,
    /// When the host's work was last read, how much it was, and the busy share up to then.
    gauge: Mutex<(Millis, Millis, f32)>,
    pub time: Mutex<Comparison>,
    pub names: Mutex<HashMap<NodeId, Name>>,
    pub settings: Mutex<Arc<tidewell_model::settings::Settings>>,
    pub questions: Mutex<Vec<(Question, Asker)>>,
}

impl Port {
    pub fn new(
        world: &Arc<World>,
        hardware: &Arc<Hardware>,
        info: &NodeInfo,
        note: Option<Note>,
    ) -> Arc<Self> {
        let (me, boot, conditions) = (info.id(), world.rng().random(), *hardware.conditions.lock());
        let started = conditions.awake(world.elapsed());
        let reading = conditions.reading(world.elapsed(), boot, started);
        let mut time = Comparison::new(info.clone(), reading);
        note.into_iter().for_each(|note| time.recall(note, reading, started - conditions.booted_at));
        let time = Mutex::new(time);
        let drift = world.knobs.max_drift_percent;
        let pace_percent = world.rng().random_range(100 - drift..=100 + drift);
        let (world, hardware) = (world.clone(), hardware.clone());
        let (gauge, names, settings, questions) = Default::default();
        Arc::new(Self {
            world,
            hardware,
            me,
            boot,
            started,
            pace_percent,
            gauge,
            time,
            names,
            settings,
            questions,
        })
    }

    fn awake(&self) -> Millis {
        self.conditions().awake(self.world.elapsed())
    }

    pub fn uptime(&self) -> Millis {
        self.awake() - self.conditions().booted_at
    }

    pub fn reading(&self) -> Reading {
        self.conditions().reading(self.world.elapsed(), self.boot, self.started)
    }

    fn is_weak(&self) -> bool {
        self.conditions().is_starved || self.world.knobs.has_weak_machines && self.boot.is_multiple_of(3)
    }

    /// How long its threads say that their rounds take.
    pub fn delay(&self) -> Millis {
        let backlog =
            self.world.network().hosts.as_ref().map(|it| it.core(self.me).backlog(self.world.elapsed()));
        backlog.unwrap_or(0) + if self.is_weak() { 100 } else { 0 }
    }

    /// The share of the time in which its lanes work or wait for a core. `None` where it is not simulated.
    pub fn busy(&self) -> Option<f32> {
        if self.world.knobs.has_weak_machines {
            return Some(if self.is_weak() { 0.95 } else { 0.1 });
        }
        // In a queue with random arrivals, something waits for the square of the busy share.
        self.crowding().map(|busy| (busy + busy * busy) / 2.0)
    }

    /// The share of the time in which its host's core is busy. Only a fleet has hosts.
    pub fn crowding(&self) -> Option<f32> {
        let (now, core) = (self.world.elapsed(), self.world.network().hosts.as_ref()?.core(self.me));
        let (at, worked, share) = &mut *self.gauge.lock();
        if now >= *at + BUSY_WINDOW {
            let busy = 1_000 * (core.worked(now) - *worked) / (now - *at);
            (*at, *worked, *share) = (now, core.worked(now), busy as f32 / 1e3);
        }
        Some(*share)
    }

    pub fn conditions(&self) -> Conditions {
        *self.hardware.conditions.lock()
    }
}

impl Backend for Port {
    /// A process that has run into a trap sends nothing more in that round.
    fn send(&self, to: NodeId, message: Message) {
        if self.conditions().paused {
            return;
        }
        if self.world.springs_trap(self.me, |trap| trap.springs_on_message(&message)) {
            self.hardware.set_paused(true);
        }
        self.world.send(self.me, to, message);
    }

    fn now(&self) -> Now {
        let mono = (self.awake() - self.started) * self.pace_percent / 100 + self.conditions().aged;
        Now { mono, ..self.reading().judged_by(self.time.lock().verdict()) }
    }

    fn settings(&self) -> Arc<tidewell_model::settings::Settings> {
        self.settings.lock().clone()
    }

    fn id_for_tokens(&self) -> Option<ClusterId> {
        self.world.provider.get().map(|_| ClusterId::default())
    }

    fn fetch(&self, url: hyper::Uri) -> BoxFuture<'_, Result<Fetched, String>> {
        let body = self.world.provider.get().map(|it| it.document(url.path()).to_string().into());
        Box::pin(async { Ok(Fetched::Document { body: body.ok_or("there is no provider")?, date: None }) })
    }

    fn name_of(&self, node: NodeId) -> Option<Name> {
        self.names.lock().get(&node).cloned()
    }

    fn url_of_other(&self, _: NodeId) -> Option<tidewell_model::Text> {
        None
    }

    fn ask_cluster(&self, question: Question) -> BoxFuture<'_, Result<Answer, ApiError>> {
        let (asker, answer) = oneshot::channel();
        self.questions.lock().push((question, asker));
        let unanswered = |_| ApiError::new(ErrorCode::Unavailable, "a later question took its place");
        Box::pin(async move { answer.await.map_err(unanswered)? })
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
