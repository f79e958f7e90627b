//! Clients that are slow or many, on a clock that jumps ahead whenever nothing else can happen.

mod departure;
mod memory;
mod parties;
mod silent_leader;
mod watches;
mod writers;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream;
use parking_lot::Mutex;
use tidewell_gateway::{Backend, Claims, CompileError, Config, Gateway, TokenKey};
use tidewell_model::cluster::{Answer, Question};
use tidewell_model::program::Code;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, ErrorCode, Message, Name, NodeId, Now};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const HEALTH: &str = "GET /healthz HTTP/1.1\r\n\r\n";
const HANDSHAKE: &str = "GET /v1/connect HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a2V5\r\n\r\n";
// The first byte of a WebSocket's frame.
const LAST: u8 = 0x80;
const CONTINUATION: u8 = 0;
const TEXT: u8 = 1;
const PING: u8 = 9;
const PONG: u8 = 10;

type Listener = Box<dyn FnMut(Message) + Send>;

/// A cluster that answers only as a test tells it to, and a compiler that works only when it is told to.
#[derive(Default)]
struct Stalled {
    /// Until it is set, no call times out.
    clock_began: OnceLock<Instant>,
    is_unwitnessed: Mutex<bool>,
    calls: Mutex<Vec<Name>>,
    on_message: Mutex<Option<Listener>>,
    compiles: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    /// The next writer of updates that reads the clock stands still until this ends.
    next_writer_awaits: Mutex<Option<std::sync::mpsc::Receiver<()>>>,
}

impl Backend for Stalled {
    fn send(&self, _: NodeId, message: Message) {
        if let Message::Call { space, .. } = &message {
            self.calls.lock().push(space.clone());
        }
        if let Some(on_message) = &mut *self.on_message.lock() {
            on_message(message);
        }
    }

    fn now(&self) -> Now {
        if std::thread::current().name() == Some("watchers") {
            let held = self.next_writer_awaits.lock().take();
            held.into_iter().flatten().for_each(drop);
        }
        let mono = self.clock_began.get().map_or(0, |at| at.elapsed().as_millis() as u64);
        Now { mono, is_unwitnessed: *self.is_unwitnessed.lock(), ..Now::default() }
    }

    fn name_of(&self, _: NodeId) -> Option<Name> {
        None
    }

    fn url_of_other(&self, _: NodeId) -> Option<tidewell_model::Text> {
        None
    }

    fn ask_cluster(&self, _: Question) -> BoxFuture<'_, Result<Answer, ApiError>> {
        Box::pin(std::future::pending())
    }

    fn readiness(&self) -> Result<(), String> {
        Ok(())
    }

    fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.compiles.lock().push(work);
    }

    fn compile(&self, _: &str) -> Result<Code, CompileError> {
        Err(CompileError {
            error: ApiError::new(ErrorCode::CompileError, "compiled"),
            position: None,
            file: None,
        })
    }
}

fn token_key() -> TokenKey {
    TokenKey::from_cluster_secret(b"for tests")
}

struct Rig {
    node: Arc<Stalled>,
    gateway: Arc<Gateway>,
    token: String,
}

impl Rig {
    fn new() -> Self {
        let (node, token_key) = (Arc::new(Stalled::default()), token_key());
        let token = token_key.sign(&Claims::admin(1));
        let config = Config {
            boot: 7,
            token_key,
            allow_faults: false,
            allowed_origins: Vec::new(),
            memory_bytes: 1 << 30,
        };
        let gateway = Gateway::new(config, node.clone(), Default::default());
        let (range, replicas) = (HashRange::ALL, vec![NodeId(1)]);
        gateway.learn(&Route { shard: 1, range, generation: 1, replicas, term: 1, leader: Some(NodeId(1)) });
        Self { node, gateway, token }
    }

    /// Connects, and sends the start of a conversation.
    async fn open(&self, start: &str) -> DuplexStream {
        let (mut client, server) = duplex(1024);
        tokio::task::spawn_local(self.gateway.clone().serve_streams(stream::iter([server])));
        client.write_all(start.as_bytes()).await.unwrap();
        client
    }

