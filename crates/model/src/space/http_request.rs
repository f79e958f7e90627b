//! A program's HTTP request, and how it is stored and sent.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use crate::event::ReplyTo;
use crate::{Millis, Name, Text};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Layout")]
pub struct HttpRequest {
    pub url: MaybeSecret,
    pub method: Text,
    pub headers: Vec<(Text, MaybeSecret)>,
    pub body: Option<Bytes>,
    pub reply_to: Option<ReplyTo>,
    /// How long an attempt waits for a silent server.
    pub timeout: Millis,
    /// A confined program made it, so it does not outlive that program's rights.
    pub is_confined: bool,
    /// The secret that signs each attempt.
    pub sign: Option<Name>,
    /// From version 6, in which each stored request has one, and a record of its attempts.
    pub policy: Option<Box<Policy>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Names it among its program's requests.
    pub key: Option<Text>,
    /// In place of the usual hour.
    pub retry: Option<Retry>,
    pub limit: Option<Limit>,
    /// The stream that gets the answer's parts.
    pub stream_to: Option<Name>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "RetryPolicy")]
pub struct Retry {
    /// With the first.
    pub attempts: Option<u32>,
    /// No attempt begins later than this after the first.
    pub span: Option<Millis>,
}

/// An attempt waits until those under the same name leave room for it, by its own request's numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub name: Text,
    pub rate: Option<Rate>,
    pub at_once: Option<u32>,
}

/// At most `count` attempts in any `window`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    pub count: u32,
    pub window: Millis,
}

impl Rate {
    pub fn per_second(rate: f64) -> Self {
        let count = rate.floor().max(1.0);
        Self { count: count as u32, window: (count * 1e3 / rate).ceil() as Millis }
    }
}

impl HttpRequest {
    /// Those whose values it sends.
    pub fn carried_secrets(&self) -> impl Iterator<Item = &Name> {
        let parts = [&self.url].into_iter().chain(self.headers.iter().map(|(_, value)| value));
        parts.filter_map(|part| if let MaybeSecret::Secret(name) = part { Some(name) } else { None })
    }

    /// With those headers, unless its program has given it a `traceparent`, or a `tracestate`, of its own.
    pub fn traced(&self, context: Option<super::cause::TraceContext<'_>>) -> Self {
        let lacks = |header| !self.headers.iter().any(|(name, _)| name.eq_ignore_ascii_case(header));
        let mut request = self.clone();
        if let Some((parent, state)) = context.filter(|_| lacks("traceparent")) {
            let state = state.filter(|_| lacks("tracestate")).map(|state| ("tracestate", state));
            let added = [("traceparent", parent)].into_iter().chain(state);
            request
                .headers
                .extend(added.map(|(name, value)| (name.into(), MaybeSecret::Plain(value.into()))));
        }
        request
    }

    pub fn policy(&self) -> &Policy {
        const USUAL: &Policy = &Policy { key: None, retry: None, limit: None, stream_to: None };
        self.policy.as_deref().unwrap_or(USUAL)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaybeSecret {
    Plain(String),
    /// Filled in at delivery.
    Secret(Name),
}

impl MaybeSecret {
    pub fn shown(&self) -> &str {
        match self {
            Self::Plain(text) => text,
            Self::Secret(_) => "[secret]",
        }
    }
}

/// Without a policy, a request has the bytes that it has had since format 4.
#[derive(Serialize, Deserialize)]
#[serde(rename = "HttpRequest")]
struct Layout<U = MaybeSecret, H = Vec<(Text, MaybeSecret)>, P = Box<Policy>> {
    url: U,
    method: Text,
    headers: H,
    body: Option<Bytes>,
    reply_to: Option<ReplyTo>,
    timeout: Millis,
    is_confined: bool,
    sign: RequestEnding<P>,
}

/// It has grown out of an `Option`.
#[derive(Serialize, Deserialize)]
enum RequestEnding<P> {
    None,
    Some(Name),
    WithPolicy(Option<Name>, P),
}

impl Serialize for HttpRequest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { url, method, headers, body, reply_to, timeout, is_confined, sign, policy } = self;
        let sign = match (sign.clone(), policy) {
            (sign, None) => sign.map_or(RequestEnding::None, RequestEnding::Some),
            (sign, Some(policy)) => RequestEnding::WithPolicy(sign, policy),
        };
        let (method, body, reply_to) = (method.clone(), body.clone(), reply_to.clone());
        Layout { url, method, headers, body, reply_to, timeout: *timeout, is_confined: *is_confined, sign }
            .serialize(serializer)
    }
}

impl From<Layout> for HttpRequest {
    fn from(Layout { url, method, headers, body, reply_to, timeout, is_confined, sign }: Layout) -> Self {
        let (sign, policy) = match sign {
            RequestEnding::None => (None, None),
            RequestEnding::Some(sign) => (Some(sign), None),
            RequestEnding::WithPolicy(sign, policy) => (sign, Some(policy)),
        };
        Self { url, method, headers, body, reply_to, timeout, is_confined, sign, policy }
    }
}
