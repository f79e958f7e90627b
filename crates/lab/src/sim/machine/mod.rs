//! A simulated node from the outside: it can be started, killed and paused, and its disk and clock
//! outlive its process.

mod attempts;
mod cold_spaces;
pub mod copies;
mod copying;
mod disk;
mod duty;
mod hardware;
mod lanes;
mod port;
mod process;
mod progress;
mod replies;
mod runner;
mod store;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use anyhow::Context;
use parking_lot::MutexGuard;
use rand::Rng;
use tidewell_model::cluster::{NodeInfo, Role};
use tidewell_model::{Name, NodeId};
use tidewell_replica::Marker;
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::JoinHandle;

pub use self::disk::Disk;
use self::hardware::{Conditions, Hardware};
pub use self::port::EPOCH_MS;
use self::process::Process;
pub use self::process::token_key;
pub use self::store::RETENTION;
use super::world::World;
use crate::client::Connector;

const STREAM_BUFFER: usize = 1 << 16;

pub struct Machine {
    pub info: NodeInfo,
    pub hardware: Arc<Hardware>,
    pub disk: Disk,
    world: Arc<World>,
    seeds: Vec<NodeId>,
    process: Option<JoinHandle<()>>,
}

impl Machine {
    /// The world's stores, all of them seeds, and then its executors.
    pub fn all(world: &Arc<World>) -> Vec<Self> {
        let stores = (1..=world.knobs.stores).map(|number| (Role::Store, number));
        let executors = (1..=world.knobs.executors).map(|number| (Role::Executor, number));
        stores.chain(executors).map(|(role, number)| Self::new(world, role, number, number)).collect()
    }

    /// `host` numbers the physical machine that it claims to be on.
    pub fn new(world: &Arc<World>, role: Role, number: usize, host: usize) -> Self {
        let name = |role, number: usize| -> Name {
            let label = if role == Role::Store { "store" } else { "executor" };
            format!("{label}-{number}").parse().expect("it is a valid name")
        };
        let runs_as = if role == Role::Store && world.knobs.stores_execute { Role::Both } else { role };
        let (machine, address, url) = (format!("machine-{host}").into(), "".into(), "".into());
        Self {
            info: NodeInfo { name: name(role, number), role: runs_as, machine, zone: None, address, url },
            hardware: Arc::default(),
            disk: Disk::default(),
            world: world.clone(),
            seeds: (1..=world.knobs.stores).map(|seed| NodeId::of(&name(Role::Store, seed))).collect(),
            process: None,
        }
    }

    pub fn is_store(&self) -> bool {
        self.info.role.stores()
    }

    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|it| !it.is_finished())
    }

    pub fn conditions(&self) -> MutexGuard<'_, Conditions> {
        self.hardware.conditions.lock()
    }

    pub fn connector(&self) -> Connector {
        let hardware = self.hardware.clone();
        Arc::new(move || {
            let (near, far) = tokio::io::duplex(STREAM_BUFFER);
            hardware
                .listener
                .lock()
                .as_ref()
                .and_then(|listener| listener.send(far).ok())
                .context("refused")?;
            Ok(near)
        })
    }

    pub fn start(&mut self) {
        if self.process.is_some() || self.conditions().retired {
            return;
        }
        let ((inbox, inputs), (listener, streams)) = (unbounded_channel(), unbounded_channel());
        self.world.network().inboxes.insert(self.info.id(), inbox);
        self.world.network().addresses.iter_mut().for_each(|addresses| addresses.listen(&self.info));
        *self.hardware.listener.lock() = Some(listener);
        let process = Process::new(&self.world, &self.info, &self.hardware, &self.disk, &self.seeds);
        let hardware = self.hardware.clone();
        self.process = Some(tokio::task::spawn_local(async move {
            let mut running = pin!(process.run(inputs, streams));
            poll_fn(|context| {
                if hardware.conditions.lock().paused {
                    hardware.resumed.register(context.waker());
                    return Poll::Pending;
                }
                running.as_mut().poll(context)
            })
            .await;
        }));
    }

    /// In good order.
    pub async fn stop(&mut self) {
        self.conditions().stopping = true;
        while self.process.as_ref().is_some_and(|process| !process.is_finished()) {
            tokio::time::sleep(tidewell_model::time::TICK).await;
        }
        self.end_process().await;
    }

    /// As often as not, the whole machine.
    pub async fn kill(&mut self) {
        let has_power = self.world.rng().random();
        if has_power { self.end_process().await } else { drop(self.cut_power().await) }
    }

    /// Returns what the machine's memory held.
    pub async fn cut_power(&mut self) -> Marker {
        self.end_process().await;
        let now = self.conditions().awake(self.world.elapsed());
        self.conditions().booted_at = now;
        std::mem::take(&mut self.hardware.marker.lock())
    }

    /// What was not synced may be gone.
    pub async fn end_process(&mut self) {
        self.conditions().stopping = false;
        self.hardware.set_paused(false);
        let Some(process) = self.process.take() else { return };
        self.world.network().inboxes.remove(&self.info.id());
        self.world.network().hosts.iter_mut().for_each(|hosts| hosts.break_links(self.info.id()));
        self.world.network().addresses.iter_mut().for_each(|addresses| addresses.close(self.info.id()));
        process.abort();
        let _ = process.await;
        *self.hardware.listener.lock() = None;
        *self.hardware.readings.lock() = None;
        *self.hardware.copies.lock() = None;
        self.disk.crash(&mut *self.world.rng());
    }

    /// A process that is down stays so.
    pub async fn restart_with_limit(&mut self, space_bytes: Option<u64>) {
        let old = std::mem::replace(&mut self.conditions().space_bytes, space_bytes);
        if old != space_bytes && self.process.is_some() {
            self.restart().await;
        }
    }

    /// Plays the operator.
    pub async fn empty_if_asked(&mut self) {
        if std::mem::take(&mut self.conditions().must_be_emptied) {
            self.end_process().await;
            self.disk = Disk::default();
            self.start();
        }
    }

    /// Also for a process that has ended by itself.
    pub async fn restart(&mut self) {
        self.end_process().await;
        self.start();
    }
}
