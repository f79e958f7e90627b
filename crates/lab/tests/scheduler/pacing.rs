//! When clients' commits wait for followed values, and which events say `merged`.

use tidewell_model::index::{Ask, Key};
use tidewell_model::request::{LoadFault, Request};
use tidewell_model::{Json, Millis};

use crate::followers::{following, race, slow_down_waves, told};
use crate::language::{Op, get, id, increment, list, name, set};
use crate::user::SPACE;
use crate::world::{Setup, World};

/// Sends twenty commits at once, and requires an event of `@p/v` for each.
#[track_caller]
fn assert_each_commit_is_told(world: &mut World) {
    let counts = Vec::from_iter(1_001..=1_020);
    counts.iter().for_each(|count| _ = world.put("count", *count));
    world.run_for(1_000);
    let changes = world.history.changes(&name(SPACE)).into_iter().filter(|it| it.id.as_str() == "@p/v");
    assert_eq!(Vec::from_iter(changes.filter_map(|it| it.after).filter(|it| *it > 1_000)), counts);
    assert!(merged(world).into_iter().all(|after| after <= Some(1_000)));
}

fn beside_a_customers_values(count: usize, ops: Vec<Op>) -> World {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    let names = Vec::from_iter((0..count).map(|n| format!("v{n}")));
    let values = names.iter().map(|name| (name.as_str(), ops.clone()));
    world.deploy_following("customer", &["@customer/"], values.collect());
    world.confine("customer", 0);
    world.settle();
    world.deploy_following("p", &["@p/v"], vec![("v", vec![get("@p/inner")]), ("inner", vec![get("count")])]);
    world.settle();
    world
}

#[test]
fn commits_do_not_wait_for_the_loads_of_a_value_that_only_a_confined_program_follows() {
    let mut world = beside_a_customers_values(1, vec![get("count"), Op::Follow("slow/")]);
    world.fault("slow/", LoadFault::Delay(10_000));
    world.put("count", 1);
    world.run_for(3_000);
    assert_each_commit_is_told(&mut world);
    world.finish();
}

#[test]
fn commits_do_not_wait_for_costly_values_that_only_a_confined_program_follows() {
    for count in [1, 10] {
        let mut world = beside_a_customers_values(count, vec![get("theirs"), Op::Spin(400)]);
        world.put("theirs", 1);
        world.run_for(20);
        assert_each_commit_is_told(&mut world);
        world.finish();
    }
}

#[test]
fn a_followed_value_goes_before_a_confined_programs_that_have_the_same_input() {
    let mut world = beside_a_customers_values(10, vec![get("count"), Op::Spin(400)]);
    assert_each_commit_is_told(&mut world);
    world.finish();
}

#[test]
fn commits_that_leave_a_followed_value_as_it_was_do_not_linger_beside_a_confined_programs() {
    let mut world = beside_a_customers_values(1, vec![get("theirs"), Op::Follow("slow/")]);
    world.fault("slow/", LoadFault::Delay(10_000));
    world.put("theirs", 1);
    for count in 0..30 {
        world.commit(SPACE, vec![(id("count"), (count % 2 == 0).then(|| Json::of(&0)))]);
    }
    assert_each_commit_is_told(&mut world);
    world.finish();
}

fn commit_and_wait(world: &mut World, count: u64) -> Millis {
    let (sent, call) = (world.now, world.put("count", count));
    world.answer(call).unwrap();
    world.now - sent
}

#[test]
fn each_commit_is_told_again_after_a_stall_and_a_quiet_time() {
    for stall in [700, 3_000] {
        let mut world = following(vec![get("count")]);
        slow_down_waves(&mut world, stall);
        (1..=3).for_each(|count| _ = commit_and_wait(&mut world, count));
        slow_down_waves(&mut world, 0);
        world.run_for(5_000);
        assert_each_commit_is_told(&mut world);
        world.finish();
    }
}

#[test]
fn each_commit_is_told_again_once_a_slow_value_is_removed() {
    let mut world = following(vec![get("count")]);
    world.deploy_following("slow", &["@slow/"], vec![("v", vec![get("count"), Op::Follow("slow/")])]);
    world.settle();
    world.fault("slow/", LoadFault::Delay(10_000));
    (1..=3).for_each(|count| _ = commit_and_wait(&mut world, count));
    world.run_for(3_000);
    world.ask(SPACE, Request::RemoveProgram(name("slow"))).unwrap();
    world.run_for(2_100);
    assert_each_commit_is_told(&mut world);
    world.finish();
}

#[test]
fn a_late_commit_waits_for_the_rest_of_a_slow_value() {
    let mut world = following(vec![get("count"), Op::Follow("slow/")]);
    world.fault("slow/7", LoadFault::Delay(900));
    world.put("count", 7);
    world.run_for(700);
    assert_each_commit_is_told(&mut world);
    assert_eq!(world.history.changes(&name(SPACE))[0].after, Some(7));
    world.finish();
}

