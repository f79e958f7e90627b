//! Machines of uneven speed, under loads that are small in requests and large in CPU time.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_control::Appetite;
use tidewell_model::NodeId;
use tidewell_model::cluster_history::{Reason, RecordKind};

use crate::model::{Cluster, Space};
use crate::placement::{assert_whole, copies, fill, grown_to, leaders, led_by, store};

/// From here on a machine's queues wait.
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
                // A store needs over a second to be sure.
                let appetite =
                    match (self.cluster.busy.insert(node, busy) >= Some(SATURATED), busy >= SATURATED) {
                        (true, true) => Appetite::Overloaded,
                        (false, false) => Appetite::Willing,
                        _ => Appetite::Sated,
                    };
                self.cluster.appetites.insert(node, appetite);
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
        assert_eq!((self.run(240), self.changes()), (0.0, before));
        assert_eq!(self.run(540), 0.0, "it gets back only what it has room for");
        assert_whole(&mut self.cluster);
    }
}

/// They lead 100 requests a second each, and are half busy.
fn twelve() -> Machines {
    let mut cluster = grown_to(12);
    fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
    cluster.take_orders();
    Machines { cluster, speeds: BTreeMap::new(), capacity: 350.0 }
}

#[test]
fn a_machine_of_half_the_speed_is_relieved_within_seconds_and_leads_again_once_it_is_fast() {
    let (mut machines, slow) = (twelve(), store(5).id());
    machines.run(20);
    machines.speeds.insert(slow, 0.5);
    machines.assert_relieved_for_good(6);
    assert_eq!(
        Vec::from_iter(machines.cluster.take_orders().into_keys()),
        [(RecordKind::Handover, Reason::Waiting)]
    );
    assert!(led_by(&machines.cluster, slow) >= 4, "it keeps what it can bear");
    machines.speeds.clear();
    machines.run(30);
    assert_eq!(leaders(&machines.cluster), (8, 8));
    assert_eq!(
        Vec::from_iter(machines.cluster.take_orders().into_keys()),
        [(RecordKind::Handover, Reason::Share)]
    );
}

#[test]
fn a_busy_share_alone_moves_nothing() {
    let (mut machines, slow) = (twelve(), store(5).id());
    machines.speeds.insert(slow, 0.57);
    assert_eq!(machines.run(600), 0.0);
    assert!(machines.cluster.busy[&slow] > 850);
    assert_eq!(machines.cluster.take_orders(), [].into());
}

#[test]
fn a_store_that_waits_although_it_looks_idle_hands_over_one_shard_at_a_time_and_gets_none_back_for_minutes() {
    let (mut cluster, throttled) = (twelve().cluster, store(5).id());
    cluster.appetites.insert(throttled, Appetite::Overloaded);
    for _ in 0..150 {
        let before = led_by(&cluster, throttled);
        cluster.run(100);
        assert!(led_by(&cluster, throttled) + 1 >= before);
    }
    assert_eq!(led_by(&cluster, throttled), 0);
    cluster.appetites.clear();
    cluster.run(500_000);
    assert_eq!(led_by(&cluster, throttled), 0);
    cluster.run(150_000);
    assert_eq!(leaders(&cluster), (8, 8));
}

#[test]
fn a_team_of_slow_machines_gives_shards_to_other_teams_but_only_after_minutes() {
    let mut machines = twelve();
    let team = machines.cluster.shards().next().unwrap().replicas.clone();
    machines.speeds.extend(team.into_iter().map(|node| (node, 0.5)));
    machines.run(110);
    assert_eq!(machines.cluster.take_orders(), [].into());
    machines.assert_relieved_for_good(120);
}

#[test]
fn hot_spaces_in_one_shard_get_machines_of_their_own() {
    let mut machines = twelve();
    let hot = [1 << 55, 2 << 55];
    machines.cluster.spaces.extend(hot.map(|hash| (hash, Space { load: 170, bytes: 0 })));
    machines.assert_relieved_for_good(240);
    let leader = |hash| machines.cluster.shards().find(|it| it.range.contains(hash)).unwrap().leader;
    assert_ne!(leader(hot[0]), leader(hot[1]));
}

#[test]
fn a_space_that_is_too_hot_for_any_machine_gets_a_leader_to_itself_and_stays_there() {
    let mut machines = Machines { capacity: 1_000.0, ..twelve() };
    let hot = u64::MAX / 600 * 35 + 1;
    machines.cluster.spaces.insert(hot, Space { load: 1_200, bytes: 0 });
    let leader =
        |it: &Machines| it.cluster.shards().find(|it| it.range.contains(hot)).unwrap().leader.unwrap();
    let first = leader(&machines);
    machines.run(900);
    let before = machines.changes();
    machines.run(900);
    assert_eq!((leader(&machines), machines.changes()), (first, before));
    let neighbours = machines.cluster.shards().filter(|it| it.leader == Some(first));
    let spaces = neighbours.flat_map(|it| machines.cluster.spaces.range(it.range.first..=it.range.last));
    assert!(spaces.count() <= 7);
}

