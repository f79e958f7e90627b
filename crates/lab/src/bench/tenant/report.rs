//! Each phase's figures, beside their targets.

use std::fmt;

use serde::Serialize;

use crate::bench::trouble::Target;
use crate::bench::{Finding, Latency, row};

#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub documents: u32,
    pub users: u32,
    pub rate: f64,
    pub sections: Vec<Section>,
}

#[derive(Debug, Serialize)]
pub struct Section {
    pub title: &'static str,
    pub findings: Vec<Finding>,
    pub latencies: Vec<(&'static str, Latency)>,
}

impl Section {
    pub(super) fn new(title: &'static str) -> Self {
        Self { title, findings: Vec::new(), latencies: Vec::new() }
    }

    pub(super) fn figure(
        mut self,
        name: &'static str,
        value: impl Into<Option<f64>>,
        unit: &'static str,
    ) -> Self {
        self.findings.push(Finding { name, value: value.into(), unit, target: None });
        self
    }

    /// The target of the last figure.
    pub(super) fn at_most(mut self, limit: f64) -> Self {
        self.findings.last_mut().expect("a figure comes first").target = Some(Target::AtMost(limit));
        self
    }

    pub(super) fn latency(mut self, name: &'static str, latency: Latency) -> Self {
        self.latencies.push((name, latency));
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, documents, users, rate, sections } = self;
        writeln!(f, "tenant, seed {seed}: every answer and update was right")?;
        writeln!(
            f,
            "{documents} documents, {users} watched queries, {} other watches, {rate:.0} events/s",
            2 * users
        )?;
        for Section { title, findings, latencies } in sections {
            writeln!(f, "\n{title}")?;
            findings.iter().try_for_each(|finding| row(f, finding.name, finding))?;
            latencies.iter().try_for_each(|(name, latency)| row(f, name, latency))?;
        }
        Ok(())
    }
}
