//! What the transport has done, for metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub(crate) fn subtract(&self, amount: usize) {
        self.0.fetch_sub(amount as u64, Relaxed);
    }
}

/// Totals since the start, except for the last two, which tell the present.
#[derive(Debug, Default)]
pub struct Counters {
    pub messages_sent: Counter,
    /// Over a limit, or queued for a peer that could not be reached.
    pub messages_dropped: Counter,
    /// Each carries all the messages that had gathered for a peer.
    pub writes: Counter,
    pub bytes_sent: Counter,
    pub bytes_received: Counter,
    pub connections_made: Counter,
    /// Connections that broke or could not be made.
    pub link_failures: Counter,
    /// Incoming connections that failed their handshake or found no room.
    pub connections_refused: Counter,
    pub open_connections: Counter,
    pub queued_bytes: Counter,
}
