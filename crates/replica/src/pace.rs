//! How fast this node sends and takes in new copies, and how fast a group may write while one is made.
//!
//! Copying takes cores, links and disks at both ends, from nodes that may just have inherited a dead store's work. So copies
//! that no quorum counts on get what events leave: the pace falls fast while those wait, and rises slowly while they do not.
//! The least pace goes by what a store holds, since a lost one held about as much. So a small repair is gentle, and a large
//! one ends in time under any load. A copy that its group needs is not held back, and its bytes count against the others'.
//!
//! The group's log is kept for the copy meanwhile, up to a limit. As that nears, the copy stops sparing events,
//! and only if that does not help are the group's writers slowed.

use tidewell_model::Millis;

use crate::Config;
use crate::layout::Layout;
use crate::window::Window;

/// Work that waits this long in a node's queues is about to miss its limits.
const HARMFUL_DELAY: Millis = 25;
/// Thousandths of the greatest pace.
const LEAST_SHARE: u64 = 60;
const FIRST_SHARE: u64 = 250;
const HURRIED_SHARE: u64 = 500;
/// The least pace would copy as many bytes as the store's files have in so many seconds, and goes up to this share. Rows
/// take nearly twice that on the way. Repairs are of groups that lack a voter.
const OWED_TO_REPAIRS: (u64, u64) = (75, 1_000);
const OWED_TO_MOVES: (u64, u64) = (160, 600);
const PRESSED_FROM_SHARE: u64 = 400;
/// Harm takes all of the share in about this time, and calm gives all of it back in that.
const FALLS_WITHIN: Millis = 300;
const RISES_WITHIN: Millis = 4_000;
/// Shares of the log that may be kept.
pub(crate) const HURRY_AT_PERCENT: u64 = 18;
pub(crate) const BRAKE_AT_PERCENT: u64 = 50;

#[derive(Default)]
pub(crate) struct Pace {
    /// How long work has lately waited on this node.
    pub delay: Millis,
    /// Of all its copies.
    pub stored_bytes: u64,
    /// In millionths.
    share: u64,
    budget_bytes: i64,
    hurries_for: Millis,
    /// Since anything was copied.
    unused_for: Millis,
    repairs_for: Millis,
    /// Copies no longer give way to events.
    pub is_pressed: bool,
}

impl Pace {
    pub fn tick(&mut self, config: &Config, elapsed: Millis) {
        self.hurries_for = self.hurries_for.saturating_sub(elapsed);
        self.repairs_for = self.repairs_for.saturating_sub(elapsed);
        self.unused_for += elapsed;
        let share = match self.delay >= HARMFUL_DELAY {
            true => self.share - self.share * elapsed.min(FALLS_WITHIN) / FALLS_WITHIN,
            false => self.share + 1_000_000 * elapsed / RISES_WITHIN,
        };
        // A calm without copying does not show how much of it events can bear.
        let most = if self.unused_for > config.stall_ms() { FIRST_SHARE } else { 1_000 };
        self.share = share.clamp(1_000 * LEAST_SHARE, 1_000 * most);
        let least = self.least_share(config);
        self.is_pressed = least >= PRESSED_FROM_SHARE;
        let permille = (self.share / 1_000).max(least);
        let bytes_per_s = 2 * config.snapshot_bytes_per_s as u64 * permille / 1_000;
        let earned_in = |span: Millis| (bytes_per_s * span).div_ceil(1000) as i64;
        // A longer rest would look like a stall.
        let budget = self.budget_bytes.max(-earned_in(config.election_ms));
        // A copy in a hurry must not lose what it earns while it waits for a busy thread.
        let saved_for = if self.is_pressed { config.heartbeat_ms.max(elapsed) } else { elapsed };
        self.budget_bytes =
            (budget + earned_in(elapsed)).min(earned_in(saved_for).max(config.chunk_bytes as i64));
    }

    fn least_share(&self, config: &Config) -> u64 {
        let (seconds, most) = if self.repairs_for > 0 { OWED_TO_REPAIRS } else { OWED_TO_MOVES };
        let owed = 1_000 * self.stored_bytes / seconds / (2 * config.snapshot_bytes_per_s as u64);
        owed.min(most).max(if self.hurries_for > 0 { HURRIED_SHARE } else { 0 })
    }

    pub fn hurry(&mut self, config: &Config) {
        self.hurries_for = config.stall_ms();
    }

    pub fn has_room(&self) -> bool {
        self.budget_bytes > 0
    }

    /// On a copy of a group with this layout.
    pub fn spend(&mut self, config: &Config, layout: &Layout, bytes: usize) {
        (self.budget_bytes, self.unused_for) = (self.budget_bytes - bytes as i64, 0);
        if layout.voters().count() <= layout.quorum() {
            self.repairs_for = config.stall_ms();
        }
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
