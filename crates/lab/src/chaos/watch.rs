//! The three ways to watch documents.

use anyhow::Result;
use rand::Rng;
use serde_json::json;

use crate::check::history::Watched;
use crate::client::{Client, Events, Method, Received, Request, Socket, escape};

pub enum Watch {
    Socket(Socket),
    Events(Events),
}

impl Watch {
    /// At the client's next node, in any of the ways.
    pub async fn begin(client: &Client, space: &str, watched: &Watched, rng: &mut impl Rng) -> Result<Self> {
        let (Watched { ids, prefixes }, node) = (watched, client.next_node());
        let message = json!({ "id": 1, "watch": { "space": space, "ids": ids, "prefixes": prefixes } });
        let request = match rng.random_range(0..4) {
            0 => {
                let parts = ids.iter().map(|it| ("id", it)).chain(prefixes.iter().map(|it| ("prefix", it)));
                let parts = Vec::from_iter(parts.map(|(name, value)| format!("{name}={}", escape(value))));
                Request::in_space(Method::GET, space, format!("watch?{}", parts.join("&")))
            }
            1 => Request::new(Method::POST, "/v1/watch").json(&json!([message])),
            _ => {
                let mut socket = client.connect(node).await?;
                return socket.send(message).await.map(|()| Self::Socket(socket));
            }
        };
        client.events(node, &request).await.map(Self::Events)
    }

    /// An update, or the watch's end.
    pub async fn next(&mut self) -> Result<Received> {
        loop {
            let message = match self {
                Self::Socket(socket) => socket.receive().await?,
                Self::Events(events) => events.receive().await?,
            };
            if (message.id, message.status) != (Some(0), Some(200)) {
                return Ok(message);
            }
        }
    }
}
