//! What has led to an event.

use std::sync::Arc;

use serde_json::{Value, json};

use crate::requests::{Server, cluster_that_may_reach};
use crate::support::{Space, assert_contains, eventually, stdout};

const TRACE: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
/// Each event notes what it sees under its name, and takes the next step.
const RELAY: &str = "function step(ctx, { name, next, to, options, write, url, fail }) {
    if (fail && ctx.event.attempt === 1) throw new Error('not yet');
    ctx.set('seen/' + name, [{ id: ctx.event.id, cause: ctx.event.cause }]);
    if (to) ctx.send(to, next, options ?? {});
    if (write) ctx.set(write, next);
    if (url) ctx.request(url, { ...options, replyTo: '_got', context: next });
}
export default {
    on: { step, _got: (ctx, { context }) => step(ctx, context) },
    onChange: { 'followed/': (ctx, { id, after }) => id.endsWith(ctx.program) && step(ctx, after) },
};";

fn relay(space: Space) -> Space {
    space.send("PUT programs/p", json!({ "source": RELAY, "acceptFrom": ["*"] })).is(200);
    space
}

fn begin(space: &Space, program: &str, trace: &str, steps: Value) -> Value {
    let line = format!("POST programs/{program}/streams/step");
    space.as_user("ada", "post").send_with(&line, &[("traceparent", trace)], steps.to_string()).is(202)["id"]
        .take()
}

/// The event's id and cause.
fn seen(space: &Space, name: &str) -> (String, Value) {
    let mut seen = space.wait_for_items(&format!("seen/{name}"), 1)[0].take();
    (seen["id"].as_str().unwrap().into(), seen["cause"].take())
}

#[test]
fn a_cause_passes_through_sends_delays_triggers_requests_and_retries() {
    let server = Server::start(vec!["200 OK".into()]);
    let space = relay(Space::on(Arc::new(cluster_that_may_reach(&server)), "traced"));
    let steps = [
        json!({ "name": "posted", "to": "p/step" }),
        json!({ "name": "sent", "to": "p/step", "options": { "delayMs": 5 } }),
        json!({ "name": "delayed", "write": "followed/p" }),
        json!({ "name": "fired", "url": server.url() }),
        json!({ "name": "answered", "url": server.url(), "options": { "headers": { "TraceParent": "own" } } }),
        json!({ "name": "retried", "fail": true }),
    ];
    let nested = steps.iter().cloned().rev().reduce(|next, mut step| {
        step["next"] = next;
        step
    });
    let root = begin(&space, "p", TRACE, nested.unwrap());
    let failure = space.wait_for_failures(1).remove(0);
    assert_contains(stdout(&space.command(&["failures"]).output().unwrap()), "by ada");
    space.send(&format!("POST failures/{}/retry", failure["id"].as_str().unwrap()), "").is(202);
    let mut expected = json!({ "root": root, "user": "ada", "traceparent": TRACE });
    for step in steps {
        let (id, cause) = seen(&space, step["name"].as_str().unwrap());
        assert_eq!([&cause, &space.get(&format!("events/{id}")).is(200)["cause"]], [&expected; 2], "{step}");
        expected["parent"] = id.into();
    }
    assert_eq!(failure["cause"], seen(&space, "retried").1);
    let requests = server.requests().join("\n");
    let mut traces = Vec::from_iter(requests.lines().filter_map(|line| line.strip_prefix("traceparent: ")));
    traces.dedup();
    assert_eq!(traces, [TRACE, "own"]);
}

#[test]
fn the_user_does_not_leave_their_space() {
    let [home, other] = [(); 2].map(|()| relay(Space::new()));
    let options = json!({ "replyTo": "_got", "context": { "name": "back" } });
    let to = format!("{}/p/step", other.name);
    let root = begin(&home, "p", TRACE, json!({ "to": to, "options": options, "next": { "name": "away" } }));
    let (away, cause) = seen(&other, "away");
    assert_eq!(cause, json!({ "parent": root, "root": root, "traceparent": TRACE }));
    assert_eq!(other.get(&format!("events/{away}")).is(200)["cause"], cause);
    assert_eq!(seen(&home, "back").1, json!({ "parent": away, "root": root, "traceparent": TRACE }));
}

