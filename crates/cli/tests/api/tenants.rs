//! Naming a space's tenant, through each interface.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tidewell_lab::client::Client;
use tidewell_lab::local::{LocalCluster, Options, Role};

use crate::deletion::delete;
use crate::shell::Shell;
use crate::support::{COUNTER, Space, assert_contains, options, source, stderr, stdout};

#[test]
fn no_write_of_the_admin_acts_on_a_tenant_that_it_does_not_name() {
    let unnamed = Space::running(COUNTER);
    let second = delete(&unnamed);
    let third = delete(&second);
    third.deploy("p", COUNTER);
    third.put("doc", 1);
    let before = third.get("").is(200);
    let writes = [
        ("PUT docs/doc", json!(2)),
        ("DELETE docs/doc", json!(null)),
        ("POST commit", json!({ "delete": ["doc"] })),
        ("POST programs/p/streams/add", json!(1)),
        ("PUT programs/q", json!({ "source": source(COUNTER) })),
        ("DELETE programs/p", json!(null)),
        ("PUT secrets/s", json!("private")),
        ("DELETE", json!(null)),
    ];
    for (line, body) in writes {
        for former in [&unnamed, &second] {
            let message = former.send(line, &body).fails(409, "wrong_tenant");
            assert_contains(message, &format!("`Tidewell-Tenant: {}`", before["tenant"]));
        }
    }
    assert_eq!(unnamed.get("").is(200)["seq"], before["seq"]);

    assert_eq!(unnamed.doc("doc"), 1);
    unnamed.send("POST read", json!({ "ids": ["doc"] })).is(200);
    for read in ["docs/doc", "docs?snapshot=new", "watch?id=doc"] {
        second.get(read).fails(409, "wrong_tenant");
    }
    unnamed.send_with("PUT docs/doc", &[("tidewell-tenant", "next")], "2").fails(400, "bad_request");
}

#[test]
fn a_token_opens_only_the_tenant_that_it_names() {
    let space = Space::new();
    let former = space.as_user("ada", "read,write");
    let next = delete(&space);
    let tenant = next.get("").is(200)["tenant"].to_string();
    next.as_user("bob", "write").put("doc", 1);
    assert_contains(
        former.get("docs/doc").fails(401, "unauthorized"),
        &format!("`tidewell_tenant: {tenant}`"),
    );
    former.send_with("GET docs/doc", &[("tidewell-tenant", &tenant)], "").fails(409, "wrong_tenant");
    let read_as = |tenant: &str| {
        let token =
            space.token(&["--space", &space.name, "--user", "ada", "--can", "read", "--tenant", tenant]);
        space.with_token(&token).get("docs/doc").status
    };
    assert_eq!([read_as("0"), read_as(&tenant)], [401, 200]);
}

#[tokio::test]
async fn a_websockets_messages_name_their_tenant() {
    let space = delete(&Space::new());
    let tenant = space.get("").is(200)["tenant"].take();
    let client = Client::new(&space.cluster.urls(), &space.cluster.token).unwrap();
    let mut socket = client.connect(0).await.unwrap();
    let path = format!("/v1/spaces/{}/docs/doc", space.name);
    let watch = json!({ "space": space.name, "ids": ["doc"] });
    for (message, status) in [
        (
            json!({ "id": 1, "method": "PUT", "path": path, "body": 1, "key": "a", "tenant": tenant }),
            Some(200),
        ),
        (json!({ "id": 2, "method": "PUT", "path": path, "body": 2, "key": "b" }), Some(409)),
        (json!({ "id": 3, "watch": watch, "tenant": 0 }), Some(409)),
        (json!({ "id": 4, "watch": watch, "tenant": tenant }), None),
    ] {
        socket.send(&message).await.unwrap();
        assert_eq!(socket.receive().await.unwrap().status, status, "{message}");
    }
    assert_eq!(space.doc("doc"), 1);
}

