//! The node's places for attempts, and who waits for one.
//!
//! A place that comes free is handed to a waiter that may use it, so no later attempt can take it first.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use tidewell_model::{Millis, Name};
use tidewell_store::{Host, HttpResult, HttpSlot, HttpSlots};
use tokio::sync::oneshot::{Receiver, Sender, channel};

/// How many hosts are looked at for each place. The next look goes on where that one ended.
const HOSTS_AT_ONCE: usize = 256;
/// For so long a host that has lost its place takes no other's, or slow hosts would keep ending each other's attempts.
const DISGRACE: Millis = 60_000;

pub struct Places {
    slots: HttpSlots,
    waiters: BTreeMap<Host, BTreeMap<u64, (Name, Sender<HttpSlot>)>>,
    last_number: u64,
    last_host: Host,
    /// Until when each space's host is in [`DISGRACE`].
    ousted: BTreeMap<(Host, Name), Millis>,
}

impl Places {
    pub fn new(common: usize) -> Self {
        Self {
            slots: HttpSlots::new(common),
            waiters: BTreeMap::new(),
            last_number: 0,
            last_host: Host::default(),
            ousted: BTreeMap::new(),
        }
    }

    /// With the number by which to [`Self::leave`].
    pub fn ask(&mut self, space: &Name, host: Host, now: Millis) -> (u64, Receiver<HttpSlot>) {
        let (sender, receiver) = channel();
        self.last_number += 1;
        match self.slots.take(space, host, now) {
            Some(place) => _ = sender.send(place),
            None => {
                _ = self.waiters.entry(host).or_default().insert(self.last_number, (space.clone(), sender))
            }
        }
        (self.last_number, receiver)
    }

    /// For places that only some of the `other`'s attempts take.
    pub fn ask_beside(
        &mut self,
        other: &Self,
        space: &Name,
        host: Host,
        now: Millis,
    ) -> (u64, Receiver<HttpSlot>) {
        let trial = self.slots.take_on_trial(&other.slots, space, host, now);
        let (number, receiver) = self.ask(space, host, now);
        if let Some(place) = trial {
            _ = self.leave(host, number).expect("it had no room").send(place);
        }
        (number, receiver)
    }

    /// After this the waiter is handed no place.
    pub fn leave(&mut self, host: Host, number: u64) -> Option<Sender<HttpSlot>> {
        let line = self.waiters.get_mut(&host)?;
        let (_, sender) = line.remove(&number)?;
        if line.is_empty() {
            self.waiters.remove(&host);
        }
        Some(sender)
    }

    pub fn give_back(&mut self, space: &Name, host: Host, place: HttpSlot, result: &HttpResult, now: Millis) {
        self.slots.give_back(space, host, place, result, now);
        let in_turn = self
            .waiters
            .range((Excluded(self.last_host), Unbounded))
            .chain(self.waiters.range(..=self.last_host));
        let hosts = Vec::from_iter(in_turn.map(|(host, _)| *host).take(HOSTS_AT_ONCE));
        let last_served =
            hosts.iter().fold(None, |last, host| self.serve(*host, now).then_some(host).or(last));
        self.last_host = *last_served.or(hosts.last()).unwrap_or(&host);
        self.serve(host, now);
    }

    /// For an attempt that has stalled. If it has its host's single place, that goes to the first waiter whose host has none.
    pub fn pass_on(&mut self, space: &Name, host: Host, place: &mut Option<HttpSlot>, now: Millis) {
        if !place.as_ref().is_some_and(HttpSlot::is_single) {
            return;
        }
        self.ousted.retain(|_, until| now < *until);
        let heirs = self.waiters.iter().filter_map(|(&host, line)| {
            let is_heir = |waiter: &Name| {
                self.slots.may_succeed(space, waiter, host)
                    && !self.ousted.contains_key(&(host, waiter.clone()))
            };
            line.iter()
                .find(|(_, (waiter, _))| is_heir(waiter))
                .map(|(number, (heir, _))| (*number, host, heir))
        });
        let Some((number, heirs_host, heir)) = heirs.min() else { return };
        let place = place.take().expect("it has been looked at");
        self.slots.give_back(space, host, place, &HttpResult::Unsent, now);
        let place = self.slots.take_over(heir, heirs_host, now);
        _ = self.leave(heirs_host, number).expect("it has been waiting").send(place);
        self.ousted.insert((host, space.clone()), now + DISGRACE);
    }

    /// True if any of the host's waiters has got a place.
    fn serve(&mut self, host: Host, now: Millis) -> bool {
        let mut served = Vec::new();
        for (number, (space, _)) in self.waiters.get(&host).into_iter().flatten() {
            if !self.slots.has_room_for(host, now) {
                break;
            }
            served.extend(self.slots.take(space, host, now).map(|place| (*number, place)));
        }
        let has_served = !served.is_empty();
        for (number, place) in served {
            _ = self.leave(host, number).expect("it has been waiting").send(place);
        }
        has_served
    }
}

