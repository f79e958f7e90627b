//! Random faults and changes under load, then healing. One seed gives one run.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::storage::{Table, View};
use tidewell_model::version::{FIRST, SIXTH};
use tidewell_model::{BootId, Millis, ShardId};
use tidewell_replica::{Claim, Config, Marker, Ousted};

use crate::cluster::{Cluster, Disk, Node, STEP_MS, Stalled, Weather, id};
use crate::history::{SPACES, hash, key};

const STORM_MS: Millis = 60_000;
const HOUR: i64 = 3_600_000;

/// Small enough for logs to be cut, and snapshots to take several chunks.
pub fn tiny(config: &mut Config) {
    config.flush_bytes = 2_000;
    config.chunk_bytes = 1_000;
    config.snapshot_bytes_per_s = 100_000;
    config.demote_ms = 3_000;
    config.quiet_ms = 10_000;
}

/// Copies then catch up by entries, and so apply old splits and changes of members again.
fn long_logs(config: &mut Config) {
    tiny(config);
    config.flush_bytes = 50_000;
}

struct Chaos {
    cluster: Cluster,
    backups: Vec<Vec<Disk>>,
    /// The machines that each node has left, as it left them.
    former_homes: Vec<Vec<(Disk, Marker)>>,
    /// The node whose disk was harmed last, until it has recovered.
    harmed: Option<usize>,
    next_group: ShardId,
    /// The chance of an operation in each step.
    load: f64,
    /// A deposed leader's reads wait behind its writes, so some runs give it only reads.
    writes_everywhere: bool,
    /// Each node's other process, which stands still. Empty in a storm without them.
    twins: Vec<Option<Stalled>>,
    /// The last to wake. Its disk is an old one, although it does not know.
    woken: Option<BootId>,
    swaps: bool,
}

/// Returns how many operations were released.
pub fn run(seed: u64) -> u64 {
    storm(seed, Extra::None)
}

pub fn run_with_twins(seed: u64) -> u64 {
    storm(seed, Extra::Twins)
}

pub fn run_with_clocks(seed: u64) -> u64 {
    storm(seed, Extra::Clocks)
}

pub fn run_finalized(seed: u64) -> u64 {
    storm(seed, Extra::Finalized)
}

#[derive(Clone, Copy, PartialEq)]
enum Extra {
    None,
    Twins,
    /// Each write waits for other clocks to agree with its time, as a shard's do.
    Clocks,
    /// Voters are swapped, and logs keep the records.
    Finalized,
}

fn storm(seed: u64, extra: Extra) -> u64 {
    let (nodes, shards) = (3 + seed as usize % 3, 1 + seed / 3 % 3);
    let mut cluster = Cluster::new(seed, nodes, shards, if seed % 5 < 2 { long_logs } else { tiny });
    cluster.map_lags = seed % 7 < 5;
    cluster.knows_all_starts = true;
    let backups = cluster.nodes.iter().map(|node| vec![node.disk.duplicate()]).collect();
    let mut chaos = Chaos {
        cluster,
        backups,
        former_homes: vec![Vec::new(); nodes],
        harmed: None,
        next_group: shards + 1,
        load: 0.3,
        writes_everywhere: seed.is_multiple_of(2),
        twins: (0..nodes).filter(|_| extra == Extra::Twins).map(|_| None).collect(),
        woken: None,
        swaps: extra == Extra::Finalized,
    };
    chaos.cluster.set_version(if chaos.swaps { SIXTH } else { FIRST });
    let mean_gap_ms = *[100.0, 300.0, 1_000.0].choose(&mut chaos.cluster.rng).unwrap();
    for _ in 0..STORM_MS / STEP_MS {
        if extra == Extra::Clocks {
            chaos.disturb_clocks();
        }
        chaos.offer_load();
        chaos.swap_voters();
        if chaos.cluster.rng.random_bool(STEP_MS as f64 / mean_gap_ms) {
            chaos.disturb();
        }
        chaos.cluster.step();
        chaos.judge_oustings();
    }
    chaos.heal();
    chaos.cluster.weather = Weather::default();
    chaos.cluster.nodes.iter_mut().for_each(|node| (node.max_disk_delay_ms, node.clock_error_ms) = (0, 0));
    chaos.cluster.claim.iter_mut().for_each(|claim| *claim = Claim::new(0, true));
    chaos.cluster.map_lags = false;
    // The learners that are left then get votes.
    chaos.cluster.set_version(FIRST);
    chaos.repair();
    chaos.cluster.check();
    chaos.judge_oustings();
    chaos.cluster.history.released
}

impl Chaos {
    /// Only a twin, or a start on an old or empty disk, can be outranked by another start of its store.
    fn judge_oustings(&mut self) {
        for (node, reason) in self.cluster.ousted.drain(..) {
            assert_eq!((Some(node), reason), (self.harmed, Ousted::Replaced), "ousted without cause");
        }
    }

