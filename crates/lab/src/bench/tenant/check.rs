//! Judges a watch's updates by its topic's history, and times them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewell_model::Seq;

use super::model::State;
use crate::bench::Latency;

/// A watch is behind while it lacks an event that was due longer ago.
const BEHIND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Update {
    pub seq: Seq,
    /// Of all that the watcher has after it.
    pub digest: u64,
    pub came: Instant,
    /// In a watch's first update, the last commit that was acknowledged before it began.
    pub began_after: Option<Seq>,
}

/// One watcher's updates, over all its connections.
#[derive(Default)]
pub struct Trail {
    judged: Option<Update>,
    new: Vec<Update>,
}

/// The waits for the events that were due from some moment on.
pub struct Waits {
    from: Instant,
    pub latency: Latency,
    /// The last moment at which a watch was behind or had yet to begin. `None` if one still is.
    pub current_at: Option<Instant>,
    pub updates: u64,
}

impl Waits {
    pub fn since(from: Instant) -> Self {
        Self { from, latency: Latency::default(), current_at: Some(from), updates: 0 }
    }

    fn behind_until(&mut self, moment: Instant) {
        self.current_at = self.current_at.map(|at| at.max(moment));
    }
}

impl Trail {
    pub fn push(&mut self, update: Update) {
        self.new.push(update);
    }

    pub fn is_current(&self, history: &[State]) -> bool {
        let held = self.new.last().or(self.judged.as_ref());
        held.map(|update| update.digest) == history.last().map(|state| state.digest)
    }

    /// Takes the updates since the last call. The history must have every event that has committed.
    pub fn judge(&mut self, history: &[State], waits: &mut Waits) -> Result<()> {
        let from = waits.from;
        for update in std::mem::take(&mut self.new) {
            let Update { seq, digest, came, began_after } = update;
            let least = self.judged.map(|held| held.seq).max(began_after).unwrap_or(0);
            ensure!(seq >= least, "it went back from seq {least} to {seq}");
            let so_far = &history[..history.partition_point(|state| state.seq <= seq)];
            ensure!(
                so_far.last().is_some_and(|state| state.digest == digest),
                "its update at seq {seq} is not the state at that seq, but {}",
                match history.iter().find(|state| state.digest == digest) {
                    Some(state) => format!("the one after an event at {}", state.seq),
                    None => "one that it never had".into(),
                }
            );
            for due in self.owed(so_far).filter(|due| *due >= from) {
                waits.latency.record(came - due);
                if came - due > BEHIND {
                    waits.behind_until(came);
                }
            }
            if began_after.is_some() {
                waits.behind_until(came);
            }
            waits.updates += 1;
            self.judged = Some(update);
        }
        if !self.is_current(history) {
            waits.latency.misses += self.owed(history).filter(|due| *due >= from).count() as u64;
            waits.current_at = None;
        }
        Ok(())
    }

    /// When each event that the watcher lacks was due. Changes that undo each other need no update.
    fn owed<'a>(&self, history: &'a [State]) -> impl Iterator<Item = Instant> + use<'a> {
        let held = self.judged.map(|update| update.digest);
        history[1..].iter().rev().take_while(move |state| Some(state.digest) != held).map(|state| state.due)
    }
}

#[cfg(test)]
mod tests {
    use super::super::model::{Done, Edit, Model, Size, Topic};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Edits of user 3's issues, due a second apart: one at seq 10, two at 20 and one at 30.
    fn events(start: Instant) -> Vec<Done> {
        let done = |(n, (issue, seq, revision))| {
            let edit = Edit { issue, rank: 5_000 + n, owner: None };
            Done { edit, due: start + SECOND * n, seq, revision }
        };
        (0..).zip([(3, 10, 1), (23, 20, 1), (43, 20, 1), (3, 30, 2)]).map(done).collect()
    }

    fn model(events: Vec<Done>) -> Result<Model> {
        let mut model = Model::new(Size { users: 20 });
        model.replay(events).map(|()| model)
    }

    fn judge(history: &[State], start: Instant, updates: &[(Seq, u64, Option<Seq>)]) -> Result<Waits> {
        let (mut trail, mut waits) = (Trail::default(), Waits::since(start));
        for &(seq, digest, began_after) in updates {
            trail.push(Update { seq, digest, came: start + SECOND * seq as u32 / 10, began_after });
        }
        trail.judge(history, &mut waits).map(|()| waits)
    }

    #[test]
    fn planted_wrong_updates_are_caught() {
        let start = Instant::now();
        let model = model(events(start)).unwrap();
        let history = model.history(Topic::Mine(3));
        let state = |n: usize| history[n].digest;
        let after_a_right_one = |update| judge(history, start, &[(12, state(1), Some(10)), update]);
        after_a_right_one((25, state(3), None)).unwrap();
        for (what, update, complaint) in [
            ("another user's", (25, model.history(Topic::Mine(2))[0].digest, None), "never had"),
            ("half a commit", (20, state(2), None), "not the state"),
            ("stale", (30, state(3), None), "not the state"),
            ("not yet committed", (25, state(4), None), "not the state"),
            ("going back", (5, state(0), None), "went back"),
            ("going back in a new watch", (5, state(0), Some(0)), "went back"),
            ("older than its watch", (25, state(3), Some(30)), "went back"),
        ] {
            let error = after_a_right_one(update).err().expect(what).to_string();
            assert!(error.contains(complaint), "{what}: {error}");
        }
    }

    #[test]
    fn skipped_states_wait_for_the_next_update_and_a_lacking_last_one_is_missed() {
        let start = Instant::now();
        let model = model(events(start)).unwrap();
        let history = model.history(Topic::Mine(3));
        let updates =
            [(0, history[0].digest, Some(0)), (20, history[3].digest, None), (30, history[4].digest, None)];
        let all = judge(history, start, &updates).unwrap();
        assert_eq!((all.latency.count(), all.latency.misses), (4, 0));
        assert_eq!(all.current_at, Some(start + 2 * SECOND));
        let short = judge(history, start, &updates[..2]).unwrap();
        assert_eq!((short.latency.count(), short.latency.misses, short.current_at), (4, 1, None));
    }

    #[test]
    fn an_event_that_was_lost_or_handled_twice_is_caught() {
        for revision in [1, 3] {
            let mut events = events(Instant::now());
            events[3].revision = revision;
            assert!(model(events).is_err());
        }
    }
}
