//! What a machine's nodes send to other nodes, read from their metrics.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::runtime::{Builder, Runtime};

use super::layout::Layout;
use super::logbook::Traffic;
use crate::client::Client;

const METRICS: [&str; 3] =
    ["tidewell_net_writes_total", "tidewell_net_connections_made_total", "tidewell_net_connections"];
/// Well below what the logbook calls a stall.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct TrafficMeter {
    runtime: Runtime,
    client: Client,
    /// Each node's totals when it last answered.
    noted: Vec<Traffic>,
}

impl TrafficMeter {
    pub fn new(layout: &Layout, machine: usize) -> Result<Self> {
        let urls = Vec::from_iter(layout.seats(machine).map(|seat| seat.url()));
        Ok(Self {
            runtime: Builder::new_current_thread().enable_all().build()?,
            client: Client::new(&urls, &layout.token()?)?,
            noted: vec![Traffic::default(); urls.len()],
        })
    }

    pub fn note_start(&mut self, node: usize) {
        self.noted[node] = Traffic::default();
    }

    /// For each node, since the last call. What a silent one has sent counts when it next answers.
    pub fn read(&mut self) -> Vec<Traffic> {
        let read = async |(node, noted): (usize, &mut Traffic)| {
            let answer = tokio::time::timeout(PATIENCE, self.client.metrics(node, METRICS)).await;
            let Ok(Some([writes, made, open])) = answer else { return Traffic::default() };
            let before = std::mem::replace(noted, Traffic(writes, made, open));
            Traffic(writes.saturating_sub(before.0), made.saturating_sub(before.1), open)
        };
        self.runtime.block_on(join_all(self.noted.iter_mut().enumerate().map(read)))
    }
}
