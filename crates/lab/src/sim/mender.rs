//! Eight clients write as fast as they are answered, under a trigger that mends their total and so fires itself. With no faults
//! and real nodes' settings, it must keep up, so that no write is refused.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use serde_json::json;

use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Method, Request};

const WRITERS: u64 = 8;
const ROUNDS: u64 = 400;
const SOURCE: &str = "export default {
    derive: { sum: (ctx) => ctx.list('cart/item/').reduce((sum, { value }) => sum + value, 0) },
    onChange: { 'cart/'(ctx) {
        if (ctx.get('cart/total') !== ctx.get('@p/sum')) ctx.set('cart/total', ctx.get('@p/sum'));
    } },
};";

pub fn run_mender(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs {
            preempt_percent: 0,
            steps_per_round: 64,
            ..Knobs::of_a_fleet(rng)
        });
        let (client, _machines) = launch(&world).await?;
        until("the cluster to settle", async || Ok(client.cluster().await?.is_settled())).await?;
        client.deploy("shop", "p", &json!({ "source": SOURCE })).await?;
        let write = async |writer| {
            for round in 1..=ROUNDS {
                let put =
                    Request::doc(Method::PUT, "shop", &format!("cart/item/{writer}")).json(&json!(round));
                client.send(client.next_node(), &put).await?.success()?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..WRITERS).map(write)).await?;
        until("the triggers to end", async || Ok(client.status("shop").await?.pending_events == 0)).await?;
        let (total, failures) = (client.get("shop", "cart/total").await?, client.failures("shop").await?);
        ensure!(total == WRITERS * ROUNDS && failures.is_empty(), "the total is {total}, after {failures:?}");
        Ok(Passed::of(&world, [("writes under a mender".into(), WRITERS * ROUNDS)].into()))
    })
}
