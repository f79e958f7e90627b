//! A client for a cluster's public interface.
//!
//! [`Client::send`] makes exactly one attempt at one node, and its error says whether the request
//! may have arrived. [`Client::send_retrying`] and the typed helpers go from node to node until
//! one answers for good, so they take only requests that are safe to repeat.

mod api;
mod changes;
mod cluster;
mod events;
mod homes;
mod leaders;
mod link;
mod lookout;
mod pool;
mod request;
mod socket;
mod token;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{bail, ensure};
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, HOST, HeaderValue};
use tokio::time::{Instant, sleep_until, timeout_at};

pub use api::{Doc, Docs, EventReply, EventState, SpaceStatus};
pub use changes::{Change, ChangePage, Pages};
pub use cluster::{ClusterView, NodeView};
pub use events::Events;
pub use homes::Homes;
pub use hyper::Method;
use leaders::{LEADER, Leaders};
use link::Fields;
pub use pool::Connector;
use pool::Pool;
pub use request::{Request, Response, TransportError, escape};
pub use socket::{Mirror, Received, Socket};
use token::Token;

/// Under [`Carrier::Both`], so many attempts in a row take the same way, so that some share a message.
const STINT: usize = 7;
/// Most attempts end sooner, and need no more than one timer.
const UNWATCHED: Duration = Duration::from_millis(100);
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
    token: Arc<Token>,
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
            token: Token::new(token)?.into(),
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
        Ok(Self { token: Token::new(token)?.into(), ..self.over(Carrier::Http) })
    }

    /// For this client and its clones. Open WebSockets keep the token that they have.
    pub fn replace_token(&self, token: &str) -> anyhow::Result<()> {
        Token::new(token).map(|token| self.token.replace(token))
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
            !self.is_silent(node)
                && self.homes.as_ref().is_none_or(|homes| !homes.is_shunned(node))
                && self.leaders.as_ref().is_none_or(|leaders| !leaders.is_doubted(node))
        };
        std::iter::repeat_with(next).take(self.pools.len()).find(is_hopeful).unwrap_or_else(next)
    }

    /// Gives the node for each attempt at a request, counted from 0.
    pub fn itinerary<'a>(&'a self, request: &'a Request) -> impl Fn(usize) -> usize + 'a {
        let leader = self.leaders.as_ref().and_then(|leaders| leaders.of(request.space()?));
        let first = leader.unwrap_or_else(|| self.next_node());
        let planned = move |attempt: usize| match &self.homes {
            Some(homes) => homes.choose(request.space(), attempt),
            None => (first + attempt) % self.pools.len(),
        };
        move |attempt| {
            let mut nodes = (attempt..).take(self.pools.len()).map(planned);
            nodes.find(|&node| !self.is_silent(node)).unwrap_or_else(|| planned(attempt))
        }
    }

    fn is_silent(&self, node: usize) -> bool {
        self.pools[node].vigil.is_silent()
    }

    /// One attempt at one node. Any status is a `Response`.
    pub async fn send(&self, node: usize, request: &Request) -> Result<Response, TransportError> {
        let pool = &self.pools[node];
        let began = Instant::now();
        let cut_off = async {
            let deadline = began + self.limits.attempt_timeout + request.wait;
            sleep_until(deadline.min(began + UNWATCHED)).await;
            let silence = Box::pin(timeout_at(deadline, self.silence_of(node, began)));
            silence.await.map_or("timed out", |()| "the node has fallen silent")
        };
        let outcome = match self.is_shared(request) {
            false => pool.exchange(self.http_message(pool, request)?, cut_off).await,
            true => {
                let fields = Fields::of(request).map_err(TransportError::unsent)?;
                pool.exchange_shared(fields, &self.token.latest().text, cut_off).await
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
        if let Some(tap) = &request.tap {
            message.extensions_mut().insert(tap.clone());
        }
        let headers = message.headers_mut();
        headers.insert(HOST, pool.host().clone());
        headers.insert(AUTHORIZATION, self.token.latest().authorization.clone());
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
                Ok(response) if response.is_final_for(request) => return Ok(response),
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

    #[derive(Default)]
    struct Node {
        connections: AtomicUsize,
        probes: AtomicUsize,
        pause: tokio::sync::RwLock<()>,
    }

    /// A client of nodes that answer `/N` after N seconds, unless they are paused.
    fn client_of_slow_nodes<const COUNT: usize>() -> (Client, [Arc<Node>; COUNT]) {
        let nodes = [(); COUNT].map(|()| Arc::new(Node::default()));
        let connector = |node: Arc<Node>| {
            Arc::new(move || {
                node.connections.fetch_add(1, Ordering::Relaxed);
                let (node, (near, far)) = (node.clone(), tokio::io::duplex(1024));
                let answer = move |request: hyper::Request<Incoming>| {
                    let (node, seconds) = (node.clone(), request.uri().path()[1..].parse::<u32>());
                    node.probes.fetch_add(seconds.is_err().into(), Ordering::Relaxed);
                    async move {
                        sleep(SECOND * seconds.unwrap_or(0)).await;
                        drop(node.pause.read().await);
                        hyper::Response::builder().body(Full::new(Bytes::new()))
                    }
                };
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(far), service_fn(answer)));
                Ok(near)
            }) as Connector
        };
        (Client::through(nodes.clone().map(connector).into(), "token").unwrap(), nodes)
    }

    #[tokio::test(start_paused = true)]
    async fn slow_answers_are_waited_for_and_share_their_probes() {
        let (client, nodes) = client_of_slow_nodes::<2>();
        let (client, slow) = (client.following_leaders(), Request::get("/6"));
        let answers = futures_util::future::join_all((0..256).map(|_| client.send(0, &slow))).await;
        assert!(answers.iter().all(Result::is_ok));
        assert!(matches!(nodes.map(|node| node.probes.load(Ordering::Relaxed)), [1..=12, 0]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_node_is_left_by_all_requests_at_once_and_avoided_until_it_answers() {
        let (client, nodes) = client_of_slow_nodes::<2>();
        let (client, request, began) = (client.following_leaders(), Request::get("/0"), Instant::now());
        let pause = nodes[0].pause.write().await;
        let after = async |delay| {
            sleep(delay).await;
            client.send(0, &request).await.unwrap_err().may_have_been_sent
        };
        assert_eq!(tokio::join!(after(Duration::ZERO), after(SECOND * 3 / 4)), (true, true));
        assert!(began.elapsed() <= SECOND);

        let first_choices = || [(); 2].map(|()| client.itinerary(&request)(0));
        sleep(60 * SECOND).await;
        assert_eq!((first_choices(), client.itinerary(&request)(1)), ([1, 1], 1));
        drop(pause);
        sleep(SECOND).await;
        assert!(first_choices().contains(&0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_not_used_again_after_a_long_rest() {
        let (client, [node]) = client_of_slow_nodes();
        for (rest, expected) in [(0, 1), (80, 1), (80, 1), (95, 2)] {
            sleep(rest * SECOND).await;
            client.send(0, &Request::get("/0")).await.unwrap();
            assert_eq!(node.connections.load(Ordering::Relaxed), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_other_connections_to_a_node_that_is_shunned_are_not_used_again() {
        let (client, [node]) = client_of_slow_nodes();
        let client = client.with_homes(Arc::new(Homes::new(vec![0])));
        let (quick, slow) = (Request::get("/1"), Request::get("/30"));
        assert!(tokio::join!(client.send(0, &quick), client.send(0, &slow)).1.is_err());
        client.send(0, &quick).await.unwrap();
        assert_eq!(node.connections.load(Ordering::Relaxed), 3);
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
