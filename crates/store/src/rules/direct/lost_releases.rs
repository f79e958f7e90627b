//! Releases that are in force although the library has lost them.
//!
//! The library and the control group are different groups, so snapshots or `cluster recover` can take one further back
//! than the other. The library's copy of the settings is then the last state that fits its rows.

use tidewell_model::lineage;
use tidewell_model::release::{Release, Rollout};
use tidewell_model::settings::Settings;

use crate::format::releases::{KEPT, Kept, SETTINGS};
use crate::format::rows::CODE_USES;
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_, part::Programs> {
    /// Lists each lost release again whose code is there. If one lacks code, gives the settings that are to be proposed.
    pub fn without_lost_releases(&mut self, settings: &Settings) -> Result<Option<Settings>> {
        let (mut codeless, mut proposal) = (Vec::new(), None);
        for (_, rollout) in settings.all::<Rollout>() {
            for release in rollout.releases() {
                if !self.keep_if_whole(release)? {
                    codeless.push(release.clone());
                }
            }
        }
        if codeless.is_empty() {
            return Ok(None);
        }
        let earlier = match absent_if_malformed(self.stored.get(&SETTINGS, &()))? {
            Some(copy) => copy,
            // Its shard has been given up, so there is no earlier release to go back to.
            None if self.setting.era.first_tenant() > 0 => return Ok(None),
            None => Settings::default(),
        };
        for release in codeless {
            let before: Rollout = earlier.get(&release.prefix).unwrap_or_default();
            if before.releases().all(|it| it.codes() != release.codes()) {
                let proposal = proposal.get_or_insert_with(|| settings.clone());
                lineage::go_back(proposal, self.setting.version, &release.prefix, &earlier);
            }
        }
        Ok(proposal)
    }

    /// False if some of its code is missing.
    fn keep_if_whole(&mut self, release: &Release) -> Result<bool> {
        if release.codes().iter().any(|code| matches!(self.stored.get(&CODE_USES, code), Ok(None))) {
            return Ok(false);
        }
        let key = (release.prefix.clone(), (0, release.number));
        if matches!(self.get(&KEPT, &key), Ok(None)) {
            self.quota().waive();
            self.next_seq();
            for code in release.codes() {
                self.count_code_use(code, &Default::default(), 1)?;
            }
            let release = Release::new(release.prefix.clone(), release.number, release.programs.clone());
            self.put(&KEPT, &key, &Kept { release: release.into(), created_at: self.setting.now.wall });
        }
        Ok(true)
    }
}
