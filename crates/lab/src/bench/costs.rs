//! What the nodes spend on one client event: CPU and wake-ups by kind of thread, traffic and writes to disks.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_node::spending::{self, ThreadMeter};

use super::row;
use crate::client::Client;
use crate::local::Node;

const SCRAPE_PATIENCE: Duration = Duration::from_secs(5);
/// The text sums up the kinds with a smaller share.
const LEAST_SHOWN: f64 = 0.02;

const CPU: &str = "process_cpu_microseconds_total";
const DISK: &str = "process_written_bytes_total";
const RUNNING: &str = "thread_cpu_microseconds_total";
const WAITING: &str = "thread_core_wait_microseconds_total";
const SWITCHES: &str = "thread_switches_total";
const BUSY: &str = "machine_busy_milliseconds_total";
const STOLEN: &str = "machine_stolen_milliseconds_total";
const SEGMENTS: &str = "machine_tcp_segments_total";
const POSTS: &str = r#"http_requests_total{route="post",status="200"}"#;

/// How the names of the threads that write and compact the state begin.
const UPKEEP: [&str; 2] = ["rocksdb", "state-"];
/// Their CPU time in a second that counts as quiet.
const QUIET_UPKEEP: Duration = Duration::from_millis(5);
const MOST_SECONDS_TO_QUIET: u32 = 120;

type ByKind = BTreeMap<String, f64>;

/// Of all nodes together, for one client event.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Costs {
    /// Threads that ended meanwhile count only here.
    pub cpu_micros: f64,
    pub cpu_micros_by_thread: ByKind,
    pub core_wait_micros_by_thread: ByKind,
    pub switches_by_thread: ByKind,
    /// All that the nodes' cores did, and the part of it that their hosts took. Only for a cluster that was already running.
    pub machine_micros: Option<(f64, f64)>,
    pub bytes_between_nodes: f64,
    pub bytes_by_message: ByKind,
    pub messages: f64,
    pub messages_by_kind: ByKind,
    /// To other nodes.
    pub socket_writes: f64,
    pub client_writes: f64,
    /// Each counts at both of its ends.
    pub tcp_segments: f64,
    pub disk_bytes: f64,
}

/// The sums of all nodes' counters since they started, by their names and labels.
#[derive(Default)]
pub(super) struct Spent(BTreeMap<String, u64>);

impl Spent {
    /// `local` are the client's nodes, if the benchmark has started them. `None` if one is gone or silent.
    pub async fn read(client: Client, local: Vec<Node>) -> Option<Self> {
        let mut spent = Self::default();
        let scrapes = join_all((0..client.node_count()).map(|node| client.metrics_page(node)));
        for page in tokio::time::timeout(SCRAPE_PATIENCE, scrapes).await.ok()? {
            spent.add_page(&page?);
        }
        if !local.is_empty() {
            spent.ask_kernel(&local)?;
        }
        Some(spent)
    }

    fn add_page(&mut self, page: &str) {
        for (name, value) in page.lines().filter_map(|line| line.strip_prefix("tidewell_")?.rsplit_once(' '))
        {
            self.add(name.to_owned(), value.parse().unwrap_or(0));
        }
    }

    fn add(&mut self, name: String, value: u64) {
        *self.0.entry(name).or_default() += value;
    }

