//! What triggers hear of derived values.

use tidewell_model::index::Ask;
use tidewell_model::request::{LoadFault, Request, Selection};
use tidewell_model::watch::Target;
use tidewell_model::{EventErrorCode, Json, Message, Millis};

use crate::imports::write;
use crate::language::{Op, get, id, increment, list, name, set};
use crate::user::SPACE;
use crate::world::{Setup, World};

pub const NOTHING: [(Option<u64>, Option<u64>); 0] = [];

pub fn told(world: &World) -> Vec<(Option<u64>, Option<u64>)> {
    changes(world, false)
}

/// The changes that have been listed as failures.
pub fn listed(world: &mut World) -> Vec<(Option<u64>, Option<u64>)> {
    world.failures();
    changes(world, true)
}

fn changes(world: &World, are_gaps: bool) -> Vec<(Option<u64>, Option<u64>)> {
    let changes = world.history.changes(&name(SPACE)).into_iter().filter(|it| it.is_gap == are_gaps);
    changes.map(|change| (change.before, change.after)).collect()
}

/// A settled space whose program follows its one value.
pub fn following(ops: Vec<Op>) -> World {
    let mut world = World::default();
    world.deploy_following("p", &["@p/"], vec![("v", ops)]);
    world.settle();
    world
}

pub fn slow_down_waves(world: &mut World, delay: Millis) {
    world.filter = Box::new(move |message| {
        Some(if matches!(message, Message::Call { request: Request::Wave(_), .. }) { delay } else { 0 })
    });
}

/// Posts an event, and commits a write while the wave with its run is on its way.
pub fn race(world: &mut World, handler: Vec<Op>, doc: &str, value: u64) {
    slow_down_waves(world, 10);
    let waves = world.record(|message| {
        matches!(message, Message::Call { request: Request::Wave(wave), .. } if !wave.writes.is_empty())
    });
    world.post("p", handler);
    world.run_until("the run is in a wave", |_| !waves.borrow().is_empty());
    world.put(doc, value);
}

#[test]
fn nothing_is_told_of_a_run_that_lost_a_race_while_the_value_waits_for_a_load() {
    let mut world = following(vec![get("order"), Op::Follow("notes/"), Op::Times(10), get("approved")]);
    world.fault("notes/1", LoadFault::Delay(200));
    race(&mut world, vec![get("order"), Op::IfEven(vec![Op::Add(7), set("approved")])], "order", 1);
    world.settle();
    assert_eq!(told(&world), [(Some(0), Some(10))]);
    world.finish();
}

#[test]
fn a_value_does_not_commit_with_a_run_if_a_write_to_another_input_came_first() {
    let mut world = following(vec![get("stock"), Op::Times(10), get("reserved")]);
    race(&mut world, vec![Op::Add(3), set("reserved")], "stock", 5);
    world.settle();
    assert!(!told(&world).iter().any(|(_, after)| *after == Some(3)), "{:?}", told(&world));
    assert_eq!(world.value("@p/v"), 53);
    world.finish();
}

#[test]
fn a_first_value_fires_its_own_program_only_if_it_holds_a_change() {
    for (doc, by_handler, is_leased) in
        (0..8).map(|bits| (["input", "other"][bits & 1], bits & 2 > 0, bits & 4 > 0))
    {
        let mut world = World::default();
        world.deploy_plain(&["writer"]);
        if is_leased {
            world.run("writer", Vec::new());
        }
        world.fault("slow", LoadFault::Delay(10));
        world.deploy_following("p", &["@p/"], vec![("v", vec![get("slow"), get("input")])]);
        if by_handler {
            world.post("writer", vec![Op::Add(5), set(doc)]);
        } else {
            world.put(doc, 5);
        }
        world.settle();
        let afters = Vec::from_iter(told(&world).into_iter().map(|(_, after)| after));
        assert_eq!(afters, [Some(5)][..usize::from(doc == "input")], "{doc} {by_handler} {is_leased}");
        world.finish();
    }
}

#[test]
fn an_index_takes_in_what_was_written_while_it_was_removed_and_no_executor_ran() {
    let mut world = World::default();
    let count = || vec![("total", vec![Op::Index(name("i"), Default::default(), Ask::Totals)])];
    world.put("a/1", 100);
    world.deploy_indexed("p", &[("i", "a/")], count());
    assert_eq!(world.value("@p/total"), 101);
    world.run_until("the lease is given back", |world| world.status(SPACE).executor.is_none());
    let until = world.now + 5_000;
    world.nodes.iter_mut().for_each(|node| node.paused_until = until);
    world.run_for(4_000);
    world.request(SPACE, Request::RemoveProgram(name("p")));
    world.put("a/2", 200);
    world.deploy_indexed("p", &[("i", "a/")], count());
    assert_eq!(world.value("@p/total"), 302);
    world.finish();
}

