//! An established connection: one task that reads, writes and watches.
//!
//! Closing in good order loses nothing. A side stops taking from the queue, finishes its write, says so in
//! TLS, and reads on until the other has done the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::handshake::Session;
use crate::pace::Pace;
use crate::peer::Peer;
use crate::pulse::{Pulse, Verdict};
use crate::transport::Shared;
use crate::{Error, frame};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

struct Connection {
    shared: Arc<Shared>,
    peer: Arc<Peer>,
    pulse: Arc<Pulse>,
    closing: AtomicBool,
}

pub fn start(shared: &Arc<Shared>, session: Session) {
    let connection = Connection {
        shared: shared.clone(),
        peer: shared.peer(session.peer.id),
        pulse: Arc::default(),
        closing: AtomicBool::new(false),
    };
    shared.counters.connections_made.add(1);
    shared.counters.open_connections.add(1);
    connection.peer.connected(shared, &connection.pulse, session.peer.boot);
    shared.spawn(connection.run(session));
}

impl Connection {
    async fn run(self, mut session: Session) {
        let (reader, writer) = tokio::io::split(&mut session.stream);
        let result = tokio::select! {
            biased;
            result = async { tokio::try_join!(self.read(reader), self.write(writer)) } => result,
            error = self.watch(session.handshake_time) => Err(error),
        };
        if let Err(error) = result {
            // Resets the connection, or the kernel would deliver what it holds whenever the peer returns.
            session.stream.get_ref().0.set_zero_linger().ok();
            self.peer.fail(&self.shared, Some(&self.pulse), &error);
        }
        self.shared.counters.open_connections.subtract(1);
    }

    async fn read(&self, mut stream: impl AsyncRead + Unpin) -> Result<(), Error> {
        let max_bytes = frame::FULL_BYTES + self.shared.config.max_message_bytes;
        while let Some(frame) = frame::read(&mut stream, max_bytes, || self.pulse.heard_messages()).await? {
            self.pulse.heard_anything();
            if !frame.is_empty() {
                self.shared.counters.bytes_received.add(frame.len());
                self.shared.handler.on_frame(self.peer.id, &frame);
            }
        }
        self.close();
        Ok(())
    }

    async fn write(&self, mut stream: impl AsyncWrite + Unpin) -> Result<(), Error> {
        let counters = &self.shared.counters;
        let mut pace = Pace::new(counters.messages_sent.get());
        loop {
            self.pulse.wake_writer.notified().await;
            if self.closing.load(Relaxed) {
                return Ok(stream.shutdown().await?);
            }
            let frames = self.peer.take(&self.shared, &self.pulse);
            if !frames.is_empty() {
                counters.writes.add(1);
                counters.messages_sent.add(frames.messages());
                counters.bytes_sent.add(frames.bytes().len());
                self.pulse.began_writing();
                stream.write_all(frames.bytes()).await?;
                stream.flush().await?;
                self.pulse.wrote_messages();
                drop(frames);
                pace.rest(counters.messages_sent.get()).await;
            } else if self.pulse.take_debt() {
                stream.write_all(&frame::EMPTY).await?;
                stream.flush().await?;
            }
        }
    }

    async fn watch(&self, round_trip: Duration) -> Error {
        if let Verdict::Idle = self.pulse.watch(round_trip).await {
            self.close();
            tokio::time::sleep(CLOSE_TIMEOUT).await;
        }
        Error::Silent
    }

    fn close(&self) {
        self.closing.store(true, Relaxed);
        self.peer.release(&self.shared, &self.pulse);
        self.pulse.wake_writer.notify_one();
    }
}
