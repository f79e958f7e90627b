//! Usage under faults. Each program gets one event in its life, so no count that a crash loses can hide one that is doubled.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::faults::Injector;
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::client::{Client, Method, Request};

/// Direct writes to `shared` make its runs lose, and run again.
const SOURCE: &str = "export default { on: { go(ctx) { ctx.get('shared'); ctx.set('out', 1); } } };";
const BYTES_OF_A_RUN: u64 = 4;
const SPACES: [&str; 3] = ["one", "two", "three"];
const CALLERS: usize = 6;
const FRESH_WITHIN: Duration = Duration::from_secs(15);

/// In every fourth seed leases move but no node is harmed, so no count may be lost either.
pub fn run_usage(seed: u64) -> Result<Passed> {
    count_usage(seed, seed.is_multiple_of(4).then_some(Kind::Evict))
}

/// Nodes are stopped and started in turn, which moves leaders and leases. No count may be lost.
pub fn run_usage_through_stops(seed: u64) -> Result<Passed> {
    count_usage(seed, Some(Kind::Stop))
}

async fn restart_in_turn(machines: &mut [Machine]) -> Result<()> {
    for machine in machines {
        sleep(Duration::from_secs(8)).await;
        machine.conditions().stopping = true;
        crate::chaos::until("the node to stop", async || Ok(!machine.is_running())).await?;
        machine.restart().await;
    }
    Ok(())
}

fn count_usage(seed: u64, only: Option<Kind>) -> Result<Passed> {
    run_alone(async move {
        let is_gentle = only.is_some();
        let gentle =
            |rng: &mut _| Knobs { length: 40_000, faults: vec![(Kind::Evict, 1)], ..Knobs::draw(rng) };
        let harsh = |rng: &mut _| Knobs { length: 40_000, ..Knobs::draw(rng) };
        let world = if is_gentle { World::new(seed, gentle) } else { World::new(seed, harsh) };
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let client = connect(&machines)?;
        client.found().await;

        let (programs, is_over) = (Cell::new(0), Cell::new(false));
        let mut injector = Injector::new(&world, machines);
        let faults = async {
            match only {
                Some(Kind::Stop) => restart_in_turn(&mut injector.machines).await,
                _ => injector.play(world.knobs.length).await,
            }
            .map(|()| is_over.set(true))
        };
        let call = async || {
            let mut accepted = 0;
            while !is_over.get() {
                accepted += u64::from(run_once(&client, programs.replace(programs.get() + 1)).await);
                let pause = world.rng().random_range(0..400);
                sleep(Duration::from_millis(pause)).await;
            }
            anyhow::Ok(accepted)
        };
        let ((), accepted) = tokio::try_join!(faults, try_join_all((0..CALLERS).map(|_| call())))?;
        for space in SPACES {
            crate::chaos::until("the events to run", async || {
                Ok(client.status(space).await?.pending_events == 0)
            })
            .await?;
        }
        sleep(FRESH_WITHIN).await;
        let (accepted, counted) = (accepted.into_iter().sum(), counted_runs(&client).await?);
        ensure!(
            !is_gentle || counted == accepted,
            "{counted} of {accepted} runs were counted, though nothing crashed"
        );
        Ok(Passed::of(
            &world,
            BTreeMap::from([("runs made".into(), accepted), ("runs counted".into(), counted)]),
        ))
    })
}

/// False if a fault has had the event refused, or has left that open.
async fn run_once(client: &Client, number: usize) -> bool {
    let send = async |method, path: &str, body: Value| {
        let request = Request::in_space(method, SPACES[number % SPACES.len()], path).json(&body);
        client
            .send_retrying(&request.key(format!("{number} {path}")))
            .await
            .is_ok_and(|it| it.success().is_ok())
    };
    send(Method::PUT, &format!("programs/p{number}"), json!({ "source": SOURCE })).await;
    let stream = format!("programs/p{number}/streams/go");
    tokio::join!(send(Method::POST, &stream, Value::Null), send(Method::PUT, "docs/shared", json!(number))).0
}

async fn counted_runs(client: &Client) -> Result<u64> {
    let (mut counted, mut next) = (0, json!(""));
    while let Some(after) = next.as_str() {
        let path = format!("/v1/usage?by=program&limit=100&after={after}");
        let mut page: Value = client.call(&Request::new(Method::GET, path)).await?;
        for line in page["usage"].as_array().context("no page of usage")? {
            ensure!(
                line["runs"] == 1 && line["bytesWritten"].as_u64() <= Some(BYTES_OF_A_RUN),
                "one event has been counted as {line}"
            );
            counted += 1;
        }
        next = page["next"].take();
    }
    Ok(counted)
}