    async fn request(&self, line: &str, length: usize, body: &str) -> DuplexStream {
        let headers = format!("Authorization: Bearer {}\r\nContent-Length: {length}", self.token);
        self.open(&format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n{body}")).await
    }

    /// A WebSocket whose token has been accepted.
    async fn socket(&self) -> DuplexStream {
        let mut client = self.open(HANDSHAKE).await;
        self.sign_in(&mut client).await;
        client
    }

    async fn sign_in(&self, client: &mut (impl AsyncRead + AsyncWrite + Unpin)) {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(client.read_u8().await.unwrap());
        }
        let token = format!(r#"{{"id":0,"token":"{}"}}"#, self.token);
        send_frame(client, LAST | TEXT, token.as_bytes()).await;
        assert_eq!(short_frame(client).await, br#"{"id":0,"status":200,"body":{}}"#);
    }

    async fn deploy(&self, space: &str) -> DuplexStream {
        let body = r#"{"source":"1"}"#;
        let client = self.request(&format!("PUT /v1/spaces/{space}/programs/p"), body.len(), body).await;
        sleep(Duration::from_millis(1)).await;
        client
    }
}

async fn status(client: &mut (impl AsyncRead + Unpin)) -> u16 {
    let mut start = [0; 12];
    client.read_exact(&mut start).await.unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// Masked with zeros, which change nothing. The payload is under 64 KiB.
async fn send_frame(client: &mut (impl AsyncWrite + Unpin), kind: u8, payload: &[u8]) {
    let length = match u16::try_from(payload.len()).unwrap() {
        short @ ..126 => vec![0x80 | short as u8],
        long => [&[0x80 | 126][..], &long.to_be_bytes()].concat(),
    };
    client.write_all(&[&[kind], &length[..], &[0; 4], payload].concat()).await.unwrap();
}

async fn short_frame(client: &mut (impl AsyncRead + Unpin)) -> Vec<u8> {
    let mut payload = vec![0; usize::from(client.read_u16().await.unwrap() as u8)];
    client.read_exact(&mut payload).await.unwrap();
    payload
}

/// Sends a byte each second, until the gateway hangs up. Returns how many seconds that took.
async fn trickle(client: &mut DuplexStream) -> u64 {
    let start = Instant::now();
    while client.write_all(b"1").await.is_ok() {
        assert!(start.elapsed() < 1_000 * SECOND);
        sleep(SECOND).await;
    }
    start.elapsed().as_secs()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn an_idle_connection_and_a_trickle_of_headers_are_closed() {
    let (rig, start) = (Rig::new(), Instant::now());
    rig.open("").await.read_to_end(&mut Vec::new()).await.unwrap();
    assert!((100..105).contains(&start.elapsed().as_secs()));
    assert!((100..105).contains(&trickle(&mut rig.open("GET /healthz HTTP/1.1\r\nX-Slow: ").await).await));
}

/// A client that took the connection for open would send a request that nobody answers.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_kept_connection_answers_for_as_long_as_it_looks_open() {
    let rig = Rig::new();
    for rest in (98..104).map(|seconds| seconds * SECOND + SECOND / 2) {
        let mut client = rig.open(HEALTH).await;
        if timeout(rest, client.read_to_end(&mut Vec::new())).await.is_err() {
            client.write_all(HEALTH.as_bytes()).await.unwrap();
            assert_eq!(status(&mut client).await, 200);
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_answer_may_be_stored_by_a_browser() {
    let rig = Rig::reading(|_| (SECOND, Ok(1.into())));
    for line in ["GET /v1/spaces/s/docs/a", "GET /v1/spaces/s/docs?prefix=a", "GET /healthz", "GET /none"] {
        let mut answer = String::new();
        rig.request(line, 0, "").await.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains("\r\ncache-control: no-store\r\n"), "{answer}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_wait_for_another_machines_time_goes_by_the_runtimes_clock() {
    let (rig, start) = (Rig::new(), Instant::now());
    *rig.node.is_unwitnessed.lock() = true;
    let mut client = rig.open("GET /v1/spaces/s/docs/a HTTP/1.1\r\n\r\n").await;
    assert_eq!((status(&mut client).await, start.elapsed().as_secs()), (401, 5));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_trickle_of_a_body_is_refused() {
    let rig = Rig::new();
    let mut client = rig.request("PUT /v1/spaces/s/docs/a", 5_000, "").await;
    assert!((60..65).contains(&trickle(&mut client).await));
    assert_eq!((status(&mut client).await, rig.node.calls.lock().len()), (400, 0));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_that_takes_no_replies_is_dropped() {
    let mut client = Rig::new().open(&HEALTH.repeat(30)).await;
    assert!((30..35).contains(&trickle(&mut client).await));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn compiles_beyond_the_cap_wait_and_are_refused_and_one_space_cannot_take_all() {
    let rig = Rig::new();
    let mut clients = Vec::new();
    for (space, running) in [("a", 1), ("a", 2), ("a", 2), ("b", 3), ("c", 4), ("d", 4)] {
        clients.push(rig.deploy(space).await);
        assert_eq!(rig.node.compiles.lock().len(), running, "with one more of {space}");
    }
    assert_eq!((status(&mut clients[2]).await, status(&mut clients[5]).await), (429, 429));

    // A compile holds its turn although its client has left.
    clients.clear();
    let mut waiting = rig.deploy("e").await;
    for _ in 0..2 {
        assert_eq!(rig.node.compiles.lock().len(), 4);
        rig.node.compiles.lock().pop().unwrap()();
        sleep(SECOND).await;
    }
    assert_eq!(status(&mut waiting).await, 400);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_flood_of_reads_waits_in_the_gateway_and_holds_up_no_other_space() {
    let rig = Rig::new();
    let mut clients = Vec::new();
    for space in ["flood"; 100].into_iter().chain(["quiet"]) {
        clients.push(rig.request(&format!("GET /v1/spaces/{space}/docs/a"), 0, "").await);
    }
    assert_eq!(status(&mut clients[99]).await, 429);
    let calls = rig.node.calls.lock();
    assert_eq!((calls.len(), calls[64].as_str()), (65, "quiet"));
}

/// Browsers send large messages in pieces.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_message_whose_pieces_are_too_large_together_closes_with_1009() {
    let mut client = Rig::new().socket().await;
    let piece = [b' '; 60_000];
    send_frame(&mut client, TEXT, &piece).await;
    for _ in 0..(9 << 20) / piece.len() {
        send_frame(&mut client, CONTINUATION, &piece).await;
    }
    assert_eq!(short_frame(&mut client).await[..2], 1009_u16.to_be_bytes());
}

/// It holds memory for bodies, which the space's other clients need.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_large_message_that_stays_unfinished_closes_with_4408() {
    let (mut client, mut bytes) = (Rig::new().socket().await, Vec::new());
    send_frame(&mut client, TEXT, &[b' '; 60_000]).await;
    let start = Instant::now();
    timeout(100 * SECOND, client.read_to_end(&mut bytes)).await.unwrap().unwrap();
    assert!(start.elapsed() >= 60 * SECOND);
    assert!(bytes.ends_with(&[&4408_u16.to_be_bytes()[..], b"a message did not arrive within 60s"].concat()));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn neither_a_finished_message_nor_pongs_leave_a_deadline() {
    let mut client = Rig::new().socket().await;
    let request = format!(r#"{{"id":1,"method":"GET","path":"/healthz"{:60000}}}"#, "");
    send_frame(&mut client, LAST | TEXT, request.as_bytes()).await;
    short_frame(&mut client).await;
    for _ in 0..20 {
        for _ in 0..100 {
            send_frame(&mut client, LAST | PONG, &[0; 125]).await;
        }
        assert_eq!(short_frame(&mut client).await, b"{}");
    }
}

/// A client that only watches sends no message for days, but many libraries ping.
#[tokio::test(flavor = "local", start_paused = true)]
async fn pings_and_pongs_do_not_use_up_the_memory_for_bodies() {
    let mut client = Rig::new().socket().await;
    for _ in 0..(33 << 20) / 125 {
        send_frame(&mut client, LAST | PONG, &[0; 125]).await;
    }
    send_frame(&mut client, LAST | TEXT, br#"{"id":1,"method":"GET","path":"/healthz"}"#).await;
    let healthy = concat!(
        r#"{"id":1,"status":200,"body":{"status":"ok","version":""#,
        env!("CARGO_PKG_VERSION"),
        r#""}}"#
    );
    assert_eq!(short_frame(&mut client).await, healthy.as_bytes());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn pongs_do_not_pile_up_for_a_client_that_takes_none() {
    let mut client = Rig::new().socket().await;
    let pings = async {
        for _ in 0..5_000 {
            send_frame(&mut client, LAST | PING, &[0; 125]).await;
        }
    };
    assert!(timeout(10 * SECOND, pings).await.is_err());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_late_token_is_not_called_a_bad_one() {
    let mut bytes = Vec::new();
    Rig::new().open(HANDSHAKE).await.read_to_end(&mut bytes).await.unwrap();
    assert!(bytes.ends_with(&[&4408_u16.to_be_bytes()[..], b"no token came within 10s"].concat()));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_listing_waits_for_no_shard_before_it_asks_the_next() {
    let (rig, asked) = (Rig::new(), Arc::new(Mutex::new(Vec::new())));
    for (shard, first, last) in [(1, 0, 9), (2, 10, 19), (3, 20, HashRange::ALL.last)] {
        let (range, replicas) = (HashRange { first, last }, vec![NodeId(1)]);
        rig.gateway.learn(&Route { shard, range, generation: 2, replicas, term: 1, leader: Some(NodeId(1)) });
    }
    let noted = asked.clone();
    *rig.node.on_message.lock() = Some(Box::new(move |message| {
        if let Message::Survey { hash, .. } = message {
            noted.lock().push(hash);
        }
    }));
    let _client = rig.request("GET /v1/spaces", 0, "").await;
    sleep(SECOND).await;
    assert_eq!(*asked.lock(), [0, 10, 20]);
}

#[tokio::test]
async fn connections_beyond_the_cap_wait_for_one_to_close() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(Rig::new().gateway.serve(listener, 2, None));
    let mut clients = Vec::new();
    for _ in 0..3 {
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(HEALTH.as_bytes()).await.unwrap();
        clients.push(client);
    }
    assert_eq!((status(&mut clients[0]).await, status(&mut clients[1]).await), (200, 200));
    assert!(timeout(SECOND / 5, status(&mut clients[2])).await.is_err());
    drop(clients.remove(0));
    assert_eq!(status(&mut clients[1]).await, 200);
}
