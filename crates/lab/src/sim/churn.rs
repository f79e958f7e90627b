//! A container platform: executors keep being replaced under new names, and stores come back at other addresses, also at
//! each other's. Only the seeds keep theirs. The map remembers all that have gone, so it grows into that of a large cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::json;
use tidewell_model::Text;
use tidewell_model::cluster::Role;
use tokio::time::sleep;

use super::lost_majority::{await_three_copies, spaces};
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::addresses::Addresses;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Request};

const SEEDS: usize = 3;
/// More than a small cluster has nodes.
const REPLACEMENTS: usize = 80;
const FAULT_EVERY: usize = 20;
const COUNTER: &str = "export default { on: { add(ctx) {
    const count = (ctx.get('count') ?? 0) + 1;
    ctx.set('count', count);
    return count;
} } };";

struct Platform {
    world: Arc<World>,
    /// The seeds come first.
    stores: Vec<Machine>,
    client: Client,
    /// Given back by nodes that have ended.
    free_addresses: Vec<Text>,
    numbers_used: usize,
    posts: u64,
}

pub fn run_churn(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let knobs = |rng: &mut _| Knobs { stores: SEEDS, stores_execute: false, ..Knobs::of_a_fleet(rng) };
        // From twenty machines on, the control group has members that are no seeds.
        let stores = if seed % 4 == 3 { 20 } else { 7 };
        let mut platform = Platform::found(World::new(seed, knobs), stores).await?;
        for round in 1..=REPLACEMENTS {
            platform.play(round).await.with_context(|| format!("with executor {round}"))?;
        }
        let counts = BTreeMap::from([("rounds of events through churn".into(), platform.posts)]);
        Ok(Passed::of(&platform.world, counts))
    })
}

impl Platform {
    async fn found(world: Arc<World>, stores: usize) -> Result<Self> {
        world.network().addresses = Some(Addresses::default());
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut stores =
            Vec::from_iter((1..=stores).map(|number| Machine::new(&world, Role::Store, number, number)));
        for store in &mut stores {
            store.info.address = format!("first-of-{}", store.info.name).into();
            store.start();
        }
        let client = connect(&stores[..SEEDS])?;
        client.found().await;
        await_three_copies(&client).await?;
        Ok(Self { world, numbers_used: stores.len(), stores, client, free_addresses: Vec::new(), posts: 0 })
    }

    /// The life of one executor, which is the only one.
    async fn play(&mut self, round: usize) -> Result<()> {
        let mut executor = self.start_new(Role::Executor);
        if round == 1 {
            for space in spaces() {
                self.client.deploy(&space, "counter", &json!({ "source": COUNTER })).await?;
            }
        }
        self.demand_events().await?;
        if round.is_multiple_of(FAULT_EVERY) {
            self.move_a_store().await.context("after a store has moved")?;
            self.replace_a_store().await.context("after a store was replaced")?;
            self.lose_power(&mut executor).await.context("after a loss of power")?;
        }
        let is_orderly = self.world.rng().random();
        if is_orderly {
            executor.stop().await
        } else {
            executor.kill().await
        }
        self.free_addresses.push(executor.info.address.clone());
        Ok(())
    }

    fn draw_number(&mut self) -> usize {
        self.numbers_used += 1;
        self.numbers_used
    }

    /// As often as not, one that another node has had.
    fn draw_address(&mut self) -> Text {
        self.free_addresses.shuffle(&mut *self.world.rng());
        let used = self.free_addresses.pop_if(|_| self.world.rng().random());
        used.unwrap_or_else(|| format!("address-{}", self.draw_number()).into())
    }

    fn start_new(&mut self, role: Role) -> Machine {
        let number = self.draw_number();
        let mut machine = Machine::new(&self.world, role, number, number);
        machine.info.address = self.draw_address();
        machine.start();
        machine
    }

    /// Any but a seed.
    async fn end_a_store(&mut self) -> Machine {
        let place = self.world.rng().random_range(SEEDS..self.stores.len());
        let mut store = self.stores.remove(place);
        store.cut_power().await;
        let absence = self.world.rng().random_range(0..20_000);
        sleep(Duration::from_millis(absence)).await;
        store
    }

    async fn move_a_store(&mut self) -> Result<()> {
        let mut store = self.end_a_store().await;
        let former = std::mem::replace(&mut store.info.address, self.draw_address());
        self.free_addresses.push(former);
        store.start();
        self.stores.push(store);
        self.demand_health().await
    }

    async fn replace_a_store(&mut self) -> Result<()> {
        let lost = self.end_a_store().await.info;
        self.free_addresses.push(lost.address);
        let store = self.start_new(Role::Store);
        self.stores.push(store);
        until("the lost store's removal", async || self.client.retire(&lost.name).await).await?;
        self.demand_health().await
    }

    /// Some stores get each other's addresses.
    async fn lose_power(&mut self, executor: &mut Machine) -> Result<()> {
        for machine in self.stores.iter_mut().chain([&mut *executor]) {
            machine.cut_power().await;
        }
        let others = &mut self.stores[SEEDS..];
        others.shuffle(&mut *self.world.rng());
        for mover in 1..self.world.rng().random_range(2..=others.len()) {
            let [first, next] = others.get_disjoint_mut([0, mover])?;
            std::mem::swap(&mut first.info.address, &mut next.info.address);
        }
        self.stores.iter_mut().chain([executor]).for_each(Machine::start);
        self.demand_health().await
    }

    async fn demand_health(&mut self) -> Result<()> {
        self.demand_events().await?;
        let is_ready = |store: &Machine| {
            store.hardware.readings.lock().as_ref().is_some_and(|it| it.readiness().is_ok())
        };
        until("all stores to be up and ready, with three copies of everything", async || {
            let view = self.client.cluster().await?;
            let are_up = view.running(Role::Store).count() == self.stores.len();
            Ok(are_up && view.is_settled() && self.stores.iter().all(is_ready))
        })
        .await
    }

    /// Each space runs one more, and has run each earlier one once.
    async fn demand_events(&mut self) -> Result<()> {
        self.posts += 1;
        let add = async |space: String| {
            let post =
                Request::event(&space, "counter", "add").json(&json!(null)).key(self.posts.to_string());
            let count = self.client.post_and_wait(&post).await?.result;
            ensure!(count == self.posts, "{space} has counted {count} of {} events", self.posts);
            Ok(())
        };
        try_join_all(spaces().map(add)).await.map(drop)
    }
}
