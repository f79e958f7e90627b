//! Programs that would take a space past its size.

use std::sync::Arc;

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{Space, assert_contains, eventually, options, source, stderr, stdout};

fn small_space() -> Space {
    let cluster = LocalCluster::start(Options { stores: 1, ..options("--space-size 2MiB") });
    Space::on(Arc::new(cluster.unwrap()), "small")
}

fn wait_for_a_write_to_get(space: &Space, status: u16) {
    let reply =
        eventually("that answer", || Some(space.send("PUT docs/small", 1)).filter(|it| it.status == status));
    assert_eq!(reply.is(status)["error"]["retryable"] == true, status == 413);
}

#[test]
fn derived_values_stop_near_the_limit_and_go_on_once_there_is_room() {
    let space = small_space();
    space.put("length", 500_000);
    space.deploy(
        "p",
        "derive: Object.fromEntries(Array.from({ length: 60 }, (_, n) => ['v' + n, (ctx) => 'x'.repeat(ctx.get('length') ?? 1000)]))",
    );
    wait_for_a_write_to_get(&space, 413);
    let read = |n| space.get(&format!("docs/@p/v{n}"));
    let refused = Vec::from_iter((0..60).map(read).filter(|reply| reply.status != 200));
    assert!(refused.len() > 20, "{}", refused.len());
    assert_contains(refused[0].fails(413, "limit_exceeded"), "no room to grow");

    space.delete("docs/length").is(200);
    for n in 0..60 {
        let reply = eventually("the value", || Some(read(n)).filter(|reply| reply.status == 200));
        assert!((1_000..2_000).contains(&reply.is(200).to_string().len()));
    }
}

#[test]
fn an_index_that_outgrows_its_space_fails_its_readers_and_can_be_removed() {
    let space = small_space();
    let docs = serde_json::Map::from_iter((0..200).map(|n| (format!("d/{n:0>400}"), json!(n))));
    space.send("POST commit", json!({ "set": docs })).is(200);
    space.deploy(
        "p",
        "indexes: { by: { prefix: 'd/', keys: () => Array.from({ length: 200 }, (_, n) => [n]) } },
         query: { count: (ctx) => ctx.index('by').count() }",
    );
    let ask = || Some(space.send("POST programs/p/queries/count", "null")).filter(|it| it.status != 503);
    assert_contains(eventually("an answer", ask).is(422), "no room to grow");
    space.delete("programs/p").is(200);
    wait_for_a_write_to_get(&space, 200);
}

#[test]
fn a_full_space_refuses_a_batch_until_its_failures_are_dismissed_in_bulk() {
    let space = small_space();
    space.deploy("p", "on: { fail() { throw new Error('no'); } }");
    let batch = |count, payload: &str| json!({ "events": vec![json!({ "program": "p", "stream": "fail", "payload": payload }); count] });
    space.send("POST events", batch(20, &"x".repeat(200_000))).is(202);
    space.wait_until_drained();
    wait_for_a_write_to_get(&space, 413);
    let post = || space.send_with("POST events", &[("idempotency-key", "k")], batch(2, "").to_string());
    assert_eq!(post().is(413)["error"]["retryable"], true);
    let dismiss =
        |program| space.command(&["failures", "dismiss", "--all", "--program", program]).output().unwrap();
    assert_eq!(
        ["q", "p"].map(|it| stdout(&dismiss(it)).trim().to_owned()),
        ["Dismissed: 0", "Dismissed: 20"]
    );
    wait_for_a_write_to_get(&space, 200);
    post().is(202);
}

fn deploy_confined(space: &Space, body: &str) {
    space.send("PUT programs/p", json!({ "source": source(body), "can": ["read", "write:own/"] })).is(200);
}

