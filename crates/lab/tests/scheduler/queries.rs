//! Clients' reads that are slow, many or large.

use std::collections::BTreeMap;

use tidewell_executor::Config;
use tidewell_model::Millis;
use tidewell_model::request::{LoadFault, QueryCall, Response, Selection};
use tidewell_model::run::ListQuery;
use tidewell_model::wave::IdRange;

use crate::language::{Op, get, id, name, padded};
use crate::user::SPACE;
use crate::watchers::Watchers;
use crate::world::{Setup, World};

const PATIENCE: Millis = 5_000;

pub fn query(world: &World, ops: Vec<Op>) -> Selection {
    let args = world.library.steps(ops);
    Selection::Query(Box::new(QueryCall { program: name("p"), name: name("ask"), args, user: "ada".into() }))
}

#[test]
fn twice_as_many_slow_queries_as_fit_their_patience_still_get_answers_and_the_rest_are_dropped() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy_plain(&["p"]);
    let slow = query(&world, vec![Op::Spin(700)]);
    let calls = [(); 14].map(|()| world.start_read_within(SPACE, slow.clone(), PATIENCE));
    world.run_for(PATIENCE + 100);
    assert!(
        calls.iter().all(|call| world.answers.contains_key(call)),
        "none runs for an asker that has gone"
    );
    let answered = calls.iter().filter(|call| world.answers[call].is_ok()).count();
    assert!(answered >= 3, "{answered} were answered");
    world.finish();
}

/// Whether queries of five slices are answered in time, beside 40 looping spaces and so many loops in their own.
fn are_answered_beside_loops(own: usize) -> bool {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    let others = (0..40 * world.nodes.len()).map(|n| format!("s{n}:loop"));
    let loops = Vec::from_iter(others.chain((0..own).map(|n| format!("loop{n}"))));
    world.deploy_plain(&Vec::from_iter(loops.iter().map(String::as_str).chain(["p"])));
    loops.iter().for_each(|program| _ = world.post(program, vec![Op::Spin(100_000)]));
    (0..5).all(|_| {
        let (call, began) =
            (world.start_read_within(SPACE, query(&world, vec![Op::Spin(5)]), PATIENCE), world.now);
        world.answer(call).is_ok() && world.now - began < 2_000
    })
}

#[test]
fn a_query_gets_its_spaces_share_beside_dozens_of_spaces_with_long_handlers() {
    assert_eq!([0, 7].map(are_answered_beside_loops), [true; 2]);
}

#[test]
fn queries_that_never_leave_the_thread_idle_keep_no_trigger_from_firing() {
    for (clients, slices) in [(12, 15), (400, 0)] {
        let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
        let names = Vec::from_iter((0..20).map(|n| format!("v{n}")));
        let values = names.iter().map(|name| (name.as_str(), vec![get("count"), Op::Spin(2)]));
        world.deploy_following("p", &["@p/"], values.collect());
        world.settle();
        let (asked, mut calls) = (query(&world, vec![Op::Spin(slices)]), Vec::new());
        for ms in 0..8_000 {
            calls.retain(|call| !world.answers.contains_key(call));
            calls.resize_with(clients, || world.start_read_within(SPACE, asked.clone(), PATIENCE));
            if ms == 200 {
                world.put("count", 1);
            }
            world.step();
        }
        assert_eq!(crate::followers::told(&world).len(), names.len(), "{clients}");
        world.finish();
    }
}

