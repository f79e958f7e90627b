//! Whether each node's memory and log have levelled off.
//!
//! They have if the peak in the last third of the run is at most 5% or 4 MiB above the peak before it. Peaks are
//! compared because logs are cut in steps, and because a restart empties the memory. Caches and logs fill slowly, so
//! growth is a fault only beyond the size that the manual allows.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use crate::check::history::{Entry, Record};

const PERIODS: usize = 6;
const LAST_THIRD: usize = PERIODS * 2 / 3;
const MARGIN_PERCENT: u64 = 5;
const MARGIN_MIB: u64 = 4;
/// In each period. Fewer could miss a peak.
const LEAST_SAMPLES: u32 = 5;
/// The state is meant to grow, since the clients delete no receipt.
const BOUNDED: [&str; 2] = ["log", "memory"];
const MOST_LOG_MIB: u64 = 768;
/// On top of 1.5 times `--memory`.
const OTHER_MEMORY_MIB: u64 = 600;

/// By what was measured, and on which node.
pub struct Growth<'a>(BTreeMap<(&'a str, &'a str), Series>);

#[derive(Default)]
struct Series {
    peak_mib: [u64; PERIODS],
    samples: [u32; PERIODS],
}

impl<'a> Growth<'a> {
    pub fn in_history(history: &'a [Record]) -> Self {
        let samples = history.iter().filter_map(|record| match &record.entry {
            Entry::Sample { node, bytes } => Some((record.sent, node, bytes)),
            _ => None,
        });
        let end = samples.clone().map(|(at, ..)| at).max().unwrap_or(0) + 1;
        let mut all = BTreeMap::<(&str, &str), Series>::new();
        for (at, node, sizes) in samples {
            let period = (at * PERIODS as u64 / end) as usize;
            for (what, bytes) in sizes {
                let series = all.entry((what, node)).or_default();
                series.peak_mib[period] = series.peak_mib[period].max(bytes >> 20);
                series.samples[period] += 1;
            }
        }
        Self(all)
    }

    /// For nodes with this `--memory`.
    pub fn check(&self, memory: ByteSize) -> Result<()> {
        let allowed = [MOST_LOG_MIB, (memory.as_u64() >> 20) * 3 / 2 + OTHER_MEMORY_MIB];
        let allowed = BTreeMap::from_iter(BOUNDED.into_iter().zip(allowed));
        for ((what, node), series) in &self.0 {
            if let (Some((late, level)), Some(&allowed)) = (series.late_peak(), allowed.get(what)) {
                ensure!(
                    late <= level.max(allowed),
                    "the {what} of {node} still grows at {late} MiB, over {allowed}"
                );
            }
        }
        Ok(())
    }
}

impl Series {
    fn judge(&self) -> String {
        match self.late_peak() {
            None => "too few samples to tell".into(),
            Some((late, most)) if late <= most => "levelled off".into(),
            Some((late, most)) => format!("STILL GROWING, {late} is over {most}"),
        }
    }

    /// With the most that counts as level.
    fn late_peak(&self) -> Option<(u64, u64)> {
        if self.samples.iter().any(|&samples| samples < LEAST_SAMPLES) {
            return None;
        }
        let (early, late) = self.peak_mib.split_at(LAST_THIRD);
        let [early, late] = [early, late].map(|peaks| peaks.iter().copied().fold(0, u64::max));
        Some((late, early + (early * MARGIN_PERCENT / 100).max(MARGIN_MIB)))
    }
}

impl fmt::Display for Growth<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|((what, node), series)| {
            write!(f, "{what} of {node}, peak MiB in each sixth: {:?}", series.peak_mib)?;
            if BOUNDED.contains(what) { writeln!(f, ": {}", series.judge()) } else { writeln!(f) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(samples: u64, what: &str, mib_at: impl Fn(u64) -> u64) -> String {
        Growth::in_history(&history(samples, what, mib_at)).to_string()
    }

    fn history(samples: u64, what: &str, mib_at: impl Fn(u64) -> u64) -> Vec<Record> {
        let sample = |at| {
            let bytes = BTreeMap::from([(what.to_owned(), mib_at(at) << 20)]);
            Record {
                space: "".into(),
                sent: at,
                answered: at,
                entry: Entry::Sample { node: "n".into(), bytes },
            }
        };
        (0..samples).map(sample).collect()
    }

    #[test]
    fn growth_beyond_the_allowed_size_fails_the_run() {
        let passes = |what, mib_at: fn(u64) -> u64| {
            Growth::in_history(&history(60, what, mib_at)).check(ByteSize::mib(256)).is_ok()
        };
        assert!(passes("memory", |at| 16 * at) && !passes("memory", |at| 17 * at));
        assert!(passes("log", |at| 13 * at) && !passes("log", |at| 14 * at));
        assert!(passes("state", |at| 100 * at));
    }

    #[test]
    fn only_a_late_peak_beyond_the_margin_counts_as_growth() {
        let late_peak = |early, late| report(60, "memory", |at| if at == 40 { late } else { early });
        assert!(late_peak(200, 210).ends_with("[200, 200, 200, 200, 210, 200]: levelled off\n"));
        assert!(late_peak(200, 211).ends_with("STILL GROWING, 211 is over 210\n"));
        assert!(late_peak(10, 14).ends_with("levelled off\n"));
        assert!(report(60, "log", |at| at % 25 * 40).ends_with("levelled off\n"));
        assert!(report(60, "log", |at| 300 + at).contains("STILL GROWING"));
        assert!(report(29, "log", |_| 1).ends_with("too few samples to tell\n"));
        assert!(report(60, "state", |at| at).ends_with("59]\n"));
    }
}
