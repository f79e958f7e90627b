//! The transport on real loopback sockets.

mod crowd;
mod detours;
mod long;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_net::{Admission, Config, Error, Flow, Handler, PeerId, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const MAX_MESSAGE_BYTES: usize = 8 << 20;
const NO_ROOM: &[u8] = b"no room for this";

#[derive(Default)]
struct Inbox {
    bytes: Mutex<Vec<u8>>,
    senders: Mutex<Vec<PeerId>>,
    links_down: Mutex<Vec<PeerId>>,
    badge: Mutex<Vec<u8>>,
    absent: Mutex<Vec<PeerId>>,
    knows_detours: AtomicBool,
}

impl Handler for Inbox {
    /// An empty badge goes with any other.
    fn admit(&self, _: PeerId, theirs: &[u8]) -> Admission {
        match &self.badge.lock()[..] {
            _ if theirs.is_empty() => Admission::Provisional,
            ours if ours.is_empty() || ours == theirs => Admission::Lasting,
            _ => Admission::Refused("another badge".into()),
        }
    }

    fn on_frame(&self, from: PeerId, frame: Vec<u8>) -> bool {
        self.senders.lock().push(from);
        self.bytes.lock().extend(&frame);
        frame != NO_ROOM
    }

    fn knows_detours(&self) -> bool {
        self.knows_detours.load(SeqCst)
    }

    fn on_link_down(&self, peer: PeerId) {
        self.links_down.lock().push(peer);
    }

    fn on_absent(&self, peer: PeerId) {
        self.absent.lock().push(peer);
    }
}

struct Node {
    id: PeerId,
    net: Transport,
    inbox: Arc<Inbox>,
}

impl Node {
    fn start(id: PeerId) -> Node {
        Node::with(config(id))
    }

    fn with(config: Config) -> Node {
        let inbox = Arc::new(Inbox::default());
        Node { id: config.id, net: Transport::start(config, inbox.clone()).unwrap(), inbox }
    }

    fn wear(&self, badge: &[u8]) {
        *self.inbox.badge.lock() = badge.into();
        self.net.set_badge(badge.into());
    }

    fn address(&self) -> String {
        self.net.local_address().to_string()
    }

    fn send(&self, to: PeerId, message: &[u8]) {
        self.net.send(to, |buffer| buffer.extend(message));
    }

    fn has(&self, byte: u8) -> bool {
        self.inbox.bytes.lock().contains(&byte)
    }

    fn saw_down(&self, peer: PeerId) -> bool {
        self.inbox.links_down.lock().contains(&peer)
    }

    /// Repeats a message until it arrives.
    async fn reach(&self, other: &Node, byte: u8) {
        until(|| {
            self.send(other.id, &[byte]);
            other.has(byte)
        })
        .await;
    }
}

fn config(id: PeerId) -> Config {
    Config {
        id,
        boot: rand::random(),
        listen: "127.0.0.1:0".parse().unwrap(),
        advertise: None,
        secret: b"the secret of the test cluster".to_vec(),
        accepted_secret: None,
        wire_version: 1,
        badge: Vec::new(),
        max_message_bytes: MAX_MESSAGE_BYTES,
    }
}

/// Node 1 knows where node 2 is, but not the other way round.
fn pair() -> (Node, Node) {
    let (one, two) = (Node::start(1), Node::start(2));
    one.net.set_address(2, &two.address());
    (one, two)
}

async fn until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "waited in vain");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Forwards connections to `target`. Those made before the returned number last rose go silent for good.
async fn unreliable_path(target: String) -> (String, Arc<AtomicU64>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let path = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicU64::new(0)));
    let cuts = path.1.clone();
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(&target).await.unwrap();
            let (born, cuts) = (cuts.load(SeqCst), cuts.clone());
            tokio::spawn(async move {
                let mut copy = Box::pin(tokio::io::copy_bidirectional(&mut near, &mut far));
                let forward = std::future::poll_fn(|context| match cuts.load(SeqCst) == born {
                    true => copy.as_mut().poll(context),
                    false => std::task::Poll::Pending,
                });
                // The sleep keeps the task, and so its sockets, alive.
                tokio::time::timeout(Duration::from_secs(600), forward).await.ok();
            });
        }
    });
    path
}

