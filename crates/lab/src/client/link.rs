//! A WebSocket that many requests share. Those that are ready together go in one message.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hyper::HeaderMap;
use hyper::header::{ETAG, HeaderValue};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_websockets::Message;

use super::leaders::LEADER;
use super::socket::{SILENCE, Socket, text_of};
use super::{Request, Response, TransportError};

/// A node's limit for one WebSocket.
const REQUESTS_AT_ONCE: usize = 1_024;
const MESSAGE_BYTES: usize = 256 * 1024;
/// Stands for a turn of an application's event loop. A request that follows a rest goes at once.
const TURN: Duration = Duration::from_millis(1);

const NODE_STOPS: u16 = 4410;

/// It has read none of the requests that it has not answered.
#[derive(Debug)]
struct NodeStops;

impl std::fmt::Display for NodeStops {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the node is stopping")
    }
}

/// A request without its id and braces.
pub(super) struct Fields(Vec<u8>);

struct Asker {
    answer: oneshot::Sender<Result<Response, TransportError>>,
    _place: OwnedSemaphorePermit,
}

pub(super) struct Link {
    queue: mpsc::UnboundedSender<(Fields, Asker)>,
    places: Arc<Semaphore>,
    pub task: AbortHandle,
}

#[derive(Deserialize)]
struct Answer<'a> {
    id: u64,
    status: u16,
    etag: Option<String>,
    leader: Option<&'a str>,
    #[serde(borrow, default, deserialize_with = "even_null")]
    body: Option<&'a RawValue>,
}

fn even_null<'de, D: serde::Deserializer<'de>>(body: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(body).map(Some)
}

impl Fields {
    /// The request's body must be JSON.
    pub fn of(request: &Request) -> Result<Self> {
        let mut text = Vec::with_capacity(request.path.len() + request.body.len() + 128);
        write!(text, r#""method":"{}","path":"#, request.method)?;
        serde_json::to_writer(&mut text, &request.target())?;
        for (name, value) in &request.headers {
            text.extend_from_slice(match *name {
                "idempotency-key" => br#","key":"#,
                "if-match" => br#","ifMatch":"#,
                "if-none-match" => br#","ifNoneMatch":"#,
                _ => bail!("a WebSocket carries no header {name}"),
            });
            serde_json::to_writer(&mut text, value)?;
        }
        if !request.body.is_empty() {
            text.extend_from_slice(br#","body":"#);
            text.extend_from_slice(&request.body);
        }
        Ok(Self(text))
    }
}

impl Link {
    pub fn open(socket: impl Future<Output = Result<Socket>> + Send + 'static, token: String) -> Self {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let sent = Mutex::default();
            let life = async { converse(timeout(SILENCE, socket).await??, &token, &mut queued, &sent).await };
            let Err(error) = life.await else { return };
            let failure =
                |may_have_been_sent| TransportError { may_have_been_sent, message: format!("{error:#}") };
            queued.close();
            while let Ok((_, asker)) = queued.try_recv() {
                let _ = asker.answer.send(Err(failure(false)));
            }
            let mut sent = Vec::from_iter(sent.into_inner());
            sent.sort_by_key(|(id, _)| *id);
            let were_read = !error.is::<NodeStops>();
            sent.into_iter().for_each(|(_, asker)| drop(asker.answer.send(Err(failure(were_read)))));
        });
        Self { queue, places: Arc::new(Semaphore::new(REQUESTS_AT_ONCE)), task: task.abort_handle() }
    }

    pub fn has_ended(&self) -> bool {
        self.queue.is_closed()
    }

    pub fn has_room(&self) -> bool {
        self.places.available_permits() > 0
    }

    /// It must have room.
    pub fn ask(&self, fields: Fields) -> impl Future<Output = Result<Response, TransportError>> + use<> {
        let (answer, answered) = oneshot::channel();
        let _place = self.places.clone().try_acquire_owned().expect("the link has room");
        let may_have_been_sent = self.queue.send((fields, Asker { answer, _place })).is_ok();
        async move {
            let ended =
                |_| TransportError { may_have_been_sent, message: "the connection was given up".into() };
            answered.await.map_err(ended)?
        }
    }
}

/// Ends well once the link is dropped.
async fn converse(
    mut socket: Socket,
    token: &str,
    queued: &mut mpsc::UnboundedReceiver<(Fields, Asker)>,
    sent: &Mutex<HashMap<u64, Asker>>,
) -> Result<()> {
    socket.send(json!({ "id": 0, "token": token })).await?;
    let admission = socket.receive().await?;
    ensure!(admission.status == Some(200), "the token got {admission:?}");
    let (mut sink, mut messages) = socket.0.split();
    let write = async {
        let mut id = 0;
        while let Some(first) = queued.recv().await {
            let mut text = Vec::new();
            let ready = std::iter::once(first).chain(std::iter::from_fn(|| queued.try_recv().ok()));
            for (Fields(fields), asker) in ready.filter(|(_, asker)| !asker.answer.is_closed()) {
                id += 1;
                sent.lock().insert(id, asker);
                write!(text, r#"{}{{"id":{id},"#, if text.is_empty() { '[' } else { ',' })?;
                text.extend_from_slice(&fields);
                text.push(b'}');
                if text.len() >= MESSAGE_BYTES {
                    break;
                }
            }
            if text.is_empty() {
                continue;
            }
            text.push(b']');
            let is_full = text.len() >= MESSAGE_BYTES;
            sink.send(Message::text(Bytes::from(text))).await?;
            if !is_full {
                sleep(TURN).await;
            }
        }
        Ok(())
    };
    let read = async {
        loop {
            let message = timeout(SILENCE, messages.next()).await.context("the node has fallen silent")?;
            if let Some(Ok(message)) = &message
                && message.as_close().is_some_and(|(code, _)| u16::from(code) == NODE_STOPS)
            {
                bail!(NodeStops);
            }
            if let Some(text) = text_of(message)? {
                hand_out(&text, sent)?;
            }
        }
    };
    tokio::select! {
        biased;
        ended = read => ended,
        ended = write => ended,
    }
}

fn hand_out(text: &Bytes, sent: &Mutex<HashMap<u64, Asker>>) -> Result<()> {
    let answers: Vec<Answer<'_>> = match text.first() {
        Some(b'[') => serde_json::from_slice(text)?,
        _ => vec![serde_json::from_slice(text)?],
    };
    for Answer { id, status, etag, leader, body } in answers {
        let Asker { answer, _place } =
            sent.lock().remove(&id).with_context(|| format!("nobody asked {id}"))?;
        let mut headers = HeaderMap::new();
        for (name, value) in [(ETAG, etag.as_deref()), (LEADER, leader)] {
            headers.extend(value.map(HeaderValue::from_str).transpose()?.map(|value| (name, value)));
        }
        let body = body.map(|body| text.slice_ref(body.get().as_bytes())).unwrap_or_default();
        let _ = answer.send(Ok(Response { status, headers, body }));
    }
    Ok(())
}
