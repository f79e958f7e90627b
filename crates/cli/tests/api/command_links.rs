//! The commands, when their way to a node is slow or one node cannot be trusted.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use crate::connections::{over_tls, read_head};
use crate::https::write_certificate;
use crate::support::{BINARY, Space, assert_contains, stderr, stdout};

pub fn address_of(serve: impl Fn(TcpStream, usize) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        listener.incoming().zip(0..).for_each(|(it, number)| serve(it.unwrap(), number))
    });
    address
}

pub fn command_at(urls: &str, arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.env_clear().env("TIDEWELL_URL", urls).env("TIDEWELL_TOKEN", "any").args(arguments);
    command
}

/// With the `ETag` that a node gives a document.
pub fn response(status: &str, body: impl AsRef<[u8]>) -> Vec<u8> {
    crate::requests::response(&format!("{status}\r\netag: \"1\""), body)
}

fn get_from(urls: &str) -> Command {
    command_at(urls, &["get", "--space", "s", "a"])
}

#[test]
fn a_refusal_after_an_unanswered_attempt_is_not_called_final() {
    let node = address_of(|mut stream, number| {
        read_head(&stream);
        if ![0, 3, 5].contains(&number) {
            let refusal = r#"{"error":{"code":"not_found","message":"no such program","retryable":false}}"#;
            stream.write_all(&response("404 Not Found", refusal)).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    let post = || stderr(&command_at(&format!("http://{node}"), &["post", "s/p/go"]).output().unwrap());
    let (after_silence, at_once) = (post(), post());
    for words in ["add --key", "may or may not", "no such program"] {
        assert_contains(&after_silence, words);
    }
    assert!(at_once.contains("no such program") && !at_once.contains("may or may not"), "{at_once}");

    // Of the 404s of deletions, a key keeps only some.
    let run = |line: &[&str]| stderr(&command_at(&format!("http://{node}"), line).output().unwrap());
    assert_contains(run(&["failures", "--space", "s", "dismiss", "s~1"]), "may or may not");
    assert!(!run(&["programs", "--space", "s", "remove", "p"]).contains("may or may not"));
}

#[test]
fn a_node_whose_certificate_is_not_trusted_is_passed_over() {
    let dir = tempfile::tempdir().unwrap();
    write_certificate(dir.path(), "other");
    let bad = format!("https://{}", address_of(over_tls(dir.path(), vec![response("200 OK", "1")])));
    let good = address_of(|mut stream, _| {
        read_head(&stream);
        stream.write_all(&response("200 OK", "2")).unwrap();
    });
    let run =
        |urls: &str| get_from(urls).env("SSL_CERT_FILE", dir.path().join("other.crt")).output().unwrap();
    assert_eq!(stdout(&run(&format!("{bad},http://{good}"))), "2\n");
    assert_contains(stderr(&run(&format!("{bad},{bad}"))), "no secure connection");
}

#[test]
fn a_secure_connection_that_breaks_after_its_handshake_is_tried_again() {
    let dir = tempfile::tempdir().unwrap();
    let serve = over_tls(dir.path(), vec![Vec::new(), response("200 OK", "1")]);
    let node = address_of(move |stream, number| {
        let mut plain = stream.try_clone().unwrap();
        serve(stream, number);
        if number == 0 {
            plain.write_all(&response("502 Bad Gateway", "")).unwrap();
        }
    });
    let mut get = get_from(&format!("https://{node}"));
    assert_eq!(stdout(&get.env("SSL_CERT_FILE", dir.path().join("server.crt")).output().unwrap()), "1\n");
}

#[test]
fn one_nodes_refusal_of_the_token_is_not_final() {
    let node = |status, body| {
        let address = address_of(move |mut stream, _| {
            read_head(&stream);
            stream.write_all(&response(status, body)).unwrap();
        });
        format!("http://{address}")
    };
    let refusing = || {
        node("401 Unauthorized", r#"{"error":{"code":"unauthorized","message":"expired","retryable":false}}"#)
    };
    let run = |urls: [String; 2]| get_from(&urls.join(",")).output().unwrap();
    assert_eq!(stdout(&run([refusing(), node("200 OK", "2")])), "2\n");
    assert_contains(stderr(&run([refusing(), refusing()])), "expired");

    let electing = address_of(|mut stream, number| {
        read_head(&stream);
        let status = if number == 0 { "503 Service Unavailable" } else { "200 OK" };
        stream.write_all(&response(status, "2")).unwrap();
    });
    assert_eq!(stdout(&run([refusing(), format!("http://{electing}")])), "2\n");
    assert_contains(stderr(&run([refusing(), node("503 Service Unavailable", "")])), "expired");
}

#[test]
fn an_answer_that_keeps_coming_is_waited_for() {
    let node = address_of(|mut stream, number| {
        read_head(&stream);
        stream.write_all(&response("200 OK", number.to_string())).unwrap();
        // A later attempt is answered at once, to fail the test.
        for _ in (0..21).filter(|_| number == 0) {
            std::thread::sleep(Duration::from_secs(1));
            let _ = stream.write_all(b" ");
        }
    });
    assert_eq!(stdout(&get_from(&format!("http://{node}")).output().unwrap()).trim(), "0");
}

/// Serves its connections side by side, and tells `answer` each request's first line.
fn node_that(answer: fn(&str) -> Option<Vec<u8>>) -> (String, mpsc::Receiver<String>) {
    let (note, heads) = mpsc::channel();
    let address = address_of(move |mut stream, _| {
        let note = note.clone();
        std::thread::spawn(move || {
            let mut head = String::new();
            let _ = BufReader::new(&stream).read_line(&mut head);
            let _ = note.send(head.clone());
            if let Some(answer) = answer(&head) {
                let _ = stream.write_all(&answer);
                let _ = (!head.contains("/watch")).then(|| stream.shutdown(Shutdown::Write));
            }
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        });
    });
    (format!("http://{address}"), heads)
}

fn is_probe(head: &str) -> bool {
    head.contains("/healthz")
}

#[test]
fn a_silent_node_is_left_for_one_that_has_answered_a_probe() {
    let ((silent, _), (good, heads)) = (node_that(|_| None), node_that(|_| Some(response("200 OK", "2"))));
    assert_eq!(stdout(&get_from(&format!("{silent},{silent},{good}")).output().unwrap()), "2\n");
    assert_eq!(Vec::from_iter(heads.try_iter().map(|head| is_probe(&head))), [true, false]);
}

#[test]
fn a_slow_answer_of_a_node_that_answers_probes_is_waited_for() {
    let (slow, _) = node_that(|head| {
        std::thread::sleep(Duration::from_secs(if is_probe(head) { 0 } else { 3 }));
        Some(response("200 OK", "1"))
    });
    let (other, _) = node_that(|_| Some(response("200 OK", "2")));
    assert_eq!(stdout(&get_from(&format!("{slow},{other}")).output().unwrap()), "1\n");
}

#[test]
fn a_watch_leaves_a_node_that_falls_silent() {
    let (silent, _) = node_that(|head| {
        (!is_probe(head)).then(|| response("200 OK\r\ncontent-type: text/event-stream", r#"{"tenant":0}"#))
    });
    let (good, heads) = node_that(|_| Some(response("200 OK", "")));
    let mut watch = command_at(&format!("{silent},{good}"), &["watch", "--space", "s"]).spawn().unwrap();
    let heads = [(); 2].map(|()| heads.recv_timeout(Duration::from_secs(60)).map(|head| is_probe(&head)));
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert_eq!(heads, [Ok(true), Ok(false)]);
}

#[test]
fn a_watch_takes_more_ids_than_fit_in_a_url() {
    let space = Space::new();
    let ids: Vec<_> = (0..1_000).map(|number| format!("{number:0>100}")).collect();
    space.put(&ids[999], "\"last\"");
    let mut watch = space.command(&["watch", "--json"]).args(&ids).stdout(Stdio::piped()).spawn().unwrap();
    let mut first = String::new();
    BufReader::new(watch.stdout.take().unwrap()).read_line(&mut first).unwrap();
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert_contains(first, "\"last\"");
}

#[test]
fn a_first_node_that_uses_up_all_patience_is_left_for_the_next() {
    let stalled = || {
        address_of(|mut stream, _| {
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        })
    };
    let node = |status, body| {
        address_of(move |mut stream, _| {
            read_head(&stream);
            stream.write_all(&response(status, body)).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        })
    };
    let good = || node("200 OK", r#"{"seq":1,"nodes":[]}"#);
    let refusing = node(
        "503 Service Unavailable",
        r#"{"error":{"code":"unavailable","message":"no majority","retryable":true}}"#,
    );
    let mut document = tempfile::NamedTempFile::new().unwrap();
    write!(document, "\"{}\"", "x".repeat(220_000)).unwrap();
    let put = ["put", "--json", "--space", "s", "a", &format!("@{}", document.path().display())];
    let status = ["status", "--json"];
    let start = |first: String, second: String, arguments: &[&str]| {
        let mut command = command_at(&format!("http://{first},http://{second}"), arguments);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let balancer = address_of(|mut stream, number| {
        read_head(&stream);
        if number > 0 {
            stream.write_all(&response("200 OK", r#"{"seq":1}"#)).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
        }
        let _ = std::io::copy(&mut stream, &mut std::io::sink());
    });
    let mut behind_one_url = command_at(&format!("http://{balancer}"), &put);
    let [second_try, put, status, refused] = [
        behind_one_url.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap(),
        start(stalled(), good(), &put),
        start(stalled(), good(), &status),
        start(refusing, stalled(), &status),
    ]
    .map(|child| child.wait_with_output().unwrap());
    assert_eq!([stdout(&put), stdout(&status)], ["{\"seq\":1,\"nodes\":[]}\n"; 2]);
    assert_contains(stderr(&refused), "no majority");
    assert_eq!(stdout(&second_try), "{\"seq\":1}\n");
}
