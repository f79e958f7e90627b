//! Watches as server-sent events, and pages from other origins.

use std::io::{BufRead, BufReader, Lines, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::client::Mirror;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{BINARY, Space, assert_contains, each, eventually, options, stderr};

const TASKS: &str = "
    on: { add(ctx, id: string) { ctx.set(id, true) } },
    derive: { total: (ctx) => ctx.list('tasks/').length }";

struct Events(Lines<BufReader<Box<dyn Read>>>);

impl Events {
    fn open(space: &Space, node: usize, query: &str) -> Self {
        Self(BufReader::new(space.stream(node, &format!("watch?{query}"))).lines())
    }

    /// The data of the next event.
    fn next(&mut self) -> Option<Value> {
        self.0.find_map(|line| line.unwrap().strip_prefix("data: ").map(|data| data.parse().unwrap()))
    }

    fn follow(&mut self, mirror: &mut Mirror) {
        mirror.apply(serde_json::from_value(self.next().unwrap()).unwrap()).unwrap();
    }
}

pub fn metric(space: &Space, node: usize, name: &str) -> u64 {
    let page = std::io::read_to_string(space.stream(node, "/metrics")).unwrap();
    page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap()
}

#[test]
fn a_watch_starts_with_the_whole_state_and_goes_on_with_changes() {
    let space = Space::new();
    let first = space.put("tasks/1", r#"{"b":1,"a":12345678901234567890}"#);
    let other = space.put("other", 1);
    let mut events = Events::open(&space, 0, "id=title&prefix=tasks/&id=tasks/1");
    let task =
        json!({ "id": "tasks/1", "version": first, "value": { "b": 1, "a": 12345678901234567890_u64 } });
    let docs = json!([task, { "id": "title", "version": 0 }]);
    assert_eq!(events.next().unwrap(), json!({ "seq": other, "reset": true, "docs": docs }));

    space.put("other", 2);
    let commit =
        json!({ "set": { "title": "t", "tasks/2": 2, "tasks": 0 }, "delete": ["tasks/1", "tasks/9"] });
    let seq = space.send("POST commit", commit).is(200)["seq"].take();
    let docs = json!([
        { "id": "tasks/1", "version": 0 },
        { "id": "tasks/2", "version": seq, "value": 2 },
        { "id": "title", "version": seq, "value": "t" },
    ]);
    assert_eq!(events.next().unwrap(), json!({ "seq": seq, "reset": false, "docs": docs }));
}

#[test]
fn a_space_can_be_watched_before_its_first_write() {
    let space = Space::new();
    let mut events = Events::open(&space, 1, "prefix=");
    assert_eq!(events.next().unwrap(), json!({ "seq": 0, "reset": true, "docs": [] }));
    space.put("a", 1);
    assert_eq!(each(&events.next().unwrap()["docs"], "id"), json!(["a"]));
}

#[test]
fn derived_values_match_the_documents_in_every_update() {
    let space = Space::running(TASKS);
    let (mut events, mut mirror) = (Events::open(&space, 2, "prefix=@p/&prefix=tasks/"), Mirror::default());
    std::thread::scope(|scope| {
        scope.spawn(|| (0..60).for_each(|n| drop(space.run("add", json!(format!("tasks/posted/{n}"))))));
        scope.spawn(|| (0..60).for_each(|n| assert!(space.put(&format!("tasks/put/{n}"), n) > 0)));
        while mirror.value("@p/total") != 120 {
            events.follow(&mut mirror);
            assert_eq!(mirror.value("@p/total"), mirror.docs.len() - 1, "{mirror:?}");
        }
    });
    space.delete("programs/p").is(200);
    events.follow(&mut mirror);
    assert!(!mirror.docs.contains_key("@p/total"));
}

#[test]
fn a_write_that_no_derived_value_reads_is_shown_beside_them() {
    let space = Space::running(TASKS);
    let (mut events, mut mirror) = (Events::open(&space, 0, "id=@p/total&id=title"), Mirror::default());
    events.follow(&mut mirror);
    space.put("title", 7);
    events.follow(&mut mirror);
    assert_eq!((mirror.value("title"), mirror.value("@p/total")), (&json!(7), &json!(0)));
}

/// It comes back to one node after another, where other watchers may already be following.
#[test]
fn a_watcher_that_reconnects_under_heavy_writes_misses_nothing() {
    let space = Space::running_alone(TASKS);
    let query = "id=@p/total&prefix=tasks/";
    let _stayers = [0, 2].map(|node| Events::open(&space, node, query));
    std::thread::scope(|scope| {
        let writers = [0, 1, 2].map(|writer| {
            let space = &space;
            scope.spawn(move || (0..80).map(|n| space.put(&format!("tasks/{writer}/{n}"), n)).max())
        });
        let mut seen = 0;
        for round in 0.. {
            let is_last = writers.iter().all(|writer| writer.is_finished());
            let acknowledged = space.put("tasks/mine", round);
            let (mut events, mut mirror) = (Events::open(&space, round % 3, query), Mirror::default());
            events.follow(&mut mirror);
            assert!(mirror.seq >= Some(seen.max(acknowledged)) && mirror.value("tasks/mine") == round);
            assert_eq!(mirror.value("@p/total"), mirror.docs.len() - 1);
            seen = mirror.seq.unwrap();
            if is_last {
                return assert_eq!(mirror.value("@p/total"), 241);
            }
        }
    });
}

#[test]
fn a_slow_watcher_skips_to_the_newest_state() {
    let space = Space::alone();
    let (mut events, mut mirror) = (Events::open(&space, 0, "id=big&id=round"), Mirror::default());
    let (rounds, big) = (64, "x".repeat(800_000));
    for round in 1..=rounds {
        space.send("POST commit", json!({ "set": { "big": big, "round": round } })).is(200);
    }
    let mut updates = 0;
    while mirror.value("round") != rounds {
        events.follow(&mut mirror);
        updates += 1;
    }
    assert!(updates < rounds, "all {updates} states were kept for it");
}

#[test]
fn a_watch_that_is_or_grows_too_large_ends_with_the_limit() {
    let space = Space::running_alone(TASKS);
    let set: serde_json::Map<_, _> = (0..10_000).map(|n| (format!("many/{n}"), json!(n))).collect();
    space.send("POST commit", json!({ "set": set })).is(200);
    let mut events = Events::open(&space, 0, "prefix=many/");
    assert_eq!(events.next().unwrap()["docs"].as_array().unwrap().len(), 10_000);
    space.put("many/more", 1);
    assert_eq!(events.next().unwrap()["error"]["code"], "limit_exceeded");
    assert_eq!(events.next(), None);
    for query in ["prefix=many/", "prefix=&id=@p/total"] {
        assert_contains(space.get(&format!("watch?{query}")).fails(413, "limit_exceeded"), "10000 documents");
    }
}

#[test]
fn a_watch_is_told_when_a_derived_value_cannot_be_loaded() {
    let space = Space::running("derive: { chosen: (ctx) => ctx.get(ctx.get('choice') ?? 'none') ?? 0 }");
    let mut events = Events::open(&space, 0, "id=@p/chosen");
    assert_eq!(events.next().unwrap()["docs"][0]["value"], 0);
    let fault = json!({ "kind": "load", "space": space.name, "prefix": "broken", "mode": "fail" });
    // Another test may end all faults at any time, so each round has a document of its own.
    let error = eventually("the failure", || {
        space.send("POST /v1/faults", &fault).is(200);
        let id = format!("broken/{}", space.put("tick", 1));
        let value = space.put("tick", 2);
        space.put(&id, value);
        space.put("choice", json!(id));
        events.next().unwrap().get("error").cloned()
    });
    assert_eq!(error["code"], "load_failed");
}

#[test]
fn watching_needs_the_right_to_read_all_of_it() {
    let space = Space::new();
    let ada = space.as_user("ada", "read:inbox/ada/");
    assert!(Events::open(&ada, 0, "prefix=inbox/ada/&id=inbox/ada/1").next().is_some());
    for query in ["prefix=inbox/", "prefix=", "prefix=inbox/ada/&id=inbox/bob/1", "id=@p/total"] {
        ada.get(&format!("watch?{query}")).fails(403, "forbidden");
    }
    ada.get("/v1/spaces/other/watch?id=inbox/ada/1").fails(403, "forbidden");
    space.with_token("").get("watch?id=a").fails(401, "unauthorized");
    for query in ["", "id=", "id=a&after=1", "id=%zz"] {
        space.get(&format!("watch?{query}")).fails(400, "bad_request");
    }
    space.get(&format!("watch?{}", "id=a&".repeat(1_001))).fails(413, "limit_exceeded");
}

#[test]
fn a_watch_ends_when_its_token_expires() {
    let space = Space::new();
    space.put("a", 1);
    let mut events = Events::open(&space.with_token(&space.brief_token()), 0, "id=a");
    assert_eq!(events.next().unwrap()["reset"], true);
    assert_eq!(events.next().unwrap()["error"]["code"], "unauthorized");
    assert_eq!(events.next(), None);
}

#[test]
fn equal_watches_share_their_work_and_leave_nothing_behind() {
    let cluster = LocalCluster::start(Options { stores: 1, executors: 1, ..options("") }).unwrap();
    let space = Space::on(Arc::new(cluster), "shared");
    space.put("b", 0);
    let queries = ["id=a&id=b", "id=b&id=a&id=a", "id=b"];
    let mut watchers: Vec<_> = (0..30).map(|n| Events::open(&space, 1, queries[n % 3])).collect();
    assert_eq!(["tidewell_watchers", "tidewell_watch_topics"].map(|name| metric(&space, 1, name)), [30, 2]);
    eventually("a holder", || (space.send("GET", "").is(200)["executor"] == "executor-1").then_some(()));
    space.put("unwatched", 1);
    let seq = space.put("b", 1);
    watchers.iter_mut().for_each(|events| assert_eq!(events.next().and(events.next()).unwrap()["seq"], seq));
    assert_eq!(metric(&space, 1, "tidewell_watch_pushes_total"), 1);
    drop(watchers);
    eventually("the watches to go", || (metric(&space, 1, "tidewell_watch_bytes") == 0).then_some(()));
}

#[test]
fn only_allowed_origins_and_the_nodes_own_may_use_the_api() {
    let options = Options { stores: 1, executors: 1, ..options("--allow-origin https://app.example.com") };
    let space = Space::on(Arc::new(LocalCluster::start(options).unwrap()), "pages");
    let own = space.cluster.nodes[0].url.clone();
    assert_eq!(handshake_status(&own, &own), "101");
    for (origin, is_allowed) in [("https://app.example.com", true), ("https://example.com", false)] {
        let names = "authorization,baggage,sentry-trace,traceparent,tracestate,x-b3-traceid";
        let asks = [
            ("origin", origin),
            ("access-control-request-method", "PUT"),
            ("access-control-request-headers", names),
        ];
        let preflight = space.with_token("").send_with("OPTIONS docs/a", &asks, "");
        let refusal = space.with_token("").send_with("GET docs/a", &asks[..1], "");
        for reply in [&preflight, &refusal] {
            assert_eq!(reply.find_header("access-control-allow-origin"), is_allowed.then_some(origin));
        }
        assert_eq!(preflight.find_header("access-control-allow-headers"), is_allowed.then_some(names));
        assert_eq!(handshake_status(&own, origin), if is_allowed { "101" } else { "403" });
    }
}

fn handshake_status(url: &str, origin: &str) -> String {
    let host = url.trim_start_matches("http://");
    let mut stream = std::net::TcpStream::connect(host).unwrap();
    let upgrade = "Connection: keep-alive, Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13";
    let key = "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
    write!(
        stream,
        "GET /v1/connect HTTP/1.1\r\nHost: {host}\r\nOrigin: {origin}\r\n{upgrade}\r\n{key}\r\n\r\n"
    )
    .unwrap();
    BufReader::new(stream).lines().next().unwrap().unwrap()[9..12].into()
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn the_command_prints_updates_and_outlives_its_node() {
    let mut cluster = LocalCluster::start(Options { stores: 1, executors: 1, ..options("") }).unwrap();
    let command = |cluster: &LocalCluster, words: &str| {
        let mut command = Command::new(BINARY);
        command.env_clear().args(words.split(' ')).args(["-s", "s", "--dir"]).arg(&cluster.dir);
        command
    };
    let mut watch = Running(command(&cluster, "watch a --prefix t/").stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(watch.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(
        [(); 2].map(|()| lines.next().unwrap().split_whitespace().collect::<Vec<_>>().join(" ")),
        ["seq 0, whole state", "a absent"]
    );
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    eventually("a write", || command(&cluster, "put t/1 7").output().unwrap().status.success().then_some(()));
    assert!(lines.any(|line| line.starts_with("t/1") && line.ends_with('7')));
    assert_contains(stderr(&command(&cluster, "watch --token x").output().unwrap()), "unauthorized");
}
