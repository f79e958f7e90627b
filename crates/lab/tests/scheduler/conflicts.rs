//! Clients' direct writes against runs that have not committed.

use tidewell_model::event::EventId;
use tidewell_model::request::{LoadFault, Request};
use tidewell_model::{Message, Millis};

use crate::language::{Op, get, increment, list, name, padded, set};
use crate::user::SPACE;
use crate::world::{Setup, World};

/// A warm space whose waves take 50 ms to reach the store, so that a direct write can get there first.
fn slow_waves(programs: &[&str]) -> World {
    let mut world = World::default();
    world.deploy_plain(programs);
    world.deploy("d", vec![("copy", vec![get("input")])]);
    world.run(programs[0], vec![list(""), get("@d/copy")]);
    world.filter = Box::new(|message| {
        Some(if matches!(message, Message::Call { request: Request::Wave(_), .. }) { 50 } else { 0 })
    });
    world.take_started();
    world
}

#[test]
fn a_conflict_withdraws_the_readers_their_dependants_and_their_programs_later_events_only() {
    let mut world = slow_waves(&["reader", "dependant", "bystander"]);
    world.post("reader", vec![get("input"), set("middle")]);
    world.post("dependant", vec![get("middle"), set("output")]);
    world.post("bystander", increment("aside"));
    world.post("reader", increment("later"));
    world.run_for(10);
    world.take_started();
    world.put("input", 9);
    world.settle();
    let mut rerun = world.take_started();
    rerun.sort();
    assert_eq!(rerun, ["@d/copy", "dependant", "reader", "reader"]);
    assert_eq!(["output", "aside", "later"].map(|doc| world.value(doc)), [9, 1, 1]);
    world.finish();
}

#[test]
fn an_edit_goes_as_a_delta_and_then_whole_if_a_client_has_replaced_its_base() {
    let mut world = slow_waves(&["p"]);
    let overwrite = |number| vec![Op::Pad(50_000), Op::Add(number), set("doc"), Op::Pad(0)];
    world.run("p", overwrite(1));
    let whole = world.record(|message| {
        let Message::Call { request: Request::Wave(wave), .. } = message else { return false };
        wave.writes.iter().flat_map(|write| &write.value).any(|value| value.byte_len() > 100)
    });
    world.run("p", overwrite(2));
    assert_eq!((world.read("doc"), whole.borrow().len()), (Some(Ok(padded(2, 50_000))), 0));
    world.post("p", overwrite(3));
    world.run_for(10);
    world.put("doc", 9);
    world.settle();
    assert_eq!((world.read("doc"), whole.borrow().len()), (Some(Ok(padded(3, 50_000))), 1));
    world.finish();
}

/// Dropped as a no-op, the second write would vanish with the first.
#[test]
fn a_write_equal_to_an_uncommitted_value_survives_that_values_withdrawal() {
    let mut world = slow_waves(&["first", "second"]);
    world.post("first", vec![get("input"), Op::IfEven(vec![Op::Add(4), set("doc")])]);
    world.post("second", vec![Op::Add(4), set("doc")]);
    world.run_for(10);
    world.put("input", 1);
    world.settle();
    assert_eq!((world.value("doc"), world.total(|stats| stats.conflicts)), (4, 1));
    world.finish();
}

/// Checking only what a wave writes would let each of these commit on what is no longer so.
#[test]
fn write_skew_is_refused_through_absences_ranges_derived_values_and_failures() {
    let reads = [
        vec![get("input")],
        vec![list("in")],
        vec![get("@d/copy")],
        vec![get("input"), Op::IfEven(vec![Op::Throw])],
    ];
    for read in reads {
        let mut world = slow_waves(&["p"]);
        let event = world.post("p", [read, vec![set("output")]].concat());
        world.run_for(10);
        world.put("input", 1);
        assert_ne!(world.result(&event), 0);
        assert_eq!(world.total(|stats| stats.conflicts), 1);
        world.finish();
    }
}

/// It must not also run from memory, nor at all if the run that sent it is withdrawn.
#[test]
fn an_effect_within_a_space_runs_once_and_only_if_its_sender_commits() {
    let mut world = slow_waves(&["sender", "target"]);
    let (phantom, real) =
        (world.send_op("target", increment("phantom")), world.send_op("target", increment("real")));
    world.post("sender", vec![get("input"), Op::IfEven(vec![phantom]), real]);
    world.run_for(10);
    world.put("input", 1);
    world.settle();
    assert_eq!((world.read("phantom"), world.value("real")), (None, 1));
    assert_eq!(world.take_started().iter().filter(|run| *run == "target").count(), 1);
    world.finish();
}