    fn offer_load(&mut self) {
        let cluster = &mut self.cluster;
        while cluster.rng.random_bool(self.load) {
            let (space, writes) = (cluster.rng.random_range(0..SPACES), cluster.rng.random_bool(0.6));
            let term = |node: &mut Node| Some(node.core.as_mut()?.leader_of(hash(space))?.term());
            let terms = Vec::from_iter(cluster.nodes.iter_mut().map(term));
            for (node, term) in terms.iter().enumerate() {
                if cluster.nodes[node].paused_until <= cluster.now + STEP_MS {
                    let is_newest = Some(term) == terms.iter().max();
                    cluster.begin(node, space, writes && (is_newest || self.writes_everywhere));
                }
            }
        }
    }

    /// Now and then a write is from before a missed suspend, or a clock is ahead for about a second.
    fn disturb_clocks(&mut self) {
        let Cluster { rng, nodes, claim, .. } = &mut self.cluster;
        let origin = if rng.random_ratio(1, 300) { -HOUR } else { 0 };
        *claim = Some(Claim::new(origin, rng.random_ratio(1, 3)));
        for node in nodes {
            if rng.random_ratio(1, 100) {
                node.clock_error_ms = if rng.random_ratio(1, 20) { HOUR } else { 0 };
            }
        }
    }

    fn disturb(&mut self) {
        let cluster = &mut self.cluster;
        let count = cluster.nodes.len();
        let (node, other) = (cluster.rng.random_range(0..count), cluster.rng.random_range(0..count));
        cluster.has_power = cluster.rng.random_ratio(2, 3);
        match cluster.rng.random_range(0..107) {
            0..3 => cluster.crash(node),
            3..7 => cluster.restart(node),
            7..8 => (0..count).for_each(|node| cluster.restart(node)),
            8..11 => cluster.nodes[node].paused_until = cluster.now + cluster.rng.random_range(0..4_000),
            11..15 => cluster.isolate(node),
            15..21 => drop(cluster.cuts.insert((node, other))),
            21..29 => cluster.start(node),
            29..41 => self.heal(),
            41..44 => self.change_weather(),
            44..46 => {
                cluster.nodes[node].max_disk_delay_ms = *[0, 200, 1_500].choose(&mut cluster.rng).unwrap()
            }
            46..50 => self.load = *[0.0, 0.02, 0.3, 0.6].choose(&mut cluster.rng).unwrap(),
            50..57 => self.backups[node].push(cluster.nodes[node].disk.duplicate()),
            57..70 => self.harm_disk(node),
            70..73 => cluster.publish_map(),
            73..76 => {
                cluster.report(node);
                cluster.fetch_map(other);
            }
            100..103 => {
                cluster.nodes[node].disk.engine.clog(cluster.rng.random());
                cluster.nodes[node].disk.engine.fail_imports(cluster.now.is_multiple_of(40));
            }
            103..105 => cluster.nodes[node]
                .core
                .iter_mut()
                .for_each(|core| core.set_delay(cluster.rng.random_range(0..=1_000) / 20)),
            105..107 => self.move_to_another_machine(node),
            _ => self.reshape(node),
        }
    }

    fn move_to_another_machine(&mut self, node: usize) {
        self.cluster.has_power = true;
        self.cluster.crash(node);
        let marker = std::mem::take(&mut self.cluster.markers[node]);
        self.former_homes[node].push((self.cluster.nodes[node].disk.duplicate(), marker));
        self.cluster.start(node);
    }

    fn heal(&mut self) {
        self.cluster.cuts.clear();
        self.cluster.nodes.iter().for_each(|node| node.disk.engine.clog(false));
        (0..self.cluster.nodes.len()).for_each(|node| self.cluster.start(node));
    }

    /// A damaged copy is replaced only where its group can spare it, which takes a third.
    fn repair(&mut self) {
        self.cluster.await_that("damaged copies to be replaced", |cluster| {
            let nodes = 0..cluster.nodes.len();
            for route in cluster.learn_routes().iter().filter(|route| route.replicas.len() < 3) {
                let spare = nodes.clone().map(id).find(|node| !route.replicas.contains(node)).unwrap();
                nodes.clone().for_each(|node| _ = cluster.core(node).add_copy(route.shard, spare));
            }
            let is_damaged = |&node: &usize| {
                cluster.scrub(node) || cluster.core(node).status().iter().any(|copy| copy.damaged)
            };
            nodes.filter(is_damaged).count() == 0
        });
    }

