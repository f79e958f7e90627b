//! What triggers hear of derived values.

use std::sync::Arc;

use tidewell_executor::Config;
use tidewell_model::index::Ask;
use tidewell_model::request::{LoadFault, Refusal, Request, Response, Selection};
use tidewell_model::watch::Target;
use tidewell_model::wave::{ALL_STALE, DerivedUpdate, Wave};
use tidewell_model::{ErrorCode, EventErrorCode, Json, Message, Millis};

use crate::language::{Op, get, id, increment, list, name, set};
use crate::user::SPACE;
use crate::world::{Setup, World};

const NOTHING: [(Option<u64>, Option<u64>); 0] = [];

fn told(world: &World) -> Vec<(Option<u64>, Option<u64>)> {
    world.history.told(&name(SPACE)).iter().map(|change| (change.before, change.after)).collect()
}

/// A settled space whose program follows its one value.
fn following(ops: Vec<Op>) -> World {
    let mut world = World::default();
    world.deploy_following("p", &["@p/"], vec![("v", ops)]);
    world.settle();
    world
}

fn slow_down_waves(world: &mut World, delay: Millis) {
    world.filter = Box::new(move |message| {
        Some(if matches!(message, Message::Call { request: Request::Wave(_), .. }) { delay } else { 0 })
    });
}

