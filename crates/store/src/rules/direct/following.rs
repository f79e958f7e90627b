//! A trigger begins to follow a derived value only once that has caught up with the commits that skipped triggers.
//!
//! Nothing waits for values that no trigger follows, so their next change may hold that of such a commit. A deploy that
//! follows one commits at once. Then all writes wait until it has caught up, and what it does until then fires nothing.

use std::collections::BTreeSet;

use tidewell_model::program::Manifest;
use tidewell_model::wave::{ALL_STALE, DerivedUpdate, Input, Wave};
use tidewell_model::{DocId, Text, mark};

use crate::format::rows::{GRAPH, JOINING, Joining};
use crate::format::{Followed, Span};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_> {
    /// Comes before `new` replaces `old`. It is `None` unless a value that it first follows may be behind such a commit.
    pub(super) fn joining(&mut self, old: Option<&Manifest>, new: &Manifest) -> Result<Option<Joining>> {
        if self.header.restoring.is_some() || self.header.derived_values_are_current() {
            return Ok(None);
        }
        let marks_matter = self.header.has_skipped() && self.header.stale_count > 0;
        let mut prefixes = Vec::new();
        for prefix in new.triggers.iter().filter(|prefix| prefix.starts_with('@')) {
            if !self.is_followed(prefix)? {
                prefixes.push(prefix.clone());
            }
        }
        for prefix in &prefixes {
            if self.has_skipping_change()? || marks_matter && self.rest_on_a_mark(prefix)? {
                let replaced = old.map(|old| old.triggers.to_vec()).unwrap_or_default();
                return Ok(Some(Joining { prefixes, replaced }));
            }
        }
        Ok(None)
    }

    /// Comes after the deploy.
    pub(super) fn begin_joining(&mut self, joining: Option<Joining>) {
        if let Some(joining) = joining {
            mark!("a deploy follows values that are behind a skipping commit");
            self.put(&JOINING, &(), &joining);
            self.header.followed = Followed::Joining;
        }
    }

    /// Those of the ids that the last deploy was the first to follow, for as long as writes wait for them.
    pub(super) fn joining_values<'i>(
        &mut self,
        ids: impl Iterator<Item = &'i DocId>,
    ) -> Result<BTreeSet<&'i DocId>> {
        let mut values = BTreeSet::new();
        let Some(Joining { prefixes, replaced }) = self.stored_joining()? else { return Ok(values) };
        for id in ids {
            if !replaced.iter().any(|prefix| id.starts_with(prefix.as_str()))
                && self.is_followed_only_by(id, &prefixes)?
            {
                values.insert(id);
            }
        }
        Ok(values)
    }

    fn stored_joining(&self) -> Result<Option<Joining>> {
        if self.header.followed_values() != Followed::Joining {
            return Ok(None);
        }
        absent_if_malformed(self.stored.get(&JOINING, &()))
    }

    /// Comes after the wave's marks. Writes go on without the values that cannot be computed, so those stay muted.
    pub(super) fn end_joining(&mut self, wave: &Wave) -> Result<()> {
        let Some(joining) = self.stored_joining()? else { return Ok(()) };
        let mut ids = Vec::from_iter(wave.derived.iter().filter_map(|update| match update {
            DerivedUpdate::Set { id, node: Some(node), .. } if node.stale => Some(id.clone()),
            _ => None,
        }));
        for prefix in joining.prefixes.iter().filter(|_| wave.stale_count > 0) {
            ids.append(&mut self.values_under(prefix)?);
        }
        for id in self.joining_values(ids.iter())? {
            self.mute_mark(id, self.header.seq, |row| row.node.stale)?;
        }
        self.delete(&JOINING, &());
        Ok(())
    }

    /// Comes after a wave. Marks that follow one which left none are not owed to earlier commits.
    pub(in crate::rules) fn forget_skipping_if_caught_up(&mut self) -> Result<()> {
        if self.header.muted_since != 0
            && self.header.stale_count == 0
            && !self.header.followed_values().is_muted()
            && !self.has_skipping_change()?
        {
            self.header.muted_since = 0;
        }
        Ok(())
    }

    fn values_under(&self, prefix: &Text) -> Result<Vec<DocId>> {
        let mut ids = Vec::new();
        self.stored.scan(&GRAPH, &Span::under(prefix), |key, _| {
            ids.extend(
                str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok()).filter(|id| !id.is_index()),
            );
            Ok(true)
        })?;
        Ok(ids)
    }

    /// Whether a value under the prefix that no trigger follows yet is stale, or reads one that is.
    fn rest_on_a_mark(&mut self, prefix: &Text) -> Result<bool> {
        if self.header.stale_count == ALL_STALE {
            return Ok(true);
        }
        let (stored, mut next, mut seen) = (self.stored, Vec::new(), BTreeSet::new());
        for id in self.values_under(prefix)? {
            if !self.is_followed(&id)? {
                next.push(id);
            }
        }
        while let Some(id) = next.pop() {
            let node = absent_if_malformed(stored.get(&GRAPH, &id))?.unwrap_or_default().node;
            if node.stale {
                return Ok(true);
            }
            next.extend(node.inputs.into_iter().filter_map(|input| match input {
                Input::Doc(id) if id.is_derived() && seen.insert(id.clone()) => Some(id),
                _ => None,
            }));
        }
        Ok(false)
    }
}
