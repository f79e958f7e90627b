//! Counts what a node sends to others, by kind of message.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_model::request::{Request, Response};
use tidewell_model::{Message, wire};

const KINDS: [&str; 9] = ["replica", "effect", "receipt", "call", "answer", "push", "feed", "time", "other"];

#[derive(Debug, Default)]
pub(crate) struct Sent([(AtomicU64, AtomicU64); KINDS.len()]);

impl Sent {
    /// Appends the message to the frame, and counts it.
    pub fn encode(&self, message: &Message, frame: &mut Vec<u8>) {
        let (start, (messages, bytes)) = (frame.len(), &self.0[kind_of(message)]);
        wire::encode(message, frame);
        messages.fetch_add(1, Relaxed);
        bytes.fetch_add((frame.len() - start) as u64, Relaxed);
    }

    /// Each kind, with its messages and their bytes.
    pub fn totals(&self) -> impl Iterator<Item = (&'static str, [u64; 2])> {
        KINDS
            .into_iter()
            .zip(self.0.iter().map(|(messages, bytes)| [messages, bytes].map(|it| it.load(Relaxed))))
    }
}

/// Its place in [`KINDS`].
fn kind_of(message: &Message) -> usize {
    match message {
        Message::Replica(_) => 0,
        Message::Call { request: Request::Deliver(_), .. } => 1,
        Message::Reply { result: Ok(Response::Delivered { .. }), .. } => 2,
        Message::Call { .. } | Message::Query { .. } | Message::Order { .. } => 3,
        Message::Reply { .. } => 4,
        Message::Push(_) | Message::Results(_) => 5,
        Message::Feed(_) => 6,
        Message::Time(_) => 7,
        _ => 8,
    }
}
