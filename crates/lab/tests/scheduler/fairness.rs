//! Handlers, clients' reads and derived values share a space, and none of them may starve another.

use tidewell_executor::Config;
use tidewell_model::Message;
use tidewell_model::request::{LoadFault, Request, Response, Selection};

use crate::language::{Op, get, id, increment, name};
use crate::user::SPACE;
use crate::world::{CLIENT, Setup, World};

fn read_of(ids: &[String]) -> Selection {
    Selection::Ids(ids.iter().map(|doc| id(doc)).collect())
}

#[test]
fn waiting_reads_do_not_use_up_the_jobs_of_a_space_that_is_short_of_memory() {
    let executor = Config { memory_budget: 1, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("copy", vec![get("count")])]);
    world.run_for(100);
    (0..40).for_each(|_| _ = world.start_read(SPACE, read_of(&["@p/late".into()])));
    world.run_for(100);
    world.take_started();
    let event = world.post("p", increment("count"));
    world.run_for(500);
    assert!(world.is_done(&event));
    assert!(world.take_started().contains(&"@p/copy".into()));
    world.finish();
}

#[test]
fn more_reads_than_the_thread_can_answer_leave_time_for_handlers() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("copy", vec![get("count")])]);
    world.run_for(100);
    let mut events = Vec::new();
    for ms in 0..1_000 {
        (0..6).for_each(|_| _ = world.start_read(SPACE, read_of(&["@p/copy".into()])));
        if ms == 100 {
            events.push(world.post("p", increment("other")));
        }
        // So that the space takes turns, which must end too.
        if ms % 10 == 0 {
            world.put("count", ms);
        }
        world.step();
    }
    assert!(world.is_done(&events[0]));
    world.finish();
}

#[test]
fn a_read_of_more_values_than_a_wave_carries_is_answered_while_they_keep_changing() {
    let executor = Config { derived_bytes: 200, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, max_delay: 5, ..Setup::default() });
    let names: Vec<_> = (0..10).map(|n| format!("d{n}")).collect();
    world.deploy("p", names.iter().map(|name| (&**name, vec![get("count"), Op::Pad(100)])).collect());
    let all: Vec<_> = names.iter().map(|name| format!("@p/{name}")).collect();
    let mut read = None;
    for ms in 0..1_000 {
        world.post("p", increment("count"));
        if ms == 100 {
            read = Some(world.start_read(SPACE, read_of(&all)));
        }
        world.step();
    }
    assert!(world.answers[&read.unwrap()].is_ok());
    world.finish();
}

/// Askers give up and ask again, so a line that is longer than their patience would never be worked off.
#[test]
fn reads_that_the_thread_cannot_keep_up_with_are_refused_before_the_line_grows_long() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("copy", vec![get("count")])]);
    world.run_for(100);
    let selection = read_of(&["@p/copy".into()]);
    let Ok(Response::AskExecutor(holder)) = world.ask(SPACE, Request::Read(selection.clone())) else {
        panic!("a value is stale");
    };
    let mut reads = Vec::new();
    for _ in 0..3_000 {
        for _ in 0..5 {
            let (id, space, selection) = (world.call_id(), name(SPACE), selection.clone());
            world.history.note_read(id.number, space.clone(), selection.clone(), holder.seq);
            world.deliver(CLIENT, holder.node, Message::Query { id, space, holder, selection });
            reads.push(id.number);
        }
        world.step();
    }
    world.run_for(700);
    assert!(reads.iter().all(|read| world.answers.contains_key(read)));
    assert!(reads.iter().rev().take(5_000).any(|read| world.answers[read].is_ok()));
}
