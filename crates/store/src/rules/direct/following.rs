//! A trigger begins to follow a derived value only once that has caught up with the commits that skipped triggers.
//!
//! Nothing waits for values that no trigger follows, so their next change may hold that of such a commit.

use std::collections::BTreeSet;

use tidewell_model::program::Manifest;
use tidewell_model::request::{CodeRef, Request};
use tidewell_model::wave::{ALL_STALE, Input};
use tidewell_model::{DocId, Text};

use super::skipping::values_are_behind;
use crate::format::Span;
use crate::format::rows::{CODE_USES, GRAPH};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_> {
    /// Whether [`Self::check_newly_followed`] would refuse the request.
    pub fn follows_too_early(&mut self, request: &Request) -> Result<bool> {
        match request.unguarded() {
            Request::Deploy { code: Some(CodeRef::New(code)), .. } | Request::Upgrade { to: code, .. } => {
                self.newly_followed_are_behind(&code.manifest)
            }
            Request::Deploy { code: Some(CodeRef::Stored(hash)), .. } => {
                let uses = self.stored.get(&CODE_USES, hash)?;
                uses.map_or(Ok(false), |uses| self.newly_followed_are_behind(&uses.manifest))
            }
            _ => Ok(false),
        }
    }

    pub(super) fn check_newly_followed(&mut self, manifest: &Manifest) -> Result<()> {
        if self.newly_followed_are_behind(manifest)? { Err(values_are_behind(false)) } else { Ok(()) }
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

    fn newly_followed_are_behind(&mut self, manifest: &Manifest) -> Result<bool> {
        if self.header.restoring.is_some() || self.header.derived_values_are_current() {
            return Ok(false);
        }
        let has_skipped = self.header.muted_since != 0 || self.header.followed_values().is_muted();
        let marks_matter = has_skipped && self.header.stale_count > 0;
        for prefix in manifest.triggers.iter().filter(|prefix| prefix.starts_with('@')) {
            if !self.is_followed(prefix)?
                && (self.has_skipping_change()? || marks_matter && self.rest_on_a_mark(prefix)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a value under the prefix that no trigger follows yet is stale, or reads one that is.
    fn rest_on_a_mark(&mut self, prefix: &Text) -> Result<bool> {
        if self.header.stale_count == ALL_STALE {
            return Ok(true);
        }
        let (stored, mut next, mut seen) = (self.stored, Vec::new(), BTreeSet::new());
        stored.scan(&GRAPH, &Span::under(prefix), |key, _| {
            let id = str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok());
            if let Some(id) = id.filter(|id| !id.is_index())
                && !self.is_followed(&id)?
            {
                next.push(id);
            }
            Ok(true)
        })?;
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
