//! The error of an event, which unlike a request's is stored.

use serde::{Deserialize, Serialize};

use crate::{Json, Text};

/// Why an event failed, or the error that a derived value holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct EventError {
    pub code: EventErrorCode,
    pub message: String,
    /// The program's stack, in the source's own line numbers.
    pub stack: Option<String>,
    /// What `ctx.reject` was given. For what a handler has thrown, the failed value or index that it had read.
    pub reason: Option<Text>,
    pub data: Option<Json>,
}

impl EventError {
    pub fn new(code: EventErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), stack: None, reason: None, data: None }
    }

    /// Whether a handler has thrown it after it read another's error, which it may quote.
    pub fn follows_a_failed_read(&self) -> bool {
        self.code == EventErrorCode::HandlerThrew && self.reason.is_some()
    }

    pub fn byte_len(&self) -> usize {
        let texts = [Some(self.message.as_str()), self.stack.as_deref(), self.reason.as_deref()];
        texts.into_iter().flatten().map(str::len).sum::<usize>()
            + self.data.as_ref().map_or(0, Json::byte_len)
    }

    /// The error as clients and programs see it.
    pub fn to_json(&self) -> Json {
        #[derive(Serialize)]
        struct Shown<'a> {
            code: EventErrorCode,
            message: &'a str,
            retryable: bool,
            #[serde(skip_serializing_if = "Option::is_none")]
            stack: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            reason: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            data: Option<&'a Json>,
        }
        Json::of(&Shown {
            code: self.code,
            message: &self.message,
            retryable: false,
            stack: self.stack.as_deref(),
            reason: self.reason.as_deref().filter(|_| !self.follows_a_failed_read()),
            data: self.data.as_ref(),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventErrorCode {
    HandlerThrew,
    Rejected,
    LoadFailed,
    LimitExceeded,
    InvalidValue,
    NoHandler,
    Undeliverable,
    /// A confined program lacks a right.
    Forbidden,
    Paused,
    /// A program has cancelled or replaced its request. From version 6.
    Cancelled,
}
