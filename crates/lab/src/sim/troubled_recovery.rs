//! A recovery during which any node may stall, be cut off or restart, while the lost stores come back empty and clients write.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join, join_all};
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::lost_majority::{await_three_copies, found_with_data, spaces};
use super::machine::{Disk, Machine};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

const SURVEY_MS: u64 = 2_000;
const PATIENCE: Duration = Duration::from_secs(5);

/// No emptied store may be stopped, and nothing that is acknowledged after the loss may vanish.
pub fn run_troubled_recovery(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let stores = 3 + seed as usize % 3;
        let world = World::new(seed, |rng| Knobs { stores, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        machines[..stores].shuffle(&mut *world.rng());
        let lost = world.rng().random_range(1..=2);
        let without_power = if lost == 1 || world.rng().random() { stores } else { lost };
        for store in &mut machines[..without_power] {
            store.cut_power().await;
        }
        machines[lost..without_power].iter_mut().for_each(Machine::start);

        let is_over = Cell::new(false);
        let operate = async {
            let outcome = recover_in_trouble(&world, &mut machines, lost, &client).await;
            is_over.set(true);
            outcome
        };
        let (outcome, written) =
            join(operate, join_all(spaces().map(|it| write(&client, it, &is_over)))).await;
        ensure!(machines.iter().all(|it| !it.conditions().retired), "a store that started empty was fenced");
        outcome?;
        for (space, id) in written.into_iter().flatten() {
            ensure!(client.get(&space, &id).await? == "kept", "{space} has lost {id}");
        }
        Ok(Passed::of(&world, Default::default()))
    })
}

async fn recover_in_trouble(
    world: &World,
    machines: &mut [Machine],
    lost: usize,
    client: &Client,
) -> Result<()> {
    let all = Vec::from_iter(machines.iter().map(|it| it.info.id()));
    let (lost, rest) = machines.split_at_mut(lost);
    let names = Vec::from_iter(lost.iter().map(|store| &store.info.name));
    let recover = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": names, "acceptDataLoss": true }));
    let below = |limit: u64| world.rng().random_range(0..limit);
    // From a few milliseconds to a few seconds.
    let a_while = || Duration::from_millis(below(4 << below(11)));
    sleep(a_while()).await;
    rest[below(rest.len() as u64) as usize].conditions().disk_delay = below(600);
    let (asked, victim) = (below(rest.len() as u64) as usize, below(rest.len() as u64) as usize);
    let asked = connect(&rest[asked..=asked])?;
    let first_run = Duration::from_millis(SURVEY_MS - 5) + a_while();
    let _ = join(timeout(first_run, asked.send(0, &recover)), sleep(first_run)).await;
    let id = rest[victim].info.id();
    match below(4) {
        0 => rest[victim].hardware.set_paused(true),
        1 => world
            .network()
            .cuts
            .extend(all.iter().filter(|&&it| it != id).flat_map(|&it| [(id, it), (it, id)])),
        2 => rest[victim].restart().await,
        _ => {}
    }
    for _ in 0..below(3) {
        let _ = timeout(PATIENCE, client.send(client.next_node(), &recover)).await;
    }
    for store in lost {
        sleep(a_while()).await;
        store.disk = Disk::default();
        store.start();
    }
    sleep(4 * a_while()).await;
    rest[victim].hardware.set_paused(false);
    world.network().cuts.clear();
    sleep(a_while()).await;
    rest.iter().for_each(|machine| machine.conditions().disk_delay = 0);
    let recover = recover.json(&json!({ "lost": [], "acceptDataLoss": true }));
    until("every group to have a leader", async || {
        Ok(client.call::<serde_json::Value>(&recover).await?["groups"] == json!([]))
    })
    .await?;
    await_three_copies(client).await
}

/// Returns the documents that were acknowledged.
async fn write(client: &Client, space: String, is_over: &Cell<bool>) -> Vec<(String, String)> {
    let mut written = Vec::new();
    for id in (0..).map(|number| format!("doc-{number}")).take_while(|_| !is_over.get()) {
        let put = Request::doc(Method::PUT, &space, &id).json(&json!("kept"));
        let answer = timeout(Duration::from_secs(1), client.send(client.next_node(), &put)).await;
        if answer.is_ok_and(|it| it.is_ok_and(|it| it.success().is_ok())) {
            written.push((space.clone(), id));
        }
        sleep(Duration::from_millis(50)).await;
    }
    written
}
