//! An operator who releases, tries and rolls back all the time, and spaces whose programs tell which release they have.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewell_model::Name;
use tokio::time::{Instant, sleep};

use super::until;
use crate::check::history::Micros;
use crate::check::rollouts::{Rollouts, Sighting, Wish};
use crate::client::{Client, Method, Request};

/// A trigger's run has nobody to tell, so it fails if it sees half a release.
const MAIN: &str = "const VERSION = 0;
const seen = (ctx) => ({
    versions: [VERSION, ctx.config.version, ...ctx.get('@values/version'), ...ctx.get('@indexed/version')],
    extra: ctx.get('@extra/version')?.[0] ?? null,
    own: ctx.config.own ?? false,
});
const check = (ctx) => {
    if (seen(ctx).versions.some((it) => it !== VERSION)) throw new Error(JSON.stringify(seen(ctx)));
};
export default {
    on: { look(ctx, id) { ctx.set('in/last', id); return seen(ctx); } },
    query: { look: seen },
    onChange: { 'in/': check, '@values/': check },
};";
const VALUES: &str = "const VERSION = 0;
export default { derive: {
    version: (ctx) => [VERSION, ctx.config.version],
    last: (ctx) => ctx.get('in/last') ?? null,
} };";
const INDEXED: &str = "const VERSION = 0;
export default {
    indexes: { by: { prefix: 'in/', key: () => [VERSION] } },
    derive: { version: (ctx) => [VERSION, ...ctx.index('by').list([]).map((it) => it.key[0])] },
};";
const VERSIONS: u32 = 6;
const VISITORS: u64 = 4;
/// Of each visitor.
const MOST_SPACES: usize = 12;

fn programs(version: u32) -> Value {
    let program = |source: &str| json!({ "source": source.replace("VERSION = 0", &format!("VERSION = {version}")), "config": { "version": version } });
    let mut programs =
        json!({ "main": program(MAIN), "values": program(VALUES), "indexed": program(INDEXED) });
    if version.is_multiple_of(2) {
        programs["extra"] = json!({ "sourceOf": "values" });
    }
    programs
}

pub struct Releaser {
    client: Client,
    prefix: String,
    seed: u64,
    start: Instant,
    keys: Cell<u64>,
    /// Each release's number and version.
    released: RefCell<Vec<(u64, u32)>>,
    story: RefCell<Rollouts>,
}

impl Releaser {
    pub async fn begin(client: Client, seed: u64) -> Result<Self> {
        let (prefix, start) = (format!("released-{seed}-"), Instant::now());
        let (keys, released, story) = Default::default();
        let releaser = Self { client, prefix, seed, start, keys, released, story };
        releaser.release(1, 100.0).await?;
        Ok(releaser)
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    fn keyed(&self, request: Request) -> Request {
        request.key(format!("{}{}", self.prefix, self.keys.replace(self.keys.get() + 1)))
    }

    /// Gives the release's number.
    async fn wish(&self, path: &str, mut body: Value, (version, percent): (u32, f64)) -> Result<u64> {
        body["prefix"] = json!(self.prefix);
        let sent = self.now();
        let answer: Value =
            self.client.call(&self.keyed(Request::new(Method::POST, path).json(&body))).await?;
        self.story.borrow_mut().wishes.push(Wish {
            version,
            percent,
            sent,
            confirmed: self.now(),
            settled: None,
        });
        answer["release"].as_u64().context("the answer names no release")
    }

    async fn release(&self, version: u32, percent: f64) -> Result<()> {
        let body = json!({ "programs": programs(version), "percent": percent });
        let number = self.wish("/v1/releases", body, (version, percent)).await?;
        self.released.borrow_mut().push((number, version));
        Ok(())
    }

    /// Gives the counts.
    async fn settle(&self) -> Result<Value> {
        let (request, mut counts) =
            (Request::get(format!("/v1/releases?prefix={}", self.prefix)), Value::Null);
        until("all spaces to have their release", async || {
            counts = self.client.call(&request).await?;
            ensure!(counts["refused"] == 0, "a space has refused its release: {counts}");
            Ok(counts["moving"] == 0)
        })
        .await
        .with_context(|| format!("last seen: {counts}"))?;
        self.story.borrow_mut().wishes.last_mut().expect("it has begun").settled.get_or_insert(self.now());
        Ok(counts)
    }

    async fn operate(&self, is_over: &Cell<bool>) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        while !is_over.get() {
            if rng.random_ratio(1, 4) {
                let released = self.released.borrow().clone();
                let &(to, version) =
                    released[released.len().saturating_sub(50)..].choose(&mut rng).expect("it has begun");
                self.wish("/v1/releases/rollback", json!({ "to": to }), (version, 100.0)).await?;
            } else {
                let percent = *[30.0, 70.0, 100.0, 100.0].choose(&mut rng).expect("there are some");
                self.release(rng.random_range(1..=VERSIONS), percent).await?;
            }
            if rng.random_ratio(1, 3) {
                self.settle().await?;
            }
            sleep(Duration::from_millis(rng.random_range(0..2_500))).await;
        }
        Ok(())
    }

