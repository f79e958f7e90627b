//! Status, metrics and injected faults.

use serde_json::{Value, json};

use crate::support::{COUNTER, Space, assert_contains, each, eventually};

#[test]
fn a_spaces_status_names_its_nodes() {
    let space = Space::running(COUNTER);
    assert_eq!(Space::new().send("GET", "").is(200)["executor"], Value::Null);
    let done = space.post("add", 1).is(200);
    let status = space.send("GET", "").is(200);
    assert!(status["seq"].as_u64() >= done["commitSeq"].as_u64() && status["epoch"].as_u64() > Some(0));
    let mut replicas: Vec<String> = serde_json::from_value(status["replicas"].clone()).unwrap();
    replicas.sort();
    assert_eq!(replicas, ["node-1", "node-2", "node-3"]);
    assert_contains(&status["leader"], "node-");
    assert_eq!(
        json!(["pendingEvents", "pendingEffects", "oldestPendingMs"].map(|name| &status[name])),
        json!([0, 0, 0])
    );
}

#[test]
fn the_cluster_lists_its_nodes() {
    let space = Space::new();
    let cluster = eventually("three copies", || {
        Some(space.get("/v1/cluster").is(200)).filter(|it| it["underReplicated"] == 0)
    });
    let names = json!(["node-1", "node-2", "node-3"]);
    assert_eq!((each(&cluster["nodes"], "name"), each(&cluster["nodes"], "machine")), (names.clone(), names));
    let store = &cluster["nodes"][2];
    assert_eq!(
        json!([store["role"], store["up"], store["shards"]]),
        json!(["both", true, cluster["shards"]])
    );
}

#[test]
fn metrics_count_and_time_requests() {
    let space = Space::new();
    let page = eventually("a node that has served a list", || {
        space.get("docs").is(200);
        let counted = r#"tidewell_http_requests_total{route="list",status="200"}"#;
        Some(space.get("/metrics").text).filter(|page| page.contains(counted))
    });
    assert_contains(&page, r#"tidewell_http_request_duration_seconds_count{route="list"}"#);
    assert!(!page.contains(&space.name));
}

/// One test, because ending faults ends those of every space.
#[test]
fn injected_faults_hold_up_or_fail_loads_until_they_are_ended() {
    let space =
        Space::running("on: { read: (ctx, id) => { try { return ctx.get(id) } catch { return 'caught' } } }");
    space.deploy("q", COUNTER);
    space.send("POST commit", json!({ "set": { "slow/a": 1, "flaky/a": 2, "bad/a": 3 } })).is(200);
    let inject = |fault| space.send("POST /v1/faults", fault).is(200);
    let load = |prefix, mode, ms| json!({ "kind": "load", "space": space.name, "prefix": prefix, "mode": mode, "ms": ms });
    space.run("read", r#""warm""#);
    inject(load("bad/", "fail", None));
    inject(json!({ "kind": "evict", "space": space.name }));
    space.post("read", r#""bad/a""#).fails(422, "load_failed");
    space.post("read", r#""bad/absent""#).fails(422, "load_failed");
    assert_eq!(space.doc("bad/a"), 3);
    inject(load("slow/", "delay", Some(300)));
    assert_eq!(space.run("read", r#""slow/a""#), 1);

    inject(load("flaky/", "flaky", Some(3_600_000)));
    let parked = space.send("POST programs/p/streams/read?wait=0.7", r#""flaky/a""#).is(202);
    space.send("POST programs/q/streams/add?wait=90", 1).is(200);
    let status = space.send("GET", "").is(200);
    assert!(status["pendingEvents"] == 1 && status["oldestPendingMs"].as_u64() > Some(0), "{status}");
    assert_contains(&status["executor"], "node-");

    space.delete("/v1/faults").is(200);
    assert_eq!(space.get(&format!("events/{}?wait=90", parked["id"].as_str().unwrap())).is(200)["result"], 2);
    assert_eq!(space.run("read", r#""bad/a""#), 3);
}
