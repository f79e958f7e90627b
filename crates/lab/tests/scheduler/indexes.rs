//! What indexes cost, and how they are built and removed. `random` checks what they answer.

use rand::Rng;
use tidewell_executor::Config;
use tidewell_model::index::{Ask, Key};
use tidewell_model::request::{LoadFault, Request};
use tidewell_model::{Json, Message, wire};

use crate::language::{BREAKS_A_RUN, HAS_MOST_KEYS, Op, get, increment, name, set};
use crate::user::SPACE;
use crate::world::{Setup, World};

const INDEX: &[(&str, &str)] = &[("by", "docs/")];

fn count() -> Op {
    Op::Index(name("by"), Key::default(), Ask::Totals)
}

/// None of these is left out of an index, or fails.
fn fill(world: &mut World, count: u64) {
    world.put_all((0..count).map(|n| (format!("docs/{n}"), Json::of(&(100 + n % 50)))));
}

#[test]
fn a_cold_write_under_a_large_index_loads_a_few_rows_and_reruns_only_the_readers_of_its_key() {
    let mut world = World::default();
    fill(&mut world, 20_000);
    let of = |part: &str| vec![Op::Index(name("by"), Key::parse(part.as_bytes()).unwrap(), Ask::Totals)];
    world.deploy_indexed("p", INDEX, vec![("even", of("[0]")), ("odd", of("[1]")), ("all", vec![count()])]);
    assert_eq!(world.value("@p/all"), 20_000 + 20_000 * 249 / 2);
    world.settle();
    world.evict();
    world.run("p", Vec::new());
    let (_, loads) = (world.take_started(), world.total(|stats| stats.loads));
    world.put("docs/0", 102);
    world.settle();
    assert!(world.total(|stats| stats.loads) - loads < 20);
    assert_eq!(world.take_started().len(), 3, "the index, `all`, and one of the other two");
    world.finish();
}

#[test]
fn a_build_goes_on_where_it_was_after_a_handover_and_only_its_readers_wait() {
    let executor = Config { derived_bytes: 50_000, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, steps_per_ms: 1, ..Setup::default() });
    fill(&mut world, 30_000);
    world.deploy_plain(&["writer"]);
    world.deploy_indexed("p", INDEX, Vec::new());
    let reader = world.post("p", vec![count()]);
    for n in 0..20 {
        let began = world.now;
        world.run("writer", increment(&format!("docs/{}", n * 1_499)));
        assert!(world.now - began < 300 && !world.is_done(&reader));
        if n % 5 == 4 {
            world.evict();
        }
    }
    world.outcome(&reader).unwrap();
    let batches = world.take_started().iter().filter(|run| *run == "@p/#by").count();
    assert!(batches < 30_000 / 512 + 30, "{batches} batches");
    world.finish();
}

#[test]
fn a_reader_gets_through_writers_that_never_pause_and_never_write_a_cached_document() {
    let mut world = World::new(Setup { max_delay: 5, ..Setup::default() });
    world.deploy_plain(&["writer"]);
    world.deploy_indexed("p", INDEX, Vec::new());
    let mut reader = None;
    for ms in 0..1_000 {
        world.post("writer", vec![Op::Add(100), set(&format!("docs/{ms}"))]);
        world.put(&format!("docs/direct/{ms}"), 100);
        if ms == 100 {
            reader = Some(world.post("p", vec![count()]));
        }
        world.step();
    }
    assert!(world.is_done(&reader.unwrap()));
    world.finish();
}

