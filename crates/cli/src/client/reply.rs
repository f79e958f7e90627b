//! A node's answer, and the errors that it or its absence stands for.

use std::fmt::{self, Display};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tidewell_model::Seq;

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
}

impl Reply {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(&self.text)
            .with_context(|| format!("the answer (HTTP {}) does not look like tidewell's", self.status))
    }

    /// A node's own refusals are JSON.
    pub(super) fn is_too_large_for_a_proxy(&self) -> bool {
        self.status == 413 && self.parse::<Failure>().is_err()
    }

    /// Fails with the [`Refusal`] that it holds, if any.
    pub fn success(self) -> Result<Self> {
        if self.status < 300 {
            return Ok(self);
        }
        let error = self.parse::<Failure>().map_or_else(|error| error, |body| body.error.into());
        Err(if self.is_open { error.context(NoAnswer) } else { error })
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
    pub stack: Option<String>,
    pub file: Option<String>,
    pub line: Option<u32>,
    pub column: Option<u32>,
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
        }
    }
}

impl std::error::Error for Refusal {}

/// No answer came, so a write may or may not have taken effect.
#[derive(Debug, thiserror::Error)]
#[error("the cluster gave no final answer, so a write may or may not have taken effect")]
pub struct NoAnswer;
