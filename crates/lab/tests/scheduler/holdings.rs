//! Runs that wait for loads, and what that costs the others: in memory, in turns and in refusals.

use tidewell_executor::Config;
use tidewell_model::load::{Load, Loaded};
use tidewell_model::request::{LoadFault, Request, Response};
use tidewell_model::{EventErrorCode, Message};

use crate::language::{Op, get, id, padded};
use crate::user::SPACE;
use crate::world::{Setup, World, loads_in};

const MIB: usize = 1 << 20;

fn with_budget(memory_budget: usize) -> World {
    World::new(Setup { executor: Config { memory_budget, ..Config::new(0, 0) }, ..Setup::default() })
}

fn deploy_many(world: &mut World, count: usize) -> Vec<String> {
    let programs: Vec<_> = (0..count).map(|n| format!("p{n}")).collect();
    programs.iter().for_each(|program| world.deploy(program, vec![("far", vec![get("cold/doc")])]));
    programs
}

#[test]
fn runs_that_wait_for_a_load_let_go_of_their_reads_and_keep_no_other_program_from_starting() {
    for (fault, awaited) in [
        (LoadFault::Flaky(600_000), "cold/doc"),
        (LoadFault::Delay(2_400), "cold/doc"),
        (LoadFault::Flaky(600_000), "@p0/far"),
    ] {
        let mut world = with_budget(MIB);
        world.fault("cold/", fault);
        let programs = deploy_many(&mut world, 20);
        world.deploy_plain(&["well"]);
        world.put_all(programs.iter().map(|program| (program.clone(), padded(1, MIB / 2))));
        let events = Vec::from_iter(programs.iter().map(|it| world.post(it, vec![get(it), get(awaited)])));
        world.run_for(100);
        let other = world.post("well", Vec::new());
        world.run_for(1_500);
        assert!(world.is_done(&other) && !events.iter().any(|event| world.is_done(event)), "{fault:?}");
        assert!(world.holder_stats().cache_bytes < 4 * MIB as u64);
        world.clear_faults();
        assert!(events.iter().all(|event| world.result(event) == 1));
        world.finish();
    }
}

#[test]
fn a_run_with_many_slow_loads_ends_though_memory_is_always_short() {
    let mut world = with_budget(1);
    world.deploy_plain(&["p"]);
    world.fault("cold/", LoadFault::Delay(2_400));
    assert_eq!(world.run("p", vec![get("cold/1"), get("cold/2"), get("cold/3"), Op::Add(4)]), 4);
    world.finish();
}

#[test]
fn runs_that_each_read_much_take_turns_once_memory_has_run_out() {
    let mut world = with_budget(MIB);
    let programs = deploy_many(&mut world, 12);
    let docs_of = |program: &str| Vec::from_iter((0..80).map(|n| format!("{program}/{n}")));
    for program in &programs {
        world.put_all(docs_of(program).into_iter().map(|doc| (doc, padded(1, MIB / 4))));
        world.run_for(300);
    }
    world.evict();
    let mut events = Vec::new();
    for (n, program) in programs.iter().enumerate() {
        let docs = docs_of(program);
        let at_once = vec![Op::Many(docs.iter().map(|doc| id(doc)).collect())];
        events.push(
            world.post(program, if n % 4 == 0 { at_once } else { docs.iter().map(|doc| get(doc)).collect() }),
        );
    }
    let mut peak = 0;
    world.run_until("all have run", |world| {
        peak = peak.max(world.total(|stats| stats.cache_bytes) as usize);
        events.iter().all(|event| world.is_done(event))
    });
    assert!(peak < 100 * MIB, "{} MiB were held, of the 240 that were read", peak / MIB);
    assert!(events.iter().all(|event| world.result(event) == 80));
    world.finish();
}

