//! Hundreds of spaces that one cause wakes at once, beside steady ones on the same executors.

use rand::Rng;
use tidewell_model::Millis;

use crate::language::{Op, increment};
use crate::world::{Setup, World};

const SPACES: usize = 600;

#[derive(Clone, Copy, Debug)]
enum Cause {
    Broadcast,
    /// A second one comes while the first is under way.
    Broadcasts,
    /// Through 30 relays.
    Tree,
    SharedTimer,
}

fn member(number: usize) -> String {
    format!("m{number}:p")
}

fn wake_all(world: &mut World, cause: Cause, work: &[Op]) {
    let sends = |world: &World, numbers: std::ops::Range<usize>| {
        Vec::from_iter(numbers.map(|number| world.send_op(&member(number), work.to_vec())))
    };
    let ops = match cause {
        Cause::Broadcast | Cause::Broadcasts => sends(world, 0..SPACES),
        Cause::Tree => {
            let part = |relay: usize| sends(world, relay * SPACES / 30..(relay + 1) * SPACES / 30);
            (0..30).map(|relay| world.send_op(&member(relay), part(relay))).collect()
        }
        Cause::SharedTimer => {
            sends(world, 0..SPACES).into_iter().flat_map(|it| [it, Op::Delay(50)]).collect()
        }
    };
    if let Cause::Broadcasts = cause {
        world.post("hub:p", ops.clone());
        world.run_for(300);
    }
    world.post("hub:p", ops);
}

/// A steady space takes a post, and sends another an event. Gives how long that takes.
fn trip(world: &mut World) -> Millis {
    let (began, before) = (world.now, world.value("other:n"));
    world.run("p", vec![world.send_op("other:p", increment("n"))]);
    while world.value("other:n") == before {}
    world.now - began
}

/// The longest trip until the crowd is done. If the executors `restart` at its peak, the first trips wait for that.
fn longest_trip_beside(cause: Cause, restart: bool, seed: u64) -> Millis {
    let mut world = World::new(Setup { seed, steps_per_ms: 1, ..Setup::default() });
    world.finalize();
    (0..SPACES).for_each(|number| world.deploy_plain(&[&member(number)]));
    world.deploy_plain(&["hub:p", "p", "other:p"]);
    world.put("other:n", 0);
    trip(&mut world);
    let work = [vec![Op::Spin(world.rng.random_range(6..12))], increment("n")].concat();
    let mut goal = world.history.outcomes.len() + SPACES * if let Cause::Broadcasts = cause { 2 } else { 1 };
    wake_all(&mut world, cause, &work);
    if restart {
        world.run_for(300);
        (0..2).for_each(|node| world.restart_executor(node));
        (0..2).for_each(|_| _ = trip(&mut world));
    }
    let mut trips = Vec::new();
    while world.history.outcomes.len() < goal {
        trips.push(trip(&mut world));
        world.run_for(20);
        goal += 2;
    }
    world.finish();
    trips.into_iter().max().unwrap()
}

#[test]
fn steady_spaces_do_not_wait_for_a_crowd() {
    for (seed, cause) in (0..).zip([Cause::Broadcast, Cause::Broadcasts, Cause::Tree, Cause::SharedTimer]) {
        let longest = [false, true].map(|restart| longest_trip_beside(cause, restart, seed));
        println!("{cause:?}: {longest:?} ms");
        assert!(longest.iter().all(|&it| it <= 100), "{cause:?}: {longest:?} ms");
    }
}
