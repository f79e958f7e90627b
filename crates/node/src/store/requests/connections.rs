//! The connections that programs' requests go over. Each has one owner, and closes when that drops it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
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
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};
use tower_service::Service;

use super::Reach;
use super::inflow::Inflow;
use crate::clock::Clock;
use crate::https::client_config;
use crate::store::resolver::Resolver;

/// For the look-up, TCP and TLS together. The host is not at work on an answer yet, so a request's timeout does not apply.
const CONNECTING: Duration = Duration::from_secs(30);
/// The system would take a whole body at once, and a slow upload would then look like silence.
const UNSENT_BYTES: u32 = 16 << 10;
const RESPONSE_HEADERS: usize = 1_000;

pub struct Connection {
    pub sender: SendRequest<Full<Bytes>>,
    pub silence: Silence,
    pub upload: Upload,
    pub inflow: Inflow,
    /// Its buffer stays as large as an answer has made it.
    pub for_buffer: Option<OwnedSemaphorePermit>,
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
        let tcp = tcp_by(Resolver::of_the_system(reach));
        let https = HttpsConnectorBuilder::new().with_tls_config(client_config(is_secure, clock)?);
        Ok(Self(https.https_or_http().enable_http1().wrap_connector(Connector(tcp))))
    }

    pub async fn dial(&self, origin: Uri) -> anyhow::Result<Connection> {
        let Ok(stream) = timeout(CONNECTING, self.0.clone().call(origin)).await else {
            anyhow::bail!("connecting timed out");
        };
        let (stream, mut extras) = (stream.map_err(anyhow::Error::from_boxed)?, http::Extensions::new());
        stream.connected().get_extras(&mut extras);
        let (silence, upload): (Silence, Upload) = extras.remove().expect("each stream is watched");
        // A head that cannot be read is final, so take all that browsers do.
        let (sender, exchanges) = Builder::new()
            .max_headers(RESPONSE_HEADERS)
            .allow_obsolete_multiline_headers_in_responses(true)
            .allow_spaces_after_header_name_in_responses(true)
            .ignore_invalid_headers_in_responses(true)
            .handshake(stream)
            .await?;
        Ok(Connection {
            sender,
            inflow: silence.1.clone(),
            for_buffer: None,
            silence,
            upload,
            task: tokio::spawn(exchanges).abort_handle(),
        })
    }
}

fn tcp_by<R>(resolver: R) -> HttpConnector<R> {
    let mut tcp = HttpConnector::new_with_resolver(resolver);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    // A host's addresses share it, so a silent one leaves time for the next.
    tcp.set_connect_timeout(Some(CONNECTING));
    tcp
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
pub struct Silence(Arc<Mutex<Instant>>, Inflow);

impl Silence {
    pub fn since(&self) -> Instant {
        if self.1.is_held_up() { Instant::now() } else { *self.0.lock() }
    }
}

/// Whether bytes of a request are waiting for the network.
#[derive(Clone)]
pub struct Upload(watch::Receiver<bool>);

impl Upload {
    pub fn is_held_up(&self) -> bool {
        *self.0.borrow()
    }

    /// Also if the connection closes.
    pub async fn ended(&mut self) {
        _ = self.0.wait_for(|is_held_up| !is_held_up).await;
    }
}

struct Watched {
    stream: TcpStream,
    silence: Silence,
    is_held_up: watch::Sender<bool>,
}

impl Watched {
    fn new(stream: TcpStream) -> io::Result<Self> {
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        Ok(Self {
            stream,
            silence: Silence(Arc::new(Mutex::new(Instant::now())), Inflow::default()),
            is_held_up: watch::Sender::new(false),
        })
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
        self.stream.connected().extra((self.silence.clone(), Upload(self.is_held_up.subscribe())))
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let most = ready!(self.silence.1.poll_room(context, || *self.silence.0.lock() = Instant::now()));
        let before = buffer.filled().len();
        let poll = match most.map(|most| most.min(buffer.remaining())) {
            None => Pin::new(&mut self.stream).poll_read(context, buffer),
            Some(most) => {
                let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
                let poll = Pin::new(&mut self.stream).poll_read(context, &mut part);
                let read = part.filled().len();
                buffer.advance(read);
                poll
            }
        };
        self.silence.1.on_read(buffer.filled().len() - before);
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
        if poll.is_pending() {
            self.is_held_up.send_replace(true);
        }
        self.watch(poll)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_held_up.send_if_modified(std::mem::take);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{Ready, ready};
    use std::net::{SocketAddr, TcpListener};

    use hyper_util::client::legacy::connect::dns::Name;

    use super::*;

    #[derive(Clone)]
    struct Fixed([SocketAddr; 2]);

    impl Service<Name> for Fixed {
        type Response = std::array::IntoIter<SocketAddr, 2>;
        type Error = io::Error;
        type Future = Ready<io::Result<Self::Response>>;

        fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn call(&mut self, _: Name) -> Self::Future {
            ready(Ok(self.0.into_iter()))
        }
    }

    #[tokio::test]
    async fn a_silent_address_leaves_time_for_the_next() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [silent, sound] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        socket2::SockRef::from(&listeners[0]).listen(0).unwrap();
        let _fills_its_queue = std::net::TcpStream::connect(silent).unwrap();
        let connecting = tcp_by(Fixed([silent, sound])).call(Uri::from_static("http://two.invalid"));
        let stream = timeout(CONNECTING, connecting).await.unwrap().unwrap();
        assert_eq!(stream.inner().peer_addr().unwrap(), sound);
    }
}
