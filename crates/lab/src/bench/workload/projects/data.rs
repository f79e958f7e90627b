//! Boards and issues, made again from a seed whenever they are needed.

use std::sync::LazyLock;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use serde::Serialize;

use crate::bench::workload::content::seed;

pub const BOARDS: usize = 6;
pub const ISSUES: usize = 16;
/// The mean.
const CARD_BYTES: usize = 254;

pub const PEOPLE: [&str; 5] = ["ada", "bo", "chidi", "dana", "emil"];
pub const COLUMNS: [&str; 4] = ["backlog", "doing", "in review", "done"];
pub const LABELS: [&str; 7] = ["bug", "feature", "design", "billing", "mobile", "security", "docs"];
static WORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "the a to of and in for on with when after before is not should can we it this that fails shows needs \
     add remove update check move rename export import review ship test fix measure explain ask customer \
     invoice report page button search filter login account team email upload image table chart draft price \
     order refund address calendar meeting release deadline budget contract translation keyboard tablet \
     slow empty wrong missing new old large weekly second again twice only still sometimes Monday March"
        .split(' ')
        .collect()
});

pub fn pick(rng: &mut SmallRng, among: &[&'static str]) -> &'static str {
    among[rng.random_range(0..among.len())]
}

/// Of `mean` words or so, one in eight of them a number.
pub fn prose(rng: &mut SmallRng, mean: usize) -> String {
    let mut text = String::from(pick(rng, &WORDS));
    for _ in 1..rng.random_range(mean / 2..=mean * 3 / 2) {
        match rng.random_ratio(1, 8) {
            true => text += &format!(" #{}", rng.random::<u16>()),
            false => text.extend([" ", pick(rng, &WORDS)]),
        }
    }
    text
}

fn labels(rng: &mut SmallRng) -> Vec<&'static str> {
    let count = rng.random_range(0..=3);
    LABELS.choose_multiple(rng, count).copied().collect()
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Card {
    pub id: String,
    title: String,
    pub column: &'static str,
    owner: &'static str,
    labels: Vec<&'static str>,
    created_at: u64,
    pub text: String,
}

impl Card {
    pub const WORDS: usize = 16;

    pub fn new(rng: &mut SmallRng) -> Self {
        Self {
            id: format!("{:016x}", rng.random::<u64>()),
            title: prose(rng, 4),
            column: pick(rng, &COLUMNS),
            owner: pick(rng, &PEOPLE),
            labels: labels(rng),
            created_at: rng.random_range(1_700_000_000_000..1_800_000_000_000),
            text: prose(rng, Self::WORDS),
        }
    }
}

#[derive(Serialize)]
pub struct Board {
    /// The count of its program's events when it was last changed.
    pub revision: u32,
    title: String,
    /// An insert beyond this many cards drops the last.
    pub limit: usize,
    pub cards: Vec<Card>,
}

impl Board {
    pub fn id(number: usize) -> String {
        format!("boards/{number}")
    }

    /// Without `bytes`, it has 1 to 200 KB, with a median of 4 KB and a p99 of 100 KB.
    pub fn loaded(space: u32, number: usize, bytes: Option<usize>) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed(space, &Self::id(number)));
        let drawn = 1_000.0 + 3_000.0 * (1.5 * rng.sample::<f64, _>(StandardNormal)).exp();
        let limit = bytes.unwrap_or(drawn.min(200_000.0) as usize).div_ceil(CARD_BYTES);
        Self { revision: 0, title: prose(rng, 4), limit, cards: (0..limit).map(|_| Card::new(rng)).collect() }
    }
}

#[derive(Serialize)]
pub struct Issue {
    /// As a board's.
    pub revision: u32,
    /// How often this revision's timer fired. In the end, once.
    reminders: u32,
    title: String,
    pub assignee: &'static str,
    pub priority: u32,
    pub points: u32,
    pub labels: Vec<&'static str>,
    description: String,
}

impl Issue {
    /// They sort as their numbers do.
    pub fn id(number: usize) -> String {
        format!("issues/{number:02}")
    }

    pub fn loaded(space: u32, number: usize) -> Self {
        Self::new(&mut SmallRng::seed_from_u64(seed(space, &Self::id(number))))
    }

    pub fn new(rng: &mut SmallRng) -> Self {
        Self {
            revision: 0,
            reminders: 1,
            title: prose(rng, 6),
            assignee: pick(rng, &PEOPLE),
            priority: rng.random_range(1..=4),
            points: rng.random_range(1..=13),
            labels: labels(rng),
            description: prose(rng, 140),
        }
    }
}
