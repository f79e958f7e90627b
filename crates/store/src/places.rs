//! Shares a bounded number of attempts in flight among hosts and among spaces, so that none that hangs can take all.
//!
//! By dynamic thresholds, as switches share their buffers (Choudhury and Hahne): an attempt may take a place while both
//! its host and its space hold fewer than are free. Hosts that hang would still use up their space's share, or one after
//! another halve the rest down to nothing. So there are two reserves: one for hosts that answer quickly, which slow ones
//! cannot enter, and one with a single place for each host, by which it can show that it does.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Millis, Name};

use crate::{Host, HttpResult};

/// A host is quick while its latest attempt was answered within this time.
const QUICK: Millis = 2_000;
/// An attempt may wait for minutes. So a host gets no more of the reserve for quick ones while those of its attempts
/// that are overdue there hold one part in this many.
const OVERDUE_SHARE: usize = 32;
const MOST_QUICK_HOSTS: usize = 8_192;

#[derive(Debug)]
pub struct HttpSlots {
    /// By [`Kind`].
    pools: [Pool; 3],
    quick_hosts: BTreeSet<Host>,
    /// The attempts in the reserve for quick hosts, by host and start.
    quick_starts: Tally<(Host, Millis)>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Common,
    Quick,
    Single,
}

/// What an attempt holds until it is given back.
#[derive(Debug)]
pub struct HttpSlot {
    kind: Kind,
    since: Millis,
    has_left_host: bool,
}

impl HttpSlot {
    pub fn is_single(&self) -> bool {
        matches!(self.kind, Kind::Single)
    }
}

#[derive(Debug, Default)]
struct Pool {
    size: usize,
    count: usize,
    by_space: Tally<Name>,
    by_host: Tally<Host>,
}

#[derive(Debug)]
struct Tally<Key>(BTreeMap<Key, usize>);

impl<Key> Default for Tally<Key> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Key: Ord + Clone> Tally<Key> {
    fn of(&self, key: &Key) -> usize {
        self.0.get(key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: &Key) {
        *self.0.entry(key.clone()).or_default() += 1;
    }

    fn subtract(&mut self, key: &Key) {
        let held = self.0.get_mut(key).expect("it holds a place");
        *held -= 1;
        if *held == 0 {
            self.0.remove(key);
        }
    }
}

impl Pool {
    fn held_by(&self, space: Option<&Name>) -> usize {
        space.map_or(0, |space| self.by_space.of(space))
    }

    fn room(&self, space: Option<&Name>, host: Host) -> usize {
        let held = self.held_by(space).max(self.by_host.of(&host));
        self.size.saturating_sub(self.count + held).div_ceil(2)
    }
}

impl HttpSlots {
    /// With the reserves, there are four times as many in all.
    pub fn new(common: usize) -> Self {
        let pools = [common, common / 2, 2 * common].map(|size| Pool { size, ..Pool::default() });
        Self { pools, quick_hosts: BTreeSet::new(), quick_starts: Tally::default() }
    }

    /// How many the space may take now for the host.
    pub fn room(&self, space: &Name, host: Host, now: Millis) -> usize {
        self.rooms(Some(space), host, now).iter().map(|(_, room)| room).sum()
    }

    /// If not, no space may take one for it.
    pub fn has_room_for(&self, host: Host, now: Millis) -> bool {
        self.rooms(None, host, now).iter().any(|&(_, room)| room > 0)
    }

    pub fn is_quick(&self, host: Host, now: Millis) -> bool {
        let most = self.pools[Kind::Quick as usize].size.div_ceil(OVERDUE_SHARE);
        let overdue = self.quick_starts.0.range((host, 0)..(host, now.saturating_sub(QUICK)));
        self.quick_hosts.contains(&host) && overdue.take(most).map(|(_, count)| count).sum::<usize>() < most
    }

