//! What triggers on derived values hear of commits that skip triggers.

use tidewell_model::bounds::{BoundsChange, Can};
use tidewell_model::index::Ask;
use tidewell_model::request::{LoadFault, Refusal, Request};
use tidewell_model::{ErrorCode, Json};

use crate::followers::{NOTHING, following, listed, slow_down_waves, told};
use crate::language::{Op, get, id, increment, list, name};
use crate::user::SPACE;
use crate::world::{Setup, World};

pub fn import(world: &mut World, doc: &str, value: u64) -> Result<(), ErrorCode> {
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
    assert_eq!(heard_once_mended(world), SILENT);
}

#[test]
fn a_value_that_cannot_be_computed_after_an_import_holds_up_no_handler() {
    let mut world = after_an_import_beside_a_failed_load();
    assert_eq!(world.run("p", increment("other")), 1);
    world.finish();
}

#[test]
fn a_value_that_gets_stuck_after_a_withdrawn_run_holds_up_no_handler() {
    for delay in 0..8 {
        let mut world = following(vec![get("a"), Op::IfEven(vec![get("broken")])]);
        world.fault("broken", LoadFault::Fail);
        world.evict();
        world.put("a", 2);
        world.run_for(300);
        slow_down_waves(&mut world, delay);
        import(&mut world, "a", 4).unwrap();
        let event = world.post("p", increment("a"));
        world.run_for(2_000);
        assert!(world.is_done(&event), "{delay}");
        assert_eq!(heard_once_mended(world), LISTED);
    }
}

#[test]
fn other_programs_go_on_through_a_long_outage_after_an_import_which_leaves_a_gap() {
    let mut world = following(vec![get("imported"), get("far")]);
    world.deploy_plain(&["other"]);
    world.settle();
    world.fault("far", LoadFault::Flaky(25_000));
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    let event = world.post("other", increment("unrelated"));
    world.run_for(20_000);
    assert!(world.is_done(&event));
    import(&mut world, "imported", 200).unwrap();
    write(&mut world, "far", false);
    world.clear_faults();
    world.settle();
    assert_eq!((world.failures().len(), world.value("@p/v")), (1, 201));
    world.finish();
}

#[test]
fn other_programs_go_on_beside_very_slow_loads_after_an_import_which_leaves_a_gap() {
    for (loads, delay, moves) in [
        (1, 60_000, false),
        (1, 60_000, true),
        (3, 8_000, false),
        (3, 8_000, true),
        (60, 1_000, false),
        (60, 1_000, true),
        (60, 3_000, false),
        (60, 3_000, true),
    ] {
        let far = Vec::from_iter((0..loads).map(|n| get(&format!("far{n}/doc"))));
        let mut world = following(vec![Op::Add(1), get("imported"), Op::IfEven(far)]);
        world.deploy_plain(&["other"]);
        world.settle();
        world.fault("far", LoadFault::Delay(delay));
        world.history.note_outage("far", loads * delay);
        import(&mut world, "imported", 1).unwrap();
        let event = world.post("other", increment("unrelated"));
        world.run_for(11_000);
        moves.then(|| world.evict());
        world.run_for(14_000);
        assert!(world.is_done(&event), "{loads} {moves}");
        world.settle();
        // The 60 documents take about ten delays, so with the shortest the value is in time.
        let gaps = usize::from(delay > 1_000);
        assert_eq!((world.failures().len(), world.value("@p/v")), (gaps, 2), "{loads} {delay} {moves}");
        world.finish();
    }
}

#[test]
fn a_standstill_after_an_import_is_not_taken_for_a_slow_load() {
    let far = Vec::from_iter((0..5).map(|n| get(&format!("far{n}/doc"))));
    let mut world = following(vec![Op::Add(1), get("imported"), Op::IfEven(far)]);
    world.deploy_plain(&["other"]);
    world.settle();
    world.fault("far", LoadFault::Delay(100));
    import(&mut world, "imported", 1).unwrap();
    world.post("other", increment("unrelated"));
    world.run_for(50);
    world.now += 13_500;
    world.settle();
    assert_eq!((world.failures().len(), world.value("@p/v"), world.value("unrelated")), (0, 2, 1));
    world.finish();
}

