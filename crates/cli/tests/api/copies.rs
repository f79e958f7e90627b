//! Copying a space, and deploying one project to many.

use serde_json::{Value, json};

use crate::shell::Shell;
use crate::support::{Space, assert_contains, each, source, stderr, stdout};

const TOTAL: &str = "onChange: { 'sales/': (ctx, { before, after }) =>
    ctx.set('total', (ctx.get('total') ?? 0) + (after ?? 0) - (before ?? 0)) }";

fn sales(numbers: std::ops::Range<u32>, value: &str) -> String {
    numbers.map(|number| format!("{{\"id\":\"sales/{number}\",\"value\":{value}}}\n")).collect()
}

fn settled(space: &Space, id: &str) -> Value {
    space.wait_until_drained();
    space.doc(id)
}

#[test]
fn new_documents_in_a_copy_follow_the_old_ones_and_replace_none() {
    let programs = [
        (include_str!("../../template/programs/tasks.ts"), "add", "title"),
        (include_str!("../../../../examples/inbox.ts"), "notify", "text"),
    ];
    for (text, stream, field) in programs {
        let [original, copy] = [(); 2].map(|()| Shell::new());
        let add = |shell: &Shell, words: [&str; 3]| {
            shell.space.send("PUT programs/p", json!({ "source": text, "config": { "maxOpen": 9 } })).is(200);
            for word in words {
                shell.space.run(stream, json!({ field: word }));
            }
        };
        add(&original, ["a", "b", "c"]);
        copy.write("all.jsonl", original.prints("export"));
        copy.prints("import all.jsonl");
        add(&copy, ["d", "e", "f"]);
        let values = each(&copy.space.get("docs").is(200)["docs"], "value");
        assert_eq!(each(&values, field), json!(["a", "b", "c", "d", "e", "f"]));
    }
}

#[test]
fn an_import_that_would_fire_a_trigger_must_say_whether_to() {
    let [original, copy] = [(); 2].map(|()| Shell::alone());
    original.space.deploy("p", TOTAL);
    copy.space.deploy("p", TOTAL);
    original.write("new.jsonl", sales(0..5, "100"));
    original.prints("import new.jsonl --triggers run");
    assert_eq!(settled(&original.space, "total"), 500);

    let others: String =
        (0..3_000).map(|number| format!("{{\"id\":\"a/{number}\",\"value\":1}}\n")).collect();
    copy.write("all.jsonl", others.clone() + &original.prints("export"));
    assert_contains(stderr(&copy.run("import all.jsonl")), "line 3001: writing \"sales/0\"");
    assert_eq!(copy.prints("list"), "");
    copy.prints("import all.jsonl --triggers skip");
    assert_eq!(settled(&copy.space, "total"), 500);

    copy.write("others.jsonl", others.replace(":1}", ":2}"));
    copy.prints("import others.jsonl");
    copy.prints("import all.jsonl");
    copy.space.put("sales/9", 1);
    assert_eq!(settled(&copy.space, "total"), 501);
}

