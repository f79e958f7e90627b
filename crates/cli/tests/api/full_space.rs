//! Programs that would take a space past its size.

use std::sync::Arc;

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{Space, assert_contains, eventually, options, source};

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
fn known_issue_a_confined_program_can_fill_its_space_for_everyone() {
    let space = small_space();
    let source =
        source("on: { hoard(ctx) { for (const n of [1, 2, 3]) ctx.set('own/' + n, 'x'.repeat(1e6)) } }");
    space.send("PUT programs/p", json!({ "source": source, "can": ["write:own/"] })).is(200);
    space.run("hoard", 0);
    wait_for_a_write_to_get(&space, 413);
}
