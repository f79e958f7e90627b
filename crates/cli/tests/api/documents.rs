//! Direct reads and writes.

use serde_json::{Value, json};

use crate::support::{Space, assert_contains, each, stdout};

#[test]
fn a_document_comes_back_exactly_with_its_version() {
    let space = Space::new();
    space.get("docs/tasks/1").fails(404, "not_found");
    let written =
        space.send("PUT docs/tasks/1", "\u{feff}{ \"z\": 18446744073709551617,\r\n \"a\": [null] }");
    let read = space.get("docs/tasks%2F1");
    assert_eq!(read.text, r#"{"z":18446744073709551617,"a":[null]}"#);
    assert_eq!(read.header("etag"), format!("\"{}\"", written.is(200)["seq"]));
    assert_eq!(read.header("etag"), written.header("etag"));
    Space::new().get("docs/tasks/1").fails(404, "not_found");

    space.delete("docs/tasks/1").is(200);
    space.get("docs/tasks/1").fails(404, "not_found");
    space.delete("docs/tasks/1").fails(404, "not_found");
}

#[test]
fn the_json_librarys_own_key_is_a_key_like_any_other() {
    let value = r#"{"tags":{"$serde_json::private::RawValue":"1"}}"#;
    let space = Space::running("on: { echo: (ctx, payload) => payload }");
    space.send("POST commit", format!(r#"{{"set":{{"a":{value}}}}}"#)).is(200);
    assert_contains(space.get("docs").text, value);
    assert_contains(space.post("echo", value).text, value);
    assert_contains(stdout(&space.command(&["export"]).output().unwrap()), value);
}

#[test]
fn null_is_a_value_and_any_text_is_an_id() {
    let space = Space::new();
    space.put("a%20b+%C3%A9%3F%00//", "null");
    assert_eq!(
        space.get("docs").is(200)["docs"],
        json!([{ "id": "a b+é?\0//", "version": 1, "value": null }])
    );
    assert_eq!(each(&space.get("docs?prefix=a+b%2B").is(200)["docs"], "version"), json!([1]));
}

#[test]
fn preconditions_guard_writes() {
    let space = Space::new();
    let create = || space.send_with("PUT docs/a", &[("if-none-match", "*")], "1");
    space.send_with("PUT docs/a", &[("if-match", "*")], "0").fails(412, "version_mismatch");
    let first = create().header("etag").to_owned();
    create().fails(412, "version_mismatch");
    assert_eq!(space.send_with("GET docs/a", &[("if-none-match", &first)], "").status, 304);

    space.send_with("PUT docs/a", &[("if-match", &first)], "2").is(200);
    for line in ["PUT docs/a", "DELETE docs/a", "GET docs/a"] {
        space.send_with(line, &[("if-match", &first)], "3").fails(412, "version_mismatch");
    }
    assert_eq!(space.send_with("GET docs/a", &[("if-none-match", &first)], "").is(200), 2);
}

#[test]
fn a_list_pages_in_byte_order() {
    let space = Space::new();
    space
        .send("POST commit", json!({ "set": { "t/é": 1, "t/b": 1, "t/Z": 1, "t/": 1, "t0": 1, "t": 1 } }))
        .is(200);
    let first = space.get("docs?prefix=t/&after=&limit=3").is(200);
    assert_eq!((each(&first["docs"], "id"), &first["next"]), (json!(["t/", "t/Z", "t/b"]), &json!("t/b")));
    let last = space.get("docs?prefix=t/&after=t/b&limit=3").is(200);
    assert_eq!((each(&last["docs"], "id"), &last["next"]), (json!(["t/é"]), &Value::Null));
    assert_eq!(Space::new().get("docs").is(200), json!({ "seq": 0, "docs": [], "next": null }));
}

#[test]
fn a_read_answers_in_the_order_asked() {
    let space = Space::new();
    let version = space.put("a", 7);
    let a = json!({ "id": "a", "version": version, "value": 7 });
    assert_eq!(
        space.send("POST read", json!({ "ids": ["z", "a", "a"] })).is(200),
        json!({ "seq": version, "docs": [{ "id": "z", "version": 0 }, a, a] })
    );
}

#[test]
fn a_commit_is_all_or_nothing() {
    let space = Space::new();
    let version = space.put("a", 1);
    let commit =
        |expect| space.send("POST commit", json!({ "expect": expect, "set": { "b": 2 }, "delete": ["a"] }));
    assert_contains(commit(json!({ "b": 0, "a": version + 1 })).fails(412, "version_mismatch"), "\"a\"");
    commit(json!({ "a": 0 })).fails(412, "version_mismatch");
    assert_eq!(each(&space.get("docs").is(200)["docs"], "id"), json!(["a"]));

    let seq = commit(json!({ "a": version, "b": 0 })).is(200)["seq"].take();
    assert_eq!(space.get("docs").is(200)["docs"], json!([{ "id": "b", "version": seq, "value": 2 }]));
}

#[test]
fn a_repeated_commit_does_not_undo_a_later_write() {
    let space = Space::new();
    let commit = |body: &str| space.send_with("POST commit", &[("idempotency-key", "k")], body);
    let first = commit(r#"{"expect":{"a":0},"set":{"a":1}}"#).is(200);
    space.put("a", 2);
    assert_eq!(commit(r#"{"expect":{"a":0},"set":{"a":1}}"#).is(200), first);
    commit(r#"{"set":{"a":3}}"#).fails(409, "key_reused");
    assert_eq!(space.doc("a"), 2);
}

#[test]
fn what_is_just_within_the_limits_is_taken() {
    let space = Space::alone();
    let largest = json!("x".repeat((1 << 20) - 2));
    space.put(&"i".repeat(512), &largest);
    assert!(space.doc(&"i".repeat(512)) == largest);
    space.put("deep", "[".repeat(64) + &"]".repeat(64));
    let set: Value = (0..10_000).map(|number| (format!("many/{number}"), json!("v".repeat(800)))).collect();
    space.send("POST commit", json!({ "set": set })).is(200);
    assert_eq!(space.doc("many/9999"), "v".repeat(800));
}

#[test]
fn an_id_with_dot_segments_never_stands_for_another_document() {
    let space = Space::new();
    space.put("b", 1);
    for path in ["a/../b", "./b", "a/%2E%2e/b", "b/.", "..", "%2e"] {
        for method in ["GET", "PUT", "DELETE"] {
            space.send(&format!("{method} docs/{path}"), 2).fails(400, "invalid_id");
        }
    }
    // This is `docs/..`, once a client has resolved it.
    for method in ["GET", "DELETE"] {
        space.send(&format!("{method} /v1/spaces/{}/", space.name), "").fails(404, "not_found");
    }
    for id in ["a/../b", "./b", "..", ".", "a//b"] {
        let path = format!("doc?id={id}");
        space.send(&format!("PUT {path}"), 2).is(200);
        assert_eq!(space.send("POST read", json!({ "ids": [id] })).is(200)["docs"][0]["value"], 2);
        assert_eq!(space.get(&path).is(200), 2);
        assert_eq!(stdout(&space.command(&["get", id]).output().unwrap()), "2\n");
        space.delete(&path).is(200);
    }
    space.put("a%2F..%2Fb", 3);
    assert_eq!(each(&space.get("docs").is(200)["docs"], "value"), json!([3, 1]));
    space.get("doc").fails(400, "invalid_id");
}
