//! Notes as OpenTelemetry's spans and log records.

use opentelemetry_proto::tonic::collector::logs::v1::{ExportLogsServiceRequest, ExportLogsServiceResponse};
use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTraceServiceRequest, ExportTraceServiceResponse,
};
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs, SeverityNumber};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use prost::Message;
use serde::Serialize;
use tidewell_model::cluster::NodeInfo;
use tidewell_model::event::LogLevel;
use tidewell_model::trace::{Author, Fact, Line, Note, Step, TAG_OF_LINES};
use tidewell_model::{EventErrorCode, Name, Tenant, UnixMs};

use super::ids::{Sampler, span_of, span_of_run};

const SERVICE: &str = "tidewell";
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Spans or log records.
pub(super) trait Signal: Message + Sized + 'static {
    const NAME: &str;
    /// That of all notes which make one, if they share it.
    const TAG: Option<u32>;

    fn of(sampler: Sampler, note: Note, at: UnixMs) -> Option<Self>;

    fn request(resource: Resource, items: Vec<Self>) -> Vec<u8>;

    /// How many the collector has refused, and why, by the body of its answer.
    fn refused(answer: &[u8]) -> Option<(i64, String)>;
}

impl Signal for Span {
    const NAME: &str = "traces";
    const TAG: Option<u32> = None;

    fn of(sampler: Sampler, note: Note, at: UnixMs) -> Option<Self> {
        match note {
            Note::Step(step) => span(sampler, &step, at, None),
            Note::Spoilt(step) => span(sampler, &step, at, Some("broken_answer".into())),
            Note::Line(_) => None,
        }
    }

    fn request(resource: Resource, spans: Vec<Self>) -> Vec<u8> {
        let scope_spans = vec![ScopeSpans { scope: Some(scope()), spans, ..Default::default() }];
        let all = ResourceSpans { resource: Some(resource), scope_spans, ..Default::default() };
        ExportTraceServiceRequest { resource_spans: vec![all] }.encode_to_vec()
    }

    fn refused(answer: &[u8]) -> Option<(i64, String)> {
        let part = ExportTraceServiceResponse::decode(answer).ok()?.partial_success?;
        Some((part.rejected_spans, part.error_message))
    }
}

impl Signal for LogRecord {
    const NAME: &str = "logs";
    const TAG: Option<u32> = Some(TAG_OF_LINES);

    fn of(sampler: Sampler, note: Note, at: UnixMs) -> Option<Self> {
        if let Note::Line(line) = note { Some(log_record(sampler, line, at)) } else { None }
    }

    fn request(resource: Resource, log_records: Vec<Self>) -> Vec<u8> {
        let scope_logs = vec![ScopeLogs { scope: Some(scope()), log_records, ..Default::default() }];
        let all = ResourceLogs { resource: Some(resource), scope_logs, ..Default::default() };
        ExportLogsServiceRequest { resource_logs: vec![all] }.encode_to_vec()
    }

    fn refused(answer: &[u8]) -> Option<(i64, String)> {
        let part = ExportLogsServiceResponse::decode(answer).ok()?.partial_success?;
        Some((part.rejected_log_records, part.error_message))
    }
}

fn scope() -> InstrumentationScope {
    InstrumentationScope { name: SERVICE.into(), version: RELEASE.into(), ..Default::default() }
}

pub(super) fn resource(node: &NodeInfo) -> Resource {
    let attributes = vec![
        text("service.name", SERVICE),
        text("service.version", RELEASE),
        text("service.instance.id", node.name.as_str()),
        text("host.name", node.machine.as_str()),
    ];
    Resource { attributes, ..Default::default() }
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

fn text(key: &str, value: impl Into<String>) -> KeyValue {
    attribute(key, Value::StringValue(value.into()))
}

fn number(key: &str, value: impl Into<u64>) -> KeyValue {
    attribute(key, Value::IntValue(value.into() as i64))
}

/// A variant's name, as the API spells it.
fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|it| it.as_str().map(Into::into)).unwrap_or_default()
}

fn place(space: &Name, tenant: Tenant, program: &Name) -> Vec<KeyValue> {
    let mut attributes = Vec::with_capacity(12);
    attributes.extend([
        text("tidewell.space", space.as_str()),
        number("tidewell.tenant", tenant),
        text("tidewell.program", program.as_str()),
    ]);
    attributes
}

fn nanos(at: UnixMs) -> u64 {
    at.saturating_mul(1_000_000)
}

