//! `shapes`: single operations that are large in one way, each timed at a usual size and at ten times
//! that, to show whether cost grows faster than the work.

mod indexes;
mod interfaces;
mod probe;
mod programs;
mod sources;

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::client::Client;
use crate::local::Node;
use probe::Probe;
pub(super) use probe::evict;

const FACTOR: u64 = 10;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The shapes to time [default: all]
    #[arg(value_enum)]
    only: Vec<Family>,
    /// Each operation is repeated for this long, and at least three times
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    each: Duration,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Family {
    /// Derived values that each read the one before
    Chain,
    /// Derived values that all read one document
    Fan,
    /// A handler that reads cold documents one at a time
    Loop,
    /// One document with a long array
    Array,
    /// Many effects from one run
    Effects,
    /// A job of 30 pages, each of which sends many notifications
    Job,
    /// A space of many documents, listed by a handler and by a derived value
    Space,
    /// Writes under an index with counts and sums
    Index,
    /// Clients' commits, reads and lists
    Direct,
    /// Large sources, and spaces of many programs
    Deploy,
    /// Handlers that import common packages
    Packages,
    /// Many distinct sources, tiny and large
    Sources,
    /// Sorting, grouping, regular expressions, JSON, cloning, diffs, maps and dates
    Compute,
}

impl Family {
    fn usual_size(self) -> u64 {
        match self {
            Self::Effects => 200,
            Self::Job => 100,
            Self::Deploy | Self::Packages | Self::Sources | Self::Compute => 500,
            Self::Space => 5_000,
            Self::Chain | Self::Fan | Self::Loop | Self::Array | Self::Index | Self::Direct => 1_000,
        }
    }

    async fn time(self, probe: &Probe<'_>) -> Result<Vec<Timing>> {
        match self {
            Self::Chain => programs::chain(probe).await,
            Self::Fan => programs::fan(probe).await,
            Self::Loop => programs::cold_loop(probe).await,
            Self::Array => programs::array(probe).await,
            Self::Effects => programs::effects(probe).await,
            Self::Job => programs::job(probe).await,
            Self::Space => programs::large_space(probe).await,
            Self::Index => indexes::index(probe).await,
            Self::Direct => interfaces::direct(probe).await,
            Self::Deploy => interfaces::deploy(probe).await,
            Self::Packages => sources::packages(probe).await,
            Self::Sources => sources::variants(probe).await,
            Self::Compute => sources::compute(probe).await,
        }
    }
}

/// One operation at one size.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Timing {
    pub operation: &'static str,
    pub size: u64,
    pub rounds: usize,
    pub median_ms: f64,
    pub max_ms: f64,
    /// Of all nodes, for one round. `None` if the benchmark did not start them.
    pub cpu_ms: Option<f64>,
}

/// Each operation at its usual size and at ten times that.
#[derive(Debug, Serialize)]
pub struct Table(pub Vec<(Timing, Timing)>);

impl Options {
    pub(super) async fn time(&self, client: &Client, nodes: &[Node], scale: f64) -> Result<Table> {
        let families = if self.only.is_empty() { clap::ValueEnum::value_variants() } else { &self.only[..] };
        let mut rows = Vec::new();
        for &family in families {
            let time_at = async |size| {
                eprintln!("{family:?}, size {size}");
                let timings = family.time(&Probe::new(client, nodes, size, self.each)).await;
                timings.with_context(|| format!("{family:?} at size {size} has no figures"))
            };
            let size = (family.usual_size() as f64 * scale).ceil() as u64;
            rows.extend(time_at(size).await?.into_iter().zip(time_at(FACTOR * size).await?));
        }
        Ok(Table(rows))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = format!("{:>9}{:>11}{:>9}", "size", "median ms", "CPU ms");
        writeln!(f, "{:44}{columns}{columns}{:>8}", "", "growth")?;
        for (usual, large) in &self.0 {
            write!(f, "{:44}", usual.operation)?;
            for Timing { size, median_ms, cpu_ms, .. } in [usual, large] {
                let cpu = cpu_ms.map_or("-".to_owned(), |ms| format!("{ms:.2}"));
                write!(f, "{size:>9}{median_ms:>11.2}{cpu:>9}")?;
            }
            writeln!(f, "{:>7.1}x", large.median_ms / usual.median_ms)?;
        }
        Ok(())
    }
}