/// The writer touches another of its documents each time, so no lock on one document would help.
#[test]
fn a_large_run_gets_through_a_small_background_writer_which_is_not_starved_either() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy_plain(&["large"]);
    let event = world.post("large", vec![list("docs/"), Op::Spin(150), set("sum")]);
    let mut writes = Vec::new();
    world.run_until("the large run commits", |world| {
        writes.push((world.now, world.put(&format!("docs/{}", world.now % 97), world.now)));
        world.run_for(4);
        writes.retain(|(_, call)| !world.answers.contains_key(call));
        assert!(writes.iter().all(|(sent, _)| world.now - sent < 250));
        world.is_done(&event)
    });
    assert!(world.now < 1_000 && world.total(|stats| stats.turns_taken) > 0);
    world.finish();
}

#[test]
fn handlers_and_a_direct_writer_share_a_hot_document_and_neither_waits_long() {
    for every in [10, 1] {
        let mut world = World::new(Setup { steps_per_ms: 2, max_delay: 2, ..Setup::default() });
        (0..100).for_each(|program| world.deploy(&format!("p{program}"), Vec::new()));
        let (mut events, mut writes) = (Vec::new(), Vec::new());
        for ms in 0..2_000 {
            let ops = vec![Op::Pad(50_000), get("hot"), Op::Times(3), Op::Add(ms), set("hot"), Op::Pad(0)];
            events.push((world.now, world.post(&format!("p{}", ms % 100), ops)));
            if ms % every == 0 {
                writes.push((world.now, world.put("hot", ms)));
            }
            world.step();
            events.retain(|(_, event)| !world.is_done(event));
            writes.retain(|(_, call)| !world.answers.contains_key(call));
            let oldest = events.iter().map(|(at, _)| *at).chain(writes.iter().map(|(at, _)| *at)).min();
            assert!(oldest.is_none_or(|at| world.now - at < 250));
        }
        println!("a direct write every {every} ms: {:?}", world.holder_stats());
        world.finish();
    }
}

/// After a failover, every other wave of the busiest space was lost, and some programs fell seconds behind.
#[test]
fn a_space_that_is_far_behind_on_a_slow_network_loses_few_waves_to_a_direct_writer() {
    let mut world = World::new(Setup { steps_per_ms: 2, max_delay: 40, ..Setup::default() });
    (0..30).for_each(|program| world.deploy(&format!("p{program}"), Vec::new()));
    for n in 0..12_000 {
        let shared = (n % 2 == 0).then(|| get(&format!("shared/{}", n % 4)));
        world.post(
            &format!("p{}", n % 30),
            Vec::from_iter(shared.into_iter().chain(increment(&format!("own/{}", n % 30)))),
        );
    }
    let began = world.now;
    world.run_until("all have committed", |world| {
        if world.now.is_multiple_of(5) {
            world.put(&format!("shared/{}", world.now / 5 % 16), 0);
        }
        world.history.outcomes.len() == 12_000
    });
    let (runs, took) = (world.take_started().len(), world.now - began);
    println!("{runs} runs in {took} ms: {:?}", world.holder_stats());
    assert!(runs < 16_500 && world.total(|stats| stats.conflicts) < 4);
    world.finish();
}

/// The busiest space makes a tenth of all events, so its waits were the cluster's p99.
#[test]
fn a_busy_space_that_keeps_up_loses_few_waves_and_leaves_no_turn_behind() {
    let mut world = World::new(Setup { steps_per_ms: 40, max_delay: 10, ..Setup::default() });
    (0..30).for_each(|program| world.deploy(&format!("p{program}"), Vec::new()));
    let (mut events, mut waits) = (Vec::new(), Vec::new());
    for n in 0..6_000 {
        let shared = (n % 2 == 0).then(|| get(&format!("shared/{}", n / 2 % 12)));
        let ops = Vec::from_iter(shared.into_iter().chain(increment(&format!("own/{}", n % 30))));
        events.push((world.now, world.post(&format!("p{}", n % 30), ops)));
        if n % 7 == 0 {
            world.put(&format!("shared/{}", n / 7 % 16), n);
        }
        world.step();
        waits.extend(events.extract_if(.., |(_, event)| world.is_done(event)).map(|(at, _)| world.now - at));
    }
    waits.sort_unstable();
    let (conflicts, quantiles) =
        (world.total(|stats| stats.conflicts), [50, 99].map(|p| waits[waits.len() * p / 100]));
    println!("{quantiles:?} ms: {:?}", world.holder_stats());
    assert!(conflicts < 5, "{conflicts} waves were refused");

    world.run_for(200);
    let write = world.put("shared/0", 0);
    world.run_for(50);
    assert!(world.answers.contains_key(&write));
    world.finish();
}

