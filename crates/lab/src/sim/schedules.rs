//! Schedules under faults. In each space one program is deployed again and again, and another is paused and resumed.
//! Each tick leaves a document or a failure, so a schedule's whole history can be read at the end.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::{Value, json};
use tidewell_model::{Millis, Seq, UnixMs};
use tokio::time::sleep;

use super::faults::Injector;
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

const SOURCE: &str = "export default {
    schedule: { _tick: { cron: '* * * * * *' } },
    on: { _tick(ctx, { dueAt }) {
        const run = [ctx.program, dueAt, Date.now(), ctx.event.seq];
        if (dueAt % 5000 === 0) throw new Error(JSON.stringify(run));
        ctx.set(`runs/${ctx.event.seq}`, run);
    } },
    query: { runs: (ctx) => ctx.list('runs/').map((it) => it.value) },
};";
const PERIOD: Millis = 1_000;
const SPACES: [&str; 4] = ["one", "two", "three", "four"];
/// Where those keep their crons, these change them.
const MORE_SPACES: [&str; 2] = ["five", "six"];
const PROGRAMS: [&str; 2] = ["steady", "resting"];

/// Its program, its `dueAt`, when it was accepted, and its seq.
type Run = (String, UnixMs, UnixMs, Seq);

/// In every third seed, clocks keep jumping.
pub fn run_schedules(seed: u64) -> Result<Passed> {
    run_schedules_with(seed, WrongClocks::AnyAndAllowedFor)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WrongClocks {
    /// Which is within the promise.
    One,
    Any,
    /// Ticks may be lost across a change of their cron. So most spaces keep their crons.
    AnyAndAllowedFor,
}

pub fn run_schedules_with(seed: u64, clocks: WrongClocks) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs =
                if seed.is_multiple_of(3) { Knobs::with_wrong_clocks(rng) } else { Knobs::draw(rng) };
            // These undo or refuse deploys.
            knobs
                .faults
                .retain(|(kind, _)| ![Kind::Restore, Kind::LimitSizes, Kind::FullDisk].contains(kind));
            Knobs { length: 40_000, only_wrong_clock: (clocks == WrongClocks::One).then_some(0), ..knobs }
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let (client, deploys, is_over) = (connect(&machines)?, Cell::new(0), Cell::new(false));
        let has_right_clocks = !world.knobs.has(Kind::ClockJump);
        let demands_all = has_right_clocks || clocks != WrongClocks::AnyAndAllowedFor;
        let owner = Owner { world: &world, client, deploys, is_over, demands_all };
        owner.client.found().await;
        let spaces =
            Vec::from_iter(SPACES.into_iter().chain(MORE_SPACES.into_iter().filter(|_| !demands_all)));
        for (space, program) in spaces.iter().flat_map(|&space| PROGRAMS.map(|it| (space, it))) {
            owner.deploy(space, program, json!({ "source": SOURCE })).await?;
        }

        let mut injector = Injector::new(&world, machines);
        let faults = async { injector.play(world.knobs.length).await.map(|()| owner.is_over.set(true)) };
        let ((), changes) =
            tokio::try_join!(faults, try_join_all(spaces.iter().map(|space| owner.meddle(space))))?;
        if !has_right_clocks {
            injector.outrun_wrong_clocks();
        }
        let (mut ticks, mut merged) = (0, 0);
        let runs = try_join_all(spaces.iter().map(|space| owner.last_runs(space))).await?;
        for (runs, changes) in runs.into_iter().zip(changes) {
            let excuses = if demands_all { &[] } else { &changes[..] };
            (ticks, merged) = (ticks + runs.len() as u64, merged + check(runs, excuses)?);
        }
        let counts =
            [("ticks", ticks), ("ticks that stood for several", merged), ("deploys", owner.deploys.get())];
        Ok(Passed::of(&world, BTreeMap::from(counts.map(|(what, count)| (what.into(), count)))))
    })
}

