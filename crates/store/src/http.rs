//! Programs' HTTP requests, as the node that makes them sees them.

use tidewell_model::request::Secret;
use tidewell_model::{Name, Seq, Text, UnixMs};

/// One attempt at a request. The node must answer each with [`crate::Shard::on_http`], within a timeout
/// of its own. It must reach only allowed hosts, and follow no redirect.
#[derive(Debug, PartialEq, Eq)]
pub struct HttpJob {
    pub ticket: HttpTicket,
    pub method: Text,
    /// It and the headers' values may be secrets, so none of them may be logged.
    pub url: Secret,
    /// With `idempotency-key`.
    pub headers: Vec<(Text, Secret)>,
    pub body: Option<String>,
}

/// Names an attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HttpTicket {
    pub space: Name,
    pub(crate) key: (UnixMs, Seq),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HttpResult {
    /// Any status. The body has at most [`tidewell_model::limits::PAYLOAD_BYTES`].
    Response { status: u16, headers: Vec<(String, String)>, body: String },
    /// A network error or a timeout: worth another attempt.
    Failed(String),
    /// No attempt can succeed: the host is not allowed, the request is not valid or the body is too large.
    Refused(String),
}
