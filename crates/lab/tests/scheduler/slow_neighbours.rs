//! A program that needs no load, beside more programs with slow loads than memory has room for.

use tidewell_executor::Config;
use tidewell_model::Millis;
use tidewell_model::request::LoadFault;

use crate::language::{Op, get, id, padded};
use crate::world::{Setup, World};

/// Each of 600 programs reads 100 KB of its own, and then five documents whose loads take 3 s.
fn wait_of_a_warm_program(memory_budget: usize) -> Millis {
    let executor = Config { memory_budget, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    let programs = Vec::from_iter((0..600).map(|n| format!("p{n}")));
    programs.iter().for_each(|program| world.deploy_plain(&[program]));
    world.deploy_plain(&["warm"]);
    world.put_all(programs.iter().map(|program| (format!("own/{program}"), padded(1, 100_000))));
    world.run("warm", Vec::new());
    world.fault("slow/", LoadFault::Delay(3_000));
    for program in &programs {
        let slow = (0..5).map(|n| id(&format!("slow/{program}/{n}"))).collect();
        world.post(program, vec![get(&format!("own/{program}")), Op::Many(slow)]);
    }
    world.run_for(500);
    let began = world.now;
    assert_eq!(world.run("warm", vec![Op::Add(1)]), 1);
    let waited = world.now - began;
    world.finish();
    waited
}

#[test]
#[should_panic(expected = "known issue: the warm program waited")]
fn known_issue_slow_loads_that_fill_the_memory_hold_up_a_program_that_needs_none() {
    assert!(wait_of_a_warm_program(256 << 20) < 100);
    let waited = wait_of_a_warm_program(4 << 20);
    assert!(waited < 3_000, "known issue: the warm program waited {waited} ms");
}
