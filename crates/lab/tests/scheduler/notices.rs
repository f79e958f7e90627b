//! Word of an event before its acceptance has committed: it may save time, and must change nothing else.

use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::feed::Notice;
use tidewell_model::hops::Hops;
use tidewell_model::request::Request;
use tidewell_model::{Epoch, Json, Leadership, Message, Millis};

use crate::language::{Op, get, increment, name};
use crate::user::SPACE;
use crate::world::{STORE, Setup, World};

const COMMIT: Millis = 40;

fn idle_world() -> World {
    let mut world = World::new(Setup { busy_permille: 0, ..Setup::default() });
    world.deploy_plain(&["p"]);
    world
}

fn post_and_almost_commit(world: &mut World, ops: Vec<Op>) -> EventId {
    world.filter = Box::new(|message| Some(if matches!(message, Message::Feed(_)) { COMMIT } else { 0 }));
    world.committed = Some(world.tables.clone());
    let event = world.post("p", ops);
    world.run_for(COMMIT - 1);
    world.committed = None;
    event
}

/// Tells every executor that it is about to be granted the space, as a leader might that is then deposed.
fn give_void_notices(world: &mut World, payload: &Json) {
    let status = world.status(SPACE);
    assert_eq!(status.executor, None);
    let (seq, epoch) =
        (status.seq + 1, Epoch { number: status.epoch.number + 1, leadership: Leadership::draw(&[1]) });
    let event = Event {
        id: EventId::Local { space: name(SPACE), seq, leadership: epoch.leadership },
        seq,
        program: name("p"),
        stream: "run".into(),
        payload: payload.clone(),
        source: Source::User { user: "test".into() },
        key: None,
        accepted_at: 0,
        attempt: 1,
        hops: Hops::NONE,
        reply_to: None,
    };
    for index in 0..world.nodes.len() {
        let (node, holder) = (world.nodes[index].id, world.nodes[index].boot);
        let (space, event) = (name(SPACE), Box::new(event.clone()));
        let notice = Notice { space, holder, epoch, is_grant: true, after: status.seq, event };
        world.deliver(STORE, node, Message::Notice(notice));
    }
    world.run_for(20);
    assert_eq!(world.total(|stats| stats.spaces), 2);
}

#[test]
fn a_cold_space_opens_and_loads_a_chain_of_documents_while_the_acceptance_commits() {
    let mut world = idle_world();
    for (doc, value) in [("first", 1), ("next/1", 1), ("last/2", 5), ("other/0", 9)] {
        world.put(doc, value);
    }
    let chain = vec![get("first"), Op::Follow("next/"), Op::Follow("last/")];
    for (ops, result) in [(chain, 7), (vec![Op::Follow("other/")], 9)] {
        let event = post_and_almost_commit(&mut world, ops);
        let loads =
            world.record(|message| matches!(message, Message::Call { request: Request::Load(_), .. }));
        assert_eq!(world.result(&event), result);
        assert_eq!(*loads.borrow(), []);
        world.run_for(2 * COMMIT);
    }
    assert_eq!(world.total(|stats| stats.runs), 2);
    world.finish();
}

/// Without a lease the write leaves no change row, so nothing would correct the cache.
#[test]
fn what_was_loaded_for_a_void_notice_hides_no_later_write() {
    let mut world = idle_world();
    world.put("doc", 1);
    let payload = world.library.steps(vec![get("doc")]);
    give_void_notices(&mut world, &payload);
    world.put("doc", 2);
    assert_eq!(world.run("p", vec![get("doc")]), 2);
    world.finish();
}

#[test]
fn an_executor_runs_nothing_under_an_epoch_that_went_to_another() {
    let mut world = idle_world();
    let payload = world.library.steps(increment("doc"));
    // Their openings are put off until the store shows the epoch as granted, with an event pending.
    let is_load = |message: &Message| matches!(message, Message::Call { request: Request::Load(_), .. });
    world.filter = Box::new(move |message| Some(if is_load(message) { COMMIT } else { 0 }));
    give_void_notices(&mut world, &payload);
    world.filter = Box::new(move |message| Some(if is_load(message) { 5 * COMMIT } else { 0 }));
    assert_eq!(world.run("p", increment("doc")), 1);
    world.run_for(1_500);
    assert_eq!((world.total(|stats| stats.runs), world.total(|stats| stats.spaces)), (1, 1));
    world.finish();
}

#[test]
fn a_handler_that_outlasts_a_time_slice_is_soon_no_longer_rehearsed() {
    let mut world = idle_world();
    for starts in [2, 1] {
        let event = post_and_almost_commit(&mut world, vec![Op::Spin(3)]);
        world.result(&event);
        world.run_for(2 * COMMIT);
        assert_eq!(world.take_started().len(), starts);
    }
    world.finish();
}
