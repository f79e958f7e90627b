//! The thread that scrubs a store's disk.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use tidewell_model::ShardId;
use tidewell_replica::disk::{Copies, Scrubber};
use tidewell_replica::{GroupStatus, WriteError};

use super::inbox::{Input, StoreInbox};

/// A start has enough to read, so the first pass waits for this part of a period, or up to twice that. Stores
/// that start together should not all give up damaged states together.
const FIRST_WAIT_SHARE: u32 = 24;

pub fn keep_scrubbing(
    mut scrubber: Scrubber,
    period: Duration,
    inbox: &StoreInbox,
) -> Result<(), WriteError> {
    scrubber.make_room_for_repair(inbox);
    std::thread::sleep((period / FIRST_WAIT_SHARE).mul_f64(rand::random_range(1.0..2.0)));
    loop {
        let began = Instant::now();
        let next_after = if scrubber.pass(inbox, period)? { period } else { period / FIRST_WAIT_SHARE };
        std::thread::sleep(next_after.saturating_sub(began.elapsed()));
    }
}

impl Copies for StoreInbox {
    fn list(&self) -> Vec<GroupStatus> {
        let (answer, copies) = mpsc::channel();
        self.mailbox.put(Input::ListCopies(answer));
        // The Raft thread has failed, and the node is ending. No answer must pass for "all are sound".
        copies.recv().unwrap_or_else(|_| {
            loop {
                std::thread::park();
            }
        })
    }

    fn room(&self) -> Option<u64> {
        self.readings.lock().as_ref()?.1.activity.room
    }

    fn replace(&self, group: ShardId) {
        self.mailbox.put(Input::Damaged(group));
    }
}
