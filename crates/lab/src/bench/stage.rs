//! What is measured at one rate.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{Costs, Finding, Latency};

pub(super) const COMMIT_P99_MS: f64 = 50.0;
pub(super) const EFFECT_P99_MS: f64 = 100.0;
pub(super) const UPDATE_P99_MS: f64 = 100.0;
/// A backlog that grows by less than this share of the rate is noise.
const STEADY_GROWTH: f64 = 0.01;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Stage {
    pub name: String,
    /// Events due a second.
    pub rate: f64,
    /// A fixed number of events, whose figure is how soon they drained.
    pub burst: bool,
    /// The length of the measured window, which follows the warm-up.
    pub seconds: f64,
    /// Events that were answered within the window.
    pub completed: u64,
    /// From the window's start until the last event was answered.
    pub drained_seconds: f64,

    /// These histograms hold what was due within the window, timed from when it was due.
    pub commit: Latency,
    pub write: Latency,
    /// A sample.
    pub effect: Latency,
    /// For each event and each watcher of its program.
    pub update: Latency,
    /// All that watchers got, in the warm-up too.
    pub updates: u64,
    /// The misses that were repeated at once, until their answer.
    pub repeated: Latency,
    /// Until the generator got round to it.
    pub lag: Latency,

    /// The cores that the generator used within the window.
    pub generator_cores: f64,
    /// The most events that were due but unanswered. Each needs a connection.
    pub most_unanswered: u64,
    pub nodes: Vec<NodeUsage>,
    /// `None` unless all nodes lasted.
    pub per_event: Option<Costs>,
    /// From the window's start until the last answer.
    pub timeline: Vec<Second>,

    /// The events among the misses that got 429.
    pub refused: u64,
    /// Every event of the window, if the plan is traced.
    #[serde(skip)]
    pub passages: Vec<Passage>,
    /// Likewise what `effect` and `update` sum up.
    #[serde(skip)]
    pub effect_passages: Vec<Passage>,
    #[serde(skip)]
    pub update_passages: Vec<Passage>,
    #[serde(skip_deserializing)]
    pub findings: Vec<Finding>,
}

#[derive(Clone, Copy, Debug)]
pub struct Passage {
    pub space: u32,
    pub due: Instant,
    /// Repeats included. `None` if it was refused.
    pub wait: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeUsage {
    pub name: String,
    /// `None` if its process ended.
    pub cpu_seconds: Option<f64>,
    /// The share of the time in which the host withheld its cores.
    #[serde(default)]
    pub stolen: f64,
    /// The most resident memory, read once a second.
    pub peak_bytes: u64,
}

/// The events that were answered in one second, repeated ones included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Second {
    pub unix_ms: u64,
    pub completed: u64,
    pub missed: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// At its end: events due but not answered, plus those whose effects wait, going by the sample.
    pub backlog: u64,
    /// Of all nodes together.
    pub resident_bytes: u64,
}

impl Stage {
    pub fn latencies_mut(&mut self) -> [&mut Latency; 5] {
        [&mut self.commit, &mut self.write, &mut self.effect, &mut self.repeated, &mut self.lag]
    }

    /// From the window's start until the last answer.
    pub fn unix_ms(&self) -> std::ops::Range<u64> {
        let end_of = |second: Option<&Second>| second.map_or(0, |it| it.unix_ms);
        end_of(self.timeline.first()).saturating_sub(1_000)..end_of(self.timeline.last())
    }

    pub fn throughput(&self) -> f64 {
        self.completed as f64 / self.seconds
    }

    /// Of a traced stage's events that were due in that time.
    pub fn waits_due_in(&self, times: std::ops::Range<Instant>) -> Latency {
        let mut waits = Latency::default();
        for passage in self.passages.iter().filter(|it| times.contains(&it.due)) {
            match passage.wait {
                Some(wait) => waits.record(wait),
                None => waits.misses += 1,
            }
        }
        waits
    }

    /// In events a second.
    pub fn backlog_growth(&self) -> f64 {
        self.growth(|second| second.backlog)
    }

    /// For each second: a level's median in the window's last third against that in its first.
    pub fn growth(&self, level: fn(&Second) -> u64) -> f64 {
        let window = &self.timeline[..self.timeline.len().min(self.seconds as usize)];
        let third = window.len() / 3;
        if third == 0 {
            return 0.0;
        }
        let median = |seconds: &[Second]| {
            let mut levels: Vec<_> = seconds.iter().map(level).collect();
            *levels.select_nth_unstable(third / 2).1 as f64
        };
        let distance = window.len() - third;
        (median(&window[distance..]) - median(&window[..third])) / distance as f64
    }

    /// The cores that the nodes really used, if that is known for all.
    pub fn server_cores(&self) -> Option<f64> {
        let seconds: f64 = self.nodes.iter().map(|node| node.cpu_seconds).sum::<Option<_>>()?;
        (!self.nodes.is_empty()).then(|| seconds / self.seconds)
    }

    pub fn is_within_limits(&self) -> bool {
        self.commit.p99_within(COMMIT_P99_MS)
            && self.effect.p99_within(EFFECT_P99_MS)
            && self.update.p99_within(UPDATE_P99_MS)
            && self.backlog_growth() <= (STEADY_GROWTH * self.rate).max(1.0)
    }
}
