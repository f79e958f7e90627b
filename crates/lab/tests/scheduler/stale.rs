//! A handler's outcome does not depend on whether the derived values that it reads are current.

use tidewell_model::request::LoadFault;
use tidewell_model::{EventErrorCode, limits, mark};

use crate::language::{Op, get, id, set};
use crate::world::World;

/// A large value of `n`. Its first evaluation is costly, so the next shared one rests.
fn large() -> Vec<Op> {
    vec![get("n"), Op::IfEven(vec![Op::Spin(1_000)]), Op::Pad(1_000_000)]
}

fn with_a_large_value(is_current: bool) -> World {
    let mut world = World::default();
    world.deploy("p", vec![("v", large())]);
    world.settle();
    world.put("n", 1);
    if is_current {
        world.read("@p/v");
    }
    world
}

/// So many megabytes are more than a run may read.
fn reads_between_writes(doc: &str) -> Vec<Op> {
    let times = limits::RUN_READ_BYTES / 1_000_000 + 2;
    (0..times).flat_map(|_| [set(doc), get("@p/v")]).collect()
}

#[test]
fn a_stale_value_that_the_writes_do_not_reach_counts_once() {
    for is_current in [true, false] {
        let mut world = with_a_large_value(is_current);
        let ops = reads_between_writes("bill");
        assert_eq!(world.run("p", ops.clone()), ops.len() as u64 / 2);
        world.finish();
    }
}

/// No run would be charged for a walk that the scheduler made between its slices.
#[test]
fn a_read_makes_its_own_walk_for_a_value_behind_a_stale_one() {
    let mut world = World::default();
    world.deploy("p", vec![("v", large()), ("w", vec![get("m")])]);
    world.settle();
    world.put("n", 1);
    mark::take_trail();
    world.run("p", vec![set("bill"), Op::Many(vec![id("@p/v"), id("@p/w")])]);
    assert!(mark::take_trail().iter().any(|mark| mark.text.starts_with("a read walks from own writes")));
    world.finish();
}

#[test]
fn a_value_that_the_writes_reach_counts_each_time() {
    for is_current in [true, false] {
        let mut world = with_a_large_value(is_current);
        let ops = reads_between_writes("n").into_iter().flat_map(|op| [Op::Times(0), Op::Add(1), op]);
        let event = world.post("p", ops.collect());
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
        world.finish();
    }
}

/// The model has no limits, so this history is not replayed.
#[test]
fn a_stale_value_with_too_many_inputs_is_an_error_to_a_handler_that_has_written() {
    let docs = (0..limits::DERIVED_INPUT_BYTES / 200 + 1).map(|n| id(&format!("{n:0200}")));
    let many = Op::Many(docs.collect());
    for is_current in [true, false] {
        let mut world = World::default();
        world.put("n", 1);
        world.deploy("p", vec![("v", vec![Op::Spin(100), get("n"), Op::IfEven(vec![many.clone()])])]);
        world.settle();
        world.put("n", 2);
        if is_current {
            world.read("@p/v");
        }
        let event = world.post("p", vec![set("bill"), get("@p/v")]);
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
    }
}

#[test]
fn a_handler_that_waits_for_stale_values_does_not_fail_for_a_load_that_its_writes_avoid() {
    let mut world = World::default();
    world.deploy("p", vec![("v", large()), ("w", vec![get("n"), get("choice"), Op::Follow("doc/")])]);
    world.settle();
    world.fault("doc/1", LoadFault::Fail);
    world.put("n", 1);
    let avoid = vec![Op::Times(0), Op::Add(1), set("choice"), get("@p/w")];
    assert_eq!(world.run("p", [reads_between_writes("bill"), avoid].concat()), 3);
    world.finish();
}

/// The model has no limits, so this history is not replayed.
#[test]
fn no_handler_commits_on_a_value_that_is_too_large_for_its_triggers() {
    for before in [Vec::new(), vec![set("bill")]] {
        let mut world = World::default();
        (0..20).for_each(|n| _ = world.deploy_following(&format!("ear{n}"), &["@p/"], Vec::new()));
        world.put("n", 1);
        world.deploy("p", vec![("v", vec![get("n"), Op::IfEven(vec![Op::Pad(1_000_000)])])]);
        world.settle();
        world.put("n", 2);
        let event = world.post("p", [before, vec![get("@p/v")]].concat());
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
    }
}
