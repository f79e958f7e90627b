//! How fast this node takes in new copies, and how fast a group may write while one is made.
//!
//! A snapshot costs its receiver's thread as much as the same bytes in commits, and that thread has just
//! inherited a dead store's work. So copies that no quorum counts on get what the thread can spare. The least pace
//! is a fixed share of the greatest, so a repair ends in bounded time under any load.
//!
//! The group's log is kept for the copy meanwhile, up to a limit. As that nears, the copy stops sparing its thread,
//! and only if that does not help are the group's writers slowed.

use tidewell_model::Millis;

use crate::Config;
use crate::window::Window;

/// The pace falls evenly between these thousandths of the thread's time.
const AT_LEISURE: u64 = 300;
const UNDER_STRAIN: u64 = 600;
/// Shares of the log that may be kept.
pub(crate) const HURRY_AT_PERCENT: u64 = 33;
pub(crate) const BRAKE_AT_PERCENT: u64 = 50;

#[derive(Default)]
pub(crate) struct Pace {
    pub busy_permille: u16,
    budget_bytes: i64,
    hurries_for: Millis,
}

impl Pace {
    pub fn tick(&mut self, config: &Config, elapsed: Millis) {
        let (least, most) = (config.snapshot_bytes_per_s as u64 / 2, config.snapshot_bytes_per_s as u64 * 2);
        self.hurries_for = self.hurries_for.saturating_sub(elapsed);
        let busy = if self.hurries_for > 0 { 0 } else { self.busy_permille };
        let slack = UNDER_STRAIN - u64::from(busy).clamp(AT_LEISURE, UNDER_STRAIN);
        let bytes_per_s = least + (most - least) * slack / (UNDER_STRAIN - AT_LEISURE);
        let earned_in = |span: Millis| (bytes_per_s * span / 1000) as i64;
        // A longer rest would look like a stall.
        let budget = self.budget_bytes.max(-earned_in(config.election_ms));
        self.budget_bytes =
            (budget + earned_in(elapsed)).min(earned_in(elapsed).max(config.chunk_bytes as i64));
    }

    pub fn hurry(&mut self, config: &Config) {
        self.hurries_for = config.stall_ms();
    }

    pub fn has_room(&self) -> bool {
        self.budget_bytes > 0
    }

    pub fn spend(&mut self, bytes: usize) {
        self.budget_bytes -= bytes as i64;
    }
}

/// Holds a group's writers to half the speed of a copy that would otherwise need more log than is kept, until it has caught up.
#[derive(Default)]
pub(crate) struct Brake {
    pub is_on: bool,
    credit_bytes: i64,
    /// The copy counts as having stopped if it has taken nothing more by then.
    awaited_until: Millis,
}

impl Brake {
    pub fn on_request(&mut self, config: &Config, window: Window, now: Millis) {
        self.earn(config, window.bytes(config) as u64 / 2, now + config.election_ms);
    }

    /// The copy has its snapshot, and has taken so much of the log. Writers get less of that, since it is several times as long.
    pub fn on_entries_taken(&mut self, config: &Config, bytes: u64, now: Millis) {
        self.earn(config, bytes / 4, now + config.stall_ms());
    }

    /// What it has asked for may still be on its way.
    pub fn on_clogged(&mut self, config: &Config, now: Millis) {
        self.awaited_until = self.awaited_until.max(now + config.election_ms);
    }

    fn earn(&mut self, config: &Config, bytes: u64, until: Millis) {
        let credit = self.credit_bytes + bytes as i64;
        (self.credit_bytes, self.awaited_until) = (credit.min(config.pending_bytes as i64), until);
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit_bytes = if self.is_on { self.credit_bytes - bytes as i64 } else { 0 };
    }

    /// Writers do not wait for a copy that has stopped asking.
    pub fn is_copy_asking(&self, now: Millis) -> bool {
        now < self.awaited_until
    }

    pub fn holds_back(&self) -> bool {
        self.is_on && self.credit_bytes < 0
    }
}
