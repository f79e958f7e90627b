//! What the followed values read, by the stored graph. While they are current, no write to anything else changes them.
//!
//! Confined programs' triggers are left out, so that a customer's value makes nobody's commit wait.

use std::collections::BTreeSet;

use tidewell_model::wave::{IdRange, Input};
use tidewell_model::{DocId, Json};

use super::changes::holds_any;
use crate::format::Span;
use crate::format::rows::GRAPH;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// Beyond either, a search would hold the thread up.
const MOST_VALUES: usize = 256;
const MOST_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(in crate::rules) struct FollowedInputs {
    /// Documents, and the values on the way to them.
    ids: BTreeSet<DocId>,
    ranges: BTreeSet<IdRange>,
    /// The search was given up.
    may_be_any: bool,
    pub bytes: usize,
}

impl Edit<'_> {
    pub fn bears_on_followed_values(&mut self, writes: &[(DocId, Option<Json>)]) -> Result<bool> {
        if writes.is_empty()
            || self.header.cold.setup.deriving_programs == 0
            || !self.follows_derived_values()?
        {
            return Ok(false);
        }
        let inputs = match self.cache.followed_inputs.take() {
            Some(inputs) => inputs,
            None => self.find_followed_inputs()?,
        };
        let FollowedInputs { ids, ranges, may_be_any, .. } = self.cache.followed_inputs.insert(inputs);
        let written = BTreeSet::from_iter(writes.iter().map(|(id, _)| id.as_str()));
        Ok(*may_be_any
            || writes.iter().any(|(id, _)| ids.contains(id))
            || ranges.iter().any(|range| holds_any(range, &written)))
    }

    /// For a value whose inputs are stored anew.
    pub(super) fn outdate_followed_inputs(&mut self, id: &DocId) -> Result<()> {
        let is_known = self.cache.followed_inputs.as_ref().map(|it| it.may_be_any || it.ids.contains(id));
        if is_known == Some(true) || is_known.is_some() && self.is_followed(id)? {
            self.cache.followed_inputs = None;
        }
        Ok(())
    }

    fn find_followed_inputs(&mut self) -> Result<FollowedInputs> {
        let any = FollowedInputs { may_be_any: true, ..FollowedInputs::default() };
        let (prefixes, mut values) = (self.freely_followed_prefixes(MOST_VALUES)?, Vec::new());
        if prefixes.len() > MOST_VALUES {
            return Ok(any);
        }
        for prefix in prefixes {
            self.stored.scan(&GRAPH, &Span::under(&prefix), |key, _| {
                let id = str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok());
                values.extend(id.filter(|id| !id.is_index()));
                Ok(values.len() <= MOST_VALUES)
            })?;
        }
        let mut inputs =
            FollowedInputs { ids: values.iter().cloned().collect(), ..FollowedInputs::default() };
        for searched in 0.. {
            if values.len() > MOST_VALUES || inputs.bytes > MOST_BYTES {
                return Ok(any);
            }
            let Some(id) = values.get(searched) else { break };
            for input in absent_if_malformed(self.stored.get(&GRAPH, id))?.unwrap_or_default().node.inputs {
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
