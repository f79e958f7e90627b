//! Indexes.

use serde_json::{Value, json};

use crate::support::{Space, assert_contains, each, eventually, source};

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

/// The digits of the listed ids.
fn listed(space: &Space, prefix: Value, options: Value) -> String {
    let ids = each(&space.run("list", json!([prefix, options])), "id").to_string();
    ids.replace(|c: char| !c.is_ascii_digit(), "")
}

fn with_keys(documents: Value) -> Space {
    let space = Space::new();
    space.send("POST commit", json!({ "set": documents })).is(200);
    space.deploy(
        "p",
        &ISSUES.replace(
            "key: (it) => it.hidden ? undefined : [it.who, it.rank]",
            "keys: (it) => it.who ? new Set([it.who]) : it.keys",
        ),
    );
    space
}

#[test]
fn an_index_lists_counts_and_sums_documents_that_were_there_before_it() {
    let space = with_issues();
    let list = |prefix, options| listed(&space, prefix, options);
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
        ("{ prefix: 'a/', key: () => [], keys: () => [] }", "either"),
        ("{ prefix: 'a/', key: () => [], version: {} }", "a number or a string"),
        ("{ prefix: 'a/', key: () => [], version: 'v'.repeat(9999) }", "version has at most"),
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

#[test]
fn pages_that_end_where_the_next_starts_leave_no_gap_after_an_insert() {
    let space = with_issues();
    let list = |options| listed(&space, json!([]), options);
    let end = json!({ "id": "issues/2", "key": ["ada", 9] });
    space.put("issues/0", json!({ "who": "ada", "rank": 9 }));
    space.put("issues/27", json!({ "who": "ada", "rank": 9 }));
    space.put("issues/19", json!({ "who": "ada", "rank": 9 }));
    let pages =
        |reverse: bool| ["through", "after"].map(|side| list(json!({ side: end, "reverse": reverse })));
    assert_eq!([pages(false), pages(true)], [["50192", "27314"], ["413272", "1905"]]);
    space.delete("docs/issues/2").is(200);
    assert_eq!([pages(false), pages(true)], [["5019", "27314"], ["41327", "1905"]]);
    assert_eq!(list(json!({ "after": end, "through": ["ada"] })), "2731");
    assert_eq!(list(json!({ "through": ["ada", 10], "reverse": true })), "41");
    assert_eq!(list(json!({ "after": end, "through": [null] })), "");
    assert_eq!(list(json!({ "through": null, "startsWith": null, "limit": 2 })), "50");
}

#[test]
fn a_document_is_found_under_each_of_its_keys_and_by_their_starts() {
    let space = with_keys(json!({
        "issues/1": { "keys": ["ada", "adé", ["ada"], "ada", ["bob", "x"], ["bob", "x"]], "points": 1 },
        "issues/2": { "keys": ["ad\0", "ae", 7, ["bob", "xy"], ["bob", "y"]], "points": 10 },
        "issues/3": { "keys": [] },
        "issues/4": {},
    }));
    let search = |prefix, start: &str| listed(&space, prefix, json!({ "startsWith": start }));
    let found = ["ad", "ada", "ad\0", "adam", ""].map(|start| search(json!([]), start));
    assert_eq!(found, ["211", "1", "2", "", "2112122"]);
    assert_eq!(search(json!(["bob"]), "x"), "12");
    assert_eq!(
        listed(&space, json!([]), json!({ "startsWith": "ad", "after": ["adé"], "reverse": true })),
        "12"
    );
    let totals = || json!([json!([]), json!(["ada"]), json!(["bob"])].map(|key| space.run("totals", key)));
    assert_eq!(totals(), json!([[8, 53], [1, 1], [3, 21]]));
    space.put("issues/2", json!({ "keys": ["ada", ["bob", "y"]], "points": 2 }));
    assert_eq!(totals(), json!([[5, 7], [2, 3], [2, 3]]));
    assert_eq!(space.run("move", "\"issues/1\""), json!([2, 2, 7, 2]));
    assert_eq!(search(json!([]), ""), "22");

    for (keys, why) in [
        (json!("ada"), "an array or a set"),
        (json!([{}]), "a key must be an array of"),
        (json!(Vec::from_iter(0..257)), "at most 256 keys"),
    ] {
        space.put("issues/bad", json!({ "keys": keys }));
        assert_contains(space.get("docs/@p/ada").fails(422, "derived_error"), why);
    }
    space.put("issues/bad", json!({ "keys": Vec::from_iter((0..999).map(|n| [n % 256])) }));
    assert_eq!(totals()[0], json!([258, 4]));
}

#[test]
fn changed_functions_reach_the_old_documents_only_with_a_new_version() {
    let space = with_issues();
    let deploy = |version: &str, term| {
        space.deploy(
            "p",
            &ISSUES
                .replace("prefix: '", &format!("version: {version}, prefix: '"))
                .replace("it.points", term),
        );
        space.doc("@p/ada")
    };
    assert_eq!([deploy("1", "it.points"), deploy("1", "100")], [3, 3]);
    space.put("issues/1", json!({ "who": "ada" }));
    assert_eq!([space.doc("@p/ada"), deploy("'b'", "100")], [102, 300]);
    let shown = space.get("programs/p").is(200)["indexes"].take();
    assert_eq!(shown, json!([{ "name": "by", "prefix": "issues/", "version": "b" }]));
}

#[test]
fn a_space_is_failing_until_each_document_that_breaks_an_index_is_mended() {
    let space = Space::new();
    let fails = |count: Value, broken: Value| {
        eventually("the figures", || {
            let listed = space.get(&format!("/v1/spaces?prefix={}&failing=true", space.name)).is(200);
            let own = listed["spaces"].as_array()?.iter().filter(|it| it["name"] == space.name.as_str());
            let failures = Value::from_iter(own.map(|it| it["failures"].clone()));
            let mut found = space.send("GET", "").is(200)["brokenIndexes"].take();
            for index in found.as_array_mut()? {
                let error = index.as_object_mut()?.remove("error")?;
                assert!(error.as_str().unwrap().contains("'name'"), "{error}");
            }
            (failures == count && found == broken).then_some(())
        })
    };
    let on = |index: &str, document: &str| json!({ "program": "p", "index": index, "document": document });
    let index = "{ prefix: 'd/', key: (it) => [it.who.name] }";
    space.put("d/1", json!({}));
    space.deploy("p", &format!("indexes: {{ by: {index}, 'by-2': {index} }}"));
    fails(json!([2]), json!([on("by-2", "d/1"), on("by", "d/1")]));
    space.put("d/2", json!({}));
    // Another message for the same document.
    space.put("d/1", json!({ "who": null }));
    fails(json!([4]), json!([on("by-2", "d/1"), on("by", "d/1")]));
    space.deploy("p", &format!("indexes: {{ by: {index} }}"));
    space.put("d/1", json!({ "who": { "name": "ada" } }));
    fails(json!([1]), json!([on("by", "d/2")]));
    space.delete("docs/d/2").is(200);
    fails(json!([]), json!([]));
}

#[test]
fn a_key_that_never_ends_is_stopped_in_a_build_and_its_document_is_named() {
    let space = Space::new();
    let docs = serde_json::Map::from_iter((0..20).map(|n| (format!("d/{n}"), json!(n))));
    space.send("POST commit", json!({ "set": docs })).is(200);
    let parts = "indexes: { by: { prefix: 'd/', key(n) { while (n === 13); return [n]; } } }";
    space.send("PUT programs/p", json!({ "source": source(parts), "limits": { "cpuMs": 200 } })).is(200);
    let broken = eventually("the build", || space.send("GET", "").is(200)["brokenIndexes"].get(0).cloned());
    assert_eq!(broken["document"], "d/13");
}

#[test]
fn a_nul_takes_one_byte_of_a_key() {
    let (space, who) = (Space::new(), "\0".repeat(300));
    space.put("issues/1", json!({ "who": who, "points": 1 }));
    space.deploy("p", ISSUES);
    assert_eq!(space.run("totals", json!([who])), json!([1, 1]));
    space.put("issues/2", json!({ "who": who, "points": 2 }));
    space.delete("docs/issues/1").is(200);
    assert_eq!(listed(&space, json!([who]), json!({})), "2");
}
