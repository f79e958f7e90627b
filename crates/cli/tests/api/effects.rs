//! Events that handlers send.

use std::time::Instant;

use serde_json::{Value, json};

use crate::support::{Space, each};

/// `send` does as its payload says. The other streams note what reaches them.
const RELAY: &str = "on: {
    send(ctx, sends) { for (const [to, payload, options] of sends) ctx.send(to, payload, options); },
    sendAndThrow(ctx) { ctx.send('p/_note', 'never'); throw new Error('no'); },
    _note(ctx, payload) {
        const { id, source, acceptedAt } = ctx.event;
        ctx.set('notes', [...(ctx.get('notes') ?? []), { payload, id, source, acceptedAt }]);
        return 'noted';
    },
    _refuse: (ctx) => ctx.reject('no_thanks'),
}";

fn accepting(senders: Value) -> Space {
    let space = Space::running(RELAY);
    space.send("PUT programs/p", json!({ "acceptFrom": senders })).is(200);
    space
}

fn payloads(space: &Space, count: usize) -> Value {
    each(&space.wait_for_items("notes", count), "payload")
}

#[test]
fn effects_arrive_once_in_order_and_name_their_sender() {
    let source = Space::running(RELAY);
    let target = accepting(json!([format!("{}/p", source.name)]));
    let address = format!("{}/p/_note", target.name);
    for round in 0..10 {
        source.run("send", (0..3).map(|step| json!([address, 3 * round + step])).collect::<Value>());
    }
    source.wait_until_drained();
    assert_eq!(payloads(&target, 30), (0..30).collect::<Value>());
    let note = &target.doc("notes")[0];
    assert_eq!(note["source"], json!({ "kind": "effect", "space": source.name, "program": "p" }));
    assert_eq!(target.get(&format!("events/{}", note["id"].as_str().unwrap())).is(200)["result"], "noted");
}

#[test]
fn a_run_that_throws_sends_nothing() {
    let space = Space::running(RELAY);
    space.post("sendAndThrow", "").fails(422, "handler_threw");
    space.run("send", json!([["p/_note", "after"]]));
    assert_eq!(payloads(&space, 1), json!(["after"]));
}

#[test]
fn a_refused_effect_fails_at_its_sender_and_can_be_retried() {
    let (source, target) = (Space::running(RELAY), Space::running(RELAY));
    source.run("send", json!([[format!("{}/p/_note", target.name), 1], ["p/absent", 2], ["nowhere/p/s", 3]]));
    let failures = source.wait_for_failures(3);
    assert!(failures.iter().all(|failure| failure["error"]["code"] == "undeliverable"), "{failures:?}");
    target.get("docs/notes").fails(404, "not_found");

    target.send("PUT programs/p", json!({ "acceptFrom": [source.name] })).is(200);
    let refused = failures.iter().find(|failure| failure["payload"] == 1).unwrap();
    source.send(&format!("POST failures/{}/retry", refused["id"].as_str().unwrap()), "").is(202);
    assert_eq!(payloads(&target, 1), json!([1]));
}

#[test]
fn a_reply_brings_the_result_or_the_error_with_its_context() {
    let (source, target) = (Space::running(RELAY), accepting(json!(["*"])));
    for (count, stream) in (1..).zip(["_note", "_refuse", "absent"]) {
        let options = json!({ "replyTo": "_note", "context": { "asked": stream } });
        source.run("send", json!([[format!("{}/p/{stream}", target.name), null, options]]));
        source.wait_for_items("notes", count);
    }
    source.wait_until_drained();
    let replies = payloads(&source, 3);
    assert_eq!(each(&source.doc("notes"), "source"), json!(vec![json!({ "kind": "reply" }); 3]));
    assert_eq!(replies[0], json!({ "context": { "asked": "_note" }, "result": "noted" }));
    assert_eq!(replies[1]["error"]["reason"], "no_thanks");
    assert_eq!(replies[2]["error"]["code"], "undeliverable");
}

#[test]
fn a_delayed_send_comes_when_due_unless_it_is_replaced_or_cancelled() {
    let space = Space::new();
    space.deploy(
        "p",
        &RELAY.replace(
            "on: {",
            "on: { plan(ctx) {
                ctx.send('p/_note', 'replaced', { delayMs: 100, key: 'a' });
                ctx.send('p/_note', 'cancelled', { delayMs: 100, key: 'b' });
                ctx.send('p/_note', 'due', { delayMs: 600, key: 'a' });
                ctx.send('p/_note', 'next hour', { delayMs: 3600000 });
                ctx.cancel('b');
                return Date.now();
            },",
        ),
    );
    let planned_at = space.run("plan", "").as_u64().unwrap();
    assert_eq!(payloads(&space, 1), json!(["due"]));
    assert!(space.doc("notes")[0]["acceptedAt"].as_u64().unwrap() >= planned_at + 600);
    space.wait_until_drained();
}

#[test]
fn a_later_run_can_bring_a_delayed_send_forward() {
    let space = Space::running(RELAY);
    space.run("send", json!([["p/_note", "late", { "delayMs": 3_600_000, "key": "k" }]]));
    space.run("send", json!([["p/_note", "soon", { "delayMs": 50, "key": "k" }]]));
    assert_eq!(payloads(&space, 1), json!(["soon"]));
}

#[test]
fn delayed_sends_end_with_their_program() {
    let space = Space::running(RELAY);
    space.deploy("sender", RELAY);
    let send = json!([["p/_note", "orphan", { "delayMs": 3_000 }]]);
    let started = Instant::now();
    space.send("POST programs/sender/streams/send?wait=90", send).is(200);
    space.delete("programs/sender").is(200);
    let removed_in_time = started.elapsed().as_millis() < 3_000;
    space.run("send", json!([["p/_note", "later", { "delayMs": 3_000 }]]));
    let first = payloads(&space, 1)[0].take();
    assert!(first == "later" || !removed_in_time, "{first}");
}