#[test]
fn the_commands_write_to_the_present_tenant_unless_they_are_given_another() {
    let shell = Shell::new();
    let space = delete(&shell.space);
    shell.write("p.ts", source(COUNTER));
    shell.write("docs.jsonl", r#"{"id":"imported","value":3}"#);
    let deletion = format!("spaces delete {} --yes", space.name);
    for line in ["put doc 1", "deploy p.ts", "post p/add 2", "import docs.jsonl", &deletion] {
        assert_contains(stderr(&shell.run(&format!("{line} --tenant 0"))), "wrong_tenant");
        if line == deletion {
            assert_eq!(["doc", "count", "imported"].map(|id| space.doc(id)), [1, 2, 3]);
        }
        shell.prints(line);
    }
    space.get("").fails(409, "wrong_tenant");
}

#[test]
fn a_restore_of_one_space_keeps_its_live_tenant() {
    let space = Space::alone();
    space.put("doc", 1);
    let former = space.as_user("ada", "read");
    let backup = tempfile::tempdir().unwrap();
    let run = |line: &str| space.command(&Vec::from_iter(line.split(' '))).output().unwrap();
    stdout(&run(&format!("backup --to {}", backup.path().display())));
    let next = delete(&space);
    next.put("doc", 2);
    let restore = format!("restore --space alone --from {}", backup.path().display());
    assert_contains(stderr(&run(&format!("{restore} --tenant 0"))), "wrong_tenant");
    let consent = format!("--tenant {}", next.get("").is(200)["tenant"]);
    assert_contains(stderr(&run(&restore)), &consent);
    assert_eq!(next.doc("doc"), 2);
    stdout(&run(&format!("{restore} {consent}")));
    assert_eq!(next.doc("doc"), 1);
    former.get("docs/doc").fails(401, "unauthorized");
}

#[test]
fn a_former_tenants_token_can_neither_add_to_an_upload_nor_take_it() {
    let space = Space::new();
    let former = space.as_user("ada", "deploy,write");
    let next = delete(&space).as_user("bob", "deploy,write");
    let hash = blake3::hash(b"7").to_string();
    let (add, named) = (format!("PUT /v1/uploads/{hash}"), [("tidewell-upload", hash.as_str())]);
    former.send(&add, 8).fails(401, "unauthorized");
    next.send(&add, 7).is(200);
    former.send_with("PUT docs/doc", &named, "").fails(401, "unauthorized");
    next.send_with("PUT docs/doc", &named, "").is(200);
    assert_eq!(space.doc("doc"), 7);
}

#[tokio::test]
async fn no_watch_goes_back_to_the_tenant_that_a_disks_snapshot_has() {
    let mut cluster =
        LocalCluster::start(Options { stores: 1, executors: 1, ..options("") }.apart()).unwrap();
    let [store, executor] = [Role::Store, Role::Executor].map(|role| cluster.names(role).remove(0));
    let client = Client::new(&[&cluster.node(&executor).url], &cluster.token).unwrap();
    let space = Space::once_ready(cluster, "a");
    space.deploy("p", "query: { q: () => 'former' }");
    space.put("doc", 1);
    cluster = space.into_cluster();
    cluster.save(&store).unwrap();
    cluster.restart_killed().unwrap();
    let space = delete(&Space::once_ready(cluster, "a"));
    space.deploy("p", "query: { q: () => 'next' }");

    let mut socket = client.connect(0).await.unwrap();
    let watches =
        [json!({ "space": "a", "ids": ["doc"] }), json!({ "space": "a", "program": "p", "query": "q" })];
    for (watch, id) in watches.iter().zip(1..) {
        socket.send(&json!({ "id": id, "watch": watch })).await.unwrap();
        assert_eq!(socket.receive().await.unwrap().status, None);
    }
    cluster = space.into_cluster();
    cluster.roll_back(&store).unwrap();
    cluster.restart_killed().unwrap();
    for _ in watches {
        assert_eq!(socket.receive().await.unwrap().status, Some(503));
    }
}

#[test]
fn the_commands_watch_does_not_reconnect_to_the_next_tenant() {
    let space = Space::once_ready(LocalCluster::start(options("")).unwrap(), "a");
    space.put("doc", 1);
    let mut command = space.command(&["watch", "doc", "--json", "-s", "a"]);
    let mut watch = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    lines.next().unwrap();
    let signal = |signal| kill_process(Pid::from_child(&watch), signal).unwrap();
    signal(Signal::STOP);
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let next = delete(&Space::once_ready(cluster, "a"));
    next.put("doc", 2);
    signal(Signal::CONT);
    let shown = lines.next();
    watch.kill().unwrap();
    assert_eq!(shown, None);
    assert_contains(String::from_utf8_lossy(&watch.wait_with_output().unwrap().stderr), "wrong_tenant");
}

#[tokio::test]
async fn no_error_of_a_watch_tells_a_former_tenant_of_the_next() {
    let space = Space::alone();
    let token = space.token(&["--space", &space.name, "--user", "ada", "--can", "read"]);
    let next = delete(&space);
    (0..10).for_each(|n| _ = next.put(&format!("large/{n}"), json!("x".repeat(1_000_000))));
    next.as_user("bob", "read").get("watch?prefix=large/").fails(413, "limit_exceeded");
    space.with_token(&token).get("watch?prefix=large/").fails(401, "unauthorized");
    let mut socket = Client::new(&space.cluster.urls(), &token).unwrap().connect(0).await.unwrap();
    socket.send(&json!({ "id": 1, "watch": { "space": space.name, "prefixes": ["large/"] } })).await.unwrap();
    assert_eq!(socket.receive().await.unwrap().status, Some(401));
}

#[tokio::test]
async fn a_former_tenants_token_renews_no_watch_of_the_next() {
    let space = Space::new();
    let sign = || space.token(&["--space", &space.name, "--user", "ada", "--can", "read,query"]);
    let former = sign();
    let next = delete(&space);
    next.deploy("p", "query: { q: (ctx) => ctx.get('doc') ?? 0 }");
    let of_doc = json!({ "space": space.name, "ids": ["doc"] });
    let of_query = json!({ "space": space.name, "program": "p", "query": "q" });
    let cases = [(sign(), &of_doc), (sign(), &of_query), (space.cluster.token.clone(), &of_doc)];
    for ((token, watch), value) in cases.into_iter().zip(1..) {
        let mut socket = Client::new(&space.cluster.urls(), &token).unwrap().connect(0).await.unwrap();
        socket.send(&json!({ "id": 1, "watch": watch })).await.unwrap();
        assert_eq!(socket.receive().await.unwrap().status, None);
        socket.send(&json!({ "id": 2, "token": former })).await.unwrap();
        assert_eq!(socket.receive().await.unwrap().id, Some(2));
        next.put("doc", value);
        assert_eq!(socket.receive().await.unwrap().status, Some(401), "{watch}");
    }
}

#[test]
fn a_names_next_tenant_is_another_sender() {
    let vault = Space::running("on: { put(ctx) { ctx.set('from', [ctx.event.source]); } }");
    let next = delete(&Space::new());
    vault.send("PUT programs/p", json!({ "acceptFrom": [next.name] })).is(200);
    next.deploy("p", &format!("on: {{ go(ctx) {{ ctx.send('{}/p/put', 1); }} }}", vault.name));
    next.run("go", "null");
    let (failure, tenant) = (next.wait_for_failures(1).remove(0), next.get("").is(200)["tenant"].take());
    let named = format!("{}@{tenant}", next.name);
    assert_contains(&failure["error"]["message"], &named);
    vault.send("PUT programs/p", json!({ "acceptFrom": [named] })).is(200);
    next.send(&format!("POST failures/{}/retry", failure["id"].as_str().unwrap()), "");
    let source = json!({ "kind": "effect", "space": next.name, "program": "p", "tenant": tenant });
    assert_eq!(vault.wait_for_items("from", 1)[0], source);
}

#[test]
fn an_address_names_its_tenant() {
    const PROGRAM: &str = "on: {
        go(ctx, to) { ctx.send(to + '/p/put', to); },
        put(ctx, to) { ctx.set('got', [...(ctx.get('got') ?? []), to]); },
    }";
    let (sender, next) = (Space::running(PROGRAM), delete(&Space::new()));
    next.send("PUT programs/p", json!({ "source": source(PROGRAM), "acceptFrom": ["*"] })).is(200);
    let tenant = next.get("").is(200)["tenant"].take();
    let named = format!("{}@{tenant}", next.name);
    for to in [&next.name, &named] {
        sender.run("go", json!(to));
    }
    assert_contains(&sender.wait_for_failures(1)[0]["error"]["message"], &format!("{named}/p/put"));
    assert_eq!(next.wait_for_items("got", 1)[0], named);
    next.run("go", json!(next.name));
    assert_eq!(next.wait_for_items("got", 2)[1], next.name, "a space's own name needs no tenant");

    let typo = sender.send("POST programs/p/streams/go?wait=30", json!("acme@x"));
    assert_contains(&typo.is(422)["error"]["message"], "must be a tenant's number");
    for (space, tenants) in [(&next, json!([tenant])), (&sender, json!([]))] {
        let listed = sender.get(&format!("/v1/spaces?reused=true&prefix={}", space.name)).is(200);
        let own = listed["spaces"].as_array().unwrap().iter().filter(|it| it["name"] == *space.name);
        assert_eq!(serde_json::Value::from_iter(own.map(|it| it["tenant"].clone())), tenants);
    }
}
