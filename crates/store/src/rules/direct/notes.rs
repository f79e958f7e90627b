//! Notes of what was written and deployed when, for first values whose holder cannot remember that: it has come later, or
//! too much has happened.
//!
//! Such a value fires its own program only if something that it read has changed since its deploy. What it reads is not
//! known until it has been computed, so no record of bounded size would do.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::program::Manifest;
use tidewell_model::wave::{ALL_STALE, DerivedUpdate, GraphNode, IdRange, Input, Wave};
use tidewell_model::{DocId, Name, Seq};

use super::changes::holds_any;
use crate::format::rows::{BIRTHS, GRAPH, NOTED_DEPLOYS, NOTES};
use crate::format::{Notes, Span, name_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// A search through the graph as a wave leaves it.
pub(super) struct Search<'w> {
    wave: &'w Wave,
    written: BTreeSet<&'w str>,
    updates: BTreeMap<&'w DocId, &'w DerivedUpdate>,
    /// The values behind which nothing was written since those seqs.
    unchanged: BTreeSet<(DocId, Seq)>,
    /// The holder has not vouched for the graph and the programs.
    is_thorough: bool,
}

impl<'w> Search<'w> {
    fn new(wave: &'w Wave, is_thorough: bool) -> Self {
        let updates = wave.derived.iter().filter_map(|update| match update {
            DerivedUpdate::Set { id, .. } | DerivedUpdate::Mark { id, .. } => Some((id, update)),
            _ => None,
        });
        let written = wave.writes.iter().map(|write| write.id.as_str()).collect();
        Self { wave, written, updates: updates.collect(), unchanged: BTreeSet::new(), is_thorough }
    }
}

/// A thorough one, which most waves never begin.
pub(in crate::rules) struct LazySearch<'w> {
    pub(super) wave: &'w Wave,
    begun: Option<Search<'w>>,
}

impl<'w> LazySearch<'w> {
    pub(super) fn new(wave: &'w Wave) -> Self {
        Self { wave, begun: None }
    }

    pub(super) fn get(&mut self) -> &mut Search<'w> {
        self.begun.get_or_insert_with(|| Search::new(self.wave, true))
    }
}