/// A watcher that has read an absence hears of the value's return only if the store writes it again.
#[test]
fn a_value_that_was_read_as_absent_comes_back_with_a_new_version() {
    for target in [Target::Id(id("@cart/total")), Target::Prefix("@cart/".into())] {
        let mut world = World::default();
        let total = || vec![("total", vec![Op::Add(42)])];
        world.deploy("cart", total());
        world.deploy("report", vec![("costly", vec![get("@cart/total"), Op::Spin(2_000)])]);
        world.settle();
        world.run_for(20_000);
        world.request(SPACE, Request::RemoveProgram(name("cart")));
        let absent = world.try_read(SPACE, Selection::Targets(vec![target])).unwrap();
        assert!(absent.docs.iter().all(|(_, found)| found.is_none()));
        world.deploy("cart", total());
        let back = world.try_read(SPACE, Selection::Ids(vec![id("@cart/total")])).unwrap();
        assert!(back.docs[0].1.as_ref().unwrap().version > absent.seq);
        world.finish();
    }
}

#[test]
fn a_change_is_told_without_a_reader_after_a_long_load_failure() {
    let mut world = following(vec![get("stock"), get("rules")]);
    world.fault("rules", LoadFault::Fail);
    world.evict();
    world.put("stock", 1);
    world.run_for(70_000);
    world.clear_faults();
    world.run_until("the change is told", |world| told(world) == [(Some(0), Some(1))]);
    world.finish();
}

#[test]
fn a_costly_value_is_told_while_its_input_keeps_changing() {
    for (slices, by_handler) in [20, 100].into_iter().flat_map(|slices| [(slices, false), (slices, true)]) {
        let mut world = World::new(Setup { steps_per_ms: 3, ..Setup::default() });
        world.deploy_following("p", &["@p/"], vec![("v", vec![get("count"), Op::Spin(slices)])]);
        world.deploy_plain(&["writer", "other"]);
        world.settle();
        slow_down_waves(&mut world, 50);
        for count in 1..=1_000 {
            world.try_post("other", Vec::new());
            if by_handler {
                world.try_post("writer", increment("count"));
            } else {
                world.put("count", count);
            }
            world.run_for(10);
        }
        assert!(told(&world).len() >= 2, "{slices} {by_handler}");
        world.finish();
    }
}

/// The model has no limits, so this history is not replayed.
#[test]
fn a_value_that_was_too_large_for_its_triggers_comes_back_under_another_holder() {
    for is_removed_first in [false, true] {
        let mut world = World::default();
        (0..20).for_each(|n| _ = world.deploy_following(&format!("ear{n}"), &["@p/"], Vec::new()));
        world.deploy("p", vec![("v", vec![Op::Add(1), Op::Pad(1_000_000)])]);
        assert_eq!(world.read("@p/v").unwrap().unwrap_err().code, EventErrorCode::LimitExceeded);
        world.evict();
        world.run_for(if is_removed_first { 0 } else { 100 });
        (0..20).for_each(|n| _ = world.request(SPACE, Request::RemoveProgram(name(&format!("ear{n}")))));
        assert_eq!(world.value("@p/v"), 1);
    }
}

fn steps(states: impl Iterator<Item = u64> + Clone) -> Vec<(Option<u64>, Option<u64>)> {
    states.clone().map(Some).zip(states.skip(1).map(Some)).collect()
}

#[test]
fn a_trigger_on_a_derived_value_hears_of_each_of_many_quick_commits() {
    for (reads, is_cold) in
        [get("count"), get("@p/inner")].into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut world = World::default();
        world.deploy_following("p", &["@p/v"], vec![("v", vec![reads]), ("inner", vec![get("count")])]);
        world.settle();
        if is_cold {
            world.run_until("the lease is given back", |world| world.status(SPACE).executor.is_none());
        }
        // It also changes and changes back.
        let states = || (0..=40).map(|count| count % 2 * count);
        states().skip(1).for_each(|count| _ = world.put("count", count));
        world.run_for(1_000);
        world.settle();
        assert_eq!(told(&world), steps(states()), "{is_cold}");
        world.finish();
    }
}

#[test]
fn a_trigger_hears_of_a_commit_to_what_the_last_one_has_made_an_input() {
    let mut world = following(vec![get("which"), Op::Follow("options/")]);
    world.put("which", 1);
    world.put("options/1", 10);
    world.run_for(1_000);
    assert_eq!(told(&world), steps([0, 1, 11].into_iter()));
    world.finish();
}

#[test]
fn commits_that_bear_on_no_followed_value_do_not_wait_for_the_holder() {
    let mut world = following(vec![get("count")]);
    slow_down_waves(&mut world, 400);
    let calls = Vec::from_iter((0..100).map(|count| world.put("other", count)));
    world.run_for(100);
    assert!(calls.iter().all(|call| world.answers.get(call).is_some_and(Result::is_ok)));
    world.finish();
}

