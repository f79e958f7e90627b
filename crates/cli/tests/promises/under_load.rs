//! Faults that strike while the checker's clients are at work.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewell_lab::chaos::{Clients, Fault, Injector, Load, Mock, Recorder, Round, Users, until};
use tidewell_lab::check::check;
use tidewell_lab::client::{Client, SpaceStatus};
use tidewell_lab::local::LocalCluster;

use crate::Layout;

const LOAD: Load = Load { seed: 1, spaces: 4, rate: 150 };
/// How many requests must be answered before each fault, and after the last.
const ANSWERS_BETWEEN: u64 = 200;

pub struct Scene<'a> {
    pub injector: Injector<'a>,
    pub clients: &'a Clients,
}

impl Scene<'_> {
    pub async fn play(&mut self, hold: Duration, faults: impl Into<Vec<Fault>>) -> Result<()> {
        self.injector.play(&Round { faults: faults.into(), hold }).await?;
        self.make_headway().await
    }

    /// The status of a space that clients use, at a moment when it has an executor.
    pub async fn busy_space(&self) -> Result<SpaceStatus> {
        let mut found = None;
        until("a space with an executor", async || {
            for space in &self.clients.spaces {
                let status = self.clients.client.status(space).await?;
                found = found.take().or(status.executor.is_some().then_some(status));
            }
            Ok(found.is_some())
        })
        .await?;
        Ok(found.unwrap())
    }

    pub async fn make_headway(&self) -> Result<()> {
        let goal = self.clients.answers() + ANSWERS_BETWEEN;
        until("clients to be answered", async || Ok(self.clients.answers() >= goal)).await
    }
}

pub fn keeps_every_promise_in_both_layouts(faults: impl AsyncFn(&mut Scene) -> Result<()>) {
    for layout in [Layout::Together, Layout::Apart] {
        println!("{layout:?}");
        keeps_every_promise(layout, &faults);
    }
}

/// Plays the faults, then demands that everything drains and that the checker finds nothing.
pub fn keeps_every_promise(layout: Layout, faults: impl AsyncFnOnce(&mut Scene) -> Result<()>) {
    keeps_every_promise_to(Users::of, layout, faults);
}

pub fn keeps_every_promise_to(
    users: fn(&LocalCluster) -> Result<Users>,
    layout: Layout,
    faults: impl AsyncFnOnce(&mut Scene) -> Result<()>,
) {
    crate::with_cluster(layout, async |cluster| {
        let client = Client::new(&cluster.urls(), &cluster.token)?;
        let mut mock = Mock::bind().await?;
        let trial = mock.start_trial(client, users(cluster)?, LOAD, Recorder::in_memory()).await?;
        let clients = trial.clients.clone();
        let mut scene = Scene { injector: Injector::new(cluster, &clients), clients: &clients };
        scene.make_headway().await?;
        faults(&mut scene).await?;
        let verdict = check(&trial.finish().await?).into_result()?;
        for what in [
            "runs",
            "reads by runs",
            "effects",
            "replies",
            "requests",
            "commits",
            "reads by clients",
            "calls of queries",
            "updates of watched queries",
        ] {
            ensure!(verdict.checked.contains_key(what), "the run had no {what}: {verdict}");
        }
        scene.injector.check_health()
    });
}
