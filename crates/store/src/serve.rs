//! Answers the requests that only read.

use tidewell_model::message::ReadJob;
use tidewell_model::request::Refusal;
use tidewell_model::storage::{ReadError, View};
use tidewell_model::{Message, Millis, NodeId, Now};

#[derive(Debug)]
pub struct Served {
    pub to: NodeId,
    pub message: Message,
    /// An injected fault holds the message back for this long.
    pub delay: Millis,
    /// This copy's disk failed a read.
    pub read_error: Option<ReadError>,
}

/// Answers a job, from an [`crate::Action::Read`] or a [`Message::Reread`], on any copy of the shard.
pub fn serve(job: ReadJob, _snapshot: &dyn View, _now: Now) -> Served {
    let message = Message::Reply { id: job.id, result: Err(Refusal::Unsure) };
    Served { to: job.asker, message, delay: 0, read_error: None }
}
