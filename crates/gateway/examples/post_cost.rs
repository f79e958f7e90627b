//! The gateway's CPU time for one keyed post that waits for its result, over loopback and with no cluster.
//!
//! `post_cost [http|shared] [POSTS] [AT_ONCE]` sends that many at once, answers them together from another
//! thread as a store does, and reads the answers. Under `valgrind --tool=callgrind` it gives instructions.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_gateway::{Backend, Claims, CompileError, Config, Gateway, TokenKey};
use tidewell_model::cluster::{Answer, Question};
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::message::CallId;
use tidewell_model::program::Code;
use tidewell_model::request::Response;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, Json, Message, Name, NodeId, Now, Text};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SPACE: &str = "tidewell-0123abcd-1234";
const KEY: &str = "0190b7a2-5f3c-7d4e-8a1b-2c3d4e5f6a7b";
const PAYLOAD: &str = r#"{"about":"shared/3","id":"1234567","text":"abcdefghijklmnopqrstuvwxyzabcdefghijklmnopqrstuv","token":123456789}"#;

struct Store {
    started: Instant,
    calls: Mutex<Vec<CallId>>,
}

impl Backend for Store {
    fn send(&self, _: NodeId, message: Message) {
        let Message::Call { id, .. } = message else { unreachable!("a post is a call") };
        self.calls.lock().push(id);
    }

    fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        Now { mono: self.started.elapsed().as_secs(), wall, ..Now::default() }
    }

    fn name_of(&self, _: NodeId) -> Option<Name> {
        None
    }

    fn url_of_other(&self, _: NodeId) -> Option<Text> {
        None
    }

    fn ask_cluster(&self, _: Question) -> BoxFuture<'_, Result<Answer, ApiError>> {
        unreachable!("it only posts")
    }

    fn readiness(&self) -> Result<(), String> {
        Ok(())
    }

    fn compile(&self, _: &str) -> Result<Code, CompileError> {
        unreachable!("it only posts")
    }
}

fn thread_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}

struct Connection(BufReader<TcpStream>);

impl Connection {
    fn open(address: SocketAddr) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).unwrap();
        Self(BufReader::new(stream))
    }

    fn send(&mut self, bytes: &[u8]) {
        self.0.get_mut().write_all(bytes).unwrap();
    }

    /// With a mask of zeros.
    fn send_frame(&mut self, text: &str) {
        let head = match u16::try_from(text.len()) {
            Ok(length @ ..126) => vec![0x81, 0x80 | length as u8],
            Ok(length) => [&[0x81, 0xfe][..], &length.to_be_bytes()].concat(),
            Err(_) => [&[0x81, 0xff][..], &(text.len() as u64).to_be_bytes()].concat(),
        };
        self.send(&[&head, &[0; 4][..], text.as_bytes()].concat());
    }

    fn take(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    fn frame(&mut self) -> String {
        let length = match self.take(2)[1] {
            126 => u16::from_be_bytes(self.take(2).try_into().unwrap()).into(),
            length => length.into(),
        };
        String::from_utf8(self.take(length)).unwrap()
    }

    fn reply(&mut self) -> String {
        let head: Vec<_> =
            self.0.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        String::from_utf8(self.take(length.unwrap_or(0))).unwrap()
    }
}

fn main() {
    let argument = |place| std::env::args().nth(place);
    let is_shared = argument(1).is_some_and(|client| client == "shared");
    let [posts, at_once] =
        [(2, 200_000), (3, 16)].map(|(place, or)| argument(place).map_or(or, |it| it.parse().unwrap()));

    let token_key = TokenKey::from_cluster_secret(b"a secret for measuring");
    let token = token_key.sign(&Claims::admin(u32::MAX.into()));
    let store = Arc::new(Store { started: Instant::now(), calls: Mutex::default() });
    let config = Config {
        boot: 1,
        token_key,
        allow_faults: false,
        allowed_origins: Vec::new(),
        memory_bytes: 1 << 30,
    };
    let gateway = Gateway::new(config, store.clone(), Default::default());
    let (range, leader) = (HashRange::ALL, NodeId(1));
    gateway.learn(&Route {
        shard: 1,
        range,
        generation: 1,
        replicas: vec![leader],
        term: 1,
        leader: Some(leader),
    });
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(gateway.clone().serve(listener, at_once, None));
    let gateways_time = || runtime.block_on(runtime.spawn(async { thread_time() })).unwrap();

    let path = format!("/v1/spaces/{SPACE}/programs/counter-17/streams/add?wait=10");
    let headers = format!(
        "authorization: Bearer {token}\r\nidempotency-key: {KEY}\r\ncontent-length: {}",
        PAYLOAD.len()
    );
    let request = format!("POST {path} HTTP/1.1\r\nhost: {address}\r\n{headers}\r\n\r\n{PAYLOAD}");
    let post =
        |id| format!(r#"{{"id":{id},"method":"POST","path":"{path}","key":"{KEY}","body":{PAYLOAD}}}"#);
    let array = format!("[{}]", Vec::from_iter((1..=at_once).map(post)).join(","));
    let mut connections =
        Vec::from_iter((0..if is_shared { 1 } else { at_once }).map(|_| Connection::open(address)));
    if is_shared {
        let upgrade =
            "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\nsec-websocket-key: a";
        connections[0].send(format!("GET /v1/connect HTTP/1.1\r\n{upgrade}\r\n\r\n").as_bytes());
        connections[0].reply();
        connections[0].send_frame(&format!(r#"{{"id":0,"token":"{token}"}}"#));
        connections[0].frame();
    }
    let id = EventId::Local { space: SPACE.parse().unwrap(), seq: 123_456, leadership: Default::default() };
    let result = Json::from_compact(r#"{"count":12345,"digest":1234567890}"#);
    let done = Response::Event(EventStatus {
        id,
        seq: 123_456,
        finished: Some((Ok(result), 123_457)),
        cause: Default::default(),
    });

    let before = gateways_time();
    for _ in 0..posts / at_once {
        match is_shared {
            true => connections[0].send_frame(&array),
            false => connections.iter_mut().for_each(|connection| connection.send(request.as_bytes())),
        }
        while store.calls.lock().len() < at_once {
            std::thread::sleep(Duration::from_micros(100));
        }
        let calls = std::mem::take(&mut *store.calls.lock());
        calls.into_iter().for_each(|id| gateway.on_reply(id, Ok(done.clone())));
        let mut answered = 0;
        while answered < at_once {
            let text = if is_shared { connections[0].frame() } else { connections[answered].reply() };
            assert!(!text.contains("error"), "{text}");
            answered += text.matches("commitSeq").count();
        }
    }
    println!("{:.2} µs a post", (gateways_time() - before).as_secs_f64() * 1e6 / posts as f64);
}
