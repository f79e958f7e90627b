//! One seed's run, from founding a cluster to the checker's verdict.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Result, anyhow};
use tidewell_gateway::Claims;
use tidewell_model::Millis;
use tokio::task::LocalSet;

use super::faults::{Injector, Kind};
use super::machine::Machine;
use super::process::{EPOCH_MS, token_key};
use super::world::World;
use crate::chaos::{Load, Recorder, Trial};
use crate::check::{Violation, check};
use crate::client::Client;

/// A run that kept every promise.
#[derive(Debug, PartialEq, Eq)]
pub struct Passed {
    pub simulated: Millis,
    /// A hash of every message and its time.
    pub fingerprint: u64,
    /// How many faults of each kind were done, and how many of each thing checked.
    pub counts: BTreeMap<String, u64>,
}

pub fn run_seed(seed: u64) -> Result<Passed> {
    // With its clock paused, the runtime jumps to the next timer whenever every task waits.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    let outcome = catch_unwind(AssertUnwindSafe(|| LocalSet::new().block_on(&runtime, simulate(seed))));
    outcome.unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(anyhow!("a panic: {}", text.unwrap_or("?")))
    })
}

async fn simulate(seed: u64) -> Result<Passed> {
    let world = World::new(seed);
    tracing::info!(knobs = ?world.knobs);
    tokio::task::spawn_local(world.clone().carry_packets());
    let mut machines = Machine::all(&world);
    machines.iter_mut().for_each(Machine::start);
    let token = token_key().sign(&Claims::admin(EPOCH_MS / 1_000 + 86_400));
    let client = Client::through(machines.iter().map(Machine::connector).collect(), &token)?;
    let mut injector = Injector::new(&world, machines);

    let history = async {
        injector.heal().await?;
        let load = Load { seed, spaces: world.knobs.spaces as u16, rate: world.knobs.rate };
        let trial = Trial::start(client.clone(), load, Recorder::in_memory()).await?;
        injector.play(&client, &trial.clients).await?;
        trial.finish().await
    }
    .await;
    for machine in &mut injector.machines {
        machine.kill().await;
    }

    let mut verdict = check(&history?);
    if world.knobs.faults.contains(&Kind::ClockJump) {
        // A delay is measured on wall clocks, and is only as exact as they are.
        verdict.violations.remove(&Violation::EffectEarly);
    }
    let mut counts = injector.done;
    counts.extend(verdict.into_result()?.checked.into_iter().map(|(what, count)| (what.to_owned(), count)));
    Ok(Passed { simulated: world.elapsed(), fingerprint: world.network().fingerprint, counts })
}
