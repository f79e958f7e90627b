//! Each kind of work that holds bytes, piled up by a fault: what the executors really hold, as the allocator counts it.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_executor::Config;
use tidewell_executor::testing::ScriptedRunner;
use tidewell_model::budget::{Bell, Budget, Kind, class_of};
use tidewell_model::cluster::MapChange;
use tidewell_model::feed::Feed;
use tidewell_model::load::{Load, Loaded, Page, Versioned};
use tidewell_model::message::CallId;
use tidewell_model::near::{IfQuick, NearLeader, Snapshot, Standpoint};
use tidewell_model::request::{LoadFault, QueryCall, Request, Response, Selection};
use tidewell_model::version::SIXTH;
use tidewell_model::wave::{IdRange, Wave};
use tidewell_model::{DocId, Json, Message, Name};

use crate::language::{Op, get, id, increment, name, number, padded, set};
use crate::memory::bytes_held_by;
use crate::user::SPACE;
use crate::watchers::Watchers;
use crate::world::{Setup, World, clock};

const MIB: usize = 1 << 20;
const BUDGET: usize = 24 * MIB;
const LARGE: usize = 900_000;
/// A kind has half of the budget. The cache and an overdraft come on top.
const TOLERATED: usize = 20 * MIB;

fn world_with(budget: usize) -> World {
    let executor = Config { memory_budget: MIB, budget: Budget::new(budget), ..Config::new(0, 0) };
    World::new(Setup { executor, steps_per_ms: 200, ..Setup::default() })
}

/// The executors then hear of changes, but not that anything has committed.
fn without_syncs(message: &mut Message) -> Option<u64> {
    match message {
        Message::Call { request: Request::Wave(_) | Request::CheckLease { .. }, .. } => return None,
        Message::Feed(feed) => feed.committed = 0,
        _ => {}
    }
    Some(0)
}

fn stall_syncs(world: &mut World) {
    world.filter = Box::new(without_syncs);
}

fn deploy_each(world: &mut World, programs: impl Iterator<Item = String>) -> Vec<String> {
    programs.inspect(|program| world.deploy_plain(&[program])).collect()
}

fn write_large(doc: &str) -> Vec<Op> {
    vec![Op::Pad(LARGE), set(doc), Op::Pad(0)]
}

fn finished_runs(world: &mut World) {
    let programs = deploy_each(world, (0..100).map(|space| format!("s{space}:p")));
    stall_syncs(world);
    programs.iter().for_each(|program| _ = world.post(program, write_large("report")));
    world.run_for(500);
}

/// The runs come one after another, so that each finds its lane's line empty.
fn reads_of_finished_runs(world: &mut World) {
    world.deploy_plain(&["p"]);
    world.put_all((0..60).map(|doc| (format!("docs/{doc}"), padded(1, LARGE))));
    world.evict();
    stall_syncs(world);
    (0..60).for_each(|doc| _ = world.post("p", vec![get(&format!("docs/{doc}"))]));
    world.run_for(1_000);
}

/// Each has read so much that its paused run is worth keeping.
fn runs_that_wait_for_a_load(world: &mut World) {
    world.fault("cold", LoadFault::Flaky(600_000));
    let warm = Op::Many((0..100).map(|doc| id(&format!("warm/{doc}"))).collect());
    for program in deploy_each(world, (0..64).map(|program| format!("p{program}"))) {
        world.post(&program, [vec![warm.clone()], write_large(&program), vec![get("cold")]].concat());
    }
    world.run_for(500);
}

fn long_runs(world: &mut World) {
    for program in deploy_each(world, (0..100).map(|space| format!("s{space}:p"))) {
        world.post(&program, [write_large("report"), vec![Op::Spin(2_000)]].concat());
    }
    world.run_for(100);
}

