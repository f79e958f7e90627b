//! Real processes found a cluster only when they are told to, and keep other clusters' nodes out.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Options, Role};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewell");

fn options(dir: Option<&Path>) -> Options {
    let flags = ["--threads", "1", "--memory", "256MiB"].map(String::from).into();
    Options {
        binary: Some(BINARY.into()),
        dir: dir.map(Into::into),
        flags,
        executors: 1,
        ..Options::default()
    }
}

fn client_of(cluster: &LocalCluster, node: &str) -> Result<Client> {
    Client::new(&[&cluster.node(node).url], &cluster.token)
}

async fn id_of(client: &Client) -> Result<String> {
    client.cluster().await?.id.context("the cluster has no id")
}

/// With a document, and a client of `store-1`.
async fn start() -> Result<(LocalCluster, Client)> {
    let cluster = LocalCluster::start(options(None))?;
    let client = client_of(&cluster, "store-1")?;
    client.send_retrying(&Request::doc(Method::PUT, "shop", "note").json(&json!("old"))).await?.success()?;
    Ok((cluster, client))
}

/// Kills the stores, and leaves their folders empty. `roll_back` mounts one again.
fn unmount_stores(cluster: &mut LocalCluster) -> Result<()> {
    cluster
        .names(Role::Store)
        .iter()
        .try_for_each(|store| cluster.save(store).and_then(|()| cluster.wipe(store)))
}

async fn await_refusal(cluster: &LocalCluster, node: &str) -> Result<()> {
    let is_refused = async || Ok(fs::read_to_string(cluster.log_path(node))?.contains("is of the cluster"));
    until("a link to be refused", is_refused).await
}

#[tokio::test]
async fn stores_whose_volumes_are_not_mounted_wait_and_never_say_that_the_data_is_absent() -> Result<()> {
    let (mut cluster, client) = start().await?;
    let id = id_of(&client).await?;
    cluster.kill_all()?;
    unmount_stores(&mut cluster)?;
    cluster.restart_killed()?;
    until("the seeds to hear that all are empty", async || {
        let Ok(status) = client.send(0, &Request::get("/v1/cluster")).await else { return Ok(false) };
        ensure!(status.status == 503, "a cluster was founded: {status}");
        Ok(status.to_string().contains("mount its stores' data folders"))
    })
    .await?;
    ensure!(client.send(0, &Request::doc(Method::GET, "shop", "note")).await?.status == 503);

    cluster.names(Role::Store).iter().try_for_each(|store| cluster.roll_back(store))?;
    cluster.restart_killed()?;
    ensure!(client.get("shop", "note").await? == "old" && id_of(&client).await? == id);
    let refusal = cluster.operate(&["init"]).expect_err("it is founded once");
    ensure!(refusal.to_string().contains(&format!("founded already, with the id {id}")), "{refusal}");
    cluster.check_health()
}

#[tokio::test]
async fn a_new_cluster_refuses_the_nodes_of_an_old_one_with_the_same_names_and_secret() -> Result<()> {
    let (mut cluster, client) = start().await?;
    let old_id = id_of(&client).await?;
    cluster.pause("executor-1");
    unmount_stores(&mut cluster)?;
    cluster.restart_killed()?;
    until("store-1 to listen", async || Ok(client.send(0, &Request::get("/healthz")).await.is_ok())).await?;
    let said =
        cluster.operate(&["init", "--url", &cluster.node("store-1").url, "--token", &cluster.token])?;
    let id = id_of(&client).await?;
    ensure!(id != old_id && said == format!("Founded the cluster {id}, with store-1, store-2, store-3.\n"));
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;

    cluster.resume("executor-1");
    cluster.roll_back("store-3")?;
    cluster.restart_killed()?;
    await_refusal(&cluster, "executor-1").await?;
    await_refusal(&cluster, "store-3").await?;
    let is_down = async || Ok(client.cluster().await?.running(Role::Store).count() == 2);
    until("store-3 to count as down", is_down).await?;
    ensure!(client.cluster().await?.nodes.len() == 3);
    ensure!(client.send_retrying(&Request::doc(Method::GET, "shop", "note")).await?.status == 404);

    // It has taken nothing over from the new cluster.
    for store in ["store-1", "store-2"] {
        cluster.roll_back(store)?;
    }
    cluster.restart_killed()?;
    let client = client_of(&cluster, "executor-1")?;
    ensure!(client.get("shop", "note").await? == "old" && id_of(&client).await? == old_id);
    cluster.check_health()
}

#[tokio::test]
async fn stores_that_have_lost_only_their_maps_come_back_as_the_same_cluster() -> Result<()> {
    let (mut cluster, client) = start().await?;
    let id = id_of(&client).await?;
    cluster.kill_all()?;
    for store in cluster.names(Role::Store) {
        fs::write(cluster.node(&store).data.join("map"), "damaged")?;
    }
    cluster.restart_killed()?;
    ensure!(client.get("shop", "note").await? == "old" && id_of(&client).await? == id);
    cluster.check_health()
}

#[tokio::test]
async fn a_cluster_from_before_ids_gets_one_and_keeps_it() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/format-1.tar.gz");
    ensure!(Command::new("tar").args(["-xzf", archive]).current_dir(&dir).status()?.success());
    let mut cluster = LocalCluster::start(options(Some(dir.path())))?;
    ensure!(!cluster.logs().contains("ignoring"), "a saved map was not read:\n{}", cluster.logs());
    let client = client_of(&cluster, "executor-1")?;
    let id = id_of(&client).await?;
    cluster.kill_all()?;
    cluster.restart_killed()?;
    ensure!(id_of(&client).await? == id);
    cluster.check_health()
}

#[test]
fn cluster_up_founds_nothing_in_a_folder_whose_stores_are_gone() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut cluster = LocalCluster::start(options(Some(dir.path())))?;
    unmount_stores(&mut cluster)?;
    drop(cluster);
    let refusal = LocalCluster::start(options(Some(dir.path()))).expect_err("its data is missing");
    ensure!(format!("{refusal:#}").contains("put their data back"), "{refusal:#}");
    Ok(())
}