/// Returns once the write is taken.
pub fn write(world: &mut World, doc: &str, by_handler: bool) {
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

/// How many changes have been told, and how many listed as failures.
pub type Heard = (usize, usize);
pub const SILENT: Heard = (0, 0);
pub const TOLD: Heard = (1, 0);
pub const LISTED: Heard = (0, 1);

pub fn heard_once_mended(mut world: World) -> Heard {
    world.run_for(100);
    world.clear_faults();
    world.settle();
    let heard = (told(&world).len(), listed(&mut world).len());
    world.finish();
    heard
}

#[test]
fn a_value_that_cannot_be_computed_between_an_import_and_a_write_has_its_change_listed() {
    for doc in ["other", "written", "late/100"] {
        for [is_indirect, by_handler, imports_again] in (0..8).map(|bits| [1, 2, 4].map(|it| bits & it > 0)) {
            let mut world = beside_a_failed_load(is_indirect);
            import(&mut world, "imported", 50).unwrap();
            world.run_for(100);
            import(&mut world, "imported", 100).unwrap();
            write(&mut world, doc, by_handler);
            if imports_again {
                import(&mut world, "more", 1).unwrap();
            }
            assert_eq!(heard_once_mended(world), LISTED, "{doc} {is_indirect} {by_handler} {imports_again}");
        }
    }
}

#[test]
fn a_value_that_cannot_be_computed_between_a_write_and_an_import_has_its_change_listed() {
    for doc in ["other", "imported"] {
        for [is_indirect, by_handler, moves] in (0..8).map(|bits| [1, 2, 4].map(|it| bits & it > 0)) {
            let mut world = beside_a_failed_load(is_indirect);
            write(&mut world, "written", by_handler);
            import(&mut world, doc, 100).unwrap();
            if moves {
                world.evict();
            }
            assert_eq!(heard_once_mended(world), LISTED, "{doc} {is_indirect} {by_handler} {moves}");
        }
    }
}

#[test]
fn a_gap_outlasts_holders_and_leaders() {
    for doc in ["other", "rows", "written", "gone", "rows/1", "indexed/1"] {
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
            assert_eq!(heard_once_mended(world), LISTED, "{doc} {by_handler} {leader_changes} {deletes}");
        }
    }
}

#[test]
fn a_gap_costs_no_row_for_the_writes_that_go_on() {
    let mut world = after_an_import_beside_a_failed_load();
    world.put_all((0..17_000).map(|n| (format!("other/{n}"), Json::of(&n))));
    world.run_for(100);
    assert!(world.tables.0.len() < 17_100);
    assert_eq!(heard_once_mended(world), LISTED);
}

#[test]
fn a_value_that_is_stuck_only_after_it_has_caught_up_with_an_import_is_told() {
    let mut world = following(["imported", "written", "broken"].map(get).to_vec());
    import(&mut world, "imported", 100).unwrap();
    write(&mut world, "other", false);
    world.fault("broken", LoadFault::Fail);
    world.evict();
    for doc in ["written", "other"] {
        write(&mut world, doc, true);
        world.run_for(100);
    }
    assert_eq!(heard_once_mended(world), TOLD);
}

#[test]
fn a_value_that_is_stuck_when_a_trigger_first_follows_it_has_a_gap_only_once_a_write_goes_on() {
    for (is_mended, writes, heard) in [(false, false, SILENT), (false, true, LISTED), (true, true, TOLD)] {
        let mut world = World::default();
        world.deploy("p", vec![("v", ["broken", "imported", "written"].map(get).to_vec())]);
        world.settle();
        world.fault("broken", LoadFault::Fail);
        world.evict();
        import(&mut world, "imported", 100).unwrap();
        world.run_for(40_000);
        if is_mended {
            world.clear_faults();
        }
        world.deploy_following("ear", &["@p/v"], vec![]);
        if writes {
            write(&mut world, "written", false);
        }
        assert_eq!(heard_once_mended(world), heard);
    }
}

