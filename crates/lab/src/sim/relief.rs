//! Stores that lack the capacity for their part: on a link, on all cores, or in an engine.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Map, json};
use tidewell_model::NodeId;
use tokio::time::{Instant, sleep};

use super::calm::PLAIN;
use super::fleet::Fleet;
use super::lost_majority::{await_three_copies, found_with_data, write_everywhere};
use super::machine::{Disk, Machine};
use super::served::Clients;
use super::trial::{Passed, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::client::{Method, Request};

const SECOND: Duration = Duration::from_secs(1);
const CALM: Duration = Duration::from_secs(10);
const FAULT_SECONDS: u32 = 45;
/// Posts a second for each machine.
const RATE: u32 = 50;

/// The groups that it leads, with their terms.
fn led_by(store: &Machine) -> Vec<(u64, u64)> {
    let readings = store.hardware.readings.lock();
    readings.iter().flat_map(|it| &it.activity.led).map(|it| (it.route.shard, it.route.term)).collect()
}

/// Holds the ways of its link, outwards and inwards, to these percentages of what they carry now.
async fn choke(world: &World, node: NodeId, percents: [Option<u64>; 2]) {
    let wires = || world.network().hosts.as_ref().expect("a fleet has hosts").core(node).wires;
    let before = wires();
    sleep(SECOND).await;
    let limits = [0, 1].map(|way| Some((wires()[way].carried - before[way].carried) * percents[way]? / 100));
    world.network().hosts.iter_mut().for_each(|hosts| hosts.limit_link(node, limits));
}

/// The link of a store that no client talks to carries too little, one way or both. After five seconds it must lead
/// nothing, and no call may wait longer than that. Once its link is sound, it must get its share back.
pub fn run_choked_link(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores_execute: true, ..Knobs::of_a_fleet(rng) });
        let machines = [3, 6, 4, 5][seed as usize % 4];
        let percents = [[Some(60); 2], [Some(30), None], [Some(10); 2], [None, Some(30)], [Some(10), None]]
            [seed as usize % 5];
        let mut fleet = Fleet::new(world.clone(), machines, PLAIN)?;
        fleet.start(0).await?;
        let clients = Clients::new(&world, fleet.hosts.iter().flatten(), RATE * machines as u32).await?;
        let choked = seed as usize / 4 % machines;
        clients.avoided.set(Some(choked));
        let store = &fleet.hosts[choked][0];
        let share = led_by(store).len();
        let operator = async {
            sleep(CALM).await;
            choke(&world, store.info.id(), percents).await;
            let (began, mut led_for) = (world.elapsed(), 0);
            for second in 1..=FAULT_SECONDS {
                sleep(SECOND).await;
                // It hears of its successors late.
                let all = Vec::from_iter(fleet.hosts.iter().flatten().flat_map(led_by));
                let is_current = |own: &(u64, u64)| all.iter().all(|it| it.0 != own.0 || it.1 <= own.1);
                led_for = if led_by(store).iter().any(is_current) { second } else { led_for };
            }
            world.network().free_link(store.info.id(), world.elapsed());
            sleep(CALM).await;
            let mut counts = clients.counts_since(began);
            counts.insert("seconds led".into(), led_for.into());
            ensure!(led_for < 5 && counts["failed"] == 0 && counts["longest wait"] <= 5_000, "{counts:?}");
            Ok(counts)
        };
        let counts = tokio::select! {
            biased;
            counts = operator => counts?,
            () = clients.keep_posting() => unreachable!("their rate stays"),
        };
        sleep(8 * CALM).await;
        let led = led_by(store).len();
        ensure!(led + 2 >= share, "it leads {led} groups, and had {share}");
        Ok(Passed::of(&world, counts))
    })
}

/// Every store is short of CPU time, so no leadership may move. That includes one which has rebooted, and has copies
/// that cannot recover yet.
pub fn run_overload_everywhere(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs { stores_execute: true, ..Knobs::of_a_fleet(rng) });
        let mut fleet = Fleet::new(world.clone(), 5, PLAIN)?;
        fleet.start(0).await?;
        let clients = Clients::new(&world, fleet.hosts[..3].iter().flatten(), RATE).await?;
        let operator = async {
            sleep(CALM).await;
            fleet.hosts.iter().flatten().for_each(|it| it.conditions().is_starved = true);
            sleep(CALM).await;
            for store in &mut fleet.hosts[3..] {
                store[0].cut_power().await;
            }
            fleet.hosts[3][0].start();
            sleep(CALM / 2).await;
            let leaderships = || Vec::from_iter(fleet.hosts[..4].iter().flatten().map(led_by));
            let before = leaderships();
            sleep(FAULT_SECONDS * SECOND).await;
            let has_rejoined = fleet.hosts[3][0].hardware.readings.lock().as_ref().map(|it| it.has_rejoined);
            ensure!(has_rejoined == Some(false), "all copies of the rebooted store have recovered");
            ensure!(leaderships() == before, "the stores led {before:?}, and now {:?}", leaderships());
            Ok(Passed::of(&world, BTreeMap::new()))
        };
        tokio::select! {
            biased;
            result = operator => result,
            () = clients.keep_posting() => unreachable!("their rate stays"),
        }
    })
}

