//! Some stores are starved of CPU time for good, and so do not want to lead. All moves must end all the same.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::seq::SliceRandom;

use super::lost_majority::{await_three_copies, found_with_data, write_everywhere};
use super::straddled::retire;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;

pub fn run_removal_beside_starved_stores(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let starved = 1 + seed as usize % 2;
        let world = World::new(seed, |rng| Knobs { stores: 3 + starved, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let stores = &mut machines[..world.knobs.stores];
        stores.shuffle(&mut *world.rng());
        let (removed, staying) = stores.split_first().expect("there are stores");
        let client = connect(staying)?;
        staying[..starved].iter().for_each(|store| store.conditions().is_starved = true);
        let have_shed_at = world.elapsed() + 8_000;
        while world.elapsed() < have_shed_at {
            write_everywhere(&client, "starved").await?;
        }
        retire(&client, removed).await?;
        await_three_copies(&client).await?;
        write_everywhere(&client, "after").await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// Two starved stores keep the shards that they share, for want of quick copies. One then loses its own in a pause.
pub fn run_pause_of_a_starved_store(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 4, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let stores = &mut machines[..world.knobs.stores];
        stores.shuffle(&mut *world.rng());
        let client = connect(&stores[2..])?;
        stores[..2].iter().for_each(|store| store.conditions().is_starved = true);
        for (is_paused, span) in [(false, 8_000), (true, 4_000), (false, 15_000)] {
            stores[0].hardware.set_paused(is_paused);
            let end = world.elapsed() + span;
            while world.elapsed() < end {
                write_everywhere(&client, "starved").await?;
            }
        }
        await_three_copies(&client).await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}
