//! One of three stores stays away while the others restart: first their processes, and then after a loss of power.
//! The ordinary runs bring every store back, which would hide a cluster that only waits for it.

use std::collections::BTreeMap;
use std::slice;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::json;
use tokio::time::sleep;

use super::lost_majority::{
    TIME_TO_FENCE, await_three_copies, demand_fenced, found_with_data, spaces, write_everywhere,
};
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

pub fn run_store_stays_away(seed: u64) -> Result<Passed> {
    run_alone(async move {
        // A store that has been demoted is not waited for.
        let world = World::new(seed, |rng| Knobs { stores: 3, demote_after: 600_000, ..Knobs::draw(rng) });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        machines[..3].shuffle(&mut *world.rng());
        let (away, rest) = machines.split_first_mut().expect("there are stores");
        let client = connect(&*rest)?;
        client.found().await;
        write_everywhere(&client, "founded").await?;
        await_three_copies(&client).await?;

        away.cut_power().await;
        for round in 0..3 {
            let (store, pause) = (round % 2, world.rng().random_range(0..2_000));
            sleep(Duration::from_millis(pause)).await;
            rest[store].restart().await;
            write_everywhere(&client, "restarted").await?;
        }

        for machine in &mut *rest {
            machine.cut_power().await;
            machine.start();
        }
        resume_without(&client, away).await?;
        for space in spaces() {
            ensure!(client.get(&space, "note").await? == "restarted", "{space} has lost a write");
        }
        write_everywhere(&client, "resumed").await?;

        away.start();
        sleep(TIME_TO_FENCE).await;
        demand_fenced(slice::from_ref(away), "when it returned")?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

async fn resume_without(client: &Client, away: &Machine) -> Result<()> {
    let hint = format!("--without {}", away.info.name);
    let is_named = async || {
        Ok(String::from_utf8_lossy(&client.send(0, &Request::get("/v1/cluster")).await?.body).contains(&hint))
    };
    until("the status to name the store", is_named).await?;
    let resume = Request::new(Method::POST, "/v1/cluster/resume")
        .json(&json!({ "without": [away.info.name], "noDiskWasRestored": true }));
    client.send_retrying(&resume).await?.success()?;
    Ok(())
}

/// The fourth store, which is not in the control group, misses a roll call. In even seeds it shared the loss of power. In
/// odd ones it had long been down when the others' snapshots were taken, and its own is from after its return.
pub fn run_missed_roll_call(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 4, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let (stores, [away, ..]) = machines.split_at_mut(3) else { unreachable!("there are four stores") };
        let (client, was_down) = (connect(&*stores)?, seed % 2 == 1);
        if was_down {
            away.cut_power().await;
            sleep(Duration::from_millis(3 * world.knobs.placement.replace_after)).await;
        }
        let snapshots = Vec::from_iter(stores.iter().map(|store| store.disk.copy(&mut *world.rng())));
        if was_down {
            away.start();
            sleep(Duration::from_millis(world.knobs.placement.replace_after)).await;
        }
        away.cut_power().await;
        for (store, snapshot) in stores.iter_mut().zip(snapshots) {
            store.cut_power().await;
            store.disk = snapshot;
        }
        world.network().drop_packets_among(&Vec::from_iter(stores.iter().map(|store| store.info.id())));
        stores.iter_mut().for_each(Machine::start);
        if !was_down {
            resume_without(&client, away).await?;
        }
        write_everywhere(&client, "after").await?;

        away.start();
        let has_stopped =
            async || Ok(if was_down { away.conditions().must_be_emptied } else { away.conditions().retired });
        until("the store to stop", has_stopped).await?;
        away.empty_if_asked().await;
        await_three_copies(&client).await?;
        for space in spaces() {
            ensure!(client.get(&space, "note").await? == "after", "{space} has lost a write");
        }
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}
