//! Why a request could not be carried out.

use tidewell_model::storage::ReadError;
use tidewell_model::version::Version;
use tidewell_model::{ApiError, ErrorCode};

use crate::keyring::KeyId;

pub type Result<T> = std::result::Result<T, Problem>;

#[derive(Debug)]
pub enum Problem {
    /// The rules forbid it.
    Refused(ApiError),
    /// This copy's disk failed. Another copy may do better.
    Disk(ReadError),
    /// A row of this kind was read, but makes no sense.
    Malformed(&'static str),
    /// A row is in this format, which only a later release knows. Unlike a malformed one, nothing may pass over it.
    LaterFormat(Version),
    /// A secret is encrypted with a key that this node does not have.
    NoKey(KeyId),
}

impl Problem {
    pub fn refused(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Refused(ApiError::new(code, message))
    }

    pub fn not_found(message: impl Into<String>) -> Self {
        Self::refused(ErrorCode::NotFound, message)
    }

    /// The same request may succeed later.
    pub fn overloaded(message: impl Into<String>) -> Self {
        Self::refused(ErrorCode::Overloaded, message)
    }

    pub fn time_in_doubt() -> Self {
        Self::refused(ErrorCode::Unavailable, "this depends on the time, and too few machines agree on it")
    }

    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Disk(_) | Self::Malformed(_))
    }

    /// The error to show once no other copy is left to try.
    pub fn into_error(self) -> ApiError {
        match self {
            Self::Refused(error) => error,
            Self::Disk(error) => ApiError::new(ErrorCode::LoadFailed, error.to_string()),
            Self::NoKey(key) => ApiError::new(
                ErrorCode::LoadFailed,
                format!("a stored secret is encrypted with the key {key}, of another secret of the cluster"),
            ),
            Self::LaterFormat(format) => ApiError::new(
                ErrorCode::Unavailable,
                format!("a stored row has format {format}, which only a later release of tidewell can read"),
            ),
            Self::Malformed(kind) => {
                ApiError::new(ErrorCode::LoadFailed, format!("a stored {kind} is malformed"))
            }
        }
    }
}

impl From<ReadError> for Problem {
    fn from(error: ReadError) -> Self {
        Self::Disk(error)
    }
}

/// For a row that is about to be replaced or deleted, where a malformed one must not stand in the way.
pub fn absent_if_malformed<T>(row: Result<Option<T>>) -> Result<Option<T>> {
    match row {
        Err(Problem::Malformed(kind)) => {
            report_malformed(kind);
            Ok(None)
        }
        other => other,
    }
}

#[cold]
pub fn report_malformed(kind: &str) {
    tracing::error!(kind, "a stored row is malformed, and is passed over");
}
