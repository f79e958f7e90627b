//! What only a later release understands.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_model::ErrorCode;
use tidewell_model::backup::RestoreStep;
use tidewell_model::request::{Refusal, Request};
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::version::Versions;
use tidewell_store::{CannotLead, Config, Shard};

use crate::shorthand::*;
use crate::world::*;

const LATER: u8 = Versions::OF_THIS_RELEASE.newest + 1;

fn in_later_format(row: &[u8]) -> Bytes {
    [&[LATER], &row[1..]].concat().into()
}

/// Gives all rows of a family the later format.
fn advance(world: &mut World, table: Table, tag: char) -> BTreeMap<(Table, Bytes), Bytes> {
    let later = |key| (in_later_format(&world.disk.tables.0[&key]), key);
    let rows =
        BTreeMap::from_iter(world.keys(table, "a", tag).into_iter().map(later).map(|(row, key)| (key, row)));
    assert!(!rows.is_empty(), "{table:?} {tag}");
    world.disk.tables.0.extend(rows.clone());
    world.reopen();
    rows
}

fn busy_space() -> World {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    world.put("a", "x", "1");
    world.emit("a", vec![send_later("1", 100, None), send("b", letter("p", "1"))]);
    world.post("a");
    world
}

#[test]
fn a_request_that_needs_a_later_row_is_refused_and_does_not_replace_it() {
    let requests = [
        ('d', read(&["x"])),
        ('p', post("1", None, 0)),
        ('p', deploy("p", code("other", &[], &[]))),
        ('p', Request::RemoveProgram(name("p"))),
    ];
    for (tag, request) in requests {
        let world = &mut busy_space();
        let rows = advance(world, Table::Data, tag);
        let answer = world.call("a", request);
        assert!(
            matches!(&answer, Err(Refusal::Error(error)) if error.message.contains("later release")),
            "{answer:?}"
        );
        assert_eq!(code_of(answer), ErrorCode::Unavailable);
        assert!(rows.iter().all(|(key, row)| world.disk.tables.0.get(key) == Some(row)));
        assert_eq!(world.read_errors, 0, "the disk is not at fault");
    }
}

#[test]
fn a_later_timer_is_not_given_up_as_a_malformed_one_is() {
    let world = &mut busy_space();
    let rows = advance(world, Table::Queues, 't');
    world.pass(1_000);
    assert!(rows.iter().all(|(key, row)| world.disk.tables.0.get(key) == Some(row)));
    assert_eq!(world.failures("a"), []);
}

#[test]
fn a_shard_and_one_that_is_splitting_off_record_their_version_and_no_earlier_release_leads_them() {
    let (world, middle) = (&mut busy_space(), 1 << 63);
    world.drive(|shard, context| shard.save_age(context, middle));
    let open = |world: &World, first| {
        let (config, range) =
            (Config::new(STORE, RETENTION, 0, world.keyring), HashRange { first, last: u64::MAX });
        Shard::open(config, leadership(2), &Default::default(), range, &world.disk, world.now)
    };
    assert!([0, middle].iter().all(|&first| open(world, first).is_ok()));
    world.drive(|shard, context| shard.raise_version(context, LATER));
    assert!([0, middle].iter().all(|&first| matches!(open(world, first), Err(CannotLead::Version(LATER)))));
}

#[test]
fn a_backup_of_a_later_version_is_refused_before_a_row_of_it_is_stored() {
    let mut old = World::new(Mode::Warm);
    old.put("a", "x", "1");
    let mut rows = crate::backups::rows_of(&mut old);
    let document = rows.iter_mut().find(|row| row.key.starts_with(b"d")).unwrap();
    document.value = in_later_format(&document.value);

    let new = &mut World::new(Mode::Warm);
    let restore = |step| Request::Restore(1, step);
    new.ok("a", restore(RestoreStep::Begin));
    for step in [RestoreStep::Check(rows.clone()), RestoreStep::Write(rows)] {
        let answer = new.call("a", restore(step));
        assert!(
            matches!(&answer, Err(Refusal::Error(error)) if error.message.contains("finalize")),
            "{answer:?}"
        );
    }
    assert_eq!(new.keys(Table::Data, "a", 'd'), []);
}
