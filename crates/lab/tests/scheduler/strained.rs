//! With too little memory, too few loads or too small waves, work is slow, but none of it stands still.

use tidewell_executor::Config;
use tidewell_model::Message;
use tidewell_model::load::Load;
use tidewell_model::request::{LoadFault, Request, Selection};

use crate::language::{Op, get, id, increment, list, padded, set};
use crate::user::SPACE;
use crate::world::{Setup, World, loads_in};

fn without_memory() -> Setup {
    Setup { executor: Config { memory_budget: 1, ..Config::new(0, 0) }, ..Setup::default() }
}

/// Lists large documents, one after another.
fn walk(world: &mut World, prefix: &str, length: usize) -> Vec<Op> {
    let docs = Vec::from_iter((0..length).map(|n| format!("{prefix}{n}")));
    world.put_all(docs.iter().map(|doc| (doc.clone(), padded(1, 20_000))));
    docs.iter().map(|doc| list(doc)).collect()
}

#[test]
fn a_handler_that_has_lost_does_not_wait_again_for_what_its_derived_values_loaded() {
    let mut world = World::new(without_memory());
    let mut value = |prefix, length| [vec![get("source")], walk(&mut world, prefix, length)].concat();
    let derived = vec![("a", value("cold/a", 5)), ("b", value("cold/b", 7)), ("c", value("cold/c", 9))];
    world.deploy("p", derived);
    world.deploy_plain(&["writer"]);
    world.settle();
    world.fault("cold/", LoadFault::Delay(30));
    world.run("writer", increment("source"));
    let (began, event) = (world.now, world.post("p", vec![get("@p/a"), get("@p/b"), get("@p/c")]));
    world.run_until("the handler gets through", |world| {
        world.post("writer", increment("source"));
        world.run_for(20);
        world.is_done(&event)
    });
    assert!(world.now - began < 900, "{} ms", world.now - began);
    world.finish();
}

#[test]
fn a_run_that_is_withdrawn_keeps_its_documents() {
    let mut world = World::new(without_memory());
    world.put_all([("large".into(), padded(1, 20_000))].into_iter());
    world.deploy_plain(&["p"]);
    world.filter = Box::new(|message| {
        Some(if matches!(message, Message::Call { request: Request::Wave(_), .. }) { 50 } else { 0 })
    });
    let loads = world.record(|message| loads_in(message).any(|doc| doc == "large"));
    let event = world.post("p", vec![get("direct"), Op::Follow("far/"), get("large"), set("sum")]);
    world.run_until("it has run", |world| world.total(|stats| stats.runs) == 1);
    world.fault("far/", LoadFault::Delay(500));
    world.put("direct", 100);
    assert_eq!((world.result(&event), loads.borrow().len()), (101, 1));
    world.finish();
}

