//! A space's programs share its thread by time. All times are simulated.

use tidewell_executor::Config;
use tidewell_model::event::EventId;
use tidewell_model::request::{Request, Response};
use tidewell_model::{EventErrorCode, Message, Millis, limits};

use crate::language::{Op, get, increment};
use crate::user::SPACE;
use crate::world::{Setup, World};

/// Half a second of the thread.
const LOOP: Op = Op::Spin(500);

fn with_programs(programs: &[&str]) -> World {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy_plain(&[programs, &["quiet"]].concat());
    world
}

/// The waits of the events that `quiet` gets in 4 s, one at a time, in rising order.
fn waits(world: &mut World, doc: &str, mut meanwhile: impl FnMut(&mut World)) -> Vec<Millis> {
    let (mut waits, until) = (Vec::new(), world.now + 4_000);
    while world.now < until {
        meanwhile(world);
        let began = world.now;
        assert_eq!(world.run("quiet", increment(doc)), waits.len() as u64 + 1);
        waits.push(world.now - began);
    }
    waits.sort();
    waits
}

#[track_caller]
fn assert_prompt(waits: &[Millis]) {
    assert!(waits[waits.len() - 1] <= 100, "{:?}", &waits[waits.len().saturating_sub(10)..]);
}

fn done(world: &World, events: &[EventId]) -> usize {
    events.iter().filter(|event| world.is_done(event)).count()
}

#[test]
fn other_programs_pass_any_number_of_long_handlers() {
    for (count, room) in [(1, 256), (3, 256), (3, 1), (24, 256)] {
        let mut world = World::new(Setup { steps_per_ms: 1, room, ..Setup::default() });
        let names = Vec::from_iter((0..count).map(|n| format!("loop{n}")));
        world.deploy_plain(&Vec::from_iter(names.iter().map(String::as_str).chain(["quiet"])));
        let post =
            |n: usize| world.post(&names[n % count], [vec![LOOP], increment(&names[n % count])].concat());
        let events = Vec::from_iter((0..24).map(post));
        let mut waits = waits(&mut world, "count", |_| {});
        // The event that comes with them all waits for the first three slices of each, with half of the thread.
        assert!(waits.pop().unwrap() <= 20 + 6 * count as u64);
        assert_prompt(&waits);
        assert!(count > 3 || done(&world, &events) >= 3, "they get their share");
        world.finish();
    }
}

#[test]
fn other_programs_pass_a_long_evaluation_over_a_handlers_own_writes() {
    let mut world = with_programs(&[]);
    world.deploy("loop", vec![("spin", vec![get("input"), LOOP])]);
    (0..8).for_each(|_| _ = world.post("loop", [increment("input"), vec![get("@loop/spin")]].concat()));
    assert_prompt(&waits(&mut world, "count", |_| {}));
    world.finish();
}

#[test]
fn other_programs_commit_during_the_turn_of_a_long_run_that_has_lost_to_clients() {
    for is_derived in [false, true] {
        let mut world = with_programs(&["loop"]);
        let ops = vec![get("hot"), LOOP];
        let event = match is_derived {
            true => {
                world.deploy_following("values", &["@values/"], vec![("spin", ops)]);
                world.post("loop", vec![get("@values/spin")])
            }
            false => world.post("loop", ops),
        };
        assert_prompt(&waits(&mut world, "count", |world| _ = world.put("hot", world.now)));
        assert!(world.is_done(&event) && world.total(|stats| stats.turns_taken) > 0);
        world.finish();
    }
}

#[test]
fn long_runs_and_the_busy_writers_of_what_they_read_each_get_about_half_of_the_time() {
    let mut world = with_programs(&["long"]);
    let events = Vec::from_iter((0..20).map(|_| world.post("long", vec![get("count"), LOOP])));
    let free: Millis = waits(&mut world, "count", |_| {}).iter().filter(|wait| **wait <= 100).sum();
    assert!(free > 1_500 && done(&world, &events) >= 3, "{free} ms, and {} runs", done(&world, &events));
    world.finish();
}

/// Nothing tells an endless loop from a run that is about to end.
#[test]
#[should_panic(expected = "known issue: writers wait for a long run")]
fn known_issue_a_long_run_holds_up_the_writers_of_what_it_has_read() {
    let mut world = with_programs(&["long"]);
    world.post("long", vec![get("count"), LOOP]);
    let longest = waits(&mut world, "count", |_| {}).pop();
    world.finish();
    assert!(longest <= Some(100), "known issue: writers wait for a long run");
}

#[test]
fn long_runs_that_spoil_each_other_waste_a_bounded_share_of_the_thread() {
    let programs = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let mut world = with_programs(&programs);
    let (began, ops) =
        (world.now, [vec![get("count"), Op::Times(0), Op::Spin(50)], increment("count")].concat());
    let events = Vec::from_iter((0..80).map(|n| world.post(programs[n % 8], ops.clone())));
    world.run_until("all are done", |world| done(world, &events) == 80);
    assert!(world.now - began < 80 * 50 * 5 / 2, "{} ms", world.now - began);
    assert_eq!(world.value("count"), 80);
    world.finish();
}

