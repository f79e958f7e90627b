//! The figures of a run.

use std::fmt::{self, Formatter};

use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;
use serde_json::{Value, json};

use super::Stage;
use super::moves::Moves;
use super::workload::{Shape, Size};
use crate::client::Carrier;

/// Beyond either, the figures may describe the generator more than the cluster.
const GENERATOR_LAG_P99_MS: f64 = 5.0;
const GENERATOR_BUSY: f64 = 0.85;

#[derive(Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    /// The run came to its end, and all of its answers were right.
    #[serde(rename = "checked")]
    pub is_checked: bool,
    pub workload: String,
    pub seed: u64,
    pub client: Carrier,
    pub shape: Shape,
    pub size: Size,
    /// The cores that the nodes were pinned to.
    pub pinned_cores: Option<usize>,
    pub generator_cores: usize,
    pub connections: usize,
    pub watchers: u32,
    /// The WebSockets that they share.
    pub watch_connections: u32,
    /// The share of events that named a document for the first time.
    pub uncached_share: Option<f64>,
    /// Since the loading began.
    pub moves: Option<Moves>,
    #[serde(skip)]
    pub stages: Vec<Stage>,
}

impl Report {
    pub fn to_json(&self) -> Value {
        let stage = |stage: &Stage| {
            let mut value = json!(stage);
            value["throughput"] = json!(stage.throughput());
            value["perPinnedCore"] = json!(self.pinned_cores.map(|cores| stage.throughput() / cores as f64));
            value["perUsedCore"] = json!(stage.server_cores().map(|cores| stage.throughput() / cores));
            value["backlogGrowth"] = json!(stage.backlog_growth());
            value["withinLimits"] = json!(stage.is_within_limits());
            value["generatorLimit"] = json!(self.generator_limit(stage));
            value
        };
        let mut value = json!(self);
        value["stages"] = self.stages.iter().map(stage).collect();
        value
    }

    /// How the generator fell short of an open loop, if it did.
    fn generator_limit(&self, stage: &Stage) -> Option<&'static str> {
        let limits = [
            (stage.most_unanswered > self.connections as u64, "out of connections"),
            (stage.generator_cores > GENERATOR_BUSY * self.generator_cores as f64, "out of CPU"),
            (!stage.lag.p99_within(GENERATOR_LAG_P99_MS), "late"),
        ];
        limits.into_iter().find_map(|(reached, limit)| reached.then_some(limit))
    }

    fn write_throughput(&self, f: &mut Formatter<'_>, stage: &Stage) -> fmt::Result {
        let throughput = stage.throughput();
        let verdict = if stage.is_within_limits() { "within" } else { "OUTSIDE" };
        row(f, "completed", format_args!("{throughput:.0} events/s, {verdict} the limits"))?;
        if let Some(cores) = self.pinned_cores {
            row(f, "per pinned core", format_args!("{:.0} events/s on {cores}", throughput / cores as f64))?;
        }
        if let Some(cores) = stage.server_cores() {
            row(f, "per used core", format_args!("{:.0} events/s on {cores:.2}", throughput / cores))?;
        }
        stage.per_event.iter().try_for_each(|costs| write!(f, "{costs}"))?;
        row(f, "backlog", format_args!("{:+.0} events/s", stage.backlog_growth()))
    }

    fn write_load(&self, f: &mut Formatter<'_>, stage: &Stage) -> fmt::Result {
        if !stage.burst {
            self.write_throughput(f, stage)?;
        }
        write_latencies(f, stage)?;
        if stage.updates > 0 {
            row(f, "updates", format_args!("{}, warm-up included", HumanCount(stage.updates)))?;
        }
        stage.findings.iter().try_for_each(|finding| row(f, finding.name, finding))?;
        row(f, "all answered", format_args!("after {:.3} s", stage.drained_seconds))?;
        let lag = stage.lag.quantile(0.99).unwrap_or(0.0);
        let warning =
            self.generator_limit(stage).map_or(String::new(), |limit| format!("; A BOTTLENECK: {limit}"));
        let (used, cores) = (stage.generator_cores, self.generator_cores);
        row(f, "generator", format_args!("{used:.2} of {cores} cores, p99 {lag:.1} ms late{warning}"))
    }

    /// One line for each second of each stage.
    pub fn timeline(&self) -> String {
        let ms = |ms: Option<f64>| ms.map_or("-".to_owned(), |ms| format!("{ms:.1}"));
        let mut text = String::new();
        for stage in &self.stages {
            text += &format!(
                "\n{}\n  second completed  missed   p50 ms   p99 ms   max ms  backlog\n",
                stage.name
            );
            for (number, second) in (1..).zip(&stage.timeline) {
                let (p50, p99, max) = (ms(second.p50_ms), ms(second.p99_ms), ms(second.max_ms));
                text += &format!(
                    "{number:8} {:9} {:7} {p50:>8} {p99:>8} {max:>8} {:8}\n",
                    second.completed, second.missed, second.backlog
                );
            }
        }
        text
    }
}

pub(crate) fn write_latencies(f: &mut Formatter<'_>, stage: &Stage) -> fmt::Result {
    let latencies = [
        ("post to commit", &stage.commit),
        ("post to effect", &stage.effect),
        ("post to update", &stage.update),
        ("direct write", &stage.write),
        ("repeated misses", &stage.repeated),
    ];
    let mut recorded = latencies.into_iter().filter(|(_, latency)| latency.count() > 0);
    recorded.try_for_each(|(name, latency)| row(f, name, latency))
}

pub(crate) fn row(f: &mut Formatter<'_>, name: &str, value: impl fmt::Display) -> fmt::Result {
    writeln!(f, "  {name:17}{value}")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { workload, seed, shape, size, .. } = self;
        let verdict =
            if self.is_checked { "every answer was right" } else { "UNCHECKED, since the run failed" };
        writeln!(f, "{workload}, seed {seed}: {verdict}")?;
        let [spaces, programs, documents] =
            [size.spaces.into(), size.programs, size.documents].map(HumanCount);
        row(f, "size", format_args!("spaces {spaces}, programs {programs}, documents {documents}"))?;
        row(f, "scale", format_args!("{}, documents {}", shape.scale, shape.doc_scale))?;
        row(f, "client", if self.client == Carrier::Http { "HTTP" } else { "shared" })?;
        if let Some(share) = self.uncached_share {
            row(f, "uncached", format_args!("{:.1}% of events named a new document", 100.0 * share))?;
        }
        if self.watchers > 0 {
            row(f, "watchers", format_args!("{} on {} WebSockets", self.watchers, self.watch_connections))?;
        }
        if let Some((moves, first)) = self.moves.as_ref().zip(self.stages.first()) {
            row(f, "moves before", moves.summary(..first.unix_ms().start))?;
        }
        for stage in &self.stages {
            writeln!(f, "\n{}, for {:.1} s", stage.name, stage.seconds)?;
            self.moves.iter().try_for_each(|moves| row(f, "moves", moves.summary(stage.unix_ms())))?;
            if stage.rate > 0.0 {
                self.write_load(f, stage)?;
            }
            for node in &stage.nodes {
                let cpu = node.cpu_seconds.map_or("ended".to_owned(), |seconds| {
                    format!("{seconds:.2} CPU s, {:.1}% of a core", 100.0 * seconds / stage.seconds)
                });
                let (peak, stolen) = (HumanBytes(node.peak_bytes), 100.0 * node.stolen);
                row(f, &node.name, format_args!("{cpu}, peak {peak}, {stolen:.1}% stolen"))?;
            }
        }
        Ok(())
    }
}
