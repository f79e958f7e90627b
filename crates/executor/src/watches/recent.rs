//! The ids whose view has changed while errands are away, so that a result which comes back can be checked against them.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::DocId;

use crate::cache::span::Span;
use crate::errands::queries::{ChangeCount, SnapshotReads};
use crate::size::MIB;

/// With its places in the tables, beside its text.
const ID_BYTES: usize = 96;
const MOST_BYTES: usize = 2 * MIB;

#[derive(Default)]
pub struct RecentChanges {
    now: ChangeCount,
    /// Since any earlier moment, anything may have changed.
    known_since: ChangeCount,
    last_of: BTreeMap<DocId, ChangeCount>,
    in_order: VecDeque<(ChangeCount, DocId)>,
    /// When each errand left that is away, in order.
    awaited: Vec<ChangeCount>,
    pub bytes: usize,
}

impl RecentChanges {
    pub(super) fn errands_away(&self) -> usize {
        self.awaited.len()
    }

    /// Changes are kept from now until [`Self::end`].
    pub fn begin(&mut self) -> ChangeCount {
        self.awaited.push(self.now);
        self.now
    }

    pub fn end(&mut self, began: ChangeCount) {
        self.awaited.remove(self.awaited.binary_search(&began).expect("an errand comes back once"));
        let oldest = self.awaited.first().copied().unwrap_or(self.now);
        while let Some((at, id)) = self.in_order.pop_front_if(|(at, _)| *at <= oldest) {
            self.bytes -= ID_BYTES + id.len();
            if self.last_of.get(&id) == Some(&at) {
                self.last_of.remove(&id);
            }
        }
    }

    pub fn note(&mut self, id: &DocId) {
        if self.bytes >= MOST_BYTES {
            self.note_everything();
        } else if !self.awaited.is_empty() {
            self.now.0 += 1;
            self.bytes += ID_BYTES + id.len();
            self.last_of.insert(id.clone(), self.now);
            self.in_order.push_back((self.now, id.clone()));
        }
    }

    pub(super) fn note_everything(&mut self) {
        let (now, awaited) = (ChangeCount(self.now.0 + 1), std::mem::take(&mut self.awaited));
        *self = Self { now, known_since: now, awaited, ..Self::default() };
    }

    pub(super) fn touch(&self, reads: &SnapshotReads, since: ChangeCount) -> bool {
        let of_ids = reads.ids.iter().filter_map(|id| self.last_of.get(id));
        let in_ranges =
            reads.ranges.iter().flat_map(|it| self.last_of.range::<str, _>(Span::of(it).bounds()));
        since < self.known_since || of_ids.chain(in_ranges.map(|(_, at)| at)).any(|at| *at > since)
    }
}