#[test]
fn a_shard_that_makes_any_leader_wait_is_passed_on_ever_more_rarely() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
    let (costly, mut moves) = (cluster.shards().next().unwrap().shard, 0);
    for _ in 0..1_200 {
        let leader = cluster.groups[&costly].route.leader.unwrap();
        moves += u32::from(!cluster.appetites.contains_key(&leader));
        cluster.appetites = [(leader, Appetite::Overloaded)].into();
        cluster.run(1_000);
    }
    assert!(moves <= 8, "{moves}");
}

#[test]
fn nothing_moves_while_all_machines_are_saturated_or_all_have_room() {
    for capacity in [100.0, 2_000.0] {
        let mut machines = Machines { capacity, speeds: [(store(5).id(), 0.5)].into(), ..twelve() };
        machines.run(600);
        assert_eq!(machines.cluster.take_orders(), [].into());
    }
}

#[test]
fn a_full_fleet_neither_copies_nor_splits_shards_to_relieve_its_slowest_team() {
    let mut machines = Machines { capacity: 190.0, ..twelve() };
    machines.run(20);
    let team = machines.cluster.shards().next().unwrap().replicas.clone();
    machines.speeds.extend(team.into_iter().map(|node| (node, 0.75)));
    assert!(machines.run(600) > 0.0);
    assert_eq!(machines.cluster.take_orders(), [].into());
}

#[test]
fn new_stores_get_their_shares_although_all_machines_are_saturated() {
    for stores in 4..=12 {
        let mut cluster = grown_to(3);
        fill(&mut cluster, 600, Space { load: 1, bytes: 0 });
        cluster.busy.extend((0..stores).map(|number| (store(number).id(), 1_000)));
        cluster.appetites.extend((0..3).map(|number| (store(number).id(), Appetite::Overloaded)));
        cluster.run(60_000);
        (3..stores).for_each(|number| cluster.start(&store(number)));
        cluster.settle();
        let share = 3 * cluster.shards().count() / stores;
        assert!(copies(&cluster).0 as usize + 1 >= share, "{stores} stores have {:?}", copies(&cluster));
        assert!(
            leaders(&cluster).0 as usize + 2 >= share / 3,
            "{stores} stores lead {:?}",
            leaders(&cluster)
        );
    }
}

#[test]
fn a_new_store_that_is_too_slow_for_its_share_is_not_filled_again_and_again() {
    let (mut machines, slow) = (twelve(), store(12));
    machines.speeds.insert(slow.id(), 0.18);
    machines.cluster.start(&slow);
    machines.run(120);
    let before = machines.changes();
    assert_eq!((machines.run(900), machines.changes()), (0.0, before));
}

#[test]
fn shards_in_use_take_turns_to_change() {
    let mut cluster = grown_to(60);
    fill(&mut cluster, 3_000, Space { load: 2, bytes: 0 });
    let speeds = (0..60).step_by(3).map(|number| (store(number).id(), 0.5)).collect();
    let mut machines = Machines { cluster, speeds, capacity: 350.0 };
    for _ in 0..20 {
        let before = machines.cluster.transfers;
        machines.run(1);
        assert!(machines.cluster.transfers - before <= 8);
    }
    assert_eq!(machines.run(1), 0.0);
}

/// The load of `tidewell-lab fleet` at 150 events a second for each machine, of two requests each. Other spaces are the
/// popular ones each minute.
fn share_at_saturated_leaders(cluster: Cluster, space_rate: f64, capacity: f64, seed: u64) -> f64 {
    let (stores, mut rng) = (cluster.members.len(), ChaCha8Rng::seed_from_u64(seed));
    let speeds = cluster.members.keys().map(|&node| (node, rng.random_range(0.67..1.33))).collect();
    let mut machines = Machines { cluster, speeds, capacity };
    let mut hashes = Vec::from_iter((0..90 * stores).map(|_| rng.random::<u64>()));
    let loads = |first: f64| (1..=90 * stores).map(move |rank| (first / rank as f64).min(2.0 * space_rate));
    let mut firsts = (1..).map(|step| (step * stores) as f64);
    let first = firsts.find(|&first| loads(first).sum::<f64>() >= 300.0 * stores as f64).unwrap();
    let before = machines.changes();
    let minutes = [(); 10].map(|()| {
        hashes.shuffle(&mut rng);
        let spaces = loads(first).map(|load| Space { load: load.round() as u64, bytes: 0 });
        machines.cluster.spaces = hashes.iter().copied().zip(spaces).collect();
        machines.run(60)
    });
    let busy = machines.cluster.busy.values().map(|&it| usize::from(it)).sum::<usize>() / stores;
    let (late, after) = (minutes[1..].iter().sum::<f64>() / 9.0, machines.changes());
    let [handovers, copies, splits] = [0, 1, 2].map(|at| after[at] - before[at]);
    let shards = before[2] - 1;
    println!(
        "{stores} machines, {shards} shards, {busy} busy: {late:.4} late; {handovers} handovers, {copies} copies, {splits} splits"
    );
    late
}

