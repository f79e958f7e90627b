//! The cost of messages and of idle connections, with all ends in one process on loopback. Linux only.
//!
//! `cargo run --release -p tidewell-net --example transport_bench`

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tidewell_net::{Config, Handler, PeerId, Transport};
use tokio::sync::Semaphore;

const MESSAGE: [u8; 200] = [7; 200];
const IDLE_PEERS: u64 = 2_000;

/// A permit for each message that has arrived.
struct Arrivals(Semaphore);

impl Handler for Arrivals {
    fn on_frame(&self, _: PeerId, frame: Vec<u8>) -> bool {
        self.0.add_permits(frame.len() / MESSAGE.len());
        true
    }

    fn on_link_down(&self, peer: PeerId) {
        panic!("the link to {peer} broke");
    }
}

struct Node(PeerId, Transport, Arc<Arrivals>);

impl Node {
    fn start(id: PeerId) -> Node {
        let config = Config {
            id,
            boot: 1,
            listen: ([127, 0, 0, 1], 0).into(),
            advertise: None,
            secret: vec![1; 32],
            accepted_secret: None,
            wire_version: 1,
            badge: Vec::new(),
            max_message_bytes: 1 << 20,
        };
        let arrivals = Arc::new(Arrivals(Semaphore::new(0)));
        Node(id, Transport::start(config, arrivals.clone()).unwrap(), arrivals)
    }

    async fn connect(&self, other: &Node) {
        self.1.identify(&other.1.local_address().to_string()).await.unwrap();
        self.deliver(other, 1).await;
    }

    async fn deliver(&self, to: &Node, messages: u32) {
        (0..messages).for_each(|_| self.1.send(to.0, |buffer| buffer.extend(&MESSAGE)));
        to.2.0.acquire_many(messages).await.unwrap().forget();
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1).unwrap().parse().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let (hub, other) = (Node::start(0), Node::start(1));
    hub.connect(&other).await;
    for burst in [1, 10, 100, 1_000] {
        let (before, rounds) = (cpu_time(), 100_000 / (burst + 10) * 10);
        for _ in 0..rounds {
            hub.deliver(&other, burst).await;
        }
        println!("bursts of {burst}: {:.2?} of CPU a message", (cpu_time() - before) / (rounds * burst));
    }

    let peers: Vec<_> = (2..2 + IDLE_PEERS).map(Node::start).collect();
    let (memory, started) = (resident_kib(), Instant::now());
    for peer in &peers {
        peer.connect(&hub).await;
    }
    println!("connecting: {:.2?} each", started.elapsed() / IDLE_PEERS as u32);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let before = cpu_time();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let per_end = (resident_kib() - memory) / (2 * IDLE_PEERS);
    println!("{IDLE_PEERS} idle: {per_end} KiB an end, {:.2?} of CPU in 5 s", cpu_time() - before);
}
