//! A node's answer, and the errors that it or its absence stands for.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tidewell_model::Seq;
use ureq::http::Method;

use super::Request;
use super::lookout::Arriving;

/// A node's answer that is not to be retried.
pub struct Reply {
    pub status: u16,
    pub text: String,
    /// In place of the text, if a binary request succeeds.
    pub bytes: Vec<u8>,
    /// Its `ETag`.
    pub version: Option<Seq>,
    /// What a webhook's delivery has become.
    pub event: Option<String>,
    /// In place of the text, if an endless request succeeds.
    pub stream: Option<Arriving>,
    /// It refuses a write, but an attempt that got no answer may take effect all the same.
    pub is_open: bool,
    /// It refuses a write, and holds only for this copy of it: a proxy may have sent another before.
    pub(super) is_for_one_copy: bool,
    /// A proxy's own page may have any status, whatever the node has done.
    pub(super) is_from_node: bool,
    pub(super) date: Option<Timestamp>,
}

impl Reply {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(&self.text).with_context(|| self.strangeness())
    }

    fn strangeness(&self) -> String {
        format!("the answer (HTTP {}) does not look like tidewell's", self.status)
    }

    /// Whether it has the form of a node's answer to the request.
    pub(super) fn fits(&self, request: &Request, media_type: &str) -> bool {
        let has = |field| self.parse::<BTreeMap<String, IgnoredAny>>().is_ok_and(|it| it.contains_key(field));
        let path = request.path.split('?').next().unwrap_or_default();
        match self.status {
            300.. => self.parse::<serde_json::Value>().is_ok_and(|body| {
                body["error"]["retryable"].is_boolean()
                    || (body["status"] == "failed" && body["seq"].is_u64())
            }),
            _ if request.is_endless => media_type.starts_with("text/event-stream"),
            _ if request.is_binary => media_type.starts_with("application/octet-stream"),
            _ if self.event.is_some() => true,
            _ if request.method == Method::GET && request.path.contains("/doc?") => self.version.is_some(),
            _ if request.method == Method::POST && path == "/v1/restore" => {
                self.parse::<Option<String>>().is_ok()
            }
            _ => request.field_of_success().map_or_else(|| self.parse::<IgnoredAny>().is_ok(), has),
        }
    }

    /// Whether asking again would tell no more. What is too large is refused before it is passed on.
    pub(super) fn is_final(&self) -> bool {
        match self.is_from_node {
            true => !matches!(self.status, 429 | 503),
            false => matches!(self.status, 413 | 414 | 431),
        }
    }

    /// Its date, if the request was refused for its key's age, and no other attempt is open.
    pub(super) fn date_for_a_new_key(&self) -> Option<Timestamp> {
        let is_expired = || self.parse::<Failure>().is_ok_and(|body| body.error.code == "key_expired");
        self.date.filter(|_| self.status == 400 && !self.is_open && is_expired())
    }

    /// Whether it is a refusal that is stored under the request's key, and so holds for every copy.
    pub(super) fn is_kept(&self) -> bool {
        self.status >= 400 && self.parse::<Failure>().is_ok_and(|body| body.error.kept)
    }

    pub(super) fn is_of_a_full_space(&self) -> bool {
        self.status == 413 && self.parse::<Failure>().is_ok_and(|body| body.error.retryable)
    }

    /// Whether it goes by a token or by the cluster's state, and is not stored under the request's key.
    pub(super) fn may_differ_between_copies(&self) -> bool {
        matches!(self.status, 401 | 403 | 404 | 409 | 413) && !self.is_kept()
    }

    pub(super) fn is_too_large_for_a_proxy(&self) -> bool {
        self.status == 413 && !self.is_from_node
    }

    /// Fails with the [`Refusal`] that it holds, if any.
    pub fn success(self) -> Result<Self> {
        let error = match self.status {
            _ if !self.is_from_node => anyhow::Error::msg(self.strangeness()),
            ..300 => return Ok(self),
            _ => self.parse::<Failure>().map_or_else(
                |error| error,
                |body| {
                    Refusal { may_have_taken_effect: self.is_for_one_copy && !self.is_open, ..body.error }
                        .into()
                },
            ),
        };
        Err(if self.is_open { error.context(NoAnswer::ToWrite) } else { error })
    }
}

#[derive(Deserialize)]
struct Failure {
    error: Refusal,
}

/// The error of a request or an event, as the API gives it.
#[derive(Debug, Deserialize)]
pub struct Refusal {
    pub code: String,
    pub message: String,
    #[serde(default)]
    pub retryable: bool,
    #[serde(default)]
    kept: bool,
    #[serde(skip)]
    pub may_have_taken_effect: bool,
    pub stack: Option<String>,
    pub file: Option<String>,
    pub line: Option<u32>,
    pub column: Option<u32>,
    /// Among several programs: the one that the error is of, and the messages of all that do not compile.
    pub program: Option<String>,
    #[serde(default)]
    pub programs: BTreeMap<String, String>,
}

/// Whether the error is a node's refusal with this code.
pub fn is_refusal(error: &anyhow::Error, code: &str) -> bool {
    error.downcast_ref().is_some_and(|refusal: &Refusal| refusal.code == code)
}

impl Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)?;
        match (self.code.as_str(), &self.stack) {
            (_, Some(stack)) => write!(f, "\n{}", stack.trim_end()),
            // No token gives a program a right.
            ("forbidden", _) if self.message.starts_with("the program ") => Ok(()),
            ("unauthorized" | "forbidden", _) => f.write_str("; `tidewell token` signs tokens"),
            _ => Ok(()),
        }?;
        if self.may_have_taken_effect {
            f.write_str("\nIf a proxy has sent this write twice, its first copy may have taken effect")?;
        }
        Ok(())
    }
}

impl std::error::Error for Refusal {}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoAnswer {
    #[error("the cluster gave no final answer")]
    ToRead,
    #[error("the cluster gave no final answer, so a write may or may not have taken effect")]
    ToWrite,
}
