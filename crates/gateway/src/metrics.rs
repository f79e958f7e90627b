//! Counts and latencies of requests. Labels come from fixed sets, never from a request's text.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet, EncodeMetric, text};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Registry, Unit};
use tidewell_model::traffic::Tally;

use crate::Latencies;
use crate::live::Watches;

/// The label of posts of events.
pub const POST: &str = "post";
/// These would otherwise be all the traffic that a quiet cluster shows.
const MONITORING: [&str; 5] = ["trace", "metrics", "cluster", "health", "console"];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ByRoute {
    route: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ByStatus {
    route: &'static str,
    status: u16,
}

pub struct Metrics {
    registry: Registry,
    requests: Family<ByStatus, Counter>,
    durations: Family<ByRoute, Latencies>,
    /// Of the commonest requests, so that those need no look-up.
    posts: [(StatusCode, Counter); 2],
    post_durations: Latencies,
    /// Of all other routes but those for monitoring.
    other_durations: Latencies,
    refusals: Counter,
    failures: Counter,
    pub connections: Gauge,
    pub writes: Counter,
    updates: Counter,
    resets: Counter,
}

struct WatchMetrics(Arc<Watches>);

impl fmt::Debug for WatchMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("WatchMetrics")
    }
}

impl Collector for WatchMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let counts = self.0.counts();
        let mut show = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let (level, total) = (|count: usize| ConstGauge::new(count as i64), ConstCounter::new);
        show("tidewell_watchers", "Clients' watches", &level(counts.watchers))?;
        show("tidewell_watch_topics", "Different selections being watched", &level(counts.topics))?;
        show("tidewell_watch_bytes", "Memory held for watches", &level(counts.bytes))?;
        show("tidewell_watch_pushes", "Commits that leaders pushed here", &total(counts.pushes))?;
        show("tidewell_watch_reads", "Reads of a selection's whole state", &total(counts.reads))?;
        show(
            "tidewell_watch_breaks",
            "Gaps in a leader's pushes, and lost leaders",
            &total(counts.broken_channels),
        )
    }
}

impl Metrics {
    pub fn new(mut registry: Registry, watches: Arc<Watches>) -> Self {
        let requests = Family::<_, Counter>::default();
        let durations = Family::<_, Latencies>::default();
        let connections = Gauge::default();
        registry.register("tidewell_http_requests", "Requests answered", requests.clone());
        registry.register_with_unit(
            "tidewell_http_request_duration",
            "Time from a request's head to its reply, unless that is 429",
            Unit::Seconds,
            durations.clone(),
        );
        registry.register("tidewell_http_connections", "Open client connections", connections.clone());
        let writes = Counter::default();
        registry.register("tidewell_http_writes", "Writes to clients' sockets", writes.clone());
        let (updates, resets) = (Counter::default(), Counter::default());
        registry.register("tidewell_watch_updates", "Updates sent to watchers", updates.clone());
        registry.register("tidewell_watch_resets", "Updates that held a whole state", resets.clone());
        registry.register_collector(Box::new(WatchMetrics(watches)));
        let post = |status: StatusCode| {
            (status, requests.get_or_create(&ByStatus { route: POST, status: status.as_u16() }).clone())
        };
        let posts = [StatusCode::OK, StatusCode::ACCEPTED].map(post);
        let post_durations = durations.get_or_create(&ByRoute { route: POST }).clone();
        let (other_durations, refusals, failures) = Default::default();
        Self {
            registry,
            requests,
            durations,
            posts,
            post_durations,
            other_durations,
            refusals,
            failures,
            connections,
            writes,
            updates,
            resets,
        }
    }

    pub fn count_update(&self, reset: bool) {
        self.updates.inc();
        if reset {
            self.resets.inc();
        }
    }

    pub fn record(&self, route: &'static str, status: StatusCode, took: Duration) {
        if let Some((_, count)) = self.posts.iter().find(|(usual, _)| *usual == status && route == POST) {
            count.inc();
            return self.post_durations.observe(took);
        }
        self.requests.get_or_create(&ByStatus { route, status: status.as_u16() }).inc();
        // A flood's quick refusals would make an overloaded cluster look fast.
        if status == StatusCode::TOO_MANY_REQUESTS {
            self.refusals.inc();
            return;
        }
        self.durations.get_or_create(&ByRoute { route }).observe(took);
        if !MONITORING.contains(&route) {
            if status.is_server_error() {
                self.failures.inc();
            }
            if route != POST {
                self.other_durations.observe(took);
            }
        }
    }

    pub fn tally(&self) -> Tally {
        let (posts, others) = (self.post_durations.counts(), self.other_durations.counts());
        let (latencies, refusals) = (std::array::from_fn(|it| posts[it] + others[it]), self.refusals.get());
        let requests = posts.iter().chain(&others).sum::<u64>() + refusals;
        Tally { requests, errors: refusals + self.failures.get(), latencies, ..Tally::default() }
    }

    pub fn to_text(&self) -> String {
        let mut page = String::new();
        text::encode(&mut page, &self.registry).expect("metrics encode into memory");
        page
    }
}
