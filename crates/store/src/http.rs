//! Programs' HTTP requests, as the node that makes them sees them.

use bytes::Bytes;
use encoding_rs::Encoding;
use tidewell_model::request::Secret;
use tidewell_model::{Millis, Name, Seq, Text, UnixMs};
use url::Url;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One attempt at a request. The node must answer each with an [`crate::HttpAnswer`], within a timeout
/// of its own. It must reach only allowed hosts, and follow no redirect.
#[derive(Debug, PartialEq, Eq)]
pub struct HttpJob {
    pub ticket: HttpTicket,
    pub method: Text,
    /// It and the headers' values may be secrets, so none of them may be logged.
    pub url: Secret,
    /// With `idempotency-key`.
    pub headers: Vec<(Text, Secret)>,
    pub body: Option<Bytes>,
    /// How long to wait for a silent server.
    pub timeout: Millis,
    /// Its program's `can` names the host.
    pub is_granted: bool,
    /// For traces.
    pub step: tidewell_model::trace::Step,
}

/// Names an attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HttpTicket {
    pub space: Name,
    pub host: Host,
    pub(crate) key: (UnixMs, Seq),
    pub(crate) has_reply: bool,
    /// All that the request's attempts had carried when this one began.
    pub(crate) secrets: Vec<Secret>,
}

impl HttpTicket {
    /// Whether a reply or a failure shows the headers or body of a response with this status.
    pub fn shows(&self, status: u16) -> bool {
        !is_worth_repeating(status) && (self.has_reply || !(200..300).contains(&status))
    }

    pub fn has_secrets(&self) -> bool {
        !self.secrets.is_empty()
    }
}

/// A URL's host and port, as a hash, since the URL may be a secret. The default stands for any that is not valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(u64);

impl Host {
    pub fn of(url: &str) -> Self {
        let hash = |url: Url| {
            Some(xxh3_64_with_seed(url.host_str()?.as_bytes(), url.port_or_known_default()?.into()))
        };
        Self(Url::parse(url).ok().and_then(hash).unwrap_or_default())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HttpResult {
    /// Any status.
    Response { status: u16, headers: Vec<(String, String)>, body: HttpBody },
    /// The node could not make the attempt yet, so it does not count.
    Unsent,
    /// A network error or a timeout: worth another attempt.
    Failed(String),
    /// This host, with its port if the URL has one, is not allowed.
    Forbidden(String),
    /// No attempt can succeed: the request or the response's head is not valid.
    Refused(String),
}

pub(crate) fn is_worth_repeating(status: u16) -> bool {
    matches!(status, 408 | 429 | 500..=599)
}

/// A response's body, or why there is none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HttpBody {
    /// From at most [`tidewell_model::limits::PAYLOAD_BYTES`].
    Text(String),
    /// As many bytes, which are not valid in their charset, or whose type is a binary one.
    Bytes { bytes: Vec<u8>, charset: &'static Encoding, has_binary_type: bool },
    /// By a network error or a timeout.
    CutOff(String),
    /// What is wrong with it, to follow "a body".
    Unusable(String),
}

impl HttpBody {
    /// With U+FFFD for what does not decode, unless its type says that it is no text.
    pub(crate) fn text(&self) -> Option<String> {
        match self {
            Self::Text(text) => Some(text.clone()),
            Self::Bytes { bytes, charset, has_binary_type } => {
                let (text, _, is_malformed) = charset.decode(bytes);
                (!(is_malformed && *has_binary_type)).then(|| text.into_owned())
            }
            Self::CutOff(_) | Self::Unusable(_) => None,
        }
    }
}
