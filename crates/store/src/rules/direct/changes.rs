//! Change rows: the direct writes and deploys that the executor has not yet accounted for.
//!
//! Only these can come between what a wave read and its commit. So checking a wave against them, in
//! memory, equals checking the version of every document, absence and range that it read.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;

use tidewell_model::feed::{Change, FeedItem};
use tidewell_model::program::Program;
use tidewell_model::wave::{IdRange, ReadSet};
use tidewell_model::{DocId, HashSet, Json, Name, Seq};

use super::merges::Step;
use crate::format::rows::CHANGES;
use crate::format::{Span, decode, number_in};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// Direct writes are refused while this much is unconsumed.
const MAX_WEIGHT: u64 = 64 << 20;
const ENTRY_WEIGHT: usize = 256;

/// What a change touched, without its values.
#[derive(Debug)]
struct Touched {
    seq: Seq,
    step: Step,
    /// The row is malformed, so it may have touched anything.
    unknown: bool,
    skips_triggers: bool,
    weight: u64,
}

fn weight_of(Program { config, manifest, accept_from, bounds, .. }: &Program) -> usize {
    let lists = postcard::experimental::serialized_size(&(manifest, accept_from, bounds));
    config.byte_len() + lists.expect("programs encode")
}

impl Touched {
    fn of(change: &Change, changes_followers: bool) -> Self {
        let docs = change.docs.iter().map(|(id, value)| id.len() + value.as_ref().map_or(0, Json::byte_len));
        let programs = change.programs.iter().map(|(_, new)| new.as_ref().map_or(0, weight_of));
        Self {
            seq: change.seq,
            step: Step {
                docs: change.docs.iter().map(|(id, _)| id.clone()).collect(),
                programs: change.programs.iter().map(|(name, _)| name.clone()).collect(),
                is_sweeping: changes_followers,
            },
            unknown: false,
            skips_triggers: change.skips_triggers,
            weight: docs.chain(programs).map(|bytes| (bytes + ENTRY_WEIGHT) as u64).sum(),
        }
    }

    fn unknown(seq: Seq) -> Self {
        Self { seq, step: Step::sweeping(), unknown: true, skips_triggers: true, weight: 0 }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.step.bytes()
    }
}

#[derive(Debug, Default)]
pub(in crate::rules) struct Changes {
    rows: VecDeque<Touched>,
    row_bytes: usize,
    /// The last wave whose runs have committed after some of them, unaware: its seq, and what it wrote.
    pub(super) overtaken_by: Option<(Seq, Step)>,
}

impl Changes {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.row_bytes + self.overtaken_by.as_ref().map_or(0, |(_, runs)| runs.bytes())
    }

    /// Those up to `last`, oldest first.
    pub(super) fn steps(&self, last: Seq) -> impl Iterator<Item = &Step> {
        self.rows.iter().take_while(move |it| it.seq <= last).map(|it| &it.step)
    }

    fn push(&mut self, touched: Touched) {
        self.row_bytes += touched.bytes();
        self.rows.push_back(touched);
    }
}

pub(super) fn holds_any(range: &IdRange, ids: &BTreeSet<&str>) -> bool {
    let start = match &range.above {
        Some(above) if *above >= range.prefix => Bound::Excluded(above.as_str()),
        _ => Bound::Included(range.prefix.as_str()),
    };
    ids.range::<str, _>((start, Bound::Unbounded)).next().is_some_and(|id| range.contains(id))
}

impl<P> Edit<'_, P> {
    pub(super) fn check_change_backlog(&self) -> Result<()> {
        // A space that is being restored has no executor to wait for.
        if self.header.change_weight < MAX_WEIGHT || self.header.cold.life.restoring.is_some() {
            return Ok(());
        }
        let message =
            format!("the space's executor is over {} MiB behind its direct writes", MAX_WEIGHT >> 20);
        Err(Problem::overloaded(message))
    }
}

