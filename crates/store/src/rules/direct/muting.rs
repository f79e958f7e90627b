//! Which changes of followed values are owed to commits that skip triggers alone, and so fire nothing.
//!
//! A value's stale mark tells which kind of write left it stale. Other writes do not wait for a muted value that cannot be
//! computed, and what it reads is not known until it can. So they are all noted until then. The same notes tell whether a
//! first value holds a change, where more was written than its holder can remember.

use std::collections::BTreeSet;

use tidewell_model::feed::Change;
use tidewell_model::wave::{ALL_STALE, DerivedUpdate, GraphNode, IdRange, Wave};
use tidewell_model::{DocId, Name, Seq, Text, mark};

use super::walking::Pending;
use crate::format::rows::{GRAPH, GraphRow, WRITTEN};
use crate::format::{Followed, Span, decode};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

const NOTES_DELETED_PER_WAVE: usize = 512;
/// Stands for the seq of a mark that is older than any commit that skipped triggers.
const NEVER_MUTED: Seq = 0;
/// Stands for the seq of a note that cannot be read.
pub(super) const MALFORMED: Seq = Seq::MAX;
const NOTES_OF_MUTED: &str = "@@";
const AFTER_NOTES_OF_MUTED: &str = "@A";

/// Those of a wave's changed values that fire less than others.
pub(super) struct Spared<'w> {
    /// These fire nothing.
    pub muted: BTreeSet<&'w DocId>,
    /// These are as their deploys gave them, though the holder could not tell.
    pub initial: BTreeSet<&'w DocId>,
}

pub(super) fn key_of_program(name: &str) -> Text {
    format!("@{name}/").into()
}

/// Its note lets a muted mark be found without a scan of the graph.
fn key_of_muted(id: &str) -> Text {
    format!("@{id}").into()
}

pub(super) fn keys_of_notes<'a>(
    docs: impl Iterator<Item = &'a DocId>,
    programs: impl Iterator<Item = &'a Name>,
) -> impl Iterator<Item = Text> {
    docs.map(|id| id.as_str().into()).chain(programs.map(|name| key_of_program(name)))
}