#[test]
fn few_requests_meet_a_saturated_machine_though_speeds_differ_and_popularity_wanders() {
    assert!(share_at_saturated_leaders(grown_to(48), 50.0, 900.0, 0) < 0.02);
}

/// The table in `journal/calm-placement.md`.
#[test]
#[ignore = "only prints figures"]
fn many_small_shards_against_few() {
    for (stores, capacity) in [(6, 900.0), (6, 750.0), (24, 900.0), (24, 750.0)] {
        for shards_per_store in [2, 8, 32] {
            for seed in 0..3 {
                let mut cluster = Cluster::with_seeds(&["machine-0", "machine-1", "machine-2"]);
                cluster.policy.shards_per_store = shards_per_store;
                cluster.found(3_000);
                (3..stores).for_each(|number| cluster.start(&store(number)));
                cluster.settle();
                share_at_saturated_leaders(cluster, 50.0, capacity, seed);
            }
        }
    }
}

#[test]
fn a_new_team_that_is_relieved_while_it_fills_gets_the_rest_of_its_share_later() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 600, Space { load: 5, bytes: 4 << 20 });
    (3..6).for_each(|number| cluster.start(&store(number)));
    while copies(&cluster).0 < 9 {
        cluster.run(100);
    }
    cluster.appetites.insert(store(4).id(), Appetite::Overloaded);
    cluster.run(2_000);
    cluster.appetites.clear();
    cluster.settle();
    assert!(copies(&cluster).0 < 24);
    cluster.run(700_000);
    assert_eq!((copies(&cluster), leaders(&cluster)), ((24, 24), (8, 8)));
}

#[test]
fn a_store_that_has_just_been_relieved_relieves_no_other() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
    let [first, second, third] = [0, 1, 2].map(|number| store(number).id());
    cluster.appetites = [(first, Appetite::Overloaded)].into();
    cluster.run(2_000);
    cluster.appetites = [(second, Appetite::Overloaded), (third, Appetite::Sated)].into();
    cluster.run(2_000);
    let led = led_by(&cluster, first);
    cluster.run(50_000);
    assert!(led < 8 && led_by(&cluster, first) == led);
    cluster.run(20_000);
    assert!(led_by(&cluster, first) > led);
}

#[test]
fn a_taker_that_looks_busy_has_room_if_its_queues_show_slack_and_its_disk_keeps_up() {
    let relieves = |slack, stalls| {
        let mut cluster = grown_to(3);
        fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
        let stores = [0, 1, 2].map(|number| store(number).id());
        (cluster.busy, cluster.slack) = (stores.map(|it| (it, 850)).into(), slack);
        cluster.stalling.extend(stores.into_iter().filter(|_| stalls));
        cluster.run(10_000);
        cluster.appetites.insert(stores[0], Appetite::Overloaded);
        cluster.run(5_000);
        led_by(&cluster, stores[0]) < 8
    };
    assert_eq!([relieves(180, false), relieves(20, false), relieves(180, true)], [true, false, false]);
}

#[test]
fn a_relieved_store_that_is_at_ease_again_gets_its_share_back_after_a_minute_and_ever_later() {
    let (mut cluster, slow) = (grown_to(3), store(0).id());
    fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
    cluster.slack = 250;
    for minutes in [1, 2, 4] {
        cluster.appetites.insert(slow, Appetite::Overloaded);
        cluster.run(4_000);
        cluster.appetites.clear();
        cluster.run(minutes * 60_000 - 5_000);
        assert!(led_by(&cluster, slow) < 7);
        cluster.run(25_000);
        assert_eq!(leaders(&cluster), (8, 8));
    }
}

#[test]
fn stores_that_are_overloaded_in_turns_pass_no_shards_round() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 600, Space { load: 2, bytes: 0 });
    cluster.slack = 250;
    cluster.appetites = (0..3).map(|number| (store(number).id(), Appetite::Overloaded)).collect();
    let before = cluster.transfers;
    for turn in 0..30 {
        cluster.run(3_000);
        cluster.appetites = [(store(turn % 3).id(), Appetite::Overloaded)].into();
    }
    assert_eq!(cluster.transfers, before);
}
