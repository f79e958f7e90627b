//! Trial: which messages are recorded.

use tidewell_model::Message;
use tidewell_model::request::Request;
pub use tidewell_net::probe::*;

pub fn note(kind: u64, message: &Message, extra: u64) {
    let (id, what) = match message {
        Message::Call { id, request: Request::Post { .. }, .. } => (id, 1),
        Message::Call { id, request: Request::Deliver(_), .. } => (id, 2),
        Message::Call { id, request: Request::Read(_), .. } => (id, 3),
        Message::Reply { id, .. } => (id, 0),
        _ => return,
    };
    let key = (id.boot ^ u64::from(id.lane)).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(id.number);
    record(kind, key, what | extra << 8);
}