    /// In the order in which they are used.
    fn rooms(&self, space: Option<&Name>, host: Host, now: Millis) -> [(Kind, usize); 3] {
        let [common, quick, single] = &self.pools;
        let for_quick = if self.is_quick(host, now) { quick.room(space, host) } else { 0 };
        // A few spaces can halve this reserve down to nothing too.
        let is_first = single.held_by(space) == 0 && single.count < single.size + single.size / 4;
        let gets_single = single.by_host.of(&host) == 0 && (is_first || single.room(space, host) > 0);
        [
            (Kind::Common, common.room(space, host)),
            (Kind::Quick, for_quick),
            (Kind::Single, gets_single.into()),
        ]
    }

    /// `now` is by a monotonic clock.
    pub fn take(&mut self, space: &Name, host: Host, now: Millis) -> Option<HttpSlot> {
        let (kind, _) = self.rooms(Some(space), host, now).into_iter().find(|&(_, room)| room > 0)?;
        Some(self.occupy(kind, space, host, now))
    }

    /// A host that is quick among the `other` places gets its single one here, even beyond its space's share.
    pub fn take_on_trial(&mut self, other: &Self, space: &Name, host: Host, now: Millis) -> Option<HttpSlot> {
        let single = &self.pools[Kind::Single as usize];
        let is_free = single.by_host.of(&host) == 0 && single.count < single.size;
        (is_free && other.is_quick(host, now) && self.room(space, host, now) == 0)
            .then(|| self.occupy(Kind::Single, space, host, now))
    }

    /// Whether a host would get its single place if the `holder` gave up one. No space takes from one that holds fewer.
    pub fn may_succeed(&self, holder: &Name, space: &Name, host: Host) -> bool {
        let single = &self.pools[Kind::Single as usize];
        single.by_host.of(&host) == 0
            && (space == holder || single.by_space.of(space) < single.by_space.of(holder))
    }

    /// For one that [may succeed](Self::may_succeed) an attempt, which has just given its single place back.
    pub fn take_over(&mut self, space: &Name, host: Host, now: Millis) -> HttpSlot {
        self.occupy(Kind::Single, space, host, now)
    }

    fn occupy(&mut self, kind: Kind, space: &Name, host: Host, now: Millis) -> HttpSlot {
        let pool = &mut self.pools[kind as usize];
        pool.count += 1;
        pool.by_space.add(space);
        pool.by_host.add(&host);
        if let Kind::Quick = kind {
            self.quick_starts.add(&(host, now));
        }
        HttpSlot { kind, since: now, has_left_host: false }
    }

    pub fn give_back(
        &mut self,
        space: &Name,
        host: Host,
        mut place: HttpSlot,
        result: &HttpResult,
        now: Millis,
    ) {
        self.leave_host(host, &mut place, result, now);
        self.pools[place.kind as usize].by_space.subtract(space);
    }

