//! One seed's run, from founding a cluster to the checker's verdict.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tidewell_gateway::Claims;
use tidewell_model::Millis;
use tidewell_model::mark::{self, Mark};
use tokio::task::LocalSet;
use tokio::time::timeout;

use super::faults::Injector;
use super::machine::{EPOCH_MS, Machine, token_key};
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use super::world::{World, clock, stamps};
use crate::chaos::{Load, Outside, Recorder, Trial, Users};
use crate::check::check;
use crate::check::history::{Entry, Record};
use crate::check::script::Following;
use crate::client::Client;

/// Longer than any clock is wrong by.
const TOKEN_LIFE_S: u64 = 30 * 86_400;
/// Nothing connects to it: simulated stores call the server directly.
const OUTSIDE: &str = "http://outside.invalid/";

thread_local! {
    /// While this thread runs a seed: the panics in any of its tasks.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

/// A run that kept every promise.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Passed {
    pub simulated: Millis,
    /// A hash of every message and its time.
    pub fingerprint: u64,
    /// How many faults of each kind were done, and how many of each thing checked.
    pub counts: BTreeMap<String, u64>,
    pub marks: BTreeSet<&'static Mark>,
    /// It would have failed under a fixed deadline of two minutes.
    pub needed_more_time: bool,
}

impl Passed {
    pub(super) fn of(world: &World, counts: BTreeMap<String, u64>) -> Self {
        let (simulated, network) = (world.elapsed(), world.network());
        Self {
            simulated,
            fingerprint: network.fingerprint,
            counts,
            marks: network.marks.clone(),
            needed_more_time: false,
        }
    }

    /// Leaves out the counts and marks that the two runs share.
    pub fn apart_from(&self, other: &Self) -> Self {
        let mut counts = self.counts.clone();
        counts.retain(|what, count| other.counts.get(what) != Some(count));
        Self { counts, marks: &self.marks - &other.marks, ..*self }
    }
}

pub fn run_seed(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::draw)))
}

pub fn run_strained_seed(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::strained)))
}

pub fn run_restoring_seed(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::restoring)))
}

pub fn run_splitting_seed(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::splitting)))
}

/// With consumers of a change feed. A third of the seeds split their shards again and again, and a third restore all stores.
pub fn run_seed_with_consumers(seed: u64) -> Result<Passed> {
    let knobs = [Knobs::draw, Knobs::splitting, Knobs::restoring][seed as usize % 3];
    let keep = if seed % 4 == 3 { Duration::from_secs(1) } else { Duration::from_secs(30 * 86_400) };
    run_alone(simulate(seed, World::new(seed, |rng| Knobs { changes_kept: Some(keep), ..knobs(rng) })))
}

pub fn run_cold_seed(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::cold)))
}

pub fn run_seed_with_wrong_clocks(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::with_wrong_clocks)))
}

pub fn run_seed_with_one_wrong_clock(seed: u64) -> Result<Passed> {
    run_alone(simulate(seed, World::new(seed, Knobs::with_one_wrong_clock)))
}

/// It is not drawn, and spares the seeds that the tests pin, so that their runs stay as they are.
fn following(seed: u64) -> Following {
    match seed {
        120.. if seed.is_multiple_of(11) => Following::Nothing,
        120.. if seed % 12 == 1 => Following::ThroughImports,
        _ => Following::OneValue,
    }
}

/// A client with the admin token.
pub(super) fn connect<'a>(machines: impl IntoIterator<Item = &'a Machine>) -> Result<Client> {
    let token = token_key().sign(&Claims::admin(EPOCH_MS / 1_000 + TOKEN_LIFE_S));
    Client::through(machines.into_iter().map(Machine::connector).collect(), &token)
}

/// As an operator does, while the nodes start.
pub(super) fn found(client: &Client) {
    let operator = client.apart();
    tokio::task::spawn_local(async move { operator.found().await });
}

