//! The rows of a header: which are written when, and what a damaged one does.

use bytes::Bytes;
use tidewell_model::ErrorCode;
use tidewell_model::request::Refusal;
use tidewell_model::storage::Table;

use crate::shorthand::*;
use crate::world::*;

/// A space with something in each cold part.
fn with_all_parts() -> World {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    crate::http::set_secret(&mut world);
    world.post("a");
    world.handle_next("a", failed(tidewell_model::EventErrorCode::HandlerThrew), vec![]);
    let effects = vec![send_later("1", 9_000, None), crate::http::request(), send("b", letter("p", "1"))];
    world.emit("a", effects);
    world.put("b", "x", "1");
    world
}

#[test]
fn an_ordinary_event_writes_no_cold_row_and_a_timer_only_its_own() {
    let world = &mut with_all_parts();
    let mut tags_written = |effect| {
        let before = world.disk.tables.0.clone();
        world.emit("a", vec![effect]);
        // A row that is written gets new memory, even if it is the same.
        let rows = world.disk.tables.0.iter().filter(|(key, _)| key.0 == Table::Spaces);
        let written = rows.filter(|(key, row)| before[*key].as_ptr() != row.as_ptr());
        Vec::from_iter(written.map(|((_, key), _)| key.get(10).copied()))
    };
    assert_eq!(tags_written(send("b", letter("p", "1"))), [None]);
    assert_eq!(tags_written(send_later("1", 5_000, None)), [None, Some(4)]);
}

#[test]
fn a_cold_row_that_is_lost_or_malformed_stops_only_its_space() {
    for (tag, is_lost) in ('\x01'..='\x06').flat_map(|tag| [(tag, true), (tag, false)]) {
        let world = &mut with_all_parts();
        let key = world.keys(Table::Spaces, "a", tag).remove(0);
        let rows = &mut world.disk.tables.0;
        _ = if is_lost { rows.remove(&key) } else { rows.insert(key, Bytes::from_static(b"\x04\xff")) };
        world.reopen();
        world.pass(100);
        assert_eq!(code_of(world.call("a", post("1", None, 0))), ErrorCode::LoadFailed);
        assert_eq!(world.get("b", "x").as_deref(), Some("1"));
    }
}

#[test]
fn a_cold_row_that_the_disk_cannot_read_is_not_taken_for_absent() {
    let world = &mut with_all_parts();
    world.reopen();
    let rows = world.disk.tables.0.clone();
    world.disk.unreadable = Some("a\0\x04");
    assert_eq!(world.call("a", post("1", None, 0)), Err(Refusal::Elsewhere(None)));
    assert!(world.read_errors > 0 && world.disk.tables.0 == rows);
    world.disk.unreadable = None;
    world.post("a");
}
