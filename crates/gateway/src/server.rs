//! Connections. Their number, the size of a request's head and every wait for a client are bounded.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

use crate::counted::Counted;
use crate::departure::Phase;
use crate::half_close::{self, HalfClosing};
use crate::{Gateway, api, live, socket};

const HEAD_BYTES: usize = 32 * 1024;
/// Also ends idle connections. It is longer than the 90 s for which common clients keep theirs, so
/// that the client closes first and no request meets a closing connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(100);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// A socket takes more once half of this has left. Otherwise that needs a third of a buffer that grows to
/// megabytes, and a slow client would look like one that takes nothing.
const UNSENT_BYTES: u32 = 128 * 1024;
const TLS_TIMEOUT: Duration = Duration::from_secs(10);
const LINGER: Duration = Duration::from_secs(2);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub async fn accept(
    gateway: Arc<Gateway>,
    listener: TcpListener,
    max_connections: usize,
    tls: Option<TlsAcceptor>,
) {
    let room = Arc::new(Semaphore::new(max_connections));
    while let Ok(place) = room.clone().acquire_owned().await {
        let accepted = tokio::select! {
            biased;
            accepted = listener.accept() => accepted,
            () = gateway.departure.reaches(Phase::Closing) => return,
        };
        match accepted {
            Ok((stream, _)) => {
                let (gateway, tls) = (gateway.clone(), tls.clone());
                gateway.metrics.connections.inc();
                tokio::spawn(live::shared_with_writers(Box::pin(async move {
                    if let Err(error) = serve_socket(&gateway, stream, tls).await {
                        tracing::debug!(%error, "a client's connection ended");
                    }
                    gateway.metrics.connections.dec();
                    drop(place);
                })));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_socket(
    gateway: &Arc<Gateway>,
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    let stream = Counted { tcp: stream, writes: &gateway.metrics.writes };
    let Some(tls) = tls else { return converse(gateway, stream).await };
    // Boxed, so that a plain connection does not pay for the size of TLS's state.
    Box::pin(async { converse(gateway, timeout(TLS_TIMEOUT, tls.accept(stream)).await??).await }).await
}

pub async fn converse(
    gateway: &Arc<Gateway>,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> std::io::Result<()> {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let mut stream = pin!(stream);
    let (is_socket, is_answering) = (AtomicBool::new(false), AtomicBool::new(false));
    let answer = |request| async {
        let mut reply = api::answer(gateway, request).await;
        is_answering.store(false, Ordering::Relaxed);
        // After its Back button a browser reuses any answer that it has stored, whoever has signed in since.
        reply.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
        // Behind a balancer, only a new connection can reach another node.
        let is_out =
            reply.status() == StatusCode::SERVICE_UNAVAILABLE && gateway.backend.readiness().is_err();
        if is_out || gateway.departure.has_reached(Phase::Closing) {
            reply.headers_mut().entry(CONNECTION).or_insert(HeaderValue::from_static("close"));
        }
        is_socket.store(reply.status() == StatusCode::SWITCHING_PROTOCOLS, Ordering::Relaxed);
        Ok::<_, Infallible>(reply)
    };
    let service = service_fn(|request| {
        is_answering.store(true, Ordering::Relaxed);
        answer(request)
    });
    // After a handshake hyper just stops, and leaves the stream open. Clients send nothing until then.
    let mut connection = Box::pin(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEAD_TIMEOUT)
            .max_buf_size(HEAD_BYTES)
            .serve_connection(TokioIo::new(HalfClosing::new(stream.as_mut(), &is_answering)), service),
    );
    let ended = tokio::select! {
        biased;
        ended = half_close::watching(&mut connection) => ended,
        () = gateway.departure.reaches(Phase::Ending) => {
            connection.as_mut().graceful_shutdown();
            connection.as_mut().await
        }
    };
    drop(connection);
    if ended.is_ok() && is_socket.into_inner() {
        Box::pin(socket::converse(gateway, stream.as_mut())).await;
    }
    // Closing with unread bytes resets the connection, and the client would not see why it was refused.
    // This side ends first, or a client would send its next request into the drain.
    let linger = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(LINGER, linger).await;
    ended.map_err(std::io::Error::other)
}
