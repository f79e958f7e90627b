//! Clients that post, commit, read, query, deploy and upgrade in the same few cells.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::Text;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::clients::{Clients, Effort};
use super::dice::{Dice, ROOMS};
use super::until;
use crate::check::history::{Commit, CommitAnswer, SeenDoc, Selection};
use crate::check::query::Question;
use crate::check::script::{
    COLD_CELLS, Cell, Following, PROGRAMS_PER_ROOM, SECRET_URL, cold_cell, program_name, secret_path,
};
use crate::client::{Method, Request};

/// While the cluster is down, further requests are not made.
const MAX_IN_FLIGHT: usize = 500;
/// Requests come to one space in bursts. Spread evenly, they would seldom share a wave or conflict.
const MEAN_BURST: u32 = 8;
/// How often one space goes to rest and another wakes.
const SHIFT: Duration = Duration::from_secs(15);
const SWEEP_GAP: Duration = Duration::from_millis(500);
const WAIT: Duration = Duration::from_secs(1);

pub struct Workload {
    stop: watch::Sender<bool>,
    task: JoinHandle<()>,
}

impl Workload {
    /// Fills the spaces, then makes `rate` requests a second until it is stopped.
    pub async fn start(clients: &Arc<Clients>, seed: u64, rate: u32) -> Result<Self> {
        try_join_all(clients.spaces.iter().map(|space| furnish(clients, space, seed))).await?;
        let (stop, stopped) = watch::channel(false);
        Ok(Self { stop, task: tokio::spawn(drive(clients.clone(), seed, rate, stopped)) })
    }

    /// Returns once every request has been recorded.
    pub async fn stop(self) -> Result<()> {
        self.stop.send_replace(true);
        Ok(self.task.await?)
    }
}

async fn furnish(clients: &Clients, space: &str, seed: u64) -> Result<()> {
    let is_new = clients.client.read(space, &["a/count"]).await?.seq == 0;
    ensure!(is_new, "the space {space} is in use: give another seed");
    until("the secret to be set", async || Ok(clients.replace_secret(space).await)).await?;
    if let Some(outside) = &clients.outside {
        let request = Request::in_space(Method::PUT, space, format_args!("secrets/{SECRET_URL}"));
        let url = format!("{outside}{}", secret_path(space));
        clients.client.send_retrying(&request.json(&url.into())).await?.success()?;
    }
    let mut dice = Dice::new(clients, seed, 0);
    for room in ROOMS {
        let cells = (0..COLD_CELLS).map(|number| (cold_cell(room, Some(number)), new_value(&mut dice)));
        let writes: BTreeMap<_, _> = cells.collect();
        until("the first cells to be written", async || {
            let commit = Commit {
                tag: clients.new_tag(),
                expect: BTreeMap::new(),
                writes: writes.clone(),
                skips_triggers: false,
            };
            Ok(matches!(clients.commit(space, commit, Effort::Retrying).await, CommitAnswer::Committed(_)))
        })
        .await?;
        for program in (0..PROGRAMS_PER_ROOM).map(|index| program_name(room, index)) {
            until("a program to be installed", async || Ok(clients.deploy(space, &program).await)).await?;
        }
    }
    Ok(())
}

async fn drive(clients: Arc<Clients>, seed: u64, rate: u32, stopped: watch::Receiver<bool>) {
    let is_running = move || stopped.has_changed().is_ok_and(|changed| !changed);
    let mut requests = JoinSet::new();
    for space in clients.spaces.clone() {
        let (clients, is_running) = (clients.clone(), is_running.clone());
        requests.spawn(async move {
            while is_running() {
                clients.sweep_failures(&space, Effort::Once).await;
                sleep(SWEEP_GAP).await;
            }
        });
    }
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut ticks = interval(Duration::from_secs(1) * MEAN_BURST / rate);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let started = Instant::now();
    while is_running() {
        ticks.tick().await;
        while let Some(ended) = requests.try_join_next() {
            ended.expect("a client panicked");
        }
        let first_awake = (started.elapsed().as_secs() / SHIFT.as_secs()) as usize;
        let space = Text::from(Dice::new(&clients, rng.random(), first_awake).space());
        for _ in 0..rng.random_range(1..2 * MEAN_BURST) {
            let (clients, space, seed) = (clients.clone(), space.clone(), rng.random());
            if requests.len() < MAX_IN_FLIGHT + clients.spaces.len() {
                requests.spawn(
                    async move { act(&clients, &space, Dice::new(&clients, seed, first_awake)).await },
                );
            }
        }
    }
    requests.join_all().await;
}

