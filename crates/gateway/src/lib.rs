//! The HTTP API and its tokens.
//!
//! `server` accepts connections, `http` reads requests and writes replies, `auth` says what a token may do,
//! `api` has one file for each kind of resource, and `calls` carries their requests to the cluster. `live`
//! keeps watches, and `socket` is the WebSocket. The gateway keeps no state that matters: any node may
//! answer any request, and any retry of it.

mod api;
mod auth;
mod backend;
mod bounds;
mod calls;
mod compiler;
mod counted;
mod departure;
mod floods;
mod half_close;
mod http;
mod latencies;
mod live;
mod metrics;
mod rest;
mod roll_call;
mod server;
mod shown_doc;
pub mod silence;
mod socket;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join3;
use futures_util::{FutureExt, Stream, StreamExt};
use prometheus_client::registry::Registry;
use tidewell_model::cluster::MapChange;
use tidewell_model::event::EventStatus;
use tidewell_model::message::CallId;
use tidewell_model::prefetch::prefetch;
use tidewell_model::request::{Refusal, Response};
use tidewell_model::routing::Route;
use tidewell_model::subscription::Results;
use tidewell_model::traffic::Tally;
use tidewell_model::watch::{Continuation, Push};
use tidewell_model::{BootId, NodeId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use crate::departure::{Departure, Phase};

pub use crate::api::bulk::{parse_code, parse_event};
pub use auth::issuers::{Issuer, canonical as canonical_issuer};
pub use auth::{Claims, Rights, TokenKey};
pub use backend::{Backend, CompileError, Fetched, Survey};
pub use calls::PATIENCE;
pub use http::{AllowedOrigin, Pairs, present};
pub use latencies::Latencies;
pub use live::HEARTBEAT;
pub use rest::rest_after_refusals;

/// Callers from this lane up are the gateway's. Replies to them go to [`Gateway::on_reply`].
pub const FIRST_LANE: u16 = 0x8000;

/// How long a node that closes goes on answering the clients that are still connected.
const LAST_ANSWERS: Duration = Duration::from_millis(1_500);
const LAST_WORDS: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Config {
    pub boot: BootId,
    pub token_key: TokenKey,
    pub allow_faults: bool,
    pub allowed_origins: Vec<AllowedOrigin>,
    /// The node's `--memory`, which the bound on watches and waiting requests grows with.
    pub memory_bytes: usize,
}

pub struct Gateway {
    backend: Arc<dyn Backend>,
    allow_faults: bool,
    tokens: auth::Verifier,
    calls: calls::Calls,
    floods: floods::Floods,
    memory: http::BodyMemory,
    compiler: compiler::Compiler,
    metrics: metrics::Metrics,
    origins: http::Origins,
    watches: Arc<live::Watches>,
    departure: Departure,
    trace_turns: api::TraceTurns,
}

impl Gateway {
    /// `/metrics` shows what is in `registry`, and the gateway's own.
    pub fn new(config: Config, backend: Arc<dyn Backend>, registry: Registry) -> Arc<Self> {
        let bounds = bounds::Bounds::beside(config.memory_bytes);
        let watches = Arc::new(live::Watches::within(&bounds));
        Arc::new(Self {
            allow_faults: config.allow_faults,
            tokens: auth::Verifier::new(config.token_key),
            calls: calls::Calls::new(config.boot, backend.clone()),
            floods: floods::Floods::default(),
            memory: http::BodyMemory::beside(&bounds),
            compiler: compiler::Compiler::new(),
            metrics: metrics::Metrics::new(registry, watches.clone()),
            origins: http::Origins(config.allowed_origins),
            watches,
            departure: Departure::default(),
            trace_turns: Default::default(),
            backend,
        })
    }

    /// Serves the API for as long as it is polled, over HTTPS if `tls` is given.
    /// Connections beyond the cap wait in the listener's backlog.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        max_connections: usize,
        tls: Option<TlsAcceptor>,
    ) {
        let _writers = live::Writers::start(live::keep_up(self.clone()), self.backend.clone());
        tokio::join!(
            self.calls.keep_time(),
            self.follow_issuers(),
            server::accept(self.clone(), listener, max_connections, tls)
        );
    }

    /// Like [`Gateway::serve`], for connections that are no sockets. It starts no thread.
    pub async fn serve_streams(self: Arc<Self>, streams: impl Stream<Item: AsyncRead + AsyncWrite + Unpin>) {
        let conversations =
            streams.for_each_concurrent(None, |stream| server::converse(&self, stream).map(drop));
        join3(self.calls.keep_time(), live::keep_up(self.clone()), conversations).await;
    }

    /// Keeps identity providers' terms and keys fresh. Only [`Gateway::serve`] does that by itself. Never ends.
    pub async fn follow_issuers(&self) {
        auth::issuers::keep_up(self).await;
    }

    /// Makes `/readyz` answer 503 from now on.
    pub fn give_notice(&self) {
        self.departure.give_notice();
    }

    /// Ends all connections in good order, once the balancers have noticed. It takes at most 9 s from the notice.
    pub async fn close(&self) {
        sleep_until(self.departure.give_notice()).await;
        for (phase, patience) in [(Phase::Closing, LAST_ANSWERS), (Phase::Ending, LAST_WORDS)] {
            self.departure.advance_to(phase);
            let all_have_ended = async {
                while self.metrics.connections.get() > 0 {
                    sleep(Duration::from_millis(20)).await;
                }
            };
            let _ = timeout(patience, all_have_ended).await;
        }
    }

    /// The requests that it has answered since its start.
    pub fn tally(&self) -> Tally {
        self.metrics.tally()
    }

    /// Like those below, it may be called on any thread, also from within [`Backend::send`].
    pub fn on_reply(&self, id: CallId, result: Result<Response, Refusal>) {
        match result {
            Ok(answer @ (Response::Channel(_) | Response::Ordered { .. })) => {
                self.watches.tell(live::News::Tally(id, answer.into()))
            }
            Err(Refusal::NewerIssuers(ref newer)) => {
                self.tokens.issuers.learn(newer);
                self.calls.reissue(id, |issued| self.tokens.issuers.renewed(issued));
                self.calls.on_reply(id, result)
            }
            result => {
                // A lane has written it, and its connection will soon show it.
                if let Ok(Response::Event(EventStatus { finished: Some((Ok(value), _)), .. })) = &result {
                    prefetch(value.as_bytes());
                }
                self.calls.on_reply(id, result)
            }
        }
    }

    pub fn on_push(&self, from: NodeId, push: Push) {
        self.watches.tell(live::News::Push(from, push));
    }

    pub fn on_continuation(&self, from: NodeId, continuation: Continuation) {
        self.watches.tell(live::News::Continuation(from, continuation));
    }

    pub fn on_results(&self, results: Results) {
        self.watches.tell(live::News::Results(results));
    }

    pub fn on_map(&self, change: &MapChange) {
        if change.replaces_routes {
            self.calls.forget_routes();
        }
        change.routes.iter().for_each(|route| self.learn(route));
        self.tokens.issuers.on_map(change);
    }

    pub fn learn(&self, route: &Route) {
        self.calls.learn(route);
    }

    /// The link to a node broke.
    pub fn on_unreachable(&self, node: NodeId) {
        self.calls.on_unreachable(node);
        self.watches.tell(live::News::Unreachable(node));
    }
}