#[test]
fn a_chain_begins_with_a_post_or_a_write_and_a_bad_trace_is_ignored() {
    let space = relay(Space::new());
    let root = begin(&space, "p", "not a trace", json!({ "name": "posted" }));
    assert_eq!(seen(&space, "posted").1, json!({ "root": root, "user": "ada" }));
    space.as_user("bob", "write").put("followed/p", json!({ "name": "fired" }));
    let (id, cause) = seen(&space, "fired");
    assert_eq!(cause, json!({ "root": id, "user": "bob" }));
    stdout(
        &space.command(&["post", "p/step", r#"{"name":"typed"}"#, "--traceparent", TRACE]).output().unwrap(),
    );
    assert_eq!(seen(&space, "typed").1["traceparent"], TRACE);
}

#[test]
fn a_confined_program_learns_only_of_its_own_posters_and_of_no_other_space() {
    let server = Server::start(vec!["200 OK".into()]);
    let cluster = Arc::new(cluster_that_may_reach(&server));
    let [space, partner] = ["shared", "partner"].map(|name| relay(Space::on(cluster.clone(), name)));
    let can = json!(["write:seen/", "read:followed/", format!("request:{}", server.address)]);
    space.send("PUT programs/c", json!({ "source": RELAY, "can": can })).is(200);

    let asking = json!({ "name": "fired", "url": server.url(), "next": { "name": "answered" } });
    let root = begin(&space, "p", TRACE, json!({ "write": "followed/c", "next": asking }));
    let (fired, cause) = seen(&space, "fired");
    assert_eq!(cause, json!({ "parent": root, "root": root }));
    assert_eq!(seen(&space, "answered").1, json!({ "parent": fired, "root": root }));
    assert!(!server.requests()[0].contains("traceparent"));

    begin(
        &partner,
        "p",
        TRACE,
        json!({ "to": "shared/p/step", "next": { "to": "c/step", "next": { "name": "far" } } }),
    );
    assert_eq!(seen(&space, "far").1, json!({}));

    let root = begin(&space, "c", TRACE, json!({ "name": "own", "url": server.url(), "next": {} }));
    assert_eq!(seen(&space, "own").1, json!({ "root": root, "user": "ada", "traceparent": TRACE }));
    eventually("the trace", || server.requests().into_iter().find(|request| request.contains(TRACE)));
}

#[test]
fn a_change_names_a_user_only_for_that_users_own_writes() {
    let space = Space::running(
        "on: { sign: (ctx, [id, field]) => ctx.set(id, { ...ctx.get(id), [field]: ctx.event.source.user }) },
         onChange: { 'issues/': (ctx, { id, before, after, merged }) => ctx.set('audit/' + ctx.event.id, {
             id, merged, by: ctx.event.cause.user,
             writers: Object.keys(after).filter((field) => !before?.[field]).map((field) => after[field]),
         }) }",
    );
    std::thread::scope(|threads| {
        for (thread, name) in ["ada", "ada", "bob", "bob"].into_iter().enumerate() {
            let user = space.as_user(name, "post");
            threads.spawn(move || {
                for (round, id) in (0..50).flat_map(|round| [(round, "shared"), (round, name)]) {
                    user.run(
                        "sign",
                        serde_json::json!([format!("issues/{id}"), format!("{thread}-{round}")]),
                    );
                }
            });
        }
    });
    space.wait_until_drained();
    let mut writes = 0;
    for doc in space.get("docs?prefix=audit/").is(200)["docs"].as_array().unwrap() {
        let (entry, writers) = (&doc["value"], doc["value"]["writers"].as_array().unwrap());
        let has_one_user = writers.iter().all(|it| *it == writers[0]);
        assert_eq!(entry.get("by"), has_one_user.then_some(&writers[0]), "{entry}");
        assert_eq!(entry["merged"] == true, writers.len() > 1, "{entry}");
        writes += writers.len();
    }
    assert_eq!(writes, 400);
}
