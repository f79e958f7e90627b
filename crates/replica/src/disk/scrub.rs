//! Reads all that a store keeps, slowly, so that damage to cold data is found while the other copies are sound.
//!
//! It repairs no row itself. It names the copy, which its group then replaces as after any failed read. That leaves
//! the damaged file to `give_up.rs`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError};

use super::blame::Unread;
use super::folder::bytes_in;
use super::recheck::has_unlisted_copy;
use super::rocks::{Rereader, Rocks};
use super::{Disk, DiskLog};
use crate::command::Territory;
use crate::{GroupStatus, Role, WriteError};

/// In bytes a second. A store that is too large for it goes as fast as its period needs.
const LEAST_RATE: f64 = (8 << 20) as f64;
pub(super) const REPAIR_POLL: Duration = Duration::from_millis(250);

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
    /// Since there is a bad file. Scans of new rows and of other groups may run into it too, and a store that kept
    /// replacing copies would never give up its state.
    has_reported_rows: bool,
    /// In this pass.
    has_skipped: bool,
}

impl Scrubber {
    pub fn new(disk: &Disk, counts: Arc<ScrubCounts>) -> Self {
        Self {
            log: disk.log.clone(),
            rocks: disk.engine.rocks.clone(),
            counts,
            reported: BTreeMap::new(),
            has_reported_rows: false,
            has_skipped: false,
        }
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
            if listed.iter().all(|copy| copy.has_state) && !has_unlisted_copy(&self.log, &listed) {
                break;
            }
            std::thread::sleep(REPAIR_POLL);
        }
        self.rocks.folder.keep_given_up()
    }

    /// Reads everything once, in about `period` at most, and says whether it could. After an error the store must stop.
    pub fn pass(&mut self, copies: &impl Copies, period: Duration) -> Result<bool, WriteError> {
        let size = self.rocks.size(HashRange::ALL) + self.log.size_bytes();
        let rate = LEAST_RATE.max(size as f64 / period.as_secs_f64());
        let counts = self.counts.clone();
        let pace = |bytes: u64| {
            counts.bytes.fetch_add(bytes, Relaxed);
            std::thread::sleep(Duration::from_secs_f64(bytes as f64 / rate));
        };
        self.count_renewal("LABEL", self.rocks.folder.renew_label());
        self.count_renewal("log/SYNCED", self.log.renew_note().map_err(|error| error.to_string()));
        self.scrub_log(copies, &pace)?;
        let (failure, findings) = (self.scrub_opening()?, self.counts.findings.load(Relaxed));
        if !self.rocks.has_bad_manifest() {
            self.scrub_state(copies, &pace);
            if self.rocks.has_bad_manifest() {
                self.scrub_opening()?;
            }
        }
        // A copy's rows have mostly shown the same.
        if let Some(error) = failure.filter(|_| self.counts.findings.load(Relaxed) == findings) {
            self.count("state", &error.0);
        }
        let is_whole = !std::mem::take(&mut self.has_skipped);
        self.counts.passes.fetch_add(is_whole.into(), Relaxed);
        Ok(is_whole)
    }

    fn count_renewal(&mut self, part: &str, is_renewed: Result<bool, String>) {
        match is_renewed {
            Ok(false) => {}
            Ok(true) => self.count(part, "it has been written anew"),
            Err(error) => self.skip(part, &error),
        }
    }

    /// Returns why a start would not open the state, unless a new manifest has mended that.
    fn scrub_opening(&mut self) -> Result<Option<ReadError>, WriteError> {
        let mut checked = self.rocks.check_opening();
        if let Err(Unread::Damaged(error)) = &checked
            && self.rocks.has_bad_manifest()
        {
            self.count("the state's manifest", &error.0);
            self.rocks.renew_manifest()?;
            checked = self.rocks.check_opening();
        }
        match checked {
            Ok(()) => {}
            Err(Unread::Damaged(error)) => return Ok(Some(error)),
            Err(Unread::Hindered(error)) => self.skip("state", &error),
        }
        Ok(None)
    }

    fn scrub_log(&mut self, copies: &impl Copies, pace: &impl Fn(u64)) -> Result<(), WriteError> {
        let mut damaged_files = Vec::new();
        for (file, why) in self.log.unreadable_files(pace)? {
            match why {
                Unread::Damaged(error) => {
                    tracing::error!(file = %file.display(), %error, "the scrub has found a damaged file of the log");
                    self.counts.findings.fetch_add(1, Relaxed);
                    damaged_files.push(file);
                }
                Unread::Hindered(error) => self.skip(&file.display().to_string(), &error),
            }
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
        if can_rewrite
            && !damaged_files.is_empty()
            && self.has_room_for_log(copies)
            && self.log.rewrite_without(&damaged_files)?
        {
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

    fn scrub_state(&mut self, copies: &impl Copies, pace: &impl Fn(u64)) {
        let (mut listed, mut rereader) = (copies.list(), Rereader::new(self.rocks.clone()));
        self.has_reported_rows &= self.rocks.bad_file().is_some();
        // A store that is restarted often still comes to each copy.
        listed.shuffle(&mut rand::rng());
        for copy in listed.iter().filter(|copy| copy.has_state && !copy.damaged) {
            let Some(route) = &copy.route else { continue };
            match rereader.reread(Territory::of(copy.group, route.range), pace) {
                Ok(()) => {}
                Err(Unread::Hindered(error)) => self.skip(&format!("group {}", copy.group), &error),
                // No new copy would mend the manifest.
                Err(Unread::Damaged(error))
                    if self.rocks.check_opening().is_err() && self.rocks.has_bad_manifest() =>
                {
                    return self.skip("state", &error.0);
                }
                Err(Unread::Damaged(error)) if self.has_reported_rows => {
                    self.count(&format!("group {}", copy.group), &error.0)
                }
                Err(Unread::Damaged(error)) => {
                    self.has_reported_rows = copy.voters.len() > 1;
                    self.report(copies, copy, &error);
                }
            }
        }
    }

    fn skip(&mut self, part: &str, error: &str) {
        tracing::error!(part, error, "the scrub skips what it cannot read, so this pass does not count");
        self.has_skipped = true;
    }

    fn count(&self, part: &str, error: &str) {
        tracing::error!(part, error, "the scrub has found damage");
        self.counts.findings.fetch_add(1, Relaxed);
    }

    /// An only copy is not replaced: it would wait for ever, and its node would not be ready.
    fn report(&self, copies: &impl Copies, copy: &GroupStatus, error: &ReadError) {
        self.count(&format!("group {}", copy.group), &error.0);
        if copy.voters.len() > 1 {
            copies.replace(copy.group);
        }
    }
}

pub(super) fn is_sound_elsewhere(copy: &GroupStatus) -> bool {
    is_one_of_three(copy) && !copy.damaged || (!copy.has_state && copy.sound_sources >= 2)
}

pub(super) fn is_one_of_three(copy: &GroupStatus) -> bool {
    let takes_part = matches!(copy.role, Role::Follower | Role::Leader);
    // Two voters without a state are not silent, but they elect nobody.
    let is_led = copy.route.as_ref().is_some_and(|route| route.leader.is_some());
    takes_part && is_led && copy.voters.len() >= 3
}
