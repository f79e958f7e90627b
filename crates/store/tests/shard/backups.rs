use std::sync::Arc;

use tidewell_model::backup::{Cursor, CutStep, Pin, PinnedRead, RestoreStep, StoredRow};
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::HashRange;
use tidewell_model::{ErrorCode, Message};
use tidewell_store::Pins;

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

/// The hold that the lane tells of.
fn cut(world: &mut World, step: CutStep) -> Option<u64> {
    let id = world.call_id();
    world.drive(|shard, context| shard.handle(context, CLIENT, Message::Cut { id, hash: 0, step }));
    expect!(Response::Part, world.replies[&id.number].clone().unwrap()).hold
}

#[test]
fn a_hold_delays_only_deliveries_and_one_that_has_lapsed_is_never_taken_for_unbroken() {
    let world = &mut World::new(Mode::Uncached);
    world.install("a");
    world.install("b");
    world.emit("a", vec![send("b", letter("p", "1")); 2]);
    let rows = world.outbox("a", "b");
    let delivery = |index: usize| Request::Deliver {
        source: name("a"),
        after: rows[index].follows(),
        rows: vec![rows[index].clone()],
    };

    let hold = cut(world, CutStep::Hold);
    let call = world.send("b", delivery(0));
    world.post("b");
    assert_eq!((world.replies.contains_key(&call), world.pending("b").len()), (false, 1));
    assert_eq!(cut(world, CutStep::Release), hold);
    // However many waited, the release writes nothing. Their callers send them again.
    assert_eq!((world.replies[&call].clone(), world.pending("b").len()), (Err(Refusal::Unsure), 1));
    world.ok("b", delivery(0));
    assert_eq!(world.pending("b").len(), 2);

    let hold = cut(world, CutStep::Hold);
    let call = world.send("b", delivery(1));
    world.pass(3_100);
    assert_eq!(world.replies[&call], Err(Refusal::Unsure));
    world.ok("b", delivery(1));
    assert_eq!(world.pending("b").len(), 3);
    // A late copy of the first request.
    cut(world, CutStep::Hold);
    assert_ne!(cut(world, CutStep::Release), hold);
}

/// Those of the world's only space.
fn rows_of(world: &mut World) -> Vec<StoredRow> {
    let (pins, pin, range) = (Pins::new(STORE), Pin { node: STORE, id: 1 }, HashRange::ALL);
    let [_, page] = [PinnedRead::KeepShard(pin, range), PinnedRead::Rows(Cursor { pin, range, after: None })]
        .map(|read| {
            let job = ReadJob::pinned(CLIENT, world.call_id(), None, read.clone());
            pins.serve(&job, &read, Arc::new(world.disk.tables.clone()), world.now).message
        });
    let Message::Reply { result, .. } = page else { panic!("{page:?}") };
    expect!(Response::Rows, result.unwrap()).pieces.remove(0).rows
}

#[test]
fn a_space_is_closed_until_its_restore_ends_whoever_leads_and_late_steps_change_nothing() {
    let old = &mut World::new(Mode::Uncached);
    old.install("a");
    old.put("a", "doc", "1");
    old.post("a");
    let rows = rows_of(old);
    let steps =
        [RestoreStep::Begin, RestoreStep::Write(rows.clone()), RestoreStep::Open(rows[0].value.clone())];
    let [begin, write, open] = steps.map(|step| Request::Restore(7, step));
    in_every_mode(|new| {
        for step in [&begin, &write, &begin, &write] {
            new.ok("a", step.clone());
            new.change_leader();
            let delivery =
                Request::Deliver { source: name("b"), after: Default::default(), rows: Vec::new() };
            for request in [read(&["doc"]), post("1", None, 0), delivery] {
                assert_eq!(code_of(new.call("a", request)), ErrorCode::Unavailable);
            }
        }
        assert_eq!(code_of(new.call("a", Request::Restore(8, RestoreStep::Begin))), ErrorCode::BadRequest);
        new.ok("a", open.clone());
        assert_eq!((new.get("a", "doc"), new.pending("a").len()), (Some("1".into()), 1));

        let seq = new.put("a", "doc", "2");
        for step in [&begin, &write, &open] {
            drop(new.call("a", step.clone()));
        }
        assert_eq!((new.get("a", "doc"), new.status("a").seq), (Some("2".into()), seq));
    });
}
