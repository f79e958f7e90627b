//! `tidewell trace`.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::requests::Server;
use crate::support::{Space, assert_contains, each, eventually, options, stderr, stdout};

/// Each event does what its payload says, and hands `next` on.
const RELAY: &str = "function step(ctx, { next, to, options, write, url, fail, read, log, fan }) {
    if (log) console.warn(log);
    if (fail && ctx.event.attempt === 1) throw new Error('not yet');
    if (read) ctx.get(read);
    if (to) for (let n = 0; n < (fan ?? 1); n++) ctx.send(to, next ?? {}, options ?? {});
    if (write) ctx.set(write, next);
    if (url) for (let n = 0; n < (fan ?? 1); n++) ctx.request(url, { replyTo: '_got', context: next });
}
export default {
    on: { step, _got: (ctx, { context }) => step(ctx, context ?? {}) },
    onChange: { 'followed/': (ctx, { after }) => step(ctx, after) },
};";

pub fn relays<const N: usize>(flags: &str, names: [&str; N]) -> [Space; N] {
    let cluster = Arc::new(LocalCluster::start(options(flags)).unwrap());
    names.map(|name| relay(Space::on(cluster.clone(), name)))
}

fn relay(space: Space) -> Space {
    space.send("PUT programs/p", json!({ "source": RELAY, "acceptFrom": ["*"] })).is(200);
    space
}

pub fn begin(space: &Space, headers: &[(&str, &str)], steps: Value) -> String {
    let steps = steps.as_array().unwrap().iter().cloned().rev().reduce(|next, mut step| {
        step["next"] = next;
        step
    });
    let reply = space.send_with("POST programs/p/streams/step", headers, steps.unwrap().to_string());
    reply.is(202)["id"].as_str().unwrap().into()
}

fn trace(space: &Space, id: &str) -> Value {
    space.get(&format!("events/{id}/trace")).is(200)
}

fn hops_once(space: &Space, id: &str, statuses: Value) -> Value {
    eventually(&format!("the hops {statuses}"), || {
        Some(trace(space, id)["hops"].take()).filter(|hops| each(hops, "status") == statuses)
    })
}

fn ms(value: &Value) -> f64 {
    value.as_f64().unwrap_or_else(|| panic!("{value}"))
}

#[test]
fn a_chain_is_shown_forwards_with_its_slow_hop_and_the_reason() {
    let server = Server::start(vec!["503 Busy".into(), "200 OK".into()]);
    let [a, b, c] = relays(&format!("--allow-faults --allow-host {}", server.address), ["a", "b", "c"]);
    b.put("slow/doc", 1);
    for fault in
        [json!({ "kind": "load", "prefix": "slow/", "mode": "delay", "ms": 700 }), json!({ "kind": "evict" })]
    {
        let mut fault = fault;
        fault["space"] = "b".into();
        b.send("POST /v1/faults", fault).is(200);
    }
    let steps = json!([
        { "to": "b/p/step" },
        { "read": "slow/doc", "to": "c/p/step", "options": { "delayMs": 1500 } },
        { "write": "followed/x" },
        { "url": server.url() + "?password=hunter2" },
        { "fail": true },
    ]);
    let id = begin(&a, &[], steps);
    let hops = hops_once(&a, &id, json!(["done", "done", "done", "done", "done", "failed"]));
    assert_eq!(each(&hops, "kind"), json!(["post", "send", "send", "change", "request", "reply"]));
    assert_eq!(each(&hops, "space"), json!(["a", "b", "c", "c", "c", "c"]));
    assert_eq!(each(&hops, "depth"), json!([0, 1, 2, 3, 4, 4]));
    assert_eq!(
        (&hops[0]["id"], &hops[1]["parent"], &hops[5]["error"]),
        (&json!(id), &json!(id), &json!("handler_threw"))
    );
    assert!(ms(&hops[1]["waits"]["loadMs"]) >= 690.0, "{}", hops[1]);
    assert_eq!(hops[1]["timers"], json!([]), "it has become the next hop");
    assert!(ms(&hops[2]["startedAt"]) - ms(&hops[1]["startedAt"]) >= 1_490.0, "{hops}");
    assert_eq!(
        (each(&hops[4]["attempts"], "status"), &hops[4]["to"]),
        (json!([503, 200]), &json!(format!("GET {}", server.address)))
    );
    for hop in [0, 1, 2, 3, 5].map(|at| &hops[at]) {
        let parts: f64 = hop["waits"].as_object().unwrap().values().map(ms).sum();
        assert!(
            (ms(&hop["finishedAt"]) - ms(&hop["startedAt"]) - parts).abs()
                <= 2.0 + ms(&hop["waits"]["cpuMs"]),
            "{hop}"
        );
    }

    let printed = stdout(&a.command(&["trace", &id]).output().unwrap());
    println!("{printed}");
    for part in ["post a/p/step", "\n  send b/p/step", "loads ", "503", "handler_threw"] {
        assert_contains(&printed, part);
    }
    assert!(!format!("{printed}{hops}").contains("hunter2"));

    let (middle, failed) = (hops[3]["id"].as_str().unwrap(), hops[5]["id"].as_str().unwrap());
    c.send(&format!("POST failures/{failed}/retry"), "").is(202);
    let rest = hops_once(&c, middle, json!(["done", "done", "done"]));
    assert_eq!((each(&rest, "depth"), &rest[2]["attempt"]), (json!([0, 1, 1]), &json!(2)));

    assert_contains(stderr(&a.command(&["trace", "a"]).output().unwrap()), "expected an event's id");
    assert_contains(stderr(&a.command(&["trace", "a~99"]).output().unwrap()), "has no event");
    a.get(&format!("events/{middle}/trace")).fails(404, "not_found");
}

