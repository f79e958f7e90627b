//! What a server that programs call can do to a node, and how connections to it are made.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{sleep, spawn};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tidewell_lab::local::{LocalCluster, Options};

use crate::clocks::wrong_clock;
use crate::https::{Node, write_certificate};
use crate::requests::{CALLER, Server, caller_on, response};
use crate::responses::gzip;
use crate::support::{Space, each, eventually, options};

const MANY: &str = "on: {
    many(ctx, { url, count, secret }) {
        const headers = secret ? { authorization: ctx.secret('token') } : {};
        for (let i = 0; i < count; i++) ctx.request(url, { headers, replyTo: '_got' });
    },
    ping() {},
    _got() {},
}";

fn one_node() -> LocalCluster {
    LocalCluster::start(Options { stores: 1, executors: 0, ..options("--allow-host 127.0.0.1") }).unwrap()
}

fn restart_under(cluster: &mut LocalCluster, node: usize, words: Vec<String>) {
    cluster.nodes[node].command.splice(0..0, words);
    cluster.restart(&cluster.nodes[node].name.clone()).unwrap();
}

fn tries(space: &Space) -> Vec<Value> {
    each(&space.get("requests").is(200)["requests"], "tries").as_array().unwrap().clone()
}

/// Answers each request with its connection's port.
fn keep_alive(mut stream: TcpStream, served: &AtomicUsize) {
    let port = stream.peer_addr().unwrap().port();
    let lines = BufReader::new(stream.try_clone().unwrap()).lines().map_while(Result::ok);
    for _ in lines.filter(String::is_empty) {
        served.fetch_add(1, Ordering::Relaxed);
        _ = stream.write_all(format!("HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\n{port:5}").as_bytes());
    }
}

fn go_on_beside(answer: Vec<u8>, secret: bool) {
    let server = Server::answering(move |_| Some(answer.clone()));
    let space = Space::on(Arc::new(one_node()), "caller");
    space.deploy("p", MANY);
    space.send("PUT secrets/token", json!("Bearer 0123456789abcdef")).is(200);
    space.run("many", json!({ "url": server.url(), "count": 16, "secret": secret }));
    eventually("all answers", || (server.requests().len() >= 16).then_some(()));
    sleep(Duration::from_millis(300));
    space.run("ping", 1);
    assert!(!tries(&space).is_empty(), "the event has waited for every answer to be read");
}

#[test]
fn events_go_on_while_secrets_are_hidden_in_costly_answers() {
    let entities =
        BASE64_STANDARD.encode(format!("%2525252541{}", format!("{};", "&".repeat(31)).repeat(6_000)));
    let head = "200 OK\r\ncontent-encoding: gzip\r\ncontent-type: application/pdf; charset=iso-8859-1";
    go_on_beside(response(head, gzip(format!("%2525252541 .{entities}"))), true);
}

#[test]
fn events_go_on_while_costly_answers_are_decompressed() {
    let empty_blocks = [&[2, 8, 32, 128, 0].repeat(104_000)[..], &[3, 0]].concat();
    go_on_beside(response("200 OK\r\ncontent-encoding: deflate", empty_blocks), false);
}

#[test]
fn a_host_that_takes_no_more_connections_uses_up_no_files() {
    let (listener, served) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    socket2::SockRef::from(&listener).listen(0).unwrap();
    let space = Space::on(Arc::new(one_node()), "caller");
    space.deploy("p", MANY);
    let files =
        || std::fs::read_dir(format!("/proc/{}/fd", space.cluster.nodes[0].pid.unwrap())).unwrap().count();
    let before = files();
    space.run("many", json!({ "url": format!("http://{}", listener.local_addr().unwrap()), "count": 1_000 }));
    let (stream, count) = (listener.accept().unwrap().0, served.clone());
    spawn(move || keep_alive(stream, &count));
    eventually("most requests", || {
        assert!(files() < before + 100);
        (served.load(Ordering::Relaxed) > 300).then_some(())
    });
}

