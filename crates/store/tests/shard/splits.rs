//! Programs' requests that are under way when their shard splits.

use tidewell_model::SpaceHash;
use tidewell_model::request::{Request, Secret};
use tidewell_model::storage::HashRange;

use crate::http::{answer, request, requesting};
use crate::shorthand::*;
use crate::world::*;

/// As a half that starts cold.
fn lead_only(world: &mut World, first: SpaceHash, last: SpaceHash) {
    world.route.range = HashRange { first, last };
    world.change_leader();
}

#[test]
fn a_space_that_is_split_off_just_after_its_last_answer_is_left_alone() {
    let world = &mut requesting(1);
    let job = world.http.remove(0);
    answer(world, job, 200);
    let rows = world.disk.tables.clone();
    lead_only(world, 0, name("a").space_hash() - 1);
    world.answers_nudges = false;
    world.pass(10_000);
    assert!(world.disk.tables == rows, "the shard wrote to a space that it does not own");
}

#[test]
fn a_request_that_leaves_with_a_split_is_made_again_under_its_key_and_answered_once() {
    let world = &mut requesting(1);
    lead_only(world, name("a").space_hash(), SpaceHash::MAX);
    world.pass(260);
    let [before, after] = std::mem::take(&mut world.http).try_into().unwrap();
    assert_eq!(before.headers, after.headers);
    [before, after].into_iter().for_each(|job| answer(world, job, 200));
    world.pass(10_000);
    assert_eq!((world.pending("a").len(), world.http.len()), (1, 0));
}

#[test]
fn attempts_that_leave_with_a_split_take_no_room_from_the_spaces_that_stay() {
    let world = &mut World::new(Mode::Warm);
    let mut spaces = Vec::from_iter((0..17).map(|number| format!("s{number}")));
    spaces.sort_by_key(|space| name(space).space_hash());
    let make_requests = |world: &mut World, space: &str| {
        world.install(space);
        world.ok(space, Request::SetSecret { name: name("token"), value: Some(Secret("hunter2".into())) });
        world.emit(space, vec![request(); 16]);
        world.pass(10);
    };
    spaces[1..].iter().for_each(|space| make_requests(world, space));
    assert_eq!(std::mem::take(&mut world.http).len(), 256);
    lead_only(world, 0, name(&spaces[1]).space_hash() - 1);
    make_requests(world, &spaces[0]);
    assert_eq!(world.http.len(), 16);
}

#[test]
fn an_attempt_that_a_split_interrupts_is_repeated_only_after_a_wait_although_the_leadership_goes_on() {
    let world = &mut requesting(1);
    world.split_down_to(HashRange { first: name("a").space_hash(), last: SpaceHash::MAX });
    world.pass(100);
    assert_eq!(world.http.len(), 1);
    world.pass(200);
    assert_eq!(world.http.len(), 2);
}
