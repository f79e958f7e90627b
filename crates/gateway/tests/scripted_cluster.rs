//! The gateway over a cluster that follows a script, for what a real one cannot be made to do on cue.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_gateway::{Backend, Claims, CompileError, Config, Gateway, TokenKey};
use tidewell_model::backup::{RestoreBatch, RestoreStep};
use tidewell_model::cluster::{Answer, ClusterStatus, Liveness, NodeInfo, NodeStatus, Question, Role};
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::feed::Holder;
use tidewell_model::program::Code;
use tidewell_model::request::{Docs, Refusal, Request, Response, SpaceStatus};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, Epoch, ErrorCode, Json, Message, NodeId, Now};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const STORE: NodeId = NodeId(1);
const EXECUTOR: NodeId = NodeId(2);
const POST: &str = "POST /v1/spaces/s/programs/p/streams/add";
/// The cluster's clock runs this much faster than the real one, so that timeouts pass quickly.
const CLOCK_SPEED: u64 = 20;

/// Answers each message with the script's next entry. Those after its end are lost.
#[derive(Default)]
struct Cluster {
    script: Mutex<VecDeque<Result<Response, Refusal>>>,
    received: Mutex<Vec<(NodeId, Message)>>,
    gateway: OnceLock<Weak<Gateway>>,
    first_loss: OnceLock<Instant>,
    /// The place of a message that gets no answer, while the clock stands still.
    unanswered: Mutex<Option<usize>>,
}

impl Backend for Cluster {
    fn send(&self, to: NodeId, message: Message) {
        let (Message::Call { id, .. } | Message::Query { id, .. } | Message::ClearFaults { id, .. }) =
            message
        else {
            panic!("a gateway sends only calls");
        };
        self.received.lock().push((to, message));
        if *self.unanswered.lock() == Some(self.received.lock().len() - 1) {
            return;
        }
        let answer = self.script.lock().pop_front();
        if let Some(answer) = answer {
            self.gateway.get().unwrap().upgrade().unwrap().on_reply(id, answer);
        } else {
            self.first_loss.get_or_init(Instant::now);
        }
    }

    /// It stands still until a message is lost, so that a slow machine causes no timeout.
    fn now(&self) -> Now {
        Now {
            mono: self.first_loss.get().map_or(0, |at| at.elapsed().as_millis() as u64 * CLOCK_SPEED),
            ..Now::default()
        }
    }

    fn name_of(&self, _: NodeId) -> Option<tidewell_model::Name> {
        None
    }

    fn url_of_other(&self, _: NodeId) -> Option<tidewell_model::Text> {
        None
    }

    fn ask_cluster(&self, _: Question) -> BoxFuture<'_, Result<Answer, ApiError>> {
        let nodes = vec![member("store-1", Role::Store), member("executor-1", Role::Executor)];
        let status = ClusterStatus {
            id: None,
            version: 4,
            nodes,
            shards: 1,
            under_replicated: 0,
            unreported: 0,
            changing: 0,
            spaces_to_reencrypt: None,
        };
        Box::pin(async { Ok(Answer::Status(status)) })
    }

    fn readiness(&self) -> Result<(), String> {
        Err("still recovering".into())
    }

    fn compile(&self, _: &str) -> Result<Code, CompileError> {
        unreachable!("these tests deploy nothing")
    }
}

fn member(name: &str, role: Role) -> NodeStatus {
    let (name, machine, address, url) = (name.parse().unwrap(), "".into(), "".into(), "".into());
    let info = NodeInfo { name, role, machine, zone: None, address, url };
    NodeStatus {
        cut_links: Vec::new(),
        info,
        liveness: Liveness::Up,
        build: None,
        draining: false,
        awaited: false,
        control: false,
        shards: 0,
        leads: 0,
        spaces: 0,
        secrets: Vec::new(),
    }
}

struct Rig {
    cluster: Arc<Cluster>,
    address: SocketAddr,
    token: String,
}

impl Rig {
    async fn new<const N: usize>(allow_faults: bool, script: [Result<Response, Refusal>; N]) -> Self {
        let cluster = Arc::new(Cluster { script: Mutex::new(script.into()), ..Cluster::default() });
        let token_key = TokenKey::from_cluster_secret(b"a secret for tests");
        let token = token_key.sign(&Claims::admin(1));
        let config =
            Config { boot: 7, token_key, allow_faults, allowed_origins: Vec::new(), memory_bytes: 1 << 30 };
        let gateway = Gateway::new(config, cluster.clone(), Default::default());
        cluster.gateway.set(Arc::downgrade(&gateway)).unwrap();
        let (range, replicas) = (HashRange::ALL, vec![STORE]);
        gateway.learn(&Route { shard: 1, range, generation: 1, replicas, term: 1, leader: Some(STORE) });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(gateway.serve(listener, 100, None));
        Self { cluster, address, token }
    }

