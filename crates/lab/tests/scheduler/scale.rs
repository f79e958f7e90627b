//! Large shapes, judged by how many runs, loads and bytes they take and never by the time.

use tidewell_executor::Config;
use tidewell_model::load::Load;
use tidewell_model::request::{LoadFault, Request};
use tidewell_model::run::ListQuery;
use tidewell_model::{EventErrorCode, Json, Message, Millis, limits, wire};

use crate::language::{Op, get, id, increment, list, padded, set};
use crate::world::{Setup, World, loads_in};

fn fast() -> Setup {
    Setup { steps_per_ms: 200, ..Setup::default() }
}

fn with_budget(memory_budget: usize) -> Setup {
    Setup { executor: Config { memory_budget, ..Config::new(0, 0) }, ..fast() }
}

#[test]
fn a_chain_of_ten_thousand_is_pushed_and_pulled_without_recursion() {
    let mut world = World::new(fast());
    world.deploy("c0000", vec![("v", vec![get("root")])]);
    (1..10_000).for_each(|n| {
        world.deploy(&format!("c{n:04}"), vec![("v", vec![get(&format!("@c{:04}/v", n - 1)), Op::Add(1)])])
    });
    world.settle();
    for (root, is_cold) in [(1, false), (2, true)] {
        world.take_started();
        if is_cold {
            world.evict();
        }
        let began = world.now;
        world.put("root", root);
        assert_eq!(world.value("@c9999/v"), 9_999 + root);
        world.settle();
        assert_eq!(world.take_started().len(), 10_000);
        assert!(world.now - began < 1_000, "the old values were loaded one by one");
    }
    world.finish();
}

#[test]
fn one_write_that_dirties_ten_thousand_large_values_goes_in_bounded_waves() {
    let mut world = World::new(fast());
    (0..10_000).for_each(|n| world.deploy(&format!("p{n}"), vec![("v", vec![get("root"), Op::Pad(8_000)])]));
    world.settle();
    let oversized = world.record(|message| {
        let mut frame = Vec::new();
        wire::encode(message, &mut frame);
        matches!(message, Message::Call { request: Request::Wave(_), .. }) && frame.len() > 8 << 20
    });
    world.take_started();
    world.run("p0", increment("root"));
    world.settle();
    assert_eq!(world.take_started().len(), 10_001);
    // A reader pulls them all at once, and the lease moves while most are still to be sent.
    world.put("root", 5);
    world.run("p0", vec![list("@")]);
    world.evict();
    world.settle();
    assert_eq!((world.value("@p9999/v"), oversized.borrow().len()), (5, 0));
    world.finish();
}

#[test]
fn a_loop_over_cold_documents_runs_once_in_a_cache_too_small_for_them() {
    let mut world = World::new(with_budget(100_000));
    world.deploy_plain(&["p"]);
    world.put_all((0..2_000).map(|n| (format!("docs/{n}"), padded(1, 1_000))));
    assert_eq!(world.run("p", (0..2_000).map(|n| get(&format!("docs/{n}"))).collect()), 2_000);
    world.run_for(100);
    world.run("p", vec![list("docs/")]);
    assert_eq!(world.take_started().len(), 2);
    world.run_for(100);
    assert!(world.total(|stats| stats.cache_bytes) <= 100_000);
    world.finish();
}

#[test]
fn a_loop_over_cold_documents_takes_few_round_trips_in_any_order() {
    for stride in [1, 1_999, 617] {
        let mut world = World::new(fast());
        world.deploy_plain(&["p"]);
        world.put_all((0..2_000).filter(|n| n % 10 != 0).map(|n| (format!("docs/{n}"), Json::of(&1))));
        let trips = world.record(|message| loads_in(message).next().is_some());
        let reads = (0..2_000).map(|n| get(&format!("docs/{}", n * stride % 2_000)));
        assert_eq!(world.run("p", reads.collect()), 1_800);
        assert_eq!(world.take_started().len(), 1);
        assert!(trips.borrow().len() < 200, "{} round trips at stride {stride}", trips.borrow().len());
        world.finish();
    }
}

#[test]
fn a_loop_neither_waits_for_nor_fails_with_a_neighbour_that_it_does_not_read() {
    for fault in [LoadFault::Fail, LoadFault::Delay(5_000), LoadFault::Flaky(5_000)] {
        let mut world = World::new(fast());
        world.deploy_plain(&["p"]);
        world.put_all((100..=140).map(|n| (format!("docs/{n}"), Json::of(&1))));
        world.fault("docs/140", fault);
        let began = world.now;
        assert_eq!(world.run("p", (100..140).map(|n| get(&format!("docs/{n}"))).collect()), 40);
        assert!(world.now < began + 5_000);
        world.clear_faults();
        world.finish();
    }
}

#[test]
fn a_loop_over_small_documents_leaves_their_large_neighbours_in_the_store() {
    let mut world = World::new(fast());
    world.deploy_plain(&["p"]);
    world.put_all((0..100).map(|n| (format!("users/{n}/name"), Json::of(&1))));
    world.put_all((0..100).map(|n| (format!("users/{n}/photo"), padded(1, 200_000))));
    assert_eq!(world.run("p", (0..100).map(|n| get(&format!("users/{n}/name"))).collect()), 100);
    assert!(world.total(|stats| stats.cache_bytes) < 3 << 20);
    world.finish();
}

