//! A space's programs crowd each other under faults: one multiplies its events, some run long, and a confined one has more
//! triggers than a commit has room for. The quiet ones must be neither refused nor failed for that, and every count must be right.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::faults::Injector;
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::client::{Client, EventReply, EventState, Method, Request};

const SPACE: &str = "crowded";
const BACKLOG: u64 = 40;
/// From the run's start.
const DEADLINE_MS: u64 = 600_000;
const FLOOD: &str = "export default { on: { go(ctx, depth) {
    ctx.get('none/0');
    if (depth && !ctx.get('stop')) for (const _ of [1, 2]) ctx.send('flood/go', depth - 1);
} } };";
/// The seed preempts a run at its reads.
const COUNTER: &str = "export default { on: { go(ctx, { id, reads }) {
    const count = (ctx.get(id) ?? 0) + 1;
    for (let n = 0; n < reads; n++) ctx.get(`none/${n}`);
    ctx.set(id, ctx.program === 'vain' ? 'x'.repeat(1_100_000) : count);
    return count;
} } };";
/// Each event has a place, by its change and its trigger. Those must rise.
const HEAR: &str = "const hear = (trigger) => (ctx, { after }) => {
    const { events, place } = ctx.get('heard') ?? { events: 0, place: 0 };
    if (100 * after + trigger > place) ctx.set('heard', { events: events + 1, place: 100 * after + trigger });
    else throw new Error('an event came twice, or late');
};";
const WATCHED: &str = "a-count-that-many-triggers-follow";
/// Each program, what it counts, and how much else it reads. The first always ends at a limit.
const COUNTERS: [(&str, &str, u32); 6] = [
    ("vain", "shared", 20),
    ("quiet", "shared", 0),
    ("long", "shared", 20),
    ("longer", "shared", 30),
    ("apart", "own", 20),
    ("watched", WATCHED, 0),
];

pub fn run_crowded(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let knobs = Knobs::sparing_writes(rng);
            Knobs {
                length: 20_000,
                backlog_events: Some(BACKLOG),
                trigger_bytes: 2_048,
                preempt_percent: 50,
                ..knobs
            }
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let client = connect(&machines)?;
        client.found().await;

        let (counts, results, is_over) = Default::default();
        let space = Crowd { world: &world, client, counts, results, is_over };
        space.install().await?;
        let mut injector = Injector::new(&world, machines);
        let faults = async { injector.play(world.knobs.length).await.map(|()| space.is_over.set(true)) };
        tokio::try_join!(faults, space.flood(), try_join_all(COUNTERS.map(|it| space.keep_counting(it))))?;
        space.check().await?;
        Ok(Passed::of(&world, space.counts.take()))
    })
}

struct Crowd<'a> {
    world: &'a World,
    client: Client,
    counts: RefCell<BTreeMap<String, u64>>,
    /// By the document that they count in.
    results: RefCell<BTreeMap<&'static str, Vec<Option<u64>>>>,
    is_over: Cell<bool>,
}

