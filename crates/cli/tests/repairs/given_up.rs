//! A shard that has lost all its copies is given up.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Options};
use tidewell_model::Name;
use tidewell_model::cluster::Role;
use tidewell_model::ids::hash_of_name;

use crate::fenced::{find_space, put, recover, salvage};
use crate::{await_exit, await_ready, client_of, start};

fn command(cluster: &LocalCluster, line: &str) -> Result<String> {
    let mut command = Command::new(&cluster.binary);
    command.args(line.split(' ')).arg("--dir").arg(&cluster.dir);
    let output = command.env_remove("TIDEWELL_URL").env_remove("TIDEWELL_TOKEN").output()?;
    ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

async fn status_for_user(cluster: &LocalCluster, space: &str, tenant: impl std::fmt::Display) -> Result<u16> {
    let token = command(cluster, &format!("token --space {space} --user ada --can read --tenant {tenant}"))?;
    let running = cluster.nodes.iter().find(|it| cluster.is_running(&it.name)).context("no node runs")?;
    let client = client_of(cluster, &running.name)?.with_token(&token)?;
    Ok(client.send_retrying(&Request::get(format!("/v1/spaces/{space}/docs"))).await?.status)
}

async fn tenant_of(client: &Client, space: &str) -> Result<Value> {
    Ok(client.call::<Value>(&Request::get(format!("/v1/spaces/{space}"))).await?["tenant"].take())
}

async fn four_stores() -> Result<(LocalCluster, Client, String, String)> {
    let cluster = start(4, &[]).await?;
    let client = client_of(&cluster, "node-1")?;
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    let (survived, stranded) = (find_space(&client, true).await?, find_space(&client, false).await?);
    put(&client, &stranded, "before").await?;
    Ok((cluster, client, survived, stranded))
}

const LOST: [&str; 3] = ["node-2", "node-3", "node-4"];

/// Returns the command that shows what giving up would do.
async fn lose_three(cluster: &mut LocalCluster, client: &Client) -> Result<String> {
    LOST.iter().try_for_each(|store| cluster.kill(store))?;
    Ok(format!(
        "cluster give-up --lost {} --shards {}",
        LOST.join(","),
        recover(client, &LOST).await?.join(",")
    ))
}

#[tokio::test]
async fn a_shard_that_is_given_up_takes_a_space_back_and_its_stores_can_be_removed() -> Result<()> {
    let (mut cluster, client, _, stranded) = four_stores().await?;
    let backup = cluster.dir.join("backup").display().to_string();
    command(&cluster, &format!("backup --to {backup}"))?;
    let give_up = lose_three(&mut cluster, &client).await?;
    ensure!(command(&cluster, &format!("{give_up} --accept-data-loss"))?.starts_with("Given up"));
    ensure!(
        !command(&cluster, "spaces")?.contains(&stranded) && client.get(&stranded, "note").await?.is_null()
    );

    let present = tenant_of(&client, &stranded).await?;
    command(&cluster, &format!("restore --from {backup} --space {stranded} --tenant {present}"))?;
    ensure!(client.get(&stranded, "note").await? == "before");
    ensure!(status_for_user(&cluster, &stranded, &json!(0)).await? == 401);
    command(&cluster, &format!("put --space {stranded} note 2"))?;
    for store in LOST {
        cluster.restart(store)?;
        await_exit(&mut cluster, store).await?;
    }
    (0..2).try_for_each(|_| cluster.add(Role::Both).map(drop))?;
    LOST.iter().try_for_each(|store| cluster.operate(&["remove", store]).map(drop))?;
    let tenant = tenant_of(&client, &stranded).await?;
    ensure!(
        client.get(&stranded, "note").await? == 2
            && status_for_user(&cluster, &stranded, &tenant).await? == 200
    );
    command(&cluster, &format!("spaces delete {stranded} --yes"))?;
    ensure!(status_for_user(&cluster, &stranded, &tenant).await? == 401);
    Ok(())
}

#[tokio::test]
async fn a_backup_from_after_giving_up_keeps_the_former_tenants_out_of_another_cluster() -> Result<()> {
    let (mut cluster, client, survived, stranded) = four_stores().await?;
    let give_up = lose_three(&mut cluster, &client).await?;
    put(&client, &survived, "after").await?;
    command(&cluster, &format!("{give_up} --accept-data-loss"))?;
    let backup = cluster.dir.join("backup").display().to_string();
    command(&cluster, &format!("backup --to {backup}"))?;

    let new = LocalCluster::start(Options {
        binary: Some(cluster.binary.clone()),
        stores: 1,
        ..Options::default()
    })?;
    command(&new, &format!("restore --from {backup}"))?;
    ensure!(client_of(&new, "node-1")?.get(&survived, "note").await? == "after");
    ensure!(status_for_user(&new, &survived, &json!(0)).await? == 200);
    ensure!(status_for_user(&new, &stranded, &json!(0)).await? == 401);
    let status = client_of(&new, "node-1")?.call::<Value>(&Request::get("/v1/cluster")).await?;
    let id = status["id"].as_str().context("the cluster has no id")?;
    for (tenant, expected) in [(json!(0), 401), (tenant_of(&client, &stranded).await?, 200)] {
        ensure!(status_for_user(&new, &stranded, format!("{tenant} --cluster {id}")).await? == expected);
    }
    Ok(())
}

#[tokio::test]
async fn copies_that_are_salvaged_after_their_shard_was_given_up_never_serve() -> Result<()> {
    let (mut cluster, client, _, stranded) = four_stores().await?;
    let give_up = lose_three(&mut cluster, &client).await?;
    command(&cluster, &format!("{give_up} --accept-data-loss"))?;
    command(&cluster, &format!("put --space {stranded} note 2"))?;
    for store in LOST {
        cluster.restart(store)?;
        await_exit(&mut cluster, store).await?;
        let complaint = salvage(&cluster, store, give_up.rsplit(' ').next().unwrap())?;
        ensure!(complaint.is_empty(), "{complaint}");
    }
    cluster.restart_killed()?;
    for store in LOST {
        ensure!(client_of(&cluster, store)?.get(&stranded, "note").await? == 2);
        await_ready(&cluster, store).await?;
    }
    until("three copies of everything", async || Ok(client.cluster().await?.is_settled())).await?;
    cluster.kill("node-1")?;
    ensure!(client_of(&cluster, LOST[0])?.get(&stranded, "note").await? == 2);
    Ok(())
}

/// Repeats `cluster recover` until only groups without a copy are left, and returns those as `--shards` takes them.
async fn recover_without_control(client: &Client, lost: &[String]) -> Result<Vec<String>> {
    let request = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": lost, "acceptDataLoss": true }));
    let mut groups = Vec::<Value>::new();
    until("the survivors to take over", async || {
        groups = serde_json::from_value(client.call::<Value>(&request).await?["groups"].take())?;
        Ok(groups.iter().all(|group| group["survivors"] == json!([]) && group["silent"] == json!([])))
    })
    .await?;
    let id = |it: &Value| it["group"].as_str().and_then(|it| it.strip_prefix("shard ")).map(String::from);
    Ok(groups.iter().map(|it| id(it).unwrap_or("control".into())).collect())
}

/// A busy store can miss a survey. Only that refusal is met by running the command again.
async fn give_up(cluster: &LocalCluster, lost: &[String], shards: &[String]) -> Result<()> {
    let (lost, shards) = (lost.join(","), shards.join(","));
    let line = format!("cluster give-up --lost {lost} --shards {shards} --accept-data-loss");
    until("every store to answer `cluster give-up`", async || match command(cluster, &line) {
        Err(error) if error.to_string().contains("did not answer, and may have a copy") => Ok(false),
        outcome => outcome.map(|_| true),
    })
    .await
}

#[test]
fn giving_up_outlasts_surveys_that_miss_the_leader_of_the_new_shard() -> Result<()> {
    let refusal = |message: &str| {
        (409, json!({ "error": { "code": "node_needed", "message": message, "retryable": false } }))
    };
    let stranded = (200, json!({ "groups": [{ "group": "shard 5", "survivors": [], "silent": [] }] }));
    // Each order follows a dry run.
    let answers = [
        stranded.clone(),
        stranded,
        refusal("node-3 did not answer, and may have a copy: start them, or name them as lost"),
        refusal("node-2 has a copy of shard 5: run `tidewell cluster recover`"),
        (200, json!({ "groups": [] })),
        (200, json!({ "groups": [] })),
    ];
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let url = format!("http://{}", listener.local_addr()?);
    let (count, (asked, questions)) = (answers.len(), std::sync::mpsc::channel());
    let node = std::thread::spawn(move || -> Result<()> {
        for (status, body) in answers {
            let (mut stream, mut length) = (BufReader::new(listener.accept()?.0), 0);
            for line in stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()) {
                length = line.strip_prefix("content-length: ").map_or(Ok(length), str::parse)?;
            }
            stream.read_exact(&mut vec![0; length])?;
            asked.send(())?;
            let head = "content-type: application/json\r\nconnection: close";
            write!(stream.get_mut(), "HTTP/1.1 {status} -\r\n{head}\r\n\r\n{body}")?;
        }
        Ok(())
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewell"));
    command.args(["cluster", "give-up", "--shards", "5", "--accept-data-loss"]);
    let output = command.env("TIDEWELL_URL", url).env("TIDEWELL_TOKEN", "any").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    ensure!(output.stdout.starts_with(b"Given up, and begun again: shard 5."));
    ensure!(questions.try_iter().count() == count, "the command did not wait for the shard to begin");
    node.join().expect("it does not panic")
}

#[tokio::test]
async fn a_release_whose_code_was_given_up_fails_clearly_until_it_is_deployed_again() -> Result<()> {
    give_the_library_up(false).await
}

#[tokio::test]
async fn a_release_runs_from_its_spare_copy_once_the_library_has_been_given_up() -> Result<()> {
    give_the_library_up(true).await
}

/// The shard of the nearest hash is as good as certain to have a library, whose name no client can give.
fn name_beside(library: Name) -> String {
    let names = (0..100_000).map(|it| format!("t-{it}"));
    names.min_by_key(|it| hash_of_name(it).abs_diff(library.space_hash())).expect("there are some")
}

async fn give_the_library_up(has_spare: bool) -> Result<()> {
    let mut cluster = start(if has_spare { 7 } else { 12 }, &[]).await?;
    let client = client_of(&cluster, "node-1")?;
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    let source = "import { program } from 'tidewell'; export default program({ on: { go: () => 'ran' } });";
    let wish = json!({ "prefix": "t-", "programs": { "p": { "source": source } } });
    let release = Request::new(Method::POST, "/v1/releases").json(&wish);
    client.call::<Value>(&release).await?;
    let (neighbour, names) = (name_beside(Name::library()), (0..).map(|it| format!("t-{it}")));
    let (mut lost, mut others) = (client.status(&neighbour).await?.replicas, names.take(500));
    let with_spare = client.status(&name_beside(Name::spare_library())).await?.replicas;
    ensure!(with_spare.iter().all(|it| !lost.contains(it)), "a new cluster has both on one store");
    lost.extend(with_spare.into_iter().filter(|_| !has_spare));
    let space = loop {
        let name = others.next().context("all shards have the same stores")?;
        if client.status(&name).await?.replicas.iter().all(|it| !lost.contains(it)) {
            break name;
        }
    };
    put(&client, &space, "kept").await?;

    lost.iter().try_for_each(|store| cluster.kill(store))?;
    let survivor = cluster.nodes.iter().find(|it| !lost.contains(&it.name)).context("none is left")?;
    let client = client_of(&cluster, &survivor.name)?;
    give_up(&cluster, &lost, &recover_without_control(&client, &lost).await?).await?;
    // Executors that have the code would go on running it.
    for node in Vec::from_iter(cluster.nodes.iter().map(|it| it.name.clone()).filter(|it| !lost.contains(it)))
    {
        cluster.kill(&node)?;
        cluster.restart(&node)?;
        await_ready(&cluster, &node).await?;
    }
    let go = async |space: &str, key: &str| {
        let tenant = tenant_of(&client, space).await?.to_string();
        let post = Request::event(space, "p", "go")
            .header("tidewell-tenant", tenant)
            .body("0")
            .key(key)
            .wait(Duration::from_secs(60));
        client.send_retrying(&post).await?.json::<Value>()
    };
    let first = go(&space, "first").await?;
    ensure!(
        if has_spare { first["result"] == "ran" } else { first["error"]["code"] == "load_failed" },
        "{first}"
    );
    ensure!(client.get(&space, "note").await? == "kept");
    let listed: Value = client.call(&Request::get("/v1/releases?prefix=t-")).await?;
    ensure!(listed["releases"][0]["percent"] == 100, "{listed}");
    if has_spare {
        let backup = cluster.dir.join("backup").display().to_string();
        command(&cluster, &format!("backup --to {backup}"))?;
        command(&cluster, &format!("restore --from {backup} --space {space}"))?;
    }

    ensure!(client.call::<Value>(&release).await?["release"] == 2);
    for space in [&space, &neighbour] {
        let answer = go(space, "second").await?;
        ensure!(answer["result"] == "ran", "{answer}");
    }
    Ok(())
}

#[tokio::test]
async fn a_former_tenants_copy_does_not_come_back_when_the_next_ones_are_lost() -> Result<()> {
    let mut cluster = start(7, &[]).await?;
    let mut client = client_of(&cluster, "node-1")?;
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    let (mut lost, mut shards) = (Vec::new(), Vec::new());
    for is_first in [true, false] {
        until("three copies", async || Ok(client.status("shop").await?.replicas.len() == 3)).await?;
        let holders = client.status("shop").await?.replicas;
        holders.iter().try_for_each(|store| cluster.kill(store))?;
        lost.extend(holders);
        let survivor = cluster.nodes.iter().find(|it| !lost.contains(&it.name)).context("none is left")?;
        client = client_of(&cluster, &survivor.name)?;
        let mut gone = recover_without_control(&client, &lost).await?;
        if is_first {
            shards.clone_from(&gone);
            shards.retain(|it| it != "control");
        } else {
            gone.retain(|it| it == "control");
        }
        if !gone.is_empty() {
            give_up(&cluster, &lost, &gone).await?;
        }
    }
    let old = lost.remove(0);
    cluster.restart(&old)?;
    await_exit(&mut cluster, &old).await?;
    let complaint = salvage(&cluster, &old, &shards.join(","))?;
    ensure!(complaint.is_empty(), "{complaint}");
    cluster.restart(&old)?;

    let gone = recover_without_control(&client, &lost).await?;
    if !gone.is_empty() {
        give_up(&cluster, &lost, &gone).await?;
    }
    ensure!(client.get("shop", "note").await?.is_null(), "the former tenant's document is back");
    ensure!(status_for_user(&cluster, "shop", &json!(0)).await? == 401);
    ensure!(status_for_user(&cluster, "shop", &tenant_of(&client, "shop").await?).await? == 200);
    Ok(())
}

#[tokio::test]
async fn no_shard_is_given_up_without_consent_or_while_a_store_may_have_a_copy() -> Result<()> {
    let (mut cluster, client, _, stranded) = four_stores().await?;
    let refusal = |cluster: &LocalCluster, line: &str| {
        command(cluster, &format!("{line} --accept-data-loss")).unwrap_err().to_string()
    };
    ensure!(
        command(&cluster, "cluster give-up --shards 1,2 --accept-data-loss")?.contains("Nothing was changed")
    );
    ensure!(refusal(&cluster, "cluster give-up --shards 0").contains("has no shard 0"));
    LOST.iter().try_for_each(|store| cluster.kill(store))?;
    let (mut empty, mut held) = (Vec::new(), Vec::new());
    until("a survivor to lose its leader", async || {
        let survey: Value = serde_json::from_str(&command(&cluster, "cluster recover --json")?)?;
        for group in survey["groups"].as_array().into_iter().flatten() {
            let list = if group["survivors"] == json!([]) { &mut empty } else { &mut held };
            list.extend(group["group"].as_str().and_then(|it| it.strip_prefix("shard ")).map(String::from));
        }
        Ok(!held.is_empty())
    })
    .await?;
    let line =
        |shard: &str, lost: &[&str]| format!("cluster give-up --shards {shard} --lost {}", lost.join(","));
    ensure!(refusal(&cluster, &line(&held[0], &LOST)).contains("node-1 has a copy"));
    ensure!(refusal(&cluster, &line(&empty[0], &LOST[1..])).contains("node-2 did not answer"));
    recover(&client, &LOST).await?;
    ensure!(command(&cluster, &line(&empty[0], &LOST))?.contains("add --accept-data-loss"));
    ensure!(recover(&client, &LOST).await?.contains(&empty[0]), "{stranded} may have been given up");
    Ok(())
}

#[tokio::test]
async fn a_control_group_that_has_lost_all_its_stores_begins_again() -> Result<()> {
    let mut cluster = start(5, &[]).await?;
    let (client, spaces) = (client_of(&cluster, "node-1")?, (0..30).map(|it| format!("space-{it}")));
    until("the shards to spread", async || Ok(client.cluster().await?.is_settled())).await?;
    let view = client.cluster().await?;
    let [lost, left] = [true, false].map(|control| {
        Vec::from_iter(view.nodes.iter().filter(|it| it.control == control).map(|it| &*it.name))
    });
    let mut surviving = Vec::new();
    for space in spaces {
        put(&client, &space, "before").await?;
        // Only a leader is sure to have the last write.
        if left.contains(&&*client.status(&space).await?.leader) {
            surviving.push(space);
        }
    }
    ensure!(!surviving.is_empty());
    lost.iter().try_for_each(|store| cluster.kill(store))?;

    let (client, mut groups) = (client_of(&cluster, left[0])?, Vec::<Value>::new());
    let request = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": lost, "acceptDataLoss": true }));
    until("the survivors to take over", async || {
        groups = serde_json::from_value(client.call::<Value>(&request).await?["groups"].take())?;
        Ok(groups.iter().all(|group| group["survivors"] == json!([]) && group["silent"] == json!([])))
    })
    .await?;
    let shards = groups.iter().filter_map(|it| it["group"].as_str()?.strip_prefix("shard "));
    let shards = Vec::from_iter(shards.chain(["control"])).join(",");
    command(
        &cluster,
        &format!("cluster give-up --lost {} --shards {shards} --accept-data-loss", lost.join(",")),
    )?;
    for store in &left {
        await_ready(&cluster, store).await?;
    }
    for space in &surviving {
        ensure!(client.get(space, "note").await? == "before" && command(&cluster, "spaces")?.contains(space));
        put(&client, space, "after").await?;
    }
    command(&cluster, &format!("backup --to {}", cluster.dir.join("backup").display()))?;
    for store in lost {
        cluster.restart(store)?;
        await_exit(&mut cluster, store).await?;
        cluster.wipe(store)?;
        cluster.restart(store)?;
    }
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await?;
    cluster.check_health()
}
