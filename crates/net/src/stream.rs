//! A connection's encrypted stream, which its task reads and any thread may write.
//!
//! A thread that writes for itself spares the task a wake-up. It never waits: what the socket does not take
//! at once is left to the task, and nobody else touches the stream's writing side until that has gone out.
//! Frames are taken from the peer's queue under the stream's lock, so they leave in order.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use crate::Counters;
use crate::frame::Frames;
use crate::pulse::Pulse;
use crate::socket::Socket;

pub struct Stream {
    pulse: Arc<Pulse>,
    state: Mutex<State>,
}

struct State {
    tls: Box<TlsStream<Socket>>,
    /// Stays until the kernel has all of it.
    outgoing: Frames,
    written: usize,
    is_answer: bool,
    /// Met by another thread, and kept for the task.
    failure: Option<io::Error>,
}

impl Stream {
    pub fn new(tls: Box<TlsStream<Socket>>, pulse: Arc<Pulse>) -> Self {
        Self {
            pulse,
            state: Mutex::new(State {
                tls,
                outgoing: Frames::default(),
                written: 0,
                is_answer: false,
                failure: None,
            }),
        }
    }

    /// Writes what `take` gives, unless the stream is in use. False if the task has to go on from here.
    pub fn try_write(&self, take: impl FnOnce() -> Frames, counters: &Counters) -> bool {
        let Some(mut state) = self.state.try_lock().filter(|state| state.outgoing.is_empty()) else {
            return false;
        };
        state.begin(take(), &self.pulse);
        match state.poll_finish(&mut Context::from_waker(Waker::noop()), &self.pulse, counters) {
            Poll::Ready(Ok(())) => return true,
            Poll::Ready(Err(error)) => state.failure = Some(error),
            Poll::Pending => {}
        }
        false
    }

    /// For the task. Finishes what another thread began, and then writes what `take` gives.
    pub async fn write(&self, take: impl FnOnce() -> Frames, counters: &Counters) -> io::Result<()> {
        let mut take = Some(take);
        std::future::poll_fn(|context| {
            let mut state = self.state.lock();
            ready!(state.poll_finish(context, &self.pulse, counters))?;
            let Some(take) = take.take() else { return Poll::Ready(Ok(())) };
            state.begin(take(), &self.pulse);
            state.poll_finish(context, &self.pulse, counters)
        })
        .await
    }

    /// For the task, once the connection no longer carries its peer's queue.
    pub async fn shut_down(&self, counters: &Counters) -> io::Result<()> {
        self.write(Frames::default, counters).await?;
        std::future::poll_fn(|context| Pin::new(&mut self.state.lock().tls).poll_shutdown(context)).await
    }

    pub fn has_all_arrived(&self) -> bool {
        self.state.lock().tls.get_ref().0.has_all_arrived()
    }

    /// Makes closing discard what the kernel holds, which it would otherwise deliver whenever the peer returns.
    pub fn reset_on_close(&self) {
        self.state.lock().tls.get_ref().0.tcp.set_zero_linger().ok();
    }
}

impl State {
    fn begin(&mut self, mut frames: Frames, pulse: &Pulse) {
        if frames.messages() > 0 {
            pulse.began_writing();
            self.is_answer = pulse.take_debt() && frames.mark_as_answer();
        }
        (self.outgoing, self.written) = (frames, 0);
    }

    fn poll_finish(
        &mut self,
        context: &mut Context<'_>,
        pulse: &Pulse,
        counters: &Counters,
    ) -> Poll<io::Result<()>> {
        self.failure.take().map_or(Ok(()), Err)?;
        if self.outgoing.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let began = Instant::now();
        while self.written < self.outgoing.bytes().len() {
            let rest = &self.outgoing.bytes()[self.written..];
            self.written += ready!(Pin::new(&mut self.tls).poll_write(context, rest))?;
        }
        ready!(Pin::new(&mut self.tls).poll_flush(context))?;
        if self.outgoing.messages() > 0 {
            counters.note_write(self.outgoing.bytes().len(), began.elapsed());
        }
        // Under the lock, so that the answer cannot be read before it is awaited.
        if std::mem::take(&mut self.outgoing).messages() > 0 {
            pulse.wrote_messages(self.is_answer);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for &Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state.lock().tls).poll_read(context, buffer)
    }
}
