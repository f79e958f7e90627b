//! An operator who trusts readiness: the moment that all stores are ready, the next one is killed or emptied. That must stop no space.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::json;
use tokio::time::sleep;

use super::machine::{Disk, Machine};
use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;

const ROUNDS: u64 = 6;
const SPACES: usize = 16;

pub fn run_readiness(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores: 3, ..Knobs::draw(rng) });
        let ((client, mut injector), writes) = (launch(&world).await?, Cell::new(0_u64));
        let write = async |space: usize| {
            let number = writes.replace(writes.get() + 1);
            let body = json!({ "set": { (number % 97).to_string(): "x".repeat(500) } });
            client.commit(&format!("space-{space}"), &body, &number.to_string()).await
        };
        let is_ready = |store: &Machine| {
            store.hardware.readings.lock().as_ref().is_some_and(|it| it.readiness().is_ok())
        };
        for round in 0..ROUNDS {
            let are_ready = async || Ok(injector.machines.iter().filter(|it| it.is_store()).all(is_ready));
            until("all stores to be ready", are_ready).await?;
            let store = world.rng().random_range(0..world.knobs.stores);
            let (machine, back_at) = (&mut injector.machines[store], world.within(15_000));
            let is_emptied = world.rng().random_ratio(1, 3);
            tracing::info!(round, at = world.elapsed(), store = %machine.info.name, is_emptied, "kill");
            machine.kill().await;
            while world.elapsed() <= back_at {
                let stopped = || format!("in round {round}, without {}", machine.info.name);
                try_join_all((0..SPACES).map(write)).await.with_context(stopped)?;
                sleep(Duration::from_millis(300)).await;
            }
            if is_emptied {
                machine.disk = Disk::default();
            }
            machine.start();
        }
        Ok(Passed::of(&world, [("writes beside a dead store".into(), writes.get())].into()))
    })
}
