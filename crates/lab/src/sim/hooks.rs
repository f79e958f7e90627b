//! Webhooks under faults. Providers send each delivery twice at once, and again later, among others with a wrong secret.
//! Each run leaves a document, so all that ran can be read at the end.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use serde_json::{Value, json};
use tidewell_model::hook::Scheme;
use tidewell_model::request::Secret;
use tokio::time::sleep;

use super::faults::Injector;
use super::machine::{EPOCH_MS, Machine};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request, Response};

const SOURCE: &str = "export default {
    hooks: { _in: { scheme: 'SCHEME', secret: 'key' } },
    on: { _in(ctx, { body }) { ctx.set(`runs/${ctx.event.seq}`, [Number(JSON.parse(body).id), ctx.event.id]); } },
    query: { runs: (ctx) => ctx.list('runs/').map((it) => it.value) },
};";
const SECRET: &str = "cmlnaHQ=";
const WRONG_SECRET: &str = "d3Jvbmc=";

pub fn run_hooks(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::draw(rng);
            // These undo or refuse deliveries.
            knobs.faults.retain(|(kind, _)| ![Kind::Restore, Kind::LimitSizes].contains(kind));
            Knobs { length: 30_000, ..knobs }
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let (client, is_over) = (&connect(&machines)?, &Cell::new(false));
        client.found().await;
        let providers =
            Scheme::ALL.map(|scheme| Provider { world: &world, client, scheme, space: scheme.to_string() });
        try_join_all(providers.iter().map(Provider::install)).await?;

        let mut injector = Injector::new(&world, machines);
        let faults = async { injector.play(world.knobs.length).await.map(|()| is_over.set(true)) };
        let ((), counts) =
            tokio::try_join!(faults, try_join_all(providers.iter().map(|it| it.run(is_over))))?;
        Ok(Passed::of(&world, BTreeMap::from([("webhooks".into(), counts.into_iter().sum())])))
    })
}

struct Provider<'a> {
    world: &'a World,
    client: &'a Client,
    scheme: Scheme,
    space: String,
}

impl Provider<'_> {
    async fn call(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        self.client.call(&Request::in_space(method, &self.space, path).json(&body).key(path)).await
    }

    async fn install(&self) -> Result<Value> {
        self.call(Method::PUT, "secrets/key", SECRET.into()).await?;
        self.call(Method::PUT, "programs/p", json!({ "source": SOURCE.replace("SCHEME", &self.space) })).await
    }

    async fn send(&self, secret: &str, number: usize) -> Result<Response> {
        let (id, now) = (number.to_string(), EPOCH_MS + self.world.elapsed());
        let mut request =
            Request::in_space(Method::POST, &self.space, "hooks/p/_in").json(&json!({ "id": id }));
        request.headers =
            self.scheme.sign(&Secret(secret.into()), &id, now, &request.body).map_err(|it| anyhow!(it))?;
        self.client.send_retrying(&request).await
    }

    /// Returns the event's id.
    async fn deliver(&self, number: usize) -> Result<String> {
        let answer = self.send(SECRET, number).await?.success()?;
        Ok(answer.headers.get("tidewell-event").context("an answer names no event")?.to_str()?.into())
    }

    /// Returns how many deliveries it has made.
    async fn run(&self, is_over: &Cell<bool>) -> Result<u64> {
        let mut accepted = Vec::new();
        while !is_over.get() {
            let new = accepted.len();
            let (id, twin) = tokio::try_join!(self.deliver(new), self.deliver(new))?;
            accepted.push((new, id));
            let (old, pause) = (self.draw(new), self.draw(300));
            for repeat in [(new, twin), (old, self.deliver(old).await?)] {
                ensure!(
                    accepted[repeat.0] == repeat,
                    "a repeat of {:?} became {repeat:?}",
                    accepted[repeat.0]
                );
            }
            let forged = self.send(WRONG_SECRET, new + 1_000_000).await?;
            ensure!(forged.status == 401, "a wrong signature got {forged}");
            sleep(Duration::from_millis(pause as u64)).await;
        }
        until("the deliveries to run", async || {
            Ok(self.client.status(&self.space).await?.pending_events == 0)
        })
        .await?;
        let mut answer = self.call(Method::POST, "programs/p/queries/runs", Value::Null).await?;
        let mut runs: Vec<(usize, String)> = serde_json::from_value(answer["result"].take())?;
        runs.sort();
        ensure!(runs == accepted, "{accepted:?} were accepted, but {runs:?} ran");
        Ok(runs.len() as u64)
    }

    fn draw(&self, most: usize) -> usize {
        self.world.rng().random_range(0..=most)
    }
}