#[test]
fn stuck_values_that_take_longer_than_the_pause_between_their_tries_hold_no_write_for_good() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    let names = Vec::from_iter((0..50).map(|n| format!("v{n}")));
    let ops = vec![get("imported"), Op::Add(1), Op::IfEven(vec![Op::Spin(500), get("broken")])];
    world.deploy_following("p", &["@p/"], names.iter().map(|name| (name.as_str(), ops.clone())).collect());
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    import(&mut world, "imported", 1).unwrap();
    world.run_for(100_000);
    let write = world.put("other", 1);
    world.answer(write).unwrap();
    world.clear_faults();
    world.run_for(100_000);
    assert_eq!(heard_once_mended(world).0, 0);
}

/// `@u/behind` has yet to catch up with an import, and no trigger follows it.
fn beside_a_value_that_stays_behind(reads: Vec<Op>) -> World {
    let mut world = World::default();
    world.deploy("u", vec![("behind", vec![get("imported"), get("far")])]);
    world.deploy("p", vec![("v", reads)]);
    world.settle();
    world.fault("far", LoadFault::Delay(3_000));
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    world.run_for(200);
    world
}

#[test]
fn a_value_that_is_behind_an_import_does_not_silence_the_deploy_that_first_follows_another() {
    let mut world = beside_a_value_that_stays_behind(vec![Op::Add(1)]);
    world.deploy_following("p", &["@p/v"], vec![("v", vec![Op::Add(2)])]);
    assert_eq!(heard_once_mended(world), TOLD);
}

#[test]
fn a_deploy_that_changes_a_stale_value_and_first_follows_it_is_never_silent() {
    let reads = |add| vec![get("written"), Op::Follow("near/"), Op::Add(add)];
    for (has_changed_since, heard) in [(true, TOLD), (false, LISTED)] {
        let mut world = beside_a_value_that_stays_behind(reads(10));
        if has_changed_since {
            world.put("written", 1);
            world.put("near/1", 5);
            world.run_for(200);
        }
        world.fault("near/", LoadFault::Delay(1_000));
        world.put("written", 2);
        world.run_for(200);
        world.deploy_following("p", &["@p/v"], vec![("v", reads(20))]);
        assert_eq!(heard_once_mended(world), heard);
    }
}

#[test]
fn a_change_that_is_of_an_import_and_of_the_deploy_that_first_follows_it_is_listed() {
    let mut world = beside_a_value_that_stays_behind(vec![get("@u/behind")]);
    world.deploy_following("p", &["@p/v"], vec![("v", vec![get("@u/behind"), Op::Add(1)])]);
    assert_eq!(heard_once_mended(world), LISTED);
}

#[test]
fn a_first_value_just_after_an_import_is_neither_told_nor_listed() {
    let mut world = beside_a_value_that_stays_behind(Vec::new());
    import(&mut world, "imported", 200).unwrap();
    world.deploy_following("n", &["@n/v"], vec![("v", vec![get("@u/behind")])]);
    assert_eq!(heard_once_mended(world), SILENT);
}

#[test]
fn a_value_that_is_behind_an_import_makes_no_write_wait_for_a_new_one() {
    let mut world = beside_a_value_that_stays_behind(Vec::new());
    let deploy = world.deploy_following("n", &["@n/v"], vec![("v", vec![get("far")])]);
    world.answer(deploy).unwrap();
    world.put("other", 1);
    world.run_for(100);
    assert!(world.read("other").is_some());
    world.finish();
}

