//! Notes of which documents were written when, for first values that have waited through more than their holder remembers.
//!
//! Such a value fires its own program only if something that it read has changed since its deploy. What it reads is not
//! known until it has been computed, so no record of bounded size would do.

use std::collections::BTreeSet;

use tidewell_model::wave::{Input, Wave};
use tidewell_model::{DocId, Seq};

use super::changes::holds_any;
use crate::format::rows::{GRAPH, NOTES};
use crate::format::{Notes, Span};
use crate::problem::{Problem, Result};
use crate::rules::Edit;

impl Edit<'_> {
    pub(super) fn note_write(&mut self, id: &DocId, seq: Seq) {
        if self.header.cold.expiry.notes == Notes::Taken && !id.is_derived() {
            self.put(&NOTES, id, &seq);
        }
    }

    pub(in crate::rules) fn start_or_stop_notes(&mut self, wave: &Wave) {
        if wave.needs_notes {
            self.header.cold.expiry.notes = Notes::Taken;
        } else if self.header.cold.expiry.notes == Notes::Taken {
            self.header.cold.expiry.notes = Notes::Spent;
        }
    }

    /// The wave's first values that the notes show to hold a change. It is `None` if a write that the holder has yet to
    /// see has replaced the note that would tell.
    pub(super) fn changed_first_values<'w>(&self, wave: &'w Wave) -> Result<Option<BTreeSet<&'w DocId>>> {
        let (mut changed, mut unchanged) = (BTreeSet::new(), BTreeSet::new());
        if wave.first_values.is_empty() {
            return Ok(Some(changed));
        }
        let own = BTreeSet::from_iter(wave.writes.iter().map(|write| write.id.as_str()));
        for (id, since) in &wave.first_values {
            match self.write_behind(id, *since, wave, &own, &mut unchanged) {
                Ok(None) => {}
                Ok(Some(seq)) if seq > wave.seen => return Ok(None),
                Ok(Some(_)) | Err(Problem::Malformed(_)) => _ = changed.insert(id),
                Err(problem) => return Err(problem),
            }
        }
        Ok(Some(changed))
    }

    /// Some write after `since` to what a value rests on. The wave's `own` count as made at the seq that it has seen.
    fn write_behind(
        &self,
        id: &DocId,
        since: Seq,
        wave: &Wave,
        own: &BTreeSet<&str>,
        unchanged: &mut BTreeSet<(DocId, Seq)>,
    ) -> Result<Option<Seq>> {
        let (mut next, mut seen) = (vec![(id.clone(), since)], BTreeSet::new());
        while let Some(value) = next.pop() {
            if unchanged.contains(&value) || !seen.insert(value.clone()) {
                continue;
            }
            for input in self.stored.get(&GRAPH, &value.0)?.unwrap_or_default().node.inputs {
                let mut write = None;
                match input {
                    // An index's node stands for its rows, and each value that a listing found is an input too.
                    Input::Doc(id) if id.is_derived() => next.push((id, since)),
                    Input::Range(range) if range.prefix.starts_with('@') => {}
                    Input::Doc(id) if own.contains(id.as_str()) => return Ok(Some(wave.seen)),
                    Input::Range(range) if holds_any(&range, own) => return Ok(Some(wave.seen)),
                    Input::Doc(id) => write = self.stored.get(&NOTES, &id)?,
                    Input::Range(range) => {
                        let above = range.above.as_ref().filter(|above| **above >= range.prefix);
                        let span = Span::under(&range.prefix).after(above);
                        self.stored.scan(&NOTES, &span, |key, row| {
                            let is_within = str::from_utf8(key).is_ok_and(|id| range.contains(id));
                            write = is_within.then(|| NOTES.decode(row)).transpose()?;
                            Ok(write.is_some_and(|seq| seq <= since))
                        })?;
                    }
                }
                if write > Some(since) {
                    return Ok(write);
                }
            }
        }
        unchanged.extend(seen);
        Ok(None)
    }
}