/// A store's engine takes nothing for a while. An import must slow down for its copies, and events must not.
pub fn run_import_beside_a_full_engine(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let knobs =
            |rng: &mut _| Knobs { stores_execute: true, pending_bytes: 64 << 10, ..Knobs::of_a_fleet(rng) };
        let world = World::new(seed, knobs);
        let mut fleet = Fleet::new(world.clone(), 3, PLAIN)?;
        fleet.start(0).await?;
        let clients = Clients::new(&world, fleet.hosts[..2].iter().flatten(), RATE).await?;
        let import_for = async |span: Duration| {
            let (until, mut commits) = (Instant::now() + span, 0);
            while Instant::now() < until {
                let key = world.elapsed().to_string();
                let docs = Map::from_iter((0..1_000).map(|row| (row.to_string(), json!(key))));
                clients.client.commit("import", &json!({ "set": docs }), &key).await?;
                commits += 1;
            }
            anyhow::Ok(commits / span.as_secs())
        };
        let operator = async {
            fleet.hosts[2][0].conditions().engine_is_clogged = true;
            // It hands its own shards over meanwhile.
            sleep(CALM).await;
            import_for(CALM / 2).await?;
            let since = world.elapsed();
            let slowed = import_for(CALM).await?;
            let counts = clients.counts_since(since);
            ensure!(counts["failed"] == 0 && counts["longest wait"] <= 250, "clients saw {counts:?}");
            fleet.hosts[2][0].conditions().engine_is_clogged = false;
            sleep(CALM / 2).await;
            let usual = import_for(2 * SECOND).await?;
            ensure!(slowed == 1 && usual >= 10, "{slowed} commits a second, and then {usual}");
            Ok(Passed::of(&world, counts))
        };
        tokio::select! {
            biased;
            result = operator => result,
            () = clients.keep_posting() => unreachable!("their rate stays"),
        }
    })
}

/// An emptied store twice waits for a long compaction in the middle of a snapshot, while writes go on. It must keep what it
/// has fetched.
pub fn run_install_between_compactions(seed: u64) -> Result<Passed> {
    const DOCUMENTS: usize = 400;
    const BYTES: usize = 4 << 10;
    run_alone(async move {
        let knobs = |rng: &mut _| Knobs { flush_bytes: BYTES, chunk_bytes: BYTES, ..Knobs::of_a_fleet(rng) };
        let world = World::new(seed, knobs);
        let (mut machines, client) = found_with_data(&world).await?;
        for number in 0..DOCUMENTS {
            let text = Alphanumeric.sample_string(&mut *world.rng(), BYTES);
            let put = Request::doc(Method::PUT, "bulky", &number.to_string());
            client.send_retrying(&put.json(&json!(text))).await?.success()?;
        }
        let store = &mut machines[seed as usize % 3];
        store.kill().await;
        store.disk = Disk::default();
        store.start();
        let (engine, mut fetched) = (&store.disk.engine, 0);
        let mut await_quarters = async |quarters: usize| {
            let began = Instant::now();
            while 4 * fetched < quarters * DOCUMENTS * BYTES {
                ensure!(began.elapsed() < 6 * CALM, "the snapshot stands still after {fetched} bytes");
                sleep(Duration::from_millis(1)).await;
                let before = std::mem::replace(&mut fetched, engine.bytes_being_imported());
                ensure!(fetched >= before, "it has dropped {before} bytes");
            }
            Ok(())
        };
        for quarters in 1..=2 {
            await_quarters(quarters).await?;
            store.conditions().engine_is_clogged = true;
            for second in 0..FAULT_SECONDS {
                engine.work();
                write_everywhere(&client, &second.to_string()).await?;
                sleep(SECOND).await;
            }
            ensure!(engine.is_importing(), "the snapshot has not outlasted the compaction");
            store.conditions().engine_is_clogged = false;
        }
        await_quarters(3).await?;
        await_three_copies(&client).await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}
