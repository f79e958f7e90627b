//! A simulated store's threads, which wait for its disk or for the outside server.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use tidewell_control::Activity;
use tidewell_gateway::Backend;
use tidewell_model::cluster::{MapChange, NodeInfo};
use tidewell_model::message::ReadJob;
use tidewell_model::request::Response;
use tidewell_model::time::TICK;
use tidewell_model::{Message, Millis, NodeId};
use tidewell_node::cores::store_host::{Config, StoreHost};
use tidewell_node::cores::store_work::Work;
use tidewell_replica::memory::{MemoryEngine, MemorySnapshot};
use tidewell_replica::{SnapshotJob, WriteError};
use tidewell_store::{HttpBody, HttpJob, HttpResult, HttpTicket};

use super::copies::Copies;
use super::disk::Disk;
use super::duty::Duty;
use super::port::Port;
use super::replies::stint;
use crate::sim::world::Input;

const READINGS_INTERVAL: Millis = 200;
pub const RETENTION: Millis = 24 * 3_600_000;

enum Operation {
    SyncLog(u64),
    /// Makes durable what was written meanwhile too, unless the engine did its work at the start.
    FlushEngine {
        is_done: bool,
    },
    Read(Arc<MemorySnapshot>, Box<ReadJob>),
    Snapshot(SnapshotJob),
    Send(NodeId, Box<Message>),
    Request(HttpTicket, HttpResult),
}

pub struct SimStore {
    port: Arc<Port>,
    disk: Disk,
    host: StoreHost<MemoryEngine>,
    /// By the time at which it is done, then in the order begun.
    under_way: BTreeMap<(Millis, u64), Operation>,
    begun: u64,
    last_sync_at: Millis,
    /// `None` until there is a map.
    readings_at: Option<Millis>,
}

