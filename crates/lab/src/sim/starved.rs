//! A store is removed while others are starved of CPU time for good, and so do not want to lead.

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
