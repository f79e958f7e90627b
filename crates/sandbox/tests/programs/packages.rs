//! What packages may do with the clock and random numbers, and what a large module leaves behind.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use tidewell_model::event::EventId;
use tidewell_model::limits::{SOURCE_BYTES, SOURCE_MAP_BYTES};
use tidewell_model::program::Code;

use crate::support::*;

const PACKAGE: &str = "const loadedAt = Date.now();
    const stamp = () => Date.now(), draw = () => Math.random(), timed = (work) => (stamp(), draw(), work());";

/// Bundles `entry` as `tidewell deploy` does, with `package` as the modules `esm` and `cjs`.
fn bundle(package: &str, entry: &str) -> Arc<Code> {
    let folder = tempfile::tempdir().unwrap();
    let names = "{ loadedAt, stamp, draw, timed }";
    fs::create_dir(folder.path().join("node_modules")).unwrap();
    for (file, text) in [
        ("node_modules/esm.js", format!("{package}\nexport {names};")),
        ("node_modules/cjs.js", format!("{package}\nmodule.exports = {names};")),
        ("entry.js", format!("import * as esm from 'esm';\nimport cjs from 'cjs';\n{entry}")),
    ] {
        fs::write(folder.path().join(file), text).unwrap();
    }
    let mut esbuild = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../node_modules/.bin/esbuild"));
    esbuild.current_dir(&folder).args(["entry.js", "--bundle", "--format=esm", "--sourcemap=inline"]);
    compile(str::from_utf8(&esbuild.output().expect("this test needs `npm ci`").stdout).unwrap())
}

fn using(top: &str, value: &str) -> Arc<Code> {
    bundle(
        PACKAGE,
        &format!(
            "{top};\nconst go = () => {value};\nexport default {{ on: {{ go }}, derive: {{ it: go }} }}"
        ),
    )
}

#[test]
fn a_package_loads_at_a_fixed_time_and_then_gets_the_events() {
    let (mut space, code) =
        (Space::new(), using("", "[esm.loadedAt, cjs.loadedAt, esm.stamp(), cjs.stamp()]"));
    for time in [1, 2] {
        space.event.accepted_at = time;
        assert_eq!(
            space.handle(&code).outcome,
            Ok(json(&format!("[1609718400000,1609718400000,{time},{time}]")))
        );
    }
}

#[test]
fn the_users_top_level_gets_its_events_time_through_a_package_too() {
    for top in ["Date.now()", "esm.stamp()", "cjs.stamp()"] {
        let (mut space, code) = (Space::new(), using(&format!("const at = {top}"), "at"));
        for time in [1, 2] {
            space.event.accepted_at = time;
            assert_eq!(space.handle(&code).outcome, Ok(json(&time.to_string())), "{top}");
        }
    }
}

#[test]
fn what_a_package_draws_as_it_loads_differs_for_each_event() {
    let package = PACKAGE.replace("loadedAt = Date.now()", "loadedAt = Math.random()");
    let code = bundle(&package, "export default { on: { go: () => cjs.loadedAt }, derive: { it: () => 1 } }");
    let mut space = Space::new();
    let first = space.handle(&code).outcome.unwrap();
    space.event.id = EventId::Local { space: name("acme"), seq: 6, leadership: Default::default() };
    assert_ne!(space.handle(&code).outcome.unwrap(), first);
    assert_eq!(space.derive(&code).outcome, Ok(json("1")));
}

#[test]
fn a_derived_value_may_let_a_package_use_the_time_but_not_depend_on_it() {
    let mut space = Space::new();
    let output = space.derive(&using("", "esm.timed(() => (console.log('once'), cjs.timed(() => 7)))"));
    assert_eq!((output.outcome, output.logs.len()), (Ok(json("7")), 1));
    for value in ["esm.stamp()", "cjs.draw()", "esm.stamp() > 18e11", "esm.timed(() => 0 * Date.now())"] {
        let error = space.derive(&using("", value)).outcome.expect_err(value);
        assert!(error.message.contains("only in a handler"), "{value}: {error:?}");
    }
}

#[test]
fn large_modules_take_turns_and_leave_nothing_behind() {
    let source = |n: usize| {
        format!(
            "const rows = Array.from({{ length: {} }}, (_, id) => ({{ id, n: {n} }}));
            export default {{ on: {{ go(ctx, isHeavy) {{
                const seen = [rows.every((row) => row.n === {n}), new Uint8Array(99999).some(Boolean), globalThis.left];
                rows.forEach((row) => (row.n = -1));
                globalThis.left = new Uint8Array(isHeavy ? 9e6 : 99999).fill(1);
                return seen;
            }} }} }}",
            1 + n % 5 * 8000
        )
    };
    let (mut space, codes) = (Space::unhurried(), Vec::from_iter((0..30).map(|n| compile(&source(n)))));
    for turn in 0..200 {
        space.event.payload = json(&(turn % 23 == 0).to_string());
        assert_eq!(space.handle(&codes[turn / 2 * 7 % 30]).outcome, Ok(json("[true,false,null]")), "{turn}");
    }
}

#[test]
fn a_source_and_its_map_each_have_a_limit() {
    let line = |n| {
        format!(
            "function f{n}(a) {{ return [a, {n}, 'a text of a usual length, or so'].map((x) => x + 1) }}\n"
        )
    };
    let mut source =
        String::from_iter((0..30_000).map(line)) + "export default { on: { go: () => f7(1)[1] } }";
    source += &" ".repeat(SOURCE_BYTES - source.len() - 1);
    // `{"version":3,"sources":[],"names":[],"mappings":""}`, and then spaces.
    source += "\n//# sourceMappingURL=data:application/json;base64,";
    source += "eyJ2ZXJzaW9uIjozLCJzb3VyY2VzIjpbXSwibmFtZXMiOltdLCJtYXBwaW5ncyI6IiJ9";
    source += &"ICAg".repeat(SOURCE_MAP_BYTES / 4 - 50);
    assert_eq!(Space::new().handle(&compile(&source)).outcome, Ok(json("8")));
    for longer in [format!(" {source}"), source + &"ICAg".repeat(50)] {
        assert!(SANDBOX.compile(&longer).unwrap_err().message.contains("the limit is"));
    }
}
