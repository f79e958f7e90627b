//! The load gate: no run sees a value that is still loading, and no waiter is forgotten.

use tidewell_executor::Config;
use tidewell_model::load::Loaded;
use tidewell_model::request::{Docs, LoadFault, Refusal, Response, Selection};
use tidewell_model::wave::IdRange;
use tidewell_model::{ErrorCode, EventErrorCode, Message};

use crate::language::{Op, get, id, increment, list, set};
use crate::queries::query;
use crate::user::SPACE;
use crate::world::{Setup, World, loads_in};

/// A derived value that took a default for a loading document would pass it on as settled.
#[test]
fn a_handler_waits_for_a_document_that_it_reaches_only_through_a_derived_value() {
    let mut world = World::default();
    world.deploy("p", vec![("view", vec![get("switch"), Op::Follow("slow/")])]);
    world.put("slow/1", 41);
    world.settle();
    world.fault("slow/", LoadFault::Delay(400));
    let began = world.now;
    assert_eq!(world.run("p", vec![Op::Add(1), set("switch"), Op::Times(0), get("@p/view")]), 42);
    world.put("slow/2", 50);
    world.put("switch", 2);
    assert_eq!(world.run("p", vec![get("@p/view")]), 52);
    assert!(world.now >= began + 800);
    world.finish();
}

/// Only an answer may release a waiter: not time, nor other loads, nor other programs' events.
#[test]
fn a_parked_event_outlasts_any_number_of_unrelated_wake_ups() {
    let mut world = World::default();
    world.deploy_plain(&["parked", "busy"]);
    world.put("slow/doc", 7);
    world.fault("slow/", LoadFault::Flaky(60_000));
    let parked = world.post("parked", vec![get("shared"), get("slow/doc")]);
    for round in 0..500 {
        world.run("busy", [increment("shared"), increment(&format!("cold/{round}"))].concat());
        world.run_for(100);
    }
    assert!(!world.is_done(&parked));
    assert_eq!(world.total(|stats| stats.parked_events), 1);
    assert_eq!(world.result(&parked), 507);
    world.finish();
}

