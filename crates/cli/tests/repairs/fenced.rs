//! Stores that were named as lost, and are not.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::LocalCluster;

use crate::{await_exit, await_ready, client_of, start};

pub async fn put(client: &Client, space: &str, text: &str) -> Result<()> {
    client
        .send_retrying(&Request::doc(Method::PUT, space, "note").json(&json!(text)))
        .await?
        .success()
        .map(drop)
}

/// Repeats the command until only groups without a copy are left, and returns their ids.
pub async fn recover(client: &Client, lost: &[&str]) -> Result<Vec<String>> {
    let body = json!({ "lost": lost, "acceptDataLoss": true });
    let (request, mut groups) = (Request::new(Method::POST, "/v1/cluster/recover").json(&body), Vec::new());
    until("the survivors to take over", async || {
        let mut answer = client.call::<Value>(&request).await?;
        groups = serde_json::from_value::<Vec<Value>>(answer["groups"].take())?;
        if groups.iter().any(|group| group["silent"] == json!([]) && group["survivors"] != json!([])) {
            assert_eq!(answer["fenced"].as_array().map(Vec::len), Some(lost.len()), "{answer}");
        }
        let is_controlled = client.send(0, &Request::get("/v1/cluster")).await?.status == 200;
        Ok(is_controlled && groups.iter().all(|group| group["survivors"] == json!([])))
    })
    .await?;
    let id = |group: &Value| Some(group["group"].as_str()?.rsplit(' ').next()?.to_owned());
    groups.iter().map(id).collect::<Option<_>>().context("a group has no id")
}

pub fn salvage(cluster: &LocalCluster, store: &str, shards: &str) -> Result<String> {
    let mut command = Command::new(&cluster.binary);
    command.args(["cluster", "salvage", "--name", store, "--keep", shards, "--data"]);
    Ok(String::from_utf8(command.arg(&cluster.node(store).data).output()?.stderr)?)
}

/// A space with a copy on `node-1`, or one without.
pub async fn find_space(client: &Client, is_on_first: bool) -> Result<String> {
    for space in (0..500).map(|number| format!("space-{number}")) {
        if client.status(&space).await?.replicas.contains(&"node-1".into()) == is_on_first {
            return Ok(space);
        }
    }
    anyhow::bail!("there is no such space")
}

/// As 0.2.0 left it: the flag at the end of the map is set, and the fence itself is missing.
fn note_fence_as_of_old(cluster: &LocalCluster, store: &str) -> Result<()> {
    let file = cluster.node(store).data.join("map");
    let mut map = std::fs::read(&file)?;
    map.truncate(map.len() - size_of::<bool>() - size_of::<u64>());
    map.push(1);
    map.extend(xxhash_rust::xxh3::xxh3_64(&map).to_le_bytes());
    Ok(std::fs::write(file, map)?)
}

#[tokio::test]
async fn a_shard_with_no_copy_left_comes_back_from_a_fenced_store_and_nothing_else_does() -> Result<()> {
    bring_a_shard_back(async |_, _| Ok(())).await
}

#[tokio::test]
async fn a_store_that_an_earlier_release_has_fenced_is_salvaged_at_the_first_try() -> Result<()> {
    bring_a_shard_back(async |cluster, store| note_fence_as_of_old(cluster, store)).await
}

#[tokio::test]
async fn a_fenced_store_keeps_its_data_for_a_salvage_if_its_label_is_damaged() -> Result<()> {
    bring_a_shard_back(async |cluster, store| {
        start_in_vain(cluster, store).await?;
        Ok(std::fs::write(cluster.node(store).data.join("LABEL"), "noise")?)
    })
    .await
}

#[tokio::test]
async fn a_fenced_store_without_its_map_sets_nothing_aside() -> Result<()> {
    bring_a_shard_back(async |cluster, store| {
        start_in_vain(cluster, store).await?;
        let data = cluster.node(store).data.clone();
        std::fs::remove_file(data.join("map"))?;
        std::fs::write(data.join("DAMAGED"), "state: a file has a bad block")?;
        start_in_vain(cluster, store).await?;
        Ok(std::fs::remove_file(data.join("DAMAGED"))?)
    })
    .await
}

#[tokio::test]
async fn a_store_whose_label_is_damaged_before_it_hears_of_its_fence_stops_and_keeps_its_data() -> Result<()>
{
    bring_a_shard_back(async |cluster, store| {
        Ok(std::fs::write(cluster.node(store).data.join("LABEL"), "noise")?)
    })
    .await
}

#[tokio::test]
async fn a_store_whose_label_is_lost_before_it_hears_of_its_fence_stops_and_keeps_its_data() -> Result<()> {
    bring_a_shard_back(async |cluster, store| {
        Ok(std::fs::remove_file(cluster.node(store).data.join("LABEL"))?)
    })
    .await
}

#[tokio::test]
async fn data_that_was_set_aside_before_the_fence_was_heard_of_can_be_moved_back() -> Result<()> {
    bring_a_shard_back(async |cluster, store| {
        let data = cluster.node(store).data.clone();
        ["LABEL", "OWNER"].into_iter().try_for_each(|file| std::fs::remove_file(data.join(file)))?;
        cluster.restart(store)?;
        await_exit(cluster, store).await?;
        for part in ["log", "state"] {
            std::fs::remove_dir_all(data.join(part))?;
            std::fs::rename(data.join("corrupt-1").join(part), data.join(part))?;
        }
        Ok(std::fs::remove_dir_all(data.join("corrupt-1"))?)
    })
    .await
}