/// Which try is the first to be answered, and how many writes did not wait. Each names another cold document.
fn chase_under_writes(loads: &[&'static str], delay: Millis, pause: Millis) -> (Option<usize>, usize) {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.fault("far/", LoadFault::Delay(delay));
    let ops = [get("pointer")].into_iter().chain(loads.iter().map(|it| Op::Follow(it)));
    let chase = query(&world, ops.collect());
    let mut prompt_writes = 0;
    let answered = (0..16).position(|_| {
        let call = world.start_read_within(SPACE, chase.clone(), PATIENCE);
        world.run_until("the try ends", |world| {
            let write = world.put("pointer", world.now);
            world.run_for(pause);
            prompt_writes += usize::from(world.answers.contains_key(&write));
            world.answers.contains_key(&call)
        });
        world.answers[&call].is_ok()
    });
    world.finish();
    (answered, prompt_writes)
}

#[test]
fn a_query_that_a_client_keeps_redirecting_is_answered() {
    assert!(chase_under_writes(&["far/"], 200, 100).0.is_some());
}

#[test]
fn a_query_with_a_slow_load_that_a_client_keeps_redirecting_is_answered_at_its_second_try() {
    for (delay, pause) in [(1_000, 100), (2_500, 100), (2_700, 1)] {
        assert_eq!(chase_under_writes(&["far/"], delay, pause).0, Some(1), "{delay} {pause}");
    }
}

#[test]
fn a_query_that_cannot_end_even_in_a_turn_leaves_writers_most_of_the_time() {
    let (answered, prompt_writes) = chase_under_writes(&["far/a/", "far/b/", "far/c/"], 2_000, 100);
    assert!(answered.is_none() && prompt_writes > 600, "{prompt_writes} of 800 writes");
}

#[test]
fn two_callers_of_a_query_that_cannot_end_leave_writers_most_of_the_time() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.fault("far/", LoadFault::Delay(2_000));
    let loads = ["far/a/", "far/b/", "far/c/"].map(Op::Follow);
    let chase = query(&world, [get("pointer")].into_iter().chain(loads).collect());
    let mut prompt_writes = 0;
    for round in 0..800 {
        if round % 26 == 0 {
            world.start_read_within(SPACE, chase.clone(), PATIENCE);
        }
        let write = world.put("pointer", world.now);
        world.run_for(100);
        prompt_writes += usize::from(world.answers.contains_key(&write));
    }
    assert!(prompt_writes > 600, "{prompt_writes} of 800 writes");
    world.finish();
}

/// How many of 800 writes did not wait, beside calls that each have 8 s of loads. Each adds `salt` to its steps.
fn prompt_writes_beside_endless_calls(salt: impl Fn(u64) -> u64, through_a_value: bool) -> usize {
    let mut world = World::default();
    // After so much, no neighbours are loaded ahead.
    let large = ["a", "b", "c", "d"];
    world.put_all(large.into_iter().map(|doc| (doc.into(), padded(0, 500_000))));
    world.fault("far/", LoadFault::Delay(160));
    let loads = (0..50).map(|n| Op::Follow(format!("far/{n}/").leak()));
    let mut ops = Vec::from_iter(large.into_iter().chain(["pointer"]).map(get).chain(loads));
    let value = through_a_value.then(|| ("far", std::mem::replace(&mut ops, vec![get("@p/far")])));
    world.deploy("p", Vec::from_iter(value));
    let (mut calls, mut prompt_writes) = (BTreeMap::new(), 0);
    for round in 0..800 {
        if round % 26 == 0 {
            let new = |salt: &u64| query(&world, [ops.clone(), vec![Op::Add(*salt)]].concat());
            let call = calls.entry(salt(round)).or_insert_with_key(new).clone();
            world.start_read_within(SPACE, call, PATIENCE);
        }
        let write = world.put("pointer", world.now);
        world.run_for(100);
        prompt_writes += usize::from(world.answers.contains_key(&write));
    }
    world.finish();
    prompt_writes
}

#[test]
fn callers_of_a_query_with_too_many_loads_leave_writers_most_of_the_time() {
    let prompt_writes = prompt_writes_beside_endless_calls(|_| 0, false);
    assert!(prompt_writes > 500, "{prompt_writes} of 800 writes");
}

#[test]
fn queries_that_cannot_end_leave_writers_most_of_the_time_also_if_they_differ_or_wait_for_a_value() {
    for through_a_value in [false, true] {
        let prompt_writes = prompt_writes_beside_endless_calls(|round| round, through_a_value);
        assert!(prompt_writes > 600, "{through_a_value}: {prompt_writes} of 800 writes");
    }
}

/// Makes 400 writes, after each of which a value that nobody reads has 2 s of new loads. Tells how many did not wait.
fn prompt_writes_beside_an_unread_value(world: &mut World) -> usize {
    let large = ["a", "b", "c", "d"];
    world.put_all(large.into_iter().map(|doc| (doc.into(), padded(0, 500_000))));
    world.fault("far/", LoadFault::Delay(100));
    let loads = (0..20).map(|n| Op::Follow(format!("far/{n}/").leak()));
    let ops = large.into_iter().chain(["pointer"]).map(get).chain(loads);
    world.deploy("p", vec![("unread", ops.collect())]);
    let is_prompt = |_: &u32| {
        let write = world.put("pointer", world.now);
        world.run_for(100);
        world.answers.contains_key(&write)
    };
    (0..400).filter(is_prompt).count()
}

