//! The WebSocket.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::client::{Carrier, Client, Method, Mirror, Received, Request, Socket};
use tidewell_lab::local::LocalCluster;

use crate::support::{COUNTER, Space, assert_contains, options};

fn client(space: &Space, token: &str) -> Client {
    Client::new(&space.cluster.urls(), token).unwrap()
}

async fn connect(space: &Space) -> Socket {
    client(space, &space.cluster.token).connect(0).await.unwrap()
}

async fn ask(socket: &mut Socket, message: Value) -> Received {
    socket.send(&message).await.unwrap();
    let answer = socket.receive().await.unwrap();
    assert_eq!(answer.id, message["id"].as_u64(), "{answer:?}");
    answer
}

fn request(space: &Space, id: u64, line: &str, more: Value) -> Value {
    let (method, path) = line.split_once(' ').unwrap();
    let mut message =
        json!({ "id": id, "method": method, "path": format!("/v1/spaces/{}/{path}", space.name) });
    message.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    message
}

fn watch(space: &Space, id: u64, doc: &str) -> Value {
    json!({ "id": id, "watch": { "space": space.name, "ids": [doc] } })
}

#[tokio::test]
async fn requests_are_answered_as_over_http() {
    let space = Space::running(COUNTER);
    let socket = &mut connect(&space).await;
    let post =
        |id| request(&space, id, "POST programs/p/streams/add?wait=90", json!({ "key": "k", "body": 2 }));
    let (first, repeat) = (ask(socket, post(1)).await, ask(socket, post(2)).await);
    assert_eq!((first.status, &first.body["result"], &first.body), (Some(200), &json!(2), &repeat.body));

    let got = ask(socket, request(&space, 3, "GET docs/count", json!({}))).await;
    assert_eq!((&got.body, got.etag.as_deref()), (&json!(2), Some(space.get("docs/count").header("etag"))));
    let cached = ask(socket, request(&space, 4, "GET docs/count", json!({ "ifNoneMatch": got.etag }))).await;
    assert_eq!(cached.status, Some(304));
    let put = |id| request(&space, id, "PUT docs/count", json!({ "ifMatch": got.etag, "body": null }));
    assert_eq!((ask(socket, put(5)).await.status, ask(socket, put(6)).await.status), (Some(200), Some(412)));

    let put = |id, bytes| request(&space, id, "PUT docs/big", json!({ "body": "x".repeat(bytes) }));
    assert_eq!(ask(socket, put(7, 1_000_000)).await.status, Some(200));
    assert_eq!(ask(socket, put(8, 1_100_000)).await.status, Some(413));
    let metrics = ask(socket, json!({ "id": 9, "method": "GET", "path": "/metrics" })).await;
    assert_contains(metrics.body.as_str().unwrap(), "tidewell_watchers");
}

#[tokio::test]
async fn one_connection_carries_many_posts_and_watches_at_once() {
    let space = Space::running_alone(COUNTER);
    let mut socket = connect(&space).await;
    let (watches, posts) = (200, 300);
    for id in 1..=watches {
        socket.send(watch(&space, id, "count")).await.unwrap();
    }
    for id in 1_000..1_000 + posts {
        let post = json!({ "key": id.to_string(), "body": 1 });
        socket.send(request(&space, id, "POST programs/p/streams/add", post)).await.unwrap();
    }
    let mut mirrors: Vec<_> = (0..watches).map(|_| Mirror::default()).collect();
    let mut accepted = 0;
    while accepted < posts || mirrors.iter().any(|mirror| mirror.value("count") != posts) {
        let message = socket.receive().await.unwrap();
        match message.status {
            Some(202) => accepted += 1,
            _ => mirrors[message.id.unwrap() as usize - 1].apply(message).unwrap(),
        }
    }
}