#[test]
fn a_commit_that_leaves_a_followed_value_current_holds_the_next_only_for_a_wave() {
    let mut world = following(vec![Op::Many((0..6_000).map(|n| id(&format!("input/{n}"))).collect())]);
    let calls = Vec::from_iter((0..20).map(|count| world.put("other", count)));
    world.run_for(300);
    assert!(calls.iter().all(|call| world.answers.get(call).is_some_and(Result::is_ok)));
    world.finish();
}

fn two_commits_beside_a_slow_load() -> World {
    let mut world = following(vec![get("count"), Op::Follow("slow/")]);
    world.fault("slow/", LoadFault::Delay(2_000));
    for call in [1, 2].map(|count| world.put("count", count)) {
        world.answer(call).unwrap();
    }
    world
}

#[test]
fn a_change_that_passes_over_a_state_says_so() {
    let mut world = two_commits_beside_a_slow_load();
    world.settle();
    assert!(matches!(&world.history.changes(&name(SPACE))[..], [change] if change.merged));
}

#[test]
fn commits_go_on_beside_a_slow_value_and_make_one_change() {
    let mut world = two_commits_beside_a_slow_load();
    assert_eq!(told(&world), NOTHING);
    world.settle();
    assert_eq!(told(&world), [(Some(0), Some(2))]);
    world.finish();
}

/// How often a program is told of its first value, which waits for a load while the documents are written.
fn first_values_told(reads: Op, written: impl Iterator<Item = String>) -> usize {
    let mut world = World::default();
    world.fault("slow", LoadFault::Delay(2_000));
    world.deploy_following("p", &["@p/"], vec![("v", vec![get("slow"), reads])]);
    world.put_all(written.map(|doc| (doc, Json::of(&1))));
    world.settle();
    let count = told(&world).len();
    world.finish();
    count
}

#[test]
fn a_wide_first_value_fires_its_own_program_only_if_it_holds_a_change() {
    for (doc, changes) in [("other", 0), ("in/7", 1)] {
        let reads = Op::Many((0..1_100).map(|n| id(&format!("in/{n}"))).collect());
        assert_eq!(first_values_told(reads, [doc.into()].into_iter()), changes, "{doc}");
    }
}

#[test]
fn a_first_value_is_told_apart_from_many_writes_to_other_documents() {
    for (doc, changes) in [("b/1", 0), ("m/1", 1)] {
        for reads in [get("m/1"), list("m/")] {
            let others = (0..17_000).map(|n| format!("{}/{n}", ["a", "z"][n % 2]));
            assert_eq!(first_values_told(reads, [doc.into()].into_iter().chain(others)), changes, "{doc}");
        }
    }
}

#[test]
fn a_first_value_fires_its_own_program_under_another_holder_only_if_it_holds_a_change() {
    type Step = fn(&mut World);
    let meanwhile: [(Step, bool); 9] = [
        (|_| {}, false),
        (|world| write(world, "other", false), false),
        (|world| world.deploy("unread", vec![("v", vec![Op::Add(1)])]), false),
        (|world| write(world, "input", false), true),
        (|world| _ = world.run("writer", increment("input")), true),
        (|world| write(world, "listed/1", false), true),
        (|world| _ = world.commit(SPACE, vec![(id("gone"), None)]), true),
        (|world| _ = world.request(SPACE, Request::RemoveProgram(name("q"))), true),
        (|world| world.deploy("r1", vec![("v", vec![Op::Add(1)])]), true),
    ];
    for (case, (step, fires)) in meanwhile.into_iter().enumerate() {
        for moves in [World::change_leader, World::evict] {
            let mut world = World::default();
            world.finalize();
            write(&mut world, "gone", false);
            world.deploy_plain(&["writer"]);
            world.deploy("q", vec![("v", vec![get("input"), get("gone")])]);
            world.fault("slow", LoadFault::Delay(3_000));
            let reads = vec![get("slow"), get("@q/v"), list("listed/"), list("@r")];
            world.deploy_following("p", &["@p/"], vec![("v", reads)]);
            step(&mut world);
            world.run_for(1_500);
            moves(&mut world);
            world.settle();
            assert_eq!(told(&world).len(), usize::from(fires), "{case}");
            world.finish();
        }
    }
}

fn neighbours() -> impl Iterator<Item = String> {
    (10_000..27_000).filter(|n| *n != 25_005).map(|n| format!("a/{n}"))
}

