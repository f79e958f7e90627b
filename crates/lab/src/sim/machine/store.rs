//! A simulated store's threads beside its lanes, which wait for its disk or for the outside server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewell_control::Activity;
use tidewell_gateway::Backend;
use tidewell_model::cluster::MapChange;
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::SharedView;
use tidewell_model::{Message, Millis, NodeId};
use tidewell_node::cores::delegation::{News, Report};
use tidewell_node::cores::leaders::Load;
use tidewell_node::cores::store_host::{Config, StoreHost};
use tidewell_node::cores::store_work::Work;
use tidewell_node::cores::succession::Warmup;
use tidewell_node::cores::tick::{Spent, TickSizer};
use tidewell_node::cores::vitals::Vitals;
use tidewell_replica::memory::{MemoryEngine, MemorySnapshot};
use tidewell_replica::{SnapshotJob, WriteError};
use tidewell_store::Pins;

use super::attempts::Attempts;
use super::copies::Copies;
use super::copying::Copying;
use super::disk::Disk;
use super::port::Port;
use super::replies::stint;
use super::runner::SeededRunner;

const READINGS_INTERVAL: Millis = 200;
pub const RETENTION: Millis = 24 * 3_600_000;

enum Operation {
    SyncLog(u64, Duration),
    /// Makes durable what was written meanwhile too, unless the engine did its work at the start.
    FlushEngine {
        is_done: bool,
    },
    Read(SharedView, Box<ReadJob>),
    Snapshot(SnapshotJob),
    Warmup(MemorySnapshot, Warmup),
    Send(NodeId, Box<Message>),
}

type LaneNews = Vec<(usize, News<MemorySnapshot>)>;

pub struct SimStore {
    port: Arc<Port>,
    disk: Disk,
    host: StoreHost<MemoryEngine>,
    /// By the time at which it is done, then in the order begun.
    under_way: BTreeMap<(Millis, u64), Operation>,
    begun: u64,
    attempts: Attempts,
    pins: Pins,
    last_sync_at: Millis,
    copying: Copying,
    period: TickSizer,
    /// What its syncs are taken to have cost.
    spent: Duration,
    /// `None` until there is a map.
    readings_at: Option<Millis>,
}

impl SimStore {
    pub fn open(port: &Arc<Port>, disk: &Disk) -> Self {
        let knobs = &port.world.knobs;
        let config = Config {
            replica: tidewell_replica::Config {
                flush_bytes: knobs.flush_bytes,
                chunk_bytes: knobs.chunk_bytes,
                pending_bytes: knobs.pending_bytes,
                snapshot_bytes_per_s: knobs.snapshot_bytes_per_s,
                quiet_ms: knobs.quiet_after,
                demote_ms: knobs.demote_after,
                marker: port.hardware.marker.lock().clone(),
                ..tidewell_replica::Config::new(port.me, port.boot, port.world.rng().random())
            },
            lanes: knobs.lanes,
            placement: knobs.placement,
            keyring: tidewell_store::Keyring::new(b"secret", None),
        };
        let host = StoreHost::open(
            config,
            Arc::new(disk.log.clone()),
            disk.engine.clone(),
            Duration::from_millis(port.now().mono),
        );
        let host = host.expect("the simulated disk opens");
        let (port, disk) = (port.clone(), disk.clone());
        Self {
            attempts: Attempts::new(port.world.clone()),
            pins: Pins::new(port.me),
            port,
            disk,
            host,
            under_way: BTreeMap::new(),
            begun: 0,
            last_sync_at: 0,
            copying: Copying::default(),
            period: TickSizer::new(1),
            spent: Duration::ZERO,
            readings_at: None,
        }
    }

    fn begin(&mut self, done_at: Millis, work: Operation) {
        self.begun += 1;
        self.under_way.insert((done_at, self.begun), work);
    }

    /// When the disk is done with work that takes up to `most` while it is healthy.
    fn disk_time(&self, most: Millis) -> Millis {
        self.port.world.within(most) + self.port.conditions().disk_delay
    }

    fn finish(&mut self, work: Operation) -> Result<(), WriteError> {
        match work {
            Operation::SyncLog(..) if self.port.conditions().log_is_full => {
                return Err(WriteError("injected".into()));
            }
            Operation::SyncLog(token, took) => {
                self.disk.log.sync(token);
                self.host.on_synced(token, took);
            }
            Operation::FlushEngine { is_done } => {
                if !is_done {
                    self.disk.engine.flush();
                }
                self.host.replicas().engine_flushed();
            }
            Operation::Read(snapshot, job) => {
                let hash = job.hash();
                let mut served = match &job.request {
                    Request::Pinned(read) => self.pins.serve(&job, read, snapshot, self.port.now()),
                    _ => tidewell_store::serve(*job, &*snapshot, self.port.now()),
                };
                if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = &mut served.message
                    && self.port.world.knobs.stints_loads
                {
                    stint(reply, &mut *self.port.world.rng());
                }
                served
                    .read_error
                    .into_iter()
                    .for_each(|error| self.host.on_report(Report::ReadError(hash, error)));
                let send_at = self.port.world.elapsed() + served.delay;
                self.begin(send_at, Operation::Send(served.to, served.message.into()));
            }
            Operation::Snapshot(job) => {
                job.run().into_iter().for_each(|read| self.host.replicas().chunk_read(read))
            }
            Operation::Warmup(snapshot, warmup) => {
                warmup.run(&snapshot, Some(&mut SeededRunner::new(self.port.world.clone())));
                self.host.on_warmed(warmup.shard);
            }
            Operation::Send(to, message) => self.port.send(to, *message),
        }
        Ok(())
    }