#[test]
fn a_derived_value_loads_in_the_place_of_the_oldest_event_that_waits_for_it() {
    let executor = Config { loads_in_flight: 4, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    world.deploy("p", vec![("chase", vec![get("pointer"), Op::Follow("cold/")])]);
    let crowd = Vec::from_iter((0..20).map(|n| format!("q{n}")));
    crowd.iter().for_each(|program| world.deploy_plain(&[program]));
    world.settle();
    world.fault("gate", LoadFault::Flaky(200));
    let oldest = world.post("p", vec![get("gate"), get("@p/chase")]);
    let docs = |program| Op::Many((0..400).map(|n| id(&format!("{program}/{n}"))).collect());
    let younger = Vec::from_iter(crowd.iter().map(|program| world.post(program, vec![docs(program)])));
    world.run_for(20);
    world.put("pointer", 1);
    world.result(&oldest);
    assert!(younger.iter().filter(|event| world.is_done(event)).count() < 10);
    world.finish();
}

#[test]
fn events_and_reads_take_turns_with_their_loads() {
    let executor = Config { loads_in_flight: 4, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")])]);
    world.deploy_plain(&["q"]);
    world.run("q", Vec::new());
    let docs = |prefix: &str| Vec::from_iter((0..100).map(|n| id(&format!("{prefix}/{n}"))));
    let read = |world: &mut World, n| {
        world.start_read(SPACE, Selection::Ids([vec![id("@p/none")], docs(&format!("read{n}"))].concat()))
    };
    let reads = Vec::from_iter((0..40).map(|n| read(&mut world, n)));
    let answered = |world: &World| reads.iter().filter(|read| world.answers.contains_key(read)).count();
    world.run("q", vec![Op::Many((0..10).flat_map(|n| docs(&format!("run{n}"))).collect())]);
    assert!((5..20).contains(&answered(&world)), "{}", answered(&world));
    world.finish();
}

/// The derived values' nodes cannot be evicted.
#[test]
fn the_cache_is_not_emptied_again_and_again_where_that_frees_next_to_nothing() {
    let mut world = World::new(without_memory());
    let names = Vec::from_iter((0..500).map(|n| format!("d{n}")));
    world.deploy("many", names.iter().map(|name| (&**name, vec![Op::Add(1)])).collect());
    world.deploy_plain(&["p"]);
    world.settle();
    world.fault("slow", LoadFault::Flaky(10_000));
    world.post("many", vec![get("slow")]);
    world.run_for(1_000);
    let loads = world.record(|message| loads_in(message).any(|doc| doc == "count"));
    for _ in 0..100 {
        world.run("p", increment("count"));
        world.run_for(20);
    }
    assert!(loads.borrow().len() <= 5, "{}", loads.borrow().len());
    world.finish();
}

#[test]
fn code_that_a_waiting_run_holds_is_not_loaded_again() {
    let mut world = World::new(without_memory());
    world.deploy_plain(&["parked", "same"]);
    let others = ["x", "y", "z"];
    others.iter().for_each(|program| _ = world.deploy_streams(program, &["run", program], Vec::new()));
    world.fault("slow", LoadFault::Flaky(5_000));
    world.post("parked", vec![get("slow")]);
    others.iter().for_each(|program| _ = world.run(program, Vec::new()));
    let loads = world.record(|message| {
        matches!(message, Message::Call { request: Request::Load(batch), .. }
            if batch.loads.iter().any(|load| matches!(load, Load::Code(_))))
    });
    world.run("same", Vec::new());
    assert_eq!(loads.borrow().len(), 0);
    world.finish();
}

#[test]
fn small_waves_do_not_lift_the_limit_that_a_large_one_has_brought() {
    let mut world = World::new(Setup { wave_bytes: 4_096, max_delay: 10, ..Setup::default() });
    world.deploy_plain(&["p"]);
    for n in 0..100 {
        // A burst, and then events that come alone.
        (0..8).for_each(|_| _ = world.post("p", vec![Op::Pad(500), set(&format!("out/{n}"))]));
        (0..5).for_each(|_| _ = world.run("p", Vec::new()));
    }
    assert!(world.total(|stats| stats.conflicts) < 30);
    world.finish();
}

/// Each of its values follows a pointer to a cold document, and another program keeps moving the pointer.
#[test]
fn a_handler_that_waits_for_one_derived_value_after_another_gets_through() {
    let mut world = World::default();
    let names = ["a", "b", "c", "d", "e", "f"];
    let prefixes = ["far/a", "far/b", "far/c", "far/d", "far/e", "far/f"];
    let chase = |n: usize| {
        let follows = [&prefixes[n]].into_iter().chain(&prefixes[..=n]).map(|prefix| Op::Follow(prefix));
        [get("pointer")].into_iter().chain(follows).collect()
    };
    world.deploy("p", (0..6).map(|n| (names[n], chase(n))).collect());
    world.deploy_plain(&["mover"]);
    world.settle();
    world.fault("far/", LoadFault::Delay(80));
    world.run("mover", increment("pointer"));
    let (values, own) =
        (names.map(|name| get(&format!("@p/{name}"))), ["far/x", "far/y", "far/z"].map(Op::Follow));
    let (began, event) = (world.now, world.post("p", [&values[..], &own].concat()));
    world.run_until("the handler gets through", |world| {
        world.try_post("mover", increment("pointer"));
        world.run_for(20);
        world.is_done(&event)
    });
    assert!(world.now - began < 2_500, "{} ms", world.now - began);
    world.finish();
}