#[test]
fn only_one_commit_waits_for_a_value_that_stays_behind() {
    let mut world = following(vec![get("slow"), get("count")]);
    world.fault("slow", LoadFault::Delay(10_000));
    world.evict();
    let waits = (1..=80).filter(|count| {
        world.run_for(100);
        commit_and_wait(&mut world, *count) > 0
    });
    assert_eq!(waits.count(), 1);
    world.finish();
}

/// The values of `@p/v` whose events say `merged`.
fn merged(world: &World) -> Vec<Option<u64>> {
    let changes = world.history.changes(&name(SPACE)).into_iter();
    changes.filter(|it| it.merged && it.id.as_str() == "@p/v").map(|it| it.after).collect()
}

#[test]
fn an_event_says_merged_for_each_way_to_pass_over_a_state() {
    let ways: [fn(&mut World); 5] = [
        |world| {
            world.fault("slow/", LoadFault::Delay(2_000));
            world.put("count", 1);
        },
        |world| {
            world.fault("slow/", LoadFault::Delay(100));
            world.run("p", increment("count"));
        },
        |world| {
            world.put("count", 1);
            world.change_leader();
        },
        |world| world.deploy("q", vec![("v", vec![get("count"), Op::Add(5)])]),
        |world| {
            slow_down_waves(world, 700);
            world.run("p", Vec::new());
            world.post("p", Vec::new());
            world.run_for(10);
            world.put("count", 1);
        },
    ];
    for (way, change) in ways.into_iter().enumerate() {
        // A value that changes back has no event at all.
        for last in [2, 0].into_iter().filter(|last| (way, *last) != (3, 0)) {
            let mut world = following(vec![Op::Try(id("@q/v"))]);
            world.deploy("q", vec![("v", vec![get("count"), Op::Follow("slow/")])]);
            world.settle();
            let (earlier, were_merged) = (told(&world).len(), merged(&world).len());
            change(&mut world);
            commit_and_wait(&mut world, last);
            world.settle();
            let events = (told(&world).len() - earlier, merged(&world).len() - were_merged);
            assert_eq!(events, if last == 0 { (0, 0) } else { (1, 1) }, "{way} {last}");
            world.finish();
        }
    }
}

#[test]
fn a_run_that_shares_a_wave_with_a_commit_merges_with_it_only_if_it_writes_an_input() {
    for (doc, events) in [("other", 0), ("which", 1), ("options/1", 1)] {
        let mut world = following(vec![get("which"), Op::Follow("options/")]);
        world.run("p", vec![get("options/1")]);
        world.put("which", 1);
        world.run("p", vec![Op::Add(2), set(doc)]);
        world.settle();
        assert_eq!(merged(&world).len(), events, "{doc}");
        world.finish();
    }
}

#[test]
fn a_run_that_overtakes_a_commit_merges_with_it_only_if_it_writes_what_that_leads_to() {
    for (doc, is_merged) in [("options/1", true), ("other", false)] {
        let mut world = following(vec![get("which"), Op::Follow("options/")]);
        race(&mut world, vec![Op::Add(7), set(doc)], "which", 1);
        world.settle();
        assert_eq!((told(&world).len(), merged(&world).len()), (1, usize::from(is_merged)), "{doc}");
        world.finish();
    }
}

#[test]
fn a_deploy_merges_with_a_commit_only_if_the_value_rests_on_its_program() {
    for (program, is_merged) in [("q", true), ("other", false)] {
        let mut world = following(vec![get("count"), Op::Try(id("@q/v"))]);
        slow_down_waves(&mut world, 100);
        world.post("p", Vec::new());
        world.run_for(10);
        world.deploy(program, vec![("v", vec![Op::Add(5)])]);
        world.put("count", 1);
        world.settle();
        assert_eq!((told(&world).len(), merged(&world).len()), (1, usize::from(is_merged)), "{program}");
        world.finish();
    }
}

#[test]
fn a_commit_to_what_a_stuck_or_new_value_turns_out_to_read_is_merged() {
    let reads = || vec![get("which"), Op::Follow("broken/"), Op::Follow("options/")];
    for is_new in [false, true] {
        let mut world = World::default();
        world.deploy_following("p", &["@q/"], Vec::new());
        world.settle();
        world.deploy("q", vec![("v", reads())]);
        if !is_new {
            world.settle();
            world.fault("broken/1", LoadFault::Fail);
            world.put("which", 1);
            world.run_for(100);
        }
        world.put(if is_new { "options/0" } else { "options/1" }, 10);
        world.run_for(100);
        world.clear_faults();
        world.settle();
        let last = world.history.changes(&name(SPACE)).pop().unwrap();
        assert!(last.merged, "{is_new}");
        world.finish();
    }
}

#[test]
fn one_commit_is_not_merged_although_its_value_takes_several_waves() {
    let mut world = following(vec![get("count"), Op::Follow("slow/")]);
    world.fault("slow/", LoadFault::Delay(2_000));
    world.put("count", 1);
    world.settle();
    assert_eq!((told(&world), merged(&world)), (vec![(Some(0), Some(1))], vec![]));
    world.finish();
}

