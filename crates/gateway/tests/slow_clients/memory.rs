//! What requests hold is charged for as long as they hold it, and no longer.

use serde_json::{Value, json};
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::request::{Request, Response};

use super::watches::next_message;
use super::*;

const POST: &str = "/v1/spaces/s/programs/p/streams/s?wait=600";

fn pending_event(space: Name) -> Response {
    let id = EventId::Local { space, seq: 1, leadership: Default::default() };
    Response::Event(EventStatus { id, seq: 1, finished: None, cause: Default::default() })
}

impl Rig {
    /// Its store accepts every post, and no event ever finishes.
    fn accepting() -> Self {
        let rig = Self::new();
        let gateway = Arc::downgrade(&rig.gateway);
        *rig.node.on_message.lock() = Some(Box::new(move |message| {
            if let Message::Call { id, space, request: Request::Post { .. }, .. } = message {
                gateway.upgrade().unwrap().on_reply(id, Ok(pending_event(space)));
            }
        }));
        rig
    }

    /// A socket that has sent the request so many times, and has read nothing.
    async fn repeating(&self, mut request: Value, times: usize) -> DuplexStream {
        let mut client = self.socket().await;
        for id in 1..=times {
            request["id"] = id.into();
            send_frame(&mut client, LAST | TEXT, request.to_string().as_bytes()).await;
        }
        client
    }
}

