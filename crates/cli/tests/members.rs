//! Real processes join, drain, die and are replaced, while the checker's clients are at work.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewell_lab::chaos::{Load, Recorder, Trial, until};
use tidewell_lab::check::check;
use tidewell_lab::client::{Client, ClusterView, Method, Request};
use tidewell_lab::local::{LocalCluster, Options, Ports, Role};

const LOAD: Load = Load { seed: 1, spaces: 12, rate: 100 };
/// Eight shards for each of three stores, and the control group.
const GROUPS: usize = 25;
const ANSWERS_BETWEEN: u64 = 100;

fn with_cluster(stores: usize, test: impl AsyncFnOnce(&mut LocalCluster) -> Result<()>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let flags = ["--threads", "1", "--memory", "256MiB"].map(String::from).into();
    let binary = Some(env!("CARGO_BIN_EXE_tidewell").into());
    let mut cluster =
        LocalCluster::start(Options { binary, flags, stores, ..Options::default().apart() }).unwrap();
    runtime.block_on(test(&mut cluster)).unwrap();
    cluster.check_health().unwrap();
}

/// It goes through the executors, which outlast the stores.
fn client_of(cluster: &LocalCluster) -> Result<Client> {
    let executors = cluster.nodes.iter().filter(|node| node.role == Role::Executor);
    Client::new(&executors.map(|node| &node.url).collect::<Vec<_>>(), &cluster.token)
}

fn under_load(stores: usize, test: impl AsyncFnOnce(&mut LocalCluster, &Trial) -> Result<()>) {
    with_cluster(stores, async |cluster| {
        let mut trial = Trial::start(client_of(cluster)?, LOAD, Recorder::in_memory()).await?;
        trial.add_consumers(std::time::Duration::from_secs(3_600)).await?;
        make_headway(&trial).await?;
        test(cluster, &trial).await?;
        make_headway(&trial).await?;
        let verdict = check(&trial.finish().await?).into_result()?;
        ensure!(["runs", "effects", "commits"].iter().all(|what| verdict.checked.contains_key(what)));
        ensure!(
            verdict.checked.keys().all(|what| !what.starts_with("resets")),
            "a consumer was reset: {verdict}"
        );
        Ok(())
    });
}

async fn make_headway(trial: &Trial) -> Result<()> {
    let goal = trial.clients.answers() + ANSWERS_BETWEEN;
    until("clients to be answered", async || Ok(trial.clients.answers() >= goal)).await
}

async fn reach(client: &Client, what: &str, holds: impl Fn(&ClusterView) -> bool) -> Result<()> {
    let mut last = None;
    let reached = until(what, async || Ok(holds(last.insert(client.cluster().await?)))).await;
    reached.with_context(|| format!("{last:?}"))
}

async fn settle(client: &Client) -> Result<()> {
    reach(client, "the cluster to settle", |view| view.is_settled() && view.nodes.iter().all(|it| it.up))
        .await
}

