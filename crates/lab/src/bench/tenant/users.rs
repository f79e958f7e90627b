//! The tenant's users. Each has a token, a WebSocket and three watches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Error, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tidewell_gateway::{Claims, TokenKey};
use tidewell_model::Seq;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::check::{Trail, Update, Waits};
use super::model::{Issue, Model, Topic, digest, issue_id};
use super::space::Space;
use crate::client::{Client, Socket};

const PAUSE: Duration = Duration::from_millis(100);
const TOKEN_LIFE: Duration = Duration::from_secs(24 * 3_600);

pub struct Users {
    users: Vec<Arc<User>>,
    connections: JoinSet<Error>,
}

struct User {
    number: u32,
    space: Arc<Space>,
    client: Client,
    watches: [Mutex<Watch>; 3],
}

struct Watch {
    topic: Topic,
    /// It has had its first update, and has not ended since.
    is_running: bool,
    began_after: Seq,
    heard_at: Instant,
    docs: BTreeMap<u32, Issue>,
    trail: Trail,
}

#[derive(Deserialize)]
struct Message<'a> {
    id: usize,
    status: Option<u16>,
    #[serde(default)]
    seq: Seq,
    #[serde(default)]
    reset: bool,
    #[serde(default, borrow)]
    docs: Vec<Shown<'a>>,
}

#[derive(Deserialize)]
struct Shown<'a> {
    id: &'a str,
    value: &'a RawValue,
}

impl Users {
    pub fn new(space: &Arc<Space>, key: &TokenKey) -> Result<Self> {
        let expiry = (SystemTime::UNIX_EPOCH.elapsed()? + TOKEN_LIFE).as_secs();
        let watch = |topic| {
            let (docs, trail) = Default::default();
            Mutex::new(Watch {
                topic,
                is_running: false,
                began_after: 0,
                heard_at: Instant::now(),
                docs,
                trail,
            })
        };
        let user = |number: u32| {
            let name = space.name.parse().expect("it is a name");
            let can = "read:issues/,query:tracker/".parse().expect("they are rights");
            let claims = Claims::user(name, &number.to_string(), can, expiry).map_err(Error::msg)?;
            let client = space.client.with_token(&key.sign(&claims))?;
            Ok(Arc::new(User {
                number,
                space: space.clone(),
                client,
                watches: Topic::of_user(number).map(watch),
            }))
        };
        Ok(Self {
            users: (0..space.size.users).map(user).collect::<Result<_>>()?,
            connections: JoinSet::new(),
        })
    }

    pub fn are_connected(&self) -> bool {
        !self.connections.is_empty()
    }

    /// They arrive evenly over the given time.
    pub fn connect(&mut self, over: Duration) {
        for user in &self.users {
            self.connections.spawn(user.clone().stay(over * user.number / self.users.len() as u32));
        }
    }

    /// Fails if one has had a message that makes no sense.
    pub async fn disconnect(&mut self) -> Result<()> {
        self.connections.abort_all();
        while let Some(ended) = self.connections.join_next().await {
            if !ended.as_ref().is_err_and(|error| error.is_cancelled()) {
                return Err(ended?);
            }
        }
        self.users.iter().for_each(|user| user.end_watches());
        Ok(())
    }

    fn watches(&self) -> impl Iterator<Item = (u32, &Mutex<Watch>)> {
        self.users.iter().flat_map(|user| user.watches.iter().map(|watch| (user.number, watch)))
    }

    /// Waits for all to show the model's last state, and judges their updates since the last call.
    ///
    /// A watch that is behind when patience ends is slow, unless it runs and all have long been silent.
    pub async fn judge(&mut self, model: &Model, from: Instant, patience: Duration) -> Result<Waits> {
        let is_current =
            |watch: &Watch| watch.is_running && watch.trail.is_current(model.history(watch.topic));
        let began = Instant::now();
        loop {
            if let Some(ended) = self.connections.try_join_next() {
                return Err(ended?);
            }
            let is_over = began.elapsed() > patience || !self.are_connected();
            if is_over || self.watches().all(|(_, watch)| is_current(&watch.lock())) {
                break;
            }
            sleep(PAUSE).await;
        }
        let silence =
            self.watches().map(|(_, watch)| watch.lock().heard_at).fold(began, Instant::max).elapsed();
        let mut waits = Waits::since(from);
        for (user, watch) in self.watches() {
            let Watch { topic, is_running, ref mut trail, .. } = *watch.lock();
            let (history, name) = (model.history(topic), || format!("user {user}'s watch of {topic:?}"));
            trail.judge(history, &mut waits).with_context(name)?;
            if is_running {
                let has_hope = trail.is_current(history) || silence < patience * 2 / 3;
                ensure!(
                    has_hope,
                    "{} lacks the last state, and no update has come for {silence:.0?}",
                    name()
                );
            } else {
                waits.current_at = None;
            }
        }
        Ok(waits)
    }
}

