//! What goes to a node, and what comes back.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use hyper::{HeaderMap, Method, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tidewell_model::ids::excerpt;
use tokio::sync::mpsc::UnboundedSender;

#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    /// With its query, escaped.
    pub path: String,
    /// Names are in lower case. `authorization` replaces the client's own.
    pub headers: Vec<(&'static str, String)>,
    pub body: Bytes,
    /// How long the node may hold the request on purpose; sent as `wait=SECONDS`.
    pub wait: Duration,
    pub(super) tap: Option<Tap>,
}

/// Gets the pieces of an answer over HTTP as they come.
#[derive(Clone, Debug)]
pub(super) struct Tap(pub UnboundedSender<Bytes>);

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            headers: Vec::new(),
            body: Bytes::new(),
            wait: Duration::ZERO,
            tap: None,
        }
    }

    pub fn get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path)
    }

    /// A request for `/v1/spaces/{space}/{rest}`.
    pub fn in_space(method: Method, space: &str, rest: impl fmt::Display) -> Self {
        Self::new(method, format!("/v1/spaces/{space}/{rest}"))
    }

    /// Posts an event, whose payload is the body.
    pub fn event(space: &str, program: &str, stream: &str) -> Self {
        Self::in_space(Method::POST, space, format_args!("programs/{program}/streams/{stream}"))
    }

    pub fn doc(method: Method, space: &str, id: &str) -> Self {
        Self::in_space(method, space, format_args!("docs/{}", escape(id)))
    }

    pub fn body(self, body: impl Into<Bytes>) -> Self {
        Self { body: body.into(), ..self }
    }

    pub fn json(self, body: &Value) -> Self {
        self.body(body.to_string())
    }

    pub fn header(mut self, name: &'static str, value: impl Into<String>) -> Self {
        self.headers.push((name, value.into()));
        self
    }

    pub fn key(self, key: impl Into<String>) -> Self {
        self.header("idempotency-key", key)
    }

    pub fn wait(self, wait: Duration) -> Self {
        Self { wait, ..self }
    }

    pub(super) fn space(&self) -> Option<&str> {
        self.path.strip_prefix("/v1/spaces/")?.split('/').next()
    }

    pub(super) fn uri(&self) -> Result<Uri, hyper::http::uri::InvalidUri> {
        self.target().try_into()
    }

    /// The path with all of its query.
    pub(super) fn target(&self) -> String {
        if self.wait.is_zero() {
            return self.path.clone();
        }
        let separator = if self.path.contains('?') { '&' } else { '?' };
        format!("{}{separator}wait={}", self.path, self.wait.as_secs_f64())
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.method, self.path)
    }
}

/// Escapes a document's id for a path or a query.
pub fn escape(text: &str) -> impl fmt::Display {
    const SPECIAL: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'@');
    utf8_percent_encode(text, SPECIAL)
}

#[derive(Clone, Debug)]
pub struct Response {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Response {
    /// Such an answer says nothing about whether the request took effect.
    pub fn is_retryable(&self) -> bool {
        matches!(self.status, 429 | 503)
    }

    /// A proxy's own page may have any status, so it settles no write. What is too large is not passed on.
    pub(super) fn is_final_for(&self, request: &Request) -> bool {
        let is_keyed = request.headers.iter().any(|(name, _)| *name == "idempotency-key");
        let is_nodes = || match self.status {
            ..300 => self.body.starts_with(b"{\"") && self.body.trim_ascii_end().ends_with(b"}"),
            413 | 414 | 431 => true,
            _ => self.json().is_ok_and(|it: Value| it["error"]["code"].is_string()),
        };
        let is_write = is_keyed && request.method != Method::GET && request.space().is_some();
        !self.is_retryable() && (!is_write || is_nodes())
    }

    /// The body, whatever the status.
    pub fn json<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        serde_json::from_slice(&self.body).with_context(|| format!("unexpected answer: {self}"))
    }

    /// Itself, if its status is 2xx.
    pub fn success(self) -> anyhow::Result<Self> {
        ensure!((200..300).contains(&self.status), "{self}");
        Ok(self)
    }
}

impl fmt::Display for Response {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.status, excerpt(&String::from_utf8_lossy(&self.body)))
    }
}

/// No whole response came.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct TransportError {
    /// If false, the request certainly had no effect.
    pub may_have_been_sent: bool,
    pub message: String,
}

impl TransportError {
    pub(super) fn unsent(error: impl fmt::Display) -> Self {
        Self { may_have_been_sent: false, message: error.to_string() }
    }
}
