//! What an executor really holds, as the allocator counts it, against its budget.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_executor::Config;
use tidewell_model::feed::Feed;
use tidewell_model::load::Versioned;
use tidewell_model::message::CallId;
use tidewell_model::near::{NearLeader, Snapshot, Standpoint};
use tidewell_model::request::{CodeRef, Request, Response};
use tidewell_model::wave::Wave;
use tidewell_model::{DocId, Name};

use crate::language::{Op, get, id, increment, list, name, number, padded};
use crate::user::{SPACE, code};
use crate::world::{Setup, World};

const BUDGET: usize = 1 << 20;
const SPACES: usize = 16;

thread_local! {
    /// Each test has a thread of its own.
    static BYTES_FREED: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: it passes every call on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller has made the same promises.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        BYTES_FREED.set(BYTES_FREED.get() + layout.size());
        // SAFETY: the caller has made the same promises.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn world() -> World {
    let executor = Config { memory_budget: BUDGET, idle_after: 3_600_000, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, steps_per_ms: 200, ..Setup::default() });
    programs().for_each(|program| world.deploy_plain(&[&program]));
    world
}

/// Ends the executor to see.
pub fn bytes_held_by(world: &mut World, executor: usize) -> usize {
    let before = BYTES_FREED.get();
    world.restart_executor(executor);
    BYTES_FREED.get() - before
}

fn assert_within_budget(mut world: World) {
    world.run_for(300);
    assert_eq!(world.total(|stats| stats.spaces), SPACES as u64);
    for index in 0..world.nodes.len() {
        let held = bytes_held_by(&mut world, index);
        assert!(held < BUDGET + BUDGET / 4, "an executor held {held} bytes");
    }
    world.finish();
}

fn programs() -> impl Iterator<Item = String> {
    (0..SPACES).map(|space| format!("s{space}:p"))
}

/// So that no space is idle for long enough to be given back.
fn use_all(world: &mut World) {
    programs().for_each(|program| _ = world.run(&program, Vec::new()));
}

#[test]
fn spaces_that_each_once_filled_the_cache_do_not_keep_its_room() {
    let mut world = world();
    for program in programs() {
        use_all(&mut world);
        let absent = Op::Many((0..6_000).map(|n| id(&format!("docs/{n}"))).collect());
        world.run(&program, [vec![absent], increment("count")].concat());
        // This keeps the cell of the space's highest place in use.
        world.deploy(&program, vec![("v", vec![get("count")])]);
        world.run_for(300);
    }
    assert_within_budget(world);
}

#[test]
fn spaces_that_each_once_had_a_burst_of_events_do_not_keep_its_room() {
    let mut world = world();
    for program in programs() {
        use_all(&mut world);
        let burst = (0..1_000).map(|_| world.send_op(&program, Vec::new())).collect();
        world.run(&program, burst);
        world.run_for(300);
    }
    assert_within_budget(world);
}

#[test]
fn eviction_does_not_copy_all_that_a_run_has_listed_after_each_of_its_slices() {
    let executor = Config { memory_budget: BUDGET / 4, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, steps_per_ms: 1, ..Setup::default() });
    world.deploy_plain(&["s:p"]);
    let listings = (0..6_000).map(|number| list(&format!("docs/{number:0400}/")));
    world.run("s:p", vec![list("docs/")]);
    let ops = listings.chain([Op::Spin(1_000)]).collect();
    let before = BYTES_FREED.get();
    world.run("s:p", ops);
    let freed = BYTES_FREED.get() - before;
    assert!(freed < 80 << 20, "{freed} bytes came and went");
    world.finish();
}

/// What the holder has in memory when 64 programs have run, each with a config of that size.
fn held_for_programs(config_bytes: usize) -> usize {
    let executor = Config { memory_budget: BUDGET, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    for program in 0..64 {
        let request = Request::Deploy {
            program: name(&format!("p{program}")),
            code: Some(CodeRef::New(code(&["run"], &[], &[], &["v"]))),
            config: Some(padded(
                number(&world.library.config(vec![(name("v"), vec![get("count"), Op::Add(program)])])),
                config_bytes,
            )),
            accept_from: None,
            annotation: None,
            bounds: Default::default(),
        };
        world.ask(SPACE, request).unwrap();
    }
    world.evict();
    for count in 1..=2 {
        world.put("count", count);
        (0..64).for_each(|program| {
            assert_eq!(
                world.run(&format!("p{program}"), vec![get(&format!("@p{program}/v"))]),
                count + program
            )
        });
    }
    world.run_for(1_000);
    let held = world.holder_stats().cache_bytes as usize;
    world.finish();
    held
}

#[test]
fn an_open_space_lets_go_of_large_configs_and_loads_them_again() {
    assert!(held_for_programs(100) < BUDGET);
    let held = held_for_programs(250 << 10);
    assert!(held < 2 * BUDGET, "programs take {held} bytes");
}

#[test]
#[should_panic(expected = "known issue: declarations take")]
fn known_issue_an_open_space_keeps_all_that_its_programs_declare_beyond_the_budget() {
    let held_for = |values: usize| {
        let (mut world, names) =
            (world_with_budget(), Vec::from_iter((0..values).map(|it| format!("v{it}"))));
        world.deploy("p", names.iter().map(|name| (name.as_str(), Vec::new())).collect());
        world.settle();
        let held = world.holder_stats().cache_bytes as usize;
        world.finish();
        held
    };
    assert!(held_for(100) < BUDGET);
    let held = held_for(10_000);
    assert!(held < 2 * BUDGET, "known issue: declarations take {held} bytes");
}

fn world_with_budget() -> World {
    let executor = Config { memory_budget: BUDGET, ..Config::new(0, 0) };
    World::new(Setup { executor, steps_per_ms: 200, ..Setup::default() })
}

/// A leader on the executor's lane that finds any document absent, and does nothing else.
struct QuickLoads;

impl NearLeader for QuickLoads {
    fn load(&self, _: Standpoint<'_>, _: &DocId) -> Option<Option<Versioned>> {
        Some(None)
    }

    fn time_loading(&self) -> Duration {
        Duration::ZERO
    }

    fn snapshot(&self, _: Standpoint<'_>) -> Option<Arc<dyn Snapshot>> {
        None
    }

    fn judge(&self, _: CallId, _: &Name, _: &Arc<Wave>, _: &mut Vec<Feed>) -> Option<Response> {
        None
    }
}

#[test]
fn documents_that_were_read_once_make_way_before_those_that_were_read_again() {
    let mut world = world_with_budget();
    world.nodes.iter_mut().for_each(|node| node.executor.share_lane_with(Rc::new(QuickLoads)));
    world.deploy_plain(&["p"]);
    world.run("p", Vec::new());
    let mut loads_for = |folder: &str, events: usize| {
        let before = world.total(|stats| stats.loads);
        for event in 0..events {
            world.run("p", (0..10).map(|doc| get(&format!("{folder}/{event}/{doc}"))).collect());
        }
        world.total(|stats| stats.loads) - before
    };
    assert_eq!([loads_for("again", 30), loads_for("again", 30)], [300, 0]);
    assert_eq!(loads_for("once", 500), 5_000);
    assert_eq!(loads_for("again", 30), 0);
    assert!(loads_for("once", 30) > 0, "the cache has been full");
}
