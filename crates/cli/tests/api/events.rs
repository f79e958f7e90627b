//! Posting events, and what becomes of them.

use serde_json::{Value, json};

use crate::support::{COUNTER, Space, assert_contains, each};

const FRAGILE: &str = "on: { go(ctx, payload) {
    ctx.set('attempts', ctx.event.attempt);
    if (!ctx.get('mended')) throw new Error('not yet');
    return payload;
} }";

fn id(event: &Value) -> &str {
    event["id"].as_str().unwrap()
}

#[test]
fn a_post_is_accepted_and_then_done() {
    let space = Space::running(COUNTER);
    let accepted = space.send("POST programs/p/streams/add", 2).is(202);
    assert_eq!(accepted, json!({ "id": id(&accepted), "seq": accepted["seq"], "status": "accepted" }));

    let done = space.get(&format!("events/{}?wait=90", id(&accepted))).is(200);
    let commit_seq = space.get("docs").is(200)["docs"][0]["version"].take();
    assert!(commit_seq.as_u64() > accepted["seq"].as_u64());
    let expected = json!({ "id": id(&accepted), "seq": accepted["seq"], "status": "done", "result": 2, "commitSeq": commit_seq });
    assert_eq!(done, expected);
}

#[test]
fn a_repeated_key_gets_the_first_answer() {
    let space = Space::running(COUNTER);
    space.deploy("q", COUNTER);
    let post = |path: &str, payload| {
        space.send_with(&format!("POST programs/{path}"), &[("idempotency-key", "k")], payload)
    };
    let accepted = post("p/streams/add", "1").is(202);
    let done = post("p/streams/add?wait=90", " 1 ").is(200);
    assert_eq!((id(&done), &done["result"]), (id(&accepted), &json!(1)));
    assert_eq!(post("p/streams/add", "1").is(202), accepted);
    post("p/streams/add", "2").fails(409, "key_reused");
    post("q/streams/add", "1").fails(409, "key_reused");
    assert_eq!(space.run("add", 0), 1);
}

#[test]
fn a_uuid_key_older_than_the_retention_is_refused() {
    let from_2022 = [("idempotency-key", "017f22e2-79b0-7cc3-98c4-dc0c0c07398f")];
    Space::running(COUNTER)
        .send_with("POST programs/p/streams/add", &from_2022, "1")
        .fails(400, "key_expired");
}

#[test]
fn a_programs_events_run_in_acceptance_order_across_its_streams() {
    let note = "(ctx, number) => ctx.set('order', [...(ctx.get('order') ?? []), number])";
    let space = Space::running(&format!("on: {{ s0: {note}, s1: {note} }}"));
    for number in 0..60 {
        space.send(&format!("POST programs/p/streams/s{}", number % 2), number).is(202);
    }
    assert_eq!(space.wait_for_items("order", 60), (0..60).collect::<Value>());
}

#[test]
fn a_failed_event_is_listed_and_may_be_retried_once() {
    let space = Space::running(FRAGILE);
    let reply = space.post("go", 7);
    assert_contains(reply.fails(422, "handler_threw"), "not yet");
    let failed = reply.is(422);
    assert_eq!(failed["status"], "failed");
    assert_contains(&failed["error"]["stack"], ":4");
    assert_eq!(space.get(&format!("events/{}", id(&failed))).is(200), failed);
    space.get("docs/attempts").fails(404, "not_found");
    let listed = &space.wait_for_failures(1)[0];
    let shown = ["id", "program", "stream", "payload", "error"].map(|field| &listed[field]);
    assert_eq!(json!(shown), json!([id(&failed), "p", "go", 7, failed["error"]]));

    space.put("mended", true);
    let retry = || space.send(&format!("POST failures/{}/retry", id(&failed)), "");
    assert_eq!(id(&retry().is(202)), id(&failed));
    assert_eq!(space.get(&format!("events/{}?wait=90", id(&failed))).is(200)["result"], 7);
    retry().fails(404, "not_found");
    assert_eq!(space.doc("attempts"), 2);
    assert_eq!(space.get("failures").is(200), json!({ "failures": [], "next": null }));
}

#[test]
fn failures_page_and_can_be_dismissed() {
    let space = Space::running(FRAGILE);
    let failed = [0, 1, 2].map(|number| space.post("go", number).is(422));
    let first = space.get("failures?limit=2").is(200);
    assert_eq!(each(&first["failures"], "payload"), json!([0, 1]));
    let last = space.get(&format!("failures?after={}", first["next"])).is(200);
    assert_eq!((each(&last["failures"], "payload"), &last["next"]), (json!([2]), &Value::Null));

    space.delete(&format!("failures/{}", id(&failed[1]))).is(200);
    assert_eq!(each(&space.get("failures").is(200)["failures"], "payload"), json!([0, 2]));
}

#[test]
fn a_rejection_reaches_the_poster_and_leaves_no_trace() {
    let space = Space::running(
        "on: { buy(ctx) {
            ctx.set('a', 1);
            try { ctx.reject('sold_out', { left: 0 }); } catch {}
            ctx.set('b', 1);
        } }",
    );
    let reply = space.post("buy", "");
    reply.fails(422, "rejected");
    let error = &reply.is(422)["error"];
    assert_eq!((&error["reason"], &error["data"]), (&json!("sold_out"), &json!({ "left": 0 })));
    assert_eq!(space.get("docs").is(200)["docs"], json!([]));
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
}
