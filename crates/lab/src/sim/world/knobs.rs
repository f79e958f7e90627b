//! What a seed decides before its run starts. Small limits make rare paths common: a tiny cache
//! evicts, a tiny log is cut and forces snapshots, a short idle time releases leases.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_control::Policy;
use tidewell_model::{Millis, limits};

use super::fault_kinds::Kind;
use crate::chaos::Deadline;

/// Requests a second. The slowest simulated spaces handle about as many.
const BUSY_SPACE_RATE: usize = 20;
/// As measured on real nodes, for the leader and the executor together. See `journal/cold-spaces.md`.
const COLD_SPACE_COST: Duration = Duration::from_millis(2);
const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const TINY_WAVE: usize = 4 * KIB;
/// Room for the triggers of four watched cells, which is more than any but a flood sets.
const TINY_TRIGGERS: usize = 2 * KIB;
const TINY_CACHE: usize = 16 * KIB;
const SMALL_CACHE: usize = 256 * KIB;

#[derive(Clone, Debug)]
pub struct Knobs {
    pub stores: usize,
    /// Whether the stores have the role `both`. They may then do without executors.
    pub stores_execute: bool,
    pub executors: usize,
    pub spaces: usize,
    /// Clients' requests a second.
    pub rate: u32,
    /// How long faults go on.
    pub length: Millis,
    /// How long they go on at first, while the cluster is founded and has no clients.
    pub faults_at_founding: Millis,
    /// Scales the time from one fault to the next.
    pub fault_gap_percent: Millis,
    /// Each run leaves some kinds out, because one kind can hide what another would expose.
    pub faults: Vec<(Kind, u32)>,

    pub max_link_delay: Millis,
    pub max_sync_delay: Millis,
    pub max_read_delay: Millis,
    /// Each start of a process gets a monotonic clock that is up to this much too fast or too slow.
    pub max_drift_percent: u64,
    /// The only machine whose clock may go wrong, if not all may.
    pub only_wrong_clock: Option<usize>,

    pub flush_bytes: usize,
    pub chunk_bytes: usize,
    pub pending_bytes: usize,
    pub snapshot_bytes_per_s: usize,
    pub quiet_after: Millis,
    pub demote_after: Millis,
    pub shard_cache_bytes: usize,
    pub delivery_deadline: Millis,
    pub own_sends: usize,
    pub headers_per_tick: usize,
    pub wave_bytes: usize,
    pub trigger_bytes: usize,
    /// In place of the limit at which posts are refused. Sends that multiply then fail at twice as many.
    pub backlog_events: Option<u64>,
    pub stints_loads: bool,

    pub lanes: usize,
    pub executor_memory: usize,
    pub loads_in_flight: usize,
    pub derived_bytes: usize,
    pub idle_after: Millis,
    pub paused_runs: usize,
    pub preempt_percent: u32,
    pub steps_per_round: usize,
    /// The chance that a lane misses a round.
    pub late_lanes_percent: u32,
    /// How often the engine counts as quick enough for a load within a run.
    pub quick_loads_percent: u32,
    pub topics_for_errands: usize,
    /// What a sync is taken to cost, by which the tick is sized.
    pub sync_cost: Duration,
    /// For how long a lane does nothing else after it has opened a space.
    pub cold_space_cost: Duration,
    /// What a node's lanes report as their busy share.
    pub executor_busy: f32,
    /// In place of that, a third of all starts report a saturated machine, and the rest a calm one.
    pub has_weak_machines: bool,

    pub placement: Policy,
    /// A broken link is reported as a refused connection, whether or not the process has ended.
    pub refuses_connections: bool,
    /// Stores join and copies move before snapshots are taken, and in the history that a restore loses.
    pub reshapes_around_restores: bool,
    /// By a change feed of all spaces, if the run has one and its consumers.
    pub changes_kept: Option<Duration>,
}

