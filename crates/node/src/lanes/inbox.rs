//! What the rest of a node tells its lanes, and learns from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewell_executor::Stats;
use tidewell_model::cluster::MapChange;
use tidewell_model::feed::Beat;
use tidewell_model::{BootId, Message, NodeId};
use tidewell_replica::disk::DiskSnapshot;

use crate::clock::Clock;
use crate::cores::delegation::News;
use crate::cores::lane::{LaneInput, is_urgent};
use crate::cores::vitals::{Vitals, Watchdog};
use crate::mailbox::{InboxMemory, Mailbox, Urgency};
use crate::switchboard::Mail;

#[expect(clippy::large_enum_variant, reason = "a box would be freed on another core")]
pub(super) enum Input {
    Mail(NodeId, Mail),
    Other(Box<LaneInput<DiskSnapshot>>),
    News(News<DiskSnapshot>),
}

pub(super) struct Thread {
    pub inbox: Mailbox<Input>,
    pub readings: Mutex<(Vitals, Stats)>,
    /// It is stopping, and the stores have all its usage.
    pub has_reported: AtomicBool,
    /// All lanes read it in each round, so it keeps away from what changes often.
    pub lacks_a_core_until: Box<AtomicU64>,
}

pub(crate) struct Lanes {
    boot: BootId,
    pub(super) clock: Clock,
    pub(super) threads: Vec<Thread>,
    watchdog: Mutex<Watchdog>,
    stopping: AtomicBool,
}

impl Lanes {
    pub fn new(boot: BootId, clock: Clock, count: usize, memory: &InboxMemory) -> Arc<Self> {
        let thread = || Thread {
            inbox: Mailbox::sharing(memory.clone()),
            readings: Mutex::default(),
            has_reported: false.into(),
            lacks_a_core_until: Box::default(),
        };
        let threads = std::iter::repeat_with(thread).take(count).collect();
        Arc::new(Self { boot, clock, threads, watchdog: Mutex::default(), stopping: false.into() })
    }

    pub fn count(&self) -> usize {
        self.threads.len()
    }

    pub fn deliver(
        &self,
        lane: usize,
        from: NodeId,
        mail: impl IntoIterator<Item = Mail> + AsRef<[Mail]>,
        bytes: usize,
    ) -> bool {
        let is_urgent =
            mail.as_ref().iter().any(|mail| matches!(mail, Mail::Open(message) if is_urgent(message)));
        let inputs = mail.into_iter().map(|mail| Input::Mail(from, mail));
        self.threads[lane].inbox.offer(
            inputs,
            bytes,
            if is_urgent { Urgency::Now } else { Urgency::UnlessResting },
        )
    }

    pub fn tell(&self, lane: usize, news: News<DiskSnapshot>) {
        let urgency = Urgency::now_if(news.is_urgent());
        self.threads[lane].inbox.put_all([Input::News(news)], urgency);
    }

    pub fn wake(&self) {
        self.threads.iter().for_each(|thread| thread.inbox.put_all([], Urgency::Now));
    }

    pub fn on_beat(&self, from: NodeId, beat: Beat) {
        for thread in &self.threads {
            thread.inbox.offer([Input::Mail(from, Mail::Open(Message::Beat(beat)))], 0, Urgency::Later);
        }
    }

    pub fn on_map(&self, change: &Arc<MapChange>) {
        let input = || Input::Other(LaneInput::Map(change.clone()).into());
        self.threads.iter().for_each(|thread| thread.inbox.put(input()));
    }

    pub fn on_unreachable(&self, node: NodeId) {
        self.offer_all(|| LaneInput::Unreachable(node));
    }

    pub fn on_clogged(&self, node: NodeId) {
        self.offer_all(|| LaneInput::Clogged(node));
    }

    pub fn on_absent(&self, node: NodeId) {
        self.offer_all(|| LaneInput::Absent(node));
    }

    fn offer_all(&self, input: impl Fn() -> LaneInput<DiskSnapshot>) {
        self.threads
            .iter()
            .for_each(|it| _ = it.inbox.offer([Input::Other(input().into())], 0, Urgency::Now));
    }

    /// The answer to a store's probe.
    pub fn beat(&self) -> Beat {
        self.watchdog.lock().beat(self.clock.now().mono, self.boot, &self.vitals(), self.is_stopping())
    }

    /// Asks the stores to move this node's leases.
    pub fn begin_stopping(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    /// Whether each lane has found all its usage reported since the last call.
    pub fn have_reported(&self) -> bool {
        let behind = self.threads.iter().filter(|it| !it.has_reported.swap(false, Ordering::Relaxed)).count();
        self.wake();
        behind == 0
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub fn stats(&self) -> Vec<Stats> {
        self.threads.iter().map(|thread| thread.readings.lock().1).collect()
    }

    pub fn is_stuck(&self) -> bool {
        self.watchdog.lock().is_stuck(self.clock.now().mono, &self.vitals())
    }

    pub fn vitals(&self) -> Vec<Vitals> {
        self.threads.iter().map(|thread| thread.readings.lock().0).collect()
    }
}
