//! A backlog gets only its own program's new events refused, and a confined program's triggers only large commits.

use tidewell_model::bounds::Can;
use tidewell_model::request::Request;
use tidewell_model::{ErrorCode, limits};

use crate::shorthand::*;
use crate::world::*;

fn with_two_programs() -> World {
    let mut world = World::with_executors(Mode::Warm, 1);
    for program in ["p", "q"] {
        world.ok("a", deploy(program, code(program, &[], &[program])));
    }
    world
}

/// Whether a post to the program is taken, and likewise a write that fires it.
fn takes(world: &mut World, to: &str) -> bool {
    let (mut request, value) = (post("1", None, 0), world.status("a").seq.to_string());
    if let Request::Post { program, .. } = &mut request {
        *program = name(to);
    }
    let [posted, written] = [request, Request::Commit(commit(&[(to, Some(&value))]))].map(|request| {
        let answer = world.call("a", request);
        answer.is_ok() || code_of(answer) != ErrorCode::Overloaded
    });
    assert_eq!(posted, written);
    posted
}

#[test]
fn a_full_queue_refuses_no_other_program_also_under_a_new_leader() {
    let world = &mut with_two_programs();
    (0..limits::PENDING_EVENTS_FOR_POSTS).for_each(|_| _ = world.post("a"));
    for _ in 0..2 {
        assert!((0..60).all(|_| takes(world, "q") && !takes(world, "p")));
        world.change_leader();
    }
}

#[test]
fn a_program_that_falls_behind_is_refused_and_a_burst_of_another_is_not() {
    let world = &mut with_two_programs();
    let refused_at = (0..100).find(|_| {
        let is_refused = (0..2).any(|_| world.call("a", post("1", None, 0)).is_err());
        world.pass(250);
        world.handle_next("a", Ok(json("1")), vec![]);
        is_refused
    });
    assert!(refused_at.is_some());
    assert!((0..40).all(|_| takes(world, "q")) && !takes(world, "p"));
    world.pass(300);
    world.handle_next("a", Ok(json("1")), vec![]);
    assert!(!takes(world, "q"), "now it is behind too");
}

#[test]
fn a_full_outbox_refuses_only_the_program_that_has_filled_it() {
    let world = &mut with_two_programs();
    while world.status("a").pending_effects < limits::OUTBOX_ROWS_FOR_POSTS {
        world.emit("a", vec![send("b", letter("p", "1")); 10_000]);
    }
    for _ in 0..2 {
        assert!(takes(world, "q") && !takes(world, "p"));
        world.change_leader();
    }
}

#[test]
fn a_full_outbox_is_not_blamed_on_the_program_whose_targets_come_first() {
    let world = &mut with_two_programs();
    world.put("a", "q", "0");
    let few = (0..1_500).map(|number| send(&format!("b{}", number % 100), letter("p", "1")));
    world.handle_next("a", Ok(json("1")), few.collect());
    while world.status("a").pending_effects < limits::OUTBOX_ROWS_FOR_POSTS {
        world.emit("a", vec![send("z", letter("p", "1")); 10_000]);
    }
    assert!(takes(world, "q") && !takes(world, "p"));
}

#[test]
fn only_a_large_commit_is_refused_for_the_triggers_of_confined_programs() {
    let world = &mut World::with_executors(Mode::Warm, 1);
    let docs = Vec::from_iter((0..40).map(|number| format!("doc/{number}")));
    docs.iter().for_each(|doc| _ = world.put("a", doc, &format!("{:?}", "x".repeat(1_000_000))));
    let deletion =
        |count| Request::Commit(commit(&Vec::from_iter(docs[..count].iter().map(|doc| (&**doc, None)))));
    for (programs, count) in [(0..1, 40), (1..20, 5)] {
        for number in programs {
            let mut request = deploy(&format!("p{number}"), code("audit", &[], &["doc/"]));
            if let Request::Deploy { bounds, .. } = &mut request {
                bounds.can = Some(Some(Can::parse(&["read"]).unwrap()));
            }
            world.ok("a", request);
        }
        assert_eq!(code_of(world.call("a", deletion(count))), ErrorCode::LimitExceeded);
    }
    world.ok("a", deletion(1));
    assert_eq!(world.status("a").pending_events, 20);
    world.ok("a", deletion(4));
    assert_eq!((world.status("a").pending_events, world.failures("a").len()), (80, 0));
}

#[test]
fn ids_do_not_make_a_commit_too_large_for_the_triggers_of_confined_programs() {
    let world = &mut World::with_executors(Mode::Warm, 1);
    for number in 0..20 {
        let mut request = deploy(&format!("p{number}"), code("audit", &[], &["doc/"]));
        if let Request::Deploy { bounds, .. } = &mut request {
            bounds.can = Some(Some(Can::parse(&["read"]).unwrap()));
        }
        world.ok("a", request);
    }
    let docs = Vec::from_iter((0..4_096).map(|number| format!("doc/{number:0500}")));
    let value = format!("{:?}", "x".repeat(1_022));
    world.ok("a", Request::Commit(commit(&Vec::from_iter(docs.iter().map(|doc| (&**doc, Some(&*value)))))));
}

#[test]
fn a_program_is_not_refused_for_effects_that_have_arrived() {
    let world = &mut with_two_programs();
    world.install("c");
    while world.status("a").pending_effects < limits::OUTBOX_ROWS_FOR_POSTS {
        world.emit("a", vec![send("b", letter("p", "1")); 10_000]);
    }
    for round in 0..26 {
        world.put("a", "q", &round.to_string());
        world.handle_next("a", Ok(json("1")), vec![send("c", letter("p", "1")); 10_000]);
        world.drain("a", "c");
    }
    assert!(takes(world, "q") && !takes(world, "p"));
}
