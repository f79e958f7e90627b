//! Typed requests. Each is safe to repeat, and is retried across the nodes.

use std::time::Duration;

use anyhow::{Context, ensure};
use hyper::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_model::Seq;
use tokio::time::Instant;

use super::{Client, Request, Response, escape};

const LONG_POLL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EventReply {
    pub id: String,
    pub seq: Seq,
    pub status: EventState,
    #[serde(default)]
    pub result: Value,
    pub commit_seq: Option<Seq>,
    /// `{ code, message, … }` if it failed, otherwise null.
    #[serde(default)]
    pub error: Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventState {
    Accepted,
    Done,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Docs<V: Default = Value> {
    pub seq: Seq,
    pub docs: Vec<Doc<V>>,
    /// In a listing, the next page's `after`.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doc<V: Default = Value> {
    pub id: String,
    /// 0 if it is absent.
    pub version: Seq,
    /// Null if it is absent, or is a derived value that holds an error.
    #[serde(default)]
    pub value: V,
    pub error: Option<Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SpaceStatus {
    pub seq: Seq,
    pub executor: Option<String>,
    pub epoch: u64,
    pub leader: String,
    pub replicas: Vec<String>,
    pub pending_events: u64,
    pub pending_effects: u64,
    pub oldest_pending_ms: u64,
    pub rollback_noticed_at: Option<u64>,
}

impl Response {
    /// The answer to a post, or to a request for an event.
    pub fn event(&self) -> anyhow::Result<EventReply> {
        ensure!(matches!(self.status, 200 | 202 | 422), "{self}");
        self.json()
    }
}

impl Client {
    /// The body of a successful answer to a request that is safe to repeat.
    pub async fn call<T: DeserializeOwned>(&self, request: &Request) -> anyhow::Result<T> {
        let response = self.send_retrying(request).await?;
        response.success().and_then(|response| response.json()).with_context(|| request.to_string())
    }

    /// Installs `{ source | code, config?, acceptFrom? }`, and returns the code's hash.
    pub async fn deploy(&self, space: &str, program: &str, body: &Value) -> anyhow::Result<String> {
        let request = Request::in_space(Method::PUT, space, format_args!("programs/{program}")).json(body);
        let reply: Value = self.call(&request).await?;
        Ok(reply["code"].as_str().with_context(|| format!("{request}: no code in {reply}"))?.to_owned())
    }

    /// Posts a [`Request::event`] until it is accepted. It must carry a key.
    pub async fn post(&self, event: &Request) -> anyhow::Result<EventReply> {
        let has_key = event.headers.iter().any(|(name, _)| *name == "idempotency-key");
        ensure!(has_key, "{event}: a post without a key cannot be retried safely");
        self.send_retrying(event).await?.event().with_context(|| event.to_string())
    }

    /// Like [`Self::post`], but until the event is done or has failed.
    pub async fn post_and_wait(&self, event: &Request) -> anyhow::Result<EventReply> {
        let event = event.clone().wait(LONG_POLL);
        let give_up = Instant::now() + self.limits.retry_for;
        loop {
            let reply = self.post(&event).await?;
            if reply.status != EventState::Accepted {
                return Ok(reply);
            }
            ensure!(
                Instant::now() < give_up,
                "{} is still pending after {:?}",
                reply.id,
                self.limits.retry_for
            );
        }
    }

    pub async fn event(&self, space: &str, id: &str) -> anyhow::Result<Option<EventReply>> {
        let request = Request::in_space(Method::GET, space, format_args!("events/{id}"));
        let response = self.send_retrying(&request).await?;
        (response.status != 404).then(|| response.event()).transpose()
    }

    /// Commits `{ expect?, set?, delete? }` once. `None` if an expectation was not met.
    pub async fn commit(&self, space: &str, body: &Value, key: &str) -> anyhow::Result<Option<Seq>> {
        let request = Request::in_space(Method::POST, space, "commit").json(body).key(key);
        let response = self.send_retrying(&request).await?;
        if response.status == 412 {
            return Ok(None);
        }
        let reply: Value = response.success().with_context(|| request.to_string())?.json()?;
        reply["seq"].as_u64().map(Some).with_context(|| format!("{request}: no seq in {reply}"))
    }

    /// The documents as they all were at one seq, in the order asked.
    pub async fn read(&self, space: &str, ids: &[impl Serialize + Sync]) -> anyhow::Result<Docs> {
        self.read_as(space, ids).await
    }

    pub async fn read_as<V>(&self, space: &str, ids: &[impl Serialize + Sync]) -> anyhow::Result<Docs<V>>
    where
        V: Default + DeserializeOwned,
    {
        self.call(&Request::in_space(Method::POST, space, "read").json(&json!({ "ids": ids }))).await
    }

    /// One document or derived value; null if it is absent.
    pub async fn get(&self, space: &str, id: &str) -> anyhow::Result<Value> {
        let doc = self.read(space, &[id]).await?.docs.pop().context("a read returned no document")?;
        ensure!(doc.error.is_none(), "{space}: {id} holds the error {}", json!(doc.error));
        Ok(doc.value)
    }

    /// Everything under `prefix`. Its pages may be from different seqs.
    pub async fn list(&self, space: &str, prefix: &str) -> anyhow::Result<Vec<Doc>> {
        self.list_as(space, prefix).await
    }

    pub async fn list_as<V>(&self, space: &str, prefix: &str) -> anyhow::Result<Vec<Doc<V>>>
    where
        V: Default + DeserializeOwned,
    {
        let mut docs = Vec::new();
        let mut after = String::new();
        loop {
            let query = format!("docs?prefix={}&limit=1000{after}", escape(prefix));
            let page: Docs<V> = self.call(&Request::in_space(Method::GET, space, query)).await?;
            docs.extend(page.docs);
            let Some(next) = page.next else { return Ok(docs) };
            after = format!("&after={}", escape(&next));
        }
    }

    /// The first page of the space's failures.
    pub async fn failures(&self, space: &str) -> anyhow::Result<Vec<Value>> {
        #[derive(Deserialize)]
        struct Page {
            failures: Vec<Value>,
        }
        let page: Page = self.call(&Request::in_space(Method::GET, space, "failures")).await?;
        Ok(page.failures)
    }

    pub async fn status(&self, space: &str) -> anyhow::Result<SpaceStatus> {
        self.call(&Request::get(format!("/v1/spaces/{space}"))).await
    }
}
