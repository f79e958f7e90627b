//! Which of a store's copies lack a leader. Every handover, split and failover has a moment without one, and calls wait that out.

use std::collections::BTreeMap;

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{Millis, ShardId};
use tidewell_replica::GroupStatus;

/// Time for two elections.
const USUAL_VACANCY: Millis = 2_000;

#[derive(Debug, Default)]
pub(super) struct Elections {
    /// When each copy was first seen to know no leader.
    vacant_since: BTreeMap<ShardId, Millis>,
    /// All copies have known one at once since the start. Until then nothing says that a vacancy will pass.
    has_settled: bool,
}

impl Elections {
    pub fn observe(&mut self, now: Millis, copies: &[GroupStatus]) {
        let is_vacant = |copy: &&GroupStatus| {
            copy.group != CONTROL_GROUP && copy.route.as_ref().is_none_or(|route| route.leader.is_none())
        };
        self.note(now, copies.len(), copies.iter().filter(is_vacant).map(|copy| copy.group));
    }

    fn note(&mut self, now: Millis, copies: usize, vacant: impl Iterator<Item = ShardId>) {
        let since = |shard| (shard, self.vacant_since.get(&shard).copied().unwrap_or(now));
        self.vacant_since = vacant.map(since).collect();
        self.has_settled |= copies > 0 && self.vacant_since.is_empty();
    }

    pub fn is_leaderless(&self, now: Millis, shard: ShardId) -> bool {
        self.vacant_since.get(&shard).is_some_and(|since| !self.has_settled || now >= since + USUAL_VACANCY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_leaderless_at_its_start_and_after_a_lasting_vacancy_but_not_during_handovers() {
        let mut elections = Elections::default();
        let mut leaderless = |now, vacant: &[ShardId]| {
            elections.note(now, 3, vacant.iter().copied());
            Vec::from_iter((1..=3).filter(|&shard| elections.is_leaderless(now, shard)))
        };
        assert_eq!(leaderless(0, &[1, 2]), [1, 2]);
        assert!(leaderless(200, &[]).is_empty());
        for step in 2..40 {
            assert!(leaderless(200 * step, &[1 + step % 3]).is_empty(), "one handover after another");
        }
        assert!(leaderless(10_000, &[2]).is_empty());
        assert_eq!(leaderless(12_000, &[2, 3]), [2]);
    }
}