impl Crowd<'_> {
    async fn install(&self) -> Result<()> {
        self.client.deploy(SPACE, "flood", &json!({ "source": FLOOD })).await?;
        for (program, ..) in COUNTERS {
            self.client.deploy(SPACE, program, &json!({ "source": COUNTER })).await?;
        }
        let triggers =
            String::from_iter((1..WATCHED.len()).map(|end| format!("'{}': hear({end}),", &WATCHED[..end])));
        let source = format!("{HEAR} export default {{ onChange: {{ {triggers} }} }};");
        self.client
            .deploy(SPACE, "confined", &json!({ "source": source, "can": ["read", "write:heard"] }))
            .await
            .map(drop)
    }

    fn count(&self, what: &str, times: u64) {
        *self.counts.borrow_mut().entry(what.into()).or_default() += times;
    }

    async fn pause(&self) -> Result<()> {
        let pause = self.world.rng().random_range(1..100);
        sleep(Duration::from_millis(pause)).await;
        ensure!(self.world.elapsed() < DEADLINE_MS, "work has not ended");
        Ok(())
    }

    /// The error says whether it was refused for the limit of a backlog.
    async fn attempt(&self, event: &Request) -> Result<EventReply, bool> {
        let answer = timeout(Duration::from_secs(3), self.client.send(self.client.next_node(), event)).await;
        let Ok(Ok(answer)) = answer else { return Err(false) };
        answer.event().map_err(|_| String::from_utf8_lossy(&answer.body).contains("pending events"))
    }

    async fn flood(&self) -> Result<()> {
        while !self.is_over.get() {
            let answer = self.attempt(&Request::event(SPACE, "flood", "go").json(&json!(7))).await;
            self.count("refusals of the flood", u64::from(answer == Err(true)));
            sleep(Duration::from_millis(if answer.is_ok() { 300 } else { 0 })).await;
            self.pause().await?;
        }
        self.client.commit(SPACE, &json!({ "set": { "stop": true } }), "stop").await.map(drop)
    }

    async fn keep_counting(&self, (program, id, reads): (&str, &'static str, u32)) -> Result<()> {
        for number in (0..).take_while(|_| !self.is_over.get()) {
            let event = Request::event(SPACE, program, "go").json(&json!({ "id": id, "reads": reads }));
            let event = event.key(format!("{program}-{number}")).wait(Duration::from_secs(2));
            let reply = loop {
                self.pause().await?;
                match self.attempt(&event).await {
                    Ok(reply) if reply.status != EventState::Accepted => break reply,
                    answer => ensure!(answer != Err(true), "{program} was refused for another's backlog"),
                }
            };
            let is_in_vain = program == "vain" && reply.error["code"] == "limit_exceeded";
            if !is_in_vain && reply.error["code"] != "load_failed" {
                ensure!(
                    reply.status == EventState::Done,
                    "an event of {program} has failed: {}",
                    reply.error
                );
                self.results.borrow_mut().entry(id).or_default().push(reply.result.as_u64());
                self.count(if reads > 0 { "long runs" } else { "short runs" }, 1);
            }
        }
        Ok(())
    }

    async fn check(&self) -> Result<()> {
        while self.client.status(SPACE).await.map(|it| it.pending_events + it.pending_effects)? > 0 {
            self.pause().await?;
        }
        let mut results = self.results.take();
        for (id, results) in &mut results {
            results.sort();
            ensure!(results.iter().zip(1..).all(|(got, count)| *got == Some(count)), "{id} went {results:?}");
            ensure!(self.client.get(SPACE, id).await? == results.len(), "{id} is not {}", results.len());
        }
        let (mut failed, mut after) = (0, String::new());
        loop {
            let page = Request::in_space(Method::GET, SPACE, format!("failures?limit=1000{after}"));
            let page: Value = self.client.call(&page).await?;
            let failures = page["failures"].as_array().into_iter().flatten();
            let of = |program: &'static str| failures.clone().filter(move |it| it["program"] == program);
            for failure in of("confined") {
                ensure!(
                    failure["error"]["code"] == "load_failed",
                    "the confined program has failed: {failure}"
                );
                failed += 1;
            }
            self.count("failures of the flood", of("flood").count() as u64);
            if page["next"].is_null() {
                break;
            }
            after = format!("&after={}", page["next"].to_string().trim_matches('"'));
        }
        let changes = results.get(WATCHED).map_or(0, Vec::len);
        let heard = self.client.get(SPACE, "heard").await?["events"].as_u64().unwrap_or(0) as usize;
        let due = changes * (WATCHED.len() - 1);
        ensure!(
            heard + failed == due,
            "of the confined program's {due} events, {heard} ran and {failed} failed"
        );
        self.count("deferred changes", changes as u64);
        Ok(())
    }
}
