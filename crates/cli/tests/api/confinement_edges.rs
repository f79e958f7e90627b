//! Confinement where it meets retries, removals, projects and the limits that a space's programs share.

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::support::{Space, assert_contains, eventually, options, source, stderr, stdout};

const SENDER: &str = "on: {
    send: (ctx, options) => ctx.send('tracker/update', 1, options),
    _got: (ctx, reply) => ctx.set('replies', [reply]),
}";
const NOTE_LETTER: &str = "(ctx, it) => ctx.set('letters', [...ctx.get('letters') ?? [], it.after[0]])";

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
fn a_confined_programs_triggers_make_only_its_own_writes_too_large() {
    let (space, id) = (Space::new(), "issues/0b0e7c1e-6f5b-4b53-9d0e-3c1a2f4d5e6f");
    let write = |letter: &str| space.send(&format!("PUT docs/{id}"), json!(letter.repeat(500_000)));
    write("a").is(200);
    let triggers: String =
        ("issues/".len()..=id.len()).map(|end| format!("'{}': {NOTE_LETTER},", &id[..end])).collect();
    let own_write = format!("on: {{ write: (ctx) => ctx.set('{id}', ctx.program.slice(0, 1).repeat(5e5)) }}");
    confine(
        &space,
        &format!("{own_write}, onChange: {{ {triggers} }}"),
        &["read:issues/", "write:issues/", "write:letters", "read:letters"],
    );
    let modest = source(
        "onChange: { 'issues/': (ctx, it) => ctx.set('heard', [...ctx.get('heard') ?? [], it.after[0]]) }",
    );
    space.send("PUT programs/modest", json!({ "source": modest, "can": ["read", "write"] })).is(200);
    space.deploy("tracker", &own_write);
    write("b").is(200);
    space.send("POST programs/tracker/streams/write?wait=30", 0).is(200);
    assert_eq!(space.wait_for_items("heard", 2), json!(["b", "t"]));
    space.wait_for_items("letters", 74);
    space.wait_until_drained();
    assert_eq!(space.get("docs/letters").is(200), json!([["b"; 37], ["t"; 37]].concat()));
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
    assert_contains(
        &space.send("POST programs/p/streams/write?wait=30", 0).text,
        "onChange events of this run",
    );
}

#[test]
fn a_confined_programs_triggers_make_no_derived_value_too_large_until_it_is_set_free() {
    let (space, id) = (Space::new(), "@tracker/a-report-with-a-name-of-over-forty-letters");
    space.deploy(
        "tracker",
        &format!("derive: {{ '{}': (ctx) => (ctx.get('letter') ?? 'a').repeat(5e5) }}", &id[9..]),
    );
    space.get(&format!("docs/{id}")).is(200);
    let triggers: String = (9..=id.len()).map(|end| format!("'{}': {NOTE_LETTER},", &id[..end])).collect();
    confine(
        &space,
        &format!("onChange: {{ {triggers} }}"),
        &["read:@tracker/", "write:letters", "read:letters"],
    );
    space.send("PUT docs/letter", json!("b")).is(200);
    assert_contains(&space.get(&format!("docs/{id}")).text, "bbbb");
    space.wait_for_items("letters", 43);
    space.wait_until_drained();
    assert_eq!(space.get("docs/letters").is(200), json!(["b"; 43][..]));
    space.send("PUT programs/p", json!({ "can": null })).is(200);
    assert_contains(&space.get(&format!("docs/{id}")).text, "onChange events of this value");
}

#[test]
fn a_confined_programs_own_sends_get_only_its_own_posts_refused() {
    let space = Space::alone();
    space.deploy("tracker", "on: { update() {} }");
    let fields = "on: {
        start(ctx) { for (let n = 0; n < 11; n++) ctx.send('p/_spread'); },
        _spread(ctx) { for (let n = 0; n < 1e4; n++) ctx.send('p/_spin'); },
        idle() {},
        _spin() { for (;;); },
    }";
    confine(&space, fields, &[]);
    space.run("start", 0);
    eventually("a refusal", || {
        let reply = space.send("POST programs/p/streams/idle", 0);
        reply.text.contains("100000 pending events").then_some(())
    });
    (0..20).for_each(|_| _ = space.send("POST programs/tracker/streams/update?wait=30", 0).is(200));
}
