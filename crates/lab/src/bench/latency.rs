//! A histogram of waits in which a miss is slower than any answer.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const COARSE_BITS: u32 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Stored", from = "Stored")]
pub struct Latency {
    micros: Histogram<u64>,
    pub misses: u64,
}

impl Default for Latency {
    fn default() -> Self {
        Self { micros: Histogram::new(3).expect("three digits are allowed"), misses: 0 }
    }
}

impl Latency {
    pub fn record(&mut self, wait: Duration) {
        self.record_micros(wait.as_micros() as u64, 1);
    }

    pub fn record_or_miss(&mut self, wait: Option<Duration>) {
        match wait {
            Some(wait) => self.record(wait),
            None => self.misses += 1,
        }
    }

    fn record_micros(&mut self, micros: u64, count: u64) {
        self.micros.record_n(micros, count).expect("the histogram grows as needed");
    }

    pub fn merge(&mut self, other: &Self) {
        self.micros += &other.micros;
        self.misses += other.misses;
    }

    /// With each wait rounded up by at most 3%, which makes it small enough to keep thousands.
    pub fn coarse(&self) -> Self {
        let mut coarse = Self { misses: self.misses, ..Self::default() };
        for bucket in self.micros.iter_recorded() {
            let micros = bucket.value_iterated_to();
            let dropped_bits = micros.checked_ilog2().unwrap_or(0).saturating_sub(COARSE_BITS);
            coarse.record_micros(micros | ((1 << dropped_bits) - 1), bucket.count_at_value());
        }
        coarse
    }

    /// Misses included.
    pub fn count(&self) -> u64 {
        self.micros.len() + self.misses
    }

    /// In milliseconds. `None` if it falls on a miss, or nothing was recorded.
    pub fn quantile(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.count() as f64).ceil();
        let answered = self.micros.len() as f64;
        (answered > 0.0 && rank <= answered)
            .then(|| self.micros.value_at_quantile((rank - 0.5) / answered) as f64 / 1e3)
    }

    pub fn p99_within(&self, limit_ms: f64) -> bool {
        self.count() == 0 || self.quantile(0.99).is_some_and(|p99| p99 <= limit_ms)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)] {
            match self.quantile(quantile) {
                Some(ms) => write!(f, "{name} {ms:.1} ms, ")?,
                None => write!(f, "{name} missed, ")?,
            }
        }
        write!(f, "{} missed of {}", self.misses, self.count())
    }
}

/// The quantiles are for readers; `micros` and `misses` are all that is needed to merge.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Stored {
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    p999_ms: Option<f64>,
    max_ms: Option<f64>,
    misses: u64,
    /// Pairs of a wait and how often it occurred.
    micros: Vec<(u64, u64)>,
}

impl From<Latency> for Stored {
    fn from(latency: Latency) -> Self {
        let buckets = latency.micros.iter_recorded();
        Self {
            p50_ms: latency.quantile(0.5),
            p99_ms: latency.quantile(0.99),
            p999_ms: latency.quantile(0.999),
            max_ms: latency.quantile(1.0),
            misses: latency.misses,
            micros: buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect(),
        }
    }
}

impl From<Stored> for Latency {
    fn from(stored: Stored) -> Self {
        let mut latency = Self { misses: stored.misses, ..Self::default() };
        stored.micros.into_iter().for_each(|(micros, count)| latency.record_micros(micros, count));
        latency
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(micros: std::ops::RangeInclusive<u64>) -> Latency {
        let mut latency = Latency::default();
        micros.for_each(|micros| latency.record(Duration::from_micros(micros)));
        latency
    }

    #[test]
    fn misses_are_the_slowest() {
        let latency = Latency { misses: 2, ..waits(1..=98) };
        assert_eq!(latency.quantile(0.5), Some(0.05));
        assert_eq!(latency.quantile(0.98), Some(0.098));
        assert_eq!(latency.quantile(0.99), None);
        assert!(!latency.p99_within(50.0));
    }

    #[test]
    fn a_coarse_histogram_is_small_and_never_flatters() {
        let fine = waits(1..=100_000);
        let coarse = fine.coarse();
        assert!(coarse.micros.iter_recorded().count() < 500);
        for quantile in [0.01, 0.5, 0.99, 1.0] {
            let ratio = coarse.quantile(quantile).unwrap() / fine.quantile(quantile).unwrap();
            assert!((1.0..1.032).contains(&ratio), "{quantile}: {ratio}");
        }
    }

    #[test]
    fn histograms_merge_after_a_trip_through_json() {
        let text = serde_json::to_string(&Latency { misses: 1, ..waits(51..=99) }).unwrap();
        let mut merged = waits(1..=50);
        merged.merge(&serde_json::from_str(&text).unwrap());
        assert_eq!((merged.count(), merged.quantile(0.99), merged.quantile(1.0)), (100, Some(0.099), None));
    }
}