/// Kills a store that leads something while shards are being split or moved, and starts it again.
async fn kill_during_changes(cluster: &mut LocalCluster, client: &Client, among: &[String]) -> Result<bool> {
    for _ in 0..40 {
        let view = client.cluster().await?;
        let busiest =
            view.running(Role::Store).filter(|it| among.contains(&it.name)).max_by_key(|it| it.leads);
        if let Some(victim) = busiest.filter(|_| view.changing > 0) {
            cluster.restart(&victim.name)?;
            return Ok(true);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(false)
}

#[test]
fn a_cluster_grows_to_twelve_stores_and_shrinks_back_with_kills_during_splits_and_moves() {
    under_load(3, async |cluster, trial| {
        let (client, mut kills) = (&trial.clients.client, 0);
        for _ in 3..12 {
            cluster.add(Role::Store)?;
            let stores = cluster.names(Role::Store);
            kills += u32::from(kill_during_changes(cluster, client, &stores).await?);
        }
        settle(client).await?;
        let view = client.cluster().await?;
        ensure!(view.shards >= 72 && view.running(Role::Store).all(|store| store.shards >= 12), "{view:?}");

        // The founders go too, and with them the control group's first members.
        let stores = cluster.names(Role::Store);
        let (leaving, staying) = stores.split_at(9);
        for store in leaving {
            reach(client, "three copies of everything", |view| view.under_replicated == 0).await?;
            client.retire(store).await?;
            kills += u32::from(kill_during_changes(cluster, client, staying).await?);
            cluster.remove(store)?;
        }
        settle(client).await?;
        let view = client.cluster().await?;
        ensure!(view.nodes.len() == 5 && view.running(Role::Store).all(|it| it.shards == view.shards));
        ensure!(kills >= 4, "only {kills} kills met a change");
        let refusal = cluster.remove(&staying[0]).expect_err("three stores are needed");
        ensure!(refusal.to_string().contains("add a store first"), "{refusal}");
        Ok(())
    });
}

#[test]
fn a_dead_store_is_replaced_and_can_then_be_retired() {
    under_load(4, async |cluster, trial| {
        let client = &trial.clients.client;
        let view = client.cluster().await?;
        let dead = &view.nodes.iter().find(|node| node.control).context("no control group")?.name;
        cluster.kill(dead)?;
        let is_replaced = |view: &ClusterView| {
            view.is_settled()
                && view.running(Role::Store).filter(|store| store.control).count() == 3
                && view.running(Role::Store).count() == 3
        };
        reach(client, "new copies", is_replaced).await?;
        cluster.remove(dead)?;
        ensure!(client.cluster().await?.nodes.iter().all(|node| node.name != *dead));
        Ok(())
    });
}

#[test]
fn leases_move_to_a_new_executor_when_the_others_are_retired() {
    with_cluster(3, async |cluster| {
        let stores = Client::new(&cluster.urls()[..3], &cluster.token)?;
        let trial = Trial::start(stores.clone(), LOAD, Recorder::in_memory()).await?;
        make_headway(&trial).await?;
        let heir = cluster.add(Role::Executor)?;
        cluster.remove("executor-1")?;
        cluster.remove("executor-2")?;
        ensure!(cluster.remove(&heir).is_err());
        reach(&stores, "leases", |view| view.running(Role::Executor).any(|it| it.spaces > 0)).await?;
        check(&trial.finish().await?).into_result().map(drop)
    });
}

async fn deploy_counter(client: &Client, space: &str) -> Result<()> {
    let source = r#"import { program } from "tidewell";
        export default program({ on: { add(ctx) { ctx.set("n", (ctx.get("n") ?? 0) + 1); } } });"#;
    client.deploy(space, "counter", &json!({ "source": source })).await.map(drop)
}

fn add_one(space: &str, key: impl Into<String>) -> Request {
    Request::event(space, "counter", "add").json(&json!(null)).key(key)
}

#[test]
fn events_and_lease_handover_go_on_while_the_control_group_is_down() {
    with_cluster(7, async |cluster| {
        let client = client_of(cluster)?;
        settle(&client).await?;
        let view = client.cluster().await?;
        let down: Vec<_> =
            view.nodes.iter().filter(|it| it.control).take(2).map(|it| it.name.clone()).collect();
        let mut spaces = (0..).map(|number| format!("space-{number}"));
        let mut spared_space = async || loop {
            let space = spaces.next().unwrap();
            deploy_counter(&client, &space).await?;
            if !client.status(&space).await?.replicas.iter().any(|store| down.contains(store)) {
                break anyhow::Ok(space);
            }
        };
        // Joins need the control group. The executors' have ended once a store that stays has heard of them.
        client.post_and_wait(&add_one(&spared_space().await?, "joined")).await?;
        let space = spared_space().await?;
        down.iter().try_for_each(|store| cluster.kill(store))?;
        client.post_and_wait(&add_one(&space, "first")).await?;
        let before = client.status(&space).await?;

        cluster.names(Role::Executor).iter().try_for_each(|executor| cluster.restart(executor))?;
        for executor in cluster.names(Role::Executor) {
            let only = Client::new(&[&cluster.node(&executor).url], &cluster.token)?;
            until("a restarted executor", async || Ok(only.status(&space).await.is_ok())).await?;
        }
        client.post_and_wait(&add_one(&space, "second")).await?;
        ensure!(client.get(&space, "n").await? == 2 && client.status(&space).await?.epoch > before.epoch);
        ensure!(
            client.send(0, &Request::get("/v1/cluster")).await?.is_retryable(),
            "the control group answers"
        );
        Ok(())
    });
}

#[test]
fn a_rolling_restart_shows_clients_no_error_and_leaves_the_leaders_even() {
    with_cluster(3, async |cluster| {
        let client = Client::new(&cluster.urls(), &cluster.token)?;
        let spaces: Vec<_> = (0..12).map(|number| format!("space-{number}")).collect();
        for space in &spaces {
            deploy_counter(&client, space).await?;
        }
        let (stop, stopped) = tokio::sync::watch::channel(false);
        let poster = client.clone();
        let posting = tokio::spawn(async move {
            let mut answered = 0;
            for (number, space) in spaces.iter().cycle().enumerate().take_while(|_| !*stopped.borrow()) {
                let post = add_one(space, number.to_string()).wait(Duration::from_secs(30));
                // A node that is down refuses the connection, and any load balancer then tries the next.
                if let Ok(response) = poster.send(poster.next_node(), &post).await {
                    ensure!(response.status == 200, "{response:?}");
                    answered += 1;
                }
            }
            Ok(answered)
        });
        for name in [cluster.names(Role::Store), cluster.names(Role::Executor)].concat() {
            cluster.stop(&name)?;
            cluster.restart(&name)?;
            let node = Client::new(&[&cluster.node(&name).url], &cluster.token)?;
            let readiness = Request::get("/readyz");
            until("readiness", async || Ok(node.send(0, &readiness).await.is_ok_and(|it| it.status == 200)))
                .await?;
            reach(&client, "three copies of everything", |view| view.under_replicated == 0).await?;
        }
        stop.send_replace(true);
        let (answered, mut handled) = (posting.await??, 0);
        for number in 0..12 {
            handled += client.get(&format!("space-{number}"), "n").await?.as_u64().unwrap_or(0);
        }
        ensure!(answered > 0 && handled == answered, "{handled} events ran, and {answered} were answered");
        reach(&client, "even leaders", |view| view.running(Role::Store).all(|store| store.leads == 8)).await
    });
}

#[test]
fn stores_take_on_both_roles_under_their_names_and_on_their_data() {
    with_cluster(3, async |cluster| {
        let (stores, executors) = (cluster.names(Role::Store), cluster.names(Role::Executor));
        let client = Client::new(&cluster.urls()[..stores.len()], &cluster.token)?;
        deploy_counter(&client, "shop").await?;
        client.post_and_wait(&add_one("shop", "first")).await?;
        for (at, store) in stores.iter().enumerate() {
            cluster.stop(store)?;
            let role = cluster.nodes[at].command.iter_mut().find(|word| *word == "store");
            *role.context("the command names a role")? = "both".into();
            cluster.restart(store)?;
            reach(&client, "the new role", |view| view.running(Role::Both).count() > at).await?;
            settle(&client).await?;
        }
        executors.iter().try_for_each(|executor| cluster.remove(executor))?;
        client.post_and_wait(&add_one("shop", "second")).await?;
        ensure!(client.get("shop", "n").await? == 2);
        Ok(())
    });
}

#[test]
fn the_survivor_of_a_lost_majority_takes_over_only_on_the_operators_word() {
    with_cluster(3, async |cluster| {
        let client = client_of(cluster)?;
        deploy_counter(&client, "shop").await?;
        client.post_and_wait(&add_one("shop", "first")).await?;
        let survivor = client.status("shop").await?.leader;
        let lost: Vec<_> = cluster.names(Role::Store).into_iter().filter(|name| *name != survivor).collect();
        let both = lost.join(",");
        ensure!(
            cluster.operate(&["recover", "--lost", &both, "--accept-data-loss"]).is_err(),
            "they still run"
        );
        lost.iter().try_for_each(|store| cluster.wipe(store))?;

        let shown = async |lost: &str, text: &str| {
            let groups = || Ok(cluster.operate(&["recover", "--lost", lost])?.matches(text).count());
            until("all groups", async || groups().map(|count| count == GROUPS)).await
        };
        shown(&lost[0], &format!("waits for {}", lost[1])).await?;
        shown(&both, &format!("would go on from {survivor}")).await?;
        ensure!(client.send(0, &Request::doc(Method::GET, "shop", "n")).await?.is_retryable());

        cluster.operate(&["recover", "--lost", &both, "--accept-data-loss"])?;
        client.post_and_wait(&add_one("shop", "second")).await?;
        ensure!(client.get("shop", "n").await? == 2);
        ensure!(client.status("shop").await?.seq > 1 << 44, "a lost seq could be given out again");
        cluster.add(Role::Store)?;
        cluster.add(Role::Store)?;
        lost.iter().try_for_each(|store| cluster.remove(store))?;
        settle(&client).await?;
        cluster.kill(&survivor)?;
        ensure!(client.get("shop", "n").await? == 2);
        Ok(())
    });
}

#[test]
fn lost_stores_that_were_only_stalled_are_fenced_until_they_start_empty() {
    with_cluster(3, async |cluster| {
        let client = client_of(cluster)?;
        deploy_counter(&client, "shop").await?;
        client.post_and_wait(&add_one("shop", "first")).await?;
        let survivor = client.status("shop").await?.leader;
        let lost: Vec<_> = cluster.names(Role::Store).into_iter().filter(|name| *name != survivor).collect();
        lost.iter().for_each(|store| cluster.pause(store));
        let (both, url) = (lost.join(","), cluster.node(&survivor).url.clone());
        let recover = ["recover", "--lost", &both, "--url", &url, "--token", &cluster.token];
        let all_stranded = async || Ok(cluster.operate(&recover)?.matches("would go on").count() == GROUPS);
        until("all groups", all_stranded).await?;
        let said = cluster.operate(&[&recover[..], &["--accept-data-loss"]].concat())?;
        client.post_and_wait(&add_one("shop", "second")).await?;

        let await_end = async |cluster: &LocalCluster, times: usize| {
            let has_said =
                |store| Ok(fs::read_to_string(cluster.log_path(store))?.matches("never serve").count());
            let has_ended = |store: &String| !cluster.is_running(store);
            until("the lost stores to stop", async || Ok(lost.iter().all(has_ended))).await?;
            ensure!(lost.iter().map(|store| has_said(store)).collect::<Result<Vec<_>>>()? == [times; 2]);
            Ok(())
        };
        lost.iter().for_each(|store| cluster.resume(store));
        await_end(cluster, 1).await?;
        ensure!(said.replace('\n', " ").contains("Until then only you can keep it off"), "{said}");

        // They remember it with nobody to tell them.
        cluster.kill_all()?;
        lost.iter().try_for_each(|store| cluster.restart(store))?;
        await_end(cluster, 2).await?;

        lost.iter().try_for_each(|store| cluster.wipe(store))?;
        cluster.restart_killed()?;
        settle(&client).await?;
        cluster.kill(&survivor)?;
        ensure!(client.get("shop", "n").await? == 2);
        Ok(())
    });
}

/// Runs `cluster` with these words through a proxy in front of that URL. Returns all that it has sent.
fn sent_by(cluster: &LocalCluster, url: &str, words: &[&str]) -> Result<String> {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0")?, url.replace("http://", ""));
    let (url, (copies, sent)) = (format!("http://{}", listener.local_addr()?), mpsc::channel());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut node, copies) = (TcpStream::connect(&node).unwrap(), copies.clone());
            let (mut answers, mut back) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut answers, &mut back));
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut buffer) {
                    _ = copies.send(buffer[..length].to_vec());
                    _ = node.write_all(&buffer[..length]);
                }
            });
        }
    });
    cluster.operate(&[words, &["--url", &url, "--token", &cluster.token]].concat())?;
    Ok(String::from_utf8(sent.try_iter().flatten().collect())?)
}

