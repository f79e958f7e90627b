//! What the gateway needs from the node that it runs in.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidewell_model::cluster::{Answer, Question};
use tidewell_model::program::Code;
use tidewell_model::settings::Settings;
use tidewell_model::trace::{Detail, Step};
use tidewell_model::traffic::{Findings, Topic};
use tidewell_model::version::{Version, Versions};
use tidewell_model::{ApiError, Message, Millis, Name, NodeId, Now, Text};

pub trait Backend: Send + Sync + 'static {
    /// Called on any thread, and must not block. The message may be lost. `to` may be this node.
    fn send(&self, to: NodeId, message: Message);

    fn now(&self) -> Now;

    /// For timeouts, which need none of the rest.
    fn mono(&self) -> Millis {
        self.now().mono
    }

    /// Of the node's tick. It is zero on a node that is nearly idle.
    fn period(&self) -> Duration {
        Duration::ZERO
    }

    /// The cluster's, from the cached map.
    fn version(&self) -> Version {
        Versions::OF_THIS_RELEASE.newest
    }

    /// The cluster's, from the cached map.
    fn settings(&self) -> Arc<Settings> {
        Arc::default()
    }

    /// The cluster's, once it has version 6, and so a signing key of its own.
    fn id_for_tokens(&self) -> Option<tidewell_model::cluster::ClusterId> {
        None
    }

    /// From the cached map.
    fn name_of(&self, node: NodeId) -> Option<Name>;

    /// Where clients reach another node, from the cached map. `None` for this one.
    fn url_of_other(&self, node: NodeId) -> Option<Text>;

    /// The gateway stops waiting after some seconds.
    fn ask_cluster(&self, question: Question) -> BoxFuture<'_, Result<Answer, ApiError>>;

    /// Asks the nodes of the cached map, or one of them, within some seconds. `None` if it knows of none to ask.
    fn survey(&self, _topic: Topic, _only: Option<NodeId>) -> BoxFuture<'_, Option<Survey>> {
        Box::pin(std::future::ready(None))
    }

    /// Asks for a small JSON document outside the cluster. An error says why there is none.
    fn fetch(&self, _url: hyper::Uri) -> BoxFuture<'_, Result<Fetched, String>> {
        Box::pin(std::future::ready(Err("this node makes no requests".into())))
    }

    fn trace_detail(&self) -> Detail {
        Detail::None
    }

    /// For a step that has just ended.
    fn note(&self, _step: Step) {}

    /// Why the node should not be sent requests, if it should not. Anyone may read the reason.
    fn readiness(&self) -> Result<(), String>;

    /// Runs work that may be long, off the threads that serve connections.
    fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    /// May block: it is called through [`Backend::run_blocking`].
    fn compile(&self, source: &str) -> Result<Code, CompileError>;
}

#[derive(Clone, Debug)]
pub enum Fetched {
    /// `date` is its server's time, in seconds since 1970.
    Document { body: bytes::Bytes, date: Option<u64> },
    /// To this URL.
    Moved(String),
}

#[derive(Clone, Debug)]
pub struct Survey {
    pub asker: NodeId,
    pub nodes: usize,
    pub began: std::time::Instant,
    pub findings: Findings,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompileError {
    /// `CompileError`, `LimitExceeded`, or a retryable one if the source is not at fault.
    pub error: ApiError,
    /// Line and column in the source, from 1.
    pub position: Option<(u32, u32)>,
    /// The file that `position` is in, if the source says where it came from.
    pub file: Option<String>,
}
