//! The spaces whose header and rows the leader holds in memory, within a bound.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use slab::Slab;
use tidewell_model::storage::{HashRange, View};
use tidewell_model::trail::Needed;
use tidewell_model::{HashMap, Name};

use super::feeds::{Horizon, OpenFeed};
use crate::by_space::Hint;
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
    /// Its place among the open edits. It is not evicted while it has one.
    pub open: Option<usize>,
    pub feed: OpenFeed,
    pub horizon: Horizon,
    /// Where admission, the leases and the channels have their entries.
    pub account: Hint,
    pub watch: Hint,
    pub watchers: Hint,
    was_used: bool,
}

/// Finds a resident without its name, until the next eviction.
#[derive(Clone, Copy, Debug)]
pub struct Place(usize);

impl Index<Place> for Residents {
    type Output = Resident;

    fn index(&self, place: Place) -> &Resident {
        &self.all[place.0]
    }
}

impl IndexMut<Place> for Residents {
    fn index_mut(&mut self, place: Place) -> &mut Resident {
        &mut self.all[place.0]
    }
}

#[derive(Debug)]
pub struct Residents {
    all: Slab<Box<Resident>>,
    by_name: HashMap<Name, Place>,
    /// The order of eviction. A space that has been used again goes round once more.
    queue: VecDeque<Name>,
    bytes: usize,
    max_bytes: usize,
}

impl Residents {
    pub fn new(max_bytes: usize) -> Self {
        Self { all: Slab::new(), by_name: HashMap::default(), queue: VecDeque::new(), bytes: 0, max_bytes }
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
            self.add(space, resident);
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
        self.by_name.get(space).map(|&place| &self[place])
    }

    /// As [`Self::place_of`], for a rule. The first of an edit leaves the space's trail.
    pub fn place_for_rule(&mut self, view: &dyn View, space: &Name) -> Result<Place> {
        let Some((name, &place)) = self.by_name.get_key_value(space) else {
            return self.place_of(view, space);
        };
        if self[place].open.is_none() {
            Needed::BySpace.note_entry(&self.by_name, name, size_of::<(Name, Place)>());
            Needed::BySpace.note(&self.all[place.0]);
            Needed::BySpace.note(&self[place]);
            Needed::BySpace.note_shared(&*self[place].header.cold);
        }
        self[place].was_used = true;
        Ok(place)
    }

    /// Loads the space if it is not resident.
    pub fn place_of(&mut self, view: &dyn View, space: &Name) -> Result<Place> {
        self.find_or_add(space, |prefix| Reader { view, space, prefix }.header())
    }

    /// For a header that has just been read.
    pub fn keep(&mut self, space: &Name, header: &Header) {
        self.find_or_add(space, |_| Ok(header.clone())).ok();
    }

    fn find_or_add(
        &mut self,
        space: &Name,
        header: impl FnOnce(&SpacePrefix) -> Result<Header>,
    ) -> Result<Place> {
        if let Some(&place) = self.by_name.get(space) {
            self[place].was_used = true;
            return Ok(place);
        }
        let prefix = SpacePrefix::of(space);
        let (header, (cache, open, feed, horizon, account, watch, watchers)) =
            (header(&prefix)?, Default::default());
        let resident = Resident {
            prefix,
            header,
            cache,
            open,
            feed,
            horizon,
            account,
            watch,
            watchers,
            was_used: false,
        };
        Ok(self.add(space.clone(), Box::new(resident)))
    }

    fn add(&mut self, space: Name, resident: Box<Resident>) -> Place {
        self.bytes += RESIDENT_BYTES + resident.cache.bytes();
        let place = Place(self.all.insert(resident));
        self.by_name.insert(space.clone(), place);
        self.queue.push_back(space);
        place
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
            let resident = &mut self.all[self.by_name[&space].0];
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
        let resident = self.all.remove(self.by_name.remove(space)?.0);
        self.bytes -= RESIDENT_BYTES + resident.cache.bytes();
        Some(resident)
    }

    pub fn check_invariants(&self, view: &dyn View) {
        assert_eq!(self.queue.len(), self.by_name.len(), "each resident is in line for eviction once");
        let weights = self.all.iter().map(|(_, it)| RESIDENT_BYTES + it.cache.bytes());
        assert_eq!(self.bytes, weights.sum::<usize>(), "the residents' size is counted");
        for (space, &place) in &self.by_name {
            let resident = &self[place];
            if let Ok(stored) = (Reader { view, space, prefix: &resident.prefix }).header() {
                assert_eq!(resident.header, stored, "the header of {space} in memory is the one written");
            }
        }
    }
}
