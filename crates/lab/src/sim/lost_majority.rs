//! Losses that only `cluster recover` mends. The promises do not cover them, so they are no faults of the ordinary runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tidewell_control::Policy;
use tidewell_model::Millis;
use tokio::time::sleep;

use super::machine::{Disk, Machine};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

const SPACES: usize = 6;
/// A few attempts of the recovered cluster to reach them.
pub(super) const TIME_TO_FENCE: Duration = Duration::from_secs(2);
const TIME_TO_SAVE_THE_MAP: Duration = Duration::from_secs(2);
const TIME_TO_FLUSH: Duration = Duration::from_secs(310);
const LONGEST_STALL: Millis = 20_000;

/// Every copy comes back from before a change of members that the map remembers.
pub fn run_copies_behind_the_map(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 3, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        let snapshots = take_snapshots(&world, &machines);
        machines[0].kill().await;
        sleep(Duration::from_millis(2 * world.knobs.demote_after)).await;
        restore_and_recover(&mut machines, snapshots, &client).await?;
        Ok(Passed::of(&world, Default::default()))
    })
}

/// The store with the newest snapshot has lost its state, and its log begins after the others' end.
pub fn run_newest_state_lost(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 3, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        let mut snapshots = take_snapshots(&world, &machines);
        for _ in 0..3 {
            write_everywhere(&client, "between").await?;
            sleep(TIME_TO_FLUSH).await;
        }
        snapshots[0] = Disk { engine: Default::default(), ..machines[0].disk.copy(&mut *world.rng()) };
        restore_and_recover(&mut machines, snapshots, &client).await?;
        Ok(Passed::of(&world, Default::default()))
    })
}

/// Every copy comes back from before the splits that the map remembers.
pub fn run_lost_splits(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let placement = Policy { split_bytes: 4 << 10, ..Policy::default() };
        let world = World::new(seed, |rng| Knobs { stores: 3, placement, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        let shards = client.cluster().await?.shards;
        let snapshots = take_snapshots(&world, &machines);
        for number in 0..50 {
            let bulk = Request::doc(Method::PUT, &format!("bulky-{number}"), "bulk");
            client.send_retrying(&bulk.json(&json!("x".repeat(2 << 10)))).await?.success()?;
        }
        until("splits", async || Ok(client.cluster().await?.shards > shards + 3)).await?;
        await_three_copies(&client).await?;
        sleep(TIME_TO_SAVE_THE_MAP).await;
        restore_and_recover(&mut machines, snapshots, &client).await?;
        Ok(Passed::of(&world, Default::default()))
    })
}

pub(super) async fn found_with_data(world: &Arc<World>) -> Result<(Vec<Machine>, Client)> {
    tokio::task::spawn_local(world.clone().carry_packets());
    let mut machines = Machine::all(world);
    machines.iter_mut().for_each(Machine::start);
    let client = connect(&machines)?;
    client.found().await;
    write_everywhere(&client, "before").await?;
    await_three_copies(&client).await?;
    Ok((machines, client))
}

fn take_snapshots(world: &World, machines: &[Machine]) -> Vec<Disk> {
    machines[..3].iter().map(|store| store.disk.copy(&mut *world.rng())).collect()
}

/// Puts back all but the maps.
async fn restore_and_recover(machines: &mut [Machine], snapshots: Vec<Disk>, client: &Client) -> Result<()> {
    for (store, old) in machines.iter_mut().zip(snapshots) {
        store.kill().await;
        (store.disk.log, store.disk.engine) = (old.log, old.engine);
    }
    machines.iter_mut().for_each(Machine::start);
    sleep(Duration::from_millis(LONGEST_STALL)).await;
    let recover = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": [], "acceptDataLoss": true }));
    let is_led = async || Ok(client.call::<Value>(&recover).await?["groups"] == json!([]));
    ensure!(!is_led().await?, "no group waited for the operator");
    until("every group to have a leader", is_led).await?;
    for space in spaces() {
        ensure!(client.get(&space, "note").await? == "before", "{space} has lost what its snapshots had");
    }
    write_everywhere(client, "after").await?;
    await_three_copies(client).await
}

