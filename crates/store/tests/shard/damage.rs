//! Disks that fail, and rows that make no sense.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::load::{Load, LoadBatch, Loaded};
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::wave::Verdict;
use tidewell_model::{ErrorCode, EventErrorCode, NodeId};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

/// Spoils the first row of a family, as a new leader then finds it.
pub fn spoil(world: &mut World, table: Table, space: &str, tag: char) {
    let key = world.keys(table, space, tag).remove(0);
    world.disk.tables.0.insert(key, Bytes::from_static(b"\x01\xff"));
    world.reopen();
}

fn with_documents() -> World {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    world.put("a", "doc-x", "1");
    world.put("a", "doc-y", "2");
    world
}

fn set_followers(world: &mut World, disk: &Disk, unreadable: [Option<&'static str>; 2]) {
    let disks = unreadable.map(|unreadable| Disk { unreadable, ..disk.clone() });
    world.followers = [NodeId(2), NodeId(3)].into_iter().zip(disks).collect();
}

#[test]
fn a_document_is_unreadable_only_if_no_copy_can_read_it() {
    let world = &mut with_documents();
    let healthy = world.disk.clone();
    world.disk.unreadable = Some("doc-x");
    for followers in [[Some("doc-x"), Some("doc-y")], [None, Some("doc-x")]] {
        set_followers(world, &healthy, followers);
        assert_eq!(world.get("a", "doc-x"), Some("1".into()));
        for order in [["doc-x", "doc-y"], ["doc-y", "doc-x"]] {
            let loaded = world.load("a", order.map(|doc| Load::Doc(id(doc))).into()).loaded;
            assert!(matches!(loaded[..], [Loaded::Doc(Some(_))]));
        }
    }
    assert!(world.read_errors > 0);
    set_followers(world, &healthy, [Some("doc-x"); 2]);
    assert_eq!(world.load_one("a", Load::Doc(id("doc-x"))), Loaded::Unreadable);
    assert_eq!(code_of(world.call("a", read(&["doc-x"]))), ErrorCode::LoadFailed);
}

#[test]
fn a_copy_that_is_behind_gives_neither_an_old_value_nor_a_failure() {
    let world = &mut with_documents();
    set_followers(world, &world.disk.clone(), [None; 2]);
    let min_seq = world.put("a", "doc-x", "9");
    world.disk.unreadable = Some("doc-x");
    let load = Request::Load(LoadBatch {
        max_bytes: u32::MAX,
        epoch: epoch(1),
        min_seq,
        loads: vec![Load::Doc(id("doc-x"))],
    });
    assert_eq!(
        (world.call("a", read(&["doc-x"])), world.call("a", load)),
        (Err(Refusal::Unsure), Err(Refusal::Unsure))
    );
}

#[test]
fn a_read_error_in_the_middle_of_a_wave_leaves_nothing_behind() {
    in_every_mode(|world| {
        world.install("a");
        // A new target's counter would not be read.
        world.emit("a", vec![send("broken", letter("p", "1"))]);
        world.change_leader();
        world.emit("a", vec![send("c", letter("p", "1"))]);
        let seq = world.post("a").seq;
        world.put("a", "x", "1");
        let mut wave = world.wave("a");
        wave.writes.push(write("out", "1"));
        wave.handled.push(handled(seq, vec![send("b", letter("p", "1")), send("broken", letter("p", "1"))]));
        let before = world.disk.tables.clone();
        world.feeds.clear();
        world.disk.unreadable = Some("broken");
        assert_eq!(world.call("a", Request::Wave(Arc::new(wave.clone()))), Err(Refusal::Elsewhere(None)));
        assert_eq!((&world.disk.tables, world.feeds.len(), world.read_errors), (&before, 0, 1));
        world.disk.unreadable = None;
        assert_eq!(world.judge("a", wave), Verdict::Committed);
        assert_eq!(
            (world.outbox("a", "b")[0].place.number, world.keys(Table::Queues, "a", 'c')),
            (1, vec![])
        );
    });
}

#[test]
fn a_malformed_event_fails_alone() {
    in_every_mode(|world| {
        world.install("a");
        let [spoiled, next] = [(); 2].map(|()| world.post("a").id);
        spoil(world, Table::Queues, "a", 'e');
        world.handle_next("a", failed(EventErrorCode::NoHandler), vec![]);
        assert_eq!(world.handle_next("a", Ok(json("1")), vec![]).id, next);
        let failure = world.failures("a").remove(0);
        assert_eq!((failure.id.to_string(), failure.error.code), ("a~2".into(), EventErrorCode::LoadFailed));
        assert_eq!(world.outcome("a", &spoiled), Some(Err(Box::new(failure.error))));
    });
}

#[test]
fn a_malformed_program_stops_no_other_and_a_deploy_mends_it() {
    in_every_mode(|world| {
        world.install("a");
        world.ok("a", deploy("q", code("q", &[], &["x"])));
        spoil(world, Table::Data, "a", 'p');
        assert_eq!(code_of(world.call("a", post("1", None, 0))), ErrorCode::LoadFailed);
        world.put("a", "x", "1");
        assert_eq!(world.pending("a")[0].program, name("q"));
        assert_eq!(
            expect!(Loaded::Programs, world.load_one("a", Load::Programs { after: None })).items.len(),
            1
        );
        world.install("a");
        world.post("a");
    });
}

#[test]
fn a_malformed_document_is_never_absent_and_can_be_overwritten() {
    let world = &mut with_documents();
    spoil(world, Table::Data, "a", 'd');
    assert_eq!(world.load_one("a", Load::Doc(id("doc-x"))), Loaded::Unreadable);
    assert_eq!(code_of(world.call("a", read(&["doc-x"]))), ErrorCode::LoadFailed);
    assert_eq!(world.get("a", "doc-y"), Some("2".into()));
    world.put("a", "doc-x", "3");
    assert_eq!(world.get("a", "doc-x"), Some("3".into()));
}

#[test]
fn a_malformed_change_conflicts_with_every_wave_that_has_not_seen_it() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    let early = world.wave("a");
    world.put("a", "x", "1");
    spoil(world, Table::Queues, "a", 'c');
    assert_eq!(world.judge("a", early), Verdict::Conflict);
    world.commit_wave("a", |_| {});
    assert_eq!(world.keys(Table::Queues, "a", 'c'), []);
}

