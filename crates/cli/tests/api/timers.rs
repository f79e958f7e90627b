//! Delayed sends in bulk, through crashes.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;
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