/// Starts the world's machines, and founds their cluster.
pub(super) async fn launch(world: &Arc<World>) -> Result<(Client, Injector)> {
    tokio::task::spawn_local(world.clone().carry_packets());
    let mut machines = Machine::all(world);
    machines.iter_mut().for_each(Machine::start);
    let client = connect(&machines)?;
    client.found().await;
    Ok((client, Injector::new(world, machines)))
}

pub(super) fn run_alone(simulation: impl Future<Output = Result<Passed>>) -> Result<Passed> {
    let runtime = clock::start()?;
    collect_panics();
    mark::take_trail();
    let run = async {
        let mut run = pin!(simulation);
        while PANICS.with_borrow(|panics| panics.iter().all(Vec::is_empty)) {
            if let Ok(outcome) = timeout(Duration::from_millis(100), &mut run).await {
                return Some(outcome);
            }
        }
        None
    };
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| LocalSet::new().block_on(&runtime, run)));
    match PANICS.take().unwrap_or_default().first() {
        Some(panic) => Err(anyhow!("{panic}")),
        None => outcome.ok().flatten().expect("only a panic ends a run early"),
    }
}

/// The runtime would swallow a task's panic, which stops a real node.
fn collect_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let collected =
                PANICS.with_borrow_mut(|panics| panics.as_mut().map(|all| all.push(panic.to_string())));
            if collected.is_none() || tracing::enabled!(tracing::Level::ERROR) {
                print(panic);
            }
        }));
    });
    PANICS.set(Some(Vec::new()));
}

async fn simulate(seed: u64, world: Arc<World>) -> Result<Passed> {
    tracing::info!(knobs = ?world.knobs);
    stamps::take();
    tokio::task::spawn_local(world.clone().carry_packets());
    let mut machines = Machine::all(&world);
    machines.iter_mut().for_each(Machine::start);
    let client = connect(&machines)?;
    found(&client);

    let mut injector = Injector::new(&world, machines);
    injector.play(world.knobs.faults_at_founding).await?;
    if world.knobs.has(Kind::Age) {
        injector.age_while_empty();
    }
    let load = Load { seed, spaces: world.knobs.spaces as u16, rate: world.knobs.rate };
    let recorder = Recorder::in_memory();
    if world.knobs.limits_triggers() {
        recorder.record("", 0, Entry::TriggersLimited);
    }
    let users = Users(Some(token_key()));
    let mut trial =
        Trial::start_with_outside(client, load, recorder, Some(OUTSIDE.into()), following(seed), users)
            .await?;
    world.outside.get_or_init(|| Outside::new(trial.clients.clone()));
    if let Some(keep) = world.knobs.changes_kept {
        trial.add_consumers(keep).await?;
    }
    let clients = trial.clients.clone();
    injector.clients = Some(clients.clone());
    if !world.knobs.has(Kind::ClockJump) {
        clients.keys.mix_in_uuids(clients.new_tag(), EPOCH_MS + world.elapsed());
    }
    injector.play(world.knobs.length).await?;
    if world.knobs.has(Kind::ClockJump) {
        injector.outrun_wrong_clocks();
    }

    let mut history = trial.finish_by(world.knobs.deadline()).await?;
    let record = |entry| Record { space: "".into(), sent: 0, answered: 0, entry };
    history
        .extend(injector.wall_clocks().into_iter().map(Entry::WallClock).chain(stamps::take()).map(record));
    let checked = check(&history).into_result()?.checked;
    if world.knobs.changes_kept.is_some() {
        // Its rows must then go, like keys and outcomes.
        clients.client.remove_change_feed(&format!("chaos-{seed}-all")).await?;
    }
    injector.demand_equal_copies().await?;
    injector.demand_expiry().await?;
    let mut counts = injector.done;
    counts.extend(checked.into_iter().map(|(what, count)| (what.to_owned(), count)));
    Ok(Passed { needed_more_time: clients.needed_more_time(), ..Passed::of(&world, counts) })
}
