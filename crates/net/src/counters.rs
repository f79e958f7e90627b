//! What the transport has done, for metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Beyond this, a write has lost its core.
const LONGEST_WRITE_NANOS: usize = 500_000;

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

/// Totals since the start, except for the last three, which tell the present.
#[derive(Debug, Default)]
pub struct Counters {
    pub messages_sent: Counter,
    /// Over a limit, or queued for a peer that could not be reached.
    pub messages_dropped: Counter,
    /// Each carries all the messages that had gathered for a peer, or a sign of life.
    pub writes: Counter,
    /// The time that the writes took, less what encrypting and copying their bytes must have taken.
    pub write_nanos: Counter,
    pub bytes_sent: Counter,
    pub bytes_received: Counter,
    pub connections_made: Counter,
    /// Connections that broke or could not be made.
    pub link_failures: Counter,
    /// Incoming connections that failed their handshake or found no room.
    pub connections_refused: Counter,
    pub open_connections: Counter,
    /// The peers that are being dialled.
    pub wanted_links: Counter,
    pub queued_bytes: Counter,
}

impl Counters {
    /// A byte takes about a nanosecond.
    pub(crate) fn note_write(&self, bytes: usize, took: Duration) {
        self.write_nanos.add((took.as_nanos() as usize).saturating_sub(bytes).min(LONGEST_WRITE_NANOS));
    }
}
