//! Pins the stored bytes. Rows embed the model's types, so a change there changes the format.

use std::collections::BTreeSet;
use std::fmt::Write as _;

use tidewell_model::CodeHash;
use tidewell_model::EventErrorCode::{self, *};
use tidewell_model::bounds::{Bounds, BoundsChange, Can, CpuMs, Deployer};
use tidewell_model::event::{LogLevel, LogLine};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::Letter;
use tidewell_model::request::{Commit, Expect, InjectedFault, LoadFault, Request};
use tidewell_model::wave::{DerivedUpdate, GraphNode, IdRange, Input};

use crate::shorthand::*;
use crate::world::*;
use crate::{http, keys};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/shard/format-4.txt");
const ERROR_CODES: [EventErrorCode; 9] = [
    HandlerThrew,
    Rejected,
    LoadFailed,
    LimitExceeded,
    InvalidValue,
    NoHandler,
    Undeliverable,
    Forbidden,
    Paused,
];

fn write_outcomes_and_effects(world: &mut World) {
    let asking = |program| Letter { reply_to: reply_to(), ..letter(program, "1") };
    for code in ERROR_CODES {
        world.post("a");
        world.handle_next("a", failed(code), vec![]);
    }
    world.emit("a", vec![http::request(), send("a", asking("p")), send("a", asking("gone"))]);
    world.emit("a", vec![http::request_without_reply(), send("a", letter("gone", "1"))]);
    world.pass(10);
    world.drain("a", "a");
    world.drain("a", "a");
    http::set_secret(world);
    let later = [send_later("1", 9_000, Some("key")), send_later("2", 9_000, None), send_later("3", 1, None)];
    world.install("b");
    let effects = [send("b", asking("gone")), send("b", asking("p")), http::request()];
    world.emit("a", effects.into_iter().chain(later).collect());
    let rows = world.outbox("a", "b");
    world.deliver("a", "b", &rows);
    let seq = world.pending("b").pop().unwrap().seq;
    world.commit_wave("b", |wave| wave.handled.push(handled(seq, vec![])));
}

fn write_values_and_logs(world: &mut World) {
    let inputs = vec![Input::Doc(id("x")), Input::Range(Box::new(IdRange::under("t/")))];
    let levels = [LogLevel::Debug, LogLevel::Info, LogLevel::Warn, LogLevel::Error];
    world.commit_wave("a", |wave| {
        let node = Some(GraphNode { inputs, stale: true });
        wave.derived.push(DerivedUpdate::Set {
            is_initial: false,
            id: id("@p/d"),
            value: Some(failed(HandlerThrew)),
            node,
            hops: Hops::NONE,
        });
        wave.derived_logs.push((id("@p/d"), levels.map(|level| LogLine { level, text: "hi".into() }).into()));
        wave.derived.push(DerivedUpdate::Row { id: id("@#p/#i/dx"), value: Some(json("[[1],2]")) });
        wave.stale_count = 1;
    });
    let keyed = |key: &str| {
        let expect = vec![(id("x"), Expect::Version(0))];
        Request::Commit(Commit { expect, key: Some(key.into()), ..commit(&[("x", Some("1")), ("y", None)]) })
    };
    world.ok("a", keyed("won"));
    world.call("a", keyed("lost")).unwrap_err();
    world.ok("a", post("1", Some("posted"), 0));
    world.ok("a", deploy("q", code("source", &["d"], &["x"])));
    for (prefix, mode) in [("1", LoadFault::Delay(1)), ("2", LoadFault::Flaky(2)), ("3", LoadFault::Fail)] {
        world.ok("a", Request::InjectFault(InjectedFault::Load { prefix: prefix.into(), mode }));
    }
}

fn write_keys(world: &mut World) {
    world.ok("a", keys::secret("hunter2"));
    keys::delete(world, "z", "key");
}

/// In a space of its own, since it takes no more writes.
fn follow_a_value_behind_an_import(world: &mut World) {
    world.ok("j", deploy("p", code("first", &["d"], &["x"])));
    world.ok("j", Request::Commit(Commit { skips_triggers: true, ..commit(&[("doc", Some("1"))]) }));
    world.ok("j", deploy("p", code("second", &["d"], &["@p/"])));
}