fn values_over_own_writes(world: &mut World) {
    world
        .deploy("d", vec![("v", vec![get("count"), Op::Pad(LARGE)]), ("w", vec![get("count"), get("cold")])]);
    world.settle();
    world.fault("cold", LoadFault::Flaky(600_000));
    world.evict();
    let round = [increment("count"), vec![get("@d/v")]].concat();
    for program in deploy_each(world, (0..32).map(|program| format!("p{program}"))) {
        world.post(&program, [round.clone(), round.clone(), vec![get("@d/w")]].concat());
    }
    world.run_for(500);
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

fn scouts_runs(world: &mut World) {
    world.nodes.iter_mut().for_each(|node| node.executor.share_lane_with(Rc::new(EmptySpace)));
    let programs = deploy_each(world, (0..768).map(|number| format!("s{}:p{number}", number % 6)));
    programs[..6].iter().for_each(|program| _ = world.run(program, Vec::new()));
    stall_syncs(world);
    for (number, program) in programs.iter().enumerate() {
        let rows = Op::Many((0..20).map(|row| id(&format!("rows/{number}/{row}"))).collect());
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
}

fn events_that_wait_for_a_load(world: &mut World) {
    world.fault("cold", LoadFault::Flaky(600_000));
    world.deploy_plain(&["sender"]);
    let payload = padded(number(&world.library.steps(vec![get("cold")])), 250_000);
    for program in deploy_each(world, (0..200).map(|program| format!("p{program}"))) {
        world.run("sender", vec![Op::Send(name(SPACE), name(&program), payload.clone())]);
    }
    // The next holder gets payloads that it does not share with the history.
    world.filter = Box::new(|message| {
        let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message else { return Some(0) };
        for loaded in &mut reply.loaded {
            let Loaded::Events(page) = loaded else { continue };
            page.items
                .iter_mut()
                .for_each(|it| it.payload = Json::from_compact(it.payload.as_bytes().to_vec()));
        }
        Some(0)
    });
    world.evict();
    world.run_for(500);
}

fn derived_values(world: &mut World) {
    let spaces = Vec::from_iter((0..100).map(|space| format!("s{space}")));
    for space in &spaces {
        let value = vec![get("count"), Op::Add(1), Op::IfEven(vec![Op::Pad(LARGE)])];
        world.deploy(&format!("{space}:p"), vec![("v", value)]);
    }
    world.settle();
    stall_syncs(world);
    spaces.iter().for_each(|space| _ = world.commit(space, vec![(id("count"), Some(Json::of(&1)))]));
    world.run_for(500);
}

fn watched_results(world: &mut World) {
    let mut watchers = Watchers::default();
    world.deploy_plain(&["p"]);
    watchers.add("p", &world.library.steps(vec![get("count"), Op::Pad(LARGE)]), "ada");
    watchers.run_until_current(world);
    stall_syncs(world);
    for count in 1..=60 {
        world.put("count", count);
        watchers.run_for(world, 50);
    }
}

/// With `has_a_wave` they wait for that, and otherwise at the gate.
fn answers(world: &mut World, has_a_wave: bool) {
    world.deploy_plain(&["p"]);
    world.run("p", Vec::new());
    stall_syncs(world);
    world.put("count", 1);
    has_a_wave.then(|| world.post("p", increment("count")));
    for call in 0..60 {
        let args = world.library.steps(vec![get("count"), Op::Add(call), Op::Pad(LARGE)]);
        let call = QueryCall { program: name("p"), name: name("ask"), args, user: "ada".into() };
        world.start_read(SPACE, Selection::Query(Box::new(call)));
        world.run_for(10);
    }
}

/// Nothing commits once they have begun to load.
fn builds(world: &mut World) {
    world.finalize();
    let map = MapChange { cluster_version: Some(SIXTH), ..MapChange::default() };
    world.nodes.iter_mut().for_each(|node| node.executor.on_map(&map));
    world.put_all((0..4).map(|doc| (format!("docs/{doc}"), padded(2, 1_000_000))));
    let mut have_begun = false;
    world.filter = Box::new(move |message| {
        let is_page = |load: &Load| matches!(load, Load::Range { range, .. } if range.prefix == "docs/");
        have_begun |= matches!(message, Message::Call { request: Request::Load(it), .. } if it.loads.iter().any(is_page));
        if have_begun { without_syncs(message) } else { Some(0) }
    });
    let indexes = Vec::from_iter((0..64).map(|index| format!("i{index}")));
    world.deploy_indexed("p", &Vec::from_iter(indexes.iter().map(|it| (it.as_str(), "docs/"))), Vec::new());
    // The other threads are slow too.
    let mut errands = Vec::from_iter(world.nodes.iter().map(|_| Vec::new()));
    for _ in 0..500 {
        world.step();
        world.nodes.iter_mut().zip(&mut errands).for_each(|(node, held)| held.append(&mut node.errands));
    }
    world.nodes.iter_mut().zip(errands).for_each(|(node, held)| node.errands = held);
}

type PileUp = fn(&mut World);

const KINDS_OF_WORK: [(&str, PileUp); 11] = [
    ("finished runs", finished_runs),
    ("runs that wait for a load", runs_that_wait_for_a_load),
    ("long runs", long_runs),
    ("values over own writes", values_over_own_writes),
    ("scouts' runs", scouts_runs),
    ("events that wait for a load", events_that_wait_for_a_load),
    ("derived values", derived_values),
    ("watched results", watched_results),
    ("answers at the gate", |world| answers(world, false)),
    ("answers that wait for a wave", |world| answers(world, true)),
    ("builds", builds),
];

fn most_held_by_an_executor(world: &mut World) -> usize {
    (0..world.nodes.len()).map(|index| bytes_held_by(world, index)).max().unwrap()
}

/// Each takes too much where the budget refuses nothing, so it fails if that work is left uncounted.
#[test]
fn every_kind_of_work_stays_within_the_budget_and_gets_done() {
    let mut wrong = Vec::new();
    for (kind, pile_up) in KINDS_OF_WORK {
        let [unbounded, held] = [1 << 40, BUDGET].map(|budget| {
            let mut world = world_with(budget);
            pile_up(&mut world);
            let held = most_held_by_an_executor(&mut world);
            (budget == BUDGET).then(|| world.finish());
            held
        });
        println!("{kind}: {} MiB, and {} without the budget", held / MIB, unbounded / MIB);
        wrong.extend((held >= TOLERATED || unbounded <= TOLERATED).then_some(kind));
    }
    assert_eq!(wrong, [""; 0]);
}

#[test]
fn what_finished_runs_have_read_is_evicted_while_they_wait_for_their_wave() {
    let mut world = world_with(BUDGET);
    reads_of_finished_runs(&mut world);
    assert_eq!(world.total(|stats| stats.runs), 60);
    let held = most_held_by_an_executor(&mut world);
    assert!(held < TOLERATED, "{held} bytes");
    world.finish();
}

#[test]
fn a_run_that_reads_much_waits_while_one_on_another_lane_does() {
    let mut world = world_with(BUDGET);
    world.deploy_plain(&["p"]);
    let docs = Vec::from_iter((0..60).map(|doc| format!("docs/{doc}")));
    world.put_all(docs.iter().map(|doc| (doc.clone(), padded(1, LARGE))));
    world.evict();
    let other_lanes = Vec::from_iter(world.nodes.iter().map(|node| {
        let claim = node.budget.account(0).claim(Kind::Loads, class_of(256 * MIB), &Bell::default(), 0);
        node.budget.serve();
        claim.take().unwrap()
    }));
    let event = world.post("p", docs.iter().map(|doc| get(doc)).collect());
    for _ in 0..2_000 {
        world.step();
        // A lane is out of memory 16 MiB beyond its cache, and then a reply may be on its way.
        assert!(world.total(|stats| stats.cache_bytes) < 24 * MIB as u64);
    }
    assert_eq!(world.waits().programs, [(name("p"), "its node's memory".into())]);
    drop(other_lanes);
    assert_eq!(world.result(&event), 60);
    world.finish();
}

#[test]
fn what_a_large_run_has_read_is_evicted_as_it_ends_though_other_work_waits() {
    let mut world = world_with(BUDGET);
    world.deploy_plain(&["p", "waiting"]);
    let docs = Vec::from_iter((0..60).map(|doc| format!("docs/{doc}")));
    world.put_all(docs.iter().map(|doc| (doc.clone(), padded(1, LARGE))));
    world.fault("cold", LoadFault::Flaky(600_000));
    world.evict();
    world.post("waiting", vec![get("cold")]);
    world.run("p", docs.iter().map(|doc| get(doc)).chain([Op::Spin(4_000)]).collect());
    world.run_for(30);
    assert!(world.total(|stats| stats.cache_bytes) < 4 * MIB as u64);
    world.finish();
}

/// Whether a large run commits while the spaces in so many sixteenths of the hashes each have one that cannot.
fn large_run_passes_stalled_ranges(ranges: u64) -> bool {
    let mut world = world_with(BUDGET);
    let is_stalled = move |space: &Name| space.space_hash() >> 60 < ranges;
    let spaces = || (0..).map(|number| name(&format!("s{number}")));
    let stalled = deploy_each(&mut world, spaces().filter(is_stalled).take(100).map(|it| format!("{it}:p")));
    let sound =
        deploy_each(&mut world, spaces().filter(|it| !is_stalled(it)).take(1).map(|it| format!("{it}:p")));
    world.filter = Box::new(move |message| match message {
        Message::Call { space, request: Request::Wave(_), .. } if is_stalled(space) => None,
        _ => Some(0),
    });
    stalled.iter().for_each(|program| _ = world.post(program, write_large("report")));
    world.run_for(500);
    let event = world.post(&sound[0], write_large("report"));
    world.run_for(5_000);
    let is_done = world.is_done(&event);
    world.finish();
    is_done
}

#[test]
#[should_panic(expected = "known issue: a large run waits")]
fn known_issue_large_runs_of_shards_that_cannot_commit_hold_up_those_of_others() {
    assert!(large_run_passes_stalled_ranges(1));
    assert!(large_run_passes_stalled_ranges(4), "known issue: a large run waits");
}

#[test]
fn small_runs_pass_large_ones_that_wait_for_the_budget() {
    let mut world = world_with(BUDGET);
    let large = deploy_each(&mut world, (0..100).map(|space| format!("s{space}:p")));
    world.deploy_plain(&["quiet:p"]);
    world.filter = Box::new(|message| match message {
        Message::Call { space, request: Request::Wave(_), .. } if space.as_str() != "quiet" => None,
        _ => Some(0),
    });
    let events = Vec::from_iter(large.iter().map(|program| world.post(program, write_large("report"))));
    world.run_for(500);
    world.run("quiet:p", vec![Op::Pad(20_000), set("note"), Op::Pad(0)]);
    assert!(!events.iter().any(|event| world.is_done(event)));
    world.finish();
}

#[test]
fn runs_whose_loads_fail_give_their_grants_to_a_run_that_needs_no_load() {
    let mut world = world_with(BUDGET);
    runs_that_wait_for_a_load(&mut world);
    world.deploy_plain(&["warm"]);
    let began = world.now;
    world.run("warm", write_large("report"));
    assert!(world.now < began + 10_000);
    world.finish();
}

#[test]
fn a_run_that_makes_more_than_the_whole_budget_commits() {
    let mut world = world_with(MIB);
    world.deploy("d", vec![("v", vec![get("count"), Op::Pad(LARGE)])]);
    world.deploy_plain(&["p"]);
    let round = |doc| [write_large(&format!("docs/{doc}")), increment("count"), vec![get("@d/v")]].concat();
    world.run("p", (0..8).flat_map(round).collect());
    world.finish();
}
