//! Releases up to 0.5.0 accepted events while clocks disagreed, and stored how far off each stamp might be. A cancel that
//! such a doubt leaves open is never guessed: its timer is listed as a failure when it falls due.

use tidewell_model::{Millis, Proven, UnixMs};

use crate::format::rows::Stamp;

impl Stamp {
    /// The earliest and the latest time that it can have had.
    fn bounds(self) -> (UnixMs, UnixMs) {
        let Self { at, doubt, .. } = self;
        if doubt.is_disputed() { (doubt.earliest(at), doubt.latest(at)) } else { (at, at) }
    }

    /// Whether it is no later than `delay` after `start`. `None` if a stored doubt leaves that open.
    pub(super) fn is_within(self, delay: Millis, start: Self) -> Option<bool> {
        // Format 3 kept no moment, and accepted an event at an unknown time only if it was in time for all timers.
        let precedes_all_dates = self.doubt.proven == Proven::Neither && self.moment.is_none();
        let (from, to) = (start.bounds(), self.bounds());
        if precedes_all_dates || to.1.saturating_sub(from.0) <= delay {
            Some(true)
        } else {
            (to.0.saturating_sub(from.1) > delay).then_some(false)
        }
    }
}