/// A tick stands for all that were due when it was accepted, and for no later one. Returns how many stood for several.
fn check(mut runs: Vec<Run>, excuses: &[Seq]) -> Result<u64> {
    runs.sort();
    let mut merged = 0;
    for [run @ (program, due, accepted, seq), next] in runs.array_windows().filter(|[a, b]| a.0 == b.0) {
        ensure!(due.is_multiple_of(PERIOD) && due <= accepted, "{run:?} was not due");
        ensure!(next.1 > *due, "a tick ran twice: {run:?} and {next:?}");
        let between = next.3.min(*seq)..next.3.max(*seq);
        if program == "steady" && !excuses.iter().any(|at| between.contains(at)) {
            ensure!(next.1 <= accepted + PERIOD, "a tick was lost between {run:?} and {next:?}");
            merged += u64::from(next.1 > due + PERIOD);
        }
    }
    Ok(merged)
}

struct Owner<'a> {
    world: &'a World,
    client: Client,
    deploys: Cell<u64>,
    is_over: Cell<bool>,
    /// Where most clocks may be wrong at once, a schedule that is changed can skip the ticks until the time that they show.
    demands_all: bool,
}

impl Owner<'_> {
    async fn deploy(&self, space: &str, program: &str, body: Value) -> Result<Value> {
        let key = self.deploys.replace(self.deploys.get() + 1).to_string();
        let request = Request::in_space(Method::PUT, space, format!("programs/{program}"));
        self.client.call(&request.json(&body).key(key)).await
    }

    /// Returns the seqs at which it has changed the cron.
    async fn meddle(&self, space: &str) -> Result<Vec<Seq>> {
        let (changes_cron, mut changes) = (self.demands_all || MORE_SPACES.contains(&space), Vec::new());
        let seconds = if changes_cron { "0-59" } else { "*" };
        while !self.is_over.get() {
            for (program, change, is_new_cron) in [
                ("steady", json!({ "source": format!("{SOURCE} // {}", self.deploys.get()) }), false),
                ("resting", json!({ "paused": true }), false),
                ("resting", json!({ "paused": false }), false),
                ("steady", json!({ "source": SOURCE.replacen('*', seconds, 1) }), changes_cron),
                ("steady", json!({ "code": "previous" }), changes_cron),
            ] {
                let seq = self.deploy(space, program, change).await?["seq"].as_u64().context("no seq")?;
                changes.extend(is_new_cron.then_some(seq));
                let pause = self.world.rng().random_range(0..700);
                sleep(Duration::from_millis(pause)).await;
            }
        }
        Ok(changes)
    }

    async fn committed_runs(&self, space: &str) -> Result<Vec<Run>> {
        let query = Request::in_space(Method::POST, space, "programs/steady/queries/runs").json(&Value::Null);
        Ok(serde_json::from_value(self.client.call::<Value>(&query).await?["result"].take())?)
    }

    /// Sees that both schedules still tick, and then stops them.
    async fn last_runs(&self, space: &str) -> Result<Vec<Run>> {
        let latest = self.committed_runs(space).await?.iter().map(|run| run.1).max();
        for program in PROGRAMS {
            until("a tick after the faults", async || {
                Ok(self
                    .committed_runs(space)
                    .await?
                    .iter()
                    .any(|run| run.0 == program && Some(run.1) > latest))
            })
            .await?;
            self.deploy(space, program, json!({ "paused": true })).await?;
        }
        until("the ticks to run", async || Ok(self.client.status(space).await?.pending_events == 0)).await?;
        let mut runs = self.committed_runs(space).await?;
        let page: Value =
            self.client.call(&Request::in_space(Method::GET, space, "failures?limit=1000")).await?;
        for failure in page["failures"].as_array().context("no page of failures")? {
            if failure["error"]["code"] != "paused" {
                let thrown = failure["error"]["message"].as_str().unwrap_or_default();
                runs.push(serde_json::from_str(thrown).with_context(|| format!("a tick failed: {failure}"))?);
            }
        }
        Ok(runs)
    }
}
