//! Installing, changing and removing programs. Code is stored while a program of the space uses it, or can go back to it,
//! unless it is a release's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::bounds::Bounds;
use tidewell_model::layers::Layers;
use tidewell_model::marks::Marks;
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::request::{CodeRef, Request};
use tidewell_model::{CodeHash, ErrorCode, Name, Seq};

use super::commit::KEY_ROW_BYTES;
use super::replacement::{Replacement, follows_values};
use crate::format::Span;
use crate::format::layers::without_rights;
use crate::format::releases::Adopted;
use crate::format::rows::{
    CODE, CODE_USES, CodeUse, Installed, PROGRAMS, Previous, REMOVED_CONFINED, UPGRADES, Upgraded,
};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::cache::program_weight;
use crate::rules::events::ticks::check_upgraded_schedules;
use crate::rules::{Edit, Growth};

pub fn no_such_program(name: &Name) -> Problem {
    Problem::not_found(format!("the space has no program {name:?}"))
}

fn no_such_code(hash: CodeHash) -> Problem {
    Problem::not_found(format!("no program in the space has the code {hash}"))
}

impl<P> Edit<'_, P> {
    pub(in crate::rules) fn program(&mut self, name: &Name) -> Result<Option<Arc<Installed>>> {
        if let Some(cached) = self.cache.program(name) {
            return Ok(Some(cached));
        }
        let row = self.stored.program(name)?.map(Arc::new);
        self.gathered.count_read_program(row.as_deref().map_or(0, program_weight));
        self.cache.keep_program(name, row.clone(), self.setting.cache_bytes);
        Ok(row)
    }

    pub(in crate::rules) fn existing_program(&mut self, name: &Name) -> Result<Arc<Installed>> {
        self.program(name)?.ok_or_else(|| no_such_program(name))
    }

    pub(in crate::rules) fn is_confined(&mut self, program: &Name) -> Result<bool> {
        if let Some(is_confined) = self.cache.is_confined(program) {
            return Ok(is_confined);
        }
        Ok(absent_if_malformed(self.program(program))?.is_some_and(|row| row.program.bounds.can.is_some()))
    }
}

