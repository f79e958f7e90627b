//! Updates and answers do not wait for each other.

use std::io::Read;

use serde_json::json;
use tidewell_model::load::Versioned;
use tidewell_model::watch::Push;
use tidewell_model::{DocId, Json};

use super::watches::next_message;
use super::*;

const WATCH: &[u8] = br#"{"id":1,"watch":{"space":"s","ids":["a"]}}"#;

fn rig() -> Rig {
    Rig::reading(|_| (Duration::ZERO, Ok(json!("first"))))
}

impl Rig {
    fn push(&self, number: u64, value: &str) {
        let (space, seq) = ("s".parse().unwrap(), number + 1);
        let doc = Versioned { version: seq, value: Ok(Json::of(&value)) };
        let docs = vec![(DocId::new("a").unwrap(), Some(doc))];
        self.gateway.on_push(NodeId(1), Push { channel: 0, number, space, seq, docs, settled: true });
    }

    /// WebSockets and then one plain response, which have all had their first update.
    async fn real_watchers<const N: usize>(&self) -> ([TcpStream; N], TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut sockets) = (listener.local_addr().unwrap(), Vec::new());
        tokio::spawn(self.gateway.clone().serve(listener, N + 1, None));
        for _ in 0..N {
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(HANDSHAKE.as_bytes()).await.unwrap();
            self.sign_in(&mut client).await;
            send_frame(&mut client, LAST | TEXT, WATCH).await;
            assert_eq!(next_message(&mut client).await["docs"][0]["value"], "first");
            sockets.push(client);
        }
        let mut plain = TcpStream::connect(address).await.unwrap();
        let head =
            format!("GET /v1/spaces/s/watch?id=a HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", self.token);
        plain.write_all(head.as_bytes()).await.unwrap();
        assert_eq!(status(&mut plain).await, 200);
        (sockets.try_into().unwrap(), plain)
    }
}

#[tokio::test]
async fn updates_are_written_while_the_thread_of_the_sockets_is_blocked() {
    let rig = rig();
    let (sockets, plain) = rig.real_watchers::<200>().await;
    rig.push(1, "second");
    for client in sockets.into_iter().chain([plain]) {
        let (mut client, mut text) = (client.into_std().unwrap(), Vec::new());
        client.set_nonblocking(false).and(client.set_read_timeout(Some(10 * SECOND))).unwrap();
        while !text.ends_with(b"second") {
            let mut byte = [0];
            client.read_exact(&mut byte).unwrap();
            text.extend(byte);
        }
    }
}

#[tokio::test]
async fn a_socket_that_waits_for_a_writer_gets_its_answers() {
    let rig = rig();
    let ([mut first, mut second], _) = rig.real_watchers().await;
    let (release, held) = std::sync::mpsc::channel();
    *rig.node.next_writer_awaits.lock() = Some(held);
    rig.push(1, "second");
    while rig.node.next_writer_awaits.lock().is_some() {
        sleep(SECOND / 1000).await;
    }
    send_frame(&mut second, LAST | TEXT, br#"{"id":2,"method":"GET","path":"/healthz"}"#).await;
    while timeout(10 * SECOND, next_message(&mut second)).await.unwrap()["status"] != 200 {}
    // This one comes while a writer has the connection.
    send_frame(&mut first, LAST | TEXT, br#"{"id":2,"method":"GET","path":"/healthz"}"#).await;
    sleep(SECOND / 50).await;
    drop(release);
    let mut ids = [0; 2];
    for id in &mut ids {
        *id = timeout(10 * SECOND, next_message(&mut first)).await.unwrap()["id"].as_u64().unwrap();
    }
    assert!(ids.contains(&1) && ids.contains(&2), "{ids:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_answer_and_no_last_update_is_lost_when_both_come_at_once() {
    let rig = rig();
    let ([mut client], _) = rig.real_watchers().await;
    client.set_nodelay(true).unwrap();
    for number in 1..=2_000 {
        send_frame(&mut client, LAST | TEXT, br#"{"id":2,"method":"GET","path":"/healthz"}"#).await;
        rig.push(number, "next");
        for _ in 0..2 {
            let message = timeout(10 * SECOND, next_message(&mut client)).await.unwrap();
            assert!(message["status"] == 200 || message["seq"] == number + 1, "{message}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_burst_of_writes_to_one_document_is_one_update() {
    let rig = rig();
    let mut client = rig.socket().await;
    send_frame(&mut client, LAST | TEXT, WATCH).await;
    next_message(&mut client).await;
    (1..=3).for_each(|number| rig.push(number, &number.to_string()));
    assert_eq!(next_message(&mut client).await["docs"], json!([{ "id": "a", "version": 4, "value": "3" }]));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn pushes_that_pile_up_are_dropped_and_their_watches_read_again() {
    let reads = Arc::new(Mutex::new(0));
    let counted = reads.clone();
    let rig = Rig::reading(move |_| {
        *counted.lock() += 1;
        (Duration::ZERO, Ok(json!("first")))
    });
    let mut client = rig.socket().await;
    send_frame(&mut client, LAST | TEXT, WATCH).await;
    next_message(&mut client).await;
    (1..=40).for_each(|number| rig.push(number, &"x".repeat(1 << 20)));
    sleep(SECOND / 10).await;
    assert_eq!(*reads.lock(), 1);
    rig.push(41, "last");
    sleep(SECOND / 10).await;
    assert!(*reads.lock() > 1);
}
