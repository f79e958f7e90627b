//! Timers and cancels, judged by the true time, while some clocks are wrong.
//! The checker of the ordinary runs knows only what clocks showed, and there any number of them may be wrong.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{Millis, Name};
use tokio::time::{sleep, sleep_until, timeout};

use super::lost_majority::found_with_data;
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, EventReply, Request};

const SPACE: &str = "alarm";
const PROGRAM: &str = "export default { on: {
    arm(ctx, [name, delayMs, key]) { ctx.send('p/_ring', name, { delayMs, key }); },
    cancel(ctx, key) { ctx.cancel(key); },
    _ring(ctx, name) { ctx.set('rang/' + name, true); },
} };";
const SUSPEND: Millis = 3_600_000;
const DELAY: Millis = 30_000;

/// Stores, those whose clocks miss the suspend, executors apart from them, and whether the space's third copy is dead.
const SUSPENDS: [(usize, usize, usize, bool); 9] = [
    (3, 1, 0, false),
    (5, 2, 0, false),
    (12, 5, 0, false),
    (5, 2, 1, false),
    (7, 2, 0, true),
    (9, 4, 0, false),
    (14, 4, 0, false),
    (3, 1, 0, true),
    (5, 2, 0, true),
];

/// The leader of the space comes first, and then its other copies.
async fn found(seed: u64, stores: usize, executors: usize) -> Result<(Arc<World>, Vec<Machine>, Client)> {
    let knobs =
        |rng: &mut _| Knobs { stores, stores_execute: executors == 0, executors, ..Knobs::of_a_fleet(rng) };
    let world = World::new(seed, knobs);
    let (mut machines, client) = found_with_data(&world).await?;
    client.deploy(SPACE, "p", &json!({ "source": PROGRAM })).await?;
    let pause = world.rng().random_range(12_000..13_000);
    sleep(Duration::from_millis(pause)).await;
    let hash = Name::new(SPACE)?.space_hash();
    let own_route = |machine: &Machine| {
        let copies = machine.hardware.copies.lock();
        let mut routes = copies.iter().flat_map(|it| &it.groups).filter_map(|it| it.route.clone());
        routes.find(|it| {
            it.shard != CONTROL_GROUP && it.range.contains(hash) && it.leader == Some(machine.info.id())
        })
    };
    let route = machines.iter().find_map(own_route).context("the space has no leader")?;
    machines.sort_by_key(|it| (route.leader != Some(it.info.id()), !route.replicas.contains(&it.info.id())));
    let client = connect(&machines[..1])?;
    Ok((world, machines, client))
}

async fn post(client: &Client, stream: &str, payload: Value) -> Result<EventReply> {
    let key = format!("{stream}-{}", payload.get(0).unwrap_or(&payload).as_str().unwrap_or_default());
    client.post_and_wait(&Request::event(SPACE, "p", stream).json(&payload).key(key)).await
}

async fn rang(client: &Client) -> Result<Vec<String>> {
    Ok(client.list(SPACE, "rang/").await?.iter().map(|doc| doc.id["rang/".len()..].to_owned()).collect())
}

async fn demand_that_only(client: &Client, timer: &str) -> Result<()> {
    let (fired, failures) = (rang(client).await?, client.failures(SPACE).await?);
    ensure!(fired == [timer] && failures.is_empty(), "{fired:?} have fired, and {failures:?} failed");
    Ok(())
}

/// Fails if the post is taken within that time.
async fn demand_refusal(client: &Client, span: Millis, stream: &str, payload: Value) -> Result<()> {
    let answer = timeout(Duration::from_millis(span), post(client, stream, payload)).await;
    ensure!(answer.is_err(), "a post without a time got {answer:?}");
    Ok(())
}

/// The clocks of the first few miss it. All are left paused.
async fn suspend(machines: &[Machine], wrong: usize) {
    machines.iter().for_each(|machine| machine.hardware.set_paused(true));
    sleep(Duration::from_millis(SUSPEND)).await;
    machines.iter().for_each(|machine| machine.conditions().slept += SUSPEND);
    machines[..wrong].iter().for_each(|machine| machine.conditions().clock_error_ms = -(SUSPEND as i64));
}