/// Posts an event, and commits a write while the wave with its run is on its way.
fn race(world: &mut World, handler: Vec<Op>, doc: &str, value: u64) {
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

fn import(world: &mut World, doc: &str, value: u64) -> Result<(), ErrorCode> {
    let call = world.commit_as(SPACE, vec![(id(doc), Some(Json::of(&value)))], true);
    world.answer(call).map(drop).map_err(|refusal| match refusal {
        Refusal::Error(error) => error.code,
        other => panic!("{other:?}"),
    })
}

#[test]
fn an_import_waits_for_followed_values_but_not_for_others_and_fires_nothing() {
    let mut world = World::default();
    world.deploy_following(
        "p",
        &["@p/v"],
        vec![("v", vec![get("a"), get("slow/1")]), ("other", vec![get("b"), get("slow/2")])],
    );
    world.settle();
    world.fault("slow/1", LoadFault::Delay(200));
    world.fault("slow/2", LoadFault::Delay(3_000));
    world.evict();
    world.put("a", 1);
    world.put("b", 1);
    world.run_for(100);
    assert_eq!(told(&world), NOTHING);
    assert_eq!(import(&mut world, "a", 2), Ok(()));
    assert!(world.history.waves.values().next_back().unwrap().stale_count > 0);
    world.settle();
    assert_eq!(told(&world), [(Some(0), Some(1))]);
    world.finish();
}

#[test]
fn writes_just_after_an_import_are_told_apart_from_it() {
    for by_handler in [false, true] {
        let mut world = following(vec![get("imported"), get("written"), get("slow")]);
        world.fault("slow", LoadFault::Delay(200));
        world.evict();
        import(&mut world, "imported", 100).unwrap();
        if by_handler {
            world.run("p", increment("written"));
        } else {
            world.run_until("the write is taken", |world| {
                let call = world.put("written", 1);
                world.answer(call).is_ok()
            });
        }
        world.settle();
        assert_eq!(told(&world), [(Some(100), Some(101))]);
        world.finish();
    }
}

/// The import's change of the followed value cannot be computed until the faults are cleared.
fn after_an_import_beside_a_failed_load() -> World {
    let mut world = following(vec![get("imported"), get("broken")]);
    world.fault("broken", LoadFault::Fail);
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    world
}

#[test]
fn a_value_that_can_be_computed_only_long_after_an_import_fires_nothing() {
    let mut world = after_an_import_beside_a_failed_load();
    world.run_for(5_000);
    world.clear_faults();
    world.settle();
    assert_eq!(told(&world), NOTHING);
    world.finish();
}

#[test]
fn a_value_that_cannot_be_computed_after_an_import_holds_up_no_handler() {
    let mut world = after_an_import_beside_a_failed_load();
    assert_eq!(world.run("p", increment("other")), 1);
    world.finish();
}

/// Returns once the write is taken.
fn write(world: &mut World, doc: &str, by_handler: bool) {
    if by_handler {
        world.run("p", increment(doc));
    } else {
        let call = world.put(doc, 1);
        world.answer(call).unwrap();
    }
}

/// The followed value cannot be computed until the faults are cleared, and has never read `late/100`.
fn beside_a_failed_load(is_indirect: bool) -> World {
    let mut world = World::default();
    let sum = vec![get("broken"), get("imported"), Op::Follow("late/"), get("imported"), get("written")];
    let followed = if is_indirect { vec![get("@p/inner")] } else { sum.clone() };
    world.deploy_following("p", &["@p/v"], vec![("inner", sum), ("v", followed)]);
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    world
}

fn told_once_mended(mut world: World) -> usize {
    world.run_for(100);
    world.clear_faults();
    world.settle();
    let count = told(&world).len();
    world.finish();
    count
}

#[test]
fn a_value_that_cannot_be_computed_after_an_import_fires_only_for_a_write_to_what_it_reads() {
    for (doc, changes) in [("other", 0), ("written", 1), ("late/100", 1)] {
        for [is_indirect, by_handler, imports_again] in (0..8).map(|bits| [1, 2, 4].map(|it| bits & it > 0)) {
            let mut world = beside_a_failed_load(is_indirect);
            import(&mut world, "imported", 50).unwrap();
            world.run_for(100);
            import(&mut world, "imported", 100).unwrap();
            write(&mut world, doc, by_handler);
            if imports_again {
                import(&mut world, "more", 1).unwrap();
            }
            assert_eq!(told_once_mended(world), changes, "{doc} {is_indirect} {by_handler} {imports_again}");
        }
    }
}

#[test]
fn an_import_does_not_mute_a_value_that_could_not_be_computed_after_a_write() {
    for doc in ["other", "imported"] {
        for [is_indirect, by_handler, moves] in (0..8).map(|bits| [1, 2, 4].map(|it| bits & it > 0)) {
            let mut world = beside_a_failed_load(is_indirect);
            write(&mut world, "written", by_handler);
            import(&mut world, doc, 100).unwrap();
            if moves {
                world.evict();
            }
            assert_eq!(told_once_mended(world), 1, "{doc} {is_indirect} {by_handler} {moves}");
        }
    }
}

#[test]
fn a_value_that_cannot_be_computed_stays_muted_through_handovers_unless_what_it_reads_is_written() {
    let writes = [("other", 0), ("rows", 0), ("written", 1), ("gone", 1), ("rows/1", 1), ("indexed/1", 1)];
    for (doc, changes) in writes {
        for [by_handler, leader_changes, deletes] in (0..8).map(|bits| [1, 2, 4].map(|it| bits & it > 0)) {
            let mut world = World::default();
            let mut inner = ["broken", "imported", "written", "gone"].map(get).to_vec();
            inner.extend([list("rows/"), Op::Index(name("all"), Default::default(), Ask::Totals)]);
            let derived = vec![("inner", inner), ("v", vec![get("@p/inner")])];
            world.deploy_all("p", &["run"], &[("all", "indexed/")], &["@p/v"], derived);
            world.settle();
            world.fault("broken", LoadFault::Fail);
            world.evict();
            import(&mut world, "imported", 100).unwrap();
            write(&mut world, doc, by_handler);
            if deletes {
                let call = world.commit(SPACE, vec![(id(doc), None)]);
                world.answer(call).unwrap();
            }
            world.run_for(100);
            if leader_changes {
                world.change_leader()
            } else {
                world.evict()
            }
            assert_eq!(told_once_mended(world), changes, "{doc} {by_handler} {leader_changes} {deletes}");
        }
    }
}

#[test]
fn a_value_that_cannot_be_computed_stays_muted_through_any_number_of_other_writes() {
    let mut world = after_an_import_beside_a_failed_load();
    world.put_all((0..17_000).map(|n| (format!("other/{n}"), Json::of(&n))));
    world.run_for(100);
    world.clear_faults();
    world.settle();
    assert_eq!(told(&world), NOTHING);
    let notes = |world: &World| {
        world.tables.0.keys().filter(|(_, key)| key.windows(7).any(|it| it == b"aother/")).count()
    };
    assert!(notes(&world) > 0);
    (0..40).for_each(|_| _ = world.run("p", Vec::new()));
    assert_eq!(notes(&world), 0);
    world.finish();
}

/// The first wave of a holder that finds all values stale, and an import that no wave has consumed.
fn first_wave_after_an_upgrade(mut world: World) -> Arc<Wave> {
    let derived =
        vec![("far", vec![get("@p/near")]), ("near", vec![get("imported")]), ("own", vec![get("other")])];
    world.deploy_following("p", &["@p/"], derived);
    world.settle();
    world.filter = Box::new(|message| {
        (!matches!(message, Message::Call { request: Request::Wave(_), .. })).then_some(0)
    });
    import(&mut world, "imported", 100).unwrap();
    world.filter = Box::new(|message| {
        if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
            reply.all_stale = true;
        }
        Some(0)
    });
    let old = world.status(SPACE).epoch;
    let waves = world.record(move |message| matches!(message, Message::Call { request: Request::Wave(wave), .. } if wave.epoch != old));
    world.evict();
    world.settle();
    let Message::Call { request: Request::Wave(first), .. } = waves.borrow()[0].clone() else {
        unreachable!()
    };
    world.finish();
    first
}

#[test]
fn the_first_wave_after_an_upgrade_names_the_followed_values_that_no_change_bears_on() {
    assert_eq!(first_wave_after_an_upgrade(World::default()).untouched, [id("@p/own")]);
}

