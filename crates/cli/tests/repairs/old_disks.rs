//! Old disks that come back after the operator's remedies, while no current store runs.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Method, Request};
use tidewell_lab::local::LocalCluster;
use tidewell_node::{marker_path, read_secret};

use crate::fenced::{put, recover};
use crate::{await_ready, client_of, start};

fn marker_of(cluster: &LocalCluster, store: &str) -> Result<PathBuf> {
    marker_path(&read_secret(&cluster.dir.join("secret"))?, store)
}

fn cut_power(cluster: &mut LocalCluster, store: &str) -> Result<()> {
    cluster.kill(store)?;
    Ok(fs::remove_file(marker_of(cluster, store)?)?)
}

/// Copies the folder of `node-1` to a machine without its marker.
fn move_the_first(cluster: &mut LocalCluster) -> Result<()> {
    cluster.save("node-1")?;
    cluster.roll_back("node-1")?;
    cut_power(cluster, "node-1")
}

async fn await_naming(cluster: &LocalCluster, command: &str, store: &str) -> Result<()> {
    let client = client_of(cluster, "node-1")?;
    let mut said = String::new();
    until("it to say whom it waits for", async || {
        let Ok(reply) = client.send(0, &Request::get("/v1/cluster")).await else { return Ok(false) };
        said = String::from_utf8_lossy(&reply.body).into_owned();
        Ok(reply.status == 200 || said.contains(command) && said.contains(store))
    })
    .await?;
    ensure!(said.contains(command), "it went on by itself");
    let advice =
        said.split_once("`tidewell cluster ").and_then(|it| it.1.split_once('`')).context("no advice")?.0;
    let plan = cluster.operate(&Vec::from_iter(advice.split(' ')))?;
    ensure!(plan.contains("would go on") && !plan.contains("waits for"), "`{advice}` does not help: {plan}");
    Ok(())
}

#[tokio::test]
async fn a_disk_from_just_after_a_recovery_does_not_go_on_alone() -> Result<()> {
    bring_back_an_only_voter(false).await
}

#[tokio::test]
async fn a_folder_that_was_left_behind_just_after_a_recovery_does_not_go_on_alone() -> Result<()> {
    bring_back_an_only_voter(true).await
}

async fn bring_back_an_only_voter(has_its_marker: bool) -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let (client, others) = (client_of(&cluster, "node-1")?, ["node-2", "node-3"]);
    others.iter().try_for_each(|store| cluster.wipe(store))?;
    recover(&client, &others).await?;
    // Nothing shows when the map notes that they are absent.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    cluster.save("node-1")?;
    let marker = marker_of(&cluster, "node-1")?;
    let left_behind = fs::read(&marker)?;
    fs::remove_file(&marker)?;
    cluster.restart_killed()?;
    for store in others {
        await_ready(&cluster, store).await?;
    }
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;
    put(&client, "shop", "later").await?;

    others.iter().for_each(|store| cluster.pause(store));
    cluster.roll_back("node-1")?;
    if has_its_marker {
        fs::write(&marker, left_behind)?;
    }
    cluster.restart("node-1")?;
    // Without its marker, the folder is known for a copy.
    let command = if has_its_marker { "resume --without" } else { "recover --lost" };
    await_naming(&cluster, command, "node-2").await?;
    ensure!(client.send(0, &Request::doc(Method::GET, "shop", "note")).await?.status == 503);
    others.iter().for_each(|store| cluster.resume(store));
    await_ready(&cluster, "node-1").await?;
    ensure!(client.get("shop", "note").await? == "later");
    cluster.check_health()
}

#[tokio::test]
async fn a_lone_survivor_that_restarts_goes_on_at_the_operators_word() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let (client, others) = (client_of(&cluster, "node-1")?, ["node-2", "node-3"]);
    others.iter().try_for_each(|store| cluster.wipe(store))?;
    recover(&client, &others).await?;
    put(&client, "shop", "later").await?;
    cluster.restart("node-1")?;
    await_naming(&cluster, "resume", "node-2").await?;
    cluster.operate(&["resume", "--without", &others.join(","), "--no-disk-was-restored"])?;
    ensure!(client.get("shop", "note").await? == "later");
    cluster.restart_killed()?;
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;
    cluster.check_health()
}

