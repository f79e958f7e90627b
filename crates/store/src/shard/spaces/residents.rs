//! The spaces whose header and rows the leader holds in memory, within a bound.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use tidewell_model::storage::{HashRange, View};
use tidewell_model::trail::Needed;
use tidewell_model::{HashMap, Name};

use super::feeds::{Horizon, OpenFeed};
use super::open_edits::OpenEdit;
use crate::format::{Header, Reader, SpacePrefix};
use crate::problem::Result;
use crate::rules::Cache;

/// With the empty parts of its cache, and its places in the map and the queue.
const RESIDENT_BYTES: usize = size_of::<Resident>() + 512;

#[derive(Debug)]
pub struct Resident {
    pub prefix: SpacePrefix,
    pub header: Header,
    pub cache: Cache,
    pub open: Option<Box<OpenEdit>>,
    pub feed: OpenFeed,
    pub horizon: Horizon,
    was_used: bool,
}

#[derive(Debug)]
pub struct Residents {
    by_name: HashMap<Name, Box<Resident>>,
    /// The order of eviction. A space that has been used again goes round once more.
    queue: VecDeque<Name>,
    bytes: usize,
    max_bytes: usize,
}

impl Residents {
    pub fn new(max_bytes: usize) -> Self {
        Self { by_name: HashMap::default(), queue: VecDeque::new(), bytes: 0, max_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the spaces in the range.
    pub fn take_from(&mut self, other: &mut Self, range: HashRange) {
        for space in std::mem::take(&mut other.queue) {
            if !range.contains(space.space_hash()) {
                other.queue.push_back(space);
                continue;
            }
            let mut resident = other.remove(&space).expect("every queued space is resident");
            if self.by_name.contains_key(&space) {
                continue;
            }
            // Both count within one session's output and layers.
            (resident.feed, resident.horizon) = Default::default();
            self.bytes += RESIDENT_BYTES + resident.cache.bytes();
            self.by_name.insert(space.clone(), resident);
            self.queue.push_back(space);
        }
    }

    /// True if none is left.
    pub fn forget(&mut self, most: usize) -> bool {
        for space in Vec::from_iter(self.queue.drain(..most.min(self.queue.len()))) {
            self.remove(&space);
        }
        self.queue.is_empty()
    }

    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
        self.evict();
    }

    pub fn get(&self, space: &Name) -> Option<&Resident> {
        self.by_name.get(space).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, space: &Name) -> Option<&mut Resident> {
        self.by_name.get_mut(space).map(Box::as_mut)
    }

    pub fn leave_trail(&self, space: &Name) {
        let Some(resident) = Needed::BySpace.get(&self.by_name, space) else { return };
        Needed::BySpace.note(&**resident);
        Needed::BySpace.note_shared(&*resident.header.cold);
        Needed::BySpace.note(&**resident.prefix.bytes());
    }

    pub fn load(&mut self, view: &dyn View, space: &Name) -> Result<&mut Resident> {
        self.get_or_add(space, |prefix| Reader { view, space, prefix }.header())
    }

    /// For a header that has just been read.
    pub fn keep(&mut self, space: &Name, header: &Header) {
        self.get_or_add(space, |_| Ok(header.clone())).ok();
    }

    fn get_or_add(
        &mut self,
        space: &Name,
        header: impl FnOnce(&SpacePrefix) -> Result<Header>,
    ) -> Result<&mut Resident> {
        match self.by_name.entry(space.clone()) {
            Entry::Occupied(entry) => {
                let resident = entry.into_mut();
                resident.was_used = true;
                Ok(resident)
            }
            Entry::Vacant(entry) => {
                let prefix = SpacePrefix::of(space);
                let header = header(&prefix)?;
                self.bytes += RESIDENT_BYTES;
                self.queue.push_back(space.clone());
                let (cache, open, feed, horizon) = Default::default();
                Ok(entry.insert(Box::new(Resident {
                    prefix,
                    header,
                    cache,
                    open,
                    feed,
                    horizon,
                    was_used: false,
                })))
            }
        }
    }

    /// Notes that a resident's cache has changed in size.
    pub fn resize(&mut self, old_bytes: usize, new_bytes: usize) {
        self.bytes = self.bytes + new_bytes - old_bytes;
        self.evict();
    }

    pub fn evict(&mut self) {
        while self.bytes > self.max_bytes
            && let Some(space) = self.queue.pop_front()
        {
            let resident = self.by_name.get_mut(&space).expect("every queued space is resident");
            if resident.open.is_some() {
                // Its closing goes on from here.
                return self.queue.push_front(space);
            } else if std::mem::take(&mut resident.was_used) {
                self.bytes -= resident.cache.bytes();
                resident.cache.shed();
                self.bytes += resident.cache.bytes();
                self.queue.push_back(space);
            } else {
                self.remove(&space);
            }
        }
    }

    fn remove(&mut self, space: &Name) -> Option<Box<Resident>> {
        self.by_name.remove(space).inspect(|resident| self.bytes -= RESIDENT_BYTES + resident.cache.bytes())
    }

    pub fn check_invariants(&self, view: &dyn View) {
        assert_eq!(self.queue.len(), self.by_name.len(), "each resident is in line for eviction once");
        let weights = self.by_name.values().map(|it| RESIDENT_BYTES + it.cache.bytes());
        assert_eq!(self.bytes, weights.sum::<usize>(), "the residents' size is counted");
        for (space, resident) in &self.by_name {
            if let Ok(stored) = (Reader { view, space, prefix: &resident.prefix }).header() {
                assert_eq!(resident.header, stored, "the header of {space} in memory is the one written");
            }
        }
    }
}
