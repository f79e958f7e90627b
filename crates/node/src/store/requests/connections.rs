//! The connections that programs' requests go over. Each has one owner, and closes when that drops it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::Uri;
use http_body_util::Full;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::{Connected, Connection as Described, HttpConnector};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};
use tower_service::Service;

use super::Reach;
use crate::clock::Clock;
use crate::https::cryptography;
use crate::store::resolver::Resolver;

/// For the look-up, TCP and TLS together. The host is not at work on an answer yet, so a request's timeout does not apply.
const CONNECTING: Duration = Duration::from_secs(30);
/// The system would take a whole body at once, and a slow upload would then look like silence.
const UNSENT_BYTES: u32 = 16 << 10;
const RESPONSE_HEADERS: usize = 1_000;

pub struct Connection {
    pub sender: SendRequest<Full<Bytes>>,
    pub silence: Silence,
    task: AbortHandle,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub struct Dialler(HttpsConnector<Connector>);

impl Dialler {
    pub fn new(is_secure: bool, reach: Reach, clock: Clock) -> Result<Self, rustls::Error> {
        let tls = ClientConfig::builder_with_details(cryptography().into(), Arc::new(clock))
            .with_safe_default_protocol_versions()?;
        let tls = match is_secure {
            true => tls.with_platform_verifier()?,
            false => tls.with_root_certificates(RootCertStore::empty()),
        };
        let mut tcp = HttpConnector::new_with_resolver(Resolver::of_the_system(reach));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let https = HttpsConnectorBuilder::new().with_tls_config(tls.with_no_client_auth());
        Ok(Self(https.https_or_http().enable_http1().wrap_connector(Connector(tcp))))
    }

    pub async fn dial(&self, origin: Uri) -> anyhow::Result<Connection> {
        let Ok(stream) = timeout(CONNECTING, self.0.clone().call(origin)).await else {
            anyhow::bail!("connecting timed out");
        };
        let (stream, mut extras) = (stream.map_err(anyhow::Error::from_boxed)?, http::Extensions::new());
        stream.connected().get_extras(&mut extras);
        let silence = extras.remove().expect("each stream is watched");
        // A head that cannot be read is final, so take all that browsers do.
        let (sender, exchanges) = Builder::new()
            .max_headers(RESPONSE_HEADERS)
            .allow_obsolete_multiline_headers_in_responses(true)
            .allow_spaces_after_header_name_in_responses(true)
            .ignore_invalid_headers_in_responses(true)
            .handshake(stream)
            .await?;
        Ok(Connection { sender, silence, task: tokio::spawn(exchanges).abort_handle() })
    }
}

/// Certificates are judged by the cluster's time, and one that may have expired is refused.
impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_millis(self.now().latest())))
    }
}

#[derive(Clone)]
struct Connector(HttpConnector<Resolver>);

impl Service<Uri> for Connector {
    type Response = TokioIo<Watched>;
    type Error = anyhow::Error;
    type Future = BoxFuture<'static, anyhow::Result<Self::Response>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<anyhow::Result<()>> {
        self.0.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.0.call(uri);
        Box::pin(async move { Ok(TokioIo::new(Watched::new(connecting.await?.into_inner())?)) })
    }
}

/// One for both directions, since the wait for an answer begins while its request is still being sent.
#[derive(Clone)]
pub struct Silence(Arc<Mutex<Instant>>);

impl Silence {
    pub fn since(&self) -> Instant {
        *self.0.lock()
    }
}

struct Watched {
    stream: TcpStream,
    silence: Silence,
}

impl Watched {
    fn new(stream: TcpStream) -> io::Result<Self> {
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        Ok(Self { stream, silence: Silence(Arc::new(Mutex::new(Instant::now()))) })
    }

    fn watch<T>(&self, poll: Poll<T>) -> Poll<T> {
        if poll.is_ready() {
            *self.silence.0.lock() = Instant::now();
        }
        poll
    }
}

impl Described for Watched {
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
        self.watch(poll)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.watch(poll)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