/// The most that an executor holds while 300 spaces each have a run under way that reads 1.5 MiB in so many documents.
fn peak_of_many_small_runs(count: usize, at_once: bool) -> usize {
    let mut world = with_budget(MIB);
    let (docs, value) =
        (Vec::from_iter((0..count).map(|n| id(&format!("doc/{n}")))), padded(1, 3 * MIB / 2 / count));
    let spaces = Vec::from_iter((0..300).map(|n| format!("s{n}")));
    for space in &spaces {
        world.deploy_plain(&[&format!("{space}:p")]);
        let call = world.commit(space, docs.iter().map(|doc| (doc.clone(), Some(value.clone()))).collect());
        world.answer(call).unwrap();
    }
    world.run_for(40_000);
    world.filter = Box::new(|message| Some(if loads_in(message).next().is_some() { 100 } else { 0 }));
    let ops = if at_once { vec![Op::Many(docs)] } else { docs.iter().map(|doc| get(doc.as_str())).collect() };
    let events = Vec::from_iter(spaces.iter().map(|space| world.post(&format!("{space}:p"), ops.clone())));
    let mut peak = 0;
    world.run_until("all have run", |world| {
        peak = world.nodes.iter().map(|node| node.executor.stats().cache_bytes).fold(peak, u64::max);
        events.iter().all(|event| world.is_done(event))
    });
    assert!(events.iter().all(|event| world.result(event) == count as u64));
    world.finish();
    peak as usize / MIB
}

#[test]
fn many_runs_that_each_read_little_take_turns_once_memory_has_run_out() {
    let peak = peak_of_many_small_runs(12, false);
    assert!(peak < 80, "{peak} MiB were held, of the 225 that each executor read");
}

#[test]
fn replies_to_loads_that_many_spaces_send_at_once_are_kept_small() {
    let peak = peak_of_many_small_runs(12, true);
    assert!(peak < 80, "{peak} MiB were held, of the 225 that each executor read");
}

#[test]
fn large_documents_that_many_spaces_load_at_once_come_in_turns() {
    let peak = peak_of_many_small_runs(2, true);
    assert!(peak < 80, "{peak} MiB were held, of the 225 that each executor read");
}

#[test]
fn a_derived_value_reads_in_the_turn_of_a_run_that_waits_for_it() {
    let mut world = with_budget(MIB);
    let spaces = Vec::from_iter((0..200).map(|n| format!("s{n}")));
    let reads = |docs: &[&str]| Vec::from_iter(docs.iter().map(|doc| get(doc)));
    let value = padded(1, 7 * MIB / 8);
    for space in &spaces {
        let call = world.commit(space, ["a", "b", "c", "d"].map(|doc| (id(doc), Some(value.clone()))).into());
        world.answer(call).unwrap();
        world.deploy(
            &format!("{space}:p"),
            vec![("sum", vec![get("n"), Op::IfEven(reads(&["c", "d", "e"]))])],
        );
        world.put(&format!("{space}:n"), 1);
    }
    world.run_for(40_000);
    world.filter = Box::new(|message| Some(if loads_in(message).next().is_some() { 50 } else { 0 }));
    let events = Vec::from_iter(
        spaces.iter().map(|it| world.post(&format!("{it}:p"), reads(&["a", "b", "x", "@p/sum"]))),
    );
    // The values go stale once their readers have lined up.
    world.run_for(90);
    spaces.iter().for_each(|space| _ = world.put(&format!("{space}:n"), 2));
    let began = world.now;
    world.run_until("all have run", |world| events.iter().all(|event| world.is_done(event)));
    assert!(world.now - began < 5_000, "turns were held until they stalled: {} ms", world.now - began);
    world.finish();
}

