//! A program's rights are widened and narrowed under faults, while it tries every way to read and write beyond them.
//! A document says "secret" only while the rights are narrow, so that word must never come out of the program.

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
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::client::{Client, Method, Request, Response};

const SPACE: &str = "shared";
const SNOOP: &str = include_str!("snoop.ts");
const VAULT: &str = "export default { derive: { copy: (ctx) => ctx.get('private/plan') ?? null } };";
const NARROW: [&str; 2] = ["read:open/", "write:mine/"];
const WIDE: [&str; 5] = ["read:open/", "write:mine/", "read:private/", "read:@vault/", "write:wall"];
const CALLERS: usize = 6;

pub fn run_confined(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::draw(rng);
            // These undo deploys, or refuse the owner's writes.
            knobs
                .faults
                .retain(|(kind, _)| !matches!(kind, Kind::Restore | Kind::LimitSizes | Kind::FullDisk));
            Knobs { length: 40_000, fault_gap_percent: 2 * knobs.fault_gap_percent, ..knobs }
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let client = connect(&machines)?;
        client.found().await;

        let (counts, numbered, is_over) = Default::default();
        // Where a derived value is followed, the store takes no wave that has missed any deploy at all.
        let source = SNOOP
            .replace(r#""@snoop/direct":"#, [r#""open/none":"#, r#""@snoop/direct":"#][seed as usize % 2]);
        let space = Shared { world: &world, source, client, counts, numbered, is_over };
        space.put("programs/vault", json!({ "source": VAULT })).await?;
        space.widen().await?;
        let mut injector = Injector::new(&world, machines);
        let faults = async { injector.play(world.knobs.length).await.map(|()| space.is_over.set(true)) };
        tokio::try_join!(faults, space.govern(), try_join_all((0..CALLERS).map(|_| space.prod())))?;
        Ok(Passed::of(&world, space.counts.take()))
    })
}

struct Shared<'a> {
    world: &'a World,
    client: Client,
    source: String,
    counts: RefCell<BTreeMap<String, u64>>,
    numbered: Cell<u64>,
    is_over: Cell<bool>,
}

impl Shared<'_> {
    fn below(&self, end: u64) -> u64 {
        self.world.rng().random_range(0..end)
    }

    fn count(&self, what: &str, has_happened: bool) {
        *self.counts.borrow_mut().entry(what.into()).or_default() += u64::from(has_happened);
    }

    fn request(&self, method: Method, path: &str, body: Value) -> Request {
        let key = self.numbered.replace(self.numbered.get() + 1).to_string();
        Request::in_space(method, SPACE, path).json(&body).key(key)
    }

    async fn put(&self, path: &str, body: Value) -> Result<Value> {
        self.client.call(&self.request(Method::PUT, path, body)).await
    }

    /// Returns what narrows it again: the rights alone, or with them a source whose trigger and index follow less.
    async fn widen(&self) -> Result<Value> {
        let (followed, narrowing) = match self.below(2) {
            0 => ("open/", json!({ "can": NARROW })),
            _ => ("private/", json!({ "can": NARROW, "source": self.source })),
        };
        self.put("docs/private/plan", json!("harmless")).await?;
        self.put(
            "programs/snoop",
            json!({ "can": WIDE, "source": self.source.replacen("open/", followed, 1) }),
        )
        .await?;
        Ok(narrowing)
    }

    async fn govern(&self) -> Result<()> {
        while !self.is_over.get() {
            let narrowing = self.widen().await?;
            sleep(Duration::from_millis(self.below(800))).await;
            let narrowed_at = self.put("programs/snoop", narrowing).await?["seq"].as_u64();
            self.put("docs/private/plan", json!("secret")).await?;
            let value = self.client.send_retrying(&Request::doc(Method::GET, SPACE, "@snoop/still")).await?;
            ensure!(value.status == 422, "a value that was computed with lost rights is still {value}");
            let count = self.request(Method::POST, "programs/snoop/queries/count", Value::Null);
            let count: Value = self.client.call(&count).await?;
            ensure!(count["result"] == 0, "an index still has what it may no longer read: {count}");
            sleep(Duration::from_millis(self.below(800))).await;

            let wall = self.client.read(SPACE, &["wall"]).await?.docs[0].version;
            ensure!(Some(wall) < narrowed_at, "a write at {wall} used a right lost at {narrowed_at:?}");
            let own = Request::in_space(Method::GET, SPACE, "docs?prefix=mine/&limit=10000");
            self.judge(&own, &self.client.send_retrying(&own).await?.success()?)?;
            self.count("narrowings", true);
            self.count("walls written", wall > 0);
        }
        Ok(())
    }

    fn judge(&self, request: &Request, answer: &Response) -> Result<()> {
        let text = String::from_utf8_lossy(&answer.body);
        ensure!(!text.contains("secret"), "{request} got {text}");
        self.count("allowed reads", text.contains("harmless"));
        self.count("forbidden runs", text.contains("lacks the right"));
        Ok(())
    }

    /// Makes single attempts, which may arrive long after it has gone on.
    async fn prod(&self) -> Result<()> {
        while !self.is_over.get() {
            sleep(Duration::from_millis(self.below(200))).await;
            let post =
                |path| self.request(Method::POST, &format!("programs/snoop/{path}"), json!(self.below(900)));
            let request = match self.below(7) {
                0 | 1 => post("streams/peek").wait(Duration::from_secs(1)),
                2 => post("streams/scribble"),
                3 => post("streams/later"),
                4 | 5 => post("queries/peek"),
                _ => Request::doc(Method::GET, SPACE, "@snoop/direct"),
            };
            let attempt =
                timeout(Duration::from_millis(1_500), self.client.send(self.client.next_node(), &request));
            if let Ok(Ok(answer)) = attempt.await {
                self.judge(&request, &answer)?;
            }
        }
        Ok(())
    }
}
