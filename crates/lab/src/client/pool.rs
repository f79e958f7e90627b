//! Keep-alive connections and shared WebSockets to one node.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Uri;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{HOST, HeaderValue};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

use super::link::{Fields, Link};
use super::lookout::Vigil;
use super::request::Tap;
use super::{Limits, Response, TransportError};

/// As in common clients. A node closes an idle connection a little later, and a request must not meet that.
const IDLE_LIMIT: Duration = Duration::from_secs(90);

type Connection = SendRequest<Full<Bytes>>;

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// Opens a connection to a simulated node, in place of a socket.
pub type Connector = Arc<dyn Fn() -> anyhow::Result<DuplexStream> + Send + Sync>;

pub(super) struct Pool {
    connector: Option<Connector>,
    address: String,
    host: HeaderValue,
    machine_timeout: Duration,
    /// One for each request under way. A new connection is opened only when none is idle.
    permits: Semaphore,
    /// Each with the time of its last answer. The most recent is last, and is taken first.
    idle: Mutex<Vec<(Instant, Connection)>>,
    links: Mutex<Vec<Link>>,
    pub(super) vigil: Vigil,
}

impl Pool {
    pub(super) fn new(url: &str) -> anyhow::Result<Self> {
        let expected = || format!("{url:?} is not a node's URL: expected http://HOST:PORT");
        let uri: Uri = url.parse().with_context(expected)?;
        ensure!(uri.scheme_str() == Some("http") && uri.path() == "/", expected());
        let address = format!("{}:{}", uri.host().with_context(expected)?, uri.port_u16().unwrap_or(80));
        Ok(Self {
            connector: None,
            host: address.parse().with_context(expected)?,
            address,
            machine_timeout: Limits::default().machine_timeout,
            permits: Semaphore::new(Limits::default().connections_per_node),
            idle: Mutex::default(),
            links: Mutex::default(),
            vigil: Vigil::default(),
        })
    }

    /// A pool for the same node, with no connection yet.
    pub(super) fn renewed(&self, limits: Limits) -> Self {
        Self {
            connector: self.connector.clone(),
            address: self.address.clone(),
            host: self.host.clone(),
            machine_timeout: limits.machine_timeout,
            permits: Semaphore::new(limits.connections_per_node),
            idle: Mutex::default(),
            links: Mutex::default(),
            vigil: Vigil::default(),
        }
    }

    pub(super) fn through(self, connector: Connector) -> Self {
        Self { connector: Some(connector), ..self }
    }

    /// After a loss of power they all look open, and each would cost a request.
    pub(super) fn drop_idle_connections(&self) {
        self.idle.lock().clear();
    }

    pub(super) fn host(&self) -> &HeaderValue {
        &self.host
    }

    /// `cut_off` ends the attempt, with the reason.
    pub(super) async fn exchange(
        &self,
        request: hyper::Request<Full<Bytes>>,
        cut_off: impl Future<Output = &'static str>,
    ) -> Result<Response, TransportError> {
        let mut may_have_been_sent = false;
        let attempt = async {
            let _permit = self.permits.acquire().await?;
            self.ask(request, &mut may_have_been_sent).await
        };
        let outcome = unless(cut_off, attempt).await.flatten();
        outcome.map_err(|error| self.failure(may_have_been_sent, error))
    }

    /// Uses the first WebSocket that has room.
    pub(super) async fn exchange_shared(
        &self,
        fields: Fields,
        token: &str,
        cut_off: impl Future<Output = &'static str>,
    ) -> Result<Response, TransportError> {
        let mut used = None;
        let attempt = async {
            let _permit = self.permits.acquire().await.map_err(TransportError::unsent)?;
            let answer = {
                let links = &mut *self.links.lock();
                links.retain(|link| !link.has_ended());
                let place = links.iter().position(Link::has_room).unwrap_or_else(|| {
                    links.push(Link::open(self.open_socket(), token.to_owned()));
                    links.len() - 1
                });
                used = Some(links[place].task.clone());
                links[place].ask(fields)
            };
            answer.await.inspect(|_| self.vigil.hear())
        };
        match unless(cut_off, attempt).await {
            Ok(answer) => answer.map_err(|error| self.failure(error.may_have_been_sent, error)),
            // As over HTTP, a connection that brought no answer is not used again.
            Err(error) => Err(self.failure(used.inspect(AbortHandle::abort).is_some(), error)),
        }
    }

    async fn ask(
        &self,
        request: hyper::Request<Full<Bytes>>,
        may_have_been_sent: &mut bool,
    ) -> anyhow::Result<Response> {
        let mut connection = self.connection().await?;
        let tap = request.extensions().get::<Tap>().cloned();
        *may_have_been_sent = true;
        let response = connection.try_send_request(request).await.map_err(|mut error| {
            *may_have_been_sent = error.take_message().is_none();
            error.into_error()
        })?;
        let (head, body) = response.into_parts();
        let body = body.map_frame(|frame| {
            tap.as_ref().zip(frame.data_ref()).inspect(|(tap, piece)| _ = tap.0.send(Bytes::clone(piece)));
            frame
        });
        let body = body.collect().await?.to_bytes();
        self.idle.lock().push((Instant::now(), connection));
        self.vigil.hear();
        Ok(Response { status: head.status.as_u16(), headers: head.headers, body })
    }

    /// Asks for `/healthz`, without waiting for a free connection.
    pub(super) async fn answers(&self) -> bool {
        let question = hyper::Request::get("/healthz").header(HOST, &self.host).body(Full::default());
        self.ask(question.expect("its parts are valid"), &mut false)
            .await
            .is_ok_and(|answer| answer.status < 500)
    }

    fn failure(&self, may_have_been_sent: bool, problem: impl Display) -> TransportError {
        TransportError { may_have_been_sent, message: format!("{}: {problem:#}", self.address) }
    }

    async fn connection(&self) -> anyhow::Result<Connection> {
        loop {
            let Some((since, mut connection)) = self.idle.lock().pop() else { break };
            if since.elapsed() < IDLE_LIMIT && connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let (connection, driver) = http1::handshake(TokioIo::new(self.dial().await?)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }

    pub(super) fn dial(&self) -> impl Future<Output = anyhow::Result<Box<dyn Stream>>> + use<> {
        let (connector, address, patience) =
            (self.connector.clone(), self.address.clone(), self.machine_timeout);
        async move {
            if let Some(connector) = connector {
                return Ok(Box::new(connector()?) as Box<dyn Stream>);
            }
            let stream = timeout(patience, TcpStream::connect(address)).await??;
            SockRef::from(&stream).set_tcp_user_timeout(Some(patience))?;
            stream.set_nodelay(true)?;
            Ok(Box::new(stream))
        }
    }
}

async fn unless<T>(
    cut_off: impl Future<Output = &'static str>,
    attempt: impl Future<Output = T>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        outcome = attempt => Ok(outcome),
        reason = cut_off => Err(anyhow!(reason)),
    }
}
