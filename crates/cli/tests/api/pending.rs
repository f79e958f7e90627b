//! Listing and cancelling timers and requests, and the commands for those and for secrets.

use serde_json::json;
use tempfile::TempDir;

use crate::requests::{Server, caller_on, cluster_that_may_reach};
use crate::shell::Shell;
use crate::support::{assert_contains, each, eventually, stderr};

#[test]
fn a_cancelled_timer_never_fires() {
    let shell = Shell::new();
    let space = &shell.space;
    space.deploy(
        "p",
        "on: { set(ctx, key) { ctx.send('p/ring', key, { delayMs: 10000, key }); },
               ring(ctx, key) { ctx.set('rung', [...(ctx.get('rung') ?? []), key]); } }",
    );
    space.run("set", json!("a"));
    space.run("set", json!("b"));
    let first = space.get("timers?limit=1").is(200);
    let second = space.get(&format!("timers?after={}", first["next"].as_str().unwrap())).is(200);
    assert_eq!(
        (each(&first["timers"], "key"), each(&second["timers"], "payload")),
        (json!(["a"]), json!(["b"]))
    );
    let id = first["timers"][0]["id"].as_str().unwrap();
    assert_contains(shell.prints("queue timers"), &format!("{}/p/ring", space.name));
    assert_contains(shell.prints(&format!("queue timers --cancel {id}")), "Cancelled");

    space.delete(&format!("timers/{id}")).fails(404, "not_found");
    space.delete("timers/soon").fails(400, "bad_request");
    let user = space.as_user("ada", "read,write,post,deploy");
    user.get("timers").fails(403, "forbidden");
    user.delete(&format!("timers/{id}")).fails(403, "forbidden");
    assert_eq!(space.wait_for_items("rung", 1), json!(["b"]));
    assert_eq!(shell.json("queue")["delayedSends"], 0);
    assert_contains(shell.prints("queue"), "timers");
}

#[test]
fn a_cancelled_request_is_answered_with_an_error_and_its_secret_is_never_shown() {
    let server = Server::start(vec!["503 Busy".into()]);
    let shell = Shell { space: caller_on(cluster_that_may_reach(&server)), folder: TempDir::new().unwrap() };
    let space = &shell.space;
    shell.write("url.txt", format!("\u{feff}{}\r\n", server.url()));
    shell.prints("secrets set hook --file url.txt");
    assert_contains(stderr(&shell.run("secrets set other")), "empty");
    space.run("hook", "null");
    eventually("an attempt", || server.requests().pop());

    let request = shell.json("queue requests");
    assert_eq!((&request["url"], &request["program"]), (&json!("[secret]"), &json!("p")));
    let id = request["id"].as_str().unwrap();
    shell.prints(&format!("queue requests --cancel {id}"));
    assert_contains(&space.wait_for_items("replies", 1)[0]["error"], "cancelled");
    assert_eq!(space.get("requests").is(200), json!({ "requests": [], "next": null }));
    space.delete(&format!("requests/{id}")).fails(404, "not_found");
    shell.prints("secrets delete hook");
    space.send_with("DELETE secrets/hook", &[("if-match", "*")], "").fails(412, "version_mismatch");
}

#[test]
fn a_cancelled_timer_is_answered_with_an_error() {
    let space = Shell::new().space;
    space.deploy(
        "p",
        "on: { set: (ctx) => ctx.send('p/set', 1, { delayMs: 1e9, replyTo: '_got', context: 7 }),
               _got(ctx, reply) { ctx.set('replies', [...(ctx.get('replies') ?? []), reply]); } }",
    );
    space.run("set", 1);
    let timers = space.get("timers").is(200);
    space.delete(&format!("timers/{}", timers["timers"][0]["id"].as_str().unwrap())).is(200);
    let reply = space.wait_for_items("replies", 1)[0].take();
    assert_eq!(json!([reply["context"], reply["error"]["code"]]), json!([7, "undeliverable"]));
}

#[test]
fn a_listed_request_has_its_key_and_the_limit_that_it_waits_for() {
    let server = Server::start(vec!["503 Busy".into()]);
    let shell = Shell { space: caller_on(cluster_that_may_reach(&server)), folder: TempDir::new().unwrap() };
    let limit = json!({ "name": "mail", "perSecond": 0.25, "atOnce": 2 });
    let call =
        format!("on: {{ call(ctx, url) {{ ctx.request(url, {{ key: 'order-7', limit: {limit} }}) }} }}");
    shell.space.deploy("p", &call);
    shell.space.run("call", json!(server.url()));
    let request = shell.json("queue requests");
    assert_eq!((&request["key"], &request["limit"]), (&json!("order-7"), &limit));
    assert_contains(shell.prints("queue requests"), "order-7  mail, 0.25 a second, 2 at once");
}
