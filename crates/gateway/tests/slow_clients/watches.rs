//! Watches that are many, that wait, or whose client is slow.

use serde_json::{Value, json};
use tidewell_model::feed::Holder;
use tidewell_model::load::Versioned;
use tidewell_model::message::CallId;
use tidewell_model::request::{Docs, Request, Response, Selection};
use tidewell_model::subscription::{Order, Pushed, QueryResult, Results};
use tidewell_model::watch::{Position, Target};
use tidewell_model::{DocId, Json};

use super::*;

pub const BRIEFLY: Duration = Duration::from_millis(20);

/// After how long a read is answered, and with what value or error.
type Reply = (Duration, Result<Value, ErrorCode>);

impl Rig {
    /// Its store takes every watch, and answers reads as `read` says. Its holder answers each order so, and then ends
    /// the subscription.
    pub fn reading(mut read: impl FnMut(&Selection) -> Reply + Send + 'static) -> Self {
        let rig = Self::new();
        let gateway = Arc::downgrade(&rig.gateway);
        *rig.node.on_message.lock() = Some(Box::new(move |message| {
            let gateway = gateway.upgrade().unwrap();
            let (id, request) = match message {
                Message::Call { id, request, .. } => (id, request),
                Message::Order { id, order } => {
                    let call = order.asked.first().map(|(_, call)| Selection::Query(Box::new(call.clone())));
                    let reply = call.map_or((BRIEFLY, Ok(Value::Null)), |call| read(&call));
                    return drop(tokio::spawn(answer_order(gateway, id, order, reply)));
                }
                _ => return,
            };
            let channel = Position { channel: Default::default(), pushed: 0, stale: Vec::new() };
            let (delay, answer) = match request {
                Request::Read(selection) => {
                    let (delay, value) = read(&selection);
                    (delay, value.map(|value| docs(&value)))
                }
                Request::Watch { .. } => (BRIEFLY, Ok(Response::Watching(channel, 0))),
                Request::FindHolder => {
                    let holder = Holder { node: NodeId(1), boot: 1, epoch: Default::default(), seq: 1 };
                    (BRIEFLY, Ok(Response::AskExecutor(holder)))
                }
                Request::CheckIssued => (Duration::ZERO, Ok(Response::Tenancy { tenant: 0, since: 0 })),
                _ => (BRIEFLY, Ok(Response::Channel(channel))),
            };
            tokio::spawn(async move {
                sleep(delay).await;
                gateway.on_reply(id, answer.map_err(|code| ApiError::new(code, "as scripted").into()));
            });
        }));
        rig
    }

    /// A socket with one watch for each of `subjects`, under ids from 1 on.
    pub async fn watching(&self, subjects: impl IntoIterator<Item = Value>) -> DuplexStream {
        let mut client = self.socket().await;
        for (id, subject) in (1..).zip(subjects) {
            let message = json!({ "id": id, "watch": subject }).to_string();
            send_frame(&mut client, LAST | TEXT, message.as_bytes()).await;
        }
        client
    }
}

async fn answer_order(gateway: Arc<Gateway>, id: CallId, order: Arc<Order>, (delay, value): Reply) {
    sleep(delay).await;
    let after = Pushed { since: 0, bytes: 0 };
    let answer = value.map(|value| {
        let result = Arc::new(QueryResult { seq: 1, outcome: Ok(Ok(Json::of(&value))) });
        let results = vec![(result, order.asked.iter().map(|(watch, _)| *watch).collect())];
        gateway.on_results(Results {
            subscription: order.subscription,
            after,
            bytes: 1,
            results,
            is_last: true,
        });
        Response::Ordered { pushed: after, is_behind: false }
    });
    gateway.on_reply(id, answer.map_err(|code| ApiError::new(code, "as scripted").into()));
}

fn docs(value: &Value) -> Response {
    let doc = Versioned { version: 1, value: Ok(Json::of(value)) };
    Response::Docs(Docs { seq: 1, docs: vec![(DocId::new("a").unwrap(), Some(doc))], more: false })
}

pub fn of_id(id: String) -> Value {
    json!({ "space": "s", "ids": [id] })
}

