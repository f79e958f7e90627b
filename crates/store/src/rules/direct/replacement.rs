//! Replacing any number of a space's programs in one commit. Deploys, removals and releases all end here.

use std::sync::Arc;

use tidewell_model::bounds::{Bounds, Deployer};
use tidewell_model::feed::Change;
use tidewell_model::layers::Layers;
use tidewell_model::marks::Marks;
use tidewell_model::program::{Code, Manifest, PREDECESSOR_LINGERS, Program};
use tidewell_model::version::SEVENTH;
use tidewell_model::{CodeHash, ErrorCode, Name, Seq, Text};

use crate::format::layers::{LAYERS, unlayered, without_rights};
use crate::format::releases::ADOPTED;
use crate::format::rows::{DERIVED, Installed, PROGRAMS, Previous, REMOVED, REMOVED_CONFINED, UPGRADES};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

pub(super) struct Replacement {
    pub name: Name,
    /// `None` also if it is malformed.
    pub old: Option<Arc<Installed>>,
    /// With its annotation. `None` removes the program.
    pub new: Option<(Program, Text)>,
    layers: Layers,
    /// A setting becomes the space's own, or ceases to be. A project's deploy must not miss that.
    changes_owners: bool,
    /// To be stored in the space.
    code: Option<Arc<Code>>,
    by: Deployer,
}

impl Replacement {
    /// From the first layers to the second. An annotation that is no text of the deployer's gets their marks.
    pub fn new(
        name: &Name,
        old: Option<Arc<Installed>>,
        (code, manifest): (CodeHash, Manifest),
        [before, layers]: [Layers; 2],
        annotation: Text,
        by: Deployer,
    ) -> Self {
        let marks = layers.marks().filter(|_| annotation.is_empty() || Marks::parse(&annotation).is_some());
        let new =
            Some((layers.program(code, manifest), marks.map_or(annotation, |it| it.to_string().into())));
        Self {
            name: name.clone(),
            old,
            new,
            changes_owners: layers.own_fields() != before.own_fields(),
            layers,
            code: None,
            by,
        }
    }

    pub fn removal(name: &Name, old: Option<Arc<Installed>>, layers: Layers) -> Self {
        Self {
            name: name.clone(),
            old,
            new: None,
            layers,
            changes_owners: false,
            code: None,
            by: Deployer::Owner,
        }
    }

    pub fn storing(self, code: Option<Arc<Code>>) -> Self {
        Self { code, ..self }
    }

    pub fn programs(&self) -> [Option<&Program>; 2] {
        [self.old.as_ref().map(|old| &old.program), self.new.as_ref().map(|(new, _)| new)]
    }

    fn changes_nothing(&self) -> bool {
        let both = self.old.as_ref().zip(self.new.as_ref());
        !self.changes_owners
            && both
                .is_some_and(|(old, (new, annotation))| old.program == *new && old.annotation == *annotation)
    }
}

pub(super) fn follows_values(manifest: &Manifest) -> bool {
    manifest.triggers.iter().any(|prefix| prefix.starts_with('@'))
}

/// The triggers, derived values and indexes of all, as one program's.
fn together<'a>(programs: impl Iterator<Item = &'a Program>) -> Manifest {
    let mut all = Manifest::default();
    for Program { manifest, .. } in programs {
        all.triggers.extend_from_slice(&manifest.triggers);
        all.derived.extend_from_slice(&manifest.derived);
        all.indexes.extend_from_slice(&manifest.indexes);
    }
    all
}

