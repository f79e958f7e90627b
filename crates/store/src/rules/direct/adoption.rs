//! Moving a space from one whole release to another, in one commit. What the space has set for itself stays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::bounds::Deployer;
use tidewell_model::layers::{Layer, Layers};
use tidewell_model::lineage::LeftOut;
use tidewell_model::marks::Field;
use tidewell_model::release::Release;
use tidewell_model::version::SEVENTH;
use tidewell_model::{CodeHash, ErrorCode, Name, mark};

use super::replacement::Replacement;
use crate::format::layers::unlayered;
use crate::format::releases::{ADOPTED, Adopted, AdoptedProgram, Adoption};
use crate::format::rows::{CODE, PREVIOUS};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// A move that has been checked, of which nothing is written yet.
pub(in crate::rules) struct Move {
    release: Arc<Release>,
    replacements: Vec<Replacement>,
    /// Of the programs that the release lacks, and that are gone already.
    last_layers: Vec<(Name, Layers)>,
    old: Adopted,
    new: Adopted,
}

impl Edit<'_, part::Programs> {
    /// A malformed record counts as none, and the next release writes it anew.
    pub(super) fn adopted(&mut self) -> Result<Adopted> {
        Ok(absent_if_malformed(self.get(&ADOPTED, &()))?.unwrap_or_default())
    }

    /// The release that the space is to have.
    pub(super) fn release_in_force(&self, Adopted { adoption, .. }: &Adopted) -> Option<Arc<Release>> {
        self.setting.rollouts.release_after(self.space(), &adoption.prefix, adoption.number).cloned()
    }

    /// Takes the release in force, if there is one. Returns which it has then.
    pub fn adopt(&mut self) -> Result<Adoption> {
        if let Some(next) = self.plan_move()? {
            self.make_move(next)?;
        }
        Ok(self.adopted()?.adoption)
    }

    /// Refuses what [`Self::adopt`] would, and writes nothing.
    pub fn rehearse_adoption(&mut self, release: Arc<Release>, left_out: Option<&LeftOut>) -> Result<()> {
        let old = self.adopted()?;
        self.plan_move_to(release, left_out, old).map(drop)
    }

    /// `None` if the space has its release.
    pub(in crate::rules) fn plan_move(&mut self) -> Result<Option<Move>> {
        let (old, rollouts) = (self.adopted()?, self.setting.rollouts);
        let Some(release) = self.release_in_force(&old).filter(|it| it.id != old.adoption.id) else {
            return Ok(None);
        };
        self.plan_move_to(release.clone(), rollouts.left_out_by(&release), old).map(Some)
    }

    pub(in crate::rules) fn make_move(&mut self, next: Move) -> Result<()> {
        mark!("a space takes a release");
        let Move { release, replacements, last_layers, old, new } = next;
        if release.programs.values().any(|it| it.may_set_keyed_timers) {
            self.timers().call_referees();
        }
        self.replace_programs(replacements)?;
        last_layers.iter().try_for_each(|(name, layers)| self.keep_layers(name, layers))?;
        // The library may forget the old release's code, so no program can go back to that by itself.
        for name in release.programs.keys() {
            let previous = absent_if_malformed(self.get(&PREVIOUS, name))?;
            if previous.is_some_and(|it| old.shares(it.code)) {
                self.forget_previous(name)?;
            }
        }
        if (&old.adoption.prefix, old.adoption.number) != (&release.prefix, release.number) {
            self.end_stint(&old.adoption)?;
        }
        self.put(&ADOPTED, &(), &new);
        Ok(())
    }

    /// It is a rollback if `left_out` is not given, and so is every release from before version 7.
    fn plan_move_to(
        &mut self,
        release: Arc<Release>,
        left_out: Option<&LeftOut>,
        old: Adopted,
    ) -> Result<Move> {
        // It stores no code, and a space without room must still be able to leave the release that fills it.
        match self.header.cold.life.is_in_use {
            _ if *self.space() == Name::library() => self.check_room_in_library()?,
            true => self.quota().waive(),
            false => self.quota().check_room()?,
        }
        let (mut replacements, mut last_layers, mut programs) = (Vec::new(), Vec::new(), BTreeMap::new());
        let has_rows = self.setting.version >= SEVENTH;
        let has_had_prefix = release.prefix == old.adoption.prefix && old.adoption.number > 0;
        let lineage = self.setting.rollouts.lineages.get(&release.prefix);
        // That of a dry run has no number yet.
        let number = if release.number == 0 { u64::MAX } else { release.number };
        let goes_back = left_out.is_none() || number < old.adoption.number;
        let left_out = left_out.or_else(|| lineage?.left_out_by(release.number));
        for (name, released) in &release.programs {
            let (present, released) = (absent_if_malformed(self.program(name))?, &released.program);
            let before = self.stored.layers(name, present.as_deref(), &old)?.unwrap_or_default();
            // A space's first release takes over from the project's deploys that it has had until then.
            let is_own = !before.is_released && (before.base.is_none() || old.adoption.number > 0);
            if is_own && present.as_ref().is_some_and(|it| it.program.code != released.code) {
                let message = format!(
                    "the release would replace the space's own program {name}: remove that, or deploy the release's source as it"
                );
                return Err(Problem::refused(ErrorCode::BadRequest, message));
            }
            let left_out = match left_out {
                Some(all) => all.get(name).cloned().unwrap_or_default(),
                None if before.is_released && !has_rows => BTreeSet::new(),
                None => Field::ALL.into_iter().filter(|&field| !Layer::of(released).has(field)).collect(),
            };
            let mut layers = before.clone();
            if present.is_none() && layers.base.is_none() {
                layers = layers.only_bounds();
            }
            if present.is_some() && layers.is_released && old.live(name).is_none() {
                layers.hold_to(released);
            }
            // A space catches up with the releases that it has skipped, for the programs that it has.
            let has_skipped = |field| {
                let skipped = old.adoption.number + 1..number;
                present.is_some() && lineage.is_some_and(|it| it.was_named_in(skipped, name, field))
            };
            layers.release(released, &left_out, |field| has_had_prefix && (goes_back || has_skipped(field)));
            if !has_rows {
                layers = unlayered::as_marks_keep_them(layers);
            }
            let own_config = layers.own.config.clone().filter(|_| !has_rows);
            let (code, config) = (released.code, released.config.clone());
            programs.insert(name.clone(), AdoptedProgram { code, config, own_config, parked: None });
            let (code, marks) = ((code, released.manifest.clone()), layers.marks().unwrap_or_default());
            let annotation = marks.to_string().into();
            replacements.push(Replacement::new(
                name,
                present,
                code,
                [before, layers],
                annotation,
                Deployer::Admin,
            ));
        }
        for (name, adopted) in old.programs.iter().filter(|(name, _)| !release.programs.contains_key(*name)) {
            let present = absent_if_malformed(self.program(name))?;
            let layers = self.stored.layers(name, present.as_deref(), &old)?.unwrap_or_default();
            let mut parked = adopted.parked.clone();
            match present.filter(|_| parked.is_none()) {
                Some(present) => {
                    parked = unlayered::parked(&present.program, &layers);
                    replacements.push(Replacement::removal(name, Some(present), layers));
                }
                None => last_layers.push((name.clone(), layers)),
            }
            if parked.is_some() && !has_rows {
                programs.insert(name.clone(), AdoptedProgram { parked, ..adopted.clone() });
            }
        }
        self.check_replacements(&replacements)?;
        let (prefix, patched) = (release.prefix.clone(), Default::default());
        let adoption = Adoption { prefix, number: release.number, id: release.id, patched };
        Ok(Move { release, replacements, last_layers, old, new: Adopted { adoption, programs } })
    }

    /// For a change that no release has made. Each program comes with its new code, unless it is removed.
    pub(super) fn note_patches(&mut self, changed: Vec<(Name, Option<CodeHash>)>) -> Result<()> {
        let (mut adopted, mut has_changed) = (self.adopted()?, false);
        for (name, code) in changed {
            has_changed |= match adopted.live(&name) {
                Some(released) if code != Some(released.code) => adopted.adoption.patched.insert(name),
                _ => adopted.adoption.patched.remove(&name),
            };
        }
        if has_changed {
            self.put(&ADOPTED, &(), &adopted);
        }
        Ok(())
    }

    /// Another program would still need the code once the space had left its release.
    pub(super) fn check_code_is_own(&mut self, code: CodeHash) -> Result<()> {
        if self.adopted()?.shares(code) && matches!(self.stored.get(&CODE, &code), Ok(None)) {
            let message = format!("the code {code} belongs to the space's release, so give its `source`");
            return Err(Problem::refused(ErrorCode::BadRequest, message));
        }
        Ok(())
    }
}
