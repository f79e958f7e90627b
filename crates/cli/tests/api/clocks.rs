//! A machine whose wall clock is wrong.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;
use tidewell_lab::client::Client;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{Space, assert_contains, eventually, options};

pub const DAY_MS: u64 = 86_400_000;

pub fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

/// The environment of a process whose clock is off by so much.
pub fn wrong_clock(by: &str) -> [(&str, &str); 3] {
    [
        ("FAKETIME", by),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketime.so.1"),
    ]
}

/// Takes effect at the node's next start. Returns its name.
fn set_clock(cluster: &mut LocalCluster, node: usize, by: &str) -> String {
    let faked = wrong_clock(by).map(|(name, value)| format!("{name}={value}"));
    cluster.nodes[node].command.splice(0..0, ["env".into()].into_iter().chain(faked));
    cluster.nodes[node].name.clone()
}

fn set_days_ahead(cluster: &mut LocalCluster, node: usize) -> String {
    set_clock(cluster, node, "+3d")
}

fn fresh_key() -> String {
    let now = now();
    format!("{:08x}-{:04x}-7000-8000-000000000000", now >> 16, now & 0xffff)
}

#[test]
fn a_leader_whose_clock_is_days_ahead_fires_no_timer_early_and_takes_fresh_keys() {
    let mut cluster = LocalCluster::start(options("")).unwrap();
    let name = set_days_ahead(&mut cluster, 0);
    let first = Space::once_ready(cluster, "first");
    let program =
        "on: { later: (ctx, delayMs) => (ctx.send('p/_due', 1, { delayMs }), Date.now()), _due() {} }";
    let spaces = Vec::from_iter((0..24).map(|number| format!("team{number}")));
    for name in &spaces {
        let space = Space::on(first.cluster.clone(), name);
        space.deploy("p", program);
        space.run("later", DAY_MS);
    }
    let mut cluster = first.into_cluster();
    cluster.restart(&name).unwrap();
    let first = Space::once_ready(cluster, "first");

    let spaces = Vec::from_iter(spaces.iter().map(|name| Space::on(first.cluster.clone(), name)));
    let is_led_by_it = |space: &&Space| space.send("GET", "").is(200)["leader"] == name;
    let space = eventually("a space that it leads", || spaces.iter().find(is_led_by_it));
    let key = fresh_key();
    let path = "POST programs/p/streams/later?wait=90";
    let answer = space.send_with(path, &[("idempotency-key", &key)], json!(DAY_MS).to_string()).is(200);
    assert!(answer["result"].as_u64().unwrap().abs_diff(now()) < DAY_MS / 2, "{answer}");
    assert_eq!(space.send("GET timers", "").is(200)["timers"].as_array().unwrap().len(), 2);
    eventually("the warning", || first.cluster.logs().contains("clock is wrong").then_some(()));
}

#[test]
fn two_machines_that_start_with_different_times_take_fresh_keys_and_honour_cancels() {
    let mut cluster = LocalCluster::start(options("")).unwrap();
    let name = set_days_ahead(&mut cluster, 0);
    let first = Space::once_ready(cluster, "first");
    let program = "on: {
        later(ctx, delayMs) { ctx.send('p/_due', 1, { delayMs, key: 'k' }); },
        cancel(ctx) { ctx.cancel('k'); },
        _due(ctx) { ctx.set('fired', true); },
    }";
    let spaces = Vec::from_iter((0..24).map(|number| format!("team{number}")));
    for name in &spaces {
        let space = Space::on(first.cluster.clone(), name);
        space.deploy("p", program);
        space.run("later", DAY_MS);
    }
    let mut cluster = first.into_cluster();
    cluster.kill_all().unwrap();
    let third = cluster.nodes.pop().unwrap();
    cluster.restart_killed().unwrap();
    let first = Space::once_ready(cluster, "first");

    let spaces = Vec::from_iter(spaces.iter().map(|name| Space::on(first.cluster.clone(), name)));
    let is_led_by_it = |space: &&Space| space.send("GET", "").is(200)["leader"] == name;
    let space = eventually("a space that it leads", || spaces.iter().find(is_led_by_it));
    let path = "POST programs/p/streams/cancel?wait=90";
    space.send_with(path, &[("idempotency-key", &fresh_key())], "null").is(200);
    assert_eq!(space.send("GET timers", "").is(200)["timers"][0]["cancelInDoubt"], true);
    space.get("docs/fired").is(404);
    eventually("the warning", || first.cluster.logs().contains("clocks disagree").then_some(()));

    // New timers are held, and so are not late by the three days.
    space.run("later", DAY_MS);
    let listed = space.send("GET timers", "").is(200)["timers"][0].clone();
    assert!(listed["dueAt"].as_u64().unwrap() < now() + 5 * DAY_MS, "{listed}");
    space.send(&format!("DELETE timers/{}", listed["id"].as_str().unwrap()), "").is(200);
    space.run("later", 100);
    eventually("its event", || (space.send("GET docs/fired", "").status == 200).then_some(()));

    // The third clock shows that the cancel was in time.
    space.send("DELETE docs/fired", "").is(200);
    let name = space.name.clone();
    drop(spaces);
    let mut cluster = first.into_cluster();
    cluster.nodes.push(third);
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, &name);
    eventually("the verdict", || (space.get("timers").is(200)["timers"] == json!([])).then_some(()));
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
    space.get("docs/fired").is(404);
}

#[test]
fn a_handler_that_reads_a_disputed_time_waits_for_the_right_one() {
    read_a_disputed_time(options(""), "+3d", Duration::ZERO);
}