    /// The attempt has ended. Until its place is given back, that counts only against its own space's share.
    pub fn leave_host(&mut self, host: Host, place: &mut HttpSlot, result: &HttpResult, now: Millis) {
        if std::mem::replace(&mut place.has_left_host, true) {
            return;
        }
        let pool = &mut self.pools[place.kind as usize];
        pool.count -= 1;
        pool.by_host.subtract(&host);
        if let Kind::Quick = place.kind {
            self.quick_starts.subtract(&(host, place.since));
        }
        if now > place.since + QUICK {
            self.quick_hosts.remove(&host);
        } else if matches!(result, HttpResult::Response { .. }) {
            // Each that is still in use comes back with its next answer.
            if self.quick_hosts.len() >= MOST_QUICK_HOSTS {
                self.quick_hosts.clear();
            }
            self.quick_hosts.insert(host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HttpBody;

    fn lane(space: u16, port: u16) -> (Name, Host) {
        (Name::new(&format!("s{space}")).unwrap(), Host::of(&format!("http://hooks.test:{port}")))
    }

    fn take_all(places: &mut HttpSlots, (space, host): (Name, Host)) -> Vec<HttpSlot> {
        let room = places.room(&space, host, 0);
        let taken = Vec::from_iter(std::iter::from_fn(|| places.take(&space, host, 0)));
        assert_eq!(taken.len(), room);
        taken
    }

    /// How many attempts the lane makes at once, which are all answered after this time.
    fn round(places: &mut HttpSlots, (space, host): (Name, Host), time: Millis) -> usize {
        let answer =
            HttpResult::Response { status: 200, headers: vec![], body: HttpBody::Text(String::new()) };
        let taken = take_all(places, (space.clone(), host));
        taken.into_iter().map(|place| places.give_back(&space, host, place, &answer, time)).count()
    }

    #[test]
    fn greedy_hosts_leave_a_place_for_the_next_up_to_a_bound() {
        let places = &mut HttpSlots::new(16);
        let mut taken: Vec<_> = (1..=42).map(|number| take_all(places, lane(number, number))).collect();
        let counts = Vec::from_iter(taken.iter().map(Vec::len));
        assert_eq!(counts, [&[9, 5, 3, 2, 2][..], &[1; 35], &[0; 2]].concat());
        let (space, host) = lane(9, 9);
        places.give_back(&space, host, taken[8].remove(0), &HttpResult::Failed(String::new()), 0);
        assert_eq!(take_all(places, lane(41, 41)).len(), 1);
    }

    #[test]
    fn hosts_that_were_quick_and_now_take_minutes_leave_the_reserve_to_quick_ones() {
        let places = &mut HttpSlots::new(512);
        (100..120).for_each(|number| _ = take_all(places, lane(number, number)));
        (1..=11).for_each(|number| _ = round(places, lane(number, number), 0));
        for second in 0..600 {
            for (space, host) in (1..=10).map(|number| lane(number, number)) {
                places.take(&space, host, second * 1_000);
            }
        }
        let (space, host) = lane(11, 11);
        assert!(places.room(&space, host, 600_000) > 64);
    }

    #[test]
    fn a_greedy_space_leaves_half_of_the_places_of_each_kind_for_others() {
        let places = &mut HttpSlots::new(32);
        (1..=100).for_each(|port| _ = round(places, lane(1, port), 0));
        let taken: usize = (1..=100).map(|port| take_all(places, lane(1, port)).len()).sum();
        assert_eq!((taken, take_all(places, lane(2, 100)).len()), (16 + 8 + 32, 8 + 4 + 1));
    }

    #[test]
    fn ended_attempts_count_only_against_their_own_space() {
        let (places, failed) = (&mut HttpSlots::new(16), HttpResult::Failed(String::new()));
        let (space, host) = lane(1, 1);
        while let Some(mut place) = places.take(&space, host, 0) {
            places.leave_host(host, &mut place, &failed, 0);
        }
        assert_eq!(take_all(places, lane(2, 1)).len(), 8 + 1);
    }

    #[test]
    fn all_spaces_together_hold_at_most_four_times_the_common_places() {
        let places = &mut HttpSlots::new(32);
        let lanes = || (0..2_000).map(|number| lane(number / 20, number + 1));
        lanes().for_each(|lane| _ = round(places, lane, 0));
        assert_eq!(lanes().map(|lane| take_all(places, lane).len()).sum::<usize>(), 4 * 32);
    }

    #[test]
    fn a_space_that_has_its_share_gets_a_place_for_a_host_that_others_use() {
        let places = &mut HttpSlots::new(32);
        let (other, shared) = lane(2, 2);
        take_all(places, lane(1, 1));
        places.take(&other, shared, 0).unwrap();
        assert!(places.has_room_for(shared, 0));
        assert_eq!(take_all(places, lane(1, 2)).len(), 1);
    }

    #[test]
    fn a_space_with_very_many_slow_hosts_gets_a_place_for_the_next_and_more_while_that_is_quick() {
        let places = &mut HttpSlots::new(32);
        (1..32).for_each(|port| _ = take_all(places, lane(1, port)));
        let rounds = [QUICK + 1, QUICK, QUICK + 1, 0].map(|time| round(places, lane(1, 32), time));
        assert_eq!(rounds, [1, 1, 9, 1]);
        (33..1_000).for_each(|port| _ = take_all(places, lane(1, port)));
        assert_eq!(round(places, lane(1, 32), 0), 8);
    }
}