#[test]
fn a_document_that_breaks_a_whole_run_is_found_and_fails_the_readers_until_it_is_mended() {
    let mut world = World::default();
    fill(&mut world, 1_000);
    world.put("docs/500", BREAKS_A_RUN);
    world.deploy_indexed("p", INDEX, vec![("all", vec![count()])]);
    let error = world.read("@p/all").unwrap().unwrap_err();
    assert_eq!(error.message, r#"the index "by" failed on the document "docs/500": thrown"#);
    assert!(world.run("p", vec![Op::Add(100), set("docs/500"), get("@p/all")]) > 1_000);
    world.finish();
}

#[test]
fn a_removed_index_leaves_no_row() {
    let mut world = World::default();
    fill(&mut world, 3_000);
    world.deploy_indexed("p", INDEX, Vec::new());
    world.settle();
    let rows = |world: &World| world.tables.0.keys().filter(|(_, key)| key.contains(&b'#')).count();
    assert!(rows(&world) > 6_000);
    world.fault("@#", LoadFault::Delay(20));
    world.request(SPACE, Request::RemoveProgram(name("p")));
    world.run_for(100);
    world.evict();
    world.settle();
    assert_eq!(rows(&world), 0);
    world.finish();
}

/// As after an outage of the executors, during which direct writes went on.
#[test]
fn an_index_catches_up_with_megabytes_of_noted_writes() {
    let mut world = World::default();
    world.deploy_indexed("p", INDEX, vec![("all", vec![count()])]);
    world.settle();
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.now + 200);
    world.put_all((0..12_000).map(|n| (format!("docs/{n:0400}"), Json::of(&100))));
    assert_eq!(world.value("@p/all"), 12_000 * 101);
    world.finish();
}

#[test]
fn a_handler_that_changes_a_cold_document_commits_in_one_wave_with_its_index() {
    let mut world = World::default();
    fill(&mut world, 100);
    world.deploy_indexed("p", INDEX, vec![("all", vec![count()])]);
    world.settle();
    world.evict();
    let raise = |doc| vec![get(doc), Op::Add(6), set(doc)];
    world.run("p", raise("docs/0"));
    world.settle();
    let waves = world.history.waves.len();
    world.run("p", raise("docs/6"));
    world.settle();
    assert_eq!(world.history.waves.len(), waves + 1);
    world.finish();
}

/// The turn kept its wave for the handler, whose index waited for that wave, until the turn lapsed.
#[test]
fn a_turn_sends_the_wave_that_its_handlers_index_waits_for() {
    for max_delay in [1, 5, 20] {
        let executor = Config { derived_bytes: 200, ..Config::new(0, 0) };
        let mut world = World::new(Setup { executor, max_delay, steps_per_ms: 1, ..Setup::default() });
        world.deploy_indexed("p", INDEX, Vec::new());
        world.deploy_plain(&["writer"]);
        let ops = vec![get("hot"), Op::Spin(20), count(), set("hot")];
        let (mut event, mut writes, mut handled) = (world.post("p", ops.clone()), Vec::new(), 0);
        for ms in 0..5_000 {
            if world.is_done(&event)
                && let Some(next) = world.try_post("p", ops.clone())
            {
                (event, handled) = (next, handled + 1);
            }
            if ms % 5 == 0 {
                writes.push((world.now, world.put("hot", ms)));
                world.put(&format!("docs/{}", ms % 1_000), 100 + ms % 47);
                world.try_post("writer", vec![Op::Add(100 + ms % 47), set(&format!("docs/w{}", ms % 500))]);
            }
            world.step();
            writes.retain(|(_, call)| !world.answers.contains_key(call));
            assert!(writes.iter().all(|(sent, _)| world.now - sent < 1_000), "a write was held too long");
        }
        assert!(handled >= 3, "{handled} events at delays of {max_delay} ms");
        world.finish();
    }
}

/// The scan takes some seconds.
fn with_a_slow_scan(derived: Vec<(&str, Vec<Op>)>) -> World {
    let mut world = World::default();
    fill(&mut world, 24_000);
    world.deploy_plain(&["writer"]);
    world.evict();
    world.fault("docs/", LoadFault::Delay(500));
    world.deploy_indexed("p", INDEX, derived);
    world
}

