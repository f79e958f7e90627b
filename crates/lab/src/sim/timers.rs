//! Timers of many seconds and their cancels, under faults and one wrong clock. Only the true time judges them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::{Value, json};
use tidewell_model::{Millis, Seq};
use tokio::time::sleep;

use super::machine::EPOCH_MS;
use super::trial::{Passed, launch, run_alone};
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use super::world::{World, stamps};
use crate::chaos::until;
use crate::check::clocks::EARLY_MS;
use crate::check::history::Entry;
use crate::client::{Client, Method, Request};

const SOURCE: &str = "export default { on: {
    set: (ctx, { key, delayMs }) => ctx.send('p/_ring', key, { key, delayMs }),
    cancel: (ctx, { key }) => ctx.cancel(key),
    _ring: (ctx, key) => ctx.set(key, [...(ctx.get(key) ?? []), ctx.event.seq]),
} };";
const SPACES: [&str; 4] = ["one", "two", "three", "four"];
const CALLERS: usize = 40;

/// With the true times between which its events were accepted.
#[derive(Debug)]
struct Timer {
    space: &'static str,
    key: String,
    delay: Millis,
    set: Range<Millis>,
    cancel: Range<Millis>,
}

pub fn run_timers(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::sparing_writes(rng);
            knobs.faults.push((Kind::ClockJump, 15));
            Knobs { length: 40_000, only_wrong_clock: Some(rng.random_range(0..3)), ..knobs }
        });
        stamps::take();
        let ((client, mut injector), is_over) = (launch(&world).await?, Cell::new(false));
        for space in SPACES {
            client.deploy(space, "p", &json!({ "source": SOURCE })).await?;
        }
        let faults = async { injector.play(world.knobs.length).await.map(|()| is_over.set(true)) };
        let callers = (0..CALLERS).map(|caller| set_and_cancel(&world, &client, caller, &is_over));
        let ((), timers) = tokio::try_join!(faults, try_join_all(callers))?;
        for space in SPACES {
            let queue = Request::in_space(Method::GET, space, "queue");
            until("all timers to end", async || {
                let (queue, status) = (client.call::<Value>(&queue).await?, client.status(space).await?);
                Ok(queue["delayedSends"] == 0 && status.pending_events + status.pending_effects == 0)
            })
            .await?;
        }
        Ok(Passed::of(&world, check(&client, timers.into_iter().flatten()).await?))
    })
}

async fn set_and_cancel(
    world: &World,
    client: &Client,
    caller: usize,
    is_over: &Cell<bool>,
) -> Result<Vec<Timer>> {
    let (space, mut timers) = (SPACES[caller % SPACES.len()], Vec::new());
    while !is_over.get() {
        let (key, delay) = (format!("{caller}-{}", timers.len()), world.rng().random_range(1..10_000));
        let post = async |stream: &str| {
            let event = Request::event(space, "p", stream).json(&json!({ "key": key, "delayMs": delay }));
            let sent = world.elapsed();
            client.post(&event.key(format!("{stream} {key}"))).await.map(|_| sent..world.elapsed())
        };
        let set = post("set").await?;
        let pause = world.rng().random_range(0..delay + 4_000);
        sleep(Duration::from_millis(pause)).await;
        let cancel = post("cancel").await?;
        timers.push(Timer { space, key, delay, set, cancel });
    }
    Ok(timers)
}

async fn check(client: &Client, timers: impl Iterator<Item = Timer>) -> Result<BTreeMap<String, u64>> {
    // A seq that was lost with its leader is given out again, and the last time counts.
    let times = BTreeMap::from_iter(stamps::take().into_iter().filter_map(|entry| match entry {
        Entry::Stamp { space, seq, stamp } => Some(((space, seq), stamp.truly - EPOCH_MS)),
        _ => None,
    }));
    let (mut counts, mut missing) = (BTreeMap::new(), Vec::new());
    for timer in timers {
        let time_of = |seq| times.get(&(timer.space.into(), seq)).copied().context("a seq has no time");
        let (due, cancelled) = (timer.set.start + timer.delay, timer.cancel.end);
        let rings: Option<Vec<Seq>> = serde_json::from_value(client.get(timer.space, &timer.key).await?)?;
        if let Some(rings) = &rings {
            ensure!(rings.len() == 1, "{timer:?} rang at the seqs {rings:?}");
            let rang = time_of(rings[0])?;
            ensure!(due <= rang + EARLY_MS, "{timer:?} rang {} ms early", due - rang);
            ensure!(
                due <= cancelled + EARLY_MS,
                "{timer:?} rang, though cancelled {} ms before",
                due - cancelled
            );
        } else if timer.cancel.start > timer.set.end + timer.delay + EARLY_MS {
            missing.push(timer);
        }
        *counts
            .entry(if rings.is_some() { "timers that rang" } else { "timers cancelled" }.into())
            .or_default() += 1;
    }
    for space in SPACES {
        let missing = Vec::from_iter(missing.iter().filter(|timer| timer.space == space));
        let listed = client.failures(space).await?;
        ensure!(listed.iter().all(|it| it["error"]["code"] == "undeliverable"), "{space} has {listed:?}");
        ensure!(missing.len() <= listed.len(), "late cancels have counted: {missing:?}");
    }
    Ok(counts)
}
