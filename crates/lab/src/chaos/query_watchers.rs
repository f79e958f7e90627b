//! Clients that watch queries, and record the result that each update leaves them with.
//!
//! As with the [watchers of documents](super::watchers), some stay and others come and go. Half of the watches also
//! ask to reach the space's seq now and then, so that a change which was missed shows before a later one hides it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::{Seq, Text};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::clients::{Clients, Effort};
use super::dice::Dice;
use super::query_watch::{News, QueryWatch};
use super::questions::FAVOURITES;
use super::until;
use super::watchers::{BACKOFF, LONGEST_VISIT_MS, maybe_stall, spaces_with_stayers};
use crate::check::history::{Entry, Micros, Via};
use crate::check::query::{Question, Report};

/// One more than the favourites, so that two watch the same.
const STAYERS_IN_A_SPACE: u32 = FAVOURITES + 1;
/// How long a watch that reaches may have no news before it does so.
const LONGEST_QUIET_MS: u64 = 3_000;

pub struct QueryWatcher {
    clients: Arc<Clients>,
    space: Text,
    question: Question,
    /// From the present watch's last update.
    last: Mutex<Option<(Seq, Report)>>,
}

/// Returns those who stay.
pub fn start(clients: &Arc<Clients>, seed: u64, tasks: &mut JoinSet<()>) -> Vec<Arc<QueryWatcher>> {
    let (mut dice, mut stayers) = (Dice::new(clients, seed, 0), Vec::new());
    for space in spaces_with_stayers(clients) {
        for number in 0..STAYERS_IN_A_SPACE {
            let watcher =
                Arc::new(QueryWatcher::new(clients, space, dice.favourite(space, number % FAVOURITES)));
            stayers.push(watcher.clone());
            let seed = dice.rng.random();
            tasks.spawn(async move { watcher.stay(seed).await });
        }
    }
    tasks.spawn(visit(clients.clone(), dice.rng.random()));
    stayers
}

async fn visit(clients: Arc<Clients>, seed: u64) {
    let mut dice = Dice::new(&clients, seed, 0);
    loop {
        let (space, room) = (clients.spaces.choose(&mut dice.rng).expect("there are spaces"), dice.room());
        let watcher = QueryWatcher::new(&clients, space, dice.question(space, room));
        let length = Duration::from_millis(dice.rng.random_range(1..LONGEST_VISIT_MS));
        let _ = timeout(length, watcher.stay(dice.rng.random())).await;
    }
}

impl QueryWatcher {
    fn new(clients: &Arc<Clients>, space: &Text, question: Question) -> Self {
        Self { clients: clients.clone(), space: space.clone(), question, last: Mutex::default() }
    }

    /// Never ends.
    async fn stay(&self, seed: u64) {
        let mut dice = Dice::new(&self.clients, seed, 0);
        loop {
            // A broken connection is no fault of the watch.
            let _ = self.follow(&mut dice).await;
            *self.last.lock() = None;
            sleep(BACKOFF).await;
        }
    }

    async fn follow(&self, dice: &mut Dice<'_>) -> Result<()> {
        let Clients { client, users, recorder, .. } = &*self.clients;
        let (user, began) = (users.client(client, &self.space, &self.question.user), recorder.now());
        let mut watch = QueryWatch::begin(&user, &self.space, &self.question).await?;
        let reaches = dice.percent(50);
        let (code, answer) = loop {
            let (after, known) = self.last.lock().clone().unzip();
            let news = match after.filter(|_| reaches) {
                Some(after) => self.next_by_reaching(&mut watch, after, dice).await?,
                None => watch.next().await?,
            };
            let (seq, report) = match (news, known) {
                (News::Changed(seq, report), _) | (News::Unchanged(seq), Some(report)) => (seq, report),
                (News::Unchanged(_), None) => break (Text::default(), "it began without a result".into()),
                (News::Surprise { code, answer }, _) => break (code, answer),
            };
            *self.last.lock() = Some((seq, report.clone()));
            self.record(began, Via::Update { after }, seq, report);
            maybe_stall(&mut dice.rng).await;
        };
        let request = format!("watch {:?}", self.question);
        recorder.record(&self.space, began, Entry::Surprise { request, code, answer });
        Ok(())
    }

    async fn next_by_reaching(
        &self,
        watch: &mut QueryWatch,
        after: Seq,
        dice: &mut Dice<'_>,
    ) -> Result<News> {
        loop {
            let quiet = Duration::from_millis(dice.rng.random_range(0..LONGEST_QUIET_MS));
            let read = async {
                sleep(quiet).await;
                self.clients.client.read(&self.space, &["absent"]).await
            };
            let read = tokio::select! {
                biased;
                news = watch.next() => return news,
                read = read => read,
            };
            if let Some(docs) = read.ok().filter(|docs| docs.seq > after) {
                watch.reach(docs.seq).await?;
            }
        }
    }

    fn record(&self, sent: Micros, via: Via, seq: Seq, report: Report) {
        let entry = Entry::Query { question: self.question.clone(), via, seq, report };
        self.clients.recorder.record(&self.space, sent, entry);
    }

    /// Once nothing changes any more, gives the watch time to have what a call gives. The checker judges both.
    pub async fn finish(&self) -> Result<()> {
        let (sent, mut left_with) = (self.clients.recorder.now(), None);
        let waited = until("a watched query's last update", async || {
            let due = self.clients.ask(&self.space, self.question.clone(), Effort::Retrying).await;
            left_with = due.zip(self.last.lock().clone());
            Ok(left_with.as_ref().is_some_and(|((_, due), (_, report))| due == report))
        })
        .await;
        let ((seq, _), (_, report)) = left_with
            .with_context(|| format!("{:?} in {} has no answer: {waited:?}", self.question, self.space))?;
        self.record(sent, Via::LastUpdate, seq, report);
        Ok(())
    }
}
