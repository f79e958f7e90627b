//! Faults that begin and end at random and overlap, within the fault model: any number of nodes may be
//! down or cut off, but only one store at a time has a disk that is damaged. Only `restore` goes beyond that.

mod aging;
mod clocks;
mod disks;
mod healing;
mod links;
pub mod lost_source;
mod outage;
mod placement;
mod restore;
mod revival;
mod splits;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::{Millis, NodeId};
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use self::healing::Cure;
use super::machine::{Disk, Machine, RETENTION};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::trap::Trap;
use crate::chaos::Clients;

pub struct Injector {
    world: Arc<World>,
    rng: ChaCha8Rng,
    pub machines: Vec<Machine>,
    /// `None` while the cluster is being founded.
    pub clients: Option<Arc<Clients>>,
    cures: BTreeMap<(Millis, u64), Cure>,
    /// Copies of stores' disks, made earlier in the run.
    backups: BTreeMap<usize, Disk>,
    /// The one store whose disk may be damaged without the others knowing yet.
    damaged: Option<usize>,
    /// All stores have been restored, and have not caught up since. A shard's newest copy may be its only one.
    are_all_old: bool,
    /// The store whose state has been replaced meanwhile, beside its own log.
    robbed: Option<usize>,
    /// What stores' disks held before they were replaced meanwhile.
    taken: Vec<(usize, Disk)>,
    /// The nodes whose retirement has been asked for.
    leaving: BTreeSet<usize>,
    /// No packet that is still under way was held back.
    calm_at: Millis,
    /// Each setting of a wall clock: its machine, when, and its error.
    clock_settings: Vec<(usize, Millis, i64)>,
    /// How much further the stores may age before the first key may expire.
    age_left: Millis,
    /// Requests that the injector has made.
    errands: JoinSet<()>,
    /// How many of each kind were done.
    pub done: BTreeMap<String, u64>,
}

