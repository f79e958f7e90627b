//! Indexes.

use serde_json::{Value, json};

use crate::support::{Space, assert_contains, each, source};

const ISSUES: &str = "
    indexes: { by: { prefix: 'issues/', key: (it) => it.hidden ? undefined : [it.who, it.rank], sum: (it) => it.points } },
    on: {
        list: (ctx, [prefix, options]) => ctx.index('by').list(prefix, options),
        totals: (ctx, prefix) => [ctx.index('by').count(prefix), ctx.index('by').sum(prefix)],
        move(ctx, id) {
            const counts = [ctx.index('by').count(['ada'])];
            ctx.set(id, { who: 'ada', rank: 0, points: 5 });
            counts.push(ctx.index('by').count(['ada']), ctx.get('@p/ada'));
            ctx.delete(id);
            return [...counts, ctx.get('@p/ada')];
        },
        other: (ctx) => ctx.index('other').count(),
    },
    derive: { ada: (ctx) => ctx.index('by').sum(['ada']) }";

fn with_issues() -> Space {
    let space = Space::new();
    let issues = json!({
        "issues/1": { "who": "ada", "rank": 10, "points": 1 },
        "issues/2": { "who": "ada", "rank": 9, "points": 2 },
        "issues/3": { "who": "ada", "rank": 9 },
        "issues/4": { "who": "adam", "rank": -1, "points": 8 },
        "issues/5": { "rank": 1, "points": 16 },
        "issues/6": { "who": "ada", "hidden": true, "points": 32 },
        "other": { "who": "ada", "points": 64 },
    });
    space.send("POST commit", json!({ "set": issues })).is(200);
    space.deploy("p", ISSUES);
    space
}

#[test]
fn an_index_lists_counts_and_sums_documents_that_were_there_before_it() {
    let space = with_issues();
    let list = |prefix: Value, options: Value| {
        let ids = each(&space.run("list", json!([prefix, options])), "id").to_string();
        ids.replace(|c: char| !c.is_ascii_digit(), "")
    };
    assert_eq!(list(json!([]), json!({})), "52314");
    assert_eq!(list(json!(["ada"]), json!({ "reverse": true, "limit": 2 })), "13");
    let first = space.run("list", json!([["ada"], { "limit": 1 }]))[0].take();
    assert_eq!(first, json!({ "id": "issues/2", "key": ["ada", 9], "value": space.doc("issues/2") }));
    assert_eq!(list(json!(["ada"]), json!({ "after": first })), "31");
    assert_eq!(list(json!([]), json!({ "after": ["ada", 9] })), "14");
    assert_eq!(list(json!([]), json!({ "after": ["ada"], "reverse": true })), "5");
    let totals =
        [json!([]), json!(["ada"]), json!([null, 1]), json!(["ad"])].map(|key| space.run("totals", key));
    assert_eq!(json!(totals), json!([[5, 27], [3, 3], [1, 16], [0, 0]]));
    assert_eq!(each(&space.get("docs?prefix=@").is(200)["docs"], "id"), json!(["@p/ada"]));
    assert_eq!(space.get("graph").is(200)["nodes"][1]["inputs"], json!([{ "id": "@p/#by" }]));
}

#[test]
fn an_index_follows_clients_a_runs_own_writes_and_new_code() {
    let space = with_issues();
    assert_eq!(space.run("move", "\"issues/4\""), json!([3, 4, 8, 3]));
    for points in [1e17, 0.1, 4.0] {
        space.put("issues/7", json!({ "who": "ada", "points": points }));
        assert_eq!(space.doc("@p/ada").as_f64(), Some(3.0 + points));
    }
    space.deploy("p", &ISSUES.replace("it.points", "1").replace("issues/", ""));
    assert_eq!(space.doc("@p/ada"), 5);
}

#[test]
fn a_document_without_a_valid_key_fails_the_readers_and_no_write() {
    let space = with_issues();
    for (value, why) in [
        (json!(null), "TypeError"),
        (json!({ "who": {} }), "a key must be an array of"),
        (json!({ "who": "x".repeat(600) }), "512 bytes"),
        (json!({ "points": "3" }), "no finite number"),
    ] {
        space.put("issues/bad", value);
        let message = space.get("docs/@p/ada").fails(422, "derived_error");
        assert_contains(&message, r#"the index "by" failed on the document "issues/bad""#);
        assert_contains(message, why);
    }
    space.delete("docs/issues/bad").is(200);
    assert_eq!(space.doc("@p/ada"), 3);
}

#[test]
fn a_wrong_definition_is_refused_at_the_deploy() {
    let space = Space::new();
    for (index, why) in [
        ("{ prefix: 'a/' }", "a function \\\"key\\\""),
        ("{ prefix: '@p/', key: () => [] }", "covers documents"),
        ("{ prefix: 'a/', key: () => [], sums: () => 1 }", "sums"),
    ] {
        let body = json!({ "source": source(&format!("indexes: {{ by: {index} }}")) });
        assert_contains(space.send("PUT programs/p", body).is(400), why);
    }
}

#[test]
fn each_document_is_indexed_by_a_fresh_module() {
    let space = Space::new();
    let set = serde_json::Map::from_iter((0..100).map(|n| (format!("d/{n}"), json!(n))));
    space.send("POST commit", json!({ "set": set })).is(200);
    let program = "let seen = 0; export default {
        indexes: { by: { prefix: 'd/', key: () => [seen++], sum: () => seen } },
        on: { totals: (ctx) => [ctx.index('by').count([0]), ctx.index('by').sum()] },
    }";
    space.send("PUT programs/p", json!({ "source": program })).is(200);
    assert_eq!(space.run("totals", "null"), json!([100, 100]));
}
