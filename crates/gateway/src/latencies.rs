//! A histogram of durations. Unlike the library's, it takes no lock, and its buckets can be read.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric};
use tidewell_model::traffic::{BUCKETS, FIRST_BUCKET_MICROS};

/// Clones share their counts.
#[derive(Clone, Debug, Default)]
pub struct Latencies(Arc<Counts>);

#[derive(Debug, Default)]
struct Counts {
    micros: AtomicU64,
    buckets: [AtomicU64; BUCKETS],
}

/// Of all buckets but the last.
pub fn bounds_in_micros() -> impl Iterator<Item = f64> {
    (0..BUCKETS - 1).map(|bucket| (FIRST_BUCKET_MICROS << bucket) as f64)
}

impl Latencies {
    pub fn observe(&self, took: Duration) {
        let micros = took.as_micros() as u64;
        let bucket = micros.div_ceil(FIRST_BUCKET_MICROS).next_power_of_two().ilog2() as usize;
        self.0.buckets[bucket.min(BUCKETS - 1)].fetch_add(1, Relaxed);
        self.0.micros.fetch_add(micros, Relaxed);
    }

    pub fn counts(&self) -> [u64; BUCKETS] {
        self.0.buckets.each_ref().map(|count| count.load(Relaxed))
    }
}

impl TypedMetric for Latencies {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for Latencies {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        let (counts, seconds) = (self.counts(), self.0.micros.load(Relaxed) as f64 / 1e6);
        let bounds = bounds_in_micros().map(|bound| bound / 1e6).chain([f64::INFINITY]);
        let buckets = Vec::from_iter(bounds.zip(counts));
        encoder.encode_histogram::<NoLabelSet>(seconds, counts.iter().sum(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_includes_its_bound() {
        for (micros, bucket) in
            [(0, 0), (250, 0), (251, 1), (1_000, 2), (1_001, 3), (16_384_000, 16), (u64::MAX, 17)]
        {
            let latencies = Latencies::default();
            latencies.observe(Duration::from_micros(micros));
            assert_eq!(latencies.counts()[bucket], 1, "{micros}");
        }
    }
}
