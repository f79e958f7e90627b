//! Confinement where it meets retries, removals, projects and the limits that a space's programs share.

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::support::{Space, assert_contains, eventually, options, source, stderr, stdout};

const SENDER: &str = "on: {
    send: (ctx, options) => ctx.send('tracker/update', 1, options),
    _got: (ctx, reply) => ctx.set('replies', [reply]),
}";

fn confine(space: &Space, fields: &str, can: &[&str]) {
    space.send("PUT programs/p", json!({ "source": source(fields), "can": can })).is(200);
}

fn retry_of(failure: &Value) -> String {
    format!("POST failures/{}/retry", failure["id"].as_str().unwrap())
}

#[test]
fn a_send_that_bounced_is_retried_only_while_its_sender_has_the_right() {
    let space = Space::new();
    confine(&space, SENDER, &["send:tracker/update"]);
    space.run("send", json!({}));
    let retry = retry_of(&space.wait_for_failures(1)[0]);
    space.deploy("tracker", "on: { update: (ctx, it) => ctx.set('updates', [it]) }");
    confine(&space, SENDER, &[]);
    assert_contains(space.send(&retry, "").fails(403, "forbidden"), "`send:tracker/update`");
    confine(&space, SENDER, &["send:tracker/"]);
    space.send(&retry, "").is(202);
    assert_eq!(space.wait_for_items("updates", 1), json!([1]));
}

#[test]
fn a_reply_that_finds_its_confined_program_removed_tells_a_new_one_nothing_more() {
    let cluster = LocalCluster::start(options("--allow-faults")).unwrap();
    let space = Space::on(cluster.into(), "alone");
    space.deploy("tracker", "on: { update(ctx) { ctx.get('gate'); throw new Error('hush'); } }");
    let install = || confine(&space, SENDER, &["write", "send:tracker/update"]);
    install();
    // The reply cannot come before the outage is ended.
    let outage =
        json!({ "kind": "load", "space": "alone", "prefix": "gate", "mode": "flaky", "ms": 600_000 });
    space.send("POST /v1/faults", outage).is(200);
    space.run("send", json!({ "replyTo": "_got" }));
    space.delete("programs/p").is(200);
    space.delete("/v1/faults").is(200);
    space.wait_until_drained();
    let failures = space.get("failures").is(200)["failures"].take();
    let reply =
        failures.as_array().unwrap().iter().find(|failure| failure["program"] == "p").cloned().unwrap();
    install();
    space.send(&retry_of(&reply), "").is(202);
    let error = &space.wait_for_items("replies", 1)[0]["error"];
    assert_eq!(error["code"], "handler_threw");
    assert!(!format!("{reply}{error}").contains("hush") && error["stack"].is_null(), "{error}");
}

#[test]
fn a_project_narrows_its_own_rights_also_after_a_deploy_that_left_them_out() {
    let (space, folder) = (Space::new(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("p.ts"), source(SENDER)).unwrap();
    let deploy = |mut entry: Value| {
        entry["source"] = json!("p.ts");
        let text = json!({ "space": "any", "programs": { "p": entry } }).to_string();
        std::fs::write(folder.path().join("tidewell.json"), text).unwrap();
        stdout(&space.command(&["deploy"]).current_dir(&folder).output().unwrap());
        let program = space.get("programs/p").is(200);
        json!([program["can"], program["limits"]["cpuMs"]])
    };
    deploy(json!({ "can": ["read"], "limits": { "cpuMs": 50 } }));
    assert_eq!(deploy(json!({})), json!([["read"], 50]));
    assert_eq!(deploy(json!({ "can": [] })), json!([[], 50]));
    assert_eq!(deploy(json!({ "limits": { "cpuMs": 40 } })), json!([[], 40]));
    confine(&space, SENDER, &["read:own/"]);
    deploy(json!({}));
    assert_eq!(deploy(json!({ "can": ["read"] })), json!([["read:own/"], 40]));
}

#[test]
fn the_command_shows_where_a_program_lacked_a_right_and_blames_no_token() {
    let space = Space::new();
    confine(&space, SENDER, &[]);
    let error = stderr(&space.command(&["post", "p/send", "{}"]).output().unwrap());
    assert!(error.contains("at send (program.ts:") && !error.contains("token"), "{error}");
}

#[test]
fn known_issue_a_confined_programs_triggers_can_make_others_writes_too_large() {
    let (space, id) = (Space::new(), "issues/0b0e7c1e-6f5b-4b53-9d0e-3c1a2f4d5e6f");
    let write = |letter: &str| space.send(&format!("PUT docs/{id}"), json!(letter.repeat(500_000)));
    write("a").is(200);
    let triggers: String =
        ("issues/".len()..=id.len()).map(|end| format!("'{}'() {{}},", &id[..end])).collect();
    confine(&space, &format!("onChange: {{ {triggers} }}"), &["read:issues/"]);
    assert_contains(write("b").fails(413, "limit_exceeded"), "onChange events");
}

#[test]
fn known_issue_a_confined_programs_own_sends_can_get_others_posts_refused() {
    let space = Space::alone();
    space.deploy("tracker", "on: { update() {} }");
    let fields = "on: {
        start(ctx) { for (let n = 0; n < 11; n++) ctx.send('p/_spread'); },
        _spread(ctx) { for (let n = 0; n < 1e4; n++) ctx.send('p/_spin'); },
        _spin() { for (;;); },
    }";
    confine(&space, fields, &[]);
    space.run("start", 0);
    eventually("a refusal", || {
        let reply = space.send("POST programs/tracker/streams/update", 0);
        reply.text.contains("100000 pending events").then_some(())
    });
}