/// A run takes a millisecond, so each withdrawn one is a committed one less.
#[test]
fn a_space_with_a_backlog_loses_few_runs_to_a_direct_writer() {
    for every in [10, 1] {
        let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
        (0..100).for_each(|program| world.deploy(&format!("p{program}"), Vec::new()));
        let ops = [increment("hot"), vec![Op::Spin(1)]].concat();
        let events: Vec<_> = (0..2_000).map(|n| world.post(&format!("p{}", n % 100), ops.clone())).collect();
        let (began, mut longest_write, mut writes) = (world.now, 0, Vec::new());
        world.run_until("all have committed", |world| {
            if world.now.is_multiple_of(every) {
                writes.push((world.now, world.put("hot", 0)));
            }
            writes.retain(|(_, call)| !world.answers.contains_key(call));
            longest_write = longest_write.max(writes.first().map_or(0, |(sent, _)| world.now - sent));
            world.history.outcomes.len() == events.len()
        });
        let (runs, took) = (world.take_started().len(), world.now - began);
        println!(
            "a direct write every {every} ms: {runs} runs in {took} ms, longest write {longest_write} ms"
        );
        assert!(runs < 2_400 && longest_write < 50);
        world.finish();
    }
}

/// Starts a handler that reads `rate` and has 30 s of loads before it, and has it lose eight times.
fn slow_loser(lose: impl Fn(&mut World)) -> (World, EventId) {
    let mut world = World::default();
    world.deploy_plain(&["slow", "other"]);
    world.fault("cold/", LoadFault::Delay(200));
    let loads = (0..150).map(|n| list(&format!("cold/{n}/")));
    let event = world.post("slow", [get("rate")].into_iter().chain(loads).collect());
    for _ in 0..8 {
        world.run_for(250);
        lose(&mut world);
    }
    (world, event)
}

#[test]
fn a_turn_does_not_keep_waves_back_for_all_of_a_handlers_slow_loads() {
    let (mut world, slow) = slow_loser(write_rate);
    while !world.is_done(&slow) {
        let began = world.now;
        world.run("other", increment("count"));
        assert!(world.now - began < 2_000, "{} ms", world.now - began);
        world.run_for(200);
    }
    world.finish();
}

#[test]
fn a_shield_does_not_put_handlers_off_for_all_of_a_handlers_slow_loads() {
    let (world, _) = slow_loser(|world| {
        let began = world.now;
        world.run("other", increment("rate"));
        assert!(world.now - began < 2_000, "{} ms", world.now - began);
    });
    world.finish();
}

/// Runs a handler each of whose attempts has so many other documents to load, while `rate` keeps changing.
fn gets_through_a_chase(loads: usize, change: impl Fn(&mut World)) -> bool {
    let mut world = World::default();
    world.deploy_plain(&["slow", "other"]);
    world.fault("cold/", LoadFault::Delay(400));
    let chase = (0..loads).map(|n| Op::Follow(format!("cold/{n}/").leak()));
    // After so much, no neighbours are loaded ahead.
    let large = ["a", "b", "c", "d"];
    world.put_all(large.into_iter().map(|doc| (doc.into(), padded(0, 500_000))));
    let slow = world.post("slow", large.into_iter().chain(["rate"]).map(get).chain(chase).collect());
    while !world.is_done(&slow) && world.now < 120_000 {
        change(&mut world);
        world.run_for(20);
    }
    let is_done = world.is_done(&slow);
    world.finish();
    is_done
}

fn write_rate(world: &mut World) {
    let write = world.put("rate", world.now);
    world.answer(write).unwrap();
}

#[test]
fn a_handler_whose_slow_loads_depend_on_a_hot_document_gets_through() {
    assert!(gets_through_a_chase(40, |world| _ = world.run("other", increment("rate"))));
    assert!(gets_through_a_chase(15, write_rate));
}

#[test]
fn a_handler_with_very_slow_loads_that_a_client_keeps_redirecting_gets_through() {
    assert!(gets_through_a_chase(45, write_rate));
}

#[test]
fn other_programs_commit_during_a_turn_that_waits_for_loads() {
    assert!(gets_through_a_chase(45, |world| {
        let began = world.now;
        world.put("rate", began);
        world.run("other", increment("count"));
        assert!(world.now - began < 300, "{} ms", world.now - began);
    }));
}

