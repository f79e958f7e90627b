//! Refusals that go by a space's state. A late attempt might not meet them, so they are kept under their keys.
//!
//! A full space's refusal is not, since its client is to repeat the request once there is room.

use tidewell_model::{ApiError, ErrorCode};

use super::idempotency::KeyClaim;
use crate::format::rows::FirstAnswer;
use crate::part;
use crate::rules::Edit;

/// Each is stored as a mismatch with this label in front.
const LABELS: [(ErrorCode, &str); 4] = [
    (ErrorCode::BadRequest, "bad request: "),
    (ErrorCode::Forbidden, "forbidden: "),
    (ErrorCode::NotFound, "not found: "),
    (ErrorCode::LimitExceeded, "limit exceeded: "),
];

pub(in crate::rules) fn kept_refusal(text: &str) -> ApiError {
    let labelled = LABELS.iter().find_map(|(code, label)| Some((*code, text.strip_prefix(label)?)));
    let (code, message) = labelled.unwrap_or((ErrorCode::VersionMismatch, text));
    ApiError::new(code, message).kept()
}

impl Edit<'_, part::Keys> {
    /// An edit of its own, since the one that was refused may have begun to write. Without room for it, it fails as
    /// any write to a full space does, which leaves the key open.
    pub fn keep_refusal(&mut self, claim: KeyClaim, error: ApiError) -> ApiError {
        let label = LABELS.iter().find(|(code, _)| *code == error.code && !error.leaves_key_open());
        let Some((_, label)) = label else { return error };
        self.keep_first_answer(Some(claim), FirstAnswer::Mismatch(format!("{label}{}", error.message)));
        error.kept()
    }
}
