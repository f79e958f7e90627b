//! Giving up rows that cannot be read, so that nobody waits for them.

use bytes::Bytes;
use tidewell_model::event::{EventId, Source};
use tidewell_model::outbox::Letter;
use tidewell_model::request::{HeldUp, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::{ErrorCode, EventErrorCode};

use crate::shorthand::*;
use crate::world::*;

fn with_a_question() -> World {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    world.install("b");
    world.emit("a", vec![send("b", Letter { reply_to: reply_to(), ..letter("p", "1") })]);
    world
}

fn carry(world: &mut World, seconds: usize) {
    for _ in 0..seconds {
        world.drain("a", "b");
        world.drain("b", "a");
        world.pass(1_000);
    }
}

fn replies(world: &mut World) -> Vec<String> {
    carry(world, 3);
    world
        .pending("a")
        .iter()
        .filter(|it| it.source == Source::Reply)
        .map(|it| it.payload.to_string())
        .collect()
}

fn set_effect_aside(world: &mut World, space: &str, rows: &'static str) -> EventId {
    world.change_leader();
    world.disk.unreadable = Some(rows);
    carry(world, 45);
    world.failures(space).remove(0).id
}

fn set_event_aside(world: &mut World) -> EventId {
    world.drain("a", "b");
    set_row_aside(world, "b\0e\0\0\0\0\0\0\0\x02")
}

fn set_row_aside(world: &mut World, row: &'static str) -> EventId {
    world.change_leader();
    world.disk.unreadable = Some(row);
    for _ in 0..35 {
        let epoch = world.feeds.iter().rfind(|it| it.1.space == name("b")).unwrap().1.epoch;
        world.ok("b", Request::Unreadable { epoch, records: "events".into(), held_up: HeldUp::After(0) });
        world.pass(1_000);
    }
    world.failures("b").remove(0).id
}

fn delete(world: &mut World, space: &str) {
    world.ok(space, Request::Delete { tenant: None, seen: u64::MAX, key: None });
}

#[test]
fn a_dismissal_answers_the_sender_and_needs_force_while_it_cannot() {
    for (space, is_forced) in [("a", false), ("b", false), ("a", true), ("b", true)] {
        let world = &mut with_a_question();
        let id = if space == "a" { set_effect_aside(world, "a", "a\0ob") } else { set_event_aside(world) };
        assert_eq!(code_of(world.call(space, Request::DismissFailure(id.clone()))), ErrorCode::BadRequest);
        if is_forced {
            world.ok(space, Request::ForceDismissal(id));
        } else {
            world.disk.unreadable = None;
            world.ok(space, Request::DismissFailure(id));
            assert!(matches!(&replies(world)[..], [only] if only.contains("load_failed")));
        }
        assert_eq!(world.failures(space), []);
    }
}

/// What the user is told of an event in `b`: `None` while it is pending.
fn told(
    world: &mut World,
    id: &EventId,
    user: &str,
) -> Result<Option<Result<(), EventErrorCode>>, ErrorCode> {
    match world.call("b", Request::Event { id: id.clone(), only_for: Some(user.into()), wait: 0 }) {
        Ok(Response::Event(status)) => {
            Ok(status.finished.map(|it| it.0.map(drop).map_err(|error| error.code)))
        }
        refusal => Err(code_of(refusal)),
    }
}

#[test]
fn the_poster_of_an_event_that_is_set_aside_is_told_that_it_has_failed() {
    for (is_a_retry, is_dismissed) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = &mut with_a_question();
        let id = world.post("b").id;
        if is_a_retry {
            world.handle_next("b", failed(EventErrorCode::HandlerThrew), vec![]);
            world.ok("b", Request::RetryFailure(id.clone()));
        }
        let row = [&b"b\0e"[..], &world.pending("b")[0].seq.to_be_bytes()].concat();
        let listed = set_row_aside(world, String::from_utf8(row).unwrap().leak());
        let has_failed = Ok(Some(Err(EventErrorCode::LoadFailed)));
        assert_eq!(told(world, &id, "ann"), has_failed);

        world.disk.unreadable = None;
        if is_dismissed {
            world.ok("b", Request::DismissFailure(listed));
            assert_eq!(told(world, &id, "ann"), has_failed);
            assert_eq!(world.keys(Table::History, "b", 'r'), [], "it would count as pending for good");
        } else {
            world.ok("b", Request::RetryFailure(listed));
            assert_eq!(told(world, &id, "ann"), Ok(None));
            world.handle_next("b", Ok(json("1")), vec![]);
            assert_eq!(told(world, &id, "ann"), Ok(Some(Ok(()))));
        }
        assert_eq!(told(world, &id, "bob"), Err(ErrorCode::NotFound));
    }
}

