//! Which cores the generator runs on, and what it and the nodes use.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use super::stage::NodeUsage;
use crate::local::{Node, process};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(BTreeSet<usize>);

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last && last < CpuSet::MAX_CPU).then_some(first..=last)
        };
        let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
        Ok(Self(ranges.context("expected a list of cores such as 0-8,12")?.into_iter().flatten().collect()))
    }
}

impl Cores {
    /// The generator's cores: those given, or else all that the servers leave.
    pub fn for_generator(given: Option<&Self>, servers: Option<&Self>) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let mut named = given.into_iter().chain(servers).flat_map(|cores| &cores.0);
        ensure!(named.all(|core| allowed.is_set(*core)), "some of those cores are not available here");
        let is_free =
            |core: &usize| allowed.is_set(*core) && !servers.is_some_and(|cores| cores.0.contains(core));
        let cores = given.cloned().unwrap_or_else(|| Self((0..CpuSet::MAX_CPU).filter(is_free).collect()));
        ensure!(
            cores.count() > 0 && cores.0.iter().all(is_free),
            "the generator needs cores apart from the servers'"
        );
        Ok(cores)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn list(&self) -> String {
        self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
    }

    /// Applies to the threads and processes that it starts from now on, too.
    pub fn pin_this_thread(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|core| set.set(*core));
        Ok(sched_setaffinity(None, &set)?)
    }
}

/// CPU time and memory since its start.
pub struct Meter<'a> {
    nodes: &'a [Node],
    own_start: f64,
    starts: Vec<Option<Duration>>,
    peaks: Vec<u64>,
    began: Instant,
    stolen_before: Vec<Duration>,
}

impl<'a> Meter<'a> {
    pub fn start(nodes: &'a [Node]) -> Self {
        let starts = nodes.iter().map(Node::cpu_time).collect();
        Self {
            nodes,
            own_start: own_cpu_seconds(),
            starts,
            peaks: vec![0; nodes.len()],
            began: Instant::now(),
            stolen_before: process::stolen_by_core(),
        }
    }

    pub fn sample_memory(&mut self) {
        for (peak, node) in self.peaks.iter_mut().zip(self.nodes) {
            *peak = node.resident_bytes().unwrap_or(0).max(*peak);
        }
    }

    /// This process's CPU seconds, and what each node used.
    pub fn read(&mut self) -> (f64, Vec<NodeUsage>) {
        self.sample_memory();
        let stolen = Vec::from_iter(
            process::stolen_by_core()
                .into_iter()
                .zip(&self.stolen_before)
                .map(|(now, before)| now.abs_diff(*before)),
        );
        let stolen_from = |cores: Vec<usize>| {
            let time: Duration = cores.iter().filter_map(|&core| stolen.get(core)).sum();
            time.div_duration_f64(self.began.elapsed()) / cores.len() as f64
        };
        let usage = |(index, node): (usize, &Node)| NodeUsage {
            name: node.name.clone(),
            cpu_seconds: node
                .cpu_time()
                .zip(self.starts[index])
                .map(|(now, start)| now.abs_diff(start).as_secs_f64()),
            stolen: node.pid.and_then(process::cores).map_or(0.0, stolen_from),
            peak_bytes: self.peaks[index],
        };
        (own_cpu_seconds() - self.own_start, self.nodes.iter().enumerate().map(usage).collect())
    }
}

fn own_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_of_cores_are_parsed_or_refused() {
        assert_eq!("4-6,0,5".parse::<Cores>().unwrap().list(), "0,4,5,6");
        for bad in ["", "3-1", "a", "0-", "0-99999999999"] {
            assert!(bad.parse::<Cores>().is_err(), "{bad:?}");
        }
    }
}
