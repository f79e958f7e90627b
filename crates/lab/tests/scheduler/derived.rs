//! What derived values hold, when they run, and what is stored about them.

use tidewell_model::request::Request;
use tidewell_model::wave::{DerivedUpdate, Wave};

use crate::language::{Op, get, id, increment, list, name, set};
use crate::reference::cycle;
use crate::user::SPACE;
use crate::world::World;

fn last_wave(world: &World) -> &Wave {
    world.history.waves.values().next_back().unwrap()
}

#[test]
fn a_cold_executor_runs_only_what_a_change_reaches_and_stops_at_an_equal_value() {
    let mut world = World::default();
    let parity = vec![get("count"), Op::Modulo(2)];
    world.deploy(
        "p",
        vec![("parity", parity), ("label", vec![get("@p/parity")]), ("other", vec![get("else")])],
    );
    for (count, expected) in [(2, &["@p/parity"][..]), (3, &["@p/parity", "@p/label"])] {
        world.settle();
        world.take_started();
        world.evict();
        world.put("count", count);
        world.settle();
        assert_eq!(world.take_started(), expected);
    }
    world.finish();
}

#[test]
fn a_derived_value_commits_with_the_write_and_a_handler_sees_it_over_its_own_writes() {
    let mut world = World::default();
    world.deploy(
        "p",
        vec![("twice", vec![get("count"), Op::Times(2)]), ("more", vec![get("@p/twice"), Op::Add(1)])],
    );
    world.settle();
    assert_eq!(world.run("p", vec![Op::Add(5), set("count"), Op::Times(0), get("@p/more")]), 11);
    let wave = last_wave(&world);
    assert_eq!((wave.writes.len(), wave.derived.len(), wave.stale_count), (1, 2, 0));
    let failing = world.post("p", vec![set("count"), get("@p/more"), Op::Throw]);
    assert!(world.outcome(&failing).is_err());
    assert_eq!((world.value("count"), world.value("@p/more")), (5, 11));
    world.finish();
}

#[test]
fn every_member_of_a_cycle_holds_its_error_until_an_input_breaks_it() {
    let mut world = World::default();
    let a = vec![get("switch"), Op::IfEven(vec![Op::Try(id("@p/b"))])];
    world.deploy(
        "p",
        vec![("a", a), ("b", vec![Op::Try(id("@p/a"))]), ("outside", vec![Op::Try(id("@p/b"))])],
    );
    assert_eq!([world.read("@p/a"), world.read("@p/b")], [Some(cycle()), Some(cycle())]);
    assert!(world.read("@p/outside").unwrap().is_ok());
    world.put("switch", 1);
    assert_eq!(["@p/a", "@p/b", "@p/outside"].map(|derived| world.value(derived)), [1; 3]);
    world.finish();
}

#[test]
fn deploys_and_removals_reach_those_who_read_or_list_a_programs_values() {
    let mut world = World::default();
    world.deploy("p", vec![("read", vec![get("@late/x")]), ("listed", vec![list("@late/")])]);
    assert_eq!([world.value("@p/read"), world.value("@p/listed")], [0, 0]);
    for value in [4, 5] {
        world.deploy("late", vec![("x", vec![Op::Add(value)])]);
        assert_eq!(world.value("@p/read"), value);
        assert_ne!(world.value("@p/listed"), 0);
    }
    world.request(SPACE, Request::RemoveProgram(name("late")));
    assert_eq!((world.read("@late/x"), world.value("@p/read"), world.value("@p/listed")), (None, 0, 0));
    world.finish();
}

/// Storing each run's reads, or following a large graph for each, would cost more than the runs.
#[test]
fn a_wave_carries_neither_unchanged_edges_nor_the_inputs_of_a_large_graph() {
    let mut world = World::default();
    let docs = (0..5_000).map(|n| id(&format!("docs/{n}"))).collect();
    world.deploy("p", vec![("sum", vec![Op::Many(docs)])]);
    world.settle();
    world.run("p", [vec![get("@p/sum")], increment("docs/7")].concat());
    let wave = last_wave(&world);
    assert!(matches!(wave.derived[..], [DerivedUpdate::Set { value: Some(_), node: None, .. }]));
    assert!(wave.reads.docs.len() + wave.reads.ranges.len() < 10);
    world.finish();
}

/// All that `left` reads holds the same error before and after, yet it can now catch it.
#[test]
fn a_value_that_a_cycle_moves_away_from_runs_again() {
    let mut world = World::default();
    let middle = vec![get("switch"), Op::IfEven(vec![get("@p/left")]), get("@p/right")];
    let side = vec![Op::Try(id("@p/middle"))];
    world.deploy("p", vec![("left", side.clone()), ("middle", middle), ("right", side)]);
    assert_eq!(world.read("@p/left"), Some(cycle()));
    world.put("switch", 1);
    assert!(world.read("@p/left").unwrap().is_ok());
    assert_eq!(world.read("@p/right"), Some(cycle()));
    world.finish();
}
