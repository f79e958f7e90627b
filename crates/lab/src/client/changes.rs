//! Change feeds.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_model::change_feed::{Cursor, Opening};
use tidewell_model::{Seq, Tenant, Text};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::request::Tap;
use super::{Client, Method, Request};

/// As in the command and the npm package.
const PAGES_AHEAD: usize = 1;

#[derive(Debug, Deserialize)]
pub struct ChangePage<V = Value> {
    pub changes: Vec<Change<V>>,
    pub next: String,
    pub more: bool,
}

#[derive(Debug, Deserialize)]
pub struct Change<V = Value> {
    /// Empty in a reset of all.
    #[serde(default)]
    pub space: Text,
    #[serde(default)]
    pub tenant: Tenant,
    #[serde(default)]
    pub seq: Seq,
    /// Empty in any reset.
    #[serde(default)]
    pub id: Text,
    /// `None` for a deletion, and for `null`.
    pub value: Option<V>,
    #[serde(default)]
    pub state: bool,
    #[serde(default)]
    pub reset: bool,
}

impl Request {
    /// An empty `after` begins with the state. `query` may add `part` and `bytes`.
    pub fn changes(feed: &str, after: &str, wait: Duration, query: &str) -> Self {
        let path = format!("/v1/feeds/{feed}/changes?wait={}&{query}", wait.as_secs_f32());
        match after.len() {
            0 => Self::get(path),
            1..=Cursor::LONGEST_IN_URL => Self::get(format!("{path}&after={after}")),
            _ => Self::new(Method::POST, path).json(&json!({ "after": after })),
        }
    }
}

/// A feed's pages, each of which is asked for as soon as the start of the last has named its cursor.
pub struct Pages {
    coming: mpsc::Receiver<(String, oneshot::Receiver<Result<Bytes>>)>,
    /// It ends them when it is dropped.
    _asker: JoinSet<()>,
}

impl Pages {
    /// With no `wait`, they end with one that has no more.
    pub fn new(client: &Client, feed: &'static str, after: &str, wait: Duration) -> Self {
        let ((announce, coming), mut asker) = (mpsc::channel(PAGES_AHEAD), JoinSet::new());
        let (client, mut next) = (client.clone(), Some(after.to_owned()));
        asker.spawn(async move {
            let mut requests = JoinSet::new();
            while let Some(after) = next.take()
                && let Ok(place) = announce.reserve().await
            {
                let ((tap, pieces), (give, page), client) =
                    (mpsc::unbounded_channel(), oneshot::channel(), client.clone());
                let request = Request { tap: Some(Tap(tap)), ..Request::changes(feed, &after, wait, "") };
                requests.spawn(async move {
                    let answer = client.send_retrying(&request).await;
                    _ = give.send(answer.and_then(|it| Ok(it.success()?.body)));
                });
                place.send((after, page));
                next = opening_in(pieces).await.filter(|it| it.more || !wait.is_zero()).map(|it| it.next);
                while requests.try_join_next().is_some() {}
            }
            requests.join_all().await;
        });
        Self { coming, _asker: asker }
    }

    /// `None` if the page after this cursor has not been asked for, as when the last has come from a second attempt.
    pub async fn after(&mut self, cursor: &str) -> Option<Result<Bytes>> {
        let (_, page) = self.coming.recv().await.filter(|(after, _)| after == cursor)?;
        Some(page.await.context("a page's request has ended early").flatten())
    }
}

async fn opening_in(mut pieces: mpsc::UnboundedReceiver<Bytes>) -> Option<Opening> {
    let mut start = Vec::new();
    while start.len() < Opening::LONGEST {
        start.extend_from_slice(&pieces.recv().await?);
        if let Some(opening) = Opening::of(&start) {
            return Some(opening);
        }
    }
    None
}

impl Client {
    pub async fn add_change_feed(&self, name: &str, prefix: &str, keep: Duration) -> anyhow::Result<()> {
        let body = json!({ "prefix": prefix, "keepMs": keep.as_millis() as u64 });
        self.call::<Value>(&Request::new(Method::PUT, format!("/v1/feeds/{name}")).json(&body))
            .await
            .map(drop)
    }

    pub async fn remove_change_feed(&self, name: &str) -> anyhow::Result<()> {
        self.call::<Value>(&Request::new(Method::DELETE, format!("/v1/feeds/{name}"))).await.map(drop)
    }
}
