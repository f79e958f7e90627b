//! Clients that watch, and record the state that each update leaves them with.
//!
//! Some stay for the whole run and never reconnect unless they are told to, so that a watch which has
//! silently stopped shows at the end. Others come and go. Every third space has only the latter, so
//! that its leases still end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::Text;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::clients::{Clients, seen_doc};
use super::dice::Dice;
use super::query_watchers::{self, QueryWatcher};
use super::until;
use super::watch::Watch;
use crate::check::history::{Entry, Micros, Watched};
use crate::client::Mirror;

const STAYERS_IN_A_SPACE: usize = 2;
const VISITORS: usize = 2;
pub(super) const LONGEST_VISIT_MS: u64 = 3_000;
const LONGEST_STALL_MS: u64 = 2_000;
pub(super) const BACKOFF: Duration = Duration::from_millis(200);

struct Watcher {
    clients: Arc<Clients>,
    space: Text,
    watched: Watched,
    mirror: Mutex<Mirror>,
}

pub struct Watchers {
    stayers: Vec<Arc<Watcher>>,
    query_stayers: Vec<Arc<QueryWatcher>>,
    tasks: JoinSet<()>,
}

impl Watchers {
    pub fn start(clients: &Arc<Clients>, seed: u64) -> Self {
        let (mut rng, mut tasks, mut stayers) =
            (ChaCha8Rng::seed_from_u64(!seed), JoinSet::new(), Vec::new());
        for space in spaces_with_stayers(clients) {
            for _ in 0..STAYERS_IN_A_SPACE {
                let watcher = Arc::new(Watcher::new(clients, space.clone(), rng.random()));
                stayers.push(watcher.clone());
                let mut rng = ChaCha8Rng::seed_from_u64(rng.random());
                tasks.spawn(async move { watcher.stay(&mut rng).await });
            }
        }
        for _ in 0..VISITORS {
            let rng = ChaCha8Rng::seed_from_u64(rng.random());
            tasks.spawn(visit(clients.clone(), stayers.clone(), rng));
        }
        let query_stayers = query_watchers::start(clients, rng.random(), &mut tasks);
        Self { stayers, query_stayers, tasks }
    }

    /// Once nothing changes any more, demands that all who stayed come to have what a read gives.
    pub async fn finish(mut self) -> Result<()> {
        for watcher in &self.stayers {
            let arrived = until("a watcher's last update", async || watcher.is_current().await).await;
            arrived.with_context(|| {
                format!("{:?} in {} is at {:?}", watcher.watched, watcher.space, watcher.mirror)
            })?;
        }
        try_join_all(self.query_stayers.iter().map(|watcher| watcher.finish())).await?;
        self.tasks.abort_all();
        while let Some(ended) = self.tasks.join_next().await {
            assert!(ended.is_err_and(|error| error.is_cancelled()), "a watcher panicked");
        }
        Ok(())
    }
}

pub(super) fn spaces_with_stayers(clients: &Clients) -> impl Iterator<Item = &Text> {
    clients.spaces.iter().enumerate().filter(|(index, _)| index % 3 != 2).map(|(_, space)| space)
}

/// Now and then a watcher is slow to read.
pub(super) async fn maybe_stall(rng: &mut ChaCha8Rng) {
    if rng.random_ratio(1, 100) {
        sleep(Duration::from_millis(rng.random_range(0..LONGEST_STALL_MS))).await;
    }
}

/// Half of the visits are to what others watch already, so that they join a state that is being followed.
async fn visit(clients: Arc<Clients>, stayers: Vec<Arc<Watcher>>, mut rng: ChaCha8Rng) {
    loop {
        let space = clients.spaces[rng.random_range(0..clients.spaces.len())].clone();
        let mut watcher = Watcher::new(&clients, space, rng.random());
        if rng.random() {
            let other = &stayers[rng.random_range(0..stayers.len())];
            (watcher.space, watcher.watched) = (other.space.clone(), other.watched.clone());
        }
        let length = Duration::from_millis(rng.random_range(1..LONGEST_VISIT_MS));
        let _ = timeout(length, watcher.stay(&mut rng)).await;
    }
}

impl Watcher {
    fn new(clients: &Arc<Clients>, space: Text, seed: u64) -> Self {
        let watched = Dice::new(clients, seed, 0).watched();
        Self { clients: clients.clone(), space, watched, mirror: Mutex::default() }
    }

    /// Never ends.
    async fn stay(&self, rng: &mut ChaCha8Rng) {
        loop {
            // A broken connection is no fault of the watch.
            let _ = self.follow(rng).await;
            sleep(BACKOFF).await;
        }
    }

    async fn follow(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let began = self.clients.recorder.now();
        let mut watch = Watch::begin(&self.clients.client, &self.space, &self.watched, rng).await?;
        *self.mirror.lock() = Mirror::default();
        loop {
            let message = watch.next().await?;
            let error = message.body["error"].clone();
            if error["retryable"] == true {
                return Ok(());
            }
            let applied = self.mirror.lock().apply(message);
            if let Err(problem) = applied.and_then(|()| self.record(began)) {
                let (request, answer) = (format!("watch {:?}", self.watched), format!("{problem:#}"));
                let code = error["code"].as_str().unwrap_or_default().into();
                self.clients.recorder.record(&self.space, began, Entry::Surprise { request, code, answer });
                return Ok(());
            }
            maybe_stall(rng).await;
        }
    }

    fn record(&self, began: Micros) -> Result<()> {
        let mirror = self.mirror.lock();
        let docs = mirror.docs.values().cloned().map(seen_doc).collect::<Option<_>>();
        let docs = docs.with_context(|| format!("not all are cells in {mirror:?}"))?;
        let entry =
            Entry::Update { watched: self.watched.clone(), seq: mirror.seq.unwrap_or_default(), docs };
        self.clients.recorder.record(&self.space, began, entry);
        Ok(())
    }

    async fn is_current(&self) -> Result<bool> {
        let client = &self.clients.client;
        let mut docs = client.read(&self.space, &self.watched.ids).await?.docs;
        for prefix in &self.watched.prefixes {
            docs.extend(client.list(&self.space, prefix).await?);
        }
        let mut due: Vec<_> =
            docs.iter().filter(|doc| doc.version > 0).map(|doc| (&doc.id, doc.version, &doc.value)).collect();
        due.sort_by_key(|(id, ..)| *id);
        due.dedup();
        let mirror = self.mirror.lock();
        Ok(mirror.seq.is_some() && mirror.docs.iter().map(|(id, doc)| (id, doc.version, &doc.value)).eq(due))
    }
}
