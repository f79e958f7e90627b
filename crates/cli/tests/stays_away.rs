//! Real processes restart while one store stays away.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Options, Role};
use tidewell_node::{marker_path, read_secret};

const SPACES: usize = 40;
const TIME_TO_ELECT: Duration = Duration::from_secs(4);
const WORD: &str = "--no-disk-was-restored";

/// Its client goes through the executor.
async fn start(stores: usize) -> Result<(LocalCluster, Client)> {
    let flags = ["--threads", "1", "--memory", "256MiB"].map(String::from).into();
    let binary = Some(env!("CARGO_BIN_EXE_tidewell").into());
    let cluster = LocalCluster::start(Options { binary, flags, stores, executors: 1, ..Options::default() })?;
    let client = Client::new(&[&cluster.node("executor-1").url], &cluster.token)?;
    write_everywhere(&client, "first").await?;
    until("the cluster to settle", async || Ok(client.cluster().await?.is_settled())).await?;
    Ok((cluster, client))
}

async fn write_everywhere(client: &Client, text: &str) -> Result<()> {
    let write = async |space| {
        let put = Request::doc(Method::PUT, &format!("space-{space}"), "note").json(&json!(text));
        client.send_retrying(&put).await?.success()
    };
    try_join_all((0..SPACES).map(write)).await.map(drop)
}

async fn demand_everywhere(client: &Client, text: &str) -> Result<()> {
    for space in 0..SPACES {
        ensure!(
            client.get(&format!("space-{space}"), "note").await? == text,
            "space-{space} has lost a write"
        );
    }
    Ok(())
}

/// Of all machines.
fn cut_power(cluster: &mut LocalCluster) -> Result<()> {
    cluster.kill_all()?;
    let secret = read_secret(&cluster.dir.join("secret"))?;
    cluster.names(Role::Store).iter().try_for_each(|store| Ok(fs::remove_file(marker_path(&secret, store)?)?))
}

/// Store-2 lacks the last writes. If they take so long that it is demoted, that is another case, in which the
/// survivors are no majority.
async fn lose_power_while_a_voter_is_behind() -> Result<(LocalCluster, Client)> {
    for _ in 0..3 {
        let (mut cluster, client) = start(3).await?;
        cluster.pause("store-2");
        write_everywhere(&client, "last").await?;
        cut_power(&mut cluster)?;
        let log_of = |store| fs::read_to_string(cluster.log_path(store));
        if !(log_of("store-1")? + &log_of("store-3")?).contains("Demoted") {
            return Ok((cluster, client));
        }
    }
    bail!("the writes beside a paused store took so long that it was demoted")
}

fn start_all_but(cluster: &mut LocalCluster, away: &str) -> Result<()> {
    let names = Vec::from_iter(cluster.nodes.iter().map(|node| node.name.clone()));
    names.iter().filter(|name| *name != away).try_for_each(|name| cluster.restart(name))
}

/// The first command for `away` that the status advises.
async fn advice(cluster: &LocalCluster, away: &str) -> Result<String> {
    let mut command = None;
    let is_named = async || {
        let mut status = Command::new(&cluster.binary);
        let output = status.env_clear().args(["status", "--dir"]).arg(&cluster.dir).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        command = said.split('`').find_map(|it| it.strip_prefix("tidewell cluster ")).map(String::from);
        Ok(command.as_ref().is_some_and(|it| it.ends_with(&format!(" {away}"))))
    };
    until("the status to name the store", is_named).await?;
    command.context("there is no advice")
}

async fn await_naming(cluster: &LocalCluster, away: &str) -> Result<()> {
    let command = advice(cluster, away).await?;
    ensure!(command == format!("resume --without {away}"), "{command}");
    Ok(())
}

fn refusal(cluster: &LocalCluster, words: &[&str]) -> Result<String> {
    Ok(cluster.operate(words).err().context("the command was not refused")?.to_string())
}

#[tokio::test]
async fn a_process_that_restarts_on_its_own_disk_serves_again_beside_a_dead_store() -> Result<()> {
    let (mut cluster, client) = start(3).await?;
    cluster.kill("store-3")?;
    for store in ["store-1", "store-2"] {
        cluster.restart(store)?;
        write_everywhere(&client, store).await?;
    }
    demand_everywhere(&client, "store-2").await?;
    cluster.check_health()
}

