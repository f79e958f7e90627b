//! The connections that programs' requests go over. Each knows since when nothing has crossed it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::Context as _;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::Uri;
use http_body_util::Full;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tidewell_model::limits;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tower_service::Service;

use super::Reach;
use crate::https::cryptography;
use crate::store::resolver::Resolver;

/// A host that cannot be reached is not at work on an answer, so a request's longer timeout does not apply.
const CONNECTING: Duration = Duration::from_secs(30);
/// Ends a connection that no attempt waits for, such as one that was begun before another became free.
const LONGEST_SILENCE: Duration = Duration::from_millis(limits::REQUEST_ATTEMPT_MS);
const IDLE: Duration = Duration::from_secs(25);
/// The system would take a whole body at once, and a slow upload would then look like silence.
const UNSENT_BYTES: u32 = 16 << 10;
const RESPONSE_HEADERS: usize = 1_000;

/// It follows no redirect and uses no proxy.
pub type Client = hyper_util::client::legacy::Client<HttpsConnector<Connector>, Full<Bytes>>;

pub fn new_client(is_secure: bool, reach: Reach) -> Result<Client, rustls::Error> {
    let tls =
        ClientConfig::builder_with_provider(cryptography().into()).with_safe_default_protocol_versions()?;
    let tls = match is_secure {
        true => tls.with_platform_verifier()?,
        false => tls.with_root_certificates(RootCertStore::empty()),
    };
    let mut tcp = HttpConnector::new_with_resolver(Resolver::of_the_system(reach));
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    let connector = HttpsConnectorBuilder::new()
        .with_tls_config(tls.with_no_client_auth())
        .https_or_http()
        .enable_http1()
        .wrap_connector(Connector(tcp));
    Ok(hyper_util::client::legacy::Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE)
        // A head that cannot be read is final, so take all that browsers do.
        .http1_max_headers(RESPONSE_HEADERS)
        .http1_allow_obsolete_multiline_headers_in_responses(true)
        .http1_allow_spaces_after_header_name_in_responses(true)
        .http1_ignore_invalid_headers_in_responses(true)
        .build(connector))
}

#[derive(Clone)]
pub struct Connector(HttpConnector<Resolver>);

impl Service<Uri> for Connector {
    type Response = TokioIo<Watched>;
    type Error = anyhow::Error;
    type Future = BoxFuture<'static, anyhow::Result<Self::Response>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<anyhow::Result<()>> {
        self.0.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.0.call(uri);
        Box::pin(async move {
            let stream =
                timeout(CONNECTING, connecting).await.ok().context("connecting timed out")??.into_inner();
            Ok(TokioIo::new(Watched::new(stream)?))
        })
    }
}

/// One timer for both directions, since the wait for an answer begins while its request is still being sent.
#[derive(Clone)]
pub struct Silence(Arc<Mutex<Pin<Box<Sleep>>>>);

impl Silence {
    pub fn since(&self) -> Instant {
        self.0.lock().deadline() - LONGEST_SILENCE
    }

    /// Fails the connection, even if it is stuck in a write.
    pub fn give_up(&self) {
        self.0.lock().as_mut().reset(Instant::now());
    }
}

pub struct Watched {
    stream: TcpStream,
    silence: Silence,
}

impl Watched {
    fn new(stream: TcpStream) -> io::Result<Self> {
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        Ok(Self { stream, silence: Silence(Arc::new(Mutex::new(Box::pin(sleep(LONGEST_SILENCE))))) })
    }

    fn watch<T>(&mut self, context: &mut Context<'_>, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        let mut timer = self.silence.0.lock();
        if poll.is_ready() {
            timer.as_mut().reset(Instant::now() + LONGEST_SILENCE);
            return poll;
        }
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl Connection for Watched {
    fn connected(&self) -> Connected {
        self.stream.connected().extra(self.silence.clone())
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.watch(context, poll)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.watch(context, poll)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