#[test]
fn a_backlog_of_cheap_events_does_not_go_at_the_pace_of_one_of_costly_events() {
    let mut world = with_programs(&["costly", "start"]);
    let (costly, cheap) = ([vec![Op::Spin(2)], increment("costly")].concat(), increment("cheap"));
    let sends = [world.send_op("costly", costly), world.send_op("quiet", cheap)];
    world.run("start", sends.iter().cycle().take(2_000).cloned().collect());
    while world.read("cheap").is_none() || world.value("cheap") < 1_000 {
        world.run_for(10);
    }
    assert!((20..300).contains(&world.value("costly")), "{}", world.value("costly"));
    world.finish();
}

#[test]
fn sends_that_multiply_fail_at_the_limit_and_other_programs_sends_go_on() {
    let executor = Config { backlog_events: 500, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, steps_per_ms: 1, ..Setup::default() });
    world.deploy_plain(&["flood", "quiet"]);
    let tree = (0..14).fold(Vec::new(), |below, _| vec![world.send_op("flood", below); 2]);
    world.post("flood", tree);
    world.run_until("the limit is reached", |world| world.status(SPACE).pending_events >= 500);
    let twice = vec![world.send_op("quiet", increment("count")); 2];
    world.run("quiet", vec![world.send_op("quiet", twice); 5]);
    world.run_until("it dies down", |world| {
        let pending = world.status(SPACE).pending_events;
        assert!(pending < 600);
        pending == 0
    });
    world.settle();
    assert_eq!(world.value("count"), 10);
    let failures = Vec::from_iter(world.failures().into_iter().map(|it| it.failure));
    assert!(!failures.is_empty());
    assert!(
        failures
            .iter()
            .all(|it| it.program.as_str() == "flood" && it.error.code == EventErrorCode::LimitExceeded)
    );
}

#[test]
fn the_runs_of_clients_own_events_cannot_raise_a_backlog_without_bound() {
    for (sends, most) in [(20, 100), (1, 200)] {
        let executor = Config { backlog_events: 100, ..Config::new(0, 0) };
        let mut world = World::new(Setup { executor, steps_per_ms: 1, ..Setup::default() });
        world.deploy_plain(&["start", "slow", "quiet"]);
        let ops = vec![world.send_op("slow", vec![Op::Spin(5_000)]); sends];
        let error = (0..2 * most / sends).find_map(|_| {
            let event = world.post("start", ops.clone());
            world.outcome(&event).err()
        });
        assert_eq!(error.map(|it| it.code), Some(EventErrorCode::LimitExceeded));
        assert!(world.status(SPACE).pending_events >= most as u64);
        world.run("start", vec![world.send_op("quiet", increment("count"))]);
        world.run_for(200);
        assert_eq!(world.value("count"), 1);
    }
}

#[test]
fn a_loop_that_reads_what_others_write_seldom_holds_them_up_and_its_events_still_end() {
    for is_derived in [false, true] {
        let mut world = with_programs(&["loop"]);
        let ops = vec![get("count"), Op::Spin(150), Op::Exceed];
        if is_derived {
            world.deploy_following("values", &["@values/"], vec![("spin", ops.clone())]);
        }
        let events = Vec::from_iter((0..20).filter(|_| !is_derived).map(|_| world.post("loop", ops.clone())));
        let held = waits(&mut world, "count", |_| {}).iter().filter(|wait| **wait > 100).count();
        assert!((1..=2).contains(&held), "{held} times");
        world.run_for(5_000);
        assert_eq!(done(&world, &events), events.len(), "they need no shield once the writes have ended");
        world.finish();
    }
}

#[test]
fn a_program_that_fills_the_outbox_fails_no_others_sends() {
    let mut world = with_programs(&["flood", "away:p"]);
    world.filter = Box::new(|message| {
        if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
            reply.outbox_rows += limits::OUTBOX_ROWS;
        }
        Some(0)
    });
    let send = world.send_op("away:p", increment("got"));
    let flood = world.post("flood", vec![send.clone(); 100]);
    assert_eq!(world.error(&flood), EventErrorCode::LimitExceeded);
    world.run("quiet", vec![send]);
    world.settle();
    assert_eq!(world.value("away:got"), 1);
}

#[test]
fn sends_that_multiply_do_not_pile_up_ahead_of_other_programs_sends() {
    let mut world = World::default();
    world.deploy_plain(&["flood"]);
    world.filter = Box::new(|message| {
        Some(if matches!(message, Message::Call { request: Request::Deliver(_), .. }) { 100 } else { 0 })
    });
    let tree = (0..20).fold(Vec::new(), |below, _| vec![world.send_op("flood", below); 50]);
    world.post("flood", tree);
    world.run_until("there is a backlog", |world| {
        let status = world.status(SPACE);
        assert!(status.pending_effects < 30_000, "{status:?}");
        status.pending_events > 60_000
    });
}