impl Edit<'_, part::Followed> {
    pub(super) fn takes_notes(&self) -> bool {
        self.header.cold.expiry.notes == Notes::Taken
    }

    pub(in crate::rules) fn note_write(&mut self, id: &DocId, seq: Seq) {
        if self.takes_notes() && !id.is_derived() {
            self.put(&NOTES, id, &seq);
        }
    }

    pub(in crate::rules) fn note_deploy(
        &mut self,
        name: &Name,
        old: Option<&Manifest>,
        new: Option<&Manifest>,
    ) {
        let (seq, had_notes) = (self.header.seq, self.takes_notes());
        let followed = |it: Option<&Manifest>| {
            BTreeSet::from_iter(it.iter().flat_map(|it| it.own_followed_values(name)))
        };
        let mut born = followed(new);
        if had_notes {
            followed(old).difference(&born).for_each(|id| self.delete(&BIRTHS, id));
        }
        for value in old.iter().flat_map(|old| old.derived.iter()) {
            born.remove(&DocId::derived(name, value));
        }
        // A restore fires nothing.
        if !born.is_empty() && self.header.cold.life.restoring.is_none() {
            born.iter().for_each(|id| self.put(&BIRTHS, id, &seq));
            *self.header.notes_mut() = Notes::Taken;
        }
        if self.takes_notes() && old.into_iter().chain(new).any(Manifest::derives) {
            self.put(&NOTED_DEPLOYS, name, &seq);
        }
    }

    pub(in crate::rules) fn start_or_stop_notes(&mut self, wave: &Wave) -> Result<()> {
        if self.takes_notes() && (self.leaves_a_first_value(wave)? | self.leaves_a_new_trigger(wave)?)
            || wave.needs_notes
        {
            *self.header.notes_mut() = Notes::Taken;
        } else if self.takes_notes() {
            *self.header.notes_mut() = Notes::Spent;
        }
        Ok(())
    }

    /// Also forgets the births of those that it stores.
    fn leaves_a_first_value(&mut self, wave: &Wave) -> Result<bool> {
        let (mut stored, mut is_any_left) = (BTreeSet::new(), false);
        for (id, ..) in wave.derived.iter().filter_map(DerivedUpdate::written) {
            if self.birth_of(id)?.is_some() {
                self.delete(&BIRTHS, id);
                stored.insert(id.as_bytes());
            }
        }
        self.stored.scan(&BIRTHS, &Span::all(), |id, _| {
            is_any_left = !stored.contains(id);
            Ok(!is_any_left)
        })?;
        Ok(is_any_left && (wave.stale_count > 0 || self.header.derived_change > wave.seen))
    }

    fn birth_of(&mut self, id: &DocId) -> Result<Option<Seq>> {
        let may_have_one = self.takes_notes() && self.triggers().is_followed(id)?;
        if may_have_one { absent_if_malformed(self.stored.get(&BIRTHS, id)) } else { Ok(None) }
    }

    /// The wave's values that are as their deploys gave them. It is `None` if a write that the holder has yet to see has
    /// replaced the note that it relies on.
    pub(in crate::rules) fn initial_values<'w>(
        &mut self,
        wave: &'w Wave,
    ) -> Result<Option<BTreeSet<&'w DocId>>> {
        let (mut initial, mut search) = (BTreeSet::new(), LazySearch::new(wave));
        for update in &wave.derived {
            let DerivedUpdate::Set { id, value: Some(_), is_initial, .. } = update else { continue };
            if *is_initial {
                initial.insert(id);
            } else if let Some(since) = self.birth_of(id)? {
                match self.write_behind(id, since, search.get()) {
                    Ok(None) => _ = initial.insert(id),
                    Ok(Some(_)) | Err(Problem::Malformed(_)) => {}
                    Err(problem) => return Err(problem),
                }
            }
        }
        let mut search = None;
        for (id, since) in &wave.first_values {
            match self.write_behind(id, *since, search.get_or_insert_with(|| Search::new(wave, false))) {
                Ok(None) => {}
                Ok(Some(seq)) if seq > wave.seen => return Ok(None),
                Ok(Some(_)) | Err(Problem::Malformed(_)) => _ = initial.remove(id),
                Err(problem) => return Err(problem),
            }
        }
        Ok(Some(initial))
    }

    fn node_after<'w>(&self, search: &Search<'w>, id: &DocId) -> Result<Cow<'w, GraphNode>> {
        let stored = || self.stored.get(&GRAPH, id).map(|row| row.unwrap_or_default().node);
        Ok(match search.updates.get(id).filter(|_| search.is_thorough) {
            Some(DerivedUpdate::Set { node: Some(node), .. }) => Cow::Borrowed(node),
            Some(&&DerivedUpdate::Mark { stale, .. }) => Cow::Owned(GraphNode { stale, ..stored()? }),
            _ => Cow::Owned(stored()?),
        })
    }

    /// The last deploy that may have added a value to the range, or taken one from it.
    fn deploy_within(&self, range: &IdRange) -> Result<Option<Seq>> {
        let (start, mut last) = (range.prefix[1..].split('/').next().unwrap_or_default(), None);
        self.stored.scan(&NOTED_DEPLOYS, &Span::under(&start.as_bytes()), |key, row| {
            if name_in(key).is_none_or(|name| range.may_hold_values_of(&name)) {
                last = last.max(Some(NOTED_DEPLOYS.decode(row)?));
            }
            Ok(true)
        })?;
        Ok(last)
    }

    /// Some write after `since` to what a value rests on. The wave's own count as made at the seq that it has seen.
    pub(super) fn write_behind(
        &self,
        id: &DocId,
        since: Seq,
        search: &mut Search<'_>,
    ) -> Result<Option<Seq>> {
        let Search { wave, written: own, unchanged, .. } = &*search;
        let (mut next, mut seen) = (vec![(id.clone(), since)], BTreeSet::new());
        while let Some(value) = next.pop() {
            if unchanged.contains(&value) || !seen.insert(value.clone()) {
                continue;
            }
            let node = self.node_after(search, &value.0)?;
            if search.is_thorough {
                let program = value.0.derived_parts().and_then(|(program, _)| Name::new(program).ok());
                let deploy = program.map_or(Ok(None), |program| self.stored.get(&NOTED_DEPLOYS, &program))?;
                // The inputs of a stale one have had no room in the wave.
                if deploy > Some(since) || node.stale || wave.stale_count == ALL_STALE {
                    return Ok(Some(wave.seen));
                }
            }
            for input in &node.inputs {
                let mut write = None;
                match input {
                    // An index's node stands for its rows, and each value that a listing found is an input too.
                    Input::Doc(id) if id.is_derived() => next.push((id.clone(), since)),
                    Input::Range(range) if range.prefix.starts_with('@') => {
                        write = if search.is_thorough { self.deploy_within(range)? } else { None }
                    }
                    Input::Doc(id) if own.contains(id.as_str()) => return Ok(Some(wave.seen)),
                    Input::Range(range) if holds_any(range, own) => return Ok(Some(wave.seen)),
                    Input::Doc(id) => write = self.stored.get(&NOTES, id)?,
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
        search.unchanged.extend(seen);
        Ok(None)
    }
}
