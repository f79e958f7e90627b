//! What the followed values read, by the stored graph. While they are current, no write to anything else changes them.
//!
//! Confined programs' triggers are left out, so that a customer's value makes nobody's commit wait.
//!
//! A search that takes one step is made anew after each change of the graph. A longer one goes on with each use, and reads
//! only the changed values again, so it may keep inputs that have gone. Until it has ended, anything may be an input.

use std::collections::BTreeSet;
use std::ops::Bound;

use tidewell_model::wave::{ALL_STALE, DerivedUpdate, GraphNode, IdRange, Input, Wave};
use tidewell_model::{DocId, HashSet, Json, Name, Text};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::Span;
use crate::format::rows::GRAPH;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// With more, the search is given up, as it is beyond its space's share of the cache.
const MOST_TRIGGERS: usize = 256;
const MOST_BYTES: usize = 32 << 20;
/// Beyond either, one step would hold the thread up.
const VALUES_PER_STEP: usize = 256;
const BYTES_PER_STEP: usize = 256 << 10;

#[derive(Debug, Default)]
pub(in crate::rules) struct FollowedInputs {
    /// Those that are followed.
    prefixes: BTreeSet<Text>,
    /// The hashes of their ids. One that is taken for another only makes a commit wait.
    docs: HashSet<u64>,
    ranges: BTreeSet<IdRange>,
    /// Those of the ranges' prefixes.
    lengths: BTreeSet<usize>,
    /// Those that are followed, and those on the way to the documents.
    values: BTreeSet<DocId>,
    /// The values among them that are marked so.
    stale: BTreeSet<DocId>,
    /// The prefixes whose values have yet to be listed, and the last key that has been, under the last of them.
    unlisted: (Vec<Text>, Option<Vec<u8>>),
    /// The values whose inputs have yet to be read.
    unread: BTreeSet<DocId>,
    is_given_up: bool,
    takes_several_steps: bool,
    /// Its size when the search first ended.
    first_bytes: Option<usize>,
    pub bytes: usize,
}

impl FollowedInputs {
    pub(super) fn any() -> Self {
        Self { is_given_up: true, ..Self::default() }
    }

    fn is_unfinished(&self) -> bool {
        !self.unlisted.0.is_empty() || !self.unread.is_empty()
    }

    fn may_be_any(&self) -> bool {
        self.is_given_up || self.is_unfinished()
    }

