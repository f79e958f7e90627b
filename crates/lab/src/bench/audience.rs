//! Watchers, and how long after each post they saw what it did.
//!
//! A program's document counts its events, and each event returns that count. So a post has reached a
//! watcher with the first update whose count is at least the post's, however many states were skipped.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::Seq;
use tokio::task::JoinSet;

use super::progress::Progress;
use super::stage::Passage;
use super::workload::{Chain, Kind, Record, View};
use super::{Run, Stage};
use crate::client::{Client, Socket};

const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(100);
/// Connections are opened over time, as users arrive.
const ARRIVALS_PER_SECOND: f64 = 10_000.0;

struct Watcher {
    space: u32,
    view: View,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    seq: Option<Seq>,
    /// For each of the view's programs, its states and when each came.
    chains: Vec<Vec<(Chain, Instant)>>,
    updates: u64,
}

/// By space and program: what each event returned, and when it was due.
type Posts = HashMap<(u32, u32), Vec<(Chain, Instant)>>;

pub(super) struct Audience {
    watchers: Vec<Arc<Watcher>>,
    posts: Mutex<Posts>,
    connections: Mutex<JoinSet<anyhow::Error>>,
}

impl Run {
    /// Spreads watchers evenly over the spaces and the connections, and waits for their first updates.
    pub async fn seat_watchers(&self, count: u32, connections: u32) -> Result<()> {
        let spaces = self.workload.spaces();
        let watcher = |number: u32| {
            let space = number % spaces.count;
            let view = self
                .workload
                .view(space, number / spaces.count)
                .context("this workload takes no watchers")?;
            let seen = Seen { chains: vec![Vec::new(); view.programs.len()], ..Seen::default() };
            Ok(Arc::new(Watcher { space, view, seen: Mutex::new(seen) }))
        };
        let watchers = (0..count).map(watcher).collect::<Result<Vec<_>>>()?;
        let mut tasks = JoinSet::new();
        // Watchers that make no calls must notice a silent node by themselves.
        let client = self.client.apart();
        let share = count.div_ceil(connections) as usize;
        for (index, group) in watchers.chunks(share).enumerate() {
            let group: Vec<_> =
                group.iter().map(|watcher| (spaces.name(watcher.space), watcher.clone())).collect();
            let client = client.clone();
            tasks.spawn(async move {
                tokio::time::sleep(Duration::from_secs_f64((index * share) as f64 / ARRIVALS_PER_SECOND))
                    .await;
                loop {
                    let node = client.next_node();
                    if let Ok(socket) = client.unless_silent(node, client.connect(node)).await
                        && let Err(wrong) = follow(&client, node, socket, &group).await
                    {
                        return wrong;
                    }
                    tokio::time::sleep(PAUSE).await;
                }
            });
        }
        let audience = Audience { watchers, posts: Mutex::default(), connections: Mutex::new(tasks) };
        audience.wait_for_all("watching", |watcher| watcher.seen.lock().seq.is_some()).await?;
        self.audience.get_or_init(|| audience);
        Ok(())
    }
}

/// Ends well if the connection should be made anew, and with an error after a wrong update.
async fn follow(
    client: &Client,
    node: usize,
    mut socket: Socket,
    group: &[(String, Arc<Watcher>)],
) -> Result<()> {
    #[derive(Deserialize)]
    struct Message<'a> {
        id: usize,
        status: Option<u16>,
        #[serde(default)]
        seq: Seq,
        #[serde(default, borrow)]
        docs: Vec<Doc<'a>>,
    }
    for (id, (space, watcher)) in (1..).zip(group) {
        let ids: Vec<_> = watcher.view.ids().collect();
        if socket.send(json!({ "id": id, "watch": { "space": space, "ids": ids } })).await.is_err() {
            return Ok(());
        }
    }
    while let Ok(text) = client.receive_text(node, &mut socket).await {
        let (Message { id, status, seq, docs }, now) = (serde_json::from_slice(&text)?, Instant::now());
        let wrong = || format!("a watcher got {}", String::from_utf8_lossy(&text));
        match status {
            Some(503) => break,
            Some(_) => bail!(wrong()),
            None => group[id - 1].1.take(seq, &docs, now).with_context(wrong)?,
        }
    }
    Ok(())
}

