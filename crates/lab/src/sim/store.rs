//! A simulated store's disk, and the threads that wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use tidewell_control::{Activity, Atlas};
use tidewell_gateway::Backend;
use tidewell_model::cluster::{ClusterMap, NodeInfo};
use tidewell_model::message::ReadJob;
use tidewell_model::{Message, Millis, NodeId};
use tidewell_node::cores::store_host::{Config, StoreHost};
use tidewell_replica::Engine;
use tidewell_replica::memory::{MemoryEngine, MemoryLog};

use super::process::{Duty, Port};
use super::world::Input;

const READINGS_INTERVAL: Millis = 200;
const RETENTION: Millis = 24 * 3_600_000;

/// Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: MemoryLog,
    pub engine: MemoryEngine,
    pub map: Arc<Mutex<Atlas>>,
}

impl Disk {
    pub fn crash(&self, rng: &mut impl Rng) {
        // The system may have written out what nobody had asked it to yet.
        if rng.random_ratio(1, 4) {
            self.log.sync(u64::MAX);
        }
        if rng.random_ratio(1, 4) {
            self.engine.flush();
        }
        self.log.crash();
        self.engine.crash();
    }

    /// What a snapshot of the block device would hold.
    pub fn copy(&self, rng: &mut impl Rng) -> Self {
        let map = Arc::new(Mutex::new(self.map.lock().clone()));
        let copy = Self { log: self.log.duplicate(), engine: self.engine.duplicate(), map };
        copy.crash(rng);
        copy
    }
}

enum DiskWork {
    SyncLog(u64),
    FlushEngine,
    Read(Arc<<MemoryEngine as Engine>::Snapshot>, Box<ReadJob>),
    Send(NodeId, Box<Message>),
}

pub struct SimStore {
    port: Arc<Port>,
    disk: Disk,
    host: StoreHost<MemoryEngine>,
    /// By the time at which it is done, then in the order begun.
    under_way: BTreeMap<(Millis, u64), DiskWork>,
    begun: u64,
    last_sync_at: Millis,
    readings_at: Millis,
}

impl SimStore {
    pub fn open(port: &Arc<Port>, info: &NodeInfo, disk: &Disk) -> Self {
        let knobs = &port.world.knobs;
        let config = Config {
            machine: info.machine.clone(),
            replica: tidewell_replica::Config {
                flush_bytes: knobs.flush_bytes,
                chunk_bytes: knobs.chunk_bytes,
                demote_ms: knobs.demote_after,
                ..tidewell_replica::Config::new(port.me, port.boot, port.world.rng().random())
            },
            shard: tidewell_store::Config {
                node: port.me,
                retention: RETENTION,
                cache_bytes: knobs.shard_cache_bytes,
            },
        };
        let host = StoreHost::open(config, Arc::new(disk.log.clone()), disk.engine.clone(), port.now());
        let host = host.expect("the simulated disk opens");
        let (port, disk) = (port.clone(), disk.clone());
        Self { port, disk, host, under_way: BTreeMap::new(), begun: 0, last_sync_at: 0, readings_at: 0 }
    }

    fn begin(&mut self, done_at: Millis, work: DiskWork) {
        self.begun += 1;
        self.under_way.insert((done_at, self.begun), work);
    }

    fn finish(&mut self, work: DiskWork) {
        match work {
            DiskWork::SyncLog(token) => {
                self.disk.log.sync(token);
                self.host.replicas().log_synced(token);
            }
            DiskWork::FlushEngine => {
                self.disk.engine.flush();
                self.host.replicas().engine_flushed();
            }
            DiskWork::Read(snapshot, job) => {
                let hash = job.space.space_hash();
                let served = tidewell_store::serve(*job, &*snapshot, self.port.now());
                served.read_error.into_iter().for_each(|error| self.host.on_read_error(hash, &error));
                let send_at = self.port.world.elapsed() + served.delay;
                self.begin(send_at, DiskWork::Send(served.to, served.message.into()));
            }
            DiskWork::Send(to, message) => self.port.send(to, *message),
        }
    }
}

impl Duty for SimStore {
    fn set_map(&mut self, map: &Arc<ClusterMap>) {
        self.host.set_map(map.clone());
    }

    fn take_in(&mut self, input: Input) {
        if let Input::Message(from, message) = input {
            self.host.set_time(self.port.now());
            self.host.receive(from, message);
        }
    }

    fn work(&mut self) -> Millis {
        let world = self.port.world.clone();
        let (now, knobs) = (world.elapsed(), &world.knobs);
        self.host.set_time(self.port.now());
        while let Some(first) = self.under_way.first_entry().filter(|first| first.key().0 <= now) {
            let work = first.remove();
            self.finish(work);
        }
        let work = self.host.flush().expect("the simulated disk takes every write");
        work.messages.into_iter().for_each(|(to, message)| self.port.send(to, message));
        for batch in work.log {
            self.last_sync_at = self.last_sync_at.max(1 + world.within(knobs.max_sync_delay));
            self.begin(self.last_sync_at, DiskWork::SyncLog(batch.token));
            self.disk.log.write(batch);
        }
        if work.flush_engine {
            self.begin(1 + world.within(10 * knobs.max_sync_delay), DiskWork::FlushEngine);
        }
        for (snapshot, jobs) in work.reads {
            let snapshot = Arc::new(snapshot);
            for job in jobs {
                self.begin(world.within(knobs.max_read_delay), DiskWork::Read(snapshot.clone(), job.into()));
            }
        }
        if now >= self.readings_at {
            self.readings_at = now + READINGS_INTERVAL;
            *self.port.hardware.readings.lock() = Some(self.host.readings());
        }
        self.under_way.first_key_value().map_or(Millis::MAX, |(&(done_at, _), _)| done_at)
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
