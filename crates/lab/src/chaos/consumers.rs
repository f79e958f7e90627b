//! Clients that read a change feed, and record each page.
//!
//! One takes all of it, two divide it, and others begin anew now and then. Each is away at times, loses answers, and asks
//! for pages of any size.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::clients::Clients;
use super::until;
use super::watchers::BACKOFF;
use crate::check::history::{Entry, Tidings, Told};
use crate::check::script::{COMMIT_RECEIPTS, RUN_RECEIPTS};
use crate::client::{Change, ChangePage, Request};

const STAYERS: [&str; 3] = ["1/1", "1/2", "2/2"];
const LONGEST_ABSENCE_MS: u64 = 8_000;
const LONGEST_VISIT_MS: u64 = 6_000;
const WAIT: Duration = Duration::from_secs(1);
/// A page may wait for shards in turn.
const PATIENCE: Duration = Duration::from_secs(12);

struct Consumer {
    clients: Arc<Clients>,
    feed: String,
    part: &'static str,
    /// When the last page that left it up to date was asked for.
    current_at: AtomicU64,
}

pub struct Consumers {
    stayers: Vec<Arc<Consumer>>,
    tasks: JoinSet<()>,
}

impl Consumers {
    /// The feed has the spaces whose names start with `prefix`.
    pub async fn start(clients: &Arc<Clients>, prefix: &str, keep: Duration, seed: u64) -> Result<Self> {
        let (feed, mut rng) = (format!("{prefix}all"), ChaCha8Rng::seed_from_u64(seed.rotate_left(7)));
        clients.client.add_change_feed(&feed, prefix, keep).await?;
        let consumer = |part| {
            Arc::new(Consumer { clients: clients.clone(), feed: feed.clone(), part, current_at: 0.into() })
        };
        let (stayers, mut tasks) = (STAYERS.map(consumer), JoinSet::new());
        for stayer in stayers.clone() {
            let mut rng = ChaCha8Rng::seed_from_u64(rng.random());
            tasks.spawn(async move { stayer.consume(&mut rng).await });
        }
        let visitor = consumer(STAYERS[0]);
        tasks.spawn(async move {
            loop {
                let length = Duration::from_millis(rng.random_range(1..LONGEST_VISIT_MS));
                let _ = timeout(length, visitor.consume(&mut rng)).await;
            }
        });
        Ok(Self { stayers: stayers.into(), tasks })
    }

    /// Once nothing changes any more, waits until all who stayed say that they are up to date.
    pub async fn finish(mut self) -> Result<()> {
        for stayer in &self.stayers {
            let now = stayer.clients.recorder.now();
            until("a consumer's last page", async || Ok(stayer.current_at.load(Ordering::Relaxed) >= now))
                .await?;
        }
        self.tasks.abort_all();
        while let Some(ended) = self.tasks.join_next().await {
            assert!(ended.is_err_and(|error| error.is_cancelled()), "a consumer panicked");
        }
        Ok(())
    }
}

impl Consumer {
    /// Begins without a cursor, and never ends.
    async fn consume(&self, rng: &mut ChaCha8Rng) {
        let Clients { client, recorder, .. } = &*self.clients;
        let (consumer, mut cursor) = (self.clients.new_tag(), String::new());
        loop {
            let bytes = [1, 2_000, 50_000, 4 << 20].choose(rng).expect("there are sizes");
            let request =
                Request::changes(&self.feed, &cursor, WAIT, &format!("part={}&bytes={bytes}", self.part));
            let sent = recorder.now();
            let answer = timeout(PATIENCE, client.send(client.next_node(), &request)).await;
            let answer =
                answer.ok().and_then(Result::ok).filter(|it| !it.is_retryable() && !rng.random_ratio(1, 20));
            let parse = |it: &crate::client::Response| it.json::<ChangePage>().ok();
            let Some(page) = self.clients.understand(("", sent, &request), answer, parse) else {
                sleep(BACKOFF).await;
                continue;
            };
            let (told, is_current) = (told(&page.changes), !page.more);
            recorder.record("", sent, Entry::Changes { consumer, part: self.part.into(), told, is_current });
            self.current_at.fetch_max(if is_current { sent } else { 0 }, Ordering::Relaxed);
            cursor = page.next;
            let longest = if is_current && rng.random_ratio(1, 15) { LONGEST_ABSENCE_MS } else { 40 };
            sleep(Duration::from_millis(rng.random_range(0..longest))).await;
        }
    }
}

fn told(changes: &[Change]) -> Vec<Told> {
    let kind = |it: &Change| (it.space.clone(), it.tenant, it.seq, it.reset, it.state);
    let told = |group: &[Change]| {
        let Change { space, tenant, seq, id: last, state, reset, .. } =
            group.last().expect("no group is empty");
        let cell =
            |it: &Change| (it.id.clone(), it.value.as_ref().map(|it| it.as_u64().unwrap_or(u64::MAX) as u32));
        let is_cell = |it: &&Change| !it.id.starts_with(RUN_RECEIPTS) && !it.id.starts_with(COMMIT_RECEIPTS);
        let cells = group.iter().filter(is_cell).map(cell).collect();
        let tidings = match (reset, state) {
            (true, _) => Tidings::Reset,
            (_, true) => Tidings::State { cells, through: last.clone() },
            _ => Tidings::Commit(cells),
        };
        Told { space: space.clone(), tenant: *tenant, seq: *seq, tidings }
    };
    changes.chunk_by(|one, next| kind(one) == kind(next)).map(told).collect()
}
