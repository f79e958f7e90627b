//! Installing, changing and removing programs. Code is stored while a program of the space uses it.

use std::sync::Arc;

use tidewell_model::feed::Change;
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::request::CodeRef;
use tidewell_model::{CodeHash, ErrorCode, Json, Name, Seq, Text};

use crate::format::rows::{CODE, CODE_USES, CodeUse, Installed, PROGRAMS};
use crate::format::{Span, decode, name_in};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// A program's name, its old row and what it becomes, with its annotation.
type Replacement = (Name, Option<Arc<Installed>>, Option<(Program, Text)>);

pub fn no_such_program(name: &Name) -> Problem {
    Problem::not_found(format!("the space has no program {name:?}"))
}

fn no_such_code(hash: CodeHash) -> Problem {
    Problem::not_found(format!("no program in the space has the code {hash}"))
}

impl Edit<'_> {
    pub(in crate::rules) fn program(&mut self, name: &Name) -> Result<Option<Arc<Installed>>> {
        if let Some(cached) = self.cache.program(name) {
            return Ok(Some(cached));
        }
        let row = self.stored.get(&PROGRAMS, name)?.map(Arc::new);
        self.cache.set_program(name, row.clone(), self.setting.cache_bytes);
        Ok(row)
    }

    pub(in crate::rules) fn existing_program(&mut self, name: &Name) -> Result<Arc<Installed>> {
        self.program(name)?.ok_or_else(|| no_such_program(name))
    }

    pub fn check_query(&mut self, program: &Name, query: &Name) -> Result<()> {
        let exists = self.existing_program(program)?.program.manifest.queries.contains(query);
        exists
            .then_some(())
            .ok_or_else(|| Problem::not_found(format!("the program {program:?} has no query {query:?}")))
    }

    /// Returns the program's code and version.
    pub(super) fn deploy(
        &mut self,
        name: Name,
        code: Option<CodeRef>,
        config: Option<Json>,
        accept_from: Option<Vec<Text>>,
        annotation: Option<Text>,
    ) -> Result<(CodeHash, Seq)> {
        self.check_room()?;
        let old = absent_if_malformed(self.program(&name))?;
        let kept = old.as_ref().map(|old| &old.program);
        let (hash, manifest) = match (&code, kept) {
            (Some(CodeRef::New(code)), _) => (code.hash, code.manifest.clone()),
            (Some(CodeRef::Stored(hash)), _) => (*hash, self.stored_manifest(*hash)?),
            (None, Some(kept)) => (kept.code, kept.manifest.clone()),
            (None, None) => {
                let message = format!("the program {name:?} is new, so it needs a source or a code");
                return Err(Problem::refused(ErrorCode::BadRequest, message));
            }
        };
        let program = Program {
            code: hash,
            manifest,
            config: config.or(kept.map(|kept| kept.config.clone())).unwrap_or(Json::from_compact("{}")),
            accept_from: accept_from.or(kept.map(|kept| kept.accept_from.clone())).unwrap_or_default(),
        };
        if let Some(CodeRef::New(code)) = &code {
            self.store_code(code)?;
        }
        let annotation = annotation.or(old.as_ref().map(|old| old.annotation.clone())).unwrap_or_default();
        match old {
            Some(old) if old.program == program && old.annotation == annotation => Ok((hash, old.version)),
            old => Ok((hash, self.replace_programs(vec![(name, old, Some((program, annotation)))])?)),
        }
    }

    pub(super) fn upgrade(&mut self, from: CodeHash, to: &Arc<Code>) -> Result<Seq> {
        let mut replacements = Vec::new();
        self.stored.scan(&PROGRAMS, &Span::all(), |key, row| {
            let found = name_in(key).zip(decode::<Installed>(row));
            if let Some((name, old)) = found.filter(|(_, old)| old.program.code == from) {
                let new = Program { code: to.hash, manifest: to.manifest.clone(), ..old.program.clone() };
                let annotation = old.annotation.clone();
                replacements.push((name, Some(Arc::new(old)), Some((new, annotation))));
            }
            Ok(true)
        })?;
        if replacements.is_empty() {
            return Err(no_such_code(from));
        }
        if from == to.hash {
            return Ok(self.header.seq);
        }
        self.check_room()?;
        self.store_code(to)?;
        self.replace_programs(replacements)
    }

    pub(super) fn remove_program(&mut self, name: Name) -> Result<Seq> {
        let old = absent_if_malformed(self.existing_program(&name).map(Some))?;
        self.cancel_timers_of(&name)?;
        self.replace_programs(vec![(name, old, None)])
    }

    fn replace_programs(&mut self, replacements: Vec<Replacement>) -> Result<Seq> {
        self.check_change_backlog()?;
        self.begin_change(false)?;
        let seq = self.next_seq();
        let had_derived_values = self.header.deriving_programs > 0;
        let mut programs = Vec::with_capacity(replacements.len());
        for (name, old, new) in replacements {
            if let Some(old) = &old {
                self.count_manifest(&name, &old.program.manifest, -1);
            }
            let since = old.as_ref().map_or(seq, |old| old.since);
            let row = new.clone().map(|(program, annotation)| {
                Arc::new(Installed { since, program, version: seq, annotation })
            });
            match &row {
                Some(row) => {
                    self.count_manifest(&name, &row.program.manifest, 1);
                    self.count_code_use(&row.program, 1)?;
                    self.put(&PROGRAMS, &name, row);
                }
                None => self.delete(&PROGRAMS, &name),
            }
            // Only now, so that code which the program keeps is never without a user.
            if let Some(old) = &old {
                self.count_code_use(&old.program, -1)?;
            }
            self.cache.set_program(&name, row, self.setting.cache_bytes);
            programs.push((name, new.map(|(program, _)| program)));
        }
        let skips_triggers = self.header.restoring.is_some();
        self.record_change(Change { seq, docs: Vec::new(), programs, skips_triggers }, had_derived_values);
        Ok(seq)
    }

    fn count_manifest(&mut self, name: &Name, manifest: &Manifest, step: i64) {
        let count = |programs: &mut u64, has_none: bool| {
            *programs = programs.saturating_add_signed(if has_none { 0 } else { step });
        };
        count(&mut self.header.deriving_programs, !manifest.derives());
        count(&mut self.header.triggering_programs, manifest.triggers.is_empty());
        match &mut self.cache.triggers {
            Some(triggers) if step > 0 => triggers.add(name, &manifest.triggers),
            Some(triggers) => triggers.remove(name, &manifest.triggers),
            None => {}
        }
    }

    fn stored_manifest(&self, hash: CodeHash) -> Result<Manifest> {
        Ok(self.stored.get(&CODE_USES, &hash)?.ok_or_else(|| no_such_code(hash))?.manifest)
    }

    /// Also replaces a malformed copy, and what an earlier release compiled.
    fn store_code(&mut self, code: &Arc<Code>) -> Result<()> {
        if absent_if_malformed(self.stored.get(&CODE, &code.hash))?.as_ref() != Some(code) {
            self.put(&CODE, &code.hash, code);
        }
        Ok(())
    }

    fn count_code_use(&mut self, program: &Program, step: i64) -> Result<()> {
        let programs = match self.get(&CODE_USES, &program.code) {
            // With the count lost, the code is kept for good.
            Err(Problem::Malformed(_)) => u64::MAX / 2,
            row => row?.map_or(0, |row| row.programs).saturating_add_signed(step),
        };
        if programs == 0 {
            self.delete(&CODE_USES, &program.code);
            self.delete(&CODE, &program.code);
        } else {
            self.put(&CODE_USES, &program.code, &CodeUse { programs, manifest: program.manifest.clone() });
        }
        Ok(())
    }
}
