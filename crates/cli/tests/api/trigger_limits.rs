//! A commit's `onChange` events all run, or it writes nothing.

use serde_json::{Map, json};

use crate::support::{Space, assert_contains, eventually, source};

const COUNT: &str = "(ctx) => ctx.set('fired', (ctx.get('fired') ?? 0) + 1)";

fn add_triggers(space: &Space, prefix: &str, count: usize) {
    for number in 0..count {
        space.deploy(&format!("t{number}"), &format!("onChange: {{ '{prefix}': {COUNT} }}"));
    }
}

#[track_caller]
fn assert_fired(space: &Space, count: usize) {
    let is_there = || space.get("docs/fired").text.trim().parse().is_ok_and(|fired: usize| fired >= count);
    eventually("the triggers to run", || is_there().then_some(()));
    space.wait_until_drained();
    assert_eq!(space.doc("fired"), count);
}

#[test]
fn a_run_with_too_many_triggers_fails_whole_and_the_same_work_in_halves_runs_them_all() {
    let space = Space::running_alone(
        "on: {
            fill(ctx, [from, to, letter]) {
                for (let n = from; n < to; n++) ctx.set(`d/${n}`, letter.repeat(1000));
                ctx.send('p/note', letter);
            },
            note: (ctx, letter) => ctx.set('notes', (ctx.get('notes') ?? '') + letter),
            peek: (ctx) => ctx.get('d/0')[0],
        }",
    );
    space.run("fill", json!([0, 5_000, "a"]));
    add_triggers(&space, "d/", 4);
    space.send("POST programs/p/streams/fill", json!([0, 5_000, "b"])).is(202);
    assert_eq!(space.run("peek", ""), "a");
    let failures = space.wait_for_failures(1);
    assert_eq!((failures.len(), &failures[0]["stream"]), (1, &json!("fill")));
    assert_eq!(failures[0]["error"]["code"], "limit_exceeded");
    assert_contains(&failures[0]["error"]["message"], "32 MiB");
    space.get("docs/fired").is(404);

    let set: Map<_, _> = (0..5_000).map(|n| (format!("d/{n}"), json!("c".repeat(1_000)))).collect();
    assert_contains(
        space.send("POST commit", json!({ "set": set })).fails(413, "limit_exceeded"),
        "onChange",
    );
    assert_eq!(space.run("peek", ""), "a");

    for half in [json!([0, 2_500, "d"]), json!([2_500, 5_000, "e"])] {
        space.send("POST programs/p/streams/fill", half).is(202);
    }
    assert_fired(&space, 20_000);
    assert_eq!(space.doc("notes"), "ade");
}

#[test]
fn derived_values_whose_triggers_are_too_many_together_change_and_go_apart() {
    let value = |name| format!("{name}: (ctx) => String(ctx.get('n') ?? 0).repeat(600_000)");
    let space =
        Space::running_alone(&format!("derive: {{ {} }}", ["a", "b", "c", "d"].map(value).join(", ")));
    space.send("POST read", json!({ "ids": ["@p/a", "@p/b", "@p/c", "@p/d"] })).is(200);
    add_triggers(&space, "@p/", 16);
    space.put("n", 1);
    assert_fired(&space, 4 * 16);
    space.delete("programs/p").is(200);
    assert_fired(&space, 2 * 4 * 16);
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
}

const SIZED: &str = "derive: {
    text: (ctx) => 'x'.repeat(ctx.get('size') ?? 1),
    length: (ctx) => ctx.get('@p/text').length,
}";

#[test]
fn a_derived_value_that_is_too_large_for_its_triggers_holds_an_error_while_it_is() {
    let space = Space::running_alone(SIZED);
    assert_eq!(space.doc("@p/length"), 1);
    add_triggers(&space, "@p/text", 40);
    space.put("size", 1_000_000);
    assert_contains(space.get("docs/@p/text").is(422), "onChange");
    space.get("docs/@p/length").is(422);
    assert_fired(&space, 40);

    space.put("size", 500_000);
    space.get("docs/@p/text").is(422);
    space.put("size", 400_000);
    assert_eq!(space.doc("@p/length"), 400_000);
    assert_fired(&space, 80);

    space.put("size", 500_000);
    assert_fired(&space, 120);
    (0..10).for_each(|number| drop(space.delete(&format!("programs/t{number}")).is(200)));
    assert_eq!(space.doc("@p/length"), 500_000);
}

#[test]
fn each_trigger_that_a_derived_values_old_value_is_too_large_for_is_listed() {
    let space = Space::running_alone(SIZED);
    space.put("size", 1_000_000);
    space.doc("@p/text");
    // All at once, or the value would become an error while its events still fit.
    let codes = Vec::from_iter((0..40).map(|number| space.deploy(&format!("t{number}"), "on: {}")));
    let following = source(&format!("onChange: {{ '@p/text': {COUNT} }}"));
    space.send("POST upgrade", json!({ "from": codes[0], "source": following })).is(200);
    space.get("docs/@p/text").is(422);
    space.put("size", 1);
    assert_eq!(space.doc("@p/length"), 1);
    assert_fired(&space, 40);
    for failure in space.wait_for_failures(40) {
        assert_eq!(failure["payload"], json!({ "id": "@p/text" }));
        space.send(&format!("POST failures/{}/retry", failure["id"].as_str().unwrap()), "");
    }
    assert_fired(&space, 80);
}

#[test]
fn a_listed_trigger_whose_old_value_is_too_large_keeps_the_new_one() {
    let large = "derive: { text: (ctx) => 'x'.repeat(ctx.get('size') ?? 1) }";
    let space = Space::running_alone(large);
    space.put("size", 1_000_000);
    space.doc("@p/text");
    let codes = Vec::from_iter((0..39).map(|number| space.deploy(&format!("t{number}"), large)));
    // One commit shrinks the value and adds its triggers.
    let small = source(&format!("derive: {{ text: () => 'x' }}, onChange: {{ '@p/text': {COUNT} }}"));
    space.send("POST upgrade", json!({ "from": codes[0], "source": small })).is(200);
    for failure in space.wait_for_failures(40) {
        assert_eq!(failure["payload"], json!({ "id": "@p/text", "after": "x" }));
        space.send(&format!("POST failures/{}/retry", failure["id"].as_str().unwrap()), "");
    }
    assert_fired(&space, 40);
}

#[test]
fn a_stored_value_is_an_error_from_the_deploy_that_adds_one_trigger_too_many() {
    let space = Space::running_alone(SIZED);
    space.put("size", 1_000_000);
    assert_eq!(space.doc("@p/length"), 1_000_000);
    add_triggers(&space, "@p/text", 17);
    space.get("docs/@p/length").is(422);
    assert_fired(&space, 17);
    space.delete("programs/t0").is(200);
    assert_eq!(space.doc("@p/length"), 1_000_000);
    assert_fired(&space, 17 + 16);
}
