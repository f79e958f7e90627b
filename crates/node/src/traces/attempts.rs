//! The steps and metrics of the attempts at programs' requests.

use std::time::Instant;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Registry, Unit};
use tidewell_gateway::Latencies;
use tidewell_model::trace::{Fact, Note};
use tidewell_store::{HttpAnswer, HttpBody, HttpJob, HttpResult};

use super::Traces;
use super::ids::span_of;

const RESULTS: [&str; 6] = ["2xx", "3xx", "4xx", "5xx", "no_answer", "refused"];

#[derive(Default)]
pub(super) struct AttemptMetrics {
    results: Family<[(&'static str, &'static str); 1], Counter>,
    repeats: Counter,
    under_way: Gauge,
    durations: Latencies,
}

impl AttemptMetrics {
    pub fn register(&self, registry: &mut Registry) {
        RESULTS.into_iter().for_each(|result| _ = self.results.get_or_create(&[("result", result)]));
        let registry = registry.sub_registry_with_prefix("tidewell_outgoing");
        registry.register("attempts", "Attempts at programs' HTTP requests", self.results.clone());
        registry.register("repeats", "Those that were not their request's first", self.repeats.clone());
        registry.register("under_way", "Attempts that have begun and not ended", self.under_way.clone());
        let help = "Time from the start of an attempt to the end of its answer";
        registry.register_with_unit("duration", help, Unit::Seconds, self.durations.clone());
    }
}

impl Traces {
    /// Has an attempt made, and notes how it went.
    pub async fn of_attempt<Answer: Future<Output = HttpAnswer>>(
        &self,
        mut job: HttpJob,
        attempt: impl FnOnce(HttpJob) -> Answer,
    ) -> HttpAnswer {
        job.step.at = self.clock.now().wall;
        let (mut step, began, metrics) = (job.step.clone(), Instant::now(), &self.attempts);
        self.lead_trace_through(&mut job);
        metrics.under_way.inc();
        let answer = attempt(job).await;
        metrics.under_way.dec();
        let is_spoilt = matches!(
            *answer.result(),
            HttpResult::Response { status: status @ ..400, body: HttpBody::CutOff(_) | HttpBody::Unusable(_), .. }
                if answer.ticket.shows(status)
        );
        let (status, result) = match *answer.result() {
            HttpResult::Unsent => return answer,
            HttpResult::Response { status, .. } if is_spoilt => (Some(status), "no_answer"),
            HttpResult::Response { status, .. } => {
                (Some(status), RESULTS[usize::from(status / 100).clamp(2, 5) - 2])
            }
            HttpResult::Forbidden(_) | HttpResult::Refused(_) => (None, "refused"),
            _ => (None, "no_answer"),
        };
        metrics.results.get_or_create(&[("result", result)]).inc();
        metrics.durations.observe(began.elapsed());
        if let Fact::Attempted(attempt) = &mut step.fact {
            attempt.status = status;
            metrics.repeats.inc_by((attempt.number > 1).into());
        }
        self.note_as(if is_spoilt { Note::Spoilt } else { Note::Step }, step);
        answer
    }

    /// Where a request passes its client's `traceparent` on, the server's spans are to hang under the attempt's.
    fn lead_trace_through(&self, HttpJob { step, headers, .. }: &mut HttpJob) {
        let (Some(exporter), cause) = (&self.exporter, step.cause()) else { return };
        let trace = exporter.sampler.trace_of(&step.id, &cause);
        for (name, value) in headers.iter_mut().filter(|_| trace.is_sampled) {
            if name == "traceparent" && cause.traceparent().is_some_and(|clients| clients == value.0) {
                value.0 = trace.header_for(span_of(step));
            }
        }
    }
}
