//! Bad input gets the stated error, and changes nothing.

use serde_json::{Value, json};

use crate::support::{COUNTER, Space, assert_contains};

const ADD: &str = "POST programs/p/streams/add";

/// Runs `requests` against a space with the counter, and checks that its seq stands still.
fn changing_nothing(requests: impl FnOnce(&Space)) {
    let space = Space::running(COUNTER);
    let seq = || space.get("docs").is(200)["seq"].take();
    let before = seq();
    requests(&space);
    assert_eq!(seq(), before);
}

#[test]
fn malformed_requests_get_400() {
    let cases = [
        (ADD, "{", "invalid_json"),
        (ADD, r#""\ud800""#, "invalid_json"),
        ("PUT docs/a", "", "invalid_json"),
        ("PUT docs/a", "NaN", "invalid_json"),
        ("POST commit", "{} x", "invalid_json"),
        ("PUT docs/", "1", "invalid_id"),
        ("PUT docs/@p/x", "1", "invalid_id"),
        ("DELETE docs/%40p/x", "", "invalid_id"),
        ("POST commit", r#"{"set":{"a":1,"@p/x":1}}"#, "invalid_id"),
        ("POST commit", r#"{"set":{"a":1},"expect":{"@p/x":0}}"#, "invalid_id"),
        ("POST read", r#"{"ids":[""]}"#, "invalid_id"),
        ("PUT /v1/spaces/.hidden/docs/a", "1", "invalid_name"),
        ("PUT programs/a%2Fb", "{}", "invalid_name"),
        ("POST programs/p/streams/a%20b", "1", "invalid_name"),
        ("PUT docs/100%", "1", "bad_request"),
        ("PUT docs/%ff", "1", "bad_request"),
        ("PUT docs/a?force=1", "1", "bad_request"),
        ("GET docs?limit=0", "", "bad_request"),
        ("GET docs?limit=ten", "", "bad_request"),
        ("GET docs?prefx=a", "", "bad_request"),
        ("GET failures?after=x", "", "bad_request"),
        ("POST programs/p/streams/add?wait=-1", "1", "bad_request"),
        ("POST programs/p/streams/add?wait=NaN", "1", "bad_request"),
        ("POST commit", "[]", "bad_request"),
        ("POST commit", r#"{"set":{"a":1},"expects":{"a":3}}"#, "bad_request"),
        ("POST commit", r#"{"set":{"a":1},"expect":{"a":-1}}"#, "bad_request"),
        ("POST commit", r#"{"set":{"a":1,"a":2}}"#, "bad_request"),
        ("POST commit", r#"{"set":{"a":1},"set":{"b":1}}"#, "bad_request"),
        ("POST commit", r#"{"set":{"a":1},"delete":["a"]}"#, "bad_request"),
        ("POST read", r#"{"ids":"a"}"#, "bad_request"),
        ("PUT programs/new", "{}", "bad_request"),
        ("PUT programs/p", r#"{"source":7}"#, "bad_request"),
        ("PUT programs/p", r#"{"code":"abc"}"#, "bad_request"),
        ("PUT programs/p", r#"{"source":"","code":""}"#, "bad_request"),
        ("PUT programs/p", r#"{"acceptFrom":["a/b/c"]}"#, "bad_request"),
        ("POST /v1/faults", r#"{"kind":"load","space":"s","mode":"delay"}"#, "bad_request"),
        ("POST /v1/faults", r#"{"kind":"flood","space":"s"}"#, "bad_request"),
    ];
    changing_nothing(|space| {
        for (line, body, code) in cases {
            println!("{line} {body}");
            space.send(line, body).fails(400, code);
        }
        space.send_with("PUT docs/a", &[], b"\"\xff\"").fails(400, "invalid_json");
        let utf_16 = space.send_with("POST commit", &[], b"\xff\xfe{\0}\0").fails(400, "invalid_json");
        assert_contains(utf_16, "UTF-16");
        space.send(&format!("PUT docs/{}", "i".repeat(513)), 1).fails(400, "invalid_id");
        let long_key = "k".repeat(257);
        for header in
            [("idempotency-key", long_key.as_str()), ("if-match", "new"), ("if-none-match", "\"1\"")]
        {
            space.send_with("PUT docs/a", &[header], "1").fails(400, "bad_request");
        }
    });
}

#[test]
fn each_limit_is_named_in_its_refusal() {
    let text = |bytes: usize| json!("x".repeat(bytes - 2));
    let docs = |count: usize, bytes| (0..count).map(|id| (id.to_string(), text(bytes))).collect::<Value>();
    let cases = [
        ("PUT docs/a", text((1 << 20) + 1).to_string(), "1048576"),
        ("PUT docs/a", text(5 << 20).to_string(), "1048576"),
        ("PUT docs/a", "[".repeat(65) + &"]".repeat(65), "64"),
        (ADD, text((256 << 10) + 1).to_string(), "262144"),
        (ADD, "[".repeat(100_000) + &"]".repeat(100_000), "64"),
        ("POST commit", json!({ "set": docs(10_001, 3) }).to_string(), "10000"),
        ("POST commit", json!({ "set": docs(9, 1 << 20) }).to_string(), "8388608"),
        ("POST read", json!({ "ids": vec!["a"; 10_001] }).to_string(), "10000"),
        ("PUT programs/p", json!({ "source": " ".repeat((8 << 20) + 1) }).to_string(), "8388608"),
        ("PUT programs/p", json!({ "config": text(300 << 10) }).to_string(), "262144"),
    ];
    changing_nothing(|space| {
        for (line, body, limit) in cases {
            assert_contains(space.send(line, body).fails(413, "limit_exceeded"), limit);
        }
        let nested = space.send("PUT programs/p", json!({ "source": "[".repeat(100_000) }));
        assert!([400, 413].contains(&nested.status), "{nested:?}");
        assert_contains(nested.text, "256");
    });
}

#[test]
fn what_does_not_exist_gets_404_or_405() {
    changing_nothing(|space| {
        let unknown_event = format!("GET events/{}~999", space.name);
        let lines = [
            "GET /v2",
            "GET nothing",
            "GET programs/q",
            "DELETE programs/q",
            "GET events/nonsense",
            &unknown_event,
            "POST programs/q/streams/add",
            "POST programs/p/streams/subtract",
            "POST programs/p/streams/constructor",
            "POST failures/s~1/retry",
            "DELETE failures/s~1",
        ];
        for line in lines {
            space.send(line, "").fails(404, "not_found");
        }
        let reply = space.send("POST docs/a", 1);
        reply.fails(405, "method_not_allowed");
        assert_eq!(reply.header("allow"), "GET, PUT, DELETE");
    });
}