impl Edit<'_> {
    /// It is `None` if one of them would fire for a write that the wave has not seen, and so does not hold.
    pub(super) fn spared_values<'w>(&mut self, wave: &'w Wave) -> Result<Option<Spared<'w>>> {
        let changed = wave.derived.iter().filter_map(DerivedUpdate::written).map(|(id, ..)| id);
        let mut spared = Spared { muted: self.joining_values(changed)?, initial: BTreeSet::new() };
        let is_muted_wave = self.is_muted_wave(wave);
        if !is_muted_wave && self.header.muted_marks == 0 && wave.traceable.is_empty() {
            return Ok(Some(spared));
        }
        let mut pending = None;
        for (id, value, _) in wave.derived.iter().filter_map(DerivedUpdate::written) {
            if !self.is_followed(id)? || self.is_corrected(wave, id)? {
                continue;
            }
            let row = self.graph_row(id)?.unwrap_or_default();
            let is_named = wave.traceable.contains_key(id);
            let is_traceable = is_named || wave.stale_count != ALL_STALE;
            // A row that could not be read has lost its inputs.
            let is_unknown = |node: &GraphNode| node.stale && (!is_named || node.inputs.is_empty());
            let is_muted = match row.stale_since {
                since if is_muted_wave && since.is_none_or(|seq| seq >= self.header.muted_since) => true,
                Some(since)
                    if row.is_muted && self.header.has_skipped() && value.is_some() && is_traceable =>
                {
                    mark!("a muted value is computed after other writes");
                    self.is_spared(id, since, is_unknown, pending.get_or_insert_with(|| Pending::of(wave)))?
                }
                _ => false,
            };
            if is_muted {
                spared.muted.insert(id);
            } else if let Some(&Some(since)) = wave.traceable.get(id)
                && self.header.first_values_since != 0
                && self.is_spared(id, since, is_unknown, pending.get_or_insert_with(|| Pending::of(wave)))?
            {
                spared.initial.insert(id);
            }
        }
        Ok(pending.is_none_or(|pending| !pending.is_overtaken).then_some(spared))
    }

    /// Only the first wave after an upgrade can name them, as it takes the earlier release's changes off the record.
    fn is_corrected(&self, wave: &Wave, id: &DocId) -> Result<bool> {
        Ok(match (self.header.followed_values(), self.header.muted_since) {
            (Followed::Correcting, 0) => wave.untouched.binary_search(id).is_ok(),
            (Followed::Correcting, _) => self.last_write(id.as_str().into())?.is_some(),
            _ => false,
        })
    }

    fn graph_row(&self, id: &DocId) -> Result<Option<GraphRow>> {
        absent_if_malformed(self.stored.get(&GRAPH, id))
    }

    pub(super) fn last_write(&self, key: Text) -> Result<Option<Seq>> {
        let note = absent_if_malformed(self.stored.get(&WRITTEN, &key).map(Some))?;
        Ok(note.unwrap_or(Some(MALFORMED)))
    }

    /// The seq of some write in the range after `since`.
    pub(super) fn write_in(&self, range: &IdRange, since: Seq) -> Result<Option<Seq>> {
        let span = Span::under(&range.prefix).after(range.above.as_ref()).before(range.below.as_ref());
        self.note_after(since, &span, |id| range.contains(id))
    }

    /// The same for a deploy or removal of a program whose values the range may hold.
    pub(super) fn deploy_in(&self, range: &IdRange, since: Seq) -> Result<Option<Seq>> {
        self.note_after(since, &Span::under(&Text::from("@")), |key| {
            key[1..].strip_suffix('/').is_some_and(|program| range.may_hold_values_of(program))
        })
    }

    fn note_after(&self, since: Seq, span: &Span, counts: impl Fn(&str) -> bool) -> Result<Option<Seq>> {
        let (mut found, mut rest) = (None, Some(span.clone()));
        while let Some(span) = rest.take() {
            self.stored.scan(&WRITTEN, &span, |key, row| {
                // Each muted value asks, so none may pass over the notes of all the others.
                if key.starts_with(NOTES_OF_MUTED.as_bytes()) {
                    rest = Some(span.clone().from(&Text::from(AFTER_NOTES_OF_MUTED)));
                    return Ok(false);
                }
                let seq = decode(row).unwrap_or(MALFORMED);
                found = (seq > since && str::from_utf8(key).is_ok_and(&counts)).then_some(seq);
                Ok(found.is_none())
            })?;
        }
        Ok(found)
    }

    pub(super) fn note_change(&mut self, change: &Change) {
        if !change.skips_triggers {
            let programs = change.programs.iter().map(|(name, _)| name);
            self.note(keys_of_notes(change.docs.iter().map(|(id, _)| id), programs), change.seq);
        }
    }

    fn takes_notes(&self) -> bool {
        self.header.muted_marks > 0
            || self.header.first_values_since != 0
            || self.header.has_inherited
            || self.header.followed_values() == Followed::Correcting
    }

    pub(super) fn note(&mut self, keys: impl Iterator<Item = Text>, seq: Seq) {
        if self.takes_notes() {
            for key in keys {
                self.put(&WRITTEN, &key, &seq);
                self.header.has_noted_writes = true;
            }
        }
    }

    /// Comes after the wave's marks. Notes that are left over do no harm, as they are older than any later mark or deploy.
    pub(in crate::rules) fn note_wave(&mut self, wave: &Wave, seq: Seq) -> Result<()> {
        self.renew_vouching(wave, seq)?;
        self.mute_needless_marks(wave, seq)?;
        if wave.stale_count == 0 {
            // A malformed row is not counted off.
            self.header.muted_marks = 0;
        }
        if !wave.awaits_first_values && self.header.first_values_since <= wave.seen {
            self.header.first_values_since = 0;
        }
        if self.header.followed_values() == Followed::Correcting && self.header.muted_since == 0 {
            self.note(wave.untouched.iter().map(|id| id.as_str().into()), NEVER_MUTED);
        }
        self.note(wave.writes.iter().map(|write| write.id.as_str().into()), seq);
        if !self.takes_notes() && self.header.has_noted_writes {
            let mut keys = Vec::new();
            self.stored.scan(&WRITTEN, &Span::all(), |key, _| {
                keys.push(key.to_vec());
                Ok(keys.len() < NOTES_DELETED_PER_WAVE)
            })?;
            keys.iter().for_each(|key| self.delete_scanned(&WRITTEN, key));
            self.header.has_noted_writes = keys.len() == NOTES_DELETED_PER_WAVE;
        }
        Ok(())
    }

    /// A mark that only a withdrawn run has made owes triggers nothing. The value is right if it rested on no mark before
    /// the wave, and neither a change row nor the wave writes what it read.
    fn mute_needless_marks(&mut self, wave: &Wave, seq: Seq) -> Result<()> {
        if wave.disturbed.is_empty() || self.header.stale_count == ALL_STALE {
            return Ok(());
        }
        let Some((docs, programs)) = self.all_changed()? else { return Ok(()) };
        let writes = docs.iter().chain(wave.writes.iter().map(|write| &write.id));
        let mut pending = Pending::of_changes(
            writes.map(DocId::as_str).collect(),
            programs.iter().map(Name::as_str).collect(),
        );
        for id in &wave.disturbed {
            if self.is_spared(id, seq, |node| node.stale, &mut pending)? {
                mark!("a stale mark rests on no committed write");
                self.mute_mark(id, seq, |row| row.stale_since == Some(seq))?;
            }
        }
        Ok(())
    }

    /// If the value has such a mark, only writes after `since` make it fire.
    pub(super) fn mute_mark(
        &mut self,
        id: &DocId,
        since: Seq,
        is_such: impl Fn(&GraphRow) -> bool,
    ) -> Result<()> {
        if let Some(row) = absent_if_malformed(self.get(&GRAPH, id))?.filter(is_such) {
            self.count_muted(id, row.is_muted, true);
            self.put(&GRAPH, id, &GraphRow { stale_since: Some(since), is_muted: true, ..row });
        }
        Ok(())
    }

    /// Comes before a run of commits that skip triggers. These may change what a value reads, and so hide an earlier write to
    /// what it has read until now.
    pub(super) fn unmute_written_values(&mut self) -> Result<()> {
        if self.header.muted_marks == 0 {
            return Ok(());
        }
        let (mut ids, mut pending) = (Vec::new(), Pending::default());
        self.stored.scan(&WRITTEN, &Span::under(&Text::from(NOTES_OF_MUTED)), |key, _| {
            ids.extend(str::from_utf8(&key[1..]).ok().and_then(|id| DocId::new(id).ok()));
            Ok(true)
        })?;
        for id in ids {
            if let Some(row @ GraphRow { stale_since: Some(since), is_muted: true, .. }) =
                self.graph_row(&id)?
                && !self.is_spared(&id, since, |_| false, &mut pending)?
            {
                self.count_muted(&id, true, false);
                self.put(&GRAPH, &id, &GraphRow { is_muted: false, ..row });
            }
        }
        Ok(())
    }

    fn count_muted(&mut self, id: &DocId, was_muted: bool, is_muted: bool) {
        self.header.muted_marks =
            (self.header.muted_marks + u64::from(is_muted)).saturating_sub(was_muted.into());
        match (was_muted, is_muted) {
            (false, true) => self.note([key_of_muted(id)].into_iter(), 0),
            (true, false) => self.delete(&WRITTEN, &key_of_muted(id)),
            _ => {}
        }
    }

    /// Stores a node, or with `None` removes it. The header must still say where followed values stood before the wave.
    pub(in crate::rules) fn put_node(
        &mut self,
        wave: &Wave,
        id: &DocId,
        node: Option<GraphNode>,
    ) -> Result<()> {
        let is_stale = node.as_ref().is_some_and(|node| node.stale);
        let matters = is_stale || self.header.muted_marks > 0;
        let old = if matters { absent_if_malformed(self.get(&GRAPH, id))? } else { None }.unwrap_or_default();
        let stale_since = match old.stale_since {
            _ if !is_stale => None,
            None if self.is_corrected(wave, id)? => Some(NEVER_MUTED),
            since => since.or(Some(self.header.seq)),
        };
        let is_skipped = stale_since == Some(self.header.seq) && self.is_muted_wave(wave);
        let is_muted = is_stale && old.is_muted || is_skipped && self.is_followed(id)?;
        self.count_muted(id, old.is_muted, is_muted);
        match node {
            Some(node) => self.put(&GRAPH, id, &GraphRow { node, stale_since, is_muted }),
            None => self.delete(&GRAPH, id),
        }
        Ok(())
    }
}
