//! Full spaces under faults. Each is pressed to grow in one way, and its rows on the disks may grow only by what the manual allows
//! for that way. At the end its owner deletes everything, and it must take writes again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::{Map, Value, json};
use tidewell_control::Policy;
use tidewell_model::{Name, ShardId, limits};
use tokio::time::sleep;

use super::faults::Injector;
use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request};

const KIB: u64 = 1 << 10;
const LIMIT: u64 = 512 * KIB;
/// Of the space's header, leases, marks and usage.
const BOOKKEEPING: u64 = 4 * KIB;
/// So many timers are set and gates shut before the space fills.
const PIECES: usize = 60;
const HANDLERS: &str = "on: {
    grow: (ctx) => ctx.set(`grown/${ctx.event.seq}`, 'x'.repeat(3000)),
    answer: () => 'x'.repeat(3000),
    send: (ctx, to) => ctx.send(to, 'x'.repeat(3000)),
    arm(ctx, { to, replyTo, timers }) {
        for (let n = 0; n < timers; n++) ctx.send(to, null, { delayMs: 5000 + 500 * n, replyTo });
    },
}";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    Clients,
    Answers,
    Letters,
    Replies,
    Timers,
    Ticks,
    Triggers,
    Derived,
}

const WAYS: [Way; 8] = [
    Way::Clients,
    Way::Answers,
    Way::Letters,
    Way::Replies,
    Way::Timers,
    Way::Ticks,
    Way::Triggers,
    Way::Derived,
];

/// Every other seed has no faults, so that each space keeps its leader.
pub fn run_full_spaces(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::sparing_writes(rng);
            knobs.faults.retain(|_| !seed.is_multiple_of(2));
            // Terms count a space's leaders only while it stays in one shard.
            let placement = Policy { split_bytes: 4 << 30, lasting: 1_000_000, ..knobs.placement };
            Knobs {
                length: 20_000,
                trigger_bytes: limits::TRIGGER_BYTES,
                snapshot_bytes_per_s: 64 << 20,
                placement,
                ..knobs
            }
        });
        let (client, mut injector) = launch(&world).await?;
        for machine in &mut injector.machines {
            machine.restart_with_limit(Some(LIMIT)).await;
        }
        let is_over = Cell::new(false);
        let spaces =
            WAYS.map(|way| Full { client: &client, way, name: format!("{way:?}"), keys: Cell::new(0) });
        try_join_all(spaces.iter().map(Full::fill)).await?;
        injector.heal().await?;
        let before = Vec::from_iter(spaces.iter().map(|space| space.weigh(&injector)));

        let faults = async { injector.play(world.knobs.length).await.map(|()| is_over.set(true)) };
        let ((), refusals) =
            tokio::try_join!(faults, try_join_all(spaces.iter().map(|it| it.press(&is_over))))?;
        injector.heal().await?;
        for (space, before) in spaces.iter().zip(before) {
            let ((first, before), (last, after)) = (before?, space.weigh(&injector)?);
            let (name, leaders) = (&space.name, world.network().audit.leaderships_in(first..=last));
            tracing::info!(name, before, after, leaders);
            ensure!(
                after <= before + BOOKKEEPING + space.way.allowance(leaders),
                "the full space {name} grew from {before} to {after} bytes under {leaders} leaders"
            );
        }
        try_join_all(spaces.iter().map(Full::reopen)).await?;
        Ok(Passed::of(&world, BTreeMap::from([("refusals by full spaces".into(), refusals.iter().sum())])))
    })
}

impl Way {
    fn allowance(self, leaders: u64) -> u64 {
        // Each deletion leaves its key, and perhaps a failure.
        let deletions = PIECES as u64 * KIB / 2;
        match self {
            Self::Answers => leaders * 64 * KIB,
            Self::Triggers => deletions,
            Self::Derived => deletions + leaders * 1_024 * KIB,
            _ => 0,
        }
    }

    fn source(self) -> String {
        let more = match self {
            Self::Ticks => {
                "schedule: { grow: { cron: '* * * * * *' }, answer: { cron: '* * * * * *' } }".into()
            }
            Self::Triggers => "onChange: { 'gates/': (ctx, { id, after }) => {
                if (!after) ctx.set(`grown/${id}`, 'x'.repeat(3000));
            } }"
            .into(),
            Self::Derived => {
                let value = |n| format!("v{n}: (ctx) => ctx.get('gates/{n}') ?? 'x'.repeat(100_000),");
                format!("derive: {{ {} }}", String::from_iter((0..PIECES).map(value)))
            }
            _ => String::new(),
        };
        format!("export default {{ {HANDLERS}, {more} }};")
    }
}

struct Full<'a> {
    client: &'a Client,
    way: Way,
    name: String,
    keys: Cell<u64>,
}

