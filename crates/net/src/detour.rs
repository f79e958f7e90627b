//! Going round a cut link.
//!
//! A node that gets no TCP connection to a peer asks a third node for a *passage*: a connection of its own to that peer,
//! whose bytes it copies both ways. The two ends then shake hands through it as usual. So a *detour* is a connection like
//! any other, with the same order, limits and admission, and the third node can neither read nor forge what it carries.
//!
//! A peer whose machine takes connections is only busy or paused, and a detour would add to its work.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_io_timeout::TimeoutStream;

use crate::accept::Standing;
use crate::connection::{self, Connection};
use crate::handshake::{self, Session, Side, Way, shake_hands};
use crate::peer::Peer;
use crate::pulse::IDLE_LIMIT;
use crate::transport::Shared;
use crate::{Error, dial};

/// How long a direct attempt has to itself.
const HEAD_START: Duration = Duration::from_millis(300);
/// A peer that no third node reaches either is probably gone, and all of its peers are asking for it.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Of searches for peers other than mates. One that fails keeps its turn for a second.
const SEARCHES_AT_ONCE: usize = 8;
/// How many third nodes each of an outage's first searches may ask.
const THIRDS_AT_FIRST: usize = 4;
const TURN: Duration = Duration::from_secs(1);
const PAUSE_BETWEEN_PROBES: Duration = Duration::from_secs(1);
const MAX_PASSAGES: usize = 1_024;
const PASSAGE_IS_OPEN: u8 = 1;

/// What a node spends on detours, its own and others'.
pub struct Budget {
    searches: Semaphore,
    passages: Semaphore,
    /// The last that gave this node a passage. Cuts seldom come alone, so it is likely to reach the next peer too.
    last_third: AtomicU64,
}

impl Default for Budget {
    fn default() -> Self {
        let (searches, passages) = (Semaphore::new(SEARCHES_AT_ONCE), Semaphore::new(MAX_PASSAGES));
        Self { searches, passages, last_third: AtomicU64::default() }
    }
}

/// The detours to one peer.
#[derive(Default)]
pub struct Detours {
    search: Mutex<Search>,
    /// The open ones beside which a direct attempt has failed.
    round_a_cut: AtomicUsize,
}

#[derive(Default)]
struct Search {
    is_under_way: bool,
    backoff: Duration,
    not_before: Option<Instant>,
    /// The third nodes that have been asked in this outage.
    tried: BTreeSet<u64>,
}

impl Search {
    /// Leaves those to ask now, in their order.
    fn choose<T>(&mut self, thirds: &mut Vec<T>, id: impl Fn(&T) -> u64, last_third: u64) {
        if thirds.iter().all(|third| self.tried.contains(&id(third))) {
            self.tried.clear();
        }
        thirds.retain(|third| !self.tried.contains(&id(third)));
        thirds.shuffle(&mut rand::rng());
        thirds.sort_by_key(|third| id(third) != last_third);
        thirds.truncate(if self.backoff < TURN { THIRDS_AT_FIRST } else { 1 });
    }
}

impl Detours {
    pub fn is_link_cut(&self) -> bool {
        self.round_a_cut.load(Relaxed) > 0
    }

    /// The peer has been reached, so the next outage begins afresh.
    pub fn reset_backoff(&self) {
        let mut search = self.search.lock();
        *search = Search { is_under_way: search.is_under_way, ..Search::default() };
    }

    fn begin_search(&self) -> bool {
        let mut search = self.search.lock();
        let is_due = !search.is_under_way && search.not_before.is_none_or(|at| at <= Instant::now());
        search.is_under_way |= is_due;
        is_due
    }