    fn change_weather(&mut self) {
        let rng = &mut self.cluster.rng;
        self.cluster.weather = Weather {
            loss: *[0.0, 0.0, 0.02, 0.2].choose(rng).unwrap(),
            duplication: *[0.0, 0.1].choose(rng).unwrap(),
            straggling: *[0.0, 0.02].choose(rng).unwrap(),
            max_delay_ms: *[0, 30, 150].choose(rng).unwrap(),
            max_sync_ms: *[0, 30, 400].choose(rng).unwrap(),
        };
    }

    /// Judged only by what the node itself can know.
    fn has_recovered(&mut self, node: usize) -> bool {
        self.cluster.has_rejoined(node)
            && self.woken != Some(self.cluster.core(node).boot())
            && !self.cluster.scrub(node)
            && self.cluster.core(node).status().iter().all(|copy| !copy.damaged)
    }

    fn harm_disk(&mut self, node: usize) {
        if self.harmed.is_some_and(|harmed| harmed != node && !self.has_recovered(harmed)) {
            return;
        }
        self.harmed = Some(node);
        if !self.twins.is_empty() && self.cluster.rng.random_ratio(3, 4) {
            return self.switch_to_twin(node);
        }
        let (cluster, backups) = (&mut self.cluster, &self.backups[node]);
        let old = if cluster.rng.random() { backups.last() } else { backups.choose(&mut cluster.rng) };
        let (old, present) = (old.unwrap().duplicate(), cluster.nodes[node].disk.clone());
        let kind = cluster.rng.random_range(0..10);
        tracing::info!(node, kind, cluster.now, "harming a disk");
        match kind {
            0 => cluster.restart_with(node, Disk::default()),
            1 => {
                cluster.restart_with(node, Disk::default());
                cluster.found(node);
            }
            2 => cluster.restart_with(node, Disk { log: old.log, ..present }),
            9 => cluster.restart_without_rows(node),
            3 => cluster.restart_with(node, Disk { engine: old.engine, ..present }),
            4 => {
                cluster.crash(node);
                present.log.fail_reads(true);
                cluster.start(node);
                present.log.fail_reads(false);
            }
            5 => {
                let row = key(cluster.rng.random_range(0..SPACES), 1);
                if present.engine.get(Table::History, &row).is_ok_and(|value| value.is_some()) {
                    present.engine.fail_reads(Table::History, row);
                    cluster.scrub(node);
                }
            }
            6 | 7 if !self.former_homes[node].is_empty() => {
                cluster.crash(node);
                (cluster.nodes[node].disk, cluster.markers[node]) = self.former_homes[node].pop().unwrap();
                cluster.start(node);
            }
            _ => cluster.restart_with(node, old),
        }
    }

    /// The node's process stalls. Its twin wakes, or one is started on an empty disk or on a copy.
    fn switch_to_twin(&mut self, node: usize) {
        tracing::info!(node, self.cluster.now, "switching to a twin");
        let copy = self.cluster.nodes[node].disk.duplicate();
        match self.twins[node].replace(self.cluster.stall(node)) {
            Some(twin) => {
                self.cluster.wake(node, twin);
                self.woken = self.cluster.nodes[node].core.as_ref().map(|core| core.boot());
            }
            None if self.cluster.rng.random() => self.cluster.restart_with(node, copy),
            None => self.cluster.start(node),
        }
    }

    /// A swap is soon over, so a fault often comes with it.
    fn swap_voters(&mut self) {
        if !self.swaps || !self.cluster.rng.random_ratio(1, 10) {
            return;
        }
        let routes = self.cluster.learn_routes();
        let Cluster { rng, nodes, .. } = &mut self.cluster;
        let (route, new) = (routes.choose(rng).unwrap(), id(rng.random_range(0..nodes.len())));
        let (old, mut has_begun) = (*route.replicas.choose(rng).unwrap(), false);
        for core in nodes.iter_mut().filter_map(|node| node.core.as_mut()) {
            has_begun |= core.add_copy(route.shard, new).and(core.swap(route.shard, old, new)).is_ok();
        }
        if has_begun {
            let moment = rng.random_range(0..10) * STEP_MS;
            self.cluster.run(moment);
            self.judge_oustings();
            self.disturb();
        }
    }

    /// Every node is asked, so deposed leaders try too.
    fn reshape(&mut self, node: usize) {
        let routes = self.cluster.learn_routes();
        let rng = &mut self.cluster.rng;
        let route = routes.choose(rng).unwrap();
        let (kind, at) = (rng.random_range(0..10), hash(rng.random_range(0..SPACES)));
        for core in self.cluster.nodes.iter_mut().filter_map(|node| node.core.as_mut()) {
            self.next_group += 1;
            match kind {
                0..3 => core.add_copy(route.shard, id(node)).ok(),
                3..6 => core.remove_copy(route.shard, id(node)).ok(),
                6..8 => core.transfer(route.shard, id(node)).ok(),
                _ => core.split(route.shard, at, self.next_group).ok(),
            };
        }
    }
}
