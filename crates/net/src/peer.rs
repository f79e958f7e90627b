//! One peer's queue, and which connection carries it.
//!
//! Two nodes that dial each other at once have two connections. Both are read, but at most one is the
//! carrier, which alone takes from the queue; a spare one falls idle and closes. Whenever messages wait,
//! there is a carrier or a task that dials.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::detour::Detours;
use crate::frame::Frames;
use crate::handshake::Way;
use crate::leeway::leeway;
use crate::parts::Outgoing;
use crate::pulse::SILENCE_LIMIT;
use crate::transport::{FLOWS, Flow, Offer, Shared, Timing};
use crate::{Counter, Error, PeerId, dial};

/// A queue of this length takes no more.
const QUEUE_BYTES: usize = 32 << 20;
/// When all queues together hold this much, only short ones take more: stuck peers do not cut off the rest.
const ALL_QUEUES_BYTES: u64 = 256 << 20;
const SHORT_QUEUE_BYTES: usize = 64 << 10;
/// Each flow counts apart. While so many bytes of it wait, there is room only for one of at most so many.
const ROOM_FOR_OFFERS: [(usize, usize); 3] = [(96 << 20, 0), (80 << 20, 256), (OFFERED_BYTES, 8 << 10)];
const OFFERED_BYTES: usize = 32 << 20;
/// Long messages count apart. One has room while less than [`OFFERED_BYTES`] wait ahead of it, and all hold less than this.
const LONG_BYTES: usize = 96 << 20;

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// An attempt costs a busy peer work, and thousands may be making them.
const MAX_BUSY_BACKOFF: Duration = Duration::from_secs(4);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

pub struct Peer {
    pub id: PeerId,
    pub is_mate: AtomicBool,
    pub detours: Detours,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    address: Option<String>,
    queue: Frames,
    long: Outgoing,
    carrier: Option<Carrier>,
    dialling: bool,
    /// One attempt to connect is wanted, though no message waits yet.
    is_expected: bool,
    /// Messages have been dropped, so the queue takes no more, and goes with the next failure.
    has_overflowed: bool,
    outage: Option<Outage>,
}

struct Carrier {
    /// Weak, so that the socket closes when its task ends.
    connection: Weak<Connection>,
    way: Way,
    boot: u64,
    since: Instant,
}

struct Outage {
    backoff: Duration,
    retry_at: Instant,
    report_at: Instant,
}

/// The longest message that may be offered while `waiting` bytes of such wait for its peer. `None` if any may.
pub fn room_for_offer(shared: &Shared, flow: Flow, waiting: usize) -> Option<usize> {
    let are_all_full =
        waiting >= SHORT_QUEUE_BYTES && shared.offered_bytes[flow as usize].get() >= ALL_QUEUES_BYTES;
    let waiting = if are_all_full { waiting.max(OFFERED_BYTES) } else { waiting };
    ROOM_FOR_OFFERS.iter().find(|(from, _)| waiting >= *from).map(|(_, room)| *room)
}

impl Peer {
    pub fn new(id: PeerId) -> Peer {
        Peer { id, is_mate: false.into(), detours: Detours::default(), state: Mutex::default() }
    }

    pub fn leeway(&self, shared: &Shared) -> Duration {
        let links = shared.counters.open_connections.get() + shared.counters.wanted_links.get();
        leeway(links, self.is_mate.load(Relaxed))
    }

    pub fn address(&self) -> Option<String> {
        self.state.lock().address.clone()
    }

    pub fn set_address(&self, address: &str) {
        self.state.lock().address = Some(address.to_owned());
    }

    pub fn send(self: &Arc<Self>, shared: &Arc<Shared>, write: impl FnOnce(&mut Vec<u8>)) {
        let is_first = self.enqueue(shared, 1, |queue| shared.encode(self.id, queue, write));
        if is_first && let Some(carrier) = self.carrier() {
            carrier.wake_writer();
        }
    }

    pub fn offer(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        flow: Flow,
        write: impl Offer,
        receipt: Option<Box<dyn Send>>,
    ) {
        let is_first = self.enqueue(shared, 1, |queue| {
            if shared.encode_offer(self.id, flow, queue, 0, write) {
                queue.receipts.extend(receipt);
            }
        });
        if is_first && let Some(carrier) = self.carrier() {
            carrier.wake_writer();
        }
    }

