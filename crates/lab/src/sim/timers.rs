//! Timers of many seconds, their cancels and `Date.now()`, under faults and one wrong clock. Only the true time judges them.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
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
    set(ctx, { key, delayMs }) { ctx.send('p/_ring', key, { key, delayMs }); ctx.set('set-' + key, Date.now()); },
    cancel(ctx, { key }) { ctx.cancel(key); ctx.set('cancel-' + key, Date.now()); },
    _ring: (ctx, key) => ctx.set(key, [...(ctx.get(key) ?? []), ctx.event.seq]),
} };";
const SPACES: [&str; 4] = ["one", "two", "three", "four"];
const CALLERS: usize = 40;

/// An event's seq, and the true times between which it was accepted.
#[derive(Debug)]
struct Post(Seq, RangeInclusive<Millis>);

#[derive(Debug)]
struct Timer {
    space: &'static str,
    key: String,
    delay: Millis,
    set: Post,
    cancel: Post,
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
            let reply = client.post(&event.key(format!("{stream} {key}"))).await;
            reply.map(|it| Post(it.seq, sent..=world.elapsed()))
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
    // A seq that was lost with its leader is given out again, so it may have several.
    let mut times: BTreeMap<_, Vec<Millis>> = BTreeMap::new();
    for entry in stamps::take() {
        if let Entry::Stamp { space, seq, stamp, .. } = entry {
            times.entry((space, seq)).or_default().push(stamp.truly - EPOCH_MS);
        }
    }
    let (mut counts, mut undecided) = (BTreeMap::new(), BTreeSet::new());
    for space in SPACES {
        for failure in client.failures(space).await? {
            let message = failure["error"]["message"].as_str().unwrap_or_default();
            ensure!(message.contains("cancelled in time"), "{space} has {failure}");
            undecided.extend(failure["payload"].as_str().map(String::from));
        }
    }
    for timer in timers {
        let span_of = |Post(seq, span): &Post| {
            let all = times.get(&(timer.space.into(), *seq)).into_iter().flatten().copied();
            let within = all.filter(|time| span.contains(time));
            within.clone().min().zip(within.max()).context("a seq has no time")
        };
        let (set, cancel) = (span_of(&timer.set)?, span_of(&timer.cancel)?);
        let mut stamps = Vec::new();
        for (stream, (from, until)) in [("set", set), ("cancel", cancel)] {
            let shown = client.get(timer.space, &format!("{stream}-{}", timer.key)).await?;
            let shown = shown.as_u64().context("an event has not run")?;
            let error = shown.abs_diff(shown.clamp(EPOCH_MS + from, EPOCH_MS + until));
            ensure!(error <= EARLY_MS, "Date.now() was {error} ms off in the {stream} of {timer:?}");
            stamps.push(shown);
        }
        let seems_late_by = stamps[1].saturating_sub(stamps[0] + timer.delay);
        let due = set.0 + timer.delay;
        let rings: Option<Vec<Seq>> = serde_json::from_value(client.get(timer.space, &timer.key).await?)?;
        let fate = if undecided.contains(&timer.key) {
            let is_open = rings.is_none() && (1..=EARLY_MS).contains(&seems_late_by);
            ensure!(is_open, "{timer:?} was listed, with a cancel that seems {seems_late_by} ms late");
            "cancels that no clock can judge"
        } else if let Some(rings) = &rings {
            ensure!(rings.len() == 1, "{timer:?} rang at the seqs {rings:?}");
            let (_, rang) = span_of(&Post(rings[0], 0..=Millis::MAX))?;
            let (early, ahead) = (due.saturating_sub(rang), due.saturating_sub(cancel.1));
            ensure!(early <= EARLY_MS, "{timer:?} rang {early} ms early");
            ensure!(ahead <= EARLY_MS, "{timer:?} rang, though cancelled {ahead} ms before");
            "timers that rang"
        } else {
            let late = cancel.0.saturating_sub(set.1 + timer.delay);
            ensure!(late <= EARLY_MS, "{timer:?} was cancelled {late} ms late");
            ensure!(seems_late_by == 0, "{timer:?} was cancelled {seems_late_by} ms late by its stamps");
            "timers cancelled"
        };
        *counts.entry(fate.into()).or_default() += 1;
    }
    Ok(counts)
}