#[test]
fn a_first_value_whose_input_lies_among_very_many_written_ids_fires_only_if_that_has_changed() {
    for (exists, changes) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::default();
        if exists {
            write(&mut world, "a/25005", false);
        }
        world.fault("slow", LoadFault::Delay(2_000));
        world.deploy_following("p", &["@p/"], vec![("v", vec![get("slow"), get("a/25005")])]);
        if changes {
            let call = world.commit(SPACE, vec![(id("a/25005"), (!exists).then(|| Json::of(&1)))]);
            world.answer(call).unwrap();
        }
        world.put_all(neighbours().map(|doc| (doc, Json::of(&1))));
        world.settle();
        assert_eq!(told(&world).len(), usize::from(changes), "{exists} {changes}");
        world.finish();
    }
}

#[test]
fn a_first_value_whose_listing_lies_among_very_many_written_ids_fires_only_if_that_has_changed() {
    assert_eq!(first_values_told(list("a/25005/"), neighbours()), 0);
    assert_eq!(first_values_told(list("a/25005/"), ["a/25005/1".into()].into_iter().chain(neighbours())), 1);
    assert_eq!(first_values_told(list("a/25005/"), neighbours().chain(["a/25005/1".into()])), 1);
}

fn long_ids(prefix: &str, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |n| format!("{prefix}/{n:0500}"))
}

/// Writes more ids than the holder remembers.
fn flood(world: &mut World, prefix: &str) {
    world.put_all(long_ids(prefix, 34_000).map(|doc| (doc, Json::of(&1))));
    world.run_for(100);
}

/// Its first values cannot be computed until the faults are cleared.
fn awaiting(values: Vec<(&str, Op)>) -> World {
    let mut world = World::default();
    write(&mut world, "gone", false);
    world.fault("broken", LoadFault::Fail);
    let values = values.into_iter().map(|(name, reads)| (name, vec![get("broken"), reads]));
    world.deploy_all("p", &["run"], &[("i", "i/"), ("j", "j/")], &["@p/"], values.collect());
    world
}

fn values_told_once_mended(mut world: World) -> Vec<String> {
    world.clear_faults();
    world.settle();
    world.run_until("the notes are swept", |world| world.tables.0.len() < 68_200);
    let mut told = Vec::from_iter(world.history.changes(&name(SPACE)).iter().map(|it| it.id[3..].to_owned()));
    told.sort();
    told
}

#[test]
fn a_first_value_fires_its_own_program_only_if_it_holds_a_change_however_much_is_written() {
    let count = |index| Op::Index(name(index), Default::default(), Ask::Totals);
    let mut world = awaiting(vec![
        ("doc", get("m/1")),
        ("early", get("early")),
        ("gone", get("gone")),
        ("index", count("i")),
        ("list", list("n/")),
        ("listed", list("@p/doc")),
        ("nested", get("@p/doc")),
        ("sameDoc", get("m/2")),
        ("sameIndex", count("j")),
        ("sameList", list("l/")),
        ("sameNested", get("@p/sameDoc")),
    ]);
    write(&mut world, "early", false);
    flood(&mut world, "a");
    for (doc, by_handler) in [("m/1", true), ("n/1", false), ("i/1", false)] {
        write(&mut world, doc, by_handler);
    }
    world.commit(SPACE, vec![(id("gone"), None)]);
    world.run_for(100);
    flood(&mut world, "z");
    assert_eq!(values_told_once_mended(world), ["doc", "early", "gone", "index", "list", "listed", "nested"]);
}

#[test]
fn a_first_value_whose_inputs_fill_several_waves_is_told_apart_from_very_many_writes() {
    for changes in [false, true] {
        let ids = Vec::from_iter(long_ids("in", 36_000).map(|doc| id(&doc)));
        let parts = ids.chunks(9_000).map(|ids| Op::Many(ids.to_vec()));
        let parts = ["part0", "part1", "part2", "part3"].into_iter().zip(parts);
        let mut world = awaiting(parts.chain([("all", list("@p/part"))]).collect());
        flood(&mut world, "a");
        write(&mut world, if changes { &ids[35_999] } else { "other" }, false);
        flood(&mut world, "z");
        assert_eq!(values_told_once_mended(world), ["all", "part3"][..2 * usize::from(changes)]);
    }
}

#[test]
fn a_handler_that_reads_seconds_of_followed_values_ends_while_their_input_keeps_changing() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    let names = Vec::from_iter((0..100).map(|n| format!("v{n}")));
    let values = names.iter().map(|name| (name.as_str(), vec![get("hot"), Op::Spin(50)]));
    world.deploy_following("ear", &["@p/"], Vec::new());
    world.deploy("p", values.collect());
    world.deploy_plain(&["reader"]);
    world.settle();
    let mut count = 0;
    for _ in 0..3 {
        let (event, until) = (world.post("reader", vec![list("@p/"), set("report")]), world.now + 120_000);
        while !world.is_done(&event) {
            assert!(world.now < until, "the handler starves");
            count += 1;
            let call = world.put("hot", count);
            world.answer(call).unwrap();
            world.run_for(100);
        }
    }
    world.finish();
}
