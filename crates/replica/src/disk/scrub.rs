//! Reads all that a store keeps, slowly, so that damage to cold data is found while the other copies are sound.
//!
//! It repairs no row itself. It names the copy, which its group then replaces as after any failed read. That leaves
//! the damaged file, which RocksDB can neither drop nor compact. So the state is given up next, but only once the
//! replacement has shown that the other copies are there and can be read. The log stays, so the store forgets nothing.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError};

use super::folder::bytes_in;
use super::rocks::{Rereader, Rocks};
use super::{Disk, DiskLog};
use crate::command::Territory;
use crate::{GroupStatus, Role, WriteError};

/// In bytes a second. A store that is too large for it goes as fast as its period needs.
const LEAST_RATE: f64 = (8 << 20) as f64;
const REPAIR_POLL: Duration = Duration::from_millis(250);
/// How long all must look well before a failed read costs the state. By then its copy has been named as damaged.
/// It varies, so that stores which wait for the same thing do not go together.
const CALM_SECONDS: Range<f64> = 2.0..8.0;

#[derive(Debug, Default)]
pub struct ScrubCounts {
    pub passes: AtomicU64,
    pub bytes: AtomicU64,
    pub findings: AtomicU64,
}

/// The store's groups, which another thread drives. Calls take effect in order.
pub trait Copies {
    fn list(&self) -> Vec<GroupStatus>;
    fn replace(&self, group: ShardId);
    /// The free bytes beyond the disk's reserve, if they are known.
    fn room(&self) -> Option<u64>;
}

pub struct Scrubber {
    log: Arc<DiskLog>,
    rocks: Arc<Rocks>,
    counts: Arc<ScrubCounts>,
    /// By group, where its log ended when it was reported. A new copy keeps those entries until they are cut, but
    /// does not need them.
    reported: BTreeMap<ShardId, u64>,
}

impl Scrubber {
    pub fn new(disk: &Disk, counts: Arc<ScrubCounts>) -> Self {
        Self { log: disk.log.clone(), rocks: disk.engine.rocks.clone(), counts, reported: BTreeMap::new() }
    }

    /// Waits while a state that was set aside is fetched anew. Deletes the old one if the disk is short of room for
    /// both, but only while every group is sound on two other stores.
    pub fn make_room_for_repair(&self, copies: &impl Copies) {
        if let Err(error) = self.delete_given_up_if_short(copies) {
            tracing::error!(%error, "cannot make room for the repair");
        }
    }

    fn delete_given_up_if_short(&self, copies: &impl Copies) -> io::Result<()> {
        let old = Vec::from_iter(self.rocks.folder.given_up()?.into_iter().filter(|state| state.exists()));
        let size = old.iter().map(|state| bytes_in(state)).sum();
        if size == 0 {
            return Ok(());
        }
        loop {
            let listed = copies.list();
            let is_spare = !listed.is_empty() && listed.iter().all(is_sound_elsewhere);
            if is_spare && copies.room().is_some_and(|room| room < size) {
                tracing::warn!(folders = ?old, "deleting the corrupt state, to make room for a sound one");
                old.iter().try_for_each(std::fs::remove_dir_all)?;
                break;
            }
            if listed.iter().all(|copy| copy.has_state) {
                break;
            }
            std::thread::sleep(REPAIR_POLL);
        }
        self.rocks.folder.keep_given_up()
    }

    /// Reads everything once, in about `period` at most. After an error the store must stop.
    pub fn pass(&mut self, copies: &impl Copies, period: Duration) -> Result<(), WriteError> {
        let size = self.rocks.size(HashRange::ALL) + self.log.size_bytes();
        let rate = LEAST_RATE.max(size as f64 / period.as_secs_f64());
        let counts = self.counts.clone();
        let pace = |bytes: u64| {
            counts.bytes.fetch_add(bytes, Relaxed);
            std::thread::sleep(Duration::from_secs_f64(bytes as f64 / rate));
        };
        self.scrub_log(copies, &pace)?;
        self.scrub_state(copies, &pace)?;
        self.counts.passes.fetch_add(1, Relaxed);
        Ok(())
    }

    fn scrub_log(&mut self, copies: &impl Copies, pace: &impl Fn(u64)) -> Result<(), WriteError> {
        let mut damaged_files = Vec::new();
        for (file, error) in self.log.damaged_files(pace)? {
            tracing::error!(file = %file.display(), %error, "the scrub has found a damaged file of the log");
            self.counts.findings.fetch_add(1, Relaxed);
            damaged_files.push(file);
        }
        let mut can_rewrite = true;
        for copy in copies.list() {
            if let Err(error) = self.log.reread_entries(copy.group, pace) {
                can_rewrite = false;
                if let Some((first, last)) = self.log.span(copy.group)
                    && self.reported.get(&copy.group).is_none_or(|&reported| reported < first)
                {
                    self.reported.insert(copy.group, last);
                    self.report(copies, &copy, &error);
                }
            }
        }
        if can_rewrite && !damaged_files.is_empty() && self.has_room_for_log(copies) {
            self.log.rewrite_without(&damaged_files)?;
            tracing::info!("the log has been written anew, without its damaged files");
        }
        Ok(())
    }

