//! Posting many events at once, and retrying or dismissing many failures.

use serde_json::{Value, json};

use crate::releases::release;
use crate::support::{Reply, Space, assert_contains, each, source, stderr, stdout};

const NOTES: &str = "on: {
    note(ctx, it) { ctx.set('order', [...(ctx.get('order') ?? []), it]); return ctx.event.key ?? null; },
    go(ctx, it) {
        if (!ctx.get('mended')) throw new Error(`not yet: ${Math.random()}`);
        ctx.set('done/' + it, ctx.event.attempt);
    },
    ask(ctx) { ctx.send('p/go', 'asked', { replyTo: '_answer' }); },
    _answer() {},
}";

fn note(payload: impl Into<Value>, key: Option<&str>) -> Value {
    json!({ "program": "p", "stream": "note", "payload": payload.into(), "key": key })
}

fn post_all(space: &Space, key: Option<&str>, events: &[Value]) -> Reply {
    let headers = Vec::from_iter(key.map(|key| ("idempotency-key", key)));
    space.send_with("POST events", &headers, json!({ "events": events }).to_string())
}

fn order(space: &Space) -> Value {
    space.wait_until_drained();
    space.doc("order")
}

fn fail(space: &Space, program: &str, count: usize) {
    let events = (0..count)
        .map(|it| json!({ "program": program, "stream": "go", "payload": format!("{program}{it}") }));
    post_all(space, None, &Vec::from_iter(events)).is(202);
    space.wait_until_drained();
}

#[test]
fn a_thousand_events_are_accepted_in_a_row_and_run_in_order() {
    let space = Space::running(NOTES);
    let events = Vec::from_iter((0..1_001).map(|it| note(it, None)));
    assert_contains(post_all(&space, None, &events).fails(413, "limit_exceeded"), "1001 events");
    let accepted = post_all(&space, None, &events[..1_000]).is(202)["events"].take();
    let first = accepted[0]["seq"].as_u64().unwrap();
    assert_eq!(each(&accepted, "seq"), (first..first + 1_000).collect::<Value>());
    let last = space.get(&format!("events/{}?wait=90", accepted[999]["id"].as_str().unwrap())).is(200);
    assert_eq!((&last["status"], &last["seq"]), (&json!("done"), &accepted[999]["seq"]));
    assert_eq!(order(&space), (0..1_000).collect::<Value>());
    assert_eq!(post_all(&space, None, &[]).is(202), json!({ "events": [] }));
}

#[test]
fn an_events_key_is_that_of_a_single_post() {
    let space = Space::running(NOTES);
    let single = |key, payload| {
        space.send_with("POST programs/p/streams/note?wait=90", &[("idempotency-key", key)], payload)
    };
    let a = single("a", "1").is(200);
    let events = [note(2, None), note(1, Some("a")), note(3, Some("b")), note(3, Some("b")), note(4, None)];
    let first = post_all(&space, Some("whole"), &events).is(202);
    assert_eq!((&first["events"][1]["id"], &first["events"][2]), (&a["id"], &first["events"][3]));
    assert_eq!(post_all(&space, Some("whole"), &events).is(202), first);
    let b = single("b", "3").is(200);
    assert_eq!((&b["id"], &b["result"]), (&first["events"][2]["id"], &json!("b")));

    post_all(&space, Some("whole"), &events[1..]).fails(409, "key_reused");
    for second in [note(6, Some("a")), note(6, Some("c"))] {
        assert_contains(
            post_all(&space, None, &[note(5, Some("c")), second]).fails(409, "key_reused"),
            "events[1]: ",
        );
    }
    post_all(&space, None, &[note(5, Some("017f22e2-79b0-7cc3-98c4-dc0c0c07398f"))])
        .fails(400, "key_expired");
    post_all(&space, Some("c"), &[note(5, Some("c"))]).fails(400, "bad_request");
    post_all(&space.as_user("ada", "post"), None, &[note(7, Some("a"))]).is(202);
    assert_eq!(order(&space), json!([1, 2, 3, 4, 7]));
}

