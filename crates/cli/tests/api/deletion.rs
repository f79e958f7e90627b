//! Deleting spaces.

use std::io::{BufRead, BufReader, Write};
use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::command_links::{address_of, command_at};
use crate::requests::{CALLER, Server, caller_on, cluster_that_may_reach, response};
use crate::shell::Shell;
use crate::support::{COUNTER, Space, assert_contains, each, eventually, options, source, stderr};

const PEER: &str = "on: {
    tell(ctx, { space, n }) { ctx.send(`${space}/p/hear`, n, { replyTo: '_got' }); },
    hear(ctx, n) { ctx.get('slow/1'); ctx.set('heard', [...(ctx.get('heard') ?? []), n]); return n; },
    _got(ctx, reply) { ctx.set('replies', [...(ctx.get('replies') ?? []), reply]); },
}";

fn deploy_peer(space: &Space, other: &Space) {
    let accept_from = [format!("{}/p", other.name)];
    space.send("PUT programs/p", json!({ "source": source(PEER), "acceptFrom": accept_from })).is(200);
}

/// Returns the next tenant.
pub fn delete(space: &Space) -> Space {
    let space = space.present_tenant();
    eventually("the deletion", || (space.delete("").status == 200).then_some(()));
    space.present_tenant()
}

#[track_caller]
fn assert_empty(space: &Space) {
    let lists = [("docs", "docs"), ("docs?prefix=@", "docs"), ("graph", "nodes")];
    let plain = ["programs", "failures", "logs", "timers", "requests"].map(|name| (name, name));
    for (path, field) in lists.into_iter().chain(plain) {
        assert_eq!(space.get(path).is(200)[field], json!([]), "{path}");
    }
    let listed = each(&space.get(&format!("/v1/spaces?prefix={}", space.name)).is(200)["spaces"], "name");
    assert!(!listed.as_array().unwrap().contains(&json!(space.name)));
}

#[test]
fn nothing_of_a_deleted_space_can_be_read_and_its_name_starts_afresh() {
    let shell = Shell::new();
    let space = &shell.space;
    space.deploy(
        "p",
        "on: { go(ctx) { console.log('private'); ctx.send('p/go', null, { delayMs: 3600000 }); return 'private'; },
               fail() { throw new Error('private'); } },
         derive: { copy: (ctx) => ctx.get('doc') ?? 0 }",
    );
    space.put("doc", json!("private"));
    space.send("PUT secrets/s", json!("private")).is(200);
    let post = |space: &Space, stream| {
        space.send_with(
            &format!("POST programs/p/streams/{stream}?wait=90"),
            &[("idempotency-key", "k")],
            "1",
        )
    };
    let old = post(space, "go").is(200);
    space.post("fail", "null");
    let former = space.as_user("ada", "read,write,post,operate,deploy");
    let mut watch = BufReader::new(former.stream(0, "watch?id=doc")).lines().map(Result::unwrap);
    assert!(watch.any(|line| line.contains("private")));

    former.delete("").fails(403, "forbidden");
    space.delete(&format!("/v1/spaces/{}/", space.name)).fails(404, "not_found");
    assert_contains(stderr(&shell.run(&format!("spaces delete {}", space.name))), "--yes");
    assert_eq!(space.doc("doc"), "private");
    assert_contains(shell.prints(&format!("spaces delete {} --yes", space.name)), "Deleted");
    let space = &space.present_tenant();
    assert_empty(space);
    space.get(&format!("events/{}", old["id"].as_str().unwrap())).fails(404, "not_found");
    space.send_with("DELETE secrets/s", &[("if-match", "*")], "").fails(412, "version_mismatch");

    space.deploy("p", COUNTER);
    space.put("doc", json!("the next tenant's"));
    let new = post(space, "add").is(200);
    assert!(new["seq"].as_u64() > old["seq"].as_u64() && new["result"] == 1, "{new}");
    let rest = watch.collect::<String>();
    assert!(rest.contains("event: error") && !rest.contains("next tenant"), "{rest}");
    for reply in
        [former.get("docs/doc"), former.post("add", 1), former.get("watch?id=doc"), former.get("logs")]
    {
        reply.fails(401, "unauthorized");
    }
    assert_eq!(space.as_user("ada", "read").doc("doc"), "the next tenant's");
}

