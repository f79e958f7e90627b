//! Follows the ring, and sends its spans and log lines to a collector. What finds no room on the way is dropped, and counted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use http::HeaderMap;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tidewell_model::cluster::NodeInfo;
use tidewell_model::trace::Note;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use url::Url;

use super::ids::Sampler;
use super::otlp::{self, Signal};
use super::ring::Ring;

const PERIOD: Duration = Duration::from_millis(500);
/// Collectors take 4 MiB or more.
const BATCH_BYTES: usize = 256 << 10;
const REQUESTS_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(10);
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
const LONGEST_ASKED_WAIT: Duration = Duration::from_secs(60);
/// So that a batch which no attempt will deliver does not keep its place for ever.
const GIVE_UP_AFTER: Duration = Duration::from_secs(300);
const WARN_EVERY: Duration = Duration::from_secs(60);

type Labels = [(&'static str, &'static str); 2];

pub(super) struct Exporter {
    pub sampler: Sampler,
    url: Url,
    client: reqwest::Client,
    resource: Resource,
    ring: Arc<Ring>,
    /// The bytes that may wait for the collector, of `most_bytes`.
    room: Arc<Semaphore>,
    most_bytes: u32,
    turns: Semaphore,
    items: Family<Labels, Counter>,
    missed: Counter,
    warned_at: Mutex<Option<Instant>>,
    asked_to_flush: Notify,
    has_flushed: Notify,
}

enum Failure {
    ForNow(String, Duration),
    ForGood(String),
}

struct Batch<S> {
    items: Vec<S>,
    bytes: usize,
}

impl<S> Default for Batch<S> {
    fn default() -> Self {
        Self { items: Vec::new(), bytes: 0 }
    }
}

impl Exporter {
    pub fn new(
        (url, headers): (&Url, HeaderMap),
        sampler: Sampler,
        node: &NodeInfo,
        ring: Arc<Ring>,
        most_bytes: usize,
    ) -> anyhow::Result<Self> {
        crate::install_cryptography();
        let builder = reqwest::Client::builder().default_headers(headers).timeout(PATIENCE);
        // A machine may lack certificates, which plain HTTP does not need.
        let builder = if url.scheme() == "http" { builder.tls_certs_only([]) } else { builder };
        let client =
            builder.redirect(reqwest::redirect::Policy::none()).build().context("cannot use --otlp")?;
        let most_bytes = most_bytes.min(1 << 30);
        let (items, missed, warned_at, asked_to_flush, has_flushed) = Default::default();
        Ok(Self {
            sampler,
            url: url.clone(),
            client,
            resource: otlp::resource(node),
            ring,
            room: Semaphore::new(most_bytes).into(),
            most_bytes: most_bytes as u32,
            turns: Semaphore::new(REQUESTS_AT_ONCE),
            items,
            missed,
            warned_at,
            asked_to_flush,
            has_flushed,
        })
    }

    pub fn register(&self, registry: &mut Registry) {
        for signal in [Span::NAME, LogRecord::NAME] {
            ["sent", "dropped"].into_iter().for_each(|result| self.count(signal, result, 0));
        }
        let help = "Spans and log lines that the collector has taken, or that were dropped";
        registry.register("tidewell_otlp_items", help, self.items.clone());
        let help = "Notes that were overwritten before the exporter could make spans or log lines of them";
        registry.register("tidewell_otlp_missed_notes", help, self.missed.clone());
    }

    fn count(&self, signal: &'static str, result: &'static str, count: u64) {
        self.items.get_or_create(&[("signal", signal), ("result", result)]).inc_by(count);
    }

    /// Ends once the collector has had all that is noted by now.
    pub async fn flush(&self) {
        self.asked_to_flush.notify_one();
        self.has_flushed.notified().await;
    }