#[test]
fn requests_that_the_node_has_no_place_for_are_charged_no_attempt_and_are_sent_later() {
    let (listener, mut cluster) = (TcpListener::bind("127.0.0.1:0").unwrap(), one_node());
    restart_under(&mut cluster, 0, vec!["prlimit".into(), "--nofile=400".into()]);
    let space = Space::once_ready(cluster, "caller");
    space.deploy("p", MANY);
    space.run("many", json!({ "url": format!("http://{}", listener.local_addr().unwrap()), "count": 16 }));
    sleep(Duration::from_secs(3));
    assert_eq!(tries(&space), vec![json!(0); 16]);
    static SERVED: AtomicUsize = AtomicUsize::new(0);
    spawn(move || listener.incoming().for_each(|it| _ = spawn(|| keep_alive(it.unwrap(), &SERVED))));
    space.wait_until_drained();
    assert_eq!(SERVED.load(Ordering::Relaxed), 16);
}

#[test]
fn spaces_share_a_connection_unless_it_is_authenticated() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    spawn(move || listener.incoming().for_each(|it| _ = spawn(|| keep_alive(it.unwrap(), &0.into()))));
    let cluster = Arc::new(one_node());
    let [first, second, third] = ["bearer", "negotiate", "basic"].map(|scheme| {
        let space = Space::on(cluster.clone(), scheme);
        space.deploy("p", CALLER);
        let headers = json!({ "authorization": format!("{scheme} abc") });
        space.run("ask", json!({ "url": url, "headers": headers, "replyTo": "_got" }));
        space.wait_for_items("replies", 1)[0]["body"].take()
    });
    assert_eq!(first, second);
    assert_ne!(second, third);
}

#[test]
fn an_early_success_is_reported_only_once_the_body_is_sent() {
    let (listener, space) = (TcpListener::bind("127.0.0.1:0").unwrap(), caller_on(one_node()));
    socket2::SockRef::from(&listener).set_recv_buffer_size(4_096).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    space.run("ask", json!({ "url": url, "body": "#".repeat(240_000) + "!", "replyTo": "_got" }));
    let mut stream = BufReader::new(listener.accept().unwrap().0);
    stream.skip_until(b'#').unwrap();
    stream.get_mut().write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").unwrap();
    sleep(Duration::from_secs(1));
    assert_eq!(tries(&space).len(), 1);
    assert_eq!(stream.skip_until(b'!').unwrap(), 240_000);
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 200);
}

#[test]
fn a_short_timeout_does_not_end_a_handshake() {
    let (listener, space) = (TcpListener::bind("127.0.0.1:0").unwrap(), caller_on(one_node()));
    space.run(
        "ask",
        json!({ "url": format!("https://{}", listener.local_addr().unwrap()), "timeoutMs": 100 }),
    );
    let _unanswered = listener.accept().unwrap();
    sleep(Duration::from_secs(1));
    assert_eq!(tries(&space), [0]);
}

#[test]
fn a_leader_whose_clock_is_wrong_judges_certificates_by_the_others() {
    let folder = tempfile::tempdir().unwrap();
    write_certificate(folder.path(), "server");
    let mut command = Command::new("openssl");
    command.args("s_server -www -accept 127.0.0.1:0 -cert server.crt -key server.key".split(' '));
    let mut server = Node(command.current_dir(&folder).stdout(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(server.0.stdout.as_mut().unwrap()).lines();
    let address = said.find_map(|line| Some(line.unwrap().strip_prefix("ACCEPT ")?.to_owned())).unwrap();

    let mut cluster = LocalCluster::start(options("--allow-host 127.0.0.1")).unwrap();
    // The certificate begins in 1975. Only this node trusts it.
    let years = crate::clocks::now() / (365 * crate::clocks::DAY_MS) - 2;
    let mut words = vec!["env".into(), format!("SSL_CERT_FILE={}/server.crt", folder.path().display())];
    words.extend(wrong_clock(&format!("-{years}y")).map(|(name, value)| format!("{name}={value}")));
    restart_under(&mut cluster, 0, words);
    let first = Space::once_ready(cluster, "first");
    let spaces =
        Vec::from_iter((0..24).map(|number| Space::on(first.cluster.clone(), &format!("team{number}"))));
    for space in &spaces {
        space.deploy("p", CALLER);
        space.run("ask", json!({ "url": format!("https://{address}"), "replyTo": "_got" }));
    }
    eventually("a reply", || {
        spaces.iter().find(|it| it.get("docs/replies").text.contains(r#""status":200"#))
    });
}