/// A space, and reads whose slow loads follow `rate`.
fn chase(loads: usize, delay: Millis) -> (World, Vec<Op>) {
    let mut world = World::default();
    let chase = (0..loads).map(|n| Op::Follow(format!("cold/{n}/").leak()));
    let large = ["a", "b", "c", "d"];
    let ops = Vec::from_iter(large.into_iter().chain(["rate"]).map(get).chain(chase));
    world.deploy_plain(&["slow"]);
    // After so much, no neighbours are loaded ahead.
    world.put_all(large.into_iter().map(|doc| (doc.into(), padded(0, 500_000))));
    world.fault("cold/", LoadFault::Delay(delay));
    (world, ops)
}

/// Posts a handler that makes those reads itself, or reads a derived value that does.
fn post_a_chase(loads: usize, delay: Millis, is_derived: bool) -> (World, EventId) {
    let (mut world, ops) = chase(loads, delay);
    if is_derived {
        world.deploy("d", vec![("chase", ops.clone())]);
    }
    let event = world.post("slow", if is_derived { vec![get("@d/chase")] } else { ops });
    (world, event)
}

/// Writes `rate` until the work is done or the time has come. Returns the longest wait of a write.
fn write_rate_until(world: &mut World, is_done: impl Fn(&World) -> bool, until: Millis) -> Millis {
    let mut longest = 0;
    while !is_done(world) && world.now < until {
        let (began, write) = (world.now, world.put("rate", world.now));
        while !world.answers.contains_key(&write) && world.now < until {
            world.step();
        }
        longest = longest.max(world.now - began);
        world.run_for(100);
    }
    longest
}

#[test]
fn a_handler_gets_through_a_derived_values_slow_loads_and_through_one_very_slow_load() {
    for (loads, delay, is_derived) in [(45, 400, true), (1, 11_000, false), (1, 11_000, true)] {
        let (mut world, event) = post_a_chase(loads, delay, is_derived);
        write_rate_until(&mut world, |it| it.is_done(&event), 300_000);
        assert!(world.is_done(&event), "it starves: {loads} {delay} {is_derived}");
        world.finish();
    }
}

#[test]
fn nesting_the_values_that_a_handler_waits_for_takes_few_more_turns() {
    let turns = [vec!["@d/a", "@d/b"], vec!["@d/sum"], vec!["@d/top"]].map(|reads| {
        let (mut world, ops) = chase(25, 120);
        let others = (0..20).map(|n| Op::Follow(format!("cold/b{n}/").leak()));
        let b = ops[..5].iter().cloned().chain(others).collect();
        let (sum, top) = (vec![get("@d/a"), get("@d/b")], vec![get("@d/sum")]);
        world.deploy("d", vec![("a", ops), ("b", b), ("sum", sum), ("top", top)]);
        let event = world.post("slow", reads.into_iter().map(get).collect());
        write_rate_until(&mut world, |it| it.is_done(&event), 300_000);
        assert!(world.is_done(&event), "it starves");
        let turns = world.total(|stats| stats.turns_taken);
        world.finish();
        turns
    });
    assert!(turns.iter().all(|turns| *turns < 20), "{turns:?} turns");
}

#[test]
fn an_outage_in_a_starved_handlers_turn_lets_writers_go_on() {
    for is_derived in [false, true] {
        let (mut world, event) = post_a_chase(150, 400, is_derived);
        // The outage begins in a turn that would last for another 10 s, and the turns after it for longer.
        loop {
            let (until, write) = (world.now + 15_000, world.put("rate", world.now));
            world.run_until("the write ends", |it| it.answers.contains_key(&write) || it.now >= until);
            if world.now >= until {
                break;
            }
            assert!(world.now < 200_000, "the turns do not grow");
            world.run_for(100);
        }
        world.fault("cold/", LoadFault::Flaky(100_000));
        let until = world.now + 60_000;
        let longest = write_rate_until(&mut world, |it| it.is_done(&event), until);
        assert!(!world.is_done(&event) && longest < 21_000, "{longest} ms");
    }
}

#[test]
fn a_followed_value_with_very_slow_loads_fires_under_writes_and_then_leaves_them_alone() {
    for (loads, delay, followed) in [(45, 400, "@d/chase"), (45, 400, "@d/top"), (1, 11_000, "@d/chase")] {
        let (mut world, ops) = chase(loads, delay);
        world.deploy_following("follower", &[followed], Vec::new());
        world.deploy("d", vec![("chase", ops), ("top", vec![get("@d/chase")])]);
        let has_fired = |world: &World| !world.history.changes(&name(SPACE)).is_empty();
        write_rate_until(&mut world, has_fired, 300_000);
        assert!(has_fired(&world), "it starves: {loads} {followed}");
        let until = world.now + 100_000;
        let longest = write_rate_until(&mut world, |_| false, until);
        assert!(longest < 100, "a write waited {longest} ms: {loads} {followed}");
        world.finish();
    }
}