#[tokio::test]
async fn messages_from_another_thread_arrive_once_in_order_and_batched() {
    let (one, two) = pair();
    let numbers = || (0..200_000u32).map(u32::to_le_bytes);
    std::thread::scope(|scope| drop(scope.spawn(|| numbers().for_each(|number| one.send(2, &number)))));
    until(|| two.inbox.bytes.lock().len() >= 800_000).await;
    assert!(two.inbox.bytes.lock().iter().copied().eq(numbers().flatten()));
    assert!(two.inbox.senders.lock().iter().all(|from| *from == 1));
    assert_eq!(one.net.counters().writes.get(), 1);
    assert_eq!(one.net.counters().queued_bytes.get(), 0);
}

/// The test's runtime has one thread, so no task runs until the batch has been counted.
#[tokio::test]
async fn a_quiet_node_writes_a_batch_from_the_thread_that_made_it() {
    let (one, two) = pair();
    one.send(2, &[0]);
    until(|| two.has(0)).await;
    let mut batch = one.net.batch(tidewell_net::Timing::Now);
    (1..=3).for_each(|byte| batch.send(2, |buffer| buffer.push(byte)));
    assert_eq!(one.net.counters().writes.get(), 1);
    drop(batch);
    assert_eq!(one.net.counters().writes.get(), 2);
    until(|| *two.inbox.bytes.lock() == [0, 1, 2, 3]).await;
}

/// Some messages are more than a socket takes at once, so the task has to finish what a thread began.
#[tokio::test]
async fn batches_and_single_messages_of_several_threads_stay_whole_and_in_order() {
    let (one, two) = pair();
    let length_of = |number: u8| if number.is_multiple_of(100) { 3 << 20 } else { 3 };
    let threads = [0, 1].map(|thread| {
        let net = one.net.clone();
        std::thread::spawn(move || {
            for number in 1..=255 {
                let write = |buffer: &mut Vec<u8>| {
                    buffer.push(thread);
                    buffer.resize(buffer.len() + length_of(number), number);
                };
                if number % 3 == 0 {
                    net.send(2, write)
                } else {
                    net.batch(tidewell_net::Timing::Now).send(2, write)
                }
                std::thread::sleep(Duration::from_micros(200));
            }
        })
    });
    let total: usize = (1..=255).map(|number| 2 * (1 + length_of(number))).sum();
    until(|| two.inbox.bytes.lock().len() >= total).await;
    threads.into_iter().for_each(|thread| thread.join().unwrap());

    let (bytes, mut last_numbers) = (two.inbox.bytes.lock(), [0; 2]);
    let mut rest = &bytes[..];
    while let Some((&thread, after)) = rest.split_first() {
        let number = &mut last_numbers[usize::from(thread)];
        *number += 1;
        let contents;
        (contents, rest) = after.split_at(length_of(*number));
        assert!(contents.iter().all(|byte| byte == number));
    }
    assert_eq!(last_numbers, [255; 2]);
}

#[tokio::test]
async fn a_stranger_is_answered_over_its_own_connection() {
    let (one, two) = pair();
    one.reach(&two, 1).await;
    two.reach(&one, 2).await;
    assert_eq!(two.net.counters().connections_made.get(), 1);
}

#[tokio::test]
async fn dialling_each_other_at_once_loses_nothing() {
    let (one, two) = pair();
    two.net.set_address(1, &one.address());
    for byte in 0..=255 {
        one.send(2, &[byte]);
        two.send(1, &[byte]);
        tokio::task::yield_now().await;
    }
    for node in [one, two] {
        until(|| node.has(255)).await;
        assert!(node.inbox.bytes.lock().iter().copied().eq(0..=255));
    }
}

#[tokio::test]
async fn the_largest_message_passes_and_a_larger_one_is_dropped_alone() {
    let (one, two) = pair();
    one.send(2, &[1]);
    one.send(2, &vec![2; MAX_MESSAGE_BYTES + 1]);
    one.send(2, &vec![3; MAX_MESSAGE_BYTES]);
    until(|| two.has(3)).await;
    assert!(*two.inbox.bytes.lock() == [vec![1], vec![3; MAX_MESSAGE_BYTES]].concat());
    assert_eq!(one.net.counters().messages_dropped.get(), 1);
}

