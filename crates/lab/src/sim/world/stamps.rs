//! The true time at which each seq is given out, which no node knows.

use std::cell::RefCell;

use tidewell_model::mark;

use super::clock::elapsed;
use crate::check::clocks::Stamp;
use crate::check::history::Entry;
use crate::sim::machine::EPOCH_MS;

thread_local! {
    static STAMPS: RefCell<Vec<Entry>> = const { RefCell::new(Vec::new()) };
}

/// Those of this thread since the last call. Nothing is kept before the first.
pub fn take() -> Vec<Entry> {
    mark::witness_seqs(|space, seq, now| {
        let stamp = Stamp { shown: now.wall, truly: EPOCH_MS + elapsed() };
        let entry = Entry::Stamp { space: space.as_str().into(), seq, stamp };
        STAMPS.with_borrow_mut(|all| all.push(entry));
    });
    STAMPS.take()
}