#[test]
fn a_confined_programs_slow_value_merges_no_event_of_others() {
    let mut world = beside_a_customers_values(1, vec![get("count"), Op::Follow("slow/")]);
    world.fault("slow/", LoadFault::Delay(10_000));
    world.put("count", 1);
    world.run("p", vec![Op::Add(2), set("other")]);
    world.settle();
    assert!(!merged(&world).contains(&Some(1)));
    world.finish();
}

/// Commits to `count` every 20 ms, whatever the answers, and requires an event of `@p/v` for each.
#[track_caller]
fn assert_steady_commits_are_told(world: &mut World, mut beside: impl FnMut(&mut World, u64)) {
    let (counts, mut calls) = (Vec::from_iter(1_001..=1_400), Vec::new());
    for count in &counts {
        calls.push(world.put("count", *count));
        beside(world, *count);
        world.run_for(20);
        let is_answered = |call| world.answers.contains_key(call);
        assert!(calls.iter().rev().skip(25).all(is_answered), "a commit waits for a confined program");
    }
    world.settle();
    let changes = world.history.changes(&name(SPACE)).into_iter().filter(|it| it.id.as_str() == "@p/v");
    assert_eq!(
        Vec::from_iter(changes.filter_map(|it| it.after).filter(|it| *it > 1_000)).len(),
        counts.len()
    );
}

#[test]
fn a_confined_programs_long_runs_do_not_hold_up_the_owners_commits() {
    let mut world = beside_a_customers_values(40, vec![get("count"), Op::Spin(50)]);
    for count in 1..=100 {
        assert!(commit_and_wait(&mut world, count) < 500, "a commit waits for a confined program");
        world.run_for(20);
    }
    assert_steady_commits_are_told(&mut world, |_, _| ());
    world.finish();
}

#[test]
fn nor_do_they_if_its_handler_waits_for_them() {
    let mut world = beside_a_customers_values(40, vec![get("count"), Op::Spin(50)]);
    assert_steady_commits_are_told(&mut world, |world, count| {
        (count % 100 == 1).then(|| world.post("customer", vec![list("@customer/"), set("sum")]));
    });
    world.finish();
}

#[test]
fn a_confined_programs_slow_index_does_not_hold_up_the_owners_commits() {
    for is_read in [false, true] {
        let mut world = beside_a_customers_values(0, Vec::new());
        world.deploy_indexed("customer", &[("by=2", "docs/")], Vec::new());
        world.settle();
        world.library.slices_per_key.set(60);
        let totals = Op::Index(name("by"), Key::default(), Ask::Totals);
        assert_steady_commits_are_told(&mut world, |world, count| {
            world.put(&format!("docs/{count}"), 100);
            (is_read && count % 100 == 1).then(|| world.post("customer", vec![totals.clone(), set("sum")]));
        });
        assert_eq!(world.run("customer", vec![totals]), 400 * 101);
        world.finish();
    }
}

#[test]
fn a_confined_programs_index_that_is_far_behind_slows_no_writes() {
    for is_confined in [false, true] {
        let mut world = World::default();
        world.deploy_indexed("customer", &[("by=2", "docs/")], Vec::new());
        is_confined.then(|| world.confine("customer", 0));
        world.run_for(500);
        world.library.slices_per_key.set(1);
        world.put_all((0..24_000).map(|n| (format!("docs/{n}"), Json::of(&100))));
        assert_eq!(
            world.run("customer", vec![Op::Index(name("by"), Key::default(), Ask::Totals)]),
            24_000 * 101
        );
        assert_eq!(world.history.waves.values().any(|wave| wave.index_lag.is_some()), !is_confined);
        world.finish();
    }
}

#[test]
fn a_confined_programs_value_of_modest_cost_is_told_while_commits_keep_spoiling_it() {
    let mut world = beside_a_customers_values(1, vec![get("theirs"), Op::Spin(50)]);
    for count in 1..=500 {
        world.put("theirs", count);
        world.run_for(10);
    }
    let changes = world.history.changes(&name(SPACE));
    assert!(changes.iter().filter(|it| it.id.as_str() == "@customer/v0").count() >= 4);
    world.finish();
}

#[test]
fn a_confined_or_new_follower_is_told_of_merges_too() {
    for is_confined in [false, true] {
        let mut world = following(vec![get("count")]);
        let burst = |world: &mut World, first| {
            slow_down_waves(world, 700);
            for count in first..first + 20 {
                world.put("count", count);
                world.run_for(100);
            }
            world.run_for(10_000);
        };
        (!is_confined).then(|| burst(&mut world, 1));
        world.deploy_following("late", &["@late/v"], vec![("v", vec![get("count")])]);
        is_confined.then(|| world.confine("late", 0));
        world.run_for(5_000);
        burst(&mut world, 101);
        let mut changes = world.history.changes(&name(SPACE));
        changes.retain(|it| it.id.as_str() == "@late/v" && it.before > Some(100));
        changes.retain(|it| it.after > it.before.map(|before| before + 1));
        assert!(!changes.is_empty() && changes.iter().all(|it| it.merged));
    }
}