#[tokio::test]
async fn a_full_queue_drops_and_an_unreachable_peer_gets_nothing_stale() {
    let one = Node::start(1);
    (0..100).for_each(|_| one.send(2, &vec![7; 1 << 20]));
    assert!(one.net.counters().queued_bytes.get() < 34 << 20);
    until(|| one.saw_down(2)).await;
    assert_eq!(one.net.counters().messages_dropped.get(), 100);

    let two = Node::start(2);
    one.net.set_address(2, &two.address());
    one.reach(&two, 1).await;
    assert!(!two.has(7));
}

#[tokio::test]
async fn a_live_link_whose_queue_overflows_at_either_end_is_reset() {
    for messages in [vec![vec![7; 1 << 20]; 40], vec![NO_ROOM.to_vec()]] {
        let (one, two) = pair();
        one.send(2, &[1]);
        until(|| two.has(1)).await;
        messages.iter().for_each(|message| one.send(2, message));
        until(|| one.saw_down(2) && two.saw_down(1)).await;
        one.reach(&two, 2).await;
    }
}

#[tokio::test]
async fn offered_messages_find_their_room_short_and_never_reset_the_link() {
    let (one, two) = pair();
    one.send(2, &[1]);
    until(|| two.has(1)).await;
    let if_it_fits = |byte: u8, length: usize| {
        move |buffer: &mut Vec<u8>, room: Option<usize>| {
            buffer.extend(vec![byte; if room.is_none_or(|room| length <= room) { length } else { 0 }])
        }
    };
    let (receipt, mut batch) = (Arc::new(()), one.net.batch(tidewell_net::Timing::Now));
    for _ in 0..100 {
        one.net.offer(2, Flow::Clients, if_it_fits(7, 1 << 20), Some(Box::new(receipt.clone())));
        batch.offer(2, Flow::Clients, if_it_fits(7, 1 << 20));
    }
    drop(batch);
    assert!((32 << 20..35 << 20).contains(&one.net.counters().queued_bytes.get()));
    assert!(Arc::strong_count(&receipt) > 16);
    one.net.offer(2, Flow::Clients, if_it_fits(2, 1_000), None);
    (0..100).for_each(|_| one.net.offer(2, Flow::Work, if_it_fits(8, 1 << 20), None));
    assert!((64 << 20..68 << 20).contains(&one.net.counters().queued_bytes.get()));
    one.send(2, &[3]);
    until(|| two.has(2) && two.has(3) && Arc::strong_count(&receipt) == 1).await;
    assert!(!one.saw_down(2));
}

#[tokio::test]
async fn a_peer_that_has_ended_is_reported_absent_and_one_that_stands_still_is_not() {
    let (one, two) = pair();
    let paused = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    one.net.set_address(3, &paused.local_addr().unwrap().to_string());
    one.send(3, &[1]);
    one.reach(&two, 1).await;
    two.net.shut_down();
    until(|| {
        one.send(2, &[2]);
        one.inbox.absent.lock().contains(&2) && one.saw_down(3)
    })
    .await;
    assert!(!one.inbox.absent.lock().contains(&3));
}

#[tokio::test]
async fn a_restart_is_reported_and_the_new_address_learned() {
    let (one, two) = pair();
    one.reach(&two, 1).await;
    two.net.shut_down();
    until(|| one.saw_down(2)).await;
    let two = Node::start(2);
    assert_eq!(two.net.identify(&one.address()).await.unwrap().0, 1);
    one.reach(&two, 2).await;
}

#[tokio::test]
async fn a_silent_connection_is_given_up_and_remade() {
    let (one, two) = pair();
    let (address, cuts) = unreliable_path(two.address()).await;
    one.net.set_address(2, &address);
    one.reach(&two, 1).await;
    cuts.fetch_add(1, SeqCst);
    one.send(2, &[2]);
    one.reach(&two, 3).await;
    assert!(one.saw_down(2) && !two.has(2));
    two.reach(&one, 4).await;
}

#[tokio::test]
async fn a_peer_that_only_listens_is_not_taken_for_dead() {
    let (one, two) = pair();
    for byte in 0..30 {
        one.reach(&two, byte).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(!one.saw_down(2));
    assert_eq!(one.net.counters().connections_made.get(), 1);
}

#[tokio::test]
async fn an_idle_connection_closes_unreported_and_reopens_on_demand() {
    let (one, two) = pair();
    one.reach(&two, 1).await;
    while one.net.counters().open_connections.get() + two.net.counters().open_connections.get() > 0 {
        // Each jump makes at most one tick of the watchdogs, with real time between for the sockets.
        tokio::time::sleep(Duration::from_millis(300)).await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(200)).await;
        tokio::time::resume();
    }
    two.send(1, &[2]);
    until(|| one.has(2)).await;
    assert!(!one.saw_down(2) && !two.saw_down(1));
}

