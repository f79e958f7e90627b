//! Nodes with hundreds of peers, on threads that cannot keep up.

use std::sync::atomic::AtomicBool;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use super::*;

const PEERS: PeerId = 300;
const HUB: PeerId = PEERS;

pub fn make_room_for_sockets() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
}

/// A runtime of one thread, which can be given other work.
struct Core(Option<Runtime>);

impl Core {
    fn new() -> Self {
        make_room_for_sockets();
        Self(tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().ok())
    }

    fn start(&self, id: PeerId) -> Node {
        let _entered = self.0.as_ref().unwrap().enter();
        Node::start(id)
    }

    fn saturate(&self) {
        self.spawn(async {
            loop {
                std::thread::sleep(Duration::from_millis(200));
                tokio::task::yield_now().await;
            }
        });
    }

    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.as_ref().unwrap().spawn(work);
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

#[tokio::test]
async fn a_saturated_node_regains_all_its_peers_although_they_keep_dialling() {
    let core = Core::new();
    let hub = core.start(HUB);
    core.saturate();
    let peers = Vec::from_iter((0..PEERS).map(Node::start));
    peers.iter().for_each(|peer| peer.net.set_address(HUB, &hub.address()));
    until(|| {
        let heard = hub.inbox.senders.lock().clone();
        let unheard = Vec::from_iter(peers.iter().filter(|peer| !heard.contains(&peer.id)));
        unheard.iter().for_each(|peer| peer.send(HUB, &[1]));
        unheard.is_empty()
    })
    .await;
}

#[tokio::test]
async fn peers_that_stand_still_are_reported_and_their_links_are_not_made_again() {
    stand_still_until_reported(PEERS).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_with_few_links_keeps_those_to_peers_that_stand_still_too() {
    stand_still_until_reported(2).await;
}

async fn stand_still_until_reported(count: PeerId) {
    let (core, hub) = (Core::new(), Node::start(HUB));
    let peers = Vec::from_iter((0..count).map(|id| core.start(id)));
    for peer in &peers {
        hub.net.set_address(peer.id, &peer.address());
        hub.reach(peer, 1).await;
    }
    let made = hub.net.counters().connections_made.get();
    let (stands_still, (tell, told)) = (Arc::new(AtomicBool::new(true)), tokio::sync::oneshot::channel());
    core.spawn({
        let stands_still = stands_still.clone();
        async move {
            tell.send(()).unwrap();
            while stands_still.load(SeqCst) {
                std::thread::sleep(Duration::from_millis(5));
            }
        }
    });
    told.await.unwrap();
    hub.inbox.links_down.lock().clear();
    until(|| {
        peers.iter().for_each(|peer| hub.send(peer.id, &[2]));
        peers.iter().all(|peer| hub.saw_down(peer.id))
    })
    .await;
    stands_still.store(false, SeqCst);
    for peer in &peers {
        hub.reach(peer, 3).await;
    }
    assert_eq!(hub.net.counters().connections_made.get(), made);
}

/// Each round of the busy thread took one socket, so all that it reached had been given up.
#[tokio::test]
async fn a_backlog_of_closed_sockets_keeps_no_peer_from_a_saturated_node() {
    let core = Core::new();
    let (hub, peer) = (core.start(HUB), Node::start(1));
    core.saturate();
    for _ in 0..1_000 {
        TcpStream::connect(hub.address()).await.unwrap().write_all(&[22]).await.unwrap();
    }
    peer.net.set_address(HUB, &hub.address());
    peer.reach(&hub, 1).await;
}