#[tokio::test]
async fn an_array_carries_many_messages_each_way() {
    let space = Space::running_alone(COUNTER);
    let post = |id| request(&space, id, "POST programs/p/streams/add?wait=90", json!({ "body": 1 }));
    let mut socket = client(&space, "none").open_socket(0).await.unwrap();
    let others = [json!({ "id": 0, "token": space.cluster.token }), json!({ "id": 1, "metod": "GET" })];
    socket.send(json!(others)).await.unwrap();
    socket.send(Value::from_iter((2..502).map(post))).await.unwrap();
    let (mut answers, mut arrays) = (Vec::new(), 0);
    while answers.len() < 502 {
        match serde_json::from_slice(&socket.receive_text().await.unwrap()).unwrap() {
            Value::Array(several) => {
                arrays += 1;
                answers.extend(several);
            }
            one => answers.push(one),
        }
    }
    answers.sort_by_key(|answer| answer["id"].as_u64());
    assert_eq!((&answers[0]["status"], &answers[1]["status"]), (&json!(200), &json!(400)));
    let mut results: Vec<_> = answers[2..].iter().map(|it| it["body"]["result"].as_u64().unwrap()).collect();
    results.sort_unstable();
    assert!(arrays > 0 && results.into_iter().eq(1..=500));

    socket.send(Value::from_iter((1_000..2_025).map(post))).await.unwrap();
    assert_contains(
        socket.receive().await.unwrap_err(),
        "4400: the array cannot be read: it has more than 1024",
    );
    assert_eq!(space.get("docs/count").is(200), 500);
}

#[tokio::test]
async fn answers_name_the_leader_unless_they_come_from_it() {
    let space = Space::on(Arc::new(LocalCluster::start(options("")).unwrap()), "led");
    space.put("a", 1);
    let (urls, read) = (space.cluster.urls(), Request::doc(Method::GET, &space.name, "a"));
    for carrier in [Carrier::Http, Carrier::Shared] {
        let client = client(&space, &space.cluster.token).following_leaders().over(carrier);
        let (leader, hints) = loop {
            let leader = client.status(&space.name).await.unwrap().leader;
            let mut hints = Vec::new();
            for node in 0..urls.len() {
                let answer = client.send(node, &read).await.unwrap().success().unwrap();
                hints.push(answer.headers.get("tidewell-leader").map(|url| url.to_str().unwrap().to_owned()));
            }
            // A new cluster moves its leaders about.
            if client.status(&space.name).await.unwrap().leader == leader {
                break (space.cluster.nodes.iter().position(|node| node.name == leader).unwrap(), hints);
            }
        };
        let expected = (0..urls.len()).map(|node| (node != leader).then(|| urls[leader].clone()));
        assert_eq!(hints, Vec::from_iter(expected));
        assert_eq!([0; 3].map(|attempt| client.itinerary(&read)(attempt)), [leader; 3]);
    }
}

#[tokio::test]
async fn a_cancelled_watch_gets_no_more_updates() {
    let space = Space::new();
    let socket = &mut connect(&space).await;
    assert!(ask(socket, watch(&space, 1, "a")).await.reset);
    socket.send(json!({ "id": 1, "cancel": true })).await.unwrap();
    assert!(ask(socket, watch(&space, 2, "b")).await.reset);
    space.put("a", 1);
    space.put("b", 1);
    assert_eq!(socket.receive().await.unwrap().id, Some(2));
}

#[tokio::test]
async fn a_renewed_token_decides_what_goes_on() {
    let space = Space::new();
    let token = |rights| space.token(&["--space", &space.name, "--user", "ada", "--can", rights]);
    let socket = &mut client(&space, &token("read:a,read:b")).connect(1).await.unwrap();
    assert!(ask(socket, watch(&space, 1, "a")).await.reset && ask(socket, watch(&space, 2, "b")).await.reset);
    assert_eq!(ask(socket, watch(&space, 3, "c")).await.status, Some(403));
    assert_eq!(ask(socket, request(&space, 4, "PUT docs/a", json!({ "body": 1 }))).await.status, Some(403));

    assert_eq!(ask(socket, json!({ "id": 5, "token": token("read:b") })).await.status, Some(200));
    let ended = socket.receive().await.unwrap();
    assert_eq!((ended.id, ended.status), (Some(1), Some(403)));
    space.put("a", 1);
    space.put("b", 1);
    assert_eq!(socket.receive().await.unwrap().id, Some(2));

    assert_eq!(ask(socket, json!({ "id": 6, "token": space.brief_token() })).await.status, Some(200));
    assert_contains(socket.receive().await.unwrap_err(), "4401: the token has expired");
}

