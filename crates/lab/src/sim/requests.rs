//! Requests' retries, limits, cancels and streamed answers under faults.

use std::cell::Cell;

use anyhow::Result;

use super::faults::Injector;
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::chaos::{Api, Callers};
use crate::check::Verdict;

pub fn run_requests(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::draw(rng);
            // These undo requests, refuse their programs' runs, or let days pass for a node but not for the server.
            knobs.faults.retain(|(kind, _)| ![Kind::Restore, Kind::LimitSizes, Kind::Age].contains(kind));
            Knobs { length: 30_000, ..knobs }
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let (client, is_over) = (connect(&machines)?, &Cell::new(false));
        client.found().await;
        let api = world.api.get_or_init(Api::new).clone();
        let callers = Callers::install(client, api, "http://api.invalid/", seed).await?;

        let mut injector = Injector::new(&world, machines);
        let faults = async { injector.play(world.knobs.length).await.map(|()| is_over.set(true)) };
        let second = 100_000_000 / (100 + world.knobs.max_drift_percent) - 2_000;
        let ((), spaces) = tokio::try_join!(faults, callers.run(is_over, second))?;
        let mut verdict = Verdict::default();
        spaces.iter().for_each(|(space, calls)| calls.check(space, &mut verdict));
        let counts = verdict.into_result()?.checked.into_iter().map(|(what, count)| (what.into(), count));
        Ok(Passed::of(&world, counts.collect()))
    })
}