/// About 100 ms, doubled for each failure in a row up to 1.6 s.
fn backoff(failures: u32) -> Duration {
    PAUSE.mul_f64(0.5 + rand::random::<f64>()) * (1 << failures.min(4))
}

impl User {
    /// Goes from node to node, and ends only after a message that makes no sense.
    async fn stay(self: Arc<Self>, delay: Duration) -> Error {
        sleep(delay).await;
        let mut node = self.number as usize % self.client.node_count();
        loop {
            if let Ok(socket) = self.client.connect(node).await
                && let Err(wrong) = self.follow(socket).await
            {
                return wrong;
            }
            self.end_watches();
            node = (node + rand::random_range(1..self.client.node_count().max(2))) % self.client.node_count();
            sleep(backoff(0)).await;
        }
    }

    fn end_watches(&self) {
        self.watches.iter().for_each(|watch| watch.lock().is_running = false);
    }

    /// Ends well when the connection does.
    async fn follow(&self, mut socket: Socket) -> Result<()> {
        let after = async |pause: Duration, index: usize| {
            sleep(pause).await;
            index
        };
        let mut to_begin: FuturesUnordered<_> = (0..3).map(|index| after(Duration::ZERO, index)).collect();
        // The watch with the id n is at n - 1.
        let (mut begun, mut refusals) = (Vec::new(), [0; 3]);
        loop {
            let text = tokio::select! {
                Some(index) = to_begin.next() => {
                    begun.push(index);
                    let watch = self.watches[index].lock().begin(&self.space);
                    match socket.send(json!({ "id": begun.len(), "watch": watch })).await {
                        Ok(()) => continue,
                        Err(error) => Err(error),
                    }
                }
                text = socket.receive_text() => text,
            };
            let Ok(text) = text else { return Ok(()) };
            let wrong = || format!("user {} got {}", self.number, String::from_utf8_lossy(&text));
            let message: Message<'_> = serde_json::from_slice(&text).with_context(wrong)?;
            let index = *begun.get(message.id.wrapping_sub(1)).with_context(wrong)?;
            let mut watch = self.watches[index].lock();
            match message.status {
                None => {
                    refusals[index] = 0;
                    watch.take(&message).with_context(wrong)?;
                }
                Some(429 | 503) => {
                    watch.is_running = false;
                    to_begin.push(after(backoff(refusals[index]), index));
                    refusals[index] += 1;
                }
                Some(_) => bail!(wrong()),
            }
        }
    }
}

impl Watch {
    /// What to ask a node for.
    fn begin(&mut self, space: &Space) -> Value {
        self.began_after = space.acknowledged();
        let space = &space.name;
        match self.topic {
            Topic::Mine(_) => json!({ "space": space, "program": "tracker", "query": "mine" }),
            Topic::News => json!({ "space": space, "program": "tracker", "query": "news" }),
            Topic::Issue(number) => json!({ "space": space, "ids": [issue_id(number)] }),
            Topic::Ten(start) => {
                json!({ "space": space, "prefixes": [issue_id(start * 10).strip_suffix('0')] })
            }
        }
    }

    fn take(&mut self, message: &Message<'_>) -> Result<()> {
        self.heard_at = Instant::now();
        ensure!(self.is_running || message.reset, "the first update is no reset");
        let digest = if let Topic::Mine(_) | Topic::News = self.topic {
            let [result] = &message.docs[..] else { bail!("a query has one result") };
            digest(&serde_json::from_str::<Vec<Issue>>(result.value.get())?)
        } else {
            if message.reset {
                self.docs.clear();
            }
            for doc in &message.docs {
                let issue: Issue = serde_json::from_str(doc.value.get())?;
                ensure!(doc.id == issue_id(issue.number), "{} has another issue's value", doc.id);
                self.docs.insert(issue.number, issue);
            }
            digest(self.docs.values())
        };
        let began_after = (!self.is_running).then_some(self.began_after);
        self.trail.push(Update { seq: message.seq, digest, came: self.heard_at, began_after });
        self.is_running = true;
        Ok(())
    }
}
