//! A new space to try one shape in, and the stopwatch.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Map, Value, json};

use super::Timing;
use crate::client::{Client, EventState, Method, Request};
use crate::local::Node;

const HANDLERS: &str = include_str!("../programs/shapes.ts");
pub const SUM: &str = include_str!("../programs/sum.ts");

const LEAST_ROUNDS: usize = 3;
const REQUESTS_AT_ONCE: usize = 64;
const BATCH_DOCS: u64 = 2_000;

pub struct Probe<'a> {
    pub client: &'a Client,
    pub space: String,
    pub size: u64,
    nodes: &'a [Node],
    least_time: Duration,
}

impl<'a> Probe<'a> {
    pub fn new(client: &'a Client, nodes: &'a [Node], size: u64, least_time: Duration) -> Self {
        Self { client, space: format!("shape-{}", new_key()), size, nodes, least_time }
    }

    /// `operate` gets the round's number, from 1. The first round is not timed.
    pub async fn time(
        &self,
        operation: &'static str,
        operate: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<Timing> {
        self.time_after(operation, async || Ok(()), operate).await
    }

    /// As [`Self::time`], with the space's lease and cache dropped before each round.
    pub async fn time_cold(
        &self,
        operation: &'static str,
        operate: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<Timing> {
        self.time_after(operation, async || evict(self.client, &self.space).await, operate).await
    }

    async fn time_after(
        &self,
        operation: &'static str,
        prepare: impl AsyncFn() -> Result<()>,
        operate: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<Timing> {
        operate(1).await?;
        let (mut times, start, cpu_before) = (Vec::new(), Instant::now(), self.cpu_time());
        while times.len() < LEAST_ROUNDS || start.elapsed() < self.least_time {
            prepare().await?;
            let began = Instant::now();
            operate(times.len() as u64 + 2).await?;
            times.push(began.elapsed());
        }
        let cpu = self.cpu_time().zip(cpu_before).map(|(after, before)| after - before);
        let (rounds, ms) = (times.len(), |time: Duration| time.as_secs_f64() * 1e3);
        times.sort();
        let (median_ms, max_ms) = (ms(times[rounds / 2]), ms(times[rounds - 1]));
        let cpu_ms = cpu.map(|cpu| ms(cpu) / rounds as f64);
        Ok(Timing { operation, size: self.size, rounds, median_ms, max_ms, cpu_ms })
    }

    fn cpu_time(&self) -> Option<Duration> {
        self.nodes.first().and(self.nodes.iter().map(Node::cpu_time).sum())
    }

    /// Installs the handlers of `shapes.ts` as the program `main`.
    pub async fn deploy_handlers(&self, space: &str) -> Result<()> {
        self.client.deploy(space, "main", &json!({ "source": HANDLERS, "acceptFrom": ["*"] })).await.map(drop)
    }

    /// The same, as the program `inbox`.
    pub async fn deploy_inbox(&self) -> Result<()> {
        self.client.deploy(&self.space, "inbox", &json!({ "source": HANDLERS })).await.map(drop)
    }

    /// Installs `sum.ts`, and returns its hash.
    pub async fn deploy_sum(&self, program: &str, config: Value) -> Result<String> {
        self.client.deploy(&self.space, program, &json!({ "source": SUM, "config": config })).await
    }

    /// Has `main` handle an event, which must give this result.
    pub async fn expect_result(&self, stream: &str, payload: Value, result: impl Into<Value>) -> Result<()> {
        self.expect_result_of((&self.space, "main"), stream, payload, result).await
    }

    pub async fn expect_result_of(
        &self,
        (space, program): (&str, &str),
        stream: &str,
        payload: Value,
        result: impl Into<Value>,
    ) -> Result<()> {
        let event = Request::event(space, program, stream).json(&payload).key(new_key());
        let (reply, result) = (self.client.post_and_wait(&event).await?, result.into());
        ensure!(
            reply.status == EventState::Done && reply.result == result,
            "{stream}: {reply:?}, not {result}"
        );
        Ok(())
    }

    pub async fn expect_value(&self, id: &str, value: impl Into<Value>) -> Result<()> {
        let (found, value) = (self.client.get(&self.space, id).await?, value.into());
        ensure!(found == value, "{id} is {found}, not {value}");
        Ok(())
    }

    pub async fn set(&self, documents: impl IntoIterator<Item = (String, Value)>) -> Result<()> {
        let body = json!({ "set": Map::from_iter(documents) });
        self.client.commit(&self.space, &body, &new_key()).await.map(drop)
    }

    /// Writes `document(n)` for each `n` below `count`.
    pub async fn load(&self, count: u64, document: impl Fn(u64) -> (String, Value)) -> Result<()> {
        let batch = |index| index * BATCH_DOCS..count.min((index + 1) * BATCH_DOCS);
        for index in 0..count.div_ceil(BATCH_DOCS) {
            self.set(batch(index).map(&document)).await?;
        }
        Ok(())
    }
}

/// Drops a space's lease and its executor's cache.
pub(in crate::bench) async fn evict(client: &Client, space: &str) -> Result<()> {
    let request = Request::new(Method::POST, "/v1/faults").json(&json!({ "kind": "evict", "space": space }));
    let evicted = client.send_retrying(&request).await?.success().map(drop);
    evicted.map_err(|error| error.context("dropping a space's cache, which needs --allow-faults"))
}

pub async fn for_each(numbers: Range<u64>, task: impl AsyncFn(u64) -> Result<()>) -> Result<()> {
    stream::iter(numbers).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, |n| task(n)).await
}

/// 0 + 1 + … + (count - 1).
pub fn sum_below(count: u64) -> u64 {
    (0..count).sum()
}

fn new_key() -> String {
    format!("{:x}", rand::random::<u64>())
}
