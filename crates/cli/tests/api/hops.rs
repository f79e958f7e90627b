//! Events that cause events: sound programs finish, and endless ones are cut.

use serde_json::json;

use crate::support::{Space, assert_contains, eventually};

/// Waits for as long as the document goes on changing.
fn wait_for_count(space: &Space, id: &str, wanted: u64) {
    let mut count = 0;
    while count < wanted {
        let moved = || {
            let reply = Some(space.get(&format!("docs/{id}"))).filter(|reply| reply.status != 404)?;
            reply.is(200).as_u64().filter(|now| *now > count)
        };
        count = eventually("the count to rise", moved);
    }
}

#[test]
fn a_job_that_sends_itself_the_rest_finishes() {
    let space = Space::running(
        "on: {
            fill(ctx, from) { for (let n = from; n < from + 5000; n++) ctx.set(`old/${n}`, n); },
            purge(ctx) {
                const page = ctx.list('old/', { limit: 200 });
                for (const { id } of page) ctx.delete(id);
                ctx.set('purged', (ctx.get('purged') ?? 0) + page.length);
                if (page.length > 0) ctx.send('p/purge');
            },
        }",
    );
    for from in [0, 5_000, 10_000] {
        space.run("fill", from);
    }
    space.run("purge", "");
    wait_for_count(&space, "purged", 15_000);
    space.wait_until_drained();
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
}

#[test]
fn a_job_with_the_shortest_delay_goes_on_and_starts_its_counts_anew() {
    let space = Space::running(
        "onChange: { n(ctx, { after }) { if (after < 200) ctx.send('p/tick', after + 1, { delayMs: 1 }); } },
         on: { tick: (ctx, n) => ctx.set('n', n) }",
    );
    space.put("n", 0);
    wait_for_count(&space, "n", 200);
}

#[test]
fn a_loop_through_a_send_and_a_change_is_cut_at_the_limit_for_changes() {
    let space = Space::running(
        "onChange: { n: (ctx, { after }) => ctx.send('p/tick', after + 1) }, on: { tick: (ctx, n) => ctx.set('n', n) }",
    );
    space.put("n", 1);
    assert_contains(&space.wait_for_failures(1)[0]["error"]["message"], "64 hops");
    space.wait_until_drained();
    assert_eq!(space.doc("n"), 64 + 1);
}

#[test]
fn an_endless_chain_of_sends_is_cut_visibly_whoever_began_it() {
    let space = Space::running(
        "on: {
            again(ctx, id) { ctx.set(id, (ctx.get(id) ?? 0) + 1); ctx.send('p/again', id); },
            later: (ctx, id) => ctx.send('p/again', id, { delayMs: 1 }),
        }",
    );
    space.run("again", json!("posted"));
    space.run("later", json!("delayed"));
    wait_for_count(&space, "delayed", 10_000);
    for failure in space.wait_for_failures(2) {
        assert_eq!(failure["error"]["code"], "limit_exceeded");
        assert_contains(&failure["error"]["message"], "10000 hops");
    }
    space.wait_until_drained();
    assert_eq!([space.doc("posted"), space.doc("delayed")], [10_000, 10_000]);
}