#[test]
fn a_retry_whose_row_is_never_read_again_does_not_show_as_accepted_later() {
    for is_malformed in [false, true] {
        let world = &mut with_a_question();
        let id = world.post("b").id;
        world.handle_next("b", failed(EventErrorCode::HandlerThrew), vec![]);
        world.ok("b", Request::RetryFailure(id.clone()));
        if is_malformed {
            crate::damage::spoil(world, Table::Queues, "b", 'e');
            world.handle_next("b", failed(EventErrorCode::NoHandler), vec![]);
        } else {
            let row = [&b"b\0e"[..], &world.pending("b")[0].seq.to_be_bytes()].concat();
            set_row_aside(world, String::from_utf8(row).unwrap().leak());
        }
        let stand_in = world.failures("b").remove(0).id;
        for _ in 0..100 {
            world.pass(3_600_000);
        }
        assert_eq!(told(world, &stand_in, "ann"), Err(ErrorCode::NotFound));
        assert_eq!(told(world, &id, "ann"), Ok(Some(Err(EventErrorCode::LoadFailed))));
    }
}

#[test]
fn an_event_that_becomes_unreadable_while_another_is_set_aside_is_not_lost() {
    for scans in 1..12 {
        let world = &mut with_a_question();
        assert_eq!([(); 3].map(|()| world.post("b").seq), [2, 3, 4]);
        world.change_leader();
        world.disk.unreadable = Some("b\0e\0\0\0\0\0\0\0\x02");
        world.disk.unreadable_later = Some((scans, "b\0e\0\0\0\0\0\0\0\x03"));
        for _ in 0..35 {
            world.pass(1_000);
            let epoch = world.feeds.iter().rfind(|it| it.1.space == name("b")).unwrap().1.epoch;
            world.disk.scans.set(0);
            world.ok("b", Request::Unreadable { epoch, records: "events".into(), held_up: HeldUp::After(0) });
        }
        (world.disk.unreadable, world.disk.unreadable_later) = (None, None);
        let waiting = world.status("b").pending_events as usize;
        assert_eq!(world.failures("b").len() + waiting, 3, "from scan {scans} on");
    }
}

#[test]
fn the_poster_of_a_malformed_event_is_told_that_it_has_failed() {
    let world = &mut with_a_question();
    let id = world.post("b").id;
    crate::damage::spoil(world, Table::Queues, "b", 'e');
    world.handle_next("b", failed(EventErrorCode::NoHandler), vec![]);
    assert_eq!(told(world, &id, "ann"), Ok(Some(Err(EventErrorCode::LoadFailed))));
}

#[test]
fn a_reply_that_was_set_aside_outlasts_its_dismissal_and_its_spaces_deletion() {
    for is_deleted in [true, false] {
        let world = &mut with_a_question();
        world.drain("a", "b");
        world.handle_next("b", Ok(json("42")), vec![]);
        let id = set_effect_aside(world, "b", "b\0oa");
        world.disk.unreadable = None;
        if is_deleted {
            delete(world, "b")
        } else {
            _ = world.ok("b", Request::DismissFailure(id))
        }
        assert!(matches!(&replies(world)[..], [only] if only.contains("42")));
    }
}

#[test]
fn the_dismissal_of_an_effect_that_may_have_arrived_brings_no_second_reply() {
    let world = &mut with_a_question();
    let rows = world.outbox("a", "b");
    world.deliver("a", "b", &rows);
    crate::damage::spoil(world, Table::Data, "b", 'm');
    let id = set_effect_aside(world, "a", "no row");
    world.ok("a", Request::DismissFailure(id));
    world.handle_next("b", Ok(json("42")), vec![]);
    assert!(matches!(&replies(world)[..], [only] if only.contains("42")));
}

