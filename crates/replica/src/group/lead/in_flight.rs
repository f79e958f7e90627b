//! How many appends may be on their way to a follower that is behind.
//!
//! raft-rs counts messages, and sends one more for each heartbeat that is answered. With large entries that overfills
//! the link's queue, and all that follows a dropped one is sent in vain.

use tidewell_model::NodeId;

use crate::context::Context;
use crate::group::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::layout::raft_id;
use crate::wire::Append;

pub(super) struct InFlight {
    most: usize,
    /// The last round of heartbeats that went ahead of the newest append.
    sent_in_round: u64,
}

impl Default for InFlight {
    fn default() -> Self {
        Self { most: MAX_APPENDS_IN_FLIGHT, sent_in_round: 0 }
    }
}

impl InFlight {
    pub fn is_narrow(&self) -> bool {
        self.most < MAX_APPENDS_IN_FLIGHT
    }

    /// Whether large appends followed the heartbeat of `round`, whose answer then does not show that they were lost.
    pub fn is_behind(&self, round: u64) -> bool {
        self.is_narrow() && round <= self.sent_in_round
    }
}

impl<T> Group<T> {
    /// The window narrows at once and widens by steps, since one small entry says little about the next.
    pub(in crate::group) fn fit_window_to(&mut self, context: &Context<T>, append: &Append, to: NodeId) {
        let Some(leadership) = &mut self.leadership else { return };
        let round = leadership.round;
        let Some(follower) = leadership.follower_mut(to) else { return };
        let bytes = append.entries.iter().map(|entry| entry.data.len()).sum();
        let Some(fitting) = context.config.pending_bytes.checked_div(bytes) else { return };
        let most = match follower.keeps_up {
            true => MAX_APPENDS_IN_FLIGHT,
            false => fitting.min(follower.in_flight.most + 1).clamp(2, MAX_APPENDS_IN_FLIGHT),
        };
        follower.in_flight = InFlight { most, sent_in_round: round };
        self.raft.adjust_max_inflight_msgs(raft_id(to), most);
    }
}
