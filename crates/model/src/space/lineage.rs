//! Releasing, rolling back and ending under a prefix, and what its releases hand down to its later ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::marks::Field;
use crate::program::Program;
use crate::release::{Programs, Release, ReleasedProgram, Rollout, Rollouts, Share};
use crate::settings::{Setting, Settings, Topic};
use crate::version::{SEVENTH, Version};
use crate::{ApiError, ErrorCode, Name, Text};

/// So many changes of what releases leave out are remembered. They count against the size of the settings.
const KEPT_LEFT_OUT: usize = 16;

/// By program, the bounds that a release has only inherited.
pub type LeftOut = BTreeMap<Name, BTreeSet<Field>>;

/// It lies in the settings beside the prefix's [`Rollout`]. From version 7.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// By number. An entry also stands for the releases up to the next.
    pub left_out: BTreeMap<u64, LeftOut>,
    /// Those of the programs that were last in force with any, and are no longer for all spaces.
    pub former_bounds: BTreeMap<Name, Bounds>,
    pub last_end: Option<End>,
    /// The id that the last rollback has put in force.
    pub rollback: Option<u64>,
}

impl Lineage {
    /// `None` for a release from before version 7, or too long ago.
    pub fn left_out_by(&self, number: u64) -> Option<&LeftOut> {
        self.left_out.range(..=number).next_back().map(|(_, it)| it)
    }

    /// Whether one of these releases has set or lifted the bound.
    pub fn was_named_in(&self, numbers: Range<u64>, program: &Name, field: Field) -> bool {
        let names = |it: &LeftOut| it.get(program).is_some_and(|it| !it.contains(&field));
        !numbers.is_empty()
            && (self.left_out_by(numbers.start).is_some_and(names)
                || self.left_out.range(numbers).any(|(_, it)| names(it)))
    }

    /// A release that `is_repeated` may have later ones, which keep theirs.
    fn note_left_out(&mut self, number: u64, left_out: &LeftOut, is_repeated: bool) {
        let old = self.left_out_by(number).cloned();
        if old.as_ref() == Some(left_out) {
            return;
        }
        if let Some(old) = old.filter(|_| is_repeated) {
            self.left_out.entry(number + 1).or_insert(old);
        }
        while self.left_out.len() >= KEPT_LEFT_OUT {
            self.left_out.pop_first();
        }
        self.left_out.insert(number, left_out.clone());
    }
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
            let earlier = rollout.clone();
            rollout.begin(release, self.share);
            if rollout.releases().any(|new| earlier.releases().all(|it| it.id != new.id)) {
                lineage.note_left_out(
                    number,
                    &self.left_out,
                    earlier.releases().any(|it| it.number == number),
                );
            }
        });
        Ok(number)
    }
}

pub fn roll_back(all: &mut Settings, version: Version, release: Arc<Release>) {
    change(all, version, &release.prefix.clone(), |rollout, lineage| {
        rollout.begin(release, Share::ALL);
        lineage.rollback = rollout.base.as_ref().map(|it| it.id);
    });
}

/// Puts the prefix's releases in force as they were in `earlier`, and leaves its secrets.
pub fn go_back(all: &mut Settings, version: Version, prefix: &str, earlier: &Settings) {
    let Rollout { base, trial, .. } = earlier.get(prefix).unwrap_or_default();
    change(all, version, prefix, |rollout, lineage| {
        (rollout.base, rollout.trial) = (base, trial);
        let Lineage { left_out, rollback, .. } = earlier.get(prefix).unwrap_or_default();
        (lineage.left_out, lineage.rollback) = (left_out, rollback);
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
    for name in old.releases().flat_map(|it| it.programs.keys()) {
        let last = old.handed_down(name, lineage.former_bounds.get(name).unwrap_or(Bounds::NONE));
        lineage.former_bounds.insert(name.clone(), last);
    }
    let is_for_all = |name: &Name| new.base.as_ref().is_some_and(|it| it.programs.contains_key(name));
    lineage.former_bounds.retain(|name, bounds| bounds != Bounds::NONE && !is_for_all(name));
    if version >= SEVENTH || kept.is_some() {
        all.set(prefix, Some(&lineage).filter(|it| **it != Lineage::default()));
    }
}

impl Release {
    fn bounds_of(&self, program: &Name) -> Option<&Bounds> {
        self.programs.get(program).map(|it| &it.program.bounds)
    }
}

impl Rollout {
    /// The bounds of the release for all, or else the `earlier` ones. A trial hands down only those that are narrower.
    fn handed_down(&self, program: &Name, earlier: &Bounds) -> Bounds {
        let for_all = self.base.as_ref().and_then(|it| it.bounds_of(program)).unwrap_or(earlier);
        self.trial.as_ref().and_then(|(it, _)| it.bounds_of(program)).unwrap_or(for_all).if_within(for_all)
    }
}

impl Rollouts {
    /// What a release gets for the bounds that it leaves out: the last that its spaces were given, under this prefix or else
    /// under a shorter one.
    fn inherited_bounds(&self, prefix: &str, program: &Name) -> Bounds {
        let mut inherited = Bounds::default();
        for prefix in (0..=prefix.len()).map(|length| &prefix[..length]) {
            let Some(rollout) = self.by_prefix.get(prefix) else { continue };
            if let Some(former) = self.lineages.get(prefix).and_then(|it| it.former_bounds.get(program)) {
                inherited =
                    if rollout.base.is_some() { former.clone() } else { former.clone().or(&inherited) };
            }
            inherited = rollout.handed_down(program, &inherited);
        }
        inherited
    }
}
