//! Shares a bounded number of attempts in flight among hosts and among spaces, so that none that hangs can take all.
//!
//! By dynamic thresholds, as switches share their buffers (Choudhury and Hahne): an attempt may take a place while both
//! its host and its space hold fewer than are free. Those that hang one after another would still halve the rest down
//! to nothing until their attempts time out, so a host's first place is granted beyond the bound, within bounds of its own.

use std::collections::BTreeMap;

use tidewell_model::Name;

use crate::Host;

/// One space gets a first place for so small a part of the hosts that may have one.
const PART_OF_THE_HOSTS: usize = 8;

#[derive(Debug)]
pub struct Places {
    total: usize,
    all: Held,
    by_space: BTreeMap<Name, Held>,
}

#[derive(Debug, Default)]
struct Held {
    count: usize,
    by_host: BTreeMap<Host, usize>,
}

impl Held {
    fn by(&self, host: Host) -> usize {
        self.by_host.get(&host).copied().unwrap_or(0)
    }

    fn take(&mut self, host: Host) {
        *self.by_host.entry(host).or_default() += 1;
        self.count += 1;
    }

    fn give_back(&mut self, host: Host) {
        let held = self.by_host.get_mut(&host).expect("the host holds a place");
        *held -= 1;
        self.count -= 1;
        if *held == 0 {
            self.by_host.remove(&host);
        }
    }
}

impl Places {
    pub fn new(total: usize) -> Self {
        Self { total, all: Held::default(), by_space: BTreeMap::new() }
    }

    /// How many the space may take now for the host.
    pub fn room(&self, space: &Name, host: Host) -> usize {
        self.room_of(self.by_space.get(space), host)
    }

    /// If not, no space may take one for it.
    pub fn has_room_for(&self, host: Host) -> bool {
        self.room_of(None, host) > 0
    }

    fn room_of(&self, space: Option<&Held>, host: Host) -> usize {
        let gets_first = self.by_space.len() < self.total
            && space.is_none_or(|own| {
                own.by_host.len() < self.total / PART_OF_THE_HOSTS && self.all.by_host.len() < self.total
            });
        // A space that has its share still gets one for a host that others use, while that host has room.
        let is_new_to_space = space.is_none_or(|own| own.by(host) == 0);
        let is_open = self.all.by(host) == 0 || self.all.count + self.all.by(host) < self.total;
        let first = usize::from(gets_first && is_new_to_space && is_open);
        let held = self.all.by(host).max(space.map_or(0, |own| own.count));
        self.total.saturating_sub(self.all.count + held).div_ceil(2).max(first)
    }

    pub fn take(&mut self, space: &Name, host: Host) {
        self.all.take(host);
        self.by_space.entry(space.clone()).or_default().take(host);
    }

    pub fn give_back(&mut self, space: &Name, host: Host) {
        self.all.give_back(host);
        let own = self.by_space.get_mut(space).expect("the space holds a place");
        own.give_back(host);
        if own.count == 0 {
            self.by_space.remove(space);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lane(space: u16, port: u16) -> (Name, Host) {
        (Name::new(&format!("s{space}")).unwrap(), Host::of(&format!("http://hooks.test:{port}")))
    }

    fn take_all(places: &mut Places, (space, host): (Name, Host)) -> usize {
        let room = places.room(&space, host);
        (0..room).for_each(|_| places.take(&space, host));
        assert_eq!(places.room(&space, host), 0);
        room
    }

    #[test]
    fn greedy_hosts_leave_a_place_for_the_next_up_to_a_bound() {
        let places = &mut Places::new(16);
        let taken: Vec<_> = (1..=18).map(|number| take_all(places, lane(number, number))).collect();
        assert_eq!(taken, [8, 4, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0]);
        places.give_back(&lane(5, 5).0, lane(5, 5).1);
        assert_eq!(take_all(places, lane(17, 17)), 1);
    }

    #[test]
    fn a_greedy_space_leaves_places_for_others() {
        let places = &mut Places::new(32);
        let taken: Vec<_> = (1..=6).map(|port| take_all(places, lane(1, port))).collect();
        assert_eq!((taken, take_all(places, lane(2, 7))), (vec![16, 1, 1, 1, 0, 0], 7));
    }

    #[test]
    fn a_space_that_has_its_share_gets_a_place_for_a_host_that_others_use() {
        let places = &mut Places::new(32);
        let (other, shared) = lane(2, 2);
        take_all(places, lane(1, 1));
        places.take(&other, shared);
        assert!(places.has_room_for(shared));
        assert_eq!(take_all(places, lane(1, 2)), 1);
    }

    #[test]
    #[should_panic(expected = "known issue: a space's slow hosts hold up its request to another")]
    fn known_issue_a_space_with_very_many_slow_hosts_gets_no_place_for_the_next() {
        let places = &mut Places::new(32);
        (1..=4).for_each(|port| _ = take_all(places, lane(1, port)));
        let room = take_all(places, lane(1, 5));
        assert!(room > 0, "known issue: a space's slow hosts hold up its request to another");
    }
}
