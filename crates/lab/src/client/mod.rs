//! A client for a cluster's public interface.
//!
//! [`Client::send`] makes exactly one attempt at one node, and its error says whether the request
//! may have arrived. [`Client::send_retrying`] and the typed helpers go from node to node until
//! one answers for good, so they take only requests that are safe to repeat.

mod api;
mod cluster;
mod homes;
mod leaders;
mod link;
mod pool;
mod request;
mod socket;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, HOST, HeaderValue};
use tokio::time::Instant;

pub use api::{Doc, Docs, EventReply, EventState, SpaceStatus};
pub use cluster::{ClusterView, NodeView};
pub use homes::Homes;
pub use hyper::Method;
use leaders::{LEADER, Leaders};
use link::Fields;
pub use pool::Connector;
use pool::Pool;
pub use request::{Request, Response, TransportError, escape};
pub use socket::{Mirror, Received, Socket};

/// Under [`Carrier::Both`], so many attempts in a row take the same way, so that some share a message.
const STINT: usize = 7;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);

/// How requests travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Carrier {
    /// One request at a time on each connection
    #[default]
    Http,
    /// Many requests on one WebSocket for each node
    Shared,
    /// Requests about spaces take each way in turn, so that a test covers both.
    #[value(skip)]
    Both,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further requests to that node wait for a free connection.
    pub connections_per_node: usize,
    /// For one attempt, on top of the request's own `wait`.
    pub attempt_timeout: Duration,
    /// For a node's machine to accept a connection, or to acknowledge what was sent. Its kernel does both
    /// however slow the node is.
    pub machine_timeout: Duration,
    /// How long the retrying methods go on.
    pub retry_for: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections_per_node: 256,
            attempt_timeout: Duration::from_secs(20),
            machine_timeout: Duration::from_secs(120),
            retry_for: Duration::from_secs(120),
        }
    }
}

/// Clones share their connections, which belong to the runtime that first used them.
#[derive(Clone)]
pub struct Client {
    pools: Arc<[Pool]>,
    next_node: Arc<AtomicUsize>,
    homes: Option<Arc<Homes>>,
    leaders: Option<Arc<Leaders>>,
    carrier: Carrier,
    attempts: Arc<AtomicUsize>,
    token: Arc<String>,
    authorization: HeaderValue,
    limits: Limits,
}

impl Client {
    pub fn new(urls: &[impl AsRef<str>], token: &str) -> anyhow::Result<Self> {
        let pools = urls.iter().map(|url| Pool::new(url.as_ref()));
        Self::of_pools(pools.collect::<anyhow::Result<_>>()?, token)
    }

    fn of_pools(pools: Arc<[Pool]>, token: &str) -> anyhow::Result<Self> {
        ensure!(!pools.is_empty(), "a client needs the URL of at least one node");
        Ok(Self {
            pools,
            next_node: Arc::default(),
            homes: None,
            leaders: None,
            carrier: Carrier::Http,
            attempts: Arc::default(),
            token: Arc::new(token.to_owned()),
            authorization: format!("Bearer {token}").parse().context("the token is not valid in a header")?,
            limits: Limits::default(),
        })
    }

    /// A client of the same nodes, with other limits and connections of its own.
    pub fn limited(&self, limits: Limits) -> Self {
        let pools = self.pools.iter().map(|pool| pool.renewed(limits)).collect();
        Self { pools, next_node: Arc::default(), limits, ..self.clone() }
    }

    /// The same with connections of its own.
    pub fn apart(&self) -> Self {
        self.limited(self.limits)
    }

    /// A client of the same nodes for another user, with connections of its own.
    pub fn with_token(&self, token: &str) -> anyhow::Result<Self> {
        Self::of_pools(self.pools.clone(), token).map(|client| client.limited(self.limits))
    }

    /// Sends each space's requests to its own few nodes, instead of to all in turn.
    pub fn with_homes(self, homes: Arc<Homes>) -> Self {
        Self { homes: Some(homes), ..self }
    }

    /// Tries first the node that answers have named as the space's leader.
    pub fn following_leaders(self) -> Self {
        Self { leaders: Some(Arc::default()), ..self }
    }

    /// Over a shared connection, bodies must be JSON.
    pub fn over(&self, carrier: Carrier) -> Self {
        Self { carrier, ..self.clone() }
    }

