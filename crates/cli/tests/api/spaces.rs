//! The list of spaces.

use serde_json::{Value, json};

use crate::shell::Shell;
use crate::support::{COUNTER, Space, assert_contains, each, eventually};

#[test]
fn spaces_are_listed_in_pages_with_their_size_load_and_failures() {
    let shell = Shell::alone();
    let named = |name: &str| Space::on(shell.space.cluster.clone(), &format!("listed-{name}"));
    let list = |query: &str| shell.space.get(&format!("/v1/spaces?prefix=listed-&{query}")).is(200);
    let line =
        |name: &str| shell.space.get(&format!("/v1/spaces?prefix=listed-{name}")).is(200)["spaces"][0].take();
    let names = ["a", "b", "busy", "derived", "e", "failed", "large"];
    names.iter().for_each(|name| _ = named(name).put("doc", 1));
    named("only-read").get("docs/doc").fails(404, "not_found");

    let (mut seen, mut after) = (Vec::new(), json!(""));
    while let Value::String(cursor) = after {
        let mut page = list(&format!("limit=3&after={cursor}"));
        seen.extend(each(&page["spaces"], "name").as_array().unwrap().clone());
        after = page["next"].take();
    }
    assert_eq!(seen, names.map(|name| format!("listed-{name}")));

    named("failed").deploy("p", "on: { go() { throw new Error('no'); } }");
    named("failed").post("go", "null");
    named("derived")
        .deploy("p", "derive: { d(ctx) { if (ctx.get('doc') === 1) throw new Error('no'); return 0; } }");
    eventually("both to fail", || {
        (each(&list("failing=true")["spaces"], "failures") == json!([1, 1])).then_some(())
    });
    named("busy").deploy("p", COUNTER);
    eventually("failing spaces, and then the busy one, to come first", || {
        named("busy").run("add", 1);
        let first = list("order=attention&limit=3")["spaces"].take();
        let is_busy = first[2]["name"] == "listed-busy" && first[2]["eventsPerSecond"].as_f64()? > 0.0;
        (is_busy && each(&first, "failures") == json!([1, 1, 0])).then_some(())
    });

    // Overwritten bytes do not count.
    (0..40).for_each(|n| _ = named("large").put(&format!("big/{}", n % 20), json!("x".repeat(200_000))));
    eventually("the count", || {
        (4_000_000..4_100_000).contains(&line("large")["bytes"].as_u64()?).then_some(())
    });
    assert!((1..1_000).contains(&line("a")["bytes"].as_u64().unwrap()));
    assert_contains(shell.prints("spaces --prefix listed- --failing"), "listed-derived");
    assert_eq!(shell.json("spaces --prefix listed-f")["failures"], 1);

    named("derived").put("doc", 2);
    let failure = named("failed").wait_for_failures(1)[0]["id"].as_str().unwrap().to_owned();
    named("failed").delete(&format!("failures/{failure}")).is(200);
    eventually("none to fail", || (list("failing=true")["spaces"] == json!([])).then_some(()));

    named("a").as_user("ada", "read,operate").get("/v1/spaces").fails(403, "forbidden");
    for query in ["failing=yes", "order=size", "order=attention&after=a", "limit=0", "sort=name"] {
        shell.space.get(&format!("/v1/spaces?{query}")).fails(400, "bad_request");
    }
}