/// Two of three stores stall, and the operator recovers the cluster without them. Then they wake, and nothing that
/// they send gets out.
pub fn run_lost_majority(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 3, ..Knobs::draw(rng) });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        machines[..3].shuffle(&mut *world.rng());
        let (lost, rest) = machines.split_at_mut(2);
        let client = connect(&*rest)?;
        client.found().await;
        write_everywhere(&client, "before").await?;
        await_three_copies(&client).await?;

        lost.iter().for_each(|store| store.hardware.set_paused(true));
        let names = Vec::from_iter(lost.iter().map(|store| &store.info.name));
        let recover = Request::new(Method::POST, "/v1/cluster/recover")
            .json(&json!({ "lost": names, "acceptDataLoss": true }));
        let is_led = async || {
            sleep(TIME_TO_FENCE).await;
            Ok(client.call::<Value>(&recover).await?["groups"] == json!([]))
        };
        until("every group to have a leader", is_led).await?;
        write_everywhere(&client, "after").await?;
        let stall = world.rng().random_range(0..LONGEST_STALL);
        sleep(Duration::from_millis(stall)).await;

        let outward = lost.iter().flat_map(|from| rest.iter().map(|to| (from.info.id(), to.info.id())));
        world.network().cuts.extend(outward);
        // What was sent to a stalled node waits for it, but a real link would have broken long since.
        world.network().shown.clear();
        lost.iter().for_each(|store| store.hardware.set_paused(false));
        sleep(TIME_TO_FENCE).await;
        demand_fenced(lost, "once they woke")?;

        // With nobody to tell them again.
        let inward = Vec::from_iter(world.network().cuts.iter().map(|&(from, to)| (to, from)));
        world.network().cuts.extend(inward);
        for store in &mut *lost {
            store.conditions().retired = false;
            store.restart().await;
        }
        sleep(TIME_TO_FENCE).await;
        demand_fenced(lost, "after a restart")?;

        world.network().cuts.clear();
        for store in &mut *lost {
            store.kill().await;
            (store.conditions().retired, store.disk) = (false, Disk::default());
            store.start();
        }
        await_three_copies(&client).await?;
        rest[0].kill().await;
        let client = connect(&*lost)?;
        for space in spaces() {
            ensure!(client.get(&space, "note").await? == "after", "{space} has lost a write");
        }
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// Two of three stores die, and the operator is quicker than the survivor's leaders, which have yet to step down.
/// One command must be enough.
pub fn run_prompt_recovery(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 3, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        let groups = 1 + client.cluster().await?.shards as usize;
        write_everywhere(&client, "last").await?;
        sleep(TIME_TO_SAVE_THE_MAP).await;
        machines[..3].rotate_left(seed as usize % 3);
        let (lost, rest) = machines.split_at_mut(2);
        for store in &mut *lost {
            store.cut_power().await;
        }
        let (client, names) = (connect(&*rest)?, Vec::from_iter(lost.iter().map(|store| &store.info.name)));
        let stranded = async |acts: bool| {
            let recover = Request::new(Method::POST, "/v1/cluster/recover")
                .json(&json!({ "lost": names, "acceptDataLoss": acts }));
            anyhow::Ok(client.call::<Value>(&recover).await?["groups"].as_array().map(Vec::len))
        };
        let found = stranded(true).await?;
        ensure!(found == Some(groups), "it has found {found:?} of {groups} groups");
        until("every group to have a leader", async || Ok(stranded(false).await? == Some(0))).await?;
        for space in spaces() {
            ensure!(client.get(&space, "note").await? == "last", "{space} has lost a write");
        }
        write_everywhere(&client, "after").await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// Three of seven stores die, which is an outage, until the operator names them as lost. From then on the shards that have
/// kept their majority must not wait for them either.
pub fn run_repairs_after_a_recovery(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 7, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        let mut names = client.status("space-0").await?.replicas;
        let mut others = client.cluster().await?.nodes.into_iter();
        let third = others.find(|it| it.role.stores() && !it.control && !names.contains(&it.name));
        names[2] = third.context("every store has a copy")?.name;
        machines.sort_by_key(|it| !names.contains(&it.info.name.to_string()));
        let (lost, rest) = machines.split_at_mut(3);
        for store in lost {
            store.cut_power().await;
        }
        sleep(Duration::from_millis(LONGEST_STALL)).await;
        let recover = Request::new(Method::POST, "/v1/cluster/recover")
            .json(&json!({ "lost": names, "acceptDataLoss": true }));
        let client = connect(&*rest)?;
        client.call::<Value>(&recover).await?;
        sleep(Duration::from_millis(2 * LONGEST_STALL)).await;
        let short = client.cluster().await?.under_replicated;
        ensure!(short == 0, "{short} groups still lack a copy");
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

pub(super) fn spaces() -> impl Iterator<Item = String> {
    (0..SPACES).map(|number| format!("space-{number}"))
}

pub(super) async fn write_everywhere(client: &Client, text: &str) -> Result<()> {
    for space in spaces() {
        client
            .send_retrying(&Request::doc(Method::PUT, &space, "note").json(&json!(text)))
            .await?
            .success()?;
    }
    Ok(())
}

pub(super) async fn await_three_copies(client: &Client) -> Result<()> {
    until("three copies of everything", async || Ok(client.cluster().await?.is_settled())).await
}

pub(super) fn demand_fenced(stores: &[Machine], when: &str) -> Result<()> {
    ensure!(stores.iter().all(|store| store.conditions().retired), "the lost stores still ran {when}");
    Ok(())
}
