//! Derived values.

use serde_json::json;

use crate::support::{Space, assert_contains, each};

const TOTALS: &str = "
    on: { add(ctx, id) { ctx.set('n/' + id, 1); return ctx.get('@p/scaled'); } },
    derive: {
        sum: (ctx) => ctx.list('n/').reduce((sum, doc) => sum + doc.value, 0),
        scaled: (ctx) => ctx.get('@p/sum') * (ctx.config.factor ?? 2),
    }";

#[test]
fn a_read_right_after_a_write_shows_derived_values_that_match() {
    let space = Space::running(TOTALS);
    for number in 0..40 {
        space.put("n/a", number);
        let read = space.send("POST read", json!({ "ids": ["n/a", "@p/sum", "@p/scaled"] })).is(200);
        assert_eq!(each(&read["docs"], "value"), json!([number, number, 2 * number]));
    }
    space.delete("docs/n/a").is(200);
    assert_eq!(each(&space.get("docs?prefix=@p/").is(200)["docs"], "value"), json!([0, 0]));
    assert_eq!(space.get("docs").is(200)["docs"], json!([]));
}

#[test]
fn a_handler_sees_derived_values_follow_its_own_writes() {
    let space = Space::running(TOTALS);
    assert_eq!(
        (space.run("add", 1), space.run("add", 2), space.doc("@p/sum")),
        (json!(2), json!(4), json!(2))
    );
}

#[test]
fn a_new_config_or_code_recomputes() {
    let space = Space::running(TOTALS);
    space.put("n/a", 3);
    assert_eq!(space.doc("@p/scaled"), 6);
    space.send("PUT programs/p", json!({ "config": { "factor": 10 } })).is(200);
    assert_eq!(space.doc("@p/scaled"), 30);
    space.deploy("p", "derive: { scaled: () => 'changed' }");
    assert_eq!(space.doc("@p/scaled"), "changed");
}

#[test]
fn an_error_is_held_until_an_input_changes_and_fails_no_write() {
    let space = Space::running(
        "on: { spoil: (ctx) => ctx.set('a', null), read: (ctx) => ctx.get('@p/size') },
         derive: { size(ctx) { if (!ctx.get('a')) throw new Error('no list'); return ctx.get('a').length; } }",
    );
    space.run("spoil", "");
    assert_contains(space.get("docs/@p/size").fails(422, "derived_error"), "no list");
    let doc = &space.send("POST read", json!({ "ids": ["@p/size"] })).is(200)["docs"][0];
    assert_eq!((&doc["error"]["code"], doc.get("value")), (&json!("handler_threw"), None));
    assert_contains(space.post("read", "").fails(422, "handler_threw"), "no list");
    space.put("a", "[1,2]");
    assert_eq!((space.doc("@p/size"), space.run("read", "")), (json!(2), json!(2)));
}

#[test]
fn a_cycle_is_an_error_until_it_is_broken() {
    let space = Space::running(
        "derive: { a: (ctx) => ctx.get('way-out') ?? ctx.get('@p/b'), b: (ctx) => ctx.get('@p/a') }",
    );
    assert_contains(space.get("docs/@p/b").fails(422, "derived_error"), "depends on itself");
    space.put("way-out", 5);
    assert_eq!(space.doc("@p/b"), 5);
}

#[test]
fn a_derived_value_has_no_clock_randomness_or_writes() {
    let space = Space::running(
        "derive: {
            clock: () => Date.now(), random: () => Math.random(), uuid: () => crypto.randomUUID(),
            write: (ctx: any) => ctx.set('a', 1), send: (ctx: any) => ctx.send('p/go', 1),
        }",
    );
    for name in ["clock", "random", "uuid", "write", "send"] {
        space.get(&format!("docs/@p/{name}")).fails(422, "derived_error");
    }
}
