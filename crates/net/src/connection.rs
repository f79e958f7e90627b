//! An established connection: one task that reads, writes and watches.
//!
//! Closing in good order loses nothing. A side stops taking from the queue, finishes its write, says so in
//! TLS, and reads on until the other has done the same.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use crate::frame::Frames;
use crate::handshake::{Session, Way};
use crate::leeway::LEEWAY_WHILE_ALL_ARRIVES;
use crate::parts::Incoming;
use crate::peer::Peer;
use crate::pulse::{Pulse, SILENCE_LIMIT, TICK, Verdict};
use crate::stream::Stream;
use crate::transport::{Shared, Timing};
use crate::{Admission, Error, frame};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Linux holds an acknowledgement back for up to 200 ms.
const TIME_TO_ACKNOWLEDGE: Duration = TICK.saturating_mul(3);

pub struct Connection {
    shared: Arc<Shared>,
    peer: Arc<Peer>,
    pulse: Arc<Pulse>,
    stream: Stream,
    pub way: Way,
    /// When it last took messages from the queue.
    written_at: Mutex<Option<Instant>>,
    in_a_hurry: AtomicBool,
    closing: AtomicBool,
    pub overflowed: Notify,
}

pub fn start(shared: &Arc<Shared>, session: Session) -> Weak<Connection> {
    let pulse = Arc::<Pulse>::default();
    let connection = Arc::new(Connection {
        shared: shared.clone(),
        peer: shared.peer(session.peer.id),
        stream: Stream::new(session.stream, pulse.clone()),
        pulse,
        way: session.way,
        written_at: Mutex::default(),
        in_a_hurry: AtomicBool::new(false),
        closing: AtomicBool::new(false),
        overflowed: Notify::new(),
    });
    shared.counters.connections_made.add(1);
    shared.counters.open_connections.add(1);
    connection.peer.connected(shared, &connection, session.peer.boot);
    shared.spawn(connection.clone().run(session.handshake_time, session.badge, session.peer.badge));
    Arc::downgrade(&connection)
}

impl Connection {
    /// Has the task write what is queued, once the connection has rested.
    pub fn wake_writer(&self) {
        self.pulse.wake_writer.notify_one();
    }

    /// Has what is queued written, by the calling thread if that need not wait.
    pub fn write_soon(&self, timing: Timing) {
        if timing == Timing::NextTick && self.rests_until().is_some_and(|until| Instant::now() < until) {
            self.wake_writer();
        } else if !self.stream.try_write(|| self.take_queue(), &self.shared.counters) {
            self.in_a_hurry.store(true, Relaxed);
            self.wake_writer();
        }
    }

    /// A write costs both ends a system call and wakes a few threads, whatever it carries. So writes keep the
    /// node's period apart, and the first after a rest goes at once.
    fn rests_until(&self) -> Option<Instant> {
        self.written_at.lock().map(|at| at + self.shared.period())
    }

    async fn run(self: Arc<Self>, handshake_time: Duration, ours: watch::Receiver<Vec<u8>>, theirs: Vec<u8>) {
        let result = tokio::select! {
            biased;
            () = self.overflowed.notified() => Err(Error::Overflow),
            error = self.judge_again(ours, &theirs) => Err(error),
            result = async { tokio::try_join!(self.read(), self.write()) } => result,
            error = self.watch(handshake_time) => Err(error),
        };
        if let Err(error) = result {
            self.stream.reset_on_close();
            self.peer.fail(&self.shared, Some(&self), &error);
        }
        self.shared.counters.open_connections.subtract(1);
    }

    /// Ends once a new badge of this node's rules the peer out.
    async fn judge_again(&self, mut ours: watch::Receiver<Vec<u8>>, theirs: &[u8]) -> Error {
        loop {
            ours.changed().await.expect("the connection keeps the sender alive");
            match self.shared.handler.admit(self.peer.id, theirs) {
                Admission::Lasting => {}
                Admission::Provisional => self.close(),
                Admission::Refused(reason) => return Error::Refused(reason),
            }
        }
    }

