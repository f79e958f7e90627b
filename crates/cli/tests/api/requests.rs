//! Programs' HTTP requests and their secrets, against a server of the test's own.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use serde_json::json;
use tidewell_lab::local::LocalCluster;

use crate::command_links::address_of;
use crate::support::{Space, assert_contains, eventually, options};

pub const CALLER: &str = "on: {
    call(ctx, { url, secret, fail }) {
        const headers = secret ? { authorization: ctx.secret(secret) } : {};
        ctx.request(url, { headers, body: { n: 1 }, replyTo: '_got', context: url });
        if (fail) throw new Error('after sending');
    },
    poke(ctx, url) { ctx.request(url, { method: 'POST', replyTo: '_got' }); },
    ask(ctx, { url, ...options }) { ctx.request(url, options); },
    hook(ctx) { ctx.request(ctx.secret('hook'), { replyTo: '_got' }); },
    _got(ctx, reply) { ctx.set('replies', [...(ctx.get('replies') ?? []), reply]); },
}";

pub struct Server {
    pub address: String,
    heads: Arc<Mutex<Vec<String>>>,
    requests: Arc<Mutex<Vec<String>>>,
}

impl Server {
    /// Answers with the given heads in turn, and then always with the last. Its body ends with the first request
    /// under the same idempotency key, as if it were a stored reply.
    pub fn start(heads: Vec<String>) -> Self {
        let heads = Arc::new(Mutex::new(heads));
        let left = heads.clone();
        let server = Self::answering(move |requests| {
            let mut heads = left.lock().unwrap();
            let head = if heads.len() > 1 { heads.remove(0) } else { heads[0].clone() };
            let key = key_of(requests.last().unwrap());
            let request = requests.iter().find(|first| key_of(first) == key).unwrap();
            let (head, start) = head.split_once("\r\n\r\n").unwrap_or((&head, ""));
            Some(response(head, format!("{start}{request}")))
        });
        Self { heads, ..server }
    }

    /// `answer` gets all requests so far. If it gives nothing, the last of them hangs.
    pub fn answering(answer: impl Fn(&[String]) -> Option<Vec<u8>> + Send + 'static) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let server = Self { address, heads: Arc::default(), requests: Arc::default() };
        let requests = server.requests.clone();
        std::thread::spawn(move || {
            let mut hanging = Vec::new();
            for stream in listener.incoming() {
                let mut stream = BufReader::new(stream.unwrap());
                let mut request = String::new();
                while stream.read_line(&mut request).unwrap() > 2 {}
                let length = request.lines().find_map(|line| line.strip_prefix("content-length: "));
                let length = length.map_or(0, |length| length.parse().unwrap());
                let mut body = Vec::new();
                stream.by_ref().take(length).read_to_end(&mut body).unwrap();
                request += &String::from_utf8_lossy(&body);
                // The node was killed as it connected.
                if request.is_empty() {
                    continue;
                }
                let mut requests = requests.lock().unwrap();
                requests.push(request);
                match answer(&requests) {
                    Some(bytes) => drop(stream.get_mut().write_all(&bytes)),
                    None => hanging.push(stream),
                }
            }
        });
        server
    }

    pub fn go_on_with(&self, head: &str) {
        *self.heads.lock().unwrap() = vec![head.into()];
    }

    pub fn url(&self) -> String {
        format!("http://{}/hook", self.address)
    }

    pub fn requests(&self) -> Vec<String> {
        self.requests.lock().unwrap().clone()
    }
}

pub fn response(head: &str, body: impl AsRef<[u8]>) -> Vec<u8> {
    [format!("HTTP/1.1 {head}\r\nconnection: close\r\n\r\n").as_bytes(), body.as_ref()].concat()
}

pub fn cluster_that_may_reach(server: &Server) -> LocalCluster {
    LocalCluster::start(options(&format!("--allow-host {}", server.address))).unwrap()
}

pub fn caller_on(cluster: LocalCluster) -> Space {
    let space = Space::on(Arc::new(cluster), "caller");
    space.deploy("p", CALLER);
    space
}

pub fn key_of(request: &str) -> &str {
    request.lines().find_map(|line| line.strip_prefix("idempotency-key: ")).unwrap()
}