/// A space's copies miss a suspend and wake first, so no right clock can check a late cancel. Their leader is lost before
/// the other machines wake, and in every other seed stays away.
pub fn run_suspend_that_all_copies_missed(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let (world, mut machines, client) = found(seed, [7, 9, 14][seed as usize % 3], 0).await?;
        post(&client, "arm", json!(["old", SUSPEND / 2, "old"])).await?;
        sleep(Duration::from_secs(8)).await;
        suspend(&machines, 3).await;
        machines[..3].iter().for_each(|machine| machine.hardware.set_paused(false));
        let (client, lasting) = (connect(&machines[..3])?, world.rng().random_range(1_000..12_000));
        let trouble = async {
            sleep(Duration::from_millis(lasting)).await;
            machines[0].end_process().await;
            if seed.is_multiple_of(2) {
                machines[0].start();
            }
            machines[3..].iter().for_each(|machine| machine.hardware.set_paused(false));
        };
        tokio::join!(biased; post(&client, "cancel", json!("old")), trouble).0?;
        sleep(Duration::from_secs(30)).await;
        demand_that_only(&connect(&machines[1..])?, "old").await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// All machines are suspended, and the clocks of the leader and of as many copies as may be wrong miss it. The leader gets
/// a post as it wakes, and in every other seed crashes a moment later.
pub fn run_missed_suspend(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let (stores, wrong, executors, lacks_third) = SUSPENDS[seed as usize / 8 % SUSPENDS.len()];
        let (world, mut machines, client) = found(seed, stores, executors).await?;
        // With five wrong clocks only the firing of timers is promised.
        let case = if wrong > 4 { 0 } else { seed / 2 % 4 };
        // Until a space has set a timer with a key, its events have no referees.
        let old = if case == 3 { json!(["old", SUSPEND / 2]) } else { json!(["old", SUSPEND / 2, "old"]) };
        post(&client, "arm", old).await?;
        sleep(Duration::from_secs(8)).await;
        if lacks_third {
            machines[2].cut_power().await;
        }
        suspend(&machines, wrong).await;
        machines.iter().for_each(|machine| machine.hardware.set_paused(false));

        // No time has a majority until the third copy is back.
        let outage = if lacks_third && stores == 2 * wrong + 1 { DELAY / 2 } else { 0 };
        let woke_at = world.elapsed() + outage;
        let first = match case {
            0 => post(&client, "arm", json!(["new", DELAY])),
            1 | 3 => post(&client, "arm", json!(["new", DELAY, "new"])),
            _ => post(&client, "cancel", json!("old")),
        };
        let crash = async {
            let pause = world.rng().random_range(0..60);
            sleep(Duration::from_millis(pause)).await;
            if seed % 2 == 1 {
                // After a loss of power it would wait for the third copy.
                if lacks_third {
                    machines[0].end_process().await;
                } else {
                    machines[0].cut_power().await;
                }
                machines[0].start();
            }
            if outage > 0 {
                sleep_until(world.instant(woke_at)).await;
                machines[2].start();
            }
        };
        tokio::join!(biased; first, crash).0?;
        let posted_at = world.elapsed();
        sleep_until(world.instant(woke_at + DELAY - 3_000)).await;
        demand_that_only(&client, "old").await.context("before the new timer is due")?;
        if case % 2 == 1 {
            post(&client, "cancel", json!("new")).await?;
        }
        sleep_until(world.instant(posted_at + DELAY + 17_000)).await;
        let all = rang(&client).await?;
        ensure!(all.len() == 1 + usize::from(case == 0), "in the end, these have fired: {all:?}");
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// One of three machines is dead, and the leader's clock is 20 s ahead. It misses a suspend of 8 or 20 s, in which a timer
/// falls due. The cancel comes as it wakes, or once clocks agree again.
pub fn run_suspend_in_a_dispute(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let (world, mut machines, client) = found(seed, 3, 0).await?;
        let (lead, span) = (20_000, if seed.is_multiple_of(2) { 8_000 } else { 20_000 });
        post(&client, "arm", json!(["due", 8_000 + span, "due"])).await?;
        machines[2].end_process().await;
        machines[0].conditions().clock_error_ms = lead;
        demand_refusal(&client, 10_000, "cancel", json!("other")).await?;
        machines[0].hardware.set_paused(true);
        sleep(Duration::from_millis(span)).await;
        machines[0].conditions().slept += span;
        machines[0].conditions().clock_error_ms = lead - span as i64;
        machines[0].hardware.set_paused(false);
        if seed % 4 > 1 {
            sleep(Duration::from_secs(5)).await;
        }
        let repair = async {
            sleep(Duration::from_secs(5)).await;
            machines[2].start();
        };
        tokio::join!(biased; post(&client, "cancel", json!("due")), repair).0?;
        sleep(Duration::from_secs(30)).await;
        demand_that_only(&client, "due").await?;
        Ok(Passed::of(&world, BTreeMap::new()))
    })
}

