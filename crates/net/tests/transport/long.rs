//! Long messages, which go in parts.

use super::*;

/// More than the kernel's buffers take.
const LONG_BYTES: usize = 30 << 20;

async fn linked_pair() -> (Node, Node) {
    let [one, two] = [1, 2].map(|id| Node::with(Config { max_message_bytes: LONG_BYTES, ..config(id) }));
    one.net.set_address(2, &two.address());
    one.send(2, &[1]);
    until(|| two.has(1)).await;
    (one, two)
}

async fn until_begun(receiver: &Node) {
    while receiver.net.counters().bytes_received.get() < 1_000 {
        tokio::task::yield_now().await;
    }
}

/// Each run of equal bytes, once there are so many in all.
async fn arrivals(receiver: &Node, bytes: usize) -> Vec<(u8, usize)> {
    until(|| receiver.inbox.bytes.lock().len() >= bytes).await;
    receiver.inbox.bytes.lock().chunk_by(u8::eq).map(|run| (run[0], run.len())).collect()
}

#[tokio::test]
async fn shorter_messages_pass_a_long_one_that_has_begun_and_still_find_room() {
    let ((one, two), receipt) = (linked_pair().await, Arc::new(()));
    let offer = |byte, length| one.net.offer_long(2, vec![byte; length], Some(Box::new(receipt.clone())));
    assert_eq!([offer(7, LONG_BYTES), offer(8, LONG_BYTES), offer(9, LONG_BYTES)], [true, true, false]);
    until_begun(&two).await;
    assert!(offer(3, 2 << 20) && Arc::strong_count(&receipt) == 4);
    let write = |buffer: &mut Vec<u8>, room: Option<usize>| buffer.push(room.map_or(2, |_| 0));
    one.net.offer(2, Flow::Clients, write, None);
    let expected = [(1, 1), (2, 1), (3, 2 << 20), (7, LONG_BYTES), (8, LONG_BYTES)];
    assert_eq!(arrivals(&two, expected.iter().map(|it| it.1).sum()).await, expected);
    assert!(Arc::strong_count(&receipt) == 1 && !one.saw_down(2) && !offer(9, LONG_BYTES + 1));
}

#[tokio::test]
async fn a_hang_up_in_the_middle_of_a_long_message_loses_and_doubles_nothing() {
    let (one, two) = linked_pair().await;
    assert!(one.net.offer_long(2, vec![7; LONG_BYTES], None));
    until_begun(&two).await;
    one.net.hang_up(2);
    until(|| two.inbox.bytes.lock().len() > 1).await;
    one.send(2, &[2]);
    assert_eq!(arrivals(&two, LONG_BYTES + 2).await, [(1, 1), (7, LONG_BYTES), (2, 1)]);
    assert!(one.net.counters().connections_made.get() == 2 && !one.saw_down(2));
}

#[tokio::test]
async fn long_messages_are_let_go_with_their_link() {
    let ((one, two), receipt) = (linked_pair().await, Arc::new(()));
    (0..2).for_each(|_| assert!(one.net.offer_long(2, vec![7; LONG_BYTES], Some(Box::new(receipt.clone())))));
    until_begun(&two).await;
    two.net.shut_down();
    until(|| one.saw_down(2) && Arc::strong_count(&receipt) == 1).await;
    assert_eq!(*two.inbox.bytes.lock(), [1]);
}
