//! All stores go back to snapshots from before a recovery, whose fences an executor remembers.

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::client::Request;
use tidewell_lab::local::{LocalCluster, Role};

use crate::fenced::recover;
use crate::{await_exit, await_ready, client_of, start};

const STORES: [&str; 3] = ["node-1", "node-2", "node-3"];

/// Returns the executor too, which keeps running.
async fn restore_after_a_recovery() -> Result<(LocalCluster, String)> {
    let mut cluster = start(3, &[]).await?;
    let executor = cluster.add(Role::Executor)?;
    await_ready(&cluster, &executor).await?;
    STORES.iter().try_for_each(|store| cluster.save(store))?;
    cluster.restart("node-1")?;
    let (store, client) = (client_of(&cluster, "node-1")?, client_of(&cluster, &executor)?);
    until("the survivor to start", async || Ok(store.send(0, &Request::get("/healthz")).await.is_ok()))
        .await?;
    recover(&client, &STORES[1..]).await?;
    put_back(&mut cluster)?;
    Ok((cluster, executor))
}

fn put_back(cluster: &mut LocalCluster) -> Result<()> {
    STORES.iter().try_for_each(|store| cluster.roll_back(store))?;
    cluster.restart_killed()
}

#[tokio::test]
async fn a_restore_undoes_a_recovery_once_the_executors_are_stopped_too() -> Result<()> {
    let (mut cluster, executor) = restore_after_a_recovery().await?;
    ensure!(await_exit(&mut cluster, "node-2").await?.contains("stop all nodes, executors too"));
    cluster.kill_all()?;
    put_back(&mut cluster)?;
    for node in STORES.into_iter().chain([executor.as_str()]) {
        await_ready(&cluster, node).await?;
    }
    ensure!(client_of(&cluster, &executor)?.get("shop", "note").await? == "kept");
    cluster.check_health()
}

#[tokio::test]
#[should_panic(expected = "known issue: the restored store is fenced")]
async fn known_issue_an_executor_that_outlives_a_restore_keeps_its_fences() {
    let (cluster, _) = restore_after_a_recovery().await.unwrap();
    let client = client_of(&cluster, "node-2").unwrap();
    let is_ready = async || client.send(0, &Request::get("/readyz")).await.is_ok_and(|it| it.status == 200);
    until("the store to serve or stop", async || Ok(!cluster.is_running("node-2") || is_ready().await))
        .await
        .unwrap();
    let log = std::fs::read_to_string(cluster.log_path("node-2")).unwrap();
    assert!(
        !log.contains("error: this store was named as lost"),
        "known issue: the restored store is fenced"
    );
}
