//! Events that cause events: sound programs finish, and endless ones are cut.

use std::thread;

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
    let space = Space::running_alone(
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
    assert_eq!(space.doc("n"), 1 + 1 + 64, "the event of a direct write is the client's own, and no hop");
}

#[test]
fn an_endless_chain_of_sends_is_cut_visibly_whoever_began_it() {
    let space = Space::running_alone(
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

/// It fires itself with each repair, and that echo is the first to see what the clients have changed since.
const MENDER: &str =
    "on: { add: (ctx, client) => ctx.set(`cart/item/${client}`, (ctx.get(`cart/item/${client}`) ?? 0) + 1) },
    derive: { sum: (ctx) => ctx.list('cart/item/').reduce((sum, { value }) => sum + value, 0) },
    onChange: { 'cart/'(ctx) {
        const sum = SUM;
        if (ctx.get('cart/total') !== sum) ctx.set('cart/total', sum);
    } }";

fn mends_under_eight_clients(sum: &str, add: impl Fn(&Space, u64, u64) + Sync) {
    const ROUNDS: u64 = 400;
    let space = Space::running_alone(&MENDER.replace("SUM", sum));
    thread::scope(|scope| {
        for client in 0..8 {
            let (space, add) = (&space, &add);
            scope.spawn(move || (1..=ROUNDS).for_each(|round| add(space, client, round)));
        }
    });
    space.wait_until_drained();
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
    assert_eq!(space.doc("cart/total"), 8 * ROUNDS);
}

#[test]
fn a_trigger_that_mends_a_stale_total_keeps_up_with_handlers() {
    let sum = "ctx.list('cart/item/').reduce((sum, { value }) => sum + value, 0)";
    mends_under_eight_clients(sum, |space, client, _| drop(space.run("add", client)));
}

#[test]
fn a_trigger_that_mends_a_stale_total_keeps_up_with_direct_writes() {
    mends_under_eight_clients("ctx.get('@p/sum')", |space, client, round| {
        // Writers do not wait for their triggers, so on a slow machine they are told to slow down.
        let put = || space.send(&format!("PUT docs/cart/item/{client}"), round);
        eventually("room for a write", || Some(put()).filter(|reply| reply.status != 429)).is(200);
    });
}

#[test]
fn runaway_triggers_are_cut_though_they_read_what_a_client_goes_on_writing() {
    let space = Space::running_alone(
        "onChange: { 'n/'(ctx, { id, after }) { ctx.get('clock'); ctx.set(id, after + 1); } },
         on: { start(ctx) { for (let n = 0; n < 20; n++) ctx.set(`n/${n}`, 0); } }",
    );
    space.run("start", "");
    let mut ticks = 0..;
    eventually("a runaway to be cut", || {
        space.put("clock", ticks.next()?);
        (space.get("failures").is(200)["failures"] != json!([])).then_some(())
    });
    space.wait_for_failures(20);
    space.wait_until_drained();
}

#[test]
fn a_loop_through_a_derived_value_is_cut() {
    let space = Space::running("derive: { next: (ctx) => (ctx.get('n') ?? 0) + 1 }");
    assert_eq!(space.doc("@p/next"), 1);
    space.deploy("q", "onChange: { '@p/': (ctx, { after }) => ctx.set('n', after) }");
    space.put("n", 1);
    assert_contains(&space.wait_for_failures(1)[0]["error"]["message"], "64 hops");
    assert_eq!(space.doc("n"), 64 + 1);
}