    pub fn offer_long(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        message: Vec<u8>,
        receipt: Option<Box<dyn Send>>,
    ) -> bool {
        let mut state = self.state.lock();
        let are_all_full = !state.long.is_empty() && shared.long_bytes.get() >= ALL_QUEUES_BYTES;
        if are_all_full
            || state.long.bytes() >= LONG_BYTES
            || state.long.bytes_ahead_of(message.len()) >= OFFERED_BYTES
        {
            return false;
        }
        shared.counters.messages_sent.add(1);
        state.change_long(shared, |long| long.add(message, receipt));
        self.dial_if_needed(shared, &mut state);
        drop(state);
        self.carrier().inspect(|carrier| carrier.wake_writer());
        true
    }

    pub fn offered_bytes(&self) -> [usize; FLOWS] {
        self.state.lock().queue.offered
    }

    pub fn send_frames(self: &Arc<Self>, shared: &Arc<Shared>, frames: Frames, timing: Timing) {
        let is_first = self.enqueue(shared, frames.messages(), |queue| queue.append(frames));
        if let Some(carrier) = self.carrier().filter(|_| is_first || timing == Timing::Now) {
            carrier.write_soon(timing);
        }
    }

    pub fn expect(self: &Arc<Self>, shared: &Arc<Shared>) {
        let mut state = self.state.lock();
        state.is_expected = state.carrier.is_none();
        self.dial_if_needed(shared, &mut state);
    }

    pub fn hang_up(&self) {
        self.carrier().inspect(|carrier| carrier.close());
    }

    pub fn has_queued(&self) -> bool {
        !self.state.lock().queue.is_empty()
    }

    /// That of the connection which carries its messages.
    pub fn way(&self) -> Option<Way> {
        self.state.lock().carrier.as_ref().map(|carrier| carrier.way)
    }

    pub fn is_heard_directly(&self) -> bool {
        self.carrier().is_some_and(|carrier| carrier.way == Way::Direct && !carrier.is_silent())
    }

    fn carrier(&self) -> Option<Arc<Connection>> {
        self.state.lock().carrier.as_ref()?.connection.upgrade()
    }

    /// True if the queue was empty, so that nobody has woken the writer yet.
    fn enqueue(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        messages: usize,
        add: impl FnOnce(&mut Frames),
    ) -> bool {
        let counters = &shared.counters;
        let mut state = self.state.lock();
        let (queued, offered) = (state.queue.bytes().len(), state.queue.offered);
        let of_all = || {
            counters.queued_bytes.get().saturating_sub(shared.offered_bytes.iter().map(Counter::get).sum())
        };
        let sent = queued - offered.iter().sum::<usize>();
        let full = sent >= QUEUE_BYTES || (sent >= SHORT_QUEUE_BYTES && of_all() >= ALL_QUEUES_BYTES);
        if full || state.has_overflowed {
            counters.messages_dropped.add(messages);
            state.has_overflowed = true;
            state.reset_if_overflowed();
            return false;
        }
        add(&mut state.queue);
        (0..FLOWS).for_each(|flow| shared.offered_bytes[flow].add(state.queue.offered[flow] - offered[flow]));
        counters.queued_bytes.add(state.queue.bytes().len() - queued);
        self.dial_if_needed(shared, &mut state);
        queued == 0
    }

    /// All that has gathered, if `connection` is the carrier.
    pub fn take(&self, shared: &Shared, connection: &Connection) -> Frames {
        let mut state = self.state.lock();
        if state.is_carrier(connection) && !state.has_overflowed {
            state.take_queue(shared)
        } else {
            Frames::default()
        }
    }

    /// The same for the next part of a long message.
    pub fn take_part(&self, shared: &Shared, connection: &Connection) -> Frames {
        let mut state = self.state.lock();
        if state.long.is_empty() || !state.is_carrier(connection) {
            return Frames::default();
        }
        state.change_long(shared, Outgoing::next_part)
    }

    /// Makes a new connection the carrier, unless both sides have just dialled at once. Otherwise the peer
    /// has restarted or given the old one up, or a detour is no longer needed.
    pub fn connected(&self, shared: &Shared, connection: &Arc<Connection>, boot: u64) {
        let mut state = self.state.lock();
        let restarted = state.carrier.as_ref().is_some_and(|old| old.boot != boot);
        let way = connection.way;
        let gives_way = |old: &Carrier| {
            old.since.elapsed() >= SILENCE_LIMIT || (old.way, way) == (Way::Detour, Way::Direct)
        };
        if restarted || state.carrier.as_ref().is_none_or(gives_way) {
            state.carrier =
                Some(Carrier { connection: Arc::downgrade(connection), way, boot, since: Instant::now() });
            state.long.start_again();
            connection.wake_writer();
            state.reset_if_overflowed();
        }
        state.outage = None;
        drop(state);
        self.detours.reset_backoff();
        if restarted {
            shared.handler.on_link_down(self.id);
        }
    }

