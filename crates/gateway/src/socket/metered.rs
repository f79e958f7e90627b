//! Charges the message that is arriving to the memory for bodies, as an upload over HTTP is.
//!
//! A message for which there is no room cannot be cut off without ending the connection. It is taken in under an
//! overdraft, and its request is then refused. Until it has that or the room, nothing more is read.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tidewell_model::{Name, Tenant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::http::{BodyMemory, Charge, READ_TIMEOUT, Tab};

const CONTROL_HEADER_BYTES: usize = 6;
const ROOM_RETRY: Duration = Duration::from_millis(100);

pub struct Metered<'a, S> {
    stream: S,
    memory: &'a BodyMemory,
    space: Option<Name>,
    tenant: Option<Tenant>,
    tab: Tab,
    /// Bytes that have been read, and that the tab had no room for.
    unpaid: usize,
    overdraft: Option<Charge>,
    pause: Option<Pin<Box<Sleep>>>,
    /// Since when the message has held memory that others may need.
    charged_at: Option<Instant>,
}

impl<'a, S> Metered<'a, S> {
    pub fn new(stream: S, memory: &'a BodyMemory) -> Self {
        Self {
            stream,
            memory,
            space: None,
            tenant: None,
            tab: Tab::default(),
            unpaid: 0,
            overdraft: None,
            pause: None,
            charged_at: None,
        }
    }

    pub fn charge_to(&mut self, space: Option<&Name>, tenant: Option<Tenant>) {
        (self.space, self.tenant) = (space.cloned(), tenant);
    }

    pub fn end_message(&mut self) {
        (self.tab, self.unpaid, self.overdraft, self.pause, self.charged_at) = Default::default();
    }

    /// When the message that is arriving must be whole, if it is a large one.
    pub fn deadline(&self) -> Option<Instant> {
        self.charged_at.filter(|_| self.is_charged()).map(|at| at + READ_TIMEOUT)
    }

    fn is_charged(&self) -> bool {
        !self.tab.is_free() || self.overdraft.is_some()
    }

    /// Whether all that has been read is paid for.
    fn pay(&mut self) -> bool {
        if self.unpaid > 0 && self.overdraft.is_none() {
            let was_charged = self.is_charged();
            let account = self.memory.account(self.space.as_deref().unwrap_or_default()).of(self.tenant);
            if self.tab.add(account, self.unpaid).is_err() {
                let Some(overdraft) = account.overdraw() else { return false };
                (self.tab, self.overdraft) = (Tab::default(), Some(overdraft));
            }
            if !was_charged || self.charged_at.is_none() {
                self.charged_at = Some(Instant::now());
            }
        }
        self.unpaid = 0;
        true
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
        while !this.pay() {
            ready!(this.pause.get_or_insert_with(|| Box::pin(sleep(ROOM_RETRY))).as_mut().poll(context));
            this.pause = None;
        }
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
        this.unpaid = buffer.filled().len() - before;
        this.pay();
        Poll::Ready(Ok(()))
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