#[derive(Deserialize)]
struct Doc<'a> {
    id: &'a str,
    #[serde(borrow)]
    value: &'a RawValue,
}

impl Watcher {
    fn take(&self, seq: Seq, docs: &[Doc<'_>], now: Instant) -> Result<()> {
        let seen = &mut *self.seen.lock();
        ensure!(seen.seq.replace(seq) <= Some(seq), "it went backwards");
        seen.updates += 1;
        let find = |id: &str| docs.iter().find(|doc| doc.id == id).map(|doc| doc.value.get());
        for (program, chains) in self.view.programs.iter().zip(&mut seen.chains) {
            let last_count = |chains: &[(Chain, Instant)]| chains.last().map(|(chain, _)| chain.count);
            let before = last_count(chains);
            let chain: Option<Chain> = find(&program.doc).map(serde_json::from_str).transpose()?;
            chains.extend(chain.map(|chain| (chain, now)));
            if let Some(total) = &program.total {
                // An executor that recomputes a total may write it again unchanged.
                let (total, count) =
                    (find(total).map(str::parse).transpose()?.or(before), last_count(chains));
                ensure!(total == count, "{} counts {count:?}, but its total is {total:?}", program.doc);
            }
        }
        Ok(())
    }

    /// Each post to a program that it watches, with the update that showed it, if one has.
    fn sightings(&self, posts: &Posts, mut each: impl FnMut(&(Chain, Instant), Option<&(Chain, Instant)>)) {
        for (program, chains) in self.view.programs.iter().zip(&self.seen.lock().chains) {
            for post in posts.get(&(self.space, program.number)).into_iter().flatten() {
                each(post, chains.get(chains.partition_point(|(chain, _)| chain.count < post.0.count)));
            }
        }
    }
}

impl Audience {
    pub fn note(&self, record: &Record, due: Instant) {
        if record.op.kind == Kind::Event {
            self.posts
                .lock()
                .entry((record.op.space, record.op.program))
                .or_default()
                .push((record.result, due));
        }
    }

    /// Waits until the posts noted since the last call have reached all their watchers. Tells the stage
    /// those waits, and how many updates have come since then.
    pub async fn collect(&self, stage: &mut Stage, is_traced: bool) -> Result<()> {
        let posts = std::mem::take(&mut *self.posts.lock());
        let has_seen_all = |watcher: &Watcher| {
            let mut all = true;
            watcher.sightings(&posts, |_, update| all &= update.is_some());
            all
        };
        self.wait_for_all("last updates", has_seen_all).await?;
        let mut differing = None;
        for watcher in &self.watchers {
            watcher.sightings(&posts, |&(result, due), update| {
                let &(shown, came) = update.expect("all have been waited for");
                let wait = came.saturating_duration_since(due);
                stage.update.record(wait);
                stage.update_passages.extend(is_traced.then_some(Passage {
                    space: watcher.space,
                    due,
                    wait: Some(wait),
                }));
                if shown.count == result.count && shown != result {
                    differing = Some(format!("an event returned {result:?}, but a watcher saw {shown:?}"));
                }
            });
            let seen = &mut *watcher.seen.lock();
            stage.updates += std::mem::take(&mut seen.updates);
            seen.chains.iter_mut().for_each(|chains| drop(chains.drain(..chains.len() - 1)));
        }
        differing.map_or(Ok(()), |problem| bail!(problem))
    }

    async fn wait_for_all(&self, what: &str, is_done: impl Fn(&Watcher) -> bool) -> Result<()> {
        let progress = Progress::new(what, self.watchers.len() as u64);
        let mut last_advance = Instant::now();
        for watcher in &self.watchers {
            while !is_done(watcher) {
                self.check_connections()?;
                ensure!(
                    last_advance.elapsed() < PATIENCE,
                    "{what}: a watcher of space {} is stuck",
                    watcher.space
                );
                tokio::time::sleep(PAUSE).await;
            }
            last_advance = Instant::now();
            progress.advance(1);
        }
        progress.finish();
        self.check_connections()
    }

    fn check_connections(&self) -> Result<()> {
        self.connections.lock().try_join_next().map_or(Ok(()), |ended| Err(ended?))
    }
}
