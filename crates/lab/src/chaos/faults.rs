//! The faults, and how they are drawn.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewell_model::Text;

use super::dice::ROOMS;
use super::links::Link;
use crate::local::{LocalCluster, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    Kill,
    KillAll,
    Pause,
    Partition,
    Wipe,
    RollBack,
    Corrupt,
    FillDisk,
    Evict,
    SlowLoads,
    FlakyLoads,
    FailLoads,
}

impl Kind {
    /// How often it is drawn, compared with the others.
    fn weight(self) -> u32 {
        match self {
            Self::Kill | Self::Pause | Self::Partition => 4,
            _ => 1,
        }
    }

    /// Whether it can begin while another fault holds. The others need a cluster that answers.
    fn can_join(self) -> bool {
        matches!(self, Self::Kill | Self::KillAll | Self::Pause | Self::Partition | Self::FillDisk)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill(String),
    KillAll,
    Pause(String),
    Cut(Vec<Link>),
    Disk(String, Damage),
    FillDisk(String),
    Evict(Text),
    Loads { space: Text, prefix: String, mode: LoadMode },
}

/// Each makes a store's copies old, empty or corrupt, which only one store's may be at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    /// To a copy made moments ago, or to the one that the last roll-back used.
    RollBack {
        afresh: bool,
    },
    Corrupt {
        seed: u64,
        files: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadMode {
    Delay { ms: u64 },
    Flaky { ms: u64 },
    Fail,
}

/// Faults that hold together, and then end.
#[derive(Clone, Debug)]
pub struct Round {
    pub faults: Vec<Fault>,
    pub hold: Duration,
}

impl Round {
    pub fn draw(rng: &mut impl Rng, kinds: &[Kind], cluster: &LocalCluster, spaces: &[Text]) -> Self {
        let first = *kinds.choose_weighted(rng, |kind| kind.weight()).expect("there is a kind of fault");
        let mut faults = vec![draw(rng, first, cluster, spaces)];
        // A request to fail loads that another fault held up could arrive after the one that ends it.
        while first != Kind::FailLoads && rng.random_ratio(1, 3) {
            let joiners = kinds.choose_weighted(rng, |kind| kind.weight() * u32::from(kind.can_join()));
            faults.extend(joiners.ok().map(|&kind| draw(rng, kind, cluster, spaces)));
        }
        let hold_ms = match rng.random_range(0..20) {
            0..5 => rng.random_range(0..1_000),
            5..12 => 2_000,
            12..19 => rng.random_range(1_000..8_000),
            // Long enough for a store to be given up on.
            _ => rng.random_range(8_000..30_000),
        };
        Self { faults, hold: Duration::from_millis(hold_ms) }
    }
}

fn draw(rng: &mut impl Rng, kind: Kind, cluster: &LocalCluster, spaces: &[Text]) -> Fault {
    let node = cluster.nodes.choose(rng).expect("there are nodes").name.clone();
    let store = cluster.names(Role::Store).choose(rng).expect("there are stores").clone();
    let space = spaces.choose(rng).expect("there are spaces").clone();
    let prefix =
        format!("{}/cell/{}", ROOMS[rng.random_range(0..ROOMS.len())], ["", "cold/"][rng.random_range(0..2)]);
    match kind {
        Kind::Kill => Fault::Kill(node),
        Kind::KillAll => Fault::KillAll,
        Kind::Pause => Fault::Pause(node),
        Kind::Partition => Fault::Cut(draw_cut(rng, cluster)),
        Kind::Wipe => Fault::Disk(store, Damage::Wipe),
        Kind::RollBack => Fault::Disk(store, Damage::RollBack { afresh: rng.random() }),
        Kind::Corrupt => {
            let files = [1, 1, 3, usize::MAX][rng.random_range(0..4)];
            Fault::Disk(store, Damage::Corrupt { seed: rng.random(), files })
        }
        Kind::FillDisk => Fault::FillDisk(store),
        Kind::Evict => Fault::Evict(space),
        Kind::SlowLoads => {
            Fault::Loads { space, prefix, mode: LoadMode::Delay { ms: rng.random_range(5..500) } }
        }
        Kind::FlakyLoads => {
            Fault::Loads { space, prefix, mode: LoadMode::Flaky { ms: rng.random_range(100..5_000) } }
        }
        Kind::FailLoads => Fault::Loads { space, prefix, mode: LoadMode::Fail },
    }
}

/// Parts two groups of nodes, both ways or one way. Nodes in neither group still reach both.
fn draw_cut(rng: &mut impl Rng, cluster: &LocalCluster) -> Vec<Link> {
    let mut names: Vec<_> = cluster.nodes.iter().map(|node| node.name.clone()).collect();
    names.shuffle(rng);
    if rng.random_ratio(1, 3) {
        names.truncate(rng.random_range(2..=names.len()));
    }
    let (left, right) = names.split_at(rng.random_range(1..names.len()));
    let one_way: Vec<_> = left.iter().flat_map(|a| right.iter().map(|b| (a.clone(), b.clone()))).collect();
    let back = one_way.iter().map(|(a, b)| (b.clone(), a.clone())).collect();
    if rng.random_ratio(1, 3) { one_way } else { [one_way, back].concat() }
}
