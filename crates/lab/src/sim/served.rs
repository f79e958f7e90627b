//! What steady clients notice while a small fleet is in trouble. Work takes time there, as in any `fleet`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::unfold;
use serde_json::json;
use tidewell_model::Millis;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::fleet::{Fleet, FleetShape};
use super::machine::Machine;
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{Client, EventState, Limits, Request};

const SPACES: u64 = 60;
const CALM: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(30);
const COUNTER: &str =
    "export default { on: { go: (ctx) => ctx.set('count', (ctx.get('count') ?? 0) + 1) } };";

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    RollingRestart,
    LostMachine,
    /// It is killed only after ten seconds. Its spaces are cold elsewhere.
    SilentMachine,
    /// The clients post so many times as often, for a while. Posts count only from this long after that.
    Overload(u32, Duration),
}

/// Counts the `posts`, those that `failed`, and their `longest wait`, and whether the fleet had `settled under load`
/// by their end. `rate` is for each second.
pub fn run_served(seed: u64, machines: usize, rate: u32, trouble: Trouble) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs { stores_execute: true, ..Knobs::of_a_fleet(rng) };
            if matches!(trouble, Trouble::SilentMachine) {
                // Each space stands for twenty.
                knobs.cold_space_cost = Duration::from_millis(40);
            }
            knobs
        });
        let (start_over, (separate, full_load, only_copies)) = Default::default();
        let slowdown = if matches!(trouble, Trouble::Overload(..)) { 8 } else { 1 };
        let shape = FleetShape { separate, start_over, slowdown, full_load, only_copies };
        let mut fleet = Fleet::new(world.clone(), machines, shape)?;
        fleet.start(0).await?;
        let clients = Clients::new(&world, fleet.hosts.iter().flatten(), rate).await?;
        let operator = async {
            sleep(CALM).await;
            let counts_from = clients.suffer(trouble, &mut fleet).await;
            sleep(CALM).await;
            let view = timeout(PATIENCE, clients.client.cluster()).await;
            clients.rate.set(0);
            anyhow::Ok((counts_from?, matches!(view, Ok(Ok(view)) if view.is_settled())))
        };
        let (counts_from, is_settled) = tokio::join!(operator, clients.keep_posting()).0?;
        fleet.settle("the end of the load", world.elapsed()).await?;
        let mut counts = clients.counts_since(counts_from);
        counts.insert("settled under load".into(), is_settled.into());
        Ok(Passed::of(&world, counts))
    })
}

struct Answer {
    sent_at: Millis,
    took: Millis,
    is_done: bool,
}

pub(super) struct Clients<'a> {
    world: &'a World,
    pub client: Client,
    rate: Cell<u32>,
    /// The node that their balancer has taken out.
    pub avoided: Cell<Option<usize>>,
    answers: RefCell<Vec<Answer>>,
}

impl<'a> Clients<'a> {
    /// Deploys their programs.
    pub async fn new(world: &'a World, nodes: impl Iterator<Item = &Machine>, rate: u32) -> Result<Self> {
        let (client, (avoided, answers)) = (connect(nodes)?, Default::default());
        for space in 0..SPACES {
            client.deploy(&format!("s{space}"), "counter", &json!({ "source": COUNTER })).await?;
        }
        Ok(Self { world, client, rate: Cell::new(rate), avoided, answers })
    }

    /// Of the posts that were sent from then on, and have ended.
    pub fn counts_since(&self, start: Millis) -> BTreeMap<String, u64> {
        let answers = self.answers.borrow();
        let answers = || answers.iter().filter(|it| it.sent_at >= start);
        let counts = [
            ("posts", answers().count() as u64),
            ("failed", answers().filter(|it| !it.is_done).count() as u64),
            ("longest wait", answers().map(|it| it.took).max().unwrap_or(0)),
        ];
        counts.map(|(what, count)| (what.to_owned(), count)).into()
    }

    pub async fn keep_posting(&self) {
        let mut due = tokio::time::Instant::now();
        let numbers = unfold(0, |number| {
            let gap = Duration::from_secs(1).checked_div(self.rate.get());
            due += gap.unwrap_or_default();
            let pause = tokio::time::sleep_until(due);
            async move {
                pause.await;
                gap.map(|_| (number, number + 1))
            }
        });
        // Posts that waited for a connection would keep an overload going.
        let connections = Limits::default().connections_per_node;
        let places = Vec::from_iter((0..self.client.node_count()).map(|_| Semaphore::new(connections)));
        numbers.for_each_concurrent(None, |number| self.post(number, &places)).await;
    }

    async fn post(&self, number: u64, places: &[Semaphore]) {
        let event = Request::event(&format!("s{}", number % SPACES), "counter", "go");
        let (event, sent_at) = (event.key(number.to_string()).wait(PATIENCE), self.world.elapsed());
        let nodes = (0..self.client.node_count()).filter(|&node| Some(node) != self.avoided.get());
        let node = nodes.cycle().nth((number % 59) as usize).expect("a fleet has several");
        let answer = match places[node].try_acquire() {
            Ok(_place) => timeout(PATIENCE, self.client.send(node, &event)).await.ok(),
            Err(_) => None,
        };
        let is_done =
            matches!(answer, Some(Ok(it)) if it.event().is_ok_and(|it| it.status == EventState::Done));
        self.answers.borrow_mut().push(Answer { sent_at, took: self.world.elapsed() - sent_at, is_done });
    }

    async fn avoid(&self, node: usize) {
        self.avoided.set(Some(node));
        sleep(Duration::from_secs(2)).await;
    }

    /// Says from when posts count.
    async fn suffer(&self, trouble: Trouble, fleet: &mut Fleet) -> Result<Millis> {
        fleet.describe_work();
        sleep(Duration::from_secs(2)).await;
        eprintln!("Before the trouble, {}.", fleet.describe_work());
        let began = self.world.elapsed();
        match trouble {
            Trouble::RollingRestart => {
                let is_ready = |it: &Machine| {
                    it.hardware.readings.lock().as_ref().is_some_and(|it| it.readiness().is_ok())
                };
                for node in 0..fleet.hosts.len() {
                    self.avoid(node).await;
                    fleet.hosts[node][0].stop().await;
                    fleet.hosts[node][0].start();
                    until("all to be ready", async || Ok(fleet.hosts.iter().flatten().all(is_ready))).await?;
                }
                self.avoided.set(None);
            }
            Trouble::LostMachine | Trouble::SilentMachine => {
                self.avoid(0).await;
                if matches!(trouble, Trouble::SilentMachine) {
                    fleet.hosts[0][0].hardware.set_paused(true);
                    sleep(CALM).await;
                }
                fleet.hosts.remove(0)[0].kill().await;
                fleet.settle("the loss of a machine", began).await?;
            }
            Trouble::Overload(times, rest) => {
                let usual = self.rate.replace(times * self.rate.get());
                sleep(CALM).await;
                self.rate.set(usual);
                sleep(rest).await;
                anyhow::ensure!(self.answers.borrow().iter().any(|it| !it.is_done), "that was no overload");
                return Ok(self.world.elapsed());
            }
        }
        Ok(began)
    }
}
