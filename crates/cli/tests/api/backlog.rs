//! Events that have to wait. Each test has a cluster of its own, whose loads it holds up.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{COUNTER, Space, assert_contains, options};

/// A space whose program `p` cannot load `gate` until the faults are ended.
fn stalled(fields: &str) -> Space {
    let cluster =
        LocalCluster::start(Options { stores: 1, executors: 1, ..options("--allow-faults") }).unwrap();
    let space = Space::on(Arc::new(cluster), "stalled");
    let outage =
        json!({ "kind": "load", "space": space.name, "prefix": "gate", "mode": "flaky", "ms": 3_600_000 });
    space.send("POST /v1/faults", outage).is(200);
    space.deploy("p", fields);
    space
}

#[test]
fn a_queued_event_meets_the_code_that_is_installed_when_its_turn_comes() {
    let space = stalled("on: { kept: (ctx) => [ctx.get('gate'), 'old'], dropped() {} }");
    let queued = ["kept", "dropped", "kept"]
        .map(|stream| space.send(&format!("POST programs/p/streams/{stream}"), "").is(202));
    space.deploy("p", "on: { kept: (ctx) => [ctx.get('gate'), 'new'] }");
    space.delete("/v1/faults").is(200);
    let [first, dropped, last] =
        queued.map(|event| space.get(&format!("events/{}?wait=90", event["id"].as_str().unwrap())).is(200));
    assert_eq!(
        json!([first["result"][1], dropped["error"]["code"], last["result"][1]]),
        json!(["new", "no_handler", "new"])
    );
}

#[test]
fn posts_to_a_space_with_a_full_backlog_get_429() {
    let space = stalled("on: { go() {} }, onChange: { 'd/': (ctx) => { ctx.get('gate'); } }");
    for round in 0..10 {
        let set: Value = (0..10_000).map(|number| (format!("d/{number}"), json!(round))).collect();
        space.send("POST commit", json!({ "set": set })).is(200);
    }
    let refused = space.post("go", "");
    let error = &refused.is(429)["error"];
    assert_eq!((&error["code"], &error["retryable"]), (&json!("overloaded"), &json!(true)));
    assert_contains(&error["message"], "100000");
    assert_eq!(refused.header("retry-after"), "1");

    let neighbour = Space::on(space.cluster.clone(), "neighbour");
    neighbour.deploy("p", COUNTER);
    assert_eq!(neighbour.run("add", 1), 1);
}

#[test]
fn a_failed_load_names_its_document_only_to_a_token_that_may_read_everything() {
    let cluster = LocalCluster::start(Options { stores: 1, ..options("--allow-faults") }).unwrap();
    let space = Space::on(Arc::new(cluster), "invites");
    let look = "(ctx) => ctx.get('codes/' + ctx.get('private'))";
    space.put("private", json!("swordfish"));
    space
        .send(
            "POST /v1/faults",
            json!({ "kind": "load", "space": space.name, "prefix": "codes/", "mode": "fail" }),
        )
        .is(200);
    space.deploy(
        "p",
        &format!("derive: {{ look: {look} }}, query: {{ look: {look} }}, on: {{ look: {look} }}"),
    );
    for (rights, is_told) in [("read:@p/,query,post", false), ("read,query,post", true)] {
        let user = space.as_user("eve", rights);
        let replies = [
            user.get("docs/@p/look"),
            user.send("POST programs/p/queries/look", "null"),
            user.post("look", "null"),
        ];
        let watched = user.get("watch?id=@p/look");
        for said in replies.iter().chain([&watched]).map(|reply| format!("{reply:?}")) {
            assert_contains(&said, "load_failed");
            assert_eq!(said.contains("swordfish"), is_told, "{said}");
        }
    }
}
