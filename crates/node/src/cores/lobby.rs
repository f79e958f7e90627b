//! Where a lane's calls wait while their shard is between two sessions: during a split, a handover or an election's end.
//!
//! A caller that is turned away meanwhile finds no leader, and backs off. One that waits goes on the moment there is one.

use tidewell_model::storage::HashRange;
use tidewell_model::{Message, Millis, NodeId, SpaceHash, mark};

/// Well within the time after which a caller tries another copy.
pub(super) const LONGEST_WAIT: Millis = 300;
const MOST_CALLS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Lobby {
    /// The ranges whose calls wait, and until when.
    awaited: Vec<(HashRange, Millis)>,
    calls: Vec<(NodeId, Message)>,
}

impl Lobby {
    pub fn await_leader(&mut self, range: HashRange, now: Millis) {
        self.awaited.push((range, now + LONGEST_WAIT));
    }

    pub fn has_place_for(&self, hash: SpaceHash) -> bool {
        self.awaited.iter().any(|(range, _)| range.contains(hash)) && self.calls.len() < MOST_CALLS
    }

    pub fn hold(&mut self, from: NodeId, call: Message) {
        mark!("a call waits for its shard's next session");
        self.calls.push((from, call));
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty()
    }

    /// The range has a leader, here or elsewhere. Gives all calls, in their order, to be taken in again.
    pub fn on_leader(&mut self, led: HashRange) -> Vec<(NodeId, Message)> {
        self.awaited.retain_mut(|(range, _)| match led.contains(range.first) {
            // The upper half of a split has yet to elect one.
            true if led.last < range.last => {
                range.first = led.last + 1;
                true
            }
            is_led => !is_led,
        });
        std::mem::take(&mut self.calls)
    }

    /// Likewise if a wait is over.
    pub fn tick(&mut self, now: Millis) -> Vec<(NodeId, Message)> {
        match self.awaited.extract_if(.., |(_, until)| now >= *until).count() {
            0 => Vec::new(),
            _ => std::mem::take(&mut self.calls),
        }
    }
}