impl Knobs {
    pub fn draw(rng: &mut impl Rng) -> Self {
        let stores_execute = rng.random();
        Self {
            stores: one_of(rng, [3, 3, 3, 4, 5]),
            stores_execute,
            executors: one_of(rng, if stores_execute { [0, 0, 0, 1] } else { [1, 2, 2, 3] }),
            changes_kept: None,
            spaces: one_of(rng, [1, 2, 4, 6]),
            rate: one_of(rng, [5, 20, 20, 50]),
            length: one_of(rng, [5_000, 10_000, 20_000]),
            faults_at_founding: one_of(rng, [0, 0, 0, 2_000]),
            fault_gap_percent: one_of(rng, [30, 60, 100]),
            faults: Kind::ALL.iter().copied().filter(|_| rng.random_ratio(3, 5)).collect(),
            max_link_delay: one_of(rng, [1, 3, 10, 40]),
            max_sync_delay: one_of(rng, [1, 5, 30, 100]),
            max_read_delay: one_of(rng, [0, 3, 20, 100]),
            max_drift_percent: one_of(rng, [0, 0, 5, 30]),
            flush_bytes: one_of(rng, [2 * KIB, 32 * KIB, 256 * MIB]),
            chunk_bytes: one_of(rng, [4 * KIB, 256 * KIB]),
            pending_bytes: one_of(rng, [8 * KIB, 8 * MIB, 8 * MIB]),
            snapshot_bytes_per_s: one_of(rng, [512 * KIB, 64 * MIB]),
            quiet_after: one_of(rng, [2_000, 30_000]),
            demote_after: one_of(rng, [2_000, 8_000]),
            shard_cache_bytes: one_of(rng, [KIB, 64 * MIB]),
            wave_bytes: one_of(rng, [TINY_WAVE, 32 * MIB, 32 * MIB]),
            trigger_bytes: one_of(rng, [TINY_TRIGGERS, limits::TRIGGER_BYTES]),
            backlog_events: None,
            only_wrong_clock: None,
            stints_loads: rng.random_ratio(1, 3),
            lanes: one_of(rng, [1, 2]),
            executor_memory: one_of(rng, [TINY_CACHE, SMALL_CACHE, 256 * MIB]),
            loads_in_flight: one_of(rng, [4, 32, 4_096]),
            derived_bytes: one_of(rng, [200, 4 * MIB, 4 * MIB]),
            idle_after: one_of(rng, [20, 500, 30_000]),
            paused_runs: one_of(rng, [1, 3, 32]),
            preempt_percent: one_of(rng, [0, 0, 5, 30]),
            steps_per_round: one_of(rng, [1, 4, 64]),
            placement: draw_placement(rng),
            refuses_connections: rng.random(),
            late_lanes_percent: one_of(rng, [0, 0, 10, 50]),
            quick_loads_percent: one_of(rng, [0, 50, 100]),
            topics_for_errands: one_of(rng, [1, 1, 3, 100]),
            sync_cost: Duration::from_micros(one_of(rng, [0, 100, 2_000])),
            cold_space_cost: COLD_SPACE_COST,
            executor_busy: one_of(rng, [0.0, 0.1, 0.25]),
            has_weak_machines: rng.random_ratio(1, 4),
            delivery_deadline: one_of(rng, [800, 5_000]),
            own_sends: one_of(rng, [1, 256]),
            headers_per_tick: one_of(rng, [1, 512]),
            reshapes_around_restores: false,
        }
    }

    /// Without the faults that undo or refuse writes.
    pub fn sparing_writes(rng: &mut impl Rng) -> Self {
        let mut knobs = Self::draw(rng);
        knobs.faults.retain(|(kind, _)| !matches!(kind, Kind::Restore | Kind::LimitSizes | Kind::FullDisk));
        knobs
    }

    /// The tightest limits and slowest links and disks together, under the most load. Few seeds draw that.
    pub fn strained(rng: &mut impl Rng) -> Self {
        let drawn = Self::draw(rng);
        Self {
            spaces: drawn.spaces.min(2),
            rate: 50,
            length: 20_000,
            faults: [&drawn.faults[..], &[(Kind::Outage, 2)]].concat(),
            max_link_delay: 40,
            max_sync_delay: 100,
            max_read_delay: 100,
            wave_bytes: TINY_WAVE,
            executor_memory: TINY_CACHE,
            ..drawn
        }
    }

    /// Restores, among moves and splits that they undo.
    pub fn restoring(rng: &mut impl Rng) -> Self {
        let drawn = Self::draw(rng);
        let more = [(Kind::Restore, 20), (Kind::Join, 3), (Kind::Wipe, 2), (Kind::Crash, 3)];
        Self {
            rate: drawn.rate.min(one_of(rng, [5, 5, 20])),
            length: one_of(rng, [5_000, 10_000, 15_000]),
            demote_after: 2_000,
            reshapes_around_restores: rng.random_ratio(3, 4),
            faults: [&drawn.faults[..], &more].concat(),
            ..drawn
        }
    }

    /// Busy shards split again and again, with faults at each step, among warm spaces.
    pub fn splitting(rng: &mut impl Rng) -> Self {
        let drawn = Self::draw(rng);
        let faults = [&drawn.faults[..], &[(Kind::Split, one_of(rng, [30, 100])), (Kind::Stop, 3)]].concat();
        let (rate, length) = (drawn.rate.max(20), drawn.length.max(10_000));
        Self { faults, rate, length, shard_cache_bytes: 64 * MIB, idle_after: 30_000, ..drawn }
    }

