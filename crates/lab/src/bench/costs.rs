//! What the nodes spend on one client event: CPU by kind of thread, traffic and writes to disks.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Formatter};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::row;
use crate::client::Client;
use crate::local::Node;
use crate::local::process::{self, Thread};

const SCRAPE_PATIENCE: Duration = Duration::from_secs(5);
const TRAFFIC_METRICS: [&str; 3] =
    ["tidewell_net_sent_bytes_total", "tidewell_net_writes_total", "tidewell_net_messages_sent_total"];
/// The text sums up the kinds of thread with a smaller share of the CPU time.
const LEAST_SHOWN: f64 = 0.02;

/// How the names of the threads that write and compact the state begin.
const UPKEEP: [&str; 2] = ["rocksdb", "state-"];
/// Their CPU seconds in a second that counts as quiet.
const QUIET_UPKEEP: f64 = 0.005;
const MOST_SECONDS_TO_QUIET: u32 = 120;

/// Of all nodes together, for one client event.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Costs {
    /// Threads that ended meanwhile count only here.
    pub cpu_micros: f64,
    pub cpu_micros_by_thread: BTreeMap<String, f64>,
    pub bytes_between_nodes: f64,
    pub socket_writes: f64,
    pub messages: f64,
    pub disk_bytes: f64,
}

/// What all nodes have spent since they started.
pub(super) struct Spent {
    cpu: Duration,
    threads: HashMap<u32, Thread>,
    disk_bytes: u64,
    /// As in [`TRAFFIC_METRICS`].
    traffic: [u64; 3],
}

impl Spent {
    /// The client's nodes must be these. `None` if there are none, or one is gone or silent.
    pub async fn read(client: Client, nodes: Vec<Node>) -> Option<Self> {
        nodes.first()?;
        let mut spent = Self {
            cpu: nodes.iter().map(Node::cpu_time).sum::<Option<_>>()?,
            threads: threads(&nodes),
            disk_bytes: nodes.iter().map(|node| process::written_bytes(node.pid?)).sum::<Option<_>>()?,
            traffic: [0; 3],
        };
        let scrapes = join_all((0..nodes.len()).map(|node| client.metrics(node, TRAFFIC_METRICS)));
        for values in tokio::time::timeout(SCRAPE_PATIENCE, scrapes).await.ok()? {
            spent.traffic.iter_mut().zip(values?).for_each(|(sum, value)| *sum += value);
        }
        Some(spent)
    }

    /// `None` without events, or if a node has started again.
    pub fn for_each_of(&self, events: u64, since: &Self) -> Option<Costs> {
        let events = (events > 0).then_some(events as f64)?;
        let share = |now: u64, before: u64| Some(now.checked_sub(before)? as f64 / events);
        let traffic = |index: usize| share(self.traffic[index], since.traffic[index]);
        let mut cpu_micros_by_thread = seconds_by_kind(&self.threads, &since.threads);
        cpu_micros_by_thread.values_mut().for_each(|time| *time *= 1e6 / events);
        Some(Costs {
            cpu_micros: self.cpu.checked_sub(since.cpu)?.as_micros() as f64 / events,
            cpu_micros_by_thread,
            bytes_between_nodes: traffic(0)?,
            socket_writes: traffic(1)?,
            messages: traffic(2)?,
            disk_bytes: share(self.disk_bytes, since.disk_bytes)?,
        })
    }
}

fn threads(nodes: &[Node]) -> HashMap<u32, Thread> {
    nodes.iter().filter_map(|node| node.pid).flat_map(process::threads).collect()
}

/// A thread's kind is its name without the number at its end.
fn seconds_by_kind(now: &HashMap<u32, Thread>, before: &HashMap<u32, Thread>) -> BTreeMap<String, f64> {
    let mut kinds = BTreeMap::new();
    for (id, Thread { name, cpu_time }) in now {
        let spent = cpu_time.saturating_sub(before.get(id).map_or(Duration::ZERO, |thread| thread.cpu_time));
        let kind = name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '-');
        *kinds.entry(kind.to_owned()).or_default() += spent.as_secs_f64();
    }
    kinds
}

/// Waits until the nodes have written out and compacted what was loaded, or warns that they have not.
pub(super) async fn wait_for_quiet(nodes: &[Node]) {
    if nodes.is_empty() {
        return;
    }
    for _ in 0..MOST_SECONDS_TO_QUIET {
        let before = threads(nodes);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut kinds = seconds_by_kind(&threads(nodes), &before);
        kinds.retain(|kind, _| UPKEEP.iter().any(|start| kind.starts_with(start)));
        if kinds.values().sum::<f64>() < QUIET_UPKEEP {
            return;
        }
    }
    eprintln!("warning: the nodes still compact {MOST_SECONDS_TO_QUIET} s after loading; measuring anyway");
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { cpu_micros, bytes_between_nodes, socket_writes, messages, disk_bytes, .. } = self;
        let mut kinds: Vec<_> = self.cpu_micros_by_thread.iter().collect();
        kinds.retain(|(_, micros)| **micros >= LEAST_SHOWN * cpu_micros);
        kinds.sort_by(|a, b| b.1.total_cmp(a.1));
        let others = (cpu_micros - kinds.iter().map(|(_, micros)| **micros).sum::<f64>()).max(0.0);
        let kinds: String = kinds.iter().map(|(kind, micros)| format!("{kind} {micros:.0}, ")).collect();
        row(f, "an event's CPU", format_args!("{cpu_micros:.0} µs: {kinds}others {others:.0}"))?;
        let sent = format!("{messages:.2} messages and {socket_writes:.2} socket writes");
        let bytes = format!("{bytes_between_nodes:.0} between nodes, in {sent}; {disk_bytes:.0} to disks");
        row(f, "an event's bytes", bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spent(cpu_ms: u64, threads: &[(u32, &str, u64)], bytes: u64) -> Spent {
        let thread = |&(id, name, ms): &(u32, &str, u64)| {
            (id, Thread { name: name.into(), cpu_time: Duration::from_millis(ms) })
        };
        Spent {
            cpu: Duration::from_millis(cpu_ms),
            threads: threads.iter().map(thread).collect(),
            disk_bytes: 4 * bytes,
            traffic: [bytes, bytes / 1_000, bytes / 100],
        }
    }

    #[test]
    fn costs_are_differences_also_where_threads_come_and_go() {
        let before = spent(90, &[(1, "lane-0", 10), (2, "raft", 30), (3, "reader", 50)], 1_000);
        let now =
            spent(135, &[(1, "lane-0", 30), (2, "raft", 40), (4, "lane-11", 10), (5, "log", 0)], 51_000);
        assert_eq!(
            now.for_each_of(100, &before).unwrap().to_string(),
            "  an event's CPU   450 µs: lane 300, raft 100, others 50\n  \
             an event's bytes 500 between nodes, in 5.00 messages and 0.50 socket writes; 2000 to disks\n"
        );
        assert!(now.for_each_of(0, &before).is_none() && before.for_each_of(100, &now).is_none());
    }
}
