//! Spaces whose programs make requests with retries, limits, cancels and streamed answers. `check/calls.rs` judges them.

mod api;
pub(super) mod mock;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tokio::time::sleep;

pub use self::api::{Api, Performance};
use super::until;
use crate::check::calls::{AT_ONCE, Calls, Heard, PER_SECOND, Plan, SOURCE, Story};
use crate::check::history::Micros;
use crate::check::script::Tag;
use crate::client::{Client, Method, Request};

const SPACES: Tag = 3;
const PROGRAM: &str = "caller";
/// No more are posted to a space with so many requests, so that its limit lets it drain in time.
const MOST_PENDING: u64 = 24;

pub struct Callers {
    client: Client,
    pub api: Arc<Api>,
    seed: u64,
}

impl Callers {
    /// `url` is where the caller serves the `api`.
    pub async fn install(client: Client, api: Arc<Api>, url: &str, seed: u64) -> Result<Self> {
        let callers = Self { client, api, seed };
        let config =
            json!({ "url": url, "limit": { "name": "api", "perSecond": PER_SECOND, "atOnce": AT_ONCE } });
        for space in (0..SPACES).map(|index| callers.space(index)) {
            let secret =
                Request::in_space(Method::PUT, &space, "secrets/token").json(&json!("~the.callers.token~"));
            callers.client.call::<serde_json::Value>(&secret.key("token")).await?;
            callers.client.deploy(&space, PROGRAM, &json!({ "source": SOURCE, "config": config })).await?;
        }
        Ok(callers)
    }

    fn space(&self, index: Tag) -> String {
        format!("callers-{}-{index}", self.seed)
    }

    /// Posts until the faults are over, and then gives each space's record. `second` is as in [`Calls`].
    pub async fn run(&self, is_over: &Cell<bool>, second: Micros) -> Result<Vec<(String, Calls)>> {
        let run = async |index| {
            let plans = self.post(index, is_over).await;
            let stories = self.read_out(&self.space(index), plans).await?;
            Ok((self.space(index), Calls { stories, freezes: self.api.freezes.lock().clone(), second }))
        };
        try_join_all((0..SPACES).map(run)).await
    }

    async fn post(&self, index: Tag, is_over: &Cell<bool>) -> Vec<Plan> {
        let (space, mut plans) = (self.space(index), Vec::new());
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed ^ u64::from(index) << 48);
        while !is_over.get() {
            if self.client.status(&space).await.is_ok_and(|status| status.pending_effects < MOST_PENDING) {
                let first = plans.len();
                let numbers = first..first + if rng.random_ratio(1, 4) { 12 } else { 2 };
                plans.extend(numbers.map(|number| draw(&mut rng, number as Tag * SPACES + index)));
                let event = |plan: &Plan| {
                    Request::event(&space, PROGRAM, "call").json(&json!(plan)).key(plan.tag.to_string())
                };
                // One that gets no answer may have been accepted, which the read-out shows.
                join_all(plans[first..].iter().map(async |plan| self.client.post(&event(plan)).await)).await;
            }
            sleep(Duration::from_millis(rng.random_range(0..1_000))).await;
        }
        plans
    }

    async fn read_out(&self, space: &str, plans: Vec<Plan>) -> Result<Vec<Story>> {
        until("the callers' requests to end", async || {
            Ok(self.client.status(space).await.is_ok_and(|it| it.pending_events + it.pending_effects == 0))
        })
        .await?;
        let docs = self.client.list_as::<Vec<Heard>>(space, "heard/").await?;
        let mut heard = BTreeMap::from_iter(docs.into_iter().map(|doc| (doc.id, doc.value)));
        let visits = self.api.visits.lock();
        let story = |plan: Plan| Story {
            visits: visits.get(&plan.tag).cloned().unwrap_or_default(),
            heard: heard.remove(&format!("heard/{}", plan.tag)),
            plan,
        };
        Ok(plans.into_iter().map(story).collect())
    }
}

fn draw(rng: &mut impl Rng, tag: Tag) -> Plan {
    let attempts = rng.random_ratio(2, 3).then(|| rng.random_range(1..=4));
    let for_ms = rng.random_ratio(1, 4).then(|| rng.random_range(0..4_000));
    let is_hopeless = (attempts.is_some() || for_ms.is_some()) && rng.random_ratio(1, 4);
    Plan {
        tag,
        attempts,
        for_ms,
        is_limited: rng.random_ratio(2, 3),
        streams: rng.random_ratio(1, 3),
        with_secret: rng.random(),
        cancel_after_ms: rng.random_ratio(1, 5).then(|| rng.random_range(0..2_000)),
        mishaps: if is_hopeless { 1_000 } else { rng.random_range(0..3) },
    }
}
