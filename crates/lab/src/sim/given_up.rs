//! A shard loses all its copies while its spaces exchange effects with others, and the operator gives it up.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use tidewell_control::Policy;
use tidewell_gateway::Claims;
use tidewell_model::{Seq, Tenant};
use tokio::time::sleep;

use super::lost_majority::{await_three_copies, demand_fenced, found_with_data};
use super::machine::{Disk, EPOCH_MS, Machine, token_key};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, Method, Request, Socket};

const NAMES: usize = 120;
const AMPLE_TIME: Duration = Duration::from_secs(20);
const SOURCE: &str = r#"
import { program } from "tidewell";
const note = (ctx, id, what) => ctx.set(id, [...(ctx.get(id) ?? []), what]);
export default program({
  on: {
    ask(ctx, { to, tag }) { ctx.send(`${to}/p/take`, tag, { replyTo: "back", context: tag }); },
    take(ctx, tag) { note(ctx, "taken", tag); },
    back(ctx, { context, error }) { note(ctx, "replies", `${context}: ${error?.code ?? "ok"}`); },
  },
});"#;

/// The lost stores are named, and so fenced when they come back.
pub fn run_giving_up(seed: u64) -> Result<Passed> {
    run(seed, true)
}

/// They run with empty disks, so nothing fences the old ones that come back later.
pub fn run_giving_up_beside_emptied_stores(seed: u64) -> Result<Passed> {
    run(seed, false)
}

fn run(seed: u64, are_named: bool) -> Result<Passed> {
    run_alone(async move {
        let placement = Policy { split_bytes: 256 << 10, ..Policy::default() };
        let world = World::new(seed, |rng| Knobs { stores: 6, placement, ..Knobs::of_a_fleet(rng) });
        let (mut machines, client) = found_with_data(&world).await?;
        sleep(AMPLE_TIME).await;
        let (stores, doomed, safe) = choose_spaces(&client, seed).await?;
        let first = |name| Space { client: &client, name, tenant: 0 };
        let (former, neighbour, slow) = (first(&doomed[0]), first(&safe[0]), first(&safe[1]));
        exchange_before(&former, &neighbour, &slow).await?;

        machines.sort_by_key(|it| (!stores.contains(&it.info.name.to_string()), !it.info.role.stores()));
        let (lost, rest) = machines.split_at_mut(stores.len());
        let watcher = tokio::task::spawn_local(last_seq_seen(former.watch(&connect(&rest[..1])?).await?));
        sleep(AMPLE_TIME / 4).await;
        let mut disks = Vec::new();
        for store in &mut *lost {
            store.kill().await;
            disks.push(std::mem::take(&mut store.disk));
        }
        lost.iter_mut().filter(|_| !are_named).for_each(Machine::start);
        let named = if are_named { &stores[..] } else { &[] };
        let shards = recover(&client, named).await?;
        neighbour.ask(&former, "meanwhile").await?;
        give_up_under_faults(&world, rest, &shards, named).await?;

        let tenant = client.call::<Value>(&Request::get(format!("/v1/spaces/{}", former.name))).await?;
        let next = Space { tenant: tenant["tenant"].as_u64().context("no tenant")?, ..former };
        former.demand_shut_out().await?;
        exchange_after(&next, &neighbour, &slow).await?;
        for store in named {
            until("a lost store to retire", async || client.retire(store).await).await?;
        }
        await_three_copies(&client).await?;
        bring_back(&client, lost, disks, are_named).await?;
        next.await_notes("taken", &["new"]).await?;
        former.demand_shut_out().await?;
        lose_all_power(&mut machines).await;
        ensure!((1..next.tenant).contains(&watcher.await?), "the former tenant has watched the next");
        next.ask(&next, "own").await?;
        next.await_notes("replies", &["new: ok", "late: ok", "own: ok"]).await?;
        demand_splits_keep_tenants(&client, &doomed).await?;
        Ok(Passed::of(&world, Default::default()))
    })
}

/// Three stores that are not the whole control group, the names that have no other, and some that have two others.
async fn choose_spaces(client: &Client, seed: u64) -> Result<(Vec<String>, Vec<String>, Vec<String>)> {
    let names = Vec::from_iter((0..NAMES).map(|number| format!("shop-{seed}-{number}")));
    let (nodes, mut stores, mut doomed, mut safe) =
        (client.cluster().await?.nodes, Vec::new(), Vec::new(), Vec::new());
    for name in &names {
        stores = client.status(name).await?.replicas;
        if nodes.iter().any(|node| node.control && !stores.contains(&node.name)) {
            break;
        }
    }
    for name in names {
        match client.status(&name).await?.replicas.iter().filter(|it| !stores.contains(it)).count() {
            0 => doomed.push(name),
            1 => {}
            _ => safe.push(name),
        }
    }
    ensure!(safe.len() >= 2, "no shard would keep its majority");
    Ok((stores, doomed, safe))
}