#[cfg(test)]
mod tests {
    use tidewell_store::HttpBody;

    use super::*;

    #[test]
    fn a_freed_place_goes_to_the_first_waiter_that_may_use_it_and_not_to_a_later_attempt() {
        let [stuck, busy, modest] = ["stuck", "busy", "modest"].map(|it| Name::new(it).unwrap());
        let [hanging, shared] = ["http://hanging.test", "http://shared.test"].map(Host::of);
        let mut places = Places::new(16);
        // The last that each asks for is left waiting.
        let [_, mut held] = [(&stuck, hanging), (&busy, shared)].map(|(space, host)| {
            Vec::from_iter(std::iter::from_fn(|| places.ask(space, host, 0).1.try_recv().ok()))
        });
        places.leave(shared, places.last_number).unwrap();
        let (_, mut waiter) = places.ask(&modest, shared, 0);
        assert!(waiter.try_recv().is_err());
        places.give_back(&busy, shared, held.remove(0), &HttpResult::Unsent, 0);
        assert!(places.ask(&busy, shared, 0).1.try_recv().is_err());
        assert!(waiter.try_recv().is_ok());
    }

    /// How many places each gets beside a hundred stalled downloads.
    fn served_on_trial(hosts: usize) -> Vec<usize> {
        let space = Name::new("feeds").unwrap();
        let (mut all, mut large) = (Places::new(2_048), Places::new(64));
        (0..100).for_each(|number| _ = large.ask(&space, Host::of(&format!("http://h{number}.test")), 0));
        let answer =
            HttpResult::Response { status: 200, headers: vec![], body: HttpBody::Text(String::new()) };
        Vec::from_iter((0..hosts).map(|number| {
            let host = Host::of(&format!("http://quick{number}.test"));
            let place = all.ask(&space, host, 0).1.try_recv().unwrap();
            all.give_back(&space, host, place, &answer, 0);
            let served = (0..16).filter(|_| large.ask_beside(&all, &space, host, 0).1.try_recv().is_ok());
            served.count()
        }))
    }

    #[test]
    fn a_host_on_trial_gets_one_place_and_leaves_the_next_its_own() {
        assert_eq!(served_on_trial(2), [1, 1]);
    }

    #[test]
    fn a_stalled_single_place_goes_to_the_first_host_that_has_none_and_has_not_just_lost_one() {
        let (space, mut places) = (Name::new("feeds").unwrap(), Places::new(2));
        let host = |number| Host::of(&format!("http://h{number}.test"));
        let ask = |places: &mut Places, number| places.ask(&space, host(number), 0).1;
        let [mut common, mut first, mut second] = [0, 1, 2].map(|it| ask(&mut places, it).try_recv().ok());
        let mut waiters = [2, 9, 8].map(|it| ask(&mut places, it));
        places.pass_on(&space, host(0), &mut common, 5_000);
        places.pass_on(&space, host(1), &mut first, 5_000);
        assert!(common.is_some() && first.is_none());
        let [None, mut heirs @ Some(_), None] = waiters.each_mut().map(|it| it.try_recv().ok()) else {
            panic!("another has the place")
        };

        let mut again = ask(&mut places, 1);
        places.pass_on(&space, host(9), &mut heirs, 10_000);
        assert!(waiters[2].try_recv().is_ok());
        places.pass_on(&space, host(2), &mut second, 10_000);
        assert!(second.is_some());
        places.pass_on(&space, host(2), &mut second, 5_000 + DISGRACE);
        assert!(second.is_none() && again.try_recv().is_ok());
    }

    #[test]
    fn spaces_whose_hosts_stall_pass_places_on_until_another_has_as_many() {
        let mut places = Places::new(4);
        let lane = |space, host| {
            (Name::new(&format!("s{space}")).unwrap(), Host::of(&format!("http://h{space}-{host}.test")))
        };
        let mut held = Vec::new();
        for (space, host) in (0..6).flat_map(|space| (0..9).map(move |host| lane(space, host))) {
            let (number, mut place) = places.ask(&space, host, 0);
            places.leave(host, number);
            held.push((space, host, place.try_recv().ok()));
        }
        let mut waiters =
            Vec::from_iter((0..9).map(|host| lane(9, host)).map(|(it, host)| places.ask(&it, host, 0).1));
        let mut served = || waiters.iter_mut().filter_map(|it| it.try_recv().ok()).count();
        assert_eq!(served(), 0);
        held.iter_mut().for_each(|(space, host, place)| places.pass_on(space, *host, place, 5_000));
        assert_eq!(served(), 2);
    }
}
