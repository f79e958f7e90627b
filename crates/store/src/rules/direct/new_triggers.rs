//! A derived value is stored some time after the change that it follows from, and a trigger may be deployed in between. That
//! trigger hears of the value only if something that it rests on has changed since, which the [notes](super::notes) tell.
//! Nothing waits for this. From version 7.
//!
//! A value can also become an error, or cease to be one, without any write: for example by the size of its triggers' events.
//! So such a change is always told, and so is any after the triggers have changed again.

use std::collections::BTreeSet;

use tidewell_model::program::Manifest;
use tidewell_model::version::SEVENTH;
use tidewell_model::wave::Wave;
use tidewell_model::{DocId, Name, Text, mark};

use super::notes::LazySearch;
use crate::format::rows::{DERIVED, NEW_TRIGGERS};
use crate::format::{Notes, Span};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_, part::Followed> {
    /// Comes before the deploy has its seq, since its own code may change a value. `old` has the triggers of all the
    /// programs that it replaces or removes.
    pub(in crate::rules) fn note_new_triggers(&mut self, old: &Manifest, new: &[(&Name, &Manifest)]) {
        if self.header.derived_values_are_current()
            || self.header.cold.life.restoring.is_some()
            || self.setting.version < SEVENTH
        {
            return;
        }
        let (seq, replaced) = (self.header.seq, BTreeSet::from_iter(old.triggers.iter().map(Text::as_str)));
        // One that takes over from another is owed all that that one was.
        let overlaps = |prefix: &str| {
            replaced.range(prefix..).next().is_some_and(|it| it.starts_with(prefix))
                || (1..prefix.len()).filter_map(|length| prefix.get(..length)).any(|it| replaced.contains(it))
        };
        for &(name, new) in new {
            for prefix in new.triggers.iter().filter(|prefix| prefix.starts_with('@') && !overlaps(prefix)) {
                self.put(&NEW_TRIGGERS, &(name.clone(), prefix.clone()), &seq);
                *self.header.notes_mut() = Notes::Taken;
            }
        }
    }

    /// Those of earlier deploys.
    pub(in crate::rules) fn forget_new_triggers(&mut self) -> Result<()> {
        let mut keys = Vec::new();
        if self.before.cold.expiry.notes == Notes::Taken {
            self.stored.scan(&NEW_TRIGGERS, &Span::all(), |key, _| {
                keys.push(key.to_vec());
                Ok(true)
            })?;
        }
        keys.iter().for_each(|key| self.delete_scanned(&NEW_TRIGGERS, key));
        Ok(())
    }

    /// Keeps those of a value's triggers that may be older than its change.
    pub(in crate::rules) fn keep_earlier_triggers(
        &mut self,
        id: &DocId,
        triggers: &mut Vec<(Text, Name)>,
        search: &mut LazySearch<'_>,
    ) -> Result<()> {
        if !self.takes_notes()
            || self.header.cold.trouble.derived_errors > 0
                && absent_if_malformed(self.stored.get(&DERIVED, id))?.is_some_and(|old| old.value.is_err())
        {
            return Ok(());
        }
        for (prefix, program) in std::mem::take(triggers) {
            let since =
                absent_if_malformed(self.stored.get(&NEW_TRIGGERS, &(program.clone(), prefix.clone())))?;
            let is_too_new = match since {
                None => false,
                Some(since) if search.wave.seen <= since && search.wave.writes.is_empty() => true,
                Some(since) => match self.write_behind(id, since, search.get()) {
                    Err(Problem::Malformed(_)) => false,
                    write => write?.is_none(),
                },
            };
            if is_too_new {
                mark!("a trigger is not told of a change from before its deploy");
            } else {
                triggers.push((prefix, program));
            }
        }
        Ok(())
    }

    /// Also forgets those whose values the wave brings up to date.
    pub(super) fn leaves_a_new_trigger(&mut self, wave: &Wave) -> Result<bool> {
        let (mut done, mut is_any_left) = (Vec::new(), false);
        let are_current = wave.followed_are_current || wave.stale_count == 0;
        self.stored.scan(&NEW_TRIGGERS, &Span::all(), |key, row| {
            is_any_left = !are_current || NEW_TRIGGERS.decode(row).is_ok_and(|since| wave.seen <= since);
            done.extend((!is_any_left).then(|| key.to_vec()));
            Ok(!is_any_left)
        })?;
        done.iter().for_each(|key| self.delete_scanned(&NEW_TRIGGERS, key));
        Ok(is_any_left)
    }
}
