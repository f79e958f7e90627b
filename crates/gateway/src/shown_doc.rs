//! A document as reads and watches show it.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;
use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::load::Versioned;
use tidewell_model::{ApiError, DocId, ErrorCode, EventError, EventErrorCode, Json, Seq};

use crate::auth::{Claims, Right};

const UNTOLD: &str =
    "the program has failed; a token with `operate`, or that may read the whole space, is told why";
const UNTOLD_LOAD: &str = "no copy can read something that this needs; a token with `operate`, or that may read the whole space, is told what";

/// How much a client is told of an error of a derived value, index or query, which may quote any document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disclosure {
    Code,
    All,
}

impl Disclosure {
    pub fn to(claims: &Claims) -> Self {
        let sees_all = claims.has_any(Right::Operate)
            || claims.has_any(Right::Deploy)
            || claims.require(Right::Read, "").is_ok();
        if sees_all { Self::All } else { Self::Code }
    }

    /// A rejection is what a program chose to answer, and without a handler nothing has been read.
    pub fn of(self, error: &EventError) -> Cow<'_, EventError> {
        match (self, error.code) {
            (Self::All, _) | (_, EventErrorCode::Rejected | EventErrorCode::NoHandler) => {
                Cow::Borrowed(error)
            }
            (Self::Code, code) => Cow::Owned(EventError::new(code, UNTOLD)),
        }
    }

    /// For a read that has failed as a whole.
    pub fn of_refusal(self, error: ApiError) -> ApiError {
        let message = match error.code {
            _ if self == Self::All => return error,
            ErrorCode::LoadFailed => UNTOLD_LOAD.into(),
            _ if error.message.ends_with(NO_ROOM_TO_GROW) => {
                format!("a derived value or index {NO_ROOM_TO_GROW}")
            }
            _ => return error,
        };
        ApiError { message, ..error }
    }
}

/// That of a connection's latest token, which its watches share.
#[derive(Clone, Default)]
pub struct LatestDisclosure(Arc<AtomicBool>);

impl LatestDisclosure {
    pub fn to(claims: &Claims) -> Self {
        let new = Self::default();
        new.follow(claims);
        new
    }

    pub fn follow(&self, claims: &Claims) {
        self.0.store(Disclosure::to(claims) == Disclosure::All, Ordering::Relaxed);
    }

    pub fn get(&self) -> Disclosure {
        if self.0.load(Ordering::Relaxed) { Disclosure::All } else { Disclosure::Code }
    }
}

#[derive(Serialize)]
pub struct ShownDoc<'a> {
    id: &'a DocId,
    version: Seq,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<&'a Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Json>,
}

impl<'a> ShownDoc<'a> {
    pub fn new(id: &'a DocId, doc: Option<&'a Versioned>, disclosure: Disclosure) -> Self {
        Self {
            id,
            version: doc.map_or(0, |doc| doc.version),
            value: doc.and_then(|doc| doc.value.as_ref().ok()),
            error: doc.and_then(|doc| doc.value.as_ref().err()).map(|error| disclosure.of(error).to_json()),
        }
    }
}
