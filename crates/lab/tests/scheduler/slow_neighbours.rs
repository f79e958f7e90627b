//! A program that needs no slow load, beside more programs with slow loads than memory has room for.

use tidewell_executor::Config;
use tidewell_model::Millis;
use tidewell_model::request::LoadFault;

use crate::language::{Op, get, id, padded};
use crate::world::{Setup, World};

fn post_slow_event(world: &mut World, program: &str) {
    let slow = (0..5).map(|n| id(&format!("slow/{program}/{n}"))).collect();
    world.post(program, vec![get(&format!("own/{program}")), Op::Many(slow)]);
}

/// Each of the programs reads 100 KB of its own, and then five documents whose loads are slow.
fn with_slow_programs(programs: usize, memory_budget: usize, fault: LoadFault) -> (World, Vec<String>) {
    let executor = Config { memory_budget, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    let programs = Vec::from_iter((0..programs).map(|n| format!("p{n}")));
    programs.iter().for_each(|program| world.deploy_plain(&[program]));
    world.deploy_plain(&["warm"]);
    world.put_all(programs.iter().map(|program| (format!("own/{program}"), padded(1, 100_000))));
    world.run("warm", Vec::new());
    world.fault("slow/", fault);
    (world, programs)
}

/// How long another program's events then wait at most, if they need no load and if they need a quick one.
fn waits_of_another_program(programs: usize, memory_budget: usize, fault: LoadFault) -> [Millis; 2] {
    let (mut world, programs) = with_slow_programs(programs, memory_budget, fault);
    programs.iter().for_each(|program| post_slow_event(&mut world, program));
    world.run_for(500);
    let mut waits = [0; 2];
    for round in 0..8 {
        for (longest, op) in waits.iter_mut().zip([Op::Add(0), get(&format!("cold/{round}"))]) {
            let began = world.now;
            assert_eq!(world.run("warm", vec![op, Op::Add(1)]), 1);
            *longest = (world.now - began).max(*longest);
        }
        world.run_for(1_300);
    }
    world.finish();
    waits
}

#[test]
fn slow_loads_that_fill_the_memory_hold_up_no_other_program() {
    for (programs, mib) in [(600, 4), (600, 1), (1_500, 4)] {
        for fault in [LoadFault::Delay(3_000), LoadFault::Delay(500), LoadFault::Flaky(20_000)] {
            let waits = waits_of_another_program(programs, mib << 20, fault);
            assert!(waits.iter().all(|&it| it < 100), "{programs} programs, {mib} MiB, {fault:?}: {waits:?}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a quick load has waited")]
fn known_issue_an_event_that_comes_amid_slow_ones_waits_with_them_for_its_load() {
    let (mut world, programs) = with_slow_programs(600, 4 << 20, LoadFault::Delay(3_000));
    programs[..300].iter().for_each(|program| post_slow_event(&mut world, program));
    world.run_for(500);
    programs[300..450].iter().for_each(|program| post_slow_event(&mut world, program));
    let (event, began) = (world.post("warm", vec![get("cold")]), world.now);
    programs[450..].iter().for_each(|program| post_slow_event(&mut world, program));
    world.result(&event);
    let waited = world.now - began;
    world.finish();
    assert!(waited < 3_000, "known issue: a quick load has waited {waited} ms");
}
