//! A commit that comes while followed values are behind can hide a state from their triggers. Nobody knows whether
//! that state differed, and a value that has changed back has no event. So it is the followers' logs that tell of it.

use std::collections::BTreeMap;

use tidewell_model::event::{LogLevel, LogLine};
use tidewell_model::wave::{ALL_STALE, Wave};

use super::changes::Touched;
use super::followed_inputs::FollowedInputs;
use crate::problem::Result;
use crate::rules::Edit;

/// More lines would push others out of the log.
const MOST_TRIGGERS: usize = 32;

const WARNING: &str = "onChange may have passed over states of a derived value in this space, because another commit came \
                       before it was computed. This is logged about once a minute at most.";

fn bears_on(inputs: &FollowedInputs, change: &Touched) -> bool {
    inputs.include_any(change.docs.iter())
        || change.programs.iter().any(|it| inputs.may_include_values_of(it))
}

impl Edit<'_> {
    pub fn log_passed_states(&mut self) -> Result<()> {
        let line = [LogLine { level: LogLevel::Warn, text: WARNING.into() }];
        let triggers = self.free_followers(MOST_TRIGGERS)?.into_iter();
        let programs = BTreeMap::from_iter(triggers.map(|(prefix, program)| (program, prefix)));
        programs.iter().try_for_each(|(program, prefix)| self.log(program, prefix, &line))
    }

    /// Whether the wave takes in a commit that may change followed values, after another that may have. It comes before the wave.
    /// The last one may have said that they `were_current`, which the marks cannot always show.
    pub fn may_pass_over_a_state(&mut self, wave: &Wave, were_current: bool) -> Result<bool> {
        if self.header.derived_values_are_current() || !self.follows_derived_values()? {
            return Ok(false);
        }
        // A wave's word that they are current leaves out those that are stuck.
        let were_behind =
            self.has_stale_followed_values()? && (!were_current || self.may_have_stuck_followed_values()?);
        let has_writes = !wave.writes.is_empty();
        let count = self.changes()?.firing(wave.seen).count();
        if usize::from(were_behind) + count + usize::from(has_writes) < 2 {
            return Ok(false);
        }
        self.followed_inputs()?;
        let (Some(known), Some(changes)) = (&self.cache.followed_inputs, &self.cache.changes) else {
            unreachable!("both have just been read")
        };
        let mut later = changes.firing(wave.seen);
        if !were_behind && !later.any(|change| bears_on(known, change)) {
            return Ok(false);
        }
        let lacks_marks = wave.stale_count == ALL_STALE && !wave.followed_are_current;
        if lacks_marks || known.keep_marks_after(&wave.derived) {
            // They may turn out to read anything.
            return Ok(has_writes || later.next().is_some());
        }
        let inputs = [known, &known.added_by(&wave.derived)];
        Ok(later.any(|change| inputs.iter().any(|inputs| bears_on(inputs, change)))
            || has_writes
                && inputs.iter().any(|it| it.include_any(wave.writes.iter().map(|write| &write.id))))
    }
}