#[test]
fn a_malformed_timer_or_outbox_counter_is_listed_and_the_rest_is_sent() {
    in_every_mode(|world| {
        world.install("a");
        world.emit(
            "a",
            vec![send("a", letter("p", "1")), send_later("1", 50, None), send_later("2", 50, None)],
        );
        world.drain("a", "a");
        world.handle_next("a", Ok(json("1")), vec![]);
        spoil(world, Table::Queues, "a", 't');
        spoil(world, Table::Data, "a", 's');
        world.emit("a", vec![send("a", letter("p", "1")), send("b", letter("p", "1"))]);
        world.pass(100);
        assert_eq!((world.outbox("a", "b").len(), world.failures("a").len()), (2, 2));
    });
}

#[test]
fn a_malformed_header_stops_only_its_space() {
    let world = &mut with_documents();
    let header = world.disk.tables.0.keys().next().unwrap().clone();
    world.put("b", "x", "1");
    world.disk.tables.0.insert(header, Bytes::new());
    world.reopen();
    world.pass(100);
    assert_eq!(code_of(world.call("a", post("1", None, 0))), ErrorCode::LoadFailed);
    assert!(matches!(world.ok("b", read(&["x"])), Response::Docs(_)));
}

#[test]
fn a_page_of_programs_is_unreadable_only_if_no_copy_can_read_it() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("fragile", code("q", &[], &["x"])));
    world.put("a", "x", "1");
    let healthy = world.disk.clone();
    world.disk.unreadable = Some("fragile");
    set_followers(world, &healthy, [Some("fragile"), None]);
    assert_eq!(expect!(Loaded::Programs, world.load_one("a", Load::Programs { after: None })).items.len(), 1);
    set_followers(world, &healthy, [Some("fragile"); 2]);
    assert_eq!(world.load_one("a", Load::Programs { after: None }), Loaded::Unreadable);
}