#[test]
fn a_new_trigger_hears_no_import_through_a_value_that_its_own_reads_or_lists() {
    for reading in [get("@u/behind"), list("@u/")] {
        let mut world = beside_a_value_that_stays_behind(vec![reading]);
        world.deploy_following("ear", &["@p/v"], Vec::new());
        assert_eq!(heard_once_mended(world), SILENT);
    }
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
    assert_eq!(heard_once_mended(world), TOLD);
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

#[test]
fn writes_are_told_apart_from_an_import_that_a_new_trigger_waits_for() {
    for by_handler in [false, true] {
        let mut world = World::default();
        world.deploy("p", vec![("v", vec![get("slow"), get("imported"), get("written")])]);
        world.settle();
        world.fault("slow", LoadFault::Delay(500));
        world.evict();
        import(&mut world, "imported", 100).unwrap();
        let call = world.deploy_following("ear", &["@p/v"], vec![]);
        world.answer(call).unwrap();
        write(&mut world, "written", by_handler);
        world.settle();
        assert_eq!(told(&world), [(Some(100), Some(101))], "{by_handler}");
        world.finish();
    }
}

/// Makes a change once an import has taken `@p/v` from 0 to 100, during an outage that keeps it from being computed.
fn told_after_an_outage(change: impl Fn(&mut World) -> u64) -> Vec<(Option<u64>, Option<u64>)> {
    let mut world = World::default();
    world.deploy("p", vec![("v", sum_with_an_outage())]);
    world.settle();
    world.deploy_following("ear", &["@p/v"], Vec::new());
    world.settle();
    world.fault("far", LoadFault::Flaky(9_000));
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    loop {
        let call = change(&mut world);
        match world.answer(call) {
            Ok(_) => break,
            Err(Refusal::Error(error)) if error.code == ErrorCode::Unavailable => {}
            Err(other) => panic!("{other:?}"),
        }
    }
    world.run_for(10_000);
    world.settle();
    let changes = told(&world);
    world.finish();
    changes
}

fn sum_with_an_outage() -> Vec<Op> {
    vec![get("far"), get("imported"), get("written"), Op::Modulo(1_000)]
}

#[test]
fn an_outage_after_an_import_does_not_change_what_a_trigger_is_told() {
    assert_eq!(told_after_an_outage(|world| world.put("written", 1)), [(Some(100), Some(101))]);
    // This one takes the value back to what is stored.
    assert_eq!(told_after_an_outage(|world| world.put("written", 900)), [(Some(100), Some(0))]);
    // These touch what it rests on, and leave it as it is.
    assert_eq!(told_after_an_outage(|world| world.put("written", 1_000)), NOTHING);
    let redeploy = |world: &mut World| world.deploy_following("p", &[], vec![("v", sum_with_an_outage())]);
    assert_eq!(told_after_an_outage(redeploy), NOTHING);
}

#[test]
fn a_confined_program_can_be_removed_while_values_are_behind_an_import_which_leaves_gaps() {
    let mut world = following(vec![get("imported"), get("far")]);
    world.deploy_plain(&["customer"]);
    let (code, config, accept_from, annotation) = Default::default();
    let bounds = BoundsChange { can: Some(Some(Can::parse(&["read:far"]).unwrap())), ..Default::default() };
    let program = name("customer");
    world.ask(SPACE, Request::Deploy { program, code, config, accept_from, annotation, bounds }).unwrap();
    world.settle();
    world.fault("far", LoadFault::Flaky(20_000));
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    world.ask(SPACE, Request::RemoveProgram(name("customer"))).unwrap();
    world.clear_faults();
    world.settle();
    assert_eq!(world.failures().len(), 1);
}

#[test]
fn values_that_only_confined_programs_follow_hold_up_no_write_before_or_after_an_import() {
    for (is_import_first, moves) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::default();
        let slow = vec![Op::Add(1), get("input"), Op::IfEven(vec![get("far")])];
        let names = Vec::from_iter((0..30).map(|n| format!("v{n}")));
        let values = names.iter().map(|it| (it.as_str(), slow.clone())).collect();
        world.deploy_following("customer", &["@customer/"], values);
        world.settle();
        world.confine("customer", 0);
        world.deploy_plain(&["own"]);
        world.settle();
        world.fault("far", LoadFault::Delay(5_000));
        let call = world.commit_as(SPACE, vec![(id("input"), Some(Json::of(&1)))], is_import_first);
        world.answer(call).unwrap();
        moves.then(|| world.evict());
        world.run_for(100);

        let call = world.commit_as(SPACE, vec![(id("unrelated"), Some(Json::of(&1)))], !is_import_first);
        let event = world.post("own", increment("count"));
        world.run_for(400);
        assert!(world.answers.get(&call).is_some_and(Result::is_ok), "{is_import_first} {moves}");
        assert!(world.is_done(&event), "{is_import_first} {moves}");
        world.settle();
        assert_eq!((told(&world), listed(&mut world)), (vec![], vec![(Some(1), Some(2)); 30]));
        world.finish();
    }
}

