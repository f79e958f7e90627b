//! What one lane's part of a shard has written and not applied, as the node's budget counts it.
//!
//! A small request can write megabytes, so nothing is taken in advance. Work waits while the node has written too much, and
//! may pass that by one edit on each lane. Parts that have lately written much wait first, so the others mostly go on.

use tidewell_model::budget::{Account, Budget, Grant, Kind};
use tidewell_model::{Millis, SpaceHash};

/// It counts in steps of this part of the budget, so most writes touch nothing that other lanes share.
const STEPS: usize = 4_096;
const HEAVY_STEPS: usize = 16;
const HEAVY_FOR: Millis = 500;
/// It leaves half of each limit.
const HEAVY_CLASS: u32 = 24;

pub(super) struct BacklogOfWrites {
    account: Account,
    grant: Grant,
    step: usize,
    heavy_until: Millis,
    class: u32,
}

impl BacklogOfWrites {
    pub fn new(budget: &Budget, shard: SpaceHash) -> Self {
        let (account, step) = (budget.account(shard), (budget.bytes() / STEPS + 1).next_power_of_two());
        Self { grant: account.empty(Kind::Writes), account, step, heavy_until: 0, class: 0 }
    }

    pub fn count(&mut self, bytes: usize, now: Millis) {
        if bytes.max(self.grant.bytes()) >= HEAVY_STEPS * self.step {
            self.heavy_until = now + HEAVY_FOR;
        }
        self.class = if now < self.heavy_until { HEAVY_CLASS } else { 0 };
        self.grant.set(bytes & !(self.step - 1));
    }

    /// Other lanes may then be waiting for it to end.
    pub fn is_heavy(&self) -> bool {
        self.class == HEAVY_CLASS
    }

    pub fn has_room(&self) -> bool {
        self.account.has_room_in_kind(Kind::Writes, self.class, 0)
    }
}
