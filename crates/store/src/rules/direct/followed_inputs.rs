//! What the followed values read, by the stored graph. While they are current, no write to anything else changes them.
//!
//! Confined programs' triggers are left out, so that a customer's value makes nobody's commit wait.

use std::collections::BTreeSet;

use tidewell_model::wave::{ALL_STALE, DerivedUpdate, IdRange, Input};
use tidewell_model::{DocId, Json, Text};

use super::changes::holds_any;
use crate::format::Span;
use crate::format::rows::GRAPH;
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// Beyond either, a search would hold the thread up.
const MOST_VALUES: usize = 256;
const MOST_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(in crate::rules) struct FollowedInputs {
    /// Those that are followed.
    prefixes: BTreeSet<Text>,
    /// Documents, and the values on the way to them.
    ids: BTreeSet<DocId>,
    ranges: BTreeSet<IdRange>,
    /// The values among them that are marked so.
    stale: BTreeSet<DocId>,
    /// The search was given up.
    may_be_any: bool,
    pub bytes: usize,
}

impl FollowedInputs {
    pub(super) fn any() -> Self {
        Self { may_be_any: true, ..Self::default() }
    }

    pub(super) fn include_any<'a>(&self, docs: impl Iterator<Item = &'a DocId>) -> bool {
        let docs = BTreeSet::from_iter(docs.map(DocId::as_str));
        self.may_be_any
            || docs.iter().any(|id| self.ids.contains(*id))
            || self.ranges.iter().any(|range| holds_any(range, &docs))
    }

    /// Also for one that is not stored yet.
    fn include_value(&self, id: &DocId) -> bool {
        self.ids.contains(id) || !id.is_index() && self.prefixes.iter().any(|it| id.starts_with(it.as_str()))
    }

    pub(super) fn keep_marks_after(&self, updates: &[DerivedUpdate]) -> bool {
        let mut lifted = 0;
        for update in updates {
            let stale = match update {
                DerivedUpdate::Set { node: Some(node), .. } => node.stale,
                DerivedUpdate::Mark { stale, .. } => *stale,
                DerivedUpdate::Stuck { .. } => true,
                DerivedUpdate::Remove { .. } => false,
                DerivedUpdate::Set { .. } | DerivedUpdate::Row { .. } => continue,
            };
            if stale && self.include_value(update.id()) {
                return true;
            }
            lifted += usize::from(self.stale.contains(update.id()));
        }
        lifted < self.stale.len()
    }

    /// What the values read besides, once these updates are stored.
    pub(super) fn added_by(&self, updates: &[DerivedUpdate]) -> Self {
        let nodes = updates.iter().filter_map(|update| match update {
            DerivedUpdate::Set { id, node, .. } if self.include_value(id) => node.as_ref(),
            _ => None,
        });
        let mut added = Self::default();
        for input in nodes.flat_map(|node| &node.inputs) {
            match input {
                Input::Doc(id) if self.ids.contains(id) => {}
                Input::Doc(id) if id.is_derived() => return Self::any(),
                Input::Doc(id) => _ = added.ids.insert(id.clone()),
                Input::Range(range) => _ = added.ranges.insert((**range).clone()),
            }
        }
        added
    }
}

impl Edit<'_, part::Followed> {
    pub fn bears_on_followed_values(&mut self, writes: &[(DocId, Option<Json>)]) -> Result<bool> {
        if writes.is_empty()
            || self.header.cold.setup.deriving_programs == 0
            || !self.triggers().follows_derived_values()?
        {
            return Ok(false);
        }
        Ok(self.followed_inputs()?.include_any(writes.iter().map(|(id, _)| id)))
    }

    /// Whether the last wave may have left one behind.
    pub fn has_stale_followed_values(&mut self) -> Result<bool> {
        let count = self.header.stale_count;
        if count == 0 {
            return Ok(false);
        }
        let inputs = self.followed_inputs()?;
        Ok(inputs.may_be_any || !inputs.stale.is_empty() || count == ALL_STALE && !inputs.prefixes.is_empty())
    }

    /// As they were before this edit, which must not have changed the graph yet.
    pub(super) fn followed_inputs(&mut self) -> Result<&FollowedInputs> {
        let inputs = match self.cache.followed_inputs_mut().take() {
            Some(inputs) => inputs,
            None => self.find_followed_inputs()?,
        };
        Ok(self.cache.followed_inputs_mut().insert(inputs))
    }

    pub(super) fn note_stale_mark(&mut self, id: &DocId, stale: bool) {
        match self.cache.followed_inputs_mut().as_mut().filter(|inputs| inputs.ids.contains(id)) {
            Some(inputs) if stale => _ = inputs.stale.insert(id.clone()),
            Some(inputs) => _ = inputs.stale.remove(id),
            None => {}
        }
    }

    /// For a value that is removed, or whose inputs are stored anew.
    pub(in crate::rules) fn outdate_followed_inputs(&mut self, id: &DocId) -> Result<()> {
        let is_known = self.cache.followed_inputs.as_ref().map(|it| it.may_be_any || it.ids.contains(id));
        if is_known == Some(true) || is_known.is_some() && self.triggers().is_followed(id)? {
            *self.cache.followed_inputs_mut() = None;
        }
        Ok(())
    }

    fn find_followed_inputs(&mut self) -> Result<FollowedInputs> {
        let (triggers, mut values) = (self.triggers().free_followers(MOST_VALUES + 1)?, Vec::new());
        if triggers.len() > MOST_VALUES {
            return Ok(FollowedInputs::any());
        }
        let prefixes = BTreeSet::from_iter(triggers.into_iter().map(|(prefix, _)| prefix));
        for prefix in &prefixes {
            self.stored.scan(&GRAPH, &Span::under(prefix), |key, _| {
                let id = str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok());
                values.extend(id.filter(|id| !id.is_index()));
                Ok(values.len() <= MOST_VALUES)
            })?;
        }
        let mut inputs =
            FollowedInputs { prefixes, ids: values.iter().cloned().collect(), ..FollowedInputs::default() };
        for searched in 0.. {
            if values.len() > MOST_VALUES || inputs.bytes > MOST_BYTES {
                return Ok(FollowedInputs::any());
            }
            let Some(id) = values.get(searched) else { break };
            let node = absent_if_malformed(self.stored.get(&GRAPH, id))?.unwrap_or_default().node;
            inputs.stale.extend(node.stale.then(|| id.clone()));
            for input in node.inputs {
                inputs.bytes += size_of::<IdRange>() + input.text_bytes();
                match input {
                    Input::Doc(id) if inputs.ids.insert(id.clone()) && id.is_derived() => values.push(id),
                    Input::Doc(_) => {}
                    Input::Range(range) => _ = inputs.ranges.insert(*range),
                }
            }
        }
        Ok(inputs)
    }
}