#[test]
fn replies_do_not_pile_up_behind_a_feed_that_stands_still() {
    let mut world = with_budget(MIB);
    world.deploy_plain(&["p"]);
    let docs = Vec::from_iter((0..200).map(|n| format!("doc/{n}")));
    world.put_all(docs.iter().map(|doc| (doc.clone(), padded(1, MIB / 2))));
    world.evict();
    world.filter = Box::new(|message| Some(if loads_in(message).next().is_some() { 50 } else { 0 }));
    let asked = world.record(|message| loads_in(message).next().is_some());
    let event = world.post("p", vec![Op::Many(docs.iter().map(|doc| id(doc)).collect())]);
    world.run_until("the run has asked", |_| !asked.borrow().is_empty());

    world.filter = Box::new(|message| match message {
        Message::Feed(_) => None,
        Message::Call { request: Request::Load(batch), .. } => {
            (!batch.loads.iter().any(|load| matches!(load, Load::Changes { .. }))).then_some(0)
        }
        _ => Some(0),
    });
    let replies = world.record(|message| matches!(message, Message::Reply { .. }));
    world.put("other", 1);
    world.run_for(1_000);
    let docs_in = |message: &Message| match message {
        Message::Reply { result: Ok(Response::Loaded(reply)), .. } => {
            reply.loaded.iter().filter(|it| matches!(it, Loaded::Doc(_))).count()
        }
        _ => 0,
    };
    let arrived: usize = replies.borrow().iter().map(docs_in).sum();
    assert!((1..80).contains(&arrived) && !world.is_done(&event), "{arrived} of 200 wait for the feed");
    world.filter = Box::new(|_| Some(0));
    assert_eq!(world.result(&event), 200);
    world.finish();
}

#[test]
fn a_backlog_that_slow_loads_cause_gets_no_post_refused() {
    for is_through_a_value in [false, true] {
        let mut world = World::default();
        world.deploy("slow", vec![("named", vec![get("name"), Op::Follow("cold/")])]);
        world.deploy_plain(&["quick"]);
        world.fault("cold/", LoadFault::Delay(600));
        for n in 1..100 {
            let ops = match is_through_a_value {
                true => vec![Op::Add(n), Op::Set(id("name")), get("@slow/named")],
                false => vec![Op::Add(n), Op::Follow("cold/")],
            };
            assert!(world.try_post("slow", ops).is_some() && world.try_post("quick", Vec::new()).is_some());
            world.run_for(300);
        }
        assert!(world.status(SPACE).pending_events > 20);
        world.finish();
    }
}

#[test]
fn spaces_without_programs_send_back_what_comes_for_them_without_a_holder() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    let sends = (0..2_000).map(|n| world.send_op(&format!("nobody{n}:p"), Vec::new())).collect();
    world.run("p", sends);
    for _ in 0..5_000 {
        world.step();
        assert_eq!(world.total(|stats| stats.spaces), 1);
    }
    let last = world.ask(SPACE, Request::Failures { after: 1_999, limit: 10 });
    assert!(matches!(last, Ok(Response::Failures(page)) if page.items.len() == 1));
}

#[test]
fn runs_that_have_read_next_to_nothing_are_not_run_again_and_keep_no_other_from_starting() {
    let mut world = with_budget(1);
    world.fault("cold/", LoadFault::Flaky(600_000));
    let programs = Vec::from_iter((0..40).map(|n| format!("p{n}")));
    programs.iter().for_each(|program| world.deploy_plain(&[program]));
    world.deploy_plain(&["well"]);
    let events = Vec::from_iter(programs.iter().map(|it| world.post(it, vec![get("cold/doc")])));
    world.run("well", Vec::new());
    world.run_for(3_000);
    world.take_started();
    world.fault("cold/", LoadFault::Fail);
    assert!(events.iter().all(|event| world.error(event) == EventErrorCode::LoadFailed));
    assert_eq!(world.take_started(), [""; 0]);
    world.finish();
}

/// Reads of so many MiB of stored documents.
fn large_reads(world: &mut World, prefix: &str, mib: usize) -> Vec<Op> {
    let docs = Vec::from_iter((0..2 * mib).map(|n| format!("{prefix}{n}")));
    world.put_all(docs.iter().map(|doc| (doc.clone(), padded(1, MIB / 2))));
    world.run_for(300);
    docs.iter().map(|doc| get(doc)).collect()
}

