//! Backups of a cluster that is hard at work, restored into one of another size.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tidewell_lab::chaos::{Load, Recorder, Trial, until};
use tidewell_lab::check::check;
use tidewell_lab::check::history::Entry;
use tidewell_lab::client::{Client, Request};
use tidewell_lab::local::{LocalCluster, Options};

use crate::{BINARY, Layout, with_cluster};

fn command(cluster: &LocalCluster, words: [&str; 2], place: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words).arg(place).args(["--url", &cluster.urls().join(","), "--token", &cluster.token]);
    command
}

fn succeed(mut command: Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn restored(old: &LocalCluster, backup: &Path, stores: usize, dir: &Path) -> Result<(LocalCluster, Client)> {
    fs::copy(old.dir.join("secret"), dir.join("secret"))?;
    let options =
        Options { binary: Some(BINARY.into()), dir: Some(dir.into()), stores, ..Options::default() };
    let new = LocalCluster::start(options)?;
    succeed(command(&new, ["restore", "--from"], backup))?;
    let client = Client::new(&new.urls(), &new.token)?;
    Ok((new, client))
}

/// Kills a store whose snapshot the backup has begun to read, and has yet to finish.
async fn back_up_through_a_crash(cluster: &mut LocalCluster, client: &Client) -> Result<TempDir> {
    for number in 0..40 {
        let key = number.to_string();
        client.commit("ballast", &json!({ "set": { &key: "x".repeat(1_000_000) } }), &key).await?;
    }
    for _ in 0..10 {
        let (folder, leader) = (TempDir::new()?, client.status("ballast").await?.leader);
        let mut backup =
            command(cluster, ["backup", "--to"], folder.path()).stderr(Stdio::piped()).spawn()?;
        while fs::read_dir(&folder)?.count() == 0 && backup.try_wait()?.is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if backup.try_wait()?.is_none() {
            kill_process(Pid::from_child(&backup), Signal::STOP)?;
            cluster.kill(&leader)?;
            kill_process(Pid::from_child(&backup), Signal::CONT)?;
            cluster.restart(&leader)?;
        }
        let output = backup.wait_with_output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{said}");
        if said.contains("starts again") {
            return Ok(folder);
        }
    }
    anyhow::bail!("each backup had read all before the crash")
}

#[test]
fn a_backup_taken_under_load_and_through_a_crash_passes_the_checker_in_a_larger_cluster() {
    with_cluster(Layout::Apart, async |old| {
        let (load, scratch) = (Load { seed: 1, spaces: 6, rate: 150 }, TempDir::new()?);
        let (client, history) = (Client::new(&old.urls(), &old.token)?, scratch.path().join("history"));
        let trial = Trial::start(client.clone(), load, Recorder::write_ahead(&history)?).await?;
        let clients = trial.clients.clone();
        until("clients to be answered", async || Ok(clients.answers() >= 600)).await?;
        let since = clients.recorder.now();
        let backup = back_up_through_a_crash(old, &client).await?;
        let finished = clients.recorder.now();
        trial.finish().await?;
        clients.recorder.record("", since, Entry::RestoredFromBackup { finished });

        let (new, client) = restored(old, backup.path(), 4, scratch.path())?;
        let verdict =
            check(&Trial::resume(client, load, Recorder::reopen(&history)?).await?).into_result()?;
        println!("{verdict}");
        for what in ["runs", "effects", "replies", "commits", "restores"] {
            ensure!(verdict.checked.contains_key(what), "the run had no {what}: {verdict}");
        }
        new.check_health()
    });
}

/// Each ball goes from space to space until they say `stop`. Each space counts, by neighbour, what it threw and caught.
const JUGGLER: &str = "import { program } from 'tidewell';
    export default program({ on: { ball(ctx, { from, to, step }) {
        const count = (id) => ctx.set(id, (ctx.get(id) ?? 0) + 1);
        count(`caught/${from}`);
        if (ctx.get('stop')) return count('dropped');
        const next = (to + step) % 8;
        count(`thrown/${next}`);
        ctx.send(`s${next}/p/ball`, { from: to, to: next, step }, { delayMs: ctx.get(`thrown/${next}`) % 50 ? 0 : 1 });
    } } });";

#[test]
fn a_backup_holds_each_effect_once_and_none_without_its_sender() {
    juggle(|old, place, _| {
        fs::remove_dir_all(place)?;
        succeed(command(old, ["backup", "--to"], place))
    });
}

#[test]
fn a_point_holds_each_effect_once_through_kills_of_nodes_and_of_the_follower() {
    juggle(|old, place, round| {
        old.restart(&old.nodes[round].name.clone())?;
        let mut follow = command(old, ["backup", "--to"], place);
        let mut follower = follow.args(["--follow", "--every", "200ms"]).stdout(Stdio::piped()).spawn()?;
        let points = follower.stdout.as_mut().map(|out| BufReader::new(out).lines().take(3).count());
        follower.kill().and_then(|()| follower.wait())?;
        ensure!(points == Some(3), "the follower has ended");
        Ok(())
    });
}

/// Restores what `back_up` leaves in a folder, in each of three rounds.
fn juggle(back_up: fn(&mut LocalCluster, &Path, usize) -> Result<()>) {
    const BALLS: u64 = 56;
    with_cluster(Layout::Together, async |old| {
        let (client, spaces) =
            (Client::new(&old.urls(), &old.token)?, [0, 1, 2, 3, 4, 5, 6, 7].map(|n| format!("s{n}")));
        for space in &spaces {
            client.deploy(space, "p", &json!({ "source": JUGGLER, "acceptFrom": ["*"] })).await?;
        }
        for ball in 0..BALLS {
            let payload = json!({ "from": "outside", "to": ball % 8, "step": 1 + ball / 8 });
            let event =
                Request::event(&spaces[ball as usize % 8], "p", "ball").json(&payload).key(ball.to_string());
            client.post_and_wait(&event).await?;
        }
        let backup = TempDir::new()?;
        for round in 0..3 {
            let dir = TempDir::new()?;
            back_up(old, backup.path(), round)?;
            let (new, client) = restored(old, backup.path(), 1, dir.path())?;
            for space in &spaces {
                client.commit(space, &json!({ "set": { "stop": true } }), "stop").await?;
            }
            until("every ball to be dropped", async || {
                let mut dropped = 0;
                for space in &spaces {
                    dropped += client.get(space, "dropped").await?.as_u64().unwrap_or(0);
                }
                Ok(dropped >= BALLS)
            })
            .await?;
            for (from, to) in (0..8).flat_map(|from| (0..8).map(move |to| (from, to))) {
                let thrown = client.get(&spaces[from], &format!("thrown/{to}")).await?;
                let caught = client.get(&spaces[to], &format!("caught/{from}")).await?;
                ensure!(thrown == caught, "s{from} threw {thrown} to s{to}, which caught {caught}");
                ensure!(client.status(&spaces[to]).await?.rollback_noticed_at.is_none());
            }
            new.check_health()?;
        }
        Ok(())
    });
}