/// `None` for a step that is no span, or whose chain is not sampled. It gets only the kind of an error, since any
/// message may quote a payload, a user or a URL.
fn span(sampler: Sampler, step: &Step, ended_at: UnixMs, mut error: Option<String>) -> Option<Span> {
    let (verb, kind) = match step.fact {
        Fact::Posted => ("post", SpanKind::Server),
        Fact::Ran(_) => ("run", SpanKind::Consumer),
        Fact::Attempted(_) => ("request", SpanKind::Client),
        _ => return None,
    };
    let cause = step.cause();
    let trace = Some(sampler.trace_of(&step.id, &cause)).filter(|it| it.is_sampled)?;
    let mut attributes = place(step.id.space(), step.tenant, &step.program);
    let name = if let Fact::Attempted(attempt) = &step.fact {
        let (method, host) = step.stream.split_once(' ').unwrap_or_default();
        attributes.extend([
            text("tidewell.request.id", step.id.to_string()),
            text("http.request.method", method),
            text("tidewell.request.host", host),
            number("tidewell.attempt", attempt.number),
            number("tidewell.wait.queue_ms", step.at.saturating_sub(attempt.due_at)),
        ]);
        attributes.extend(attempt.status.map(|status| number("http.response.status_code", status)));
        error = match attempt.status {
            None => Some("no_answer".into()),
            Some(status @ 400..) => Some(status.to_string()),
            Some(_) => error,
        };
        format!("{verb} {}", step.stream)
    } else {
        attributes.extend([
            text("tidewell.stream", step.stream.as_str()),
            text("tidewell.event.id", step.id.to_string()),
        ]);
        format!("{verb} {}/{}", step.program, step.stream)
    };
    if let Fact::Ran(run) = &step.fact {
        let waits = run.waits(step.at, ended_at);
        attributes.extend([
            text("tidewell.event.kind", word(run.kind)),
            number("tidewell.attempt", run.attempt),
            number("tidewell.wait.queue_ms", waits.queue_ms),
            number("tidewell.wait.commit_ms", waits.commit_ms),
        ]);
        attributes.extend(waits.load_ms.map(|ms| number("tidewell.wait.load_ms", ms)));
        attributes.extend(waits.cpu_ms.map(|ms| attribute("tidewell.cpu_ms", Value::DoubleValue(ms))));
        match &run.error {
            // A rejection is a handler's answer, and no fault.
            Some((EventErrorCode::Rejected, _)) => {
                attributes.push(attribute("tidewell.rejected", Value::BoolValue(true)))
            }
            Some((code, _)) => error = Some(word(code)),
            None => {}
        }
    }
    let status = error.map(|kind| {
        attributes.push(text("error.type", kind));
        Status { message: String::new(), code: StatusCode::Error.into() }
    });
    Some(Span {
        trace_id: trace.id.to_be_bytes().into(),
        span_id: span_of(step).to_be_bytes().into(),
        parent_span_id: trace.parent_of(step, &cause).map(|id| id.to_be_bytes().into()).unwrap_or_default(),
        flags: 1,
        name,
        kind: kind.into(),
        start_time_unix_nano: nanos(step.at),
        end_time_unix_nano: nanos(ended_at.max(step.at)),
        attributes,
        status,
        ..Default::default()
    })
}

fn log_record(sampler: Sampler, line: Line, at: UnixMs) -> LogRecord {
    let severity = match line.line.level {
        LogLevel::Debug => SeverityNumber::Debug,
        LogLevel::Info => SeverityNumber::Info,
        LogLevel::Warn => SeverityNumber::Warn,
        LogLevel::Error => SeverityNumber::Error,
    };
    let mut record = LogRecord {
        time_unix_nano: nanos(at),
        observed_time_unix_nano: nanos(at),
        severity_number: severity.into(),
        severity_text: word(line.line.level),
        body: Some(AnyValue { value: Some(Value::StringValue(line.line.text)) }),
        attributes: place(&line.space, line.tenant, &line.program),
        ..Default::default()
    };
    match line.author {
        Author::Handler { event, cause, attempt } => {
            let trace = sampler.trace_of(&event, &cause);
            record.trace_id = trace.id.to_be_bytes().into();
            record.span_id = span_of_run(&event, attempt).to_be_bytes().into();
            record.flags = trace.is_sampled.into();
            record.attributes.push(text("tidewell.event.id", event.to_string()));
        }
        Author::Other(name) => record.attributes.push(text("tidewell.origin", name.as_str())),
    }
    record
}
