//! What an executor really holds, as the allocator counts it, against its budget.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidewell_executor::Config;

use crate::language::{Op, get, id, increment, list};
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

/// Ends the executors to see what they held.
fn assert_within_budget(mut world: World) {
    world.run_for(300);
    assert_eq!(world.total(|stats| stats.spaces), SPACES as u64);
    for index in 0..world.nodes.len() {
        let before = BYTES_FREED.get();
        world.restart_executor(index);
        let held = BYTES_FREED.get() - before;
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
