//! Follows the ring, and sends its spans and log lines to a collector. What finds no room on the way is dropped, and counted.
//!
//! Many collectors take only one of the two, or lose only one's store. So each signal has a pipe of its own, with its own
//! place in the ring, room and turns.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tidewell_model::cluster::NodeInfo;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::collector::{Collector, Failure};
use super::ids::Sampler;
use super::otlp::{self, Signal};
use super::ring::Ring;

const PERIOD: Duration = Duration::from_millis(500);
/// Collectors take 4 MiB or more.
const BATCH_BYTES: usize = 256 << 10;
const REQUESTS_AT_ONCE: usize = 8;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(3);
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
const LONGEST_ASKED_WAIT: Duration = Duration::from_secs(60);
/// So that a batch which no attempt will deliver does not keep its place for ever.
const GIVE_UP_AFTER: Duration = Duration::from_secs(300);
const WARN_EVERY: Duration = Duration::from_secs(60);

type Labels = [(&'static str, &'static str); 2];

pub(super) struct Exporter {
    pub sampler: Sampler,
    resource: Resource,
    ring: Arc<Ring>,
    items: Family<Labels, Counter>,
    missed: Counter,
    spans: Arc<Pipe>,
    lines: Arc<Pipe>,
}

/// One signal's way to the collector.
struct Pipe {
    signal: &'static str,
    collector: Collector,
    /// The bytes that may wait for the collector, of `most_bytes`.
    room: Arc<Semaphore>,
    most_bytes: u32,
    /// No batch has ended since one waited for room in vain.
    is_stuck: AtomicBool,
    turns: Semaphore,
    sent: Counter,
    dropped: Counter,
    warned_at: Mutex<Option<Instant>>,
    asked_to_flush: Notify,
    has_flushed: Notify,
}

impl Exporter {
    /// `most_bytes` may wait for each signal.
    pub fn new(
        collector: &Collector,
        sampler: Sampler,
        node: &NodeInfo,
        ring: Arc<Ring>,
        most_bytes: usize,
    ) -> Self {
        let (items, most_bytes) = (Family::<Labels, Counter>::default(), most_bytes.min(1 << 30));
        let [spans, lines] = [Span::NAME, LogRecord::NAME].map(|signal| {
            let counter = |result| items.get_or_create(&[("signal", signal), ("result", result)]).clone();
            let (is_stuck, warned_at, asked_to_flush, has_flushed) = Default::default();
            Arc::new(Pipe {
                signal,
                collector: collector.clone(),
                room: Semaphore::new(most_bytes).into(),
                most_bytes: most_bytes as u32,
                is_stuck,
                turns: Semaphore::new(REQUESTS_AT_ONCE),
                sent: counter("sent"),
                dropped: counter("dropped"),
                warned_at,
                asked_to_flush,
                has_flushed,
            })
        });
        Self {
            sampler,
            resource: otlp::resource(node),
            ring,
            items,
            missed: Counter::default(),
            spans,
            lines,
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Spans and log lines that the collector has taken, or that were dropped";
        registry.register("tidewell_otlp_items", help, self.items.clone());
        let help =
            "Notes that were overwritten before they were searched for spans, plus the same for log lines";
        registry.register("tidewell_otlp_missed_notes", help, self.missed.clone());
    }

    /// Ends once the collector has had all that is noted by now.
    pub async fn flush(&self) {
        self.spans.asked_to_flush.notify_one();
        self.lines.asked_to_flush.notify_one();
        self.spans.has_flushed.notified().await;
        self.lines.has_flushed.notified().await;
    }

    pub fn run(self: Arc<Self>) -> std::io::Result<()> {
        // Events go first. A refusal costs only time.
        rustix::process::nice(5).ok();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            tokio::join!(self.follow::<Span>(&self.spans), self.follow::<LogRecord>(&self.lines))
        });
        Ok(())
    }

    /// Never ends.
    async fn follow<S: Signal>(&self, pipe: &Arc<Pipe>) {
        let mut next = 0;
        loop {
            let is_asked = timeout(PERIOD, pipe.asked_to_flush.notified()).await.is_ok();
            let (chunks, end) = self.ring.chunks_from(next);
            self.missed.inc_by(chunks.first().map_or(end, |chunk| chunk.numbers.start) - next);
            next = end;
            let (mut items, mut bytes) = (Vec::new(), 0);
            for chunk in chunks {
                for item in chunk.notes(S::TAG).filter_map(|(at, note)| S::of(self.sampler, note, at)) {
                    bytes += item.encoded_len();
                    items.push(item);
                    if bytes >= BATCH_BYTES {
                        pipe.hand_in(&self.resource, std::mem::take(&mut items), std::mem::take(&mut bytes))
                            .await;
                    }
                }
            }
            pipe.hand_in(&self.resource, items, bytes).await;
            if is_asked {
                drop(pipe.room.acquire_many(pipe.most_bytes).await);
                pipe.has_flushed.notify_one();
            }
        }
    }
}

impl Pipe {
    /// It waits for room only while the collector keeps making some, so a burst is no reason to drop.
    async fn hand_in<S: Signal>(self: &Arc<Self>, resource: &Resource, items: Vec<S>, bytes: usize) {
        let count = items.len() as u64;
        if count == 0 {
            return;
        }
        let patience = if self.is_stuck.load(Ordering::Relaxed) { Duration::ZERO } else { WAIT_FOR_ROOM };
        let Ok(room) = timeout(patience, self.room.clone().acquire_many_owned(bytes as u32)).await else {
            self.is_stuck.store(true, Ordering::Relaxed);
            self.warn("it is slower than they come, so some are dropped");
            self.dropped.inc_by(count);
            return tokio::task::yield_now().await;
        };
        let (pipe, body) = (self.clone(), Bytes::from(S::request(resource.clone(), items)));
        tokio::spawn(async move {
            let dropped = match pipe.deliver(body).await.map(|answer| S::refused(&answer)) {
                None => count,
                Some(Some((refused, why))) if refused > 0 || !why.is_empty() => {
                    pipe.warn(&format!("it has refused {refused} of {count}, and says {why:?}"));
                    (refused.max(0) as u64).min(count)
                }
                Some(_) => 0,
            };
            pipe.sent.inc_by(count - dropped);
            pipe.dropped.inc_by(dropped);
            pipe.is_stuck.store(false, Ordering::Relaxed);
            drop(room);
        });
        tokio::task::yield_now().await;
    }

    /// The body of the collector's answer, if it has taken the batch.
    async fn deliver(&self, body: Bytes) -> Option<Bytes> {
        let (give_up_at, mut backoff) = (Instant::now() + GIVE_UP_AFTER, FIRST_BACKOFF);
        let _turn = self.turns.acquire().await;
        while Instant::now() < give_up_at {
            match self.collector.post(self.signal, body.clone()).await {
                Ok(answer) => return Some(answer),
                Err(Failure::ForGood(cause)) => {
                    self.warn(&cause);
                    break;
                }
                Err(Failure::ForNow(cause, asked)) => {
                    self.warn(&cause);
                    sleep(backoff.max(asked.min(LONGEST_ASKED_WAIT))).await;
                    backoff = LONGEST_BACKOFF.min(2 * backoff);
                }
            }
        }
        None
    }

    fn warn(&self, cause: &str) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned_at = Some(Instant::now());
            tracing::warn!("the collector of --otlp does not take {}: {cause}", self.signal);
        }
    }
}