async fn exchange_before(former: &Space<'_>, neighbour: &Space<'_>, slow: &Space<'_>) -> Result<()> {
    for space in [former, neighbour, slow] {
        space.deploy().await?;
    }
    let outage =
        json!({ "kind": "load", "space": slow.name, "prefix": "taken", "mode": "flaky", "ms": 600_000 });
    slow.call(Request::new(Method::POST, "/v1/faults").json(&outage)).await?;
    former.ask(slow, "old").await?;
    for (from, to) in [(former, neighbour), (neighbour, former)] {
        from.ask(to, "old").await?;
        from.await_notes("replies", &["old: ok"]).await?;
    }
    sleep(AMPLE_TIME).await;
    Ok(())
}

async fn exchange_after(next: &Space<'_>, neighbour: &Space<'_>, slow: &Space<'_>) -> Result<()> {
    let client = next.client;
    neighbour.await_notes("replies", &["old: ok", "meanwhile: undeliverable"]).await?;
    next.deploy().await?;
    for (from, to, tag) in [(next, slow, "late"), (next, neighbour, "new"), (neighbour, next, "new")] {
        from.ask(to, tag).await?;
    }
    next.await_notes("replies", &["new: ok"]).await?;
    // Its first reply is for the former tenant.
    ensure!(client.status(slow.name).await?.pending_events == 2, "the outage has held nothing up");
    slow.call(Request::new(Method::DELETE, "/v1/faults")).await?;
    next.await_notes("replies", &["new: ok", "late: ok"]).await?;
    slow.await_notes("taken", &["old", "late"]).await?;
    neighbour.await_notes("taken", &["old", "new"]).await?;
    neighbour.await_notes("replies", &["old: ok", "meanwhile: undeliverable", "new: ok"]).await?;
    for space in [next, neighbour, slow] {
        until("an empty outbox", async || Ok(client.status(space.name).await?.pending_effects == 0)).await?;
    }
    ensure!(
        client.status(neighbour.name).await?.rollback_noticed_at.is_none(),
        "a sound space reports a loss"
    );
    ensure!(
        client.failures(neighbour.name).await?.len() == 2,
        "the sender does not hear of all that is lost"
    );
    ensure!(client.failures(next.name).await?.is_empty(), "the next tenant hears of the former's work");
    Ok(())
}

/// Returns the shards that have no copy.
async fn recover(client: &Client, lost: &[String]) -> Result<Vec<String>> {
    let request = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": lost, "acceptDataLoss": true }));
    let mut groups = Vec::<Value>::new();
    until("the survivors to take over", async || {
        sleep(AMPLE_TIME / 4).await;
        groups = serde_json::from_value(client.call::<Value>(&request).await?["groups"].take())?;
        Ok(groups.iter().all(|group| group["survivors"] == json!([])))
    })
    .await?;
    let id = |group: &Value| Some(group["group"].as_str()?.strip_prefix("shard ")?.to_owned());
    groups.iter().map(id).collect::<Option<_>>().context("the control group has no copy")
}

/// Two nodes are asked at about the same time, and a store crashes meanwhile.
async fn give_up_under_faults(
    world: &World,
    running: &mut [Machine],
    shards: &[String],
    lost: &[String],
) -> Result<()> {
    let body = json!({ "shards": shards, "lost": lost, "acceptDataLoss": true });
    let request = Request::new(Method::POST, "/v1/cluster/give-up").json(&body);
    let pause = |range| sleep(Duration::from_millis(world.rng().random_range(range)));
    let command = async |client: Client| {
        pause(0..40).await;
        let has_begun =
            async || Ok(client.call::<Value>(&request).await.is_ok_and(|it| it["groups"] == json!([])));
        until("the shards to begin again", has_begun).await
    };
    let (one, other) = (command(connect(&running[..1])?), command(connect(&running[1..2])?));
    let crash = async {
        pause(1_950..2_200).await;
        let store = world.rng().random_range(0..3);
        running[store].restart().await;
        Ok(())
    };
    sleep(3 * AMPLE_TIME).await;
    tokio::try_join!(one, other, crash).map(drop)
}

