//! Chains of triggers beside clients that keep writing.

use std::rc::Rc;

use tidewell_model::request::{Request, Response};

use crate::language::{Op, get, increment};
use crate::user::SPACE;
use crate::world::{Setup, World};

const TOTALS: [&str; 3] = ["total/0", "total/1", "total/2"];

/// One trigger on the totals.
fn with_trigger(ops: Vec<Op>) -> World {
    let mut world = World::new(Setup { steps_per_ms: 100, ..Setup::default() });
    world.library.on_change.borrow_mut().insert("total/".into(), Rc::new(ops));
    world.deploy_following("p", &["total/"], Vec::new());
    world
}

fn failures(world: &mut World) -> usize {
    let Ok(Response::Failures(page)) = world.ask(SPACE, Request::Failures { after: 0, limit: 100 }) else {
        panic!("no list of failures")
    };
    page.items.len()
}

/// Writes a document a hundred times or more, with a pause after each.
fn keep_writing(world: &mut World, doc: &str, pause: u64) {
    for value in 1..=3_000 / pause {
        world.put(doc, 1_000 * value);
        world.run_for(pause);
    }
}

#[test]
fn chains_that_share_an_input_go_on_while_each_step_answers_a_change_of_it() {
    let mut world = with_trigger(vec![get("price"), Op::SetChanged]);
    TOTALS.iter().for_each(|total| _ = world.put(total, 1));
    keep_writing(&mut world, "price", 1);
    world.settle();
    assert_eq!(failures(&mut world), 0);
    assert_eq!(TOTALS.map(|total| world.value(total)), [3_000_000; 3]);
    world.finish();
}

#[test]
fn chains_that_also_write_without_a_cause_are_cut() {
    let mut world =
        with_trigger(vec![get("clock"), Op::Times(0), Op::GetChanged, Op::Add(1), Op::SetChanged]);
    TOTALS.iter().for_each(|total| _ = world.put(total, 1));
    keep_writing(&mut world, "clock", 30);
    assert!(failures(&mut world) >= TOTALS.len() - 1);
    world.finish();
}

/// Until a chain has made 64 hops after a client's write, nothing tells it from one that will end by itself.
#[test]
#[should_panic(
    expected = "known issue: a runaway trigger is not cut while clients keep writing its document"
)]
fn known_issue_a_runaway_on_a_document_that_clients_keep_writing_is_not_cut() {
    let mut world = with_trigger(increment(TOTALS[0]));
    keep_writing(&mut world, TOTALS[0], 30);
    let while_writing = failures(&mut world);
    world.settle();
    assert!(failures(&mut world) > 0, "it is cut once they stop");
    assert!(
        while_writing > 0,
        "known issue: a runaway trigger is not cut while clients keep writing its document"
    );
}

#[test]
fn cycles_of_two_triggers_go_on_while_each_round_answers_a_change() {
    let mut world = with_trigger(vec![get("price"), Op::SetTwin("copy/")]);
    world
        .library
        .on_change
        .borrow_mut()
        .insert("copy/".into(), Rc::new(vec![Op::GetChanged, Op::SetTwin("total/")]));
    world.deploy_following("q", &["copy/"], Vec::new());
    TOTALS.iter().for_each(|total| _ = world.put(total, 1));
    keep_writing(&mut world, "price", 1);
    world.settle();
    assert_eq!(failures(&mut world), 0);
    assert_eq!(TOTALS.map(|total| world.value(total)), [3_000_000; 3]);
    world.finish();
}