    pub fn run(self: Arc<Self>) -> std::io::Result<()> {
        // Events go first. A refusal costs only time.
        rustix::process::nice(5).ok();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.follow())
    }

    async fn follow(self: Arc<Self>) -> std::io::Result<()> {
        let mut next = 0;
        loop {
            let is_asked = timeout(PERIOD, self.asked_to_flush.notified()).await.is_ok();
            let (chunks, end) = self.ring.chunks_from(next);
            self.missed.inc_by(chunks.first().map_or(end, |chunk| chunk.numbers.start) - next);
            next = end;
            let (mut spans, mut lines) = (Batch::default(), Batch::default());
            for chunk in chunks {
                for (at, note) in chunk.notes(None) {
                    match note {
                        Note::Step(step) => self.add(&mut spans, otlp::span(self.sampler, &step, at)).await,
                        Note::Line(line) => {
                            self.add(&mut lines, Some(otlp::log_record(self.sampler, line, at))).await
                        }
                    }
                }
            }
            self.hand_in(spans).await;
            self.hand_in(lines).await;
            if is_asked {
                drop(self.room.acquire_many(self.most_bytes).await);
                self.has_flushed.notify_one();
            }
        }
    }

    async fn add<S: Signal>(self: &Arc<Self>, batch: &mut Batch<S>, item: Option<S>) {
        batch.bytes += item.as_ref().map_or(0, S::encoded_len);
        batch.items.extend(item);
        if batch.bytes >= BATCH_BYTES {
            self.hand_in(std::mem::take(batch)).await;
        }
    }

    /// It waits for room only while the collector keeps making some, so a burst is no reason to drop.
    async fn hand_in<S: Signal>(self: &Arc<Self>, Batch { items, bytes }: Batch<S>) {
        let (count, signal) = (items.len() as u64, S::NAME);
        if count == 0 {
            return;
        }
        let patience = if self.is_failing() { Duration::ZERO } else { PERIOD };
        let Ok(room) = timeout(patience, self.room.clone().acquire_many_owned(bytes as u32)).await else {
            self.warn(signal, "it is slower than they come, so some are dropped");
            return self.count(signal, "dropped", count);
        };
        let (exporter, body) = (self.clone(), Bytes::from(S::request(self.resource.clone(), items)));
        tokio::spawn(async move {
            let answer = exporter.deliver(signal, body).await;
            let dropped = answer.map_or(count, |it| (S::refused(&it).unwrap_or(0).max(0) as u64).min(count));
            exporter.count(signal, "sent", count - dropped);
            exporter.count(signal, "dropped", dropped);
            drop(room);
        });
        tokio::task::yield_now().await;
    }

    /// The body of the collector's answer, if it has taken the batch.
    async fn deliver(&self, signal: &str, body: Bytes) -> Option<Bytes> {
        let (give_up_at, mut backoff) = (Instant::now() + GIVE_UP_AFTER, FIRST_BACKOFF);
        let _turn = self.turns.acquire().await;
        while Instant::now() < give_up_at {
            match self.post(signal, body.clone()).await {
                Ok(answer) => return Some(answer),
                Err(Failure::ForGood(cause)) => {
                    self.warn(signal, &cause);
                    break;
                }
                Err(Failure::ForNow(cause, asked)) => {
                    self.warn(signal, &cause);
                    sleep(backoff.max(asked.min(LONGEST_ASKED_WAIT))).await;
                    backoff = LONGEST_BACKOFF.min(2 * backoff);
                }
            }
        }
        None
    }

    async fn post(&self, signal: &str, body: Bytes) -> Result<Bytes, Failure> {
        let mut url = self.url.clone();
        url.set_path(&format!("{}/v1/{signal}", self.url.path().trim_end_matches('/')));
        let request = self.client.post(url).header(CONTENT_TYPE, "application/x-protobuf").body(body);
        // The URL may hold a password.
        let cause = |error: reqwest::Error| format!("{:#}", anyhow::Error::from(error.without_url()));
        let response = request.send().await.map_err(|error| Failure::ForNow(cause(error), Duration::ZERO))?;
        let answered = format!("it has answered {}", response.status());
        match response.status().as_u16() {
            200..300 => Ok(response.bytes().await.unwrap_or_default()),
            429 | 502..=504 => {
                let asked = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
                Err(Failure::ForNow(answered, Duration::from_secs(asked.unwrap_or(0))))
            }
            _ => Err(Failure::ForGood(answered)),
        }
    }

    fn is_failing(&self) -> bool {
        self.warned_at.lock().is_some_and(|at| at.elapsed() < WARN_EVERY)
    }

    fn warn(&self, signal: &str, cause: &str) {
        if !self.is_failing() {
            *self.warned_at.lock() = Some(Instant::now());
            tracing::warn!("the collector of --otlp does not take {signal}: {cause}");
        }
    }
}