fn of_query() -> Value {
    json!({ "space": "s", "program": "p", "query": "q" })
}

/// The next that is no heartbeat.
pub async fn next_message(client: &mut (impl AsyncRead + Unpin)) -> Value {
    loop {
        let length = match client.read_u16().await.unwrap() as u8 {
            126 => client.read_u16().await.unwrap(),
            short => short.into(),
        };
        let mut payload = vec![0; length.into()];
        client.read_exact(&mut payload).await.unwrap();
        if payload != b"{}" {
            return serde_json::from_slice(&payload).unwrap();
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn watches_that_wait_long_in_a_line_that_moves_all_get_their_state() {
    let rig = Rig::reading(|selection| match selection {
        Selection::Targets(targets) if targets.len() > 1 => (SECOND, Err(ErrorCode::LimitExceeded)),
        _ => (SECOND, Ok(json!(1))),
    });
    let start = Instant::now();
    let mut client = rig.watching((0..500).map(|n| of_id(format!("doc/{n}")))).await;
    for _ in 0..500 {
        let message = next_message(&mut client).await;
        assert_eq!(message["reset"], true, "{message}");
    }
    assert!(start.elapsed() > 20 * SECOND);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn watches_all_get_their_state_from_a_store_that_is_too_slow_for_shared_reads() {
    let rig = Rig::reading(|_| (3 * SECOND, Ok(json!(1))));
    let mut client = rig.watching((0..900).map(|n| of_id(format!("doc/{n}")))).await;
    let mut other = rig.watching((900..1_800).map(|n| of_id(format!("doc/{n}")))).await;
    let get_states = async |client: &mut DuplexStream| {
        for _ in 0..900 {
            let message = next_message(client).await;
            assert_eq!(message["reset"], true, "{message}");
        }
    };
    tokio::join!(get_states(&mut client), get_states(&mut other));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn watches_in_a_line_that_stands_still_all_end_after_ten_seconds() {
    let (rig, start) = (Rig::new(), Instant::now());
    let mut client = rig.watching((0..500).map(|n| of_id(format!("doc/{n}")))).await;
    for _ in 0..500 {
        assert_eq!(next_message(&mut client).await["status"], 503);
    }
    assert_eq!(start.elapsed().as_secs(), 10);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn watches_of_derived_values_that_wait_hold_up_no_others() {
    let is_stuck = |target: &Target| matches!(target, Target::Id(id) if id.starts_with("@stuck"));
    let rig = Rig::reading(move |selection| match selection {
        Selection::Targets(targets) if targets.iter().any(is_stuck) => (100 * SECOND, Ok(json!(0))),
        _ => (BRIEFLY, Ok(json!(1))),
    });
    let _waiting = rig.watching((0..40).map(|n| of_id(format!("@stuck/{n}")))).await;
    // First they wait together, and later each alone.
    for _ in 0..8 {
        sleep(SECOND).await;
        for id in ["plain", "@sound/value"] {
            let mut client = rig.watching([of_id(id.into())]).await;
            assert_eq!(timeout(SECOND, next_message(&mut client)).await.unwrap()["reset"], true);
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_watched_queries_of_a_client_that_takes_no_bytes_hold_up_no_read() {
    let rig = Rig::reading(|_| (BRIEFLY, Ok(json!("x".repeat(7_000)))));
    let _slow = rig.watching(vec![of_query(); 500]).await;
    sleep(SECOND).await;
    assert_eq!(status(&mut rig.request("GET /v1/spaces/s/docs/a", 0, "").await).await, 200);
}

/// What a watched query gets after its first result, if it is then refused for so long.
async fn after_refusals(code: ErrorCode, seconds: u32) -> Value {
    let (mut has_begun, end) = (false, Instant::now() + seconds * SECOND);
    let rig = Rig::reading(move |_| match std::mem::replace(&mut has_begun, true) {
        false => (BRIEFLY, Ok(json!("first"))),
        _ if Instant::now() < end => (BRIEFLY, Err(code)),
        _ => (BRIEFLY, Ok(json!("second"))),
    });
    let mut client = rig.watching([of_query()]).await;
    assert_eq!(next_message(&mut client).await["docs"][0]["value"], "first");
    next_message(&mut client).await
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_watched_query_outlives_an_outage_and_a_crowd_but_does_not_fall_silent() {
    assert_eq!(after_refusals(ErrorCode::Unavailable, 9).await["docs"][0]["value"], "second");
    assert_eq!(after_refusals(ErrorCode::Overloaded, 25).await["docs"][0]["value"], "second");
    assert_eq!(after_refusals(ErrorCode::Unavailable, 20).await["status"], 503);
    assert_eq!(after_refusals(ErrorCode::Overloaded, 40).await["status"], 429);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_flood_that_its_leader_refuses_is_refused_alike_without_asking_and_bars_no_other_space() {
    for (code, most_asked) in [(ErrorCode::OverItsShare, 301), (ErrorCode::Overloaded, 401)] {
        let rig = Rig::new();
        let gateway = std::sync::Arc::downgrade(&rig.gateway);
        *rig.node.on_message.lock() = Some(Box::new(move |message| {
            let Message::Call { id, .. } = message else { return };
            gateway
                .upgrade()
                .unwrap()
                .on_reply(id, Err(ApiError { code, ..ApiError::over_its_share() }.into()));
        }));
        let (mut client, path) =
            (rig.socket().await, |space| format!("/v1/spaces/{space}/programs/p/streams/go"));
        for id in 1..=400 {
            let post = json!({ "id": id, "method": "POST", "path": path("s") });
            send_frame(&mut client, LAST | TEXT, post.to_string().as_bytes()).await;
            let error = json!({ "code": "overloaded", "message": ApiError::over_its_share().message, "retryable": true });
            assert_eq!(
                next_message(&mut client).await,
                json!({ "id": id, "status": 429, "body": { "error": error } })
            );
        }
        for (space, asked) in [("s", most_asked), ("other", most_asked + 1)] {
            assert_eq!(status(&mut rig.request(&format!("POST {}", path(space)), 0, "").await).await, 429);
            assert_eq!(rig.node.calls.lock().len(), asked);
        }
    }
}

async fn a_users_untaken_answer(rig: &Rig) -> DuplexStream {
    let user = Claims::user("s".parse().unwrap(), "bo", "read".parse().unwrap(), 1).unwrap();
    let rig = Rig { node: rig.node.clone(), gateway: rig.gateway.clone(), token: token_key().sign(&user) };
    let mut untaken = rig.request("GET /v1/spaces/s/docs/a", 0, "").await;
    assert_eq!(status(&mut untaken).await, 200);
    untaken
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_large_message_for_which_there_is_no_room_gets_429_and_its_socket_goes_on() {
    let rig = Rig::reading(|_| (BRIEFLY, Ok(json!("x".repeat(32 << 20)))));
    let _untaken = a_users_untaken_answer(&rig).await;

    let mut client = rig.socket().await;
    let user = Claims::user("s".parse().unwrap(), "ada", "write".parse().unwrap(), 1).unwrap();
    let token = token_key().sign(&user);
    let put = json!({ "id": 2, "method": "PUT", "path": "/v1/spaces/s/docs/b", "body": "x".repeat(50_000) });
    let health = json!({ "id": 3, "method": "GET", "path": "/healthz" });
    for (message, status) in [(json!({ "id": 1, "token": token }), 200), (put, 429), (health, 200)] {
        send_frame(&mut client, LAST | TEXT, message.to_string().as_bytes()).await;
        assert_eq!(next_message(&mut client).await["status"], status);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_watch_for_whose_update_there_is_no_room_ends_and_does_not_fall_silent() {
    let rig = Rig::reading(|selection| match selection {
        Selection::Targets(_) | Selection::Query(_) => (BRIEFLY, Ok(json!("x".repeat(20_000)))),
        _ => (BRIEFLY, Ok(json!("x".repeat(32 << 20)))),
    });
    let _untaken = a_users_untaken_answer(&rig).await;
    let mut client = rig.watching([of_id("a".into()), of_query()]).await;
    for _ in 0..2 {
        assert_eq!(next_message(&mut client).await["status"], 429);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_token_is_renewed_while_a_large_state_is_on_its_way() {
    let rig = Rig::reading(|_| (BRIEFLY, Ok(json!("x".repeat(500_000)))));
    let mut client = rig.watching([of_id("a".into())]).await;
    sleep(SECOND).await;
    // Longer than the connection's buffer, so it gets through only if it is read.
    let renewal = json!({ "id": 2, "token": rig.token }).to_string() + &" ".repeat(5_000);
    timeout(SECOND, send_frame(&mut client, LAST | TEXT, renewal.as_bytes())).await.unwrap();
}

/// On real sockets and a real clock, since the kernel's buffers decide.
#[tokio::test]
async fn a_client_that_reads_slowly_but_steadily_is_not_cut_off() {
    let rig = Rig::reading(|_| (BRIEFLY, Ok(json!("x".repeat(8 << 20)))));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(rig.gateway.clone().serve(listener, 1, None));
    let request = format!("GET /v1/spaces/s/docs/a HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", rig.token);
    client.write_all(request.as_bytes()).await.unwrap();
    let mut body = vec![0; 8 << 20];
    let (slow, fast) = body.split_at_mut(35 * 25_000);
    for piece in slow.chunks_mut(25_000) {
        client.read_exact(piece).await.unwrap();
        sleep(SECOND).await;
    }
    client.read_exact(fast).await.unwrap();
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_watched_query_subscribes_anew_after_a_lost_push_or_a_holders_silence() {
    for (is_silent, has_a_later_push) in [(false, false), (false, true), (true, false)] {
        let rig = Rig::reading(|_| (BRIEFLY, Ok(json!("second"))));
        let (gateway, mut otherwise) =
            (Arc::downgrade(&rig.gateway), rig.node.on_message.lock().take().unwrap());
        rig.node.clock_began.get_or_init(Instant::now);
        let mut first = None;
        *rig.node.on_message.lock() = Some(Box::new(move |message| match message {
            Message::Order { id, order }
                if *first.get_or_insert(order.subscription) == order.subscription =>
            {
                let (gateway, after) = (gateway.upgrade().unwrap(), Pushed { since: 0, bytes: 0 });
                if let [(watch, _)] = order.asked[..] {
                    let result = QueryResult { seq: 1, outcome: Ok(Ok(Json::of(&"first"))) };
                    let (subscription, results) = (order.subscription, vec![(result.into(), vec![watch])]);
                    gateway.on_results(Results { subscription, after, bytes: 1, results, is_last: false });
                } else if is_silent {
                    return;
                } else if has_a_later_push {
                    let (subscription, after) = (order.subscription, Pushed { bytes: 2, ..after });
                    gateway.on_results(Results {
                        subscription,
                        after,
                        bytes: 1,
                        results: vec![],
                        is_last: false,
                    });
                }
                let pushed = Pushed { bytes: 2 * order.number.min(1), ..after };
                gateway.on_reply(id, Ok(Response::Ordered { pushed, is_behind: false }));
            }
            message => otherwise(message),
        }));
        let mut client = rig.watching([of_query()]).await;
        for value in ["first", "second"] {
            assert_eq!(
                timeout(4 * SECOND, next_message(&mut client)).await.unwrap()["docs"][0]["value"],
                value
            );
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_watch_fails_only_by_a_read_that_began_after_it_and_newcomers_put_off_no_failure() {
    for is_mended in [true, false] {
        let mut reads = 0;
        let rig = Rig::reading(move |_| {
            reads += 1;
            (SECOND, if is_mended && reads > 1 { Ok(json!("sound")) } else { Err(ErrorCode::LoadFailed) })
        });
        let mut clients = Vec::new();
        for _ in 0..7 {
            clients.push(rig.watching([json!({ "space": "s", "ids": ["a"] })]).await);
            sleep(SECOND * 2 / 5).await;
        }
        let first = timeout(BRIEFLY, next_message(&mut clients[0])).await.unwrap();
        for message in [first, next_message(&mut clients[1]).await] {
            assert!(if is_mended { message["reset"] == true } else { message["status"] == 500 }, "{message}");
        }
    }
}
