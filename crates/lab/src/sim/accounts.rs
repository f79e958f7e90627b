//! Confined programs fill their accounts under faults: one is too slow for its changes, and one fails on everything.
//! Nothing but the latter's changes may be lost, their neighbours and owners go on, and the rows stay within their bound.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewell_control::Policy;
use tidewell_model::{Name, Seq, limits};
use tokio::time::sleep;

use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, EventState, Method, Request};

const LIMIT: u64 = 256 << 10;
const PAD: usize = 6_000;
const SLOW: &str = "slow";
const FAILING: &str = "failing";
const PARTNER: &str = "partner";
/// A failing program's own space sends it this many letters, which take over two and a half times the limit.
const LETTERS: u64 = 110;
const QUESTIONS: u64 = 20;
/// Each event waits for a load that the last has chosen, and notes its change.
const HEAR: &str = "export default { onChange: { '$ID': (ctx, { after }) => {
    const heard = ctx.get(`heard/${ctx.program}`) ?? [];
    ctx.get(`${ctx.program}/${heard.length}`);
    ctx.set(`heard/${ctx.program}`, [...heard, after.number]);
} } };";
const FAIL: &str = "const fail = () => { throw new Error(); };
export default { onChange: { table: fail }, on: { take: fail, _reply: fail, ask(ctx, count) {
    for (let n = 0; n < count; n++)
        ctx.send('partner/p/answer', n, { delayMs: 3000 + 1000 * n, replyTo: '_reply', context: n });
} } };";
const FREE: &str = "export default { on: {
    answer: (ctx, number) => number,
    relay: (ctx, { number, bytes }) => ctx.send('failing/take', { number, pad: 'x'.repeat(bytes) }),
} };";

pub fn run_accounts(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let knobs = Knobs::sparing_writes(rng);
            let placement = Policy { split_bytes: 4 << 30, ..knobs.placement };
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
        let (counts, is_over) = Default::default();
        let owner = Owner { client: &client, counts, is_over };
        owner.install().await?;
        let faults = async {
            injector.play(world.knobs.length).await?;
            injector.heal().await?;
            let hash = Name::new(SLOW)?.space_hash();
            let most = injector.copies().iter().filter_map(|it| it.weigh(hash)).map(|(_, bytes)| bytes).max();
            ensure!(most <= Some(LIMIT * 4), "a space with a backlog stores {most:?} bytes");
            owner.is_over.set(true);
            client.call::<Value>(&Request::new(Method::DELETE, "/v1/faults")).await
        };
        tokio::try_join!(faults, owner.outrun(), owner.feed_failures())?;
        Ok(Passed::of(&world, owner.counts.take()))
    })
}

struct Owner<'a> {
    client: &'a Client,
    counts: RefCell<BTreeMap<String, u64>>,
    is_over: Cell<bool>,
}

fn numbers<'a>(values: impl IntoIterator<Item = &'a Value>) -> Vec<u64> {
    let mut numbers = Vec::from_iter(values.into_iter().filter_map(Value::as_u64));
    numbers.sort_unstable();
    numbers
}

