//! Connections. Their number, the size of a request's head and every wait for a client are bounded.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;

use crate::{Gateway, api};

/// Further ones wait in the listener's backlog.
const CONNECTIONS: usize = 65_536;
const HEAD_BYTES: usize = 32 * 1024;
/// Also ends idle connections. It is longer than the 90 s for which common clients keep theirs, so
/// that the client closes first and no request meets a closing connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(100);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const LINGER: Duration = Duration::from_secs(2);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub async fn accept(gateway: Arc<Gateway>, listener: TcpListener) {
    let room = Arc::new(Semaphore::new(CONNECTIONS));
    while let Ok(place) = room.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => {
                let gateway = gateway.clone();
                tokio::spawn(async move {
                    gateway.metrics.connections.inc();
                    let served = async { stream.set_nodelay(true).and(converse(&gateway, stream).await) };
                    if let Err(error) = served.await {
                        tracing::debug!(%error, "a client's connection ended");
                    }
                    gateway.metrics.connections.dec();
                    drop(place);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

pub async fn converse(gateway: &Gateway, stream: impl AsyncRead + AsyncWrite + Unpin) -> std::io::Result<()> {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let mut stream = pin!(stream);
    let service = service_fn(|request| async { Ok::<_, Infallible>(api::answer(gateway, request).await) });
    let ended = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .max_buf_size(HEAD_BYTES)
        .serve_connection(TokioIo::new(stream.as_mut()), service)
        .await;
    // Closing with unread bytes resets the connection, and the client would not see why it was refused.
    let _ = timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    ended.map_err(std::io::Error::other)
}
