//! What packages may do with the clock and random numbers, and what a large module leaves behind.

use std::fs;
use std::path::Path;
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
    esbuild(folder.path())
}

fn esbuild(folder: &Path) -> Arc<Code> {
    let packages = concat!(env!("CARGO_MANIFEST_DIR"), "/../../node_modules");
    let mut esbuild = Command::new(format!("{packages}/.bin/esbuild"));
    esbuild.current_dir(folder).env("NODE_PATH", packages);
    esbuild.args([
        "entry.js",
        "--bundle",
        "--format=esm",
        "--keep-names",
        "--sourcemap=inline",
        "--sources-content=false",
    ]);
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

/// A program whose handler and derived value evaluate their payload, beside real packages.
fn beside_real_packages() -> Arc<Code> {
    let entry = "import * as dates from 'date-fns'; import dayjs from 'dayjs'; import isToday from 'dayjs/plugin/isToday';
        import _ from 'lodash'; import { DateTime, Interval } from 'luxon'; import { nanoid } from 'nanoid';
        import * as uuid from 'uuid'; import * as Y from 'yjs';
        dayjs.extend(isToday);
        // The bundler renames the packages' own variables of these names.
        export const zone = 'America/New_York', obj = 0, normalized = 0, stamp = 0, config = 0, opts = 0;
        const scope = { dates, dayjs, _, DateTime, Interval, nanoid, uuid, Y, zone, day: '2027-01-06' };
        const go = (text) => Function(...Object.keys(scope), `return ${text}`)(...Object.values(scope));
        export default { on: { go: (ctx, text) => go(text) }, derive: { it: (ctx) => go(ctx.get('payload')) } }";
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("entry.js"), entry).unwrap();
    esbuild(folder.path())
}

#[test]
fn a_derived_value_fails_if_a_real_package_could_let_the_time_or_chance_show() {
    let (mut space, code) = (Space::unhurried(), beside_real_packages());
    // 2027-01-06T12:00Z
    space.event.accepted_at = 1_799_236_800_000;
    let mut silent = Vec::new();
    for test in [
        "dates.isToday(day)",
        "dayjs(day).isToday()",
        "DateTime.fromISO(day).hasSame(DateTime.now(), 'day')",
        "Interval.fromISO('2027-01-01/2027-02-01').contains(DateTime.local())",
        "DateTime.fromISO('09:00').year === 2027",
        "DateTime.fromObject({ weekNumber: 2 }).year === 2027",
        "DateTime.fromFormat('6 Jan', 'd LLL').year === 2027",
        // That hour comes twice, and luxon takes the one with the present offset.
        "DateTime.fromISO('2027-11-07T01:30', { zone }).offset === -300",
        "DateTime.local(2027, 11, 7, 1, 30, { zone }).offset === -300",
        "_.inRange(_.now(), 17e11, 18e11)",
        "_.random(1e9) > 0",
        "!_.isError(_.attempt(_.now))",
        "uuid.v4() > '0000'",
        "nanoid() !== 'rare'",
        "new Y.Doc().clientID > 0",
    ] {
        space.event.payload = json(&format!("{test:?}"));
        space.put("payload", &format!("{test:?}"));
        assert_eq!(space.handle(&code).outcome, Ok(json("true")), "{test}");
        match space.derive(&code).outcome {
            Ok(value) => silent.push((test, value)),
            Err(error) => assert!(error.message.contains("only in a handler"), "{test}: {error:?}"),
        }
    }
    assert_eq!(silent, []);
}

#[test]
fn a_derived_value_may_use_real_packages_where_the_time_cannot_show() {
    let (mut space, code) = (Space::unhurried(), beside_real_packages());
    for (text, expected) in [
        ("_.curry((a, b) => a + b)('a')('b')", "ab"),
        ("dayjs(day).format('D MMM')", "6 Jan"),
        ("DateTime.fromISO(day).toISO()", "2027-01-06T00:00:00.000+00:00"),
        ("DateTime.fromISO('2027-W01-3').toISODate()", "2027-01-06"),
        ("DateTime.fromISO('2027-02-30').invalidReason", "unit out of range"),
        ("DateTime.fromFormat('6 Jan 2027', 'd LLL y').toISODate()", "2027-01-06"),
        ("DateTime.utc(2027, 1, 6).toISO()", "2027-01-06T00:00:00.000Z"),
        ("DateTime.local(2027, 7, 6, { zone }).toISO()", "2027-07-06T00:00:00.000-04:00"),
        ("DateTime.fromISO('2027-03-14T02:30', { zone }).toISO()", "2027-03-14T03:30:00.000-04:00"),
        ("DateTime.fromISO('2027-11-07T00:59', { zone }).toISO()", "2027-11-07T00:59:00.000-04:00"),
        ("DateTime.fromISO('2027-11-07T02:00', { zone }).toISO()", "2027-11-07T02:00:00.000-05:00"),
        ("DateTime.fromISO('2027-11-07T01:30-05:00', { zone }).toISO()", "2027-11-07T01:30:00.000-05:00"),
    ] {
        space.put("payload", &format!("{text:?}"));
        assert_eq!(space.derive(&code).outcome, Ok(json(&format!("{expected:?}"))), "{text}");
    }
}

#[test]
fn a_package_gets_the_events_time_as_it_loads_too() {
    let (mut space, code) =
        (Space::new(), using("", "[esm.loadedAt, cjs.loadedAt, esm.stamp(), cjs.stamp()]"));
    for time in [1, 2] {
        space.event.accepted_at = time;
        assert_eq!(space.handle(&code).outcome, Ok(json(&format!("[{time},{time},{time},{time}]"))));
    }
    assert!(space.derive(&code).outcome.unwrap_err().message.contains("only in a handler"));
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
    assert!(space.derive(&code).outcome.unwrap_err().message.contains("only in a handler"));
}

#[test]
fn an_unknown_package_gets_no_time_or_random_number_in_a_derived_value() {
    let (mut space, package) = (Space::new(), PACKAGE.replace("loadedAt = Date.now()", "loadedAt = 0"));
    for value in
        ["esm.stamp()", "cjs.draw()", "esm.stamp() === 18e11", "cjs.draw() < 1e-9", "esm.timed(() => 7)"]
    {
        let code = bundle(&package, &format!("export default {{ derive: {{ it: () => {value} }} }}"));
        let error = space.derive(&code).outcome.expect_err(value);
        assert!(error.stack.as_ref().is_some_and(|it| it.contains("node_modules/")), "{value}: {error:?}");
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
