//! Machines of uneven speed, under loads that are small in requests and large in CPU time.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::NodeId;

use crate::model::{Cluster, Space};
use crate::placement::{assert_whole, copies, fill, grown_to, store};

const SATURATED: u16 = 900;

/// Its costs are on purpose not those that the planner assumes.
struct Machines {
    cluster: Cluster,
    /// 1 unless it is given.
    speeds: BTreeMap<NodeId, f64>,
    /// The requests a second that would fill a machine which did nothing but lead them.
    capacity: f64,
}

impl Machines {
    /// Returns the share of all requests that met a saturated leader.
    fn run(&mut self, seconds: u64) -> f64 {
        let (mut late, mut all) = (0.0, 0.0);
        for _ in 0..seconds {
            let mut work = BTreeMap::from_iter(self.cluster.members.keys().map(|&node| (node, [0.0; 2])));
            for route in self.cluster.shards() {
                let spaces = self.cluster.spaces.range(route.range.first..=route.range.last);
                let load = spaces.map(|(_, space)| space.load).sum::<u64>() as f64;
                for node in &route.replicas {
                    work.get_mut(node).unwrap()[usize::from(route.leader == Some(*node))] += load;
                }
            }
            for (node, [followed, led]) in work {
                let needed =
                    (0.1 + (led + 0.2 * followed) / self.capacity) / self.speeds.get(&node).unwrap_or(&1.0);
                let busy = (1e3 * needed.min(1.0)) as u16;
                self.cluster.busy.insert(node, busy);
                (late, all) = (late + if busy >= SATURATED { led } else { 0.0 }, all + led);
            }
            self.cluster.run(1_000);
        }
        late / all
    }

    fn changes(&self) -> [u64; 3] {
        [self.cluster.transfers, self.cluster.copies_added, self.cluster.groups.len() as u64]
    }

    fn assert_relieved_for_good(&mut self, seconds: u64) {
        assert!(self.run(seconds) > 0.0);
        assert_eq!(self.run(60), 0.0, "{:?}", self.cluster.busy.values());
        let before = self.changes();
        assert_eq!((self.run(120), self.changes()), (0.0, before));
        assert_whole(&mut self.cluster);
    }
}

/// They lead 100 requests a second each, and are half busy.
fn twelve() -> Machines {
    let mut cluster = grown_to(12);
    fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
    Machines { cluster, speeds: BTreeMap::new(), capacity: 350.0 }
}

#[test]
fn a_machine_of_half_the_speed_is_relieved_within_seconds_and_leads_again_once_it_is_fast() {
    let (mut machines, slow) = (twelve(), store(5).id());
    machines.run(20);
    machines.speeds.insert(slow, 0.5);
    let copies = machines.cluster.copies_added;
    machines.assert_relieved_for_good(6);
    machines.speeds.clear();
    machines.run(30);
    assert_eq!(machines.cluster.shards().filter(|it| it.leader == Some(slow)).count(), 2);
    assert_eq!(machines.cluster.copies_added, copies);
}

#[test]
fn a_team_of_slow_machines_gives_shards_to_other_teams() {
    let mut machines = twelve();
    let team = machines.cluster.shards().next().unwrap().replicas.clone();
    machines.speeds.extend(team.into_iter().map(|node| (node, 0.5)));
    machines.assert_relieved_for_good(20);
}

#[test]
fn hot_spaces_in_one_shard_get_machines_of_their_own() {
    let mut machines = twelve();
    let hot = [1 << 56, 2 << 56];
    machines.cluster.spaces.extend(hot.map(|hash| (hash, Space { load: 170, bytes: 0 })));
    machines.assert_relieved_for_good(40);
    let leader = |hash| machines.cluster.shards().find(|it| it.range.contains(hash)).unwrap().leader;
    assert_ne!(leader(hot[0]), leader(hot[1]));
}

#[test]
fn a_machine_that_is_busy_just_after_the_controllers_restart_has_a_shard_split_only_if_that_lasts() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 60, Space { load: 1, bytes: 0 });
    cluster.run(30_000);
    let old = (0..3).map(store).find(|it| Some(it.id()) == cluster.controller()).unwrap();
    let (shards, busy) =
        (cluster.shards().count(), (0..3).map(store).find(|it| it.id() != old.id()).unwrap());
    cluster.kill(old.id());
    cluster.run(1_000);
    cluster.start(&old);
    cluster.busy = cluster.members.keys().map(|&it| (it, if it == busy.id() { 850 } else { 680 })).collect();
    cluster.run(9_000);
    assert_eq!(cluster.shards().count(), shards);
    cluster.run(30_000);
    assert!(cluster.shards().count() > shards);
}

#[test]
fn copies_that_stay_behind_on_a_saturated_machine_are_replaced_unless_all_are_saturated() {
    let (mut cluster, swamped) = (twelve().cluster, store(5).id());
    let added = cluster.copies_added;
    cluster.behind.insert(swamped);
    cluster.busy = cluster.members.keys().map(|&node| (node, 1_000)).collect();
    cluster.run(60_000);
    assert_eq!((cluster.copies_added, cluster.status().under_replicated), (added, 4));
    cluster.busy.retain(|&node, _| node == swamped);
    cluster.run(60_000);
    assert_whole(&mut cluster);
}

