//! One checked run: clients at work, whatever faults the caller plays meanwhile, and the verdict.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewell_model::Text;

use super::Deadline;
use super::clients::Clients;
use super::consumers::Consumers;
use super::readout::read_out;
use super::recorder::Recorder;
use super::users::Users;
use super::watchers::Watchers;
use super::workload::Workload;
use crate::check::history::{Entry, Record};
use crate::check::script::Following;
use crate::client::Client;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Load {
    /// Decides the requests and the faults, though not their timing [default: a random one]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// How many spaces the clients use, half of them at any time
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    pub spaces: u16,
    /// Requests a second
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub rate: u32,
}

impl Load {
    fn prefix(self) -> String {
        format!("chaos-{}-", self.seed)
    }

    fn space_names(self) -> Vec<Text> {
        (0..self.spaces).map(|index| format!("{}{index}", self.prefix()).into()).collect()
    }
}

pub struct Trial {
    pub clients: Arc<Clients>,
    workload: Workload,
    watchers: Watchers,
    consumers: Option<Consumers>,
    load: Load,
}

impl Trial {
    /// Its programs make no HTTP requests, and only the admin asks queries.
    pub async fn start(client: Client, load: Load, recorder: Recorder) -> Result<Self> {
        Self::start_with_outside(client, load, recorder, None, Following::OneValue, Users::default()).await
    }

    /// `outside` is the URL at which the caller serves an [`Outside`](super::Outside).
    pub async fn start_with_outside(
        client: Client,
        load: Load,
        recorder: Recorder,
        outside: Option<Text>,
        following: Following,
        users: Users,
    ) -> Result<Self> {
        if following == Following::Nothing {
            recorder.record("", 0, Entry::NothingFollowed);
        }
        let mut clients = Clients::new(client, load.space_names(), recorder, outside);
        (clients.following, clients.users) = (following, users);
        let clients = Arc::new(clients);
        let workload = Workload::start(&clients, load.seed, load.rate).await?;
        Ok(Self { watchers: Watchers::start(&clients, load.seed), clients, workload, consumers: None, load })
    }

    /// Adds a change feed of its spaces, and clients that read it.
    pub async fn add_consumers(&mut self, keep: Duration) -> Result<()> {
        self.consumers =
            Some(Consumers::start(&self.clients, &self.load.prefix(), keep, self.load.seed).await?);
        Ok(())
    }

    /// Finishes a trial whose process has ended, and returns the whole history.
    pub async fn resume(client: Client, load: Load, recorder: Recorder) -> Result<Vec<Record>> {
        let mut clients = Clients::new(client, load.space_names(), recorder, None);
        // Above all that the trial has used.
        *clients.last_tag.get_mut() = 1 << 30;
        read_out(&clients, Deadline::Fixed).await?;
        clients.recorder.history()
    }

    /// Stops the clients, demands that everything drains, and returns the whole history.
    pub async fn finish(self) -> Result<Vec<Record>> {
        self.finish_by(Deadline::Fixed).await
    }

    pub async fn finish_by(self, deadline: Deadline) -> Result<Vec<Record>> {
        self.workload.stop().await?;
        read_out(&self.clients, deadline).await?;
        self.watchers.finish().await?;
        if let Some(consumers) = self.consumers {
            consumers.finish().await?;
        }
        self.clients.recorder.history()
    }
}
