//! HTTP itself: bodies, URLs and replies. Nothing here knows a route.

mod body;
mod fields;
mod head;
mod origins;
mod reply;
mod strangers;
mod url;

use tidewell_model::{ApiError, ErrorCode};

pub use body::{Account, BodyMemory, Charge, FREE_BYTES, READ_TIMEOUT, Source, Tab, Upload};
pub use fields::{Pairs, parse_object, present};
pub use head::{Credentials, Head, Header, Headers};
pub use origins::{AllowedOrigin, Origins, is_preflight};
pub use reply::{JSON, LEADER, Reply, error_reply, error_reply_with, json_reply, open_error_reply, reply_of};
pub use url::{decode, decode_path, page_limit, parse_param, query_pairs, query_params};

pub fn bad_request(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, message)
}
