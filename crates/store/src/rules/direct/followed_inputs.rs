//! What the followed values read, by the stored graph. While they are current, no write to anything else changes them.
//!
//! Confined programs' triggers are left out, so that a customer's value makes nobody's commit wait.

use std::collections::BTreeSet;
use std::ops::Bound;

use tidewell_model::wave::{ALL_STALE, DerivedUpdate, GraphNode, IdRange, Input, Wave};
use tidewell_model::{DocId, Json, Name, Text};

use super::changes::holds_any;
use crate::format::Span;
use crate::format::rows::GRAPH;
use crate::part;
use crate::problem::{Problem, Result};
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

    /// Whether a deploy of the program can change them, other than by its triggers.
    pub(super) fn rest_on(&self, program: &Name) -> bool {
        let start = format!("@{program}/");
        let mut ids = self.ids.range::<str, _>((Bound::Included(start.as_str()), Bound::Unbounded));
        self.may_be_any
            || ids.next().is_some_and(|id| id.starts_with(&start))
            || self.prefixes.iter().any(|prefix| IdRange::under(prefix.clone()).may_hold_values_of(program))
            || self.ranges.iter().any(|range| range.may_hold_values_of(program))
    }

    /// Also for one that is not stored yet.
    fn include_value(&self, id: &DocId) -> bool {
        self.ids.contains(id) || !id.is_index() && self.prefixes.iter().any(|it| id.starts_with(it.as_str()))
    }

    /// What the values read besides, once the wave has committed. One that it leaves stale may turn out to read anything.
    pub(super) fn added_by(&self, wave: &Wave) -> Self {
        let mut added = Self { may_be_any: wave.stale_count == ALL_STALE, ..Self::default() };
        for update in wave.derived.iter().filter(|update| self.include_value(update.id())) {
            let inputs = match update {
                DerivedUpdate::Set { node: Some(GraphNode { stale: true, .. }), .. }
                | DerivedUpdate::Mark { stale: true, .. }
                | DerivedUpdate::Stuck { .. } => return Self::any(),
                DerivedUpdate::Set { node: Some(node), .. } => &node.inputs,
                _ => continue,
            };
            for input in inputs {
                match input {
                    Input::Doc(id) if self.ids.contains(id) => {}
                    Input::Doc(id) if id.is_derived() => return Self::any(),
                    Input::Doc(id) => _ = added.ids.insert(id.clone()),
                    Input::Range(range) => _ = added.ranges.insert((**range).clone()),
                }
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
            None => Box::new(self.find_followed_inputs()?),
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
            let node = match self.stored.get(&GRAPH, id) {
                Err(Problem::Malformed(_)) => return Ok(FollowedInputs::any()),
                row => row?.unwrap_or_default().node,
            };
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
