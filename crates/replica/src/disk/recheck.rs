//! Reads again what has been taken for damaged, so that an error which passes leaves nothing behind.
//!
//! Such an error may strike all stores at once, as on shared storage. No sound copy is then left to repair from.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use tidewell_model::ShardId;

use super::rocks::{self, Rereader, Rocks};
use super::scrub::Copies;
use super::vouch::{FAILING_SHARE, POLL, pace};
use super::{Disk, DiskLog};
use crate::command::Territory;
use crate::group_log::LogState;
use crate::layout::decode_stored;
use crate::marker::is_bookkeeping;
use crate::{GroupStatus, Log, Others, WriteError};

/// For so many looks in a row a copy must have found no rows elsewhere, before the old state is read.
const LOOKS_WITHOUT_A_SOURCE: u32 = 5;
/// An earlier log is read at one look in so many, once the store has fetched something. It may have a bad sector for good.
const LOOKS_PER_OLD_LOG: u64 = 15;

pub struct Rechecker {
    log: Arc<DiskLog>,
    rocks: Arc<Rocks>,
    /// At the last look. A repair from a sound copy has mostly begun by the next.
    damaged: BTreeSet<ShardId>,
    looks_without_a_source: u32,
    /// The looks at which a new start could have taken copies back from an earlier log.
    chances: u64,
}

impl Rechecker {
    pub fn of(disk: &Disk) -> Self {
        let (log, rocks) = (disk.log.clone(), disk.engine.rocks.clone());
        Self { log, rocks, damaged: BTreeSet::new(), looks_without_a_source: 0, chances: 0 }
    }

    /// Returns only when the store must stop, to start again with an earlier state or log.
    pub fn watch(&mut self, copies: &impl Copies, acquit: impl Fn(ShardId)) -> Result<(), WriteError> {
        loop {
            let (listed, began) = (copies.list(), Instant::now());
            let acquitted = self.look(&listed)?;
            acquitted.iter().copied().for_each(&acquit);
            std::thread::sleep(POLL + began.elapsed() * if acquitted.is_empty() { FAILING_SHARE } else { 0 });
        }
    }

    /// Returns the copies that count as damaged, and of which every entry and row could be read.
    pub fn look(&mut self, copies: &[GroupStatus]) -> Result<Vec<ShardId>, WriteError> {
        if self.rocks.bad_file().is_some() {
            self.rocks.reread_bad_files(&pace);
        }
        self.look_for_log(copies)?;
        self.look_for_rows(copies)?;
        let damaged = || copies.iter().filter(|copy| copy.damaged);
        let before = std::mem::replace(&mut self.damaged, damaged().map(|copy| copy.group).collect());
        let stuck = damaged().filter(|copy| before.contains(&copy.group) && copy.sound_sources == 0);
        Ok(stuck.filter(|copy| self.reads_whole(copy)).map(|copy| copy.group).collect())
    }

    fn look_for_log(&mut self, copies: &[GroupStatus]) -> Result<(), WriteError> {
        let may_take_copies = || {
            self.chances = if copies.iter().any(is_in_the_way) { 1 } else { self.chances + 1 };
            self.chances.is_multiple_of(LOOKS_PER_OLD_LOG)
        };
        let has_record = |group| self.rocks.records().is_ok_and(|all| all.iter().any(|it| it.0 == group));
        super::unread_log::look(&self.log, may_take_copies, has_record, &pace)
    }

    fn reads_whole(&self, copy: &GroupStatus) -> bool {
        let Some(route) = &copy.route else { return false };
        self.log.reread_entries(copy.group, &pace).is_ok()
            && Rereader::new(self.rocks.clone()).reread(Territory::of(copy.group, route.range), &pace).is_ok()
    }

    /// Takes back a state that was set aside, if it is sound after all and no other store has a copy's rows.
    fn look_for_rows(&mut self, copies: &[GroupStatus]) -> Result<(), WriteError> {
        let finds_no_rows = |copy: &GroupStatus| !copy.has_state && copy.sound_sources == 0;
        let lacks_a_source = copies.iter().any(finds_no_rows) || has_unlisted_copy(&self.log, copies);
        let folder = &self.rocks.folder;
        if !lacks_a_source && !copies.is_empty() && copies.iter().all(|copy| copy.has_state) {
            super::unread_log::forget_rows(folder).ok();
        }
        self.looks_without_a_source = if lacks_a_source { self.looks_without_a_source + 1 } else { 0 };
        if self.looks_without_a_source < LOOKS_WITHOUT_A_SOURCE {
            return Ok(());
        }
        if u64::from(self.looks_without_a_source).is_multiple_of(LOOKS_PER_OLD_LOG)
            && !copies.iter().any(is_in_the_way)
        {
            let is_needed = |group| copies.iter().find(|it| it.group == group).is_none_or(finds_no_rows);
            super::unread_log::look_for_rows((&self.log, &self.rocks), is_needed, &pace)?;
        }
        // Only the oldest had all rows. A lasting error has each start set an empty one aside.
        match folder.given_up().unwrap_or_default().first().filter(|state| rocks::is_sound(state)) {
            Some(state) if folder.want_back(state).is_ok() => {
                Err(WriteError(format!("state: {} is sound, and its rows are needed", state.display())))
            }
            _ => Ok(()),
        }
    }
}

/// Of a start that takes copies back. After that each copy waits for all its voters, and an only copy would refuse it.
fn is_in_the_way(copy: &GroupStatus) -> bool {
    let is_fetching = !copy.has_state && copy.sound_sources >= 2;
    is_fetching || copy.others == Others::Away || copy.voters.len() == 1
}

/// A copy that has only its log left goes dormant if nobody tells it of its group.
pub(super) fn has_unlisted_copy(log: &DiskLog, listed: &[GroupStatus]) -> bool {
    let mut groups = log.groups().unwrap_or_default();
    groups.retain(|stored| !is_bookkeeping(stored.group) && listed.iter().all(|it| it.group != stored.group));
    groups.iter().any(|it| decode_stored::<LogState>(it.group, &it.state).is_ok_and(|it| it.base.index > 0))
}
