//! Traces: the node's ring of notes, which `tidewell trace` searches and the exporter follows.

mod attempts;
mod collector;
mod export;
mod ids;
mod otlp;
mod ring;

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use http::{HeaderName, HeaderValue};
use prometheus_client::registry::Registry;
use tidewell_model::cluster::NodeInfo;
use tidewell_model::trace::{Detail, Note, Notes, Step};
use url::Url;

use self::attempts::AttemptMetrics;
use self::collector::Collector;
use self::export::Exporter;
use self::ids::Sampler;
pub(crate) use self::ring::Ring;
use crate::clock::Clock;
use crate::stop::Stop;
use crate::test_engine::FakeTime;

/// Of `--memory`.
const USUAL_SHARE: u64 = 32;
const LEAST_FOR_EXPORT: ByteSize = ByteSize::mib(1);
const HEADERS_VARIABLE: &str = "OTEL_EXPORTER_OTLP_HEADERS";
const LAST_EXPORT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
#[group(id = "traces")]
pub struct TraceOptions {
    /// Exports spans and programs' log lines to this OpenTelemetry collector, over HTTP, as in http://collector:4318
    #[arg(long, value_name = "URL", value_parser = collector_url)]
    otlp: Option<Url>,
    /// A header for the collector, with a percent-encoded value; repeat it. Those of OTEL_EXPORTER_OTLP_HEADERS are sent too
    #[arg(long = "otlp-header", value_name = "NAME=VALUE", value_delimiter = ',')]
    otlp_headers: Vec<String>,
    /// The share of chains whose spans are exported, from 0 to 1. A post's `traceparent` decides for its own
    #[arg(long, value_name = "SHARE", default_value = "1", value_parser = share, requires = "otlp")]
    trace_sample: f64,
    /// How much of the latest events' times to remember for `tidewell trace` [default: a 32nd of --memory]
    #[arg(long, value_name = "SIZE")]
    trace_memory: Option<ByteSize>,
}

fn collector_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    match url.ok_or("expected a URL such as http://collector:4318")? {
        url if ["/v1/traces", "/v1/logs"].iter().any(|it| url.path().trim_end_matches('/').ends_with(it)) => {
            Err("leave out /v1/traces and /v1/logs, which the node adds")
        }
        url => Ok(url),
    }
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.trim()
        .parse()
        .ok()
        .filter(|it| (0.0..=1.0).contains(it))
        .ok_or("expected a number from 0 to 1, such as 0.05")
}

impl TraceOptions {
    /// For nodes that another process starts.
    pub fn flags(&self) -> Vec<(&'static str, String)> {
        let mut flags =
            Vec::from_iter(self.trace_memory.map(|size| ("--trace-memory", size.as_u64().to_string())));
        if let Some(url) = &self.otlp {
            flags.extend([("--otlp", url.to_string()), ("--trace-sample", self.trace_sample.to_string())]);
            // They inherit the variable, which no list of processes shows.
            flags.extend(self.otlp_headers.iter().map(|it| ("--otlp-header", it.clone())));
        }
        flags
    }

    fn bytes(&self, memory: ByteSize) -> usize {
        let usual = (memory.as_u64() / USUAL_SHARE).max(LEAST_FOR_EXPORT.as_u64());
        self.trace_memory.map_or(usual, |size| size.as_u64()) as usize
    }

    /// An option replaces only the variable's header of its own name. Its error quotes no value, since those are credentials.
    fn headers(&self) -> anyhow::Result<http::HeaderMap> {
        let parse = |text: &str| {
            let (name, value) = text.split_once('=')?;
            let value = Vec::from_iter(percent_encoding::percent_decode_str(value.trim()));
            Some((name.trim().parse::<HeaderName>().ok()?, HeaderValue::from_bytes(&value).ok()?))
        };
        let variable = std::env::var(HEADERS_VARIABLE).unwrap_or_default();
        let all = variable.split(',').chain(self.otlp_headers.iter().map(String::as_str));
        let headers =
            all.filter(|it| !it.trim().is_empty()).try_fold(http::HeaderMap::new(), |mut headers, text| {
                let (name, value) = parse(text)?;
                headers.insert(name, value);
                Some(headers)
            });
        headers.ok_or_else(|| {
            anyhow::anyhow!("each --otlp-header, or part of OTEL_EXPORTER_OTLP_HEADERS, must be NAME=VALUE")
        })
    }
}

pub(crate) struct Traces {
    pub ring: Arc<Ring>,
    pub detail: Detail,
    clock: Clock,
    /// In a test engine, all notes go by this.
    fake_time: Option<Arc<FakeTime>>,
    exporter: Option<Arc<Exporter>>,
    attempts: AttemptMetrics,
}

impl Traces {
    pub fn new(
        options: &crate::Options,
        info: &NodeInfo,
        clock: Clock,
        fake_time: Option<Arc<FakeTime>>,
    ) -> anyhow::Result<Arc<Self>> {
        let (own, bytes) = (&options.traces, options.traces.bytes(options.memory));
        let ring = Arc::new(Ring::new(info.id(), bytes, fake_time.is_some()));
        let exporter = own.otlp.as_ref().map(|url| {
            ensure!(
                bytes as u64 >= LEAST_FOR_EXPORT.as_u64(),
                "--otlp needs a --trace-memory of at least 1MiB"
            );
            let (collector, sampler) = (Collector::new(url, own.headers()?)?, Sampler(own.trace_sample));
            Ok(Arc::new(Exporter::new(&collector, sampler, info, ring.clone(), bytes / 2)))
        });
        let exporter = exporter.transpose()?;
        let detail = match (&exporter, bytes) {
            (Some(_), _) => Detail::ForExport,
            (None, 0) => Detail::None,
            (None, _) => Detail::Steps,
        };
        Ok(Arc::new(Self { ring, detail, clock, fake_time, exporter, attempts: AttemptMetrics::default() }))
    }

    pub fn start(&self, stop: &Stop) -> std::io::Result<()> {
        self.exporter.iter().cloned().try_for_each(|exporter| stop.spawn("export", move || exporter.run()))
    }

    pub fn register(&self, registry: &mut Registry) {
        self.attempts.register(registry);
        self.exporter.iter().for_each(|exporter| exporter.register(registry));
    }

    /// For those that have just passed a leader's output gate.
    pub fn keep(&self, batches: &[Notes]) {
        if !batches.is_empty() {
            self.ring.add(self.clock.now().wall, batches);
        }
    }

    /// For one that has just ended.
    pub fn note(&self, step: Step) {
        self.note_as(Note::Step, step);
    }

    fn note_as(&self, kind: fn(Step) -> Note, mut step: Step) {
        // The test's time stands still during a post or an attempt.
        step.at = self.fake_time.as_ref().map_or(step.at, |time| time.wall());
        if self.detail != Detail::None {
            let mut notes = Notes::default();
            notes.push(&kind(step));
            self.keep(&[notes]);
        }
    }

    pub async fn export_the_rest(&self) {
        if let Some(exporter) = &self.exporter {
            _ = tokio::time::timeout(LAST_EXPORT, exporter.flush()).await;
        }
    }
}