#[tokio::test]
async fn a_restart_on_a_sound_disk_logs_no_corruption() -> Result<()> {
    let (mut cluster, client) = start(3).await?;
    cluster.stop("store-1")?;
    cluster.kill("store-2")?;
    cluster.restart_killed()?;
    demand_everywhere(&client, "first").await?;
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;
    for store in ["store-1", "store-2"] {
        let log = fs::read_to_string(cluster.log_path(store))?;
        ensure!(!log.contains("Corruption"), "{log}");
    }
    cluster.check_health()
}

#[tokio::test]
async fn after_a_loss_of_power_one_command_goes_on_without_the_store_that_stays_away() -> Result<()> {
    let (mut cluster, client) = lose_power_while_a_voter_is_behind().await?;
    start_all_but(&mut cluster, "store-3")?;
    await_naming(&cluster, "store-3").await?;
    ensure!(refusal(&cluster, &["remove", "store-3"])?.contains("cluster resume --without store-3"));
    ensure!(refusal(&cluster, &["resume", "--without", "store-2", WORD])?.contains("store-2 is running"));
    ensure!(cluster.operate(&["resume", "--without", "store-3"])?.contains("would go on"));
    await_naming(&cluster, "store-3").await?;

    ensure!(cluster.operate(&["resume", "--without", "store-3", WORD])?.contains("store-3 is fenced"));
    demand_everywhere(&client, "last").await?;
    cluster.restart("store-3")?;
    until("the fenced store to stop", async || Ok(!cluster.is_running("store-3"))).await?;
    cluster.wipe("store-3")?;
    cluster.restart("store-3")?;
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;
    cluster.check_health()
}

#[tokio::test]
async fn a_store_outside_the_control_group_is_named_too_and_retired() -> Result<()> {
    let (mut cluster, client) = start(5).await?;
    let view = client.cluster().await?;
    let away = &view.running(Role::Store).find(|store| !store.control).context("all are in control")?.name;
    cut_power(&mut cluster)?;
    start_all_but(&mut cluster, away)?;
    await_naming(&cluster, away).await?;
    ensure!(refusal(&cluster, &["remove", away])?.contains("cluster resume"));

    cluster.operate(&["resume", "--without", away, WORD])?;
    demand_everywhere(&client, "first").await?;
    let is_retired = async || client.cluster().await.map(|view| view.is_settled() && view.nodes.len() == 5);
    until("the store to be retired", is_retired).await?;
    cluster.check_health()
}

/// Only store-1 and store-3 have the last write. Then store-1 forgets it, and store-3 stays away.
async fn demand_a_refusal(forget: impl FnOnce(&mut LocalCluster) -> Result<()>) -> Result<()> {
    let (mut cluster, client) = start(3).await?;
    cluster.save("store-1")?;
    cluster.restart("store-1")?;
    cluster.kill("store-2")?;
    write_everywhere(&client, "last").await?;
    forget(&mut cluster)?;
    start_all_but(&mut cluster, "store-3")?;
    let dry_run = || cluster.operate(&["resume", "--without", "store-3"]);
    let have_started = async || Ok(!dry_run().is_err_and(|it| it.to_string().contains("does not answer")));
    until("the survivors to start", have_started).await?;
    tokio::time::sleep(TIME_TO_ELECT).await;
    let said = refusal(&cluster, &["resume", "--without", "store-3", WORD])?;
    ensure!(said.contains("store-1 started with an empty, old or damaged copy"), "{said}");
    ensure!(advice(&cluster, "store-3").await? == "recover --lost store-3");
    cluster.restart("store-3")?;
    demand_everywhere(&client, "last").await?;
    cluster.check_health()
}

#[tokio::test]
async fn resuming_is_refused_if_a_survivor_started_empty() -> Result<()> {
    demand_a_refusal(|cluster| cut_power(cluster).and_then(|()| cluster.wipe("store-1"))).await
}

#[tokio::test]
async fn resuming_is_refused_if_a_survivors_disk_was_restored_while_its_machine_ran() -> Result<()> {
    demand_a_refusal(|cluster| cluster.kill_all().and_then(|()| cluster.roll_back("store-1"))).await
}

