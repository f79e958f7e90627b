//! A machine whose wall clock is wrong.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde_json::json;
use tidewell_lab::client::Client;
use tidewell_lab::local::{LocalCluster, Options};

use crate::requests::{Server, cluster_that_may_reach};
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
pub fn set_clock(cluster: &mut LocalCluster, node: usize, by: &str) -> String {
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
fn two_machines_with_different_times_take_writes_and_refuse_events_until_the_third_is_back() {
    let mut cluster = LocalCluster::start(options("")).unwrap();
    let name = set_days_ahead(&mut cluster, 0);
    let first = Space::once_ready(cluster, "first");
    let program = "on: {
        later(ctx, delayMs) { ctx.send('p/_due', 1, { delayMs, key: 'k' }); },
        cancel(ctx) { ctx.cancel('k'); return Date.now(); },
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
    eventually("the warning", || first.cluster.logs().contains("clocks disagree").then_some(()));
    let refusal = ureq::post(format!(
        "{}/v1/spaces/{}/programs/p/streams/cancel",
        space.cluster.nodes[0].url, space.name
    ))
    .header("authorization", format!("Bearer {}", space.token(&["--admin", "--expires", "100h"])))
    .header("content-type", "application/json");
    let mut refusal = refusal.config().http_status_as_error(false).proxy(None).build().send("null").unwrap();
    assert_eq!(refusal.status(), 503);
    assert_contains(refusal.body_mut().read_to_string().unwrap(), "too few machines agree");
    space.send_with("PUT docs/plain", &[("idempotency-key", &fresh_key())], "1").is(200);
    assert_eq!(space.send("GET timers", "").is(200)["timers"].as_array().unwrap().len(), 1);

    let name = space.name.clone();
    drop(spaces);
    let mut cluster = first.into_cluster();
    cluster.nodes.push(third);
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, &name);
    let sent_at = now();
    let told =
        space.send("POST programs/p/streams/cancel?wait=90", "null").is(200)["result"].as_u64().unwrap();
    assert!((sent_at - 1_000..now() + 1_000).contains(&told), "{told} for {sent_at}");
    assert_eq!(space.get("timers").is(200)["timers"], json!([]));
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
    space.get("docs/fired").is(404);
}

/// Enough of them that each store leads some.
fn teams(first: &Space) -> Vec<Space> {
    Vec::from_iter((0..24).map(|number| Space::on(first.cluster.clone(), &format!("team{number}"))))
}

fn await_a_space_led_by(first: &Space, leader: &str) {
    let leads = |space: &Space| space.get("").is(200)["leader"] == leader;
    eventually("a space that it leads", || teams(first).iter().any(leads).then_some(()));
}

/// A fast crystal moves the monotonic clock too. By that clock the timers are due after 64 s.
#[test]
fn a_racing_clock_beside_a_dead_machine_fires_no_timer_ahead_of_its_cancel() {
    const DELAY: Duration = Duration::from_secs(70);
    let mut cluster = LocalCluster::start(options("")).unwrap();
    let racing = ["env", "FAKETIME=+5 x1.1", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"];
    cluster.nodes[0].command.splice(0..0, racing.map(String::from));
    let [fast, dead] = [0, 2].map(|node| cluster.nodes[node].name.clone());
    cluster.restart(&fast).unwrap();
    let first = Space::once_ready(cluster, "first");
    let program = "on: {
        arm(ctx, delayMs) {
            ctx.send('p/_due', 'fired', { delayMs, key: 'k' });
            ctx.send('p/_due', 'uncancelled', { delayMs });
        },
        cancel(ctx) { ctx.cancel('k'); },
        _due(ctx, id) { ctx.set(id, Date.now()); },
    }";
    teams(&first).iter().for_each(|space| drop(space.deploy("p", program)));
    await_a_space_led_by(&first, &fast);
    let (began, due_at) = (Instant::now(), now() + DELAY.as_millis() as u64);
    teams(&first).iter().for_each(|space| drop(space.run("arm", DELAY.as_millis())));
    let all_were_due = Instant::now() + DELAY + Duration::from_secs(1);
    let mut cluster = first.into_cluster();
    cluster.kill(&dead).unwrap();

    // Two clocks that differ take no event, so the cancels need the third machine.
    std::thread::sleep(Duration::from_secs(66).saturating_sub(began.elapsed()));
    cluster.restart_killed().unwrap();
    let first = Space::on(cluster.into(), "first");
    eventually("its port", || status_at(&first.cluster.nodes[2].url, ""));
    let cancels = Vec::from_iter(teams(&first).iter().map(|space| {
        let was_late = Instant::now() > all_were_due;
        space.run("cancel", "null");
        (began.elapsed() < DELAY - Duration::from_secs(1), was_late)
    }));
    std::thread::sleep((DELAY + Duration::from_secs(5)).saturating_sub(began.elapsed()));
    for (space, (was_in_time, was_late)) in teams(&first).iter().zip(cancels) {
        let fired_at = |id: &str| {
            eventually(id, || Some(space.get(&format!("docs/{id}"))).filter(|it| it.status != 404))
                .is(200)
                .as_u64()
        };
        assert!(fired_at("uncancelled") >= Some(due_at - 1_000));
        assert!(!was_late || fired_at("fired") >= Some(due_at - 1_000));
        let fired = space.get("docs/fired");
        assert!(
            fired.status == 404 || !was_in_time && fired.is(200).as_u64() >= Some(due_at - 1_000),
            "{fired:?}"
        );
        assert_eq!(space.get("failures").is(200)["failures"], json!([]));
    }
}

