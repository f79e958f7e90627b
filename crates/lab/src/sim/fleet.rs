//! One run of a large fleet with default settings: it starts from three seeds, and then loses machines
//! under load. Packets, handshakes and syncs cost their machines time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join;
use rand::seq::SliceRandom;
use tidewell_model::cluster::{CONTROL_GROUP, Liveness, Role};
use tidewell_model::{Millis, NodeId};
use tokio::time::{sleep, timeout};

use super::machine::Machine;
use super::trial::{Passed, connect, found, run_alone};
use super::world::World;
use super::world::hosts::{Core, Hosts};
use super::world::knobs::Knobs;
use crate::chaos::{Load, Recorder, Trial};
use crate::check::check;
use crate::client::{Client, ClusterView};

const OUTAGE: Duration = Duration::from_secs(20);
const REST: Duration = Duration::from_secs(10);
const STATUS_TIME: Duration = Duration::from_secs(5);
const PATIENCE: Millis = 300_000;
/// How many machines the clients talk to.
const ENTRANCES: usize = 8;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct FleetShape {
    /// Gives each machine two stores and two executors, in place of one node that is both
    #[arg(long, requires = "machines")]
    pub separate: bool,
    /// The machines start over this long
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration, requires = "machines")]
    pub start_over: Duration,
    /// Makes all work so many times as dear, so that a smaller fleet shows a larger one's trouble
    #[arg(long, default_value_t = 1, requires = "machines")]
    pub slowdown: u16,
    /// Offers the load of a hundred machines to a fleet of fewer
    #[arg(long, requires = "machines")]
    pub full_load: bool,
    /// Under load, waits only until all copies are back, and lets moves go on
    #[arg(long, requires = "machines")]
    pub only_copies: bool,
}

pub(super) struct Fleet {
    world: Arc<World>,
    /// Each machine's nodes.
    pub hosts: Vec<Vec<Machine>>,
    client: Client,
    /// When the cores were last read.
    reading: (Millis, Vec<Core>),
    may_keep_moving: bool,
}

pub fn run_fleet(seed: u64, machines: usize, shape: FleetShape) -> Result<Passed> {
    run_alone(async move {
        let world =
            World::new(seed, |rng| Knobs { stores_execute: !shape.separate, ..Knobs::of_a_fleet(rng) });
        let mut fleet = Fleet::new(world, machines, shape)?;
        fleet.start(shape.start_over.as_millis() as Millis).await?;
        sleep(REST).await;
        eprintln!("At rest, {}.", fleet.describe_work());
        let size = if shape.full_load { 100 } else { machines.min(100) };
        let load = Load { seed, spaces: size as u16, rate: 2 * size as u32 };
        let trial = Trial::start(fleet.client.clone(), load, Recorder::in_memory()).await?;
        fleet.may_keep_moving = shape.only_copies;
        fleet.destroy_the_controller().await?;
        fleet.lose_half_for_a_while().await?;
        fleet.cut_the_power().await?;
        fleet.may_keep_moving = false;
        let ended = fleet.world.elapsed();
        let (history, rest) = join(trial.finish(), fleet.settle("the end of the load", ended)).await;
        let checked = check(&history?).into_result()?.checked;
        rest?;
        let counts = checked.into_iter().map(|(what, count)| (what.to_owned(), count)).collect();
        Ok(Passed::of(&fleet.world, counts))
    })
}

impl Fleet {
    pub fn new(world: Arc<World>, machines: usize, shape: FleetShape) -> Result<Self> {
        tokio::task::spawn_local(world.clone().carry_packets());
        // Numbered so that the first three stores, which are the seeds, are on three machines.
        let node = |host, (role, nth)| Machine::new(&world, role, host + nth * machines, host);
        let crew = [(Role::Store, 0), (Role::Store, 1), (Role::Executor, 0), (Role::Executor, 1)];
        let crew = if shape.separate { &crew[..] } else { &crew[..1] };
        let hosts: Vec<Vec<_>> =
            (1..=machines).map(|host| crew.iter().map(|&it| node(host, it)).collect()).collect();
        let seats =
            (0..).zip(&hosts).flat_map(|(host, nodes)| nodes.iter().map(move |it| (it.info.id(), host)));
        world.network().hosts = Some(Hosts::new(seats, shape.slowdown.into()));
        let client = connect(hosts.iter().rev().take(ENTRANCES).filter_map(|nodes| nodes.last()))?;
        Ok(Self {
            world,
            hosts,
            client,
            reading: (0, vec![Core::default(); machines]),
            may_keep_moving: false,
        })
    }

