//! What a seed decides before its run starts. Small limits make rare paths common: a tiny cache
//! evicts, a tiny log is cut and forces snapshots, a short idle time releases leases.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::Millis;

use super::faults::Kind;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Knobs {
    pub stores: usize,
    pub executors: usize,
    pub spaces: usize,
    /// Clients' requests a second.
    pub rate: u32,
    /// How long faults go on.
    pub length: Millis,
    /// Each run leaves some kinds out, because one kind can hide what another would expose.
    pub faults: Vec<Kind>,

    pub max_link_delay: Millis,
    pub max_sync_delay: Millis,
    pub max_read_delay: Millis,

    pub flush_bytes: usize,
    pub chunk_bytes: usize,
    pub demote_after: Millis,
    pub shard_cache_bytes: usize,

    pub lanes: usize,
    pub executor_memory: usize,
    pub loads_in_flight: usize,
    pub idle_after: Millis,
    pub paused_runs: usize,
    pub preempt_percent: u32,
    pub steps_per_round: usize,
}

impl Knobs {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self {
            stores: one_of(rng, [3, 3, 3, 4, 5]),
            executors: one_of(rng, [1, 2, 2, 3]),
            spaces: one_of(rng, [1, 2, 4, 6]),
            rate: one_of(rng, [5, 20, 20, 50]),
            length: one_of(rng, [5_000, 10_000, 20_000]),
            faults: Kind::ALL.into_iter().filter(|_| rng.random_ratio(3, 5)).collect(),
            max_link_delay: one_of(rng, [1, 3, 10, 40]),
            max_sync_delay: one_of(rng, [1, 5, 30, 100]),
            max_read_delay: one_of(rng, [0, 3, 20, 100]),
            flush_bytes: one_of(rng, [2 * KIB, 32 * KIB, 256 * MIB]),
            chunk_bytes: one_of(rng, [4 * KIB, 256 * KIB]),
            demote_after: one_of(rng, [2_000, 8_000]),
            shard_cache_bytes: one_of(rng, [KIB, 64 * MIB]),
            lanes: one_of(rng, [1, 2]),
            executor_memory: one_of(rng, [16 * KIB, 256 * KIB, 256 * MIB]),
            loads_in_flight: one_of(rng, [4, 32, 4_096]),
            idle_after: one_of(rng, [20, 500, 30_000]),
            paused_runs: one_of(rng, [1, 3, 32]),
            preempt_percent: one_of(rng, [0, 0, 5, 30]),
            steps_per_round: one_of(rng, [1, 4, 64]),
        }
    }
}

fn one_of<T: Copy, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    *choices.choose(rng).expect("there are choices")
}