    /// For another user, on the same connections and in the same round of nodes. It keeps to HTTP, since a shared
    /// connection has one token.
    pub fn lent_to(&self, token: &str) -> anyhow::Result<Self> {
        let Self { token, authorization, .. } = Self::of_pools(self.pools.clone(), token)?;
        Ok(Self { token, authorization, ..self.over(Carrier::Http) })
    }

    /// A client of simulated nodes.
    pub fn through(connectors: Vec<Connector>, token: &str) -> anyhow::Result<Self> {
        let pool = |(index, connector)| Ok(Pool::new(&format!("http://node-{index}"))?.through(connector));
        Self::of_pools(connectors.into_iter().enumerate().map(pool).collect::<anyhow::Result<_>>()?, token)
    }

    /// Nodes are numbered from 0, in the order of their URLs.
    pub fn node_count(&self) -> usize {
        self.pools.len()
    }

    /// Each node in turn. A client with homes or leaders passes over those that have lately failed to answer.
    pub fn next_node(&self) -> usize {
        let next = || self.next_node.fetch_add(1, Ordering::Relaxed) % self.pools.len();
        let is_hopeful = |&node: &usize| {
            self.homes.as_ref().is_none_or(|homes| !homes.is_shunned(node))
                && self.leaders.as_ref().is_none_or(|leaders| !leaders.is_doubted(node))
        };
        std::iter::repeat_with(next).take(self.pools.len()).find(is_hopeful).unwrap_or_else(next)
    }

    /// Gives the node for each attempt at a request, counted from 0.
    pub fn itinerary<'a>(&'a self, request: &'a Request) -> impl Fn(usize) -> usize + 'a {
        let leader = self.leaders.as_ref().and_then(|leaders| leaders.of(request.space()?));
        let first = leader.unwrap_or_else(|| self.next_node());
        move |attempt| match &self.homes {
            Some(homes) => homes.choose(request.space(), attempt),
            None => (first + attempt) % self.pools.len(),
        }
    }

    /// One attempt at one node. Any status is a `Response`.
    pub async fn send(&self, node: usize, request: &Request) -> Result<Response, TransportError> {
        let pool = &self.pools[node];
        let deadline = Instant::now() + self.limits.attempt_timeout + request.wait;
        let outcome = match self.is_shared(request) {
            false => pool.exchange(self.http_message(pool, request)?, deadline, request.patience).await,
            true => {
                let fields = Fields::of(request).map_err(TransportError::unsent)?;
                pool.exchange_shared(fields, &self.token, deadline, request.patience).await
            }
        };
        if let (Err(_), Some(homes)) = (&outcome, &self.homes) {
            homes.shun(node);
            pool.drop_idle_connections();
        }
        match (&outcome, &self.leaders) {
            (_, None) => {}
            (Ok(Response { status: 503, .. }) | Err(_), Some(leaders)) => leaders.doubt(node),
            (Ok(response), Some(leaders)) => {
                if let Some((leader, space)) = self.leader_named_in(response).zip(request.space()) {
                    leaders.learn(space, leader);
                }
            }
        }
        outcome
    }

    fn is_shared(&self, request: &Request) -> bool {
        match self.carrier {
            Carrier::Http => false,
            Carrier::Shared => true,
            Carrier::Both => {
                request.space().is_some() && self.attempts.fetch_add(1, Ordering::Relaxed) / STINT % 2 == 1
            }
        }
    }

    fn leader_named_in(&self, response: &Response) -> Option<usize> {
        let host = response.headers.get(LEADER)?.as_bytes().strip_prefix(b"http://")?;
        self.pools.iter().position(|pool| pool.host() == host)
    }

    fn http_message(
        &self,
        pool: &Pool,
        request: &Request,
    ) -> Result<hyper::Request<Full<Bytes>>, TransportError> {
        let mut message = hyper::Request::new(Full::new(request.body.clone()));
        *message.method_mut() = request.method.clone();
        *message.uri_mut() = request.uri().map_err(TransportError::unsent)?;
        let headers = message.headers_mut();
        headers.insert(HOST, pool.host().clone());
        headers.insert(AUTHORIZATION, self.authorization.clone());
        for (name, value) in &request.headers {
            headers.insert(*name, HeaderValue::from_str(value).map_err(TransportError::unsent)?);
        }
        Ok(message)
    }

