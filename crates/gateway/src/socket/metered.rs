//! Charges the message that is arriving to the memory for bodies, as an upload over HTTP is.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tidewell_model::Name;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::http::{BodyMemory, Tab};

const CONTROL_HEADER_BYTES: usize = 6;

pub struct Metered<'a, S> {
    stream: S,
    memory: &'a BodyMemory,
    space: Option<Name>,
    tab: Tab,
}

impl<'a, S> Metered<'a, S> {
    pub fn new(stream: S, memory: &'a BodyMemory) -> Self {
        Self { stream, memory, space: None, tab: Tab::default() }
    }

    pub fn charge_to(&mut self, space: Option<&Name>) {
        self.space = space.cloned();
    }

    pub fn end_message(&mut self) {
        self.tab = Tab::default();
    }

    /// A ping or a pong may come amid a message's pieces, so it ends only its own charge.
    pub fn end_control_frame(&mut self, payload_bytes: usize) {
        self.tab.refund(CONTROL_HEADER_BYTES + payload_bytes);
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<'_, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), buffer.filled().len());
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
        let account = this.memory.account(this.space.as_deref().unwrap_or_default());
        let charged = this.tab.add(account, buffer.filled().len() - before);
        Poll::Ready(charged.map_err(|error| io::Error::other(error.message)))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
