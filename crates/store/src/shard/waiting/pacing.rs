//! A followed value is computed only for the newest state. So after a commit that bears on one, further commits wait
//! until the holder has stored it, and its triggers hear of each. All wait, since the value may now read anything.
//!
//! Values that are too slow for that must not stop their space. Commits then go on, and share events that say `merged`, until the values have caught up.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::request::Request;
use tidewell_model::wave::Wave;
use tidewell_model::{Millis, Name, Seq, mark};

use super::write_barrier::{HeldWrite, Reason};
use crate::Context;
use crate::problem::Result;
use crate::shard::Shard;

/// The longest that a commit waits.
const PATIENCE: Millis = 500;
/// For how long none waits after one has waited in vain, or after the values have been behind for as long.
const RESPITE: Millis = 4 * PATIENCE;

#[derive(Debug, Default)]
struct Lag {
    /// The last commit that the values have yet to take in.
    seq: Seq,
    /// When each of the held commits came.
    arrivals: VecDeque<Millis>,
    /// The values were behind before it began, or no wave has had them current since a respite.
    is_overdue: bool,
}

impl Lag {
    fn lapses_at(&self) -> Option<Millis> {
        self.arrivals.front().map(|first| first + PATIENCE)
    }
}

#[derive(Debug, Default)]
pub struct Pacing {
    lags: BTreeMap<Name, Lag>,
    /// When each ends.
    respites: BTreeMap<Name, Millis>,
    /// When the first of the waves came that have left the values behind, for any reason.
    behind_since: BTreeMap<Name, Millis>,
}

impl Pacing {
    pub fn deadline(&self, space: &Name) -> Option<Millis> {
        self.lags.get(space)?.lapses_at()
    }

    /// None overtakes. Otherwise one that skips triggers has a line of its own.
    pub fn holds_back(&self, space: &Name, write: &Request) -> bool {
        let (Request::Commit(commit), Some(lag)) = (write, self.lags.get(space)) else { return false };
        !lag.arrivals.is_empty() || !(lag.is_overdue || commit.skips_triggers)
    }

    pub fn any_may_lapse(&self) -> bool {
        !self.respites.is_empty() || self.lags.values().any(|lag| !lag.arrivals.is_empty())
    }
}

impl Shard {
    /// After a commit that fires triggers, unless it has left the space as it was at `before`. Whether it `bears` on
    /// followed values is known only if they were current.
    pub(in crate::shard) fn await_followed_values(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        before: Seq,
        bears: bool,
    ) {
        if (bears || self.waiting.pacing.lags.contains_key(space))
            && let Ok(header) = self.header(context, space)
            && header.derived_change > before
            && header.lease.is_some()
        {
            let is_overdue = self.waiting.pacing.respites.contains_key(space)
                || self.waiting.pacing.behind_since.contains_key(space);
            let new = Lag { is_overdue, ..Lag::default() };
            self.waiting.pacing.lags.entry(space.clone()).or_insert(new).seq = header.derived_change;
        }
    }

    pub(in crate::shard) fn pace(&mut self, now: Millis, commit: HeldWrite) -> Result<()> {
        mark!("a commit waits until followed values have taken in the last");
        let space = commit.1.clone();
        self.waiting.barrier.hold(Reason::Pacing, commit)?;
        self.waiting.pacing.lags.entry(space).and_modify(|lag| lag.arrivals.push_back(now));
        Ok(())
    }

    /// For one that has committed. Lets commits through, up to the next that bears on followed values.
    pub(in crate::shard) fn keep_pace_with(&mut self, context: &mut Context<'_>, space: &Name, wave: &Wave) {
        // The wave's own word is also for the values that only confined programs follow.
        let are_current = wave.followed_are_current
            || self
                .edit(context, space, |edit| edit.followed().has_stale_followed_values())
                .is_ok_and(|has| !has);
        let now = context.now.mono;
        if !are_current {
            self.waiting.pacing.behind_since.entry(space.clone()).or_insert(now);
            return;
        }
        let behind_since = &mut self.waiting.pacing.behind_since;
        if !behind_since.is_empty() && behind_since.remove(space).is_some_and(|since| now >= since + RESPITE)
        {
            self.waiting.pacing.respites.insert(space.clone(), now + RESPITE);
        }
        let Some(lag) = self.waiting.pacing.lags.get_mut(space) else { return };
        lag.is_overdue = self.waiting.pacing.respites.contains_key(space);
        if wave.seen < lag.seq || self.waiting.turns.is_taken(space) && !lag.arrivals.is_empty() {
            return;
        }
        let Some(Lag { mut arrivals, .. }) = self.waiting.pacing.lags.remove(space) else { return };
        self.let_each_through(context, |shard| {
            let is_free = !shard.waiting.pacing.lags.contains_key(space) && arrivals.pop_front().is_some();
            is_free.then(|| shard.waiting.barrier.take_first(Reason::Pacing, space)).flatten()
        });
        self.waiting.pacing.lags.entry(space.clone()).and_modify(|lag| lag.arrivals = arrivals);
    }

    pub(in crate::shard) fn stop_pacing(&mut self, context: &mut Context<'_>, space: &Name) {
        self.go_on_without_values(context, space);
        self.waiting.pacing.lags.remove(space);
        self.waiting.pacing.behind_since.remove(space);
    }

    pub(in crate::shard) fn end_lapsed_pacing(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        self.waiting.pacing.respites.retain(|_, until| now < *until);
        let lapsed =
            self.waiting.pacing.lags.iter().filter(|(_, lag)| lag.lapses_at().is_some_and(|at| now >= at));
        for space in Vec::from_iter(lapsed.map(|(space, _)| space.clone())) {
            self.waiting.pacing.respites.insert(space.clone(), now + RESPITE);
            self.go_on_without_values(context, &space);
        }
    }

    fn go_on_without_values(&mut self, context: &mut Context<'_>, space: &Name) {
        let Some(lag) = self.waiting.pacing.lags.get_mut(space) else { return };
        (lag.is_overdue, lag.arrivals) = (true, VecDeque::new());
        let commits = self.waiting.barrier.take(Reason::Pacing, space, |_| true);
        self.let_through(context, commits);
    }
}
