//! The library: the one space that keeps all releases and their code. No client can name it, and it runs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::program::Code;
use tidewell_model::release::{CODE_WAS_SWEPT, KEPT_RELEASES, Programs, Release};
use tidewell_model::settings::Settings;
use tidewell_model::{CodeHash, ErrorCode, Name, Text};

use crate::format::releases::{KEPT, Kept, SETTINGS};
use crate::format::rows::{CODE, CODE_USES, CodeUse};
use crate::format::{Span, decode, number_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::{Edit, Growth};

/// Kept beyond those that a rollback may name, so that none is forgotten while a rollback to it is under way.
const SPARE_RELEASES: u64 = 10;

impl Edit<'_, part::Programs> {
    /// It is not held to the size of a space, since nobody can delete from it.
    pub(super) fn check_room_in_library(&mut self) -> Result<()> {
        self.quota().waive();
        if self.setting.lacks_disk { self.quota().check_room_for(Growth::New) } else { Ok(()) }
    }

    /// Also replaces a malformed copy.
    pub fn shelve(&mut self, code: &Arc<Code>) -> Result<()> {
        if absent_if_malformed(self.stored.get(&CODE, &code.hash))?.as_ref() == Some(code) {
            return Ok(());
        }
        self.check_room_in_library()?;
        self.next_seq();
        self.put(&CODE, &code.hash, code);
        if matches!(self.stored.get(&CODE_USES, &code.hash), Ok(None)) {
            self.put(&CODE_USES, &code.hash, &CodeUse { programs: 0, manifest: Default::default() });
        }
        if *self.space() == Name::spare_library() {
            let in_force = self.setting.rollouts.codes();
            self.sweep_unreleased_code(|hash| *hash == code.hash || in_force.contains(hash))?;
        }
        Ok(())
    }

    /// See [`tidewell_model::release::ReleaseRequest::AddNext`].
    pub fn add_release(
        &mut self,
        prefix: Text,
        programs: Programs,
        after: u64,
        in_use: Option<BTreeSet<u64>>,
        seen: Option<u64>,
    ) -> Result<Arc<Release>> {
        let (under, mut last) = ((prefix.clone(), 0u8), (0, None));
        self.stored.scan(&KEPT, &Span::under(&under).reversed(true), |key, row| {
            last = (number_in(&key[prefix.len() + 1..]).unwrap_or(0), decode::<Kept>(row));
            Ok(false)
        })?;
        if let Some(kept) = last.1.filter(|it| it.release.programs == programs && last.0 >= after) {
            return Ok(kept.release);
        }
        if seen.is_some_and(|seen| seen != last.0) {
            return Err(Problem::refused(
                ErrorCode::VersionMismatch,
                "the prefix has got another release since this one was planned",
            ));
        }
        self.check_room_in_library()?;
        self.next_seq();
        let release = Arc::new(Release::new(prefix.clone(), last.0.max(after) + 1, programs));
        for code in release.codes() {
            if matches!(self.stored.get(&CODE_USES, &code), Ok(None)) {
                return Err(Problem::refused(ErrorCode::Unavailable, CODE_WAS_SWEPT));
            }
            self.count_code_use(code, &Default::default(), 1)?;
        }
        let kept = Kept { release: release.clone(), created_at: self.setting.now.wall };
        self.put(&KEPT, &(prefix, (0, release.number)), &kept);
        if let Some(in_use) = in_use {
            self.forget_old_releases(&release, &in_use)?;
        }
        self.sweep_unreleased_code(|_| false).map(|()| release)
    }

    fn forget_old_releases(&mut self, newest: &Release, in_use: &BTreeSet<u64>) -> Result<()> {
        let first_kept =
            (newest.prefix.clone(), (0u8, newest.number.saturating_sub(KEPT_RELEASES + SPARE_RELEASES)));
        let (stored, span) =
            (self.stored, Span::under(&(newest.prefix.clone(), 0u8)).before(Some(&first_kept)));
        stored.scan(&KEPT, &span, |key, row| {
            if let Some(Kept { release, .. }) =
                decode::<Kept>(row).filter(|it| !in_use.contains(&it.release.number))
            {
                self.delete_scanned(&KEPT, key);
                release.codes().into_iter().try_for_each(|code| self.release_code(code, 1))?;
            }
            Ok(true)
        })
    }

    /// That of deploys which were given up. The spare library counts no uses.
    fn sweep_unreleased_code(&mut self, is_spared: impl Fn(&CodeHash) -> bool) -> Result<()> {
        let stored = self.stored;
        stored.scan(&CODE_USES, &Span::all(), |key, row| {
            if let (Ok(hash), Some(CodeUse { programs: 0, .. })) = (key.try_into(), decode(row))
                && !is_spared(&CodeHash(hash))
            {
                self.release_code(CodeHash(hash), 0)?;
            }
            Ok(true)
        })
    }

    pub fn copy_settings(&mut self, settings: &Settings) -> Result<()> {
        let copy = absent_if_malformed(self.stored.get(&SETTINGS, &()))?;
        // A cluster that has never had a setting gets no library, which a restore would take for a space.
        if copy.map_or(!settings.is_empty(), |copy| copy != *settings) {
            self.quota().waive();
            self.next_seq();
            self.put(&SETTINGS, &(), settings);
        }
        Ok(())
    }
}
