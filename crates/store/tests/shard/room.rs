//! The limit on what a space stores.

use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::request::Request;
use tidewell_model::{ErrorCode, EventErrorCode};

use crate::shorthand::*;
use crate::world::*;

const LIMIT: usize = 1 << 20;

fn limited(mode: Mode) -> World {
    let mut world = World::new(mode);
    world.space_bytes = LIMIT as u64;
    world.reopen();
    world.install("a");
    world.install("b");
    world
}

fn text(bytes: usize) -> String {
    format!("\"{}\"", "x".repeat(bytes))
}

fn takes_a_write(world: &mut World, doc: &str, bytes: usize) -> bool {
    let taken = world.call("a", Request::Commit(commit(&[(doc, Some(&text(bytes)))]))).is_ok();
    world.pass(10);
    taken
}

#[test]
fn small_writes_count_although_the_leader_forgets_the_space_between_them() {
    let world = &mut limited(Mode::Uncached);
    let taken = (0..3_000).take_while(|number| takes_a_write(world, &number.to_string(), 1_000)).count();
    assert!((900..1_200).contains(&taken), "{taken}");
}

/// The store cannot tell a client that tries again from a first attempt that was held up on its way.
#[test]
fn known_issue_a_late_attempt_can_commit_after_its_repeat_found_the_space_full_or_missing() {
    let world = &mut limited(Mode::Warm);
    assert!((0..3).all(|number| takes_a_write(world, &number.to_string(), LIMIT * 2 / 5)));
    assert_eq!(code_of(world.call("a", post("1", Some("k"), 0))), ErrorCode::LimitExceeded);
    world.ok("a", Request::Commit(commit(&[("0", None), ("1", None)])));
    assert!((0..1_000).any(|_| takes_a_write(world, "small", 1)));
    world.ok("a", post("1", Some("k"), 0));

    assert_eq!(code_of(world.call("c", post("1", Some("k"), 0))), ErrorCode::NotFound);
    world.install("c");
    world.ok("c", post("1", Some("k"), 0));
}

#[test]
fn a_full_space_takes_no_upgrade() {
    let world = &mut limited(Mode::Warm);
    assert!((0..10).any(|number| !takes_a_write(world, &number.to_string(), LIMIT / 2)));
    let upgrade = Request::Upgrade { from: code("plain", &[], &[]).hash, to: code("new", &[], &[]) };
    assert_eq!(code_of(world.call("a", upgrade)), ErrorCode::LimitExceeded);
}

#[test]
fn spaces_that_are_full_of_letters_to_themselves_or_each_other_can_be_emptied() {
    for pairs in [&[("a", "a")][..], &[("a", "b"), ("b", "a")]] {
        let world = &mut limited(Mode::Warm);
        for &(source, target) in pairs {
            world.emit(source, vec![send(target, letter("p", &text(LIMIT / 4))); 6]);
        }
        world.pass(3_000);
        assert!(!takes_a_write(world, "doc", 1));
        for &(source, target) in pairs.iter().cycle().take(8) {
            world.drain(source, target);
            while !world.pending(target).is_empty() {
                let event = world.handle_next(target, failed(EventErrorCode::HandlerThrew), vec![]);
                world.ok(target, Request::DismissFailure(event.id));
            }
            world.pass(3_000);
        }
        assert!(pairs.iter().all(|&(source, target)| world.outbox(source, target).is_empty()));
        takes_a_write(world, "doc", 1);
        world.pass(3_000);
        assert!(takes_a_write(world, "doc", 1));
    }
}

#[test]
fn documents_that_were_put_back_count_once_before_an_executor_has_seen_them() {
    let world = &mut limited(Mode::Warm);
    world.ok("a", deploy("p", code("deriving", &["d"], &[])));
    let documents = vec![(id("large"), json(&text(LIMIT * 6 / 10)))];
    for step in [PutBack::Close, PutBack::Documents { after: None, documents, is_last: true }, PutBack::Open]
    {
        world.ok("a", Request::Restore(1, RestoreStep::PutBack(step)));
    }
    world.pass(3_000);
    assert!(takes_a_write(world, "doc", 1));
    world.emit("a", vec![]);
}