    async fn read(&self) -> Result<(), Error> {
        let max_bytes = frame::FULL_BYTES + self.shared.config.max_message_bytes;
        let mut incoming = Incoming::default();
        while let Some((part, frame)) =
            frame::read(&mut &self.stream, max_bytes, || self.pulse.heard_messages()).await?
        {
            self.pulse.heard_frame();
            self.shared.counters.bytes_received.add(frame.len());
            if let Some(frame) = incoming.add(part, frame, max_bytes)?.filter(|it| !it.is_empty())
                && !self.shared.handler.on_frame(self.peer.id, frame)
            {
                return Err(Error::Overflow);
            }
        }
        self.close();
        Ok(())
    }

    async fn write(&self) -> Result<(), Error> {
        loop {
            self.pulse.wake_writer.notified().await;
            self.rest().await;
            if self.closing.load(Relaxed) {
                return Ok(self.stream.shut_down(&self.shared.counters).await?);
            }
            let take = || match self.take_queue_and_a_part() {
                frames if frames.is_empty() && self.pulse.take_debt() => {
                    self.shared.counters.writes.add(1);
                    Frames::sign_of_life()
                }
                frames => frames,
            };
            self.stream.write(take, &self.shared.counters).await?;
        }
    }

    async fn rest(&self) {
        while !self.in_a_hurry.swap(false, Relaxed)
            && self.peer.has_queued()
            && let Some(rested) = self.rests_until().filter(|&rested| Instant::now() < rested)
            && timeout_at(rested, self.pulse.wake_writer.notified()).await.is_ok()
        {}
    }

    /// A silent peer is sent nothing more, so one that is only behind can catch up.
    fn take_queue(&self) -> Frames {
        if self.pulse.is_silent() {
            return Frames::default();
        }
        let (frames, counters) = (self.peer.take(&self.shared, self), &self.shared.counters);
        if !frames.is_empty() {
            counters.writes.add(1);
            counters.messages_sent.add(frames.messages());
            counters.bytes_sent.add(frames.bytes().len());
            *self.written_at.lock() = Some(Instant::now());
        }
        frames
    }

    /// Only the task takes parts, so that no sender's thread spends its time on them.
    fn take_queue_and_a_part(&self) -> Frames {
        let mut frames = self.take_queue();
        let part =
            if self.pulse.is_silent() { Frames::default() } else { self.peer.take_part(&self.shared, self) };
        if !part.is_empty() {
            self.shared.counters.writes.add(usize::from(frames.is_empty()));
            self.shared.counters.bytes_sent.add(part.bytes().len());
            frames.append(part);
            self.in_a_hurry.store(true, Relaxed);
            self.wake_writer();
        }
        frames
    }

    async fn watch(&self, round_trip: Duration) -> Error {
        let on_clogged = || self.shared.handler.on_clogged(self.peer.id);
        let mut all_arrives = false;
        let bears_with = |overdue: Duration| {
            let since_sign = overdue.as_millis() % SILENCE_LIMIT.as_millis();
            if since_sign == TIME_TO_ACKNOWLEDGE.as_millis() {
                // On a detour, it is the third node's machine that acknowledges.
                all_arrives = self.way == Way::Direct
                    && overdue < LEEWAY_WHILE_ALL_ARRIVES
                    && self.stream.has_all_arrived();
            }
            let bears = overdue < TIME_TO_ACKNOWLEDGE
                || all_arrives
                || overdue + TICK <= self.peer.leeway(&self.shared);
            if bears && since_sign == 0 {
                self.peer.lapse(&self.shared, Some(self));
                // The next look finds it unacknowledged, if the machine has gone meanwhile.
                self.pulse.show_life();
            }
            bears
        };
        if let Verdict::Idle =
            self.pulse.watch(round_trip, self.shared.started_at, on_clogged, bears_with).await
        {
            self.close();
            tokio::time::sleep(CLOSE_TIMEOUT).await;
        }
        Error::Silent
    }

    pub fn is_silent(&self) -> bool {
        self.pulse.is_silent()
    }

    pub fn close(&self) {
        self.peer.release(&self.shared, self);
        self.closing.store(true, Relaxed);
        self.wake_writer();
    }
}
