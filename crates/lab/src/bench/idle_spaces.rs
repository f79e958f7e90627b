//! Small spaces that nobody uses. Each has a program and a document, a tenth a far timer, and a tenth a trigger.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::progress::Progress;
use crate::client::{Carrier, Client, Method, Request};

const PROGRAM: &str = "notes";
const HANDLERS: &str = "on: { keep(ctx, { number, delayMs }) {
    ctx.set('note', number);
    if (delayMs) ctx.send('notes/keep', { number: -1 }, { delayMs });
}, read: (ctx) => [ctx.get('note'), ctx.get('heard') ?? null] }";
const TRIGGER: &str = "onChange: { note: (ctx, { after }) => ctx.set('heard', after) }";
const FAR_MS: u64 = 30 * 24 * 3_600_000;
/// This space's document says how many there are, so that a later run goes on from there.
const TALLY: (&str, &str) = ("idle", "made");
const BETWEEN_TALLIES: u32 = 20_000;
const AT_ONCE: usize = 512;
const SAMPLE: u32 = 1_000;

pub struct IdleSpaces {
    client: Client,
    count: u32,
}

fn name(number: u32) -> String {
    format!("idle-{number}")
}

fn has_timer(number: u32) -> bool {
    number.is_multiple_of(10)
}

fn has_trigger(number: u32) -> bool {
    number % 10 == 1
}

impl IdleSpaces {
    pub async fn make(client: &Client, count: u32) -> Result<Self> {
        let spaces = Self { client: client.apart().over(Carrier::Shared), count };
        if count == 0 {
            return Ok(spaces);
        }
        let mut made = client.get(TALLY.0, TALLY.1).await?.as_u64().unwrap_or(0) as u32;
        let progress = Progress::new("making idle spaces", count.saturating_sub(made).into());
        while made < count {
            let numbers = made..count.min(made.saturating_add(BETWEEN_TALLIES));
            made = numbers.end;
            let make = async |number| spaces.make_one(number).await.map(|()| progress.advance(1));
            stream::iter(numbers).map(Ok).try_for_each_concurrent(AT_ONCE, make).await?;
            client.commit(TALLY.0, &json!({ "set": { TALLY.1: made } }), &made.to_string()).await?;
        }
        progress.finish();
        Ok(spaces)
    }

    async fn make_one(&self, number: u32) -> Result<()> {
        let trigger = if has_trigger(number) { TRIGGER } else { "" };
        let program = json!({ "source": format!("export default {{ {HANDLERS}, {trigger} }};") });
        self.client.deploy(&name(number), PROGRAM, &program).await?;
        let payload = json!({ "number": number, "delayMs": has_timer(number).then_some(FAR_MS) });
        let keep = Request::event(&name(number), PROGRAM, "keep").json(&payload).key("keep");
        self.client.post_and_wait(&keep).await.map(drop)
    }

    pub async fn check(&self) -> Result<()> {
        let (count, size) = (self.count as usize, SAMPLE.min(self.count) as usize);
        let sample = stream::iter(rand::seq::index::sample(&mut rand::rng(), count, size));
        sample.map(Ok).try_for_each_concurrent(AT_ONCE / 8, |number| self.check_one(number as u32)).await
    }

    async fn check_one(&self, number: u32) -> Result<()> {
        let space = name(number);
        let read = Request::event(&space, PROGRAM, "read").key(format!("{:x}", rand::random::<u64>()));
        let documents = self.client.post_and_wait(&read).await?.result;
        let page: Value = self.client.call(&Request::in_space(Method::GET, &space, "timers")).await?;
        let found = json!([documents, page["timers"].as_array().map(Vec::len)]);
        let expected = json!([[number, has_trigger(number).then_some(number)], u8::from(has_timer(number))]);
        ensure!(found == expected, "{space} has the documents and timers {found}, not {expected}");
        Ok(())
    }
}