#[test]
fn a_handler_that_waits_for_a_new_index_holds_no_writes() {
    let reads = vec![get("hot"), count()];
    // The second is starved before it gets to the index.
    let slow = vec![get("hot"), Op::Spin(200), count()];
    for ops in [reads.clone(), slow, vec![get("@p/v")], vec![set("bill"), get("@p/v")]] {
        for is_direct in [true, false] {
            let mut world = with_a_slow_scan(vec![("v", reads.clone())]);
            let (event, began) = (world.post("p", ops.clone()), world.now);
            let mut writes = Vec::new();
            while !world.is_done(&event) {
                assert!(world.now - began < 60_000, "the handler starves");
                let sent = world.now;
                if is_direct {
                    let write = world.put("hot", sent);
                    world.answer(write).unwrap();
                } else {
                    world.run("writer", increment("hot"));
                }
                writes.push(world.now - sent);
                world.run_for(50);
            }
            let held = Vec::from_iter(writes.iter().filter(|took| **took >= 400));
            assert!(writes.len() > 20 && held.is_empty(), "of {} writes, some took {held:?}", writes.len());
            assert!(world.result(&event) >= 24_000 + 24_000 * 249 / 2, "it has counted all documents");
        }
    }
}

#[test]
fn a_handler_gets_through_a_scan_and_its_last_batch_though_their_documents_keep_changing() {
    // The writes fall into a batch of the scan, or behind all of them.
    for written in ["docs/1", "docs/new/"] {
        let mut world = World::new(Setup { max_delay: 5, ..Setup::default() });
        fill(&mut world, 2_000);
        world.evict();
        world.fault("docs/", LoadFault::Delay(100));
        world.fault("@#", LoadFault::Delay(100));
        world.deploy_indexed("p", INDEX, Vec::new());
        let (event, began) = (world.post("p", vec![get("hot"), count()]), world.now);
        while !world.is_done(&event) {
            assert!(world.now - began < 60_000, "the handler starves");
            world.put("hot", world.now);
            world.put(&format!("{written}{}", world.now), 100);
            world.run_for(20);
        }
        world.finish();
    }
}

/// Each batch takes 100 ms of the executor's thread, as with a slow key.
#[test]
fn a_rebuild_does_not_run_to_its_end_inside_the_turn_of_another_job() {
    // The second is a document of the index, so the scan loses too. The third has a reader wait for the scan.
    for (hot, is_read) in [("hot", false), ("docs/1", false), ("hot", true)] {
        let mut world = World::new(Setup { steps_per_ms: 1, max_delay: 3, ..Setup::default() });
        fill(&mut world, 10_000);
        world.deploy_plain(&["loser"]);
        world.deploy_indexed("p", INDEX, Vec::new());
        world.run("p", vec![count()]);
        world.settle();
        world.take_started();
        world.deploy_indexed("p", INDEX, vec![("new", vec![get(hot), count()])]);
        let reader = is_read.then(|| world.post("p", vec![get("@p/new")]));
        let (began, turns) = (world.now, world.total(|stats| stats.turns_taken));
        let (mut batches, mut in_a_row, mut most_in_a_row) = (0, 0, 0);
        while batches < 10_000 / 512 {
            assert!(world.now - began < 60_000, "the scan starves");
            if world.now.is_multiple_of(5) {
                world.put(hot, 100 + world.now % 47);
                world.try_post("loser", vec![get(hot), set("seen")]);
            }
            world.step();
            for run in world.take_started() {
                if run == "@p/#by" {
                    (batches, in_a_row) = (batches + 1, in_a_row + 1);
                    most_in_a_row = most_in_a_row.max(in_a_row);
                    let now = world.now;
                    world
                        .nodes
                        .iter_mut()
                        .for_each(|node| node.paused_until = node.paused_until.max(now) + 100);
                } else if !run.starts_with('@') {
                    in_a_row = 0;
                }
            }
        }
        assert!(most_in_a_row < 8, "no handler ran during {most_in_a_row} batches ({hot}, {is_read})");
        assert!(world.total(|stats| stats.turns_taken) > turns);
        if let Some(reader) = reader {
            world.outcome(&reader).unwrap();
        }
        world.finish();
    }
}