    async fn look(&self, space: &Name, has_own: bool, is_query: bool) -> Result<()> {
        let sent = self.now();
        let (seq, seen) = if is_query {
            let query =
                Request::in_space(Method::POST, space, "programs/main/queries/look").json(&Value::Null);
            let mut answer: Value = self.client.call(&query).await?;
            (answer["seq"].as_u64(), answer["result"].take())
        } else {
            let post = self.keyed(Request::event(space, "main", "look").json(&json!(sent)));
            let reply = self.client.post_and_wait(&post).await?;
            ensure!(reply.error.is_null(), "{post}: {}", reply.error);
            (reply.commit_seq, reply.result)
        };
        let sighting = Sighting {
            space: space.clone(),
            sent,
            answered: self.now(),
            seq: seq.context("an answer has no seq")?,
            versions: serde_json::from_value(seen["versions"].clone())?,
            extra: serde_json::from_value(seen["extra"].clone())?,
            lacks_own: has_own && seen["own"] != true,
        };
        self.story.borrow_mut().sightings.push(sighting);
        Ok(())
    }

    /// Gives its spaces, each with whether it has a config of its own. Most of them lie idle most of the time.
    async fn visit(&self, visitor: u64, is_over: &Cell<bool>) -> Result<Vec<(Name, bool)>> {
        let (mut rng, mut spaces) = (ChaCha8Rng::seed_from_u64(self.seed ^ (visitor + 1) << 32), Vec::new());
        while !is_over.get() {
            if spaces.is_empty() || spaces.len() < MOST_SPACES && rng.random_ratio(1, 15) {
                let space = Name::new(&format!("{}{visitor}-{}", self.prefix, spaces.len()))?;
                self.story.borrow_mut().births.insert(space.clone(), self.now());
                spaces.push((space, false));
            }
            let at =
                if rng.random_ratio(3, 4) { spaces.len() - 1 } else { rng.random_range(0..spaces.len()) };
            let (space, has_own) = &mut spaces[at];
            let write = |method, path, body| self.keyed(Request::in_space(method, space, path).json(&body));
            match rng.random_range(0..20) {
                0 => {
                    let own = write(Method::PUT, "programs/main", json!({ "config": { "own": true } }));
                    *has_own = self.client.call::<Value>(&own).await.map(|_| true)?;
                }
                kind @ 1..3 => {
                    let mut commit =
                        json!({ "set": { format!("in/{}", rng.random_range(0..3)): self.now() } });
                    if kind == 2 {
                        commit["triggers"] = json!("skip");
                    }
                    self.client.call::<Value>(&write(Method::POST, "commit", commit)).await?;
                }
                kind => self.look(space, *has_own, kind < 7).await?,
            }
            sleep(Duration::from_millis(rng.random_range(0..100))).await;
        }
        Ok(spaces)
    }

    /// Goes on until the faults are over, and then sees that every space comes to its release, and is counted.
    pub async fn run(self, is_over: &Cell<bool>) -> Result<Rollouts> {
        let visitors = try_join_all((0..VISITORS).map(|visitor| self.visit(visitor, is_over)));
        let spaces = tokio::try_join!(self.operate(is_over), visitors)?.1.concat();
        self.settle().await?;
        for (space, has_own) in &spaces {
            self.look(space, *has_own, false).await?;
            until("the triggers to run", async || Ok(self.client.status(space).await?.pending_events == 0))
                .await?;
            let failures = self.client.failures(space).await?;
            self.story
                .borrow_mut()
                .failures
                .extend(failures.iter().map(|it| (space.clone(), it.to_string())));
        }
        let counts = self.settle().await?;
        let counted: u64 =
            counts["releases"].as_array().into_iter().flatten().filter_map(|it| it["spaces"].as_u64()).sum();
        ensure!(counted == spaces.len() as u64, "there are {} spaces, but {counts}", spaces.len());
        Ok(self.story.take())
    }
}
