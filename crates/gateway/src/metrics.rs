//! Counts and latencies of requests. Labels come from fixed sets, never from a request's text.

use std::time::Duration;

use hyper::StatusCode;
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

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
    durations: Family<ByRoute, Histogram>,
    pub connections: Gauge,
}

impl Metrics {
    pub fn new(mut registry: Registry) -> Self {
        let requests = Family::default();
        let durations: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_25, 2.0, 17)));
        let connections = Gauge::default();
        registry.register("tidewell_http_requests", "Requests answered", requests.clone());
        registry.register_with_unit(
            "tidewell_http_request_duration",
            "Time from a request's head to its reply",
            Unit::Seconds,
            durations.clone(),
        );
        registry.register("tidewell_http_connections", "Open client connections", connections.clone());
        Self { registry, requests, durations, connections }
    }

    pub fn record(&self, route: &'static str, status: StatusCode, took: Duration) {
        self.requests.get_or_create(&ByStatus { route, status: status.as_u16() }).inc();
        self.durations.get_or_create(&ByRoute { route }).observe(took.as_secs_f64());
    }

    pub fn to_text(&self) -> String {
        let mut page = String::new();
        text::encode(&mut page, &self.registry).expect("metrics encode into memory");
        page
    }
}