    /// `connection` is closing in good order. What is queued takes the next one.
    pub fn release(self: &Arc<Self>, shared: &Arc<Shared>, connection: &Connection) {
        let mut state = self.state.lock();
        if state.is_carrier(connection) {
            state.carrier = None;
            state.long.start_again();
            self.dial_if_needed(shared, &mut state);
        }
    }

    /// `connection` broke, or none could be made. That matters only if no other carries the queue.
    pub fn fail(&self, shared: &Shared, connection: Option<&Connection>, error: &Error) {
        let mut state = self.state.lock();
        if !state.depends_on(connection) {
            return;
        }
        state.carrier = None;
        state.has_overflowed = false;
        shared.counters.link_failures.add(1);
        state.long.start_again();
        state.drop_waiting(shared);
        let address = state.outage.is_none().then(|| state.address.clone().unwrap_or_default());
        let most = if matches!(error, Error::Busy(_)) { MAX_BUSY_BACKOFF } else { MAX_BACKOFF };
        let report = state.back_off(most.max(self.leeway(shared)));
        drop(state);
        if let Some(address) = address {
            tracing::info!(peer = self.id, address, %error, "the link to a node is down");
        }
        if report {
            shared.handler.on_link_down(self.id);
        }
        if error.is_absence() {
            shared.handler.on_absent(self.id);
        }
    }

    /// `connection` is silent, or none has been made yet, but it is too soon to give up. The senders turn elsewhere, and
    /// the peer is spared their stale messages.
    pub fn lapse(&self, shared: &Shared, connection: Option<&Connection>) {
        let mut state = self.state.lock();
        if state.depends_on(connection) {
            state.drop_waiting(shared);
            drop(state);
            shared.handler.on_link_down(self.id);
        }
    }

    /// When the dialling task should try next, or `None` if it must end.
    pub fn next_attempt(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        state.dialling = state.is_stranded();
        state.is_expected = false;
        state.dialling.then(|| state.outage.as_ref().map_or_else(Instant::now, |outage| outage.retry_at))
    }

    fn dial_if_needed(self: &Arc<Self>, shared: &Arc<Shared>, state: &mut State) {
        if state.is_stranded() && !state.dialling {
            state.dialling = true;
            shared.spawn(dial::reach(shared.clone(), self.clone()));
        }
    }
}

impl State {
    fn is_carrier(&self, connection: &Connection) -> bool {
        self.carrier.as_ref().is_some_and(|carrier| std::ptr::eq(carrier.connection.as_ptr(), connection))
    }

    /// Whether the queue waits for `connection`, or for a dial if that is `None`.
    fn depends_on(&self, connection: Option<&Connection>) -> bool {
        connection.map_or(self.carrier.is_none(), |connection| self.is_carrier(connection))
    }

    fn reset_if_overflowed(&self) {
        let carrier = self.carrier.as_ref().filter(|_| self.has_overflowed);
        carrier.and_then(|it| it.connection.upgrade()).inspect(|it| it.overflowed.notify_one());
    }

    fn is_stranded(&self) -> bool {
        self.carrier.is_none() && (self.is_expected || !self.queue.is_empty() || !self.long.is_empty())
    }

    fn take_queue(&mut self, shared: &Shared) -> Frames {
        shared.counters.queued_bytes.subtract(self.queue.bytes().len());
        (0..FLOWS).for_each(|flow| shared.offered_bytes[flow].subtract(self.queue.offered[flow]));
        std::mem::take(&mut self.queue)
    }

    fn drop_waiting(&mut self, shared: &Shared) {
        let dropped = self.take_queue(shared).messages() + self.change_long(shared, Outgoing::drop_unbegun);
        shared.counters.messages_dropped.add(dropped);
    }

    fn change_long<T>(&mut self, shared: &Shared, change: impl FnOnce(&mut Outgoing) -> T) -> T {
        let (before, result) = (self.long.bytes(), change(&mut self.long));
        shared.long_bytes.add(self.long.bytes());
        shared.long_bytes.subtract(before);
        result
    }

    /// Puts off the next attempt, and returns whether it is time to tell the handler again.
    fn back_off(&mut self, most: Duration) -> bool {
        let now = Instant::now();
        let outage =
            self.outage.get_or_insert(Outage { backoff: MIN_BACKOFF, retry_at: now, report_at: now });
        outage.retry_at = now + outage.backoff.min(most).mul_f64(rand::random());
        outage.backoff = (outage.backoff * 4).min(most);
        let report = outage.report_at <= now;
        if report {
            outage.report_at = now + REPORT_INTERVAL;
        }
        report
    }
}