#[tokio::test]
async fn a_shard_loses_nothing_if_all_its_stores_are_salvaged_and_the_first_was_behind() -> Result<()> {
    let mut cluster = start(4, &[]).await?;
    let (client, lost) = (client_of(&cluster, "node-1")?, ["node-2", "node-3", "node-4"]);
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    let stranded = find_space(&client, false).await?;
    cluster.kill(lost[0])?;
    put(&client, &stranded, "last").await?;
    lost[1..].iter().try_for_each(|store| cluster.kill(store))?;
    let shards = recover(&client, &lost).await?.join(",");
    for store in lost {
        start_in_vain(&mut cluster, store).await?;
        let complaint = salvage(&cluster, store, &shards)?;
        ensure!(complaint.is_empty(), "{complaint}");
        cluster.restart(store)?;
        if store == lost[0] {
            let request =
                Request::new(Method::POST, "/v1/cluster/recover").json(&json!({ "lost": lost[1..] }));
            for _ in 0..3 {
                until("the old copies to be listed, and left waiting", async || {
                    let groups: Vec<Value> =
                        serde_json::from_value(client.call::<Value>(&request).await?["groups"].take())?;
                    let waiting = groups.iter().filter(|it| it["survivors"] == json!([store]));
                    Ok(waiting.count() == shards.split(',').count())
                })
                .await?;
            }
        }
    }
    // Nobody has accepted a loss of these shards' writes.
    until("the shard to serve", async || Ok(client.get(&stranded, "note").await.is_ok())).await?;
    ensure!(client.get(&stranded, "note").await? == "last");
    until("every shard to have a copy", async || Ok(recover(&client, &[]).await?.is_empty())).await?;
    cluster.check_health()
}

async fn start_in_vain(cluster: &mut LocalCluster, store: &str) -> Result<()> {
    cluster.restart(store)?;
    await_exit(cluster, store).await?;
    ensure!(!cluster.node(store).data.join("corrupt-1").exists(), "its data was set aside");
    Ok(())
}

async fn bring_a_shard_back(prepare: impl AsyncFnOnce(&mut LocalCluster, &str) -> Result<()>) -> Result<()> {
    let mut cluster = start(4, &[]).await?;
    let client = client_of(&cluster, "node-1")?;
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    let (survived, stranded) = (find_space(&client, true).await?, find_space(&client, false).await?);
    put(&client, &survived, "before").await?;
    put(&client, &stranded, "before").await?;
    // Only a leader is sure to have the last write.
    let returning = client.status(&stranded).await?.leader;
    let mut lost = vec!["node-2", "node-3", "node-4"];
    lost.iter().try_for_each(|store| cluster.kill(store))?;
    let shards = recover(&client, &lost).await?.join(",");
    put(&client, &survived, "after").await?;

    ensure!(salvage(&cluster, &returning, &shards)?.contains("is not fenced"));
    prepare(&mut cluster, &returning).await?;
    start_in_vain(&mut cluster, &returning).await?;
    ensure!(salvage(&cluster, &returning, "99")?.contains("no whole copy of shard 99"));
    ensure!(salvage(&cluster, &returning, "control,99")?.contains("no whole copy of shard"));
    let complaint = salvage(&cluster, &returning, &shards)?;
    ensure!(complaint.is_empty(), "{complaint}");
    cluster.restart(&returning)?;
    lost.retain(|store| *store != returning);
    until("every shard to have a copy", async || Ok(recover(&client, &lost).await?.is_empty())).await?;
    await_ready(&cluster, &returning).await?;
    let client = client_of(&cluster, &returning)?;
    ensure!(
        client.get(&stranded, "note").await? == "before" && client.get(&survived, "note").await? == "after"
    );
    put(&client, &stranded, "after").await?;
    cluster.check_health()
}

#[tokio::test]
async fn the_command_sees_what_a_survivor_waits_for_after_a_restart_just_after_its_takeover() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let (client, lost) = (client_of(&cluster, "node-1")?, ["node-2", "node-3"]);
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    lost.iter().try_for_each(|store| cluster.kill(store))?;
    let request = |acts: bool| {
        Request::new(Method::POST, "/v1/cluster/recover")
            .json(&json!({ "lost": lost, "acceptDataLoss": acts }))
    };
    let finds_any =
        async |acts| anyhow::Ok(client.call::<Value>(&request(acts)).await?["groups"] != json!([]));
    until("all groups to lack a leader", async || {
        Ok(client.call::<Value>(&request(false)).await?["groups"]
            .as_array()
            .is_some_and(|all| all.len() == 25))
    })
    .await?;
    ensure!(finds_any(true).await?);
    put(&client, "shop", "after").await?;
    cluster.kill("node-1")?;
    cluster.restart("node-1")?;
    // The first survey may be over before a slow machine's roll call has named anyone.
    let is_waiting: bool = finds_any(false).await? | finds_any(false).await?;
    if !is_waiting {
        let has_status = async || Ok(client.send(0, &Request::get("/v1/cluster")).await?.status == 200);
        until("the control group, which was said to need nothing", has_status).await?;
    }
    recover(&client, &lost).await?;
    ensure!(client.get("shop", "note").await? == "after");
    cluster.check_health()
}