#[test]
fn one_bad_event_refuses_all_and_uses_up_no_events_key() {
    let space = Space::running(NOTES);
    let to = |program, stream| json!({ "program": program, "stream": stream });
    for (bad, status, code) in [
        (to("p", "absent"), 404, "not_found"),
        (to("p", "_answer"), 403, "forbidden"),
        (to("p/", "note"), 400, "invalid_name"),
        (json!(["p", "note"]), 400, "bad_request"),
        (json!({ "program": "p", "stream": "note", "paylod": 1 }), 400, "bad_request"),
        (note(1, Some("")), 400, "bad_request"),
        (note("x".repeat(256 << 10), None), 413, "limit_exceeded"),
    ] {
        assert_contains(
            post_all(&space, None, &[note(1, Some("a")), bad]).fails(status, code),
            "events[1]: ",
        );
    }
    let (ada, events) = (space.as_user("ada", "post:p/"), [note(1, Some("a")), to("q", "note")]);
    assert_contains(post_all(&ada, None, &events).fails(403, "forbidden"), "events[1]: ");
    post_all(&space.as_user("bob", "read"), None, &[]).fails(403, "forbidden");
    space
        .send_with("POST events", &[("tidewell-tenant", "7")], json!({ "events": events }).to_string())
        .fails(409, "wrong_tenant");

    assert_eq!(post_all(&space, Some("early"), &events).is(404)["error"]["kept"], true);
    space.deploy("q", "on: { note() {} }");
    post_all(&space, Some("early"), &events).fails(404, "not_found");
    space.get("docs/order").fails(404, "not_found");
    post_all(&space, Some("late"), &events).is(202);
    assert_eq!(order(&space), json!([1]));
}

#[test]
fn a_new_space_has_its_release_for_a_batch() {
    let home = Space::new();
    release(&home, json!({ "p": { "source": source(NOTES) } }));
    let space = Space::on(home.cluster.clone(), &format!("{}-new", home.name));
    post_all(&space, None, &[note(1, None), note(2, None)]).is(202);
    assert_eq!(order(&space), json!([1, 2]));
}

