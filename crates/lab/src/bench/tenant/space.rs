//! A space of issues, large or small: loading it and posting to it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Map, Value, json};
use tidewell_model::Seq;

use super::model::{Done, Edit, Size, issue_id};
use crate::client::{Carrier, Client, Method, Request};

const BATCH: u32 = 2_000;
const COMMITS_AT_ONCE: usize = 4;
const WAIT: Duration = Duration::from_secs(30);

pub struct Space {
    pub name: String,
    pub size: Size,
    pub client: Client,
    /// For events.
    sender: Client,
    acknowledged: AtomicU64,
    done: Mutex<Vec<Done>>,
}

impl Space {
    /// Under a new name, with the programs `editor-0` and so on.
    pub async fn load(sender: &Client, size: Size, programs: u32) -> Result<Arc<Self>> {
        let space = Self {
            name: format!("tenant-{:016x}", rand::random::<u64>()),
            size,
            client: sender.over(Carrier::Http),
            sender: sender.clone(),
            acknowledged: AtomicU64::new(0),
            done: Mutex::default(),
        };
        space.set_all(size.issues(), issue_id).await?;
        let editor = json!({ "source": include_str!("editor.ts") });
        for number in 0..programs {
            space.client.deploy(&space.name, &format!("editor-{number}"), &editor).await?;
        }
        Ok(Arc::new(space))
    }

    /// Writes so many issues in their first state.
    pub async fn set_all(&self, count: u32, id: fn(u32) -> String) -> Result<()> {
        let doc = |number| {
            let mut issue = json!(self.size.first_state(number));
            issue["title"] = format!("Look into the report {:032x}", rand::random::<u128>()).into();
            (id(number), issue)
        };
        self.commit_all(count, |batch| json!({ "set": batch.map(doc).collect::<Map<_, _>>() })).await
    }

    pub async fn commit_all(&self, count: u32, body: impl Fn(Range<u32>) -> Value) -> Result<()> {
        let commit = async |first: u32| {
            let (body, key) = (body(first..count.min(first + BATCH)), rand::random::<u64>().to_string());
            self.client.commit(&self.name, &body, &key).await.map(drop)
        };
        let firsts = stream::iter((0..count).step_by(BATCH as usize));
        firsts.map(Ok).try_for_each_concurrent(COMMITS_AT_ONCE, commit).await
    }

    /// Repeats the event until it has committed. Gives its wait, or `None` if the first attempt failed.
    pub async fn post(&self, program: u32, edit: Edit, due: Instant) -> Result<Option<Duration>> {
        let mut payload = json!({ "id": issue_id(edit.issue), "rank": edit.rank });
        if let Some(owner) = edit.owner {
            payload["owner"] = owner.into();
        }
        let event = Request::event(&self.name, &format!("editor-{program}"), "edit");
        let event = event.json(&payload).key(edit.rank.to_string()).wait(WAIT);
        let node = self.sender.itinerary(&event)(0);
        let (reply, wait) = match self.sender.send(node, &event).await {
            Ok(answer) if !answer.is_retryable() && answer.status != 202 => {
                (answer.event()?, Some(due.elapsed()))
            }
            _ => (self.sender.post_and_wait(&event).await?, None),
        };
        let outcome = reply.commit_seq.zip(serde::Deserialize::deserialize(&reply.result).ok());
        let (seq, revision) = outcome.with_context(|| format!("{event}: {reply:?}"))?;
        self.acknowledged.fetch_max(seq, Ordering::Relaxed);
        self.done.lock().push(Done { edit, due, seq, revision });
        Ok(wait)
    }

    /// A query that reads every index, and so waits for them.
    pub fn counts(&self) -> Request {
        Request::in_space(Method::POST, &self.name, "programs/tracker/queries/counts")
    }

    /// The latest commit of an event that has been answered.
    pub fn acknowledged(&self) -> Seq {
        self.acknowledged.load(Ordering::Relaxed)
    }

    /// The events that have been answered since the last call.
    pub fn take_done(&self) -> Vec<Done> {
        std::mem::take(&mut self.done.lock())
    }
}