impl Edit<'_, part::Programs> {
    pub fn check_query(&mut self, program: &Name, query: &Name) -> Result<()> {
        let exists = self.existing_program(program)?.program.manifest.queries.contains(query);
        exists
            .then_some(())
            .ok_or_else(|| Problem::not_found(format!("the program {program:?} has no query {query:?}")))
    }

    /// One refusal for a program that is absent and one that is not confined, so that it tells of neither.
    pub(in crate::rules) fn check_customer(&mut self, name: &Name, code: Option<&CodeRef>) -> Result<()> {
        let message = match self.program(name)?.filter(|row| row.program.bounds.can.is_some()) {
            None => format!(
                "`deploy:PREFIX` changes only programs that exist and have `can`, and {name:?} is none"
            ),
            Some(row) if matches!(code, Some(CodeRef::Stored(hash)) if *hash != row.program.code) => {
                "`deploy:PREFIX` cannot name another program's `code`: give a `source`".to_owned()
            }
            Some(_) => return Ok(()),
        };
        Err(Problem::refused(ErrorCode::Forbidden, message))
    }

    pub(super) fn check_code(&self, name: &Name, bounds: &Bounds, manifest: &Manifest) -> Result<()> {
        bounds
            .can
            .iter()
            .try_for_each(|can| can.check_code(self.space(), name, manifest))
            .map_err(Problem::Refused)
    }

    /// Takes each [`Request::Deploy`], of another program. Returns their code, and the version of those that change.
    pub(in crate::rules) fn deploy(&mut self, deploys: Vec<Request>) -> Result<(Vec<CodeHash>, Seq)> {
        let all = self.plan_deploys(deploys)?;
        let codes = all.iter().filter_map(|it| Some(it.programs()[1]?.code)).collect();
        self.note_patches(
            all.iter().map(|it| (it.name.clone(), it.programs()[1].map(|it| it.code))).collect(),
        )?;
        Ok((codes, self.replace_programs(all)?))
    }

    /// Refuses what [`Self::deploy`] would, but for a wait for derived values. Its edit is to be given up.
    pub fn rehearse_deploy(&mut self, deploys: Vec<Request>) -> Result<()> {
        let all = self.plan_deploys(deploys)?;
        self.check_replacements(&all)
    }

    fn plan_deploys(&mut self, deploys: Vec<Request>) -> Result<Vec<Replacement>> {
        let adopted = self.adopted()?;
        deploys.into_iter().map(|it| self.plan_deploy(it, &adopted)).collect()
    }

    fn plan_deploy(&mut self, deploy: Request, adopted: &Adopted) -> Result<Replacement> {
        let Request::Deploy { program: name, code, config, accept_from, mut annotation, bounds } = deploy
        else {
            return Err(Problem::refused(ErrorCode::BadRequest, "this request is no deploy"));
        };
        let old = absent_if_malformed(self.program(&name))?;
        let kept = old.as_ref().map(|old| &old.program);
        if kept.is_none() && code.is_some() && bounds.can.is_none() && self.was_removed_confined(&name)? {
            let message = format!(
                "the program {name:?} was confined when it was removed: give its `can` again, or null to set it free"
            );
            return Err(Problem::refused(ErrorCode::BadRequest, message));
        }
        let before = self.stored.layers(&name, old.as_deref(), adopted)?.unwrap_or_default();
        let mut layers = match (kept, adopted.live(&name)) {
            (Some(_), _) => before.clone(),
            (None, Some(_)) => before.clone().only_released_config(),
            (None, None) => Layers::default(),
        };
        let marks = annotation.as_deref().and_then(Marks::parse);
        let by = bounds.by;
        let (hash, manifest) = match (&code, kept) {
            (Some(CodeRef::New(code)), _) => (code.hash, code.manifest.clone()),
            (Some(CodeRef::Stored(hash)), _) => {
                if kept.is_none_or(|kept| kept.code != *hash) {
                    self.check_code_is_own(*hash)?;
                }
                (*hash, self.stored_manifest(*hash)?)
            }
            (Some(CodeRef::Previous), _) => {
                let previous = self.previous(&name, by)?;
                if let Some(whole) = previous.config {
                    layers.give_config_back(whole, Marks::parse(&previous.annotation).as_ref());
                }
                annotation.get_or_insert(previous.annotation);
                (previous.code, self.stored_manifest(previous.code)?)
            }
            (None, Some(kept)) => (kept.code, kept.manifest.clone()),
            (None, None) => {
                let message = format!("the program {name:?} is new, so it needs a source or a code");
                return Err(Problem::refused(ErrorCode::BadRequest, message));
            }
        };
        bounds.check_hosts(kept.and_then(|kept| kept.bounds.can.as_ref())).map_err(Problem::Refused)?;
        layers.give(config, accept_from, bounds, marks.as_ref());
        let annotation = annotation.or(old.as_ref().map(|old| old.annotation.clone())).unwrap_or_default();
        let replacement = Replacement::new(&name, old, (hash, manifest), [before, layers], annotation, by);
        if let [kept, Some(program)] = replacement.programs() {
            // A refusal for good comes before one for lack of room.
            self.check_code(&name, &program.bounds, &program.manifest)?;
            self.check_room_for_deploy(&name, kept, program, code.as_ref())?;
        }
        Ok(replacement.storing(if let Some(CodeRef::New(code)) = code { Some(code) } else { None }))
    }

    /// A space without room must still be able to stop the program that fills it.
    fn check_room_for_deploy(
        &mut self,
        name: &Name,
        old: Option<&Program>,
        new: &Program,
        code: Option<&CodeRef>,
    ) -> Result<()> {
        let Some(old) = old else { return self.quota().check_room() };
        let (goes_back, accepted) =
            (matches!(code, Some(CodeRef::Previous)), BTreeSet::from_iter(&old.accept_from));
        let (was, is) = (&old.bounds, &new.bounds);
        // A source that does not fit the new rights has to go in the same deploy.
        let must_change_source = self.check_code(name, is, &old.manifest).is_err();
        if new.code != old.code && !goes_back && !must_change_source
            || new.config != old.config && !goes_back
            || new.accept_from.iter().any(|entry| !accepted.contains(entry))
        {
            self.quota().check_room()
        } else if is.is_paused && !was.is_paused || (&is.can, is.cpu_ms) != (&was.can, was.cpu_ms) {
            self.quota().waive();
            Ok(())
        } else {
            self.quota().check_room_for(Growth::Answer(KEY_ROW_BYTES))
        }
    }

    pub(in crate::rules) fn upgrade(&mut self, from: CodeHash, to: &Arc<Code>) -> Result<Seq> {
        let (mut moved, mut bytes) = (Vec::new(), 0);
        self.stored.scan(&PROGRAMS, &Span::all(), |key, row| {
            bytes += row.len();
            let found = self.stored.scanned_program(key, row)?.filter(|(_, old)| old.program.code == from);
            if let Some((name, old)) = &found {
                self.check_code(name, &old.program.bounds, &to.manifest)?;
            }
            moved.extend(found.map(|(name, old)| {
                (
                    name,
                    Previous::of(&old, &old.program.config),
                    old.program.manifest,
                    old.program.bounds.is_paused,
                )
            }));
            Ok(true)
        })?;
        self.gathered.count_read_program(bytes);
        if moved.is_empty() {
            return Err(no_such_code(from));
        }
        if from == to.hash {
            return Ok(self.header.seq);
        }
        self.quota().check_room()?;
        self.check_declarations(&moved[0].2, &to.manifest, moved.len())?;
        check_upgraded_schedules(&moved[0].2.schedules, &to.manifest.schedules, moved.len())?;
        let joining = self.followed().joining(Some(&moved[0].2), &to.manifest)?;
        self.store_code(to)?;
        self.note_patches(moved.iter().map(|(name, ..)| (name.clone(), Some(to.hash))).collect())?;
        self.followed().begin_change(false)?;
        let upgraded = Vec::from_iter(moved.iter().map(|(name, ..)| (name, &to.manifest)));
        self.followed().note_new_triggers(&moved[0].2, &upgraded);
        let changes_followers = follows_values(&moved[0].2) || follows_values(&to.manifest);
        let version = self.change_programs(true, changes_followers, |edit, version| {
            // Once for all, since each count is written with the manifest.
            let count = moved.len() as i64;
            edit.count_code_use(to.hash, &to.manifest, count)?;
            let mut released = BTreeMap::new();
            let (mut programs, row) = (Vec::with_capacity(moved.len()), Upgraded { code: to.hash, version });
            for (name, previous, old, is_paused) in moved {
                edit.schedules().arm(&name, &to.manifest.schedules, is_paused)?;
                if let Some(code) = edit.replace_previous(&name, Some(&previous))? {
                    *released.entry(code).or_default() += 1;
                }
                edit.count_manifest(&name, &old, -1);
                edit.count_manifest(&name, &to.manifest, 1);
                edit.followed().note_deploy(&name, Some(&old), Some(&to.manifest));
                edit.put(&UPGRADES, &name, &row);
                edit.cache.keep_program(&name, None, edit.setting.cache_bytes);
                let manifest = if programs.is_empty() { to.manifest.clone() } else { Manifest::default() };
                programs.push((name, Some(Program::without_settings(to.hash, manifest))));
            }
            released.into_iter().try_for_each(|(code, count)| edit.release_code(code, count))?;
            Ok(programs)
        })?;
        self.followed().begin_joining(joining);
        Ok(version)
    }

    pub(in crate::rules) fn remove_program(&mut self, name: Name) -> Result<Seq> {
        let old = absent_if_malformed(self.existing_program(&name).map(Some))?;
        let adopted = self.adopted()?;
        let layers = self.stored.layers(&name, old.as_deref(), &adopted)?.unwrap_or_default();
        self.note_patches(vec![(name.clone(), None)])?;
        self.replace_programs(vec![Replacement::removal(&name, old, layers)])
    }

    /// Then nothing that it has left has any right, and the next of its name is not free by default.
    pub(in crate::rules) fn was_removed_confined(&mut self, name: &Name) -> Result<bool> {
        let row = self.get(&REMOVED_CONFINED, name).map(|row| Some(row.unwrap_or_default()));
        Ok(absent_if_malformed(row)?.unwrap_or_else(without_rights).can.is_some())
    }

    fn stored_manifest(&self, hash: CodeHash) -> Result<Manifest> {
        Ok(self.stored.get(&CODE_USES, &hash)?.ok_or_else(|| no_such_code(hash))?.manifest)
    }

    /// Also replaces a malformed copy, and what an earlier release compiled.
    pub(super) fn store_code(&mut self, code: &Arc<Code>) -> Result<()> {
        self.timers().call_referees_for_code(code);
        if absent_if_malformed(self.stored.get(&CODE, &code.hash))?.as_ref() != Some(code) {
            self.put(&CODE, &code.hash, code);
        }
        let uses = absent_if_malformed(self.get(&CODE_USES, &code.hash))?;
        if let Some(uses) = uses.filter(|uses| uses.manifest != code.manifest) {
            self.put(&CODE_USES, &code.hash, &CodeUse { manifest: code.manifest.clone(), ..uses });
        }
        Ok(())
    }

    pub(super) fn count_code_use(&mut self, code: CodeHash, manifest: &Manifest, step: i64) -> Result<()> {
        let new = |programs| CodeUse { programs, manifest: manifest.clone() };
        let mut uses = match self.get(&CODE_USES, &code) {
            // With the count lost, the code is kept for good.
            Err(Problem::Malformed(_)) => new(u64::MAX / 2),
            row => row?.unwrap_or_else(|| new(0)),
        };
        uses.programs = uses.programs.saturating_add_signed(step);
        if uses.programs == 0 {
            self.delete(&CODE_USES, &code);
            self.delete(&CODE, &code);
        } else {
            self.put(&CODE_USES, &code, &uses);
        }
        Ok(())
    }
}