#[test]
fn nothing_moves_while_all_machines_are_saturated_or_all_have_room() {
    for capacity in [100.0, 2_000.0] {
        let mut machines = Machines { capacity, speeds: [(store(5).id(), 0.5)].into(), ..twelve() };
        let before = machines.changes();
        machines.run(60);
        assert_eq!(machines.changes(), before);
    }
}

#[test]
fn a_full_fleet_neither_copies_nor_splits_shards_to_relieve_its_slowest_team() {
    let mut machines = Machines { capacity: 210.0, ..twelve() };
    machines.run(20);
    let team = machines.cluster.shards().next().unwrap().replicas.clone();
    machines.speeds.extend(team.into_iter().map(|node| (node, 0.75)));
    let before = machines.changes();
    assert!(machines.run(60) > 0.0);
    assert_eq!(machines.changes()[1..], before[1..]);
}

#[test]
fn a_team_that_is_the_last_to_recover_from_an_overload_keeps_its_shards() {
    let mut machines = Machines { capacity: 100.0, ..twelve() };
    machines.run(20);
    let cluster = &mut machines.cluster;
    let before = cluster.copies_added;
    let team = cluster.shards().next().unwrap().replicas.clone();
    cluster.busy.iter_mut().for_each(|(node, busy)| *busy = if team.contains(node) { 1_000 } else { 200 });
    cluster.run(8_000);
    assert_eq!(cluster.copies_added, before);
    cluster.run(20_000);
    assert!(cluster.copies_added > before, "unless that lasts");
}

#[test]
fn new_stores_get_their_shares_although_all_machines_are_saturated_and_one_was_not() {
    for stores in 4..=12 {
        let mut cluster = grown_to(3);
        fill(&mut cluster, 600, Space { load: 1, bytes: 0 });
        cluster.busy.extend((1..stores).map(|number| (store(number).id(), 1_000)));
        cluster.run(3_000);
        cluster.busy.insert(store(0).id(), 1_000);
        cluster.run(60_000);
        (3..stores).for_each(|number| cluster.start(&store(number)));
        cluster.settle();
        let share = 3 * cluster.shards().count() / stores;
        assert!(copies(&cluster).0 as usize + 1 >= share, "{stores} stores have {:?}", copies(&cluster));
    }
}

#[test]
fn a_new_store_that_is_too_slow_for_its_share_is_not_filled_again_and_again() {
    let (mut machines, slow) = (twelve(), store(12));
    machines.speeds.insert(slow.id(), 0.18);
    machines.cluster.start(&slow);
    machines.run(120);
    let before = machines.changes();
    assert_eq!((machines.run(120), machines.changes()), (0.0, before));
}

#[test]
fn shards_in_use_take_turns_to_change() {
    let mut cluster = grown_to(60);
    fill(&mut cluster, 3_000, Space { load: 2, bytes: 0 });
    let speeds = (0..60).step_by(3).map(|number| (store(number).id(), 0.5)).collect();
    let mut machines = Machines { cluster, speeds, capacity: 350.0 };
    for _ in 0..10 {
        let before = machines.cluster.transfers;
        machines.run(2);
        assert!(machines.cluster.transfers - before <= 8);
    }
    assert_eq!(machines.run(1), 0.0);
}

/// The load of `tidewell-lab fleet` at 150 events a second for each machine, of two requests each. Other spaces are the
/// popular ones each minute.
fn share_at_saturated_leaders(stores: usize, space_rate: f64, capacity: f64, seed: u64) -> f64 {
    let (cluster, mut rng) = (grown_to(stores), ChaCha8Rng::seed_from_u64(seed));
    let speeds = cluster.members.keys().map(|&node| (node, rng.random_range(0.67..1.33))).collect();
    let mut machines = Machines { cluster, speeds, capacity };
    let mut hashes = Vec::from_iter((0..90 * stores).map(|_| rng.random::<u64>()));
    let loads = |first: f64| (1..=90 * stores).map(move |rank| (first / rank as f64).min(2.0 * space_rate));
    let mut firsts = (1..).map(|step| (step * stores) as f64);
    let first = firsts.find(|&first| loads(first).sum::<f64>() >= 300.0 * stores as f64).unwrap();
    let before = machines.changes();
    let minutes = [(); 4].map(|()| {
        hashes.shuffle(&mut rng);
        let spaces = loads(first).map(|load| Space { load: load.round() as u64, bytes: 0 });
        machines.cluster.spaces = hashes.iter().copied().zip(spaces).collect();
        machines.run(60)
    });
    let busy = machines.cluster.busy.values().map(|&it| usize::from(it)).sum::<usize>() / stores;
    println!(
        "{stores} machines, {busy} busy: {minutes:.3?} late; changes from {before:?} to {:?}",
        machines.changes()
    );
    minutes[1..].iter().sum::<f64>() / 3.0
}

#[test]
fn few_requests_meet_a_saturated_machine_though_speeds_differ_and_popularity_wanders() {
    assert!(share_at_saturated_leaders(48, 50.0, 900.0, 0) < 0.02);
}