#[test]
fn a_large_run_and_the_large_values_that_it_reads_do_not_wait_for_each_other() {
    let mut world = with_budget(MIB);
    let (own, outer, inner) = [("own/", 24), ("outer/", 4), ("inner/", 4)]
        .map(|(prefix, mib)| large_reads(&mut world, prefix, mib))
        .into();
    let outer = [vec![get("rate")], outer, vec![get("@values/inner")]].concat();
    world.deploy("values", vec![("outer", outer), ("inner", [vec![get("rate")], inner].concat())]);
    world.deploy_plain(&["p"]);
    world.settle();
    world.evict();
    let (began, event) = (world.now, world.post("p", [own, vec![get("@values/outer")]].concat()));
    while !world.is_done(&event) {
        assert!(world.now - began < 1_000, "it has waited until it was set aside");
        world.put("rate", world.now);
        world.run_for(20);
    }
    world.finish();
}

/// No handler runs until the value has caught up with the commit.
#[test]
fn a_followed_value_does_not_wait_for_a_large_run_that_waits_for_it_to_catch_up() {
    let mut world = with_budget(MIB);
    let (own, inputs) = (large_reads(&mut world, "own/", 40), large_reads(&mut world, "input/", 4));
    world.deploy("values", vec![("sum", [vec![get("rate")], inputs].concat())]);
    world.deploy_following("follower", &["@values/"], Vec::new());
    world.deploy_plain(&["large", "small"]);
    world.settle();
    world.evict();
    world.fault("own/", LoadFault::Delay(10));
    let large = world.post("large", own);
    world.run_until("memory has run out", |world| world.total(|stats| stats.cache_bytes) > 25 * MIB as u64);
    let import = world.commit_as(SPACE, vec![(id("rate"), Some(padded(1, 0)))], true);
    world.answer(import).unwrap();
    let began = world.now;
    world.run("small", vec![Op::Add(7), Op::Set(id("rate"))]);
    assert!(world.now - began < 500 && !world.is_done(&large), "{} ms", world.now - began);
    world.finish();
}

/// How long a run with quick loads takes, while other spaces' runs each read as much by loads of 900 ms.
fn wait_behind_slow_readers(budget: usize) -> u64 {
    let (mut world, spaces, docs) = (with_budget(budget), 120, 15);
    let mut reader = |space: &str, prefix: &str| {
        let ids = Vec::from_iter((0..docs).map(|n| id(&format!("{prefix}/{n}"))));
        let call = world.commit(space, ids.iter().map(|id| (id.clone(), Some(padded(1, MIB / 8)))).collect());
        world.answer(call).unwrap();
        world.deploy_plain(&[&format!("{space}:p")]);
        (format!("{space}:p"), Vec::from_iter(ids.into_iter().map(Op::Get)))
    };
    let slow = Vec::from_iter((0..spaces).map(|n| reader(&format!("s{n}"), "slow")));
    let (program, ops) = reader("other", "quick");
    world.run_for(40_000);
    world.filter =
        Box::new(|message| Some(if loads_in(message).any(|doc| doc.starts_with("slow/")) { 900 } else { 0 }));
    slow.into_iter().for_each(|(program, ops)| _ = world.post(&program, ops));
    world.run_for(900 * (docs - 4));
    let began = world.now;
    assert_eq!(world.run(&program, ops), docs);
    let waited = world.now - began;
    world.filter = Box::new(|_| Some(0));
    world.finish();
    waited
}

#[test]
fn a_run_with_quick_loads_does_not_wait_for_the_slow_ones_of_other_spaces() {
    assert!(wait_behind_slow_readers(1_024 * MIB) < 500);
    let waited = wait_behind_slow_readers(MIB);
    assert!(waited < 500, "{waited} ms");
}

#[test]
fn a_run_of_a_few_mebibytes_does_not_wait_for_a_far_larger_one() {
    let mut world = with_budget(MIB);
    let (large, other) = (large_reads(&mut world, "large/", 60), large_reads(&mut world, "other/", 3));
    world.deploy_plain(&["large", "other"]);
    world.evict();
    world.fault("large/", LoadFault::Delay(50));
    let large = world.post("large", large);
    world.run_until("memory has run out", |world| world.total(|stats| stats.cache_bytes) > 25 * MIB as u64);
    assert_eq!(world.run("other", other), 6);
    assert!(!world.is_done(&large));
    world.finish();
}
