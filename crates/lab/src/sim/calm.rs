//! A fleet under steady load meets one disturbance. No order may lack a cause, and within a minute all must be calm again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tidewell_model::cluster_history::{Reason, RecordKind};
use tidewell_model::{Millis, ShardId};
use tokio::time::{sleep, sleep_until};

use super::fleet::{Fleet, FleetShape};
use super::machine::Machine;
use super::served::Clients;
use super::straddled::retire;
use super::trial::{Passed, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Request};

const WATCHED: Duration = Duration::from_secs(30);
const CALM_AFTER: Millis = 60_000;
/// Posts a second for each machine.
const RATE: u32 = 25;
const LONGEST_CALM_WAIT: Millis = 250;
pub(super) const PLAIN: FleetShape = FleetShape {
    separate: false,
    start_over: Duration::ZERO,
    slowdown: 1,
    full_load: false,
    only_copies: false,
};

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    /// A neighbour takes most of the CPU time that the store has to spare.
    Neighbour,
    Starvation,
    BriefLackOfDisk,
    Restart,
    /// The store is away for just long enough that repairs begin.
    Absence,
    Loss,
    Join,
    Retirement,
}

impl Disturbance {
    const ALL: [Self; 8] = [
        Self::Neighbour,
        Self::Starvation,
        Self::BriefLackOfDisk,
        Self::Restart,
        Self::Absence,
        Self::Loss,
        Self::Join,
        Self::Retirement,
    ];

    /// The reasons for which the planner may act.
    fn justifies(self) -> &'static [Reason] {
        use Reason::*;
        match self {
            Self::Neighbour | Self::BriefLackOfDisk => &[],
            Self::Starvation => &[Waiting, Share],
            Self::Restart => &[Share],
            Self::Absence => &[Loss, Return, Team, Join, Share],
            Self::Loss => &[Loss, Share],
            Self::Join => &[Join, Team, Growth, Share],
            Self::Retirement => &[Retirement, Share],
        }
    }

    async fn befall(self, store: &mut Machine, client: &Client) -> Result<()> {
        match self {
            Self::Neighbour => store.conditions().neighbours_share = 0.6,
            Self::Starvation => store.conditions().is_starved = true,
            Self::BriefLackOfDisk => {
                store.conditions().is_nearly_full = true;
                sleep(Duration::from_secs(3)).await;
                store.conditions().is_nearly_full = false;
            }
            Self::Restart => {
                store.stop().await;
                store.start();
            }
            Self::Absence => {
                store.kill().await;
                sleep(Duration::from_secs(15)).await;
                store.start();
            }
            Self::Loss => store.kill().await,
            Self::Join => store.start(),
            Self::Retirement => retire(client, store).await?,
        }
        Ok(())
    }
}

#[derive(Deserialize)]
struct History {
    entries: Vec<Entry>,
    last: u64,
}

#[derive(Deserialize)]
struct Entry {
    kind: RecordKind,
    reason: Option<Reason>,
}

async fn history(client: &Client, after: u64) -> Result<History> {
    client.call(&Request::get(format!("/v1/cluster/history?after={after}&limit=1000"))).await
}

/// Each group with its generation and term, as the stores themselves have them. Any change shows, whoever made it.
fn layout(fleet: &Fleet) -> BTreeSet<(ShardId, u64, u64)> {
    let running = fleet.hosts.iter().flatten().filter(|it| it.is_running());
    let readings = running.filter_map(|it| it.hardware.readings.lock().clone());
    readings
        .flat_map(|it| it.activity.led)
        .map(|it| (it.route.shard, it.route.generation, it.route.term))
        .collect()
}

async fn demand_calm(world: &World, fleet: &Fleet, clients: &Clients<'_>) -> Result<()> {
    let (before, since) = (layout(fleet), world.elapsed());
    sleep(WATCHED).await;
    let changed = Vec::from_iter(layout(fleet).difference(&before).map(|it| it.0));
    ensure!(changed.is_empty(), "the groups {changed:?} have changed");
    let counts = clients.counts_since(since);
    ensure!(counts["failed"] == 0 && counts["longest wait"] <= LONGEST_CALM_WAIT, "clients saw {counts:?}");
    Ok(())
}