/// Whether a handler that reads the index ends while a client rewrites all its documents, commit after commit.
fn gets_through_bulk_writes(derived_bytes: usize) -> bool {
    let executor = Config { derived_bytes, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, steps_per_ms: 1, max_delay: 3, ..Setup::default() });
    fill(&mut world, 4_000);
    world.deploy_indexed("p", INDEX, Vec::new());
    world.run("p", vec![count()]);
    let mut event = None;
    for commit in 1..100 {
        world.put_all((0..4_000).map(|n| (format!("docs/{n}"), Json::of(&(100 + (n + commit) % 50)))));
        world.run_for(8);
        let event = event.get_or_insert_with(|| world.post("p", vec![count()]));
        if world.is_done(event) {
            break;
        }
    }
    let event = event.unwrap();
    let got_through = world.is_done(&event);
    assert!(got_through || world.total(|stats| stats.turns_taken) > 10, "it has had no turns");
    world.outcome(&event).unwrap();
    world.finish();
    got_through
}

#[test]
fn a_handler_gets_through_bulk_writes_whose_index_rows_fit_a_wave() {
    assert!(gets_through_bulk_writes(4 << 20));
}

#[test]
fn a_handler_gets_through_bulk_writes_whose_index_rows_fill_a_wave() {
    assert!(gets_through_bulk_writes(100_000));
}

#[test]
fn new_code_keeps_the_rows_while_the_version_and_the_prefix_stay() {
    let mut world = World::default();
    fill(&mut world, 2_000);
    for (derived, index, prefix, is_built) in [
        ("a", "by=1", "docs/", true),
        ("b", "by=1", "docs/", false),
        ("c", "by=2", "docs/", true),
        ("d", "by=2", "docs/1", true),
        ("cold", "by=2", "docs/1", false),
        ("e", "by", "docs/1", true),
        ("f", "by", "docs/1", true),
    ] {
        if derived == "cold" {
            world.evict();
        }
        let loads = world.total(|stats| stats.loads);
        world.deploy_indexed("p", &[(index, prefix)], vec![(derived, vec![count()])]);
        assert!(world.value(&format!("@p/{derived}")) > 1_000);
        world.settle();
        assert_eq!(world.take_started().iter().any(|run| run == "@p/#by"), is_built, "{derived}");
        assert!(is_built || world.total(|stats| stats.loads) - loads < 20, "{derived}");
    }
    world.finish();
}

#[test]
fn small_documents_with_many_keys_come_and_go_in_bounded_waves() {
    let mut world = World::default();
    world.put_all((0..200).map(|n| (format!("docs/{n:0400}"), Json::of(&HAS_MOST_KEYS))));
    let oversized = world.record(|message| {
        let mut frame = Vec::new();
        wire::encode(message, &mut frame);
        matches!(message, Message::Call { request: Request::Wave(_), .. }) && frame.len() > 8 << 20
    });
    world.deploy_indexed("p", INDEX, vec![("all", vec![count()])]);
    assert_eq!(world.value("@p/all"), 200 * 256);
    world.settle();
    world.evict();
    world.deploy_indexed("p", &[("by", "none/")], vec![("all", vec![count()])]);
    assert_eq!((world.value("@p/all"), oversized.borrow().len()), (0, 0));
    world.finish();
}

#[test]
fn a_broken_index_is_known_through_new_leases_and_leaders_until_it_is_mended() {
    let mut world = World::default();
    fill(&mut world, 100);
    world.put("docs/50", BREAKS_A_RUN);
    world.deploy_indexed("p", INDEX, Vec::new());
    for (value, broken) in [(BREAKS_A_RUN, &["docs/50"][..]), (100, &[]), (BREAKS_A_RUN, &["docs/50"])] {
        world.put("docs/50", value);
        world.settle();
        world.evict();
        world.change_leader();
        assert_eq!(Vec::from_iter(world.status(SPACE).broken_indexes.iter().map(|it| &*it.document)), broken);
    }
    world.finish();
}

