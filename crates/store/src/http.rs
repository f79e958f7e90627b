//! Programs' HTTP requests, as the node that makes them sees them.

use bytes::Bytes;
use encoding_rs::Encoding;
use tidewell_model::outbox::Limit;
use tidewell_model::request::Secret;
use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, Name, Text, limits};
use url::Url;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format::rows::{PendingRequest, RequestKey};
use crate::{Action, HttpAnswer, PartRedactor};

/// What a shard asks of the node that makes its requests.
#[derive(Debug, PartialEq, Eq)]
pub enum HttpOrder {
    Start(Box<HttpJob>),
    /// The attempt's last part has committed.
    GoOn(AttemptId),
    /// The attempt is to be broken off. Its end is still reported.
    Stop(AttemptId),
    /// The same for all attempts of these spaces, whose leadership has ended. The next leader could neither count them,
    /// nor take their parts, nor break them off for a cancel.
    StopAll(HashRange),
}

impl From<HttpOrder> for Action {
    fn from(order: HttpOrder) -> Self {
        Self::Http(Box::new(order))
    }
}

/// What that node tells the shard, in this order.
#[derive(Debug)]
pub enum HttpNews {
    /// A [limited](HttpTicket::is_limited) attempt has been handed to its connection.
    Left(AttemptId),
    /// The next of a streamed answer, without secrets. Nothing more but a failure follows before [`HttpOrder::GoOn`].
    Part(AttemptId, String),
    Ended(HttpAnswer),
}

impl HttpNews {
    pub fn space(&self) -> &Name {
        match self {
            Self::Left(attempt) | Self::Part(attempt, _) => &attempt.space,
            Self::Ended(answer) => &answer.ticket.space,
        }
    }
}

impl From<HttpAnswer> for HttpNews {
    fn from(answer: HttpAnswer) -> Self {
        Self::Ended(answer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AttemptId {
    pub space: Name,
    pub(crate) key: RequestKey,
    pub(crate) number: u32,
}

/// A limit's name in its space. Those of a confined program are its own, so that it can use up no other's.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LimitName(Option<Name>, Text);

/// What a leader keeps in memory of a request that is due.
#[derive(Clone, Debug)]
pub struct Due {
    pub(crate) key: RequestKey,
    pub(crate) host: Host,
    pub(crate) limit: Option<Box<(LimitName, Limit)>>,
    pub(crate) is_streamed: bool,
    pub(crate) has_reply: bool,
    /// It has had a turn before.
    pub(crate) is_retry: bool,
    /// The most that it may have, if it lies in a row of its own.
    pub(crate) body_bytes: u32,
}

impl Due {
    /// `pending` is `None` if it cannot be read.
    pub(crate) fn new(key: RequestKey, host: Host, pending: Option<&PendingRequest>) -> Self {
        let limit = pending.and_then(|PendingRequest { program, request, .. }| {
            let limit = request.policy().limit.clone()?;
            Some(Box::new((
                LimitName(request.is_confined.then(|| program.clone()), limit.name.clone()),
                limit,
            )))
        });
        let body_bytes = |it: &PendingRequest| {
            it.request
                .body
                .as_ref()
                .map(|body| if body.is_empty() { limits::PAYLOAD_BYTES } else { body.len() })
        };
        Self {
            key,
            host,
            limit,
            body_bytes: pending.and_then(body_bytes).unwrap_or(0) as u32,
            is_streamed: pending.is_some_and(|it| it.request.policy().stream_to.is_some()),
            has_reply: pending.is_some_and(|it| it.request.reply_to.is_some()),
            is_retry: pending.is_some_and(|it| it.tries > 0 || it.attempt > 1 || key.0 > it.since),
        }
    }

    /// Its program has said how many its host takes, or it may last for minutes. So it does not count among the few
    /// that a space may have under way to one host.
    pub(crate) fn is_wide(&self) -> bool {
        self.limit.is_some() || self.is_streamed
    }
}

/// One attempt at a request. The node must answer each with an [`HttpAnswer`], within a timeout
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
    /// By the node's monotonic clock: from then on it must not leave, and ends as [`HttpResult::Unsent`].
    pub deadline: Option<Millis>,
    /// Its program's `can` names the host.
    pub is_granted: bool,
    /// For traces.
    pub step: tidewell_model::trace::Step,
}

impl HttpJob {
    pub fn is_late(&self, now: Millis) -> bool {
        self.deadline.is_some_and(|deadline| now >= deadline)
    }
}

/// Names an attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HttpTicket {
    pub space: Name,
    pub host: Host,
    pub(crate) key: RequestKey,
    /// From 1.
    pub attempt: u32,
    pub(crate) has_reply: bool,
    pub is_limited: bool,
    pub is_streamed: bool,
    /// All that the request's attempts had carried when this one began.
    pub(crate) secrets: Vec<Secret>,
}

impl HttpTicket {
    pub fn id(&self) -> AttemptId {
        AttemptId { space: self.space.clone(), key: self.key, number: self.attempt }
    }

    /// Whether the body of a response with this status is to be reported in parts.
    pub fn streams(&self, status: u16) -> bool {
        self.is_streamed && (200..300).contains(&status)
    }

    /// Whether a reply or a failure shows the headers or body of a response with this status.
    pub fn shows(&self, status: u16) -> bool {
        !is_worth_repeating(status) && (self.has_reply || !(200..300).contains(&status))
    }

    /// It is costly to make.
    pub fn part_redactor(&self) -> PartRedactor {
        PartRedactor::new(&self.secrets)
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
    /// All its parts have been taken.
    Streamed,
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
            Self::Streamed | Self::CutOff(_) | Self::Unusable(_) => None,
        }
    }
}