#[tokio::test]
async fn a_bad_message_is_refused_and_the_connection_goes_on() {
    let space = Space::new();
    let socket = &mut connect(&space).await;
    let bad = [
        json!({ "id": 1 }),
        json!({ "id": 2, "metod": "GET", "path": "/healthz" }),
        json!({ "id": 3, "method": "GET", "path": "healthz" }),
        json!({ "id": 4, "method": "G T", "path": "/healthz" }),
        json!({ "id": 5, "method": "GET", "path": "/v1/connect" }),
        json!({ "id": 6, "watch": { "space": space.name } }),
        json!({ "id": 7, "watch": { "space": "no space", "ids": ["a"] } }),
        json!({ "id": 8, "watch": { "space": space.name, "ids": [""] } }),
        request(&space, 9, "GET watch?id=a", json!({})),
        request(&space, 10, "PUT docs/a", json!({ "key": "a\nb", "body": 1 })),
    ];
    for message in bad {
        assert_eq!(ask(socket, message.clone()).await.status, Some(400), "{message}");
    }
    assert!(ask(socket, watch(&space, 11, "a")).await.reset);
}

#[tokio::test]
async fn a_message_that_cannot_be_answered_closes_the_connection() {
    let space = Space::new();
    let first_messages = [
        (watch(&space, 1, "a").to_string(), "4401: the first message"),
        (json!({ "id": 1, "token": "nonsense" }).to_string(), "4401: the token is not valid"),
        (json!({ "id": 1, "token": "x".repeat(40_000) }).to_string(), "1009"),
        (json!({ "token": space.cluster.token }).to_string(), "4400"),
        ("[1]".into(), "4400"),
    ];
    for (message, close) in first_messages {
        let mut socket = client(&space, "none").open_socket(0).await.unwrap();
        socket.send(message).await.unwrap();
        assert_contains(socket.receive().await.unwrap_err(), close);
    }
    let socket = &mut connect(&space).await;
    ask(socket, watch(&space, 1, "a")).await;
    socket.send(watch(&space, 1, "b")).await.unwrap();
    assert_contains(socket.receive().await.unwrap_err(), "4400: the id 1");
    space.get("/v1/connect").fails(400, "bad_request");
}

#[tokio::test]
async fn a_connection_carries_only_so_many_watches() {
    let space = Space::new();
    let socket = &mut connect(&space).await;
    for batch in 0..20 {
        for id in 1..=500 {
            socket.send(watch(&space, batch * 500 + id, "a")).await.unwrap();
        }
        for _ in 0..500 {
            assert!(socket.receive().await.unwrap().reset);
        }
    }
    assert_eq!(ask(socket, watch(&space, 10_001, "a")).await.status, Some(429));
    socket.send(json!({ "id": 1, "cancel": true })).await.unwrap();
    assert!(ask(socket, watch(&space, 10_002, "a")).await.reset);
}

#[tokio::test]
async fn a_node_that_stops_closes_with_a_code_that_says_the_unanswered_requests_were_not_read() {
    let mut cluster = LocalCluster::start(options("")).unwrap();
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    client.deploy("s", "p", &json!({ "source": crate::support::source(COUNTER) })).await.unwrap();
    let (mut socket, first) = (client.connect(0).await.unwrap(), cluster.nodes[0].name.clone());
    let stopping = std::thread::spawn(move || cluster.stop(&first).map(|()| cluster));
    let post =
        |id| json!({ "id": id, "method": "POST", "path": "/v1/spaces/s/programs/p/streams/add", "body": 1 });
    let mut answered = 0;
    socket.send(post(1)).await.unwrap();
    let end = loop {
        socket.send(post(answered + 2)).await.unwrap();
        match socket.receive().await {
            Ok(answer) => assert_eq!(answer.status, Some(202)),
            Err(end) => break end,
        }
        answered += 1;
    };
    assert!(end.to_string().contains("4410"), "{end:#}");
    let _cluster = stopping.join().unwrap().unwrap();
    let sum =
        client.post_and_wait(&Request::event("s", "p", "add").json(&json!(0)).key("sum")).await.unwrap();
    assert_eq!(sum.result, answered);
}
