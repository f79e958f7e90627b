//! What an operator sees of trouble.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{COUNTER, Space, eventually, options};
use crate::watches::metric;

fn traffic(space: &Space, node: usize) -> Value {
    serde_json::from_reader(space.stream(node, "/v1/cluster/traffic")).unwrap()
}

/// The values of these nodes' series whose lines are wanted.
fn series(space: &Space, nodes: &[usize], is_wanted: impl Fn(&str) -> bool) -> Vec<u64> {
    let page = |&node: &usize| std::io::read_to_string(space.stream(node, "/metrics")).unwrap();
    let pages = String::from_iter(nodes.iter().map(page));
    pages
        .lines()
        .filter(|it| is_wanted(it))
        .map(|it| it.rsplit(' ').next().unwrap().parse().unwrap())
        .collect()
}

fn on_one_node(flags: &str) -> Space {
    Space::once_ready(LocalCluster::start(Options { stores: 1, ..options(flags) }).unwrap(), "alone")
}

#[test]
fn every_node_gives_the_sum_of_all_nodes_histograms() {
    let space = Space::running_alone(COUNTER);
    space.run("add", 1);
    for node in [0, 1, 1, 2, 2, 2] {
        space.stream(node, "docs");
    }
    let at_most = |bound: &str| -> u64 {
        let start = format!("tidewell_http_request_duration_seconds_bucket{{le=\"{bound}\"");
        let is_monitoring = |line: &str| ["metrics", "cluster", "health"].iter().any(|it| line.contains(it));
        series(&space, &[0, 1, 2], |line| line.starts_with(&start) && !is_monitoring(line)).iter().sum()
    };
    assert!(at_most("+Inf") >= 8);
    for node in 0..3 {
        eventually("the sum", || {
            let traffic = traffic(&space, node);
            let steps = traffic["steps"].as_array().unwrap();
            let sum =
                |path: &str| steps.iter().map(|it| it.pointer(path).unwrap().as_u64().unwrap()).sum::<u64>();
            let first = |buckets| (0..buckets).map(|it| sum(&format!("/latencies/{it}"))).sum::<u64>();
            let is_whole = [first(4), first(8), first(18)] == ["0.002", "0.032", "+Inf"].map(at_most);
            let has_load = sum("/requests") >= 8 && sum("/cpuMs") > 0 && sum("/events") > 0;
            (is_whole && has_load && traffic["unreachable"] == json!([])).then_some(())
        });
    }
}

#[test]
fn a_dead_nodes_copies_lag_until_it_is_back() {
    let mut space = Space::alone();
    let lag = |space: &Space, nodes: &[usize], peer: &str| {
        let name = format!("tidewell_store_copy_lag_milliseconds{{peer=\"{peer}");
        series(space, nodes, |line| line.starts_with(&name)).into_iter().max()
    };
    eventually("three copies", || (space.get("/v1/cluster").is(200)["underReplicated"] == 0).then_some(()));
    let mut cluster = space.into_cluster();
    cluster.kill("node-3").unwrap();
    space = Space::on(Arc::new(cluster), "alone");
    eventually("only its lag to grow", || {
        let is_well = |peer| lag(&space, &[0, 1], peer).unwrap_or(0) == 0;
        (lag(&space, &[0, 1], "node-3") > Some(3_000) && is_well("node-1") && is_well("node-2")).then_some(())
    });
    eventually("it to be named", || (traffic(&space, 0)["unreachable"] == json!(["node-3"])).then_some(()));

    let mut cluster = space.into_cluster();
    cluster.restart("node-3").unwrap();
    space = Space::once_ready(cluster, "alone");
    eventually("no lag", || (lag(&space, &[0, 1, 2], "node-") == Some(0)).then_some(()));
}

#[test]
fn a_timer_that_falls_due_in_an_outage_counts_as_late() {
    let space = on_one_node("");
    space.deploy("p", "on: { again(ctx) { ctx.send('p/again', null, { delayMs: 300 }); } }");
    space.run("again", "null");
    // At a kill, the chain may be between two timers.
    let mut cluster = Some(space.into_cluster());
    eventually("a late timer", || {
        let mut stopped = cluster.take().unwrap();
        stopped.kill_all().unwrap();
        std::thread::sleep(Duration::from_millis(1_500));
        stopped.restart_killed().unwrap();
        let space = Space::once_ready(stopped, "alone");
        let read = |name| metric(&space, 0, &format!("tidewell_store_{name}_total"));
        eventually("a timely one", || (read("timers_due") > read("timers_late")).then_some(()));
        let (late, lateness) = (read("timers_late"), read("timer_lateness_milliseconds"));
        cluster = Some(space.into_cluster());
        (late > 0 && (1_000..3_600_000).contains(&lateness)).then_some(())
    });
}

#[test]
fn writes_show_as_syncs_and_as_files_to_compact() {
    let space = on_one_node("--memory 64MiB");
    let read = |name| metric(&space, 0, name);
    let syncs = read("tidewell_store_sync_duration_seconds_count");
    (0..5).for_each(|number| _ = space.put("small", number));
    assert!(read("tidewell_store_sync_duration_seconds_count") >= syncs + 5);

    let (large, mut numbers) = (json!("x".repeat(500_000)), 0..);
    eventually("a file", || {
        space.put(&format!("large/{}", numbers.next().unwrap() % 100), &large);
        (read("tidewell_compaction_waiting_files") > 0).then_some(())
    });
}

#[test]
fn a_slow_event_is_named_later_and_a_restarted_nodes_past_is_missing_and_not_zero() {
    let space = Space::running_alone("on: { read: (ctx) => ctx.get('slow/doc') }");
    space.put("slow/doc", 1);
    space
        .send("POST /v1/faults", json!({ "kind": "load", "space": "alone", "mode": "delay", "ms": 600 }))
        .is(200);
    let id = space.post("read", "null").is(200)["id"].take();
    let leader = space.get("").is(200)["leader"].take();
    let trouble =
        |of: &Value, kind: &str| of["troubles"].as_array()?.iter().find(|it| it["kind"] == kind).cloned();
    let slow = eventually("the trouble", || trouble(&traffic(&space, 0), "event"));
    assert_eq!((&slow["event"], &slow["node"]), (&id, &leader));
    assert!(slow["worst"].as_u64() >= Some(600), "{slow}");

    eventually("two steps", || (traffic(&space, 0)["steps"][1]["nodes"] == 3).then_some(()));
    let mut cluster = space.into_cluster();
    cluster.kill("node-3").unwrap();
    cluster.restart("node-3").unwrap();
    let space = Space::once_ready(cluster, "alone");
    let own = eventually("its first step", || {
        let own = space.get("/v1/cluster/traffic?node=node-3").is(200);
        trouble(&own, "start").map(|start| (own, start))
    });
    assert!(own.1["from"].as_u64() > slow["to"].as_u64() && own.0["nodes"] == 1, "{own:?}");
    eventually("a gap", || {
        let steps = traffic(&space, 0)["steps"].take();
        (steps[0]["nodes"] == 3 && steps.as_array()?.last()?["nodes"] == 2).then_some(())
    });
    space.get("/v1/cluster/traffic?node=nobody").fails(404, "not_found");
}
