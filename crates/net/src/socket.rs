//! A socket that reads ahead.
//!
//! rustls asks for 4 KiB at a time, and each read from the kernel is a system call and often an ACK. A buffered
//! reader would keep its buffer for each of thousands of idle peers. This holds only what is yet to be taken.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_BYTES: usize = 64 << 10;
/// Half of the least time for which Linux holds back an ACK.
const DELAY_ACKS_EVERY: Duration = Duration::from_millis(20);

pub struct Socket {
    pub tcp: TcpStream,
    ahead: Bytes,
    delayed_acks_at: Instant,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, ahead: Bytes::new(), delayed_acks_at: Instant::now() }
    }

    /// Whether the peer's machine has acknowledged all that was written. Only Linux tells.
    pub fn has_all_arrived(&self) -> bool {
        let mut unacknowledged: libc::c_int = 0;
        // SAFETY: the descriptor is open, and this request writes one `int` to the pointer.
        let result = unsafe { libc::ioctl(self.tcp.as_raw_fd(), libc::TIOCOUTQ, &raw mut unacknowledged) };
        result == 0 && unacknowledged == 0
    }

    /// Most messages are soon followed by one the other way, which can carry the ACK. Linux stops waiting for
    /// that whenever it has once waited in vain.
    fn delay_acks(&mut self) -> io::Result<()> {
        if self.delayed_acks_at.elapsed() >= DELAY_ACKS_EVERY {
            self.delayed_acks_at = Instant::now();
            #[cfg(target_os = "linux")]
            self.tcp.set_quickack(false)?;
        }
        Ok(())
    }

    /// Never inlined, so that a poll which finds nothing does not touch so much of the stack.
    #[inline(never)]
    fn poll_refill(&mut self, context: &mut Context<'_>, wanted: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        let mut arrived = ReadBuf::uninit(&mut room);
        ready!(Pin::new(&mut self.tcp).poll_read(context, &mut arrived))?;
        let (first, rest) = arrived.filled().split_at(arrived.filled().len().min(wanted.remaining()));
        wanted.put_slice(first);
        self.delay_acks()?;
        self.ahead = Bytes::copy_from_slice(rest);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        wanted: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.ahead.is_empty() {
            ready!(self.tcp.poll_read_ready(context))?;
            return self.poll_refill(context, wanted);
        }
        let length = self.ahead.len().min(wanted.remaining());
        // Taking all that is left gives up the allocation.
        wanted.put_slice(&self.ahead.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.delay_acks()?;
        Pin::new(&mut self.tcp).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
