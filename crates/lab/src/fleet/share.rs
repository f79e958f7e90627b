//! What one generator found, in a file of a few kilobytes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

use super::status::Status;
use super::{UnixMs, millis};
use crate::bench::Stage;
use crate::check::Verdict;

pub const PREFIX: &str = "share-";
/// Between two rates, for the last answers.
const REST: Duration = Duration::from_secs(3);
const PROBLEM_CHARACTERS: usize = 3_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
pub struct Schedule {
    /// Events a second for each server machine; several are run in turn
    #[arg(long = "rate", default_value = "500", value_delimiter = ',')]
    pub rates: Vec<u32>,
    /// The unmeasured time at each rate
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub warm_up: Duration,
    /// The measured time after that
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub duration: Duration,
}

impl Schedule {
    /// The start and end of a rate's measured time.
    pub fn window(&self, start: UnixMs, stage: usize) -> (UnixMs, UnixMs) {
        let from = start + millis((self.warm_up + self.duration + REST) * stage as u32 + self.warm_up);
        (from, from + millis(self.duration))
    }

    pub fn end(&self, start: UnixMs) -> UnixMs {
        self.window(start, self.rates.len().saturating_sub(1)).1
    }
}

/// What all shares of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub start: UnixMs,
    pub schedule: Schedule,
    pub machines: usize,
    pub generators: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub terms: Terms,
    pub index: u32,
    pub spaces: u32,
    pub programs: u64,
    pub documents: u64,
    /// The share of events that named a document for the first time.
    pub uncached: f64,
    /// For each rate that it got to.
    pub stages: Vec<Stage>,
    /// How many of each thing were held against the promises.
    pub checked: BTreeMap<String, u64>,
    /// Wrong answers, broken promises, and whatever else cut it short.
    pub problems: Vec<String>,
    /// False until its checks have ended.
    pub finished: bool,
    /// It was cut short, and a later start checked its record. The answers to its measured load went with it.
    pub is_resumed: bool,
    /// Only the first generator keeps these.
    pub statuses: Vec<(UnixMs, Status)>,
}

impl Share {
    pub fn add_stage(&mut self, mut stage: Stage) {
        stage.latencies_mut().into_iter().for_each(|latency| *latency = latency.coarse());
        for second in &mut stage.timeline {
            let waits = [&mut second.p50_ms, &mut second.p99_ms, &mut second.max_ms];
            waits.into_iter().flatten().for_each(|ms| *ms = ms.ceil());
        }
        self.stages.push(stage);
    }

    pub fn add_problem(&mut self, error: &anyhow::Error) {
        self.problems.push(format!("{error:#}").chars().take(PROBLEM_CHARACTERS).collect());
    }

    pub fn add_verdict(&mut self, verdict: Result<Verdict>) {
        match verdict {
            Ok(verdict) => {
                self.checked = verdict.checked.iter().map(|(what, count)| ((*what).into(), *count)).collect();
                verdict.into_result().err().iter().for_each(|error| self.add_problem(error));
            }
            Err(error) => self.add_problem(&error.context("reading out the recorded clients' spaces")),
        }
    }

    pub fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{PREFIX}{}-{}.json.gz", self.terms.start / 1_000, self.index))
    }

    /// Replaces what it wrote before.
    pub fn write(&self, folder: &Path) -> Result<()> {
        let path = self.path(folder);
        let write = || {
            fs::create_dir_all(folder)?;
            let mut draft = GzEncoder::new(tempfile::NamedTempFile::new_in(folder)?, Compression::best());
            draft.write_all(&serde_json::to_vec(self)?)?;
            anyhow::Ok(draft.finish()?.persist(&path).map(drop)?)
        };
        write().with_context(|| format!("writing {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        Ok(serde_json::from_reader(BufReader::new(GzDecoder::new(File::open(path)?)))?)
    }
}