async fn bring_back(client: &Client, lost: &mut [Machine], disks: Vec<Disk>, are_named: bool) -> Result<()> {
    for (store, disk) in lost.iter_mut().zip(disks) {
        store.kill().await;
        store.disk = disk;
        store.start();
        if !are_named {
            sleep(AMPLE_TIME).await;
            await_three_copies(client).await?;
        }
    }
    if are_named {
        sleep(AMPLE_TIME).await;
        demand_fenced(lost, "with copies of a shard that was given up")?;
    }
    Ok(())
}

async fn lose_all_power(machines: &mut [Machine]) {
    for machine in &mut *machines {
        machine.cut_power().await;
    }
    machines.iter_mut().filter(|it| !it.conditions().retired).for_each(Machine::start);
}

async fn last_seq_seen(mut socket: Socket) -> Seq {
    let mut seq = 0;
    while let Ok(update) = socket.receive().await {
        seq = seq.max(update.seq);
    }
    seq
}

/// Half of the names are filled, and the others stay unwritten.
async fn demand_splits_keep_tenants(client: &Client, names: &[String]) -> Result<()> {
    let shards = client.cluster().await?.shards;
    let tenant_of = async |name: &str| {
        let status: Value = client.call(&Request::get(format!("/v1/spaces/{name}"))).await?;
        status["tenant"]
            .as_u64()
            .filter(|&it| it > 0)
            .with_context(|| format!("{name} has its first tenant again"))
    };
    let mut names = names.to_vec();
    for name in (0..4 * NAMES).map(|number| format!("bulky-{number}")) {
        names.extend(tenant_of(&name).await.is_ok().then_some(name));
    }
    for name in names.iter().step_by(2) {
        let space = Space { client, name, tenant: tenant_of(name).await? };
        space.call(Request::doc(Method::PUT, name, "bulk").json(&json!("x".repeat(64 << 10)))).await?;
    }
    until("a split", async || Ok(client.cluster().await?.shards > shards)).await?;
    for name in &names {
        Space { client, name, tenant: 0 }.demand_shut_out().await?;
    }
    Ok(())
}

struct Space<'a> {
    client: &'a Client,
    name: &'a String,
    tenant: Tenant,
}

impl Space<'_> {
    async fn call(&self, request: Request) -> Result<()> {
        self.client.call::<Value>(&request.header("tidewell-tenant", self.tenant.to_string())).await.map(drop)
    }

    async fn deploy(&self) -> Result<()> {
        let body = json!({ "source": SOURCE, "acceptFrom": ["*"] });
        self.call(Request::in_space(Method::PUT, self.name, "programs/p").json(&body)).await
    }

    async fn ask(&self, to: &Space<'_>, tag: &str) -> Result<()> {
        let event = Request::event(self.name, "p", "ask").key(format!("{}-{tag}", to.name));
        self.call(event.json(&json!({ "to": format!("{}@{}", to.name, to.tenant), "tag": tag }))).await
    }

    async fn await_notes(&self, id: &str, wanted: &[&str]) -> Result<()> {
        let mut notes = Value::Null;
        let waited = until("an effect", async || {
            notes = self.client.get(self.name, id).await?;
            Ok(notes == json!(wanted))
        });
        waited.await.with_context(|| format!("{} has {id} {notes}, and not {wanted:?}", self.name))
    }

    fn token(&self) -> Result<String> {
        let claims = Claims::user(
            self.name.parse()?,
            "ada",
            "read,write".parse().expect("they are rights"),
            EPOCH_MS / 1_000 + 86_400,
        )
        .expect("they are well formed");
        Ok(token_key().sign(&claims.for_tenant(self.tenant)))
    }

    async fn watch(&self, client: &Client) -> Result<Socket> {
        let mut socket = client.with_token(&self.token()?)?.connect(0).await?;
        socket.send(json!({ "id": 1, "watch": { "space": self.name, "ids": ["taken"] } })).await?;
        Ok(socket)
    }

    async fn demand_shut_out(&self) -> Result<()> {
        let token = self.token()?;
        let write = || Request::doc(Method::PUT, self.name, "late").json(&json!(1));
        for (request, status) in
            [(write().header("authorization", format!("Bearer {token}")), 401), (write(), 409)]
        {
            let answer = self.client.send_retrying(&request).await?;
            ensure!(answer.status == status, "the former tenant's {request} got {answer}");
        }
        Ok(())
    }
}
