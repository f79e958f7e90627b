//! What an errand's run has listed, kept for the topic's next run.
//!
//! A listing from a snapshot costs as much as twenty reads of a row. Most of a rerun's are as before, or differ in a few known ids.

use tidewell_model::near::Snapshot;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Json, mark};

use crate::size::Size;

const MOST_CHANGES: usize = 16;
/// Beside its text.
const ITEM_BYTES: usize = size_of::<(DocId, Json)>();

struct Listing {
    range: IdRange,
    reverse: bool,
    items: Vec<(DocId, Json)>,
    /// Otherwise nothing is known beyond the last item.
    is_whole: bool,
}

#[derive(Default)]
pub struct Listings {
    all: Vec<Listing>,
    /// The ids within them that have changed since.
    changed: Vec<DocId>,
    pub bytes: usize,
}

impl Listing {
    pub fn covers(&self, id: &DocId) -> bool {
        let reaches = |(last, _): &(DocId, _)| if self.reverse { last <= id } else { id <= last };
        self.range.contains(id) && (self.is_whole || self.items.last().is_some_and(reaches))
    }
}

impl Listings {
    pub fn add(&mut self, range: IdRange, limit: usize, reverse: bool, items: Vec<(DocId, Json)>) {
        let item_bytes = items.iter().map(|(id, value)| ITEM_BYTES + id.len() + value.byte_len());
        self.bytes += size_of::<Listing>() + range.size() + item_bytes.sum::<usize>();
        self.all.push(Listing { range, reverse, is_whole: items.len() < limit, items });
    }

    /// False if they are no longer worth keeping.
    pub fn note_change(&mut self, id: &DocId) -> bool {
        if !self.changed.contains(id) && self.all.iter().any(|it| it.covers(id)) {
            self.bytes += id.size();
            self.changed.push(id.clone());
        }
        self.changed.len() <= MOST_CHANGES
    }

    /// What the snapshot would list, if that follows from these.
    pub(super) fn again(
        &self,
        snapshot: &dyn Snapshot,
        range: &IdRange,
        limit: usize,
        reverse: bool,
    ) -> Option<Vec<(DocId, Json)>> {
        let old = self.all.iter().find(|it| it.reverse == reverse && it.range == *range)?;
        let mut items =
            Vec::from_iter(old.items.iter().filter(|(id, _)| !self.changed.contains(id)).cloned());
        for id in self.changed.iter().filter(|id| old.covers(id)) {
            mark!("a kept listing takes in a change");
            items.extend(snapshot.get(id)?.map(|value| (id.clone(), value)));
        }
        items.sort_by(|(a, _), (b, _)| if reverse { b.cmp(a) } else { a.cmp(b) });
        items.truncate(limit);
        (old.is_whole || items.len() == limit).then_some(items)
    }
}