#[test]
fn the_first_wave_after_an_upgrade_has_room_for_those_values_before_any_other() {
    let executor = Config { derived_bytes: 100, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    let names = Vec::from_iter((0..50).map(|n| format!("v{n}")));
    world.deploy("a", names.iter().map(|name| (name.as_str(), vec![get("other")])).collect());
    let first = first_wave_after_an_upgrade(world);
    assert_eq!(first.stale_count, ALL_STALE);
    let is_marked =
        |it: &DerivedUpdate| matches!(it, DerivedUpdate::Mark { id, stale: true } if id.as_str() == "@p/own");
    assert!(first.derived.iter().any(is_marked), "{:?}", first.derived);
}

/// A skipping commit waits in vain for a followed value whose input has an outage.
fn beside_a_waiting_import() -> World {
    let mut world = following(vec![get("input"), get("slow")]);
    world.deploy_plain(&["writer"]);
    world.settle();
    world.fault("slow", LoadFault::Flaky(1_000_000));
    world.evict();
    world.put("input", 1);
    world.run_for(100);
    world.commit_as(SPACE, vec![(id("imported"), Some(Json::of(&1)))], true);
    world.run_for(100);
    world
}

#[test]
fn handlers_go_on_once_the_import_that_they_waited_for_is_refused() {
    let mut world = beside_a_waiting_import();
    assert_eq!(world.run("writer", increment("input")), 2);
    assert_eq!(told(&world), NOTHING);
    assert_eq!(told_once_mended(world), 1);
}

#[test]
fn a_waiting_import_holds_up_no_handler_whose_writes_no_followed_value_reads() {
    let mut world = beside_a_waiting_import();
    assert_eq!(world.run("writer", increment("other")), 1);
    world.clear_faults();
    assert_eq!(world.value("@p/v"), 1);
    world.settle();
    assert_eq!(world.value("imported"), 1, "it was still waiting");
    world.finish();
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

#[test]
#[should_panic(
    expected = "known issue: a trigger is not told of a state that a derived value was never computed for"
)]
fn known_issue_a_trigger_on_a_derived_value_passes_over_states() {
    let mut world = following(vec![get("count")]);
    (1..=2).for_each(|count| _ = world.put("count", count));
    world.settle();
    assert_eq!(told(&world).last().unwrap().1, Some(2));
    assert!(
        told(&world).len() == 2,
        "known issue: a trigger is not told of a state that a derived value was never computed for"
    );
}

#[test]
fn a_new_trigger_hears_nothing_of_an_earlier_import() {
    for bits in 0..16 {
        let [others_are_followed, is_indirect, writes, pauses] = [1, 2, 4, 8].map(|it| bits & it > 0);
        let mut world = World::default();
        let sum = vec![get("imported"), get("slow")];
        let v = if is_indirect { vec![get("@p/inner")] } else { sum.clone() };
        let triggers = &["@p/other"][..usize::from(others_are_followed)];
        world.deploy_following("p", triggers, vec![("inner", sum), ("v", v), ("other", vec![])]);
        world.settle();
        world.fault("slow", LoadFault::Delay(500));
        world.evict();
        import(&mut world, "imported", 100).unwrap();
        if writes {
            write(&mut world, "unrelated", false);
        }
        world.run_for(if pauses { 200 } else { 0 });
        let call = world.deploy_following("ear", &["@p/v"], vec![]);
        world.answer(call).unwrap();
        world.settle();
        world.put("imported", 101);
        world.settle();
        assert_eq!(told(&world), [(Some(100), Some(101))], "{bits}");
        world.finish();
    }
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
#[should_panic(expected = "a write to a neighbour fired")]
fn known_issue_a_first_value_fires_if_its_listing_lies_among_very_many_written_ids() {
    assert_eq!(first_values_told(list("a/25005/"), neighbours()), 0, "a write to a neighbour fired");
}

/// How often a value fires that could not be computed after an import, once it is read. It reads twenty others, which
/// fill several waves.
fn told_through_small_waves(derived_bytes: usize, doc: &str, moves: bool) -> usize {
    let executor = Config { derived_bytes, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    let names = Vec::from_iter((0..20).map(|n| format!("inner{n}")));
    let reads = ["broken", "imported", "written"].map(get);
    let mut values = Vec::from_iter(names.iter().map(|name| (name.as_str(), reads.to_vec())));
    values.push(("v", names.iter().map(|name| get(&format!("@p/{name}"))).collect()));
    world.deploy_following("p", &["@p/v"], values);
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    write(&mut world, doc, false);
    world.run_for(100);
    world.clear_faults();
    if moves {
        world.evict();
    }
    world.value("@p/v");
    told_once_mended(world)
}

#[test]
fn a_value_that_cannot_be_computed_stays_muted_though_what_it_reads_fills_many_waves() {
    for derived_bytes in [100, 400, 1_600] {
        for (doc, changes) in [("other", 0), ("written", 1)] {
            for moves in [false, true] {
                let told = told_through_small_waves(derived_bytes, doc, moves);
                assert_eq!(told, changes, "{derived_bytes} {doc} {moves}");
            }
        }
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