#[test]
fn a_load_that_met_an_outage_is_tried_again_while_others_fill_all_room() {
    let executor = Config { loads_in_flight: 1, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    world.deploy_plain(&["parked", "greedy"]);
    world.fault("flaky/", LoadFault::Flaky(100));
    let parked = world.post("parked", vec![get("flaky/doc")]);
    world.run_for(50);
    let greedy = world.post("greedy", vec![Op::Many((0..5_000).map(|n| id(&format!("cold/{n}"))).collect())]);
    world.result(&parked);
    assert!(world.now < 500 && !world.is_done(&greedy), "at {} ms", world.now);
    world.finish();
}

/// By the time that its load arrives, the pointer names another cold document.
#[test]
fn an_event_finishes_though_each_attempt_starts_one_more_load() {
    for by_client in [false, true] {
        let mut world = World::default();
        world.deploy_plain(&["chaser", "mover"]);
        world.fault("far/", LoadFault::Delay(120));
        let chaser = world.post("chaser", vec![get("pointer"), Op::Follow("far/")]);
        world.run_until("the chase ends", |world| {
            if by_client {
                world.put("pointer", world.now);
            } else {
                world.post("mover", increment("pointer"));
            }
            world.run_for(5);
            world.is_done(&chaser)
        });
        assert!(world.now < 5_000);
        world.finish();
    }
}

/// Counting two waits and one answer would leave it parked for good.
#[test]
fn an_event_that_waits_twice_for_one_document_is_released_by_one_load() {
    let mut world = World::default();
    world.deploy("p", vec![("same", vec![get("doc")])]);
    world.deploy_plain(&["q"]);
    world.settle();
    world.evict();
    world.put("doc", 5);
    world.evict();
    let loads = world.record(|message| loads_in(message).any(|doc| doc == "doc"));
    let twice = vec![Op::Many(vec![id("doc"), id("absent"), id("@p/same"), id("doc"), id("absent")])];
    // With "p" first, the document would come with the opening and nothing would wait for it.
    let events = [world.post("q", twice.clone()), world.post("p", twice)];
    assert_eq!(events.map(|event| world.result(&event)), [15, 15]);
    assert_eq!(loads.borrow().iter().flat_map(loads_in).filter(|doc| *doc == "doc").count(), 1);
    world.finish();
}

#[test]
fn a_permanent_load_failure_fails_every_waiter_and_is_not_remembered() {
    let mut world = World::default();
    world.deploy(
        "d",
        vec![("inner", vec![get("switch"), Op::Follow("bad/")]), ("outer", vec![Op::Try(id("@d/inner"))])],
    );
    world.deploy_plain(&["a", "b", "c"]);
    world.put("bad/1", 10);
    world.settle();
    world.fault("bad/", LoadFault::Fail);
    world.put("switch", 1);
    let events = [
        world.post("a", vec![set("trace"), Op::Try(id("bad/1"))]),
        world.post("b", vec![Op::Try(id("@d/outer"))]),
        world.post("c", vec![list("bad/")]),
    ];
    let behind = world.post("a", vec![Op::Add(3)]);
    assert_eq!(events.map(|event| world.error(&event)), [EventErrorCode::LoadFailed; 3]);
    assert_eq!((world.result(&behind), world.read("trace")), (3, None));
    let read = world.try_read(SPACE, Selection::Ids(vec![id("@d/outer")]));
    assert!(matches!(read, Err(Refusal::Error(error)) if error.code == ErrorCode::LoadFailed));

    world.take_started();
    world.run_for(10_000);
    assert!(world.take_started().len() <= 10, "the derived values spin");
    world.clear_faults();
    assert_eq!(world.run("b", vec![get("@d/outer")]), 11);
    world.finish();
}

#[test]
fn a_load_that_failed_before_an_event_or_read_was_made_does_not_fail_it() {
    let mut world = World::default();
    world.deploy("d", vec![("value", vec![get("switch"), Op::Follow("bad/")])]);
    world.deploy_plain(&["a", "b", "c"]);
    world.put("bad/1", 10);
    world.settle();
    world.fault("bad/", LoadFault::Fail);
    let is_failure = |message: &Message| matches!(message, Message::Reply { result: Ok(Response::Loaded(reply)), .. } if reply.loaded.contains(&Loaded::Unreadable));
    world.filter = Box::new(move |message| Some(if is_failure(message) { 300 } else { 0 }));
    let failures = world.record(is_failure);
    world.put("switch", 1);
    world.post("a", vec![get("bad/1")]);
    world.run_until("the load has failed", |_| !failures.borrow().is_empty());

    world.clear_faults();
    let late = [world.post("b", vec![get("bad/1")]), world.post("c", vec![get("@d/value")])];
    assert_eq!(world.value("@d/value"), 11);
    assert_eq!(late.map(|event| world.result(&event)), [10, 11]);
    world.finish();
}

#[test]
fn no_kind_of_read_fails_by_a_load_that_an_equal_one_began_before_the_fault_ended() {
    let kinds: [fn(&World) -> Selection; 4] = [
        |_| Selection::Ids(vec![id("@p/value")]),
        |_| Selection::List { range: IdRange::under("@p/"), limit: 10 },
        |world| query(world, vec![get("bad/1")]),
        |world| query(world, vec![get("@p/value")]),
    ];
    for kind in kinds {
        let mut world = World::default();
        world.deploy("p", vec![("value", vec![get("switch"), Op::Follow("bad/")])]);
        world.put("bad/1", 10);
        world.settle();
        world.fault("bad/", LoadFault::Fail);
        let is_failure = |message: &Message| matches!(message, Message::Reply { result: Ok(Response::Loaded(reply)), .. } if reply.loaded.contains(&Loaded::Unreadable));
        world.filter = Box::new(move |message| Some(if is_failure(message) { 300 } else { 0 }));
        let failures = world.record(is_failure);
        world.put("switch", 1);
        let selection = kind(&world);
        world.start_read(SPACE, selection.clone());
        world.run_until("the load has failed", |_| !failures.borrow().is_empty());

        world.clear_faults();
        let late = world.start_read(SPACE, selection);
        let answer = world.answer(late);
        let is_sound = |docs: &Docs| matches!(&docs.docs[..], [(_, Some(found))] if found.value.is_ok());
        assert!(matches!(&answer, Ok(Response::Docs(docs)) if is_sound(docs)), "{answer:?}");
    }
}

/// By then the name may have another tenant.
#[test]
fn a_late_question_about_an_earlier_lease_is_not_told_what_waits() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.fault("slow/", LoadFault::Flaky(30_000));
    world.post("p", vec![get("slow/doc")]);
    world.run_for(100);
    let earlier = world.epoch();
    world.evict();
    world.run_for(100);
    assert_eq!(world.waits().programs.len(), 1);
    assert!(world.waits_at(earlier).is_none());
}

