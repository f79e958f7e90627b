//! Moving a space from one whole release to another, in one commit. What the space has set for itself stays.

use std::collections::BTreeMap;

use tidewell_model::bounds::{Bounds, Deployer};
use tidewell_model::marks::{Field, Marks};
use tidewell_model::program::Program;
use tidewell_model::release::Release;
use tidewell_model::{CodeHash, ErrorCode, Json, Name, Text, config, mark};

use super::replacement::Replacement;
use crate::format::releases::{ADOPTED, Adopted, AdoptedProgram, Adoption};
use crate::format::rows::{CODE, PREVIOUS};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// The release's program as the space gets it, with its marks, and the space's own config.
/// `adopted` is what the space had of the program from its last release.
fn with_own_settings(
    released: &Program,
    present: Option<(&Program, &Text)>,
    adopted: Option<&AdoptedProgram>,
) -> (Program, Text, Option<Json>) {
    let (mut program, mut own_config, mut marks) = (released.clone(), None, Marks::default());
    Field::ALL.into_iter().for_each(|field| marks.follow(field, field.value_in(released).as_ref()));
    let Some((present, annotation)) = present else { return (program, marks.to_string().into(), None) };
    let old_marks = Marks::parse(annotation).unwrap_or_default();
    for field in Field::ALL {
        let (now, new) = (field.value_in(present), field.value_in(released));
        // Only a release that has set a bound takes it away again.
        let is_left_alone = now.is_some() && new.is_none() && adopted.is_none();
        match field {
            Field::Config if let Some(adopted) = adopted => own_config.clone_from(&adopted.own_config),
            _ if !is_left_alone && !old_marks.keeps(field, now.as_ref(), new.as_ref()) => continue,
            Field::Config => own_config = config::own_part(&released.config, &present.config),
            Field::AcceptFrom => program.accept_from.clone_from(&present.accept_from),
            Field::Can => program.bounds.can.clone_from(&present.bounds.can),
            Field::Limits => program.bounds.cpu_ms = present.bounds.cpu_ms,
        }
        if field != Field::Config || own_config.is_some() {
            marks.set_own(field);
        }
    }
    program.config = config::merged(&released.config, own_config.as_ref());
    program.bounds = Bounds { is_paused: present.bounds.is_paused, ..program.bounds };
    (program, marks.to_string().into(), own_config)
}

fn has_own_settings(program: &Program, annotation: &str) -> bool {
    let marks = Marks::parse(annotation).unwrap_or_default();
    let is_own = |field: Field| marks.keeps(field, field.value_in(program).as_ref(), None);
    program.bounds.is_paused || Field::ALL.into_iter().any(is_own)
}

