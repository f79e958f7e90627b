//! `onChange` handlers.

use serde_json::json;

use crate::support::{Space, each};

const NOTE: &str =
    "(ctx, change) => ctx.set('seen', [...(ctx.get('seen') ?? []), { ...change, by: ctx.event.source }])";

#[test]
fn a_trigger_fires_once_for_each_change_and_for_nothing_else() {
    let space = Space::new();
    space.put("t/a", 0);
    space.deploy("p", &format!("on: {{ write: (ctx) => ctx.set('t/a', 2) }}, onChange: {{ 't/': {NOTE} }}"));
    space.put("t/a", 1);
    space.put("t/a", 1);
    space.put("other", 1);
    space.run("write", "");
    space.run("write", "");
    space.delete("docs/t/a").is(200);
    space.wait_until_drained();
    let by = json!({ "kind": "change" });
    let expected = json!([
        { "id": "t/a", "before": 0, "after": 1, "by": by },
        { "id": "t/a", "before": 1, "after": 2, "by": by },
        { "id": "t/a", "before": 2, "by": by },
    ]);
    assert_eq!(space.doc("seen"), expected);
}

#[test]
fn a_trigger_follows_a_derived_value_with_nobody_reading_it() {
    let space = Space::running("derive: { large: (ctx) => (ctx.get('n') ?? 0) > 10 }");
    assert_eq!(space.doc("@p/large"), false);
    space.deploy("watcher", &format!("onChange: {{ '@p/': {NOTE} }}"));
    space.put("n", 5);
    space.put("n", 50);
    assert_eq!(each(&space.wait_for_items("seen", 1), "after"), json!([true]));
}

#[test]
fn a_trigger_that_writes_its_own_document_is_stopped_visibly() {
    let space = Space::running("onChange: { n: (ctx, { after }) => ctx.set('n', after + 1) }");
    space.put("n", 0);
    assert_eq!(space.wait_for_failures(1)[0]["error"]["code"], "limit_exceeded");
    space.wait_until_drained();
    assert!(space.doc("n").as_u64().unwrap() <= 65);
}