#[test]
fn a_request_is_retried_under_one_key_and_answered_once_and_its_secret_is_never_shown() {
    let server = Server::start(["503 Busy", "429 Slow", "201 Created"].map(String::from).into());
    let space = caller_on(cluster_that_may_reach(&server));
    space.send("PUT secrets/api", json!("\u{feff}Bearer hunter2\r\n")).is(200);
    space.post("call", json!({ "url": server.url(), "fail": true })).is(422);
    space.run("call", json!({ "url": server.url(), "secret": "api" }));

    let replies = space.wait_for_items("replies", 1);
    space.wait_until_drained();
    let requests = server.requests();
    assert_eq!(requests.len(), 3);
    for request in &requests {
        assert_contains(request, "authorization: Bearer hunter2\r\n");
        assert!(request.starts_with("POST /hook ") && request.ends_with(r#"{"n":1}"#), "{request}");
        assert_eq!(key_of(request), key_of(&requests[0]));
    }
    assert_eq!(space.doc("replies"), replies);
    assert_eq!((&replies[0]["status"], &replies[0]["context"]), (&json!(201), &json!(server.url())));
    assert!(!replies.to_string().contains("hunter2") && !space.cluster.logs().contains("hunter2"));
}

#[test]
fn a_stored_reply_does_not_show_a_secret_that_was_replaced_before_all_nodes_died() {
    let server = Server::start(vec!["503 Busy".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.send("PUT secrets/api", json!("Bearer hunter2")).is(200);
    space.run("call", json!({ "url": server.url(), "secret": "api" }));
    eventually("the first attempt", || server.requests().pop());
    space.send("PUT secrets/api", json!("Bearer another")).is(200);
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    server.go_on_with("200 OK");
    cluster.restart_killed().unwrap();

    let replies = Space::once_ready(cluster, "caller").wait_for_items("replies", 1);
    assert_contains(server.requests().last().unwrap(), "authorization: Bearer another\r\n");
    assert_contains(&replies[0]["body"], "authorization: [secret]");
    assert!(!replies.to_string().contains("hunter2"), "{replies}");
}

#[test]
fn a_server_that_quotes_the_path_of_a_secret_url_does_not_show_it() {
    let server = Server::start(vec!["404 Not Found".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.send("PUT secrets/hook", json!(server.url() + "/hunter2")).is(200);
    space.run("hook", json!(null));
    assert_contains(&space.wait_for_items("replies", 1)[0]["body"], "GET [secret] HTTP/1.1");
    assert_contains(&server.requests()[0], "GET /hook/hunter2 HTTP/1.1");
}

#[test]
fn a_large_error_page_is_retried_and_a_reply_is_read_in_its_charset() {
    let page = "x".repeat(300_000);
    let server = Server::start(vec![
        format!("503 Busy\r\n\r\n{page}"),
        "200 OK\r\ncontent-type: text/plain; charset=\"ISO-8859-1\"\r\n\r\né".into(),
        "200 OK\r\n\r\n\u{feff}é".into(),
        format!("200 OK\r\n\r\n{page}"),
    ]);
    let space = caller_on(cluster_that_may_reach(&server));
    let reply = |number| {
        space.run("poke", json!(server.url()));
        space.wait_for_items("replies", number)[number - 1].clone()
    };
    assert!(reply(1)["body"].as_str().unwrap().starts_with("Ã©POST"));
    assert!(reply(2)["body"].as_str().unwrap().starts_with("éPOST"));
    assert_contains(&reply(3)["error"]["message"], "answered 200, with a body over the limit");
    assert_contains(&server.requests()[0], "content-length: 0\r\n");
}

#[test]
fn a_host_that_is_not_allowed_is_reached_neither_directly_nor_by_a_redirect() {
    let other = Server::start(vec!["200 OK".into()]);
    let server = Server::start(vec![format!("307 Moved\r\nlocation: {}", other.url())]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("call", json!({ "url": server.url() }));
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 307);
    space.run("call", json!({ "url": other.url() }));
    let refusal = format!("the host {} is not among the nodes' --allow-host", other.address);
    assert_eq!(space.wait_for_items("replies", 2)[1]["error"]["message"], refusal);
    space.send("PUT secrets/hook", json!(other.url())).is(200);
    space.run("hook", json!(null));
    let refusal = r#"the host of the secret URL "hook" is not among the nodes' --allow-host"#;
    assert_eq!(space.wait_for_items("replies", 3)[2]["error"]["message"], refusal);
    assert!(other.requests().is_empty());
}

#[test]
fn a_request_that_was_failing_when_all_nodes_died_goes_on_under_its_key() {
    let server = Server::start(["500 Oops", "500 Oops", "500 Oops", "200 OK"].map(String::from).into());
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("call", json!({ "url": server.url() }));
    eventually("the first attempt", || server.requests().pop());
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();

    let space = Space::once_ready(cluster, "caller");
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 200);
    space.wait_until_drained();
    assert_eq!(space.doc("replies").as_array().unwrap().len(), 1);
    let requests = server.requests();
    assert!(requests.iter().all(|request| key_of(request) == key_of(&requests[0])));
}

#[test]
fn a_programs_authorization_header_replaces_the_urls_user() {
    let server = Server::start(vec!["200 OK".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    let url = server.url().replace("://", "://ada:hunter2@");
    space.run("ask", json!({ "url": url, "headers": { "Authorization": "Bearer own" } }));
    let request = eventually("the request", || server.requests().pop());
    let sent: Vec<_> = request.lines().filter_map(|line| line.strip_prefix("authorization: ")).collect();
    assert_eq!(sent, ["Bearer own"]);
}

#[test]
fn secrets_are_write_only_and_need_the_right_to_deploy() {
    let space = Space::running(CALLER);
    let message = space.send("PUT secrets/api", "hunter2").fails(400, "bad_request");
    assert!(!message.contains("hunter2"));
    assert_contains(space.send("PUT secrets/api", json!("a\nb")).fails(400, "bad_request"), "line break");
    space.send("PUT secrets/api", json!("x".repeat(9_000))).fails(413, "limit_exceeded");
    space.as_user("ada", "read,write,post,operate").send("PUT secrets/api", r#""x""#).fails(403, "forbidden");
    space.as_user("ada", "deploy").send("PUT secrets/api", r#""x""#).is(200);
    space.get("secrets/api").fails(405, "method_not_allowed");

    space.delete("secrets/api").is(200);
    space.run("call", json!({ "url": "http://127.0.0.1:1/", "secret": "api" }));
    assert_contains(&space.wait_for_items("replies", 1)[0]["error"]["message"], "no secret");
}

#[test]
fn a_body_that_json_would_empty_or_garble_is_refused() {
    let space = Space::running(
        "on: { judge(ctx, url: string) {
            class Fields { *[Symbol.iterator]() { yield ['a', '1']; } }
            class Tags extends Fields { toJSON() { return [...this]; } }
            const bytes = new Uint8Array(2);
            const bad = [new URLSearchParams('a=1'), bytes, bytes.buffer, new DataView(bytes.buffer), new Fields(), [1].values()];
            const good = ['', 0, null, {}, [], new String(''), new Date(0), new Tags(), Object.assign(new Fields(), { a: 1 })];
            const isRefused = (body) => {
                try { ctx.request(url, { body }); } catch (error) { return /`body` is a string or JSON/.test(error) || `${error}`; }
                return false;
            };
            return [bad.map(isRefused), good.map(isRefused)];
        } }",
    );
    let url = json!(format!("http://{}/", address_of(|_, _| ())));
    assert_eq!(space.run("judge", url), json!([vec![true; 6], vec![false; 9]]));
}

#[test]
fn large_answers_beyond_a_spaces_places_wait_at_their_servers_and_all_arrive() {
    const HOSTS: usize = 10;
    const EACH: usize = 16;
    let listeners = [(); HOSTS].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let hosts = listeners.each_ref().map(|it| it.local_addr().unwrap().to_string());
    let flags = Vec::from_iter(hosts.iter().map(|host| format!("--allow-host {host}"))).join(" ");
    let cluster = LocalCluster::start(tidewell_lab::local::Options { stores: 1, ..options(&flags) });
    let space = Space::on(Arc::new(cluster.unwrap()), "a");
    space.deploy(
        "p",
        "on: {
           go(ctx, hosts) { for (const host of hosts) ctx.request('http://' + host, { replyTo: '_got' }) },
           _got(ctx, { body }) { ctx.set('got', [...(ctx.get('got') ?? []), body.length]) },
         }",
    );
    space.run("go", json!(Vec::from_iter(hosts.iter().cycle().take(HOSTS * EACH))));
    let answer = response("200 OK", "x".repeat(250_000));
    let (start, end) = answer.split_at(answer.len() - 1);
    let (taken, may_end) = (Mutex::new(Vec::new()), std::sync::OnceLock::new());
    let read_whole = std::thread::scope(|scope| {
        for listener in listeners.iter().cycle().take(HOSTS * EACH) {
            scope.spawn(|| {
                let (mut stream, peer) = listener.accept().unwrap();
                BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                stream.write_all(start).unwrap();
                taken.lock().unwrap().push([stream.local_addr().unwrap().port(), peer.port()]);
                may_end.wait();
                stream.write_all(end).unwrap();
            });
        }
        // The system shows how many bytes wait at each end of a connection.
        let count = || {
            let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
            let is_empty = |from: u16, to: u16| {
                sockets.contains(&format!(":{from:04X} 0100007F:{to:04X} 01 00000000:00000000"))
            };
            taken.lock().unwrap().iter().filter(|&&[a, b]| is_empty(a, b) && is_empty(b, a)).count()
        };
        eventually("the first answers", || (count() >= EACH).then_some(()));
        std::thread::sleep(std::time::Duration::from_secs(2));
        (count(), may_end.set(())).0
    });
    assert!(read_whole <= 64, "the node held {read_whole} large answers");
    assert_eq!(space.wait_for_items("got", HOSTS * EACH), json!(vec![250_000; HOSTS * EACH]));
}

#[test]
fn a_leader_that_stops_during_an_attempt_records_its_retry_after() {
    let (arrivals, arrived) = mpsc::channel();
    let server = Server::answering(move |_| {
        arrivals.send(Instant::now()).ok();
        std::thread::sleep(Duration::from_millis(500));
        Some(response("429 Too Many Requests\r\nretry-after: 10", ""))
    });
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("poke", json!(format!("http://{}/", server.address)));
    let first = eventually("an attempt", || arrived.try_recv().ok());
    let leader = space.get("").is(200)["leader"].take();
    let mut cluster = space.into_cluster();
    cluster.stop(leader.as_str().unwrap()).unwrap();
    let wait = eventually("another attempt", || arrived.try_recv().ok()) - first;
    assert!(wait >= Duration::from_secs(10), "{wait:?}");
}

#[test]
fn downloads_that_stall_hold_up_no_large_answer_of_a_host_whose_small_ones_were_quick() {
    let listeners = [(); 100].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let stalling = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap().to_string()));
    let Server { address: quick, .. } = &Server::answering(|requests| {
        let is_large = requests.last().unwrap().contains("/large");
        Some(response("200 OK", "x".repeat(if is_large { 100_000 } else { 1 })))
    });
    let flags = Vec::from_iter(stalling.iter().chain([quick]).map(|host| format!("--allow-host {host}")));
    let cluster =
        LocalCluster::start(tidewell_lab::local::Options { stores: 1, ..options(&flags.join(" ")) });
    let space = Space::on(Arc::new(cluster.unwrap()), "a");
    space.deploy(
        "p",
        "on: {
           go(ctx, urls) {
             for (const url of urls) ctx.request('http://' + url, { replyTo: '_got', timeoutMs: 600000 });
             return ctx.get('largest') ?? 0;
           },
           _got(ctx, { body }) { ctx.set('largest', Math.max(ctx.get('largest') ?? 0, body.length)) },
         }",
    );
    space.run("go", json!(stalling));
    let _stalled = listeners.map(|listener| {
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        stream.write_all(&response("200 OK", "x".repeat(100_000))[..60_000]).unwrap();
        stream
    });
    eventually("the large answer", || {
        space.run("go", json!([quick]));
        std::thread::sleep(Duration::from_secs(1));
        (space.run("go", json!([format!("{quick}/large")])) == 100_000).then_some(())
    });
}

#[test]
fn hosts_that_were_quick_and_then_stall_or_trickle_hold_up_no_large_answer_for_good() {
    let listeners = [(); 200].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let stalling = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap().to_string()));
    let Server { address: sound, .. } = &Server::answering(|_| Some(response("200 OK", "x".repeat(100_000))));
    let flags = Vec::from_iter(stalling.iter().chain([sound]).map(|host| format!("--allow-host {host}")));
    let cluster =
        LocalCluster::start(tidewell_lab::local::Options { stores: 1, ..options(&flags.join(" ")) });
    let space = Space::on(Arc::new(cluster.unwrap()), "a");
    space.deploy(
        "p",
        "on: {
           go(ctx, urls) {
             for (const url of urls) ctx.request('http://' + url, { replyTo: '_got', timeoutMs: 600000 });
           },
           _got(ctx, { body }) { ctx.set('got', [...(ctx.get('got') ?? []), body.length]) },
         }",
    );
    let answer_all = |answer: &[u8]| {
        space.run("go", json!(stalling));
        listeners.each_ref().map(|listener| {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            stream.write_all(answer).unwrap();
            stream
        })
    };
    answer_all(&response("200 OK\r\nconnection: close", "x"));
    space.wait_for_items("got", stalling.len());
    let stalled = answer_all(&response("200 OK", "x".repeat(200_000))[..60_000]);
    space.run("go", json!([sound, sound, sound]));
    let (_running, stop) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        while stop.recv_timeout(Duration::from_millis(500)) == Err(mpsc::RecvTimeoutError::Timeout) {
            stalled.iter().step_by(2).for_each(|mut stream| _ = stream.write_all(b"x"));
        }
    });
    let got = space.wait_for_items("got", stalling.len() + 3);
    assert_eq!(got.as_array().unwrap()[stalling.len()..], [100_000; 3]);
}