impl Edit<'_, part::Programs> {
    pub(super) fn check_replacements(&mut self, all: &[Replacement]) -> Result<()> {
        for Replacement { name, old, new, .. } in all {
            let Some((new, _)) = new else { continue };
            self.check_code(name, &new.bounds, &new.manifest)?;
            if old.is_none() {
                self.check_nothing_is_inherited(name)?;
                self.check_predecessor_is_gone(name, &new.manifest)?;
            }
        }
        self.check_totals(all.iter().map(Replacement::programs))
    }

    /// Otherwise its triggers would be told of its first values, as changes from those of a removed program.
    fn check_predecessor_is_gone(&mut self, name: &Name, manifest: &Manifest) -> Result<()> {
        if self.header.derived_values_are_current() || self.header.is_off_limits() {
            return Ok(());
        }
        for id in manifest.own_followed_values(name) {
            // A malformed program keeps its values until it is replaced.
            if matches!(self.stored.get(&DERIVED, &id), Ok(Some(_))) && matches!(self.program(name), Ok(None))
            {
                return Err(Problem::refused(ErrorCode::Unavailable, PREDECESSOR_LINGERS));
            }
        }
        Ok(())
    }

    /// Each name comes once. Returns the commit's seq, or the programs' last version if none changes.
    pub(super) fn replace_programs(&mut self, mut all: Vec<Replacement>) -> Result<Seq> {
        self.check_replacements(&all)?;
        let changed = || all.iter().filter(|it| !it.changes_nothing()).map(Replacement::programs);
        let [old, new] = [0, 1].map(|side| together(changed().filter_map(|both| both[side])));
        let joining = self.followed().joining(Some(&old), &new)?;
        for Replacement { name, old, new, layers, code, .. } in &all {
            self.keep_layers(name, layers)?;
            code.iter().try_for_each(|code| self.store_code(code))?;
            match new {
                Some((new, _)) => {
                    self.schedules().arm(name, &new.manifest.schedules, new.bounds.is_paused)?
                }
                None => self.retire(name, old.as_deref())?,
            }
        }
        let last_version = all.iter().filter_map(|it| Some(it.old.as_ref()?.version)).max();
        all.retain(|it| !it.changes_nothing());
        if all.is_empty() {
            return Ok(last_version.unwrap_or(self.header.seq));
        }
        for [old, new] in all.iter().map(Replacement::programs) {
            self.followed().begin_deploy(old, new)?;
            // Before any use ends, so that code which passes from one program to another is never without a user.
            new.map_or(Ok(()), |new| self.count_code_use(new.code, &new.manifest, 1))?;
        }
        let deployed = all.iter().filter_map(|it| Some((&it.name, &it.programs()[1]?.manifest)));
        self.followed().note_new_triggers(&old, &Vec::from_iter(deployed));
        let seq =
            self.change_programs(false, follows_values(&old) || follows_values(&new), |edit, seq| {
                all.into_iter().map(|it| edit.write_replacement(it, seq)).collect()
            })?;
        self.followed().begin_joining(joining);
        Ok(seq)
    }

    pub(super) fn keep_layers(&mut self, name: &Name, layers: &Layers) -> Result<()> {
        if self.setting.version >= SEVENTH {
            let row = Some(layers).filter(|it| it.base.is_some());
            let stored = absent_if_malformed(self.get(&LAYERS, name).map(Some))?;
            if stored.as_ref().map(Option::as_ref) != Some(row) {
                self.write(&LAYERS, name, row);
            }
            if row.is_some() {
                return Ok(());
            }
        }
        let mut adopted = self.adopted()?;
        if unlayered::note(&mut adopted, name, layers) {
            self.put(&ADOPTED, &(), &adopted);
        }
        Ok(())
    }

    fn retire(&mut self, name: &Name, old: Option<&Installed>) -> Result<()> {
        self.timers().cancel_timers_of(name)?;
        self.schedules().arm(name, &[], false)?;
        let bounds = old.map_or_else(without_rights, |old| old.program.bounds.clone());
        self.write(&REMOVED_CONFINED, name, (bounds != *Bounds::NONE).then_some(&bounds));
        self.put(&REMOVED, name, &old.map_or(Vec::new(), |old| old.program.accept_from.clone()));
        *self.cache.has_removed_programs_mut() = Some(true);
        self.logs().forget_spared_lines(name)
    }

    fn write_replacement(&mut self, replacement: Replacement, seq: Seq) -> Result<(Name, Option<Program>)> {
        let Replacement { name, old, new, by, .. } = replacement;
        let since = old.as_ref().map_or(seq, |old| old.since);
        let row =
            new.map(|(program, annotation)| Arc::new(Installed { since, program, version: seq, annotation }));
        let program = row.as_ref().map(|row| row.program.clone());
        self.count_replacement(&name, old.as_deref(), program.as_ref(), by)?;
        let [old, new] = [&old, &row].map(|it| it.as_ref().map(|it| &it.program.manifest));
        self.followed().note_deploy(&name, old, new);
        self.write(&PROGRAMS, &name, row.as_ref());
        self.delete(&UPGRADES, &name);
        self.cache.keep_program(&name, row, self.setting.cache_bytes);
        Ok((name, program))
    }

    /// Makes one commit of what `write` does to the programs that it returns.
    pub(super) fn change_programs(
        &mut self,
        is_upgrade: bool,
        changes_followers: bool,
        write: impl FnOnce(&mut Self, Seq) -> Result<Vec<(Name, Option<Program>)>>,
    ) -> Result<Seq> {
        self.check_change_backlog()?;
        let seq = self.next_seq();
        let had_derived_values = self.header.cold.setup.deriving_programs > 0;
        let (programs, skips_triggers) = (write(self, seq)?, self.header.cold.life.restoring.is_some());
        *self.cache.followed_inputs_mut() = None;
        if changes_followers {
            self.followed().forget_new_triggers()?;
        }
        programs.iter().for_each(|(name, _)| self.usage().forget_failed_queries(name));
        self.changes().record_change(
            Change { seq, docs: Vec::new(), programs, skips_triggers, is_upgrade },
            had_derived_values,
            changes_followers,
        );
        Ok(seq)
    }

    /// The new program's use of its code has been counted.
    fn count_replacement(
        &mut self,
        name: &Name,
        old: Option<&Installed>,
        new: Option<&Program>,
        by: Deployer,
    ) -> Result<()> {
        self.cache
            .declarations_mut()
            .iter_mut()
            .for_each(|all| all.replace_settings(old.map(|it| &it.program), new));
        if let Some(old) = old {
            self.count_manifest(name, &old.program.manifest, -1);
        }
        if let Some(new) = new {
            self.count_manifest(name, &new.manifest, 1);
        }
        match (old, new) {
            (Some(old), Some(new)) if (old.program.code, &old.program.config) != (new.code, &new.config) => {
                let mut previous = Previous::of(old, &new.config);
                previous.was_confined &= previous.config.is_none() || by == Deployer::Customer;
                let replaced = self.replace_previous(name, Some(&previous))?;
                return replaced.map_or(Ok(()), |code| self.release_code(code, 1));
            }
            (Some(_), Some(_)) => {}
            // A program that seems new may replace a malformed one.
            _ => self.forget_previous(name)?,
        }
        old.map_or(Ok(()), |old| self.count_code_use(old.program.code, &old.program.manifest, -1))
    }

    pub(super) fn count_manifest(&mut self, name: &Name, manifest: &Manifest, step: i64) {
        let count = |programs: &mut u64, has_none: bool| {
            *programs = programs.saturating_add_signed(if has_none { 0 } else { step });
        };
        count(self.header.deriving_programs_mut(), !manifest.derives());
        count(self.header.triggering_programs_mut(), manifest.triggers.is_empty());
        self.cache.declarations_mut().iter_mut().for_each(|all| all.add(manifest, step));
        match self.cache.triggers_mut() {
            Some(triggers) if step > 0 => triggers.add(name, &manifest.triggers),
            Some(triggers) => triggers.remove(name, &manifest.triggers),
            None => {}
        }
    }
}
