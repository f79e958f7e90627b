//! Letters, contexts, results, errors and bounces of any size pass between two spaces, under faults. Each letter must get its
//! one whole reply. The audit meanwhile holds every attempt against its size.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::time::sleep;

use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::Request;

const LETTERS: usize = 60;
const SIZES: [usize; 4] = [0, 700, 5_000, 200_000];
const STREAMS: [&str; 4] = ["answer", "reject", "fail", "absent"];
const SOURCE: &str = "const text = (size) => 'x'.repeat(size);
export default { on: {
    send(ctx, { id, stream, sizes: [letter, context, answer] }) {
        ctx.send(`target/p/${stream}`, [answer, text(letter)], { replyTo: '_reply', context: [id, text(context)] });
    },
    answer: (ctx, [size]) => text(size),
    reject: (ctx, [size]) => ctx.reject('no', text(size)),
    fail(ctx, [size]) { throw new Error(text(size)); },
    _reply(ctx, { context: [id, context], result, error }) {
        ctx.set(`replies/${ctx.event.seq}`, [id, context.length, (result ?? error.data ?? '').length]);
    },
} };";

pub fn run_bulky(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::sparing_writes(rng);
            knobs.placement.split_bytes = 4 << 30;
            Knobs { length: 5_000, ..knobs }
        });
        let (client, mut injector) = launch(&world).await?;
        for space in ["source", "target"] {
            client.deploy(space, "p", &json!({ "source": SOURCE, "acceptFrom": ["*"] })).await?;
        }
        let send = async |id: usize| {
            let (stream, pause) = (STREAMS[id % STREAMS.len()], world.rng().random_range(0..5));
            let sizes = [(); 3].map(|()| *SIZES.choose(&mut *world.rng()).expect("there are sizes"));
            sleep(Duration::from_secs(pause)).await;
            let post = Request::event("source", "p", "send").key(id.to_string());
            client.post(&post.json(&json!({ "id": id, "stream": stream, "sizes": sizes }))).await?;
            anyhow::Ok([id, sizes[1], if matches!(stream, "answer" | "reject") { sizes[2] } else { 0 }])
        };
        let ((), due) =
            tokio::try_join!(injector.play(world.knobs.length), try_join_all((0..LETTERS).map(send)))?;
        let replies = async || client.list_as::<[usize; 3]>("source", "replies/").await;
        until("all replies", async || Ok(replies().await?.len() >= LETTERS)).await?;
        let mut got = Vec::from_iter(replies().await?.into_iter().map(|doc| doc.value));
        got.sort_unstable();
        ensure!(got == due, "the replies were {got:?}, not {due:?}");
        Ok(Passed::of(&world, BTreeMap::from([("bulky replies".into(), LETTERS as u64)])))
    })
}
