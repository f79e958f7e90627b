//! The handle that a node holds.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::accept::Standing;
use crate::frame::{Frames, LONGEST_MESSAGE};
use crate::handshake::Way;
use crate::peer::{Peer, room_for_offer};
use crate::tls::Tls;
use crate::{
    Config, Counter, Counters, Error, Handler, MIN_SECRET_BYTES, PeerId, accept, connection, detour, dial,
};

const LISTEN_BACKLOG: u32 = 4096;
/// A batch hands over this much for one peer early, so that the bounds on the peer's queue hold.
const BATCH_BYTES: usize = 1 << 20;

/// Appends a message, unless it is given a length and the message is longer. It may then append a shorter one, or nothing.
pub trait Offer: FnOnce(&mut Vec<u8>, Option<usize>) {}

impl<F: FnOnce(&mut Vec<u8>, Option<usize>)> Offer for F {}

/// Offered messages of one flow take no room from those of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// Their requests, and the answers.
    Clients,
    /// What follows from the requests that have been accepted.
    Work,
}

pub const FLOWS: usize = 2;

/// Cheap to clone. It runs until [`Transport::shut_down`], or the end of its runtime.
#[derive(Clone)]
pub struct Transport(Arc<Shared>);

pub struct Shared {
    pub config: Config,
    pub advertised: String,
    pub handler: Arc<dyn Handler>,
    pub badge: watch::Sender<Vec<u8>>,
    pub tls: Tls,
    pub counters: Counters,
    /// That part of all queues.
    pub offered_bytes: [Counter; FLOWS],
    /// Of all peers' long messages, which are in no queue.
    pub long_bytes: Counter,
    pub started_at: Instant,
    /// The addresses that this node has itself wanted to reach. Those at any other are strangers.
    pub dialled: RwLock<HashMap<IpAddr, Standing>>,
    pub detours: detour::Budget,
    period_nanos: AtomicU64,
    bound: SocketAddr,
    peers: RwLock<HashMap<PeerId, Arc<Peer>>>,
    runtime: Handle,
    stopped: watch::Sender<bool>,
}

impl Transport {
    /// Starts to listen. Call it within a tokio runtime, whose threads will do the work.
    pub fn start(config: Config, handler: Arc<dyn Handler>) -> Result<Transport, Error> {
        if config.accepted_secret.iter().chain([&config.secret]).any(|it| it.len() < MIN_SECRET_BYTES) {
            return Err(Error::ShortSecret);
        }
        assert!(config.max_message_bytes <= LONGEST_MESSAGE, "a frame could not tell its length");
        let address = config.listen;
        let listener = listen(address).map_err(|cause| Error::Listen { address, cause })?;
        let bound = listener.local_addr()?;
        let shared = Arc::new(Shared {
            advertised: config.advertise.clone().unwrap_or_else(|| bound.to_string()),
            tls: Tls::new(&config.secret, config.accepted_secret.as_deref()),
            badge: watch::Sender::new(config.badge.clone()),
            config,
            handler,
            counters: Counters::default(),
            offered_bytes: Default::default(),
            long_bytes: Counter::default(),
            started_at: Instant::now(),
            dialled: RwLock::default(),
            detours: detour::Budget::default(),
            period_nanos: AtomicU64::new(0),
            bound,
            peers: RwLock::default(),
            runtime: Handle::current(),
            stopped: watch::Sender::new(false),
        });
        shared.spawn(accept::serve(shared.clone(), listener));
        Ok(Transport(shared))
    }

    /// Queues the whole messages that `write` appends to the buffer, and connects if need be. Callable from
    /// any thread, and never waits for the network. `write` runs under the peer's lock, so it must do
    /// nothing but append; it is not called if the queue is full.
    pub fn send(&self, to: PeerId, write: impl FnOnce(&mut Vec<u8>)) {
        self.0.peer(to).send(&self.0, write);
    }

    /// Like [`Self::send`], for messages that must not cost the others their link, however many there are.
    /// `receipt` is dropped once the message is written or lost, perhaps under the peer's lock.
    pub fn offer(&self, to: PeerId, flow: Flow, write: impl Offer, receipt: Option<Box<dyn Send>>) {
        self.0.peer(to).offer(&self.0, flow, write, receipt);
    }

    /// Offers one message that is much longer than [`crate::PART_BYTES`], to a peer that is known to understand parts.
    /// Later messages may overtake it. False if it has no room.
    pub fn offer_long(&self, to: PeerId, message: Vec<u8>, receipt: Option<Box<dyn Send>>) -> bool {
        message.len() <= self.0.config.max_message_bytes
            && self.0.peer(to).offer_long(&self.0, message, receipt)
    }

    /// Ticks ten times a second, at the moments when the connections do. Work that goes by it wakes no thread of its own.
    pub fn ticks(&self) -> Interval {
        let mut ticks = tokio::time::interval_at(self.0.started_at, crate::pulse::TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        ticks
    }

    /// For a thread that has many messages to send at the end of its round.
    pub fn batch(&self, timing: Timing) -> Batch<'_> {
        Batch { shared: &self.0, timing, frames: HashMap::default(), offered: HashMap::default() }
    }

    /// The least time between two writes to a peer, unless the second is for [`Timing::Now`]. It starts at zero.
    pub fn period(&self) -> Duration {
        self.0.period()
    }

    pub fn set_period(&self, period: Duration) {
        self.0.period_nanos.store(period.as_nanos() as u64, Relaxed);
    }