#[tokio::test]
async fn known_issue_a_lone_survivor_that_reboots_waits_for_the_fenced_stores() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let (client, others) = (client_of(&cluster, "node-1")?, ["node-2", "node-3"]);
    others.iter().try_for_each(|store| cluster.kill(store))?;
    recover(&client, &others).await?;
    put(&client, "shop", "later").await?;
    cut_power(&mut cluster, "node-1")?;
    cluster.restart("node-1")?;
    await_naming(&cluster, "resume", "node-2").await?;
    ensure!(client.send(0, &Request::doc(Method::GET, "shop", "note")).await?.status == 503);
    cluster.operate(&["resume", "--without", &others.join(","), "--no-disk-was-restored"])?;
    ensure!(client.get("shop", "note").await? == "later");
    cluster.check_health()
}

#[tokio::test]
async fn two_survivors_may_reboot_the_moment_that_their_recovery_has_ended() -> Result<()> {
    let mut cluster = start(4, &[]).await?;
    let status =
        client_of(&cluster, "node-1")?.call::<serde_json::Value>(&Request::get("/v1/cluster")).await?;
    let mut nodes = status["nodes"].as_array().context("no nodes")?.clone();
    nodes.sort_by_key(|node| node["control"] == true);
    let names = Vec::from_iter(nodes.iter().filter_map(|node| node["name"].as_str()));
    let (survivors, lost) = names.split_at(2);
    lost.iter().try_for_each(|store| cluster.kill(store))?;
    let recover = ["recover", "--lost", &lost.join(","), "--accept-data-loss"];
    // A leader steps down within 2 s.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    cluster.operate(&recover)?;
    survivors.iter().try_for_each(|store| cut_power(&mut cluster, store))?;
    survivors.iter().try_for_each(|store| cluster.restart(store))?;
    for store in survivors {
        await_ready(&cluster, store).await?;
    }
    ensure!(client_of(&cluster, survivors[0])?.get("shop", "note").await? == "kept");
    cluster.check_health()
}

async fn resume_without_the_third(cluster: &mut LocalCluster, advice: &str) -> Result<Result<String>> {
    for store in ["node-1", "node-2"] {
        cluster.restart(store)?;
        let client = client_of(cluster, store)?;
        until("it to start", async || Ok(client.send(0, &Request::get("/healthz")).await.is_ok())).await?;
    }
    await_naming(cluster, advice, " node-3`").await?;
    Ok(cluster.operate(&["resume", "--without", "node-3", "--no-disk-was-restored"]))
}

/// The original and the store that stays away would be a majority that has heard of neither the move nor the fence.
#[tokio::test]
async fn resuming_is_refused_if_a_survivors_folder_has_just_been_copied() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    cluster.kill_all()?;
    move_the_first(&mut cluster)?;
    let outcome = resume_without_the_third(&mut cluster, "recover").await?;
    ensure!(outcome.as_ref().is_err_and(|it| it.to_string().contains("was copied")), "{outcome:?}");
    let client = client_of(&cluster, "node-1")?;
    recover(&client, &["node-3"]).await?;
    ensure!(client.get("shop", "note").await? == "kept");
    cluster.check_health()
}

/// Its log may have lost its end unseen. The first start writes a new note.
#[tokio::test]
async fn resuming_is_refused_if_a_survivors_log_has_lost_its_note() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    cluster.kill_all()?;
    cut_power(&mut cluster, "node-1")?;
    fs::remove_file(cluster.node("node-1").data.join("log/SYNCED"))?;
    for _ in 0..2 {
        let outcome = resume_without_the_third(&mut cluster, "recover").await?;
        ensure!(outcome.as_ref().is_err_and(|it| it.to_string().contains("damaged")), "{outcome:?}");
        cluster.kill_all()?;
    }
    cluster.restart_killed()?;
    await_ready(&cluster, "node-1").await?;
    ensure!(client_of(&cluster, "node-1")?.get("shop", "note").await? == "kept");
    cluster.check_health()
}

#[tokio::test]
async fn a_copied_folder_that_all_voters_have_met_can_be_resumed() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    move_the_first(&mut cluster)?;
    cluster.restart("node-1")?;
    await_ready(&cluster, "node-1").await?;
    cluster.kill_all()?;
    cut_power(&mut cluster, "node-1")?;
    resume_without_the_third(&mut cluster, "resume").await??;
    ensure!(client_of(&cluster, "node-1")?.get("shop", "note").await? == "kept");
    cluster.check_health()
}
