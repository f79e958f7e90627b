//! The WebSocket, and a watch's state as its updates leave it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_gateway::HEARTBEAT;
use tidewell_model::Seq;
use tokio::time::{Instant, timeout};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use super::pool::{Pool, Stream};
use super::{Client, Doc};

/// A connection that has missed all heartbeats for so long is dead, whatever became of its node.
pub(super) const SILENCE: Duration = Duration::from_secs(45);

pub struct Socket(pub(super) WebSocketStream<Box<dyn Stream>>);

/// Anything that a node sends. A heartbeat has no id, and an update no status.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Received {
    pub id: Option<u64>,
    pub status: Option<u16>,
    pub etag: Option<String>,
    pub body: Value,
    pub seq: Seq,
    pub reset: bool,
    pub docs: Vec<Doc>,
}

impl Pool {
    pub(super) fn open_socket(&self) -> impl Future<Output = Result<Socket>> + use<> {
        let (host, stream) = (self.host().clone(), self.dial());
        async move {
            let builder = ClientBuilder::new().uri(&format!("ws://{}/v1/connect", host.to_str()?))?;
            Ok(Socket(builder.connect_on(stream.await?).await?.0))
        }
    }
}

/// `None` for a heartbeat, or a frame that is no text.
pub(super) fn text_of(next: Option<Result<Message, tokio_websockets::Error>>) -> Result<Option<Bytes>> {
    let message = next.context("the connection has ended")??;
    if let Some((code, reason)) = message.as_close() {
        bail!("closed with {}: {reason}", u16::from(code));
    }
    Ok((message.is_text() && **message.as_payload() != *b"{}").then(|| message.into_payload().into()))
}

impl Client {
    /// A WebSocket on which nothing has been said yet.
    pub async fn open_socket(&self, node: usize) -> Result<Socket> {
        timeout(self.limits.attempt_timeout, self.pools[node].open_socket()).await?
    }

    /// A WebSocket that has taken the client's token, under the id 0.
    pub async fn connect(&self, node: usize) -> Result<Socket> {
        let mut socket = self.open_socket(node).await?;
        socket.send(json!({ "id": 0, "token": self.token.latest().text })).await?;
        let answer = socket.receive().await?;
        ensure!(answer.status == Some(200), "the token got {answer:?}");
        Ok(socket)
    }

    /// Fails early if the node, which owes an answer now, is silent.
    pub async fn unless_silent<T>(&self, node: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.unless_silent_from(Instant::now(), node, work).await
    }

    /// As [`Socket::receive_text`], but fails early if the socket's node is silent.
    pub async fn receive_text(&self, node: usize, socket: &mut Socket) -> Result<Bytes> {
        loop {
            if let Some(text) =
                self.unless_silent_from(Instant::now() + HEARTBEAT, node, socket.next()).await?
            {
                return Ok(text);
            }
        }
    }

    async fn unless_silent_from<T>(
        &self,
        due: Instant,
        node: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            () = self.silence_of(node, due) => bail!("the node has fallen silent"),
        }
    }
}

impl Socket {
    pub async fn send(&mut self, message: impl ToString) -> Result<()> {
        Ok(self.0.send(Message::text(message.to_string())).await?)
    }

    /// The next message but for heartbeats. Dropping the future loses nothing.
    pub async fn receive_text(&mut self) -> Result<Bytes> {
        loop {
            if let Some(text) = self.next().await? {
                return Ok(text);
            }
        }
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        text_of(timeout(SILENCE, self.0.next()).await.context("the node has fallen silent")?)
    }

    pub async fn receive(&mut self) -> Result<Received> {
        Ok(serde_json::from_slice(&self.receive_text().await?)?)
    }
}

/// What a watcher knows.
#[derive(Debug, Default)]
pub struct Mirror {
    /// `None` before the first update.
    pub seq: Option<Seq>,
    /// Those that are present.
    pub docs: BTreeMap<String, Doc>,
}

impl Mirror {
    /// Fails for an update that cannot follow the earlier ones.
    pub fn apply(&mut self, update: Received) -> Result<()> {
        ensure!(update.status.is_none(), "the watch ended: {}", update.body);
        let follows = self.seq.map_or(update.reset, |last| last < update.seq);
        ensure!(
            follows && update.docs.is_sorted_by(|a, b| a.id < b.id),
            "after {:?} came {update:?}",
            self.seq
        );
        self.seq = Some(update.seq);
        if update.reset {
            self.docs.clear();
        }
        for doc in update.docs {
            match doc.version {
                0 => self.docs.remove(&doc.id),
                _ => self.docs.insert(doc.id.clone(), doc),
            };
        }
        Ok(())
    }

    /// Null if it is absent.
    pub fn value(&self, id: &str) -> &Value {
        self.docs.get(id).map_or(&Value::Null, |doc| &doc.value)
    }
}