impl Injector {
    pub fn new(world: &Arc<World>, machines: Vec<Machine>) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(world.rng().random());
        let (clients, cures, backups, damaged, leaving, calm_at, errands, done) = Default::default();
        Self {
            world: world.clone(),
            rng,
            machines,
            clients,
            cures,
            backups,
            damaged,
            are_all_old: false,
            robbed: None,
            taken: Vec::new(),
            leaving,
            calm_at,
            clock_settings: Vec::new(),
            age_left: RETENTION,
            errands,
            done,
        }
    }

    /// Plays faults for this long, and then heals everything.
    pub async fn play(&mut self, length: Millis) -> Result<()> {
        let (kinds, end) = (self.world.knobs.faults.clone(), self.world.elapsed() + length);
        while self.world.elapsed() < end {
            if let Ok(&(kind, _)) = kinds.choose_weighted(&mut self.rng, |&(_, weight)| weight) {
                self.count(format!("{kind:?}"));
                self.begin(kind).await?;
            }
            let gap = self.span() * self.world.knobs.fault_gap_percent / 100;
            self.pass(gap).await;
            if self.rng.random_ratio(1, 8) {
                self.compare_copies()?;
            }
        }
        self.heal().await?;
        while self.errands.join_next().await.is_some() {}
        Ok(())
    }

    fn count(&mut self, fault: String) {
        tracing::info!(at = self.world.elapsed(), fault);
        *self.done.entry(fault).or_default() += 1;
    }

    async fn begin(&mut self, kind: Kind) -> Result<()> {
        let (node, store) = (self.victim(|_| true), self.victim(Machine::is_store));
        match kind {
            Kind::Crash => self.crash(node).await,
            Kind::CrashAll => self.crash_all().await,
            Kind::Stop => {
                self.machines[node].conditions().stopping = true;
                self.cure_later(Cure::Restart(node));
            }
            Kind::Pause => self.pause(node),
            Kind::StallThread => {
                let executor = self.victim(|machine| machine.info.role.executes());
                self.machines[executor].conditions().thread_stalled = true;
                self.cure_later(Cure::Unstall(executor));
            }
            Kind::Outage => self.do_without(node).await?,
            Kind::Trap => self.set_trap(),
            Kind::Cut if self.rng.random() => self.isolate(node),
            Kind::Cut => self.cut_some_links(),
            Kind::Weather => self.spoil_weather(),
            Kind::ClockJump if self.rng.random_ratio(1, 4) => {
                self.suspend(self.world.knobs.only_wrong_clock.unwrap_or(node)).await
            }
            Kind::ClockJump => self.jump_clock(self.world.knobs.only_wrong_clock.unwrap_or(node)),
            Kind::SlowDisk => self.slow_disk(store),
            Kind::FullDisk => self.fill_disk(store),
            Kind::LimitSizes => self.limit_sizes().await,
            Kind::Wipe => self.wipe(store).await?,
            Kind::RollBack => self.roll_back(store).await?,
            Kind::Corrupt => self.corrupt(store).await?,
            Kind::Restore => self.restore().await?,
            Kind::Amnesia => self.leave_one_copy_that_knows().await?,
            Kind::Evict => self.evict(),
            Kind::DisturbLoads => self.disturb_loads().await?,
            Kind::Burst => self.burst(),
            Kind::Join => self.join(),
            Kind::Retire => self.retire(),
            Kind::LoseStore => self.lose_store(store).await,
            Kind::StopControlGroup => self.stop_control_group().await,
            Kind::Age => self.age(),
            Kind::Split => self.split(),
            Kind::Reunion => self.reunite_former_members().await?,
        }
        Ok(())
    }

    /// As often as not, the leader or the lease holder of a space that is in use.
    fn victim(&mut self, fits: fn(&Machine) -> bool) -> usize {
        let hotspot = self.world.network().audit.hotspot.clone().filter(|_| self.rng.random());
        let mut nodes: Vec<_> =
            hotspot.iter().flat_map(|hot| [hot.leader, hot.holder]).map(|id| self.index_of(id)).collect();
        if nodes.is_empty() {
            nodes.extend(0..self.machines.len());
        }
        nodes.retain(|&node| fits(&self.machines[node]));
        *nodes.choose(&mut self.rng).expect("there are stores and executors")
    }

    fn index_of(&self, node: NodeId) -> usize {
        self.machines.iter().position(|machine| machine.info.id() == node).expect("every node has a machine")
    }

    async fn crash(&mut self, node: usize) {
        tracing::info!(node = %self.machines[node].info.name, "crash");
        self.machines[node].kill().await;
        self.cure_later(Cure::Start(node));
    }

    async fn crash_all(&mut self) {
        let has_power = self.rng.random();
        for node in 0..self.machines.len() {
            if has_power {
                self.machines[node].end_process().await;
            } else {
                self.machines[node].cut_power().await;
            }
            self.cure_later(Cure::Start(node));
        }
    }

    fn pause(&mut self, node: usize) {
        tracing::info!(node = %self.machines[node].info.name, "pause");
        self.machines[node].hardware.set_paused(true);
        self.cure_later(Cure::Resume(node));
    }

    fn set_trap(&mut self) {
        self.world.network().trap = Some(Trap::draw(&mut self.rng));
    }

    /// The node has been standing still since the moment that the trap waited for.
    async fn strike(&mut self, node: usize) {
        self.count("Trap, sprung".into());
        match self.rng.random_range(0..10) {
            0..4 => self.crash(node).await,
            4 => self.crash_all().await,
            5..8 => self.pause(node),
            _ => {
                self.isolate(node);
                self.machines[node].hardware.set_paused(false);
            }
        }
        // What follows a fault is delicate too.
        if self.rng.random_ratio(1, 3) {
            self.set_trap();
        }
    }

    /// Lets time pass, in which faults end and traps spring.
    async fn pass(&mut self, span: Millis) {
        let end = self.world.elapsed() + span;
        loop {
            let trapped = self.world.network().trapped.pop();
            if let Some(node) = trapped {
                self.strike(self.index_of(node)).await;
            } else if let Some(due) =
                self.cures.first_entry().filter(|first| first.key().0 <= self.world.elapsed())
            {
                let cure = due.remove();
                self.cure(cure).await;
            } else if self.world.elapsed() < end {
                let wake_at = self.cures.first_key_value().map_or(end, |(&(due, _), _)| due.min(end));
                let _ = timeout_at(self.world.instant(wake_at), self.world.trap_sprung.notified()).await;
            } else {
                return;
            }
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