fn list_a_gap(world: &mut World) {
    world.ok("g", deploy("p", code("second", &["d"], &["@p/"])));
    world.commit_wave("g", |wave| wave.derived.push(derived("@p/d", "0")));
    world.commit_wave("g", |wave| {
        wave.derived.extend(["@p/d", "@p/e"].map(|value| DerivedUpdate::Stuck { id: id(value) }));
        (wave.stale_count, wave.followed_are_current) = (2, true);
    });
    world.ok("g", crate::alternation::change(true));
    world.commit_wave("g", |wave| (wave.derived, wave.stale_count) = (vec![derived("@p/d", "1")], 1));
}

fn confine(world: &mut World) {
    let can = Can::parse(&[
        "read:r",
        "write:w",
        "send:a/p/add",
        "secret:s",
        "request:a.test:1",
        "schedule",
        "hooks",
    ])
    .ok();
    let mut request = deploy("p", code("confined", &[], &[]));
    let Request::Deploy { bounds, .. } = &mut request else { panic!() };
    *bounds =
        BoundsChange::to(Bounds { can, cpu_ms: CpuMs::new(50.0).ok(), is_paused: true }, Deployer::Admin);
    world.ok("c", request);
}

#[test]
fn the_stored_format_has_not_changed() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &["x"])));
    write_outcomes_and_effects(world);
    write_values_and_logs(world);
    let failed = world.failures("a").remove(0).id;
    world.ok("a", Request::RetryFailure(failed));
    write_keys(world);
    world.ok("a", deploy("r", code("old", &[], &[])));
    world.ok("a", Request::Upgrade { from: CodeHash::of("old"), to: code("source", &["d"], &["x"]) });
    follow_a_value_behind_an_import(world);
    list_a_gap(world);
    confine(world);
    world.ok("t", deploy("p", crate::schedules::ticking("* * * * * *")));
    crate::hooks::install(world, "h");
    crate::hooks::deliver(world, "h", "id");
    crate::usage::fold_once(world, "c");
    // Starts the request that has a secret.
    world.pass(10);
    crate::triggers::defer_a_change(world, "d");

    let rows = &world.disk.tables.0;
    let families: BTreeSet<_> = rows.keys().map(|(table, key)| (table, key.get(10))).collect();
    assert_eq!(families.len(), 52, "the header's rows and every family of rows");
    let mut dump = String::new();
    for ((table, key), row) in rows {
        writeln!(dump, "{table:?} {} {}", key.escape_ascii(), row.escape_ascii()).unwrap();
    }
    if std::env::var_os("TIDEWELL_RECORD_FORMAT").is_some() {
        std::fs::write(GOLDEN, &dump).unwrap();
    }
    let golden = std::fs::read_to_string(GOLDEN).unwrap();
    let first_difference = dump.lines().zip(golden.lines()).find(|(now, then)| now != then);
    assert!(dump == golden, "see docs/storage-format.md before changing the format: {first_difference:#?}");
}

/// It reads the sources, since a list of families could lack the new one.
#[test]
fn no_two_families_of_a_table_share_a_tag() {
    let mut seen = std::collections::BTreeSet::new();
    let folders = ["", "/old"].map(|inner| format!("{}/src/format{inner}", env!("CARGO_MANIFEST_DIR")));
    let paths = folders.iter().flat_map(|it| std::fs::read_dir(it).unwrap()).map(|it| it.unwrap().path());
    for path in paths.filter(|path| !path.ends_with("old")) {
        let source = std::fs::read_to_string(path).unwrap();
        let source = source.replace(char::is_whitespace, "").replace("Table::", "");
        for rest in ["=Family::new(", "=Aging::new("].into_iter().flat_map(|it| source.split(it).skip(1)) {
            let place = rest.split_once(",\"").unwrap().0;
            assert!(seen.insert(place.to_owned()), "two families have {place}");
        }
    }
    assert!(["Data,b'd'", "Data,b'U'", "0,b'k'"].iter().all(|place| seen.contains(*place)), "{seen:?}");
}