    /// A rewrite that fills the disk stops the store, whose next start would then refuse the damaged files.
    fn has_room_for_log(&self, copies: &impl Copies) -> bool {
        let bytes = Cell::new(0);
        for copy in copies.list() {
            self.log.reread_entries(copy.group, &|read| bytes.set(bytes.get() + read)).ok();
        }
        let needed = DiskLog::room_to_rewrite(bytes.get());
        // A short one may take from the reserve.
        let fits = bytes.get() <= DiskLog::SHORT_BYTES || copies.room().is_none_or(|room| needed <= room);
        if !fits {
            tracing::error!(needed, "the log cannot be written anew until the disk has room");
        }
        fits
    }

    fn scrub_state(&self, copies: &impl Copies, pace: &impl Fn(u64)) -> Result<(), WriteError> {
        let (mut listed, mut rereader) = (copies.list(), Rereader::new(self.rocks.clone()));
        // A store that is restarted often still comes to each copy.
        listed.shuffle(&mut rand::rng());
        for copy in listed.iter().filter(|copy| copy.has_state && !copy.damaged) {
            if let Some(route) = &copy.route
                && let Err(error) = rereader.reread(Territory::of(copy.group, route.range), pace)
                && self.report(copies, copy, &error)
            {
                while !may_give_up_state(copies) {
                    std::thread::sleep(REPAIR_POLL);
                }
                self.rocks.give_up_if_still_there(&error)?;
            }
        }
        Ok(())
    }

    /// Says whether the copy is to be replaced. An only copy would wait for ever, and its node would not be ready.
    fn report(&self, copies: &impl Copies, copy: &GroupStatus, error: &ReadError) -> bool {
        tracing::error!(group = copy.group, %error, "the scrub has found damage");
        self.counts.findings.fetch_add(1, Relaxed);
        (copy.voters.len() > 1).then(|| copies.replace(copy.group)).is_some()
    }
}

/// Does for the damage that any read finds what the scrub does for its own. Otherwise bad files would gather on all
/// stores, whose compactions run together.
#[derive(Clone)]
pub struct BadFiles(Arc<Rocks>);

impl BadFiles {
    pub fn of(disk: &Disk) -> Self {
        Self(disk.engine.rocks.clone())
    }

    /// Whether there is one, and enough voters for the store to be rid of it some time.
    pub fn await_removal(&self, copies: impl FnOnce() -> Vec<GroupStatus>) -> bool {
        self.0.bad_file().is_some() && copies().iter().all(|copy| copy.voters.len() >= 3)
    }

    /// Returns only when the store must stop, to start again without its state.
    pub fn watch(&self, copies: &impl Copies) -> Result<(), WriteError> {
        let mut due = None;
        loop {
            std::thread::sleep(REPAIR_POLL);
            let Some(file) = self.0.bad_file().filter(|_| may_give_up_state(copies)) else {
                due = None;
                continue;
            };
            let calm = || Duration::from_secs_f64(rand::random_range(CALM_SECONDS));
            if *due.get_or_insert_with(|| Instant::now() + calm()) <= Instant::now() {
                self.0.give_up_if_still_there(&ReadError(format!("a read has met a bad block in {file}")))?;
            }
        }
    }
}

/// A replacement that does not fit beside the old rows never ends. It has dropped them only after reading the new ones.
fn may_give_up_state(copies: &impl Copies) -> bool {
    let is_full = copies.room() == Some(0);
    let is_spare = if is_full { is_sound_elsewhere } else { is_one_of_three_sound };
    // Without its state, each copy waits for all voters.
    let listed = copies.list();
    !listed.is_empty() && listed.iter().all(|copy| is_spare(copy) && !copy.has_silent_voter)
}

fn is_sound_elsewhere(copy: &GroupStatus) -> bool {
    is_one_of_three(copy) || (!copy.has_state && copy.sound_sources >= 2)
}

/// As far as it knows, which is only as the leader. So stores mostly take turns.
fn is_one_of_three_sound(copy: &GroupStatus) -> bool {
    is_one_of_three(copy) && copy.copies.iter().all(|other| other.caught_up || !other.voter)
}

fn is_one_of_three(copy: &GroupStatus) -> bool {
    let takes_part = matches!(copy.role, Role::Follower | Role::Leader);
    // Two voters without a state are not silent, but they elect nobody.
    let is_led = copy.route.as_ref().is_some_and(|route| route.leader.is_some());
    takes_part && is_led && !copy.damaged && copy.voters.len() >= 3
}

#[cfg(test)]
mod tests {
    use tidewell_model::NodeId;
    use tidewell_model::routing::Route;

    use super::*;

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
            has_silent_voter: false,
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
        let beside_a_dead_voter = GroupStatus { has_silent_voter: true, ..sound.clone() };
        let leaderless = GroupStatus { route: route(None), ..sound.clone() };
        let behind = crate::CopyStatus { node: NodeId(2), voter: true, caught_up: false, silent_ms: 0 };
        let leading_a_repair = GroupStatus { copies: vec![behind], ..sound.clone() };
        for (room, copies, is_given_up) in [
            (Some(1), [sound.clone(), leading_a_repair], false),
            (Some(1), [sound.clone(), leaderless], false),
            (Some(1), [sound.clone(), beside_a_dead_voter], false),
            (Some(1), [sound.clone(), sound.clone()], true),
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
    }
}