#[test]
fn a_recovery_that_is_held_back_until_the_next_outage_takes_nothing_over() {
    with_cluster(3, async |cluster| {
        let client = client_of(cluster)?;
        deploy_counter(&client, "shop").await?;
        let (lost, url) = (["store-2", "store-3"], cluster.node("store-1").url.clone());
        let recover =
            ["recover", "--lost", "store-2,store-3", "--url", &url, "--token", &cluster.token.clone()];
        let all_stranded = async |cluster: &LocalCluster| {
            let count = || Ok(cluster.operate(&recover)?.matches("would go on").count());
            until("all groups", async || count().map(|it| it == GROUPS)).await
        };
        lost.iter().try_for_each(|store| cluster.wipe(store))?;
        all_stranded(cluster).await?;
        let sent = sent_by(cluster, &url, &[&recover[..3], &["--accept-data-loss"]].concat())?;
        let bodies = sent
            .split("\r\n\r\n")
            .filter_map(|it| serde_json::from_str::<Value>(it.split("POST").next()?).ok());
        let order =
            bodies.filter(|it| it["acceptDataLoss"] == true).last().context("the command gave no order")?;

        cluster.restart_killed()?;
        settle(&client).await?;
        lost.iter().try_for_each(|store| cluster.kill(store))?;
        all_stranded(cluster).await?;
        let late = Request::new(Method::POST, "/v1/cluster/recover").json(&order);
        let answer = Client::new(&[&url], &cluster.token)?.send(0, &late).await?;
        ensure!(answer.status == 409, "{order} got {}", answer.status);

        cluster.restart_killed()?;
        client.post_and_wait(&add_one("shop", "first")).await?;
        settle(&client).await
    });
}