    /// `rest` is further header lines, and then the body if there is one.
    async fn exchange(&self, line: &str, rest: &str) -> String {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        let head =
            format!("{line} HTTP/1.1\r\nAuthorization: Bearer {}\r\nConnection: close\r\n", self.token);
        stream.write_all(format!("{head}{rest}\r\n").as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        reply
    }

    fn received(&self) -> Vec<(NodeId, Message)> {
        self.cluster.received.lock().clone()
    }
}

fn event(result: Option<u32>) -> Result<Response, Refusal> {
    let id = EventId::Local { space: "s".parse().unwrap(), seq: 4, leadership: Default::default() };
    Ok(Response::Event(EventStatus {
        id,
        seq: 4,
        finished: result.map(|result| (Ok(Json::of(&result)), 5)),
        cause: Default::default(),
    }))
}

#[track_caller]
fn assert_has(reply: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| reply.contains(part)), "expected {parts:?} in {reply}");
}

#[tokio::test]
async fn a_wait_posts_once_and_then_asks_in_slices() {
    let busy = Err(ApiError::new(ErrorCode::Overloaded, "busy").into());
    let rig = Rig::new(false, [event(None), event(None), busy, event(Some(9))]).await;
    let reply = rig.exchange(&format!("{POST}?wait=600"), "").await;
    assert_has(&reply, &["200 OK", r#"{"id":"s~4","seq":4,"status":"done","result":9,"commitSeq":5}"#]);
    let kinds = rig.received().into_iter().map(|(_, message)| match message {
        Message::Call { request: Request::Post { wait: 500, .. }, .. } => "post",
        Message::Call { request: Request::Event { wait: 2_000, .. }, .. } => "event",
        other => panic!("{other:?}"),
    });
    assert_eq!(kinds.collect::<Vec<_>>(), ["post", "event", "event", "event"]);
}

#[tokio::test]
async fn a_restores_step_that_finds_no_room_is_repeated_without_the_others() {
    let (done, full) =
        (|| Ok(Response::Restored(None)), || Err(ApiError::new(ErrorCode::Overloaded, "full").into()));
    let rig = Rig::new(false, [done(), full(), full(), done()]).await;
    let steps = Vec::from(["a", "b"].map(|space| (space.parse().unwrap(), RestoreStep::Write(Vec::new()))));
    let body = String::from_utf8(postcard::to_stdvec(&RestoreBatch { backup: 1, steps }).unwrap()).unwrap();
    let rest = format!("Content-Length: {}\r\n\r\n{body}", body.len());
    assert_has(&rig.exchange("POST /v1/restore", &rest).await, &["200 OK"]);
    let spaces = rig.received().into_iter().map(|(_, message)| match message {
        Message::Call { space, .. } => space.to_string(),
        other => panic!("{other:?}"),
    });
    assert_eq!(spaces.collect::<Vec<_>>(), ["a", "b", "b", "b"]);
}

#[tokio::test]
async fn an_accepted_event_is_reported_so_although_the_cluster_falls_silent() {
    let rig = Rig::new(false, [event(None)]).await;
    assert_has(&rig.exchange(&format!("{POST}?wait=1"), "").await, &["202 Accepted", r#""id":"s~4""#]);
}

#[tokio::test]
async fn a_post_of_unknown_fate_is_sent_again_only_with_a_key() {
    let rig = Rig::new(false, [Err(Refusal::Unsure), event(None)]).await;
    assert_has(&rig.exchange(POST, "Idempotency-Key: k\r\n").await, &["202 Accepted"]);
    assert_eq!(rig.received().len(), 2);

    let rig = Rig::new(false, [Err(Refusal::Unsure), event(None)]).await;
    assert_has(&rig.exchange(POST, "").await, &["503", "retry-after: 1", r#""retryable":true"#]);
    assert_eq!(rig.received().len(), 1);
}

#[tokio::test]
async fn a_keyed_write_that_meets_a_bad_disk_is_left_open() {
    let unreadable = || Err(ApiError::new(ErrorCode::LoadFailed, "a bad block").into());
    let rig = Rig::new(false, [unreadable(), unreadable(), unreadable()]).await;
    let (key, open, settled) = ("Idempotency-Key: k\r\n", r#""retryable":true"#, r#""retryable":false"#);
    assert_has(&rig.exchange(POST, key).await, &["500", "retry-after: 1", open]);
    assert_has(&rig.exchange(POST, "").await, &["500", settled]);
    assert_has(&rig.exchange("GET /v1/spaces/s/docs/a", key).await, &["500", settled]);
}

#[tokio::test]
async fn a_refused_token_leaves_a_keyed_write_open() {
    let mut rig = Rig::new(false, [event(None)]).await;
    assert_has(&rig.exchange(POST, "Idempotency-Key: k\r\n").await, &["202 Accepted"]);
    rig.token = TokenKey::from_cluster_secret(b"a former secret").sign(&Claims::admin(1));
    for headers in ["Idempotency-Key: k\r\n", "Idempotency-Key: k\r\nTidewell-Upload: 0\r\n"] {
        assert_has(&rig.exchange(POST, headers).await, &["401", r#""retryable":true"#]);
    }
    assert_has(&rig.exchange(POST, "").await, &["401", r#""retryable":false"#]);
}

#[tokio::test]
async fn a_silent_cluster_gives_503() {
    let rig = Rig::new(false, []).await;
    assert_has(&rig.exchange("GET /v1/spaces/s/docs/a", "").await, &["503", r#""code":"unavailable""#]);
    assert_has(&rig.exchange("GET /readyz", "").await, &["503", "still recovering"]);
}

#[tokio::test]
async fn a_derived_read_asks_the_store_again_when_the_lease_has_moved() {
    let holder = |number| {
        Ok(Response::AskExecutor(Holder {
            node: EXECUTOR,
            boot: 1,
            epoch: Epoch { number, ..Epoch::default() },
            seq: 3,
        }))
    };
    let docs = Ok(Response::Docs(Docs { seq: 3, docs: Vec::new(), more: false }));
    let rig = Rig::new(false, [holder(1), Err(Refusal::Elsewhere(None)), holder(2), docs]).await;
    let reply = rig.exchange("GET /v1/spaces/s/docs?prefix=@p/", "").await;
    assert_has(&reply, &[r#"{"seq":3,"docs":[],"next":null}"#]);
    assert!(matches!(rig.cluster.received.lock()[3].1, Message::Query { id, .. } if !id.is_repeat()));
    let targets: Vec<_> = rig.received().into_iter().map(|(to, _)| to).collect();
    assert_eq!(targets, [STORE, EXECUTOR, STORE, EXECUTOR]);
}

#[tokio::test]
async fn a_status_names_nodes_that_the_map_here_does_not_have_yet() {
    let [store, executor] = ["store-1", "executor-1"].map(|name| NodeId::of(&name.parse().unwrap()));
    let status = SpaceStatus {
        tenant: 0,
        seq: 1,
        executor: Some(executor),
        epoch: Epoch { number: 1, ..Epoch::default() },
        leader: store,
        replicas: vec![store],
        pending_events: 0,
        pending_effects: 0,
        oldest_pending_ms: 0,
        stuck: false,
        overloaded: false,
        rollback_noticed_at: None,
        is_being_deleted: false,
        is_being_restored: false,
        derived_errors: 0,
        broken_indexes: Vec::new(),
        unreadable: None,
    };
    let rig = Rig::new(false, [Ok(Response::Status(status))]).await;
    let names = [r#""executor":"executor-1""#, r#""leader":"store-1""#, r#""replicas":["store-1"]"#];
    assert_has(&rig.exchange("GET /v1/spaces/s", "").await, &names);
}

#[tokio::test]
async fn clearing_faults_visits_every_shard_and_needs_the_flag() {
    let script = || [9, 99, u64::MAX].map(|last| Ok(Response::FaultsCleared(last)));
    let rig = Rig::new(true, script()).await;
    assert_has(&rig.exchange("DELETE /v1/faults", "").await, &["200 OK"]);
    let hashes = rig.received().into_iter().map(|(_, message)| match message {
        Message::ClearFaults { hash, .. } => hash,
        other => panic!("{other:?}"),
    });
    assert_eq!(hashes.collect::<Vec<_>>(), [0, 10, 100]);

    let rig = Rig::new(false, script()).await;
    for line in ["DELETE /v1/faults", "POST /v1/faults"] {
        assert_has(&rig.exchange(line, "").await, &["403", "--allow-faults"]);
    }
    assert_eq!(rig.received(), []);
}

#[tokio::test]
async fn a_huge_body_is_refused_before_it_is_sent() {
    let rig = Rig::new(false, []).await;
    assert_has(&rig.exchange(POST, "Content-Length: 5000000000\r\n").await, &["413", "the limit is 262144"]);
    assert_eq!(rig.received(), []);
}

#[tokio::test]
async fn a_chunked_body_is_joined_and_bounded() {
    let chunked = |chunks: &[&str]| {
        let body: String = chunks.iter().map(|chunk| format!("{:x}\r\n{chunk}\r\n", chunk.len())).collect();
        format!("Transfer-Encoding: chunked\r\n\r\n{body}0\r\n")
    };
    let rig = Rig::new(false, [event(None)]).await;
    assert_has(&rig.exchange(POST, &chunked(&[" ".repeat(100_000).as_str(); 20])).await, &["413"]);
    assert_has(&rig.exchange(POST, &chunked(&["\u{feff}[1,", " 2]"])).await, &["202"]);
    let [(_, Message::Call { request: Request::Post { payload, .. }, .. })] = &rig.received()[..] else {
        panic!("{:?}", rig.received());
    };
    assert_eq!(payload.to_string(), "[1,2]");
}

#[tokio::test]
async fn a_huge_head_is_refused() {
    let rig = Rig::new(false, []).await;
    assert_has(&rig.exchange(POST, &format!("Padding: {}\r\n", "x".repeat(200_000))).await, &["431"]);
}

#[tokio::test]
async fn a_silent_holder_is_asked_once_and_waited_for_until_the_store_names_another() {
    let holder = |number| {
        let epoch = Epoch { number, ..Epoch::default() };
        Ok(Response::AskExecutor(Holder { node: EXECUTOR, boot: 1, epoch, seq: 3 }))
    };
    let docs = Ok(Response::Docs(Docs { seq: 3, docs: Vec::new(), more: false }));
    let rig = Rig::new(false, [holder(1), holder(1), holder(2), docs]).await;
    *rig.cluster.unanswered.lock() = Some(1);
    assert_has(&rig.exchange("GET /v1/spaces/s/docs?prefix=@p/", "").await, &["200 OK"]);
    assert!(matches!(rig.cluster.received.lock()[4].1, Message::Query { id, .. } if id.is_repeat()));
    let targets: Vec<_> = rig.received().into_iter().map(|(to, _)| to).collect();
    assert_eq!(targets, [STORE, EXECUTOR, STORE, STORE, EXECUTOR]);
}

#[tokio::test]
async fn traffic_counts_a_503_as_an_error_and_leaves_monitoring_out() {
    let rig = Rig::new(false, [Err(Refusal::Unsure)]).await;
    for (line, status) in
        [(POST, "503"), ("GET /nothing", "404"), ("GET /metrics", "200"), ("GET /readyz", "503")]
    {
        assert_has(&rig.exchange(line, "").await, &[&format!("HTTP/1.1 {status}")]);
    }
    let tally = rig.cluster.gateway.get().unwrap().upgrade().unwrap().tally();
    assert_eq!((tally.requests, tally.errors), (2, 1));
}

#[tokio::test]
async fn a_client_that_ends_its_side_after_its_request_gets_the_answer() {
    for (script, status) in [(vec![event(None)], "202 Accepted"), (vec![], "503")] {
        let rig = Rig::new(false, []).await;
        rig.cluster.script.lock().extend(script);
        let mut stream = TcpStream::connect(rig.address).await.unwrap();
        let request =
            format!("{POST} HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: 1\r\n\r\n1", rig.token);
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        assert_has(&reply, &[status]);
    }
}

#[tokio::test]
async fn a_node_that_is_not_ready_ends_a_connection_with_its_first_503() {
    let rig = Rig::new(false, [event(None), Err(Refusal::Unsure)]).await;
    let mut stream = TcpStream::connect(rig.address).await.unwrap();
    let request =
        format!("{POST} HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: 1\r\n\r\n1", rig.token);
    stream.write_all(request.repeat(2).as_bytes()).await.unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.unwrap();
    let (first, second) = replies.split_once("HTTP/1.1 503").unwrap();
    assert_eq!([first, second].map(|it| it.contains("connection: close")), [false, true], "{replies}");
}
