//! Gives up a state that has a bad file, once the other stores can do without it. Nothing else gives one up.
//!
//! The log stays, so the store forgets nothing, and fetches its rows anew after a restart.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Disk;
use super::rocks::Rocks;
use super::scrub::{Copies, REPAIR_POLL, is_one_of_three, is_sound_elsewhere};
use crate::{GroupStatus, Intent, Others, WriteError};

/// For so many polls in a row all must look well. By then a copy whose read has failed has been named as damaged, the
/// others have heard of the intent, and a store that has gone first has fallen silent.
const CALM_POLLS: u32 = 12;
/// A poll that takes longer has stalled, and what the store knows of the others is old.
const LONGEST_POLL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct BadFiles(Arc<Rocks>);

impl BadFiles {
    pub fn of(disk: &Disk) -> Self {
        Self(disk.engine.rocks.clone())
    }

    /// Whether there is one, and enough copies for the store to be rid of it some time.
    pub fn await_removal(&self, copies: impl FnOnce() -> Vec<GroupStatus>) -> bool {
        let has_three = |copy: &GroupStatus| copy.route.as_ref().is_none_or(|it| it.replicas.len() >= 3);
        self.0.bad_file().is_some() && copies().iter().all(has_three)
    }

    /// Returns only when the store must stop, to start again without its state.
    pub fn watch(&self, copies: &impl Copies, announce: impl Fn(Intent)) -> Result<(), WriteError> {
        let (mut calm_polls, mut polled_at) = (0, Instant::now());
        loop {
            std::thread::sleep(REPAIR_POLL);
            let file = self.0.bad_file().filter(|_| may_give_up_state(copies));
            let has_stalled = std::mem::replace(&mut polled_at, Instant::now()).elapsed() > LONGEST_POLL;
            match (file.filter(|_| !has_stalled), calm_polls) {
                (None, 0) => continue,
                (None, _) => {
                    announce(Intent::Keep);
                    calm_polls = 0;
                    continue;
                }
                (Some(_), 0) => {
                    // The error may have passed since anyone looked.
                    self.0.reread_bad_files(&super::vouch::pace);
                    polled_at = Instant::now();
                    announce(Intent::AskForTurn);
                }
                (Some(file), CALM_POLLS) => {
                    announce(Intent::GiveUp);
                    return Err(self.0.give_up(&file));
                }
                (Some(_), _) => {}
            }
            calm_polls += 1;
        }
    }
}

fn may_give_up_state(copies: &impl Copies) -> bool {
    let listed = copies.list();
    // A replacement that does not fit beside the old rows never ends. It has dropped them only after reading the new ones.
    if copies.room() == Some(0) && listed.iter().any(|copy| !copy.has_state) {
        return listed.iter().all(|copy| is_sound_elsewhere(copy) && copy.others != Others::Away);
    }
    // Its own copies may be damaged: a new one's scans can meet the old block, so waiting for them might never end.
    let are_caught_up = |copy: &GroupStatus| copy.copies.iter().all(|other| other.caught_up || !other.voter);
    listed.iter().all(|copy| is_one_of_three(copy) && copy.others == Others::Whole && are_caught_up(copy))
}

#[cfg(test)]
mod tests {
    use tidewell_model::routing::Route;
    use tidewell_model::storage::HashRange;
    use tidewell_model::{NodeId, ShardId};

    use super::*;
    use crate::Role;

    struct Store(Option<u64>, Vec<GroupStatus>);

    impl Copies for Store {
        fn list(&self) -> Vec<GroupStatus> {
            self.1.clone()
        }

        fn replace(&self, _: ShardId) {}

        fn room(&self) -> Option<u64> {
            self.0
        }
    }

    #[test]
    fn a_state_is_given_up_before_its_replacement_ends_only_on_a_full_disk_and_beside_two_sound_copies() {
        let route = |leader| {
            Some(Route {
                shard: 1,
                range: HashRange::ALL,
                generation: 1,
                replicas: (0..3).map(NodeId).collect(),
                term: 1,
                leader,
            })
        };
        let sound = GroupStatus {
            group: 1,
            role: Role::Follower,
            route: route(Some(NodeId(1))),
            applied_index: 1,
            has_state: true,
            damaged: false,
            seems_sound: true,
            sound_sources: 0,
            voters: (0..3).map(NodeId).collect(),
            others: Others::Whole,
            awaited: Vec::new(),
            size_bytes: 0,
            copies: Vec::new(),
        };
        let replacing = |has_state, sound_sources| GroupStatus {
            role: Role::Recovering,
            has_state,
            damaged: has_state,
            sound_sources,
            ..sound.clone()
        };
        let one_of_two = GroupStatus { voters: sound.voters[..2].to_vec(), ..sound.clone() };
        let beside_a_dead_voter = GroupStatus { others: Others::Away, ..sound.clone() };
        let beside_a_repair = GroupStatus { others: Others::Lacking, ..sound.clone() };
        let leaderless = GroupStatus { route: route(None), ..sound.clone() };
        let behind =
            crate::CopyStatus { node: NodeId(2), voter: true, caught_up: false, silent_ms: 0, stuck_ms: 0 };
        let leading_a_repair = GroupStatus { copies: vec![behind], ..sound.clone() };
        for (room, copies, is_given_up) in [
            (Some(1), [sound.clone(), leading_a_repair], false),
            (Some(1), [sound.clone(), beside_a_repair.clone()], false),
            (Some(0), [sound.clone(), beside_a_repair.clone()], false),
            (Some(0), [beside_a_repair, replacing(false, 2)], true),
            (Some(0), [beside_a_dead_voter.clone(), replacing(false, 2)], false),
            (Some(1), [sound.clone(), leaderless], false),
            (Some(1), [sound.clone(), beside_a_dead_voter], false),
            (Some(1), [sound.clone(), sound.clone()], true),
            (Some(1), [sound.clone(), GroupStatus { damaged: true, ..sound.clone() }], true),
            (Some(0), [sound.clone(), replacing(false, 2)], true),
            (Some(1), [sound.clone(), replacing(false, 2)], false),
            (None, [sound.clone(), replacing(false, 2)], false),
            (Some(0), [sound.clone(), replacing(false, 1)], false),
            (Some(0), [sound.clone(), replacing(true, 2)], false),
            (Some(0), [one_of_two, replacing(false, 2)], false),
        ] {
            let store = Store(room, copies.to_vec());
            assert_eq!(may_give_up_state(&store), is_given_up, "{room:?} {copies:?}");
        }
        assert!(may_give_up_state(&Store(None, Vec::new())), "a store without copies has nothing to lose");
    }
}