#[test]
fn skipping_covers_the_triggers_of_derived_values_until_another_write() {
    let shell = Shell::alone();
    let sum = "derive: { sum: (ctx) => ctx.list('sales/').reduce((sum, it) => sum + it.value, 0) }";
    shell.space.deploy("p", &format!("{sum}, {}", TOTAL.replace("sales/", "@p/sum")));
    shell.write("all.jsonl", sales(0..5_000, "1") + r#"{"id":"total","value":5000}"#);
    assert_contains(stderr(&shell.run("import all.jsonl")), "--triggers skip");
    shell.prints("import all.jsonl --triggers skip");
    assert_eq!(shell.space.doc("@p/sum"), 5_000);
    shell.space.put("sales/more", 7);
    assert_eq!(shell.space.doc("@p/sum"), 5_007);
    assert_eq!(settled(&shell.space, "total"), 5_007);
}

#[test]
fn only_a_deployer_may_skip_triggers_but_any_writer_may_import() {
    let shell = Shell::new();
    shell.space.deploy("p", TOTAL);
    shell.write("sales.jsonl", sales(0..2, "1"));
    shell.write("other.jsonl", r#"{"id":"a","value":1}"#);
    let token = shell.space.token(&["--space", &shell.space.name, "--user", "ada", "--can", "write"]);
    let import = |words: &str| shell.run(&format!("import {words} --token {token}"));
    stdout(&import("other.jsonl"));
    assert_contains(stderr(&import("sales.jsonl")), "--triggers run");
    assert_contains(stderr(&import("sales.jsonl --triggers skip")), "forbidden");
    stdout(&import("sales.jsonl --triggers run"));
    assert_eq!(settled(&shell.space, "total"), 2);
}

#[test]
fn an_import_sizes_its_commits_to_what_their_triggers_allow() {
    let shell = Shell::alone();
    // A small file that replaces large documents: each event holds the value before.
    let large = format!("\"{}\"", "x".repeat(500_000));
    (0..20).for_each(|number| _ = shell.space.put(&format!("sales/{number}"), &large));
    for program in ["p", "q", "r", "s"] {
        shell
            .space
            .deploy(program, "onChange: { 'sales/': (ctx) => ctx.set('runs', (ctx.get('runs') ?? 0) + 1) }");
    }
    shell.write("small.jsonl", sales(0..20, "1"));
    shell.prints("import small.jsonl --triggers run");
    assert_eq!(settled(&shell.space, "runs"), 80);
}

#[test]
fn a_space_that_does_not_exist_cannot_be_exported_but_an_empty_one_can() {
    let shell = Shell::new();
    for line in ["export", "export --no-snapshot"] {
        assert_contains(stderr(&shell.run(line)), "there is no space");
    }
    shell.space.put("a", 1);
    shell.prints("delete a");
    assert_eq!(shell.prints("export"), "");
    let name = &shell.space.name;
    let reader = shell.space.token(&["--space", name, "--user", "ada", "--can", "read"]);
    assert_eq!(shell.prints(&format!("export --token {reader}")), "");

    Space::on(shell.space.cluster.clone(), &format!("{name}-b")).put("a", 1);
    shell.prints(&format!("spaces delete {name} --yes"));
    let reader = shell.space.token(&["--space", name, "--user", "ada", "--can", "read:a"]);
    for line in ["export", "export --no-snapshot", &format!("export --prefix a --token {reader}")] {
        assert_contains(stderr(&shell.run(line)), "there is no space");
    }
    shell.space.present_tenant().put("a", 2);
    assert_eq!(shell.prints("export --prefix b"), "");
}

#[test]
fn a_projects_deploy_keeps_what_a_space_has_set_and_updates_the_rest() {
    let shell = Shell::new();
    shell.write("p.ts", source("on: {}"));
    let deploy = |fields: &str, line| {
        let programs = format!(r#"{{ "p": {{ "source": "p.ts" {fields} }} }}"#);
        shell.write("tidewell.json", format!(r#"{{ "space": "unused", "programs": {programs} }}"#));
        let output = shell.run(line);
        stdout(&output);
        let program = shell.space.get("programs/p").is(200);
        let notices = String::from_utf8(output.stderr).unwrap().matches("keeps its own").count();
        json!([program["config"], program["acceptFrom"], notices])
    };
    let [first, second] = [1, 2].map(|n| format!(r#", "config": {{ "max": {n} }}, "acceptFrom": ["s{n}"]"#));
    assert_eq!(deploy(&first, "deploy"), json!([{ "max": 1 }, ["s1"], 0]));
    assert_eq!(deploy(&second, "deploy"), json!([{ "max": 2 }, ["s2"], 0]));

    shell.prints("deploy p.ts --config 7");
    assert_eq!(deploy(&second, "deploy")[0], 7);
    assert_eq!(deploy(&first, "deploy"), json!([7, ["s1"], 1]));
    assert_eq!(deploy("", "deploy"), json!([7, [], 1]));
    shell.space.send("PUT programs/p", json!({ "acceptFrom": ["own"] })).is(200);
    assert_eq!(deploy(&first, "deploy"), json!([7, ["own"], 2]));

    assert_eq!(deploy(&first, "deploy --reset"), json!([{ "max": 1 }, ["s1"], 0]));
    assert_eq!(deploy("", "deploy"), json!([{}, [], 0]));

    shell.prints("programs remove p");
    shell.prints("deploy p.ts --config 8");
    assert_eq!(deploy(&first, "deploy"), json!([8, ["s1"], 1]));
}
