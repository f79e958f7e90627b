//! A followed value is computed only for the newest state. So after a commit that bears on one, further commits wait
//! until the holder has stored it, and its triggers hear of each. All wait, since the value may now read anything.
//!
//! Values that are too slow for that must not stop their space. Commits then go on, and share events, until the values are quick again.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::request::Request;
use tidewell_model::wave::Wave;
use tidewell_model::{Millis, Name, Seq, mark};

use super::Shard;
use super::write_barrier::{HeldWrite, Reason};
use crate::Context;
use crate::problem::Result;

/// The longest that a commit waits.
const PATIENCE: Millis = 500;
/// For how long none waits once the values have been slower than that.
const SHORTEST_RESPITE: Millis = 4 * PATIENCE;
const LONGEST_RESPITE: Millis = 600_000;

#[derive(Debug)]
struct Lag {
    /// The change that the values have yet to take in, and when it was made.
    seq: Seq,
    since: Millis,
    /// When each of the held commits came.
    arrivals: VecDeque<Millis>,
}

impl Lag {
    fn lapses_at(&self) -> Millis {
        self.arrivals.front().unwrap_or(&self.since) + PATIENCE
    }
}

#[derive(Debug, Default)]
pub struct Pacing {
    lags: BTreeMap<Name, Lag>,
    /// When the values were last too slow.
    respites: BTreeMap<Name, Millis>,
    /// When the first of the waves came that have left them behind, for any reason.
    behind_since: BTreeMap<Name, Millis>,
}

impl Pacing {
    pub fn deadline(&self, space: &Name) -> Option<Millis> {
        self.lags.get(space).map(Lag::lapses_at)
    }

    /// One that skips triggers has a line of its own, and need only not overtake.
    pub fn holds_back(&self, space: &Name, write: &Request) -> bool {
        let (Request::Commit(commit), Some(lag)) = (write, self.lags.get(space)) else { return false };
        !(self.respites.contains_key(space) || commit.skips_triggers && lag.arrivals.is_empty())
    }

    pub fn any_may_lapse(&self) -> bool {
        !self.lags.is_empty()
    }
}

impl Shard {
    /// After a commit that bears on followed values, unless it has left the space as it was at `before`.
    pub(super) fn await_followed_values(&mut self, context: &mut Context<'_>, space: &Name, before: Seq) {
        if let Ok(header) = self.header(context, space)
            && header.derived_change > before
            && header.lease.is_some()
        {
            let lag = Lag { seq: header.derived_change, since: context.now.mono, arrivals: VecDeque::new() };
            self.pacing.lags.entry(space.clone()).or_insert(lag);
        }
    }

    pub(super) fn pace(&mut self, now: Millis, commit: HeldWrite) -> Result<()> {
        mark!("a commit waits until followed values have taken in the last");
        let space = commit.1.clone();
        self.barrier.hold(Reason::Pacing, commit)?;
        self.pacing.lags.entry(space).and_modify(|lag| lag.arrivals.push_back(now));
        Ok(())
    }

    /// For one that has committed. Lets commits through, up to the next that bears on followed values.
    pub(super) fn keep_pace_with(&mut self, context: &mut Context<'_>, space: &Name, wave: &Wave) {
        if wave.followed_are_current {
            self.pacing.behind_since.remove(space);
        } else {
            self.pacing.behind_since.entry(space.clone()).or_insert(context.now.mono);
        }
        let has_caught_up = |lag: &Lag| wave.followed_are_current && wave.seen >= lag.seq;
        if !self.pacing.lags.get(space).is_some_and(has_caught_up) || self.turns.is_taken(space) {
            return;
        }
        if self.pacing.respites.get(space).is_some_and(|at| context.now.mono >= at + SHORTEST_RESPITE) {
            self.pacing.respites.remove(space);
        }
        let Some(Lag { mut arrivals, .. }) = self.pacing.lags.remove(space) else { return };
        self.let_each_through(context, |shard| {
            let is_free = !shard.pacing.lags.contains_key(space) && arrivals.pop_front().is_some();
            is_free.then(|| shard.barrier.take_first(Reason::Pacing, space)).flatten()
        });
        self.pacing.lags.entry(space.clone()).and_modify(|lag| lag.arrivals = arrivals);
    }

    pub(super) fn stop_pacing(&mut self, context: &mut Context<'_>, space: &Name) {
        let has_respite = self.pacing.respites.contains_key(space);
        if self.pacing.lags.remove(space).is_some_and(|lag| has_respite || !lag.arrivals.is_empty()) {
            self.pacing.respites.insert(space.clone(), context.now.mono);
            let commits = self.barrier.take(Reason::Pacing, space, |_| true);
            self.let_through(context, commits);
        }
    }

    pub(super) fn end_lapsed_pacing(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        self.pacing.respites.retain(|_, at| now < *at + LONGEST_RESPITE);
        let lapsed = self.pacing.lags.iter().filter(|(_, lag)| now >= lag.lapses_at());
        for space in Vec::from_iter(lapsed.map(|(space, _)| space.clone())) {
            self.stop_pacing(context, &space);
        }
        let slow = self.pacing.behind_since.extract_if(.., |_, since| now >= *since + SHORTEST_RESPITE);
        for (space, _) in Vec::from_iter(slow) {
            self.pacing.respites.insert(space.clone(), now);
            self.stop_pacing(context, &space);
        }
    }
}