impl Edit<'_, part::Changes> {
    /// Tells the holder of a change, and stores it if a wave or a derived value may depend on it.
    pub(in crate::rules) fn record_change(
        &mut self,
        change: Change,
        had_derived_values: bool,
        changes_followers: bool,
    ) {
        // Until a holder has seen that the last deriving program went, its rows stand, and it may come back.
        let derives = had_derived_values
            || self.header.cold.setup.deriving_programs > 0
            || self.header.derived_change > 0;
        if derives {
            *self.header.derived_change_mut() = change.seq;
        }
        if derives || self.header.lease.is_some() {
            if self.header.change_weight == 0 {
                *self.header.change_floor_mut() = change.seq - 1;
                *self.cache.changes_mut() = Some(Box::default());
            }
            let touched = Touched::of(&change, changes_followers);
            *self.header.change_weight_mut() += touched.weight;
            self.insert(&CHANGES, &change.seq, &change);
            if let Some(changes) = self.cache.changes_mut() {
                changes.push(touched);
            }
        }
        self.gathered.items_mut().push(FeedItem::Change(change));
    }

    /// Whether a change after `seen` touched anything in `reads`.
    pub(in crate::rules) fn conflicts(&mut self, seen: Seq, reads: &ReadSet) -> Result<bool> {
        if self.header.change_weight == 0 {
            return Ok(false);
        }
        let unseen = self.unconsumed()?.rows.iter().rev().take_while(|change| change.seq > seen);
        let docs: BTreeSet<&str> =
            unseen.clone().flat_map(|change| &change.step.docs).map(DocId::as_str).collect();
        let programs: HashSet<&Name> = unseen.clone().flat_map(|change| &change.step.programs).collect();
        Ok(unseen.clone().any(|change| change.unknown)
            || reads.docs.iter().any(|id| docs.contains(id.as_str()))
            || reads.ranges.iter().any(|range| holds_any(range, &docs))
            || (reads.all_programs && !programs.is_empty())
            || reads.programs.iter().any(|name| programs.contains(name)))
    }

    pub(in crate::rules) fn has_skipping_change(&mut self) -> Result<bool> {
        Ok(self.header.change_weight > 0
            && self.unconsumed()?.rows.iter().any(|change| change.skips_triggers))
    }

    /// Deletes the change rows up to `seen`.
    pub(in crate::rules) fn consume_changes(&mut self, seen: Seq) -> Result<()> {
        if self.header.derived_change <= seen {
            *self.header.derived_change_mut() = 0;
        }
        while self.header.change_weight > 0 {
            let changes = self.unconsumed()?;
            let Some(change) = changes.rows.pop_front_if(|change| change.seq <= seen) else { break };
            changes.row_bytes -= change.bytes();
            let left: u64 = changes.rows.len() as u64;
            *self.header.change_weight_mut() =
                if left == 0 { 0 } else { self.header.change_weight.saturating_sub(change.weight).max(left) };
            *self.header.change_floor_mut() = change.seq;
            self.delete(&CHANGES, &change.seq);
            self.cache.changes_mut().take_if(|_| left == 0);
        }
        Ok(())
    }

    pub(in crate::rules) fn unconsumed(&mut self) -> Result<&mut Changes> {
        if self.cache.changes.is_none() && self.header.change_weight > 0 {
            // The rows do not say what the waves since have written, nor which triggers a deploy has removed.
            let last_wave = self.header.last_wave.map_or(self.header.seq, |fate| fate.seq);
            let mut changes =
                Changes { overtaken_by: Some((last_wave, Step::sweeping())), ..Changes::default() };
            self.stored.scan(&CHANGES, &Span::all().after(Some(&self.header.change_floor)), |key, row| {
                let touched =
                    decode(row).map(|change: Change| Touched::of(&change, !change.programs.is_empty()));
                if let Some(touched) = touched.or(number_in(key).map(Touched::unknown)) {
                    changes.push(touched);
                }
                Ok(true)
            })?;
            *self.cache.changes_mut() = Some(Box::new(changes));
        }
        Ok(self.cache.changes_mut().get_or_insert_default())
    }
}