impl SimStore {
    pub fn open(port: &Arc<Port>, info: &NodeInfo, disk: &Disk) -> Self {
        let knobs = &port.world.knobs;
        let keyring = tidewell_store::Keyring::new(b"secret", None);
        let config = Config {
            machine: info.machine.clone(),
            replica: tidewell_replica::Config {
                flush_bytes: knobs.flush_bytes,
                chunk_bytes: knobs.chunk_bytes,
                pending_bytes: knobs.pending_bytes,
                snapshot_bytes_per_s: knobs.snapshot_bytes_per_s,
                quiet_ms: knobs.quiet_after,
                demote_ms: knobs.demote_after,
                ..tidewell_replica::Config::new(port.me, port.boot, port.world.rng().random())
            },
            shard: tidewell_store::Config {
                wave_bytes: knobs.wave_bytes,
                trigger_bytes: knobs.trigger_bytes,
                space_bytes: port.conditions().space_bytes.unwrap_or(u64::MAX),
                ..tidewell_store::Config::new(port.me, RETENTION, knobs.shard_cache_bytes, keyring)
            },
            placement: knobs.placement,
        };
        let host = StoreHost::open(config, Arc::new(disk.log.clone()), disk.engine.clone(), port.now());
        let host = host.expect("the simulated disk opens");
        let (port, disk) = (port.clone(), disk.clone());
        Self { port, disk, host, under_way: BTreeMap::new(), begun: 0, last_sync_at: 0, readings_at: None }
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
            Operation::SyncLog(_) if self.port.conditions().log_is_full => {
                return Err(WriteError("injected".into()));
            }
            Operation::SyncLog(token) => {
                self.disk.log.sync(token);
                self.host.replicas().log_synced(token);
            }
            Operation::FlushEngine { is_done } => {
                if !is_done {
                    self.disk.engine.flush();
                }
                self.host.replicas().engine_flushed();
            }
            Operation::Read(snapshot, job) => {
                let hash = job.space.space_hash();
                let mut served = tidewell_store::serve(*job, &*snapshot, self.port.now());
                if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = &mut served.message
                    && self.port.world.knobs.stints_loads
                {
                    stint(reply, &mut *self.port.world.rng());
                }
                served.read_error.into_iter().for_each(|error| self.host.on_read_error(hash, &error));
                let send_at = self.port.world.elapsed() + served.delay;
                self.begin(send_at, Operation::Send(served.to, served.message.into()));
            }
            Operation::Snapshot(job) => {
                job.run().into_iter().for_each(|read| self.host.replicas().chunk_read(read))
            }
            Operation::Send(to, message) => self.port.send(to, *message),
            Operation::Request(ticket, result) => self.host.on_http(ticket, result),
        }
        Ok(())
    }

    fn start(&mut self, work: Work<MemorySnapshot>) {
        let world = self.port.world.clone();
        work.messages.into_iter().for_each(|(to, message)| self.port.send(to, message));
        for batch in work.log {
            self.last_sync_at = self.last_sync_at.max(1 + self.disk_time(world.knobs.max_sync_delay));
            self.begin(self.last_sync_at, Operation::SyncLog(batch.token));
            self.disk.log.write(batch);
        }
        // A real engine also flushes when nobody asks.
        let flushes_now = world.rng().random_ratio(1, if work.flush_engine { 2 } else { 2_000 });
        if flushes_now {
            self.disk.engine.flush();
        }
        if work.flush_engine {
            let done_at = 1 + self.disk_time(10 * world.knobs.max_sync_delay);
            self.begin(done_at, Operation::FlushEngine { is_done: flushes_now });
        }
        for job in work.snapshot_jobs {
            self.begin(self.disk_time(world.knobs.max_sync_delay), Operation::Snapshot(job));
        }
        work.requests.into_iter().for_each(|job| self.request(job));
        for (snapshot, jobs) in work.reads {
            let snapshot = Arc::new(snapshot);
            for job in jobs {
                self.begin(
                    self.disk_time(world.knobs.max_read_delay),
                    Operation::Read(snapshot.clone(), job.into()),
                );
            }
        }
    }

    /// Cuts between nodes do not hide the server, so a leader that has been replaced still reaches it.
    fn request(&mut self, job: HttpJob) {
        let header =
            |wanted: &str| job.headers.iter().find(|(name, _)| name == wanted).map(|(_, value)| &*value.0);
        let outside = self.port.world.outside.get().expect("programs know of no other server");
        let treatment = outside.treat(header, job.body.unwrap_or_default().as_bytes());
        let result = match treatment.status {
            Some(status) => {
                HttpResult::Response { status, headers: Vec::new(), body: HttpBody::Text(treatment.body) }
            }
            None => HttpResult::Failed("the server hung up".into()),
        };
        let done_at = self.port.world.elapsed() + treatment.delay.as_millis() as Millis;
        self.begin(done_at, Operation::Request(job.ticket, result));
    }

    fn publish_readings(&mut self) {
        let hardware = &self.port.hardware;
        *hardware.readings.lock() = Some(self.host.readings());
        let replicas = self.host.replicas();
        *hardware.copies.lock() =
            Some(Copies { node: self.port.me, groups: replicas.status(), rows: replicas.snapshot() });
    }
}

impl Duty for SimStore {
    fn on_map(&mut self, change: &MapChange) {
        self.readings_at.get_or_insert(0);
        self.host.on_map(change);
    }

    fn take_in(&mut self, input: Input) {
        self.host.set_time(self.port.now());
        match input {
            Input::Message(from, message) => self.host.receive(from, message),
            Input::LinkDown(node) if self.port.world.knobs.refuses_connections => self.host.on_absent(node),
            Input::LinkDown(_) => {}
        }
    }

    fn work(&mut self) -> Result<Millis, WriteError> {
        let now = self.port.world.elapsed();
        self.host.set_time(self.port.now());
        self.disk.engine.clog(self.port.conditions().engine_is_clogged);
        while let Some(first) = self.under_way.first_entry().filter(|first| first.key().0 <= now) {
            let work = first.remove();
            self.finish(work)?;
        }
        let work = self.host.flush()?;
        let tick_at = now + self.host.end_round().max(TICK).as_millis() as Millis;
        self.start(work);
        if self.readings_at.is_some_and(|at| at <= now) {
            self.readings_at = Some(now + READINGS_INTERVAL);
            self.publish_readings();
        }
        Ok(self.under_way.first_key_value().map_or(tick_at, |(&(done_at, _), _)| done_at.min(tick_at)))
    }

    fn begin_stopping(&mut self) {
        self.host.begin_stopping();
    }

    fn activity(&self) -> Activity {
        self.port
            .hardware
            .readings
            .lock()
            .as_ref()
            .map(|readings| readings.activity.clone())
            .unwrap_or_default()
    }
}
