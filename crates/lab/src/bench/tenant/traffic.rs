//! Events in a Poisson process that waits for no answer.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::model::{Edit, PINNED, Size};
use super::space::Space;
use crate::bench::Latency;

/// With so many seconds' events unanswered, further ones are misses and are never sent.
const BACKLOG_SECONDS: f64 = 5.0;

pub struct Traffic {
    pub spaces: Vec<Arc<Space>>,
    pub rate: f64,
    programs: u32,
    seed: u64,
    drawn: AtomicU32,
}

#[derive(Default)]
pub struct Sent {
    pub commit: Latency,
    /// How late the generator sent.
    pub lag: Latency,
}

impl Traffic {
    pub fn new(spaces: Vec<Arc<Space>>, programs: u32, rate: f64, seed: u64) -> Arc<Self> {
        Arc::new(Self { spaces, rate, programs, seed, drawn: AtomicU32::new(0) })
    }

    /// Sends from now until the measured time is over, and ends when all has committed.
    pub async fn send(self: Arc<Self>, measured: Range<Instant>) -> Result<Sent> {
        let mut dice = ChaCha8Rng::seed_from_u64(self.seed);
        dice.set_stream(self.drawn.load(Ordering::Relaxed).into());
        let room = Arc::new(Semaphore::new((self.rate * BACKLOG_SECONDS).ceil() as usize));
        let (mut due, mut posts, mut sent) = (Instant::now(), JoinSet::new(), Sent::default());
        loop {
            due += Duration::from_secs_f64(dice.sample::<f64, _>(Exp1) / self.rate);
            if due >= measured.end {
                break;
            }
            let space = self.spaces[dice.random_range(0..self.spaces.len())].clone();
            let (program, edit) = (dice.random_range(0..self.programs), self.draw(&mut dice, space.size));
            sleep_until(due.into()).await;
            let counts = measured.contains(&due);
            let Ok(place) = room.clone().try_acquire_owned() else {
                sent.commit.misses += u64::from(counts);
                continue;
            };
            posts.spawn(async move {
                let (_place, lag) = (place, due.elapsed());
                space.post(program, edit, due).await.map(|wait| counts.then_some((lag, wait)))
            });
        }
        while let Some(post) = posts.join_next().await {
            let Some((lag, wait)) = post?? else { continue };
            sent.lag.record(lag);
            match wait {
                Some(wait) => sent.commit.record(wait),
                None => sent.commit.misses += 1,
            }
        }
        Ok(sent)
    }

    fn draw(&self, dice: &mut ChaCha8Rng, size: Size) -> Edit {
        let kind = dice.random_range(0..10);
        let issue = if kind < 2 {
            dice.random_range(size.open_issues()..size.issues())
        } else if dice.random_range(0..size.users) < 5 {
            PINNED
        } else {
            dice.random_range(0..size.open_issues())
        };
        Edit { owner: (kind == 9).then(|| dice.random_range(0..size.users)), ..self.edit(size, issue) }
    }

    /// Makes the issue the latest.
    pub fn edit(&self, size: Size, issue: u32) -> Edit {
        Edit { issue, rank: size.issues() + self.drawn.fetch_add(1, Ordering::Relaxed), owner: None }
    }
}