/// Store-2 is away until it has lost its votes, and returns once store-3 has died.
async fn resume_beside_a_demoted_store(bring_back: fn(&mut LocalCluster) -> Result<()>) -> Result<()> {
    let (mut cluster, client) = start(3).await?;
    let groups = client.cluster().await?.shards as usize + 1;
    cluster.pause("store-2");
    let log_of = |store| fs::read_to_string(cluster.log_path(store));
    until("its demotion", async || {
        write_everywhere(&client, "meanwhile").await?;
        Ok((log_of("store-1")? + &log_of("store-3")?).matches("Demoted").count() >= groups)
    })
    .await?;
    write_everywhere(&client, "last").await?;
    cluster.kill("store-3")?;
    bring_back(&mut cluster)?;
    let all_would_go_on = format!("{groups} groups would go on");
    let dry_run = || cluster.operate(&["resume", "--without", "store-3"]);
    until("all groups to wait", async || Ok(dry_run().is_ok_and(|it| it.contains(&all_would_go_on)))).await?;
    await_naming(&cluster, "store-3").await?;

    ensure!(cluster.operate(&["resume", "--without", "store-3", WORD])?.contains("store-3 is fenced"));
    demand_everywhere(&client, "last").await?;
    write_everywhere(&client, "after").await?;
    cluster.restart("store-3")?;
    until("the fenced store to stop", async || Ok(!cluster.is_running("store-3"))).await?;
    cluster.wipe("store-3")?;
    cluster.restart("store-3")?;
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;
    cluster.check_health()
}

#[tokio::test]
async fn resuming_ends_the_wait_of_a_store_that_wakes_without_its_votes() -> Result<()> {
    resume_beside_a_demoted_store(|cluster| {
        cluster.resume("store-2");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn resuming_ends_the_wait_of_a_store_that_restarts_without_its_votes() -> Result<()> {
    resume_beside_a_demoted_store(|cluster| cluster.restart("store-2")).await
}

#[tokio::test]
async fn resuming_after_a_loss_of_power_needs_only_one_of_two_voters() -> Result<()> {
    resume_beside_a_demoted_store(|cluster| {
        cut_power(cluster).and_then(|()| start_all_but(cluster, "store-3"))
    })
    .await
}

/// Of five stores. If the stalled one has been replaced before the other dies, that is another case, in which nothing waits.
/// Only the leaders' logs from before that death decide it.
async fn lose_a_voter_outside_the_control_group() -> Result<(LocalCluster, Client, String)> {
    for delay in [TIME_TO_ELECT, TIME_TO_ELECT / 2, TIME_TO_ELECT / 8] {
        let (mut cluster, client) = start(5).await?;
        let view = client.cluster().await?;
        let dead =
            &view.running(Role::Store).find(|store| !store.control).context("all are in control")?.name;
        let mut copies = Vec::new();
        for space in 0..SPACES {
            if !copies.contains(dead) {
                copies = client.status(&format!("space-{space}")).await?.replicas;
            }
        }
        let stalled = copies.iter().find(|store| *store != dead).context("it has no partner")?;
        let paths = Vec::from_iter(copies.iter().map(|it| cluster.log_path(it)));
        let logs = || String::from_iter(paths.iter().flat_map(fs::read_to_string));
        let promotions = || logs().matches("Some(Voter)").count();
        cluster.pause(stalled);
        let (demoted, promoted) = (logs().matches("Demoted").count(), promotions());
        until("its demotion", async || Ok(logs().matches("Demoted").count() > demoted)).await?;
        tokio::time::sleep(delay).await;
        write_everywhere(&client, "last").await?;
        cluster.kill(dead)?;
        if promotions() == promoted {
            cluster.resume(stalled);
            return Ok((cluster, client, dead.clone()));
        }
    }
    bail!("the writes beside a paused store took so long that it was replaced")
}

#[tokio::test]
async fn a_working_control_group_names_the_voter_that_died_beside_a_demoted_store() -> Result<()> {
    let (cluster, client, ref dead) = lose_a_voter_outside_the_control_group().await?;
    await_naming(&cluster, dead).await?;
    ensure!(refusal(&cluster, &["remove", dead])?.contains("cluster resume"));
    cluster.operate(&["resume", "--without", dead, WORD])?;
    demand_everywhere(&client, "last").await?;
    write_everywhere(&client, "after").await?;
    cluster.check_health()
}
