//! A request's body counts in the node's budget from the start of its attempt until it has been sent.
//!
//! A host that hangs holds those for long. So the less a request is likely to get an answer, the more it leaves to others.

use tidewell_model::budget::{Budget, Grant, Kind, class_of};
use tidewell_model::{Millis, Name};

use super::Outbound;
use crate::Due;
use crate::shard::Shard;

/// A request without room asks again after this.
pub(super) const ASKS_EVERY: Millis = 250;

/// A request leaves a sixth more of the room if its host is not known to be quick. Then it does so again if it is a retry, and
/// if its space has other attempts under way.
const CLASSES_PER_DOUBT: u32 = 8;

impl Shard {
    /// The node's, in place of one of its own.
    pub fn set_budget(&mut self, budget: Budget) {
        self.outbound.budget = budget;
    }
}

impl Outbound {
    /// `Err` if it has no room, and `None` if it needs none.
    pub(super) fn grant_for(&mut self, space: &Name, due: &Due, now: Millis) -> Result<Option<Grant>, ()> {
        let bytes = due.body_bytes as usize;
        if bytes <= self.budget.petty_bytes() {
            return Ok(None);
        }
        let requests = self.spaces.get_mut(space).expect("it has a turn");
        let doubts = u32::from(due.is_retry) + u32::from(!requests.flying.is_empty());
        let doubts = if self.lines.is_quick(due.host, now) { 0 } else { 1 + doubts };
        let account = requests.account.get_or_insert_with(|| self.budget.account(space.space_hash()));
        account
            .take_ahead(Kind::Requests, class_of(bytes) + doubts * CLASSES_PER_DOUBT, bytes)
            .map(Some)
            .ok_or(())
    }
}