    /// Bursts meet emptied caches on nodes of both roles, and each miss sends its handler to another thread.
    pub fn cold(rng: &mut impl Rng) -> Self {
        let drawn = Self::draw(rng);
        Self {
            stores_execute: true,
            executors: 0,
            spaces: drawn.spaces.min(2),
            rate: 50,
            length: drawn.length.min(10_000),
            faults: [&drawn.faults[..], &[(Kind::Evict, 40), (Kind::Burst, 40)]].concat(),
            executor_memory: one_of(rng, [64 * KIB, SMALL_CACHE, 256 * MIB]),
            quick_loads_percent: one_of(rng, [0, 0, 50]),
            topics_for_errands: 1,
            ..drawn
        }
    }

    /// Clocks that jump and miss suspends all the time, often among enough machines for two to be wrong.
    pub fn with_wrong_clocks(rng: &mut impl Rng) -> Self {
        let drawn = Self::draw(rng);
        let faults = [&drawn.faults[..], &[(Kind::ClockJump, one_of(rng, [5, 20]))]].concat();
        Self { stores: one_of(rng, [3, 5]), faults, ..drawn }
    }

    /// The same for the clock of one store alone, which must break no promise.
    pub fn with_one_wrong_clock(rng: &mut impl Rng) -> Self {
        Self { only_wrong_clock: Some(rng.random_range(0..3)), ..Self::with_wrong_clocks(rng) }
    }

    /// The defaults of real nodes, on a fast network.
    pub fn of_a_fleet(rng: &mut impl Rng) -> Self {
        let replica = tidewell_replica::Config::new(tidewell_model::NodeId(0), 0, 0);
        let executor = tidewell_executor::Config::new(0, 0);
        Self {
            stores: 3,
            refuses_connections: false,
            has_weak_machines: false,
            sync_cost: Duration::from_micros(700),
            late_lanes_percent: 0,
            quick_loads_percent: 100,
            topics_for_errands: executor.topics_for_errands,
            faults: Vec::new(),
            max_link_delay: 2,
            max_sync_delay: 10,
            max_read_delay: 2,
            max_drift_percent: 0,
            flush_bytes: replica.flush_bytes,
            chunk_bytes: replica.chunk_bytes,
            pending_bytes: replica.pending_bytes,
            snapshot_bytes_per_s: replica.snapshot_bytes_per_s,
            quiet_after: replica.quiet_ms,
            demote_after: replica.demote_ms,
            shard_cache_bytes: 64 * MIB,
            wave_bytes: 32 * MIB,
            trigger_bytes: limits::TRIGGER_BYTES,
            lanes: 1,
            executor_memory: executor.memory_budget,
            loads_in_flight: executor.loads_in_flight,
            idle_after: executor.idle_after,
            placement: Policy::default(),
            ..Self::draw(rng)
        }
    }

    /// A node's, for its work. Beside a tiny cache, a tight one would let too little get done.
    pub fn budget(&self) -> usize {
        if self.executor_memory == SMALL_CACHE { 32 * KIB } else { 256 * MIB }
    }

    /// Only a space that gets many requests, and that tiny waves or a tiny cache hold back, may fall minutes behind.
    /// Half of the spaces are awake at a time.
    pub fn deadline(&self) -> Deadline {
        let is_busy = self.rate as usize >= BUSY_SPACE_RATE * self.spaces.div_ceil(2);
        let is_held_back = self.wave_bytes == TINY_WAVE || self.executor_memory == TINY_CACHE;
        // About one round trip to a disk. A run of a long drain has taken up to nine tenths of it.
        let disk_delay = self.max_read_delay.max(self.max_sync_delay);
        let pace = Duration::from_micros(1_500 * self.max_link_delay + 400 * disk_delay);
        if is_busy && is_held_back { Deadline::Extensible { pace } } else { Deadline::Fixed }
    }

    pub fn limits_triggers(&self) -> bool {
        self.trigger_bytes == TINY_TRIGGERS
    }

    pub fn has(&self, fault: Kind) -> bool {
        self.faults.iter().any(|&(kind, _)| kind == fault)
    }
}

fn draw_placement(rng: &mut impl Rng) -> Policy {
    let (replace_after, rest) = (one_of(rng, [1_500, 4_000, 12_000]), one_of(rng, [0, 2_000]));
    let (split_bytes, lasting) = (one_of(rng, [4 << 10, 64 << 10, 4 << 30]), one_of(rng, [1_000, 120_000]));
    // Shards that split early become many anyway.
    let shards_per_store = if split_bytes == 4 << 30 && rest > 0 { 8 } else { 2 };
    Policy { replace_after, outage_grace: 5_000, rest, lasting, split_bytes, shards_per_store }
}

fn one_of<T: Copy, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    *choices.choose(rng).expect("there are choices")
}
