//! Keeping the replies to a removed program from the next one of its name.
//!
//! A reply names only a program and the number of its letter. So a successor notes the number of its own first
//! letter to each target. Programs whose names are new store nothing.

use tidewell_model::program::PREDECESSOR_LINGERS;
use tidewell_model::{ErrorCode, Name, Seq};

use crate::format::rows::{FIRST_QUESTIONS, REMOVED};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_, part::Programs> {
    fn was_removed(&mut self, program: &Name) -> Result<bool> {
        if self.cache.has_removed_programs.is_none() {
            *self.cache.has_removed_programs_mut() = Some(self.has_any(&REMOVED)?);
        }
        Ok(self.cache.has_removed_programs == Some(true)
            && absent_if_malformed(self.get(&REMOVED, program))?.is_some())
    }

    /// A queued event goes to whichever program has the name at its turn, so the name stays vacant until then.
    /// A restore cannot wait for that, since its space runs nothing. It has failed them itself.
    pub(in crate::rules) fn check_nothing_is_inherited(&mut self, program: &Name) -> Result<()> {
        if !self.header.is_off_limits()
            && self.was_removed(program)?
            && self.queue().may_have_events_for(program)
        {
            return Err(Problem::refused(ErrorCode::Unavailable, PREDECESSOR_LINGERS));
        }
        Ok(())
    }

    /// The seq of its first deploy, if it has the name of a removed program.
    pub(in crate::rules) fn successor_since(&mut self, program: &Name) -> Result<Option<Seq>> {
        if !self.was_removed(program)? {
            return Ok(None);
        }
        Ok(absent_if_malformed(self.program(program))?.map(|row| row.since))
    }

    /// For each letter that asks for a reply.
    pub(in crate::rules) fn note_question(
        &mut self,
        program: &Name,
        target: &Name,
        number: u64,
    ) -> Result<()> {
        if let Some(since) = self.successor_since(program)?
            && self.is_for_predecessor(program, target, number)?
        {
            self.put(&FIRST_QUESTIONS, &(program.clone(), target.clone()), &(since, number));
        }
        Ok(())
    }

    /// Whether the letter with this number was sent by an earlier program of that name.
    pub(in crate::rules) fn is_for_predecessor(
        &mut self,
        program: &Name,
        target: &Name,
        number: u64,
    ) -> Result<bool> {
        let Some(since) = self.successor_since(program)? else { return Ok(false) };
        let noted = absent_if_malformed(self.get(&FIRST_QUESTIONS, &(program.clone(), target.clone())))?;
        Ok(noted.is_none_or(|(of, first)| of != since || number < first))
    }
}