    /// Where to dial `peer` from now on, as `host:port`. A peer that connects tells its address itself.
    pub fn set_address(&self, peer: PeerId, address: &str) {
        self.0.peer(peer).set_address(address);
    }

    /// Marks a peer that shares a Raft group with this node. Its link is mended sooner than others, and through any crowd.
    pub fn set_mate(&self, peer: PeerId) {
        self.0.peer(peer).is_mate.store(true, Relaxed);
    }

    /// Has every open connection judged again.
    pub fn set_badge(&self, badge: Vec<u8>) {
        self.0.badge.send_replace(badge);
    }

    /// Finds out which node listens at `address`, and which start of it. It can be sent to afterwards.
    pub async fn identify(&self, address: &str) -> Result<(PeerId, u64), Error> {
        let session = dial::dial(&self.0, address, None, Way::Direct).await?;
        let (id, boot) = (session.peer.id, session.peer.boot);
        self.set_address(id, &session.peer.address);
        connection::start(&self.0, session);
        Ok((id, boot))
    }

    /// Connects if need be, since messages for `peer` will soon follow.
    pub fn expect(&self, peer: PeerId) {
        self.0.peer(peer).expect(&self.0);
    }

    /// Closes the connection to `peer` in good order. A later message makes a new one.
    pub fn hang_up(&self, peer: PeerId) {
        self.0.peer(peer).hang_up();
    }

    /// The peers that this node has found no direct link to, and reaches through a third.
    pub fn cut_links(&self) -> Vec<PeerId> {
        let peers = self.0.peers.read();
        let mut cut =
            Vec::from_iter(peers.values().filter(|peer| peer.detours.is_link_cut()).map(|peer| peer.id));
        cut.sort_unstable();
        cut
    }

    pub fn local_address(&self) -> SocketAddr {
        self.0.bound
    }

    pub fn counters(&self) -> &Counters {
        &self.0.counters
    }

    /// Stops listening and breaks all connections, as the end of the process would.
    pub fn shut_down(&self) {
        self.0.stopped.send_replace(true);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    Now,
    /// With the next write to the peer, which is at most a period after the last.
    NextTick,
}

/// Messages that are queued when it is dropped, for one write to each peer. They are
/// encoded under no lock, so a thread that loses its core meanwhile holds up no other.
pub struct Batch<'a> {
    shared: &'a Arc<Shared>,
    timing: Timing,
    frames: HashMap<PeerId, Frames>,
    /// What each peer's queue had of those when the batch last looked.
    offered: HashMap<PeerId, [usize; FLOWS]>,
}

impl Batch<'_> {
    /// Otherwise like [`Transport::send`].
    pub fn send(&mut self, to: PeerId, write: impl FnOnce(&mut Vec<u8>)) {
        self.shared.encode(to, self.frames.entry(to).or_default(), write);
        self.hand_over_if_long(to);
    }

    /// Otherwise like [`Transport::offer`].
    pub fn offer(&mut self, to: PeerId, flow: Flow, write: impl Offer) {
        let ahead = *self.offered.entry(to).or_insert_with(|| self.shared.peer(to).offered_bytes());
        self.shared.encode_offer(to, flow, self.frames.entry(to).or_default(), ahead[flow as usize], write);
        self.hand_over_if_long(to);
    }

    fn hand_over_if_long(&mut self, to: PeerId) {
        if let Some(frames) = self.frames.get_mut(&to).filter(|it| it.bytes().len() >= BATCH_BYTES) {
            self.shared.peer(to).send_frames(self.shared, std::mem::take(frames), Timing::Now);
            self.offered.remove(&to);
        }
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        for (to, frames) in self.frames.drain() {
            self.shared.peer(to).send_frames(self.shared, frames, self.timing);
        }
    }
}

impl Shared {
    pub fn period(&self) -> Duration {
        Duration::from_nanos(self.period_nanos.load(Relaxed))
    }

    pub fn encode(&self, to: PeerId, frames: &mut Frames, write: impl FnOnce(&mut Vec<u8>)) {
        if !frames.push(self.config.max_message_bytes, write) {
            tracing::error!(peer = to, "dropped a message that is over the size limit");
            self.counters.messages_dropped.add(1);
        }
    }

    /// `ahead` are the offered bytes that wait outside `frames`. False if nothing was added.
    pub fn encode_offer(
        &self,
        to: PeerId,
        flow: Flow,
        frames: &mut Frames,
        ahead: usize,
        write: impl Offer,
    ) -> bool {
        let (before, room) =
            (frames.bytes().len(), room_for_offer(self, flow, ahead + frames.offered[flow as usize]));
        self.encode(to, frames, |buffer| write(buffer, room));
        frames.offered[flow as usize] += frames.bytes().len() - before;
        frames.bytes().len() > before
    }

    pub fn peer(&self, id: PeerId) -> Arc<Peer> {
        let known = self.peers.read().get(&id).cloned();
        known.unwrap_or_else(|| {
            self.peers.write().entry(id).or_insert_with(|| Arc::new(Peer::new(id))).clone()
        })
    }

    pub fn peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().values().cloned().collect()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut stopped = self.stopped.subscribe();
        // Boxed, because an async block would keep room for it twice.
        let task = Box::pin(task);
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                _ = stopped.wait_for(|stopped| *stopped) => {}
                () = task => {}
            }
        });
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = dial::socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
