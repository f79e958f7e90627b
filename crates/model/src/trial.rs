//! Switches between designs that are being compared.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectWriters {
    TakeTurn,
    /// Through the executor where that is possible, with turns for the rest.
    Route,
    Retry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnMiss {
    Suspend,
    Restart,
    /// Suspend, but restart short runs while many are waiting.
    Either,
}

pub const DIRECT_WRITERS: DirectWriters = DirectWriters::TakeTurn;
pub const ON_MISS: OnMiss = OnMiss::Suspend;
pub const READS_AHEAD: bool = true;