    /// These nodes share a machine, and may be of a release that tells less.
    fn ask_kernel(&mut self, nodes: &[Node]) -> Option<()> {
        self.0.retain(|name, _| !["process_", "thread_", "machine_"].iter().any(|it| name.starts_with(it)));
        self.add(SEGMENTS.into(), spending::tcp_segments());
        for node in nodes {
            self.add(CPU.into(), node.cpu_time()?.as_micros() as u64);
            self.add(DISK.into(), spending::written_bytes(node.pid?));
            for (kind, it) in ThreadMeter::default().read(node.pid?) {
                let (running, waiting) = (it.running_nanos / 1_000, it.waiting_nanos / 1_000);
                for (name, value) in [(RUNNING, running), (WAITING, waiting), (SWITCHES, it.switches)] {
                    self.add(format!(r#"{name}{{kind="{kind}"}}"#), value);
                }
            }
        }
        Some(())
    }

    fn rise(&self, since: &Self, name: &str) -> Option<u64> {
        self.0.get(name).unwrap_or(&0).checked_sub(*since.0.get(name).unwrap_or(&0))
    }

    fn rises_by_kind<'a>(&'a self, since: &'a Self, name: &'a str) -> impl Iterator<Item = (&'a str, u64)> {
        self.0.keys().filter_map(move |series| {
            let kind = series.strip_prefix(name)?.strip_prefix(r#"{kind=""#)?.strip_suffix(r#""}"#)?;
            Some((kind, self.rise(since, series)?))
        })
    }

    /// `None` without events, or if a node has started again. Other generators may load a cluster that was already running,
    /// so there the nodes' own count of events holds.
    pub fn for_each_of(&self, events: u64, since: &Self) -> Option<Costs> {
        let is_remote = self.0.contains_key(BUSY);
        let events = if is_remote { self.rise(since, POSTS)? } else { events };
        let events = (events > 0).then_some(events as f64)?;
        let share = |name| Some(self.rise(since, name)? as f64 / events);
        let by_kind = |name| -> ByKind {
            self.rises_by_kind(since, name).map(|(kind, it)| (kind.to_owned(), it as f64 / events)).collect()
        };
        Some(Costs {
            cpu_micros: share(CPU)?,
            cpu_micros_by_thread: by_kind(RUNNING),
            core_wait_micros_by_thread: by_kind(WAITING),
            switches_by_thread: by_kind(SWITCHES),
            machine_micros: is_remote.then_some((1e3 * share(BUSY)?, 1e3 * share(STOLEN)?)),
            bytes_between_nodes: share("net_sent_bytes_total")?,
            bytes_by_message: by_kind("net_encoded_bytes_total"),
            messages: share("net_messages_sent_total")?,
            messages_by_kind: by_kind("net_encoded_messages_total"),
            socket_writes: share("net_writes_total")?,
            client_writes: share("http_writes_total")?,
            tcp_segments: share(SEGMENTS)?,
            disk_bytes: share(DISK)?,
        })
    }
}

/// Waits until the nodes have written out and compacted what was loaded, or warns that they have not.
pub(super) async fn wait_for_quiet(nodes: &[Node]) {
    if nodes.is_empty() {
        return;
    }
    let mut meters =
        Vec::from_iter(nodes.iter().filter_map(|node| Some((node.pid?, ThreadMeter::default()))));
    let mut upkeep = || {
        let kinds = meters.iter_mut().flat_map(|(pid, meter)| meter.read(*pid));
        let kinds = kinds.filter(|(kind, _)| UPKEEP.iter().any(|start| kind.starts_with(start)));
        Duration::from_nanos(kinds.map(|(_, it)| it.running_nanos).sum())
    };
    for _ in 0..MOST_SECONDS_TO_QUIET {
        let before = upkeep();
        tokio::time::sleep(Duration::from_secs(1)).await;
        if upkeep() - before < QUIET_UPKEEP {
            return;
        }
    }
    eprintln!("warning: the nodes still compact {MOST_SECONDS_TO_QUIET} s after loading; measuring anyway");
}

/// The total, and then its larger parts.
fn parts_of(total: f64, unit: &str, kinds: &ByKind, digits: usize) -> String {
    let mut kinds = Vec::from_iter(kinds.iter().filter(|(_, it)| **it > LEAST_SHOWN * total));
    kinds.sort_by(|a, b| b.1.total_cmp(a.1));
    let others = (total - kinds.iter().map(|(_, it)| **it).sum::<f64>()).max(0.0);
    let kinds = String::from_iter(kinds.iter().map(|(kind, it)| format!("{kind} {it:.digits$}, ")));
    format!("{total:.digits$}{unit}: {kinds}others {others:.digits$}")
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { socket_writes, client_writes, tcp_segments, disk_bytes, .. } = self;
        let summed = |unit, kinds: &ByKind, digits| parts_of(kinds.values().sum(), unit, kinds, digits);
        row(f, "an event's CPU", parts_of(self.cpu_micros, " µs", &self.cpu_micros_by_thread, 0))?;
        if let Some((busy, stolen)) = self.machine_micros {
            row(f, "  its machines'", format_args!("{busy:.0} µs, of which {stolen:.0} stolen"))?;
        }
        row(f, "  core waits", summed(" µs", &self.core_wait_micros_by_thread, 0))?;
        row(f, "  switches", summed("", &self.switches_by_thread, 2))?;
        let bytes = parts_of(self.bytes_between_nodes, " between nodes", &self.bytes_by_message, 0);
        row(f, "an event's bytes", format_args!("{bytes}; {disk_bytes:.0} to disks"))?;
        row(f, "  messages", parts_of(self.messages, "", &self.messages_by_kind, 2))?;
        let writes = format!("{socket_writes:.2} to nodes, {client_writes:.2} to clients");
        row(f, "  socket writes", format_args!("{writes}; {tcp_segments:.2} TCP segments in and out"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two nodes that have each answered so many posts.
    fn spent(posts: u64) -> Spent {
        let each = [
            (POSTS, 1),
            (CPU, 450),
            (BUSY, 1),
            (SEGMENTS, 3),
            (DISK, 2_000),
            (r#"thread_cpu_microseconds_total{kind="lane"}"#, 300),
            (r#"thread_cpu_microseconds_total{kind="bad files"}"#, 100),
            (r#"thread_cpu_microseconds_total{kind="log"}"#, 1),
            (r#"thread_core_wait_microseconds_total{kind="lane"}"#, 70),
            (r#"thread_switches_total{kind="lane"}"#, 2),
            ("net_sent_bytes_total", 500),
            (r#"net_encoded_bytes_total{kind="replica"}"#, 400),
            ("net_messages_sent_total", 5),
            ("net_writes_total", 1),
        ];
        let rows = each.map(|(name, each)| format!("# HELP {name}\ntidewell_{name} {}\n", each * posts));
        let mut spent = Spent::default();
        (0..2).for_each(|_| spent.add_page(&rows.concat()));
        spent
    }

    #[test]
    fn a_running_clusters_costs_are_shared_among_the_events_of_all_generators() {
        let (before, now) = (spent(10), spent(110));
        assert_eq!(
            Vec::from_iter(now.for_each_of(7, &before).unwrap().to_string().lines()),
            [
                "  an event's CPU   450 µs: lane 300, bad files 100, others 50",
                "    its machines'  1000 µs, of which 0 stolen",
                "    core waits     70 µs: lane 70, others 0",
                "    switches       2.00: lane 2.00, others 0.00",
                "  an event's bytes 500 between nodes: replica 400, others 100; 2000 to disks",
                "    messages       5.00: others 5.00",
                "    socket writes  1.00 to nodes, 0.00 to clients; 3.00 TCP segments in and out",
            ]
        );
        assert!(now.for_each_of(7, &now).is_none() && before.for_each_of(100, &now).is_none());
    }
}