impl Full<'_> {
    /// A space with room.
    fn partner(&self) -> String {
        format!("{}-partner", self.name)
    }

    fn keyed(&self, request: Request) -> Request {
        request.key(self.keys.replace(self.keys.get() + 1).to_string())
    }

    fn request(&self, method: Method, path: &str, body: Value) -> Request {
        self.keyed(Request::in_space(method, &self.name, path).json(&body))
    }

    fn commit(&self, body: Value) -> Request {
        self.request(Method::POST, "commit", body)
    }

    async fn has_room(&self) -> Result<bool> {
        let answer = self.client.send_retrying(&self.commit(json!({ "set": { "probe": 1 } }))).await?;
        if answer.status == 413 { Ok(false) } else { answer.success().map(|_| true) }
    }

    async fn fill(&self) -> Result<()> {
        let gates = Map::from_iter((0..PIECES).map(|n| (format!("gates/{n}"), json!(1))));
        self.client.call::<Value>(&self.commit(json!({ "set": gates }))).await?;
        for (space, way) in [(&self.name, self.way), (&self.partner(), Way::Clients)] {
            let body = json!({ "source": way.source(), "acceptFrom": ["*"] });
            let deploy = Request::in_space(Method::PUT, space, "programs/p").json(&body);
            self.client.call::<Value>(&self.keyed(deploy)).await?;
        }
        let timers = match self.way {
            Way::Replies => {
                json!({ "to": format!("{}/p/answer", self.partner()), "replyTo": "grow", "timers": PIECES })
            }
            Way::Timers => json!({ "to": "p/grow", "timers": PIECES }),
            _ => json!({ "timers": 0 }),
        };
        self.client.post_and_wait(&self.request(Method::POST, "programs/p/streams/arm", timers)).await?;
        let ballast = "x".repeat((LIMIT + LIMIT / 4) as usize);
        self.client.call::<Value>(&self.commit(json!({ "set": { "ballast": ballast } }))).await?;
        until("the space to count as full", async || Ok(!self.has_room().await?)).await
    }

    /// Its shard and term, and the bytes of its rows in the newest copy.
    fn weigh(&self, injector: &Injector) -> Result<((ShardId, u64), u64)> {
        let (stores, hash) = (injector.copies(), Name::new(&self.name)?.space_hash());
        let newest =
            stores.iter().filter_map(|store| store.weigh(hash)).max_by_key(|(copy, _)| copy.applied_index);
        newest
            .and_then(|(copy, bytes)| Some(((copy.group, copy.route.as_ref()?.term), bytes)))
            .context("the space has no copy")
    }

    /// Returns how often it was refused.
    async fn press(&self, is_over: &Cell<bool>) -> Result<u64> {
        let (text, mut refusals) = (json!("x".repeat(3_000)), 0);
        for n in (0..).take_while(|_| !is_over.get()) {
            let requests = match self.way {
                Way::Clients => vec![
                    self.request(Method::PUT, &format!("docs/more/{n}"), text.clone()),
                    self.request(Method::POST, "programs/p/streams/grow", text.clone()),
                    self.request(Method::PUT, &format!("secrets/s{n}"), text.clone()),
                    self.request(
                        Method::PUT,
                        &format!("programs/p{n}"),
                        json!({ "source": self.way.source() }),
                    ),
                    self.request(Method::PUT, "programs/p", json!({ "config": "x".repeat(10_000) })),
                ],
                Way::Answers if n < PIECES => {
                    let bodies =
                        [json!({ "expect": { "ballast": 0 } }), json!({ "delete": ["none"] }), json!({})];
                    bodies.into_iter().cycle().take(48).map(|body| self.commit(body)).collect()
                }
                Way::Letters if n < PIECES => {
                    let post = Request::event(&self.partner(), "p", "send");
                    vec![self.keyed(post.json(&json!(format!("{}/p/answer", self.name))))]
                }
                Way::Triggers | Way::Derived if n < PIECES => {
                    let opening = self.commit(json!({ "delete": [format!("gates/{n}")] }));
                    self.client.call::<Value>(&opening).await?;
                    vec![Request::doc(Method::GET, &self.name, &format!("@p/v{n}"))]
                }
                _ => break,
            };
            let answers = try_join_all(requests.iter().map(|it| self.client.send_retrying(it))).await?;
            refusals += answers.iter().filter(|it| it.status == 413).count() as u64;
            sleep(Duration::from_millis(300)).await;
        }
        Ok(refusals)
    }

    async fn reopen(&self) -> Result<()> {
        let delete = async |path: &str| {
            self.client.call::<Value>(&self.keyed(Request::in_space(Method::DELETE, &self.name, path))).await
        };
        delete("programs/p").await?;
        let ids = Vec::from_iter(self.client.list(&self.name, "").await?.into_iter().map(|doc| doc.id));
        self.client.call::<Value>(&self.commit(json!({ "delete": ids }))).await?;
        for failure in self.client.failures(&self.name).await? {
            delete(&format!("failures/{}", failure["id"].as_str().context("a failure has no id")?)).await?;
        }
        until(&format!("the emptied space {} to take a write", self.name), async || self.has_room().await)
            .await
    }
}