    fn end_search(&self, has_failed: bool) {
        let mut search = self.search.lock();
        search.is_under_way = false;
        if has_failed {
            search.backoff = (search.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
            search.not_before = Some(Instant::now() + search.backoff);
        }
    }
}

/// Awaits a direct attempt to connect. If that takes long or fails, a detour is sought beside it.
pub async fn beside(
    shared: &Arc<Shared>,
    peer: Option<&Arc<Peer>>,
    direct: impl Future<Output = Result<TcpStream, Error>>,
) -> Result<TcpStream, Error> {
    let mut direct = pin!(direct);
    let early = timeout(HEAD_START, &mut direct).await;
    if let Some(peer) = peer
        && !matches!(early, Ok(Ok(_)))
        && shared.handler.knows_detours()
        && peer.way().is_none()
        && peer.detours.begin_search()
    {
        shared.spawn(go_round(shared.clone(), peer.clone()));
    }
    match early {
        Ok(result) => result,
        Err(_) => direct.await,
    }
}

/// Boxed, since the probes dial, and dialling leads here.
fn go_round(shared: Arc<Shared>, peer: Arc<Peer>) -> std::pin::Pin<Box<dyn Future<Output = ()> + Send>> {
    Box::pin(async move {
        let turn = match peer.is_mate.load(Relaxed) {
            true => None,
            false => shared.detours.searches.acquire().await.ok(),
        };
        let turn_ends = Instant::now() + TURN;
        let found = search(&shared, &peer).await.map(|session| connection::start(&shared, session));
        peer.detours.end_search(found.is_err() && peer.way().is_none());
        match found {
            Ok(detour) => {
                drop(turn);
                probe_while_it_lasts(&shared, &peer, detour).await;
            }
            Err(error) => {
                tracing::debug!(peer = peer.id, %error, "found no detour");
                sleep_until(turn_ends).await;
            }
        }
    })
}

/// Asks the nodes that this one is talking to. One on this side of the cut is as silent as the peer, so others are asked
/// beside it.
async fn search(shared: &Arc<Shared>, peer: &Peer) -> Result<Session, Error> {
    let is_needed = || peer.way().is_none().then_some(()).ok_or(Error::NoDetour);
    is_needed()?;
    let mut thirds = Vec::from_iter(shared.peers().into_iter().filter(|third| third.is_heard_directly()));
    peer.detours.search.lock().choose(&mut thirds, |third| third.id, shared.detours.last_third.load(Relaxed));
    let attempts = (0..).zip(&thirds).map(|(place, third)| async move {
        sleep(HEAD_START * place).await;
        peer.detours.search.lock().tried.insert(third.id);
        open_passage(shared, third, peer).await.map(|passage| (third.id, passage))
    });
    let (third, passage) = FuturesUnordered::from_iter(attempts).next().await.ok_or(Error::NoDetour)??;
    shared.detours.last_third.store(third, Relaxed);
    is_needed()?;
    let side = Side::Dialling { wanted: Some(peer.id), leeway: peer.leeway(shared), way: Way::Detour };
    shake_hands(shared, passage, side).await
}

async fn open_passage(shared: &Arc<Shared>, third: &Arc<Peer>, peer: &Peer) -> Result<TcpStream, Error> {
    let address = third.address().ok_or(Error::NoAddress)?;
    let mut passage = dial::dial(shared, &address, Some(third), Way::Passage).await?.stream;
    passage.write_u64(peer.id).await?;
    passage.flush().await?;
    timeout(handshake::TIMEOUT, passage.read_u8()).await??;
    Ok(handshake::socket_of(*passage))
}

/// Replaces the detour with a direct connection as soon as there is one.
async fn probe_while_it_lasts(shared: &Arc<Shared>, peer: &Arc<Peer>, detour: Weak<Connection>) {
    let mut is_cut = false;
    while detour.strong_count() > 0 && peer.way() != Some(Way::Direct) {
        let address = peer.address().unwrap_or_default();
        match dial::dial(shared, &address, Some(peer), Way::Direct).await {
            Ok(session) => drop(connection::start(shared, session)),
            Err(error) => {
                if !std::mem::replace(&mut is_cut, true) {
                    peer.detours.round_a_cut.fetch_add(1, Relaxed);
                    tracing::warn!(address, %error, "the link to a node is cut, so its messages go through a third");
                }
                sleep(PAUSE_BETWEEN_PROBES).await;
            }
        }
    }
    peer.detours.round_a_cut.fetch_sub(is_cut.into(), Relaxed);
    detour.upgrade().inspect(|detour| detour.close());
}

/// The third node's part. It connects only to the known address of a node, and only for a node that it admits.
pub async fn give_passage(shared: Arc<Shared>, session: Session) {
    let Ok(_place) = shared.detours.passages.try_acquire() else { return };
    let from = session.peer.id;
    let carried = async {
        let mut asker = session.stream;
        let wanted = timeout(handshake::TIMEOUT, asker.read_u64()).await??;
        let address = shared.peer(wanted).address().ok_or(Error::NoAddress)?;
        let far = dial::connect_to(&shared, &address, Standing::Known, &[]).await?;
        far.set_nodelay(true)?;
        // Neither end sends anything more until the asker has read this, so no byte is left behind in TLS.
        asker.write_u8(PASSAGE_IS_OPEN).await?;
        asker.flush().await?;
        let [mut near, mut far] = [handshake::socket_of(*asker), far].map(|socket| {
            let mut socket = TimeoutStream::new(socket);
            socket.set_read_timeout(Some(2 * IDLE_LIMIT));
            Box::pin(socket)
        });
        Ok::<_, Error>(copy_bidirectional(&mut near, &mut far).await?)
    };
    if let Err(error) = carried.await {
        tracing::debug!(from, %error, "a passage has ended");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_begins_with_the_third_that_served_last_and_tries_all_before_any_again() {
        let mut search = Search::default();
        let mut ask = || {
            let mut thirds = Vec::from_iter(1..=12);
            search.choose(&mut thirds, |&third| third, 9);
            search.tried.extend(&thirds);
            thirds
        };
        let searches = [(); 4].map(|()| ask());
        assert_eq!([searches[0][0], searches[3][0]], [9, 9]);
        assert_eq!(BTreeSet::from_iter(searches[..3].concat()).len(), 12);
    }
}
