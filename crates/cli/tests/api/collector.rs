//! A collector that reads OTLP with OpenTelemetry's own protocol types.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value as Any;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use serde_json::{Value, json};

#[derive(Default)]
pub struct Collected {
    pub spans: Vec<Span>,
    pub lines: Vec<LogRecord>,
    pub heads: Vec<String>,
    /// In place of 200. With 0 it never answers.
    pub refusal: Option<u16>,
    /// For a path, the status and headers to answer with, and the body.
    pub answers: BTreeMap<&'static str, (&'static str, Vec<u8>)>,
}

pub struct Collector {
    pub url: String,
    pub state: Arc<Mutex<Collected>>,
}

impl Collector {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let collector =
            Self { url: format!("http://{}", listener.local_addr().unwrap()), state: Arc::default() };
        let state = collector.state.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming() {
                let (mut stream, state) = (BufReader::new(stream.unwrap()), state.clone());
                std::thread::spawn(move || while take(&mut stream, &state).is_some() {});
            }
        });
        collector
    }

    pub fn spans(&self) -> Vec<Span> {
        self.state.lock().unwrap().spans.clone()
    }

    pub fn lines(&self) -> Vec<LogRecord> {
        self.state.lock().unwrap().lines.clone()
    }

    pub fn answer(&self, path: &'static str, status: &'static str, body: Vec<u8>) {
        self.state.lock().unwrap().answers.insert(path, (status, body));
    }

    pub fn refuse(&self, status: Option<u16>) {
        self.state.lock().unwrap().refusal = status;
    }
}

fn take(stream: &mut BufReader<TcpStream>, state: &Mutex<Collected>) -> Option<()> {
    let mut head = String::new();
    while stream.read_line(&mut head).ok()? > 2 {}
    let mut body = vec![0; head.lines().find_map(|it| it.strip_prefix("content-length: "))?.parse().ok()?];
    stream.read_exact(&mut body).ok()?;
    assert!(head.contains("content-type: application/x-protobuf"), "{head}");
    let mut state = state.lock().unwrap();
    let path = head.split(' ').nth(1)?;
    if let Some((status, body)) = state.answers.get(path) {
        let answer = format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n", body.len());
        return stream.get_mut().write_all(&[answer.as_bytes(), body].concat()).ok();
    }
    match (state.refusal, path.trim_start_matches("/moved")) {
        (Some(0), _) => return Some(()),
        (Some(_), _) => {}
        (None, "/v1/traces") => {
            for all in ExportTraceServiceRequest::decode(&*body).unwrap().resource_spans {
                assert_eq!(attribute(&all.resource.unwrap().attributes, "service.name"), "tidewell");
                state.spans.extend(all.scope_spans.into_iter().flat_map(|it| it.spans));
            }
        }
        (None, path) => {
            assert_eq!(path, "/v1/logs");
            let all = ExportLogsServiceRequest::decode(&*body).unwrap().resource_logs;
            state.lines.extend(all.into_iter().flat_map(|it| it.scope_logs).flat_map(|it| it.log_records));
        }
    }
    state.heads.push(head);
    let answer = format!("HTTP/1.1 {} X\r\ncontent-length: 0\r\n\r\n", state.refusal.unwrap_or(200));
    stream.get_mut().write_all(answer.as_bytes()).ok()
}

pub fn plain(value: &Option<AnyValue>) -> Value {
    match value.as_ref().and_then(|it| it.value.as_ref()) {
        Some(Any::StringValue(it)) => json!(it),
        Some(Any::IntValue(it)) => json!(it),
        Some(Any::DoubleValue(it)) => json!(it),
        Some(Any::BoolValue(it)) => json!(it),
        other => panic!("{other:?}"),
    }
}

pub fn attribute(all: &[KeyValue], key: &str) -> Value {
    all.iter().find(|it| it.key == key).map_or(Value::Null, |it| plain(&it.value))
}

pub fn hex(id: &[u8]) -> String {
    id.iter().map(|byte| format!("{byte:02x}")).collect()
}