#[test]
fn all_failures_are_retried_once_and_those_that_are_final_are_counted() {
    let space = Space::running(NOTES);
    space.run("ask", "null");
    space.wait_for_failures(1);
    fail(&space, "p", 600);
    let errors = each(&space.wait_for_failures(601).into(), "error");
    let step = |key: &str, after: &str| {
        space
            .send_with(&format!("POST failures/retry?after={after}"), &[("idempotency-key", key)], "")
            .is(200)
    };
    let (mut after, mut counts) = (json!(""), [0, 0]);
    while let Some(cursor) = after.as_str() {
        let answer = step(&format!("at-{cursor}"), cursor);
        // They have failed again by the time of the repeat, and of the next step.
        space.wait_until_drained();
        assert_eq!(step(&format!("at-{cursor}"), cursor), answer);
        counts =
            [(0, "done"), (1, "skipped")].map(|(at, field)| counts[at] + answer[field].as_u64().unwrap());
        after = answer["next"].clone();
    }
    assert_eq!(counts, [600, 1]);
    let failures = space.wait_for_failures(601).into();
    assert_eq!(each(&failures, "error"), errors, "each has drawn its own number again");
    assert_eq!(each(&failures, "attempt"), [1].into_iter().chain([2; 600]).collect::<Value>());

    space.as_user("ada", "post").send("POST failures/dismiss", "").fails(403, "forbidden");
    assert_contains(
        space.send("POST failures/dismiss?code=threw", "").fails(400, "bad_request"),
        "handler_threw",
    );
    space.send("POST failures/dismiss?after=7", "").fails(400, "bad_request");
    space.send("POST failures/dismiss", r#"{"program": "other"}"#).fails(400, "bad_request");
    space.wait_for_failures(601);
}

#[test]
fn a_late_copy_of_a_dismissal_spares_later_failures() {
    let space = Space::running(NOTES);
    let dismiss = || space.send_with("POST failures/dismiss", &[("idempotency-key", "k")], "").is(200);
    let first = dismiss();
    fail(&space, "p", 2);
    assert_eq!(dismiss(), first);
    space.wait_for_failures(2);
}

#[test]
fn the_command_retries_and_dismisses_by_program_and_code() {
    let space = Space::running(NOTES);
    space.deploy("q", NOTES);
    fail(&space, "q", 300);
    fail(&space, "p", 300);
    space.put("mended", true);
    let run = |line: &str| space.command(&Vec::from_iter(line.split(' '))).output().unwrap();
    assert_eq!(stdout(&run("failures --program p")).lines().count(), 300);
    assert_eq!(stdout(&run("failures dismiss --all --code load_failed")).trim(), "Dismissed: 0");
    assert_eq!(
        stdout(&run("failures retry --all --program p --code handler_threw")).trim(),
        "Queued again: 300"
    );
    space.wait_until_drained();
    assert_eq!(each(&space.get("docs?prefix=done/").is(200)["docs"], "value"), json!(vec![2; 300]));
    assert_eq!(stdout(&run("failures dismiss --all --json")).trim(), r#"{"done":300,"skipped":0}"#);
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
    for wrong in [
        "retry",
        "--all",
        "retry --all a~1-0",
        "retry --program p",
        "retry --all --code x",
        "retry --all --force",
    ] {
        assert_eq!(run(&format!("failures {wrong}")).status.code(), Some(2), "{wrong}");
    }
}

#[test]
fn the_command_posts_a_file_once_and_checks_all_of_it_first() {
    let (space, folder) = (Space::running(NOTES), tempfile::tempdir().unwrap());
    let file = folder.path().join("events.jsonl");
    let post = |text: &str| {
        std::fs::write(&file, text).unwrap();
        space.command(&["post", "--events", file.to_str().unwrap(), "--key", "k"]).output().unwrap()
    };
    let lines: String = (0..1_200).map(|it| format!("{}\r\n", note(it, None))).collect();
    assert_contains(stderr(&post(&format!("{lines}{{\"program\": \"p\"}}"))), "line 1201");
    space.get("docs/order").fails(404, "not_found");
    for text in [lines.clone(), format!("\u{feff}\r\n\u{feff}{lines}\r\n")] {
        assert_eq!(stdout(&post(&text)).trim(), "Events accepted: 1200");
    }
    assert_eq!(order(&space), (0..1_200).collect::<Value>());
}

#[test]
fn the_command_names_a_refused_line_and_goes_on_without_posting_twice() {
    let (space, folder) = (Space::running(NOTES), tempfile::tempdir().unwrap());
    let file = folder.path().join("events.jsonl");
    let post = |last: Value, more: &[&str]| {
        let lines: String = (0..1_100).map(|it| format!("{}\n", note(it, None))).collect();
        std::fs::write(&file, format!("\n{lines}{last}")).unwrap();
        let args = [&["post", "--events", file.to_str().unwrap(), "--key", "k"], more].concat();
        space.command(&args).output().unwrap()
    };
    let refused = post(json!({ "program": "p", "stream": "nose" }), &[]);
    assert_contains(stderr(&refused), "with --tenant 0 --from-line 1002: line 1102: ");
    assert_eq!(stdout(&post(note(1_100, None), &["--from-line", "1002"])).trim(), "Events accepted: 101");
    assert_eq!(order(&space), (0..=1_100).collect::<Value>());
}

#[test]
fn a_user_finds_an_event_by_their_own_key_and_uses_no_key_up() {
    let space = Space::running(NOTES);
    let [ada, bob] = ["ada", "bob"].map(|user| space.as_user(user, "post"));
    let find = |user: &Space, key: &str| user.get(&format!("events?key={key}")).is(200)["events"].take();
    assert_eq!(find(&ada, "a%2B"), json!([]));
    let done =
        ada.send_with("POST programs/p/streams/note?wait=90", &[("idempotency-key", "a+")], "1").is(200);
    let shown =
        json!([{ "id": done["id"], "seq": done["seq"], "status": "done", "commitSeq": done["commitSeq"] }]);
    assert_eq!([find(&ada, "a%2B"), find(&bob, "a%2B")], [shown, json!([])]);

    post_all(&ada, Some("whole"), &[json!({ "program": "p", "stream": "go", "key": "b" })]).is(202);
    space.wait_until_drained();
    space.send_with("POST commit", &[("idempotency-key", "c")], "{}").is(200);
    assert_eq!(each(&find(&ada, "b"), "status"), json!(["failed"]));
    assert_eq!([find(&ada, "whole"), find(&space, "c")], [find(&ada, "b"), json!([])]);

    ada.get("events").fails(400, "bad_request");
    ada.get(&format!("events?key={}", "k".repeat(257))).fails(400, "bad_request");
    ada.get("events?key=00000000-0001-7000-8000-000000000000").fails(400, "key_expired");
    space.as_user("eve", "read").get("events?key=a").fails(403, "forbidden");
}