#[tokio::test]
async fn a_link_is_made_ahead_of_its_messages_and_hanging_up_is_no_failure() {
    let (one, two) = pair();
    let open = || [&one, &two].map(|node| node.net.counters().open_connections.get());
    one.net.expect(2);
    until(|| open() == [1, 1]).await;
    one.send(2, &[1]);
    until(|| two.has(1)).await;
    assert_eq!(one.net.counters().connections_made.get(), 1);

    one.net.hang_up(2);
    until(|| open() == [0, 0]).await;
    one.send(2, &[2]);
    until(|| two.has(2)).await;
    assert!(!one.saw_down(2) && !two.saw_down(1));
}

#[tokio::test]
async fn a_message_that_waits_at_a_hang_up_takes_a_new_link() {
    let (one, two) = pair();
    one.send(2, &[1]);
    until(|| two.has(1)).await;
    one.send(2, &[2]);
    one.net.hang_up(2);
    until(|| two.has(2)).await;
    assert_eq!(one.net.counters().connections_made.get(), 2);
    assert!(!one.saw_down(2) && !two.saw_down(1));
}

#[tokio::test]
async fn an_address_that_changed_hands_is_refused() {
    let (one, two) = pair();
    one.net.set_address(3, &two.address());
    one.send(3, &[1]);
    until(|| one.saw_down(3) && two.net.counters().connections_refused.get() == 1).await;
    assert!(!two.has(1));
}

#[tokio::test]
async fn a_link_is_judged_again_when_a_badge_changes() {
    let (one, two) = pair();
    one.send(2, &[1]);
    until(|| two.has(1)).await;
    one.wear(b"a");
    until(|| one.net.counters().open_connections.get() == 0).await;
    one.send(2, &[2]);
    until(|| two.has(2)).await;
    assert!(!one.saw_down(2));

    two.wear(b"b");
    until(|| one.saw_down(2)).await;
    assert!(matches!(one.net.identify(&two.address()).await, Err(Error::Refused(_))));
}

#[tokio::test]
async fn other_secrets_and_versions_are_refused_with_the_reason() {
    let one = Node::start(1);
    let outsider = Node::with(Config { secret: b"the secret of another cluster".to_vec(), ..config(2) });
    assert!(matches!(outsider.net.identify(&one.address()).await, Err(Error::Tls(_))));
    let newer = Node::with(Config { wire_version: 2, ..config(3) });
    assert!(matches!(
        newer.net.identify(&one.address()).await,
        Err(Error::WireVersion { ours: 2, theirs: 1 })
    ));
    assert_eq!(one.net.counters().connections_made.get(), 0);
    let weak = Transport::start(Config { secret: b"short".to_vec(), ..config(4) }, one.inbox);
    assert!(matches!(weak, Err(Error::ShortSecret)));
}

#[tokio::test]
async fn noise_and_idle_sockets_are_closed_and_keep_no_member_out() {
    let (one, two) = pair();
    crowd::make_room_for_sockets();
    let mut sockets = Vec::new();
    for number in 0..600 {
        let mut socket = TcpStream::connect(two.address()).await.unwrap();
        if number % 30 == 0 {
            socket.write_all(&rand::random::<[u8; 32]>()).await.unwrap();
        }
        sockets.push(socket);
    }
    one.reach(&two, 1).await;
    for mut socket in sockets {
        let mut reply = Vec::new();
        let closed = tokio::time::timeout(Duration::from_secs(60), socket.read_to_end(&mut reply)).await;
        assert!(closed.is_ok());
    }
    assert!(two.inbox.senders.lock().iter().all(|from| *from == 1));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn connections_come_from_the_listening_address() {
    let one = Node::with(Config { listen: "127.0.0.9:0".parse().unwrap(), ..config(1) });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    one.net.set_address(2, &listener.local_addr().unwrap().to_string());
    one.send(2, &[1]);
    assert_eq!(listener.accept().await.unwrap().1.ip(), one.net.local_address().ip());
}
