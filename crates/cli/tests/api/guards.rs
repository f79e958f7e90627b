//! `Idempotency-Key`, `If-Match` and `If-None-Match` on the writes of programs, secrets and failures.

use std::fmt::Display;

use serde_json::{Value, json};

use crate::support::{COUNTER, Reply, Space, assert_contains, source};

fn release(number: u32) -> Value {
    json!({ "source": source(&format!("on: {{ go: () => {number} }}")) })
}

fn keyed(space: &Space, key: &str, line: &str, body: impl Display) -> Reply {
    space.send_with(line, &[("idempotency-key", key)], body.to_string())
}

#[test]
fn a_late_repeat_of_a_deploy_an_upgrade_or_a_removal_leaves_a_newer_release() {
    let space = Space::new();
    let upgrade = json!({ "from": space.deploy("p", "on: { go: () => 1 }"), "source": release(2)["source"] });
    let writes = [
        ("PUT programs/p", release(2)),
        ("PUT programs/p", json!({ "config": 1 })),
        ("POST upgrade", upgrade),
        ("DELETE programs/p", Value::Null),
    ];
    for (number, (line, body)) in writes.into_iter().enumerate() {
        let key = format!("k{number}");
        let first = keyed(&space, &key, line, &body).is(200);
        space.deploy("p", "on: { go: () => 3 }");
        assert_eq!(keyed(&space, &key, line, &body).is(200), first, "{line}");
        assert_eq!(space.run("go", ""), 3, "{line}");
        keyed(&space, &key, "PUT programs/p", release(4)).fails(409, "key_reused");
        space.deploy("p", "on: { go: () => 1 }");
    }

    keyed(&space, "early", "DELETE programs/q", "").fails(404, "not_found");
    space.deploy("q", COUNTER);
    keyed(&space, "early", "DELETE programs/q", "").fails(404, "not_found");
    space.get("programs/q").is(200);
}

#[test]
fn a_late_repeat_does_not_write_or_delete_a_secret_again() {
    let space = Space::new();
    for (key, line) in [("a", "PUT secrets/s"), ("b", "DELETE secrets/s")] {
        let first = keyed(&space, key, line, "\"old\"").is(200);
        let newer = space.send("PUT secrets/s", "\"new\"").is(200);
        assert_eq!(keyed(&space, key, line, "\"old\"").is(200), first);
        assert_eq!(space.send("GET", "").is(200)["seq"], newer["seq"]);
        keyed(&space, key, "PUT secrets/s", "\"other\"").fails(409, "key_reused");
    }
}

#[test]
fn a_late_repeat_does_not_retry_or_dismiss_a_later_attempt() {
    let space = Space::running("on: { go() { throw 1 } }");
    let id = space.post("go", "").is(422)["id"].take();
    let path = format!("failures/{}", id.as_str().unwrap());
    let retry = || keyed(&space, "a", &format!("POST {path}/retry"), "").is(202);
    let first = retry();
    space.wait_until_drained();
    assert_eq!(retry(), first);
    space.wait_until_drained();
    assert_eq!(space.wait_for_failures(1)[0]["attempt"], 2);

    let dismiss = || keyed(&space, "b", &format!("DELETE {path}"), "").is(200);
    assert_eq!(dismiss(), dismiss());
}

#[test]
fn a_program_is_changed_only_at_the_version_that_is_expected() {
    let space = Space::new();
    let deploy =
        |condition, number| space.send_with("PUT programs/p", &[condition], release(number).to_string());
    deploy(("if-match", "*"), 0).fails(412, "version_mismatch");
    let created = deploy(("if-none-match", "*"), 1);
    let first = created.header("etag");
    assert_eq!(first, format!("\"{}\"", created.is(200)["seq"]));
    deploy(("if-none-match", "*"), 0).fails(412, "version_mismatch");

    space.put("unrelated", 1);
    assert_eq!(space.get("programs/p").header("etag"), first);
    assert_eq!(deploy(("if-match", first), 1).header("etag"), first, "nothing has changed");
    assert_eq!(space.send_with("GET programs/p", &[("if-none-match", first)], "").status, 304);

    let second = deploy(("if-match", first), 2);
    for line in ["PUT programs/p", "DELETE programs/p", "GET programs/p"] {
        space.send_with(line, &[("if-match", first)], release(3).to_string()).fails(412, "version_mismatch");
    }
    assert_eq!(space.run("go", ""), 2);
    space.send_with("DELETE programs/p", &[("if-match", second.header("etag"))], "").is(200);
}

#[test]
fn a_secret_can_be_expected_to_exist_or_not() {
    let space = Space::new();
    let put = |condition| space.send_with("PUT secrets/s", &[condition], "\"value\"");
    put(("if-match", "*")).fails(412, "version_mismatch");
    space.send_with("DELETE secrets/s", &[("if-match", "*")], "").fails(412, "version_mismatch");
    put(("if-none-match", "*")).is(200);
    put(("if-none-match", "*")).fails(412, "version_mismatch");
    put(("if-match", "*")).is(200);
    put(("if-match", "\"1\"")).fails(400, "bad_request");
}

#[test]
fn a_write_that_has_no_version_refuses_a_condition() {
    let space = Space::new();
    let code = space.deploy("p", COUNTER);
    let before = space.send("GET", "").is(200)["seq"].take();
    let writes = [
        ("POST commit", json!({ "set": { "a": 1 } })),
        ("POST programs/p/streams/add", json!(1)),
        ("POST upgrade", json!({ "from": code, "source": release(1)["source"] })),
        ("POST failures/s~1/retry", Value::Null),
        ("DELETE failures/s~1", Value::Null),
        ("POST /v1/faults", json!({ "kind": "evict", "space": space.name })),
        ("DELETE /v1/cluster/nodes/nobody", Value::Null),
    ];
    for (line, body) in writes {
        for condition in [("if-match", "\"999\""), ("if-none-match", "*")] {
            let refusal = space.send_with(line, &[condition], body.to_string()).fails(400, "bad_request");
            assert_contains(refusal, "If-Match");
        }
    }
    assert_eq!(space.send("GET", "").is(200)["seq"], before);
}