#[test]
#[should_panic(expected = "known issue: the write waits")]
fn known_issue_a_confined_value_that_the_owner_follows_holds_up_writes_after_an_import() {
    let mut world = with_a_confined_value_behind_an_import();
    let call = world.commit(SPACE, vec![(id("other"), Some(Json::of(&1)))]);
    world.run_for(5_000);
    assert!(world.answers.get(&call).is_some_and(Result::is_ok), "known issue: the write waits");
}

/// `@customer/v` cannot take in an import for 11 s, which is too short for it to count as stuck.
fn with_a_confined_value_behind_an_import() -> World {
    let mut world = World::default();
    world.deploy_following("p", &["@customer/"], Vec::new());
    world.deploy("customer", vec![("v", vec![get("imported"), get("far")]), ("w", vec![Op::Add(1)])]);
    world.confine("customer", 0);
    world.settle();
    world.fault("far", LoadFault::Flaky(11_000));
    world.evict();
    import(&mut world, "imported", 100).unwrap();
    world
}

#[test]
fn a_removal_that_joins_the_end_of_a_long_wait_leaves_gaps_and_tells_of_no_import() {
    for by_handler in [false, true] {
        let mut world = with_a_confined_value_behind_an_import();
        let earlier = told(&world);
        match by_handler {
            true => _ = world.post("p", increment("other")),
            false => _ = world.put("other", 1),
        }
        world.run_for(7_500);
        world.ask(SPACE, Request::RemoveProgram(name("customer"))).unwrap();
        world.settle();
        assert_eq!(told(&world), earlier, "{by_handler}");
        assert_eq!(listed(&mut world), [(Some(0), None), (Some(1), None)], "{by_handler}");
        world.finish();
    }
}

#[test]
fn a_removal_that_is_the_first_to_wait_for_an_old_import_leaves_no_gap() {
    let mut world = with_a_confined_value_behind_an_import();
    let earlier = told(&world).len();
    world.run_for(9_000);
    world.ask(SPACE, Request::RemoveProgram(name("customer"))).unwrap();
    world.settle();
    assert_eq!(told(&world)[earlier..], [(Some(100), None), (Some(1), None)]);
    assert_eq!(listed(&mut world), NOTHING);
    world.finish();
}

#[test]
fn a_run_that_writes_nothing_does_not_cut_the_wait_for_an_import_short() {
    let mut world = with_a_confined_value_behind_an_import();
    world.post("p", increment("other"));
    world.run_for(100);
    let calls = [world.put("written", 1), world.request(SPACE, Request::RemoveProgram(name("customer")))];
    // Only a new holder runs anything after a refusal.
    world.fault("other", LoadFault::Delay(2_000));
    world.evict();
    world.run("customer", Vec::new());
    world.run_for(1_000);
    world.clear_faults();
    calls.into_iter().for_each(|call| _ = world.answer(call).unwrap());
    world.settle();
    assert_eq!(listed(&mut world), NOTHING);
    world.finish();
}