    pub async fn start(&mut self, spread: Millis) -> Result<()> {
        found(&connect(self.hosts.first().and_then(|nodes| nodes.first()))?);
        let mut order: Vec<_> = (0..self.hosts.len()).collect();
        // The seeds are among those that start in the first five seconds.
        let first = (order.len() * 5_000 / spread.max(5_000) as usize).max(self.world.knobs.stores);
        order[..first].shuffle(&mut *self.world.rng());
        for (started, &host) in (1..).zip(&order) {
            self.hosts[host].iter_mut().for_each(Machine::start);
            tokio::time::sleep_until(self.world.instant(spread * started / order.len() as u64)).await;
        }
        self.settle("the start", 0).await
    }

    async fn destroy_the_controller(&mut self) -> Result<()> {
        let is_controller = |node: &Machine| {
            let readings = node.hardware.readings.lock();
            readings.iter().flat_map(|it| &it.activity.led).any(|led| led.route.shard == CONTROL_GROUP)
        };
        let host = self.hosts.iter().position(|nodes| nodes.iter().any(is_controller)).unwrap_or(0);
        let began = self.world.elapsed();
        for mut node in self.hosts.remove(host) {
            node.kill().await;
        }
        self.settle("the loss of the controller's machine", began).await
    }

    async fn lose_half_for_a_while(&mut self) -> Result<()> {
        for node in self.hosts.iter_mut().step_by(2).flatten() {
            node.kill().await;
        }
        sleep(OUTAGE).await;
        self.hosts.iter_mut().flatten().for_each(Machine::start);
        self.settle("the return of half the fleet", self.world.elapsed()).await
    }

    async fn cut_the_power(&mut self) -> Result<()> {
        for node in self.hosts.iter_mut().flatten() {
            node.kill().await;
        }
        self.hosts.iter_mut().flatten().for_each(Machine::start);
        self.settle("the loss of all power", self.world.elapsed()).await
    }

    pub async fn settle(&mut self, event: &str, began: Millis) -> Result<()> {
        let nodes = self.hosts.iter().flatten().count();
        loop {
            sleep(Duration::from_secs(1)).await;
            let (view, waited) =
                (timeout(STATUS_TIME, self.client.cluster()).await, self.world.elapsed() - began);
            ensure!(waited < PATIENCE, "the fleet has not settled {waited} ms after {event}");
            let work = self.describe_work();
            let Ok(Ok(view)) = view else {
                eprintln!("{:>5} s: no status; {work}", waited / 1_000);
                continue;
            };
            let up = view.nodes.iter().filter(|node| node.up).count();
            let down = view.nodes.iter().filter(|node| node.liveness == Some(Liveness::Down)).count();
            let ClusterView { shards, under_replicated, changing, .. } = view;
            eprintln!(
                "{:>5} s: {up} nodes up, {down} down, {shards} shards, {under_replicated} under-replicated, {changing} changing; {work}",
                waited / 1_000
            );
            if up == nodes && (view.is_settled() || self.may_keep_moving && under_replicated == 0) {
                eprintln!("Settled {:.1} s after {event}. {}", waited as f64 / 1e3, self.describe(&view));
                return Ok(());
            }
        }
    }

    /// Since the last call.
    pub fn describe_work(&mut self) -> String {
        let (now, cores) =
            (self.world.elapsed(), self.world.network().hosts.as_ref().map(|it| it.cores.clone()));
        let (then, before) = std::mem::replace(&mut self.reading, (now, cores.unwrap_or_default()));
        let cores = || self.reading.1.iter().zip(&before);
        let busy =
            cores().map(|(core, old)| 100 * (core.worked(now) - old.worked(then)) / (now - then).max(1));
        let handshakes = cores().map(|(core, old)| core.handshakes - old.handshakes);
        format!(
            "a machine was {}% busy, with {} handshakes",
            spread(busy.collect()),
            spread(handshakes.collect())
        )
    }

    fn describe(&self, view: &ClusterView) -> String {
        let mut machines = BTreeMap::<&str, (u64, u64)>::new();
        for store in view.nodes.iter().filter(|node| node.up && node.role.stores()) {
            let (copies, leads) = machines.entry(&store.machine).or_default();
            (*copies, *leads) = (*copies + store.shards, *leads + store.leads);
        }
        let (copies, leads) = machines.into_values().unzip();
        let sent: BTreeMap<NodeId, u64> = std::mem::take(&mut self.world.network().membership_bytes);
        let sent = sent.into_values().map(|bytes| bytes >> 10).collect();
        format!(
            "A machine has {} copies and leads {}. A node has sent {} KiB for membership.",
            spread(copies),
            spread(leads),
            spread(sent)
        )
    }
}

fn spread(values: Vec<u64>) -> String {
    let mean = values.iter().sum::<u64>() as f64 / values.len() as f64;
    format!("{mean:.1} (at most {})", values.iter().max().unwrap_or(&0))
}
