//! Snapshots from both sides of a large change: stores retire, or join and split the shards. The restored stores start in
//! two waves, and clients write as soon as anything answers. No such write may be lost, nor any from before the snapshots.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tidewell_model::cluster::Role;
use tokio::time::{sleep, timeout};

use super::lost_majority::{await_three_copies, found_with_data};
use super::machine::{Disk, Machine};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

const SPACES: usize = 40;
const WAVE: Duration = Duration::from_secs(6);
const OPERATORS_VISITS: usize = 6;

pub fn run_straddled_restore(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let retires = seed.is_multiple_of(2);
        let stores = if retires { 6 } else { 4 };
        let world = World::new(seed, |rng| Knobs { stores, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let mut executors = machines.split_off(stores);
        // The first three are the control group.
        if world.rng().random() {
            machines.shuffle(&mut *world.rng());
        }
        let client = connect(&machines[3..])?;
        let mut written = write_where_possible(&client, "before").await;
        ensure!(written.len() == SPACES, "the cluster did not take all writes");

        sleep(WAVE).await;
        let copy = |store: &Machine| store.disk.copy(&mut *world.rng());
        let mut snapshots = Vec::from_iter(machines.iter().map(copy));
        if retires {
            for store in &machines[..3] {
                retire(&client, store).await?;
            }
        } else {
            let shards = client.cluster().await?.shards;
            machines.extend((5..=12).map(|number| Machine::new(&world, Role::Store, number, number)));
            machines.iter_mut().for_each(Machine::start);
            until("splits", async || Ok(client.cluster().await?.shards >= 2 * shards)).await?;
            snapshots.resize_with(machines.len(), Disk::default);
        }
        let lull = world.rng().random_range(Duration::ZERO..3 * WAVE);
        sleep(lull).await;
        for at in 3..machines.len() {
            // A store that has joined may keep its data only if some founder's snapshot knows of it.
            if at < stores || world.rng().random_ratio(1, 3) {
                snapshots[at] = copy(&machines[at]);
            }
        }

        put_back(&world, &mut machines, snapshots).await;
        if world.rng().random() {
            machines.rotate_left(3);
        }
        for (wave, count) in [("first", 3), ("second", machines.len())] {
            machines[..count].iter_mut().for_each(Machine::start);
            sleep(WAVE).await;
            written.extend(write_where_possible(&connect(&machines[..count])?, wave).await);
        }

        machines.append(&mut executors);
        let client = connect(machines.iter().filter(|machine| !machine.conditions().retired))?;
        let write =
            async |visit| written.extend(write_where_possible(&client, &format!("visit-{visit}")).await);
        let visits = recover_all(&client, write).await?;
        check_whole(&client, &machines, &written).await?;
        Ok(Passed::of(&world, BTreeMap::from([("visits of the operator".into(), visits as u64)])))
    })
}

/// Stores join, so shards split and move. Most founders go back to before that, but a majority of the control group
/// has written nothing since its snapshots. Its markers fit, so nobody calls the roll.
pub fn run_restore_without_a_roll_call(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let (stores, early) = (6, 2..6);
        let world = World::new(seed, |rng| Knobs { stores, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        let mut executors = machines.split_off(stores);
        let mut written = write_where_possible(&client, "before").await;
        ensure!(written.len() == SPACES, "the cluster did not take all writes");
        sleep(WAVE).await;
        let snapshots =
            Vec::from_iter(machines[early.clone()].iter().map(|store| store.disk.copy(&mut *world.rng())));

        let shards = client.cluster().await?.shards;
        machines.extend((7..=9).map(|number| Machine::new(&world, Role::Store, number, number)));
        machines.iter_mut().for_each(Machine::start);
        until("splits", async || Ok(client.cluster().await?.shards > shards)).await?;
        let lull = world.rng().random_range(WAVE / 2..2 * WAVE);
        sleep(lull).await;
        join_all(machines.iter_mut().map(Machine::end_process)).await;
        put_back(&world, &mut machines[early], snapshots).await;
        world.network().drop_packets_among(&Vec::from_iter(machines.iter().map(|store| store.info.id())));

        machines.append(&mut executors);
        machines.iter_mut().for_each(Machine::start);
        sleep(WAVE).await;
        written.extend(write_where_possible(&client, "after").await);
        let write =
            async |visit| written.extend(write_where_possible(&client, &format!("visit-{visit}")).await);
        let visits = recover_all(&client, write).await?;
        check_whole(&client, &machines, &written).await?;
        Ok(Passed::of(&world, BTreeMap::from([("visits of the operator".into(), visits as u64)])))
    })
}