    pub(super) fn include_any<'a>(&self, mut docs: impl Iterator<Item = &'a DocId>) -> bool {
        self.may_be_any() || docs.any(|id| self.include(id) || self.list(id))
    }

    fn include(&self, id: &DocId) -> bool {
        if id.is_derived() { self.values.contains(id) } else { self.docs.contains(&xxh3_64(id.as_bytes())) }
    }

    fn list(&self, id: &DocId) -> bool {
        self.lengths.range(..=id.len()).filter_map(|&length| id.get(..length)).any(|prefix| {
            let ranges = self.ranges.range(IdRange::under(prefix)..);
            ranges.take_while(|range| range.prefix == prefix).any(|range| range.contains(id))
        })
    }

    /// Its sets are at least half full.
    fn add(&mut self, input: Input) {
        let text_bytes = input.text_bytes();
        let (is_new, bytes) = match input {
            Input::Doc(id) if id.is_derived() => {
                let is_new = self.values.insert(id.clone());
                self.unread.extend(is_new.then_some(id));
                (is_new, 2 * size_of::<DocId>() + text_bytes)
            }
            Input::Doc(id) => (self.docs.insert(xxh3_64(id.as_bytes())), 2 * size_of::<u64>()),
            Input::Range(range) => {
                self.lengths.insert(range.prefix.len());
                (self.ranges.insert(*range), 2 * size_of::<IdRange>() + text_bytes)
            }
        };
        self.bytes += usize::from(is_new) * bytes;
    }

    fn mark(&mut self, id: &DocId, stale: bool) {
        match stale {
            true => self.stale.insert(id.clone()),
            false => self.stale.remove(id),
        };
    }

    /// Whether a deploy of the program can change them, other than by its triggers.
    pub(super) fn rest_on(&self, program: &Name) -> bool {
        let start = format!("@{program}/");
        let mut ids = self.values.range::<str, _>((Bound::Included(start.as_str()), Bound::Unbounded));
        self.may_be_any()
            || ids.next().is_some_and(|id| id.starts_with(&start))
            || self.prefixes.iter().any(|prefix| IdRange::under(prefix.clone()).may_hold_values_of(program))
            || self.ranges.iter().any(|range| range.may_hold_values_of(program))
    }

    /// Also for one that is not stored yet.
    fn include_value(&self, id: &DocId) -> bool {
        self.values.contains(id)
            || !id.is_index() && self.prefixes.iter().any(|it| id.starts_with(it.as_str()))
    }

    /// What the values read besides, once the wave has committed. One that it leaves stale may turn out to read anything.
    pub(super) fn added_by(&self, wave: &Wave) -> Self {
        let mut added = Self { is_given_up: wave.stale_count == ALL_STALE, ..Self::default() };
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
                    Input::Doc(id) if self.include(id) => {}
                    Input::Doc(id) if id.is_derived() => return Self::any(),
                    input => added.add(input.clone()),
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
        Ok(inputs.may_be_any()
            || !inputs.stale.is_empty()
            || count == ALL_STALE && !inputs.prefixes.is_empty())
    }

    /// As they were before this edit, which must not have changed the graph yet.
    pub(super) fn followed_inputs(&mut self) -> Result<&FollowedInputs> {
        let mut inputs = match self.cache.followed_inputs_mut().take() {
            Some(inputs) => inputs,
            None => Box::new(self.begin_search()?),
        };
        if inputs.is_unfinished() {
            self.search_on(&mut inputs)?;
        }
        Ok(self.cache.followed_inputs_mut().insert(inputs))
    }

    pub(super) fn note_stale_mark(&mut self, id: &DocId, stale: bool) {
        let inputs = self.cache.followed_inputs_mut().iter_mut();
        inputs.filter(|inputs| inputs.values.contains(id)).for_each(|inputs| inputs.mark(id, stale));
    }

    /// For a value that is removed, or whose inputs are stored anew.
    pub(in crate::rules) fn outdate_followed_inputs(&mut self, id: &DocId) {
        let kept = self.cache.followed_inputs_mut();
        let Some(inputs) = kept.as_mut().filter(|it| it.is_given_up || it.include_value(id)) else { return };
        if inputs.takes_several_steps && inputs.first_bytes.is_none_or(|first| inputs.bytes <= 2 * first) {
            inputs.add(Input::Doc(id.clone()));
            inputs.unread.insert(id.clone());
        } else {
            *kept = None;
        }
    }

    fn begin_search(&mut self) -> Result<FollowedInputs> {
        let triggers = self.triggers().free_followers(MOST_TRIGGERS + 1)?;
        if triggers.len() > MOST_TRIGGERS {
            return Ok(FollowedInputs::any());
        }
        let prefixes = BTreeSet::from_iter(triggers.into_iter().map(|(prefix, _)| prefix));
        let unlisted = (prefixes.iter().cloned().collect(), None);
        Ok(FollowedInputs { prefixes, unlisted, ..FollowedInputs::default() })
    }

    fn search_on(&self, inputs: &mut FollowedInputs) -> Result<()> {
        let (mut values, mut bytes) = (0, 0);
        while inputs.is_unfinished() && values <= VALUES_PER_STEP && bytes <= BYTES_PER_STEP {
            let Some(id) = inputs.unread.pop_first() else {
                bytes += self.list_more_values(inputs)?;
                continue;
            };
            let node = match self.stored.get(&GRAPH, &id) {
                Err(Problem::Malformed(_)) => {
                    *inputs = FollowedInputs::any();
                    return Ok(());
                }
                row => row?.unwrap_or_default().node,
            };
            inputs.mark(&id, node.stale);
            values += 1;
            for input in node.inputs {
                bytes += size_of::<IdRange>() + input.text_bytes();
                inputs.add(input);
            }
        }
        inputs.takes_several_steps |= inputs.is_unfinished() || bytes > BYTES_PER_STEP;
        if inputs.takes_several_steps
            && inputs.bytes > self.setting.cache_bytes.clamp(BYTES_PER_STEP, MOST_BYTES)
        {
            *inputs = FollowedInputs::any();
        } else if !inputs.is_unfinished() {
            inputs.first_bytes.get_or_insert(inputs.bytes);
        }
        Ok(())
    }

    /// Returns the bytes of the rows that it has passed over.
    fn list_more_values(&self, inputs: &mut FollowedInputs) -> Result<usize> {
        let Some(prefix) = inputs.unlisted.0.last() else { return Ok(0) };
        let span = Span::under(prefix).after(inputs.unlisted.1.take().as_deref().as_ref());
        let (mut listed, mut passed) = (0, 0);
        self.stored.scan(&GRAPH, &span, |key, row| {
            let id = str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok());
            match id.filter(|id| !id.is_index() && !inputs.values.contains(id)) {
                Some(id) => inputs.add(Input::Doc(id)),
                None => passed += key.len() + row.len(),
            }
            listed += key.len() + row.len();
            inputs.unlisted.1 = (listed > BYTES_PER_STEP).then(|| key.to_vec());
            Ok(inputs.unlisted.1.is_none())
        })?;
        if inputs.unlisted.1.is_none() {
            inputs.unlisted.0.pop();
        }
        Ok(passed)
    }
}
