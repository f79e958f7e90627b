//! One run of a large fleet with default settings: it starts from three seeds, and then loses machines
//! under load. Simulated time counts messages, syncs and timeouts, but no work of a processor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use tidewell_model::cluster::{CONTROL_GROUP, Role};
use tidewell_model::{Millis, NodeId};
use tokio::time::sleep;

use super::machine::Machine;
use super::trial::{Passed, connect, found, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::{Load, Recorder, Trial};
use crate::check::check;
use crate::client::{Client, ClusterView};

/// Of each role, on each machine.
const NODES_PER_MACHINE: usize = 2;
/// The machines start over this long.
const START_SPREAD: Millis = 5_000;
const OUTAGE: Duration = Duration::from_secs(20);
const PATIENCE: Millis = 300_000;
/// How many machines the clients talk to.
const ENTRANCES: usize = 8;

struct Fleet {
    world: Arc<World>,
    /// Each machine's nodes.
    hosts: Vec<Vec<Machine>>,
    client: Client,
}

pub fn run_fleet(seed: u64, machines: usize) -> Result<Passed> {
    run_alone(async move {
        let mut fleet = Fleet::new(World::new(seed, Knobs::of_a_fleet), machines)?;
        fleet.start().await?;
        let load = Load { seed, spaces: 100, rate: 200 };
        let trial = Trial::start(fleet.client.clone(), load, Recorder::in_memory()).await?;
        fleet.destroy_the_controller().await?;
        fleet.lose_half_for_a_while().await?;
        let checked = check(&trial.finish().await?).into_result()?.checked;
        let counts = checked.into_iter().map(|(what, count)| (what.to_owned(), count)).collect();
        Ok(Passed::of(&fleet.world, counts))
    })
}

impl Fleet {
    fn new(world: Arc<World>, machines: usize) -> Result<Self> {
        tokio::task::spawn_local(world.clone().carry_packets());
        // Numbered so that the first three stores, which are the seeds, are on three machines.
        let node = |host, (role, nth)| Machine::new(&world, role, host + nth * machines, host);
        let nodes = || {
            [Role::Store, Role::Executor]
                .into_iter()
                .flat_map(|role| (0..NODES_PER_MACHINE).map(move |nth| (role, nth)))
        };
        let hosts: Vec<Vec<_>> =
            (1..=machines).map(|host| nodes().map(|it| node(host, it)).collect()).collect();
        let client = connect(hosts.iter().rev().take(ENTRANCES).filter_map(|nodes| nodes.last()))?;
        Ok(Self { world, hosts, client })
    }

    async fn start(&mut self) -> Result<()> {
        found(&connect(self.hosts.first().and_then(|nodes| nodes.first()))?);
        let mut order: Vec<_> = (0..self.hosts.len()).collect();
        order.shuffle(&mut *self.world.rng());
        for (started, &host) in (1..).zip(&order) {
            self.hosts[host].iter_mut().for_each(Machine::start);
            tokio::time::sleep_until(self.world.instant(START_SPREAD * started / order.len() as u64)).await;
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

    async fn settle(&self, event: &str, began: Millis) -> Result<()> {
        let nodes = self.hosts.len() * 2 * NODES_PER_MACHINE;
        loop {
            sleep(Duration::from_secs(1)).await;
            let (view, waited) = (self.client.cluster().await, self.world.elapsed() - began);
            ensure!(waited < PATIENCE, "the fleet has not settled {waited} ms after {event}");
            let Ok(view) = view else { continue };
            let up = view.nodes.iter().filter(|node| node.up).count();
            let ClusterView { shards, under_replicated, changing, .. } = view;
            eprintln!(
                "{:>5} s: {up} nodes up, {shards} shards, {under_replicated} under-replicated, {changing} changing",
                waited / 1_000
            );
            if up == nodes && view.is_settled() {
                eprintln!("Settled {:.1} s after {event}. {}", waited as f64 / 1e3, self.describe(&view));
                return Ok(());
            }
        }
    }

    fn describe(&self, view: &ClusterView) -> String {
        let mut machines = BTreeMap::<&str, (u64, u64)>::new();
        for store in view.running(Role::Store) {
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
