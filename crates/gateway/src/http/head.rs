//! What the API reads of a request's head, whether it came over HTTP or in a WebSocket's message.

use std::sync::Arc;

use hyper::Method;
use hyper::header::{AUTHORIZATION, HeaderValue, IF_MATCH, IF_NONE_MATCH};
use hyper::http::request::Parts;
use tidewell_model::{ApiError, Tenant};

use super::bad_request;
use crate::auth::Claims;

pub struct Head<'a> {
    pub method: &'a Method,
    pub path: &'a str,
    pub query: &'a str,
    pub credentials: Credentials<'a>,
    pub headers: Headers<'a>,
}

pub enum Credentials<'a> {
    Header(Option<&'a HeaderValue>),
    /// By the WebSocket, which ends when they expire.
    Checked(&'a Arc<Claims>),
}

#[derive(Default)]
pub struct Headers<'a> {
    pub key: Header<'a>,
    pub if_match: Header<'a>,
    pub if_none_match: Header<'a>,
    pub tenant: Header<'a>,
    pub traceparent: Header<'a>,
    pub tracestate: Vec<&'a str>,
    /// Those of the token with which a call began, if it goes on with another.
    pub first_claims: Header<'a>,
}

impl Headers<'_> {
    pub fn tenant(&self) -> Result<Option<Tenant>, ApiError> {
        let wrong = |_| {
            bad_request("Tidewell-Tenant takes the number that `GET /v1/spaces/{space}` gives as `tenant`")
        };
        self.tenant.get()?.map(|text| text.parse().map_err(wrong)).transpose()
    }
}

/// One that may appear once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Header<'a> {
    #[default]
    Absent,
    Given(&'a str),
    Malformed(&'static str),
}

impl<'a> Header<'a> {
    pub fn get(self) -> Result<Option<&'a str>, ApiError> {
        match self {
            Self::Absent => Ok(None),
            Self::Given(text) => Ok(Some(text)),
            Self::Malformed(name) => {
                Err(bad_request(format!("the header {name} must be given once, in UTF-8")))
            }
        }
    }

    fn add(&mut self, name: &'static str, value: &'a HeaderValue) {
        *self = match (*self, str::from_utf8(value.as_bytes())) {
            (Self::Absent, Ok(text)) => Self::Given(text),
            _ => Self::Malformed(name),
        };
    }
}

impl<'a> Head<'a> {
    pub fn of(parts: &'a Parts) -> Self {
        let (mut headers, mut authorization) = (Headers::default(), None);
        for (name, value) in &parts.headers {
            match *name {
                AUTHORIZATION => authorization = authorization.or(Some(value)),
                IF_MATCH => headers.if_match.add("if-match", value),
                IF_NONE_MATCH => headers.if_none_match.add("if-none-match", value),
                _ if name.as_str() == "idempotency-key" => headers.key.add("idempotency-key", value),
                _ if name.as_str() == "tidewell-tenant" => headers.tenant.add("tidewell-tenant", value),
                _ if name.as_str() == "traceparent" => headers.traceparent.add("traceparent", value),
                _ if name.as_str() == "tracestate" => headers.tracestate.extend(value.to_str()),
                _ if name.as_str() == "tidewell-first-claims" => {
                    headers.first_claims.add("tidewell-first-claims", value)
                }
                _ => {}
            }
        }
        let (path, query) = (parts.uri.path(), parts.uri.query().unwrap_or_default());
        Self { method: &parts.method, path, query, credentials: Credentials::Header(authorization), headers }
    }
}