pub fn run_calm(seed: u64) -> Result<Passed> {
    run_alone(async move {
        // Each space stands for five.
        let world = World::new(seed, |rng| Knobs {
            stores_execute: true,
            cold_space_cost: Duration::from_millis(10),
            ..Knobs::of_a_fleet(rng)
        });
        let (disturbance, machines) = (Disturbance::ALL[seed as usize % 8], 4 + seed as usize / 8 % 4);
        let mut fleet = Fleet::new(world.clone(), machines, PLAIN)?;
        // The last machine is the one that is disturbed, and no client talks to it.
        let newcomer = fleet.hosts.pop_if(|_| matches!(disturbance, Disturbance::Join));
        fleet.start(0).await?;
        fleet.hosts.extend(newcomer);
        let clients =
            Clients::new(&world, fleet.hosts[..machines - 1].iter().flatten(), RATE * machines as u32)
                .await?;
        let client = &clients.client;
        let operator = async {
            demand_calm(&world, &fleet, &clients).await.context("with no disturbance")?;
            let (last, began, before) =
                (history(client, u64::MAX).await?.last, world.elapsed(), layout(&fleet));
            disturbance.befall(&mut fleet.hosts[machines - 1][0], client).await?;
            sleep_until(world.instant(began + CALM_AFTER)).await;
            demand_calm(&world, &fleet, &clients).await.context("a minute later")?;
            ensure!(client.cluster().await?.is_settled(), "the cluster has not settled");
            ensure!(!disturbance.justifies().is_empty() || layout(&fleet) == before, "groups have changed");
            let mut counts = BTreeMap::new();
            for Entry { kind, reason } in history(client, last).await?.entries {
                let Some(reason) = reason.filter(|_| kind <= RecordKind::Split) else { continue };
                ensure!(disturbance.justifies().contains(&reason), "a {kind:?} was ordered for {reason:?}");
                *counts.entry(format!("{kind:?} for {reason:?} after {disturbance:?}")).or_default() += 1;
            }
            Ok(counts)
        };
        let counts = tokio::select! {
            biased;
            counts = operator => counts.with_context(|| format!("{disturbance:?} among {machines} machines"))?,
            () = clients.keep_posting() => unreachable!("their rate stays"),
        };
        Ok(Passed::of(&world, counts))
    })
}

/// Each of three stores stops the moment that the last is ready, whose engine was full while it caught up.
/// That one must get its part of the shards, and no other may seem unready meanwhile, or while they are handed back.
pub fn run_hasty_restarts(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores_execute: true, ..Knobs::of_a_fleet(rng) });
        let mut fleet = Fleet::new(world.clone(), 3, PLAIN)?;
        fleet.start(0).await?;
        let clients = Clients::new(&world, fleet.hosts.iter().flatten(), 3 * RATE).await?;
        let hardware = Vec::from_iter(fleet.hosts.iter().flatten().map(|it| it.hardware.clone()));
        let readings = |store: usize| hardware[store].readings.lock().clone();
        let is_ready = |store: usize| readings(store).is_some_and(|it| it.readiness().is_ok());
        let away = &clients.avoided;
        let operator = async {
            sleep(WATCHED).await;
            for store in 0..3_usize {
                let machine = &mut fleet.hosts[store][0];
                away.set(Some(store));
                machine.stop().await;
                sleep(Duration::from_secs(1)).await;
                if let Some(last) = store.checked_sub(1) {
                    let leads = [0, 1, 2].map(|it| readings(it).map_or(0, |it| it.activity.led.len()));
                    ensure!(leads[last] >= 4, "store {last} was passed over: they lead {leads:?} groups");
                }
                machine.conditions().engine_is_clogged = true;
                machine.start();
                sleep(Duration::from_secs(3)).await;
                machine.conditions().engine_is_clogged = false;
                until("it to be ready", async || Ok(is_ready(store))).await?;
            }
            away.set(None);
            fleet.settle("the restarts", world.elapsed()).await
        };
        let balancer = async {
            sleep(WATCHED).await;
            loop {
                if let Some(store) = (0..3).find(|&it| away.get() != Some(it) && !is_ready(it)) {
                    return store;
                }
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            biased;
            result = operator => result?,
            store = balancer => bail!("the healthy store {store} is not ready"),
            () = clients.keep_posting() => unreachable!("their rate stays"),
        }
        let counts = clients.counts_since(0);
        ensure!(counts["failed"] == 0, "clients saw {counts:?}");
        Ok(Passed::of(&world, counts))
    })
}