async fn first_status(client: &mut DuplexStream) -> Option<u64> {
    timeout(SECOND, next_message(client)).await.ok().map(|message| message["status"].as_u64().unwrap())
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn posts_that_are_accepted_and_wait_hold_no_room_for_their_bodies() {
    let post = json!({ "method": "POST", "path": POST, "body": "x".repeat(60_000) });
    assert_eq!(first_status(&mut Rig::accepting().repeating(post.clone(), 600).await).await, None);
    assert_eq!(first_status(&mut Rig::new().repeating(post, 600).await).await, Some(429));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_body_that_its_route_does_not_read_is_charged() {
    let request = json!({ "method": "DELETE", "path": "/v1/spaces/s/docs/a", "body": "x".repeat(60_000) });
    let rig = Rig::new();
    let _waiting = rig.repeating(request, 600).await;
    let post = json!({ "method": "POST", "path": POST, "body": "x".repeat(60_000) });
    assert_eq!(first_status(&mut rig.repeating(post, 1).await).await, Some(429));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_heads_of_waiting_requests_are_charged_and_leave_a_modest_client_its_room() {
    let (rig, mut clients) = (Rig::accepting(), Vec::new());
    let long = json!({ "method": "POST", "path": POST, "traceparent": "x".repeat(60_000) });
    for expected in [None, None, Some(429)] {
        clients.push(rig.repeating(long.clone(), 800).await);
        assert_eq!(first_status(clients.last_mut().unwrap()).await, expected);
    }
    let short = json!({ "method": "POST", "path": POST });
    assert_eq!(first_status(&mut rig.repeating(short, 10).await).await, None);
    clients.clear();
    assert_eq!(first_status(&mut rig.repeating(long, 10).await).await, None);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn small_answers_that_nobody_takes_are_charged() {
    let (rig, mut clients) = (Rig::reading(|_| (Duration::ZERO, Ok("x".repeat(8_000).into()))), Vec::new());
    for _ in 0..18 {
        clients.push(rig.repeating(json!({ "method": "GET", "path": "/v1/spaces/s/docs/a" }), 1_000).await);
        sleep(SECOND / 10).await;
    }
    for (client, expected) in [(17, 1..100), (0, 1_000..1_001)] {
        let mut kept = 0;
        for _ in 0..1_000 {
            kept += usize::from(first_status(&mut clients[client]).await == Some(200));
        }
        assert!(expected.contains(&kept), "{kept} answers were kept for client {client}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn tiny_answers_that_nobody_takes_are_charged() {
    let (rig, mut clients) = (Rig::reading(|_| (Duration::ZERO, Ok("x".repeat(300).into()))), Vec::new());
    let read = json!({ "method": "GET", "path": "/v1/spaces/s/docs/a" });
    while rig.node.calls.lock().len() == 1_000 * clients.len() {
        assert!(clients.len() < 300, "all were taken on");
        clients.push(rig.repeating(read.clone(), 1_000).await);
        sleep(SECOND / 100).await;
    }
    assert_eq!(first_status(&mut rig.repeating(read, 1).await).await, Some(200));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn refusals_that_nobody_takes_are_charged_and_then_end_their_socket() {
    let (rig, mut clients) = (Rig::reading(|_| (Duration::ZERO, Ok(1.into()))), Vec::new());
    let malformed = Value::from_iter((1..=1_000).map(|id| json!({ "id": id }))).to_string();
    for _ in 0..600 {
        let client = clients.push_mut(rig.socket().await);
        send_frame(client, LAST | TEXT, malformed.as_bytes()).await;
        // A socket that is ending reads no more.
        if timeout(SECOND, send_frame(client, LAST | TEXT, malformed.as_bytes())).await.is_err() {
            break;
        }
        sleep(SECOND / 1_000).await;
    }
    sleep(3 * SECOND).await;
    let read = json!({ "method": "GET", "path": "/v1/spaces/s/docs/a" });
    assert_eq!(first_status(&mut rig.repeating(read, 1).await).await, Some(200));
    for (client, has_ended) in [(0, false), (clients.len() - 1, true)] {
        let mut taken = Vec::new();
        assert_eq!(timeout(SECOND, clients[client].read_to_end(&mut taken)).await.is_ok(), has_ended);
        assert!(has_ended || String::from_utf8_lossy(&taken).matches("bad_request").count() == 2_000);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn refusals_of_watches_over_http_that_nobody_takes_are_charged() {
    let (rig, mut clients) = (Rig::new(), Vec::new());
    let body = Value::from_iter((1..=10_000).map(|id| json!({ "id": id }))).to_string();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", rig.token, body.len());
    let request = format!("POST /v1/watch HTTP/1.1\r\n{head}\r\n\r\n{body}");
    let is_refused = async |client: &mut DuplexStream| {
        let mut text = Vec::new();
        while !text.ends_with(b"\"status\":") {
            text.push(client.read_u8().await.unwrap());
        }
        client.read_u16().await.unwrap().to_be_bytes() == *b"42"
    };
    while !is_refused(clients.push_mut(rig.open(&request).await)).await {
        assert!(clients.len() < 60, "all were taken on");
    }
    clients.clear();
    sleep(SECOND).await;
    assert!(!is_refused(&mut rig.open(&request).await).await);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_ids_of_waiting_requests_are_charged_for_what_they_take_once_parsed() {
    let ids = Vec::from_iter((0..1_000).map(|n| n.to_string()));
    for (route, field) in [("read", "ids"), ("triggers", "ids"), ("commit", "delete")] {
        let request =
            json!({ "method": "POST", "path": format!("/v1/spaces/s/{route}"), "body": { field: ids } });
        let (rig, mut clients) = (Rig::new(), Vec::new());
        for expected in [None, Some(429)] {
            assert_eq!(
                first_status(clients.push_mut(rig.repeating(request.clone(), 600).await)).await,
                expected
            );
        }
        assert!(route == "commit" || rig.node.calls.lock().len() < 300, "they take their space's turns");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn unfinished_webhooks_give_way_to_one_that_arrives() {
    let (rig, mut unfinished) = (Rig::new(), Vec::new());
    let delivery = |space: &str, length: usize, sent: usize| {
        let headers = format!("X-Hub-Signature-256: sha256=00\r\nContent-Length: {length}");
        format!("POST /v1/spaces/{space}/hooks/p/_s HTTP/1.1\r\n{headers}\r\n\r\n{}", " ".repeat(sent))
    };
    for sent in [262_143; 132].into_iter().chain([12_000; 70]) {
        unfinished.push(rig.open(&delivery("nobody", 262_144, sent)).await);
        sleep(SECOND / 1_000).await;
    }
    let _whole = rig.open(&delivery("real", 200_000, 200_000)).await;
    sleep(SECOND).await;
    assert_eq!(rig.node.calls.lock().first().map(Name::as_str), Some("real"));
    assert_eq!(status(&mut unfinished[0]).await, 429);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn webhooks_that_wait_for_silent_spaces_leave_room_for_another_spaces() {
    let rig = Rig::new();
    let deliver = async |space: &str| {
        let head = "HTTP/1.1\r\nX-Hub-Signature-256: sha256=00\r\nContent-Length: 262144\r\n\r\n";
        let (mut client, server) = duplex(1 << 20);
        tokio::task::spawn_local(rig.gateway.clone().serve_streams(stream::iter([server])));
        let delivery = format!("POST /v1/spaces/{space}/hooks/p/_s {head}{}", " ".repeat(262_144));
        client.write_all(delivery.as_bytes()).await.unwrap();
        sleep(SECOND / 1_000).await;
        client
    };
    for _ in 0..2 {
        let mut waiting = Vec::new();
        for space in [["silent"; 130], ["mute"; 130], ["real"; 130]].concat() {
            waiting.push(deliver(space).await);
        }
        let calls = std::mem::take(&mut *rig.node.calls.lock());
        let passed =
            ["silent", "mute", "real"].map(|space| calls.iter().filter(|it| it.as_str() == space).count());
        assert_eq!(passed, [96, 24, 6]);
        assert_eq!(status(&mut waiting[129]).await, 429);
        drop(waiting);
        sleep(5 * SECOND).await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_cancelled_read_keeps_its_turn_until_the_store_has_answered() {
    let rig = Rig::reading(|_| (4 * SECOND, Ok(1.into())));
    for reads in [60, 64, 64, 124] {
        let client = rig.repeating(json!({ "method": "GET", "path": "/v1/spaces/s/docs/a" }), 60).await;
        sleep(SECOND / 2).await;
        assert_eq!(rig.node.calls.lock().len(), reads);
        drop(client);
        sleep(SECOND).await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_leader_that_keeps_no_waiter_is_asked_again_only_after_a_pause() {
    let rig = Rig::new();
    let (gateway, mut answers) = (Arc::downgrade(&rig.gateway), 0..100);
    *rig.node.on_message.lock() = Some(Box::new(move |message| {
        if let (Message::Call { id, space, .. }, Some(_)) = (message, answers.next()) {
            gateway.upgrade().unwrap().on_reply(id, Ok(pending_event(space)));
        }
    }));
    let _client = rig.repeating(json!({ "method": "POST", "path": POST }), 1).await;
    sleep(SECOND + SECOND / 4).await;
    assert_eq!(rig.node.calls.lock().len(), 4);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_former_tenants_bodies_take_no_room_from_the_next_tenant_or_the_admin() {
    let admin = Rig::new();
    let [former, next] = [0, 1].map(|tenant| {
        let claims = Claims::user("s".parse().unwrap(), "ada", "post".parse().unwrap(), 1).unwrap();
        let token = token_key().sign(&claims.for_tenant(tenant));
        Rig { node: admin.node.clone(), gateway: admin.gateway.clone(), token }
    });
    let (line, body) = (format!("POST {POST}"), " ".repeat(60_000));
    let post = json!({ "method": "POST", "path": POST, "body": "x".repeat(60_000) });
    let mut held = vec![former.repeating(post.clone(), 300).await];
    for _ in 0..259 {
        held.push(former.request(&line, body.len() + 1, &body).await);
    }
    for (rig, refusal) in [(former, Some(429)), (next, None), (admin, None)] {
        assert_eq!(first_status(&mut rig.repeating(post.clone(), 400).await).await, refusal);
    }
}