#[test]
fn the_retry_of_an_event_without_a_row_is_refused() {
    let world = &mut with_a_question();
    let id = set_event_aside(world);
    let key = world.keys(Table::Queues, "b", 'e').remove(0);
    world.disk.tables.0.remove(&key);
    world.disk.unreadable = None;
    let refusal = format!("{:?}", world.call("b", Request::RetryFailure(id.clone())));
    assert!(refusal.contains("nothing is left"), "{refusal}");
    world.ok("b", Request::DismissFailure(id));
}

#[test]
#[should_panic(expected = "known issue: its sender hears nothing")]
fn known_issue_an_event_that_can_never_be_read_gets_no_reply() {
    let world = &mut with_a_question();
    world.drain("a", "b");
    crate::damage::spoil(world, Table::Queues, "b", 'e');
    let event = world.handle_next("b", failed(EventErrorCode::NoHandler), vec![]);
    world.ok("b", Request::DismissFailure(event.id));
    assert_eq!(replies(world).len(), 1, "known issue: its sender hears nothing");
}

#[test]
fn a_deletion_gives_up_an_effect_that_it_cannot_read_and_its_target_lists_that() {
    for is_malformed in [true, false] {
        let world = &mut with_a_question();
        world.change_leader();
        if is_malformed {
            crate::damage::spoil(world, Table::Queues, "a", 'o');
        } else {
            world.disk.unreadable = Some("a\0ob\0\0\0\0\0\0\0\0\x01");
        }
        delete(world, "a");
        carry(world, 20);
        assert!(world.status("a").is_being_deleted && world.failures("b").is_empty());
        carry(world, 25);
        let status = world.status("a");
        assert_eq!((status.is_being_deleted, status.pending_effects), (false, 0));
        assert_eq!((world.keys(Table::Queues, "a", 'o'), world.failures("b").len()), (vec![], 1));
    }
}

#[test]
fn a_space_whose_header_is_malformed_can_be_deleted_which_releases_its_senders() {
    let world = &mut with_a_question();
    world.drain("a", "b");
    // The hot row, that of its life, and then both.
    for (round, spoilt) in [&["b\0"][..], &["b\0\x01"], &["b\0", "b\0\x01"]].into_iter().enumerate() {
        world.emit("b", vec![send("a", letter("p", "1"))]);
        world.ok("b", Request::DeleteIfMalformed);
        let seq = world.put("b", "x", "1");
        for ((table, key), row) in &mut world.disk.tables.0 {
            if *table == Table::Spaces && spoilt.iter().any(|it| key.get(8..) == Some(it.as_bytes())) {
                *row = Bytes::from_static(b"\x04\xff");
            }
        }
        world.change_leader();
        world.emit("a", vec![send("b", Letter { reply_to: reply_to(), ..letter("p", "1") })]);
        assert_eq!(code_of(world.call("b", Request::Status)), ErrorCode::LoadFailed);

        world.ok("b", Request::DeleteIfMalformed);
        if round == 1 {
            world.change_leader();
        }
        carry(world, 5);
        // Only the first tenant's send is accepted.
        assert_eq!((replies(world).len(), world.pending("a").len()), (round + 2, round + 3));
        let status = world.status("b");
        assert!(!status.is_being_deleted && status.pending_effects == 0 && status.tenant > seq);
        assert_eq!(world.get("b", "x"), None);
        world.install("b");
    }
}

#[test]
#[should_panic(expected = "known issue: the deletion waits")]
fn known_issue_a_bad_block_among_its_documents_holds_up_a_spaces_deletion() {
    let world = &mut with_a_question();
    world.put("b", "fragile", "1");
    world.disk.unreadable = Some("fragile");
    delete(world, "b");
    carry(world, 45);
    assert_eq!(replies(world).len(), 1);
    assert!(!world.status("b").is_being_deleted, "known issue: the deletion waits");
}
