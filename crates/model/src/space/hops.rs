//! How many events have led to an event, since a client's act or a delay.

use serde::{Deserialize, Serialize};

use crate::limits::{CHANGE_HOPS, SEND_HOPS};

/// The two counts have limits of their own, and neither resets the other, so a loop through both ends too.
/// The lesser of two is the nearer to its cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hops {
    /// Through `onChange`.
    pub changes: u8,
    /// Through sends, requests and their replies.
    pub sends: u16,
    /// The count began with a delayed send, and not with a client.
    pub after_a_delay: bool,
}

impl Hops {
    /// Of a client's event or write.
    pub const NONE: Self = Self { changes: 0, sends: 0, after_a_delay: false };
    /// Of the event that a delayed send ends in.
    pub const AFTER_A_DELAY: Self = Self { after_a_delay: true, ..Self::NONE };

    /// Of an `onChange` event that a run with these hops causes.
    pub fn through_change(self) -> Self {
        Self { changes: self.changes.saturating_add(1), ..self }
    }

    /// Of a letter or a reply that follows from an event with these hops.
    pub fn through_send(self) -> Self {
        Self { sends: self.sends.saturating_add(1), ..self }
    }

    /// Whether its space or another has made this work for itself, so that no limit on clients bounds it.
    pub fn is_far(self) -> bool {
        self.after_a_delay || u32::from(self.changes) + u32::from(self.sends) >= 2
    }

    /// Why an event with these hops must not run. The last event of a chain, and the one that fails,
    /// may still have their replies.
    pub fn excess(self, is_reply: bool) -> Option<String> {
        if self.changes > CHANGE_HOPS {
            return Some(format!(
                "changes have fired onChange for more than the limit of {CHANGE_HOPS} hops"
            ));
        }
        (self.sends > SEND_HOPS + if is_reply { 2 } else { 0 }).then(|| {
            format!("events have sent events for more than the limit of {SEND_HOPS} hops; any delay starts a new count")
        })
    }
}