#[test]
fn a_second_node_under_a_running_nodes_name_is_told_so_and_does_no_harm() {
    with_cluster(3, async |cluster| {
        let (ports, data) = (Ports::reserve(2)?, tempfile::tempdir()?);
        let mut words = cluster.node("store-2").command.clone();
        let own = [
            ("--http", format!("127.0.0.1:{}", ports.first)),
            ("--listen", format!("127.0.0.1:{}", ports.first + 1)),
            ("--data", data.path().display().to_string()),
        ];
        for (flag, value) in own {
            let at = words.iter().position(|word| word == flag).context("a flag is missing")?;
            words[at + 1] = value;
        }
        let ended = Command::new(&words[0]).args(&words[1..]).output()?;
        let said = String::from_utf8_lossy(&ended.stderr);
        ensure!(
            !ended.status.success() && said.contains("a node named store-2 is already running"),
            "{said}"
        );
        let client = client_of(cluster)?;
        deploy_counter(&client, "shop").await?;
        client.post_and_wait(&add_one("shop", "first")).await?;
        settle(&client).await
    });
}

#[test]
fn the_history_tells_what_the_cluster_did_and_why_and_outlasts_a_restart_of_all_nodes() {
    with_cluster(3, async |cluster| {
        let client = client_of(cluster)?;
        settle(&client).await?;
        let joined = cluster.add(Role::Store)?;
        settle(&client).await?;
        cluster.remove(&joined)?;
        let read = async |query: &str| {
            client.call::<Value>(&Request::get(format!("/v1/cluster/history?{query}"))).await
        };
        let entries = async || {
            anyhow::Ok(read("after=0&limit=1000").await?["entries"].as_array().context("no entries")?.clone())
        };
        let tells = async |wanted: Value| {
            let is_it =
                |it: &Value| wanted.as_object().into_iter().flatten().all(|(name, value)| it[name] == *value);
            until(&wanted.to_string(), async || Ok(entries().await?.iter().any(is_it))).await
        };
        tells(json!({ "kind": "joined", "node": joined, "what": format!("{joined} has joined") })).await?;
        tells(json!({ "kind": "move", "reason": "join", "to": [joined] })).await?;
        tells(json!({ "kind": "move", "reason": "retirement", "why": "a store retires", "from": [joined] }))
            .await?;
        tells(json!({ "kind": "retired", "node": joined })).await?;
        let before: Vec<Value> = entries().await?;

        cluster.kill_all()?;
        cluster.restart_killed()?;
        tells(json!({ "kind": "restarted", "node": "store-2" })).await?;
        ensure!(entries().await?.starts_with(&before));
        let page = read("after=2&limit=3").await?;
        ensure!(page["entries"] == json!(before[2..5]) && page["next"] == 5, "{page}");
        let page = read("limit=1").await?;
        ensure!(page["entries"][0]["seq"] == page["last"] && page["next"].is_null(), "{page}");
        for query in ["after=-1", "limit=0", "limit=x", "since=1"] {
            ensure!(
                client.send(0, &Request::get(format!("/v1/cluster/history?{query}"))).await?.status == 400
            );
        }
        let shown = cluster.operate(&["history", "--limit", "5000"])?;
        ensure!(
            shown
                .lines()
                .any(|it| it.contains(&format!("moves from {joined}")) && it.contains("a store retires"))
        );
        ensure!(cluster.operate(&["history", "--limit", "3", "--json"])?.lines().count() == 3);
        Ok(())
    });
}
