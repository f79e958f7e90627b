//! Faults that begin and end at random and overlap, within the fault model: any number of nodes may be
//! down or cut off, but a disk is damaged only while every group has three caught-up copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{Millis, NodeId};
use tokio::time::{sleep, sleep_until};

use super::machine::Machine;
use super::store::Disk;
use super::world::{Weather, World};
use crate::chaos::{Clients, LoadMode, disturb_loads, end_load_faults, evict, until};
use crate::check::history::Entry;
use crate::client::Client;

pub const MAX_CLOCK_ERROR_MS: i64 = 4_000;
const MAX_LATENESS: Millis = 3_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Crash,
    CrashAll,
    Pause,
    Cut,
    Weather,
    ClockJump,
    Wipe,
    RollBack,
    Evict,
    DisturbLoads,
}

impl Kind {
    pub const ALL: [Kind; 10] = [
        Self::Crash,
        Self::CrashAll,
        Self::Pause,
        Self::Cut,
        Self::Weather,
        Self::ClockJump,
        Self::Wipe,
        Self::RollBack,
        Self::Evict,
        Self::DisturbLoads,
    ];

    fn weight(self) -> u32 {
        match self {
            Self::Crash | Self::Pause | Self::Cut => 4,
            Self::CrashAll | Self::ClockJump => 1,
            _ => 2,
        }
    }
}

/// How a fault ends.
#[derive(Debug)]
enum Cure {
    Start(usize),
    Resume(usize),
    Reconnect(Vec<(NodeId, NodeId)>),
    CalmWeather,
    SetClock(usize),
}

pub struct Injector {
    world: Arc<World>,
    rng: ChaCha8Rng,
    pub machines: Vec<Machine>,
    cures: BTreeMap<(Millis, u64), Cure>,
    /// Copies of stores' disks, made earlier in the run.
    backups: BTreeMap<usize, Disk>,
    /// No packet that is still under way was held back.
    calm_at: Millis,
    /// How many of each kind were done.
    pub done: BTreeMap<String, u64>,
}

