//! What each token may do, and what it must not learn.

use serde_json::json;

use crate::support::{COUNTER, Space, each, eventually};

/// Every request about a space, with the rights of which it needs one.
const REQUESTS: [(&str, &str, &str); 19] = [
    ("GET docs/a", "", "read"),
    ("GET docs", "", "read"),
    ("POST read", r#"{"ids":["a"]}"#, "read"),
    ("PUT docs/a", "1", "write"),
    ("DELETE docs/b", "", "write"),
    ("POST commit", r#"{"set":{}}"#, "write"),
    ("POST commit", "{}", "write post"),
    ("POST programs/p/streams/add", "1", "post"),
    ("GET events/s~1", "", "post operate"),
    ("GET programs", "", "deploy"),
    ("GET programs/p", "", "deploy"),
    ("PUT programs/p", "{}", "deploy"),
    ("DELETE programs/q", "", "deploy"),
    ("POST upgrade", "{}", "deploy"),
    ("GET", "", "operate"),
    ("GET logs", "", "operate"),
    ("GET failures", "", "operate"),
    ("POST failures/s~1/retry", "", "operate"),
    ("DELETE failures/s~1", "", "operate"),
];
const ADMIN_ONLY: [&str; 6] = [
    "GET /v1/cluster",
    "GET /v1/cluster/traffic",
    "GET /v1/cluster/history",
    "GET /metrics",
    "POST /v1/faults",
    "DELETE /v1/faults",
];
const ALL_RIGHTS: &str = "read,write,post,deploy,operate";

#[test]
fn each_right_opens_its_own_requests_and_no_others() {
    let space = Space::running(COUNTER);
    for right in ALL_RIGHTS.split(',') {
        let user = space.as_user("ada", right);
        for (line, body, needed) in REQUESTS {
            let status = user.send(line, body).status;
            assert_eq!(status == 403, !needed.contains(right), "{right}: {line} gave {status}");
            assert_ne!(status, 401);
        }
    }
}

#[test]
fn a_token_is_good_for_its_own_space_only() {
    let (space, other) = (Space::running(COUNTER), Space::new());
    let stranger =
        space.with_token(&other.token(&["--space", &other.name, "--user", "ada", "--can", ALL_RIGHTS]));
    for (line, body, _) in REQUESTS {
        stranger.send(line, body).fails(403, "forbidden");
    }
    for line in ADMIN_ONLY {
        stranger.send(line, "").fails(403, "forbidden");
    }
    let event = space.post("add", 1).is(200);
    other.get(&format!("events/{}", event["id"].as_str().unwrap())).fails(404, "not_found");
}

#[test]
fn without_a_valid_token_only_health_is_served() {
    let space = Space::new();
    let user_token = space.token(&["--space", &space.name, "--user", "ada", "--can", "read"]);
    let admin_claims = space.cluster.token.rsplit_once('.').unwrap().0;
    let wrongly_signed = format!("{admin_claims}.{}", user_token.rsplit_once('.').unwrap().1);
    for token in ["", "nonsense", &wrongly_signed, &format!("{admin_claims}.")] {
        let nobody = space.with_token(token);
        for line in REQUESTS.map(|(line, ..)| line).into_iter().chain(ADMIN_ONLY) {
            // Each has a key.
            let leaves_key_open = !line.starts_with("GET") && !ADMIN_ONLY.contains(&line);
            let error = &nobody.send(line, "").is(401)["error"];
            assert!(
                error["code"] == "unauthorized" && error["retryable"] == leaves_key_open,
                "{line}: {error}"
            );
        }
        nobody.get("/healthz").is(200);
        nobody.get("/readyz").is(200);
    }
}

#[test]
fn only_a_refusal_that_is_stored_under_its_key_says_that_nothing_happened() {
    let space = Space::new();
    let put_with = |right: &str| {
        let token = space.token(&["--space", &space.name, "--user", "ada", "--can", right]);
        space.with_token(&token).send_with("PUT docs/a", &[("idempotency-key", "k")], "1")
    };
    put_with("write").is(200);
    assert_eq!(put_with("read").is(403)["error"].get("kept"), None);
    for (key, line, body, status) in [
        ("a", "POST commit", r#"{ "expect": { "a": 0 }, "set": { "a": 2 } }"#, 412),
        ("b", "POST programs/absent/streams/add", "1", 404),
        ("c", "DELETE programs/absent", "", 404),
        ("c", "PUT docs/a", "3", 409),
    ] {
        for _ in ["the first", "its repeat"] {
            let reply = space.send_with(line, &[("idempotency-key", key)], body);
            assert_eq!(reply.is(status)["error"]["kept"], true, "{line}");
        }
    }
    let url = format!("{}/v1/spaces/{}/programs/absent", space.cluster.nodes[0].url, space.name);
    let without_key = eventually("a final answer", || {
        let request = ureq::delete(&url).header("authorization", format!("Bearer {}", space.cluster.token));
        let mut answer = request.config().http_status_as_error(false).build().call().unwrap();
        (answer.status() == 404).then(|| answer.body_mut().read_to_string().unwrap())
    });
    assert!(!without_key.contains("kept"), "{without_key}");

    let token = space.token(&["--space", &space.name, "--user", "ada", "--can", "read"]);
    let mut put = crate::command_links::command_at(
        &space.cluster.nodes[0].url,
        &["put", "--space", &space.name, "a", "4"],
    );
    let output = put.env("TIDEWELL_TOKEN", token).output().unwrap();
    crate::support::assert_contains(String::from_utf8_lossy(&output.stderr), "may have taken effect");
}

#[test]
fn a_token_stops_working_when_it_expires() {
    let space = Space::new();
    let admin = space.with_token(&space.token(&["--admin", "--expires", "1s"]));
    let reply =
        eventually("the token to expire", || Some(admin.get("docs")).filter(|reply| reply.status != 200));
    assert_eq!(reply.fails(401, "unauthorized"), "the token has expired");
}

#[test]
fn a_read_prefix_hides_everything_else() {
    let space = Space::running("derive: { open: () => 1, secret: () => 2 }");
    space.send("POST commit", json!({ "set": { "inbox/7/a": 1, "inbox/70/a": 2, "z": 3 } })).is(200);
    let user = space.as_user("ada", "read:inbox/7/,read:@p/open");
    assert_eq!((user.doc("inbox/7/a"), user.doc("@p/open")), (json!(1), json!(1)));
    assert_eq!(each(&user.get("docs?prefix=inbox/7/&after=a").is(200)["docs"], "id"), json!(["inbox/7/a"]));
    user.get("docs/inbox/7/..%2F70%2Fa").fails(404, "not_found");
    for path in ["docs/z", "docs/absent", "docs/@p/secret", "docs", "docs?prefix=inbox/7", "docs?prefix=@p/"]
    {
        user.get(path).fails(403, "forbidden");
    }
    user.send("POST read", json!({ "ids": ["inbox/7/a", "z"] })).fails(403, "forbidden");
}

#[test]
fn a_commit_needs_rights_for_all_that_it_touches() {
    let space = Space::new();
    let user = space.as_user("ada", "write:mine/,read:shared/");
    let refused = [
        json!({ "set": { "mine/a": 1, "shared/a": 1 } }),
        json!({ "set": { "mine/a": 1 }, "delete": ["other"] }),
        json!({ "set": { "mine/a": 1 }, "expect": { "other": 0 } }),
    ];
    for commit in refused {
        user.send("POST commit", commit).fails(403, "forbidden");
    }
    user.send("POST commit", json!({ "set": { "mine/a": 1 }, "expect": { "mine/a": 0, "shared/a": 0 } }))
        .is(200);
    user.get("docs/mine/a").fails(403, "forbidden");
}

#[test]
fn a_post_prefix_limits_the_streams_and_private_ones_take_no_posts() {
    let space = Space::running("on: { submit: (ctx) => ctx.event.source, approve() {}, _reply() {} }");
    let user = space.as_user("ada", "post:p/submit");
    assert_eq!(user.run("submit", ""), json!({ "kind": "user", "user": "ada" }));
    user.post("approve", "").fails(403, "forbidden");
    user.post("absent", "").fails(403, "forbidden");
    space.post("_reply", "").fails(403, "forbidden");
    space.post("%5Freply", "").fails(403, "forbidden");
}

#[test]
fn events_and_keys_belong_to_their_poster() {
    let space = Space::running(COUNTER);
    let (ada, bob) = (space.as_user("ada", "post"), space.as_user("bob", "post"));
    let post = |user: &Space| {
        user.send_with("POST programs/p/streams/add?wait=90", &[("idempotency-key", "k")], "1")
    };
    let event = post(&ada).is(200);
    assert_eq!(post(&bob).is(200)["result"], 2);

    let path = format!("events/{}", event["id"].as_str().unwrap());
    assert_eq!(ada.get(&path).is(200), event);
    assert_eq!(space.as_user("bob", "operate").get(&path).is(200), event);
    bob.get(&path).fails(404, "not_found");
}
