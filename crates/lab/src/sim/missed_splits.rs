//! A store misses splits, one of the shards then loses all its copies, and the store returns without a fence.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tidewell_control::Policy;
use tokio::time::sleep;

use super::lost_majority::found_with_data;
use super::trial::{Passed, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

const SPACES: usize = 120;
/// For a copy to catch up, or to find that it was removed.
const AMPLE_TIME: Duration = Duration::from_secs(20);

pub fn run_return_after_missed_splits(seed: u64) -> Result<Passed> {
    run(seed, false)
}

/// The store is first named as lost, to a run that has nothing left to take over.
pub fn run_return_of_a_named_store(seed: u64) -> Result<Passed> {
    run(seed, true)
}

fn run(seed: u64, is_named: bool) -> Result<Passed> {
    run_alone(async move {
        let placement = Policy { split_bytes: 16 << 10, ..Policy::default() };
        let world = World::new(seed, |rng| Knobs { stores: 9, placement, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        // The control group's members are a team, whose shards cannot be lost without it.
        let nodes = client.cluster().await?.nodes;
        let apart = machines[..9]
            .iter()
            .position(|it| nodes.iter().any(|node| !node.control && node.name == it.info.name.as_str()));
        machines.swap(0, apart.context("all stores are in the control group")?);
        let (returning, mut its_spaces) = (machines[0].info.name.to_string(), Vec::new());
        let spaces = Vec::from_iter((0..SPACES).map(|number| format!("shop-{number}")));
        for space in &spaces {
            put(&client, space, "note", "kept").await?;
        }
        sleep(AMPLE_TIME).await;
        for space in &spaces {
            if client.status(space).await?.replicas.contains(&returning) {
                its_spaces.push(space);
            }
        }
        machines[0].kill().await;
        let shards = client.cluster().await?.shards;
        for space in &its_spaces {
            put(&client, space, "bulk", &"x".repeat(12 << 10)).await?;
        }
        until("splits", async || Ok(client.cluster().await?.shards > shards + 3)).await?;
        sleep(3 * AMPLE_TIME).await;

        its_spaces.shuffle(&mut *world.rng());
        let (space, lost) = space_apart_from_control(&client, &its_spaces).await?;
        for store in machines.iter_mut().filter(|it| lost.contains(&it.info.name.to_string())) {
            store.kill().await;
        }
        if is_named {
            let recover = async |names: &[String]| {
                sleep(AMPLE_TIME).await;
                ensure!(client.call::<Value>(&recovery(names)).await?["groups"] != json!([]));
                Ok(())
            };
            // The other shards are taken over only if it answers, which it does without its volume.
            let volume = std::mem::take(&mut machines[0].disk);
            machines[0].start();
            recover(&lost).await?;
            recover(&lost).await?;
            sleep(AMPLE_TIME).await;
            machines[0].kill().await;
            machines[0].disk = volume;
            recover(std::slice::from_ref(&returning)).await?;
            recover(&[&lost[..], &[returning]].concat()).await?;
        }
        machines[0].start();
        sleep(AMPLE_TIME).await;
        let recover = recovery(&lost);
        until("the shard to come back from the old copy", async || {
            client.call::<Value>(&recover).await?;
            Ok(client.get(space, "note").await.is_ok_and(|note| note == "kept"))
        })
        .await?;
        put(&client, space, "note", "after").await?;
        Ok(Passed::of(&world, Default::default()))
    })
}

fn recovery(lost: &[String]) -> Request {
    Request::new(Method::POST, "/v1/cluster/recover").json(&json!({ "lost": lost, "acceptDataLoss": true }))
}

async fn put(client: &Client, space: &str, id: &str, text: &str) -> Result<()> {
    client.send_retrying(&Request::doc(Method::PUT, space, id).json(&json!(text))).await?.success().map(drop)
}

/// With its replicas, which the control group can lose.
async fn space_apart_from_control<'a>(
    client: &Client,
    spaces: &[&'a String],
) -> Result<(&'a str, Vec<String>)> {
    let (nodes, mut found) = (client.cluster().await?.nodes, None);
    for &space in spaces {
        let replicas = client.status(space).await?.replicas;
        if nodes.iter().filter(|node| node.control && replicas.contains(&node.name)).count() < 2 {
            found = Some((space.as_str(), replicas));
        }
    }
    found.context("every space shares its stores with the control group")
}