#[test]
fn a_user_sees_its_own_space_and_what_that_has_sent_and_a_later_tenant_nothing() {
    let [a, _, _] = relays("", ["a", "b", "c"]);
    let id = begin(
        &a,
        &[],
        json!([{ "to": "b/p/step" }, { "to": "c/p/step" }, { "to": "a/p/step" }, { "to": "c/nobody/step" }]),
    );
    let all = hops_once(&a, &id, json!(["done", "done", "done", "done", "failed"]));
    assert_eq!(all[4]["error"], "undeliverable");

    let operator = a.as_user("ada", "operate");
    let own = trace(&operator, &id)["hops"].take();
    assert_eq!(each(&own, "status"), json!(["done", "hidden", "done", "hidden"]));
    assert_eq!(each(&own, "id"), json!([0, 1, 3, 4].map(|at| &all[at]["id"])));
    for field in ["finishedAt", "waits", "node", "error"] {
        assert_eq!([&own[1][field], &own[3][field]], [&Value::Null; 2], "{field}");
    }
    assert_eq!((&own[2]["parent"], &own[2]["waits"]["arrivalMs"]), (&all[1]["id"], &Value::Null));
    a.as_user("ada", "post,read").get(&format!("events/{id}/trace")).fails(403, "forbidden");
    operator
        .get(&format!("/v1/spaces/b/events/{}/trace", all[1]["id"].as_str().unwrap()))
        .fails(403, "forbidden");

    stdout(&a.command(&["spaces", "delete", "a", "--yes"]).output().unwrap());
    operator.get(&format!("events/{id}/trace")).fails(401, "unauthorized");
    let tenant = a.get("").is(200)["tenant"].to_string();
    let next =
        a.with_token(&a.token(&["--space", "a", "--user", "bo", "--can", "operate", "--tenant", &tenant]));
    next.get(&format!("events/{id}/trace")).fails(404, "not_found");
}

#[test]
fn what_a_restart_has_forgotten_is_said_to_be_and_the_rest_of_its_chain_is_still_found() {
    let [a, b] = relays("", ["a", "b"]);
    let later = json!({ "to": "a/p/step", "options": { "delayMs": 8_000 } });
    let id = begin(&a, &[], json!([{ "to": "b/p/step" }, later, {}]));
    assert_eq!(hops_once(&a, &id, json!(["done", "done"]))[1]["timers"][0]["to"], "a/p/step");
    drop(b);
    let mut cluster = a.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let a = Space::once_ready(cluster, "a");

    let hops = hops_once(&a, &id, json!(["done", "done", "done"]));
    assert_eq!((each(&hops, "space"), each(&hops, "depth")), (json!(["a", "b", "a"]), json!([0, 1, 2])));
    assert_eq!([0, 1, 2].map(|at| hops[at]["waits"].is_object()), [false, false, true]);
    let output = a.command(&["trace", &id]).output().unwrap();
    assert_contains(String::from_utf8_lossy(&output.stderr), "No node remembers");

    let leader = a.get("").is(200)["leader"].take();
    let other = a.cluster.nodes.iter().find(|node| leader != node.name.as_str()).unwrap().name.clone();
    let mut cluster = a.into_cluster();
    cluster.kill(&other).unwrap();
    let output = Space::on(Arc::new(cluster), "a").command(&["trace", &id, "--json"]).output().unwrap();
    let printed: Value = serde_json::from_str(&stdout(&output)).unwrap();
    assert_eq!(printed["unreachable"], json!([other]));
}

