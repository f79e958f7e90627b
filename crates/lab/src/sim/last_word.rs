//! A removed store may be the only one whose disk knows of its retirement. No roll call may hang on that.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};

use super::lost_majority::{await_three_copies, found_with_data, write_everywhere};
use super::machine::{Disk, Machine};
use super::straddled::{put_back, recover_all, retire};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Method, Request};

const LONG: Duration = Duration::from_secs(120);

/// All lose power in the moment that the removed store exits, and that one is never started again.
pub fn run_power_loss_at_a_retirement(seed: u64) -> Result<Passed> {
    lose_power_at_a_retirement(seed, None)
}

/// The same, and one of the others comes back with an empty disk.
pub fn run_disk_loss_at_a_retirement(seed: u64) -> Result<Passed> {
    lose_power_at_a_retirement(seed, Some(seed as usize % 3))
}

fn lose_power_at_a_retirement(seed: u64, wiped: Option<usize>) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 4, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let (stores, [removed, ..]) = machines.split_at_mut(3) else { unreachable!("there are four stores") };
        let client = connect(&*stores)?;
        let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{}", removed.info.name));
        client.send_retrying(&request).await?.success()?;
        let exit = async {
            while !removed.conditions().retired {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(LONG, exit).await.context("the removed store does not exit")?;
        for store in &mut *stores {
            store.cut_power().await;
        }
        if let Some(wiped) = wiped {
            stores[wiped].disk = Disk::default();
        }
        stores.iter_mut().for_each(Machine::start);
        write_everywhere(&client, "after").await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// Only the removed store's snapshot is from after its retirement. It starts first, with the others, or last.
pub fn run_restore_of_a_retired_store(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 4, ..Knobs::of_a_fleet(rng) });
        let (mut machines, _) = found_with_data(&world).await?;
        let stores = &mut machines[..4];
        let client = connect(&stores[..3])?;
        let copy = |store: &Machine| store.disk.copy(&mut *world.rng());
        let mut snapshots = Vec::from_iter(stores[..3].iter().map(copy));
        retire(&client, &stores[3]).await?;
        snapshots.push(copy(&stores[3]));
        put_back(&world, stores, snapshots).await;

        stores[[3..4, 0..4, 0..3][seed as usize % 3].clone()].iter_mut().for_each(Machine::start);
        sleep(LONG).await;
        stores.iter_mut().for_each(Machine::start);
        sleep(LONG / 10).await;
        recover_all(&client, async |_| {}).await?;
        until("the retired store to exit", async || Ok(stores[3].conditions().retired)).await?;
        write_everywhere(&client, "after").await?;
        await_three_copies(&client).await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}
