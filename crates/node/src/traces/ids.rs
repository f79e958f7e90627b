//! The ids of traces and spans. They follow from events' ids, so every node finds the same without being told.

use tidewell_model::Cause;
use tidewell_model::event::EventId;
use tidewell_model::trace::{Fact, Kind, Step};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

const POST: u64 = 0;

/// The share of chains to export, of those for which no client has decided.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sampler(pub f64);

pub(super) struct Trace {
    pub id: u128,
    pub is_sampled: bool,
    clients_span: Option<u64>,
}

impl Sampler {
    pub fn trace_of(self, event: &EventId, cause: &Cause) -> Trace {
        let of_client = cause.traceparent().and_then(|header| {
            let mut numbers = header.split('-').skip(1).map(|part| u128::from_str_radix(part, 16).ok());
            let (id, span, flags) = (numbers.next()??, numbers.next()??, numbers.next()??);
            Some(Trace { id, is_sampled: flags & 1 == 1, clients_span: Some(span as u64) })
        });
        of_client.unwrap_or_else(|| {
            let id = xxh3_128(cause.root(event).to_string().as_bytes());
            Trace { id, is_sampled: f64::from(id as u32) < self.0 * 2f64.powi(32), clients_span: None }
        })
    }
}

impl Trace {
    /// All that an event leads to hangs under its first run, and so do its retries.
    pub fn parent_of(&self, step: &Step, cause: &Cause) -> Option<u64> {
        match &step.fact {
            Fact::Ran(run) if run.attempt > 1 => Some(span_of_run(&step.id, 1)),
            Fact::Ran(run) if run.kind == Kind::Post => Some(span(&step.id, POST)),
            _ => cause.parent().map(|parent| span_of_run(parent, 1)).or(self.clients_span),
        }
    }

    pub fn header_for(&self, span: u64) -> String {
        format!("00-{:032x}-{span:016x}-01", self.id)
    }
}

pub(super) fn span_of(step: &Step) -> u64 {
    match &step.fact {
        Fact::Ran(run) => span_of_run(&step.id, run.attempt),
        // A new leader may repeat an attempt under its number.
        Fact::Attempted(attempt) => span(&step.id, step.at << 16 ^ u64::from(attempt.number)),
        _ => span(&step.id, POST),
    }
}

pub(super) fn span_of_run(event: &EventId, attempt: u32) -> u64 {
    span(event, attempt.max(1).into())
}

fn span(id: &EventId, seed: u64) -> u64 {
    xxh3_64_with_seed(id.to_string().as_bytes(), seed).max(1)
}
