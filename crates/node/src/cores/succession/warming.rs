//! The successor's side of a planned move: it loads what the shard's busy spaces use, a few at a time.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::run::Runner;
use tidewell_model::storage::View;
use tidewell_model::succession::WorkingSet;
use tidewell_model::{Leadership, Millis, NodeId, ShardId, mark};

/// A snapshot keeps write buffers in memory, so each serves only so many.
const SPACES_PER_WARMUP: usize = 8;
/// After a takeover, the next waits at least this long for each of a lane's busy spaces, which open as their events come.
const OPENING_PER_SPACE: Millis = 4;
const LONGEST_OPENING: Millis = 1_200;
/// While the node's queues still wait, it waits up to so many times as long.
const PATIENCE: Millis = 4;

/// Work for a thread that may wait for the disk. Its end must be reported, with its shard.
#[derive(Debug)]
pub struct Warmup {
    pub shard: ShardId,
    spaces: Vec<WorkingSet>,
}

impl Warmup {
    /// A store that runs no programs has no runner.
    pub fn run(&self, snapshot: &dyn View, mut runner: Option<&mut impl Runner>) {
        for set in &self.spaces {
            mark!("a space is warmed before its shard moves");
            let lacks = |hash: &_| runner.as_ref().is_some_and(|runner| runner.known_code(hash).is_none());
            for code in tidewell_store::rehearse(snapshot, set, lacks) {
                runner.iter_mut().for_each(|runner| runner.prepare(&code));
            }
        }
    }
}

struct Request {
    shard: ShardId,
    leader: NodeId,
    leadership: Leadership,
    count: usize,
    spaces: VecDeque<WorkingSet>,
}

/// One shard at a time is warmed, taken over and opened.
#[derive(Default)]
pub struct Warming {
    requests: Vec<Request>,
    under_way: BTreeMap<ShardId, usize>,
    opens_until: Millis,
    catches_up_until: Millis,
    /// Work waits in the node's queues.
    pub is_behind: bool,
}

impl Warming {
    pub fn add(&mut self, leader: NodeId, shard: ShardId, leadership: Leadership, spaces: Vec<WorkingSet>) {
        self.call_off(shard);
        self.requests.push(Request { shard, leader, leadership, count: spaces.len(), spaces: spaces.into() });
    }

    pub fn call_off(&mut self, shard: ShardId) {
        self.requests.retain(|it| it.shard != shard);
    }

    fn has_digested(&self, now: Millis) -> bool {
        now >= if self.is_behind { self.catches_up_until } else { self.opens_until }
    }

    pub fn next(&mut self, now: Millis, threads: usize) -> Option<Warmup> {
        let has_thread = self.under_way.values().sum::<usize>() < threads && self.has_digested(now);
        let Request { shard, spaces, .. } =
            self.requests.first_mut().filter(|it| has_thread && !it.spaces.is_empty())?;
        *self.under_way.entry(*shard).or_default() += 1;
        Some(Warmup { shard: *shard, spaces: spaces.drain(..spaces.len().min(SPACES_PER_WARMUP)).collect() })
    }

    pub fn on_done(&mut self, shard: ShardId) {
        self.under_way.entry(shard).and_modify(|count| *count -= 1);
        self.under_way.retain(|_, count| *count > 0);
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn take_finished(&mut self, now: Millis, lanes: usize) -> Option<(NodeId, ShardId, Leadership)> {
        let is_warm = |it: &&Request| it.spaces.is_empty() && !self.under_way.contains_key(&it.shard);
        self.requests.first().filter(is_warm).filter(|_| self.has_digested(now))?;
        let Request { leader, shard, leadership, count, .. } = self.requests.remove(0);
        let opening = LONGEST_OPENING.min(OPENING_PER_SPACE * (count / lanes) as Millis);
        (self.opens_until, self.catches_up_until) = (now + opening, now + PATIENCE * opening);
        Some((leader, shard, leadership))
    }
}
