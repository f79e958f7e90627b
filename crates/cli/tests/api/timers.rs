//! Delayed sends: in bulk through crashes, and behind events that run late.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::support::{Space, eventually, options};

const TIMERS: u64 = 30_000;
const PER_RUN: u64 = 5_000;

const ALARMS: &str = "on: {
    set(ctx, { from, count, at }) {
        for (let n = from; n < from + count; n++) {
            ctx.send('p/_ring', n, { delayMs: Math.max(1, at + (n % 1000) - Date.now()) });
        }
    },
    _ring(ctx, n) {
        ctx.set(`rung/${n}`, (ctx.get(`rung/${n}`) ?? 0) + 1);
        ctx.set('rings', (ctx.get('rings') ?? 0) + 1);
    },
    tally: (ctx) => [ctx.list('rung/').length, ctx.get('rings')],
}";

fn rings(space: &Space) -> u64 {
    space.get("docs/rings").text.parse().unwrap_or(0)
}

fn crash(space: Space) -> Space {
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    Space::once_ready(cluster, "alarms")
}

/// Neither a timer that falls due during an outage nor one that was firing is lost or doubled.
#[test]
fn thirty_thousand_timers_due_in_one_second_each_fire_once_through_crashes() {
    let space = Space::on(Arc::new(LocalCluster::start(options("")).unwrap()), "alarms");
    space.deploy("p", ALARMS);
    let at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64 + 5_000;
    for from in (0..TIMERS).step_by(PER_RUN as usize) {
        space.run("set", json!({ "from": from, "count": PER_RUN, "at": at }));
    }
    let space = crash(space);
    eventually("the first timer", || (rings(&space) > 0).then_some(()));
    let space = crash(space);

    eventually("the last timer", || (rings(&space) >= TIMERS).then_some(()));
    space.wait_until_drained();
    assert_eq!(space.get("queue").is(200)["delayedSends"], 0);
    assert_eq!(space.run("tally", "null"), json!([TIMERS, TIMERS]));
}

/// `stop` and `postpone` read a document first, so they wait for as long as its loads fail.
const KITCHEN: &str = "on: {
    set(ctx, { key, to }) { ctx.send(to, key, { delayMs: 5000, key }); return Date.now() + 5000; },
    stop(ctx, key) { ctx.get('cold'); ctx.cancel(key); return Date.now(); },
    postpone(ctx, { key, to }) {
        ctx.get('cold');
        ctx.send(to, `${key} later`, { delayMs: 5000, key });
        return Date.now();
    },
    _ring(ctx, key) { ctx.set('rung', [...(ctx.get('rung') ?? []), key].sort()); },
}";

#[test]
fn an_event_that_was_accepted_in_time_cancels_or_replaces_a_timer_however_late_it_runs() {
    let (home, away) = (Space::running(KITCHEN), Space::running(KITCHEN));
    away.send("PUT programs/p", json!({ "acceptFrom": [home.name] })).is(200);
    home.deploy("clock", KITCHEN);
    let outage = |ms: u64| {
        let fault =
            json!({ "kind": "load", "space": home.name, "prefix": "cold", "mode": "flaky", "ms": ms });
        home.send("POST /v1/faults", fault).is(200);
    };
    outage(3_600_000);
    let timer = |key: &str, space: &Space| json!({ "key": key, "to": format!("{}/p/_ring", space.name) });
    let timers = [("a", &home), ("b", &away), ("c", &home), ("d", &away), ("e", &home), ("f", &away)];
    let due = timers.map(|(key, space)| home.run("set", timer(key, space)).as_u64().unwrap())[0];
    let changes = [
        ("stop", json!("a")),
        ("stop", json!("b")),
        ("postpone", timer("c", &home)),
        ("postpone", timer("d", &away)),
    ];
    let post = |(stream, payload): (&str, Value)| {
        home.send(&format!("POST programs/p/streams/{stream}"), payload).is(202)["id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let events = changes.map(post);

    // Another program's timer is not held up, and shows that all the others have fallen due.
    let last = json!({ "key": "clock", "to": "clock/_ring" });
    home.send("POST programs/clock/streams/set?wait=90", last).is(200);
    home.wait_for_items("rung", 1);
    post(("stop", json!("e")));
    outage(0);

    for id in events {
        let accepted_at = home.get(&format!("events/{id}?wait=90")).is(200)["result"].as_u64().unwrap();
        assert!(accepted_at < due, "the machine took five seconds for ten posts");
    }
    eventually("the last timer", || (home.get("queue").is(200)["delayedSends"] == 0).then_some(()));
    home.wait_until_drained();
    away.wait_until_drained();
    assert_eq!(home.doc("rung"), json!(["c later", "clock", "e"]));
    assert_eq!(away.doc("rung"), json!(["d later", "f"]));
    assert_eq!(home.get("failures").is(200)["failures"], json!([]));
}
