//! Benchmarks that check every answer. `docs/benchmarks.md` describes the workloads and the method.
//!
//! A [`Workload`] says what to set up, what to send and what must come of it. A [`Run`] drives one
//! against a cluster: [`Run::prepare`], then any number of [`Run::stage`]s, then [`Run::check`]. It
//! goes on through the failure of nodes, so faults may be injected meanwhile.

mod ageing;
mod audience;
mod command;
mod cores;
mod costs;
mod driver;
mod exchange;
mod idle_spaces;
mod latency;
mod moves;
mod progress;
mod report;
mod setup;
pub mod shapes;
mod stage;
pub mod tenant;
mod trouble;
mod verify;
pub mod workload;

use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

pub(crate) use command::make_room_for_connections;
pub use command::{Args, run};
pub use costs::Costs;
pub use driver::Plan;
pub use latency::Latency;
pub use report::Report;
pub(crate) use report::{row, write_latencies};
pub use stage::{Second, Stage};
pub use trouble::{Finding, Runaway};
pub use workload::Workload;

use crate::client::{Carrier, Client};
use workload::{Draw, Record};

pub struct Run {
    workload: Arc<dyn Workload>,
    /// For loading and checking, always over HTTP.
    client: Client,
    /// For the operations that are measured.
    sender: Client,
    /// Goes into every idempotency key. It is not drawn from the seed, which may be used again.
    tag: u32,
    start: Instant,
    start_unix_ms: u64,
    draw: Mutex<Draw>,
    /// For each space.
    records: Vec<Mutex<Vec<Record>>>,
    audience: OnceLock<audience::Audience>,
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Run {
    pub fn new(workload: Arc<dyn Workload>, client: Client, seed: u64) -> Arc<Self> {
        Arc::new(Self {
            draw: Mutex::new(Draw::new(seed, workload.spaces(), workload.skew())),
            records: (0..workload.spaces().count).map(|_| Mutex::default()).collect(),
            audience: OnceLock::new(),
            tag: rand::random(),
            start: Instant::now(),
            start_unix_ms: unix_ms(),
            workload,
            client: client.over(Carrier::Http),
            sender: client,
        })
    }

    fn space_name(&self, space: u32) -> String {
        self.workload.spaces().name(space)
    }

    /// Runs a task for each item, `width` at a time, until the first error.
    async fn for_each<T, F>(
        self: &Arc<Self>,
        items: impl IntoIterator<Item = T>,
        width: usize,
        task: impl Fn(Arc<Self>, T) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let tasks = stream::iter(items).map(|item| tokio::spawn(task(self.clone(), item)));
        tasks.buffer_unordered(width).map(|ended| ended?).try_collect().await
    }
}