#[test]
fn an_inspection_for_a_restore_finds_an_unreadable_document_and_leaves_the_space_open() {
    use tidewell_model::backup::{PutBack, RestoreStep};
    let world = &mut with_documents();
    let inspect = Request::Restore(7, RestoreStep::PutBack(PutBack::Inspect { after: None }));
    assert_eq!(world.call("a", inspect.clone()), Ok(Response::Restored(None)));
    world.disk.unreadable = Some("doc-y");
    assert!(world.call("a", inspect).is_err());
    assert_eq!(world.get("a", "doc-x").as_deref(), Some("1"));
}

#[test]
fn an_inspection_for_a_restore_reads_each_row_of_its_space_in_bounded_steps() {
    use tidewell_model::backup::{PutBack, RestoreStep};
    use tidewell_model::storage::{Table, Txn};
    let world = &mut with_documents();
    world.install("a");
    world.emit("a", vec![send("elsewhere", letter("p", "1"))]);
    world.put("b", "neighbour", "1");
    let mut keys = world.disk.tables.0.keys();
    let prefix = keys.find_map(|(_, key)| key.strip_suffix(b"ddoc-x")).unwrap().to_vec();
    for table in [Table::Data, Table::Queues, Table::History] {
        for row in 0..2_100 {
            let key =
                format!("~{table:?}-{row:04}{}", "-".repeat(if table == Table::Data { 600 } else { 0 }));
            world.disk.tables.put(table, &[&prefix, key.as_bytes()].concat(), b"row");
        }
    }
    let mut count_steps = |unreadable| {
        world.disk.unreadable = Some(unreadable);
        let mut after = None;
        for steps in 1..10 {
            let step = RestoreStep::PutBack(PutBack::Inspect { after });
            match expect!(Response::Restored, world.call("a", Request::Restore(7, step)).ok()?) {
                Some(place) => after = Some(id(&place)),
                None => return Some(steps),
            }
        }
        panic!("the inspection does not end")
    };
    assert_eq!(count_steps("neighbour"), Some(4));
    for unreadable in
        ["oelsewhere", "Data-2099", "Queues-0000", "Queues-2099", "History-0000", "History-2099"]
    {
        assert_eq!(count_steps(unreadable), None, "{unreadable}");
    }
}

#[test]
fn an_inspection_for_a_restore_finds_an_unreadable_program() {
    use tidewell_model::backup::{PutBack, RestoreStep};
    let world = &mut with_documents();
    world.ok("a", deploy("fragile", code("q", &[], &[])));
    world.disk.unreadable = Some("fragile");
    assert!(
        world.call("a", Request::Restore(7, RestoreStep::PutBack(PutBack::Inspect { after: None }))).is_err()
    );
    assert_eq!(world.get("a", "doc-x").as_deref(), Some("1"));
}

#[test]
fn the_backlog_names_the_effects_that_no_copy_can_read_and_lists_the_rest() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send("broken", letter("p", "1")), send("c", letter("p", "1"))]);
    world.post("a");
    let healthy = world.disk.clone();
    world.disk.unreadable = Some("obroken");
    set_followers(world, &healthy, [Some("obroken"), None]);
    let backlog = expect!(Response::Backlog, world.ok("a", Request::Backlog));
    assert_eq!((backlog.targets.len(), backlog.unreadable.len()), (2, 0));

    world.followers.clear();
    let backlog = expect!(Response::Backlog, world.ok("a", Request::Backlog));
    assert_eq!(backlog.unreadable, ["the effects for \"broken\""]);
    assert_eq!((backlog.programs.len(), backlog.targets[0].target.as_str()), (1, "c"));
}

#[test]
#[should_panic(expected = "known issue: the sound spaces have no leader")]
fn known_issue_one_unreadable_header_keeps_an_only_copy_from_leading() {
    let world = &mut World::new(Mode::Warm);
    world.put("sound", "doc", "1");
    world.put("fragile", "doc", "1");
    assert!(world.open_another().is_ok());
    world.disk.unreadable = Some("fragile");
    assert!(world.open_another().is_ok(), "known issue: the sound spaces have no leader");
}
