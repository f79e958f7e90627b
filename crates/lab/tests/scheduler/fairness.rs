//! Handlers, clients' reads and derived values share a space, and none of them may starve another.

use std::sync::Arc;

use tidewell_executor::Config;
use tidewell_model::Json;
use tidewell_model::Message;
use tidewell_model::caller::FOREVER;
use tidewell_model::request::{LoadFault, Request, Response, Selection};
use tidewell_model::wave::{DerivedUpdate, Wave};

use crate::language::{Op, get, id, increment, name};
use crate::user::SPACE;
use crate::world::{CLIENT, Setup, World};

fn read_of(ids: &[String]) -> Selection {
    Selection::Ids(ids.iter().map(|doc| id(doc)).collect())
}

#[test]
fn waiting_reads_do_not_use_up_the_jobs_of_a_space_that_is_short_of_memory() {
    let executor = Config { memory_budget: 1, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("copy", vec![get("count")])]);
    world.run_for(100);
    (0..40).for_each(|_| _ = world.start_read(SPACE, read_of(&["@p/late".into()])));
    world.run_for(100);
    world.take_started();
    let event = world.post("p", increment("count"));
    world.run_for(500);
    assert!(world.is_done(&event));
    assert!(world.take_started().contains(&"@p/copy".into()));
    world.finish();
}

#[test]
fn more_reads_than_the_thread_can_answer_leave_time_for_handlers() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("copy", vec![get("count")])]);
    world.run_for(100);
    let mut events = Vec::new();
    for ms in 0..1_000 {
        (0..6).for_each(|_| _ = world.start_read(SPACE, read_of(&["@p/copy".into()])));
        if ms == 100 {
            events.push(world.post("p", increment("other")));
        }
        // So that the space takes turns, which must end too.
        if ms % 10 == 0 {
            world.put("count", ms);
        }
        world.step();
    }
    assert!(world.is_done(&events[0]));
    world.finish();
}

#[test]
fn a_read_of_more_values_than_a_wave_carries_is_answered_while_they_keep_changing() {
    let executor = Config { derived_bytes: 200, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, max_delay: 5, ..Setup::default() });
    let names: Vec<_> = (0..10).map(|n| format!("d{n}")).collect();
    world.deploy("p", names.iter().map(|name| (&**name, vec![get("count"), Op::Pad(100)])).collect());
    let all: Vec<_> = names.iter().map(|name| format!("@p/{name}")).collect();
    let mut read = None;
    for ms in 0..1_000 {
        world.post("p", increment("count"));
        if ms == 100 {
            read = Some(world.start_read(SPACE, read_of(&all)));
        }
        world.step();
    }
    assert!(world.answers[&read.unwrap()].is_ok());
    world.finish();
}

/// Askers give up and ask again, so a line that is longer than their patience would never be worked off.
#[test]
fn reads_that_the_thread_cannot_keep_up_with_are_refused_before_the_line_grows_long() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.fault("slow", LoadFault::Flaky(60_000));
    world.deploy("p", vec![("late", vec![get("slow")]), ("copy", vec![get("count")])]);
    world.run_for(100);
    let selection = read_of(&["@p/copy".into()]);
    let Ok(Response::AskExecutor(holder)) = world.ask(SPACE, Request::Read(selection.clone())) else {
        panic!("a value is stale");
    };
    let mut reads = Vec::new();
    for _ in 0..3_000 {
        for _ in 0..5 {
            let (id, space, selection) = (world.call_id(), name(SPACE), selection.clone());
            world.history.note_read(id.number, space.clone(), selection.clone(), holder.seq);
            world.deliver(
                CLIENT,
                holder.node,
                Message::Query { id, space, holder, selection, patience: FOREVER },
            );
            reads.push(id.number);
        }
        world.step();
    }
    world.run_for(700);
    assert!(reads.iter().all(|read| world.answers.contains_key(read)));
    assert!(reads.iter().rev().take(5_000).any(|read| world.answers[read].is_ok()));
}

/// One of them always had a shield, for which the wave waited, until the turn lapsed and all lost again.
#[test]
fn a_crowd_of_reads_that_lose_to_direct_writes_does_not_keep_every_wave_from_going() {
    for (reads, delay) in [(5, 20), (3, 40)] {
        let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
        let programs: Vec<_> = (0..6).map(|n| format!("p{n}")).collect();
        for program in &programs {
            world.deploy(program, vec![("chase", vec![get("direct"), get(program), Op::Follow("cold/")])]);
        }
        world.fault("cold/", LoadFault::Delay(delay));
        let mut events = Vec::new();
        for round in 0..1_000 {
            let program = &programs[round % programs.len()];
            let all: Vec<_> = programs.iter().map(|program| format!("@{program}/chase")).collect();
            (0..reads).for_each(|_| _ = world.start_read(SPACE, read_of(&all)));
            if round % 2 == 0 {
                world.put("direct", world.now * 1_000);
            }
            events.push((world.now, world.post(program, [vec![get("direct")], increment(program)].concat())));
            world.run_for(10);
            events.retain(|(_, event)| !world.is_done(event));
            assert!(events.first().is_none_or(|(at, _)| world.now - at < 1_900), "in round {round}");
        }
        world.finish();
    }
}