    fn start(&mut self, work: Work<MemorySnapshot>) {
        let world = self.port.world.clone();
        work.messages.into_iter().for_each(|(to, message)| self.port.send(to, message));
        for batch in work.log {
            self.last_sync_at = self.last_sync_at.max(1 + self.disk_time(world.knobs.max_sync_delay));
            if let Some(hosts) = &mut world.network().hosts {
                self.last_sync_at = self.last_sync_at.max(hosts.sync(world.elapsed(), self.port.me));
            }
            // The first millisecond is only the grain of the clock.
            let took = Duration::from_millis(self.last_sync_at.saturating_sub(world.elapsed() + 1));
            self.begin(self.last_sync_at, Operation::SyncLog(batch.token, took));
            self.disk.log.write(batch);
            self.spent += world.knobs.sync_cost;
        }
        // A real engine also flushes when nobody asks.
        let flushes_now = world.rng().random_ratio(1, if work.flush_engine { 2 } else { 2_000 });
        if flushes_now {
            self.disk.engine.flush();
        }
        let imported_at = self.copying.charge(&self.port, self.disk.engine.take_chunks_imported());
        if work.flush_engine {
            let done_at = 1 + self.disk_time(10 * world.knobs.max_sync_delay).max(imported_at);
            self.begin(done_at, Operation::FlushEngine { is_done: flushes_now });
        }
        for job in work.snapshot_jobs {
            let done_at = self.copying.charge(&self.port, 1).max(self.disk_time(world.knobs.max_sync_delay));
            self.begin(done_at, Operation::Snapshot(job));
        }
        for (snapshot, warmup) in work.warmups {
            self.begin(self.disk_time(20 * world.knobs.max_read_delay), Operation::Warmup(snapshot, warmup));
        }
        work.requests.into_iter().for_each(|order| self.attempts.carry_out(order));
        work.notes.iter().for_each(|notes| world.network().audit.read_notes(notes));
        for (snapshot, jobs) in work.reads {
            let snapshot = Arc::new(snapshot);
            jobs.into_iter().for_each(|job| self.read(snapshot.clone(), job));
        }
    }

    fn read(&mut self, view: SharedView, job: ReadJob) {
        self.begin(self.disk_time(self.port.world.knobs.max_read_delay), Operation::Read(view, job.into()));
    }

    fn publish_readings(&mut self) {
        let hardware = &self.port.hardware;
        *hardware.readings.lock() = Some(self.host.readings());
        let replicas = self.host.replicas();
        *hardware.copies.lock() =
            Some(Copies { node: self.port.me, groups: replicas.status(), rows: replicas.snapshot() });
    }

    fn set_time(&mut self) {
        let now = Duration::from_millis(self.port.now().mono);
        let clocks = self.port.reading().for_copies(self.port.time.lock().verdict());
        self.host.replicas().set_clocks(clocks, self.port.time.lock().referees());
        let in_all = self.spent + now.mul_f32(self.port.world.knobs.executor_busy);
        self.host.set_time(now, self.period.at(now, Spent { on_ticks: self.spent, in_all }));
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.readings_at.get_or_insert(0);
        self.host.on_map(change);
    }

    pub fn receive(&mut self, from: NodeId, message: Message) {
        self.set_time();
        self.host.receive(from, message);
    }

    pub fn on_absent(&mut self, node: NodeId) {
        self.host.replicas().on_absent(node);
    }

    pub fn take_from_lane(&mut self, reports: Vec<Report>, loads: Vec<Load<MemorySnapshot>>) {
        reports.into_iter().for_each(|report| self.host.on_report(report));
        loads.into_iter().for_each(|(space, job)| self.read(Arc::new(space), job));
    }

    /// Returns when it next wants to work, at the latest, and its news for the lanes.
    pub fn work(&mut self, has_stuck_lane: bool) -> Result<(Millis, LaneNews), WriteError> {
        let now = self.port.world.elapsed();
        self.set_time();
        self.host.replicas().set_stalled(has_stuck_lane);
        self.disk.engine.clog(self.port.conditions().engine_is_clogged);
        while let Some(first) = self.under_way.first_entry().filter(|first| first.key().0 <= now) {
            let work = first.remove();
            self.finish(work)?;
        }
        self.attempts.take_news().into_iter().for_each(|news| self.host.on_http(news.into()));
        self.host.replicas().ousted().map_or(Ok(()), |reason| Err(WriteError(reason.to_string())))?;
        let mut work = self.host.flush()?;
        self.host.check_invariants();
        let patience = self.host.patience(Duration::from_millis(self.port.now().mono));
        let (tick_at, news) = (now + (patience.as_millis() as Millis).max(1), std::mem::take(&mut work.news));
        self.start(work);
        let tick_at = self.attempts.next_at().map_or(tick_at, |at| at.min(tick_at));
        if self.readings_at.is_some_and(|at| at <= now) {
            self.readings_at = Some(now + READINGS_INTERVAL);
            self.host.set_room(self.port.conditions().is_nearly_full.then_some(0));
            self.publish_readings();
        }
        Ok((
            self.under_way.first_key_value().map_or(tick_at, |(&(done_at, _), _)| done_at.min(tick_at)),
            news,
        ))
    }

    pub fn begin_stopping(&mut self) {
        self.host.begin_stopping();
    }

    pub fn note_vitals(&mut self, lanes: &[Vitals]) {
        self.host.note_vitals(0, lanes, 0.0);
    }

    pub fn has_let_go(&self) -> bool {
        self.host.has_let_go()
    }

    pub fn activity(&self) -> Activity {
        let readings = self.port.hardware.readings.lock();
        readings.as_ref().map(|readings| readings.activity.clone()).unwrap_or_default()
    }
}
