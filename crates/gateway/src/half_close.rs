//! A client may end its side of a connection after its request, and still read the answer.
//!
//! That looks the same as a client that has left, whose long wait or watch must end. So hyper, which takes either for
//! leaving, learns of the end only once the answer is written, or after a grace.

use std::cell::Cell;
use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tidewell_model::ApiError;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// Long enough for an answer that waits out a failover. A client that has left keeps its room for as long.
const GRACE: Duration = Duration::from_secs(4);

tokio::task_local! {
    /// Whether the client of the connection that the task serves has ended its side.
    static HAS_ENDED: Cell<bool>;
}

pub fn watching<F: Future>(connection: F) -> impl Future<Output = F::Output> {
    HAS_ENDED.scope(Cell::new(false), connection)
}

/// For a change of the whole cluster that has no key. A client that has given up on it may have repeated it elsewhere, and
/// made other changes since.
pub async fn check_client_waits() -> std::result::Result<(), ApiError> {
    // The connection reads on meanwhile, and so finds an end that has waited behind the request.
    tokio::task::yield_now().await;
    match HAS_ENDED.try_with(Cell::get) {
        Ok(true) => {
            Err(crate::calls::unavailable("keep both sides of the connection open until the answer has come"))
        }
        _ => Ok(()),
    }
}

pub struct HalfClosing<'a, S> {
    stream: Pin<&'a mut S>,
    /// Set from a request's head until its answer begins.
    is_answering: &'a AtomicBool,
    is_write_blocked: bool,
    /// Runs from the end of the client's side.
    grace: Option<Pin<Box<Sleep>>>,
}

impl<'a, S> HalfClosing<'a, S> {
    pub fn new(stream: Pin<&'a mut S>, is_answering: &'a AtomicBool) -> Self {
        Self { stream, is_answering, is_write_blocked: false, grace: None }
    }

    fn note_write<T>(&mut self, cx: &Context<'_>, written: Poll<T>) -> Poll<T> {
        self.is_write_blocked = written.is_pending();
        if written.is_ready() && !self.is_answering.load(Relaxed) && self.grace.take().is_some() {
            cx.waker().wake_by_ref();
        }
        written
    }
}

impl<S: AsyncRead> AsyncRead for HalfClosing<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        let room = buffer.remaining();
        ready!(self.stream.as_mut().poll_read(cx, buffer))?;
        if buffer.remaining() == room && (self.is_write_blocked || self.is_answering.load(Relaxed)) {
            _ = HAS_ENDED.try_with(|it| it.set(true));
            ready!(self.grace.get_or_insert_with(|| Box::pin(sleep(GRACE))).as_mut().poll(cx));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite> AsyncWrite for HalfClosing<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<Result<usize>> {
        let written = self.stream.as_mut().poll_write(cx, bytes);
        self.note_write(cx, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        let written = self.stream.as_mut().poll_write_vectored(cx, parts);
        self.note_write(cx, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
        let flushed = self.stream.as_mut().poll_flush(cx);
        self.note_write(cx, flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
        self.stream.as_mut().poll_shutdown(cx)
    }
}
