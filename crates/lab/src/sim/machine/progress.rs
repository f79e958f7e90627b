//! Holds a lane to finishing events, however little time its rounds have.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use tidewell_executor::Stats;
use tidewell_model::feed::FeedItem;
use tidewell_model::{Message, Name, mark};

/// Fewer may all be held up for reasons of their own.
const MANY_SPACES: usize = 12;

#[derive(Default)]
pub struct Progress {
    /// The spaces that have given the lane's own executor an event in this round.
    fed: RefCell<BTreeSet<Name>>,
    before: Cell<Stats>,
}

impl Progress {
    pub fn note(&self, message: &Message) {
        if let Message::Feed(feed) = message
            && feed.items.iter().any(|item| matches!(item, FeedItem::Event(_)))
        {
            self.fed.borrow_mut().insert(feed.space.clone());
        }
    }

    /// Runs that are preempted or wait for loads cannot be expected to end.
    pub fn end_round(&self, after: Stats, are_runs_preempted: bool) {
        let (fed, before) = (self.fed.take().len(), self.before.replace(after));
        let has_loaded =
            before.loads_in_flight > 0 || after.loads > before.loads || after.spaces != before.spaces;
        if fed >= MANY_SPACES && !are_runs_preempted && !has_loaded {
            mark!("a round accepts events for many spaces");
            let runs = after.runs - before.runs;
            assert!(2 * runs >= fed as u64, "a round has accepted events for {fed} spaces, and run {runs}");
        }
    }
}