#[test]
fn a_handler_on_another_machine_gets_the_right_time_although_the_wrong_one_has_come_meanwhile() {
    read_a_disputed_time(options("").apart(), "+10", Duration::from_secs(10));
}

fn read_a_disputed_time(options: Options, leader_is_off_by: &str, lasting: Duration) {
    let mut cluster = LocalCluster::start(options).unwrap();
    let name = set_clock(&mut cluster, 0, leader_is_off_by);
    let first = Space::once_ready(cluster, "first");
    let spaces = Vec::from_iter((0..24).map(|number| format!("team{number}")));
    let mut cluster = first.into_cluster();
    cluster.kill_all().unwrap();
    let third = cluster.nodes.remove(2);
    cluster.restart_killed().unwrap();
    let first = Space::once_ready(cluster, "first");

    let is_led_by_it = |space: &Space| space.send("GET", "").is(200)["leader"] == name;
    let space = eventually("a space that it leads", || {
        spaces.iter().map(|name| Space::on(first.cluster.clone(), name)).find(is_led_by_it)
    });
    space.deploy("p", "on: { plain: (ctx) => [ctx.event.id, ctx.event.source.user] }");
    let posts = [("date", "Date.now()"), ("stamp", "ctx.event.acceptedAt")].map(|(program, time)| {
        space.deploy(program, &format!("on: {{ tell: (ctx) => {time} }}"));
        (now(), space.send(&format!("POST programs/{program}/streams/tell"), "null").is(202), now())
    });
    space.run("plain", 0);
    let waiting = || space.get("queue").text.matches("the clocks to agree").count();
    eventually("the wait", || (waiting() == posts.len()).then_some(()));
    std::thread::sleep(lasting);

    let name = space.name.clone();
    drop(space);
    let mut cluster = first.into_cluster();
    cluster.nodes.push(third);
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, &name);
    for (sent_at, event, answered_at) in posts {
        let path = format!("events/{}?wait=5", event["id"].as_str().unwrap());
        let told = eventually("the outcome", || space.get(&path).is(200)["result"].as_u64());
        assert!(
            (sent_at - 1_000..answered_at + 1_000).contains(&told),
            "{told} for {sent_at} to {answered_at}"
        );
    }
}

/// Of one attempt at a route that needs nothing but a good token. `None` if nothing listens.
fn status_at(url: &str, token: &str) -> Option<u16> {
    let request = ureq::get(format!("{url}/metrics")).header("authorization", format!("Bearer {token}"));
    let request = request.config().http_status_as_error(false).proxy(None).build();
    request.call().ok().map(|reply| reply.status().as_u16())
}

/// A store knows the other machines from its disk, and an executor knows none until it reaches one.
#[tokio::test]
async fn a_node_that_starts_days_ahead_refuses_no_good_token_for_good() {
    let space = Space::once_ready(LocalCluster::start(options("").apart()).unwrap(), "s");
    let [good, expired] = ["1h", "1s"].map(|life| space.token(&["--admin", "--expires", life]));
    let mut cluster = space.into_cluster();
    let nodes = [0, cluster.nodes.len() - 1];
    cluster.kill_all().unwrap();
    for node in nodes {
        let name = set_days_ahead(&mut cluster, node);
        cluster.restart(&name).unwrap();
        let url = &cluster.nodes[node].url;
        assert_eq!(eventually(&name, || status_at(url, &good)), 503, "{name}");
        assert_eq!(status_at(url, &format!("{good}x")), Some(401));
        let refusal = Client::new(&cluster.urls(), &good).unwrap().connect(node).await.err().unwrap();
        assert_contains(refusal, "4503: the token has expired by this node's time");
        cluster.kill(&name).unwrap();
    }

    cluster.restart_killed().unwrap();
    for url in nodes.map(|node| &cluster.nodes[node].url) {
        assert_eq!(eventually("a verdict", || status_at(url, &good).filter(|&it| it != 503)), 200);
        eventually("the other token to expire", || status_at(url, &expired).filter(|&it| it == 401));
    }
}

#[test]
fn the_only_machine_judges_tokens_by_its_own_clock() {
    let space = Space::once_ready(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap(), "s");
    let [short, long] = ["1h", "100h"].map(|life| space.token(&["--admin", "--expires", life]));
    let mut cluster = space.into_cluster();
    let name = set_days_ahead(&mut cluster, 0);
    cluster.restart(&name).unwrap();
    let space = Space::once_ready(cluster, "s");
    let url = &space.cluster.nodes[0].url;
    eventually("a verdict", || status_at(url, &short).filter(|&it| it == 401));
    assert_eq!(status_at(url, &long), Some(200));
}

#[tokio::test]
async fn a_node_that_starts_a_day_behind_takes_no_expired_token() {
    let space = Space::once_ready(LocalCluster::start(options("").apart()).unwrap(), "s");
    let expired = space.token(&["--space", "s", "--user", "eve", "--can", "read", "--expires", "1s"]);
    eventually("the expiry", || (space.with_token(&expired).get("docs").status == 401).then_some(()));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    for node in [0, cluster.nodes.len() - 1] {
        let name = set_clock(&mut cluster, node, "-1d");
        cluster.restart(&name).unwrap();
        eventually(&name, || status_at(&cluster.nodes[node].url, ""));
        let connected = Client::new(&cluster.urls(), &expired).unwrap().connect(node).await;
        assert_contains(connected.err().unwrap(), "4503: the token may have expired");
        cluster.kill(&name).unwrap();
    }
}