impl Owner<'_> {
    fn count(&self, what: &str, times: u64) {
        *self.counts.borrow_mut().entry(what.into()).or_default() += times;
    }

    async fn install(&self) -> Result<()> {
        let can = ["read", "write:heard/", "send:partner/p/answer"];
        let programs = [
            (SLOW, "slow", json!({ "source": HEAR.replace("$ID", "table"), "can": can })),
            (SLOW, "sound", json!({ "source": HEAR.replace("$ID", "small"), "can": can })),
            (FAILING, "failing", json!({ "source": FAIL, "can": can })),
            (FAILING, "p", json!({ "source": FREE })),
            (PARTNER, "p", json!({ "source": FREE, "acceptFrom": ["*"] })),
        ];
        for (space, program, body) in programs {
            self.client.deploy(space, program, &body).await?;
        }
        let delay = json!({ "kind": "load", "space": SLOW, "prefix": "slow/", "mode": "delay", "ms": 800 });
        self.client.call::<Value>(&Request::new(Method::POST, "/v1/faults").json(&delay)).await?;
        self.post("failing", "ask", "ask", json!(QUESTIONS)).await
    }

    async fn post(&self, program: &str, stream: &str, key: &str, payload: Value) -> Result<()> {
        let reply = self
            .client
            .post_and_wait(&Request::event(FAILING, program, stream).json(&payload).key(key))
            .await?;
        ensure!(reply.status == EventState::Done, "{program}/{stream} has failed: {}", reply.error);
        Ok(())
    }

    /// It fails for a space that is full.
    async fn write(&self, space: &str, id: &str, number: u64, bytes: usize) -> Result<Seq> {
        let body = json!({ "set": { id: { "number": number, "pad": "x".repeat(bytes) } } });
        let key = format!("{id}-{number}");
        let first = Request::in_space(Method::POST, space, "commit").json(&body).key(&key);
        if let Ok(answer) = self.client.send(self.client.next_node(), &first).await
            && String::from_utf8_lossy(&answer.body).contains("has no room for more events")
        {
            ensure!((space, id) == (SLOW, "table"), "a write of {id} in {space} waits for an account");
            self.count("writes that waited for a full account", 1);
        }
        self.client.commit(space, &body, &key).await?.context("it expects nothing")
    }

    async fn drained(&self, space: &str) -> Result<()> {
        let is_idle =
            async || self.client.status(space).await.map(|it| it.pending_events + it.pending_effects == 0);
        until(&format!("the space {space} to finish its work"), is_idle).await
    }

    async fn failures(&self, space: &str) -> Result<Vec<Value>> {
        let (mut all, mut after) = (Vec::new(), String::new());
        loop {
            let page = Request::in_space(Method::GET, space, format!("failures?limit=1000{after}"));
            let page: Value = self.client.call(&page).await?;
            all.extend(page["failures"].as_array().into_iter().flatten().cloned());
            if page["next"].is_null() {
                return Ok(all);
            }
            after = format!("&after={}", page["next"].to_string().trim_matches('"'));
        }
    }

    async fn keep_writing(&self, program: &str, id: &str, bytes: usize, pause: u64) -> Result<()> {
        let mut written = 0;
        while !self.is_over.get() {
            self.write(SLOW, id, written, bytes).await?;
            written += 1;
            sleep(Duration::from_millis(pause)).await;
        }
        self.drained(SLOW).await?;
        let (heard, failures) =
            (self.client.get(SLOW, &format!("heard/{program}")).await?, self.failures(SLOW).await?);
        let failures = Vec::from_iter(failures.iter().filter(|it| it["program"] == program));
        let other = failures.iter().find(|it| it["error"]["code"] != "load_failed");
        ensure!(other.is_none(), "a sound program has failed: {other:?}");
        let failed = failures.iter().map(|it| &it["payload"]["after"]["number"]);
        let heard = heard.as_array().into_iter().flatten();
        ensure!(heard.clone().map(Value::as_u64).is_sorted(), "{program} heard of changes out of order");
        let told = numbers(heard.chain(failed));
        ensure!(told == Vec::from_iter(0..written), "of {written} changes, {program} was told of {told:?}");
        Ok(())
    }

    async fn outrun(&self) -> Result<()> {
        tokio::try_join!(
            self.keep_writing("slow", "table", PAD, 50),
            self.keep_writing("sound", "small", 0, 500)
        )
        .map(drop)
    }

    async fn feed_failures(&self) -> Result<()> {
        let mut changes = Vec::new();
        for number in 0..LETTERS {
            // Few enough to fit beside the letters, even if no count cuts the program off.
            if number % 10 == 0 {
                changes.push(self.write(FAILING, "table", changes.len() as u64, PAD).await?);
            }
            self.post("p", "relay", &format!("relay-{number}"), json!({ "number": number, "bytes": PAD }))
                .await?;
            sleep(Duration::from_millis(100)).await;
        }
        let has_all_replies = async || {
            let replies = self.failures(FAILING).await?.into_iter().filter(|it| it["stream"] == "_reply");
            Ok(replies.count() as u64 >= QUESTIONS)
        };
        until("the replies to a program that is cut off", has_all_replies).await?;
        self.drained(FAILING).await?;
        let failures = self.failures(FAILING).await?;
        let of = |stream: &'static str| {
            failures.iter().filter(move |it| it["stream"] == stream).map(|it| &it["payload"])
        };
        let letters = numbers(of("take").map(|it| &it["number"]));
        ensure!(letters == Vec::from_iter(0..LETTERS), "the letters that arrived are {letters:?}");
        let answers =
            numbers(of("_reply").filter(|it| it["result"] == it["context"]).map(|it| &it["result"]));
        ensure!(answers == Vec::from_iter(0..QUESTIONS), "the replies that arrived whole are {answers:?}");
        let told = numbers(of("table").map(|it| &it["after"]["number"]));
        for (number, seq) in (0..).zip(&changes) {
            let covers =
                |it: &Value| it["after"].as_u64() < Some(*seq) && Some(*seq) <= it["through"].as_u64();
            let times = told.iter().filter(|it| **it == number).count();
            ensure!(
                times == 1 || times == 0 && of("").any(covers),
                "the change at {seq} was told {times} times"
            );
            self.count("changes that a program missed", u64::from(times == 0));
        }
        for failure in &failures {
            let path = format!("failures/{}", failure["id"].as_str().context("a failure has no id")?);
            // A repeat gets 404.
            self.client.send_retrying(&Request::in_space(Method::DELETE, FAILING, path)).await?;
        }
        let next = Cell::new(changes.len() as u64);
        until("the program to be told of changes again", async || {
            self.write(FAILING, "table", next.replace(next.get() + 1), 0).await?;
            Ok(self.failures(FAILING).await?.iter().any(|it| it["stream"] == "table"))
        })
        .await
    }
}