    /// Repeats `request` on each node in turn until the answer is neither a transport error nor
    /// retryable. Carrying it out twice must equal carrying it out once.
    pub async fn send_retrying(&self, request: &Request) -> anyhow::Result<Response> {
        let give_up = Instant::now() + self.limits.retry_for;
        let (node_for, mut attempt) = (self.itinerary(request), 0);
        let mut backoff = FIRST_BACKOFF;
        loop {
            let last = match self.send(node_for(attempt), request).await {
                Ok(response) if !response.is_retryable() => return Ok(response),
                Ok(response) => response.to_string(),
                Err(error) => error.to_string(),
            };
            if Instant::now() >= give_up {
                bail!("{request}: no node answered in {:?}; the last said: {last}", self.limits.retry_for);
            }
            // Jitter from a counter, because a simulation must repeat itself.
            let jitter = self.next_node.load(Ordering::Relaxed).wrapping_mul(37) % 100;
            tokio::time::sleep(backoff.mul_f64(0.5 + jitter as f64 / 100.0)).await;
            backoff = LONGEST_BACKOFF.min(backoff * 2);
            attempt += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use hyper::body::Incoming;
    use hyper::server::conn::http1;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use tokio::net::{TcpSocket, TcpStream};
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A client of a node that answers `/N` after N seconds, and the count of its connections.
    fn client_of_a_slow_node() -> (Client, Arc<AtomicUsize>) {
        let answer = |request: hyper::Request<Incoming>| async move {
            sleep(SECOND * request.uri().path()[1..].parse().unwrap()).await;
            hyper::Response::builder().body(Full::new(Bytes::new()))
        };
        let connections = Arc::new(AtomicUsize::new(0));
        let count = connections.clone();
        let connect = move || {
            count.fetch_add(1, Ordering::Relaxed);
            let (near, far) = tokio::io::duplex(1024);
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(far), service_fn(answer)));
            Ok(near)
        };
        (Client::through(vec![Arc::new(connect)], "token").unwrap(), connections)
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_given_up_when_it_is_silent_and_not_while_it_answers_others() {
        let (client, _) = client_of_a_slow_node();
        let slow = Request { patience: Some(2 * SECOND), ..Request::get("/6") };
        for (others, is_answered, seconds) in [(0, false, 2), (3, false, 5), (5, true, 6)] {
            let began = Instant::now();
            let first = async { (client.send(0, &slow).await.is_ok(), began.elapsed().as_secs()) };
            let rest = async {
                for _ in 0..others {
                    client.send(0, &Request::get("/1")).await.unwrap();
                }
            };
            assert_eq!(tokio::join!(first, rest).0, (is_answered, seconds));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_not_used_again_after_a_long_rest() {
        let (client, connections) = client_of_a_slow_node();
        for (rest, expected) in [(0, 1), (80, 1), (80, 1), (95, 2)] {
            sleep(rest * SECOND).await;
            client.send(0, &Request::get("/0")).await.unwrap();
            assert_eq!(connections.load(Ordering::Relaxed), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_other_connections_to_a_node_that_is_shunned_are_not_used_again() {
        let (client, connections) = client_of_a_slow_node();
        let client = client.with_homes(Arc::new(Homes::new(vec![0])));
        let (quick, slow) =
            (Request::get("/1"), Request { patience: Some(2 * SECOND), ..Request::get("/9") });
        assert!(tokio::join!(client.send(0, &quick), client.send(0, &slow)).1.is_err());
        client.send(0, &quick).await.unwrap();
        assert_eq!(connections.load(Ordering::Relaxed), 3);
    }

    /// A listener whose queue is full ignores new connections, as a destroyed machine does.
    #[tokio::test]
    async fn a_machine_that_is_gone_costs_one_short_wait_and_is_then_passed_over() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap();
        let _queued = TcpStream::connect(address).await.unwrap();

        let machine_timeout = Duration::from_millis(100);
        let limits =
            Limits { machine_timeout, attempt_timeout: Duration::from_secs(60), ..Limits::default() };
        let client = Client::new(&vec![format!("http://{address}"); 2], "token").unwrap();
        let client = client.limited(limits).with_homes(Arc::new(Homes::new(vec![0, 1])));
        let error = client.send(0, &Request::get("/")).await.unwrap_err();
        assert!(!error.may_have_been_sent && !error.message.contains("timed out"), "{error}");
        assert_eq!([(); 3].map(|()| client.next_node()), [1; 3]);
    }
}