/// The requests are accepted beforehand, and the receiver turns them away until two of the machines have restarted.
#[test]
fn a_slow_clock_beside_a_dead_machine_signs_no_request_with_its_time() {
    let server = Server::start(vec!["503 Busy".into()]);
    let mut cluster = cluster_that_may_reach(&server);
    let slow = set_clock(&mut cluster, 0, "-10m");
    cluster.restart(&slow).unwrap();
    let first = Space::once_ready(cluster, "first");
    let program =
        "on: { paid(ctx, url) { ctx.request(url, { body: ctx.space, sign: ctx.secret('key') }); } }";
    for space in teams(&first) {
        space.deploy("p", program);
        space.send("PUT secrets/key", json!("whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY=")).is(200);
    }
    let began = now() / 1_000;
    teams(&first).iter().for_each(|space| drop(space.run("paid", json!(server.url()))));
    let mut cluster = first.into_cluster();
    cluster.kill_all().unwrap();
    let (third, turned_away) = (cluster.nodes.pop().unwrap(), server.requests().len());
    server.go_on_with("200 OK");
    cluster.restart_killed().unwrap();
    let first = Space::once_ready(cluster, "first");
    await_a_space_led_by(&first, &slow);
    std::thread::sleep(Duration::from_secs(10));

    let mut cluster = first.into_cluster();
    cluster.nodes.push(third);
    cluster.restart_killed().unwrap();
    let first = Space::once_ready(cluster, "first");
    for space in teams(&first) {
        eventually("its request to end", || {
            (space.get("requests").is(200)["requests"] == json!([])).then_some(())
        });
        assert_eq!(space.get("failures").is(200)["failures"], json!([]));
        assert!(
            server.requests()[turned_away..].iter().any(|it| it.ends_with(&space.name)),
            "{}",
            space.name
        );
    }
    for request in server.requests() {
        let time = request.lines().find_map(|line| line.strip_prefix("webhook-timestamp: ")).unwrap();
        assert!((began - 2..=now() / 1_000 + 2).contains(&time.parse().unwrap()), "{request}");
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
fn a_node_that_has_heard_no_other_clock_gives_an_expired_admin_token_no_metrics() {
    let space = Space::once_ready(LocalCluster::start(options("")).unwrap(), "s");
    let expired = space.token(&["--admin", "--expires", "1s"]);
    let mut cluster = space.into_cluster();
    eventually("the expiry", || status_at(&cluster.nodes[0].url, &expired).filter(|&it| it == 401));
    cluster.kill_all().unwrap();
    let name = set_clock(&mut cluster, 0, "-1h");
    cluster.restart(&name).unwrap();
    assert_eq!(eventually(&name, || status_at(&cluster.nodes[0].url, &expired)), 503);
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