/// Its shield was renewed for as long as any other reader was ready.
#[test]
fn a_shielded_value_whose_load_hangs_holds_up_no_wave_for_long_on_a_busy_thread() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy_following(
        "p",
        &["@p/chase"],
        vec![("chase", vec![get("direct"), Op::Follow("cold/")]), ("still", vec![Op::Add(1)])],
    );
    world.settle();
    // Commits outrun the value only once it has been too slow for them.
    crate::followers::slow_down_waves(&mut world, 600);
    (0..2).for_each(|_| _ = world.put("direct", 0));
    world.settle();
    crate::followers::slow_down_waves(&mut world, 0);
    world.fault("cold/", LoadFault::Delay(20));
    world.fault("cold/4", LoadFault::Flaky(60_000));
    for step in 1..=4 {
        world.put("direct", step);
        world.run_for(if step == 1 { 10 } else { 22 });
    }
    let event = world.post("p", increment("other"));
    for _ in 0..1_000 {
        (0..4).for_each(|_| _ = world.start_read(SPACE, read_of(&["@p/still".into()])));
        world.step();
    }
    assert!(world.total(|stats| stats.turns_taken) > 0 && world.is_done(&event));
    world.finish();
}

/// The longest that any of a hundred events took, each of which must commit with its own cheap derived value.
fn longest_unrelated_event(world: &mut World) -> u64 {
    let took = |_| {
        let began = world.now;
        let count = world.run("cheap", increment("count"));
        let took = world.now - began;
        let has_both = |wave: &&Arc<Wave>| {
            wave.writes.iter().any(|write| write.value == Some(Json::of(&count)) && *write.id == *"count")
                && wave
                    .derived
                    .iter()
                    .filter_map(DerivedUpdate::written)
                    .any(|(id, ..)| **id == *"@cheap/copy")
        };
        assert!(count < 3 || world.history.waves.values().rev().take(3).any(|wave| has_both(&wave)));
        took
    };
    (0..100).map(took).max().unwrap()
}

#[test]
fn unrelated_events_go_on_while_one_write_dirties_ten_thousand_values_or_a_few_costly_ones() {
    for (values, ops) in [(10_000, vec![get("source")]), (2, vec![get("source"), Op::Spin(2_000)])] {
        let mut world = World::new(Setup { steps_per_ms: 5, ..Setup::default() });
        let names: Vec<_> = (0..values).map(|n| format!("d{n}")).collect();
        world.deploy("many", names.iter().map(|name| (&**name, ops.clone())).collect());
        world.deploy("cheap", vec![("copy", vec![get("count")])]);
        world.settle();
        world.run_for(30_000);
        world.post("many", increment("source"));
        world.run_for(5);
        let longest = longest_unrelated_event(&mut world);
        assert!(longest <= 50, "an event took {longest} ms beside {values} values");
        world.settle();
        assert_eq!(world.value("@many/d1"), 1);
        world.finish();
    }
}

#[test]
fn a_costly_value_leaves_most_time_to_the_writers_of_its_input_and_can_still_be_read() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy("p", vec![("costly", vec![get("count"), Op::Spin(300)])]);
    let (mut event, mut read) = (world.post("p", increment("count")), None);
    while world.now < 10_000 {
        if world.is_done(&event) {
            event = world.post("p", increment("count"));
        }
        if world.now > 8_000 && read.is_none() {
            read = Some(world.start_read(SPACE, read_of(&["@p/costly".into()])));
        }
        world.step();
    }
    assert!(world.answers[&read.unwrap()].is_ok());
    assert!(world.value("count") > 1_000, "{} writes", world.value("count"));
    world.finish();
}

#[test]
fn a_read_of_a_costly_value_gets_through_writers_that_never_pause() {
    for max_delay in [1, 40] {
        let mut world = World::new(Setup { steps_per_ms: 1, max_delay, ..Setup::default() });
        world.deploy(
            "p",
            vec![("costly", vec![get("count"), Op::Spin(300)]), ("last", vec![get("@p/costly")])],
        );
        world.run_for(200);
        let read = world.start_read(SPACE, read_of(&["@p/last".into()]));
        while !world.answers.contains_key(&read) {
            assert!(world.now < 5_000);
            world.post("p", increment("count"));
            world.run_for(2);
        }
        world.finish();
    }
}

