//! Server-sent events.

use anyhow::{Context, Result};
use bytes::BytesMut;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::socket::SILENCE;
use super::{Client, Received, Request};

/// A response on a connection of its own.
pub struct Events {
    response: hyper::Response<Incoming>,
    unread: BytesMut,
    _connection: JoinSet<hyper::Result<()>>,
}

impl Client {
    pub async fn events(&self, node: usize, request: &Request) -> Result<Events> {
        let (pool, mut _connection) = (&self.pools[node], JoinSet::new());
        let open = async {
            let (mut sender, connection) = http1::handshake(TokioIo::new(pool.dial().await?)).await?;
            _connection.spawn(connection);
            let response = sender.send_request(self.http_message(pool, request)?).await?;
            Ok(Events { response, unread: BytesMut::new(), _connection })
        };
        timeout(SILENCE, open).await?
    }
}

impl Events {
    /// A refusal, or an event named `error`, comes as it would on a WebSocket.
    pub async fn receive(&mut self) -> Result<Received> {
        let status = self.response.status().as_u16();
        let ended = |body| Received { status: Some(status), body, ..Received::default() };
        if status != 200 {
            let body = timeout(SILENCE, self.response.body_mut().collect()).await??;
            return Ok(ended(serde_json::from_slice(&body.to_bytes())?));
        }
        loop {
            let event = self.next().await?;
            let field = |name| event.lines().find_map(|line| line.strip_prefix(name));
            match (field("event: "), field("data: ")) {
                (Some("error"), Some(data)) => return Ok(ended(serde_json::from_str(data)?)),
                (_, None | Some("{}")) => {}
                (_, Some(data)) => return Ok(serde_json::from_str(data)?),
            }
        }
    }

    async fn next(&mut self) -> Result<String> {
        loop {
            if let Some(end) = memchr::memmem::find(&self.unread, b"\n\n") {
                return Ok(String::from_utf8(self.unread.split_to(end + 2).into())?);
            }
            let frame =
                timeout(SILENCE, self.response.frame()).await.context("the node has fallen silent")?;
            let frame = frame.context("the response has ended")??;
            self.unread.extend(frame.into_data());
        }
    }
}