#[test]
fn events_go_on_and_a_build_takes_bounded_memory_while_one_errand_stays_away() {
    let executor = Config { derived_bytes: 100_000, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    fill(&mut world, 40_000);
    world.deploy_plain(&["writer"]);
    world.evict();
    world.deploy_indexed("p", INDEX, vec![("all", vec![count()])]);
    let holder = world.holder();
    world.run_until("several errands are away", |world| world.nodes[holder].errands.len() > 2);
    let slow = world.nodes[holder].errands.remove(0);
    for n in 0..100 {
        world.run("writer", increment(&format!("docs/{}", n * 50)));
        world.run_for(5);
    }
    let runs = world.take_started().iter().filter(|run| *run == "@p/#by").count();
    assert!((4..40).contains(&runs), "{runs} runs");
    assert!(world.holder_stats().cache_bytes < 4 << 20);
    world.nodes[holder].errands.push(slow);
    assert_eq!(world.value("@p/all"), 40_000 + 40_000 * 249 / 2 + 100);
    world.finish();
}

/// Handlers write what the view has already, and so hide clients' writes, which the build's loads can see.
#[test]
fn a_build_is_right_under_writes_deploys_handovers_and_lost_messages() {
    for seed in 0..40 {
        let executor = Config { derived_bytes: 20_000, ..Config::new(0, 0) };
        let setup = Setup { seed, executor, max_delay: 8, loss: 0.01, short_pages: 0.5, ..Setup::default() };
        let (mut world, docs) = (World::new(setup), if seed % 4 == 0 { 1_500 } else { 12 });
        fill(&mut world, docs);
        world.deploy_plain(&["writer"]);
        for edition in ["a", "b", "c", "d"] {
            world.try_post("writer", vec![Op::Add(149), set(&format!("docs/{edition}"))]);
            world.run_for(12);
            world.deploy_indexed("p", INDEX, vec![(edition, vec![count()])]);
            for _ in 0..8 {
                let (n, pause) = (world.rng.random_range(0..docs), world.rng.random_range(0..8));
                let doc = format!("docs/{n}");
                world.try_post("writer", vec![Op::Add(100 + n % 50), set(&doc)]);
                world.run_for(pause);
                world.put(&doc, 120);
            }
            if world.rng.random_bool(0.3) {
                world.evict();
            }
            if world.rng.random_bool(0.7) {
                world.run("p", vec![count()]);
            }
        }
        world.finish();
    }
}

#[test]
fn a_prefix_that_changes_back_after_a_handover_keeps_no_row_of_the_other() {
    let executor = Config { derived_bytes: 20_000, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    fill(&mut world, 10_000);
    let has_entry =
        |world: &World, id: &str| world.tables.0.keys().any(|(_, key)| key.ends_with(id.as_bytes()));
    for (prefix, reached) in [("docs/1", "/ddocs/1"), ("docs/", "/ddocs/3")] {
        world.deploy_indexed("p", &[("by=1", prefix)], Vec::new());
        world.run_until("the build is under way", |world| has_entry(world, reached));
    }
    (0..world.nodes.len()).for_each(|node| world.restart_executor(node));
    world.deploy_indexed("p", &[("by=1", "docs/1")], Vec::new());
    world.run("p", vec![count()]);
    assert!(!has_entry(&world, "/ddocs/3"));
    world.finish();
}

/// No deploy has made them dirty, and the scan leaves no row for the notes to change.
#[test]
fn a_scan_that_stands_in_for_notes_reruns_the_readers_of_its_rows() {
    let mut world = World::default();
    let indexes = ["by", "b", "c", "d"].map(|name| (name, "docs/"));
    world.deploy_indexed("p", &indexes, vec![("all", vec![count()])]);
    world.settle();
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.now + 200);
    world.put_all((0..12_000).map(|n| (format!("docs/{n:0400}"), Json::of(&100))));
    assert_eq!(world.value("@p/all"), 12_000 * 101);
    world.finish();
}
