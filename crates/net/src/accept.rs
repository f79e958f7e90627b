//! Incoming connections.
//!
//! Until its handshake is done, a connection may be an outsider's. Those are few and short-lived. When
//! there are too many, the stranger with the most loses its oldest, so an outsider that holds sockets open
//! pushes out only those and does not keep members from connecting.
//!
//! Strangers take turns at one [`Turnstile`], and the machines that this node has dialled at another. Mates need no turn,
//! so the founders and the members of a group reach each other through any crowd.
//!
//! The kernel's queue is emptied at once, and what cannot be served soon is refused. In a long queue every socket
//! would have been given up by the time that it is reached.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::handshake::{self, Session, Side, Way, shake_hands};
use crate::transport::Shared;
use crate::{Turnstile, connection, detour};

const MAX_HANDSHAKES: usize = 512;
const MAX_CONNECTIONS: u64 = 16_384;
/// Accepting fails when the process is out of descriptors, and would fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

/// What this node knows of an address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Mate,
    Known,
    Stranger,
}

pub async fn serve(shared: Arc<Shared>, listener: TcpListener) {
    let mut handshakes = Handshakes::default();
    loop {
        tokio::select! {
            biased;
            Some(finished) = handshakes.tasks.join_next() => match finished {
                Ok(Some(session)) if session.way == Way::Passage => {
                    shared.spawn(detour::give_passage(shared.clone(), session));
                }
                Ok(Some(session)) if shared.counters.open_connections.get() < MAX_CONNECTIONS => {
                    shared.peer(session.peer.id).set_address(&session.peer.address);
                    connection::start(&shared, session);
                }
                _ => shared.counters.connections_refused.add(1),
            },
            accepted = listener.accept() => match accepted {
                Ok((socket, from)) => {
                    handshakes.start(shared.clone(), socket, from.ip().to_canonical());
                    if handshakes.oldest_first.len() == MAX_HANDSHAKES {
                        // Lets handshakes advance, and evicted ones close, before more are taken on.
                        tokio::task::yield_now().await;
                    }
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
    for_the_known: Arc<Mutex<Turnstile>>,
    for_strangers: Arc<Mutex<Turnstile>>,
}

impl Handshakes {
    fn start(&mut self, shared: Arc<Shared>, socket: TcpStream, from: IpAddr) {
        self.oldest_first.retain(|(_, task)| !task.is_finished());
        if self.oldest_first.len() >= MAX_HANDSHAKES {
            self.evict(&shared);
        }
        let turnstile = match shared.dialled.read().get(&from) {
            Some(Standing::Mate) => None,
            Some(Standing::Known) => Some(self.for_the_known.clone()),
            Some(Standing::Stranger) | None => Some(self.for_strangers.clone()),
        };
        let task = self.tasks.spawn(async move {
            // A socket that stays silent, or has been given up, takes no turn.
            let ready = tokio::time::timeout(handshake::TIMEOUT, socket.ready(Interest::READABLE)).await;
            ready.ok()?.ok().filter(|ready| !ready.is_read_closed())?;
            if let Some(turnstile) = turnstile {
                let wait = turnstile.lock().admit(shared.started_at.elapsed())?;
                tokio::time::sleep(wait).await;
            }
            let session = shake_hands(&shared, socket, Side::Accepting).await;
            session.inspect_err(|error| tracing::debug!(%from, %error, "refused a connection")).ok()
        });
        self.oldest_first.push_back((from, task));
    }

    fn evict(&mut self, shared: &Shared) {
        let mut counts = HashMap::<IpAddr, usize>::default();
        for (from, _) in &self.oldest_first {
            *counts.entry(*from).or_default() += 1;
        }
        let dialled = shared.dialled.read();
        let rank = |from: &IpAddr| (dialled.get(from).copied().unwrap_or(Standing::Stranger), counts[from]);
        let most = counts.keys().map(rank).max();
        let position = self.oldest_first.iter().position(|(from, _)| Some(rank(from)) == most);
        if let Some((_, task)) = position.and_then(|position| self.oldest_first.remove(position)) {
            task.abort();
        }
    }
}