#[test]
fn a_space_with_a_backlog_keeps_the_thread_for_the_values_that_its_events_wait_for() {
    let mut world = World::new(Setup::default());
    world.nodes[1].draining = true;
    world.run_for(1_000);
    let busy = (0..10).map(|number| format!("busy{number}"));
    let programs = Vec::from_iter(busy.chain((0..30).map(|number| format!("s{number}:quiet"))));
    programs.iter().for_each(|program| world.deploy(program, vec![("copy", vec![get("count")])]));
    programs.iter().for_each(|program| _ = world.post(program, increment("count")));
    world.settle();
    world.take_started();

    world.setup.steps_per_ms = 0;
    programs.iter().for_each(|program| _ = world.post(program, increment("count")));
    world.run_for(5);
    world.setup.steps_per_ms = 1_000;
    world.step();
    let started = world.take_started();
    assert_eq!(started.len(), 80, "{started:?}");
    assert!(started[..20].iter().all(|run| run.contains("busy")), "{started:?}");
    world.finish();
}

#[test]
fn a_program_gets_its_turn_beside_programs_whose_handlers_load() {
    let mut world = World::new(Setup::default());
    let programs = Vec::from_iter((0..60).map(|number| format!("p{number}")));
    programs.iter().for_each(|program| world.deploy_plain(&[program]));
    world.deploy_plain(&["idle"]);
    world.setup.steps_per_ms = 0;
    for round in 0..100 {
        programs.iter().for_each(|it| _ = world.post(it, vec![get(&format!("{round}{it}"))]));
    }
    world.setup.steps_per_ms = 1;
    world.run_for(200);
    world.take_started();
    world.run("idle", vec![]);
    let ahead = world.take_started().iter().position(|run| run == "idle").unwrap();
    assert!(ahead < 10 * programs.len(), "{ahead} runs went first");
    world.finish();
}

#[test]
fn a_quiet_space_gets_room_for_a_long_run_beside_spaces_with_backlogs_of_them() {
    let mut world = World::new(Setup { room: 1, steps_per_ms: 1, ..Setup::default() });
    world.nodes[1].draining = true;
    world.run_for(1_000);
    let busy = Vec::from_iter((0..5).map(|number| format!("s{number}:busy")));
    busy.iter().for_each(|program| world.deploy_plain(&[program]));
    world.deploy_plain(&["quiet"]);
    for _ in 0..50 {
        busy.iter().for_each(|program| _ = world.post(program, vec![Op::Spin(15)]));
    }
    world.run_for(200);
    world.take_started();
    world.run("quiet", vec![Op::Spin(15)]);
    let ahead = world.take_started().len();
    assert!(ahead < 6 * busy.len(), "{ahead} runs began first");
    world.finish();
}

#[test]
fn programs_with_slow_loads_leave_others_places_for_theirs() {
    let mut world = World::default();
    world.deploy_plain(&["report", "audit", "chat"]);
    world.fault("slow/", LoadFault::Delay(60_000));
    let ids = |prefix: &str, count: usize| Vec::from_iter((0..count).map(|n| id(&format!("{prefix}/{n}"))));
    world.post("report", vec![Op::Many([ids("slow/a", 2_000), ids("quick", 10)].concat())]);
    world.post("audit", vec![Op::Many(ids("slow/b", 2_000))]);
    world.run_for(500);
    let event = world.post("chat", vec![Op::Many(ids("quick", 100))]);
    world.run_for(5_000);
    assert!(world.is_done(&event));
    assert!(world.holder_stats().loads_in_flight < 1_100);
}

fn gets_its_loads_beside(slow_programs: usize) -> bool {
    let mut world = World::new(Setup { room: 2_000, ..Setup::default() });
    let programs = Vec::from_iter((0..slow_programs).map(|n| format!("p{n}")));
    world.deploy_plain(&Vec::from_iter(programs.iter().map(String::as_str).chain(["chat"])));
    world.run("chat", vec![]);
    world.fault("slow/", LoadFault::Delay(60_000));
    let ids = |prefix: &str| Vec::from_iter((0..30).map(|n| id(&format!("{prefix}/{n}"))));
    programs.iter().for_each(|it| _ = world.post(it, vec![Op::Many(ids(&format!("slow/{it}")))]));
    world.run_for(500);
    let event = world.post("chat", vec![Op::Many(ids("quick"))]);
    world.run_for(5_000);
    world.is_done(&event)
}

#[test]
fn any_number_of_programs_with_slow_loads_leave_another_a_place() {
    for slow_programs in [300, 1_100, 5_000] {
        assert!(gets_its_loads_beside(slow_programs), "{slow_programs}");
    }
}

#[test]
fn a_programs_many_long_values_take_neither_all_turns_nor_all_room_from_anothers_reads() {
    let mut world = World::new(Setup { room: 64, steps_per_ms: 1, ..Setup::default() });
    world.deploy("quiet", vec![("value", vec![get("input"), Op::Spin(5)])]);
    let names = Vec::from_iter((0..500).map(|n| format!("v{n}")));
    // All of them begin while they wait for it, as they would for their code.
    world.fault("slow", LoadFault::Delay(600));
    world.deploy("loops", names.iter().map(|it| (it.as_str(), vec![get("slow"), Op::Spin(500)])).collect());
    world.run_for(2_000);
    for round in 1..=5 {
        let began = world.now;
        world.put("input", round);
        assert_eq!(world.value("@quiet/value"), round);
        assert!(world.now - began < 1_000, "{} ms", world.now - began);
    }
}
