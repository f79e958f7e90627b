//! Releases and rollbacks under faults and splits.

use std::cell::Cell;

use anyhow::Result;

use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::chaos::Releaser;
use crate::check::Verdict;

pub fn run_releases(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = if seed.is_multiple_of(2) { Knobs::splitting(rng) } else { Knobs::draw(rng) };
            // These undo releases, or fail their programs' runs.
            knobs.faults.retain(|(kind, _)| ![Kind::Restore, Kind::LimitSizes].contains(kind));
            Knobs { length: 30_000, ..knobs }
        });
        let ((client, mut injector), is_over) = (launch(&world).await?, &Cell::new(false));
        let releaser = Releaser::begin(client, seed).await?;
        let faults = async { injector.play(world.knobs.length).await.map(|()| is_over.set(true)) };
        let mut verdict = Verdict::default();
        tokio::try_join!(faults, releaser.run(is_over))?.1.check(&mut verdict);
        let counts = verdict.into_result()?.checked.into_iter().map(|(what, count)| (what.into(), count));
        injector.demand_equal_copies().await?;
        Ok(Passed::of(&world, counts.chain(injector.done).collect()))
    })
}
