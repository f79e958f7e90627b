//! The error of a request.

use serde::{Deserialize, Serialize};

/// Why a request was not carried out, or may not have been.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// It is stored under the request's key, so no copy of the request has taken effect, or ever will.
    /// Between nodes, [`crate::request::Refusal::Kept`] says so.
    #[serde(skip)]
    pub is_kept: bool,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), is_kept: false }
    }

    pub fn kept(self) -> Self {
        Self { is_kept: true, ..self }
    }

    /// Names the event of a batch that it is for.
    pub fn about_event(self, index: usize) -> Self {
        Self { message: format!("events[{index}]: {}", self.message), ..self }
    }

    /// Whether a repeat under the same key may fare better, and so may an earlier attempt that is still on its way.
    pub fn leaves_key_open(&self) -> bool {
        self.code.is_retryable()
            || self.code == ErrorCode::LimitExceeded && self.message.starts_with(crate::limits::SPACE_IS_FULL)
    }

    pub fn over_its_share() -> Self {
        Self::new(ErrorCode::OverItsShare, "the cluster gets more requests than it can handle")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    InvalidName,
    InvalidId,
    InvalidJson,
    CompileError,
    /// A UUIDv7 key that is older than the retention.
    KeyExpired,
    Unauthorized,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    /// An idempotency key that was used for another request.
    KeyReused,
    /// The cluster cannot do without the node.
    NodeNeeded,
    /// A failure that its sender has had as its reply.
    AlreadyReplied,
    /// A change that was listed as a failure, and whose trigger has since been told of a later one. Or a node's release.
    Outdated,
    VersionMismatch,
    LimitExceeded,
    /// A derived value holds an error.
    DerivedError,
    Overloaded,
    /// No copy can read the document.
    LoadFailed,
    Unavailable,
    /// Some seed has a cluster's map or data.
    AlreadyFounded,
    /// The request names another tenant than the space has.
    WrongTenant,
    /// As `Overloaded`, which clients see, where the space as a whole asks for more than its share.
    #[serde(rename(serialize = "overloaded"))]
    OverItsShare,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        use ErrorCode::*;
        match self {
            BadRequest | InvalidName | InvalidId | InvalidJson | CompileError | KeyExpired => 400,
            Unauthorized => 401,
            Forbidden => 403,
            NotFound => 404,
            MethodNotAllowed => 405,
            KeyReused | NodeNeeded | AlreadyReplied | Outdated | AlreadyFounded | WrongTenant => 409,
            VersionMismatch => 412,
            LimitExceeded => 413,
            DerivedError => 422,
            Overloaded | OverItsShare => 429,
            LoadFailed => 500,
            Unavailable => 503,
        }
    }

    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Overloaded | Self::OverItsShare | Self::Unavailable)
    }
}
