//! How a call goes wrong, and the errors of a run that passes a limit.

use tidewell_model::limits::RUN_MEMORY_BYTES;
use tidewell_model::{ApiError, EventError, EventErrorCode, Json};

/// Why a call has no ordinary reply.
pub enum Refusal {
    /// Throws a `TypeError` with this message.
    Misuse(String),
    /// Ends the run with this message and its stack.
    Forbidden(String),
    /// Throws an error that this JSON describes.
    Raise(Json),
    /// The guest is to wait, and then to repeat its call.
    Blocked,
    /// Ends the run.
    Fail(Box<EventError>),
}

impl Refusal {
    pub fn fail(code: EventErrorCode, message: String) -> Self {
        Self::Fail(Box::new(EventError::new(code, message)))
    }
}

impl From<ApiError> for Refusal {
    fn from(error: ApiError) -> Self {
        Self::Misuse(error.message)
    }
}

/// `libraries.js` turns this into a `RangeError`.
pub fn range_error(message: impl std::fmt::Display) -> Refusal {
    Refusal::Raise(Json::of(&serde_json::json!({ "message": message.to_string(), "code": "RangeError" })))
}

pub fn exceeded(limit: String) -> Box<EventError> {
    Box::new(EventError::new(EventErrorCode::LimitExceeded, format!("the run exceeded its limit of {limit}")))
}

pub fn out_of_memory() -> Box<EventError> {
    exceeded(format!("{} MiB of memory", RUN_MEMORY_BYTES >> 20))
}

pub fn out_of_stack() -> Box<EventError> {
    exceeded("stack space: its calls are nested too deeply".into())
}