#[test]
fn a_value_with_slow_loads_that_nobody_reads_leaves_writers_alone() {
    let mut world = World::default();
    let prompt_writes = prompt_writes_beside_an_unread_value(&mut world);
    assert_eq!(prompt_writes, 400);
    let call = world.start_read_within(SPACE, Selection::Ids(vec![id("@p/unread")]), PATIENCE);
    assert!(matches!(world.answer(call), Ok(Response::Docs(_))));
    world.finish();
}

#[test]
fn an_unread_value_beside_a_followed_one_holds_no_write() {
    let mut world = World::default();
    world.deploy_following("q", &["@q/other"], vec![("other", vec![Op::Add(7)])]);
    assert_eq!(prompt_writes_beside_an_unread_value(&mut world), 400);
    world.finish();
}

#[test]
fn writers_give_way_to_a_slow_value_that_a_followed_one_reads() {
    let mut world = World::default();
    world.deploy_following("q", &["@q/other"], vec![("other", vec![get("@p/unread")])]);
    world.settle();
    prompt_writes_beside_an_unread_value(&mut world);
    assert!(crate::followers::told(&world).len() >= 2);
    world.finish();
}

#[test]
fn reads_that_wait_for_one_value_leave_room_for_a_read_of_another() {
    let mut world = World::default();
    world.fault("slow", LoadFault::Flaky(600_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("ready", vec![Op::Add(7)])]);
    for _ in 0..4_200 {
        world.start_read(SPACE, Selection::Ids(vec![id("@p/late")]));
        world.step();
    }
    let call = world.start_read(SPACE, Selection::Ids(vec![id("@p/ready")]));
    assert!(matches!(world.answer(call), Ok(Response::Docs(_))));
    world.finish();
}

#[test]
fn a_listing_with_a_limit_keeps_no_document_beyond_it_in_the_cache() {
    const BUDGET: usize = 1 << 20;
    let first = Op::List(ListQuery { prefix: "files/".into(), after: None, limit: Some(1), reverse: false });
    for is_watched in [true, false] {
        let executor = Config { memory_budget: BUDGET, ..Config::new(0, 0) };
        let mut world = World::new(Setup { executor, ..Setup::default() });
        world.deploy_plain(&["p"]);
        world.put("files/0", 1);
        let mut watchers = Watchers::default();
        let unfinished = if is_watched {
            watchers.add("p", &world.library.steps(vec![first.clone()]), "ada");
            None
        } else {
            world.fault("slow", LoadFault::Flaky(600_000));
            Some(world.start_read(SPACE, query(&world, vec![first.clone(), get("slow")])))
        };
        watchers.run_for(&mut world, 50);
        world.put_all((1..200).map(|n| (format!("files/{n}"), padded(n, 100_000))));
        watchers.run_for(&mut world, 100);
        assert!(unfinished.is_none_or(|call| !world.answers.contains_key(&call)));
        assert!(watchers.updates().all(|updates| updates == 1));
        let cached = world.holder_stats().cache_bytes;
        assert!(cached < 2 * BUDGET as u64, "{cached} bytes are cached");
        world.finish();
    }
}

#[test]
fn a_page_of_stale_derived_values_ends_at_its_size_however_large_the_rest_are() {
    let mut world = World::default();
    world.fault("slow", LoadFault::Flaky(600_000));
    let names: Vec<_> = (100..400).map(|n| format!("v{n}")).collect();
    let large = names.iter().map(|name| (name.as_str(), vec![Op::Pad(1_000_000)]));
    world.deploy("p", large.collect());
    world.deploy("q", vec![("stale", vec![get("slow")])]);
    let page = world.try_read(SPACE, Selection::List { range: IdRange::under("@p/"), limit: 1_000 }).unwrap();
    let listed: Vec<_> = page.docs.iter().map(|(id, _)| id.as_str()).collect();
    assert_eq!((listed, page.more), (vec!["@p/v100", "@p/v101", "@p/v102", "@p/v103", "@p/v104"], true));
}