#[test]
fn a_deletion_that_is_repeated_under_its_key_spares_the_next_tenant() {
    let space = Space::new();
    space.put("doc", 1);
    let delete = || space.send_with("DELETE", &[("idempotency-key", "once")], "");
    let answer = eventually("the deletion", || Some(delete()).filter(|it| it.status == 200)).is(200);
    assert_eq!(answer, json!({ "status": "deleted", "tenant": space.get("").is(200)["tenant"] }));
    self::delete(&space).put("doc", 2);
    assert_eq!((delete().is(200), space.doc("doc")), (answer, json!(2)));
}

#[test]
fn a_deletion_of_the_command_that_first_arrives_late_spares_the_next_tenant() {
    let space = Space::new();
    space.put("doc", 1);
    let (status, (held, heads)) = (space.get("").is(200).to_string(), std::sync::mpsc::channel());
    let relay = address_of(move |mut stream, _| {
        let mut head = BufReader::new(&stream).lines().map(Result::unwrap).take_while(|it| !it.is_empty());
        let line = head.next().unwrap();
        head.for_each(drop);
        let is_read = line.starts_with("GET");
        let answer = if is_read {
            response("200 OK", &*status)
        } else {
            response("400 Bad Request", r#"{"error":{"retryable":false}}"#)
        };
        held.send(line).unwrap();
        stream.write_all(&answer).unwrap();
    });
    let line = ["spaces", "delete", &space.name, "--yes"];
    stderr(&command_at(&format!("http://{relay}"), &line).output().unwrap());
    let late = heads.try_iter().last().unwrap();

    delete(&space).put("doc", 2);
    space.send_with(late.trim_end_matches(" HTTP/1.1"), &[("idempotency-key", "late")], "").is(200);
    assert_eq!(space.doc("doc"), 2);
}

#[test]
fn a_deletion_that_is_repeated_without_a_key_spares_the_next_tenant() {
    let space = Space::new();
    space.put("doc", 1);
    let url = format!("{}/v1/spaces/{}", space.cluster.nodes[0].url, space.name);
    let without_key = || {
        eventually("a final answer", || {
            let request =
                ureq::delete(&url).header("authorization", format!("Bearer {}", space.cluster.token));
            let status =
                request.config().http_status_as_error(false).build().call().unwrap().status().as_u16();
            (![202, 429, 503].contains(&status)).then_some(status)
        })
    };
    assert_eq!([without_key(), without_key()], [200; 2]);
    space.present_tenant().put("doc", 2);
    assert_eq!((without_key(), space.doc("doc")), (409, json!(2)));
    delete(&space);
    assert_empty(&space);
}

#[test]
fn other_spaces_get_each_effect_once_and_late_replies_miss_the_next_tenant() {
    let cluster = Arc::new(LocalCluster::start(options("--allow-faults")).unwrap());
    let [gone, other] = ["gone", "other"].map(|name| Space::on(cluster.clone(), name));
    let tell = |from: &Space, to: &Space, n: u32| from.run("tell", json!({ "space": to.name, "n": n }));
    for (space, peer) in [(&gone, &other), (&other, &gone)] {
        deploy_peer(space, peer);
        let fault =
            json!({ "kind": "load", "space": space.name, "prefix": "slow/", "mode": "flaky", "ms": 600_000 });
        space.send("POST /v1/faults", fault).is(200);
    }
    // A program's events wait behind one that is parked, so the second sender is another program.
    other.deploy("q", PEER);
    gone.send("PUT programs/p", json!({ "acceptFrom": ["other/q"] })).is(200);
    let tell_gone = |space: &str, n: u32| {
        other.send("POST programs/q/streams/tell?wait=90", json!({ "space": space, "n": n })).is(200)
    };
    tell(&gone, &other, 1);
    tell_gone("gone", 2);
    eventually("the effect to wait", || (gone.send("GET", "").is(200)["pendingEvents"] == 1).then_some(()));
    let gone = delete(&gone);
    tell_gone("gone", 3);
    let codes = each(&each(&other.wait_for_items("replies", 2), "error"), "code");
    assert_eq!(codes, json!(["undeliverable", "undeliverable"]));

    gone.send("PUT programs/p", json!({ "source": source(PEER), "acceptFrom": ["other/q"] })).is(200);
    let next = format!("gone@{}", gone.get("").is(200)["tenant"]);
    other.send("PUT programs/p", json!({ "acceptFrom": [format!("{next}/p")] })).is(200);
    tell(&gone, &other, 4);
    gone.delete("/v1/faults").is(200);
    tell_gone(&next, 5);
    assert_eq!(other.wait_for_items("heard", 2), json!([1, 4]));
    assert_eq!(each(&gone.wait_for_items("replies", 1), "result"), json!([4]));
    assert_eq!(gone.wait_for_items("heard", 1), json!([5]));
}

#[test]
fn a_deletion_survives_a_crash_and_then_nothing_is_sent() {
    let server = Server::start(vec!["503 Busy".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.deploy(
        "clock",
        &format!(
            "on: {{ tick(ctx) {{ ctx.request('{}'); ctx.send('clock/tick', null, {{ delayMs: 200 }}); }} }}",
            server.url()
        ),
    );
    for batch in 0..40 {
        let docs = (0..500).map(|n| (format!("doc/{batch}/{n}"), Value::from(n)));
        space.send("POST commit", json!({ "set": Value::from_iter(docs) })).is(200);
    }
    space.send("POST programs/clock/streams/tick", "null").is(202);
    eventually("requests", || (server.requests().len() > 3).then_some(()));

    let mut command = space.command(&["spaces", "delete", "caller", "--yes"]).spawn().unwrap();
    eventually("the deletion to begin", || (space.send("GET", "").is(200)["deleting"] == true).then_some(()));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    command.kill().and_then(|()| command.wait()).unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "caller");
    eventually("it to complete unasked", || {
        (space.send("GET", "").is(200)["deleting"] == false).then_some(())
    });
    let sent = server.requests().len();
    assert_empty(&space);

    // The timer and the retries would each have sent several by the time that this one has been tried three times.
    let witness = Space::on(space.cluster.clone(), "witness");
    witness.deploy("p", CALLER);
    witness.run("poke", json!(format!("{}?witness", server.url())));
    let is_its = |request: &String| request.contains("?witness");
    eventually("the witness", || (server.requests().into_iter().filter(is_its).count() >= 3).then_some(()));
    assert!(server.requests()[sent..].iter().all(is_its));
}

#[test]
fn a_deleted_space_gives_its_disk_back() {
    const MIB: u64 = 1 << 20;
    // A small store writes its state out after 32 MiB of entries, where a quiet one takes five minutes.
    let cluster = Arc::new(LocalCluster::start(options("--memory 128MiB")).unwrap());
    let [space, neighbour] = ["large", "neighbour"].map(|name| Space::on(cluster.clone(), name));
    let noise = |seed: u64| {
        let words =
            (0..50_000u64).map(|n| format!("{:016x}", (seed << 32 | n).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        format!("\"{}\"", words.collect::<String>())
    };
    let flush = || (0..45).for_each(|n| _ = neighbour.put("doc", noise(n)));
    let sizes = || cluster.nodes.iter().map(|node| node.data_bytes()["state"]);
    (0..40).for_each(|n| _ = space.put(&format!("doc/{n}"), noise(n)));
    flush();
    eventually("the rows to reach the disk", || sizes().all(|bytes| bytes > 25 * MIB).then_some(()));
    delete(&space);
    flush();
    eventually("the disk to be freed", || sizes().all(|bytes| bytes < 10 * MIB).then_some(()));
    assert_eq!(neighbour.get("docs/doc").text, noise(44));
}

#[test]
fn force_changes_nothing_for_a_sound_space() {
    let space = Space::alone();
    space.put("doc", 1);
    space.delete("failures/alone~1?force=true").is(404);
    space.delete("/v1/spaces/alone?force=true&seen=0").is(412);
    space.get("docs/doc").is(200);
}