/// Makes many requests to one space at the same moment.
pub async fn burst(clients: &Clients, space: &str, seed: u64, requests: u32) {
    let dice = (0..requests).map(|number| Dice::new(clients, seed.wrapping_add(number.into()), 0));
    join_all(dice.map(|dice| act(clients, space, dice))).await;
}

async fn act(clients: &Clients, space: &str, mut dice: Dice<'_>) {
    let room = dice.room();
    let effort = if dice.percent(85) { Effort::Retrying } else { Effort::Once };
    match dice.rng.random_range(0..1_000) {
        0..460 => post(clients, &mut dice, space, room, effort).await,
        460..470 => post_all(clients, &mut dice, space, effort).await,
        470..472 => clients.retry_thrown(space).await,
        472..500 => drop(clients.read(space, dice.selection(room), effort).await),
        500..700 => commit(clients, &mut dice, space, room, effort).await,
        700..985 => drop(clients.read(space, dice.selection(room), effort).await),
        985..995 => clients.upgrade(space, dice.upgrade(room)).await,
        _ => drop(clients.deploy(space, &dice.program(room)).await),
    }
    if dice.percent(2) {
        clients.replace_secret(space).await;
    }
    if dice.percent(12) {
        ask(clients, &mut dice, space, room, effort).await;
    }
}

/// Calls a query. Half of the time an equal call is made at the same moment, mostly by another user.
async fn ask(clients: &Clients, dice: &mut Dice<'_>, space: &str, room: &str, effort: Effort) {
    let question = dice.question(space, room);
    let twin = dice.percent(50).then(|| Question { user: dice.user(), ..question.clone() });
    join_all(twin.into_iter().chain([question]).map(|it| clients.ask(space, it, effort))).await;
}

/// Posts a script. Some clients then repeat it under its key, or read at once what it wrote.
async fn post(clients: &Clients, dice: &mut Dice<'_>, space: &str, room: &str, effort: Effort) {
    let (program, script) = (dice.program(room), dice.script(space, room, 0));
    let wait = if dice.percent(50) { WAIT } else { Duration::ZERO };
    clients.post(space, &program, &script, wait, effort).await;
    if effort == Effort::Retrying && dice.percent(10) {
        sleep(Duration::from_millis(dice.rng.random_range(0..3_000))).await;
        clients.post(space, &program, &script, WAIT, effort).await;
    } else if dice.percent(20) {
        clients.read(space, dice.selection(room), Effort::Once).await;
    }
}

/// Posts a batch, and then perhaps one of its events again, by itself.
async fn post_all(clients: &Clients, dice: &mut Dice<'_>, space: &str, effort: Effort) {
    let count = dice.rng.random_range(2..7);
    let posts = Vec::from_iter((0..count).map(|_| {
        let room = dice.room();
        (dice.program(room), dice.script(space, room, 0))
    }));
    let keyed = dice.rng.random_range(0..=count);
    if clients.post_all(space, &posts, keyed, effort).await && keyed > 0 && dice.percent(30) {
        let (program, script) = &posts[dice.rng.random_range(0..keyed)];
        clients.post(space, program, script, WAIT, Effort::Retrying).await;
    }
}

/// Writes cells, blindly or on condition that others are still as they were just read.
async fn commit(clients: &Clients, dice: &mut Dice<'_>, space: &str, room: &str, effort: Effort) {
    let mut expect = BTreeMap::new();
    if dice.percent(60) {
        let ids = Selection::Ids(vec![dice.cell(room), dice.cell(room)]);
        let Some(docs) = clients.read(space, ids, effort).await else { return };
        expect.extend(docs.into_iter().map(|SeenDoc(id, version, _)| (id, version)));
        sleep(Duration::from_millis(dice.rng.random_range(0..200))).await;
    }
    let writes = (0..dice.rng.random_range(1..4)).map(|_| (dice.cell(room), new_value(dice))).collect();
    let skips_triggers = clients.following == Following::ThroughImports && dice.percent(25);
    clients.commit(space, Commit { tag: clients.new_tag(), expect, writes, skips_triggers }, effort).await;
    if dice.percent(30) {
        clients.read(space, dice.selection(room), Effort::Once).await;
    }
}

fn new_value(dice: &mut Dice) -> Cell {
    dice.percent(80).then(|| dice.rng.random())
}