impl Injector {
    pub fn new(world: &Arc<World>, machines: Vec<Machine>) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(world.rng().random());
        let (cures, backups, done) = Default::default();
        Self { world: world.clone(), rng, machines, cures, backups, calm_at: 0, done }
    }

    /// Plays faults for the run's length, and then heals everything.
    pub async fn play(&mut self, client: &Client, clients: &Clients) -> Result<()> {
        let (kinds, end) = (self.world.knobs.faults.clone(), self.world.elapsed() + self.world.knobs.length);
        while self.world.elapsed() < end {
            let gap = self.span();
            self.pass(gap).await;
            if let Ok(&kind) = kinds.choose_weighted(&mut self.rng, |kind| kind.weight()) {
                tracing::info!(at = self.world.elapsed(), ?kind, "fault");
                *self.done.entry(format!("{kind:?}")).or_default() += 1;
                self.begin(kind, client, clients).await?;
            }
        }
        self.heal().await?;
        if kinds.contains(&Kind::ClockJump) {
            // Delays that a fast clock started must be over before the read-out's last one.
            sleep(Duration::from_millis(2 * MAX_CLOCK_ERROR_MS as u64)).await;
        }
        Ok(())
    }

    async fn begin(&mut self, kind: Kind, client: &Client, clients: &Clients) -> Result<()> {
        let node = self.rng.random_range(0..self.machines.len());
        let store = self.rng.random_range(0..self.world.knobs.stores);
        let space = clients.spaces.choose(&mut self.rng).expect("there are spaces");
        match kind {
            Kind::Crash => self.crash(node).await,
            Kind::CrashAll => {
                for node in 0..self.machines.len() {
                    self.crash(node).await;
                }
            }
            Kind::Pause => {
                self.machines[node].set_paused(true);
                self.cure_later(Cure::Resume(node));
            }
            Kind::Cut => self.cut(node),
            Kind::Weather => self.spoil_weather(),
            Kind::ClockJump => {
                let error = self.rng.random_range(-MAX_CLOCK_ERROR_MS..=MAX_CLOCK_ERROR_MS);
                self.machines[node].hardware.clock_error_ms.store(error, Ordering::Relaxed);
                self.cure_later(Cure::SetClock(node));
            }
            Kind::Wipe => self.replace_disk(store, Disk::default()).await?,
            Kind::RollBack => {
                if !self.backups.contains_key(&store) || self.rng.random() {
                    self.backups.insert(store, self.machines[store].disk.copy(&mut self.rng));
                    let age = self.span();
                    self.pass(age).await;
                }
                let old = self.backups[&store].copy(&mut self.rng);
                self.replace_disk(store, old).await?;
            }
            Kind::Evict => {
                let (client, space) = (client.clone(), space.clone());
                tokio::task::spawn_local(async move { evict(&client, &space).await });
            }
            Kind::DisturbLoads => self.disturb_loads(client, clients, space).await?,
        }
        Ok(())
    }

    async fn crash(&mut self, node: usize) {
        tracing::info!(node = %self.machines[node].info.name, "crash");
        self.machines[node].kill().await;
        self.cure_later(Cure::Start(node));
    }

    /// Cuts one node off, or single links anywhere; both ways, or one way.
    fn cut(&mut self, node: usize) {
        let ids: Vec<_> = self.machines.iter().map(|machine| machine.info.id()).collect();
        let mut links: Vec<_> = if self.rng.random() {
            let outwards = self.rng.random();
            ids.iter().map(|&other| if outwards { (ids[node], other) } else { (other, ids[node]) }).collect()
        } else {
            let all = ids.iter().flat_map(|&from| ids.iter().map(move |&to| (from, to)));
            all.filter(|_| self.rng.random_ratio(1, 5)).collect()
        };
        if self.rng.random() {
            links.extend(links.clone().into_iter().map(|(from, to)| (to, from)));
        }
        tracing::info!(?links, "cut");
        self.world.network().cuts.extend(&links);
        self.cure_later(Cure::Reconnect(links));
    }

    fn spoil_weather(&mut self) {
        let mut share = || *[0, 10, 50, 200].choose(&mut self.rng).expect("there are shares");
        let (lost, doubled, late) = (share(), share(), share());
        let max_lateness = self.span().min(MAX_LATENESS);
        self.world.network().weather = Weather { lost, doubled, late, max_lateness };
        self.cure_later(Cure::CalmWeather);
    }

    /// Further faults may strike while the store recovers.
    async fn replace_disk(&mut self, store: usize, disk: Disk) -> Result<()> {
        self.heal().await?;
        self.crash(store).await;
        self.machines[store].disk = disk;
        Ok(())
    }

    /// On a calm network, so that no request to disturb loads can arrive after the one that ends it.
    async fn disturb_loads(&mut self, client: &Client, clients: &Clients, space: &str) -> Result<()> {
        self.heal().await?;
        let mode = match self.rng.random_range(0..3) {
            0 => LoadMode::Delay { ms: self.rng.random_range(5..500) },
            1 => LoadMode::Flaky { ms: self.span() },
            _ => LoadMode::Fail,
        };
        let began = clients.recorder.now();
        let prefix =
            ["a/cell/", "b/cell/cold/", "c/cell/hot/"].choose(&mut self.rng).expect("there are prefixes");
        disturb_loads(client, space, prefix, mode).await?;
        evict(client, space).await?;
        sleep(Duration::from_millis(self.span())).await;
        end_load_faults(client).await?;
        if mode == LoadMode::Fail {
            clients.recorder.record(space, began, Entry::LoadsFailed);
        }
        Ok(())
    }

    /// Ends every fault, and waits until every group has three caught-up copies.
    pub async fn heal(&mut self) -> Result<()> {
        while let Some((_, cure)) = self.cures.pop_first() {
            self.cure(cure);
        }
        sleep_until(self.world.instant(self.calm_at)).await;
        let mut whole_since = self.world.elapsed();
        let whole = until("three caught-up copies of every group", async || {
            if !self.is_whole() {
                whole_since = self.world.elapsed();
            }
            // Readings are some hundred milliseconds old.
            Ok(self.world.elapsed() > whole_since + 500)
        });
        let readings = |machine: &Machine| (machine.info.id(), machine.hardware.readings.lock().clone());
        whole.await.with_context(|| format!("{:#?}", self.machines.iter().map(readings).collect::<Vec<_>>()))
    }

    fn is_whole(&self) -> bool {
        let stores = &self.machines[..self.world.knobs.stores];
        let readings = stores.iter().map(|store| store.hardware.readings.lock().clone());
        readings.collect::<Option<Vec<_>>>().is_some_and(|stores| {
            let led =
                stores.iter().flat_map(|store| &store.activity.led).filter(|led| led.caught_up.len() >= 3);
            let ranges =
                led.clone().filter(|led| led.route.shard != CONTROL_GROUP).map(|led| led.route.range);
            let hashes: u128 = ranges.map(|range| u128::from(range.last - range.first) + 1).sum();
            stores.iter().all(|store| store.readiness().is_ok())
                && led.clone().any(|led| led.route.shard == CONTROL_GROUP)
                && hashes == 1 << 64
        })
    }

    /// Lets time pass, and ends the faults that are due.
    async fn pass(&mut self, span: Millis) {
        let end = self.world.elapsed() + span;
        while let Some(first) = self.cures.first_entry().filter(|first| first.key().0 <= end) {
            let ((due, _), cure) = first.remove_entry();
            sleep_until(self.world.instant(due)).await;
            self.cure(cure);
        }
        sleep_until(self.world.instant(end)).await;
    }

    fn cure_later(&mut self, cure: Cure) {
        let due = self.world.elapsed() + self.span() * 2;
        self.cures.insert((due, self.rng.random()), cure);
    }

    fn cure(&mut self, cure: Cure) {
        tracing::info!(at = self.world.elapsed(), ?cure);
        match cure {
            Cure::Start(node) => self.machines[node].start(),
            Cure::Resume(node) => self.machines[node].set_paused(false),
            Cure::Reconnect(links) => self.world.network().cuts.retain(|link| !links.contains(link)),
            Cure::CalmWeather => {
                let weather = std::mem::take(&mut self.world.network().weather);
                self.calm_at = self.world.elapsed() + if weather.late > 0 { MAX_LATENESS } else { 0 };
            }
            Cure::SetClock(node) => self.machines[node].hardware.clock_error_ms.store(0, Ordering::Relaxed),
        }
    }

    /// From a moment to a few seconds, and often near the timeouts of leases and elections.
    fn span(&mut self) -> Millis {
        match self.rng.random_range(0..10) {
            0..3 => self.rng.random_range(0..50),
            3..9 => self.rng.random_range(50..1_500),
            _ => self.rng.random_range(1_500..5_000),
        }
    }
}
