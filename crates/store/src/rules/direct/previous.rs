//! The one step that a program can go back. Going back is a deploy too, so a second one undoes the first.

use tidewell_model::bounds::Deployer;
use tidewell_model::{CodeHash, ErrorCode, Json, Name};

use crate::format::rows::{CODE_USES, Installed, PREVIOUS, Previous};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_, part::Programs> {
    pub(super) fn previous(&mut self, name: &Name, by: Deployer) -> Result<Previous> {
        self.existing_program(name)?;
        match self.get(&PREVIOUS, name)? {
            None => Err(Problem::not_found(format!("the program {name:?} has no previous source or config"))),
            // The customer's next source could read that config.
            Some(previous) if by == Deployer::Customer && !previous.was_confined => {
                let message = "`deploy:PREFIX` cannot go back to before the program had `can`, or to a config that another has replaced";
                Err(Problem::refused(ErrorCode::Forbidden, message))
            }
            Some(previous) => Ok(previous),
        }
    }

    /// The new row's use of its code must have been counted. Returns the code of the old one, to be released.
    pub(super) fn replace_previous(
        &mut self,
        name: &Name,
        new: Option<&Previous>,
    ) -> Result<Option<CodeHash>> {
        let replaced = absent_if_malformed(self.get(&PREVIOUS, name))?;
        self.write(&PREVIOUS, name, new);
        Ok(replaced.map(|it| it.code))
    }

    pub(in crate::rules) fn forget_previous(&mut self, name: &Name) -> Result<()> {
        self.replace_previous(name, None)?.map_or(Ok(()), |code| self.release_code(code, 1))
    }

    pub(super) fn release_code(&mut self, code: CodeHash, count: i64) -> Result<()> {
        let uses = absent_if_malformed(self.get(&CODE_USES, &code))?;
        uses.map_or(Ok(()), |uses| self.count_code_use(code, &uses.manifest, -count))
    }
}

impl Previous {
    pub(super) fn of(Installed { program, annotation, .. }: &Installed, new_config: &Json) -> Self {
        Self {
            code: program.code,
            config: (program.config != *new_config).then(|| program.config.clone()),
            annotation: annotation.clone(),
            was_confined: program.bounds.can.is_some(),
        }
    }
}
