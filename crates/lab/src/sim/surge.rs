//! Many spaces post more than the lanes finish, under faults. What is refused is repeated later under its key. Each post must
//! then count once, and the refusals must end.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::json;
use tidewell_model::{ApiError, Millis};
use tokio::time::{sleep, timeout};

use super::faults::Injector;
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::client::{Client, EventState, Request};

#[derive(Clone, Copy)]
struct Shape {
    spaces: u64,
    /// Each space's posts, and the time between them.
    posts: u64,
    gap: Millis,
    tune: fn(Knobs) -> Knobs,
}

/// From the run's start.
const DEADLINE: Millis = 900_000;
/// The seed preempts a run at its reads, which makes it slow.
const COUNTER: &str = "export default { on: { go(ctx) {
    for (let n = 0; n < 30; n++) ctx.get(`none/${n}`);
    const count = (ctx.get('count') ?? 0) + 1;
    ctx.set('count', count);
    return count;
} } };";

pub fn run_surge(seed: u64) -> Result<Passed> {
    run(
        seed,
        Shape { spaces: 12, posts: 120, gap: 30, tune: |knobs| Knobs { preempt_percent: 100, ..knobs } },
    )
}

/// Quick events for many spaces reach a lane at once, whose rounds are seldom and have time for one stint.
pub fn run_late_lanes(seed: u64) -> Result<Passed> {
    let tune = |knobs| Knobs {
        stores: 3,
        stores_execute: true,
        executors: 0,
        preempt_percent: 0,
        late_lanes_percent: 90,
        max_link_delay: 1,
        idle_after: 30_000,
        ..knobs
    };
    run(seed, Shape { spaces: 90, posts: 10, gap: 400, tune })
}

fn run(seed: u64, shape: Shape) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::draw(rng);
            // These undo or fail any program's work.
            knobs
                .faults
                .retain(|(kind, _)| !matches!(kind, Kind::Restore | Kind::LimitSizes | Kind::FullDisk));
            // Thousands of events would split tiny shards without end.
            (knobs.placement.split_bytes, knobs.placement.lasting) = (4 << 30, 120_000);
            (shape.tune)(Knobs {
                length: 5_000,
                lanes: 1,
                steps_per_round: 1,
                executor_memory: 256 << 20,
                shard_cache_bytes: 64 << 20,
                flush_bytes: 256 << 20,
                ..knobs
            })
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let surge = Surge { world: &world, shape, client: connect(&machines)?, refusals: Cell::new(0) };
        surge.client.found().await;
        let (spaces, program) =
            (Vec::from_iter((0..shape.spaces).map(|it| format!("surge-{it}"))), json!({ "source": COUNTER }));
        try_join_all(spaces.iter().map(|space| surge.client.deploy(space, "counter", &program))).await?;
        // New leaders are slow to refuse.
        sleep(Duration::from_secs(5)).await;

        let mut injector = Injector::new(&world, machines);
        let faults = async {
            sleep(Duration::from_millis(shape.posts * shape.gap * 2 / 3)).await;
            injector.play(world.knobs.length).await
        };
        tokio::try_join!(faults, try_join_all(spaces.iter().map(|space| surge.flood(space))))?;
        Ok(Passed::of(&world, [("refusals by a lane".into(), surge.refusals.get())].into()))
    })
}

struct Surge<'a> {
    world: &'a World,
    shape: Shape,
    client: Client,
    refusals: Cell<u64>,
}

impl Surge<'_> {
    async fn flood(&self, space: &str) -> Result<()> {
        let results = try_join_all((0..self.shape.posts).map(|number| self.post(space, number))).await?;
        let mut counts = Vec::from_iter(results.into_iter().flatten());
        counts.sort_unstable();
        ensure!(counts.iter().copied().eq(1..=counts.len() as u64), "{space} went {counts:?}");
        let stored = self.client.get(space, "count").await?;
        ensure!(stored.as_u64() == counts.last().copied(), "{space} has {stored}, not {}", counts.len());
        Ok(())
    }

    /// Gives the count, unless a fault has failed the event.
    async fn post(&self, space: &str, number: u64) -> Result<Option<u64>> {
        let event =
            Request::event(space, "counter", "go").key(number.to_string()).wait(Duration::from_secs(20));
        let mut pause = number * self.shape.gap;
        loop {
            sleep(Duration::from_millis(pause)).await;
            pause = self.world.rng().random_range(1_000..10_000);
            ensure!(self.world.elapsed() < DEADLINE, "post {number} to {space} has not ended");
            let sent = self.client.send(self.client.next_node(), &event);
            let Ok(Ok(answer)) = timeout(Duration::from_secs(25), sent).await else { continue };
            match answer.event() {
                Ok(reply) if reply.status == EventState::Accepted => {}
                Ok(reply) if reply.error["code"] == "load_failed" => return Ok(None),
                Ok(reply) => {
                    ensure!(reply.status == EventState::Done, "an event has failed: {}", reply.error);
                    return Ok(reply.result.as_u64());
                }
                Err(_) => {
                    let by_a_lane =
                        String::from_utf8_lossy(&answer.body).contains(&*ApiError::over_its_share().message);
                    self.refusals.update(|count| count + u64::from(by_a_lane));
                }
            }
        }
    }
}
