//! `tidewell trace`.

use anyhow::{Result, anyhow};
use serde::Deserialize;
use tidewell_model::event::EventId;
use tidewell_model::{Millis, UnixMs};
use ureq::http::Method;

use super::connection::Connection;
use crate::client::Request;
use crate::output;

/// A chain of a hundred sends would otherwise leave the screen.
const DEEPEST_INDENT: usize = 12;

#[derive(clap::Args)]
#[command(
    after_help = "Nodes remember the times of their latest events, as many as fit in their --trace-memory."
)]
pub struct Trace {
    /// As `tidewell post --json`, a failure or a log line shows it
    #[arg(value_name = "EVENT_ID", value_parser = event_id)]
    event: EventId,
    #[command(flatten)]
    connection: Connection,
}

fn event_id(text: &str) -> Result<EventId> {
    text.trim().parse().map_err(|_| anyhow!("expected an event's id, such as shop~41-9f3c01d2ab"))
}

#[derive(Deserialize)]
struct Chain {
    hops: Vec<Hop>,
    truncated: bool,
    unreachable: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Hop {
    id: String,
    depth: usize,
    space: String,
    kind: Option<String>,
    to: Option<String>,
    status: String,
    error: Option<String>,
    attempt: Option<u32>,
    node: Option<String>,
    started_at: Option<UnixMs>,
    finished_at: Option<UnixMs>,
    waits: Option<Waits>,
    timers: Vec<Timer>,
    omitted_replies: usize,
    attempts: Vec<Attempt>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Waits {
    arrival_ms: Option<f64>,
    queue_ms: Option<f64>,
    load_ms: Option<f64>,
    cpu_ms: Option<f64>,
    commit_ms: Option<f64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Timer {
    to: String,
    due_at: UnixMs,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Attempt {
    started_at: UnixMs,
    finished_at: UnixMs,
    status: Option<u16>,
}

type Row = [String; 7];

impl Trace {
    pub fn run(self) -> Result<()> {
        let path = format!("/v1/spaces/{}/events/{}/trace", self.event.space(), self.event);
        let reply = self.connection.open()?.call(&Request::new(Method::GET, path))?;
        if self.connection.json {
            return output::line(&reply.text);
        }
        let Chain { hops, truncated, unreachable } = reply.parse()?;
        let start = hops.iter().filter_map(|hop| hop.started_at).min();
        if let Some(start) = start {
            output::line(format!("Began at {}", output::time(start)))?;
        }
        let headings = ["HOP", "STATUS", "AT", "TOOK", "SPENT IN", "NODE", "ID"].map(String::from);
        output::table(
            [headings].into_iter().chain(hops.iter().flat_map(|hop| hop.rows(start.unwrap_or(0)))),
        )?;
        if hops
            .iter()
            .any(|hop| hop.finished_at.is_none() && ["done", "failed", "unknown"].contains(&&*hop.status))
        {
            eprintln!(
                "No node remembers the runs that have no times, so some of what they led to may be missing."
            );
        }
        if !unreachable.is_empty() {
            eprintln!(
                "These nodes have not answered, so their hops may be missing: {}",
                unreachable.join(", ")
            );
        }
        if truncated {
            eprintln!("The chain has more hops than these. Trace one of the later ones for more.");
        }
        Ok(())
    }
}

fn duration(ms: f64) -> String {
    match ms {
        ..1_000.0 => format!("{} ms", (ms * 10.0).round() / 10.0),
        ..120_000.0 => format!("{:.2} s", ms / 1e3),
        _ => humantime::format_duration(std::time::Duration::from_secs(ms as u64 / 1_000)).to_string(),
    }
}

fn between(start: UnixMs, end: UnixMs) -> String {
    duration(Millis::saturating_sub(end, start) as f64)
}

impl Hop {
    fn rows(&self, start: UnixMs) -> Vec<Row> {
        let indent = |more: usize| "  ".repeat(self.depth.min(DEEPEST_INDENT) + more);
        let at = |time: UnixMs| format!("+{}", between(start, time));
        let what = match (self.kind.as_deref(), &self.to) {
            (Some("request"), Some(to)) => format!("request {to}"),
            (Some(kind), Some(to)) => format!("{kind} {}/{to}", self.space),
            _ => format!("event in {}", self.space),
        };
        let mut status = self.error.as_ref().unwrap_or(&self.status).clone();
        if let Some(attempt @ 2..) = self.attempt {
            status += &format!(", attempt {attempt}");
        }
        let own = [
            indent(0) + &what,
            status,
            self.started_at.map(at).unwrap_or_default(),
            self.started_at.zip(self.finished_at).map(|(start, end)| between(start, end)).unwrap_or_default(),
            self.waits.as_ref().map(Waits::parts).unwrap_or_default(),
            self.node.clone().unwrap_or_default(),
            self.id.clone(),
        ];
        let detail = |what: String, cells: [String; 3]| {
            let mut cells = [indent(1) + &what].into_iter().chain(cells);
            std::array::from_fn(|_| cells.next().unwrap_or_default())
        };
        let attempts = self.attempts.iter().map(|it| {
            let status = it.status.map_or("no answer".into(), |status| status.to_string());
            detail("attempt".into(), [status, at(it.started_at), between(it.started_at, it.finished_at)])
        });
        let timers = self
            .timers
            .iter()
            .map(|it| detail(format!("timer {}", it.to), ["set".into(), at(it.due_at), String::new()]));
        let omitted = (self.omitted_replies > 0).then(|| {
            detail(
                format!("{} more replies", self.omitted_replies),
                ["done".into(), String::new(), String::new()],
            )
        });
        [own].into_iter().chain(attempts).chain(timers).chain(omitted).collect()
    }
}

impl Waits {
    /// The longest comes first.
    fn parts(&self) -> String {
        let all = [
            ("arrival", self.arrival_ms),
            ("queue", self.queue_ms),
            ("loads", self.load_ms),
            ("CPU", self.cpu_ms),
            ("commit", self.commit_ms),
        ];
        let mut parts = Vec::from_iter(
            all.into_iter().filter_map(|(name, ms)| Some((name, ms.filter(|&it| it >= 0.05)?))),
        );
        parts.sort_by(|a, b| b.1.total_cmp(&a.1));
        Vec::from_iter(parts.into_iter().map(|(name, ms)| format!("{name} {}", duration(ms)))).join(", ")
    }
}
