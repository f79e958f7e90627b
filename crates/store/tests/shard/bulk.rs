//! Requests in bulk at the gates, and across a change of leader.

use tidewell_model::bulk::{Batch, Batched, Cleared, Clearing, Remedy};
use tidewell_model::request::{Guard, Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::{ErrorCode, EventErrorCode, limits};

use crate::shorthand::*;
use crate::world::*;

fn batch(key: Option<&str>, keys: &[Option<&str>]) -> Request {
    let event = |key: &Option<&str>| Batched {
        program: name("p"),
        stream: name("add"),
        payload: json("1"),
        key: key.map(Into::into),
    };
    let (events, key) = (keys.iter().map(event).collect(), key.map(Into::into));
    Request::PostAll(Batch { events, user: "ann".into(), key, cause: Default::default() }.into())
}

fn all(remedy: Remedy, key: &str) -> Request {
    let step = Clearing { remedy, program: None, code: None, rest: None };
    Request::Guarded(
        Request::ClearFailures(step.into()).into(),
        Guard { key: Some(key.into()), ..Guard::default() },
    )
}

fn with_two_failures(world: &mut World) {
    world.drive(|shard, context| shard.raise_version(context, SIXTH));
    world.install("a");
    world.ok("a", batch(None, &[None, None]));
    (0..2).for_each(|_| _ = world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]));
}

#[test]
fn the_next_leader_knows_every_key_of_a_batch() {
    in_every_mode(|world| {
        world.install("a");
        let request = batch(Some("whole"), &[Some("a"), None, Some("b")]);
        let first = world.ok("a", request.clone());
        for _ in 0..2 {
            assert_eq!(world.ok("a", request.clone()), first);
            world.ok("a", post("1", Some("a"), 0));
            world.ok("a", batch(None, &[Some("b"), Some("a")]));
            assert_eq!(world.status("a").pending_events, 3);
            world.change_leader();
        }
    });
}

#[test]
fn while_the_time_is_unknown_nothing_is_accepted_or_retried_and_no_key_is_used() {
    in_every_mode(|world| {
        with_two_failures(world);
        let requests = [batch(Some("whole"), &[Some("a"), None]), all(Remedy::Retry, "k")];
        world.now.is_unknown = true;
        assert_eq!(requests.clone().map(|it| code_of(world.call("a", it))), [ErrorCode::Unavailable; 2]);
        assert_eq!((world.status("a").pending_events, world.failures("a").len()), (0, 2));
        world.now.is_unknown = false;
        requests.into_iter().for_each(|it| _ = world.ok("a", it));
        assert_eq!((world.status("a").pending_events, world.failures("a").len()), (4, 0));
    });
}

#[test]
fn a_full_queue_refuses_a_batch_and_retries_but_no_repeat_or_dismissal() {
    let world = &mut World::with_executors(Mode::Warm, 1);
    with_two_failures(world);
    let first = world.ok("a", batch(None, &[Some("a")]));
    (0..limits::PENDING_EVENTS_FOR_POSTS / 1_000)
        .for_each(|_| _ = world.ok("a", batch(None, &[None; 1_000])));
    for request in [batch(None, &[Some("a"), None]), all(Remedy::Retry, "k")] {
        assert_eq!(code_of(world.call("a", request)), ErrorCode::Overloaded);
    }
    assert_eq!(world.ok("a", batch(None, &[Some("a")])), first);
    let dismissed = world.ok("a", all(Remedy::Dismiss, "k"));
    assert!(matches!(dismissed, Response::Cleared(Cleared { done: 2, skipped: 0, rest: None, .. })));
}

#[test]
fn a_step_that_its_leader_does_not_outlive_counts_and_retries_each_failure_once() {
    let world = &mut World::new(Mode::Warm);
    with_two_failures(world);
    world.disk.cuts = Some(Vec::new());
    world.ok("a", all(Remedy::Retry, "k"));
    let cuts = world.disk.cuts.take().unwrap();
    for tables in cuts.into_iter().chain([world.disk.tables.clone()]) {
        let world = &mut World::new(Mode::Warm);
        world.disk.tables = tables;
        world.reopen();
        let fail_again = |world: &mut World| {
            let pending = world.pending("a").len();
            (0..pending)
                .for_each(|_| _ = world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]));
            pending
        };
        let before_the_repeat = fail_again(world);
        let answer = world.ok("a", all(Remedy::Retry, "k"));
        assert_eq!(before_the_repeat + fail_again(world), 2);
        assert!(matches!(answer, Response::Cleared(Cleared { done: 2, skipped: 0, rest: None, .. })));
    }
}

#[test]
fn a_post_is_found_by_its_key_under_the_next_leader_and_while_the_time_is_unknown() {
    in_every_mode(|world| {
        world.install("a");
        let find = || Request::FindPost { user: "ann".into(), key: "k".into() };
        assert_eq!(world.ok("a", find()), Response::Done);
        let accepted = world.ok("a", post("1", Some("k"), 0));
        world.change_leader();
        world.now.is_unknown = true;
        assert_eq!(world.ok("a", find()), accepted);
    });
}

#[test]
fn a_mistyped_name_does_not_become_a_space() {
    let world = &mut World::with_executors(Mode::Warm, 1);
    with_two_failures(world);
    world.ok("b", all(Remedy::Retry, "k"));
    assert!(world.call("c", batch(Some("k"), &[None])).is_err());
    world.ok("d", Request::FindPost { user: "ann".into(), key: "k".into() });
    world.pass(100);
    assert_eq!(crate::intake::listed(world), Ok(1));
}

#[test]
fn a_batch_uses_its_own_key_even_if_all_its_events_are_known() {
    in_every_mode(|world| {
        world.install("a");
        let first = world.ok("a", batch(None, &[Some("a"), Some("b")]));
        for _ in 0..2 {
            assert_eq!(world.ok("a", batch(Some("known"), &[Some("a"), Some("b")])), first);
            world.ok("a", batch(Some("empty"), &[]));
            for key in ["known", "empty"] {
                assert_eq!(code_of(world.call("a", batch(Some(key), &[None]))), ErrorCode::KeyReused);
            }
            world.change_leader();
        }
    });
}
