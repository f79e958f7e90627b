//! Going back to a program's previous source and config.

use serde_json::{Value, json};

use crate::support::{Reply, Space, assert_contains, source, stderr, stdout};

fn version(number: u32) -> String {
    source(&format!("on: {{ go: (ctx) => [{number}, ctx.config] }}"))
}

fn deploy(space: &Space, body: Value) -> Value {
    space.send("PUT programs/p", body).is(200)["code"].take()
}

fn go_back(space: &Space) -> Reply {
    space.send("PUT programs/p", json!({ "code": "previous" }))
}

#[test]
fn previous_undoes_the_last_change_of_source_or_config() {
    let space = Space::new();
    go_back(&space).fails(404, "not_found");
    let first = deploy(&space, json!({ "source": version(1), "config": "a" }));
    assert_contains(go_back(&space).fails(404, "not_found"), "no previous");
    for _ in 0..2 {
        deploy(&space, json!({ "source": version(2), "config": "b" }));
    }
    deploy(&space, json!({ "limits": { "cpuMs": 900 } }));
    assert_eq!(space.get("programs/p").is(200)["previous"], json!({ "code": first, "config": "a" }));
    for _ in 0..2 {
        space.send_with("PUT programs/p", &[("idempotency-key", "k")], r#"{"code":"previous"}"#).is(200);
        assert_eq!(space.run("go", ""), json!([1, "a"]));
    }
    assert_eq!(space.get("programs/p").is(200)["limits"]["cpuMs"], 900);
    let second = go_back(&space).is(200)["code"].take();
    assert_eq!(space.run("go", ""), json!([2, "b"]));

    deploy(&space, json!({ "config": "c" }));
    space.send("POST upgrade", json!({ "from": second, "source": version(3) })).is(200);
    go_back(&space).is(200);
    assert_eq!(space.run("go", ""), json!([2, "c"]));

    space.delete("programs/p").is(200);
    deploy(&space, json!({ "source": version(4) }));
    go_back(&space).fails(404, "not_found");
}

#[test]
fn a_customer_goes_back_only_within_confinement() {
    let space = Space::new();
    let customer = space.as_user("eve", "deploy:p");
    deploy(&space, json!({ "source": source("onChange: { 'private/'() {} }"), "config": "the owner's" }));
    deploy(&space, json!({ "source": version(1), "config": 1, "can": [] }));
    assert_contains(go_back(&customer).fails(403, "forbidden"), "before the program had `can`");
    assert_contains(go_back(&space).fails(403, "forbidden"), "private/");
    deploy(&customer, json!({ "source": version(2), "config": 2 }));
    go_back(&customer).is(200);
    assert_eq!(space.run("go", ""), json!([1, 1]));
}

#[test]
fn a_prefix_does_not_widen_a_space_that_was_typed() {
    let space = Space::new();
    let [_, bad] = [1, 2].map(|number| deploy(&space, json!({ "source": version(number) })));
    for command in [&["rollback", "--from", bad.as_str().unwrap()][..], &["usage"]] {
        let output =
            space.command(command).args(["--space", "other", "--prefix", &space.name]).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("not both"));
    }
    assert_eq!(space.run("go", "")[0], 2);
}

#[test]
fn the_command_takes_a_canary_back_in_many_spaces_and_can_be_repeated() {
    let base = Space::new();
    let prefix = format!("{}-", base.name);
    let [born_bad, spared, canary] =
        ["a", "b", "c"].map(|it| Space::on(base.cluster.clone(), &format!("{prefix}{it}")));
    for space in [&spared, &canary] {
        (0..2).for_each(|number| _ = deploy(space, json!({ "source": version(number) })));
    }
    let [bad, _] = [&born_bad, &canary].map(|space| deploy(space, json!({ "source": version(2) })));
    let arguments = ["rollback", "--prefix", &prefix, "--from", &bad.as_str().unwrap()[..12]];
    assert_contains(stderr(&base.command(&arguments).output().unwrap()), "1 went back, and 1 could not");
    born_bad.delete("programs/p").is(200);
    assert_eq!(stdout(&base.command(&arguments).output().unwrap()), "");
    assert_eq!([&spared, &canary].map(|space| space.run("go", "")[0].take()), [1, 1]);
    assert_contains(stdout(&spared.command(&["rollback", "p", "p"]).output().unwrap()), "Rolled");
    assert_eq!(spared.run("go", "")[0], 0);
}

#[test]
fn the_command_says_so_if_only_the_config_has_gone_back() {
    let space = Space::new();
    (1..=2).for_each(|number| _ = deploy(&space, json!({ "source": version(number), "config": "a" })));
    deploy(&space, json!({ "config": "b" }));
    let said = stdout(&space.command(&["rollback", "p"]).output().unwrap());
    assert!(said.contains("only the config") && said.contains("still runs"), "{said}");
    assert_eq!(space.run("go", ""), json!([2, "a"]));
}

#[test]
fn a_customer_gets_no_config_back_that_the_owner_has_taken_away() {
    let space = Space::new();
    deploy(&space, json!({ "source": version(1), "config": "the owner's" }));
    deploy(&space, json!({ "can": [] }));
    deploy(&space, json!({ "config": 1 }));
    go_back(&space.as_user("eve", "deploy:p")).fails(403, "forbidden");
    assert_eq!(space.run("go", ""), json!([1, 1]));
}