impl Edit<'_, part::Programs> {
    /// A malformed record counts as none, and the next release writes it anew.
    fn adopted(&mut self) -> Result<Option<Adopted>> {
        absent_if_malformed(self.get(&ADOPTED, &()))
    }

    pub fn adopt(&mut self, release: &Release) -> Result<Adoption> {
        let old = self.adopted()?.unwrap_or_default();
        if old.adoption.id == release.id {
            return Ok(old.adoption);
        }
        mark!("a space takes a release");
        let (replacements, new) = self.plan_adoption(release, &old)?;
        if release.programs.values().any(|it| it.may_set_keyed_timers) {
            self.timers().call_referees();
        }
        self.replace_programs(replacements)?;
        // The library may forget the old release's code, so no program can go back to that by itself.
        for name in release.programs.keys() {
            let previous = absent_if_malformed(self.get(&PREVIOUS, name))?;
            if previous.is_none_or(|it| !old.shares(it.code)) {
                continue;
            }
            self.forget_previous(name)?;
        }
        if (&old.adoption.prefix, old.adoption.number) != (&release.prefix, release.number) {
            self.end_stint(&old.adoption)?;
        }
        self.put(&ADOPTED, &(), &new);
        Ok(new.adoption)
    }

    /// Refuses what [`Self::adopt`] would, and writes nothing.
    pub fn rehearse_adoption(&mut self, release: &Release) -> Result<()> {
        let old = self.adopted()?.unwrap_or_default();
        let (replacements, _) = self.plan_adoption(release, &old)?;
        self.check_replacements(&replacements)
    }

    fn plan_adoption(&mut self, release: &Release, old: &Adopted) -> Result<(Vec<Replacement>, Adopted)> {
        // It stores no code, and a space without room must still be able to leave the release that fills it.
        match self.header.cold.life.is_in_use {
            true => self.quota().waive(),
            false => self.quota().check_room()?,
        }
        let (mut replacements, mut programs) = (Vec::new(), BTreeMap::new());
        for (name, released) in &release.programs {
            let (present, adopted) = (absent_if_malformed(self.program(name))?, old.programs.get(name));
            // A space's first release takes over from the deploys that it has had until then.
            let is_own = old.adoption.number > 0 && old.live(name).is_none();
            if is_own && present.as_ref().is_some_and(|it| it.program.code != released.program.code) {
                let message = format!(
                    "the release would replace the space's own program {name}: remove that, or deploy the release's source as it"
                );
                return Err(Problem::refused(ErrorCode::BadRequest, message));
            }
            let parked = adopted.and_then(|it| it.parked.as_ref()).map(|(program, marks)| (program, marks));
            let settings = present.as_ref().map(|it| (&it.program, &it.annotation)).or(parked);
            // The space may have given the name to a program of its own since the release's was removed.
            let adopted = adopted.filter(|_| present.is_none() || parked.is_none());
            let (program, annotation, own_config) = with_own_settings(&released.program, settings, adopted);
            let (code, config) = (program.code, released.program.config.clone());
            programs.insert(name.clone(), AdoptedProgram { code, config, own_config, parked: None });
            replacements.push(Replacement::new(name, present, Some((program, annotation)), Deployer::Admin));
        }
        for (name, adopted) in old.programs.iter().filter(|(name, _)| !release.programs.contains_key(*name)) {
            let mut parked = adopted.parked.clone();
            if parked.is_none()
                && let Some(present) = absent_if_malformed(self.program(name))?
            {
                parked = has_own_settings(&present.program, &present.annotation).then(|| {
                    (
                        Program { manifest: Default::default(), ..present.program.clone() },
                        present.annotation.clone(),
                    )
                });
                replacements.push(Replacement::new(name, Some(present), None, Deployer::Admin));
            }
            programs.extend(
                parked.is_some().then(|| (name.clone(), AdoptedProgram { parked, ..adopted.clone() })),
            );
        }
        let (prefix, patched) = (release.prefix.clone(), Default::default());
        let adoption = Adoption { prefix, number: release.number, id: release.id, patched };
        Ok((replacements, Adopted { adoption, programs }))
    }

    /// For a deploy that gives a program a config. If the program is of the space's release, `own` says which part of that is
    /// the space's own, given the release's. Returns the whole config then.
    pub(super) fn set_own_config(
        &mut self,
        name: &Name,
        own: impl FnOnce(&Json) -> Option<Json>,
    ) -> Result<Option<Json>> {
        let Some(mut adopted) = self.adopted()?.filter(|_| self.header.cold.life.restoring.is_none()) else {
            return Ok(None);
        };
        let Some(program) = adopted.programs.get_mut(name).filter(|it| it.parked.is_none()) else {
            return Ok(None);
        };
        let own = own(&program.config);
        let whole = config::merged(&program.config, own.as_ref());
        if std::mem::replace(&mut program.own_config, own) != program.own_config {
            self.put(&ADOPTED, &(), &adopted);
        }
        Ok(Some(whole))
    }

    /// For a change that no release has made. Each program comes with its new code, unless it is removed.
    pub(super) fn note_patches(&mut self, changed: Vec<(Name, Option<CodeHash>)>) -> Result<()> {
        let Some(mut adopted) = self.adopted()?.filter(|_| self.header.cold.life.restoring.is_none()) else {
            return Ok(());
        };
        let mut has_changed = false;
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
        if self.adopted()?.is_some_and(|it| it.shares(code))
            && matches!(self.stored.get(&CODE, &code), Ok(None))
        {
            let message = format!("the code {code} belongs to the space's release, so give its `source`");
            return Err(Problem::refused(ErrorCode::BadRequest, message));
        }
        Ok(())
    }

    /// For a space that is put back from a backup. Its programs come with copies of their code.
    pub(in crate::rules) fn put_adoption_back(&mut self, saved: Option<Adopted>) -> Result<()> {
        // A record that cannot be read is replaced all the same.
        let old = self.get(&ADOPTED, &()).ok().flatten().map(|it| it.adoption);
        if old.is_some() || saved.is_some() {
            self.end_stint(&old.unwrap_or_default())?;
        }
        let row = saved.map(|it| Adopted { adoption: Adoption { id: 0, ..it.adoption }, ..it });
        if row.is_some() || !matches!(self.stored.get(&ADOPTED, &()), Ok(None)) {
            self.write(&ADOPTED, &(), row.as_ref());
        }
        Ok(())
    }
}