#[test]
fn a_hop_that_finishes_while_it_is_traced_has_its_times() {
    let [a, _b] = relays("", ["a", "b"]);
    let steps = Vec::from_iter((0..10).flat_map(|_| ["b/p/step", "a/p/step"]).map(|to| json!({ "to": to })));
    for _ in 0..10 {
        let id = begin(&a, &[], json!([&steps[..], &[json!({})]].concat()));
        eventually("the chain's end", || {
            let hops = Some(trace(&a, &id)).filter(|it| it["unreachable"] == json!([]))?["hops"].take();
            let done = Vec::from_iter(hops.as_array().unwrap().iter().filter(|hop| hop["status"] == "done"));
            assert!(done.iter().all(|hop| hop["waits"].is_object()), "{hops}");
            (done.len() == steps.len() + 1).then_some(())
        });
    }
}

#[test]
fn a_large_chain_is_cut_short_and_its_later_parts_can_be_traced() {
    let [a] = relays("", ["a"]);
    let id = begin(&a, &[], json!([{ "to": "p/step", "fan": 60 }, { "to": "p/step", "fan": 50 }, {}]));
    a.wait_until_drained();
    let whole = trace(&a, &id);
    assert_eq!((whole["hops"].as_array().unwrap().len(), &whole["truncated"]), (1_000, &json!(true)));
    let part = trace(&a, whole["hops"][1]["id"].as_str().unwrap());
    assert_eq!(each(&part["hops"], "status"), json!(vec!["done"; 51]));
}

#[test]
fn a_request_is_pending_between_its_attempts_and_so_is_an_event_that_waits() {
    let server = Server::start(vec!["503 Busy".into()]);
    let [a, b] = relays(&format!("--allow-faults --allow-host {}", server.address), ["a", "b"]);
    b.put("slow/doc", 1);
    b.send(
        "POST /v1/faults",
        json!({ "kind": "load", "space": "b", "prefix": "slow/", "mode": "flaky", "ms": 600_000 }),
    )
    .is(200);
    let id = begin(&a, &[], json!([{ "to": "b/p/step", "url": server.url() }, { "read": "slow/doc" }]));
    let request = eventually("two attempts", || {
        let hops = hops_once(&a, &id, json!(["done", "pending", "pending"]));
        hops.as_array()?.iter().find(|it| it["attempts"][1]["status"] == 503).cloned()
    });
    a.delete(&format!("requests/{}", request["id"].as_str().unwrap())).is(200);
    a.delete("/v1/faults").is(200);
    let hops = eventually("the end", || {
        let hops = trace(&a, &id)["hops"].as_array().cloned()?;
        hops.iter().all(|it| it["status"] != "pending").then_some(hops)
    });
    let statuses = Vec::from_iter(hops.iter().map(|it| (it["kind"] == "request", it["status"] == "failed")));
    assert!(
        statuses.len() == 4 && statuses.iter().all(|(is_request, has_failed)| is_request == has_failed),
        "{hops:?}"
    );
    assert_eq!(hops.iter().find(|it| it["kind"] == "request").unwrap()["error"], "undeliverable");
}

#[test]
fn many_like_replies_are_counted_unless_they_have_failed_or_led_on() {
    let server = Server::start(vec!["200 OK".into()]);
    let [a] = relays(&format!("--allow-host {}", server.address), ["a"]);
    for (next, hops, omitted) in
        [(json!({}), 23, 2), (json!({ "fail": true }), 25, 0), (json!({ "to": "p/step" }), 37, 0)]
    {
        let id = begin(&a, &[], json!([{ "url": server.url(), "fan": 12 }, next]));
        eventually("the replies", || {
            let all = trace(&a, &id)["hops"].as_array().cloned()?;
            let have_ended = all.iter().all(|it| it["status"] != "pending");
            (have_ended && all.len() == hops && all[0]["omittedReplies"] == omitted).then_some(())
        });
    }
}

#[test]
fn one_of_thousands_of_siblings_is_traced_with_all_that_it_has_led_to() {
    let cluster = Arc::new(LocalCluster::start(options("")).unwrap());
    let space = Space::on(cluster, "a");
    space.deploy(
        "p",
        "on: {
            all(ctx) { for (let n = 1; n <= 3000; n++) ctx.send('p/_one', n) },
            _one(ctx, n) { ctx.set('last', ctx.event.id); ctx.send('p/_two', n) },
            _two(ctx, n) { if (n === 3000) ctx.send('p/_three') },
            _three() { throw new Error('no') },
        }",
    );
    space.run("all", 0);
    space.wait_until_drained();
    let last = space.get("docs/last").is(200);
    let hops = hops_once(&space, last.as_str().unwrap(), json!(["done", "done", "failed"]));
    assert!(hops.as_array().unwrap().iter().all(|hop| hop["finishedAt"].is_u64()), "{hops}");
    assert_eq!(trace(&space, last.as_str().unwrap())["truncated"], false);
}
