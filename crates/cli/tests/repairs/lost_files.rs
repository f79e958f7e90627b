//! Stores whose `map` is gone, damaged or unreadable, and a lone store whose data is.

use std::fs;

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Request};
use tidewell_lab::local::{LocalCluster, Role};
use tidewell_node::{marker_path, read_secret};

use crate::{await_exit, await_ready, client_of, flag, node_mut, set_seed, start};

async fn id_of(client: &Client) -> Result<Option<String>> {
    Ok(client.cluster().await?.id)
}

fn lose_map(cluster: &mut LocalCluster, store: &str) -> Result<()> {
    cluster.kill(store)?;
    Ok(fs::write(cluster.node(store).data.join("map"), "noise")?)
}

#[tokio::test]
async fn a_store_that_is_its_own_seed_founds_nothing_when_it_loses_its_map() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let store = cluster.add(Role::Both)?;
    let client = client_of(&cluster, &store)?;
    until("its share", async || {
        let view = client.cluster().await?;
        Ok(view.is_settled() && view.nodes.iter().any(|it| it.name == store && it.shards > 0))
    })
    .await?;
    let id = id_of(&client).await?;
    lose_map(&mut cluster, &store)?;
    let own_address = flag(node_mut(&mut cluster, &store)?, "--listen")?.clone();
    set_seed(node_mut(&mut cluster, &store)?, &own_address);
    cluster.restart(&store)?;
    await_ready(&cluster, &store).await?;
    ensure!(id_of(&client).await? == id && client.get("shop", "note").await? == "kept");
    cluster.check_health()
}

#[tokio::test]
async fn a_store_that_has_lost_its_map_does_not_join_the_cluster_of_other_seeds() -> Result<()> {
    let (mut cluster, mut other) = (start(3, &[]).await?, start(3, &[]).await?);
    let seed = flag(node_mut(&mut other, "node-1")?, "--listen")?.clone();
    cluster.kill_all()?;
    other.kill("node-2")?;
    lose_map(&mut cluster, "node-2")?;
    fs::copy(other.dir.join("secret"), cluster.dir.join("secret"))?;
    set_seed(node_mut(&mut cluster, "node-2")?, &seed);
    cluster.restart("node-2")?;
    let is_refused =
        async || Ok(fs::read_to_string(cluster.log_path("node-2"))?.contains("is of the cluster"));
    until("its links to be refused", is_refused).await?;
    ensure!(fs::read(cluster.node("node-2").data.join("map"))? == b"noise");
    Ok(())
}

/// The other two go on without it. It has yet to hear of that.
async fn fence_node_3(cluster: &mut LocalCluster) -> Result<()> {
    cluster.kill_all()?;
    for store in ["node-1", "node-2"] {
        let secret = read_secret(&cluster.dir.join("secret"))?;
        fs::remove_file(marker_path(&secret, store)?)?;
        cluster.restart(store)?;
    }
    let url = &cluster.node("node-1").url;
    let resume =
        ["resume", "--without", "node-3", "--no-disk-was-restored", "--url", url, "--token", &cluster.token];
    let client = client_of(cluster, "node-1")?;
    until("the others to go on", async || {
        cluster.operate(&resume).ok();
        Ok(client.send(0, &Request::get("/readyz")).await.is_ok_and(|it| it.status == 200))
    })
    .await
}

#[tokio::test]
async fn a_fence_neither_lapses_nor_returns_with_the_loss_of_the_map() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    fence_node_3(&mut cluster).await?;
    cluster.restart("node-3")?;
    await_exit(&mut cluster, "node-3").await?;

    ["node-1", "node-2"].into_iter().for_each(|store| cluster.pause(store));
    lose_map(&mut cluster, "node-3")?;
    cluster.restart("node-3")?;
    ensure!(
        await_exit(&mut cluster, "node-3").await?.matches("error: this store was named as lost").count() == 2
    );
    ["node-1", "node-2"].into_iter().for_each(|store| cluster.resume(store));

    cluster.wipe("node-3")?;
    for _ in 0..2 {
        cluster.restart("node-3")?;
        await_ready(&cluster, "node-3").await?;
        lose_map(&mut cluster, "node-3")?;
    }
    cluster.check_health()
}

fn lose_map_and_state(cluster: &mut LocalCluster, store: &str) -> Result<()> {
    lose_map(cluster, store)?;
    Ok(fs::write(cluster.node(store).data.join("DAMAGED"), "state: a file has a bad block")?)
}

#[tokio::test]
async fn a_store_without_map_and_state_is_fenced_for_its_log() -> Result<()> {
    for has_records in [true, false] {
        let mut cluster = start(3, &[]).await?;
        fence_node_3(&mut cluster).await?;
        lose_map_and_state(&mut cluster, "node-3")?;
        let data = cluster.node("node-3").data.clone();
        if !has_records {
            fs::remove_file(data.join("state/CURRENT"))?;
        }
        cluster.restart("node-3")?;
        ensure!(await_exit(&mut cluster, "node-3").await?.contains("error: this store was named as lost"));
        ensure!(data.join("corrupt-1/state").exists());
    }
    Ok(())
}

#[tokio::test]
async fn a_store_without_map_and_state_comes_back_if_it_is_not_fenced() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    // An old fence, which it has met while it was empty, does not count.
    fence_node_3(&mut cluster).await?;
    cluster.wipe("node-3")?;
    cluster.restart("node-3")?;
    await_ready(&cluster, "node-3").await?;
    lose_map_and_state(&mut cluster, "node-3")?;
    cluster.restart("node-3")?;
    await_ready(&cluster, "node-3").await?;
    ensure!(client_of(&cluster, "node-3")?.get("shop", "note").await? == "kept");
    cluster.check_health()
}

#[tokio::test]
async fn a_lone_store_changes_nothing_while_its_map_or_its_data_cannot_be_read() -> Result<()> {
    let mut cluster = start(1, &[]).await?;
    let (data, aside) = (cluster.node("node-1").data.clone(), cluster.dir.join("aside"));
    for (file, complaint) in [("map", "cannot read"), ("state/CURRENT", "no other store has its data")] {
        cluster.kill("node-1")?;
        fs::rename(data.join(file), &aside)?;
        // Nobody can read a folder as a file, whatever their rights.
        if file == "map" {
            fs::create_dir(data.join(file))?;
        }
        cluster.restart("node-1")?;
        let said = await_exit(&mut cluster, "node-1").await?;
        ensure!(said.contains(complaint) && !said.contains("ignoring"), "{said}");
        fs::remove_dir(data.join(file)).ok();
        fs::rename(&aside, data.join(file))?;
    }
    cluster.restart("node-1")?;
    ensure!(client_of(&cluster, "node-1")?.get("shop", "note").await? == "kept");
    cluster.check_health()
}