async fn check_whole(client: &Client, machines: &[Machine], written: &[(String, String)]) -> Result<()> {
    await_three_copies(client).await?;
    let is_ready =
        |store: &Machine| store.hardware.readings.lock().as_ref().is_some_and(|it| it.readiness().is_ok());
    let running = || machines.iter().filter(|it| it.is_store() && !it.conditions().retired);
    until("every store to be ready", async || Ok(running().all(is_ready))).await?;
    for (space, id) in written {
        ensure!(client.get(space, id).await? == true, "{space} has lost the write {id:?}");
    }
    Ok(())
}

/// Three stores replace the founders between the snapshots, and are not emptied. Counts the sides that then take writes.
pub fn run_restore_of_strangers(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores_execute: true, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let _executors = machines.split_off(3);
        let copy = |store: &Machine| store.disk.copy(&mut *world.rng());
        let mut snapshots = Vec::from_iter(machines.iter().map(copy));
        machines.extend((4..=6).map(|number| Machine::new(&world, Role::Store, number, number)));
        machines.iter_mut().for_each(Machine::start);
        sleep(WAVE).await;
        let client = connect(&machines[3..])?;
        for store in &machines[..3] {
            retire(&client, store).await?;
        }
        snapshots.extend(machines[3..].iter().map(copy));
        put_back(&world, &mut machines, snapshots).await;
        // Neither side's map has a store of the other, so neither misses it.
        let ids = Vec::from_iter(machines.iter().map(|store| store.info.id()));
        let links =
            ids[..3].iter().flat_map(|&old| ids[3..].iter().flat_map(move |&new| [(old, new), (new, old)]));
        world.network().cuts.extend(links);
        machines.iter_mut().for_each(Machine::start);
        sleep(WAVE).await;
        let mut sides = 0;
        for side in machines.chunks(3) {
            sides += u64::from(!write_where_possible(&connect(side)?, "after").await.is_empty());
        }
        Ok(Passed::of(&world, BTreeMap::from([("sides".into(), sides)])))
    })
}

/// Repeats the operator's command until it finds nothing more, and counts the visits that found something.
pub(super) async fn recover_all(client: &Client, mut after_visit: impl AsyncFnMut(usize)) -> Result<usize> {
    let recover = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": [], "acceptDataLoss": true }));
    let mut visits = 0;
    while client.call::<Value>(&recover).await?["groups"] != json!([]) {
        visits += 1;
        ensure!(visits <= OPERATORS_VISITS, "the operator's command does not bring every group back");
        after_visit(visits).await;
        sleep(WAVE).await;
    }
    Ok(visits)
}

pub(super) async fn retire(client: &Client, store: &Machine) -> Result<()> {
    let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{}", store.info.name));
    client.send_retrying(&request).await?.success()?;
    until("a retirement", async || Ok(store.conditions().retired)).await
}

pub(super) async fn put_back(world: &World, machines: &mut [Machine], snapshots: Vec<Disk>) {
    for (store, snapshot) in machines.iter_mut().zip(snapshots) {
        store.kill().await;
        (store.disk, store.conditions().retired) = (snapshot, false);
    }
    world.network().drop_packets_among(&Vec::from_iter(machines.iter().map(|store| store.info.id())));
}

/// Gives the spaces and ids of the writes that were acknowledged.
async fn write_where_possible(client: &Client, id: &str) -> Vec<(String, String)> {
    let write = async |number| {
        let space = format!("place-{number}");
        let request = Request::doc(Method::PUT, &space, id).json(&json!(true));
        timeout(WAVE, client.send_retrying(&request)).await.ok()?.ok()?.success().ok()?;
        Some((space, id.to_owned()))
    };
    join_all((0..SPACES).map(write)).await.into_iter().flatten().collect()
}
