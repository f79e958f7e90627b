//! How many snapshots a store keeps.

use std::sync::Arc;

use tidewell_model::backup::{Cursor, Pin, PinnedRead};
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Response, Selection};
use tidewell_model::storage::HashRange;
use tidewell_model::wave::IdRange;
use tidewell_model::{ErrorCode, Message};
use tidewell_store::Pins;

use crate::shorthand::*;
use crate::world::*;

/// These tables cannot be narrowed, so each snapshot counts as keeping a write buffer.
pub fn ask(world: &mut World, pins: &Pins, space: Option<&str>, read: PinnedRead) -> Answer {
    let job = ReadJob::pinned(CLIENT, world.call_id(), space.map(name), read.clone());
    match pins.serve(&job, &read, Arc::new(world.disk.tables.clone()), world.now).message {
        Message::Reply { result, .. } => result,
        other => panic!("{other:?}"),
    }
}

#[test]
fn few_exports_keep_a_write_buffer_and_no_space_has_all_of_them() {
    let (world, pins) = (&mut World::new(Mode::Warm), &Pins::new(STORE));
    let refusals = ["a", "a", "a", "b", "c"].map(|space| {
        ["1", "2"].iter().for_each(|doc| _ = world.put(space, doc, "0"));
        let first = PinnedRead::FirstDocs(Selection::List { range: IdRange::under(""), limit: 1 });
        Some(ask(world, pins, Some(space), first)).filter(Result::is_err).map(code_of)
    });
    assert_eq!(refusals, [None, None, Some(ErrorCode::Overloaded), None, Some(ErrorCode::Overloaded)]);
}

#[test]
fn an_exports_last_page_can_be_repeated_until_another_needs_its_room() {
    let (world, pins) = (&mut World::new(Mode::Warm), &Pins::new(STORE));
    let list = |limit| Selection::List { range: IdRange::under(""), limit };
    let last_pages = ["a", "a", "a", "b", "c"].map(|space| {
        ["1", "2"].iter().for_each(|doc| _ = world.put(space, doc, "0"));
        let Ok(Response::PinnedDocs(_, pin)) = ask(world, pins, Some(space), PinnedRead::FirstDocs(list(1)))
        else {
            panic!()
        };
        ask(world, pins, Some(space), PinnedRead::Docs(pin, list(9))).unwrap();
        (space, PinnedRead::Docs(pin, list(9)))
    });
    assert_eq!(
        last_pages.map(|(space, read)| ask(world, pins, Some(space), read).is_ok()),
        [false, false, true, true, true]
    );
}

#[test]
fn cuts_that_fail_leave_two_snapshots_and_spare_a_backup_that_is_being_read() {
    let (world, pins, range) = (&mut World::new(Mode::Warm), &Pins::new(STORE), HashRange::ALL);
    let pin = |id| Pin { node: STORE, id };
    // More than a page, so that no reader gets to the end.
    (0..2).for_each(|doc| _ = world.put("a", &doc.to_string(), &format!("{:?}", "x".repeat(900_000))));
    let reads = |world: &mut World, id| {
        ask(
            world,
            pins,
            None,
            PinnedRead::Rows(Cursor { pin: pin(id), range, era: Default::default(), after: None }),
        )
        .is_ok()
    };
    for id in 0..5 {
        ask(world, pins, None, PinnedRead::KeepShard(pin(id), range)).unwrap();
        assert!(reads(world, 0));
    }
    assert_eq!([1, 2, 3, 4].map(|id| reads(world, id)), [false, false, true, true]);
}

#[test]
fn a_snapshot_that_has_been_read_to_its_end_repeats_its_last_page_only_until_the_next_backup() {
    let (world, pins, range) = (&mut World::new(Mode::Warm), &Pins::new(STORE), HashRange::ALL);
    let pin = |id| Pin { node: STORE, id };
    let read = |id| PinnedRead::Rows(Cursor { pin: pin(id), range, era: Default::default(), after: None });
    let views = [0, 1, 2].map(|id| {
        let (view, keep) = (Arc::new(world.disk.tables.clone()), PinnedRead::KeepShard(pin(id), range));
        pins.serve(
            &ReadJob::pinned(CLIENT, world.call_id(), None, keep.clone()),
            &keep,
            view.clone(),
            world.now,
        );
        (0..2).for_each(|_| _ = ask(world, pins, None, read(id)).unwrap());
        view
    });
    assert_eq!(views.each_ref().map(Arc::strong_count), [1, 1, 2]);
    // A late repeat of the cut is of a later state.
    ask(world, pins, None, PinnedRead::KeepShard(pin(0), range)).unwrap();
    assert_eq!(code_of(ask(world, pins, None, read(0))), ErrorCode::NotFound);
}

#[test]
fn points_that_cannot_be_saved_leave_two_snapshots_and_spare_another_followers() {
    let (world, pins, range) = (&mut World::new(Mode::Warm), &Pins::new(STORE), HashRange::ALL);
    (0..2).for_each(|doc| _ = world.put("a", &doc.to_string(), &format!("{:?}", "x".repeat(900_000))));
    let views = [(0, 7), (1, 8), (2, 8), (3, 8), (4, 8)].map(|(id, follower)| {
        let (pin, view) = (Pin { node: STORE, id }, Arc::new(world.disk.tables.clone()));
        let keep = PinnedRead::KeepMarked(pin, range, follower);
        let job = ReadJob::pinned(CLIENT, world.call_id(), None, keep.clone());
        pins.serve(&job, &keep, view.clone(), world.now);
        let read = PinnedRead::Rows(Cursor { pin, range, era: Default::default(), after: None });
        ask(world, pins, None, read).unwrap();
        view
    });
    assert_eq!(views.each_ref().map(Arc::strong_count), [2, 1, 1, 2, 2]);
}
