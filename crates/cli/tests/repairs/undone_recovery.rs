//! All stores go back to snapshots from before a recovery, whose fences an executor remembers.

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::client::Request;
use tidewell_lab::local::{LocalCluster, Role};

use crate::fenced::recover;
use crate::{await_exit, await_ready, client_of, start};

const STORES: [&str; 3] = ["node-1", "node-2", "node-3"];

/// Returns the executor too, which keeps running.
async fn save_and_recover() -> Result<(LocalCluster, String)> {
    let mut cluster = start(3, &[]).await?;
    let executor = cluster.add(Role::Executor)?;
    await_ready(&cluster, &executor).await?;
    STORES.iter().try_for_each(|store| cluster.save(store))?;
    cluster.restart("node-1")?;
    let (store, client) = (client_of(&cluster, "node-1")?, client_of(&cluster, &executor)?);
    until("the survivor to start", async || Ok(store.send(0, &Request::get("/healthz")).await.is_ok()))
        .await?;
    recover(&client, &STORES[1..]).await?;
    Ok((cluster, executor))
}

fn put_back(cluster: &mut LocalCluster) -> Result<()> {
    STORES.iter().try_for_each(|store| cluster.roll_back(store))?;
    cluster.restart_killed()
}

async fn check_all_serve(cluster: &mut LocalCluster, executor: &str) -> Result<()> {
    for node in STORES.into_iter().chain([executor]) {
        await_ready(cluster, node).await?;
    }
    // The executor must go through the stores that it knew as fenced.
    cluster.kill("node-1")?;
    ensure!(client_of(cluster, executor)?.get("shop", "note").await? == "kept");
    cluster.check_health()
}

#[tokio::test]
async fn a_restore_undoes_a_recovery_once_the_executors_are_stopped_too() -> Result<()> {
    let (mut cluster, executor) = save_and_recover().await?;
    // At the first try the heir keeps running.
    STORES[1..].iter().try_for_each(|store| cluster.roll_back(store))?;
    cluster.restart_killed()?;
    ensure!(await_exit(&mut cluster, "node-2").await?.contains("put every one's snapshot back again"));
    cluster.kill_all()?;
    put_back(&mut cluster)?;
    check_all_serve(&mut cluster, &executor).await
}

#[tokio::test]
async fn an_executor_that_outlives_a_restore_stops_no_store_and_drops_its_fences() -> Result<()> {
    let (mut cluster, executor) = save_and_recover().await?;
    put_back(&mut cluster)?;
    let has_dropped =
        async || Ok(std::fs::read_to_string(cluster.log_path(&executor))?.contains("dropping a fence"));
    until("the executor to drop its fences", has_dropped).await?;
    check_all_serve(&mut cluster, &executor).await
}
