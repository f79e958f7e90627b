//! What an executor really holds, as the allocator counts it, against its budget.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_executor::Config;
use tidewell_executor::testing::ScriptedRunner;
use tidewell_model::cluster::MapChange;
use tidewell_model::feed::Feed;
use tidewell_model::load::{Page, Versioned};
use tidewell_model::message::CallId;
use tidewell_model::near::{IfQuick, NearLeader, Snapshot, Standpoint};
use tidewell_model::request::{CodeRef, LoadFault, Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::wave::{IdRange, Wave};
use tidewell_model::{DocId, Json, Message, Name};

use crate::language::{Op, get, id, increment, list, name, number, padded, set};
use crate::user::{SPACE, code};
use crate::watchers::Watchers;
use crate::world::{Setup, World, clock};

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

/// What the holder has in memory when one of 64 programs has run, each with a config of that size.
fn held_for_programs(config_bytes: usize) -> usize {
    let executor = Config { memory_budget: BUDGET, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    for program in 0..64 {
        let request = Request::Deploy {
            program: name(&format!("p{program}")),
            code: Some(CodeRef::New(code(&["run"], &[], &[], &[]))),
            config: Some(padded(number(&world.library.config(Vec::new())), config_bytes)),
            accept_from: None,
            annotation: None,
            bounds: Default::default(),
        };
        world.ask(SPACE, request).unwrap();
    }
    world.evict();
    world.run("p0", Vec::new());
    world.run_for(1_000);
    let held = world.holder_stats().cache_bytes as usize;
    world.finish();
    held
}

#[test]
#[should_panic(expected = "known issue: programs take")]
fn known_issue_an_open_space_keeps_all_its_programs_beyond_the_budget() {
    assert!(held_for_programs(100) < BUDGET);
    let held = held_for_programs(250 << 10);
    assert!(held < 2 * BUDGET, "known issue: programs take {held} bytes");
}

/// The most that executors hold while they build 64 indexes over four documents of that size.
fn peak_of_builds(doc_bytes: usize) -> usize {
    let executor = Config { memory_budget: BUDGET, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    world.finalize();
    let map = MapChange { cluster_version: Some(SIXTH), ..MapChange::default() };
    world.nodes.iter_mut().for_each(|node| node.executor.on_map(&map));
    world.put_all((0..4).map(|doc| (format!("docs/{doc}"), padded(2, doc_bytes))));
    let indexes = Vec::from_iter((0..64).map(|index| format!("i{index}")));
    world.deploy_indexed("p", &Vec::from_iter(indexes.iter().map(|it| (it.as_str(), "docs/"))), Vec::new());
    let mut peak = 0;
    for _ in 0..5_000 {
        world.step();
        peak = peak.max(world.total(|stats| stats.cache_bytes) as usize);
    }
    world.finish();
    peak
}

#[test]
#[should_panic(expected = "known issue: builds take")]
fn known_issue_builds_of_indexes_load_large_documents_beyond_the_budget() {
    assert!(peak_of_builds(100) < 2 * BUDGET);
    // One document may always come on top, and a build reckons with three times its size.
    let peak = peak_of_builds(1_000_000);
    assert!(peak < 16 * BUDGET, "known issue: builds take {peak} bytes");
}

const LARGE: usize = 900_000;
/// The budget, the 16 MiB by which work that has begun may pass it, and some runs on top.
const TOLERATED: usize = 24 * BUDGET;

fn world_with_budget() -> World {
    let executor = Config { memory_budget: BUDGET, ..Config::new(0, 0) };
    World::new(Setup { executor, steps_per_ms: 200, ..Setup::default() })
}

/// From now on the executors hear of changes, but not that anything has committed.
fn stall_syncs(world: &mut World) {
    world.filter = Box::new(|message| match message {
        Message::Call { request: Request::Wave(_) | Request::CheckLease { .. }, .. } => None,
        Message::Feed(feed) => {
            feed.committed = 0;
            Some(0)
        }
        _ => Some(0),
    });
}

fn most_held_by_an_executor(mut world: World) -> usize {
    let held = (0..world.nodes.len()).map(|index| bytes_held_by(&mut world, index)).max().unwrap();
    world.finish();
    held
}

/// While 80 runs with a large write each, spread over so many spaces, cannot commit.
fn held_for_finished_runs(spaces: usize) -> usize {
    let mut world = world_with_budget();
    let programs = Vec::from_iter((0..spaces).map(|space| format!("s{space}:p")));
    programs.iter().for_each(|program| world.deploy_plain(&[program]));
    stall_syncs(&mut world);
    for (run, program) in programs.iter().cycle().take(80).enumerate() {
        world.post(program, vec![Op::Pad(LARGE), set(&format!("reports/{run}")), Op::Pad(0)]);
    }
    world.run_for(500);
    most_held_by_an_executor(world)
}

#[test]
#[should_panic(expected = "known issue: finished runs take")]
fn known_issue_finished_runs_of_many_spaces_wait_for_their_commits_beyond_the_budget() {
    assert!(held_for_finished_runs(1) < TOLERATED);
    let held = held_for_finished_runs(40);
    assert!(held < TOLERATED, "known issue: finished runs take {held} bytes");
}

/// While 64 programs run these steps, and the loads of `cold` fail.
fn held_for_waiting_runs(ops: impl Fn(&str) -> Vec<Op>) -> usize {
    let mut world = world_with_budget();
    world.fault("cold", LoadFault::Flaky(600_000));
    for program in (0..64).map(|program| format!("p{program}")) {
        world.deploy_plain(&[&program]);
        world.post(&program, ops(&program));
    }
    world.run_for(3_000);
    most_held_by_an_executor(world)
}

#[test]
#[should_panic(expected = "known issue: waiting runs take")]
fn known_issue_runs_that_wait_for_a_load_keep_their_writes_beyond_the_budget() {
    assert!(held_for_waiting_runs(|own| vec![Op::Pad(LARGE), get("cold"), set(own), Op::Pad(0)]) < TOLERATED);
    let held = held_for_waiting_runs(|own| vec![Op::Pad(LARGE), set(own), get("cold"), Op::Pad(0)]);
    assert!(held < TOLERATED, "known issue: waiting runs take {held} bytes");
}

/// After 60 small writes, each of which changes a watched query's large result.
fn held_for_watched_results(are_syncs_stalled: bool) -> usize {
    let (mut world, mut watchers) = (world_with_budget(), Watchers::default());
    world.deploy_plain(&["p"]);
    watchers.add("p", &world.library.steps(vec![get("count"), Op::Pad(LARGE)]), "ada");
    watchers.run_until_current(&mut world);
    if are_syncs_stalled {
        stall_syncs(&mut world);
    }
    for count in 1..=60 {
        world.put("count", count);
        watchers.run_for(&mut world, 50);
    }
    most_held_by_an_executor(world)
}

#[test]
#[should_panic(expected = "known issue: watched results take")]
fn known_issue_watched_results_wait_for_a_slow_sync_beyond_the_budget() {
    assert!(held_for_watched_results(false) < TOLERATED);
    let held = held_for_watched_results(true);
    assert!(held < TOLERATED, "known issue: watched results take {held} bytes");
}

/// Stands in for a leader on the executor's lane, as scouts need one. It only lends them a space without documents.
struct EmptySpace;

impl NearLeader for EmptySpace {
    fn load(&self, _: Standpoint<'_>, _: &DocId) -> Option<Option<Versioned>> {
        None
    }

    fn time_loading(&self) -> Duration {
        Duration::ZERO
    }

    fn snapshot(&self, _: Standpoint<'_>) -> Option<Arc<dyn Snapshot>> {
        Some(Arc::new(Self))
    }

    fn judge(&self, _: CallId, _: &Name, _: &Arc<Wave>, _: &mut Vec<Feed>) -> Option<Response> {
        None
    }
}

impl Snapshot for EmptySpace {
    fn load(&self, _: &DocId) -> Option<Option<Versioned>> {
        Some(None)
    }

    fn list(&self, _: &IdRange, _: bool, _: u32, _: usize) -> Option<Page<(DocId, Json)>> {
        None
    }
}

/// While 128 programs in each of six spaces read so many cold documents and write 130 KB, and cannot commit.
fn held_for_cold_runs(reads: usize) -> usize {
    let mut world = world_with_budget();
    world.nodes.iter_mut().for_each(|node| node.executor.share_lane_with(Rc::new(EmptySpace)));
    let programs = Vec::from_iter((0..768).map(|number| format!("s{}:p{number}", number % 6)));
    programs.iter().for_each(|program| world.deploy_plain(&[program]));
    programs[..6].iter().for_each(|program| _ = world.run(program, Vec::new()));
    stall_syncs(&mut world);
    for (number, program) in programs.iter().enumerate() {
        let rows = Op::Many((0..reads).map(|row| id(&format!("rows/{number}/{row}"))).collect());
        world.post(program, vec![rows, Op::Pad(130_000), set(&format!("reports/{number}")), Op::Pad(0)]);
    }
    let if_quick: IfQuick = Box::new(|read| {
        read();
        Duration::ZERO
    });
    for _ in 0..500 {
        world.step();
        for node in &mut world.nodes {
            for errand in node.errands.drain(..) {
                let done = errand.run(&mut ScriptedRunner::new(1, world.library.script(true)), &if_quick);
                node.executor.on_errand(clock(world.now), done);
            }
        }
    }
    most_held_by_an_executor(world)
}

#[test]
#[should_panic(expected = "known issue: scouts' runs take")]
fn known_issue_cold_runs_bring_their_writes_back_beyond_the_budget() {
    assert!(held_for_cold_runs(8) < TOLERATED);
    let held = held_for_cold_runs(20);
    assert!(held < TOLERATED, "known issue: scouts' runs take {held} bytes");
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
