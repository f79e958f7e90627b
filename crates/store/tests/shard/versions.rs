//! What only a later release understands.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_model::ErrorCode;
use tidewell_model::request::{Refusal, Request};
use tidewell_model::storage::Table;
use tidewell_model::version::Versions;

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
