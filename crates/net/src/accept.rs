//! Incoming connections.
//!
//! Until its handshake is done, a connection may be an outsider's. Those are few and short-lived. When
//! there are too many, the address with the most loses its oldest, so an outsider that holds sockets open
//! pushes out only those and does not keep members from connecting.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::connection;
use crate::handshake::{Session, Side, shake_hands};
use crate::transport::Shared;

const MAX_HANDSHAKES: usize = 256;
const MAX_CONNECTIONS: u64 = 16_384;
/// Accepting fails when the process is out of descriptors, and would fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

pub async fn serve(shared: Arc<Shared>, listener: TcpListener) {
    let mut handshakes = Handshakes::default();
    loop {
        tokio::select! {
            biased;
            Some(finished) = handshakes.tasks.join_next() => match finished {
                Ok(Some(session)) if shared.counters.open_connections.get() < MAX_CONNECTIONS => {
                    shared.peer(session.peer.id).set_address(&session.peer.address);
                    connection::start(&shared, session);
                }
                _ => shared.counters.connections_refused.add(1),
            },
            accepted = listener.accept() => match accepted {
                Ok((socket, from)) => {
                    handshakes.start(shared.clone(), socket, from.ip());
                    // Lets handshakes advance, and evicted ones close, before more are taken on.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection from another node");
                    tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                }
            },
        }
    }
}

#[derive(Default)]
struct Handshakes {
    tasks: JoinSet<Option<Session>>,
    oldest_first: VecDeque<(IpAddr, AbortHandle)>,
}

impl Handshakes {
    fn start(&mut self, shared: Arc<Shared>, socket: TcpStream, from: IpAddr) {
        self.oldest_first.retain(|(_, task)| !task.is_finished());
        if self.oldest_first.len() >= MAX_HANDSHAKES {
            self.evict();
        }
        let task = self.tasks.spawn(async move {
            let session = shake_hands(&shared, socket, Side::Accepting).await;
            session.inspect_err(|error| tracing::debug!(%from, %error, "refused a connection")).ok()
        });
        self.oldest_first.push_back((from, task));
    }

    fn evict(&mut self) {
        let mut counts = HashMap::<IpAddr, usize>::default();
        for (from, _) in &self.oldest_first {
            *counts.entry(*from).or_default() += 1;
        }
        let most = counts.values().max();
        let position = self.oldest_first.iter().position(|(from, _)| counts.get(from) == most);
        if let Some((_, task)) = position.and_then(|position| self.oldest_first.remove(position)) {
            task.abort();
        }
    }
}