#[test]
fn a_run_that_reads_more_than_an_executor_can_hold_fails_visibly() {
    let mut world = World::new(with_budget(1 << 20));
    world.deploy_plain(&["p"]);
    let (count, megabyte) = (limits::RUN_READ_BYTES / 1_000_000 + 20, padded(1, 1_000_000));
    world.put_all((0..count).map(|n| (format!("docs/{n}"), megabyte.clone())));
    for read in [list("docs/"), Op::Many((0..count).map(|n| id(&format!("docs/{n}"))).collect())] {
        let event = world.post("p", vec![read]);
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
    }
    assert_eq!(world.run("p", vec![get("docs/0")]), 1);
    world.finish();
}

#[test]
fn a_document_counts_once_against_a_runs_bytes_however_it_is_read() {
    let times = limits::RUN_READ_BYTES / 1_000_000 + 20;
    let from = |n| ListQuery {
        prefix: "docs/".into(),
        after: Some(format!("docs/{n}").into()),
        limit: None,
        reverse: false,
    };
    let listings = Vec::from_iter((0..times).map(|n| Op::List(from(n))));
    for reads in [listings, vec![Op::Many(vec![id("docs/large"); times])]] {
        let mut world = World::new(fast());
        world.deploy_plain(&["p"]);
        world.put_all([("docs/large".to_owned(), padded(0, 1_000_000))].into_iter());
        world.evict();
        world.run("p", reads);
        world.finish();
    }
}

#[test]
fn four_thousand_cold_programs_drain_within_the_cap_on_loads() {
    let mut world = World::new(Setup { room: 1_000, ..fast() });
    let docs_of = |program: u32, level: u32| (0..10).map(move |n| format!("d/{program}/{level}/{n}"));
    let all = (0..4_000).flat_map(|program| (0..4).flat_map(move |level| docs_of(program, level)));
    world.put_all(all.enumerate().filter(|(n, _)| n % 20 != 0).map(|(_, doc)| (doc, Json::of(&1))));
    (0..4_000).for_each(|program| world.deploy(&format!("p{program}"), Vec::new()));
    let events = (0..8_000).map(|n| {
        let levels = (0..4).map(|level| Op::Many(docs_of(n % 4_000, level).map(|doc| id(&doc)).collect()));
        world.post(&format!("p{}", n % 4_000), levels.chain([set(&format!("out/{n}"))]).collect())
    });
    let last = events.last().unwrap();
    let cap = world.setup.executor.loads_in_flight as u64;
    world.run_until("all have run", |world| {
        assert!(world.total(|stats| stats.loads_in_flight) <= cap);
        world.is_done(&last)
    });
    world.settle();
    let (starts, stats) = (world.take_started().len(), world.holder_stats());
    println!("{starts} starts: {stats:?}");
    assert!(stats.loads < 161_000 && starts < 4 * 8_000);
    world.finish();
}

#[test]
fn a_backlog_is_fetched_by_the_page_even_when_memory_is_short() {
    let mut world = World::new(with_budget(1));
    world.deploy_plain(&["p"]);
    world.nodes.iter_mut().for_each(|node| node.paused_until = Millis::MAX);
    let events: Vec<_> = (0..500).map(|_| world.post("p", increment("count"))).collect();
    let fetches = world.record(|message| {
        let Message::Call { request: Request::Load(batch), .. } = message else { return false };
        batch.loads.iter().any(|load| matches!(load, Load::Events { .. }))
    });
    world.nodes.iter_mut().for_each(|node| node.paused_until = 0);
    assert_eq!(world.result(&events[499]), 500);
    assert!((1..50).contains(&fetches.borrow().len()), "{} fetches", fetches.borrow().len());
    world.finish();
}

/// Events from far behind once took the room that a fetched page needs, so that each page gave one event.
#[test]
fn a_backlog_is_fetched_by_the_page_while_more_events_arrive() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.nodes.iter_mut().for_each(|node| node.paused_until = 100);
    let events: Vec<_> = (0..12_000).map(|_| world.post("p", increment("count"))).collect();
    let fetches = world.record(|message| {
        let Message::Call { request: Request::Load(batch), .. } = message else { return false };
        batch.loads.iter().any(|load| matches!(load, Load::Events { .. }))
    });
    for (done, event) in events.iter().enumerate().step_by(100).take(60) {
        assert_eq!(world.result(event), done as u64 + 1);
        (0..100).for_each(|_| drop(world.post("p", increment("count"))));
    }
    world.settle();
    assert!((1..200).contains(&fetches.borrow().len()), "{} fetches", fetches.borrow().len());
    world.finish();
}

#[test]
fn a_write_finds_its_range_among_thousands() {
    let mut world = World::new(fast());
    world.put_all((0..3_000).map(|n| (format!("log/{n:04}"), Json::of(&n))));
    for n in 0..2_999 {
        let window = ListQuery {
            prefix: "log/".into(),
            after: Some(format!("log/{n:04}").into()),
            limit: Some(1),
            reverse: false,
        };
        world.deploy(&format!("p{n}"), vec![("next", vec![Op::List(window)])]);
    }
    world.settle();
    world.take_started();
    world.run("p0", increment("log/1500"));
    world.settle();
    assert_eq!(world.take_started(), ["p0", "@p1499/next"]);
    world.finish();
}