#[test]
fn a_parked_program_with_a_long_queue_holds_up_no_other_and_stays_in_the_store() {
    let mut world = World::default();
    world.deploy_plain(&["parked", "other"]);
    world.fault("slow/", LoadFault::Flaky(30_000));
    let first = world.post("parked", vec![get("slow/doc")]);
    (0..30_000).for_each(|_| drop(world.post("parked", [vec![Op::Times(3)], increment("count")].concat())));
    for _ in 0..2 {
        assert_eq!(world.run("other", vec![Op::Add(1)]), 1);
        assert!(world.nodes.iter().all(|node| node.executor.stats().cache_bytes < 3 << 20));
        // A former holder learns that it is one from its next load.
        world.run_for(1_000);
        assert!(!world.is_done(&first) && world.total(|stats| stats.cache_bytes) < 3 << 20);
        world.evict();
    }
    world.run_for(100);
    assert_eq!(world.waits().programs[0].1, r#"the load of the document "slow/doc""#);
    world.settle();
    assert_eq!(world.value("count"), 30_000);
    world.finish();
}

#[test]
fn a_program_that_has_loaded_its_documents_runs_its_next_event_before_they_are_evicted() {
    let mut world = World::new(Setup { steps_per_ms: 2, ..Setup::default() });
    let programs: Vec<_> = (0..50).map(|n| format!("p{n}")).collect();
    programs.iter().for_each(|program| world.deploy(program, Vec::new()));
    world.run("p0", Vec::new());
    world.fault("docs/", LoadFault::Flaky(200));
    for program in programs.iter().chain(&programs) {
        world.post(program, vec![get(&format!("docs/{program}"))]);
    }
    world.run_for(150);
    world.take_started();
    world.run_until("a second event starts", |world| !world.take_started().is_empty());
    assert!(world.total(|stats| stats.runs) < 10);
    world.finish();
}

fn evicted_with_a_view_of_count() -> World {
    let mut world = World::default();
    world.deploy("p", vec![("view", vec![get("count")])]);
    world.put("count", 4);
    world.settle();
    world.evict();
    world.settle();
    world
}

#[test]
fn what_a_programs_derived_values_read_comes_with_the_opening_of_its_space() {
    let mut world = evicted_with_a_view_of_count();
    let loads = world.record(|message| loads_in(message).any(|id| id == "count"));
    assert_eq!(world.run("p", vec![get("count")]), 4);
    assert!(loads.borrow().is_empty());
    world.finish();
}

#[test]
fn a_document_that_changes_while_its_space_opens_is_not_taken_from_the_opening() {
    let mut world = evicted_with_a_view_of_count();
    world.filter = Box::new(|message| {
        if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
            let changes = reply.loaded.iter_mut().filter(|loaded| matches!(loaded, Loaded::Changes(_)));
            changes.for_each(|loaded| *loaded = Loaded::Unavailable);
        }
        Some(0)
    });
    world.post("p", Vec::new());
    world.run_for(50);
    world.put("count", 5);
    world.filter = Box::new(|_| Some(0));
    assert_eq!(world.run("p", vec![get("count")]), 5);
    world.finish();
}

#[test]
fn written_documents_are_kept_only_once_a_run_has_loaded_from_their_folder() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    let write = |world: &mut World, numbers: std::ops::Range<u64>| {
        let before = world.total(|stats| stats.cache_bytes);
        numbers.for_each(|number| {
            world.run("p", vec![Op::Add(number), Op::Pad(500), set(&format!("log/{number}")), Op::Pad(0)]);
        });
        world.settle();
        world.total(|stats| stats.cache_bytes).saturating_sub(before)
    };
    write(&mut world, 0..10);
    assert!(write(&mut world, 10..110) < 10_000);
    let loads = world.total(|stats| stats.loads);
    assert_eq!(world.run("p", vec![get("log/7")]), 7);
    assert_eq!(world.total(|stats| stats.loads), loads + 1);
    assert!(write(&mut world, 110..210) > 50_000);
    assert_eq!(world.run("p", vec![get("log/110"), get("log/209")]), 319);
    assert_eq!(world.total(|stats| stats.loads), loads + 1);
    world.finish();
}
