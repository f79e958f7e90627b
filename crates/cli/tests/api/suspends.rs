//! A leader whose clock has just missed a suspend. The other clocks step forward together, which is all that it leaves to see.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use serde_json::json;
use tidewell_lab::local::LocalCluster;

use crate::clocks::{DAY_MS, now};
use crate::requests::{Server, cluster_that_may_reach, response};
use crate::support::{Space, eventually, options};

const HOUR_MS: u64 = DAY_MS / 24;
const PROGRAM: &str = "on: {
    later(ctx) { ctx.send('p/_due', 1, { delayMs: 86_400_000 }); },
    ask(ctx, url) { ctx.request(url, { replyTo: 'later' }); },
    _due() {},
}";

fn set_others_offset(dir: &Path, offset: &str) {
    std::fs::write(dir.join("next-offset"), offset).unwrap();
    std::fs::rename(dir.join("next-offset"), dir.join("offset")).unwrap();
}

/// A space that is led by the one node whose clock will stay behind.
fn space_of_the_sleeper(mut cluster: LocalCluster) -> Space {
    set_others_offset(&cluster.dir, "+0");
    let faked = [
        "env",
        &format!("FAKETIME_TIMESTAMP_FILE={}", cluster.dir.join("offset").display()),
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
    ];
    cluster.nodes[1..].iter_mut().for_each(|node| drop(node.command.splice(0..0, faked.map(String::from))));
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let name = cluster.nodes[0].name.clone();
    let first = Space::once_ready(cluster, "first");
    let team = |number| Space::on(first.cluster.clone(), &format!("team{number}"));
    (0..24).for_each(|number| drop(team(number).deploy("p", PROGRAM)));
    let is_led_by_it = |space: &Space| space.send("GET", "").is(200)["leader"] == name;
    eventually("a space that it leads", || (0..24).map(team).find(is_led_by_it))
}

fn expect_a_right_date(space: &Space, suspend_and_cause_a_timer: impl FnOnce()) {
    let due = now() + HOUR_MS + DAY_MS;
    suspend_and_cause_a_timer();
    eventually("the right date", || {
        let timers = space.send("GET timers", "").is(200);
        timers["timers"][0]["dueAt"].as_u64().filter(|&at| at > due - HOUR_MS / 2)
    });
}

#[test]
fn a_leader_whose_clock_has_just_missed_a_suspend_dates_no_timer_by_it() {
    let space = space_of_the_sleeper(LocalCluster::start(options("")).unwrap());
    expect_a_right_date(&space, || {
        set_others_offset(&space.cluster.dir, "+1h");
        space.run("later", 1);
    });
}

#[test]
fn a_timer_that_an_answer_causes_is_not_dated_before_a_missed_suspend() {
    let dir = Arc::new(OnceLock::<std::path::PathBuf>::new());
    let known = dir.clone();
    let server = Server::answering(move |_| {
        set_others_offset(known.wait(), "+1h");
        Some(response("200 OK", ""))
    });
    let space = space_of_the_sleeper(cluster_that_may_reach(&server));
    dir.set(space.cluster.dir.clone()).unwrap();
    expect_a_right_date(&space, || drop(space.run("ask", json!(server.url()))));
}