/// For longer than a space rests between two counts.
fn assert_owner_has_room(space: &Space) {
    space.deploy("free", "derive: { copy: (ctx) => 'x'.repeat(1000 + ctx.get('small')) }");
    for n in 0..25 {
        space.send("PUT docs/small", n).is(200);
        space.get("docs/@free/copy").is(200);
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn a_confined_programs_runs_leave_room_for_everyone_else() {
    let space = small_space();
    deploy_confined(
        &space,
        "on: {
           hoard(ctx) { for (const n of [1, 2, 3]) ctx.set('own/' + n, 'x'.repeat(1e6)) },
           creep(ctx, n) { ctx.set('own/' + n, 'x'.repeat(2e4)); ctx.send('p/creep', n + 1) },
           note(ctx) { ctx.set('own/note', 1) },
         }",
    );
    for (count, stream) in [(1, "hoard"), (2, "creep")] {
        space.send(&format!("POST programs/p/streams/{stream}"), 0).is(202);
        eventually("its failure", || {
            let failures = space.get("failures").is(200).to_string();
            (failures.matches("for confined programs").count() == count).then_some(())
        });
    }
    assert_owner_has_room(&space);
    let post = || space.send("POST programs/p/streams/note", 0);
    assert_eq!(post().is(413)["error"]["retryable"], true);
    assert_contains(stderr(&space.command(&["post", "p/note"]).output().unwrap()), "add --key");

    space
        .send("POST commit", json!({ "delete": Vec::from_iter((0..50).map(|n| format!("own/{n}"))) }))
        .is(200);
    eventually("room", || (post().status == 202).then_some(()));
    eventually("its write", || (space.get("docs/own/note").status == 200).then_some(()));
}

fn lacks_room(space: &Space, value: &str) -> bool {
    let reply = space.get(&format!("docs/{value}"));
    reply.status == 422 && reply.fails(422, "derived_error").contains("no room to grow")
}

#[test]
fn so_do_its_derived_values_and_indexes() {
    let space = small_space();
    let docs = serde_json::Map::from_iter((0..200).map(|n| (format!("d/{n:0>400}"), json!(n))));
    space.send("POST commit", json!({ "set": docs })).is(200);
    deploy_confined(
        &space,
        "derive: Object.fromEntries(Array.from({ length: 60 }, (_, n) => ['v' + n, () => 'x'.repeat(1e5)])),
         indexes: { by: { prefix: 'd/', keys: () => Array.from({ length: 200 }, (_, n) => [n]) } },
         query: { count: (ctx) => ctx.index('by').count() }",
    );
    let ask = || Some(space.send("POST programs/p/queries/count", "null")).filter(|it| it.status != 503);
    assert_contains(eventually("an answer", ask).is(422), "confined to three quarters");
    assert!((0..60).filter(|n| lacks_room(&space, &format!("@p/v{n}"))).count() > 40);
    assert_owner_has_room(&space);
}

#[test]
fn a_confined_programs_derived_value_goes_on_once_the_owner_has_made_room() {
    let space = small_space();
    ["a", "b"].iter().for_each(|id| _ = space.put(id, json!("x".repeat(800_000))));
    deploy_confined(&space, "derive: { v: () => 'x'.repeat(3e5) }");
    eventually("a refusal", || lacks_room(&space, "@p/v").then_some(()));
    space.delete("docs/a").is(200);
    eventually("the value", || (space.get("docs/@p/v").status == 200).then_some(()));
}

#[test]
fn a_confined_trigger_that_keeps_failing_is_cut_off_and_its_owner_writes_on() {
    let space = small_space();
    deploy_confined(
        &space,
        "onChange: { doc(ctx, { after }) { if (after !== 0) throw new Error('no'); ctx.set('own/seen', 1) } }",
    );
    let mut lengths = 100_000..;
    eventually("its failure", || {
        space.send("PUT docs/doc", json!("x".repeat(lengths.next()?))).is(200);
        let page = |after: u64| space.get(&format!("failures?after={after}")).is(200).clone();
        let mut pages = std::iter::successors(Some(page(0)), |last| last["next"].as_u64().map(page));
        pages.find(|page| page.to_string().contains("has missed changes"))
    });
    assert_owner_has_room(&space);

    eventually("a run", || {
        for failure in space.get("failures").is(200)["failures"].as_array()? {
            space.delete(&format!("failures/{}", failure["id"].as_str()?)).is(200);
        }
        [1, 0].into_iter().for_each(|value| _ = space.put("doc", value));
        (space.get("docs/own/seen").status == 200).then_some(())
    });
}
