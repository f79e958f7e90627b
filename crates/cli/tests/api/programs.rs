//! Deploying, changing and removing programs.

use serde_json::{Value, json};

use crate::support::{Space, each, source};

const OLD: &str = "on: { go: (ctx) => ['old', ctx.config] }, derive: { d: () => 1 }";
const NEW: &str = "on: { go: (ctx) => ['new', ctx.config] }";

#[test]
fn fields_that_are_left_out_keep_their_values() {
    let space = Space::new();
    let whole = json!({ "source": source(OLD), "config": { "a": 1 }, "acceptFrom": ["other/q"] });
    let code = space.send("PUT programs/p", whole).is(200)["code"].take();
    space.send("PUT programs/p", json!({ "config": 2 })).is(200);
    let expected = json!({
        "name": "p", "code": code, "config": 2, "acceptFrom": ["other/q"],
        "streams": ["go"], "derived": ["d"], "onChange": [], "source": source(OLD),
        "previous": { "code": code, "config": { "a": 1 } },
    });
    assert_eq!(space.get("programs/p").is(200), expected);
    space.deploy("p", NEW);
    assert_eq!(space.run("go", ""), json!(["new", 2]));
}

#[test]
fn a_code_hash_works_only_in_the_space_that_has_the_source() {
    let space = Space::new();
    let code = space.deploy("first", OLD);
    space.send("PUT programs/p", json!({ "code": code, "config": 5 })).is(200);
    assert_eq!(space.run("go", ""), json!(["old", 5]));
    Space::new().send("PUT programs/p", json!({ "code": code })).fails(404, "not_found");
}

#[test]
fn a_source_that_does_not_compile_is_located_and_changes_nothing() {
    let space = Space::running(OLD);
    let reply = space.send("PUT programs/p", json!({ "source": "// fine\n\nconst a: number = ;" }));
    reply.fails(400, "compile_error");
    let error = &reply.is(400)["error"];
    assert_eq!((&error["line"], &error["column"]), (&json!(3), &json!(19)));
    for text in ["", "export default 1", "import 'node:fs'", "throw new Error('at the top')"] {
        space.send("PUT programs/p", json!({ "source": text })).fails(400, "compile_error");
    }
    assert_eq!(space.run("go", "")[0], "old");
}

#[test]
fn an_upgrade_moves_every_program_of_one_source() {
    let space = Space::new();
    let (old, _, other) = (space.deploy("p", OLD), space.deploy("q", OLD), space.deploy("r", "on: {}"));
    assert_eq!(space.run("go", "")[0], "old");
    let new =
        space.send("POST upgrade", json!({ "from": old, "source": source(NEW) })).is(200)["code"].take();
    assert_eq!(each(&space.get("programs").is(200)["programs"], "code"), json!([new, new, other]));
    assert_eq!(space.run("go", "")[0], "new");
    space.get("docs/@p/d").fails(404, "not_found");
}

#[test]
fn programs_page_and_a_removed_one_is_gone_with_its_derived_values() {
    let space = Space::running(OLD);
    space.deploy("q", OLD);
    assert_eq!(space.get("programs?limit=1").is(200)["next"], "p");
    let last = space.get("programs?after=p").is(200);
    assert_eq!((each(&last["programs"], "name"), &last["next"]), (json!(["q"]), &Value::Null));

    assert_eq!(space.doc("@p/d"), 1);
    space.delete("programs/p").is(200);
    for reply in [space.get("programs/p"), space.get("docs/@p/d"), space.post("go", "")] {
        reply.fails(404, "not_found");
    }
}
