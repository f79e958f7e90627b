//! Going round a cut link.

use tokio::net::TcpSocket;

use super::*;

/// Node 1 has an address for node 2 at which nothing listens yet. Node 3 reaches both.
struct Triangle {
    nodes: [Node; 3],
    cut: TcpSocket,
}

async fn triangle(knows_detours: bool) -> Triangle {
    let nodes = [1, 2, 3].map(Node::start);
    let [one, two, three] = &nodes;
    let cut = TcpSocket::new_v4().unwrap();
    cut.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    one.inbox.knows_detours.store(knows_detours, SeqCst);
    one.net.set_address(2, &cut.local_addr().unwrap().to_string());
    one.net.set_address(3, &three.address());
    three.net.set_address(2, &two.address());
    one.reach(three, 0).await;
    Triangle { nodes, cut }
}

#[tokio::test]
async fn a_detour_carries_messages_in_order_both_ways_and_shows_the_third_node_none() {
    let Triangle { nodes: [one, two, three], cut: _cut } = triangle(true).await;
    one.reach(&two, 0).await;
    until(|| one.net.cut_links() == [2]).await;
    let sent = Vec::from_iter((0..4_000_000u32).map(|it| 1 + (it % 251) as u8));
    sent.chunks(1_000).for_each(|message| {
        one.send(2, message);
        two.send(1, message);
    });
    for node in [&one, &two] {
        let got = || Vec::from_iter(node.inbox.bytes.lock().iter().copied().filter(|&it| it > 0));
        until(|| got().len() >= sent.len()).await;
        assert!(got() == sent && !node.inbox.senders.lock().contains(&3));
    }
    assert!(three.inbox.bytes.lock().iter().all(|&it| it == 0));
}

#[tokio::test]
async fn a_link_that_heals_replaces_its_detour() {
    let Triangle { nodes: [one, two, three], cut } = triangle(true).await;
    one.reach(&two, 1).await;
    until(|| one.net.cut_links() == [2]).await;
    let (listener, target) = (cut.listen(8).unwrap(), two.address());
    tokio::spawn(async move {
        let (mut near, _) = listener.accept().await.unwrap();
        tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(target).await.unwrap()).await
    });
    until(|| one.net.cut_links().is_empty() && two.net.counters().open_connections.get() == 1).await;
    three.net.shut_down();
    one.send(2, &[2]);
    two.send(1, &[3]);
    until(|| two.has(2) && one.has(3)).await;
}

#[tokio::test]
async fn another_third_node_takes_over_from_one_that_ends() {
    let Triangle { nodes: [one, two, three], cut: _cut } = triangle(true).await;
    one.reach(&two, 1).await;
    let four = Node::start(4);
    four.net.set_address(2, &two.address());
    one.net.set_address(4, &four.address());
    one.reach(&four, 0).await;
    three.net.shut_down();
    until(|| three.net.counters().open_connections.get() == 0 || one.saw_down(3)).await;
    one.reach(&two, 2).await;
}

#[tokio::test]
async fn a_detour_admits_no_node_that_its_far_end_refuses() {
    let Triangle { nodes: [one, two, _three], cut: _cut } = triangle(true).await;
    one.wear(b"ours");
    two.wear(b"theirs");
    until(|| {
        one.send(2, &[1]);
        one.send(3, &[0]);
        two.net.counters().connections_refused.get() > 0
    })
    .await;
    assert!(!two.has(1) && one.net.cut_links().is_empty());
}

#[tokio::test]
async fn no_passage_is_asked_for_until_all_nodes_know_them() {
    let Triangle { nodes: [one, two, _three], cut: _cut } = triangle(false).await;
    until(|| {
        one.send(2, &[1]);
        one.net.counters().link_failures.get() >= 6
    })
    .await;
    assert!(!two.has(1));
    one.inbox.knows_detours.store(true, SeqCst);
    one.reach(&two, 1).await;
}
