//! A node that holds no copy, and has sent nothing else to a leader that is silent.

use tidewell_model::request::{Refusal, Request};

use super::*;

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_lone_post_follows_an_election_that_the_other_copies_tell_of() {
    let rig = Rig::new();
    rig.node.clock_began.get_or_init(Instant::now);
    let led_by = |leader| {
        let (range, replicas) = (HashRange::ALL, [1, 2, 3].map(NodeId).into());
        Route { shard: 1, range, generation: 2, replicas, term: leader, leader: Some(NodeId(leader)) }
    };
    rig.gateway.learn(&led_by(1));
    let (note, sent) = std::sync::mpsc::channel();
    *rig.node.on_message.lock() = Some(Box::new(move |message| note.send(message).unwrap()));
    let head = "POST /v1/spaces/s/programs/p/streams/go?wait=3 HTTP/1.1\r\nIdempotency-Key: k";
    let _client = rig.open(&format!("{head}\r\nAuthorization: Bearer {}\r\n\r\n", rig.token)).await;

    // The election ends after the first roll call, and all this before the post's own timeout.
    let mut posts = 0;
    for (ms, leader) in [(350, 1), (250, 2)] {
        for _ in 0..ms {
            sleep(Duration::from_millis(1)).await;
            for message in Vec::from_iter(sent.try_iter()) {
                match message {
                    Message::Call { id, request: Request::Status, .. } if id.number == 3 => {
                        rig.gateway.on_reply(id, Err(Refusal::Elsewhere(Some(led_by(leader)))))
                    }
                    Message::Call { request: Request::Status, .. } => {}
                    _ => posts += 1,
                }
            }
        }
        assert_eq!(posts, leader);
    }
}