/// Of five machines only two of the space's copies are left. Both restart, and later a third.
pub fn run_restart_among_few(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let (world, mut machines, client) = found(seed, 5, 0).await?;
        let set_at = world.elapsed();
        post(&client, "arm", json!(["kept", DELAY, "kept"])).await?;
        post(&client, "arm", json!(["cancelled", DELAY, "cancelled"])).await?;
        sleep(Duration::from_secs(3)).await;
        for machine in &mut machines[2..] {
            machine.cut_power().await;
        }
        for machine in &mut machines[..2] {
            machine.end_process().await;
        }
        machines[..2].iter_mut().for_each(Machine::start);
        // Both could have missed one suspend.
        demand_refusal(&client, 10_000, "cancel", json!("cancelled")).await?;
        machines[4].start();
        post(&client, "cancel", json!("cancelled")).await?;
        demand_only_the_kept_timer(&world, &client, set_at, 0).await
    })
}

/// Two of three clocks go back, and end so far `apart`. Timers are set as soon as that is possible, and the middle clock
/// is set right.
pub fn run_two_wrong_clocks(seed: u64, apart: i64) -> Result<Passed> {
    run_alone(async move {
        let (world, mut machines, client) = found(seed, 3, 0).await?;
        machines.rotate_left(seed as usize % 3);
        machines[0].conditions().clock_error_ms = -2 * DELAY as i64;
        machines[1].conditions().clock_error_ms = -2 * DELAY as i64 - apart;
        sleep(Duration::from_secs(1)).await;
        if apart > 0 {
            demand_refusal(&client, 3_000, "arm", json!(["kept", DELAY, "kept"])).await?;
            machines[0].conditions().clock_error_ms = 0;
            sleep(Duration::from_secs(1)).await;
        }
        let set_at = world.elapsed();
        let armed = post(&client, "arm", json!(["kept", DELAY, "kept"])).await?;
        post(&client, "arm", json!(["cancelled", DELAY, "cancelled"])).await?;
        sleep(Duration::from_secs(1)).await;
        machines[0].conditions().clock_error_ms = 0;
        sleep(Duration::from_secs(1)).await;
        post(&client, "cancel", json!("cancelled")).await?;
        // A stopwatch stands still through an election.
        let [first, last] = [&armed.id, &post(&client, "cancel", json!("none")).await?.id]
            .map(|id| id.rsplit('-').next().map(String::from));
        let election = if apart == 0 && first != last { 2_000 } else { 0 };
        demand_only_the_kept_timer(&world, &client, set_at, election).await
    })
}

async fn demand_only_the_kept_timer(
    world: &World,
    client: &Client,
    set_at: Millis,
    outage: Millis,
) -> Result<Passed> {
    until("the timer", async || Ok(!rang(client).await?.is_empty())).await?;
    let (took, all) = (world.elapsed() - set_at, rang(client).await?);
    ensure!(
        (DELAY..DELAY + 2_000 + outage).contains(&took) && all == ["kept"],
        "{all:?} fired after {took} ms"
    );
    sleep(Duration::from_secs(3)).await;
    demand_that_only(client, "kept").await?;
    Ok(Passed::of(world, BTreeMap::new()))
}
