//! Releasing, rolling back and ending under a prefix, and what its releases hand down to its later ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::marks::Field;
use crate::program::Program;
use crate::release::{Programs, Release, ReleasedProgram, Rollout, Rollouts, Share};
use crate::settings::{Setting, Settings, Topic};
use crate::version::{SEVENTH, Version};
use crate::{ApiError, ErrorCode, Name, Text};

/// By program, the bounds that a release has only inherited.
pub type LeftOut = BTreeMap<Name, BTreeSet<Field>>;

/// It lies in the settings beside the prefix's [`Rollout`]. From version 7.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// By the id of each release in force, unless a rollback has put it there.
    pub left_out: BTreeMap<u64, LeftOut>,
    /// Those of the programs that were last in force with any, and are no longer.
    pub former_bounds: BTreeMap<Name, Bounds>,
    pub last_end: Option<End>,
}

impl Setting for Lineage {
    const TOPIC: Topic = Topic::Lineages;
}

/// The spaces that had one of the prefix's releases when those were ended take none that was in force at that time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub last_number: u64,
    pub ids_in_force: BTreeSet<u64>,
}

/// A release as its request gives it. The bounds that it leaves out are those in force at the moment when it follows them.
pub struct Draft {
    pub prefix: Text,
    pub share: Share,
    pub programs: Programs,
    pub left_out: LeftOut,
}

impl Draft {
    /// It has the number 0, unless it is in force already.
    pub fn planned_from(&self, settings: &Settings) -> Arc<Release> {
        let (rollouts, mut programs) = (Rollouts::of(settings), self.programs.clone());
        for (name, ReleasedProgram { program: Program { bounds, .. }, .. }) in &mut programs {
            let Bounds { can, cpu_ms, .. } = rollouts.inherited_bounds(&self.prefix, name);
            let is_left_out = |field| self.left_out.get(name).is_some_and(|it| it.contains(&field));
            bounds.can = bounds.can.take().or(can.filter(|_| is_left_out(Field::Can)));
            bounds.cpu_ms = bounds.cpu_ms.or(cpu_ms.filter(|_| is_left_out(Field::Limits)));
        }
        let mut in_force = rollouts.by_prefix.get(&self.prefix).into_iter().flat_map(Rollout::releases);
        let same = in_force.find(|it| it.programs == programs).cloned();
        same.unwrap_or_else(|| Arc::new(Release::new(self.prefix.clone(), 0, programs)))
    }

    /// Puts it in force in a proposal, and gives its number. It is refused if it would inherit otherwise than was planned.
    pub fn begin(
        &self,
        all: &mut Settings,
        version: Version,
        release: Arc<Release>,
    ) -> Result<u64, ApiError> {
        if self.planned_from(all).programs != release.programs {
            return Err(ApiError::new(
                ErrorCode::VersionMismatch,
                "another release has changed its bounds meanwhile",
            ));
        }
        let number = release.number;
        change(all, version, &self.prefix, |rollout, lineage| {
            let earlier = Vec::from_iter(rollout.releases().map(|it| it.id));
            rollout.begin(release, self.share);
            let begun = rollout.releases().filter(|it| !earlier.contains(&it.id));
            lineage.left_out.extend(begun.map(|it| (it.id, self.left_out.clone())));
        });
        Ok(number)
    }
}

pub fn roll_back(all: &mut Settings, version: Version, release: Arc<Release>) {
    change(all, version, &release.prefix.clone(), |rollout, _| rollout.begin(release, Share::ALL));
}

/// Puts the prefix's releases in force as they were in `earlier`, and leaves its secrets.
pub fn go_back(all: &mut Settings, version: Version, prefix: &str, earlier: &Settings) {
    let Rollout { base, trial, .. } = earlier.get(prefix).unwrap_or_default();
    change(all, version, prefix, |rollout, lineage| {
        (rollout.base, rollout.trial) = (base, trial);
        lineage.left_out = earlier.get::<Lineage>(prefix).unwrap_or_default().left_out;
    });
}

/// `last_number` is that of the prefix's newest release in the library.
pub fn end(all: &mut Settings, version: Version, prefix: &str, last_number: u64) {
    let shorter = all.all::<Rollout>().filter(|(it, _)| it != prefix && prefix.starts_with(it.as_str()));
    let ids_in_force = shorter.flat_map(|(_, it)| Vec::from_iter(it.releases().map(|it| it.id))).collect();
    change(all, version, prefix, |rollout, lineage| {
        if let Some(newest) = rollout.releases().map(|it| it.number).max() {
            lineage.last_end = Some(End { last_number: newest.max(last_number), ids_in_force });
        }
        (rollout.base, rollout.trial) = (None, None);
    });
}

/// Changes a prefix's rollout in a proposal, and its lineage with that. `version` is the cluster's, as far as it is known.
pub fn change(
    all: &mut Settings,
    version: Version,
    prefix: &str,
    edit: impl FnOnce(&mut Rollout, &mut Lineage),
) {
    let (old, kept) = (all.get::<Rollout>(prefix), all.get::<Lineage>(prefix));
    let (mut new, mut lineage) = (old.clone().unwrap_or_default(), kept.clone().unwrap_or_default());
    edit(&mut new, &mut lineage);
    // An emptied one stays, so that its spaces are still counted and their code is kept.
    all.set(prefix, (old.is_some() || new != Rollout::default()).then_some(&new));
    let old = old.unwrap_or_default();
    let names = old.releases().flat_map(|it| it.programs.keys());
    lineage.former_bounds.extend(names.filter_map(|name| Some((name.clone(), old.bounds_of(name)?))));
    lineage.former_bounds.retain(|name, bounds| bounds != Bounds::NONE && new.bounds_of(name).is_none());
    lineage.left_out.retain(|id, _| new.releases().any(|it| it.id == *id));
    if version >= SEVENTH || kept.is_some() {
        all.set(prefix, Some(&lineage).filter(|it| **it != Lineage::default()));
    }
}

impl Rollout {
    fn bounds_of(&self, program: &Name) -> Option<Bounds> {
        let all = self.releases().filter_map(|it| Some(it.programs.get(program)?.program.bounds.clone()));
        all.reduce(|own, other| own.or(&other))
    }
}

impl Rollouts {
    /// What a release gets for the bounds that it leaves out: the last that its spaces were given, under this prefix or else
    /// under a shorter one.
    fn inherited_bounds(&self, prefix: &str, program: &Name) -> Bounds {
        let mut inherited = Bounds::default();
        for prefix in (0..=prefix.len()).rev().map(|length| &prefix[..length]) {
            let Some(rollout) = self.by_prefix.get(prefix) else { continue };
            let former = || self.lineages.get(prefix)?.former_bounds.get(program).cloned();
            let last = rollout.bounds_of(program).or_else(former);
            inherited = inherited.or(last.as_ref().unwrap_or(Bounds::NONE));
            // All its spaces have that release.
            if last.is_some() && rollout.base.is_some() {
                break;
            }
        }
        inherited
    }
}
